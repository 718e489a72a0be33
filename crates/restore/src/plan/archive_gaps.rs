//! Copies to the archive the kept blocks from before the replay that only survivors have. Their disks are about to be replaced.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use borsh::BorshDeserialize;
use mojave_archive::{Archive, ArchivedInputs};
use mojave_recovery::{Generations, InputSource, ShardChain};
use mojave_types::{BlockHeader, CertifiedBlock, ClientCredential, Height, ShardId, decode};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::cut_search::list_sources;
use super::hosts::Survivor;

pub struct GapRepair<'a> {
    pub generations: &'a Generations,
    pub shard: ShardId,
    pub source: &'a Archive,
    pub survivors: &'a [Survivor<'a>],
    pub has_fork: bool,
}

impl GapRepair<'_> {
    /// Returns the heights of which a survivor may have blocks, and those after the archive's last one, ascending by their start.
    fn list_candidate_heights(&self, last_height: Height) -> Result<Vec<RangeInclusive<Height>>> {
        let mut ranges = vec![self.source.find_last_height(self.shard)? + 1..=last_height];
        for survivor in self.survivors {
            let blocks = survivor.read_blocks(Height(0))?;
            let first = blocks.first().and_then(|block| BlockHeader::deserialize(&mut &block[..]).ok());
            let heights = first
                .zip(survivor.summary.certificate.as_ref())
                .map(|(first, last)| (first.height, last.header.height));
            ranges.extend(heights.map(|(first, last)| first..=last.min(last_height)));
        }
        ranges.sort_by_key(|range| *range.start());
        Ok(ranges)
    }

    /// Where no parent link reaches a block, its certificate suffices unless a fork is known.
    fn is_kept(&self, chain: &ShardChain<'_>, header: &BlockHeader) -> Result<bool> {
        Ok(match chain.find_hash(header.height)? {
            Some(hash) => hash == header.compute_hash(),
            None => {
                !self.has_fork
                    && chain
                        .find_hash(header.height.saturating_sub(1))?
                        .is_none_or(|hash| hash == header.parent)
            }
        })
    }

    /// Stores what the survivors have of `gap`. Returns the rest.
    fn fill_gap(
        &self,
        credential: &ClientCredential,
        chain: &ShardChain<'_>,
        gap: RangeInclusive<Height>,
    ) -> Result<Vec<RangeInclusive<Height>>> {
        let (mut height, mut rng, mut remaining_gaps) =
            (*gap.start(), ChaCha20Rng::from_seed(rand::random()), Vec::new());
        while height <= *gap.end() {
            let (mut blocks, mut next_height) = (BTreeMap::new(), *gap.end() + 1);
            for survivor in self.survivors {
                for bytes in survivor.read_blocks(height)? {
                    let Ok(block) = decode::<CertifiedBlock>(&bytes) else { continue };
                    let header = &block.certificate.header;
                    if (height..=*gap.end()).contains(&header.height)
                        && !blocks.contains_key(&header.height)
                        && header.shard == self.shard
                        && !block.certificate.signatures.is_empty()
                        && block.verify_contents().is_ok()
                        && self.generations.verify_certificate(&block.certificate, &mut rng)
                        && self.is_kept(chain, header)?
                    {
                        next_height = next_height.min(header.height);
                        blocks.insert(header.height, bytes);
                    }
                }
                if next_height == height {
                    break;
                }
            }
            remaining_gaps.extend((next_height > height).then(|| height..=next_height - 1));
            let run: Vec<_> = (next_height.0..).map_while(|height| blocks.remove(&Height(height))).collect();
            self.source.store_blocks(credential, (self.shard, next_height), &run)?;
            height = next_height + run.len() as u64;
        }
        Ok(remaining_gaps)
    }

    /// Replaces the missing and damaged blocks up to `last_height`, which is that of `last_header` if that is known. Returns
    /// those of them that no survivor has.
    pub fn store_blocks(
        &self,
        credential: &ClientCredential,
        last_height: Height,
        last_header: Option<&BlockHeader>,
    ) -> Result<Vec<RangeInclusive<Height>>> {
        let (inputs, rng) =
            (ArchivedInputs::new(self.source, self.shard), &mut ChaCha20Rng::from_seed(rand::random()));
        let chain =
            ShardChain::open(self.generations, self.shard, list_sources(&inputs, self.survivors), rng)?;
        last_header.inspect(|header| chain.insert_kept_block(header));
        let (mut height, mut remaining_gaps) = (Height(1), Vec::new());
        for range in self.list_candidate_heights(last_height)? {
            height = height.max(*range.start());
            while height <= *range.end() {
                let page = inputs.read_certificates(height)?;
                if page.certificates.is_empty() {
                    remaining_gaps.extend(self.fill_gap(
                        credential,
                        &chain,
                        height..=last_height.min(page.end_height - 1),
                    )?);
                }
                height = page.end_height;
            }
        }
        Ok(remaining_gaps)
    }
}

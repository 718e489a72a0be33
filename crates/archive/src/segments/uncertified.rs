//! The blocks that a correct validator has executed, but for which no survivor has a certificate.
//!
//! Each is a segment of its own, whose `Certificate` has f+1 `UncertifiedSignature`s, those of a `PreparedCertificate`, or
//! none if a descendant has those. Only a restore reads it, until genesis names it. A tentative block may still be rolled back,
//! so the one that was stored last at a height counts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_types::{
    BlockHeader, Certificate, CertifiedBlock, ClientCredential, Height, Network, PreparedCertificate, decode,
    encode,
};

use super::layout::{Format, UncertifiedSuffix};
use super::{SegmentName, Segments};
use crate::objects::ignore_damage;

/// Returns whether a correct validator has executed the block of `certificate`, by the signatures in that alone.
fn is_signed(network: &Network, certificate: &Certificate) -> bool {
    let signer_count = certificate.count_valid_signatures(network, &[&network.uncertified_block_domain]);
    signer_count >= network.committee_size.weak_quorum()
        || PreparedCertificate(certificate.clone()).is_valid(network)
}

fn get_header_hash(name: &SegmentName) -> Option<Digest> {
    name.uncertified.map(|suffix| suffix.header_hash)
}

impl Segments<'_> {
    /// Returns those of the newest generation in `group` by height, and at each height the last stored one first.
    fn list_uncertified_group(&self, group: u64) -> Result<Vec<SegmentName>> {
        let mut names = self.list_names(Format::V2, group)?;
        let generation = self.objects.network.get_generation();
        names.retain(|name| name.uncertified.is_some() && name.generation == generation);
        names.sort_by_key(|name| {
            (name.first_height, Reverse((name.uncertified.map(|suffix| suffix.sequence_number), name.digest)))
        });
        Ok(names)
    }

    /// Returns those of the newest generation at `height`, the last stored one first.
    fn list_uncertified_names(&self, height: Height) -> Result<Vec<SegmentName>> {
        let mut names = self.list_uncertified_group(Format::V2.get_group(height))?;
        names.retain(|name| name.first_height == height);
        Ok(names)
    }

    /// Stores the verified `block`, unless it is the last stored one of its height and adds no signatures.
    pub fn store_uncertified_block(
        &self,
        credential: &ClientCredential,
        block: &CertifiedBlock,
    ) -> Result<()> {
        let header = &block.certificate.header;
        let (height, header_hash) = (header.height, header.compute_hash());
        let names = self.list_uncertified_names(height)?;
        let stored = names.first().map(|name| self.read_uncertified_block(name)).transpose()?.flatten();
        let is_stored = stored.is_some_and(|CertifiedBlock { certificate, .. }| {
            certificate.header == *header
                && (!certificate.signatures.is_empty() || block.certificate.signatures.is_empty())
        });
        if !is_stored {
            let newest = names.first().and_then(|name| name.uncertified);
            let sequence_number = newest.map_or(0, |newest| newest.sequence_number.saturating_add(1));
            let suffix = UncertifiedSuffix { sequence_number, header_hash };
            self.write_segment(credential, height, &[encode(block)], Some(suffix))?;
        }
        Ok(())
    }

    /// It verifies everything but the signatures.
    fn read_uncertified_block(&self, name: &SegmentName) -> Result<Option<CertifiedBlock>> {
        let segment = ignore_damage(self.read_segment(name))?;
        let block = segment.and_then(|segment| decode::<CertifiedBlock>(segment.blocks.first()?).ok());
        Ok(block.filter(|block| {
            let header = &block.certificate.header;
            (header.shard, header.height, header.epoch.get_generation())
                == (self.shard, name.first_height, name.generation)
                && get_header_hash(name) == Some(header.compute_hash())
                && block.verify_contents().is_ok()
                && block.certificate.descendants.is_empty()
        }))
    }

    /// Returns the chain from the child of `parent_hash` at `height`. It ends with a signed block, which proves the others.
    fn read_descendants(&self, height: Height, parent_hash: Digest) -> Result<VecDeque<CertifiedBlock>> {
        let mut damaged_hash = None;
        for name in self.list_uncertified_names(height)? {
            let Some(block) = self.read_uncertified_block(&name)? else {
                damaged_hash = damaged_hash.or(get_header_hash(&name));
                continue;
            };
            // A damaged block has still replaced the other blocks that were stored before it.
            if (damaged_hash.is_none() || damaged_hash == get_header_hash(&name))
                && block.certificate.header.parent == parent_hash
            {
                let mut chain = self.read_descendants(height + 1, block.certificate.header.compute_hash())?;
                if !chain.is_empty() || is_signed(&self.objects.network, &block.certificate) {
                    chain.push_front(block);
                    return Ok(chain);
                }
            }
        }
        Ok(VecDeque::new())
    }

    /// Returns the longest chain above `min_height` that ends with the block of `header`, which authenticates the others.
    fn read_ancestors(&self, header: &BlockHeader, min_height: Height) -> Result<VecDeque<CertifiedBlock>> {
        let (mut chain, mut hash) = (VecDeque::new(), header.compute_hash());
        for parent_height in (min_height.0..header.height.0).rev() {
            let names = self.list_uncertified_names(Height(parent_height + 1))?;
            let mut copies = names.iter().filter(|name| get_header_hash(name) == Some(hash));
            let block = copies.find_map(|name| self.read_uncertified_block(name).transpose());
            let Some(block) = block.transpose()? else { break };
            hash = block.certificate.header.parent;
            chain.push_front(block);
        }
        Ok(chain)
    }

    /// Returns the verified chain of uncertified blocks that continues the archived one. If the segment of
    /// `start_header` is lost, the chain must pass through that header, or else start after it. It is the same from each
    /// of its headers, since a snapshot under the genesis of a restored host contains its blocks.
    pub fn read_uncertified_chain(
        &self,
        start_header: Option<&BlockHeader>,
    ) -> Result<VecDeque<CertifiedBlock>> {
        let last_height = self.find_last_named_height()?;
        let chain = match self.read_header_hash(last_height)? {
            Some(parent_hash) => self.read_descendants(last_height + 1, parent_hash)?,
            None => VecDeque::new(),
        };
        match start_header.filter(|header| header.height >= last_height.max(Height(1))) {
            Some(header) if !chain.iter().any(|block| block.certificate.header == *header) => {
                let mut chain = self.read_ancestors(header, last_height)?;
                chain.extend(self.read_descendants(header.height + 1, header.compute_hash())?);
                Ok(chain)
            }
            _ => Ok(chain),
        }
    }

    /// Returns the uncertified blocks above `last_height`, with `None` for a damaged one. It omits those of a branch that
    /// was rolled back, as far as `last_hash` and their parents show that.
    pub fn read_unlinked_blocks(
        &self,
        last_height: Height,
        last_hash: Option<Digest>,
    ) -> Result<BTreeMap<Height, Option<CertifiedBlock>>> {
        let mut names = Vec::new();
        self.search_group_numbers(Format::V2, Some(Format::V2.get_group(last_height)), |group| {
            names.extend(self.list_uncertified_group(group)?);
            Ok(None::<()>)
        })?;
        let (mut blocks, mut rolled_back_hashes) = (BTreeMap::new(), BTreeSet::new());
        let mut current_hashes = BTreeMap::from_iter(last_hash.map(|hash| (last_height, hash)));
        for name in names.iter().filter(|name| name.first_height > last_height) {
            let (height, Some(hash)) = (name.first_height, get_header_hash(name)) else { continue };
            let block = self.read_uncertified_block(name)?;
            let has_rolled_back_parent = block.as_ref().is_some_and(|block| {
                let parent = &block.certificate.header.parent;
                rolled_back_hashes.contains(parent)
                    || current_hashes.get(&(height - 1)).is_some_and(|current| current != parent)
            });
            if has_rolled_back_parent || *current_hashes.entry(height).or_insert(hash) != hash {
                rolled_back_hashes.insert(hash);
            } else if let entry @ None = blocks.entry(height).or_default() {
                *entry = block;
            }
        }
        Ok(blocks)
    }
}

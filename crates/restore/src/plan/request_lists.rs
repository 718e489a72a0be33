//! The files with the requests that a plan discards, or whose outcomes it may change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::Result;
use mojave_archive::Archive;
use mojave_recovery::{Generations, ShardCut};
use mojave_types::archive::ArchiveReader;
use mojave_types::{BlockId, CertifiedBlock, Height, decode};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::hosts::Survivor;
use super::report::PlanReport;
use crate::discarded_requests::{JsonLines, RequestList};
use crate::entry_replay::blocks::read_blocks;

/// Returns the ranges of `heights` that the ascending `present_heights` lack.
pub fn list_gaps(
    heights: RangeInclusive<Height>,
    present_heights: impl Iterator<Item = Height>,
) -> Vec<RangeInclusive<Height>> {
    let (mut gaps, mut next_height) = (Vec::new(), *heights.start());
    for height in present_heights.filter(|height| heights.contains(height)) {
        gaps.push(next_height..=height.saturating_sub(1));
        next_height = height.saturating_add(1);
    }
    gaps.push(next_height..=*heights.end());
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// Adds the discarded blocks of one shard to a list, each once.
struct ShardList<'a> {
    list: &'a mut RequestList,
    cut: &'a ShardCut,
    listed_ids: BTreeSet<BlockId>,
}

impl ShardList<'_> {
    fn is_unlisted(&self, id: &BlockId) -> bool {
        id.shard == self.cut.get_header().shard
            && (id.height > self.cut.get_header().height || self.cut.discarded.fork_ids.contains(id))
            && !self.listed_ids.contains(id)
    }

    fn add_block(&mut self, block: &CertifiedBlock) -> Result<()> {
        self.listed_ids.insert(block.certificate.header.compute_id());
        self.list.add_block(block)
    }

    fn add_archived_blocks(&mut self, archive: &Archive) -> Result<()> {
        let (shard, mut height) = (self.cut.get_header().shard, self.cut.get_header().height + 1);
        let last_height = archive.find_last_height(shard)?;
        while height <= last_height {
            let blocks = read_blocks(archive, shard, height)?;
            blocks.iter().try_for_each(|block| self.add_block(block))?;
            height = match blocks.len() {
                0 => archive.find_next_segment(shard, height)?.unwrap_or(Height::MAX),
                count => height + count as u64,
            };
        }
        Ok(())
    }

    /// Returns the heights of the discarded blocks that are not listed yet.
    fn list_unlisted_heights(&self) -> Vec<RangeInclusive<Height>> {
        let discarded = &self.cut.discarded;
        let mut heights = BTreeMap::<_, Vec<_>>::new();
        self.listed_ids
            .iter()
            .for_each(|id| heights.entry(discarded.fork_ids.contains(id)).or_default().push(id.height));
        let ranges = [
            (false, Some(self.cut.get_header().height + 1..=discarded.known_height)),
            (true, discarded.get_fork_heights()),
        ];
        let list_range_gaps = |(is_fork, range): (bool, Option<_>)| {
            Some(list_gaps(range?, heights.get(&is_fork).into_iter().flatten().copied()))
        };
        ranges.into_iter().filter_map(list_range_gaps).flatten().collect()
    }

    fn add_survivor_blocks(&mut self, generations: &Generations, survivor: &Survivor<'_>) -> Result<()> {
        let mut rng = ChaCha20Rng::from_seed(rand::random());
        for gap in self.list_unlisted_heights() {
            let mut height = *gap.start();
            while gap.contains(&height) {
                let blocks = Vec::from_iter(
                    survivor
                        .read_blocks(height)?
                        .iter()
                        .filter_map(|bytes| decode::<CertifiedBlock>(bytes).ok()),
                );
                let Some(last) = blocks.last() else { break };
                height = last.certificate.header.height.max(height).saturating_add(1);
                for block in &blocks {
                    if self.is_unlisted(&block.certificate.header.compute_id())
                        && block.verify_contents().is_ok()
                        && generations.verify_certificate(&block.certificate, &mut rng)
                    {
                        self.add_block(block)?;
                    }
                }
            }
        }
        Ok(())
    }
}

impl PlanReport {
    /// Writes the hops in the discarded blocks, and the receipts in transit, to files in `directory`.
    pub(super) fn list_affected_requests(
        &mut self,
        directory: &Path,
        generations: &Generations,
        (archive, survivors): (&Archive, &[Vec<Survivor<'_>>]),
        cuts: &[ShardCut],
    ) -> Result<()> {
        let mut list = RequestList::new(directory, self.generation);
        for cut in cuts {
            let index = cut.get_header().shard.index();
            let (survivors, report) = (&survivors[index], &mut self.shards[index]);
            let mut shard_list = ShardList { list: &mut list, cut, listed_ids: BTreeSet::new() };
            shard_list.add_archived_blocks(archive)?;
            survivors
                .iter()
                .try_for_each(|survivor| shard_list.add_survivor_blocks(generations, survivor))?;
            report.unlisted_heights = shard_list.list_unlisted_heights();
        }
        (self.discarded_request_count, self.discarded_receipt_count) =
            (list.request_count, list.receipt_count);
        self.discarded_requests_path = list.file.finish()?;

        let mut file = JsonLines::new(directory, self.generation, "in-transit");
        let executors = cuts.iter().map(|cut| cut.replay.get_executor());
        let members = Vec::from_iter(executors.filter(|executor| {
            !cuts[0].replay.get_executor().get_network().is_retired(executor.get_header().shard)
        }));
        for sender in &members {
            let receipts = members.iter().flat_map(|recipient| sender.list_receipts_in_transit(recipient));
            receipts
                .chain(sender.list_parked_receipts())
                .try_for_each(|receipt| file.write_line(&receipt))?;
        }
        self.receipts_path = file.finish()?;
        Ok(())
    }
}

//! The cut of a shard whose retirement every other shard has executed.
//!
//! **Invariant:** its history extends to `Retirement::height`, whatever the archive has of it, since the other shards keep
//! its effects. It needs neither inputs nor validators, but those may have blocks that the archive lacks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use mojave_archive::Archive;
use mojave_types::{BlockHeader, HeaderTree, Height, Network, Retirement, ShardId};

use crate::entry_replay::blocks::read_blocks;

pub struct RetiredCut {
    pub retirement: Retirement,
    /// Of the last kept block.
    pub height: Height,
    /// Of that block, or a later time if no source has it.
    pub ledger_time_ms: u64,
    /// The last one that the archive can return.
    header: Option<BlockHeader>,
}

/// Returns the header at `last_height`, or an earlier one if that is damaged.
fn read_last_header(archive: &Archive, shard: ShardId, last_height: Height) -> Result<Option<BlockHeader>> {
    let (mut height, mut distance) = (last_height, 1u64);
    while height > Height(0) {
        if let Some(block) = read_blocks(archive, shard, height)?.pop() {
            return Ok(Some(block.certificate.header));
        }
        (height, distance) = (height.saturating_sub(distance), distance.saturating_mul(2));
    }
    Ok(None)
}

/// Returns the retired shards whose hosts a plan asks for blocks: those that no restore has left out yet, and those whose last
/// blocks the archive lacks.
pub fn list_history_shards(network: &Network, archive: &Archive) -> Result<BTreeSet<ShardId>> {
    let mut shards = BTreeSet::new();
    for retirement in network.governance.retired_shards.values() {
        if !network.is_omitted_by_restore(retirement.shard)
            || RetiredCut::read(network, archive, *retirement)?.find_missing_heights().is_some()
        {
            shards.insert(retirement.shard);
        }
    }
    Ok(shards)
}

impl RetiredCut {
    pub fn read(network: &Network, archive: &Archive, retirement: Retirement) -> Result<Self> {
        let (shard, previous) = (retirement.shard, network.genesis.restores.last());
        let header = read_last_header(archive, shard, archive.find_last_height(shard)?)?;
        let previous_height = previous.map_or(Height(0), |restore| restore.get_height(shard));
        let heights = header.iter().map(|header| header.height);
        let height = heights.fold(retirement.height.max(previous_height), Height::max);
        let previous_time_ms = previous.and_then(|restore| restore.shard_times_ms.get(shard.index()));
        let ledger_time_ms = match (&header, previous_time_ms) {
            (Some(header), _) if header.height == height => header.ledger_time_ms,
            (_, Some(time_ms)) if previous_height == height => *time_ms,
            _ => UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        };
        Ok(Self { retirement, height, ledger_time_ms, header })
    }

    /// Returns the last blocks with entries that the archive lacks.
    pub fn find_missing_heights(&self) -> Option<RangeInclusive<Height>> {
        let first_height = self.header.as_ref().map_or(Height(0), |header| header.height) + 1;
        Some(first_height..=self.retirement.height).filter(|heights| !heights.is_empty())
    }

    /// A proof of a later block than the tree's last one is checked only against the height and the time of the cut.
    pub fn build_header_tree(&self, network: &Network, archive: &Archive) -> Result<HeaderTree> {
        let previous = network.genesis.restores.last().map(|restore| &restore.manifest);
        let previous = previous.and_then(|manifest| manifest.get(self.retirement.shard.index()));
        let previous_tree = previous.map(|manifest| manifest.kept_headers.clone()).unwrap_or_default();
        match self.header.as_ref().filter(|header| header.height > previous_tree.last.height) {
            Some(header) => archive.build_header_tree(std::slice::from_ref(header)),
            None => Ok(previous_tree),
        }
    }
}

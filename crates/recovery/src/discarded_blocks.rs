//! Counts every known certified block that a restore does not keep.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use mojave_crypto::Digest;
use mojave_types::{BlockId, Height, ShardId};

/// What one shard loses.
#[derive(Clone, Debug, Default)]
pub struct DiscardedBlocks {
    /// The last known block of the kept chain. It is not below the cut.
    pub known_height: Height,
    /// Whether two blocks of one height are known. If both precede the start of the replay, it may be unknown which is kept.
    pub has_fork: bool,
    /// The known blocks of other chains.
    pub fork_ids: BTreeSet<BlockId>,
}

impl DiscardedBlocks {
    /// Returns the heights from the first known block of another chain to the last.
    pub fn get_fork_heights(&self) -> Option<RangeInclusive<Height>> {
        Some(self.fork_ids.first()?.height..=self.fork_ids.last()?.height)
    }

    pub fn count_blocks(&self, cut_height: Height) -> u64 {
        let height_count = self
            .get_fork_heights()
            .map_or(self.has_fork.into(), |heights| *heights.end() - *heights.start() + 1);
        self.known_height
            .0
            .saturating_sub(cut_height.0)
            .saturating_add(height_count.max(self.fork_ids.len() as u64))
    }
}

/// The certified blocks of a shard that are not known to be on its chain.
pub(crate) struct OtherBlocks {
    /// The last restore has decided the blocks up to this one, so another chain is discarded there already.
    decided_height: Height,
    hashes: BTreeMap<Height, BTreeSet<Digest>>,
    /// The lowest height with two known blocks.
    fork_height: Option<Height>,
}

impl OtherBlocks {
    pub fn new(decided_height: Height) -> Self {
        Self { decided_height, hashes: BTreeMap::new(), fork_height: None }
    }

    fn record_fork(&mut self, height: Height) {
        self.fork_height = Some(self.fork_height.map_or(height, |known| known.min(height)));
    }

    /// `contradicts_chain` is whether the chain has another block at `height`.
    pub fn insert_block(&mut self, height: Height, hash: Digest, contradicts_chain: bool) {
        if height > self.decided_height {
            if contradicts_chain || self.has_rival(height, hash) {
                self.record_fork(height);
            }
            self.hashes.entry(height).or_default().insert(hash);
        }
    }

    pub fn has_rival(&self, height: Height, hash: Digest) -> bool {
        self.hashes.get(&height).is_some_and(|hashes| hashes.iter().any(|other| *other != hash))
    }

    /// Records a fork if it has another block than `hash` at `height`.
    pub fn compare_block(&mut self, height: Height, hash: Digest) {
        if self.has_rival(height, hash) {
            self.record_fork(height);
        }
    }

    pub fn has_fork(&self) -> bool {
        self.fork_height.is_some()
    }

    pub fn get_last_height(&self) -> Height {
        self.hashes.keys().next_back().copied().unwrap_or_default()
    }

    /// Below the first fork, its blocks count as those of the chain, which reaches at least `chain_height`. The caller removes
    /// those that the replay has kept.
    pub fn find_discarded_blocks(&self, shard: ShardId, chain_height: Height) -> DiscardedBlocks {
        let mut discarded = DiscardedBlocks {
            known_height: chain_height,
            has_fork: self.has_fork(),
            fork_ids: BTreeSet::new(),
        };
        for (&height, hashes) in &self.hashes {
            if self.fork_height.is_some_and(|fork_height| height >= fork_height) {
                let ids = hashes.iter().map(|&header_hash| BlockId { shard, height, header_hash });
                discarded.fork_ids.extend(ids);
            } else {
                discarded.known_height = discarded.known_height.max(height);
            }
        }
        discarded
    }
}

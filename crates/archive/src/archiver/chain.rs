//! The chain of one shard, as the block follower has received it.
//!
//! The archiver stores an input only once this chain has its header, or is known to have a gap there. So the inputs of a
//! fork never enter the archive.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_types::{BlockHeader, Height};

use super::shard::ShardContext;
use crate::header_hashes::HeaderHashes;

/// It exceeds the blocks of the two segments that may be received but not stored.
const MAX_HASH_COUNT: usize = 32_768;

#[derive(Default)]
pub struct ReceivedChain {
    hashes: BTreeMap<Height, Digest>,
    /// Whether no validator has the follower's next block.
    pub is_at_gap: bool,
}

impl ReceivedChain {
    pub fn insert_hash(&mut self, height: Height, hash: Digest) {
        self.hashes.insert(height, hash);
        if self.hashes.len() > MAX_HASH_COUNT {
            self.hashes.pop_first();
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChainLink {
    OnChain,
    /// The chain has a gap at that height, so no comparison is possible.
    Unlinked,
    /// The follower has not received that height yet.
    Pending,
    Contradicted,
}

impl ShardContext {
    /// Compares the certified `header` with the chain, and records a contradiction. `archived` serves older heights.
    pub fn check_header(&self, header: &BlockHeader, archived: &mut HeaderHashes<'_>) -> Result<ChainLink> {
        // The follower records the hashes before it raises this.
        let is_received = header.height.0 < self.next_height.load(Ordering::Relaxed);
        let (mut hash, is_at_gap) = {
            let chain = self.lock_chain();
            (chain.hashes.get(&header.height).copied(), chain.is_at_gap)
        };
        if hash.is_none() && is_received {
            hash = archived.find_hash(header.height)?;
            hash.into_iter().for_each(|hash| self.lock_chain().insert_hash(header.height, hash));
        }
        Ok(match hash {
            Some(hash) if hash == header.compute_hash() => ChainLink::OnChain,
            Some(_) => {
                self.record_contradiction(header.height);
                ChainLink::Contradicted
            }
            None if is_received || is_at_gap => ChainLink::Unlinked,
            None => ChainLink::Pending,
        })
    }

    pub fn record_contradiction(&self, height: Height) {
        if self.input_progress.contradiction.set((self.shard, height)).is_ok() {
            tracing::error!(
                "block {height} of the validators contradicts the archive; they may have been started from old disks. No \
                 shard stores a checkpoint or deletes an input now. Stop the validators, and use `mojave restore`"
            );
        }
    }

    pub fn has_contradiction(&self) -> bool {
        self.input_progress.contradiction.get().is_some()
    }
}

//! Executes the commits of all shards in a causal order, until none can follow.

use std::sync::Arc;

use mojave_consensus::Commit;
use mojave_execution::{CacheConfig, ExecutedBlock};
use mojave_sync::StateStore;
use mojave_types::checkpoint::CheckpointRoot;
use mojave_types::{BlockId, Network, ShardId};
use mojave_validator::Replay;
use rand_chacha::ChaCha20Rng;

use crate::shard::{ShardLimits, ShardReplay};
use crate::{InputSource, PlanError};

pub trait PlanEnvironment {
    /// Returns an empty store. The previous one of `shard` is no longer in use.
    fn create_store(&mut self, shard: ShardId) -> Arc<dyn StateStore>;
    fn get_cache_config(&self) -> CacheConfig;
    /// Reports progress. The commit is in the cut unless a [`Self::create_store`] of its shard follows.
    fn observe_commit(&mut self, commit: &Commit, blocks: &[ExecutedBlock]);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardCut {
    /// Where the replay has started, or `None` for genesis.
    pub checkpoint: Option<CheckpointRoot>,
    pub last_block: BlockId,
    /// Those of the last commit, if no source shows its decision.
    pub tentative_blocks: Vec<BlockId>,
}

/// Returns false if an attempt with the tightened limits must follow.
fn replay_shards(
    shards: &mut [ShardReplay<'_>],
    environment: &mut dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<bool, PlanError> {
    loop {
        let is_executed =
            |id: &BlockId| shards.get(id.shard.index()).is_some_and(|shard| shard.has_block(id));
        let can_continue =
            |shard: &ShardReplay<'_>| shard.get_dependencies().is_some_and(|ids| ids.iter().all(is_executed));
        let Some(index) = shards.iter().position(can_continue) else { break };
        if !shards[index].execute_next_commit(environment, rng)? {
            return Ok(false);
        }
    }
    // No replayed commit is ahead of its sources, so such a shard was ahead in its checkpoint.
    let Some(index) = shards.iter().position(|shard| shards.iter().any(|peer| shard.is_ahead_of(peer)))
    else {
        return Ok(true);
    };
    let shard = shards[index].get_executor().get_header().shard;
    shards[index].exclude_checkpoint().then_some(false).ok_or(PlanError::NoCheckpoint(shard))
}

/// Returns each shard's part of a consistent cut that no further commit extends, with its state there. `sources` is indexed
/// by shard. A cut keeps a commit only with the source block of each of its bundles, and with each bucket that it needs next.
pub fn plan_restore(
    network: &Arc<Network>,
    sources: &[Vec<Box<dyn InputSource>>],
    environment: &mut dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<Vec<(ShardCut, Replay)>, PlanError> {
    let mut limits: Vec<_> = network.shards().map(|_| ShardLimits::default()).collect();
    loop {
        let mut shards = Vec::new();
        for (shard, limits) in network.shards().zip(&mut limits) {
            let sources = sources.get(shard.index()).map_or(&[][..], Vec::as_slice);
            shards.push(ShardReplay::open((network, shard), sources, limits, environment, rng)?);
        }
        if replay_shards(&mut shards, environment, rng)? {
            return Ok(shards.into_iter().map(ShardReplay::into_cut).collect());
        }
    }
}

//! Executes the commits of all shards in a causal order until none can follow, or those of one shard up to a known cut.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, MutexGuard};

use mojave_consensus::Commit;
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, ExecutedBlock};
use mojave_sync::StateStore;
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::storage::StateReader;
use mojave_types::volume::SealTask;
use mojave_types::{BlockHeader, BlockId, Height, ShardId};
use mojave_validator::Replay;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::shard::{ReplayContext, ShardLimits, ShardReplay};
use crate::{Generations, InputSource, Origin, PlanError, Sources};

pub struct ReplayedCommit<'a> {
    pub previous_height: Height,
    pub commit: &'a Commit,
    /// The manifests of the staged buckets that the state needs before or after it.
    pub bucket_roots: Vec<Digest>,
    pub origin: Origin,
    pub blocks: Vec<ExecutedBlock>,
}

/// Shards call it concurrently. An error ends the work.
pub trait PlanEnvironment: Sync {
    /// Returns an empty store. The previous one of `shard` is no longer in use.
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError>;
    fn get_cache_config(&self) -> CacheConfig;
    /// The commit is in the cut unless a [`Self::create_store`] of its shard follows.
    fn observe_commit(&self, shard: ShardId, commit: ReplayedCommit<'_>) -> Result<(), PlanError>;

    /// The plan may end at a consistent cut in which every shard has reached this height. Without one, it ends only where the
    /// sources do, and those of a running network grow.
    fn find_target_height(&self, _shard: ShardId) -> Option<Height> {
        None
    }

    /// Fails unless the disk has space for a write whose size `measure_bytes` returns. The caller holds the result until it has
    /// written.
    fn reserve_space(
        &self,
        _measure_bytes: &dyn Fn() -> u64,
    ) -> Result<Option<MutexGuard<'_, ()>>, PlanError> {
        Ok(None)
    }

    /// Reports the size of some downloaded chunks.
    fn observe_download(&self, _size_bytes: usize) -> Result<(), PlanError> {
        Ok(())
    }

    /// Reports a finished seal, while `state` still has the records of its volume.
    fn observe_seal(
        &self,
        _: ShardId,
        _: &SealTask,
        _root: Digest,
        _state: &dyn StateReader,
    ) -> Result<(), PlanError> {
        Ok(())
    }
}

pub struct ShardCut {
    /// Where the replay has started, or `None` for genesis.
    pub checkpoint: Option<(CheckpointRoot, CertifiedCheckpoint)>,
    /// The state after the last block.
    pub replay: Replay,
    /// Those of the last commit, if no source shows its decision.
    pub tentative_blocks: Vec<BlockId>,
    /// The certified blocks that the next commit needs, if a source has that. The cut lacks at least one of them.
    pub next_dependencies: Vec<BlockId>,
}

impl ShardCut {
    pub fn get_header(&self) -> &BlockHeader {
        self.replay.get_executor().get_header()
    }
}

/// Runs `work` in a pool of its own. Its tasks block, and the caller may be a worker of the global pool.
fn run_in_pool<Output: Send>(work: impl FnOnce() -> Output + Send) -> Output {
    static POOL: LazyLock<ThreadPool> =
        LazyLock::new(|| ThreadPoolBuilder::new().build().expect("the system starts threads"));
    let result = std::thread::scope(|scope| scope.spawn(|| POOL.install(work)).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs `run_task` on all `tasks` in parallel, each with a generator derived from `rng`.
fn run_in_parallel<Task: Send, Output: Send>(
    tasks: impl IntoIterator<Item = Task>,
    rng: &mut ChaCha20Rng,
    run_task: impl Fn(Task, &mut ChaCha20Rng) -> Result<Output, PlanError> + Sync,
) -> Result<Vec<Output>, PlanError> {
    let tasks: Vec<_> = tasks.into_iter().map(|task| (task, ChaCha20Rng::from_rng(rng))).collect();
    tasks.into_par_iter().with_max_len(1).map(|(task, mut rng)| run_task(task, &mut rng)).collect()
}

/// Returns the index of a shard that is ahead of another, of those that are not in `ignored_shards`.
fn find_leading_shard(shards: &[ShardReplay<'_>], ignored_shards: &BTreeSet<ShardId>) -> Option<usize> {
    let members = || shards.iter().filter(|shard| !ignored_shards.contains(&shard.get_shard()));
    members()
        .find(|shard| members().any(|peer| shard.is_ahead_of(peer)))
        .map(|shard| shard.get_shard().index())
}

/// Returns false if another attempt must follow, with tightened limits or fewer `ignored_shards`.
///
/// Those are retired, and their inputs may be gone. The cut needs none of their blocks if every other shard executes the
/// retirement, which follows all that they have exchanged. Otherwise value may have passed through one, so it counts again.
fn replay_shards(
    shards: &mut [ShardReplay<'_>],
    ignored_shards: &mut BTreeSet<ShardId>,
    rng: &mut ChaCha20Rng,
) -> Result<bool, PlanError> {
    let mut results = run_in_parallel(&mut *shards, rng, ShardReplay::load_next_commit)?;
    while !results.is_empty() {
        if results.contains(&false) {
            return Ok(false);
        }
        if shards.iter().all(ShardReplay::has_reached_target)
            && find_leading_shard(shards, ignored_shards).is_none()
        {
            shards.iter_mut().for_each(ShardReplay::discard_next_commit);
            break;
        }
        let is_executed = |id: &BlockId| {
            ignored_shards.contains(&id.shard)
                || shards.get(id.shard.index()).is_some_and(|shard| shard.has_block(id))
        };
        let can_continue =
            |shard: &ShardReplay<'_>| shard.get_dependencies().is_some_and(|ids| ids.iter().all(is_executed));
        let are_ready: Vec<_> = shards.iter().map(can_continue).collect();
        let ready =
            shards.iter_mut().zip(are_ready).filter_map(|(shard, is_ready)| is_ready.then_some(shard));
        results = run_in_parallel(ready, rng, ShardReplay::execute_next_commit)?;
    }
    let members = Vec::from_iter(shards.iter().filter(|shard| !ignored_shards.contains(&shard.get_shard())));
    let is_needed = |retired: &ShardId| members.iter().any(|shard| shard.find_retirement(*retired).is_none());
    if let Some(retired) = ignored_shards.iter().copied().find(is_needed) {
        ignored_shards.remove(&retired);
        return Ok(false);
    }
    // No replayed commit is ahead of its sources, so such a shard was ahead in its checkpoint.
    match find_leading_shard(shards, ignored_shards) {
        Some(index) => shards[index].exclude_checkpoint().map(|()| false),
        None => Ok(true),
    }
}

/// Returns each shard's part of a consistent cut that no further commit extends. `sources` is indexed by shard. A cut keeps
/// a commit only with the source block of each of its bundles, and with each bucket that it needs next.
pub fn plan_restore(
    generations: &Generations,
    sources: &[Vec<&dyn InputSource>],
    environment: &dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<Vec<ShardCut>, PlanError> {
    let (network, context) = (generations.get_newest(), ReplayContext { generations, environment });
    let mut limits: Vec<_> = network.shards().map(|_| ShardLimits::default()).collect();
    let mut ignored_shards = network.governance.retired_shards.keys().copied().collect();
    run_in_pool(|| {
        loop {
            let mut shards =
                run_in_parallel(network.shards().zip(&mut limits), rng, |(shard, limits), rng| {
                    let sources = sources.get(shard.index()).map_or(&[][..], Vec::as_slice);
                    ShardReplay::open(&context, (shard, sources), limits, rng)
                })?;
            if replay_shards(&mut shards, &mut ignored_shards, rng)? {
                return Ok(shards.into_iter().map(ShardReplay::into_cut).collect());
            }
        }
    })
}

/// Returns the state with which `shard` starts the newest generation. The restore that begins it must be by execution.
pub fn replay_shard(
    generations: &Generations,
    (shard, sources): (ShardId, Sources<'_>),
    environment: &dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<ShardCut, PlanError> {
    let (context, mut limits) = (ReplayContext { generations, environment }, ShardLimits::default());
    let generation = generations.get_newest().get_generation();
    run_in_pool(|| {
        loop {
            let mut replay = ShardReplay::open(&context, (shard, sources), &mut limits, rng)?;
            let mut is_usable = replay.load_next_commit(rng)?;
            while is_usable && replay.get_generation() < generation {
                if replay.get_dependencies().is_none() {
                    return Err(PlanError::MissingCommit {
                        shard,
                        height: replay.get_executor().get_height(),
                    });
                }
                is_usable = replay.execute_next_commit(rng)?;
            }
            if is_usable {
                return Ok(replay.into_cut());
            }
        }
    })
}

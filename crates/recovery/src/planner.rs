//! Executes the commits of all shards in a causal order until none can follow, or those of one shard up to a known cut.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, MutexGuard};

use mojave_consensus::{Commit, SignedRecord};
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, ExecutedBlock, Executor};
use mojave_sync::StateStore;
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::storage::StateReader;
use mojave_types::volume::SealTask;
use mojave_types::{BlockHeader, BlockId, CONTROL_SHARD, Height, Network, Retirement, ShardId, Value};
use mojave_validator::Replay;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::cut_checks::{compute_missing_value, find_forked_channel, find_leading_shard};
use crate::shard::{Dependency, ShardLimits, ShardReplay};
use crate::{DiscardedBlocks, Generations, Origin, PlanError, ShardChain, ShardSources};

pub struct ReplayedCommit<'a> {
    pub previous_height: Height,
    pub commit: &'a Commit,
    /// The manifests of the staged buckets that the state needs before or after it.
    pub bucket_roots: Vec<Digest>,
    pub origin: Origin,
    pub blocks: Vec<ExecutedBlock>,
    /// Whether the archive can return all of `blocks`.
    pub are_blocks_archived: bool,
    /// What was read from the logs since the previous commit. It may serve later commits too.
    pub signed_records: Vec<SignedRecord>,
}

/// Shards call it concurrently. An error ends the work.
pub trait PlanEnvironment: Sync {
    /// Returns an empty store. The previous one of `shard` is no longer in use.
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError>;
    fn get_cache_config(&self) -> CacheConfig;
    /// The commit is in the cut unless a [`Self::create_store`] of its shard follows.
    fn observe_commit(&self, shard: ShardId, commit: ReplayedCommit<'_>) -> Result<(), PlanError>;

    /// Reports the commit that `executor` executes next, and the network of its generation.
    fn observe_next_commit(
        &self,
        _: &Network,
        _executor: &Executor,
        _: &Commit,
        _: &Origin,
    ) -> Result<(), PlanError> {
        Ok(())
    }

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

    /// Whether the plan may end at a cut with missing value or a forked channel, as a ledger has on which the audit fails.
    fn allows_imbalance(&self) -> bool {
        false
    }

    /// Selects a deliberate bug that the tests must find.
    #[cfg(feature = "planted-bugs")]
    fn compares_dependencies_by_height(&self) -> bool {
        false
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
    /// False if a gap separates the checkpoint from the archived blocks, so that nothing proves them to be of one chain.
    pub is_linked: bool,
    /// Whether a later checkpoint is unusable, since it depends on a block that is not kept.
    pub has_dependent_checkpoint: bool,
    pub discarded: DiscardedBlocks,
}

pub struct Cut {
    /// In ascending order, without the shards of `retirements`.
    pub shards: Vec<ShardCut>,
    /// Those that all of `shards` have executed. Their shards are not replayed.
    pub retirements: Vec<Retirement>,
    /// That of the first cut that was found. Unless [`PlanEnvironment::allows_imbalance`], this cut has none.
    pub missing_value: Value,
    /// A recipient and a sender that disagreed about their channel in the first such cut. This cut has none, with the same exception.
    pub forked_channel: Option<[ShardId; 2]>,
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

/// Returns the chain of each shard. `sources` is indexed by shard.
pub fn open_chains<'a>(
    generations: &'a Generations,
    sources: Vec<ShardSources<'a>>,
    rng: &mut ChaCha20Rng,
) -> Result<Vec<ShardChain<'a>>, PlanError> {
    let tasks = Vec::from_iter(generations.get_newest().shards().zip(sources));
    run_in_pool(|| {
        run_in_parallel(tasks, rng, |(shard, sources), rng| {
            ShardChain::open(generations, shard, sources, rng)
        })
    })
}

/// What earlier attempts have found out about all shards.
struct Planner<'a, 's> {
    chains: &'a [ShardChain<'s>],
    environment: &'a dyn PlanEnvironment,
    /// They may be retired, and their inputs gone. The cut needs none of their blocks if every other shard executes the
    /// retirement, which follows all that they have exchanged. Otherwise value may have passed through one, so it counts again.
    ignored_shards: BTreeSet<ShardId>,
    /// Those that were ignored in an earlier attempt, whose cut has needed them.
    required_shards: BTreeSet<ShardId>,
    missing_value: Value,
    forked_channel: Option<[ShardId; 2]>,
    /// The result of [`Self::count_forks`] at the start of the attempt.
    fork_count: usize,
}

impl Planner<'_, '_> {
    /// Missing value or a forked channel shows a fork that no source does.
    fn count_forks(&self) -> usize {
        self.chains.iter().filter(|chain| chain.has_fork()).count()
            + usize::from(self.missing_value != Value::default() || self.forked_channel.is_some())
    }

    /// Makes the next attempt ignore `shard`, unless that has been tried. Genesis need not have its retirement.
    fn ignore_shard(&mut self, shard: ShardId) -> bool {
        shard != CONTROL_SHARD && !self.required_shards.contains(&shard) && self.ignored_shards.insert(shard)
    }

    fn list_retirements(&self, shards: &[ShardReplay<'_, '_>]) -> Vec<Retirement> {
        let control = &shards[CONTROL_SHARD.index()];
        self.ignored_shards.iter().filter_map(|shard| control.find_retirement(*shard)).copied().collect()
    }

    /// Compares the replayed shards with those of the control shard's governance. Returns false if another attempt must follow.
    fn check_shards(&mut self, shards: &[ShardReplay<'_, '_>]) -> Result<bool, PlanError> {
        let control = shards[CONTROL_SHARD.index()].get_executor();
        if control.get_network().shard_count() > self.chains.len() {
            return Err(PlanError::UnknownShard(control.get_governance().clone()));
        }
        // The retirement of a draining shard may follow a commit that depends on one of its lost blocks.
        let dependencies = Vec::from_iter(shards.iter().filter_map(ShardReplay::get_dependencies).flatten());
        let mut is_final = true;
        for &shard in &control.get_governance().draining_shards {
            if control.get_network().is_retired(shard) || dependencies.iter().any(|id| id.shard == shard) {
                is_final &= !self.ignore_shard(shard);
            }
        }
        Ok(is_final)
    }

    /// Returns the worst state of the blocks on which the next commit of `shard` depends.
    fn check_dependencies(
        &self,
        shard: &ShardReplay<'_, '_>,
        shards: &[ShardReplay<'_, '_>],
    ) -> Result<Dependency, PlanError> {
        let Some(ids) = shard.get_dependencies() else { return Ok(Dependency::Missing) };
        let check_dependency = |id: &BlockId| {
            let Some(chain) = self.chains.get(id.shard.index()) else { return Ok(Dependency::Missing) };
            let is_current = shard.get_generation() == chain.generations.get_newest().get_generation();
            let is_compatible =
                if is_current { chain.observe_block(*id)? } else { chain.is_compatible(*id)? };
            match shards.binary_search_by_key(&id.shard, ShardReplay::get_shard).map(|index| &shards[index]) {
                Err(_) => Ok(if is_compatible { Dependency::Kept } else { Dependency::Missing }),
                #[cfg(feature = "planted-bugs")]
                Ok(peer)
                    if self.environment.compares_dependencies_by_height()
                        && id.height <= peer.get_executor().get_height() =>
                {
                    Ok(Dependency::Kept)
                }
                Ok(peer) => peer.check_block(id),
            }
        };
        ids.iter().try_fold(Dependency::Kept, |worst, id| Ok(worst.max(check_dependency(id)?)))
    }

    /// Executes commits until none can follow. Returns false if another attempt must follow.
    fn replay_shards(
        &self,
        shards: &mut [ShardReplay<'_, '_>],
        rng: &mut ChaCha20Rng,
    ) -> Result<bool, PlanError> {
        let mut results = run_in_parallel(&mut *shards, rng, ShardReplay::load_next_commit)?;
        while !results.is_empty() {
            if results.contains(&false) || self.count_forks() != self.fork_count {
                return Ok(false);
            }
            if shards.iter().all(ShardReplay::has_reached_target) && find_leading_shard(shards).is_none() {
                shards.iter_mut().for_each(ShardReplay::discard_next_commit);
                break;
            }
            let states = shards
                .iter()
                .map(|shard| self.check_dependencies(shard, shards))
                .collect::<Result<Vec<_>, _>>()?;
            let ready = shards
                .iter_mut()
                .zip(states)
                .filter_map(|(shard, state)| shard.accept_dependencies(state).then_some(shard));
            results = run_in_parallel(ready, rng, ShardReplay::execute_next_commit)?;
        }
        Ok(true)
    }

    /// Returns whether `shards` are at the cut to keep. Otherwise it has changed the limits of the next attempt.
    fn check_cut(&mut self, shards: &mut [ShardReplay<'_, '_>]) -> Result<bool, PlanError> {
        let mut is_final = true;
        shards.iter_mut().for_each(|shard| is_final &= shard.compare_replayed_blocks());
        if !is_final || self.count_forks() != self.fork_count {
            return Ok(false);
        }
        for shard in &mut *shards {
            is_final &= !shard.skip_gap()?;
        }
        if !is_final || !self.check_shards(shards)? {
            return Ok(false);
        }
        let is_needed =
            |retired: &ShardId| shards.iter().any(|shard| shard.find_retirement(*retired).is_none());
        if let Some(retired) = self.ignored_shards.iter().copied().find(is_needed) {
            self.ignored_shards.remove(&retired);
            self.required_shards.insert(retired);
            return Ok(false);
        }
        // No commit with verified dependencies is ahead of its sources, so such a shard was ahead in its checkpoint.
        if let Some(index) = find_leading_shard(shards) {
            return match shards[index].restrict_inputs()? {
                true => Ok(false),
                false if self.missing_value != Value::default() => {
                    Err(PlanError::Imbalance(self.missing_value))
                }
                false => Err(self
                    .forked_channel
                    .map_or(PlanError::NoCheckpoint(shards[index].get_shard()), |[recipient, sender]| {
                        PlanError::ForkedChannel { recipient, sender }
                    })),
            };
        }
        Ok(self.check_channels(shards)? && self.check_balance(shards)?)
    }

    fn check_channels(&mut self, shards: &mut [ShardReplay<'_, '_>]) -> Result<bool, PlanError> {
        let Some(mut indexes) = find_forked_channel(shards) else { return Ok(true) };
        let [recipient, sender] = indexes.map(|index| shards[index].get_shard());
        self.forked_channel.get_or_insert([recipient, sender]);
        if self.environment.allows_imbalance() || self.count_forks() != self.fork_count {
            return Ok(self.environment.allows_imbalance());
        }
        // A sender that is linked to the archive has the chain to keep.
        if !shards[indexes[1]].is_linked()? {
            indexes.reverse();
        }
        for index in indexes {
            if shards[index].restrict_inputs()? {
                return Ok(false);
            }
        }
        Err(PlanError::ForkedChannel { recipient, sender })
    }

    fn check_balance(&mut self, shards: &mut [ShardReplay<'_, '_>]) -> Result<bool, PlanError> {
        let missing_value = compute_missing_value(shards, &self.list_retirements(shards));
        if missing_value == Value::default() {
            return Ok(true);
        }
        if self.missing_value == Value::default() {
            self.missing_value = missing_value;
            return Ok(self.environment.allows_imbalance());
        }
        // The totals do not tell which shard has received from a fork. The latest checkpoint is the most likely to have.
        let mut members = Vec::from_iter(shards);
        members.sort_by_key(|shard| std::cmp::Reverse(shard.get_start_time_ms()));
        for shard in members {
            if shard.restrict_inputs()? {
                return Ok(false);
            }
        }
        Err(PlanError::Imbalance(self.missing_value))
    }
}

/// Returns a consistent cut of `chains`, which is indexed by shard, that no further commit extends. A cut keeps a commit only
/// with the source block of each of its bundles, and with each bucket that it needs next.
pub fn plan_restore(
    chains: &[ShardChain<'_>],
    environment: &dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<Cut, PlanError> {
    let retired_shards = chains.iter().filter(|chain| chain.generations.get_newest().is_retired(chain.shard));
    let mut planner = Planner {
        chains,
        environment,
        ignored_shards: retired_shards.map(|chain| chain.shard).collect(),
        required_shards: BTreeSet::new(),
        missing_value: Value::default(),
        forked_channel: None,
        fork_count: 0,
    };
    let mut limits: Vec<_> = chains.iter().map(|_| ShardLimits::default()).collect();
    run_in_pool(|| {
        loop {
            let fork_count = planner.count_forks();
            if std::mem::replace(&mut planner.fork_count, fork_count) != fork_count && chains.len() > 1 {
                limits.iter_mut().zip(chains).for_each(|(limits, chain)| limits.starts.prefer_oldest(chain));
            }
            let tasks = chains
                .iter()
                .zip(&mut limits)
                .filter(|(chain, _)| !planner.ignored_shards.contains(&chain.shard));
            let mut shards = match run_in_parallel(tasks, rng, |(chain, limits), _| {
                ShardReplay::open(chain, environment, limits)
            }) {
                Err(PlanError::NoCheckpoint(shard)) if planner.ignore_shard(shard) => continue,
                result => result?,
            };
            if planner.replay_shards(&mut shards, rng)? && planner.check_cut(&mut shards)? {
                let retirements = planner.list_retirements(&shards);
                let shards = shards.into_iter().map(ShardReplay::into_cut).collect::<Result<_, _>>()?;
                let Planner { missing_value, forked_channel, .. } = planner;
                return Ok(Cut { shards, retirements, missing_value, forked_channel });
            }
        }
    })
}

/// Returns the state with which the shard of `chain` starts the newest generation. The restore that begins it must be by execution.
pub fn replay_shard(
    chain: &ShardChain<'_>,
    environment: &dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<ShardCut, PlanError> {
    let (mut limits, generation) = (ShardLimits::default(), chain.generations.get_newest().get_generation());
    run_in_pool(|| {
        loop {
            let mut replay = ShardReplay::open(chain, environment, &mut limits)?;
            let mut is_usable = replay.load_next_commit(rng)?;
            while is_usable && replay.get_generation() < generation {
                if replay.get_dependencies().is_none() {
                    return Err(PlanError::MissingCommit {
                        shard: chain.shard,
                        height: replay.get_executor().get_height(),
                    });
                }
                is_usable = replay.execute_next_commit(rng)?;
            }
            if is_usable {
                return replay.into_cut();
            }
        }
    })
}

/// Replays the shard of `chain` through the commit after `last_header`, whatever the other shards keep. Returns the last header
/// of that commit and the blocks on which it depends, or `None` if the sources do not lead there.
pub fn execute_next_commit(
    chain: &ShardChain<'_>,
    last_header: &BlockHeader,
    environment: &dyn PlanEnvironment,
    rng: &mut ChaCha20Rng,
) -> Result<Option<(BlockHeader, Vec<BlockId>)>, PlanError> {
    let mut limits = ShardLimits::default();
    limits.starts.exclude_starts_after(last_header.height);
    run_in_pool(|| {
        loop {
            let mut replay = match ShardReplay::open(chain, environment, &mut limits) {
                Err(PlanError::NoCheckpoint(_)) => return Ok(None),
                result => result?,
            };
            let mut is_usable = replay.load_next_commit(rng)?;
            while is_usable && let Some(dependencies) = replay.get_dependencies().map(<[_]>::to_vec) {
                let is_next = replay.get_executor().get_header() == last_header;
                if !is_next && replay.get_executor().get_height() >= last_header.height {
                    return Ok(None);
                }
                is_usable = replay.execute_next_commit(rng)?;
                if is_usable && is_next {
                    return Ok(Some((replay.get_executor().get_header().clone(), dependencies)));
                }
            }
            if is_usable && !replay.skip_gap()? {
                return Ok(None);
            }
        }
    })
}

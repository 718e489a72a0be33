//! Executes commits on a store outside a validator.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_consensus::LogReplay;
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, ExecutedBlock, ExecutionError, Executor};
use mojave_sync::StateStore;
use mojave_types::checkpoint::SnapshotScope;
use mojave_types::storage::{StateChanges, StateReader, Watermarks};
use mojave_types::volume::SealTask;
use mojave_types::{Height, MoveId, MoveTask, Network, ProtocolVersion, ShardId, ValidatorIndex};

use super::{VerifiedCommit, execute_commit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("the commit after height {height} needs the staged bucket of move {id}")]
    MissingBucket { id: MoveId, height: Height },
    #[error(transparent)]
    Execution(#[from] ExecutionError),
}

/// Returns the reader of the commits that follow the state of `executor`, or `None` if `network` lacks their committee.
pub fn start_log_replay(
    network: &Network,
    executor: &Executor,
    seed: [u8; 32],
) -> Option<Result<LogReplay, ProtocolVersion>> {
    let shard = executor.get_header().shard;
    let term = network.get_term(shard, executor.get_height() + 1);
    let position = executor.get_position().filter(|_| !executor.has_ended_term());
    (term.get_handover_record() == executor.get_committees().find_record(shard))
        .then(|| LogReplay::new(&network.pin_term(shard, term), shard, position, seed))
}

/// It flushes each snapshot at once, without a certificate, so its store is no validator's until a restore has marked it.
pub struct Replay {
    executor: Executor,
    store: Arc<dyn StateStore>,
    /// The incoming moves whose bucket is in the store.
    staged_ids: BTreeSet<MoveId>,
    /// The rows with which the current generation has begun, if it did so in this replay.
    first_scope: Option<SnapshotScope>,
}

impl Replay {
    /// `store` has the rows of a checkpoint or of genesis.
    pub fn open(
        network: Arc<Network>,
        shard: ShardId,
        store: Arc<dyn StateStore>,
        cache: CacheConfig,
    ) -> Self {
        Self {
            executor: Executor::open(network, shard, store.clone(), cache),
            store,
            staged_ids: BTreeSet::new(),
            first_scope: None,
        }
    }

    pub fn get_executor(&self) -> &Executor {
        &self.executor
    }

    pub fn into_executor(self) -> Executor {
        self.executor
    }

    /// Returns the moves whose bucket the next commit needs, each with the root of its manifest if that is certified.
    pub fn list_missing_buckets(&self) -> Vec<(MoveId, Option<Digest>)> {
        let roots = self.executor.get_checkpoint_status(ValidatorIndex(0)).staged_roots;
        let find_missing = |task| match task {
            MoveTask::Stage { id, is_required: true, .. } if !self.staged_ids.contains(&id) => {
                Some((id, roots.get(&id).copied().flatten()))
            }
            _ => None,
        };
        self.executor.list_move_tasks(ValidatorIndex(0)).into_iter().filter_map(find_missing).collect()
    }

    /// Reports that the store has all rows of the bucket of move `id`.
    pub fn confirm_bucket(&mut self, id: MoveId) {
        self.staged_ids.insert(id);
    }

    /// `commit` must be the one after the executor's position. A missing bucket changes nothing.
    pub fn execute_commit(&mut self, commit: &VerifiedCommit) -> Result<Vec<ExecutedBlock>, ReplayError> {
        self.execute_sealing_commit(commit, |_, _, _| {})
    }

    /// Like [`Self::execute_commit`]. If the commit finishes a seal, `observe_seal` gets its task, the root of its volume, and
    /// the state with its records.
    pub fn execute_sealing_commit(
        &mut self,
        commit: &VerifiedCommit,
        observe_seal: impl FnOnce(&SealTask, Digest, &dyn StateReader),
    ) -> Result<Vec<ExecutedBlock>, ReplayError> {
        if let Some(&(id, _)) = self.list_missing_buckets().first() {
            return Err(ReplayError::MissingBucket { id, height: self.executor.get_height() });
        }
        let batches = commit.list_valid_items(self.executor.get_protocol());
        let seal = self.executor.borrow_sealed().get_pending_seal().cloned();
        let execution = execute_commit(&mut self.executor, commit.get_commit(), &batches);
        if let Some((task, volume)) = seal.zip(self.executor.borrow_sealed().get_volumes().last())
            && task.height == volume.height
        {
            observe_seal(&task, volume.root, &*self.store);
        }
        if let Some(changes) = execution.snapshot {
            self.write_changes(changes);
        }
        execution.error.map_or(Ok(execution.blocks), |error| Err(error.into()))
    }

    /// Starts the newest generation of `network` after the current block, and leaves that state in the store. The store must
    /// have every staged bucket that the next commit needs.
    pub fn begin_generation(&mut self, network: Arc<Network>, cache: CacheConfig) {
        let position = mojave_consensus::encode_first_position(&network);
        let changes = self.executor.begin_generation(&network, position);
        let scope = self.write_changes(changes);
        let shard = self.executor.get_header().shard;
        *self = Self { first_scope: Some(scope), ..Self::open(network, shard, self.store.clone(), cache) };
    }

    /// Returns the store and its live rows, if [`Self::begin_generation`] was the last change.
    pub fn into_first_state(self) -> Option<(Arc<dyn StateStore>, SnapshotScope)> {
        Some((self.store, self.first_scope.filter(|scope| scope.height == self.executor.get_height())?))
    }

    fn write_changes(&mut self, changes: StateChanges) -> SnapshotScope {
        let StateChanges {
            height,
            rows,
            live_partitions,
            dropped_partitions,
            watermark_ms,
            record_watermarks_ms,
        } = changes;
        let watermarks = Arc::new(Watermarks { watermark_ms, record_watermarks_ms });
        self.store.ingest(vec![rows]);
        self.store.delete_partitions(&dropped_partitions);
        self.store.allow_expiry(&live_partitions, &watermarks);
        self.executor.confirm_flush(height);
        SnapshotScope { height, live_partitions, watermarks }
    }
}

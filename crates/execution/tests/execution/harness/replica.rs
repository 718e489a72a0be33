//! One validator's executor and store, with the flushes and staging that `mojave-sync` does in production.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_execution::{BlockInput, CacheConfig, ExecutedBlock, Executor, Prefetched, VerifiedItem, genesis};
use mojave_storage::memory::{MemoryDisk, MemoryStore};
use mojave_sync::{RowStore, StateStore};
use mojave_types::checkpoint::CommitSummary;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateChanges, StateReader, Watermarks};
use mojave_types::{MoveId, MoveTask, Network, Round, ShardId, ValidatorIndex, ValidatorSet, decode, encode};

/// Keys with their values, in ascending order.
#[derive(Clone, Default)]
pub struct Rows(pub Vec<(Vec<u8>, Vec<u8>)>);

impl ChangeSet for Rows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter().for_each(|(key, value)| visit(key, Some(value)));
    }
}

pub struct Commit {
    pub timestamp_ms: u64,
    pub items: Vec<(ValidatorIndex, VerifiedItem)>,
}

pub struct Replica {
    pub executor: Executor,
    pub store: Arc<MemoryStore>,
    pub pending_flushes: VecDeque<StateChanges>,
    /// Those of the newest flush.
    pub live_partitions: Vec<Partition>,
    pub watermarks: Watermarks,
    staged_moves: BTreeSet<MoveId>,
    /// Buckets that were read, each with the commit count at which it is inserted.
    preloads: Vec<(usize, Prefetched)>,
    network: Arc<Network>,
    config: CacheConfig,
}

impl Replica {
    pub fn new(network: &Arc<Network>, shard: ShardId, config: CacheConfig) -> Self {
        let store = MemoryDisk::new(genesis::plan_rows(network, shard)).open().store;
        Self {
            executor: Executor::open(network.clone(), shard, store.clone(), config.clone()),
            store,
            pending_flushes: VecDeque::new(),
            live_partitions: Vec::new(),
            watermarks: Watermarks::default(),
            staged_moves: BTreeSet::new(),
            preloads: Vec::new(),
            network: network.clone(),
            config,
        }
    }

    /// Returns the number of executed commits. The harness stores it as the consensus position.
    pub fn count_commits(&self) -> usize {
        self.executor.get_position().map_or(0, |position| decode::<u64>(position).unwrap() as usize)
    }

    /// Executes the next commit. It stages a copy as late as allowed, from `exports`.
    pub fn execute(&mut self, commit: &Commit, exports: &BTreeMap<MoveId, Rows>) -> Vec<ExecutedBlock> {
        for task in self.executor.list_move_tasks(ValidatorIndex(0)) {
            if let MoveTask::Stage { id, is_required: true, .. } = task
                && self.staged_moves.insert(id)
            {
                let mut rows = exports[&id].clone();
                rows.0
                    .iter_mut()
                    .for_each(|(key, _)| key[..4].copy_from_slice(&Partition::for_move(id).prefix()));
                self.store.ingest(vec![Box::new(rows)]);
            }
        }
        let items: Vec<_> = commit.items.iter().map(|(author, item)| (*author, item)).collect();
        let execution = self.executor.execute(BlockInput {
            timestamp_ms: commit.timestamp_ms,
            eligible: ValidatorSet::full(4),
            position: &encode(&(self.count_commits() as u64 + 1)),
            summary: CommitSummary { round: Round(self.count_commits() as u64 + 1), ..Default::default() },
            items: &items,
        });
        self.pending_flushes.extend(execution.snapshot);
        let commit_count = self.count_commits();
        while let Some(plan) = self.executor.plan_preload() {
            self.preloads.push((commit_count + commit_count % 4 * 5, plan.run()));
        }
        for (_, rows) in self.preloads.extract_if(.., |(due_count, _)| *due_count <= commit_count) {
            self.executor.insert_prefetched(rows);
        }
        execution.blocks
    }

    /// Writes the oldest pending snapshot, and returns whether there was one.
    pub fn flush_snapshot(&mut self) -> bool {
        let Some(mut changes) = self.pending_flushes.pop_front() else { return false };
        let is_bounded = self.network.genesis.protocol_version >= mojave_types::ProtocolVersion::V6;
        changes.rows.visit_sorted(&mut |key, value| {
            let size_bytes = value.map_or(0, <[u8]>::len);
            assert!(
                !is_bounded || size_bytes <= mojave_state::MAX_ROW_BYTES,
                "row {key:02x?} has {size_bytes} bytes"
            );
            let is_live =
                changes.live_partitions.iter().any(|partition| key.starts_with(&partition.prefix()));
            let is_local = key == mojave_state::keys::RowKey::for_backlog_credits().as_bytes();
            assert!(is_live || is_local, "key {key:02x?} is outside the live partitions");
        });
        self.store.ingest(vec![changes.rows]);
        self.store.delete_partitions(&changes.dropped_partitions);
        let (watermark_ms, record_watermarks_ms) = (changes.watermark_ms, changes.record_watermarks_ms);
        self.watermarks = Watermarks { watermark_ms, record_watermarks_ms };
        self.store.allow_expiry(&changes.live_partitions, &self.watermarks);
        self.executor.confirm_flush(changes.height);
        self.live_partitions = changes.live_partitions;
        true
    }

    pub fn read_partitions(&self, partitions: &[Partition]) -> Rows {
        let mut rows = Rows::default();
        for partition in partitions {
            self.store.scan(&partition.prefix(), &partition.end(), &mut |key, value| {
                rows.0.push((key.to_vec(), value.to_vec()));
                true
            });
        }
        rows
    }

    /// Loses everything but the store.
    pub fn restart(&mut self) {
        let shard = self.executor.get_header().shard;
        self.pending_flushes.clear();
        self.preloads.clear();
        self.executor = Executor::open(self.network.clone(), shard, self.store.clone(), self.config.clone());
    }

    /// Replaces the store with the live partitions of the newest snapshot of `peer`, if it has one, and restarts.
    pub fn sync_state(&mut self, peer: &Self) {
        if !peer.live_partitions.is_empty() {
            self.store =
                MemoryDisk::new(vec![Box::new(peer.read_partitions(&peer.live_partitions))]).open().store;
            self.staged_moves.clear();
        }
        self.restart();
    }
}

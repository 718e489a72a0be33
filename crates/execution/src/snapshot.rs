//! When a shard takes a snapshot. Every validator chooses the same heights.

use std::collections::BTreeSet;

use mojave_types::storage::{Partition, StateChanges};

use crate::Executor;
use crate::state::keys::RowKey;

/// The size of the write log that forces a snapshot. It bounds the memory of writes that make no entries.
const MAX_WRITE_LOG_BYTES: u64 = 192 << 20;

/// What happened since the last snapshot. It is deterministic, and never stored because each snapshot resets it.
#[derive(Default)]
pub struct SnapshotProgress {
    /// The ledger time of the first commit. Counting from the snapshot instead would make all shards of an idle
    /// network flush as soon as it wakes up.
    start_time_ms: Option<u64>,
    pub entry_count: u64,
    /// The ledger time of a snapshot that even an idle shard takes.
    pub deadline_ms: Option<u64>,
    dropped_partitions: BTreeSet<Partition>,
}

impl Executor {
    /// Makes sure that a snapshot follows within one interval, even if the shard becomes idle. A shorter delay would
    /// make all shards of a plan flush at once.
    pub(crate) fn schedule_snapshot(&mut self) {
        let delay_ms = self.get_parameters().snapshot_interval_ms;
        let deadline_ms = self.get_ledger_time_ms().saturating_add(delay_ms);
        self.snapshot_progress.deadline_ms.get_or_insert(deadline_ms);
    }

    /// Deletes `partition` with the next snapshot.
    pub(crate) fn drop_partition(&mut self, partition: Partition) {
        self.snapshot_progress.dropped_partitions.insert(partition);
        self.schedule_snapshot();
    }

    /// Returns the index of the snapshot interval at `time_ms`. The intervals of the shards are staggered, so that
    /// validators on one machine do not all flush at once.
    fn get_snapshot_interval(&self, time_ms: u64) -> u64 {
        let interval_ms = self.get_parameters().snapshot_interval_ms.max(1);
        let offset_ms = interval_ms / self.network.shard_count() as u64 * u64::from(self.shard.0);
        time_ms.saturating_add(offset_ms) / interval_ms
    }

    fn is_snapshot_due(&self) -> bool {
        let progress = &self.snapshot_progress;
        let ledger_time_ms = self.get_ledger_time_ms();
        let interval = self.get_snapshot_interval(ledger_time_ms);
        progress.start_time_ms.is_some_and(|start_ms| interval > self.get_snapshot_interval(start_ms))
            || progress.entry_count >= self.get_parameters().snapshot_interval_entries
            || progress.deadline_ms.is_some_and(|deadline_ms| ledger_time_ms >= deadline_ms)
            || self.state.write_log.get_finished_bytes() >= MAX_WRITE_LOG_BYTES
    }

    /// Runs after the last block of a commit.
    pub(crate) fn take_snapshot_if_due(&mut self) -> Option<StateChanges> {
        let has_new_exports = self.start_exports();
        let ledger_time_ms = self.get_ledger_time_ms();
        if !has_new_exports && !self.is_snapshot_due() {
            self.snapshot_progress.start_time_ms.get_or_insert(ledger_time_ms);
            return None;
        }
        let progress = std::mem::take(&mut self.snapshot_progress);
        let row = self.shard_state.encode_row(&self.network, &self.state.buckets);
        self.state.write_log.append(&RowKey::for_shard_state(), Some(&row));

        let mut live_partitions = self.list_move_partitions();
        live_partitions
            .extend(self.state.list_active_buckets().map(|bucket| self.state.get_partition(bucket)));
        live_partitions.push(Partition::SHARD);
        live_partitions.sort_unstable();
        live_partitions.dedup();
        Some(StateChanges {
            height: self.get_height(),
            live_partitions,
            dropped_partitions: progress.dropped_partitions.iter().copied().collect(),
            rows: Box::new(self.state.write_log.take_changes(progress.dropped_partitions)),
            watermark_ms: ledger_time_ms.saturating_sub(self.get_parameters().record_retention_ms),
            record_watermarks_ms: Vec::new(),
        })
    }
}

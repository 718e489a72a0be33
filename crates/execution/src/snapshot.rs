//! When a shard takes a snapshot. Every validator chooses the same heights. Times are those of the `ShardTimer`.

use mojave_state::State;
use mojave_types::{Network, Parameters, ShardId};

use crate::block::ExecutedBlock;
use crate::moves::{IdAges, get_step_ms};

/// The size of the write log that forces a snapshot. It bounds the memory of writes that make no entries.
const MAX_WRITE_LOG_BYTES: u64 = 192 << 20;

/// What happened since the last snapshot. It is deterministic, and never stored because each snapshot resets it.
#[derive(Default)]
pub struct SnapshotSchedule {
    /// The time of the first commit. Counting from the snapshot instead would make all shards of an idle
    /// network flush as soon as it wakes up.
    start_time_ms: Option<u64>,
    entry_count: u64,
    deadline_ms: Option<u64>,
    pub id_ages: IdAges,
}

/// Returns the index of the snapshot interval at `time_ms`. The intervals of the shards are staggered, so that
/// validators on one machine do not all flush at once.
pub fn get_interval_index(network: &Network, shard: ShardId, time_ms: u64) -> u64 {
    let interval_ms = network.settings.parameters.snapshot_interval_ms.max(1);
    let offset_ms = interval_ms / network.shard_count() as u64 * u64::from(shard.0);
    time_ms.saturating_add(offset_ms) / interval_ms
}

impl SnapshotSchedule {
    /// Returns the time of a snapshot that even an idle shard takes.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.deadline_ms
    }

    /// Makes a snapshot due at the end of this commit.
    pub fn require_snapshot(&mut self) {
        self.deadline_ms = Some(0);
    }

    pub fn count_block(&mut self, parameters: &Parameters, block: &ExecutedBlock) {
        self.entry_count += block.entries.len() as u64;
        self.id_ages.add_block(parameters, block);
    }

    /// Returns whether a snapshot is due after the last block of a commit at `timer_ms`.
    pub fn finish_commit(&mut self, network: &Network, shard: ShardId, timer_ms: u64, state: &State) -> bool {
        let State { journal, seals, .. } = state;
        let parameters = &network.settings.parameters;
        if journal.is_snapshot_requested() {
            // A shorter delay would make all shards of a plan flush at once.
            self.deadline_ms.get_or_insert(timer_ms.saturating_add(parameters.snapshot_interval_ms));
        }
        if seals.is_residue_seal_due() {
            // The other moves of its plan may switch meanwhile, and share the seal.
            let deadline_ms = timer_ms.saturating_add(get_step_ms(parameters));
            self.deadline_ms = Some(deadline_ms.min(self.deadline_ms.unwrap_or(u64::MAX)));
        }
        let start_time_ms = *self.start_time_ms.get_or_insert(timer_ms);
        let get_index = |time_ms| get_interval_index(network, shard, time_ms);
        get_index(timer_ms) > get_index(start_time_ms)
            || self.entry_count >= parameters.snapshot_interval_entries
            || self.deadline_ms.is_some_and(|deadline_ms| timer_ms >= deadline_ms)
            || journal.write_log.get_finished_bytes() >= MAX_WRITE_LOG_BYTES
    }
}

//! Decides which records a move leaves on its source, and delivers their sealed range to the bucket's owner.

use mojave_state::{Bucket, BucketStatus, State, encode_range_row};
use mojave_types::storage::Partition;
use mojave_types::volume::SealedRange;
use mojave_types::{BucketId, Ownership, Parameters, Step};

use super::MigrationDestination;
use crate::block::ExecutedBlock;
use crate::channels::{Channels, Message};

/// A bucket takes all its records along up to this size, so its old ids stay available.
const MAX_COPIED_RECORD_BYTES: u64 = 256 << 10;
const TYPICAL_RECORD_BYTES: u64 = 80;
/// The unit of ages is this fraction of the snapshot interval: one second by default.
const STEPS_PER_INTERVAL: u64 = 15;
/// A move copies the records of this many steps beyond the age of the ids in use.
const MARGIN_STEP_COUNT: u64 = 3;
/// Ids of this age are about to be frozen anyway.
const MAX_STEP_COUNT: usize = 10 * STEPS_PER_INTERVAL as usize;
/// One entry in this many is measured. It is prime, so that the hops of a request do not alias with it.
const SAMPLING_PERIOD: usize = 31;

pub fn get_step_ms(parameters: &Parameters) -> u64 {
    parameters.snapshot_interval_ms.div_ceil(STEPS_PER_INTERVAL).max(1)
}

/// A network whose snapshots have few entries scales the limit down with them.
fn get_max_copied_record_bytes(parameters: &Parameters) -> u64 {
    MAX_COPIED_RECORD_BYTES.min(parameters.snapshot_interval_entries / 2)
}

/// A histogram of how old ids are when they execute. A backlog, or clients whose clocks are behind, raise it.
pub struct IdAges {
    counts: [u64; MAX_STEP_COUNT + 1],
}

impl Default for IdAges {
    fn default() -> Self {
        Self { counts: [0; MAX_STEP_COUNT + 1] }
    }
}

impl IdAges {
    pub fn add_block(&mut self, parameters: &Parameters, block: &ExecutedBlock) {
        let indexes = (0..block.entries.len()).step_by(SAMPLING_PERIOD);
        for entry in indexes.map(|index| block.entries.get(index)).filter(|entry| entry.step != Step::Replay)
        {
            let age_ms = block.header.ledger_time_ms.saturating_sub(entry.key.id.timestamp_ms());
            self.counts[age_ms.div_ceil(get_step_ms(parameters)).min(MAX_STEP_COUNT as u64) as usize] += 1;
        }
    }

    /// Returns the 99th percentile, in steps.
    fn compute_high_age(&self) -> u64 {
        let mut remaining_count = self.counts.iter().sum::<u64>() / 100;
        let exceeds_remainder = |count: &u64| {
            remaining_count.checked_sub(*count).map(|remainder| remaining_count = remainder).is_none()
        };
        self.counts.iter().rposition(exceeds_remainder).unwrap_or(0) as u64
    }
}

/// Excludes the old records of `buckets` from their exports, which start at `ledger_time_ms`. Ids that are still in use
/// must not freeze, because each would then cost a witness or a late record.
pub fn create_residues(
    state: &mut State,
    parameters: &Parameters,
    ledger_time_ms: u64,
    ages: &IdAges,
    buckets: &[BucketId],
) {
    let copied_span_ms = (ages.compute_high_age() + MARGIN_STEP_COUNT) * get_step_ms(parameters);
    for &id in buckets {
        let bucket = &state.buckets[id];
        let (record_bytes, record_end_ms) =
            (bucket.summary.record_bytes.iter().sum::<u64>(), bucket.summary.record_end_ms);
        if record_bytes > get_max_copied_record_bytes(parameters) {
            let end_ms = ledger_time_ms.saturating_sub(copied_span_ms).min(record_end_ms);
            // The estimate assumes that the records are spread evenly over the unsealed time.
            let oldest_ms = ledger_time_ms.saturating_sub(MAX_STEP_COUNT as u64 * get_step_ms(parameters));
            let start_ms = state.seals.get_bounds(bucket.partition).sealed_before_ms.max(oldest_ms);
            let percent =
                100 * end_ms.saturating_sub(start_ms) / record_end_ms.saturating_sub(start_ms).max(1);
            state.seals.create_residue(id, bucket, end_ms, record_bytes * percent / 100);
        }
    }
}

/// Returns an upper estimate of what a move of `bucket` would copy at `cost_per_s`. A record costs at least 1.
pub fn estimate_copied_bytes(parameters: &Parameters, bucket: &Bucket, cost_per_s: u64) -> u64 {
    let span_ms = (MARGIN_STEP_COUNT + 1) * get_step_ms(parameters);
    let record_bytes = cost_per_s.saturating_mul(span_ms * TYPICAL_RECORD_BYTES) / 1000;
    bucket.summary.row_bytes + record_bytes.max(get_max_copied_record_bytes(parameters))
}

/// Stores the sealed `range` of a residue in `bucket`, or sends it on like a receipt.
pub fn route_sealed_range(
    state: &mut State,
    channels: &mut Channels,
    destination: &mut MigrationDestination,
    ownership: &Ownership,
    (bucket, range): (BucketId, SealedRange),
) {
    match state.buckets[bucket].status {
        BucketStatus::Active => {
            let (key, value) = encode_range_row(state.buckets[bucket].partition, &range);
            state.write_unversioned_row(key, Some(value));
        }
        // No delta has this key, so the row need not wait for the handoff.
        BucketStatus::AwaitingHandoff(id) => {
            let (key, value) = encode_range_row(Partition::for_move(id), &range);
            destination.apply_delta(state, id, key.get_suffix(), Some(value));
        }
        BucketStatus::Absent => {
            channels.send_message(state, ownership.get_owner(bucket), Message::SealedRange { bucket, range });
        }
    }
}

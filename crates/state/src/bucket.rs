//! What a shard knows about each bucket besides its rows.

use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::Partition;
use mojave_types::{BUCKET_COUNT, BucketId, Height, MoveId, Value};

use crate::cpu_cache::prefetch_two_lines;
use crate::journal::Journal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BucketStatus {
    /// Another shard owns the bucket.
    Absent,
    /// This shard owns the bucket and has not executed its handoff.
    AwaitingHandoff(MoveId),
    Active,
}

/// The bookkeeping that travels with a bucket in its handoff.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSummary {
    pub held: Value,
    pub account_count: u64,
    /// The size of all rows but records and balances.
    pub row_bytes: u64,
    /// The size of the records written in the current and in the previous retention period.
    pub record_bytes: [u64; 2],
    /// Every record has an earlier id time.
    pub record_end_ms: u64,
    /// The watermark of the previous owner at the cut.
    pub watermark_ms: u64,
}

impl BucketSummary {
    /// Estimates the size, assuming that the previous period's records expire evenly.
    pub fn estimate_size_bytes(&self, ledger_time_ms: u64, retention_ms: u64) -> u64 {
        let period_ms = retention_ms.max(1);
        let remaining_ms = period_ms - ledger_time_ms % period_ms;
        let [current, previous] = self.record_bytes;
        let unexpired = u128::from(previous) * u128::from(remaining_ms) / u128::from(period_ms);
        self.row_bytes + current + unexpired as u64
    }
}

/// Replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bucket {
    pub status: BucketStatus,
    /// Meaningful while the bucket is active.
    pub partition: Partition,
    pub summary: BucketSummary,
    /// The cost executed since the last load report.
    pub cost: u64,
    /// A manifest with a lower id belongs to a finished move.
    pub min_move_id: MoveId,
}

impl Bucket {
    pub fn new(id: BucketId, is_owned: bool) -> Self {
        Self {
            status: if is_owned { BucketStatus::Active } else { BucketStatus::Absent },
            partition: Partition::for_genesis(id),
            summary: BucketSummary::default(),
            cost: 0,
            min_move_id: MoveId(0),
        }
    }
}

/// Local knowledge, which never affects a block.
#[derive(Clone, Copy, Default)]
struct ChangeHeights {
    /// The last block that changed the status. Earlier heights cannot be read.
    status: Height,
    /// The last block that has the bucket's total in its undo list.
    total: Height,
}

/// Everything of a bucket that a hop touches, in two cache lines.
#[repr(align(128))]
struct Slot {
    bucket: Bucket,
    change_heights: ChangeHeights,
}

/// A `BucketStatus` in one byte.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StatusKind {
    Absent,
    AwaitingHandoff,
    Active,
}

impl From<BucketStatus> for StatusKind {
    fn from(status: BucketStatus) -> Self {
        match status {
            BucketStatus::Absent => Self::Absent,
            BucketStatus::AwaitingHandoff(_) => Self::AwaitingHandoff,
            BucketStatus::Active => Self::Active,
        }
    }
}

/// All buckets of the network, as one shard sees them.
pub struct BucketTable {
    slots: Box<[Slot; BUCKET_COUNT]>,
    /// Unlike `slots`, these stay in the CPU cache during admission and routing.
    status_kinds: Box<[StatusKind; BUCKET_COUNT]>,
    held: Value,
}

impl Index<BucketId> for BucketTable {
    type Output = Bucket;

    #[inline]
    fn index(&self, bucket: BucketId) -> &Bucket {
        &self.slots[bucket.index()].bucket
    }
}

fn collect_per_bucket<T>(values: impl Iterator<Item = T>) -> Box<[T; BUCKET_COUNT]> {
    values.collect::<Vec<_>>().try_into().ok().expect("there is one value per bucket")
}

impl BucketTable {
    pub fn new(buckets: Vec<Bucket>) -> Self {
        let active = buckets.iter().filter(|bucket| bucket.status == BucketStatus::Active);
        let held = active.fold(Value::default(), |sum, bucket| sum.wrapping_add(bucket.summary.held));
        Self {
            status_kinds: collect_per_bucket(buckets.iter().map(|bucket| bucket.status.into())),
            slots: collect_per_bucket(
                buckets.into_iter().map(|bucket| Slot { bucket, change_heights: ChangeHeights::default() }),
            ),
            held,
        }
    }

    /// `bucket` may be out of range.
    #[inline]
    pub fn is_active(&self, bucket: BucketId) -> bool {
        self.status_kinds.get(bucket.index()) == Some(&StatusKind::Active)
    }

    #[inline]
    pub fn get_status(&self, bucket: BucketId) -> BucketStatus {
        match self.status_kinds[bucket.index()] {
            StatusKind::Absent => BucketStatus::Absent,
            StatusKind::AwaitingHandoff => self[bucket].status,
            StatusKind::Active => BucketStatus::Active,
        }
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, bucket: BucketId) {
        prefetch_two_lines(&self.slots[bucket.index()]);
    }

    /// Iterates over `is_active` of all buckets.
    pub(crate) fn list_active_flags(&self) -> impl Iterator<Item = bool> {
        self.status_kinds.iter().map(|kind| *kind == StatusKind::Active)
    }

    pub fn list_active(&self) -> impl Iterator<Item = BucketId> + '_ {
        (0..BUCKET_COUNT as u16).map(BucketId).filter(|bucket| self.is_active(*bucket))
    }

    /// Returns the sum over the active buckets.
    pub fn get_held(&self) -> Value {
        self.held
    }

    /// Returns the last block that changed the status of `bucket`, or 0.
    pub fn get_status_height(&self, bucket: BucketId) -> Height {
        self.slots[bucket.index()].change_heights.status
    }

    /// Returns the id time below which the active `bucket` has no records at `ledger_time_ms`.
    #[inline]
    pub fn get_watermark_ms(&self, bucket: BucketId, ledger_time_ms: u64, retention_ms: u64) -> u64 {
        ledger_time_ms.saturating_sub(retention_ms).max(self[bucket].summary.watermark_ms)
    }

    #[inline]
    pub fn get_summary_mut(&mut self, bucket: BucketId) -> &mut BucketSummary {
        &mut self.slots[bucket.index()].bucket.summary
    }

    /// Adds `change`, whose fields may be negative in two's complement, to the totals of an active bucket.
    #[inline]
    pub fn change_held(&mut self, journal: &mut Journal, bucket: BucketId, change: Value) {
        let slot = &mut self.slots[bucket.index()];
        let (held, total_height) = (&mut slot.bucket.summary.held, &mut slot.change_heights.total);
        if *total_height != journal.get_open_height() {
            *total_height = journal.get_open_height();
            journal.undo.current.bucket_totals.push(bucket, *held);
        }
        *held = held.wrapping_add(change);
        self.held = self.held.wrapping_add(change);
    }

    pub fn get_held_at(&self, journal: &mut Journal, height: Height, bucket: BucketId) -> Value {
        journal.undo.find_bucket_total(height, bucket).unwrap_or(self[bucket].summary.held)
    }

    pub(crate) fn change_row_bytes(&mut self, bucket: BucketId, old_bytes: usize, new_bytes: usize) {
        let row_bytes = &mut self.get_summary_mut(bucket).row_bytes;
        *row_bytes = (*row_bytes + new_bytes as u64).saturating_sub(old_bytes as u64);
    }

    /// Starts the retention period `period_count` after the current one, for the size estimates.
    pub fn advance_record_periods(&mut self, period_count: u64) {
        for slot in self.slots.iter_mut() {
            let record_bytes = &mut slot.bucket.summary.record_bytes;
            *record_bytes = [0, if period_count == 1 { record_bytes[0] } else { 0 }];
        }
    }

    #[inline]
    pub fn add_cost(&mut self, bucket: BucketId, cost: u32) {
        self.slots[bucket.index()].bucket.cost += u64::from(cost);
    }

    pub fn reset_costs(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.bucket.cost = 0);
    }

    pub fn raise_min_move_id(&mut self, bucket: BucketId, min_id: MoveId) {
        let min_move_id = &mut self.slots[bucket.index()].bucket.min_move_id;
        *min_move_id = min_id.max(*min_move_id);
    }

    /// `height` is that of the open block, here and below.
    pub(crate) fn set_status(&mut self, height: Height, bucket: BucketId, status: BucketStatus) {
        self.slots[bucket.index()].bucket.status = status;
        self.status_kinds[bucket.index()] = status.into();
        self.slots[bucket.index()].change_heights.status = height;
    }

    pub(crate) fn activate(
        &mut self,
        height: Height,
        bucket: BucketId,
        partition: Partition,
        summary: BucketSummary,
    ) {
        self.set_status(height, bucket, BucketStatus::Active);
        let state = &mut self.slots[bucket.index()].bucket;
        (state.partition, state.summary, state.cost) = (partition, summary, 0);
        self.held = self.held.wrapping_add(summary.held);
    }

    pub(crate) fn deactivate(&mut self, height: Height, bucket: BucketId) {
        self.set_status(height, bucket, BucketStatus::Absent);
        let summary = std::mem::take(self.get_summary_mut(bucket));
        self.held = self.held.wrapping_sub(summary.held);
    }
}

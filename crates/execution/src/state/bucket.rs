//! What a shard knows about each bucket besides its rows.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::Partition;
use mojave_types::{BucketId, Height, MoveId, Value};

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
pub struct BucketCacheInfo {
    /// The `record_end_ms` when this process got the bucket. It wrote all records from that time on itself.
    pub inherited_record_end_ms: u64,
    /// The id time from which the records of the current copy were loaded from the store.
    pub loaded_records_from_ms: Option<u64>,
    /// The last block that changed the status. Earlier heights cannot be read.
    pub status_height: Height,
    /// The last block that has the bucket's total in its undo list.
    pub total_height: Height,
}

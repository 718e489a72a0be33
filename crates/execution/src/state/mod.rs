//! The rows of a shard: caches in front of the store, the write log and the undo log.
//!
//! Invariant: a row written above `evictable_height` is in memory. Any other row is the same in the store and at
//! every readable height, so no result depends on what is cached or on how far a background flush has come.

mod account_cache;
mod accounts;
mod bucket;
mod evicted_records;
pub mod keys;
mod preload;
mod record_cache;
mod records;
mod row_cache;
mod rows;
mod undo;
mod values;
mod write_log;

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::Digest;
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{AccountId, BUCKET_COUNT, BucketId, Height, Value};

use self::account_cache::AccountCache;
pub use self::account_cache::AccountSlot;
pub use self::accounts::read_stored_account;
use self::bucket::BucketCacheInfo;
pub use self::bucket::{Bucket, BucketStatus, BucketSummary};
use self::keys::{ACCOUNT_TABLE, RECORD_TABLE, RowKey};
pub use self::preload::BucketRows;
use self::record_cache::RecordCache;
use self::row_cache::RowCache;
use self::undo::UndoLog;
use self::write_log::WriteLog;
use crate::CacheConfig;
use crate::planted_bugs::{self, PlantedBug};

pub struct State {
    pub store: SharedReader,
    pub config: CacheConfig,
    /// Indexed by bucket.
    pub buckets: Vec<Bucket>,
    /// The sum over the active buckets.
    pub held: Value,
    pub write_log: WriteLog,
    pub undo: UndoLog,
    cache_info: Vec<BucketCacheInfo>,
    /// Per bucket, whether its status is `Active`. Unlike `buckets`, it stays in the CPU cache during admission.
    active_flags: Vec<bool>,
    accounts: AccountCache,
    /// Accounts that a scan of the store may miss, with the height that wrote them.
    new_accounts: BTreeMap<(BucketId, AccountId), Height>,
    records: RecordCache,
    rows: RowCache,
    /// The height of the block being executed, or of the next one.
    write_height: Height,
    /// The newest flushed height that is not above the oldest readable one.
    evictable_height: Height,
    /// The flushed heights above `evictable_height`.
    flushed_heights: VecDeque<Height>,
}

impl State {
    /// `store` holds the state at `height`.
    pub fn open(
        store: SharedReader,
        config: CacheConfig,
        buckets: Vec<Bucket>,
        height: Height,
        held: Value,
    ) -> Self {
        let describe = |bucket: &Bucket| BucketCacheInfo {
            inherited_record_end_ms: bucket.summary.record_end_ms,
            ..BucketCacheInfo::default()
        };
        Self {
            store,
            held,
            write_log: WriteLog::default(),
            undo: UndoLog::new(height),
            cache_info: buckets.iter().map(describe).collect(),
            active_flags: buckets.iter().map(|bucket| bucket.status == BucketStatus::Active).collect(),
            buckets,
            accounts: AccountCache::new(config.account_bytes),
            new_accounts: BTreeMap::new(),
            records: RecordCache::default(),
            rows: RowCache::default(),
            write_height: height + 1,
            evictable_height: height,
            flushed_heights: VecDeque::new(),
            config,
        }
    }

    #[inline]
    pub fn is_active(&self, bucket: BucketId) -> bool {
        self.active_flags.get(bucket.index()) == Some(&true)
    }

    #[inline]
    pub fn get_partition(&self, bucket: BucketId) -> Partition {
        self.buckets[bucket.index()].partition
    }

    pub fn list_active_buckets(&self) -> impl Iterator<Item = BucketId> + '_ {
        (0..BUCKET_COUNT as u16).map(BucketId).filter(|bucket| self.is_active(*bucket))
    }

    /// Returns the last block that changed the status of `bucket`, or 0.
    pub fn get_status_height(&self, bucket: BucketId) -> Height {
        self.cache_info[bucket.index()].status_height
    }

    pub fn get_evictable_height(&self) -> Height {
        self.evictable_height
    }

    /// Adds `change`, whose fields may be negative in two's complement, to the totals of an active bucket.
    #[inline]
    pub fn change_held(&mut self, bucket: BucketId, change: Value) {
        let held = &mut self.buckets[bucket.index()].summary.held;
        let total_height = &mut self.cache_info[bucket.index()].total_height;
        if *total_height != self.write_height {
            *total_height = self.write_height;
            self.undo.current.bucket_totals.push(bucket, *held);
        }
        *held = held.wrapping_add(change);
        self.held = self.held.wrapping_add(change);
    }

    pub fn get_bucket_total_at(&mut self, height: Height, bucket: BucketId) -> Value {
        self.undo.find_bucket_total(height, bucket).unwrap_or(self.buckets[bucket.index()].summary.held)
    }

    pub fn set_status(&mut self, bucket: BucketId, status: BucketStatus) {
        self.buckets[bucket.index()].status = status;
        self.active_flags[bucket.index()] = status == BucketStatus::Active;
        self.cache_info[bucket.index()].status_height = self.write_height;
    }

    /// Starts executing `bucket` on the rows in `partition`.
    pub fn activate_bucket(&mut self, bucket: BucketId, partition: Partition, summary: BucketSummary) {
        self.set_status(bucket, BucketStatus::Active);
        let state = &mut self.buckets[bucket.index()];
        (state.partition, state.summary, state.cost) = (partition, summary, 0);
        self.held = self.held.wrapping_add(summary.held);
        let are_records_ignored = planted_bugs::is_selected(PlantedBug::RecordsLeftBehind);
        self.cache_info[bucket.index()].inherited_record_end_ms =
            if are_records_ignored { 0 } else { summary.record_end_ms };
    }

    /// Stops executing `bucket`.
    pub fn deactivate_bucket(&mut self, bucket: BucketId) {
        self.set_status(bucket, BucketStatus::Absent);
        let summary = std::mem::take(&mut self.buckets[bucket.index()].summary);
        self.held = self.held.wrapping_sub(summary.held);
        self.discard_cached_bucket(bucket);
    }

    /// Writes a row that the source of a move changed after its snapshot. `bucket` is not active yet.
    pub fn apply_delta(&mut self, bucket: BucketId, key: RowKey, value: Option<Vec<u8>>) {
        match (key.get_table(), value) {
            (ACCOUNT_TABLE, Some(value)) => self.install_account(bucket, &key, &value),
            (RECORD_TABLE, _) if planted_bugs::is_selected(PlantedBug::RecordsLeftBehind) => {}
            (RECORD_TABLE, Some(value)) => self.install_record(&key, &value),
            (_, value) => self.write_unversioned_row(key, value),
        }
    }

    /// Returns the hash of the block's writes.
    pub fn finish_block(&mut self) -> Digest {
        self.undo.finish_block();
        self.write_height += 1;
        self.write_log.finish_block()
    }

    pub fn confirm_flush(&mut self, height: Height) {
        if height > self.flushed_heights.back().copied().unwrap_or(self.evictable_height) {
            self.flushed_heights.push_back(height);
        }
    }

    /// Shrinks the caches towards their budgets. It invalidates every `AccountSlot`.
    pub fn evict(&mut self, ledger_time_ms: u64) {
        let previous_height = self.evictable_height;
        let oldest_height = self.undo.get_oldest_height();
        while let Some(height) = self.flushed_heights.pop_front_if(|height| *height <= oldest_height) {
            self.evictable_height = height;
        }
        let height = self.evictable_height;
        if height > previous_height {
            self.records.evict(height, ledger_time_ms, self.config.record_age_ms, self.config.record_bytes);
            self.new_accounts.retain(|_, written_height| *written_height > height);
            self.rows.remove_transient_rows(height);
        }
        self.evict_loaded_rows();
        self.accounts.evict(height);
    }

    /// Keeps the rows that `load_row` has cached within their budget. It must not run during a commit.
    pub fn evict_loaded_rows(&mut self) {
        if self.rows.get_loaded_bytes() > self.config.row_bytes {
            self.rows.evict(self.evictable_height);
        }
    }
}

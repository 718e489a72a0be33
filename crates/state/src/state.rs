//! The stores of one shard, and the operations that span several of them.

use std::collections::VecDeque;
use std::sync::Arc;

use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{BucketId, Height, MoveId};

use crate::accounts::AccountStore;
use crate::bucket::{BucketStatus, BucketSummary, BucketTable};
use crate::config::CacheConfig;
use crate::deferred_reads::{GatedStore, StoreReads};
use crate::journal::Journal;
use crate::keys::{ACCOUNT_TABLE, RECORD_TABLE, RowKey};
use crate::preload::{BucketRows, MAX_PRELOADED_ROWS, run_reads};
use crate::records::RecordStore;
use crate::rows::RowStore;
use crate::seals::Seals;
use crate::witnesses::Witnesses;

pub struct State {
    /// For jobs. The caches read through `gated_store`.
    pub store: SharedReader,
    gated_store: Arc<GatedStore>,
    pub config: CacheConfig,
    pub buckets: BucketTable,
    pub journal: Journal,
    pub accounts: AccountStore,
    pub records: RecordStore,
    pub rows: RowStore,
    pub seals: Seals,
    pub witnesses: Witnesses,
    /// Whether the protocol of the snapshot being taken splits large values.
    pub splits_rows: bool,
    /// The step of id time by which late records are counted, under a protocol that does.
    pub(crate) late_step_ms: Option<u64>,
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
        buckets: BucketTable,
        seals: Seals,
        height: Height,
    ) -> Self {
        let gated_store = Arc::new(GatedStore::new(store.clone()));
        let mut state = Self {
            journal: Journal::new(height),
            accounts: AccountStore::new(gated_store.clone(), config.account_bytes),
            records: RecordStore::new(gated_store.clone(), &buckets),
            rows: RowStore::new(gated_store.clone(), config.row_bytes),
            seals,
            witnesses: Witnesses::default(),
            splits_rows: false,
            late_step_ms: None,
            evictable_height: height,
            flushed_heights: VecDeque::new(),
            store,
            gated_store,
            config,
            buckets,
        };
        state.preload_buckets();
        state
    }

    /// Loads the active buckets as far as the budgets allow, but no records, whose number would slow a restart.
    fn preload_buckets(&mut self) {
        let (mut reads, mut planned_count) = (Vec::new(), 0);
        for bucket in self.buckets.list_active().collect::<Vec<_>>() {
            let (partition, summary) = (self.buckets[bucket].partition, self.buckets[bucket].summary);
            let account_count = summary.account_count as usize;
            if account_count == 0 {
                // Only records of hops on unknown accounts can be here.
                self.accounts.insert_bucket(bucket, &[]);
            } else if self.accounts.can_preload(planned_count) {
                let needs_accounts = account_count <= MAX_PRELOADED_ROWS
                    && self.accounts.can_preload(planned_count + account_count);
                planned_count += if needs_accounts { account_count } else { 0 };
                let store = self.store.clone();
                reads.push(move || {
                    (bucket, BucketRows::read(&*store, partition, summary.record_end_ms, needs_accounts))
                });
            }
        }
        let thread_count = self.config.preload_thread_count;
        run_reads(&reads, thread_count, |(bucket, rows)| self.insert_bucket_rows(bucket, rows));
    }

    /// Caches the rows that are not cached yet. No row may have become evictable since the read began, so that
    /// every row that differs from `rows` is cached.
    pub fn insert_bucket_rows(&mut self, bucket: BucketId, rows: BucketRows) {
        if let Some(accounts) = rows.accounts.filter(|accounts| self.accounts.can_preload(accounts.row_count))
        {
            self.accounts.insert_bucket(bucket, &accounts.pages);
        }
        if let Some(other_rows) = rows.other_rows {
            self.rows.insert_partition(rows.partition, other_rows.pages);
        }
        if let Some(records) =
            rows.records.filter(|_| !planted_bugs::is_selected(PlantedBug::RecordsLeftBehind))
        {
            self.records.insert_bucket(
                bucket,
                &records.pages,
                rows.records_from_ms,
                self.config.record_bytes,
            );
        }
    }

    /// Until [`Self::finish_attempt`], reads of the store are answered from `reads`, or else recorded as misses.
    /// Nothing may be written in between.
    pub fn start_attempt(&self, reads: StoreReads) {
        self.gated_store.start_attempt(reads, self.evictable_height);
    }

    pub fn finish_attempt(&self) -> StoreReads {
        self.gated_store.finish_attempt()
    }

    pub fn get_evictable_height(&self) -> Height {
        self.evictable_height
    }

    /// Makes this shard the owner of `bucket`, which stays inactive until the handoff of move `id`.
    pub fn await_handoff(&mut self, bucket: BucketId, id: MoveId) {
        self.buckets.set_status(self.journal.get_open_height(), bucket, BucketStatus::AwaitingHandoff(id));
    }

    /// Starts executing `bucket` on the rows in `partition`.
    pub fn activate_bucket(&mut self, bucket: BucketId, partition: Partition, summary: BucketSummary) {
        self.buckets.activate(self.journal.get_open_height(), bucket, partition, summary);
        let are_records_ignored = planted_bugs::is_selected(PlantedBug::RecordsLeftBehind);
        self.records.inherit_bucket(bucket, if are_records_ignored { 0 } else { summary.record_end_ms });
    }

    /// Stops executing `bucket`.
    pub fn deactivate_bucket(&mut self, bucket: BucketId) {
        self.buckets.deactivate(self.journal.get_open_height(), bucket);
        self.discard_cached_bucket(bucket);
    }

    /// Forgets a copy of `bucket` that will never be read again.
    pub fn discard_cached_bucket(&mut self, bucket: BucketId) {
        self.accounts.discard_bucket(bucket);
        self.records.discard_bucket(bucket);
    }

    /// Writes a row that the source of a move changed after its snapshot. `bucket` is not active yet.
    pub fn apply_delta(&mut self, bucket: BucketId, key: RowKey, value: Option<Vec<u8>>) {
        match (key.get_table(), value) {
            (ACCOUNT_TABLE, Some(value)) => self.accounts.install(&mut self.journal, bucket, &key, &value),
            (RECORD_TABLE, _) if planted_bugs::is_selected(PlantedBug::RecordsLeftBehind) => {}
            (RECORD_TABLE, Some(value)) => self.records.install(&mut self.journal, &key, &value),
            (_, value) => self.write_unversioned_row(key, value),
        }
    }

    /// Writes, or with `None` deletes, a row that no query reads at an earlier height.
    pub fn write_unversioned_row(&mut self, key: RowKey, value: Option<Vec<u8>>) {
        self.rows.write_unversioned(&mut self.journal, key, value);
    }

    /// Deletes and returns a row of a queue, which must exist.
    pub fn take_unversioned_row(&mut self, key: RowKey) -> Vec<u8> {
        self.take_optional_row(key).expect("a queue has a row per index")
    }

    /// Deletes and returns an unversioned row, if it exists.
    pub fn take_optional_row(&mut self, key: RowKey) -> Option<Vec<u8>> {
        self.rows.get_uncached(key).inspect(|_| self.write_unversioned_row(key, None))
    }

    pub fn confirm_flush(&mut self, height: Height) {
        if height > self.flushed_heights.back().copied().unwrap_or(self.evictable_height) {
            self.flushed_heights.push_back(height);
        }
    }

    /// Shrinks the caches towards their budgets. It invalidates every `AccountSlot`.
    pub fn evict(&mut self, ledger_time_ms: u64) {
        let previous_height = self.evictable_height;
        let oldest_height = self.journal.undo.get_oldest_height();
        while let Some(height) = self.flushed_heights.pop_front_if(|height| *height <= oldest_height) {
            self.evictable_height = height;
        }
        let height = self.evictable_height;
        if height > previous_height {
            self.records.evict(height, ledger_time_ms, &self.config);
            self.accounts.confirm_stored(height);
            self.rows.remove_transient_rows(height);
        }
        self.evict_loaded_rows();
        self.accounts.evict(height);
    }

    /// Keeps the rows that `RowStore::load` has cached within their budget. It must not run during a commit.
    pub fn evict_loaded_rows(&mut self) {
        self.rows.evict(self.evictable_height);
    }
}

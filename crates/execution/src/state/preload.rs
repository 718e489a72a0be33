//! Loads whole buckets, so that executing them reads nothing from the store. A scan costs a fortieth of a random
//! read per row.

use mojave_types::storage::{Partition, StateReader};
use mojave_types::{Account, AccountId, BucketId};

use super::State;
use super::accounts::scan_balances;
use super::keys::{ACCOUNT_TABLE, RowKey, decode_row};
use crate::planted_bugs::{self, PlantedBug};

/// A bucket with more accounts, more recent records or more other rows caches those one by one.
const MAX_PRELOADED_ROWS: usize = 1 << 18;

/// The size of each allocation of a [`RowList`].
const PAGE_BYTES: usize = 8 << 10;

/// Rows in allocations of one small size. A vector that doubles would touch fresh memory in every size class of the
/// allocator, which costs more than the scan (journal/bulk-transfer.md).
struct RowList<T> {
    pages: Vec<Vec<T>>,
    row_count: usize,
}

impl<T> RowList<T> {
    fn push_row(&mut self, row: T) {
        let rows_per_page = PAGE_BYTES / size_of::<T>();
        if self.row_count.is_multiple_of(rows_per_page) {
            self.pages.push(Vec::with_capacity(rows_per_page));
        }
        self.pages[self.row_count / rows_per_page].push(row);
        self.row_count += 1;
    }
}

/// The rows of one copy of a bucket. A part is `None` if it is too large or was not asked for.
pub struct BucketRows {
    pub partition: Partition,
    /// The lowest id time in `records`.
    records_from_ms: u64,
    accounts: Option<RowList<(AccountId, Account)>>,
    records: Option<RowList<(RowKey, Box<[u8]>)>>,
    other_rows: Option<RowList<(RowKey, Box<[u8]>)>>,
}

fn collect_rows<T>(
    store: &dyn StateReader,
    (start, end): (RowKey, RowKey),
    convert: impl Fn(RowKey, &[u8]) -> T,
) -> Option<RowList<T>> {
    let mut rows = RowList { pages: Vec::new(), row_count: 0 };
    store.scan(start.as_bytes(), end.as_bytes(), &mut |key, value| {
        rows.push_row(convert(RowKey::from_bytes(key), value));
        rows.row_count <= MAX_PRELOADED_ROWS
    });
    (rows.row_count <= MAX_PRELOADED_ROWS).then_some(rows)
}

fn read_accounts(store: &dyn StateReader, partition: Partition) -> Option<RowList<(AccountId, Account)>> {
    let prefix = RowKey::for_table(partition, ACCOUNT_TABLE);
    let convert = |key: RowKey, value: &[u8]| (key.parse_account_id(), decode_row::<Account>(value));
    let mut accounts = collect_rows(store, (prefix, prefix.get_prefix_end()), convert)?;
    scan_balances(store, partition, accounts.pages.iter_mut().flatten());
    Some(accounts)
}

impl BucketRows {
    /// Reads `partition`, with the records from `records_from_ms` on. It blocks.
    pub fn read(
        store: &dyn StateReader,
        partition: Partition,
        records_from_ms: u64,
        needs_accounts: bool,
    ) -> Self {
        let copy_row = |key, value: &[u8]| (key, value.into());
        Self {
            partition,
            records_from_ms,
            accounts: needs_accounts.then(|| read_accounts(store, partition)).flatten(),
            records: collect_rows(store, RowKey::get_record_range(partition, records_from_ms), copy_row),
            other_rows: collect_rows(store, RowKey::get_ticketing_range(partition), copy_row),
        }
    }
}

impl State {
    /// Loads the active buckets as far as the budgets allow, but no records, whose number would slow a restart.
    pub fn preload_buckets(&mut self) {
        for bucket in self.list_active_buckets().collect::<Vec<_>>() {
            let (partition, summary) = (self.get_partition(bucket), self.buckets[bucket.index()].summary);
            let account_count = summary.account_count as usize;
            if account_count == 0 {
                // Only records of hops on unknown accounts can be here.
                self.accounts.mark_complete(bucket);
            } else if self.accounts.can_preload(0) {
                let needs_accounts =
                    account_count <= MAX_PRELOADED_ROWS && self.accounts.can_preload(account_count);
                self.insert_bucket_rows(
                    bucket,
                    BucketRows::read(&*self.store, partition, summary.record_end_ms, needs_accounts),
                );
            }
        }
    }

    /// Caches the rows that are not cached yet. No row may have become evictable since the read began, so that
    /// every row that differs from `rows` is cached.
    pub fn insert_bucket_rows(&mut self, bucket: BucketId, rows: BucketRows) {
        if let Some(accounts) = rows.accounts.filter(|accounts| self.accounts.can_preload(accounts.row_count))
        {
            self.accounts.reserve(bucket, accounts.row_count);
            for (id, account) in accounts.pages.iter().flatten() {
                if self.accounts.find(bucket, *id).is_none() {
                    self.accounts.insert(bucket, *id, Some(account));
                }
            }
            self.accounts.mark_complete(bucket);
        }
        if let Some(other_rows) = rows.other_rows {
            self.rows.insert_partition(rows.partition, other_rows.pages, self.config.row_bytes / 4 * 3);
        }
        let records = rows.records.filter(|_| !planted_bugs::is_selected(PlantedBug::RecordsLeftBehind));
        if let Some(records) = records
            && self.records.insert_stored(records.pages.iter().flatten(), self.config.record_bytes)
        {
            self.cache_info[bucket.index()].loaded_records_from_ms = Some(rows.records_from_ms);
        }
    }
}

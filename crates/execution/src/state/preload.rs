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

/// The rows of one copy of a bucket. A part is `None` if it is too large or was not asked for.
pub struct BucketRows {
    pub partition: Partition,
    /// The lowest id time in `records`.
    records_from_ms: u64,
    accounts: Option<Vec<(AccountId, Account)>>,
    records: Option<Vec<(RowKey, Box<[u8]>)>>,
    other_rows: Option<Vec<(RowKey, Box<[u8]>)>>,
}

fn collect_rows<T>(
    store: &dyn StateReader,
    (start, end): (RowKey, RowKey),
    convert: impl Fn(RowKey, &[u8]) -> T,
) -> Option<Vec<T>> {
    let mut rows = Vec::new();
    store.scan(start.as_bytes(), end.as_bytes(), &mut |key, value| {
        rows.push(convert(RowKey::from_bytes(key), value));
        rows.len() <= MAX_PRELOADED_ROWS
    });
    (rows.len() <= MAX_PRELOADED_ROWS).then_some(rows)
}

fn read_accounts(store: &dyn StateReader, partition: Partition) -> Option<Vec<(AccountId, Account)>> {
    let prefix = RowKey::for_table(partition, ACCOUNT_TABLE);
    let convert = |key: RowKey, value: &[u8]| (key.parse_account_id(), decode_row::<Account>(value));
    let mut accounts = collect_rows(store, (prefix, prefix.get_prefix_end()), convert)?;
    scan_balances(store, partition, &mut accounts);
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
        if let Some(accounts) = rows.accounts.filter(|accounts| self.accounts.can_preload(accounts.len())) {
            self.accounts.reserve(bucket, accounts.len());
            for (id, account) in &accounts {
                if self.accounts.find(bucket, *id).is_none() {
                    self.accounts.insert(bucket, *id, Some(account));
                }
            }
            self.accounts.mark_complete(bucket);
        }
        if let Some(other_rows) = rows.other_rows {
            self.rows.insert_partition(rows.partition, other_rows, self.config.row_bytes / 4 * 3);
        }
        let records = rows.records.filter(|_| !planted_bugs::is_selected(PlantedBug::RecordsLeftBehind));
        if let Some(records) = records
            && self.records.insert_stored(&records, self.config.record_bytes)
        {
            self.cache_info[bucket.index()].loaded_records_from_ms = Some(rows.records_from_ms);
        }
    }
}

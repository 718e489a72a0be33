//! Loads whole buckets, so that executing them reads nothing from the store. A scan costs a fortieth of a random
//! read per row.

use mojave_types::storage::{Partition, StateReader};
use mojave_types::{Account, AccountId};

use crate::accounts::scan_balances;
use crate::keys::{ACCOUNT_TABLE, EncodedRow, RowKey, decode_row};

/// A bucket with more accounts, more recent records or more other rows caches those one by one.
pub const MAX_PRELOADED_ROWS: usize = 1 << 18;

/// The size of each allocation of a [`RowList`].
const PAGE_BYTES: usize = 8 << 10;

/// Rows in allocations of one small size. A vector that doubles would touch fresh memory in every size class of the
/// allocator, which costs more than the scan (journal/decisions/bulk-transfer.md).
pub struct RowList<T> {
    pub pages: Vec<Vec<T>>,
    pub row_count: usize,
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
    pub(crate) records_from_ms: u64,
    pub(crate) accounts: Option<RowList<(AccountId, Account)>>,
    pub(crate) records: Option<RowList<EncodedRow>>,
    pub(crate) other_rows: Option<RowList<EncodedRow>>,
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

/// Runs `reads` on `thread_count` threads, and passes each result to `insert` on this one, in any order.
pub(crate) fn run_reads<T: Send>(
    reads: &[impl Fn() -> T + Sync],
    thread_count: usize,
    insert: impl FnMut(T),
) {
    if thread_count <= 1 {
        return reads.iter().map(|read| read()).for_each(insert);
    }
    std::thread::scope(|scope| {
        let (sender, results) = std::sync::mpsc::sync_channel(thread_count);
        for first_index in 0..thread_count {
            let (sender, mut reads) = (sender.clone(), reads.iter().skip(first_index).step_by(thread_count));
            scope.spawn(move || reads.try_for_each(|read| sender.send(read())));
        }
        drop(sender);
        results.into_iter().for_each(insert);
    });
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

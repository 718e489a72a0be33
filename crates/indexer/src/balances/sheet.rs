//! The balances of all accounts and the money in flight, at one ledger time.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use mojave_types::{AccountId, BUCKET_COUNT, BucketId, Genesis, RequestId};

use super::changes::{BalanceChanges, Movement, read_movements};
use super::snapshots::Snapshot;
use crate::database::{Connection, Parameter};
use crate::progress::Progress;
use crate::watermark::require_watermark;
use crate::{Cursor, IndexError, IndexReader};

/// The entries of one statement. Each has its own transaction, which must end within the reader's timeout.
const SCAN_PAGE_SIZE: u64 = 50_000;

/// The balance of `account`, or with a `request_id`, what that request of `account` has debited and not credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SheetRow {
    pub account: AccountId,
    pub request_id: Option<RequestId>,
    /// It is never 0. Money in flight is negative if a shard whose clocks are behind has credited it.
    pub amount: i128,
}

/// The default is the first row.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SheetPosition {
    bucket: u16,
    offset: u32,
}

/// What a sheet is read from, in many transactions.
#[derive(Clone, Copy)]
struct SheetSource {
    base: Snapshot,
    /// The end of the feed when the computation began.
    end_cursor: Cursor,
}

/// Its rows add up to the supply, and each balance equals that of [`IndexReader::find_balance`].
pub struct BalanceSheet {
    source: SheetSource,
    /// The buckets of which the snapshot has a page, in ascending order.
    stored_buckets: Vec<BucketId>,
    changes: BalanceChanges,
    in_flight: HashMap<BucketId, Vec<SheetRow>>,
}

impl BalanceSheet {
    fn read_bucket(
        &self,
        connection: &mut Connection,
        genesis: &Genesis,
        bucket: BucketId,
    ) -> Result<Vec<SheetRow>, IndexError> {
        let listed = genesis.accounts.iter().filter(|account| account.id.bucket() == bucket);
        let derived = (genesis.population.iter()).flat_map(|population| {
            population.list_accounts(bucket).map(|id| (id, population.initial_balance))
        });
        let stored = match self.stored_buckets.binary_search(&bucket) {
            Ok(_) => self.source.base.read_page(connection, bucket)?,
            Err(_) => Vec::new(),
        };
        let earlier = listed.map(|account| (account.id, account.balance)).chain(derived).chain(stored);
        let balances =
            self.changes.update_bucket(bucket, earlier).into_iter().filter(|(_, balance)| *balance > 0);
        let rows =
            balances.map(|(account, balance)| SheetRow { account, request_id: None, amount: balance.into() });
        let mut rows = Vec::from_iter(rows.chain(self.in_flight.get(&bucket).into_iter().flatten().copied()));
        rows.sort();
        Ok(rows)
    }
}

fn split_pages(range: Range<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> {
    let page_count = (range.end - range.start).div_ceil(SCAN_PAGE_SIZE);
    let starts = (0..page_count).map(move |index| range.start + index * SCAN_PAGE_SIZE);
    starts.map(move |start| start..range.end.min(start + SCAN_PAGE_SIZE))
}

fn require_balances(progress: &Progress, time_ms: u64) -> Result<(), IndexError> {
    progress.require_current_books()?;
    progress.books.gap_spans.require_times(None, Some(time_ms))?;
    progress.books.retained.require_end_time(time_ms)?;
    require_watermark(progress, time_ms)
}

impl IndexReader {
    /// Fails if [`Self::compute_balance_sheet`] would refuse `time_ms`.
    pub fn require_balances(&self, time_ms: u64) -> Result<(), IndexError> {
        self.read_snapshot(|_, progress| require_balances(&progress, time_ms))
    }

    /// Fails if the retention or a restore of the database has meanwhile removed `base` or the entries after it.
    fn read_after<T>(
        &self,
        SheetSource { base, end_cursor }: SheetSource,
        read: impl FnOnce(&mut Connection) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        self.read_snapshot(|connection, progress| {
            progress.books.retained.require_sequence(base.end_sequence)?;
            match progress.resolve_cursor(connection, end_cursor) {
                Ok(_) if base.is_stored(connection)? => read(connection),
                Ok(_) | Err(IndexError::ForeignCursor) => Err(IndexError::ReplacedBalances),
                Err(error) => Err(error),
            }
        })
    }

    /// Returns the sequence number after the last entry up to `time_ms` in `range`.
    fn find_end(
        &self,
        source: SheetSource,
        range: Range<u64>,
        time_ms: u64,
    ) -> Result<Option<u64>, IndexError> {
        let sql = "SELECT sequence FROM entries WHERE sequence >= $1 AND sequence < $2 AND ledger_time_ms <= $3 \
                   ORDER BY sequence DESC LIMIT 1";
        for page in split_pages(range).rev() {
            let parameters = [page.start, page.end, time_ms].map(Parameter::from_unsigned);
            let query = |connection: &mut Connection| {
                connection.query_rows(sql, &parameters, |row| row.get_unsigned(0))
            };
            if let Some(last) = self.read_after(source, query)?.pop() {
                return Ok(Some(last + 1));
            }
        }
        Ok(None)
    }

    /// It fails with [`IndexError::OpenPeriod`] while entries up to `time_ms` can still be added.
    pub fn compute_balance_sheet(&self, time_ms: u64) -> Result<BalanceSheet, IndexError> {
        let (source @ SheetSource { base, .. }, mut intervals) =
            self.read_snapshot(|connection, progress| {
                require_balances(&progress, time_ms)?;
                let mut snapshots = Snapshot::list_all(connection)?;
                let later = snapshots
                    .split_off(snapshots.partition_point(|snapshot| snapshot.max_time_ms <= time_ms));
                let base = snapshots.pop().unwrap_or_default();
                let newest = Snapshot { end_sequence: progress.cut.entry_count, ..Snapshot::default() };
                let mut start = base.end_sequence;
                let intervals = later.into_iter().chain([newest]).filter_map(|snapshot| {
                    let range = std::mem::replace(&mut start, snapshot.end_sequence)..snapshot.end_sequence;
                    (snapshot.min_time_ms <= time_ms).then_some(range)
                });
                let end_cursor = progress.build_cursor(connection, progress.cut.entry_count)?;
                Ok((SheetSource { base, end_cursor }, Vec::from_iter(intervals)))
            })?;
        let mut end = None;
        while let Some(interval) = intervals.pop().filter(|_| end.is_none()) {
            end = self.find_end(source, interval, time_ms)?;
        }
        let mut changes =
            BalanceChanges::new(self.read_after(source, |connection| base.read_in_flight(connection))?);
        // An entry after `time_ms` counts if a move has set the time of its account back.
        let mut later_movements: HashMap<AccountId, Vec<Movement>> = HashMap::default();
        for page in split_pages(base.end_sequence..end.unwrap_or(base.end_sequence)) {
            for movement in self.read_after(source, |connection| read_movements(connection, page))? {
                if movement.ledger_time_ms > time_ms {
                    later_movements.entry(movement.account).or_default().push(movement);
                    continue;
                }
                for earlier in later_movements.remove(&movement.account).unwrap_or_default() {
                    changes.apply_movement(&earlier);
                }
                changes.apply_movement(&movement);
            }
        }
        let mut in_flight: HashMap<_, Vec<_>> = HashMap::default();
        for (key, amount) in changes.in_flight.drain() {
            let row = SheetRow { account: key.account, request_id: Some(key.id), amount: amount.into() };
            in_flight.entry(key.account.bucket()).or_default().push(row);
        }
        let stored_buckets = self.read_after(source, |connection| base.list_buckets(connection))?;
        Ok(BalanceSheet { source, stored_buckets, changes, in_flight })
    }

    /// Returns up to `limit` rows from `start`, by bucket and then by account, and the position of any further ones.
    pub fn list_sheet_rows(
        &self,
        sheet: &BalanceSheet,
        start: SheetPosition,
        limit: usize,
    ) -> Result<(Vec<SheetRow>, Option<SheetPosition>), IndexError> {
        self.read_after(sheet.source, |connection| {
            let (mut rows, mut offset) = (Vec::new(), start.offset as usize);
            for bucket in start.bucket..BUCKET_COUNT as u16 {
                let bucket_rows = sheet.read_bucket(connection, &self.network.genesis, BucketId(bucket))?;
                let end = offset.saturating_add(limit - rows.len());
                rows.extend(bucket_rows.iter().take(end).skip(offset));
                if end < bucket_rows.len() {
                    return Ok((rows, Some(SheetPosition { bucket, offset: end as u32 })));
                }
                offset = 0;
            }
            Ok((rows, None))
        })
    }
}

//! Deletes the entries before a snapshot of the balances, which then has the opening balances.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::RequestId;

use crate::IndexError;
use crate::balances::{Snapshot, SnapshotBuilder, delete_snapshots_before};
use crate::database::{Connection, Parameter};
use crate::open_requests::OpenRequests;
use crate::progress::Progress;

/// The most rows of one step. It is above the entries of a commit, so that the steps keep up.
const STEP_ROW_COUNT: u64 = 200_000;
const STEP_PAGE_COUNT: u64 = 256;
/// Entries stay for up to this fraction of the retention longer.
const SNAPSHOTS_PER_RETENTION: u64 = 8;

/// The entries that queries may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedRange {
    pub first_sequence: u64,
    /// No entry from this ledger time on is deleted.
    pub since_ms: u64,
}

impl RetainedRange {
    fn require(self, is_retained: bool) -> Result<(), IndexError> {
        if is_retained { Ok(()) } else { Err(IndexError::Pruned(self)) }
    }

    pub(crate) fn require_sequence(self, sequence: u64) -> Result<(), IndexError> {
        self.require(sequence >= self.first_sequence)
    }

    /// Fails unless the index has the balances at `time_ms`, and all entries after it.
    pub(crate) fn require_end_time(self, time_ms: u64) -> Result<(), IndexError> {
        self.require(time_ms >= self.since_ms.saturating_sub(1))
    }

    pub(crate) fn require_start_time(self, time_ms: u64) -> Result<(), IndexError> {
        self.require(time_ms >= self.since_ms)
    }
}

/// The writer's work besides new blocks.
pub(crate) struct Maintenance {
    pub retention: Option<Duration>,
    snapshots: Vec<Snapshot>,
    builder: Option<SnapshotBuilder>,
    /// Whether rows before the retained range may remain.
    has_pruned_rows: bool,
}

/// A wrong clock of either this machine or the validators must not delete history.
fn get_time_ms(progress: &Progress) -> u64 {
    let ledger_time_ms = progress.cut.shards.iter().map(|shard| shard.ledger_time_ms).max().unwrap_or(0);
    ledger_time_ms.min(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

impl Maintenance {
    pub fn load(connection: &mut Connection, progress: &Progress) -> Result<Self, IndexError> {
        let (snapshots, has_pruned_rows) =
            (Snapshot::list_all(connection)?, progress.books.retained.first_sequence > 0);
        Ok(Self { retention: None, snapshots, builder: None, has_pruned_rows })
    }

    fn get_retention_ms(&self) -> Option<u64> {
        self.retention.map(|retention| retention.as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Returns the newest snapshot whose entries are all past the retention, unless they are pruned already.
    fn find_expired_snapshot(&self, progress: &Progress) -> Option<Snapshot> {
        let end_time_ms = get_time_ms(progress).checked_sub(self.get_retention_ms()?)?;
        let snapshot = self.snapshots.iter().rfind(|snapshot| snapshot.max_time_ms < end_time_ms)?;
        (snapshot.end_sequence > progress.books.retained.first_sequence).then_some(*snapshot)
    }

    /// Returns whether [`Self::run_step`] has work.
    pub fn plan_step(
        &mut self,
        connection: &mut Connection,
        progress: &Progress,
    ) -> Result<bool, IndexError> {
        if self.builder.is_none() {
            let previous = self.snapshots.last().copied().unwrap_or_default();
            let max_span_ms =
                self.get_retention_ms().map(|retention_ms| retention_ms / SNAPSHOTS_PER_RETENTION);
            self.builder = SnapshotBuilder::start_if_due(
                connection,
                progress,
                previous,
                max_span_ms,
                get_time_ms(progress),
            )?;
        }
        let has_empty_partition =
            progress.books.partitions.find_empty(progress.books.deleted_count).is_some();
        Ok(self.is_busy() || has_empty_partition || self.find_expired_snapshot(progress).is_some())
    }

    pub fn run_step(
        &mut self,
        connection: &mut Connection,
        progress: &mut Progress,
        requests: &OpenRequests,
    ) -> Result<(), IndexError> {
        if let Some(builder) = &mut self.builder
            && let Some(snapshot) = builder.run_step(connection, STEP_ROW_COUNT)?
        {
            self.snapshots.push(snapshot);
            self.builder = None;
        }
        if let Some(Snapshot { end_sequence, max_time_ms, .. }) = self.find_expired_snapshot(progress) {
            // A restart must not need the deleted entries.
            requests.save_snapshot(connection)?;
            progress.books.snapshot_entry_count = progress.books.applied_count;
            progress.books.retained =
                RetainedRange { first_sequence: end_sequence, since_ms: max_time_ms + 1 };
            progress.postings.first_sequence = end_sequence;
            if end_sequence - progress.books.purged_sequence >= progress.cut.entry_count - end_sequence {
                progress.postings.merge_all_runs();
                progress.books.purged_sequence = end_sequence;
            }
            self.snapshots.retain(|snapshot| snapshot.end_sequence >= end_sequence);
            self.has_pruned_rows = true;
        }
        if self.has_pruned_rows {
            self.has_pruned_rows = delete_pruned_rows(connection, progress)?;
        }
        progress.books.partitions.drop_before(connection, progress.books.deleted_count)
    }

    /// Returns whether the next step should follow at once. A partition that a reader has locked can wait.
    pub fn is_busy(&self) -> bool {
        self.builder.is_some() || self.has_pruned_rows
    }
}

/// Returns whether more rows may remain.
fn delete_pruned_rows(connection: &mut Connection, progress: &mut Progress) -> Result<bool, IndexError> {
    let RetainedRange { first_sequence, since_ms } = progress.books.retained;
    let start = progress.books.deleted_count;
    let end = first_sequence.min(start + STEP_ROW_COUNT);
    let range = [start, end].map(Parameter::from_unsigned);
    for (table, column) in
        [("entries", "sequence"), ("entry_facts", "sequence"), ("feed_digests", "end_sequence")]
    {
        connection.execute_statement(
            &format!("DELETE FROM {table} WHERE {column} >= $1 AND {column} < $2"),
            &range,
        )?;
    }
    progress.books.deleted_count = end;
    // The key of a return starts with the time of its request's id.
    let sql = "DELETE FROM returns WHERE (request, sequence) IN \
               (SELECT request, sequence FROM returns WHERE request < $1 AND sequence < $2 LIMIT $3) RETURNING sequence";
    let [sequence, limit] = [first_sequence, STEP_ROW_COUNT].map(Parameter::from_unsigned);
    let return_count = connection
        .execute_statement(sql, &[Parameter::Bytes(&RequestId::new(since_ms, 0).0), sequence, limit])?;
    let has_pages = delete_snapshots_before(connection, first_sequence, STEP_PAGE_COUNT)?;
    Ok(end < first_sequence || return_count as u64 == STEP_ROW_COUNT || has_pages)
}

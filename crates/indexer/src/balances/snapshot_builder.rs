//! Builds the next snapshot in short steps, between the writer's commits.

use std::time::Instant;

use mojave_types::{BUCKET_COUNT, BucketId};

use super::changes::{BalanceChanges, read_movements};
use super::snapshots::Snapshot;
use crate::IndexError;
use crate::database::{ChunkSize, Connection};
use crate::progress::Progress;

/// A snapshot follows this many entries for each account of the last, so its cost per entry is constant.
const ENTRIES_PER_ACCOUNT: u64 = 4;
const MIN_ENTRY_COUNT: u64 = 1 << 20;

pub(crate) struct SnapshotBuilder {
    previous: Snapshot,
    next: Snapshot,
    changes: BalanceChanges,
    /// It ends at this sequence number, or at the first entry from `end_time_ms` on.
    max_sequence: u64,
    end_time_ms: u64,
    next_bucket: usize,
    /// On a slow link, a step reads fewer entries, so that commits follow in time.
    read_size: ChunkSize,
}

impl SnapshotBuilder {
    /// Returns a builder if enough entries follow `previous`, or the first of them is `max_span_ms` older than `now_ms`.
    pub fn start_if_due(
        connection: &mut Connection,
        progress: &Progress,
        previous: Snapshot,
        max_span_ms: Option<u64>,
        now_ms: u64,
    ) -> Result<Option<Self>, IndexError> {
        let (start, entry_count) = (previous.end_sequence, progress.cut.entry_count);
        let max_sequence = start + MIN_ENTRY_COUNT.max(ENTRIES_PER_ACCOUNT * previous.account_count);
        let mut end_time_ms = u64::MAX;
        if let Some(span_ms) = max_span_ms.filter(|_| start < entry_count) {
            end_time_ms = read_movements(connection, start..start + 1)?[0]
                .ledger_time_ms
                .saturating_add(span_ms.max(1));
        }
        if entry_count < max_sequence && now_ms < end_time_ms {
            return Ok(None);
        }
        Ok(Some(Self {
            previous,
            next: Snapshot { min_time_ms: u64::MAX, account_count: 0, ..previous },
            changes: BalanceChanges::new(previous.read_in_flight(connection)?),
            max_sequence: max_sequence.min(entry_count),
            end_time_ms,
            next_bucket: 0,
            read_size: ChunkSize::default(),
        }))
    }

    /// Reads up to `row_count` entries or writes about as many balances. Returns the snapshot once it is complete.
    pub fn run_step(
        &mut self,
        connection: &mut Connection,
        row_count: u64,
    ) -> Result<Option<Snapshot>, IndexError> {
        let next = &mut self.next;
        if next.end_sequence < self.max_sequence {
            let end = self.max_sequence.min(next.end_sequence + row_count.min(self.read_size.0 as u64));
            let started_at = Instant::now();
            let movements = read_movements(connection, next.end_sequence..end)?;
            self.read_size.adapt(movements.len(), started_at.elapsed());
            for movement in movements {
                if movement.ledger_time_ms >= self.end_time_ms {
                    self.max_sequence = next.end_sequence;
                    break;
                }
                self.changes.apply_movement(&movement);
                next.end_sequence += 1;
                next.min_time_ms = next.min_time_ms.min(movement.ledger_time_ms);
                next.max_time_ms = next.max_time_ms.max(movement.ledger_time_ms);
            }
            return Ok(None);
        }
        let step_end = next.account_count + row_count;
        // Each bucket costs a round trip, however few accounts it has.
        for index in (self.next_bucket..BUCKET_COUNT).take(BUCKET_COUNT / 16) {
            let bucket = BucketId(index as u16);
            let balances = self.changes.update_bucket(bucket, self.previous.read_page(connection, bucket)?);
            if !balances.is_empty() {
                next.account_count += balances.len() as u64;
                next.write_page(connection, bucket, &Vec::from_iter(balances))?;
            }
            self.next_bucket += 1;
            if next.account_count >= step_end {
                break;
            }
        }
        if self.next_bucket < BUCKET_COUNT {
            return Ok(None);
        }
        next.insert(connection, &Vec::from_iter(self.changes.in_flight.drain()))?;
        Ok(Some(*next))
    }
}

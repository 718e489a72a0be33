//! Table `entries`.

use crate::returns::find_refusal_code;
use std::ops::Range;

use mojave_types::{Entry, Height, ReceiptBody, RejectCode, ShardId, Status, Step, decode, encode_into};
use serde_variant::to_variant_name;

use crate::IndexError;
use crate::database::{Connection, Parameter, Row, run_in_chunks};
use crate::entry_facts::DerivedFacts;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexedEntry {
    /// The entry's index in the change feed.
    pub sequence: u64,
    pub shard: ShardId,
    pub height: Height,
    pub ledger_time_ms: u64,
    pub entry: Entry,
    /// Why this hop returned its receipt to the sender, once that return is indexed. No feed has it, except that of a
    /// refused leg.
    pub return_code: Option<RejectCode>,
    pub(crate) facts: Option<DerivedFacts>,
}

fn convert_row(row: Row<'_>) -> Result<IndexedEntry, IndexError> {
    let entry = decode(row.get_bytes(4)?)?;
    Ok(IndexedEntry {
        sequence: row.get_unsigned(0)?,
        shard: ShardId(row.get_unsigned(1)? as u16),
        height: Height(row.get_unsigned(2)?),
        ledger_time_ms: row.get_unsigned(3)?,
        return_code: find_refusal_code(&entry),
        entry,
        facts: None,
    })
}

impl IndexedEntry {
    /// Returns the name of the operation on the first hop, and of the receipt on later ones.
    pub fn get_kind(&self) -> Option<&'static str> {
        match &self.entry.step {
            Step::Request { operation, .. } => to_variant_name(operation).ok(),
            Step::Receipt(ReceiptBody::Cart(receipt)) => to_variant_name(receipt).ok(),
            Step::Receipt(body) => to_variant_name(body).ok(),
            Step::Replay => None,
        }
    }

    /// Returns the name of the request's state after this hop, and the code of a rejection if it is known.
    pub fn get_status(&self) -> (&'static str, Option<RejectCode>) {
        match self.entry.status {
            Status::Rejected(code) => ("rejected", Some(code)),
            _ if self.is_returned() => ("rejected", self.return_code),
            Status::Saved => ("saved", None),
            Status::Settled => ("settled", None),
        }
    }
}

/// Appends `entries`, which have their facts, to `entries` or one of its partitions.
pub(crate) fn insert_entries(
    connection: &mut Connection,
    table: &str,
    entries: &[IndexedEntry],
) -> Result<(), IndexError> {
    let mut encoded = Vec::new();
    let mut ranges = Vec::new();
    for indexed in entries {
        let start = encoded.len();
        encode_into(&indexed.entry, &mut encoded);
        ranges.push(start..encoded.len());
    }
    let parties: Vec<_> =
        entries.iter().map(|indexed| (indexed.get_counterparty(), indexed.get_event())).collect();
    let rows = entries.iter().zip(ranges).zip(&parties).map(|((indexed, range), (counterparty, event))| {
        let (entry, (status, rejection)) = (&indexed.entry, indexed.get_status());
        [
            Parameter::from_unsigned(indexed.sequence),
            Parameter::Integer(indexed.shard.0.into()),
            Parameter::from_unsigned(indexed.height.0),
            Parameter::from_unsigned(indexed.ledger_time_ms),
            Parameter::Bytes(&entry.account.0),
            Parameter::Integer(entry.balance_change),
            Parameter::Bytes(&encoded[range]),
            Parameter::OptionalText(indexed.get_kind()),
            Parameter::OptionalText(Some(status)),
            Parameter::OptionalText(rejection.and_then(|code| to_variant_name(&code).ok())),
            Parameter::Bytes(&entry.key.account.0),
            Parameter::Bytes(&entry.key.id.0),
            Parameter::OptionalBytes(counterparty.as_ref().map(|account| &account.0[..])),
            Parameter::from_unsigned(entry.balance),
            Parameter::OptionalBytes(event.as_ref().map(|event| &event.issuer.0[..])),
            Parameter::OptionalInteger(event.map(|event| event.number.into())),
            Parameter::OptionalBytes(entry.reference.as_ref().map(|reference| &reference.id.0[..])),
            Parameter::OptionalInteger(entry.reference.map(|reference| reference.code.into())),
        ]
    });
    connection.insert_rows(table, rows)
}

/// Returns the entries of `sequences`, newest first.
pub(crate) fn read_listed_entries(
    connection: &mut Connection,
    sequences: &[u64],
) -> Result<Vec<IndexedEntry>, IndexError> {
    if sequences.is_empty() {
        return Ok(Vec::new());
    }
    let sql = connection.select_dialect(
        "SELECT sequence, shard, height, ledger_time_ms, entry FROM entries \
         WHERE sequence IN (SELECT value FROM json_each($1)) ORDER BY sequence DESC",
        "SELECT sequence, shard, height, ledger_time_ms, entry FROM entries \
         WHERE sequence = ANY($1) ORDER BY sequence DESC",
    );
    let values: Vec<_> = sequences.iter().map(|sequence| *sequence as i64).collect();
    let entries = connection.query_rows(sql, &[Parameter::Integers(&values)], convert_row)?;
    require_count(entries.len(), sequences.len()).map(|()| entries)
}

/// Returns the highest of `sequences`, which are distinct, whose entry has a time up to `until_ms`.
pub(crate) fn find_last_until(
    connection: &mut Connection,
    sequences: &[u64],
    until_ms: u64,
) -> Result<Option<u64>, IndexError> {
    if sequences.is_empty() {
        return Ok(None);
    }
    let sql = connection.select_dialect(
        "SELECT count(*), max(CASE WHEN ledger_time_ms <= $1 THEN sequence + 1 ELSE 0 END) FROM entries \
         WHERE sequence IN (SELECT value FROM json_each($2)) HAVING count(*) > 0",
        "SELECT count(*), max(CASE WHEN ledger_time_ms <= $1 THEN sequence + 1 ELSE 0 END) FROM entries \
         WHERE sequence = ANY($2) HAVING count(*) > 0",
    );
    let values: Vec<_> = sequences.iter().map(|sequence| *sequence as i64).collect();
    let parameters =
        [Parameter::Integer(until_ms.try_into().unwrap_or(i64::MAX)), Parameter::Integers(&values)];
    let mut rows =
        connection.query_rows(sql, &parameters, |row| Ok((row.get_unsigned(0)?, row.get_unsigned(1)?)))?;
    let (row_count, end_sequence) = rows.pop().unwrap_or_default();
    require_count(row_count as usize, sequences.len()).map(|()| end_sequence.checked_sub(1))
}

/// Rows that were deleted or are hidden must not give a shorter history.
pub(crate) fn require_count(count: usize, expected_count: usize) -> Result<(), IndexError> {
    if count == expected_count {
        return Ok(());
    }
    Err(IndexError::Damaged(format!("table entries returned {count} of {expected_count} indexed rows")))
}

fn read_entries_from(
    connection: &mut Connection,
    first_sequence: u64,
    limit: usize,
) -> Result<Vec<IndexedEntry>, IndexError> {
    let end_sequence = first_sequence.saturating_add(limit as u64).min(i64::MAX as u64);
    connection.query_rows(
        "SELECT sequence, shard, height, ledger_time_ms, entry FROM entries \
         WHERE sequence >= $1 AND sequence < $2 ORDER BY sequence",
        &[Parameter::from_unsigned(first_sequence), Parameter::from_unsigned(end_sequence)],
        convert_row,
    )
}

/// Reads any number of entries, all of which must exist.
pub(crate) fn read_entry_range(
    connection: &mut Connection,
    range: Range<u64>,
) -> Result<Vec<IndexedEntry>, IndexError> {
    let (mut entries, entry_count) = (Vec::new(), (range.end - range.start) as usize);
    run_in_chunks(entry_count, |chunk| {
        entries.extend(read_entries_from(connection, range.start + chunk.start as u64, chunk.len())?);
        Ok(())
    })?;
    require_count(entries.len(), entry_count).map(|()| entries)
}

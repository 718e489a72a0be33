//! Statements, ticket histories and the change feed. Every method blocks.

use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Entry, Height, Network, ShardId, TicketId, decode};

use crate::database::{Connection, Parameter, Row};
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::{DatabaseLocation, Gap, IndexError, ShardProgress};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexedEntry {
    /// The entry's index in the change feed.
    pub sequence: u64,
    pub shard: ShardId,
    pub height: Height,
    pub ledger_time_ms: u64,
    pub entry: Entry,
}

/// The position just before entry `sequence` in one database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub index_id: u32,
    pub sequence: u64,
}

#[derive(Clone, Debug)]
pub struct EntryPage {
    pub entries: Vec<IndexedEntry>,
    /// Continues after the last entry. A history has none on its last page; the change feed always has one.
    pub next_cursor: Option<Cursor>,
}

#[derive(Clone, Debug)]
pub struct IndexStatus {
    /// The end of the change feed. Its sequence number is the number of entries.
    pub end_cursor: Cursor,
    /// Indexed by shard.
    pub shards: Vec<ShardProgress>,
    pub gaps: Vec<Gap>,
}

/// Holds one connection per concurrent caller, so callers bound their concurrency.
pub struct IndexReader {
    location: DatabaseLocation,
    network_id: Digest,
    idle_connections: Mutex<Vec<Connection>>,
}

impl IndexReader {
    /// Fails unless an indexer of `network` has created the database.
    pub fn open(location: DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        if let DatabaseLocation::Sqlite(path) = &location
            && !path.exists()
        {
            return Err(IndexError::Database(format!("{location} does not exist; start the indexer first")));
        }
        let reader = Self { location, network_id: network.id, idle_connections: Mutex::default() };
        reader.get_status()?;
        Ok(reader)
    }

    fn read_snapshot<T>(
        &self,
        action: impl FnOnce(&mut Connection, Progress) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let lock_pool = || self.idle_connections.lock().unwrap_or_else(PoisonError::into_inner);
        let idle_connection = lock_pool().pop();
        let mut connection = idle_connection.map_or_else(|| Connection::open(&self.location), Ok)?;
        let result = connection.read_snapshot(|connection| {
            let (_, progress) = Progress::load(connection, self.network_id)?;
            action(connection, progress)
        });
        if matches!(result, Err(IndexError::Database(_))) {
            // After a restart of the server, the other connections are closed too.
            lock_pool().clear();
        } else {
            lock_pool().push(connection);
        }
        result
    }

    pub fn get_status(&self) -> Result<IndexStatus, IndexError> {
        self.read_snapshot(|_, Progress { index_id, cut, .. }| {
            let end_cursor = Cursor { index_id, sequence: cut.entry_count };
            Ok(IndexStatus { end_cursor, shards: cut.shards, gaps: cut.gaps })
        })
    }

    /// Lists the entries of all shards from `cursor`, or from the start, oldest first.
    pub fn list_changes(&self, cursor: Option<Cursor>, limit: usize) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let first_sequence = resolve_cursor(cursor, &progress)?.unwrap_or(0);
            let entries = read_entries_from(connection, first_sequence, limit)?;
            let sequence = first_sequence + entries.len() as u64;
            Ok(EntryPage { entries, next_cursor: Some(Cursor { index_id: progress.index_id, sequence }) })
        })
    }

    /// Lists the entries on `account`, newest first.
    pub fn list_account_entries(
        &self,
        account: AccountId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.list_history(PostingKey::for_account(account), cursor, limit)
    }

    /// Lists the entries about `ticket`, newest first.
    pub fn list_ticket_entries(
        &self,
        ticket: TicketId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.list_history(PostingKey::for_ticket(ticket), cursor, limit)
    }

    fn list_history(
        &self,
        key: PostingKey,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let end_sequence = resolve_cursor(cursor, &progress)?.unwrap_or(progress.cut.entry_count);
            let sequences =
                progress.postings.find_sequences(connection, key, end_sequence, limit.saturating_add(1))?;
            let entries = read_listed_entries(connection, &sequences[..limit.min(sequences.len())])?;
            let last_entry = entries.last().filter(|_| sequences.len() > limit);
            let next_cursor =
                last_entry.map(|last| Cursor { index_id: progress.index_id, sequence: last.sequence });
            Ok(EntryPage { entries, next_cursor })
        })
    }
}

/// A cursor past the end comes from a newer copy of this database, whose later entries may be in another order.
fn resolve_cursor(cursor: Option<Cursor>, progress: &Progress) -> Result<Option<u64>, IndexError> {
    match cursor {
        Some(cursor)
            if cursor.index_id != progress.index_id || cursor.sequence > progress.cut.entry_count =>
        {
            Err(IndexError::ForeignCursor)
        }
        _ => Ok(cursor.map(|cursor| cursor.sequence)),
    }
}

fn convert_row(row: Row<'_>) -> Result<IndexedEntry, IndexError> {
    Ok(IndexedEntry {
        sequence: row.get_unsigned(0)?,
        shard: ShardId(row.get_unsigned(1)? as u16),
        height: Height(row.get_unsigned(2)?),
        ledger_time_ms: row.get_unsigned(3)?,
        entry: decode(row.get_bytes(4)?)?,
    })
}

/// Returns the entries of `sequences`, newest first.
fn read_listed_entries(
    connection: &mut Connection,
    sequences: &[u64],
) -> Result<Vec<IndexedEntry>, IndexError> {
    let sql = connection.select_dialect(
        "SELECT sequence, shard, height, ledger_time_ms, entry FROM entries \
         WHERE sequence IN (SELECT value FROM json_each($1)) ORDER BY sequence DESC",
        "SELECT sequence, shard, height, ledger_time_ms, entry FROM entries \
         WHERE sequence = ANY($1) ORDER BY sequence DESC",
    );
    let values: Vec<_> = sequences.iter().map(|sequence| *sequence as i64).collect();
    connection.query_rows(sql, &[Parameter::Integers(&values)], convert_row)
}

pub(crate) fn read_entries_from(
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

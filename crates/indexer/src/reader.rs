//! Statements, ticket histories, listings and the change feed. Every method blocks.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use mojave_types::{AccountId, Amount, EventId, Network, TicketId};

use crate::books::require_current_books;
use crate::chain::Cursor;
use crate::database::Connection;
use crate::entries::{IndexedEntry, read_entries_from, read_listed_entries};
use crate::holdings::{Holding, read_holdings, read_listings};
use crate::key_search::KeySearch;
use crate::postings::PostingKey;
use crate::progress::{LogCut, Progress};
use crate::returns::attach_return_codes;
use crate::sale_amounts::attach_sale_amounts;
use crate::{DatabaseLocation, Gap, IndexError, ShardProgress};

const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Ledger times. Both ends are included.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimeRange {
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum FeedFilter {
    Account(AccountId),
    /// The entries that name the event or carry its seats.
    Event(EventId),
}

#[derive(Clone, Debug)]
pub struct EntryPage {
    pub entries: Vec<IndexedEntry>,
    /// Continues after the last entry. A history has none on its last page; the change feed always has one.
    pub next_cursor: Option<Cursor>,
    /// How far the index had come when the page was read, by shard.
    pub shards: Vec<ShardProgress>,
}

#[derive(Clone, Debug)]
pub struct HoldingPage {
    pub holdings: Vec<Holding>,
    pub has_more: bool,
    /// How far the index had come when the page was read, by shard.
    pub shards: Vec<ShardProgress>,
}

#[derive(Clone, Debug)]
pub struct IndexStatus {
    /// The end of the change feed. Its sequence number is the number of entries.
    pub end_cursor: Cursor,
    /// Indexed by shard.
    pub shards: Vec<ShardProgress>,
    pub gaps: Vec<Gap>,
    /// Every block in `gaps` has an earlier ledger time. It is 0 without gaps.
    pub complete_from_ms: u64,
}

/// Holds one connection per concurrent caller, so callers bound their concurrency.
pub struct IndexReader {
    location: DatabaseLocation,
    network: Network,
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
        let reader = Self { location, network: network.clone(), idle_connections: Mutex::default() };
        match reader.get_status() {
            Ok(_) | Err(IndexError::BrokenChain { .. }) => Ok(reader),
            Err(error) => Err(error),
        }
    }

    fn read_snapshot<T>(
        &self,
        action: impl FnOnce(&mut Connection, Progress) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let lock_pool = || self.idle_connections.lock().unwrap_or_else(PoisonError::into_inner);
        let idle_connection = lock_pool().pop();
        let mut connection =
            idle_connection.map_or_else(|| Connection::open(&self.location, READ_TIMEOUT), Ok)?;
        let result = connection.read_snapshot(|connection| {
            let (_, progress) = Progress::load(connection, &self.network)?;
            if let Some((shard, height)) = progress.chain.lost_block {
                return Err(IndexError::BrokenChain { shard, height });
            }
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
        self.read_snapshot(|connection, progress| {
            let end_cursor = progress.build_cursor(connection, progress.cut.entry_count)?;
            let LogCut { shards, gaps, ordered_from_ms, .. } = progress.cut;
            let complete_from_ms =
                ordered_from_ms.saturating_sub(self.network.genesis.parameters.max_id_lead_ms);
            Ok(IndexStatus { end_cursor, shards, gaps, complete_from_ms })
        })
    }

    /// Lists the entries of all shards from `cursor`, or from the start, oldest first.
    pub fn list_changes(&self, cursor: Option<Cursor>, limit: usize) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let first_sequence =
                cursor.map_or(Ok(0), |cursor| progress.resolve_cursor(connection, cursor))?;
            let entries = read_entries_from(connection, first_sequence, limit)?;
            let sequence = first_sequence + entries.len() as u64;
            self.build_page(connection, progress, entries, Some(sequence))
        })
    }

    /// Like [`Self::list_changes`], for the entries that `filter` selects. A page may be short, but is empty only at the end.
    pub fn list_filtered_changes(
        &self,
        filter: FeedFilter,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let key = match filter {
                FeedFilter::Account(account) => PostingKey::for_account(account),
                FeedFilter::Event(event) => {
                    require_current_books(connection, &progress).map(|()| PostingKey::for_event(event))?
                }
            };
            let start = cursor.map_or(Ok(0), |cursor| progress.resolve_cursor(connection, cursor))?;
            let (entries, end) =
                KeySearch { connection, progress: &progress, key }.read_oldest(start, limit)?;
            self.build_page(connection, progress, entries, Some(end))
        })
    }

    /// Lists the entries on `account`, newest first.
    pub fn list_account_entries(
        &self,
        account: AccountId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.list_statement(account, TimeRange::default(), cursor, limit)
    }

    /// Lists the entries on `account` in `range`, newest first.
    pub fn list_statement(
        &self,
        account: AccountId,
        range: TimeRange,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.list_history(PostingKey::for_account(account), range, cursor, limit)
    }

    /// Returns the balance of `account` after its entries up to `time_ms`, or `None` if it has no entry at any time.
    pub fn find_balance(&self, account: AccountId, time_ms: u64) -> Result<Option<Amount>, IndexError> {
        self.read_snapshot(|connection, progress| {
            let mut search =
                KeySearch { connection, progress: &progress, key: PostingKey::for_account(account) };
            let boundary = search.find_time_boundary(time_ms)?;
            if let Some(previous) = search.read_newest(0, boundary)? {
                return Ok(Some(previous.entry.balance));
            }
            let first = search.read_oldest(boundary, 1)?.0.pop();
            Ok(first.map(|first| first.entry.balance.wrapping_sub_signed(first.entry.balance_change)))
        })
    }

    /// Lists the entries about `ticket`, newest first.
    pub fn list_ticket_entries(
        &self,
        ticket: TicketId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.list_history(PostingKey::for_ticket(ticket), TimeRange::default(), cursor, limit)
    }

    /// Lists the tickets of `event` that were ever sold, in ascending order of seats.
    pub fn list_holdings(
        &self,
        event: EventId,
        after_seat: Option<u32>,
        limit: usize,
    ) -> Result<HoldingPage, IndexError> {
        self.read_holding_page(limit, |connection, limit| read_holdings(connection, event, after_seat, limit))
    }

    /// Lists the listed tickets of `event` in ascending order of price and seat, after the pair `after`.
    pub fn list_listings(
        &self,
        event: EventId,
        after: Option<(Amount, u32)>,
        limit: usize,
    ) -> Result<HoldingPage, IndexError> {
        self.read_holding_page(limit, |connection, limit| read_listings(connection, event, after, limit))
    }

    fn read_holding_page(
        &self,
        limit: usize,
        read: impl FnOnce(&mut Connection, usize) -> Result<Vec<Holding>, IndexError>,
    ) -> Result<HoldingPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            require_current_books(connection, &progress)?;
            let mut holdings = read(connection, limit.saturating_add(1))?;
            let has_more = holdings.len() > limit;
            holdings.truncate(limit);
            Ok(HoldingPage { holdings, has_more, shards: progress.cut.shards })
        })
    }

    fn list_history(
        &self,
        key: PostingKey,
        range: TimeRange,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let end_sequence = match (cursor, range.until_ms) {
                (Some(cursor), _) => progress.resolve_cursor(connection, cursor)?,
                (None, Some(until_ms)) => {
                    KeySearch { connection, progress: &progress, key }.find_time_boundary(until_ms)?
                }
                (None, None) => progress.cut.entry_count,
            };
            let sequences =
                progress.postings.find_sequences(connection, key, end_sequence, limit.saturating_add(1))?;
            let mut entries = read_listed_entries(connection, &sequences)?;
            let is_in_range = |indexed: &&IndexedEntry| Some(indexed.ledger_time_ms) >= range.since_ms;
            let entry_count = entries.iter().take_while(is_in_range).count();
            entries.truncate(entry_count.min(limit));
            let next_sequence = entries.last().filter(|_| entry_count > limit).map(|last| last.sequence);
            self.build_page(connection, progress, entries, next_sequence)
        })
    }

    fn build_page(
        &self,
        connection: &mut Connection,
        progress: Progress,
        mut entries: Vec<IndexedEntry>,
        next_sequence: Option<u64>,
    ) -> Result<EntryPage, IndexError> {
        if progress.is_migrated() {
            attach_return_codes(connection, &mut entries)?;
        }
        attach_sale_amounts(connection, &mut entries, self.network.genesis.parameters.fee_bps)?;
        let next_cursor =
            next_sequence.map(|sequence| progress.build_cursor(connection, sequence)).transpose()?;
        Ok(EntryPage { entries, next_cursor, shards: progress.cut.shards })
    }
}

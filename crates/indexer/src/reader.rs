//! Statements, ticket histories, listings and the change feed. Every method blocks.

use std::sync::{Arc, Weak};
use std::time::Duration;

use mojave_types::{AccountId, Amount, EventId, Network, ReferenceId, RequestKey, TicketId};

use crate::books::has_posting;
use crate::chain::Cursor;
use crate::database::{Connection, ConnectionPool};
use crate::entries::{IndexedEntry, read_entry_range};
use crate::entry_facts::attach_facts;
use crate::holdings::{Holding, read_holdings, read_listings, read_sold_events};
use crate::key_search::KeySearch;
use crate::lookups::read_request_entries;
use crate::past_balances::find_balance;
use crate::postings::{PostingKey, is_in_ticket_history};
use crate::progress::{LogCut, Progress};
use crate::returns::{attach_return_codes, remove_returned_recalls};
use crate::watermark::{require_final_codes, require_watermark};
use crate::{DatabaseLocation, Gap, IndexError, RetainedRange, ShardProgress};

const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Ledger times. Both ends are included. An entry counts at the lowest time of itself and the later entries of its account.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimeRange {
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum FeedFilter {
    Account(AccountId),
    /// Every hop of the requests that name the event or one of its tickets.
    Event(EventId),
}

#[derive(Clone, Debug)]
pub struct EntryPage {
    pub entries: Vec<IndexedEntry>,
    /// Continues after the last entry. A history has none on its last page; the change feed always has one.
    pub next_cursor: Option<Cursor>,
    /// Whether it is of a statement whose period has ended, and so never changes.
    pub is_final: bool,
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
    pub retained: RetainedRange,
}

/// Holds one connection per concurrent caller, so callers bound their concurrency.
#[derive(Clone)]
pub struct IndexReader {
    location: Arc<DatabaseLocation>,
    pub(crate) network: Arc<Network>,
    idle_connections: ConnectionPool,
    caller: Option<Weak<()>>,
}

impl IndexReader {
    /// Does not access the database, which may be down or not yet created.
    pub fn new(location: DatabaseLocation, network: &Network) -> Self {
        let (location, network) = (Arc::new(location), Arc::new(network.clone()));
        Self { location, network, idle_connections: ConnectionPool::default(), caller: None }
    }

    /// Returns a reader on the same connections, whose queries end after their current statement once `caller` is dropped.
    pub fn bind_to_caller(&self, caller: &Arc<()>) -> Self {
        Self { caller: Some(Arc::downgrade(caller)), ..self.clone() }
    }

    /// Fails unless an indexer of `network` has created the database.
    pub fn open(location: DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        let reader = Self::new(location, network);
        match reader.get_status() {
            Ok(_) | Err(IndexError::BrokenChain { .. }) => Ok(reader),
            Err(error) => Err(error),
        }
    }

    /// Returns the limit of each wait for the database.
    pub fn get_timeout(&self) -> Duration {
        match &*self.location {
            DatabaseLocation::Sqlite(_) => READ_TIMEOUT,
            DatabaseLocation::Postgres(location) => location.extend_timeout(READ_TIMEOUT),
        }
    }

    pub(crate) fn read_snapshot<T>(
        &self,
        action: impl FnOnce(&mut Connection, Progress) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let idle_connection = self.idle_connections.take_connection();
        let mut connection =
            idle_connection.map_or_else(|| Connection::open_existing(&self.location, READ_TIMEOUT), Ok)?;
        connection.caller.clone_from(&self.caller);
        let result = connection.read_snapshot(|connection| {
            let (_, mut progress) = Progress::load(connection, &self.network)?;
            progress.advance_retired_shards(&self.network);
            if let Some((shard, height)) = progress.chain.lost_block {
                return Err(IndexError::BrokenChain { shard, height });
            }
            action(connection, progress)
        });
        if matches!(result, Err(IndexError::Database(_) | IndexError::Io { .. })) {
            // After a restart of the server, the other connections are closed too.
            self.idle_connections.clear_connections();
        } else {
            self.idle_connections.return_connection(connection);
        }
        result
    }

    pub fn get_status(&self) -> Result<IndexStatus, IndexError> {
        self.read_snapshot(|connection, progress| {
            let end_cursor = progress.build_cursor(connection, progress.cut.entry_count)?;
            let LogCut { shards, gaps, .. } = progress.cut;
            Ok(IndexStatus { end_cursor, shards, gaps, retained: progress.books.retained })
        })
    }

    /// Lists the entries of all shards from `cursor`, or from the first retained one, oldest first.
    pub fn list_changes(&self, cursor: Option<Cursor>, limit: usize) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let first_sequence = cursor.map_or(Ok(progress.books.retained.first_sequence), |cursor| {
                progress.resolve_cursor(connection, cursor)
            })?;
            let sequence = first_sequence.saturating_add(limit as u64).min(progress.cut.entry_count);
            let entries = read_entry_range(connection, first_sequence..sequence)?;
            progress.books.gap_spans.require_sequences(first_sequence..sequence)?;
            build_page(connection, progress, entries, Some(sequence))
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
                    progress.require_current_books().map(|()| PostingKey::for_event(event))?
                }
            };
            let start = cursor.map_or(Ok(progress.books.retained.first_sequence), |cursor| {
                progress.resolve_cursor(connection, cursor)
            })?;
            let (entries, end) =
                KeySearch { connection, progress: &progress, key }.read_oldest(start, limit)?;
            progress.books.gap_spans.require_sequences(start..end)?;
            build_page(connection, progress, entries, Some(end))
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

    /// Lists the entries on `account` in `range`, newest first. It fails with [`IndexError::OpenPeriod`] while entries
    /// up to an end of `range` can still be added or changed. Without a start, a distant end counts as none.
    pub fn list_statement(
        &self,
        account: AccountId,
        mut range: TimeRange,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let end = progress.resolve_end_cursor(connection, cursor)?;
            range
                .since_ms
                .into_iter()
                .chain(range.until_ms)
                .try_for_each(|time_ms| progress.books.retained.require_start_time(time_ms))?;
            let before_ms = range.since_ms.and_then(|since_ms| since_ms.checked_sub(1));
            match range.until_ms.or(before_ms).map(|time_ms| require_watermark(&progress, time_ms)) {
                Some(Err(IndexError::OpenPeriod(period)))
                    if range.since_ms.is_none() && period.is_distant() =>
                {
                    range.until_ms = None
                }
                result => result.unwrap_or(Ok(()))?,
            }
            let mut search =
                KeySearch { connection, progress: &progress, key: PostingKey::for_account(account) };
            let (bucket, read_count) = (account.bucket(), limit.saturating_add(1));
            // On all pages but the first and the last, these entries decide both ends without a search.
            let mut entries = search.read_selected(0..end, read_count, |_| true)?;
            if let (Some(until_ms), Some(newest)) = (range.until_ms, entries.first())
                && newest.ledger_time_ms > until_ms
            {
                let boundary = search.find_time_boundary(bucket, until_ms, 0, &entries)?;
                entries = search.read_selected(0..end.min(boundary), read_count, |_| true)?;
            }
            if let (Some(before_ms), Some(oldest)) = (before_ms, entries.last()) {
                let start = search.find_time_boundary(bucket, before_ms, oldest.sequence, &entries)?;
                entries.retain(|indexed| indexed.sequence >= start);
            }
            let oldest_ms = entries.get(limit).map(|next| next.ledger_time_ms).or(range.since_ms);
            progress.books.gap_spans.require_times(oldest_ms, range.until_ms)?;
            let cut = progress.cut.clone();
            let page = build_history_page(connection, progress, entries, limit)?;
            if let Some(until_ms) = range.until_ms {
                require_final_codes(&cut, &page.entries, until_ms)?;
            }
            Ok(EntryPage { is_final: range.until_ms.is_some(), ..page })
        })
    }

    /// Returns the balance of `account` after its entries up to `time_ms`, or `None` if no indexed entry shows it and it is
    /// the current one in the ledger.
    pub fn find_balance(&self, account: AccountId, time_ms: u64) -> Result<Option<Amount>, IndexError> {
        self.read_snapshot(|connection, progress| find_balance(connection, &progress, account, time_ms))
    }

    /// Lists all hops of the request `key`, oldest first.
    pub fn list_request_entries(&self, key: RequestKey) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let since_ms =
                key.id.timestamp_ms().saturating_sub(self.network.genesis.parameters.max_id_lead_ms);
            let entries = read_request_entries(connection, &progress, key)?;
            if !entries
                .first()
                .is_some_and(|first| matches!(first.entry.step, mojave_types::Step::Request { .. }))
            {
                progress.books.retained.require_start_time(since_ms)?;
            }
            progress.books.gap_spans.require_times(Some(since_ms), None)?;
            build_history_page(connection, progress, entries, usize::MAX)
        })
    }

    /// Lists the hops of the requests of `sender` whose reference has `id`, newest first.
    pub fn list_reference_entries(
        &self,
        sender: AccountId,
        id: ReferenceId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            progress.require_current_books()?;
            let end = progress.resolve_end_cursor(connection, cursor)?;
            let mut search =
                KeySearch { connection, progress: &progress, key: PostingKey::for_reference(sender, id) };
            let entries = search.read_selected(0..end, limit.saturating_add(1), |_| true)?;
            build_history_page(connection, progress, entries, limit)
        })
    }

    /// Lists the entries about `ticket`, newest first.
    pub fn list_ticket_entries(
        &self,
        ticket: TicketId,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<EntryPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            let mut end = progress.resolve_end_cursor(connection, cursor)?;
            let mut search =
                KeySearch { connection, progress: &progress, key: PostingKey::for_ticket(ticket) };
            // Older releases wrote postings for more rejections.
            let is_selected = |indexed: &IndexedEntry| is_in_ticket_history(&indexed.entry);
            let mut entries = Vec::new();
            while end > 0 && entries.len() <= limit {
                let mut older = search.read_selected(0..end, limit.saturating_add(1), is_selected)?;
                end = older.get(limit).map_or(0, |oldest| oldest.sequence);
                remove_returned_recalls(search.connection, &progress, &mut older)?;
                entries.append(&mut older);
            }
            let oldest_sequence = entries.get(limit).map_or(0, |next| next.sequence);
            progress.books.gap_spans.require_sequences(oldest_sequence..u64::MAX)?;
            build_history_page(connection, progress, entries, limit)
        })
    }

    /// Lists the tickets of `event` that were ever sold, in ascending order of seats.
    pub fn list_holdings(
        &self,
        event: EventId,
        after_seat: Option<u32>,
        limit: usize,
    ) -> Result<HoldingPage, IndexError> {
        self.read_holding_page(limit, |connection, _, limit| {
            read_holdings(connection, event, after_seat, limit)
        })
    }

    /// Returns whether every shard has applied the cancellation of `event`.
    pub fn has_settled_cancellation(&self, event: EventId) -> Result<bool, IndexError> {
        self.read_snapshot(|connection, progress| {
            require_all_entries(&progress)?;
            has_posting(connection, &progress, PostingKey::for_settled_cancellation(event))
        })
    }

    /// Lists the events of `issuer` that have ever sold a ticket, in ascending order.
    pub fn list_sold_events(&self, issuer: AccountId) -> Result<Vec<EventId>, IndexError> {
        self.read_snapshot(|connection, progress| {
            require_all_entries(&progress)?;
            read_sold_events(connection, issuer)
        })
    }

    /// Lists the listed tickets of `event` in ascending order of price and seat, after the pair `after`. A cancelled
    /// event has none.
    pub fn list_listings(
        &self,
        event: EventId,
        after: Option<(Amount, u32)>,
        limit: usize,
    ) -> Result<HoldingPage, IndexError> {
        self.read_holding_page(limit, |connection, progress, limit| {
            if has_posting(connection, progress, PostingKey::for_cancellation(event))? {
                return Ok(Vec::new());
            }
            read_listings(connection, event, after, limit)
        })
    }

    fn read_holding_page(
        &self,
        limit: usize,
        read: impl FnOnce(&mut Connection, &Progress, usize) -> Result<Vec<Holding>, IndexError>,
    ) -> Result<HoldingPage, IndexError> {
        self.read_snapshot(|connection, progress| {
            require_all_entries(&progress)?;
            let mut holdings = read(connection, &progress, limit.saturating_add(1))?;
            let has_more = holdings.len() > limit;
            holdings.truncate(limit);
            Ok(HoldingPage { holdings, has_more, shards: progress.cut.shards })
        })
    }
}

fn require_all_entries(progress: &Progress) -> Result<(), IndexError> {
    progress.books.gap_spans.require_times(None, None)?;
    progress.require_current_books()
}

/// `entries` has more than `limit` items unless the page is the last.
fn build_history_page(
    connection: &mut Connection,
    progress: Progress,
    mut entries: Vec<IndexedEntry>,
    limit: usize,
) -> Result<EntryPage, IndexError> {
    let has_more = entries.len() > limit;
    entries.truncate(limit);
    attach_return_codes(connection, &progress, &mut entries)?;
    let next_sequence = entries.last().filter(|_| has_more).map(|last| last.sequence);
    build_page(connection, progress, entries, next_sequence)
}

fn build_page(
    connection: &mut Connection,
    progress: Progress,
    mut entries: Vec<IndexedEntry>,
    next_sequence: Option<u64>,
) -> Result<EntryPage, IndexError> {
    attach_facts(connection, &progress, &mut entries)?;
    let next_cursor =
        next_sequence.map(|sequence| progress.build_cursor(connection, sequence)).transpose()?;
    Ok(EntryPage { entries, next_cursor, is_final: false, shards: progress.cut.shards })
}

//! Commits blocks: their entries, their postings and the new progress, all or nothing.

use std::io::ErrorKind;
use std::num::NonZeroU64;
use std::time::Duration;

use mojave_types::{BlockHeader, CertifiedBlock, Height, Network, ShardId};

use crate::books::Books;
use crate::chain::insert_digests;
use crate::database::{Connection, Parameter, WriterLock};
use crate::entries::{insert_entries, read_entry_range};
use crate::fetcher::ChainTip;
use crate::open_requests::OpenRequests;
use crate::postings::list_posting_keys;
use crate::progress::Progress;
use crate::retention::Maintenance;
use crate::returns::insert_returns;
use crate::sequencer::Sequencer;
use crate::{DEFAULT_PARTITION_ENTRY_COUNT, DatabaseLocation, IndexError, IndexedEntry};

/// The number of entries that a restart or a migration reads at a time.
const SCAN_PAGE_SIZE: u64 = 50_000;
/// Above this many open requests, a migration drops those that may have ended in a gap.
const MAX_MIGRATED_REQUEST_COUNT: u64 = 1 << 18;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_WRITE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The one process that appends to a database.
pub struct IndexWriter {
    location: DatabaseLocation,
    /// Another run may have indexed shards that it lacks.
    pub(crate) network: Network,
    connection: Connection,
    /// It doubles after each expiry, so that a statement ends on any link.
    timeout: Duration,
    /// Whether the connection has committed blocks.
    has_committed: bool,
    revision: u64,
    /// The highest revision so far. A restore of the database can bring back any up to it.
    max_revision: u64,
    progress: Progress,
    books: Books,
    maintenance: Maintenance,
    partition_entry_count: u64,
    _lock: WriterLock,
}

impl IndexWriter {
    /// Opens the database, and creates or migrates its tables.
    pub fn open(location: &DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        let (mut connection, lock) = Connection::open_locked(location, WRITE_TIMEOUT)?;
        let (revision, progress) = Progress::prepare_database(&mut connection, network)?;
        let books = connection.read_snapshot(|connection| Books::load(connection, network))?;
        let maintenance = connection.read_snapshot(|connection| Maintenance::load(connection, &progress))?;
        let partition_entry_count = DEFAULT_PARTITION_ENTRY_COUNT;
        let (location, network, timeout) = (location.clone(), network.clone(), WRITE_TIMEOUT);
        Ok(Self {
            location,
            network,
            connection,
            timeout,
            has_committed: false,
            revision,
            max_revision: revision,
            progress,
            books,
            maintenance,
            partition_entry_count,
            _lock: lock,
        })
    }

    /// Returns whether [`Self::reload`] may succeed later. A full or failed disk needs the operator.
    pub(crate) fn prepare_retry(&mut self, error: &IndexError) -> bool {
        if error.has_io_kind(ErrorKind::TimedOut) {
            self.timeout = MAX_WRITE_TIMEOUT.min(2 * self.timeout);
            return true;
        }
        error.has_io_kind(ErrorKind::ResourceBusy)
            || (self.connection.is_postgres() && matches!(error, IndexError::Database(_)))
    }

    /// Continues from what the database has, after an error or with another `self.network`. It creates no table, since a
    /// `pg_restore` may be running.
    pub(crate) fn reload(&mut self) -> Result<(), IndexError> {
        let (connection, network) = (&mut self.connection, &self.network);
        self.has_committed = false;
        connection.reconnect(&self.location, self.timeout)?;
        let (revision, progress) = connection.write_atomically(|connection| {
            // It waits for a commit of the former connection, whose outcome is unknown.
            connection.execute_statement("UPDATE progress SET revision = revision WHERE id = 0", &[])?;
            Progress::load(connection, network)
        })?;
        if revision > self.max_revision.max(self.revision + 1) {
            return Err(IndexError::ConcurrentWriter);
        }
        self.books = connection.read_snapshot(|connection| Books::load(connection, network))?;
        let retention = self.maintenance.retention;
        self.maintenance = connection.read_snapshot(|connection| Maintenance::load(connection, &progress))?;
        (self.revision, self.progress, self.maintenance.retention) = (revision, progress, retention);
        self.max_revision = self.max_revision.max(revision);
        Ok(())
    }

    /// Deletes the entries that are older than `retention`. By default, all are kept.
    pub fn set_retention(&mut self, retention: Option<Duration>) {
        self.maintenance.retention = retention;
    }

    /// Returns the retired shards of `network` of which the index lacks entries.
    pub fn list_incomplete_retired_shards(&self, network: &Network) -> Vec<ShardId> {
        let tips = network.shards().zip(&self.progress.cut.shards);
        let tips =
            tips.filter(|(shard, tip)| network.is_retired(*shard) && !tip.is_complete(*shard, network));
        tips.map(|(shard, _)| shard).collect()
    }

    /// Sets the size of the next partitions in PostgreSQL.
    pub fn set_partition_entry_count(&mut self, entry_count: NonZeroU64) {
        self.partition_entry_count = entry_count.get();
    }

    /// Runs one step of a snapshot of the balances or of the retention. Returns whether another should follow at once.
    pub(crate) fn run_maintenance(&mut self, sequencer: &Sequencer) -> Result<bool, IndexError> {
        let has_work = self
            .connection
            .read_snapshot(|connection| self.maintenance.plan_step(connection, &self.progress))?;
        if has_work {
            self.commit_change(|connection, progress, _, maintenance| {
                maintenance.run_step(connection, progress, &sequencer.requests)
            })?;
        }
        if !self.maintenance.is_busy() && self.has_committed {
            self.timeout = WRITE_TIMEOUT;
            self.connection.set_timeout(WRITE_TIMEOUT);
        }
        Ok(self.maintenance.is_busy())
    }

    /// Rebuilds the sequencer as it was at the last commit.
    pub(crate) fn restore_sequencer(&mut self) -> Result<Sequencer, IndexError> {
        let mut requests = self.connection.read_snapshot(OpenRequests::load_snapshot)?;
        let books = &self.progress.books;
        for start in (books.snapshot_entry_count..books.applied_count).step_by(SCAN_PAGE_SIZE as usize) {
            let sequences = start..books.applied_count.min(start + SCAN_PAGE_SIZE);
            for indexed in
                self.connection.read_snapshot(|connection| read_entry_range(connection, sequences))?
            {
                requests.apply_entry(indexed.sequence, &indexed.entry);
            }
            requests.derived_facts.clear();
            requests.further_events.clear();
        }
        Ok(Sequencer::new(self.progress.cut.clone(), requests))
    }

    /// Returns the newest indexed block of each shard that `self.network` has.
    pub(crate) fn list_chain_tips(&self) -> impl Iterator<Item = ChainTip> {
        let (cut, hashes) = (&self.progress.cut, &self.progress.chain.header_hashes);
        self.network.shards().zip(&cut.shards).zip(hashes).map(|((shard, tip), hash)| ChainTip {
            height: tip.height,
            ledger_time_ms: tip.ledger_time_ms,
            hash: *hash,
            is_skipped: cut.ends_in_gap(shard),
        })
    }

    pub(crate) fn require_same_file(&self) -> Result<(), IndexError> {
        self.connection.require_same_file()
    }

    /// After an error the writer must be reloaded.
    fn commit_change(
        &mut self,
        change: impl FnOnce(
            &mut Connection,
            &mut Progress,
            &mut Books,
            &mut Maintenance,
        ) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        self.connection.write_atomically(|connection| {
            Progress::lock_revision(connection, self.revision, self.max_revision)?;
            change(connection, &mut self.progress, &mut self.books, &mut self.maintenance)?;
            self.progress.save(connection)
        })?;
        self.revision += 1;
        self.max_revision = self.max_revision.max(self.revision);
        self.connection.limit_log_size()
    }

    /// Appends `blocks`, which are all that `sequencer` has returned since the last commit.
    pub(crate) fn commit_blocks(
        &mut self,
        blocks: Vec<CertifiedBlock>,
        sequencer: &mut Sequencer,
    ) -> Result<(), IndexError> {
        let (cut, first_sequence) = (sequencer.get_cut(), self.progress.cut.entry_count);
        let digests = self.progress.chain.append_blocks(first_sequence, &blocks);
        let mut entries = Vec::with_capacity((cut.entry_count - first_sequence) as usize);
        let mut postings = Vec::new();
        for block in blocks {
            let BlockHeader { shard, height, ledger_time_ms, .. } = block.certificate.header;
            for entry in block.entries {
                let sequence = first_sequence + entries.len() as u64;
                postings.extend(list_posting_keys(&entry).map(|key| key.build_posting(sequence)));
                let (return_code, facts) = (crate::returns::find_refusal_code(&entry), None);
                entries.push(IndexedEntry {
                    sequence,
                    shard,
                    height,
                    ledger_time_ms,
                    entry,
                    return_code,
                    facts,
                });
            }
        }
        let partition_entry_count = self.partition_entry_count;
        self.commit_change(|connection, progress, books, _| {
            progress.cut = cut;
            insert_returns(connection, &entries)?;
            insert_digests(connection, &digests)?;
            postings.extend(books.apply_entries(
                connection,
                progress,
                &mut entries,
                &mut sequencer.requests,
            )?);
            let mut remaining = &entries[..];
            while let Some(&IndexedEntry { sequence, .. }) = remaining.first() {
                let (table, end) =
                    progress.books.partitions.prepare_table(connection, sequence, partition_entry_count)?;
                let (inserted, rest) =
                    remaining.split_at(remaining.partition_point(|indexed| indexed.sequence < end));
                insert_entries(connection, &table, inserted)?;
                remaining = rest;
            }
            progress.postings.insert_postings(connection, postings)
        })?;
        self.has_committed = true;
        Ok(())
    }

    /// Makes every reader refuse the database, until the ledger continues the chain of `shard` after all.
    pub(crate) fn record_lost_block(&mut self, shard: ShardId, height: Height) -> Result<(), IndexError> {
        self.commit_change(|_, progress, _, _| {
            progress.chain.lost_block = Some((shard, height));
            Ok(())
        })
    }

    /// Applies one page of the entries of an older release to the books. Returns false if none was left.
    pub(crate) fn migrate_page(&mut self, sequencer: &mut Sequencer) -> Result<bool, IndexError> {
        let start = self.progress.books.applied_count;
        let sequences = start..self.progress.cut.entry_count.min(start + SCAN_PAGE_SIZE);
        if sequences.is_empty() {
            return Ok(false);
        }
        self.commit_change(|connection, progress, books, _| {
            let mut entries = read_entry_range(connection, sequences.clone())?;
            for indexed in &entries {
                sequencer.requests.apply_entry(indexed.sequence, &indexed.entry);
                progress.books.gap_spans.narrow_spans(indexed);
            }
            if sequencer.requests.count_requests() > MAX_MIGRATED_REQUEST_COUNT {
                sequencer.requests.remove_ids_before(progress.cut.ordered_from_ms);
            }
            progress.cut = sequencer.get_cut();
            let count = entries.partition_point(|indexed| indexed.sequence < progress.backfill_end_sequence);
            insert_returns(connection, &entries[..count])?;
            let postings =
                books.apply_entries(connection, progress, &mut entries, &mut sequencer.requests)?;
            // The rows of an older release lack the decoded columns.
            let range = [sequences.start, sequences.end].map(Parameter::from_unsigned);
            connection
                .execute_statement("DELETE FROM entries WHERE sequence >= $1 AND sequence < $2", &range)?;
            insert_entries(connection, "entries", &entries)?;
            progress.postings.insert_postings(connection, postings)
        })?;
        Ok(true)
    }
}

//! Commits blocks: their entries, their postings and the new progress, all or nothing.

use std::time::Duration;

use mojave_types::{BlockHeader, CertifiedBlock, Height, Network, ShardId};

use crate::books::Books;
use crate::chain::insert_digests;
use crate::database::{Connection, WriterLock};
use crate::entries::{insert_entries, read_entry_range};
use crate::fetcher::ChainTip;
use crate::open_requests::OpenRequests;
use crate::postings::list_posting_keys;
use crate::progress::Progress;
use crate::returns::insert_returns;
use crate::sequencer::Sequencer;
use crate::{DatabaseLocation, IndexError, IndexedEntry};

/// The number of entries that a restart or a migration reads at a time.
const SCAN_PAGE_SIZE: u64 = 50_000;
/// Above this many open requests, a migration drops those that may have ended in a gap.
const MAX_MIGRATED_REQUEST_COUNT: u64 = 1 << 18;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// The one process that appends to a database.
pub struct IndexWriter {
    connection: Connection,
    revision: u64,
    progress: Progress,
    books: Books,
    _lock: WriterLock,
}

impl IndexWriter {
    /// Opens the database, and creates or migrates its tables.
    pub fn open(location: &DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        let (mut connection, lock) = Connection::open_locked(location, WRITE_TIMEOUT)?;
        let (revision, progress) = Progress::prepare_database(&mut connection, network)?;
        let books = connection.read_snapshot(|connection| Books::load(connection, network))?;
        Ok(Self { connection, revision, progress, books, _lock: lock })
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
        }
        Ok(Sequencer::new(self.progress.cut.clone(), requests))
    }

    /// Returns the newest indexed block of each shard.
    pub(crate) fn list_chain_tips(&self) -> impl Iterator<Item = ChainTip> {
        let (cut, hashes) = (&self.progress.cut, &self.progress.chain.header_hashes);
        (0..).map(ShardId).zip(&cut.shards).zip(hashes).map(|((shard, tip), hash)| ChainTip {
            height: tip.height,
            ledger_time_ms: tip.ledger_time_ms,
            hash: *hash,
            is_skipped: cut.ends_in_gap(shard),
        })
    }

    pub(crate) fn require_same_file(&self) -> Result<(), IndexError> {
        self.connection.require_same_file()
    }

    /// After an error the writer must be opened again.
    fn commit_change(
        &mut self,
        change: impl FnOnce(&mut Connection, &mut Progress, &mut Books) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        self.connection.write_atomically(|connection| {
            Progress::lock_revision(connection, self.revision)?;
            change(connection, &mut self.progress, &mut self.books)?;
            self.progress.save(connection)
        })?;
        self.revision += 1;
        Ok(())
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
                let (return_code, facts) = (None, None);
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
        self.commit_change(|connection, progress, books| {
            progress.cut = cut;
            insert_entries(connection, &entries)?;
            insert_returns(connection, &entries)?;
            insert_digests(connection, &digests)?;
            postings.extend(books.apply_entries(connection, progress, &entries, &mut sequencer.requests)?);
            progress.postings.insert_postings(connection, postings)
        })
    }

    /// Makes every reader refuse the database, until the ledger continues the chain of `shard` after all.
    pub(crate) fn record_lost_block(&mut self, shard: ShardId, height: Height) -> Result<(), IndexError> {
        self.commit_change(|_, progress, _| {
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
        self.commit_change(|connection, progress, books| {
            let entries = read_entry_range(connection, sequences)?;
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
            let postings = books.apply_entries(connection, progress, &entries, &mut sequencer.requests)?;
            progress.postings.insert_postings(connection, postings)
        })?;
        Ok(true)
    }
}

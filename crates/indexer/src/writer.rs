//! Commits blocks: their entries, their postings and the new progress, all or nothing.

use std::time::Duration;

use mojave_types::{CertifiedBlock, Height, Network, ShardId};

use crate::arrivals::ArrivalCheck;
use crate::books::{apply_entries, load_applied_count};
use crate::database::{Connection, WriterLock};
use crate::entries::{insert_entries, read_entry_range};
use crate::fetcher::ChainTip;
use crate::gap_order::save_gap_bounds;
use crate::postings::list_posting_keys;
use crate::progress::{LogCut, Progress};
use crate::resale_prices::{correct_prices, load_corrected_count};
use crate::returns::insert_returns;
use crate::sequencer::Sequencer;
use crate::shard_changes::ShardChanges;
use crate::{DatabaseLocation, IndexError};

/// The number of entries that a restart or a backfill reads at a time.
const SCAN_PAGE_SIZE: usize = 10_000;
/// It exceeds what a commit of a current index adds, so that the backfill ends under load.
const BOOKS_BACKFILL_PAGE_SIZE: u64 = 200_000;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// The one process that appends to a database.
pub struct IndexWriter {
    connection: Connection,
    revision: u64,
    progress: Progress,
    /// The number of entries that the books reflect.
    applied_count: u64,
    has_correct_prices: bool,
    shard_changes: ShardChanges,
    arrival_check: ArrivalCheck,
    max_id_lead_ms: u64,
    _lock: WriterLock,
}

impl IndexWriter {
    /// Opens the database, and creates or migrates its tables.
    pub fn open(location: &DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        let (mut connection, lock) = Connection::open_locked(location, WRITE_TIMEOUT)?;
        let (revision, progress) = Progress::prepare_database(&mut connection, network)?;
        let applied_count = connection.read_snapshot(load_applied_count)?;
        let shard_changes = connection.read_snapshot(ShardChanges::load)?;
        Ok(Self {
            shard_changes,
            arrival_check: ArrivalCheck::default(),
            _lock: lock,
            connection,
            revision,
            progress,
            applied_count,
            has_correct_prices: false,
            max_id_lead_ms: network.genesis.parameters.max_id_lead_ms,
        })
    }

    /// Rebuilds the sequencer as it was at the last commit.
    pub(crate) fn restore_sequencer(&mut self) -> Result<Sequencer, IndexError> {
        let cut = &self.progress.cut;
        let mut sequencer = Sequencer::new(cut.clone(), self.max_id_lead_ms);
        for first_sequence in (cut.oldest_open_sequence..cut.entry_count).step_by(SCAN_PAGE_SIZE) {
            let end_sequence = cut.entry_count.min(first_sequence + SCAN_PAGE_SIZE as u64);
            for indexed in read_entry_range(&mut self.connection, first_sequence..end_sequence)? {
                sequencer.restore_entry(indexed.sequence, &indexed.entry);
            }
        }
        Ok(sequencer)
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

    pub(crate) fn retry_checkpoint(&self) -> Result<(), IndexError> {
        self.connection.retry_checkpoint()
    }

    pub(crate) fn has_lost_block(&self) -> bool {
        self.progress.chain.lost_block.is_some()
    }

    /// After an error the writer must be opened again.
    fn commit_change(
        &mut self,
        change: impl FnOnce(&mut Connection, &mut Progress, &mut ShardChanges) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        self.connection.write_atomically(|connection| {
            Progress::lock_revision(connection, self.revision)?;
            change(connection, &mut self.progress, &mut self.shard_changes)?;
            self.progress.save(connection)
        })?;
        self.revision += 1;
        Ok(())
    }

    /// Appends `blocks`, after which the sequencer is at `cut`.
    pub(crate) fn commit_blocks(&mut self, blocks: &[CertifiedBlock], cut: LogCut) -> Result<(), IndexError> {
        let first_sequence = self.progress.cut.entry_count;
        let entries = blocks
            .iter()
            .flat_map(|block| block.entries.iter().map(|entry| (&block.certificate.header, entry)));
        let entries = (first_sequence..).zip(entries);
        let mut postings = Vec::new();
        for (sequence, (_, entry)) in entries.clone() {
            postings.extend(list_posting_keys(entry).map(|key| key.build_posting(sequence)));
        }
        let has_current_books = self.applied_count == first_sequence;
        if has_current_books {
            self.applied_count = cut.entry_count;
        }
        let mut arrival_check = std::mem::take(&mut self.arrival_check);
        self.commit_change(|connection, progress, shard_changes| {
            progress.cut = cut;
            if shard_changes.examined_count == first_sequence {
                let accounts = entries.clone().map(|(_, (header, entry))| (header.shard, entry.account));
                postings.extend(shard_changes.examine_entries(connection, accounts)?);
            }
            insert_entries(connection, entries.clone())?;
            if has_current_books {
                postings.extend(apply_entries(
                    connection,
                    first_sequence,
                    entries.clone().map(|(_, (_, entry))| entry),
                )?);
            }
            let entries = entries.map(|(sequence, (_, entry))| (sequence, entry));
            insert_returns(connection, entries.clone())?;
            progress.chain.append_blocks(connection, first_sequence, blocks)?;
            progress.postings.insert_postings(connection, postings)?;
            arrival_check.record_unmatched_arrivals(connection, progress, entries)
        })?;
        self.arrival_check = arrival_check;
        Ok(())
    }

    /// Makes every reader refuse the database, until the ledger continues the chain of `shard` after all.
    pub(crate) fn record_lost_block(&mut self, shard: ShardId, height: Height) -> Result<(), IndexError> {
        self.commit_change(|_, progress, _| {
            progress.chain.lost_block = Some((shard, height));
            Ok(())
        })
    }

    /// No block above `heights` was certified before the first `gap_count` gaps were found.
    pub(crate) fn record_gap_bounds(
        &mut self,
        gap_count: usize,
        heights: &[Height],
    ) -> Result<(), IndexError> {
        self.commit_change(|connection, _, _| save_gap_bounds(connection, gap_count, heights))
    }

    /// Returns the number of gaps that are committed.
    pub(crate) fn count_gaps(&self) -> usize {
        self.progress.cut.gaps.len()
    }

    /// Applies one page of the entries that an older indexer wrote to the books. Returns whether more remain.
    pub(crate) fn backfill_books(&mut self) -> Result<bool, IndexError> {
        let first_sequence = self.applied_count;
        let end_sequence = self.progress.cut.entry_count.min(first_sequence + BOOKS_BACKFILL_PAGE_SIZE);
        if first_sequence < end_sequence {
            self.commit_change(|connection, progress, _| {
                let page = read_entry_range(connection, first_sequence..end_sequence)?;
                let entries = page.iter().map(|indexed| &indexed.entry);
                let postings = apply_entries(connection, first_sequence, entries.clone())?;
                progress.postings.insert_postings(connection, postings)?;
                let entries = (first_sequence..).zip(entries);
                ArrivalCheck::default().record_unmatched_arrivals(connection, progress, entries)
            })?;
            self.applied_count = end_sequence;
        }
        Ok(end_sequence < self.progress.cut.entry_count)
    }

    /// Corrects the resale prices of one page of the entries that an older indexer applied. Returns whether more remain.
    /// The books must be current.
    pub(crate) fn backfill_resale_prices(&mut self) -> Result<bool, IndexError> {
        if !self.has_correct_prices {
            let first_sequence = self.connection.read_snapshot(load_corrected_count)?;
            let end_sequence = self.applied_count.min(first_sequence + BOOKS_BACKFILL_PAGE_SIZE);
            if first_sequence < end_sequence {
                self.commit_change(|connection, progress, _| {
                    correct_prices(connection, progress, first_sequence..end_sequence)
                })?;
            }
            self.has_correct_prices = end_sequence == self.applied_count;
        }
        Ok(!self.has_correct_prices)
    }

    /// Finds the changes of shard in one page of the entries that an older indexer wrote. Returns whether more remain.
    pub(crate) fn backfill_shard_changes(&mut self) -> Result<bool, IndexError> {
        let first_sequence = self.shard_changes.examined_count;
        let end_sequence = self.progress.cut.entry_count.min(first_sequence + BOOKS_BACKFILL_PAGE_SIZE);
        if first_sequence < end_sequence {
            self.commit_change(|connection, progress, shard_changes| {
                let page = read_entry_range(connection, first_sequence..end_sequence)?;
                let accounts = page.iter().map(|indexed| (indexed.shard, indexed.entry.account));
                let postings = shard_changes.examine_entries(connection, accounts)?;
                progress.postings.insert_postings(connection, postings)
            })?;
        }
        Ok(end_sequence < self.progress.cut.entry_count)
    }

    /// Records the returns in one page of the entries of release 0.1.0, newest first. Returns whether more remain.
    pub(crate) fn backfill_returns(&mut self) -> Result<bool, IndexError> {
        let entry_count = self.progress.backfill_end_sequence.min(SCAN_PAGE_SIZE as u64);
        if entry_count > 0 {
            self.commit_change(|connection, progress, _| {
                let end_sequence = progress.backfill_end_sequence;
                progress.backfill_end_sequence -= entry_count;
                let page = read_entry_range(connection, progress.backfill_end_sequence..end_sequence)?;
                insert_returns(connection, page.iter().map(|indexed| (indexed.sequence, &indexed.entry)))
            })?;
        }
        Ok(self.progress.backfill_end_sequence > 0)
    }
}

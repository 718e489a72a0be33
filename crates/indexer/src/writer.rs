//! Commits blocks: their entries, their postings and the new progress, all or nothing.

use std::ops::Range;

use mojave_types::{CertifiedBlock, Network, encode_into};

use crate::database::{Connection, Parameter};
use crate::postings::list_posting_keys;
use crate::progress::{LogCut, Progress};
use crate::reader::read_entries_from;
use crate::sequencer::Sequencer;
use crate::{DatabaseLocation, IndexError};

/// The number of entries that a restart reads at a time.
const RESTORE_PAGE_SIZE: usize = 10_000;

/// The one process that appends to a database.
pub struct IndexWriter {
    connection: Connection,
    revision: u64,
    progress: Progress,
    max_id_lead_ms: u64,
}

impl IndexWriter {
    /// Opens the database, and creates its tables if they do not exist.
    pub fn open(location: &DatabaseLocation, network: &Network) -> Result<Self, IndexError> {
        let mut connection = Connection::open(location)?;
        Progress::initialize_database(&mut connection, network)?;
        let (revision, progress) = Progress::load(&mut connection, network.id)?;
        Ok(Self { connection, revision, progress, max_id_lead_ms: network.genesis.parameters.max_id_lead_ms })
    }

    /// Rebuilds the sequencer as it was at the last commit.
    pub(crate) fn restore_sequencer(&mut self) -> Result<Sequencer, IndexError> {
        let cut = &self.progress.cut;
        let mut sequencer = Sequencer::new(cut.clone(), self.max_id_lead_ms);
        for first_sequence in (cut.oldest_open_sequence..cut.entry_count).step_by(RESTORE_PAGE_SIZE) {
            for indexed in read_entries_from(&mut self.connection, first_sequence, RESTORE_PAGE_SIZE)? {
                sequencer.restore_entry(indexed.sequence, &indexed.entry);
            }
        }
        Ok(sequencer)
    }

    /// Appends `blocks`, after which the sequencer is at `cut`. After an error the writer must be opened again.
    pub(crate) fn commit_blocks(&mut self, blocks: &[CertifiedBlock], cut: LogCut) -> Result<(), IndexError> {
        let entries = blocks
            .iter()
            .flat_map(|block| block.entries.iter().map(|entry| (&block.certificate.header, entry)))
            .zip(self.progress.cut.entry_count..);
        let mut encoded = Vec::new();
        let mut ranges: Vec<Range<usize>> = Vec::new();
        let mut postings = Vec::new();
        for ((_, entry), sequence) in entries.clone() {
            let start = encoded.len();
            encode_into(entry, &mut encoded);
            ranges.push(start..encoded.len());
            postings.extend(list_posting_keys(entry).map(|key| key.build_posting(sequence)));
        }
        let rows = entries.zip(ranges).map(|(((header, entry), sequence), range)| {
            [
                Parameter::from_unsigned(sequence),
                Parameter::Integer(header.shard.0.into()),
                Parameter::from_unsigned(header.height.0),
                Parameter::from_unsigned(header.ledger_time_ms),
                Parameter::Bytes(&entry.account.0),
                Parameter::Integer(entry.balance_change),
                Parameter::Bytes(&encoded[range]),
            ]
        });
        self.progress.cut = cut;
        self.connection.write_atomically(|connection| {
            Progress::lock_revision(connection, self.revision)?;
            connection.insert_rows("entries", rows)?;
            self.progress.postings.insert_postings(connection, postings)?;
            self.progress.save(connection)
        })?;
        self.revision += 1;
        Ok(())
    }
}

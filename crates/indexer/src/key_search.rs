//! Searches the entries of one posting key by time, and oldest first. Postings list them only newest first, so both bisect.

use crate::IndexError;
use crate::database::Connection;
use crate::entries::{IndexedEntry, read_listed_entries};
use crate::postings::PostingKey;
use crate::progress::Progress;

pub(crate) struct KeySearch<'a> {
    pub connection: &'a mut Connection,
    pub progress: &'a Progress,
    pub key: PostingKey,
}

impl KeySearch<'_> {
    /// Returns the `limit` highest sequence numbers in `start..end`, in descending order.
    fn find_newest(&mut self, start: u64, end: u64, limit: usize) -> Result<Vec<u64>, IndexError> {
        let mut sequences = self.progress.postings.find_sequences(self.connection, self.key, end, limit)?;
        sequences.retain(|sequence| *sequence >= start);
        Ok(sequences)
    }

    pub fn read_newest(&mut self, start: u64, end: u64) -> Result<Option<IndexedEntry>, IndexError> {
        let sequences = self.find_newest(start, end, 1)?;
        Ok(if sequences.is_empty() { None } else { read_listed_entries(self.connection, &sequences)?.pop() })
    }

    /// Returns the sequence number that separates the entries up to `until_ms` from the later ones.
    pub fn find_time_boundary(&mut self, until_ms: u64) -> Result<u64, IndexError> {
        let (mut start, mut end) = (0, self.progress.cut.entry_count);
        // The first probe ends the search for a time after the last entry.
        let mut middle = end;
        while start < end {
            match self.read_newest(start, middle)? {
                Some(newest) if newest.ledger_time_ms > until_ms => end = newest.sequence,
                _ => start = middle,
            }
            middle = start + (end - start).div_ceil(2);
        }
        Ok(start)
    }

    /// Returns up to `limit` of the first entries from `start`, oldest first, and the sequence number that follows them.
    /// It returns none only if there is none.
    pub fn read_oldest(
        &mut self,
        mut start: u64,
        limit: usize,
    ) -> Result<(Vec<IndexedEntry>, u64), IndexError> {
        let mut end = self.progress.cut.entry_count;
        let mut middle = end;
        loop {
            let sequences = self.find_newest(start, middle, limit.saturating_add(1))?;
            match sequences.get(limit) {
                // Too many entries precede `middle`. At least `limit` of them precede the new `end`.
                Some(_) => end = sequences[0],
                None if sequences.is_empty() && middle < end => start = middle,
                None => {
                    let mut entries = read_listed_entries(self.connection, &sequences)?;
                    entries.reverse();
                    return Ok((entries, middle));
                }
            }
            middle = start + (end - start).div_ceil(2);
        }
    }
}

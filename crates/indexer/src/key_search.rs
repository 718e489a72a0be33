//! Searches the entries of one posting key by time, and oldest first. Postings list them only newest first, so both bisect.

use std::ops::Range;

use mojave_types::BucketId;

use crate::IndexError;
use crate::database::Connection;
use crate::entries::{IndexedEntry, read_listed_entries};
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::shard_changes::load_examined_count;

/// The most entries that a scan reads at a time.
const SCAN_PAGE_SIZE: usize = 1000;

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

    /// Returns the `limit` newest entries in `range` for which `is_selected` holds, newest first.
    pub fn read_selected(
        &mut self,
        mut range: Range<u64>,
        limit: usize,
        is_selected: impl Fn(&IndexedEntry) -> bool,
    ) -> Result<Vec<IndexedEntry>, IndexError> {
        let (mut entries, mut page_size) = (Vec::new(), limit);
        while entries.len() < limit && !range.is_empty() {
            let sequences = self.find_newest(range.start, range.end, page_size)?;
            range.end = sequences.get(page_size - 1).copied().unwrap_or(range.start);
            entries
                .extend(read_listed_entries(self.connection, &sequences)?.into_iter().filter(&is_selected));
            page_size = SCAN_PAGE_SIZE;
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// Returns the sequence number that separates the last entry up to `until_ms` from those after it. The key must be
    /// that of an account in `bucket`. Entries before the boundary have later times if a move has set the time back.
    pub fn find_time_boundary(&mut self, bucket: BucketId, until_ms: u64) -> Result<u64, IndexError> {
        let mut end = load_examined_count(self.connection)?;
        let is_early = |indexed: &IndexedEntry| indexed.ledger_time_ms <= until_ms;
        if let Some(last) = self.read_selected(end..self.progress.cut.entry_count, 1, is_early)?.pop() {
            return Ok(last.sequence + 1);
        }
        let (progress, key) = (self.progress, PostingKey::for_bucket(bucket));
        let changes = KeySearch { connection: self.connection, progress, key }.read_selected(
            0..end,
            usize::MAX,
            |_| true,
        )?;
        for change in changes {
            if is_early(&change) {
                let boundary = self.bisect_times(change.sequence..end, until_ms)?;
                if self.read_newest(change.sequence, boundary)?.is_some() {
                    return Ok(boundary);
                }
            }
            end = change.sequence;
        }
        self.bisect_times(0..end, until_ms)
    }

    /// Separates the entries up to `until_ms` from the later ones in a range whose entries are of one shard.
    fn bisect_times(
        &mut self,
        Range { mut start, mut end }: Range<u64>,
        until_ms: u64,
    ) -> Result<u64, IndexError> {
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

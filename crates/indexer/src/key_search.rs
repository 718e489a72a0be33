//! Searches the entries of one posting key by time, and oldest first. Postings have no times, and list entries only newest first.

use std::ops::Range;

use mojave_types::BucketId;

use crate::IndexError;
use crate::database::Connection;
use crate::entries::{IndexedEntry, find_last_until, read_listed_entries};
use crate::postings::PostingKey;
use crate::progress::Progress;

/// The most entries that a scan reads at a time.
const SCAN_PAGE_SIZE: usize = 1000;
/// The most entries whose times one step of a search compares.
const PROBE_COUNT: usize = 128;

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
        Ok(read_listed_entries(self.connection, &sequences)?.pop())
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

    /// Returns the sequence number after the last entry up to `until_ms`, or `start` if that is higher. The key must be
    /// that of an account in `bucket`. Entries before the boundary have later times if a move has set the time back.
    /// `known` are any entries of the key, which narrow the search.
    pub fn find_time_boundary(
        &mut self,
        bucket: BucketId,
        until_ms: u64,
        start: u64,
        known: &[IndexedEntry],
    ) -> Result<u64, IndexError> {
        self.progress.require_current_books()?;
        let mut end = self.progress.cut.entry_count;
        let (progress, key) = (self.progress, PostingKey::for_bucket(bucket));
        let mut bucket_search = KeySearch { connection: self.connection, progress, key };
        for change in bucket_search.read_selected(start..end, usize::MAX, |_| true)? {
            if change.sequence < end && change.ledger_time_ms <= until_ms {
                if let Some(last) = self.search_times(change.sequence..end, until_ms, known)? {
                    return Ok(last + 1);
                }
                // It skips the owners under which the account had no entry.
                end = self.find_newest(start, change.sequence, 1)?.pop().map_or(start, |newest| newest + 1);
            }
            end = end.min(change.sequence);
        }
        Ok(self.search_times(start..end, until_ms, known)?.map_or(start, |last| last + 1))
    }

    /// Returns the last entry up to `until_ms` in a range whose entries are of one shard, so that their times ascend.
    fn search_times(
        &mut self,
        mut range: Range<u64>,
        until_ms: u64,
        known: &[IndexedEntry],
    ) -> Result<Option<u64>, IndexError> {
        for indexed in known {
            if range.contains(&indexed.sequence) {
                *if indexed.ledger_time_ms <= until_ms { &mut range.start } else { &mut range.end } =
                    indexed.sequence;
            }
        }
        let mut samples = self.progress.postings.list_page_ends(self.connection, self.key, range.clone())?;
        while !samples.is_empty() {
            let probes: Vec<_> =
                samples.iter().copied().step_by(samples.len().div_ceil(PROBE_COUNT)).collect();
            let last = find_last_until(self.connection, &probes, until_ms)?;
            range.start = last.unwrap_or(range.start);
            range.end = probes.into_iter().find(|probe| Some(*probe) > last).unwrap_or(range.end);
            samples.retain(|sample| Some(*sample) > last && *sample < range.end);
        }
        let sequences = self.progress.postings.list_sequences(self.connection, self.key, range)?;
        find_last_until(self.connection, &sequences, until_ms)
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

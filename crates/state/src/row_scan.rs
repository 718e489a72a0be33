//! Scans whose work is bounded, however many rows were deleted.
//!
//! The store passes a deleted row in every scan until a compaction removes it, and still returns one whose deletion is
//! not flushed. A scan that meets too many gives up. Another thread then reads the range once, and the cache answers
//! for it from then on.

use std::ops::Range;
use std::sync::Arc;

use mojave_types::storage::StateReader;

use crate::keys::{EncodedRow, RowKey};
use crate::row_cache::RowCache;

/// The most rows in one [`RangeRows`]. It bounds the time for which caching them takes the protocol thread.
const MAX_LOADED_ROWS: usize = 8192;

/// Skipping this many deleted rows in the store costs about as much as reading one row and answering with it.
const SKIPS_PER_ROW: u64 = 8;

/// How much one pass over the store may do.
#[derive(Clone, Copy)]
pub struct PassLimit {
    row_count: u64,
    /// The deleted rows before each of those.
    skipped_count: u64,
}

/// A full page with few deletions, and then a few rows behind many. Together they pass at most 50,000 keys.
pub const QUERY_LIMITS: &[PassLimit] =
    &[PassLimit { row_count: 2048, skipped_count: 8 }, PassLimit { row_count: 32, skipped_count: 1000 }];
/// For a table without deletions.
pub const NO_LIMITS: &[PassLimit] = &[PassLimit { row_count: u64::MAX, skipped_count: u64::MAX }];

/// One scan of the newest rows.
pub struct RowScan<'a, Visitor> {
    pub cache: &'a RowCache,
    pub store: &'a dyn StateReader,
    /// The keys that are not visited yet. It becomes empty when `visit` returns false.
    pub remainder: Range<RowKey>,
    pub visit: Visitor,
    /// The rows read so far. The store does not count the deleted ones that it skips, so their limit counts, at
    /// `SKIPS_PER_ROW` for one.
    pub passed_count: u64,
}

impl<Visitor: FnMut(&RowKey, &[u8]) -> bool> RowScan<'_, Visitor> {
    /// Visits the rows in ascending order. If `limits` do not suffice, it returns the range that must be cached first.
    pub fn visit_rows(&mut self, limits: &[PassLimit]) -> Result<(), Range<RowKey>> {
        let (mut limits, mut start) = (limits.iter(), self.remainder.start);
        while !self.remainder.is_empty() {
            let (end, is_cached) = self.cache.split_range(self.remainder.clone());
            if is_cached || self.scan_store(end, *limits.next().ok_or(start..end)?) {
                self.visit_cached_rows(end);
                start = end;
            }
        }
        Ok(())
    }

    /// Returns whether the scan continues.
    fn visit_row(&mut self, key: &RowKey, value: Option<&[u8]>) -> bool {
        self.passed_count = self.passed_count.saturating_add(1);
        let is_running = value.is_none_or(|value| (self.visit)(key, value));
        self.remainder.start = if is_running { key.get_successor() } else { self.remainder.end };
        is_running
    }

    /// Advances to `end`, before which the store has no further rows. Returns whether the scan continues.
    fn visit_cached_rows(&mut self, end: RowKey) -> bool {
        let mut rows = self.cache.list_rows(self.remainder.start.min(end)..end);
        let is_running = rows.all(|(key, value)| self.visit_row(key, Some(value)));
        self.remainder.start = self.remainder.start.max(end);
        is_running
    }

    /// Returns false if it reached `limit`.
    fn scan_store(&mut self, end: RowKey, limit: PassLimit) -> bool {
        let (start, cache, mut row_count) = (self.remainder.start, self.cache, 0);
        let is_complete =
            self.store.try_scan(start.as_bytes(), end.as_bytes(), limit.skipped_count, &mut |key, value| {
                let key = RowKey::from_bytes(key);
                row_count += 1;
                self.visit_cached_rows(key)
                    && self.visit_row(&key, cache.find(&key).map_or(Some(value), |(value, _)| value))
                    && row_count < limit.row_count
            });
        self.passed_count = self
            .passed_count
            .saturating_add((limit.skipped_count / SKIPS_PER_ROW).saturating_mul(row_count + 1));
        is_complete && row_count < limit.row_count
    }
}

/// All stored rows at the start of a range.
pub struct RangeRows {
    pub(crate) rows: Vec<EncodedRow>,
    pub(crate) range: Arc<Range<RowKey>>,
    /// Where `rows` end, within `range`.
    pub(crate) loaded_end: RowKey,
}

impl RangeRows {
    /// Reads the store, past any number of deleted rows. It blocks.
    pub fn read(store: &dyn StateReader, range: Arc<Range<RowKey>>) -> Self {
        let mut rows: Vec<EncodedRow> = Vec::new();
        store.scan(range.start.as_bytes(), range.end.as_bytes(), &mut |key, value| {
            rows.push((RowKey::from_bytes(key), value.into()));
            rows.len() <= MAX_LOADED_ROWS
        });
        let loaded_end = rows.get(MAX_LOADED_ROWS).map_or(range.end, |(key, _)| *key);
        rows.truncate(MAX_LOADED_ROWS);
        Self { rows, range, loaded_end }
    }
}

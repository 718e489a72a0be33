//! An ordered overlay on the store for everything but accounts and records.

use std::collections::BTreeMap;
use std::ops::Range;

use hashbrown::HashSet;
use mojave_types::Height;
use mojave_types::storage::{Partition, StateReader};

use crate::hashed_rows::HashedRows;
use crate::keys::{EncodedRow, RowKey};
use crate::row_map::RowMap;

/// The memory of one row besides its value.
const ROW_OVERHEAD_BYTES: usize = 128;

struct CachedRow {
    value: Box<[u8]>,
    /// 0 for a row from the store.
    written_height: Height,
}

/// What a write did with the previous value of its row.
pub enum OldValue {
    /// It has that value if it was cached.
    Replaced(Option<Box<[u8]>>),
    /// The same block had written a value of the same size, which no height shows.
    Overwritten,
}

/// Returns what the row `key` with `value` adds to `RowCache::ticketing_bytes`.
fn measure_ticketing_row(key: &RowKey, value: Option<&[u8]>) -> usize {
    value.filter(|_| key.is_ticketing_row()).map_or(0, |value| ROW_OVERHEAD_BYTES + value.len())
}

#[derive(Default)]
pub struct RowCache {
    rows: RowMap<CachedRow>,
    /// Keys without a row, each with the height of its deletion or 0. They are separate so that no scan passes them.
    /// An entry in `rows` is newer.
    absent_rows: HashedRows<Height>,
    /// The size of the cached rows that an eviction could remove, as of the last flush, plus those loaded since.
    loaded_bytes: usize,
    /// The size of the cached events, seats and tickets.
    ticketing_bytes: usize,
    /// The partitions whose events, seats and tickets are all cached.
    complete_partitions: HashSet<Partition>,
    /// The start and the end of other ranges whose rows are all cached. They neither overlap nor touch.
    complete_ranges: BTreeMap<RowKey, RowKey>,
}

impl RowCache {
    /// Returns the value of `key`, or `None` if it is absent, and the height of its last write, if those are cached.
    pub fn find(&self, key: &RowKey) -> Option<(Option<&[u8]>, Height)> {
        let row = self.rows.get(key).map(|row| (Some(&*row.value), row.written_height));
        row.or_else(|| Some((None, *self.absent_rows.get(key)?)))
    }

    /// Returns what `decode` makes of the row `key`, and caches the row if it comes from `store`.
    #[inline]
    pub fn load<T>(
        &mut self,
        store: &dyn StateReader,
        key: RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let value = match self.rows.get(&key) {
            Some(row) => &row.value,
            None => self.load_uncached(store, &key)?,
        };
        Some(decode(value))
    }

    fn load_uncached(&mut self, store: &dyn StateReader, key: &RowKey) -> Option<&[u8]> {
        if self.complete_partitions.contains(&key.get_partition()) || self.absent_rows.get(key).is_some() {
            return None;
        }
        let value = store.get(key.as_bytes());
        if value.is_none() && store.has_missed() {
            return None;
        }
        self.loaded_bytes += ROW_OVERHEAD_BYTES;
        let Some(value) = value else {
            self.absent_rows.get_or_insert_with(key, || Height(0));
            return None;
        };
        self.loaded_bytes += value.len();
        self.ticketing_bytes += measure_ticketing_row(key, Some(&value));
        let create_row = || CachedRow { value: value.into(), written_height: Height(0) };
        Some(&self.rows.get_or_insert_with(key, create_row).value)
    }

    /// Caches the `rows` from the store of which no newer value is cached. Returns how many of them still exist.
    fn insert_stored(&mut self, rows: impl Iterator<Item = EncodedRow>) -> usize {
        let mut live_count = 0;
        for (key, value) in rows.filter(|(key, _)| self.absent_rows.get(key).is_none()) {
            live_count += 1;
            self.rows.get_or_insert_with(&key, || {
                self.loaded_bytes += ROW_OVERHEAD_BYTES + value.len();
                self.ticketing_bytes += measure_ticketing_row(&key, Some(&value));
                CachedRow { value, written_height: Height(0) }
            });
        }
        live_count
    }

    /// Caches `pages`, all events, seats and tickets of `partition` in the store, unless that passes `max_bytes`.
    pub fn insert_partition(&mut self, partition: Partition, pages: Vec<Vec<EncodedRow>>, max_bytes: usize) {
        let size_bytes: usize =
            pages.iter().flatten().map(|(_, value)| ROW_OVERHEAD_BYTES + value.len()).sum();
        if self.loaded_bytes + size_bytes <= max_bytes {
            self.insert_stored(pages.into_iter().flatten());
            self.complete_partitions.insert(partition);
        }
    }

    /// Caches `rows`, all that the store has in `range`. Returns how many of them still exist.
    pub fn insert_range(&mut self, range: Range<RowKey>, rows: Vec<EncodedRow>) -> usize {
        let previous = self.complete_ranges.range(..=range.start).next_back();
        let start = previous.filter(|(_, end)| **end >= range.start).map_or(range.start, |(start, _)| *start);
        let merged = self.complete_ranges.extract_if(start..=range.end, |_, _| true);
        let end = merged.fold(range.end, |max_end, (_, end)| max_end.max(end));
        self.complete_ranges.insert(start, end);
        self.loaded_bytes += ROW_OVERHEAD_BYTES;
        self.insert_stored(rows.into_iter())
    }

    /// Returns the end of the longest prefix of `range` that is wholly cached or wholly not, and which of the two.
    pub fn split_range(&self, range: Range<RowKey>) -> (RowKey, bool) {
        if range.start.is_ticketing_row() && self.complete_partitions.contains(&range.start.get_partition()) {
            return (range.end, true);
        }
        match self.complete_ranges.range(..=range.start).next_back() {
            Some((_, end)) if *end > range.start => (range.end.min(*end), true),
            _ => (
                self.complete_ranges.range(range.clone()).next().map_or(range.end, |(start, _)| *start),
                false,
            ),
        }
    }

    /// Iterates over the cached rows in `range` that exist.
    pub fn list_rows(&self, range: Range<RowKey>) -> impl Iterator<Item = (&RowKey, &[u8])> {
        self.rows.range(range).map(|(key, row)| (key, &*row.value))
    }

    /// Writes, or with `None` deletes, the row `key` in the block at `height`.
    #[inline]
    pub fn write(
        &mut self,
        key: &RowKey,
        value: Option<impl AsRef<[u8]> + Into<Box<[u8]>>>,
        height: Height,
    ) -> OldValue {
        let Some(value) = value else {
            *self.absent_rows.get_or_insert_with(key, || height) = height;
            let old_value = self.rows.remove(key).map(|row| row.value);
            self.ticketing_bytes -= measure_ticketing_row(key, old_value.as_deref());
            return OldValue::Replaced(old_value);
        };
        let mut is_new = false;
        let row = self.rows.get_or_insert_with(key, || {
            is_new = true;
            CachedRow { value: Box::default(), written_height: Height(0) }
        });
        if row.written_height == height && row.value.len() == value.as_ref().len() {
            row.value.copy_from_slice(value.as_ref());
            return OldValue::Overwritten;
        }
        self.ticketing_bytes += measure_ticketing_row(key, Some(value.as_ref()));
        let old_row = std::mem::replace(row, CachedRow { value: value.into(), written_height: height });
        let old_value = (!is_new).then_some(old_row.value);
        self.ticketing_bytes -= measure_ticketing_row(key, old_value.as_deref());
        OldValue::Replaced(old_value)
    }

    pub fn get_loaded_bytes(&self) -> usize {
        self.loaded_bytes
    }

    /// Removes the rows written at or below `evictable_height` that are absent or belong to no bucket.
    pub fn remove_transient_rows(&mut self, evictable_height: Height) {
        self.loaded_bytes = self.complete_ranges.len() * ROW_OVERHEAD_BYTES + self.ticketing_bytes;
        self.absent_rows.retain(|height| *height > evictable_height);
        self.rows.retain(false, |row| row.written_height > evictable_height);
    }

    /// Removes all rows written at or below `evictable_height`.
    pub fn evict(&mut self, evictable_height: Height) {
        let Self { mut rows, mut absent_rows, .. } = std::mem::take(self);
        rows.retain(true, |row| row.written_height > evictable_height);
        absent_rows.retain(|height| *height > evictable_height);
        let ticketing_bytes =
            rows.iter().map(|(key, row)| measure_ticketing_row(key, Some(&row.value))).sum();
        *self = Self { rows, absent_rows, ticketing_bytes, ..Self::default() };
    }
}

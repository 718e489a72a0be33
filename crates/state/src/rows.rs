//! Reads and writes of all rows but accounts and records.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{BucketId, Height, MAX_PAGE_SIZE};

use crate::bucket::BucketTable;
use crate::journal::Journal;
use crate::keys::{EncodedRow, RowKey, decode_row};
use crate::prefetched_records::PrefetchedRecords;
use crate::row_cache::{OldValue, RowCache};
use crate::row_scan::{NO_LIMITS, QUERY_LIMITS, RangeRows, RowScan};

/// A height is unreadable for a scan once its range has had more writes since.
const MAX_UNDONE_WRITES: usize = 16_384;
/// The most ranges that wait to be cached.
const MAX_QUEUED_RANGES: usize = 256;

pub struct RowStore {
    store: SharedReader,
    cache: RowCache,
    pub(crate) prefetched: PrefetchedRecords,
    max_bytes: usize,
    /// The rows that `get_at` and `list_at` have passed. It wraps around.
    read_count: u64,
    /// The ranges on which scans gave up, oldest first. The first is shared while it is being read. One read at a time
    /// leaves the other threads to their work.
    queued_ranges: VecDeque<Arc<Range<RowKey>>>,
}

impl RowStore {
    pub(crate) fn new(store: SharedReader, max_bytes: usize) -> Self {
        Self {
            store,
            cache: RowCache::default(),
            prefetched: PrefetchedRecords::default(),
            max_bytes,
            read_count: 0,
            queued_ranges: VecDeque::new(),
        }
    }

    /// Returns the newest value of `key` and caches it.
    pub fn load<T: BorshDeserialize>(&mut self, key: RowKey) -> Option<T> {
        self.cache.load(&*self.store, key, decode_row)
    }

    /// Writes, or with `None` deletes, a row of the active `bucket`. In this commit, `load` must have read it unless it
    /// is absent.
    pub fn write(
        &mut self,
        buckets: &mut BucketTable,
        journal: &mut Journal,
        bucket: BucketId,
        key: RowKey,
        value: Option<&impl BorshSerialize>,
    ) {
        let measure_row = |value: Option<&[u8]>| value.map_or(0, |value| key.as_bytes().len() + value.len());
        let height = journal.get_open_height();
        if value.is_none() {
            journal.write_log.append(&key, None);
        }
        let value = value.map(|value| journal.write_log.append_value(&key, value));
        if let OldValue::Replaced(old_value) = self.cache.write(&key, value, height) {
            buckets.change_row_bytes(bucket, measure_row(old_value.as_deref()), measure_row(value));
            journal.undo.current.rows.push(key, old_value);
        }
    }

    /// Like [`Self::write`], for a row outside all buckets that queries read at earlier heights.
    pub fn write_shard_row(&mut self, journal: &mut Journal, key: RowKey, value: &impl BorshSerialize) {
        let height = journal.get_open_height();
        let value = journal.write_log.append_value(&key, value);
        if let OldValue::Replaced(old_value) = self.cache.write(&key, Some(value), height) {
            journal.undo.current.rows.push(key, old_value);
        }
    }

    /// Returns the newest value of `key` without caching it.
    pub fn get_uncached(&self, key: RowKey) -> Option<Vec<u8>> {
        match self.cache.find(&key) {
            Some((value, _)) => value.map(<[u8]>::to_vec),
            None => self.prefetched.get_or_read(key, &*self.store),
        }
    }

    pub(crate) fn is_cached(&self, key: &RowKey) -> bool {
        self.cache.find(key).is_some()
    }

    pub(crate) fn write_unversioned(&mut self, journal: &mut Journal, key: RowKey, value: Option<Vec<u8>>) {
        journal.write_log.append(&key, value.as_deref());
        self.cache.write(&key, value, journal.get_open_height());
    }

    /// Visits the newest rows in `start..end`, which has no deletions, in ascending order until `visit` returns false.
    pub fn scan(&self, start: RowKey, end: RowKey, visit: impl FnMut(&RowKey, &[u8]) -> bool) {
        let mut scan = RowScan {
            cache: &self.cache,
            store: &*self.store,
            remainder: start..end,
            visit,
            passed_count: 0,
        };
        assert!(
            scan.visit_rows(NO_LIMITS).is_ok(),
            "one pass without limits covers a range that no query reads"
        );
    }

    pub fn get_read_count(&self) -> u64 {
        self.read_count
    }

    pub fn get_at<T: BorshDeserialize>(
        &mut self,
        journal: &mut Journal,
        height: Height,
        key: RowKey,
    ) -> Option<T> {
        self.read_count = self.read_count.wrapping_add(1);
        if height < journal.get_open_height()
            && self.cache.find(&key).is_some_and(|(_, written_height)| written_height > height)
            && let Some(old_value) = journal.undo.find_row(height, &key)
        {
            return old_value.as_deref().map(decode_row);
        }
        self.load(key)
    }

    /// Returns the first `limit` rows in `range` at `height`, or `None` if that needs too much work. A newer height
    /// then succeeds, at the latest once the ranges from `start_range_load` are cached.
    pub fn list_at<T: BorshDeserialize>(
        &mut self,
        journal: &mut Journal,
        height: Height,
        range: Range<RowKey>,
        limit: usize,
    ) -> Option<Vec<(RowKey, T)>> {
        let mut old_rows = BTreeMap::new();
        for (index, (key, old_value)) in journal.undo.list_rows(height, range.clone()).enumerate() {
            self.read_count = self.read_count.wrapping_add(1);
            if index == MAX_UNDONE_WRITES {
                return None;
            }
            old_rows.entry(*key).or_insert(old_value.as_deref());
        }
        let mut rows = Vec::new();
        let visit = |key: &RowKey, value: &[u8]| {
            rows.extend((!old_rows.contains_key(key)).then(|| (*key, decode_row(value))));
            rows.len() < limit
        };
        let mut scan =
            RowScan { cache: &self.cache, store: &*self.store, remainder: range, visit, passed_count: 0 };
        let result = scan.visit_rows(QUERY_LIMITS);
        self.read_count = self.read_count.wrapping_add(scan.passed_count);
        if let Err(range) = result {
            self.queue_range(range);
            return None;
        }
        rows.extend(
            old_rows.into_iter().filter_map(|(key, value)| Some((key, decode_row(value?)))).take(limit),
        );
        rows.sort_by_key(|(key, _)| *key);
        rows.truncate(limit);
        Some(rows)
    }

    /// Overlapping ranges are those of one account, which thus takes one turn in the queue.
    fn queue_range(&mut self, range: Range<RowKey>) {
        let is_queued =
            self.queued_ranges.iter().any(|queued| queued.start < range.end && range.start < queued.end);
        if !is_queued && !range.is_empty() && self.queued_ranges.len() < MAX_QUEUED_RANGES {
            self.queued_ranges.push_back(Arc::new(range));
        }
    }

    /// Returns a range for `RangeRows::read`. It returns no other
    /// until the result is dropped or passed to `finish_range_load`.
    pub fn start_range_load(&self) -> Option<Arc<Range<RowKey>>> {
        self.queued_ranges.front().filter(|range| Arc::strong_count(range) == 1).cloned()
    }

    /// `is_current` holds if no row has become evictable since the load started. Otherwise the load is repeated.
    pub fn finish_range_load(&mut self, loaded: RangeRows, is_current: bool) {
        let RangeRows { rows, range, loaded_end } = loaded;
        self.queued_ranges.pop_front();
        if !is_current {
            self.queue_range(range.start..range.end);
        } else if self.cache.insert_range(range.start..loaded_end, rows) < MAX_PAGE_SIZE.into() {
            self.queue_range(loaded_end..range.end);
        }
    }

    /// Caches `pages`, all events, seats and tickets of `partition` in the store, if the budget allows.
    pub(crate) fn insert_partition(&mut self, partition: Partition, pages: Vec<Vec<EncodedRow>>) {
        self.cache.insert_partition(partition, pages, self.max_bytes / 4 * 3);
    }

    pub(crate) fn remove_transient_rows(&mut self, evictable_height: Height) {
        self.cache.remove_transient_rows(evictable_height);
    }

    pub(crate) fn evict(&mut self, evictable_height: Height) {
        if self.cache.get_loaded_bytes() > self.max_bytes {
            self.cache.evict(evictable_height);
        }
    }
}

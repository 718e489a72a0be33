//! Reads and writes of all rows but accounts and records.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{BucketId, Height};

use crate::bucket::BucketTable;
use crate::journal::Journal;
use crate::keys::{EncodedRow, RowKey, decode_row};
use crate::row_cache::RowCache;

pub struct RowStore {
    store: SharedReader,
    cache: RowCache,
    max_bytes: usize,
}

impl RowStore {
    pub(crate) fn new(store: SharedReader, max_bytes: usize) -> Self {
        Self { store, cache: RowCache::default(), max_bytes }
    }

    /// Returns the newest value of `key` and caches it.
    pub fn load<T: BorshDeserialize>(&mut self, key: RowKey) -> Option<T> {
        self.cache.load(&*self.store, key).map(decode_row)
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
        let old_value = self.cache.write(key, value.map(Box::from), height);
        buckets.change_row_bytes(bucket, measure_row(old_value.as_deref()), measure_row(value));
        journal.undo.current.rows.push(key, old_value);
    }

    /// Returns the newest value of `key` without caching it.
    pub fn get_uncached(&self, key: RowKey) -> Option<Vec<u8>> {
        match self.cache.find(&key) {
            Some(row) => row.value.as_deref().map(<[u8]>::to_vec),
            None => self.store.get(key.as_bytes()),
        }
    }

    pub(crate) fn write_unversioned(&mut self, journal: &mut Journal, key: RowKey, value: Option<Vec<u8>>) {
        journal.write_log.append(&key, value.as_deref());
        self.cache.write(key, value.map(Vec::into_boxed_slice), journal.get_open_height());
    }

    /// Visits the newest rows in `start..end` in ascending order until `visit` returns false.
    pub fn scan(&self, start: RowKey, end: RowKey, mut visit: impl FnMut(&RowKey, &[u8]) -> bool) {
        self.cache
            .scan(&*self.store, start, end, |key, value, _| value.is_none_or(|value| visit(key, value)));
    }

    pub fn get_at<T: BorshDeserialize>(
        &mut self,
        journal: &mut Journal,
        height: Height,
        key: RowKey,
    ) -> Option<T> {
        if height < journal.get_open_height()
            && self.cache.find(&key).is_some_and(|row| row.written_height > height)
            && let Some(old_value) = journal.undo.find_row(height, &key)
        {
            return old_value.as_deref().map(decode_row);
        }
        self.load(key)
    }

    /// Like `scan`, at `height`.
    pub fn scan_at(
        &self,
        journal: &mut Journal,
        height: Height,
        start: RowKey,
        end: RowKey,
        mut visit: impl FnMut(&RowKey, &[u8]) -> bool,
    ) {
        self.cache.scan(&*self.store, start, end, |key, value, written_height| {
            let old_value = (written_height > height).then(|| journal.undo.find_row(height, key)).flatten();
            old_value.map_or(value, Option::as_deref).is_none_or(|value| visit(key, value))
        });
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

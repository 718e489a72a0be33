//! Reads and writes of all rows but accounts and records.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BucketId, Height, encode};

use super::State;
use super::keys::{RowKey, decode_row};

impl State {
    pub(super) fn change_row_bytes(&mut self, bucket: BucketId, old_bytes: usize, new_bytes: usize) {
        let row_bytes = &mut self.buckets[bucket.index()].summary.row_bytes;
        *row_bytes = (*row_bytes + new_bytes as u64).saturating_sub(old_bytes as u64);
    }

    /// Returns the newest value of `key` and caches it.
    pub fn load_row<T: BorshDeserialize>(&mut self, key: RowKey) -> Option<T> {
        self.rows.load(&*self.store, key).map(decode_row)
    }

    /// Writes a row of the active `bucket`. In this commit, `load_row` must have read it unless it is absent.
    pub fn write_row(&mut self, bucket: BucketId, key: RowKey, value: &impl BorshSerialize) {
        self.replace_row(bucket, key, Some(encode(value).as_slice().into()));
    }

    /// Deletes a row of the active `bucket` that `load_row` has read in this commit.
    pub fn delete_row(&mut self, bucket: BucketId, key: RowKey) {
        self.replace_row(bucket, key, None);
    }

    fn replace_row(&mut self, bucket: BucketId, key: RowKey, value: Option<Box<[u8]>>) {
        let measure = |value: Option<&[u8]>| value.map_or(0, |value| key.as_bytes().len() + value.len());
        let new_bytes = measure(value.as_deref());
        self.write_log.append(&key, value.as_deref());
        let old_value = self.rows.write(key, value, self.write_height);
        self.change_row_bytes(bucket, measure(old_value.as_deref()), new_bytes);
        self.undo.current.rows.push(key, old_value);
    }

    /// Returns the newest value of `key` without caching it.
    pub fn get_unversioned_row(&self, key: RowKey) -> Option<Vec<u8>> {
        match self.rows.find(&key) {
            Some(row) => row.value.as_deref().map(<[u8]>::to_vec),
            None => self.store.get(key.as_bytes()),
        }
    }

    /// Writes, or with `None` deletes, a row that no query reads at an earlier height.
    pub fn write_unversioned_row(&mut self, key: RowKey, value: Option<Vec<u8>>) {
        self.write_log.append(&key, value.as_deref());
        self.rows.write(key, value.map(Vec::into_boxed_slice), self.write_height);
    }

    /// Visits the newest rows in `start..end` in ascending order until `visit` returns false.
    pub fn scan_rows(&self, start: RowKey, end: RowKey, mut visit: impl FnMut(&RowKey, &[u8]) -> bool) {
        self.rows.scan(&*self.store, start, end, |key, value, _| value.is_none_or(|value| visit(key, value)));
    }

    pub fn get_row_at<T: BorshDeserialize>(&mut self, height: Height, key: RowKey) -> Option<T> {
        if self.rows.find(&key).is_some_and(|row| row.written_height > height)
            && let Some(old_value) = self.undo.find_row(height, &key)
        {
            return old_value.as_deref().map(decode_row);
        }
        self.load_row(key)
    }

    /// Like `scan_rows`, at `height`.
    pub fn scan_rows_at(
        &mut self,
        height: Height,
        start: RowKey,
        end: RowKey,
        mut visit: impl FnMut(&RowKey, &[u8]) -> bool,
    ) {
        self.rows.scan(&*self.store, start, end, |key, value, written_height| {
            let old_value = (written_height > height).then(|| self.undo.find_row(height, key)).flatten();
            old_value.map_or(value, Option::as_deref).is_none_or(|value| visit(key, value))
        });
    }
}

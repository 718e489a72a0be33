//! Reads and writes of request records. The caller checks the watermark.

use mojave_types::{BucketId, Height, Record, RequestKey, encode};

use super::State;
use super::keys::RowKey;
use super::values::{RecordValue, decode_record};

impl State {
    /// Returns the newest record of `key` in the active `bucket`.
    #[inline]
    pub fn get_record(&self, bucket: BucketId, key: RequestKey) -> Option<Record> {
        let state = &self.buckets[bucket.index()];
        let time_ms = key.id.timestamp_ms();
        if time_ms >= state.summary.record_end_ms {
            return None;
        }
        if let Some((_, value)) = self.records.find(state.partition, key) {
            return Some(decode_record(value));
        }
        let info = &self.cache_info[bucket.index()];
        let cached_from_ms =
            info.inherited_record_end_ms.min(info.loaded_records_from_ms.unwrap_or(u64::MAX));
        if time_ms >= cached_from_ms && !self.records.may_be_evicted(state.partition, key) {
            return None;
        }
        self.store.get(RowKey::for_record(state.partition, key).as_bytes()).as_deref().map(decode_record)
    }

    pub fn get_record_at(&mut self, height: Height, bucket: BucketId, key: RequestKey) -> Option<Record> {
        let partition = self.get_partition(bucket);
        if let Some((row, _)) = self.records.find(partition, key) {
            if row.created_height > height {
                return None;
            }
            if row.written_height > height
                && let Some(old_value) = self.undo.find_row(height, &RowKey::for_record(partition, key))
            {
                return old_value.as_deref().map(decode_record);
            }
        }
        self.get_record(bucket, key)
    }

    /// Writes the record of `key`, which `bucket` does not have yet.
    #[inline]
    pub fn insert_record(&mut self, bucket: BucketId, key: RequestKey, record: &Record) {
        let state = &mut self.buckets[bucket.index()];
        let row_key = RowKey::for_record(state.partition, key);
        let value = self.write_log.append_value(&row_key, &RecordValue(record));
        self.records.write(state.partition, key, value, self.write_height, self.write_height);
        state.summary.record_bytes[0] += (row_key.as_bytes().len() + value.len()) as u64;
        state.summary.record_end_ms = state.summary.record_end_ms.max(key.id.timestamp_ms() + 1);
    }

    pub fn replace_record(
        &mut self,
        bucket: BucketId,
        key: RequestKey,
        old_record: &Record,
        record: &Record,
    ) {
        let partition = self.get_partition(bucket);
        let row_key = RowKey::for_record(partition, key);
        self.undo.current.rows.push(row_key, Some(encode(&RecordValue(old_record)).into()));
        let value = self.write_log.append_value(&row_key, &RecordValue(record));
        self.records.write(partition, key, value, Height(0), self.write_height);
    }

    pub(super) fn install_record(&mut self, key: &RowKey, value: &[u8]) {
        self.write_log.append(key, Some(value));
        self.records.write(key.get_partition(), key.parse_request_key(), value, Height(0), self.write_height);
    }

    /// Starts the retention period `period_count` after the current one, for the size estimates.
    pub fn advance_record_periods(&mut self, period_count: u64) {
        for bucket in &mut self.buckets {
            let record_bytes = &mut bucket.summary.record_bytes;
            *record_bytes = [0, if period_count == 1 { record_bytes[0] } else { 0 }];
        }
    }
}

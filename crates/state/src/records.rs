//! Reads and writes of request records. The caller checks the watermark.

use mojave_types::storage::SharedReader;
use mojave_types::{BUCKET_COUNT, BucketId, Height, Record, Request, RequestKey, encode};

use crate::bucket::BucketTable;
use crate::config::CacheConfig;
use crate::journal::Journal;
use crate::keys::{EncodedRow, RowKey};
use crate::prefetched_records::PrefetchedRecords;
use crate::record_cache::RecordCache;
use crate::values::{RecordValue, TransferRecordValue, decode_record};

/// Which records of a bucket were put in the cache. It never affects a block.
struct Coverage {
    /// The `record_end_ms` when this process got the bucket. It wrote all records from that time on itself.
    inherited_end_ms: u64,
    /// The id time from which the records of the current copy were loaded from the store.
    loaded_from_ms: Option<u64>,
}

pub struct RecordStore {
    store: SharedReader,
    cache: RecordCache,
    pub(crate) prefetched: PrefetchedRecords,
    /// Indexed by bucket.
    coverage: Vec<Coverage>,
    /// The highest `inherited_end_ms`, which spares a new id the cache miss in `coverage`.
    max_inherited_end_ms: u64,
}

impl RecordStore {
    pub(crate) fn new(store: SharedReader, buckets: &BucketTable) -> Self {
        let coverage = (0..BUCKET_COUNT as u16).map(|index| Coverage {
            inherited_end_ms: buckets[BucketId(index)].summary.record_end_ms,
            loaded_from_ms: None,
        });
        Self {
            store,
            cache: RecordCache::default(),
            prefetched: PrefetchedRecords::default(),
            max_inherited_end_ms: coverage
                .clone()
                .map(|coverage| coverage.inherited_end_ms)
                .max()
                .unwrap_or(0),
            coverage: coverage.collect(),
        }
    }

    #[inline]
    pub fn prefetch(&self, key: RequestKey) {
        self.cache.prefetch(key);
    }

    /// Returns the newest record of `key` in the active `bucket`.
    #[inline]
    pub fn get(&self, buckets: &BucketTable, bucket: BucketId, key: RequestKey) -> Option<Record> {
        let state = &buckets[bucket];
        let time_ms = key.id.timestamp_ms();
        if time_ms >= state.summary.record_end_ms {
            return None;
        }
        if let Some((_, value)) = self.cache.find(state.partition, key) {
            return Some(decode_record(key, value));
        }
        if !self.may_be_uncached(bucket, key) {
            return None;
        }
        let value = self.prefetched.get_or_read(RowKey::for_record(state.partition, key), &*self.store);
        value.as_deref().map(|value| decode_record(key, value))
    }

    /// Returns false only if the cache has the record of `key`, should it exist.
    #[inline]
    fn may_be_uncached(&self, bucket: BucketId, key: RequestKey) -> bool {
        let time_ms = key.id.timestamp_ms();
        let is_inherited = time_ms < self.max_inherited_end_ms && {
            let coverage = &self.coverage[bucket.index()];
            time_ms < coverage.inherited_end_ms.min(coverage.loaded_from_ms.unwrap_or(u64::MAX))
        };
        is_inherited || self.cache.may_be_evicted(key)
    }

    /// Returns the row that [`Self::get`] would read from the store, if any.
    #[inline]
    pub(crate) fn find_needed_read(
        &self,
        buckets: &BucketTable,
        bucket: BucketId,
        key: RequestKey,
    ) -> Option<RowKey> {
        let partition = self.may_be_uncached(bucket, key).then(|| buckets[bucket].partition)?;
        self.cache.find(partition, key).is_none().then(|| RowKey::for_record(partition, key))
    }

    pub fn get_at(
        &self,
        buckets: &BucketTable,
        journal: &mut Journal,
        height: Height,
        bucket: BucketId,
        key: RequestKey,
    ) -> Option<Record> {
        let partition = buckets[bucket].partition;
        if let Some((row, _)) = self.cache.find(partition, key) {
            if row.created_height > height {
                return None;
            }
            if row.written_height > height
                && let Some(old_value) = journal.undo.find_row(height, &RowKey::for_record(partition, key))
            {
                return old_value.as_deref().map(|value| decode_record(key, value));
            }
        }
        self.get(buckets, bucket, key)
    }

    /// Writes the record of `key`, which `bucket` does not have yet. `request` is that of its digest, if the row may be
    /// compact.
    #[inline]
    pub fn insert(
        &mut self,
        buckets: &mut BucketTable,
        journal: &mut Journal,
        bucket: BucketId,
        key: RequestKey,
        record: &Record,
        request: Option<&Request>,
    ) {
        let (partition, height) = (buckets[bucket].partition, journal.get_open_height());
        let row_key = RowKey::for_record(partition, key);
        let value = match request.and_then(|request| TransferRecordValue::new(record, request)) {
            Some(value) => journal.write_log.append_value(&row_key, &value),
            None => journal.write_log.append_value(&row_key, &RecordValue(record)),
        };
        self.cache.write(partition, key, value, height, height);
        let summary = buckets.get_summary_mut(bucket);
        summary.record_bytes[0] += (row_key.as_bytes().len() + value.len()) as u64;
        summary.record_end_ms = summary.record_end_ms.max(key.id.timestamp_ms() + 1);
    }

    pub fn replace(
        &mut self,
        buckets: &BucketTable,
        journal: &mut Journal,
        bucket: BucketId,
        key: RequestKey,
        old_record: &Record,
        record: &Record,
    ) {
        let (partition, height) = (buckets[bucket].partition, journal.get_open_height());
        let row_key = RowKey::for_record(partition, key);
        journal.undo.current.rows.push(row_key, Some(encode(&RecordValue(old_record)).into()));
        let value = journal.write_log.append_value(&row_key, &RecordValue(record));
        self.cache.write(partition, key, value, Height(0), height);
    }

    /// Writes a record from a move's delta.
    pub(crate) fn install(&mut self, journal: &mut Journal, key: &RowKey, value: &[u8]) {
        journal.write_log.append(key, Some(value));
        self.cache.write(
            key.get_partition(),
            key.parse_request_key(),
            value,
            Height(0),
            journal.get_open_height(),
        );
    }

    /// Caches `pages`, the stored records of `bucket` from `from_ms` on, unless that passes `max_bytes`.
    pub(crate) fn insert_bucket(
        &mut self,
        bucket: BucketId,
        pages: &[Vec<EncodedRow>],
        from_ms: u64,
        max_bytes: usize,
    ) {
        if self.cache.insert_stored(pages.iter().flatten(), max_bytes) {
            self.coverage[bucket.index()].loaded_from_ms = Some(from_ms);
        }
    }

    pub(crate) fn inherit_bucket(&mut self, bucket: BucketId, record_end_ms: u64) {
        self.coverage[bucket.index()].inherited_end_ms = record_end_ms;
        self.max_inherited_end_ms = self.max_inherited_end_ms.max(record_end_ms);
    }

    pub(crate) fn discard_bucket(&mut self, bucket: BucketId) {
        self.coverage[bucket.index()].loaded_from_ms = None;
    }

    pub(crate) fn evict(&mut self, evictable_height: Height, ledger_time_ms: u64, config: &CacheConfig) {
        self.cache.evict(evictable_height, ledger_time_ms, config.record_age_ms, config.record_bytes);
    }
}

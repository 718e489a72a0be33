//! The rows of old records that a job has read for the next commit, and the absence of such rows.
//!
//! Anyone can have an old request ordered again. Without this, execution would wait for the disk once for each.

use std::sync::Arc;

use mojave_types::storage::StateReader;
use mojave_types::volume::RecordWitness;
use mojave_types::{BucketId, RequestKey};

use crate::frozen_records::FrozenRecord;
use crate::keys::RowKey;
use crate::state::State;

/// They equal the store until the next commit ends: none was cached, so no flush writes one before that.
#[derive(Clone, Default)]
pub struct PrefetchedRecords(Arc<[(RowKey, Option<Vec<u8>>)]>);

impl PrefetchedRecords {
    /// Reads `keys` from `store`. It blocks.
    pub fn read(store: &dyn StateReader, mut keys: Vec<RowKey>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        Self(keys.into_iter().map(|key| (key, store.get(key.as_bytes()))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the row at `key`, from `store` unless it was prefetched.
    pub(crate) fn get_or_read(&self, key: RowKey, store: &dyn StateReader) -> Option<Vec<u8>> {
        match self.0.binary_search_by_key(&key, |row| row.0) {
            Ok(index) => self.0[index].1.clone(),
            Err(_) => store.get(key.as_bytes()),
        }
    }
}

impl State {
    /// Adds to `keys` the rows that a look-up of the record of `key` would read from the store.
    #[inline]
    pub fn list_record_reads(&self, bucket: BucketId, key: RequestKey, keys: &mut Vec<RowKey>) {
        if !self.buckets.is_active(bucket) {
            return;
        }
        let frozen = FrozenRecord::find(self, bucket, key);
        keys.extend(frozen.as_ref().map(|frozen| frozen.late_key).filter(|key| !self.rows.is_cached(key)));
        if frozen.is_none_or(|frozen| !frozen.is_sealed) {
            keys.extend(self.records.find_needed_read(&self.buckets, bucket, key));
        }
    }

    /// Returns the row that verifying `witness` would read from the store, if any.
    pub fn find_witness_read(&self, witness: &RecordWitness) -> Option<RowKey> {
        let RecordWitness { bucket, key, .. } = *witness;
        let frozen = self.buckets.is_active(bucket).then(|| FrozenRecord::find(self, bucket, key))??;
        frozen.get_range_key(witness).filter(|key| frozen.is_sealed && !self.rows.is_cached(key))
    }

    /// No row may have been written since `records` were listed. Replace them with none after the next commit.
    pub fn set_prefetched_records(&mut self, records: PrefetchedRecords) {
        (self.rows.prefetched, self.records.prefetched) = (records.clone(), records);
    }
}

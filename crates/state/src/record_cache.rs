//! Cached request records, grouped by the time in their id.
//!
//! New ids fall into the newest few slices, whose indexes stay in the CPU cache. Slices leave memory oldest first,
//! so every record that this process wrote after one point in time is here, and a new id needs no disk read.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use mojave_types::storage::Partition;
use mojave_types::{Height, RequestKey};

use crate::evicted_records::EvictedRecords;
use crate::keys::RowKey;
use crate::row_index::RowIndex;

const SLICE_MS: u64 = 128;
/// Clients are expected to send ids younger than this, so evicting them makes new requests read the disk.
const MIN_AGE_MS: u64 = 2000;
/// The filters of evicted records may take the budget of the cache divided by this, in addition to it.
const FILTER_BUDGET_DIVISOR: usize = 8;

#[derive(Clone, Copy)]
pub struct RecordRow {
    key: RequestKey,
    partition: Partition,
    value_offset: u32,
    value_length: u32,
    /// The first height at which the record exists, or 0 if it is older than every readable version.
    pub created_height: Height,
    pub written_height: Height,
}

#[derive(Default)]
struct Slice {
    index: RowIndex,
    rows: Vec<RecordRow>,
    /// Encoded records. A rewritten record leaves its old value behind.
    values: Vec<u8>,
    written_height: Height,
}

/// Few keys are in several partitions. Without the partition, a prefetch need not wait for the bucket.
#[inline]
fn hash_key(hasher: &RandomState, key: RequestKey) -> u64 {
    hasher.hash_one((u128::from_le_bytes(key.id.0), u128::from_le_bytes(key.account.0)))
}

impl Slice {
    /// Returns an empty slice with room for a little more than the contents of `model`.
    fn with_capacity_of(model: &Self) -> Self {
        let row_count = model.rows.len() / 8 * 9;
        Self {
            // Most look-ups are for new ids, and probe to the next empty slot.
            index: RowIndex::build(2 * row_count, std::iter::empty()),
            rows: Vec::with_capacity(row_count),
            values: Vec::with_capacity(model.values.len() / 8 * 9),
            written_height: Height(0),
        }
    }

    fn get_size_bytes(&self) -> usize {
        let row_bytes = self.rows.capacity() * size_of::<RecordRow>();
        size_of::<Self>() + self.index.get_size_bytes() + row_bytes + self.values.capacity()
    }

    fn get_value(&self, row: &RecordRow) -> &[u8] {
        &self.values[row.value_offset as usize..][..row.value_length as usize]
    }

    #[inline]
    fn find(&self, hash: u64, partition: Partition, key: RequestKey) -> Option<usize> {
        self.index.find(hash, |index| self.rows[index].key == key && self.rows[index].partition == partition)
    }

    /// Inserts `row` with `value`. An existing row keeps its `created_height`.
    #[inline]
    fn write(&mut self, hasher: &RandomState, mut row: RecordRow, value: &[u8]) {
        row.value_offset = u32::try_from(self.values.len()).expect("snapshots bound the size of a slice");
        row.value_length = value.len() as u32;
        self.values.extend_from_slice(value);
        self.written_height = self.written_height.max(row.written_height);
        let hash = hash_key(hasher, row.key);
        if let Some(index) = self.find(hash, row.partition, row.key) {
            self.rows[index] = RecordRow { created_height: self.rows[index].created_height, ..row };
            return;
        }
        if self.rows.len() == self.index.get_capacity() {
            self.grow_index(hasher);
        }
        self.index.insert(hash, self.rows.len());
        self.rows.push(row);
    }

    #[cold]
    fn grow_index(&mut self, hasher: &RandomState) {
        let hashes = self.rows.iter().map(|row| hash_key(hasher, row.key));
        self.index = RowIndex::build(self.rows.len() * 4 + 3, hashes);
    }

    /// Returns a slice with the rows written above `height`.
    fn copy_newer_rows(&self, hasher: &RandomState, height: Height) -> Self {
        let mut copy = Self::default();
        if self.written_height > height {
            for row in self.rows.iter().filter(|row| row.written_height > height) {
                copy.write(hasher, *row, self.get_value(row));
            }
        }
        copy
    }
}

#[derive(Default)]
pub struct RecordCache {
    /// Indexed by the id's time divided by `SLICE_MS`.
    slices: HashMap<u64, Slice>,
    hasher: RandomState,
    /// No record with this id time or a later one was evicted.
    complete_from_ms: u64,
    evicted: EvictedRecords,
    /// The size of the rows from `insert_stored` since the last eviction.
    loaded_bytes: usize,
}

impl RecordCache {
    /// Starts loading into the CPU cache the index entry of `key`.
    #[inline]
    pub fn prefetch(&self, key: RequestKey) {
        if let Some(slice) = self.slices.get(&(key.id.timestamp_ms() / SLICE_MS)) {
            slice.index.prefetch(hash_key(&self.hasher, key));
        }
    }

    #[inline]
    pub fn find(&self, partition: Partition, key: RequestKey) -> Option<(&RecordRow, &[u8])> {
        let slice = self.slices.get(&(key.id.timestamp_ms() / SLICE_MS))?;
        let row = &slice.rows[slice.find(hash_key(&self.hasher, key), partition, key)?];
        Some((row, slice.get_value(row)))
    }

    #[inline]
    pub fn write(
        &mut self,
        partition: Partition,
        key: RequestKey,
        value: &[u8],
        created_height: Height,
        written_height: Height,
    ) {
        let row =
            RecordRow { key, partition, value_offset: 0, value_length: 0, created_height, written_height };
        let slice_index = key.id.timestamp_ms() / SLICE_MS;
        if let Some(slice) = self.slices.get_mut(&slice_index) {
            return slice.write(&self.hasher, row, value);
        }
        // The two slices before this one may still be filling.
        let model = self.slices.get(&slice_index.wrapping_sub(3));
        let mut slice = model.map_or_else(Slice::default, Slice::with_capacity_of);
        slice.write(&self.hasher, row, value);
        self.slices.insert(slice_index, slice);
    }

    /// Adds the `rows` from the store that are not cached. Returns false, and adds none, once the stored rows added
    /// since the last eviction would pass `max_bytes`.
    pub fn insert_stored<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a (RowKey, Box<[u8]>)> + Clone,
        max_bytes: usize,
    ) -> bool {
        let size_bytes: usize = rows.clone().map(|(_, value)| size_of::<RecordRow>() + value.len()).sum();
        if self.loaded_bytes + size_bytes > max_bytes {
            return false;
        }
        self.loaded_bytes += size_bytes;
        for (row_key, value) in rows {
            let (partition, key) = (row_key.get_partition(), row_key.parse_request_key());
            if self.find(partition, key).is_none() {
                self.write(partition, key, value, Height(0), Height(0));
            }
        }
        true
    }

    /// Returns false only if the record of `key` was never evicted.
    #[inline]
    pub fn may_be_evicted(&self, key: RequestKey) -> bool {
        let time_ms = key.id.timestamp_ms();
        time_ms < self.complete_from_ms
            && self.evicted.may_contain((time_ms / SLICE_MS + 1) * SLICE_MS, hash_key(&self.hasher, key))
    }

    /// Removes rows written at or below `evictable_height`, oldest id first, while their age is above `max_age_ms`
    /// or the size is above `max_bytes`. Young and future ids stay unless the size is twice the budget.
    pub fn evict(
        &mut self,
        evictable_height: Height,
        ledger_time_ms: u64,
        max_age_ms: u64,
        max_bytes: usize,
    ) {
        self.loaded_bytes = 0;
        let mut size_bytes: usize = self.slices.values().map(Slice::get_size_bytes).sum();
        let mut slices: Vec<_> = self.slices.iter_mut().collect();
        slices.sort_unstable_by_key(|(slice_index, _)| **slice_index);
        for (slice_index, slice) in slices {
            let end_ms = (slice_index + 1) * SLICE_MS;
            let age_ms = ledger_time_ms.saturating_sub(end_ms);
            let limit_bytes = if age_ms > MIN_AGE_MS { max_bytes } else { max_bytes.saturating_mul(2) };
            if age_ms <= max_age_ms && size_bytes <= limit_bytes {
                break;
            }
            if slice.rows.iter().any(|row| row.written_height <= evictable_height) {
                let remainder = slice.copy_newer_rows(&self.hasher, evictable_height);
                size_bytes = size_bytes - slice.get_size_bytes() + remainder.get_size_bytes();
                self.complete_from_ms = self.complete_from_ms.max(end_ms);
                let hashes = slice.rows.iter().map(|row| hash_key(&self.hasher, row.key));
                self.evicted.insert(end_ms, hashes);
                *slice = remainder;
            }
        }
        self.slices.retain(|_, slice| !slice.rows.is_empty());
        self.evicted.trim(ledger_time_ms, max_bytes / FILTER_BUDGET_DIVISOR);
    }
}

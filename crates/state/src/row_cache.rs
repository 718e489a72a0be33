//! An ordered overlay on the store for everything but accounts and records.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use mojave_types::Height;
use mojave_types::storage::{Partition, StateReader};

use crate::keys::{EncodedRow, RowKey};

/// The memory of one row besides its value.
const ROW_OVERHEAD_BYTES: usize = 128;

pub struct CachedRow {
    /// `None` if the row is absent.
    pub value: Option<Box<[u8]>>,
    /// 0 for a row from the store.
    pub written_height: Height,
}

#[derive(Default)]
pub struct RowCache {
    rows: BTreeMap<RowKey, CachedRow>,
    /// The size of the cached rows that the store has too, as of the last eviction, plus those loaded since.
    loaded_bytes: usize,
    /// The partitions whose events, seats and tickets are all cached.
    complete_partitions: BTreeSet<Partition>,
}

fn measure_row(value: Option<&[u8]>) -> usize {
    ROW_OVERHEAD_BYTES + value.map_or(0, <[u8]>::len)
}

impl RowCache {
    pub fn find(&self, key: &RowKey) -> Option<&CachedRow> {
        self.rows.get(key)
    }

    /// Returns the event, seat or ticket row `key`, and caches it if it comes from `store`.
    pub fn load(&mut self, store: &dyn StateReader, key: RowKey) -> Option<&[u8]> {
        let row = match self.rows.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(_) if self.complete_partitions.contains(&key.get_partition()) => return None,
            Entry::Vacant(entry) => {
                let value = store.get(key.as_bytes()).map(Vec::into_boxed_slice);
                self.loaded_bytes += measure_row(value.as_deref());
                entry.insert(CachedRow { value, written_height: Height(0) })
            }
        };
        row.value.as_deref()
    }

    /// Caches `rows`, all events, seats and tickets of `partition` in the store, unless that passes `max_bytes`.
    pub fn insert_partition(&mut self, partition: Partition, pages: Vec<Vec<EncodedRow>>, max_bytes: usize) {
        let size_bytes: usize = pages.iter().flatten().map(|(_, value)| measure_row(Some(value))).sum();
        if self.loaded_bytes + size_bytes <= max_bytes {
            self.loaded_bytes += size_bytes;
            for (key, value) in pages.into_iter().flatten() {
                self.rows.entry(key).or_insert(CachedRow { value: Some(value), written_height: Height(0) });
            }
            self.complete_partitions.insert(partition);
        }
    }

    /// Returns the previous value if it was cached.
    pub fn write(
        &mut self,
        key: RowKey,
        value: Option<Box<[u8]>>,
        written_height: Height,
    ) -> Option<Box<[u8]>> {
        self.rows.insert(key, CachedRow { value, written_height })?.value
    }

    /// Visits the keys in `start..end` in ascending order until `visit` returns false. It passes the value, and the
    /// height of the last write or 0. A value is `None` if the row was deleted recently.
    pub fn scan(
        &self,
        store: &dyn StateReader,
        start: RowKey,
        end: RowKey,
        mut visit: impl FnMut(&RowKey, Option<&[u8]>, Height) -> bool,
    ) {
        let mut cached_rows = self.rows.range(start..end).peekable();
        let mut is_running = true;
        store.scan(start.as_bytes(), end.as_bytes(), &mut |stored_key, stored_value| {
            let stored_key = RowKey::from_bytes(stored_key);
            while let Some((key, row)) = cached_rows.next_if(|(key, _)| **key <= stored_key) {
                is_running = visit(key, row.value.as_deref(), row.written_height);
                if !is_running || *key == stored_key {
                    return is_running;
                }
            }
            is_running = visit(&stored_key, Some(stored_value), Height(0));
            is_running
        });
        while is_running && let Some((key, row)) = cached_rows.next() {
            is_running = visit(key, row.value.as_deref(), row.written_height);
        }
    }

    pub fn get_loaded_bytes(&self) -> usize {
        self.loaded_bytes
    }

    /// Removes the rows written at or below `evictable_height` that are absent or belong to no bucket.
    pub fn remove_transient_rows(&mut self, evictable_height: Height) {
        self.loaded_bytes = 0;
        self.rows.retain(|key, row| {
            if row.written_height > evictable_height {
                return true;
            }
            let is_kept = row.value.is_some() && key.is_ticketing_row();
            self.loaded_bytes += if is_kept { measure_row(row.value.as_deref()) } else { 0 };
            is_kept
        });
    }

    /// Removes all rows written at or below `evictable_height`.
    pub fn evict(&mut self, evictable_height: Height) {
        // Rebuilding from sorted input is linear, unlike removing rows one by one.
        let rows = std::mem::take(&mut self.rows).into_iter();
        self.rows = rows.filter(|(_, row)| row.written_height > evictable_height).collect();
        self.loaded_bytes = 0;
        self.complete_partitions.clear();
    }
}

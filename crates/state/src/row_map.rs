//! An ordered map of rows with one tree per table of a partition. A node of a tree spans nine cache lines, so the few
//! rows of an event are much cheaper to find when they do not share a tree with all tickets of the shard.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use crate::keys::RowKey;

pub struct RowMap<V> {
    /// Indexed by `RowKey::get_table_prefix`.
    tables: BTreeMap<u64, BTreeMap<RowKey, V>>,
}

impl<V> Default for RowMap<V> {
    fn default() -> Self {
        Self { tables: BTreeMap::new() }
    }
}

impl<V> RowMap<V> {
    pub fn get(&self, key: &RowKey) -> Option<&V> {
        self.tables.get(&key.get_table_prefix())?.get(key)
    }

    pub fn contains_key(&self, key: &RowKey) -> bool {
        self.get(key).is_some()
    }

    pub fn entry(&mut self, key: RowKey) -> Entry<'_, RowKey, V> {
        self.tables.entry(key.get_table_prefix()).or_default().entry(key)
    }

    pub fn insert(&mut self, key: RowKey, value: V) -> Option<V> {
        self.tables.entry(key.get_table_prefix()).or_default().insert(key, value)
    }

    pub fn remove(&mut self, key: &RowKey) -> Option<V> {
        self.tables.get_mut(&key.get_table_prefix())?.remove(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&RowKey, &V)> {
        self.tables.values().flatten()
    }

    /// Iterates over `range` in ascending order.
    pub fn range(&self, range: Range<RowKey>) -> impl Iterator<Item = (&RowKey, &V)> {
        let tables = self.tables.range(range.start.get_table_prefix()..=range.end.get_table_prefix());
        tables.flat_map(move |(_, rows)| rows.range(range.clone()))
    }

    /// Removes the rows for which `is_kept` is false, from the tables whose first key `is_selected` accepts.
    pub fn retain(&mut self, is_selected: impl Fn(&RowKey) -> bool, is_kept: impl Fn(&V) -> bool) {
        self.tables.retain(|_, rows| {
            if rows.keys().next().is_some_and(&is_selected) {
                // Rebuilding from sorted input is linear, unlike removing rows one by one.
                *rows = std::mem::take(rows).into_iter().filter(|(_, value)| is_kept(value)).collect();
            }
            !rows.is_empty()
        });
    }
}

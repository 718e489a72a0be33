//! A map of rows in which the tables that no scan reads are hashed. Each other table of a partition has its own tree. A
//! node of a tree spans nine cache lines, so the few rows of an event must not share one with all tickets of the shard.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::hashed_rows::HashedRows;
use crate::keys::RowKey;

pub struct RowMap<V> {
    /// Those for which `RowKey::is_unordered` holds. All of them are ticketing rows.
    unordered_rows: HashedRows<V>,
    /// Indexed by `RowKey::get_table_prefix`.
    tables: BTreeMap<u64, BTreeMap<RowKey, V>>,
}

impl<V> Default for RowMap<V> {
    fn default() -> Self {
        Self { unordered_rows: HashedRows::default(), tables: BTreeMap::new() }
    }
}

impl<V> RowMap<V> {
    #[inline]
    pub fn get(&self, key: &RowKey) -> Option<&V> {
        if key.is_unordered() {
            return self.unordered_rows.get(key);
        }
        self.tables.get(&key.get_table_prefix())?.get(key)
    }

    /// Returns the value of `key`, which `create_value` supplies if there is none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: &RowKey, create_value: impl FnOnce() -> V) -> &mut V {
        if key.is_unordered() {
            return self.unordered_rows.get_or_insert_with(key, create_value);
        }
        self.tables.entry(key.get_table_prefix()).or_default().entry(*key).or_insert_with(create_value)
    }

    pub fn remove(&mut self, key: &RowKey) -> Option<V> {
        if key.is_unordered() {
            return self.unordered_rows.remove(key);
        }
        self.tables.get_mut(&key.get_table_prefix())?.remove(key)
    }

    /// Iterates in an arbitrary order.
    pub fn iter(&self) -> impl Iterator<Item = (&RowKey, &V)> {
        self.tables.values().flatten().chain(self.unordered_rows.iter())
    }

    /// Iterates over `range` in ascending order. It must not overlap an unordered table.
    pub fn range(&self, range: Range<RowKey>) -> impl Iterator<Item = (&RowKey, &V)> {
        assert!(!RowKey::overlaps_unordered_table(&range), "no scan reads an unordered table");
        let tables = self.tables.range(range.start.get_table_prefix()..=range.end.get_table_prefix());
        tables.flat_map(move |(_, rows)| rows.range(range.clone()))
    }

    /// Removes the rows for which `is_kept` is false. It visits the ticketing rows only if `includes_ticketing_rows`.
    pub fn retain(&mut self, includes_ticketing_rows: bool, is_kept: impl Fn(&V) -> bool) {
        if includes_ticketing_rows {
            self.unordered_rows.retain(&is_kept);
        }
        self.tables.retain(|_, rows| {
            if rows.keys().next().is_some_and(|key| includes_ticketing_rows || !key.is_ticketing_row()) {
                // Rebuilding from sorted input is linear, unlike removing rows one by one.
                *rows = std::mem::take(rows).into_iter().filter(|(_, value)| is_kept(value)).collect();
            }
            !rows.is_empty()
        });
    }
}

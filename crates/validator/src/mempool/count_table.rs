//! Counts by key, which take no memory at 0.

use std::hash::Hash;

use hashbrown::HashMap;

pub(super) struct CountTable<K>(HashMap<K, u32>);

impl<K> Default for CountTable<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Eq + Hash> CountTable<K> {
    pub fn get_count(&self, key: &K) -> usize {
        self.0.get(key).map_or(0, |count| *count as usize)
    }

    pub fn increment(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    pub fn decrement(&mut self, key: K) {
        self.0.entry(key).and_replace_entry_with(|_, count| Some(count - 1).filter(|count| *count > 0));
    }
}

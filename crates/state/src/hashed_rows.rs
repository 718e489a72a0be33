//! An unordered map of rows. It is divided into stripes, so that one growth rehashes only a small part of it.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::keys::RowKey;

const STRIPE_COUNT: usize = 64;

pub struct HashedRows<V> {
    stripes: Box<[HashTable<(RowKey, V)>; STRIPE_COUNT]>,
    /// It has a random seed, because clients choose parts of the keys.
    hasher: RandomState,
}

impl<V> Default for HashedRows<V> {
    fn default() -> Self {
        Self { stripes: Box::new(std::array::from_fn(|_| HashTable::new())), hasher: RandomState::default() }
    }
}

impl<V> HashedRows<V> {
    /// Returns the index of the stripe of `key`, and its hash. A table uses neither of the bits that select it.
    #[inline]
    fn locate_key(&self, key: &RowKey) -> (usize, u64) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % STRIPE_COUNT, hash)
    }

    #[inline]
    pub fn get(&self, key: &RowKey) -> Option<&V> {
        let (index, hash) = self.locate_key(key);
        self.stripes[index].find(hash, |(other, _)| other == key).map(|(_, value)| value)
    }

    /// Returns the value of `key`, which `create_value` supplies if there is none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: &RowKey, create_value: impl FnOnce() -> V) -> &mut V {
        let (index, hash) = self.locate_key(key);
        let entry = self.stripes[index].entry(
            hash,
            |(other, _)| other == key,
            |(other, _)| self.hasher.hash_one(other),
        );
        match entry {
            Entry::Occupied(entry) => &mut entry.into_mut().1,
            Entry::Vacant(entry) => &mut entry.insert((*key, create_value())).into_mut().1,
        }
    }

    #[inline]
    pub fn remove(&mut self, key: &RowKey) -> Option<V> {
        let (index, hash) = self.locate_key(key);
        let entry = self.stripes[index].find_entry(hash, |(other, _)| other == key).ok()?;
        Some(entry.remove().0.1)
    }

    /// Iterates in an arbitrary order, on which no result may depend.
    pub fn iter(&self) -> impl Iterator<Item = (&RowKey, &V)> {
        self.stripes.iter().flatten().map(|(key, value)| (key, value))
    }

    /// Removes the rows for which `is_kept` is false, and frees the memory of a stripe that is left nearly empty.
    pub fn retain(&mut self, is_kept: impl Fn(&V) -> bool) {
        for stripe in self.stripes.iter_mut() {
            stripe.retain(|(_, value)| is_kept(value));
            stripe.shrink_to(2 * stripe.len(), |(key, _)| self.hasher.hash_one(key));
        }
    }
}

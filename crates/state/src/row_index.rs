//! A hash index over the rows of an array, with linear probing and without deletion.
//!
//! A slot has the row's number and the unused bits of its hash in 4 bytes, so a look-up reads one cache line, whose
//! address is known in advance. `hashbrown` reads two, and cannot prefetch them.

use crate::cpu_cache::prefetch_value;

const EMPTY: u32 = 0;

#[derive(Default)]
pub struct RowIndex {
    slots: Box<[u32]>,
    /// The bits of a slot that hold its row number plus 1.
    number_mask: u32,
    /// It is below the number of slots, unless there are none.
    capacity: u32,
}

impl RowIndex {
    /// Returns an index with room for `capacity` rows, of which the first have `hashes`.
    pub fn build(capacity: usize, hashes: impl Iterator<Item = u64>) -> Self {
        if capacity == 0 {
            return Self::default();
        }
        let mut index = Self {
            slots: vec![EMPTY; capacity + capacity / 2 + 1].into(),
            number_mask: u32::MAX >> (capacity as u32).leading_zeros(),
            capacity: capacity.try_into().expect("the cache budgets bound the number of rows"),
        };
        hashes.enumerate().for_each(|(row_number, hash)| index.insert(hash, row_number));
        index
    }

    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.capacity as usize
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    #[inline]
    fn get_first_position(&self, hash: u64) -> usize {
        ((hash >> 32).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_position(&self, position: usize) -> usize {
        if position + 1 == self.slots.len() { 0 } else { position + 1 }
    }

    /// Starts loading what `find` reads for `hash`.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.slots.get(self.get_first_position(hash)).into_iter().for_each(prefetch_value);
    }

    /// Returns the first row number for which `is_match` holds. It tries few rows that have another hash.
    #[inline]
    pub fn find(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let mut position = self.get_first_position(hash);
        loop {
            let slot = *self.slots.get(position).filter(|slot| **slot != EMPTY)?;
            let row_number = (slot & self.number_mask) as usize - 1;
            if (slot ^ hash as u32) & !self.number_mask == 0 && is_match(row_number) {
                return Some(row_number);
            }
            position = self.get_next_position(position);
        }
    }

    /// Adds a row. `row_number` must be new and below the capacity.
    #[inline]
    pub fn insert(&mut self, hash: u64, row_number: usize) {
        assert!(
            row_number < self.get_capacity(),
            "row {row_number} exceeds the capacity of {}",
            self.capacity
        );
        let mut position = self.get_first_position(hash);
        while self.slots[position] != EMPTY {
            position = self.get_next_position(position);
        }
        self.slots[position] = hash as u32 & !self.number_mask | (row_number as u32 + 1);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn full_index_finds_exactly_its_rows_even_if_hashes_collide() {
        let mut rng = StdRng::seed_from_u64(1);
        for capacity in 0..300 {
            let draw_hash = |_| [0, u64::MAX, rng.random()][rng.random_range(0..3)];
            let hashes: Vec<u64> = (0..capacity + 20).map(draw_hash).collect();
            let index = RowIndex::build(capacity, hashes.iter().copied().take(capacity));
            for (row_number, hash) in hashes.iter().enumerate() {
                let expected = (row_number < capacity).then_some(row_number);
                assert_eq!(index.find(*hash, |candidate| candidate == row_number), expected);
            }
        }
    }
}

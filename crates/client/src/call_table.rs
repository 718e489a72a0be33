//! An ordered map from call ids to values. Ids are consecutive, so neighbors share a page, and the index of the pages is
//! small enough to stay in the CPU cache.

use std::collections::BTreeMap;

use crate::CallId;

/// A page is freed with its last value, so one slow call keeps at most this many slots allocated.
const PAGE_SIZE: usize = 32;

struct Page<T> {
    value_count: usize,
    slots: Box<[Option<T>; PAGE_SIZE]>,
}

pub struct CallTable<T> {
    /// No page is empty.
    pages: BTreeMap<u64, Page<T>>,
    value_count: usize,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), value_count: 0 }
    }
}

/// Returns the page number and the slot index.
fn locate_call(call: CallId) -> (u64, usize) {
    (call.0 / PAGE_SIZE as u64, (call.0 % PAGE_SIZE as u64) as usize)
}

impl<T> CallTable<T> {
    pub fn len(&self) -> usize {
        self.value_count
    }

    pub fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    /// Replaces any earlier value of `call`.
    pub fn insert(&mut self, call: CallId, value: T) {
        let (number, index) = locate_call(call);
        let create_page = || Page { value_count: 0, slots: Box::new([const { None }; PAGE_SIZE]) };
        let page = self.pages.entry(number).or_insert_with(create_page);
        if page.slots[index].replace(value).is_none() {
            page.value_count += 1;
            self.value_count += 1;
        }
    }

    pub fn get(&self, call: CallId) -> Option<&T> {
        let (number, index) = locate_call(call);
        self.pages.get(&number)?.slots[index].as_ref()
    }

    pub fn get_mut(&mut self, call: CallId) -> Option<&mut T> {
        let (number, index) = locate_call(call);
        self.pages.get_mut(&number)?.slots[index].as_mut()
    }

    pub fn remove(&mut self, call: CallId) -> Option<T> {
        let (number, index) = locate_call(call);
        let page = self.pages.get_mut(&number)?;
        let value = page.slots[index].take()?;
        page.value_count -= 1;
        self.value_count -= 1;
        if page.value_count == 0 {
            self.pages.remove(&number);
        }
        Some(value)
    }

    /// Returns the value with the lowest id.
    pub fn get_first(&self) -> Option<&T> {
        self.pages.values().next()?.slots.iter().flatten().next()
    }

    /// Iterates in ascending order of id.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.pages.values_mut().flat_map(|page| page.slots.iter_mut().flatten())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn table_behaves_as_an_ordered_map_and_frees_its_pages() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (CallTable::default(), BTreeMap::new());
        for step in 0..5000_u64 {
            // The ids wrap around, so that they include the highest ones.
            let call = CallId(rng.random_range(0..200_u64).wrapping_sub(40));
            if rng.random_bool(if step / 1000 % 2 == 0 { 0.7 } else { 0.02 }) {
                table.insert(call, step);
                expected.insert(call, step);
            } else {
                assert_eq!(table.remove(call), expected.remove(&call));
            }
            assert_eq!((table.get(call), table.len()), (expected.get(&call), expected.len()));
            assert_eq!(table.get_first(), expected.values().next());
            assert!(table.values_mut().eq(expected.values_mut()));
        }
        expected.into_keys().for_each(|call| assert!(table.remove(call).is_some()));
        assert!(table.is_empty() && table.pages.is_empty());
    }
}

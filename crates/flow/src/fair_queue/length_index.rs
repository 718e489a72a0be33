//! Finds the longest of several queues, within a factor of two, in constant time.

use super::NodeIndex;

#[derive(Default)]
pub(super) struct LengthIndex {
    /// Bin `i` has the queues with a length in `2^i..2^(i+1)`. An empty queue is in none.
    bins: Vec<Vec<NodeIndex>>,
}

impl LengthIndex {
    pub fn is_same_bin(first_length: usize, second_length: usize) -> bool {
        first_length.checked_ilog2() == second_length.checked_ilog2()
    }

    /// Returns the position that [`Self::remove`] needs.
    pub fn insert(&mut self, length: usize, queue: NodeIndex) -> usize {
        let Some(bin) = length.checked_ilog2().map(|bin| bin as usize) else { return 0 };
        if self.bins.len() <= bin {
            self.bins.resize_with(bin + 1, Vec::new);
        }
        self.bins[bin].push(queue);
        self.bins[bin].len() - 1
    }

    /// Returns the queue that has moved to `position`, if one has.
    pub fn remove(&mut self, length: usize, position: usize) -> Option<NodeIndex> {
        let bin = &mut self.bins[length.checked_ilog2()? as usize];
        bin.swap_remove(position);
        bin.get(position).copied()
    }

    pub fn get_longest(&self) -> Option<NodeIndex> {
        self.bins.iter().rev().find_map(|bin| bin.last().copied())
    }
}

//! Splitting a write into fragments with XOR parity, and reassembling it.
//!
//! With m parity fragments, data fragment i belongs to group i modulo m, so each group can lose one fragment, and a
//! burst of m losses is repaired.

use std::borrow::Cow;
use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

/// With its parity, a write has at most 128 packets of the smallest size.
pub(super) const MAX_WRITE_BYTES: usize = 116_000;
/// At 0.5% loss, a full group fails once in 1,100 times.
const MAX_GROUP_SIZE: usize = 8;
/// The bits of `Assembly::received_bits`.
const MAX_PACKET_COUNT: usize = 128;
/// The newest writes of one path that may still receive fragments.
const MAX_ASSEMBLIES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Layout {
    pub write_bytes: u32,
    data_count: u8,
    parity_count: u8,
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

impl Layout {
    pub fn plan(write_bytes: usize, max_fragment_bytes: usize, has_parity: bool) -> Self {
        let data_count = write_bytes.div_ceil(max_fragment_bytes).max(1);
        let parity_count = if has_parity { data_count.div_ceil(MAX_GROUP_SIZE) } else { 0 };
        Self {
            write_bytes: write_bytes as u32,
            data_count: data_count as u8,
            parity_count: parity_count as u8,
        }
    }

    pub fn count_packets(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    pub fn get_fragment_bytes(self) -> usize {
        (self.write_bytes as usize).div_ceil(self.data_count.into())
    }

    fn is_valid(self) -> bool {
        self.data_count >= self.parity_count.max(1)
            && self.count_packets() <= MAX_PACKET_COUNT
            && self.write_bytes as usize <= MAX_WRITE_BYTES
    }

    /// Returns the indexes of the data fragments in `group`.
    fn list_members(self, group: usize) -> impl Iterator<Item = usize> {
        (group..self.data_count.into()).step_by(self.parity_count.into())
    }

    /// Writes fragment `index` of `write` to the start of `output`, which must be zeroed.
    pub fn copy_fragment(self, write: &[u8], index: usize, output: &mut [u8]) {
        let get_data = |index| write.chunks(self.get_fragment_bytes().max(1)).nth(index).unwrap_or_default();
        match index.checked_sub(self.data_count.into()) {
            None => output[..get_data(index).len()].copy_from_slice(get_data(index)),
            Some(group) => self.list_members(group).for_each(|member| xor_into(output, get_data(member))),
        }
    }
}

struct Assembly {
    first_number: u64,
    layout: Layout,
    /// All fragments, in order. It is empty once the write is complete.
    bytes: Vec<u8>,
    received_bits: u128,
}

impl Assembly {
    fn is_received(&self, index: usize) -> bool {
        self.received_bits >> index & 1 == 1
    }

    /// Restores the data fragment of `group` that is missing, if it is the only one and the parity has arrived.
    fn repair_group(&mut self, group: usize) {
        let (layout, size) = (self.layout, self.layout.get_fragment_bytes());
        let parity_index = usize::from(layout.data_count) + group;
        let mut missing = layout.list_members(group).filter(|index| !self.is_received(*index));
        if let (true, Some(index), None) = (self.is_received(parity_index), missing.next(), missing.next()) {
            drop(missing);
            let (data, parity) = self.bytes.split_at_mut(parity_index * size);
            layout.list_members(group).for_each(|member| xor_into(parity, &data[member * size..][..size]));
            data[index * size..][..size].copy_from_slice(&parity[..size]);
            self.received_bits |= 1 << index;
        }
    }

    fn add_fragment(&mut self, index: usize, fragment: &[u8]) -> Option<Vec<u8>> {
        let (layout, size) = (self.layout, self.layout.get_fragment_bytes());
        let data_count = usize::from(layout.data_count);
        self.bytes.get_mut(index * size..(index + 1) * size)?.copy_from_slice(fragment.get(..size)?);
        self.received_bits |= 1 << index;
        // No group can need a repair before the first parity fragment.
        if layout.parity_count > 0 && self.received_bits >> data_count != 0 {
            self.repair_group(
                index.checked_sub(data_count).unwrap_or(index % usize::from(layout.parity_count)),
            );
        }
        (self.received_bits.trailing_ones() as usize >= data_count).then(|| {
            self.bytes.truncate(layout.write_bytes as usize);
            std::mem::take(&mut self.bytes)
        })
    }
}

#[derive(Default)]
pub(super) struct Reassembler {
    /// In order of arrival.
    assemblies: VecDeque<Assembly>,
    /// A write that starts below this number may have been delivered and evicted.
    min_first_number: u64,
}

impl Reassembler {
    /// Returns the write that starts at packet `first_number` if `fragment` completes it, and at most once.
    pub fn add_fragment<'a>(
        &mut self,
        first_number: u64,
        layout: Layout,
        index: usize,
        fragment: &'a [u8],
    ) -> Option<Cow<'a, [u8]>> {
        if let Some(assembly) = self.assemblies.iter_mut().find(|other| other.first_number == first_number) {
            return assembly.add_fragment(index, fragment).map(Cow::Owned);
        }
        if first_number < self.min_first_number || !layout.is_valid() {
            return None;
        }
        if self.assemblies.len() == MAX_ASSEMBLIES {
            self.min_first_number = self.min_first_number.max(self.assemblies.pop_front()?.first_number + 1);
        }
        if layout.data_count == 1 {
            // The fragment and its parity are each the whole write, so nothing is copied.
            let write =
                fragment.get(..layout.write_bytes as usize).filter(|_| index < layout.count_packets())?;
            self.assemblies.push_back(Assembly { first_number, layout, bytes: Vec::new(), received_bits: 0 });
            return Some(write.into());
        }
        let bytes = vec![0; layout.count_packets() * layout.get_fragment_bytes()];
        self.assemblies.push_back(Assembly { first_number, layout, bytes, received_bits: 0 });
        self.assemblies.back_mut()?.add_fragment(index, fragment).map(Cow::Owned)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn arbitrary_fragments_yield_only_writes_of_the_declared_size() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut write_count = 0;
        for _ in 0..20_000 {
            let max_count = [3, 127][rng.random_range(0..2)];
            let (data_count, parity_count) = (rng.random_range(0..max_count), rng.random_range(0..max_count));
            let layout = Layout { write_bytes: rng.random_range(1..100), data_count, parity_count };
            let mut reassembler = Reassembler::default();
            for _ in 0..100 {
                let (index, fragment) =
                    (rng.random_range(0..2 * max_count), vec![1; rng.random_range(0..120)]);
                if let Some(write) = reassembler.add_fragment(0, layout, index.into(), &fragment) {
                    assert_eq!(write.len(), layout.write_bytes as usize);
                    write_count += 1;
                }
            }
        }
        assert!((1000..20_000).contains(&write_count), "{write_count}");
    }
}

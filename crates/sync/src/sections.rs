//! Sets of sections. A section is one table of one partition, and its number is the first five bytes of its keys.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::encode;
use mojave_types::storage::Partition;

const SECTION_KEY_BYTES: usize = 5;
/// The most ranges in a set from a peer. It allows 16 for each bucket.
const MAX_RANGE_COUNT: usize = 1 << 16;

/// Returns the section of `key`. A shorter key is padded with zeros.
#[inline]
pub fn get_section(key: &[u8]) -> u64 {
    (0..SECTION_KEY_BYTES).fold(0, |number, index| number << 8 | u64::from(*key.get(index).unwrap_or(&0)))
}

/// Returns the smallest key of `section`.
pub fn get_section_key(section: u64) -> [u8; SECTION_KEY_BYTES] {
    let [_, _, _, key @ ..] = section.to_be_bytes();
    key
}

pub fn get_partition_sections(partition: Partition) -> Range<u64> {
    u64::from(partition.0) << 8..(u64::from(partition.0) + 1) << 8
}

/// Ascending ranges that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SectionSet(Vec<Range<u64>>);

impl SectionSet {
    pub fn from_partitions(partitions: &[Partition]) -> Self {
        let ranges = partitions.iter().copied().map(get_partition_sections);
        match partitions.is_sorted_by(|left, right| left < right) {
            true => Self::merge_ascending(ranges),
            false => Self::find_covered(ranges, 1),
        }
    }

    /// Returns the union of `ranges`, which ascend and do not overlap. Unlike [`Self::find_covered`], it takes linear time.
    pub(crate) fn merge_ascending(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut merged: Vec<Range<u64>> = Vec::new();
        for range in ranges {
            match merged.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => merged.push(range),
            }
        }
        Self(merged)
    }

    /// Returns the sections that are in at least `min_count` of `ranges`.
    pub fn find_covered(ranges: impl IntoIterator<Item = Range<u64>>, min_count: usize) -> Self {
        let mut count_changes: BTreeMap<u64, isize> = BTreeMap::new();
        for range in ranges {
            *count_changes.entry(range.start).or_default() += 1;
            *count_changes.entry(range.end).or_default() -= 1;
        }
        let (mut covered, mut count, mut start) = (Vec::new(), 0, None);
        for (section, change) in count_changes {
            count += change;
            if count >= min_count as isize {
                start.get_or_insert(section);
            } else if let Some(start) = start.take() {
                covered.push(start..section);
            }
        }
        Self(covered)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self::find_covered(self.iter_from(0).chain(other.iter_from(0)), 2)
    }

    /// Returns the part of the set within `bounds`.
    pub fn clip(&self, bounds: Range<u64>) -> Self {
        let overlapping = self.iter_from(bounds.start).take_while(|range| range.start < bounds.end);
        Self(overlapping.map(|range| range.start.max(bounds.start)..range.end.min(bounds.end)).collect())
    }

    /// Iterates over the ranges that end after `section`.
    pub fn iter_from(&self, section: u64) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0[self.0.partition_point(|range| range.end <= section)..].iter().cloned()
    }

    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    pub fn compute_digest(&self) -> Digest {
        hash_bulk(&encode(self))
    }

    /// Checks a set from a peer. It must end before the partition of local rows.
    pub fn is_well_formed(&self) -> bool {
        let bounds = self.0.iter().flat_map(|range| [range.start, range.end]);
        self.0.len() <= MAX_RANGE_COUNT
            && bounds.is_sorted_by(|left, right| left < right)
            && self.0.last().is_none_or(|range| range.end <= get_partition_sections(Partition::SHARD).end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_merges_adjacent_ranges_and_clipping_cuts_them() {
        let ranges = [0..4, 4..6, 2..5, 9..12, 3..10];
        assert_eq!(SectionSet::find_covered(ranges.clone(), 1).count_ranges(), 1);
        let set = SectionSet::find_covered(ranges, 2);
        assert_eq!(set.0, [2..6, 9..10]);
        assert_eq!(set.clip(5..10).0, [5..6, 9..10]);
        assert!(set.is_well_formed() && set.clip(6..9).0.is_empty());
        for ranges in [[0..2, 2..3], [4..5, 0..1], [0..1, 3..3], [0..1, 2..u64::MAX]] {
            assert!(!SectionSet(ranges.into()).is_well_formed());
        }
    }
}

//! The height at which each section last changed. State sync skips the unchanged ones without reading them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::Height;
use mojave_types::storage::Partition;

use crate::sections::{SectionSet, get_partition_sections};

/// A change to more tables than this counts as a change to the whole partition.
const MAX_LISTED_TABLE_COUNT: usize = 16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct PartitionHistory {
    /// It applies to the tables that `table_heights` omits.
    height: Height,
    table_heights: BTreeMap<u8, Height>,
}

impl PartitionHistory {
    fn new(height: Height) -> Self {
        Self { height, table_heights: BTreeMap::new() }
    }
}

/// Upper bounds for the live partitions. They differ between validators after a state sync.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChangeHistory(BTreeMap<Partition, PartitionHistory>);

impl ChangeHistory {
    /// Returns a history in which `partitions` last changed at `height`.
    pub fn new(partitions: impl IntoIterator<Item = Partition>, height: Height) -> Self {
        Self(partitions.into_iter().map(|partition| (partition, PartitionHistory::new(height))).collect())
    }

    /// Advances to `height`. A partition that was not live before has changed as a whole.
    pub fn record_changes(&mut self, height: Height, live_partitions: &[Partition], changed: &SectionSet) {
        self.0.retain(|partition, _| live_partitions.binary_search(partition).is_ok());
        for partition in live_partitions {
            let history = self.0.entry(*partition).or_insert_with(|| PartitionHistory::new(height));
            let sections = changed.clip(get_partition_sections(*partition));
            if sections.iter_from(0).flatten().count() > MAX_LISTED_TABLE_COUNT {
                *history = PartitionHistory::new(height);
            } else {
                let tables = sections.iter_from(0).flatten().map(|section| (section as u8, height));
                history.table_heights.extend(tables);
            }
        }
    }

    /// Returns the live sections that may differ from those at `base`. Any peer can make the protocol thread call it, so it
    /// must cost no more than `Message::estimate_cost` charges for an offer.
    pub fn list_changes_since(&self, base: Height) -> SectionSet {
        let ranges = self.0.iter().flat_map(|(partition, history)| {
            let sections = get_partition_sections(*partition);
            let is_whole = history.height > base;
            let tables = history.table_heights.iter().filter(move |(_, height)| !is_whole && **height > base);
            let changed = tables.map(move |(table, _)| sections.start + u64::from(*table));
            changed.map(|section| section..section + 1).chain(is_whole.then_some(sections))
        });
        SectionSet::merge_ascending(ranges)
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::cell::Cell;

    use super::*;

    thread_local! {
        static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    struct AllocationCounter;

    // SAFETY: both methods forward their arguments to `System`, and the counter does not allocate.
    #[allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]
    unsafe impl GlobalAlloc for AllocationCounter {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            ALLOCATION_COUNT.set(ALLOCATION_COUNT.get().wrapping_add(1));
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            unsafe { System.dealloc(pointer, layout) }
        }
    }

    #[global_allocator]
    static ALLOCATOR: AllocationCounter = AllocationCounter;

    /// An ordered map of the ranges costs several times the charge for an offer, and allocates a node for every few of them.
    #[test]
    fn changes_of_an_offer_allocate_only_their_result() {
        let partitions = Vec::from_iter((0..4096).map(Partition));
        let sections = (0..4096 * 256).step_by(32).map(|section| section..section + 1);
        let changed = SectionSet::find_covered(sections, 1);
        let mut history = ChangeHistory::new(partitions.clone(), Height(1));
        history.record_changes(Height(2), &partitions, &changed);
        ALLOCATION_COUNT.set(0);
        let (listed, allocation_count) = (history.list_changes_since(Height(1)), ALLOCATION_COUNT.get());
        assert_eq!(listed, changed);
        assert!((1..=32).contains(&allocation_count), "{allocation_count} allocations");
    }

    #[test]
    fn changes_are_merged_across_tables_and_partitions() {
        let partitions = [0, 1, 2, 3].map(Partition);
        let create_set = |ranges: &[(u64, u64)]| {
            SectionSet::find_covered(ranges.iter().map(|(start, end)| *start..*end), 1)
        };
        let mut history = ChangeHistory::new(partitions, Height(1));
        history.record_changes(Height(2), &partitions, &create_set(&[(1, 3), (255, 512)]));
        history.record_changes(
            Height(3),
            &partitions,
            &create_set(&[(3, 4), (260, 261), (512, 513), (800, 801)]),
        );
        let expected_ranges: [&[_]; 4] = [
            &[(0, 1024)],
            &[(1, 4), (255, 513), (800, 801)],
            &[(3, 4), (260, 261), (512, 513), (800, 801)],
            &[],
        ];
        for (base, expected) in (0..).zip(expected_ranges) {
            assert_eq!(history.list_changes_since(Height(base)), create_set(expected), "base {base}");
        }
    }
}

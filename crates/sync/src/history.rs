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

    /// Returns the live sections that may differ from those at `base`.
    pub fn list_changes_since(&self, base: Height) -> SectionSet {
        let ranges = self.0.iter().flat_map(|(partition, history)| {
            let sections = get_partition_sections(*partition);
            let tables = history.table_heights.iter().filter(move |(_, height)| **height > base);
            let changed = tables.map(move |(table, _)| sections.start + u64::from(*table));
            changed.map(|section| section..section + 1).chain((history.height > base).then_some(sections))
        });
        SectionSet::find_covered(ranges, 1)
    }
}

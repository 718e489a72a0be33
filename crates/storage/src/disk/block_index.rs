//! The position of each archived block, in about 5 bytes of memory per block.

use std::collections::BTreeMap;
use std::ops::Bound;

use mojave_types::Height;

/// Retention deletes whole groups.
const MAX_GROUP_BLOCK_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub struct IndexedBlock {
    pub height: Height,
    pub ledger_time_ms: u64,
    pub position: u64,
}

/// Blocks at consecutive heights, or a whole segment that has not been scanned.
struct Group {
    first: IndexedBlock,
    /// The distance of each block from `first.position`. It is empty until the segment is scanned.
    offsets: Vec<u32>,
}

pub enum Lookup {
    /// The height and the position of a block.
    Found(Height, u64),
    /// The answer depends on the segment that starts with this block.
    Unscanned(IndexedBlock),
    Missing,
}

#[derive(Default)]
pub struct BlockIndex {
    groups: BTreeMap<Height, Group>,
}

impl BlockIndex {
    /// Adds a segment of which only the `first` block is known.
    pub fn insert_unscanned(&mut self, first: IndexedBlock) {
        self.groups.insert(first.height, Group { first, offsets: Vec::new() });
    }

    /// Adds the `blocks` of the segment that starts with `first`, unless another scan has, or it has expired.
    pub fn complete_scan(&mut self, first: IndexedBlock, blocks: Self) {
        if self.groups.get(&first.height).is_some_and(|group| group.offsets.is_empty()) {
            self.groups.remove(&first.height);
            self.insert_scanned(blocks);
        }
    }

    /// Adds the `blocks` of a segment.
    pub fn insert_scanned(&mut self, blocks: Self) {
        // `BTreeMap::append` would rebuild the whole index.
        self.groups.extend(blocks.groups);
    }

    /// Adds a `block` above all others.
    pub fn push(&mut self, block: IndexedBlock) {
        if let Some(Group { first, offsets }) = self.groups.values_mut().next_back()
            && (1..MAX_GROUP_BLOCK_COUNT).contains(&offsets.len())
            && block.height.count_since(first.height) == offsets.len() as u64
            && let Ok(offset) = u32::try_from(block.position - first.position)
        {
            offsets.push(offset);
        } else {
            self.groups.insert(block.height, Group { first: block, offsets: vec![0] });
        }
    }

    /// Finds the first block at or above `height`.
    pub fn find_block(&self, height: Height) -> Lookup {
        if let Some((_, Group { first, offsets })) = self.groups.range(..=height).next_back() {
            if let Some(offset) = offsets.get(height.count_since(first.height) as usize) {
                return Lookup::Found(height, first.position + u64::from(*offset));
            }
            if offsets.is_empty() {
                return Lookup::Unscanned(*first);
            }
        }
        let next = self.groups.range((Bound::Excluded(height), Bound::Unbounded)).next();
        next.map_or(Lookup::Missing, |(height, group)| Lookup::Found(*height, group.first.position))
    }

    /// Forgets the groups whose blocks are all older than `oldest_time_ms`, and returns the first remaining position.
    pub fn remove_expired(&mut self, oldest_time_ms: u64) -> Option<u64> {
        while self.groups.values().nth(1).is_some_and(|next| next.first.ledger_time_ms < oldest_time_ms) {
            self.groups.pop_first();
        }
        self.groups.values().next().map(|group| group.first.position)
    }
}

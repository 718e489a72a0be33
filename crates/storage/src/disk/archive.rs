//! The block archive on disk: one record per block, and a sparse index in memory.
//!
//! Damage here never affects the ledger, so a damaged block is reported and then treated as missing.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;

use mojave_types::Height;
use mojave_types::storage::BlockArchive;

use super::error::{Result, StorageError, stop_process};
use super::files;
use super::records::{Profile, Record, RecordSequence};

const PROFILE: Profile = Profile {
    thread_name: "archive-writer",
    segment_bytes: 8 << 20,
    // A flush releases many segments at once, and a deletion costs the disk a discard and a new allocation.
    max_spare_count: 48,
    prewrites_zeros: false,
    rejects_damage: false,
};
/// A record starts with the height and the ledger time.
const PREFIX_BYTES: usize = 16;
const MAX_GROUP_BLOCK_COUNT: usize = 64;

/// Consecutive records with one index entry: a segment that was found at opening, or blocks appended since.
#[derive(Clone, Copy)]
struct Group {
    first_height: Height,
    first_time_ms: u64,
    start: u64,
}

/// The height and position of each block in a group.
type Positions = Vec<(Height, u64)>;

pub struct DiskArchive {
    records: RecordSequence,
    groups: VecDeque<Group>,
    newest_positions: Positions,
    /// The older group that was read last. Readers mostly go in order.
    cached_positions: RefCell<Positions>,
}

impl DiskArchive {
    pub(super) fn open(directory: &Path) -> Result<Self> {
        let open_records = || RecordSequence::open(directory, &PROFILE, Box::new(|| {}));
        let records = match open_records() {
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!(%error, "starting a new block archive");
                if directory.exists() {
                    let backup_path = directory.with_extension("damaged");
                    files::remove_path(&backup_path)?;
                    files::rename_durably(directory, &backup_path)?;
                }
                RecordSequence::create(directory)?;
                open_records()?
            }
            result => result?,
        };
        let mut archive = Self {
            records,
            groups: VecDeque::new(),
            newest_positions: Vec::new(),
            cached_positions: RefCell::default(),
        };
        let starts = archive.records.list_segment_starts();
        archive.groups = starts.into_iter().filter_map(|start| Some(archive.read_prefix(start)?.0)).collect();
        if let Some(index) = archive.groups.len().checked_sub(1) {
            archive.newest_positions = archive.read_positions(index);
        }
        Ok(archive)
    }

    fn read_record(&self, position: u64, max_bytes: usize) -> Option<Record> {
        self.records.read(position, max_bytes).unwrap_or_else(|error| match error {
            StorageError::Damaged { .. } => {
                tracing::warn!(%error, "skipping an archived block");
                None
            }
            _ => stop_process(&error),
        })
    }

    /// Returns the group that would start at `position`, and the position of the next record.
    fn read_prefix(&self, position: u64) -> Option<(Group, u64)> {
        let record = self.read_record(position, PREFIX_BYTES)?;
        let (first_height, first_time_ms) = mojave_types::decode(&record.payload).ok()?;
        Some((Group { first_height, first_time_ms, start: position }, record.next_position))
    }

    fn read_positions(&self, group_index: usize) -> Positions {
        let end = self.groups.get(group_index + 1).map_or(self.records.get_end(), |group| group.start);
        let mut positions = Vec::new();
        let mut position = self.groups[group_index].start;
        while position < end
            && let Some((block, next_position)) = self.read_prefix(position)
        {
            positions.push((block.first_height, position));
            position = next_position;
        }
        positions
    }

    /// Returns the height and position of the first block at or above `height`.
    fn find_block(&self, height: Height) -> Option<(Height, u64)> {
        let next_index = self.groups.partition_point(|group| group.first_height <= height);
        let search = |positions: &Positions| {
            positions.get(positions.partition_point(|block| block.0 < height)).copied()
        };
        if next_index == self.groups.len() {
            return search(&self.newest_positions);
        }
        let in_previous_group = next_index.checked_sub(1).and_then(|index| {
            let mut positions = self.cached_positions.borrow_mut();
            if positions.first().is_none_or(|block| block.1 != self.groups[index].start) {
                *positions = self.read_positions(index);
            }
            search(&positions)
        });
        in_previous_group.or(Some((self.groups[next_index].first_height, self.groups[next_index].start)))
    }
}

impl BlockArchive for DiskArchive {
    fn append(&mut self, height: Height, ledger_time_ms: u64, parts: &[&[u8]]) {
        if self.newest_positions.last().is_some_and(|newest| height <= newest.0) {
            return;
        }
        let prefix = [height.0.to_le_bytes(), ledger_time_ms.to_le_bytes()];
        let position = match self.records.append(&[&[prefix.as_flattened()], parts].concat()) {
            Ok(position) => position,
            Err(error) => return tracing::error!(%error, %height, "a block is not archived"),
        };
        if self.groups.is_empty() || self.newest_positions.len() >= MAX_GROUP_BLOCK_COUNT {
            self.groups.push_back(Group {
                first_height: height,
                first_time_ms: ledger_time_ms,
                start: position,
            });
            self.newest_positions.clear();
        }
        self.newest_positions.push((height, position));
    }

    fn read(&self, height: Height) -> Option<Vec<u8>> {
        let (_, position) = self.find_block(height).filter(|block| block.0 == height)?;
        let mut payload = self.read_record(position, usize::MAX)?.payload;
        payload.drain(..PREFIX_BYTES);
        Some(payload)
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        Some(self.find_block(height.checked_add(1)?)?.0)
    }

    fn prepare_sync(&mut self, oldest_time_ms: u64) -> Box<dyn FnOnce() + Send> {
        let expired_count =
            self.groups.iter().skip(1).take_while(|group| group.first_time_ms < oldest_time_ms).count();
        self.groups.drain(..expired_count);
        if let Some(oldest) = self.groups.front() {
            self.records.release_before(oldest.start);
        }
        Box::new(self.records.prepare_sync())
    }
}

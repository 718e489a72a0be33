//! The block archive on disk: one record per block, and the position of each in memory.
//!
//! A segment that predates the process is indexed by one read of its file, when it is first needed. Damage here never
//! affects the ledger, so a damaged block is reported and then treated as missing.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use mojave_types::Height;
use mojave_types::storage::{BlockArchive, BlockReader};

use super::block_index::{BlockIndex, IndexedBlock, Lookup};
use super::error::{Result, StorageError, UNPOISONED, stop_process};
use super::files;
use super::records::{Profile, RecordLocation, RecordSequence};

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

struct State {
    records: RecordSequence,
    index: BlockIndex,
}

/// No thread reads a file while it holds the lock.
struct SharedState(Mutex<State>);

pub struct DiskArchive {
    shared: Arc<SharedState>,
    newest_height: Option<Height>,
}

fn decode_prefix(position: u64, payload: &[u8]) -> Option<IndexedBlock> {
    let (height, ledger_time_ms) = mojave_types::decode(payload.get(..PREFIX_BYTES)?).ok()?;
    Some(IndexedBlock { height, ledger_time_ms, position })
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
        let starts = records.list_segment_starts();
        let shared = Arc::new(SharedState(Mutex::new(State { records, index: BlockIndex::default() })));
        let mut newest_segment = None;
        for start in starts {
            let prefix = shared.read_at(start, |location| location.read(PREFIX_BYTES)).flatten();
            if let Some(first) = prefix.and_then(|prefix| decode_prefix(start, &prefix)) {
                shared.lock().index.insert_unscanned(first);
                newest_segment = Some(first);
            }
        }
        let newest_height = newest_segment.and_then(|first| shared.scan_segment(first));
        Ok(Self { shared, newest_height })
    }
}

impl SharedState {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect(UNPOISONED)
    }

    /// Returns `None` if the record at `position` is damaged, or is released before `read` ends.
    fn read_at<T>(&self, position: u64, read: impl FnOnce(&RecordLocation) -> Result<T>) -> Option<T> {
        let location = self.lock().records.locate(position)?;
        match read(&location) {
            Ok(value) => return Some(value),
            Err(_) if position < self.lock().records.get_start() => {}
            Err(error @ StorageError::Damaged { .. }) => tracing::warn!(%error, "skipping an archived block"),
            Err(error) => stop_process(&error),
        }
        None
    }

    /// Indexes the segment that starts with the block `first`, and returns its newest height.
    fn scan_segment(&self, first: IndexedBlock) -> Option<Height> {
        let (mut blocks, mut newest_height) = (BlockIndex::default(), None);
        let mut push_block = |position, payload: &[u8]| {
            let block = decode_prefix(position, payload);
            if let Some(block) = block.filter(|block| Some(block.height) > newest_height) {
                newest_height = Some(block.height);
                blocks.push(block);
            }
        };
        self.read_at(first.position, |location| location.scan(&mut push_block));
        self.lock().index.complete_scan(first, blocks);
        newest_height
    }

    /// Returns the height and position of the first block at or above `height`.
    fn find_block(&self, height: Height) -> Option<(Height, u64)> {
        loop {
            let lookup = self.lock().index.find_block(height);
            match lookup {
                Lookup::Found(height, position) => return Some((height, position)),
                Lookup::Unscanned(first) => self.scan_segment(first),
                Lookup::Missing => return None,
            };
        }
    }
}

impl BlockReader for SharedState {
    fn read(&self, height: Height) -> Option<Vec<u8>> {
        let (_, position) = self.find_block(height).filter(|block| block.0 == height)?;
        let mut payload = self.read_at(position, |location| location.read(usize::MAX))??;
        payload.drain(..PREFIX_BYTES);
        Some(payload)
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        Some(self.find_block(height.checked_add(1)?)?.0)
    }
}

impl BlockArchive for DiskArchive {
    fn append(&mut self, height: Height, ledger_time_ms: u64, parts: &[&[u8]]) {
        if Some(height) <= self.newest_height {
            return;
        }
        let prefix = [height.0.to_le_bytes(), ledger_time_ms.to_le_bytes()];
        let mut state = self.shared.lock();
        match state.records.append(&[&[prefix.as_flattened()], parts].concat()) {
            Ok(position) => {
                state.index.push(IndexedBlock { height, ledger_time_ms, position });
                self.newest_height = Some(height);
            }
            Err(error) => tracing::error!(%error, %height, "a block is not archived"),
        }
    }

    fn get_reader(&self) -> Arc<dyn BlockReader> {
        self.shared.clone()
    }

    fn prepare_sync(&mut self, oldest_time_ms: u64) -> Box<dyn FnOnce() + Send> {
        let mut state = self.shared.lock();
        if let Some(position) = state.index.remove_expired(oldest_time_ms) {
            state.records.release_before(position);
        }
        Box::new(state.records.prepare_sync())
    }
}

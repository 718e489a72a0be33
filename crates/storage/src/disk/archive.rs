//! The block archive on disk: one record per block, and the position of each in memory. A thread of its own
//! compresses the blocks, and writes each one at once, since no replay can recompute its certificate.
//!
//! A segment that predates the process is indexed by one read of its file, when it is first needed. Damage here never
//! affects the ledger, so a damaged block is reported and then treated as missing.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use mojave_types::Height;
use mojave_types::storage::{BlockArchive, BlockReader};

use super::block_index::{BlockIndex, IndexedBlock, Lookup};
use super::block_queue::{BlockQueue, QueuedBlock};
use super::block_record::{self, PREFIX_BYTES};
use super::error::{Context, OrStop, Result, StorageError, UNPOISONED, stop_process};
use super::files;
use super::records::{MAX_RECORD_BYTES, Profile, RecordLocation, RecordSequence, has_ample_space};

const PROFILE: Profile = Profile {
    thread_name: "archive-writer",
    segment_bytes: 8 << 20,
    // A flush releases many segments at once, and a deletion costs the disk a discard and a new allocation.
    max_spare_count: 48,
    has_room_for_spares: has_ample_space,
    prewrites_zeros: false,
    pads_syncs: false,
    rejects_damage: false,
};
const MAX_BLOCK_BYTES: usize = MAX_RECORD_BYTES - PREFIX_BYTES;

struct State {
    records: RecordSequence,
    index: BlockIndex,
}

struct SharedState {
    /// No thread reads a file while it holds this lock.
    state: Mutex<State>,
    queue: BlockQueue,
}

pub struct DiskArchive {
    shared: Arc<SharedState>,
    newest_height: Option<Height>,
    compressor: Option<JoinHandle<()>>,
}

fn decode_prefix(position: u64, payload: &[u8]) -> Option<IndexedBlock> {
    let (height, ledger_time_ms) = block_record::decode_prefix(payload)?;
    Some(IndexedBlock { height, ledger_time_ms, position })
}

impl DiskArchive {
    pub fn open(directory: &Path) -> Result<Self> {
        let open_records = || RecordSequence::open(directory, &PROFILE, Box::new(|| {}));
        let records = match open_records() {
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!(%error, "starting a new block archive");
                if files::is_present(directory)? {
                    let backup_path = files::find_unused_path(&directory.with_extension("damaged"))?;
                    files::rename_durably(directory, &backup_path)?;
                }
                RecordSequence::create(directory)?;
                open_records()?
            }
            result => result?,
        };
        let starts = records.list_segment_starts();
        let state = Mutex::new(State { records, index: BlockIndex::default() });
        let shared = Arc::new(SharedState { state, queue: BlockQueue::default() });
        let mut newest_height = None;
        for start in starts.into_iter().rev() {
            let record = newest_height.and_then(|_| shared.read_at(start, RecordLocation::read).flatten());
            if let Some(first) = record.and_then(|record| decode_prefix(start, &record)) {
                shared.lock().index.insert_unscanned(first);
            } else {
                let (blocks, last_height) = shared.scan_segment(start);
                shared.lock().index.insert_scanned(blocks);
                newest_height = newest_height.or(last_height);
            }
        }
        let consumer = shared.clone();
        let compressor = thread::Builder::new()
            .name("archive-compressor".to_owned())
            .spawn(move || {
                consumer.queue.consume_blocks(|block| consumer.store_block(block), || consumer.sync_blocks())
            })
            .context("start the compressor of", directory)?;
        Ok(Self { shared, newest_height, compressor: Some(compressor) })
    }
}

impl SharedState {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    fn store_block(&self, block: &QueuedBlock) {
        let QueuedBlock { height, ledger_time_ms, .. } = *block;
        let (prefix, body) = block_record::encode_record(height, ledger_time_ms, &block.bytes);
        let mut state = self.lock();
        // The block has at most `MAX_BLOCK_BYTES`, so its record is within the limit.
        let position = state.records.append(&[&prefix, &body]).or_stop();
        state.index.push(IndexedBlock { height, ledger_time_ms, position });
        state.records.submit_pending();
    }

    fn sync_blocks(&self) {
        let wait_for_sync = self.lock().records.prepare_sync();
        wait_for_sync();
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

    /// Returns the blocks of the segment at `start`, and its newest height.
    fn scan_segment(&self, start: u64) -> (BlockIndex, Option<Height>) {
        let (mut blocks, mut newest_height) = (BlockIndex::default(), None);
        let mut push_block = |position, payload: &[u8]| {
            let block = decode_prefix(position, payload);
            if let Some(block) = block.filter(|block| Some(block.height) > newest_height) {
                newest_height = Some(block.height);
                blocks.push(block);
            }
        };
        self.read_at(start, |location| location.scan(&mut push_block));
        (blocks, newest_height)
    }

    /// Returns the height and position of the first block at or above `height`.
    fn find_block(&self, height: Height) -> Option<(Height, u64)> {
        loop {
            let lookup = self.lock().index.find_block(height);
            match lookup {
                Lookup::Found(height, position) => return Some((height, position)),
                Lookup::Unscanned(first) => {
                    let (blocks, _) = self.scan_segment(first.position);
                    self.lock().index.complete_scan(first, blocks);
                }
                Lookup::Missing => return None,
            }
        }
    }
}

impl BlockReader for SharedState {
    fn read(&self, height: Height) -> Option<Vec<u8>> {
        // A block is indexed before it leaves the queue, so look-ups in this order cannot miss it.
        if let Some(block) = self.queue.find_block(height).filter(|block| block.height == height) {
            return Some(block.bytes.clone());
        }
        let (_, position) = self.find_block(height).filter(|block| block.0 == height)?;
        block_record::decode_block(self.read_at(position, RecordLocation::read)??)
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        let height = height.checked_add(1)?;
        let queued_height = self.queue.find_block(height).map(|block| block.height);
        self.find_block(height).map(|block| block.0).into_iter().chain(queued_height).min()
    }
}

impl BlockArchive for DiskArchive {
    fn append(&mut self, height: Height, ledger_time_ms: u64, parts: &[&[u8]]) {
        if Some(height) <= self.newest_height {
            return;
        }
        let size_bytes: usize = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_BLOCK_BYTES {
            return tracing::error!(%height, size_bytes, max_bytes = MAX_BLOCK_BYTES, "a block is not archived");
        }
        self.shared.queue.push(QueuedBlock { height, ledger_time_ms, bytes: parts.concat() });
        self.newest_height = Some(height);
    }

    fn get_newest_height(&self) -> Height {
        self.newest_height.unwrap_or_default()
    }

    fn get_reader(&self) -> Arc<dyn BlockReader> {
        self.shared.clone()
    }

    fn prepare_sync(&mut self, oldest_time_ms: u64) -> Box<dyn FnOnce() + Send> {
        let (shared, newest_height) = (self.shared.clone(), self.get_newest_height());
        Box::new(move || {
            shared.queue.wait_until_stored(newest_height);
            let mut state = shared.lock();
            if let Some(position) = state.index.remove_expired(oldest_time_ms) {
                state.records.release_before(position);
            }
            let wait_for_sync = state.records.prepare_saved_sync();
            drop(state);
            wait_for_sync().or_stop();
        })
    }
}

impl Drop for DiskArchive {
    fn drop(&mut self) {
        self.shared.queue.close();
        if let Some(compressor) = self.compressor.take() {
            // The compressor stops the process on an error, and has already reported a panic.
            let _ = compressor.join();
        }
    }
}

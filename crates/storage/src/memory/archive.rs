//! The block archive in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::Height;
use mojave_types::storage::{BlockArchive, BlockReader};

use super::Shared;
use super::reads::{count_file_read, read_record};

#[derive(Clone, Default)]
pub(super) struct ArchiveState {
    /// The ledger time and the bytes of each block.
    blocks: BTreeMap<Height, (u64, Arc<[u8]>)>,
    durable_height: Option<Height>,
}

impl ArchiveState {
    fn get_newest_height(&self) -> Option<Height> {
        self.blocks.last_key_value().map(|(height, _)| *height)
    }

    pub fn lose_unsynced(&mut self) {
        self.blocks.retain(|height, _| Some(*height) <= self.durable_height);
    }
}

impl BlockReader for Shared<ArchiveState> {
    fn read(&self, height: Height) -> Option<Vec<u8>> {
        self.lock().blocks.get(&height).map(|(_, bytes)| read_record(bytes))
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        // The disk scans a segment when it first needs its index.
        count_file_read(0, 0);
        self.lock().blocks.range(height.checked_add(1)?..).next().map(|(height, _)| *height)
    }
}

pub struct MemoryArchive(pub(super) Shared<ArchiveState>);

impl BlockArchive for MemoryArchive {
    fn append(&mut self, height: Height, ledger_time_ms: u64, parts: &[&[u8]]) {
        let mut state = self.0.lock();
        if Some(height) > state.get_newest_height() {
            state.blocks.insert(height, (ledger_time_ms, parts.concat().into()));
        }
    }

    fn get_newest_height(&self) -> Height {
        self.0.lock().get_newest_height().unwrap_or_default()
    }

    fn get_reader(&self) -> Arc<dyn BlockReader> {
        Arc::new(self.0.share())
    }

    fn prepare_sync(&mut self, oldest_time_ms: u64) -> Box<dyn FnOnce() + Send> {
        let newest_height = self.0.lock().get_newest_height();
        let shared = self.0.share();
        Box::new(move || {
            let mut state = shared.lock();
            state.durable_height = state.durable_height.max(newest_height);
            state
                .blocks
                .retain(|height, (time_ms, _)| *time_ms >= oldest_time_ms || Some(*height) >= newest_height);
        })
    }
}

//! The blocks that wait for the archive's compressor thread. No thread compresses or waits for the disk while it holds
//! this lock, so an append costs the protocol thread one copy.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use mojave_types::Height;

use super::error::UNPOISONED;

/// A push blocks while this much waits, because memory would otherwise have no bound.
const MAX_QUEUED_BYTES: usize = 256 << 20;

pub struct QueuedBlock {
    pub height: Height,
    pub ledger_time_ms: u64,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
struct State {
    /// In ascending order of height. A block stays here until it is readable from the records.
    blocks: VecDeque<Arc<QueuedBlock>>,
    size_bytes: usize,
    is_closed: bool,
}

#[derive(Default)]
pub struct BlockQueue {
    state: Mutex<State>,
    has_work: Condvar,
    has_progress: Condvar,
}

impl BlockQueue {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    /// Adds a `block` above all others.
    pub fn push(&self, block: QueuedBlock) {
        let is_full = |state: &mut State| state.size_bytes >= MAX_QUEUED_BYTES;
        let mut state = self.has_progress.wait_while(self.lock(), is_full).expect(UNPOISONED);
        let was_empty = state.blocks.is_empty();
        state.size_bytes += block.bytes.len();
        state.blocks.push_back(Arc::new(block));
        drop(state);
        if was_empty {
            self.has_work.notify_one();
        }
    }

    /// Returns the first block at or above `height`.
    pub fn find_block(&self, height: Height) -> Option<Arc<QueuedBlock>> {
        let state = self.lock();
        state.blocks.get(state.blocks.partition_point(|block| block.height < height)).cloned()
    }

    /// Passes each block to `store_block` and then removes it, until the queue is closed and empty.
    pub fn consume_blocks(&self, store_block: impl Fn(&QueuedBlock)) {
        loop {
            let is_idle = |state: &mut State| state.blocks.is_empty() && !state.is_closed;
            let oldest =
                self.has_work.wait_while(self.lock(), is_idle).expect(UNPOISONED).blocks.front().cloned();
            let Some(block) = oldest else { return };
            store_block(&block);
            let mut state = self.lock();
            state.blocks.pop_front();
            state.size_bytes -= block.bytes.len();
            drop(state);
            self.has_progress.notify_all();
        }
    }

    /// Blocks until all blocks up to `height` are stored.
    pub fn wait_until_stored(&self, height: Height) {
        let is_queued = |state: &mut State| state.blocks.front().is_some_and(|block| block.height <= height);
        drop(self.has_progress.wait_while(self.lock(), is_queued).expect(UNPOISONED));
    }

    pub fn close(&self) {
        self.lock().is_closed = true;
        self.has_work.notify_one();
    }
}

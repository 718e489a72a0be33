//! The blocks that wait for the archive's compressor thread. No thread compresses or waits for the disk while it holds
//! this lock, so an append costs the protocol thread one copy.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use mojave_types::Height;

use super::error::UNPOISONED;

/// A push blocks while this much waits, because memory would otherwise have no bound.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// The longest time from storing a block to the start of its sync. The blocks of that time share the sync.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(200);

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

    /// Passes each block to `store_block` and then removes it, until the queue is closed and empty. It calls `sync_blocks`
    /// after `MAX_SYNC_DELAY`, and at the end.
    pub fn consume_blocks(&self, store_block: impl Fn(&QueuedBlock), sync_blocks: impl Fn()) {
        let mut sync_due_at: Option<Instant> = None;
        loop {
            if sync_due_at.take_if(|due_at| *due_at <= Instant::now()).is_some() {
                sync_blocks();
            }
            let timeout = sync_due_at.map_or(Duration::MAX, |due_at| due_at.duration_since(Instant::now()));
            let is_idle = |state: &mut State| state.blocks.is_empty() && !state.is_closed;
            let (state, _) =
                self.has_work.wait_timeout_while(self.lock(), timeout, is_idle).expect(UNPOISONED);
            let (oldest, is_closed) = (state.blocks.front().cloned(), state.is_closed);
            drop(state);
            let block = match oldest {
                Some(block) => block,
                None if is_closed => return sync_blocks(),
                None => continue,
            };
            store_block(&block);
            sync_due_at.get_or_insert_with(|| Instant::now() + MAX_SYNC_DELAY);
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

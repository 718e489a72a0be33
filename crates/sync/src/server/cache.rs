//! The recently read chunks of moving buckets, which all validators of a destination request at about the same time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use mojave_types::MoveId;

const MAX_CACHED_BYTES: usize = 32 << 20;
/// What an entry occupies besides its chunk.
const ENTRY_BYTES: usize = 1 << 10;

/// A job sets it to the chunk, or to `None` if the checkpoint is damaged.
pub type ChunkSlot = Arc<OnceLock<Option<Vec<u8>>>>;
/// A move and the start key of a chunk.
pub type CacheKey = (MoveId, Vec<u8>);

#[derive(Default)]
pub struct ChunkCache {
    slots: BTreeMap<CacheKey, ChunkSlot>,
    /// Each key with its size, oldest first.
    entries: VecDeque<(CacheKey, usize)>,
    size_bytes: usize,
}

impl ChunkCache {
    pub fn get_slot(&self, key: &CacheKey) -> Option<ChunkSlot> {
        self.slots.get(key).cloned()
    }

    pub fn insert_slot(&mut self, key: CacheKey, slot: ChunkSlot, chunk_bytes: usize) {
        if self.slots.insert(key.clone(), slot).is_none() {
            self.entries.push_back((key, chunk_bytes + ENTRY_BYTES));
            self.size_bytes += chunk_bytes + ENTRY_BYTES;
        }
        while self.size_bytes > MAX_CACHED_BYTES
            && let Some((key, size_bytes)) = self.entries.pop_front()
        {
            self.slots.remove(&key);
            self.size_bytes -= size_bytes;
        }
    }

    /// Keeps a chunk if that evicts none: a scan runs ahead of the requests, which need the older chunks first.
    pub fn insert_scanned(&mut self, key: CacheKey, bytes: Vec<u8>) {
        let chunk_bytes = bytes.capacity();
        if self.size_bytes + chunk_bytes + ENTRY_BYTES <= MAX_CACHED_BYTES {
            self.insert_slot(key, Arc::new(OnceLock::from(Some(bytes))), chunk_bytes);
        }
    }

    pub fn retain_moves(&mut self, is_kept: impl Fn(MoveId) -> bool) {
        self.slots.retain(|(id, _), _| is_kept(*id));
        self.entries.retain(|((id, _), _)| is_kept(*id));
        self.size_bytes = self.entries.iter().map(|(_, size_bytes)| size_bytes).sum();
    }
}

//! Batches in the log, behind a bounded cache, and those that no vertex names yet.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::Digest;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{CommitteeSize, ValidatorIndex};

use crate::batch::Batch;
use crate::record::{append_batch, read_batch};
use crate::vertex::MAX_BATCHES_PER_VERTEX;

const MAX_CACHE_BYTES: usize = 32 << 20;
/// Per author. The oldest is dropped, and fetched if a vertex names it after all.
const MAX_UNREFERENCED_BATCHES: usize = 2 * MAX_BATCHES_PER_VERTEX;

pub(crate) struct BatchStore {
    positions: BTreeMap<Digest, LogPosition>,
    cache: BTreeMap<LogPosition, Batch>,
    cache_bytes: usize,
    /// Per author. They are logged only when a vertex names them, so a peer cannot fill the disk.
    unreferenced: Vec<VecDeque<Batch>>,
    /// The newest decision does not keep records before this position alive.
    horizon: LogPosition,
    /// A vertex that names a batch from before this position gets a new copy. It follows the floor whatever vertices
    /// name, so one batch that is named again and again cannot hold back the horizon.
    reuse_start: LogPosition,
}

impl BatchStore {
    pub fn new(size: CommitteeSize) -> Self {
        Self {
            positions: BTreeMap::new(),
            cache: BTreeMap::new(),
            cache_bytes: 0,
            unreferenced: vec![VecDeque::new(); size.0],
            horizon: LogPosition(0),
            reuse_start: LogPosition(0),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.cache_bytes + self.unreferenced.iter().flatten().map(|batch| batch.bytes().len()).sum::<usize>()
    }

    pub fn is_logged(&self, digest: &Digest) -> bool {
        self.positions.contains_key(digest)
    }

    pub fn restore_position(&mut self, digest: Digest, position: LogPosition) {
        self.positions.insert(digest, position);
    }

    /// Returns whether the batch is new.
    pub fn insert_unreferenced(&mut self, author: ValidatorIndex, batch: &Batch) -> bool {
        let queue = &mut self.unreferenced[author.index()];
        if self.positions.contains_key(&batch.digest()) || queue.contains(batch) {
            return false;
        }
        if queue.len() == MAX_UNREFERENCED_BATCHES {
            queue.pop_front();
        }
        queue.push_back(batch.clone());
        true
    }

    /// Logs `batch` unless the log has it at or after `reuse_start`, and returns its position.
    pub fn log_batch(&mut self, batch: &Batch, log: &mut dyn Log) -> LogPosition {
        if let Some(&position) =
            self.positions.get(&batch.digest()).filter(|position| **position >= self.reuse_start)
        {
            return position;
        }
        let position = append_batch(log, batch);
        self.positions.insert(batch.digest(), position);
        self.cache.insert(position, batch.clone());
        self.cache_bytes += batch.bytes().len();
        self.shrink_cache();
        position
    }

    /// Makes sure that a batch which a vertex of `author` names stays in the log as long as that vertex.
    /// Returns its position, or `None` if its bytes are not held.
    pub fn retain_batch(
        &mut self,
        author: ValidatorIndex,
        digest: &Digest,
        log: &mut dyn Log,
    ) -> Option<LogPosition> {
        let queue = &mut self.unreferenced[author.index()];
        let queued =
            queue.iter().position(|batch| batch.digest() == *digest).and_then(|index| queue.remove(index));
        if let Some(&position) = self.positions.get(digest).filter(|position| **position >= self.reuse_start)
        {
            return Some(position);
        }
        let batch = queued.or_else(|| self.read_batch(digest, log))?;
        Some(self.log_batch(&batch, log))
    }

    pub fn read_batch(&self, digest: &Digest, log: &dyn Log) -> Option<Batch> {
        let position = *self.positions.get(digest)?;
        self.cache.get(&position).cloned().or_else(|| read_batch(log, position, *digest))
    }

    pub fn evict_batch(&mut self, digest: &Digest) {
        if let Some(batch) = self.positions.get(digest).and_then(|position| self.cache.remove(position)) {
            self.cache_bytes -= batch.bytes().len();
        }
    }

    fn shrink_cache(&mut self) {
        while let Some(oldest) = self.cache.first_entry()
            && (self.cache_bytes > MAX_CACHE_BYTES || *oldest.key() < self.horizon)
        {
            self.cache_bytes -= oldest.remove().bytes().len();
        }
    }

    pub fn raise_reuse_start(&mut self, position: LogPosition) {
        self.reuse_start = self.reuse_start.max(position);
    }

    /// Returns the new horizon, which never decreases.
    pub fn raise_horizon(&mut self, horizon: LogPosition) -> LogPosition {
        self.horizon = self.horizon.max(horizon);
        self.raise_reuse_start(horizon);
        self.shrink_cache();
        self.horizon
    }

    pub fn release_before(&mut self, before: LogPosition) {
        self.positions.retain(|_, position| *position >= before);
    }
}

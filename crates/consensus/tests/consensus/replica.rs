//! One validator around `Consensus`: a payload queue, held messages, and snapshots instead of execution.

use std::collections::VecDeque;

use mojave_consensus::{Batch, Commit, Consensus, MAX_BATCH_BYTES, Message, PayloadSource};
use mojave_storage::memory::{MemoryDisk, MemoryLog};
use mojave_types::storage::LogPosition;
use mojave_types::{Micros, ValidatorSet};

/// Requests that wait to be proposed. A request is its 8-byte id and padding.
#[derive(Default)]
pub struct Mempool {
    pub ids: VecDeque<u64>,
    pub request_bytes: usize,
}

impl PayloadSource for Mempool {
    fn has_payload(&self) -> bool {
        !self.ids.is_empty()
    }

    fn take_batches(&mut self, max_count: usize, _max_weight: usize) -> Vec<Batch> {
        let per_batch = MAX_BATCH_BYTES / self.request_bytes;
        let ids: Vec<_> = self.ids.drain(..self.ids.len().min(max_count * per_batch)).collect();
        let encode_batch = |ids: &[u64]| {
            let mut bytes = vec![0; ids.len() * self.request_bytes];
            for (id, request) in ids.iter().zip(bytes.chunks_mut(self.request_bytes)) {
                request[..8].copy_from_slice(&id.to_le_bytes());
            }
            Batch::new(bytes)
        };
        ids.chunks(per_batch).map(encode_batch).collect()
    }
}

pub fn list_request_ids(commit: &Commit, request_bytes: usize) -> impl Iterator<Item = u64> {
    let requests = commit.batches.iter().flat_map(move |(_, batch)| batch.bytes().chunks(request_bytes));
    requests.map(|request| u64::from_le_bytes(request[..8].try_into().unwrap()))
}

#[derive(Clone)]
pub struct Snapshot {
    /// The number of commits that it covers.
    pub height: usize,
    pub position: Vec<u8>,
    pub replay_from: LogPosition,
}

/// What survives a crash. A clone is a backup.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryDisk,
    /// The newest two, oldest first.
    pub snapshots: Vec<Snapshot>,
}

pub struct Process {
    pub consensus: Consensus,
    pub log: MemoryLog,
    pub mempool: Mempool,
    pub held_sends: Vec<(ValidatorSet, Message, LogPosition)>,
    /// Commits whose decision is not durable yet.
    pub held_commits: VecDeque<Commit>,
    pub height: usize,
    pub sync_deadline: Option<Micros>,
    /// The smaller of the next poll and the end of a log sync.
    pub deadline: Option<Micros>,
}

#[derive(Default)]
pub struct Replica {
    pub disk: Disk,
    pub process: Option<Process>,
    pub is_execution_paused: bool,
    pub state_sync_count: usize,
}

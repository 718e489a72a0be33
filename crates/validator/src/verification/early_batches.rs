//! Bounds the work on one author's batches ahead of their commit.
//!
//! Consensus bounds what an author commits, but not what it sends. So a batch that is prepared and then displaced
//! without a commit is charged to the author, and an author without credit has its batches prepared at their commit.

use std::collections::VecDeque;

use mojave_consensus::{Batch, MAX_BATCH_BYTES};
use mojave_crypto::Digest;
use mojave_flow::RateLimiter;
use mojave_types::{Micros, VerifiedItem};

use crate::prepared_batch::{MAX_ITEMS_PER_BATCH, count_items};

/// For the received batches, and separately for the prepared ones.
const MAX_BATCHES: usize = 256;
const MAX_RECEIVED_BYTES: usize = 8 << 20;
/// With their decoded items.
const MAX_PREPARED_BYTES: usize = 24 << 20;
/// Above this, the author's next batch waits for its jobs, so that those of other authors get their turn.
const MAX_JOB_BYTES: usize = MAX_BATCH_BYTES;
/// Prepared bytes that are never committed: about 1,300 requests.
const WASTED_BYTES_PER_S: u64 = 512 << 10;
/// An invalid batch is charged as this many wasted bytes.
const INVALID_BATCH_BYTES: u64 = 10 * WASTED_BYTES_PER_S;

pub(super) struct EarlyBatches {
    received: VecDeque<Batch>,
    received_bytes: usize,
    /// The digests and sizes, oldest first.
    prepared: VecDeque<(Digest, usize)>,
    prepared_bytes: usize,
    /// The size of the batches in jobs.
    pub job_bytes: usize,
    waste_limiter: RateLimiter,
}

impl EarlyBatches {
    pub fn new() -> Self {
        Self {
            received: VecDeque::new(),
            received_bytes: 0,
            prepared: VecDeque::new(),
            prepared_bytes: 0,
            job_bytes: 0,
            waste_limiter: RateLimiter::new(WASTED_BYTES_PER_S, WASTED_BYTES_PER_S),
        }
    }

    pub fn push_received(&mut self, batch: Batch, now: Micros) {
        if self.waste_limiter.has_credit(now)
            && self.received.len() < MAX_BATCHES
            && self.received_bytes < MAX_RECEIVED_BYTES
        {
            self.received_bytes += batch.bytes().len();
            self.received.push_back(batch);
        }
    }

    pub fn can_prepare(&self) -> bool {
        !self.received.is_empty() && self.job_bytes < MAX_JOB_BYTES
    }

    /// Returns the next batch to prepare.
    pub fn pop_received(&mut self, now: Micros) -> Option<Batch> {
        while self.can_prepare() {
            let batch = self.received.pop_front()?;
            self.received_bytes -= batch.bytes().len();
            if self.waste_limiter.has_credit(now) {
                return Some(batch);
            }
        }
        None
    }

    /// Notes `batch` as the newest prepared one, and calls `evict` for each that it displaces.
    pub fn push_prepared(&mut self, batch: &Batch, now: Micros, mut evict: impl FnMut(&Digest)) {
        let size_bytes =
            batch.bytes().len() + count_items(batch).min(MAX_ITEMS_PER_BATCH) * size_of::<VerifiedItem>();
        self.prepared.push_back((batch.digest(), size_bytes));
        self.prepared_bytes += size_bytes;
        while (self.prepared_bytes > MAX_PREPARED_BYTES || self.prepared.len() > MAX_BATCHES)
            && let Some((digest, size_bytes)) = self.prepared.pop_front()
        {
            self.prepared_bytes -= size_bytes;
            self.waste_limiter.spend(size_bytes as u64, now);
            evict(&digest);
        }
    }

    /// Forgets a batch that is committed. Returns whether it was received and not yet prepared.
    pub fn remove_committed(&mut self, batch: &Batch) -> bool {
        let index = self.prepared.iter().position(|(digest, _)| *digest == batch.digest());
        self.prepared_bytes -=
            index.and_then(|index| self.prepared.remove(index)).map_or(0, |(_, size)| size);
        let index = self.received.iter().position(|received| received == batch);
        let received = index.and_then(|index| self.received.remove(index));
        received.inspect(|batch| self.received_bytes -= batch.bytes().len()).is_some()
    }

    pub fn charge_invalid_batch(&mut self, now: Micros) {
        self.waste_limiter.try_spend(INVALID_BATCH_BYTES, now);
    }
}

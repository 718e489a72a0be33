//! Batches in the log, behind a bounded cache.

use std::cell::Cell;
use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::storage::{Job, Log, LogPosition};
use mojave_types::{ValidatorIndex, ValidatorSet};

use crate::batch::Batch;
use crate::record::{append_batch, prepare_batch_read, read_batch};

const MAX_CACHE_BYTES: usize = 32 << 20;

struct LoggedBatch {
    position: LogPosition,
    size_bytes: usize,
    /// What it costs in the payload budget.
    weight: usize,
    /// The peers that have fetched it.
    recipients: Cell<ValidatorSet>,
}

#[derive(Default)]
pub(crate) struct BatchStore {
    index: BTreeMap<Digest, LoggedBatch>,
    cache: BTreeMap<LogPosition, Batch>,
    cache_bytes: usize,
    /// The newest decision does not keep records before this position alive.
    horizon: LogPosition,
    /// A vertex that names a batch from before this position gets a new copy. It follows the decisions whatever vertices
    /// name, so one batch that is named again and again cannot hold back the horizon.
    reuse_start: LogPosition,
    /// A batch that a peer's vertex names, and that is only in the log.
    requested_digest: Cell<Option<Digest>>,
    is_loading: bool,
}

impl BatchStore {
    pub fn get_memory_bytes(&self) -> usize {
        self.cache_bytes
    }

    pub fn is_logged(&self, digest: &Digest) -> bool {
        self.index.contains_key(digest)
    }

    /// Returns a position within the record of a logged batch. The log is durable up to there once that record is.
    pub fn find_durable_position(&self, digest: &Digest) -> Option<LogPosition> {
        Some(LogPosition(self.index.get(digest)?.position.0 + 1))
    }

    pub fn get_weight(&self, digest: &Digest) -> Option<usize> {
        Some(self.index.get(digest)?.weight)
    }

    pub fn insert_position(
        &mut self,
        digest: Digest,
        position: LogPosition,
        size_bytes: usize,
        weight: usize,
    ) {
        self.index.insert(digest, LoggedBatch { position, size_bytes, weight, recipients: Cell::default() });
    }

    fn find_reusable_position(&self, digest: &Digest) -> Option<LogPosition> {
        Some(self.index.get(digest)?.position).filter(|position| *position >= self.reuse_start)
    }

    /// Logs `batch` unless the log has it at or after `reuse_start`, and returns its position.
    pub fn log_batch(&mut self, batch: &Batch, weight: usize, log: &mut dyn Log) -> LogPosition {
        self.find_reusable_position(&batch.digest()).unwrap_or_else(|| self.append_copy(batch, weight, log))
    }

    fn append_copy(&mut self, batch: &Batch, weight: usize, log: &mut dyn Log) -> LogPosition {
        let position = append_batch(log, batch);
        self.insert_position(batch.digest(), position, batch.bytes().len(), weight);
        self.cache.insert(position, batch.clone());
        self.cache_bytes += batch.bytes().len();
        self.shrink_cache();
        position
    }

    /// Like `log_batch` for a batch that is logged already. Returns `None` if it is not.
    pub fn renew_batch(&mut self, digest: &Digest, log: &mut dyn Log) -> Option<LogPosition> {
        self.find_reusable_position(digest)
            .or_else(|| Some(self.log_batch(&self.read_batch(digest, log)?, self.get_weight(digest)?, log)))
    }

    pub fn get_cached_batch(&self, digest: &Digest) -> Option<&Batch> {
        self.cache.get(&self.index.get(digest)?.position)
    }

    /// Returns the size of a logged batch, and the job that reads it.
    pub fn prepare_read(&self, digest: &Digest, log: &dyn Log) -> Option<(usize, Job<Option<Batch>>)> {
        let logged = self.index.get(digest)?;
        Some((logged.size_bytes, prepare_batch_read(log, logged.position, *digest)))
    }

    /// Returns whether `read_batch` would not wait for the disk. Otherwise it requests the batch for `start_load`.
    pub fn poll_cached(&self, digest: &Digest) -> bool {
        let needs_load = self.is_logged(digest) && self.get_cached_batch(digest).is_none();
        self.requested_digest.update(|requested| requested.or(needs_load.then_some(*digest)));
        !needs_load
    }

    /// The same for `renew_batch`.
    pub fn poll_renewable(&self, digest: &Digest) -> bool {
        self.find_reusable_position(digest).is_some() || self.poll_cached(digest)
    }

    /// Returns the job that reads the first batch that was requested since the last call, unless one is running.
    pub fn start_load(&mut self, log: &dyn Log) -> Option<Job<Option<Batch>>> {
        let digest = self.requested_digest.take().filter(|_| !self.is_loading)?;
        let (_, job) = self.prepare_read(&digest, log)?;
        self.is_loading = true;
        Some(job)
    }

    /// Logs `batch` again, since the cache evicts by position.
    pub fn finish_load(&mut self, batch: Option<Batch>, log: &mut dyn Log) {
        self.is_loading = false;
        if let Some(batch) = batch.filter(|batch| self.get_cached_batch(&batch.digest()).is_none())
            && let Some(weight) = self.get_weight(&batch.digest())
        {
            self.append_copy(&batch, weight, log);
        }
    }

    /// It may wait for the disk.
    pub fn read_batch(&self, digest: &Digest, log: &dyn Log) -> Option<Batch> {
        let position = self.index.get(digest)?.position;
        self.cache.get(&position).cloned().or_else(|| read_batch(log, position, *digest))
    }

    pub fn was_fetched(&self, digest: &Digest, peer: ValidatorIndex) -> bool {
        self.index.get(digest).is_some_and(|logged| logged.recipients.get().contains(peer))
    }

    /// Returns whether `peer` has fetched the batch before, and notes that it has now.
    pub fn record_fetch(&self, digest: &Digest, peer: ValidatorIndex) -> bool {
        self.index.get(digest).is_some_and(|logged| {
            let mut recipients = logged.recipients.get();
            recipients.insert(peer);
            logged.recipients.replace(recipients).contains(peer)
        })
    }

    pub fn evict_batch(&mut self, digest: &Digest) {
        if let Some(batch) = self.index.get(digest).and_then(|logged| self.cache.remove(&logged.position)) {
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

    pub fn get_horizon(&self) -> LogPosition {
        self.horizon
    }

    /// Returns the new horizon, which never decreases.
    pub fn raise_horizon(&mut self, horizon: LogPosition) -> LogPosition {
        self.horizon = self.horizon.max(horizon);
        self.raise_reuse_start(horizon);
        self.shrink_cache();
        self.horizon
    }

    pub fn release_before(&mut self, before: LogPosition) {
        self.index.retain(|_, logged| logged.position >= before);
    }
}

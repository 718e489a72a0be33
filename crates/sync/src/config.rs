//! The identity and the tuning of a sync service.

use std::sync::Arc;
use std::time::Duration;

use mojave_flow::Backoff;
use mojave_types::{Micros, Network, ShardId, ValidatorId};

pub struct Config {
    pub network: Arc<Network>,
    pub id: ValidatorId,
    pub tuning: Tuning,
    pub seed: [u8; 32],
}

impl Config {
    /// Returns the validators of `shard`, without this one.
    pub(crate) fn list_peers(&self, shard: ShardId) -> impl Iterator<Item = ValidatorId> + use<> {
        let own_id = self.id;
        let members = self.network.committee_size.members().iter();
        members.map(move |index| ValidatorId { shard, index }).filter(move |id| *id != own_id)
    }

    pub(crate) fn get_backup_export_delay(&self) -> Micros {
        let interval = self.network.genesis.parameters.snapshot_interval_ms.saturating_mul(1000);
        self.tuning.backup_export_delay.min(interval / 4)
    }
}

#[derive(Clone, Debug)]
pub struct Tuning {
    /// A chunk ends with the row that reaches this size. Manifests match only if the committee agrees on it.
    pub chunk_bytes: usize,
    /// The size of the chunks that may be requested, received or being ingested.
    pub max_buffered_bytes: usize,
    /// The highest rate of bulk traffic in each direction. The measured queueing delay lowers it.
    pub max_bulk_bytes_per_s: u64,
    /// The rate at which one peer may have rows scanned and served.
    pub max_served_bytes_per_s: u64,
    /// How much more of the log is kept while a peer has a lease.
    pub max_leased_log_bytes: u64,
    /// The least amount of releasable log for which a validator orders a checkpoint or snapshots. It must exceed the log of
    /// the rounds that those take, or the shard would never become idle.
    pub min_releasable_log_bytes: u64,
    /// How long a reply may take, beyond the measured reply time, before the request is repeated.
    pub request_timeout: Micros,
    /// How long a source that lacks a download's subject is not asked for it again.
    pub retry_delay: Micros,
    /// How long a small bucket waits for others that are being downloaded, to share one ingestion with them.
    pub max_batch_delay: Micros,
    /// How long the first f+1 exporters of a bucket work alone. At most a quarter of the snapshot interval applies.
    pub backup_export_delay: Micros,
    /// How long a download that blocks execution may get only refusals before a newer snapshot is sought. It doubles
    /// each time.
    pub stall_timeout: Micros,
    /// How long a lease lasts without renewal. It doubles for a peer whose lease has expired.
    pub lease_timeout: Micros,
    /// The log and staged copies outlive their snapshots by this long, for peers that are briefly behind.
    pub min_retention: Micros,
    /// How often the certified checkpoint and the staged buckets after it are verified, besides at the start.
    pub scrub_interval: Micros,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            chunk_bytes: 256 << 10,
            max_buffered_bytes: 96 << 20,
            max_bulk_bytes_per_s: 500_000_000,
            max_served_bytes_per_s: 250_000_000,
            max_leased_log_bytes: 1 << 30,
            min_releasable_log_bytes: 4 << 20,
            request_timeout: 500_000,
            retry_delay: 200_000,
            max_batch_delay: 100_000,
            backup_export_delay: 2_000_000,
            stall_timeout: 5_000_000,
            lease_timeout: 15_000_000,
            min_retention: 10_000_000,
            scrub_interval: 3_600_000_000,
        }
    }
}

/// Returns the timeouts of a small request. Its reply counts however late it is.
pub fn create_request_backoff(timeout: Micros) -> Backoff {
    const MAX_DOUBLING_COUNT: u32 = 3;
    Backoff::with_max_doublings(Duration::from_micros(timeout), MAX_DOUBLING_COUNT)
}

/// Returns the time `timer` times two to the power of `doubling_count` after `now`.
pub fn compute_deadline(now: Micros, timer: Micros, doubling_count: u32) -> Micros {
    Backoff::new(Duration::from_micros(timer), Duration::MAX).compute_expiry(doubling_count, now)
}

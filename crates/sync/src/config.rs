//! The identity and the tuning of a sync service.

use std::sync::Arc;

use mojave_types::{Micros, Network, ValidatorId};

pub struct Config {
    pub network: Arc<Network>,
    pub id: ValidatorId,
    pub tuning: Tuning,
    pub seed: [u8; 32],
}

#[derive(Clone, Debug)]
pub struct Tuning {
    /// A chunk ends with the row that reaches this size. Manifests match only if the committee agrees on it.
    pub chunk_bytes: usize,
    /// The download rate of all buckets that execution does not wait for.
    pub max_staging_bytes_per_s: u64,
    /// The rate at which one peer is served.
    pub max_served_bytes_per_s: u64,
    /// How long a small reply may take before another source is asked. It doubles with each miss of a source.
    pub request_timeout: Micros,
    /// How long a source that lacks a download's subject is not asked for it again.
    pub retry_delay: Micros,
    /// How long a small bucket waits for others that are being downloaded, to share one ingestion with them.
    pub max_batch_delay: Micros,
    /// How long a validator that is not among the first f+1 exporters waits before it flushes an exported snapshot.
    /// At most a quarter of the snapshot interval applies.
    pub backup_export_delay: Micros,
    /// How long a download that blocks execution may receive nothing before a newer snapshot is sought.
    pub stall_timeout: Micros,
    /// How long a checkpoint is kept for a peer after its last request.
    pub lease_timeout: Micros,
    /// How long requests can keep an outdated checkpoint.
    pub max_lease_duration: Micros,
    /// How long requests for a snapshot can keep the log that follows it.
    pub max_log_lease_duration: Micros,
    /// The log and staged copies outlive their snapshots by this long, for peers that are briefly behind.
    pub min_retention: Micros,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            chunk_bytes: 4 << 20,
            max_staging_bytes_per_s: 100_000_000,
            max_served_bytes_per_s: 200_000_000,
            request_timeout: 500_000,
            retry_delay: 200_000,
            max_batch_delay: 100_000,
            backup_export_delay: 2_000_000,
            stall_timeout: 5_000_000,
            lease_timeout: 15_000_000,
            max_lease_duration: 3_600_000_000,
            max_log_lease_duration: 120_000_000,
            min_retention: 10_000_000,
        }
    }
}

/// Timers are at least this long, so that one set to zero neither spins nor stays zero when it doubles.
const MIN_TIMER: Micros = 1000;

/// Returns the time `timer` times two to the power of `doubling_count` after `now`.
pub fn compute_deadline(now: Micros, timer: Micros, doubling_count: u32) -> Micros {
    now.saturating_add(timer.max(MIN_TIMER).saturating_mul(2_u64.saturating_pow(doubling_count)))
}

/// Returns how long `byte_count` takes at `bytes_per_s`.
pub fn compute_transfer_time(byte_count: usize, bytes_per_s: u64) -> Micros {
    (byte_count as u64).saturating_mul(1_000_000) / bytes_per_s.max(1)
}

/// A token bucket, kept as the time at which all spent bytes are paid for.
#[derive(Clone, Copy, Default)]
pub struct RateLimiter {
    paid_at: Micros,
}

impl RateLimiter {
    const BURST: Micros = 50_000;

    pub fn get_ready_time(&self) -> Micros {
        self.paid_at.saturating_sub(Self::BURST)
    }

    pub fn spend_bytes(&mut self, byte_count: usize, bytes_per_s: u64, now: Micros) {
        self.paid_at = self.paid_at.max(now).saturating_add(compute_transfer_time(byte_count, bytes_per_s));
    }
}

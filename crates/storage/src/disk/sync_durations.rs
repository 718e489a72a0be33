//! A histogram of the time that the disk takes for a sync.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The inclusive upper bounds of the buckets. One further bucket has none.
const BUCKET_BOUNDS_US: [u64; 14] = [
    100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000,
];

/// One thread records while others read.
#[derive(Debug, Default)]
pub struct SyncDurations {
    counts: [AtomicU64; BUCKET_BOUNDS_US.len() + 1],
    total_us: AtomicU64,
}

impl SyncDurations {
    pub fn record_sync(&self, duration: Duration) {
        let duration_us = duration.as_micros() as u64;
        let index = BUCKET_BOUNDS_US.partition_point(|bound_us| *bound_us < duration_us);
        self.counts[index].fetch_add(1, Ordering::Relaxed);
        self.total_us.fetch_add(duration_us, Ordering::Relaxed);
    }

    /// Returns each bucket's upper bound in seconds, and its count, which is not cumulative.
    pub fn list_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = BUCKET_BOUNDS_US.iter().map(|bound_us| *bound_us as f64 / 1e6).chain([f64::INFINITY]);
        bounds.zip(self.counts.iter().map(|count| count.load(Ordering::Relaxed))).collect()
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.total_us.load(Ordering::Relaxed))
    }
}

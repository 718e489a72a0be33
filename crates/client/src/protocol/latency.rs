//! Latency estimates and backoff.

use mojave_types::{Micros, SUBSCRIPTION_LIFETIME_MS};

use crate::ClientConfig;

/// The longest wait for one validator, which must end before the validator forgets a subscription.
pub const MAX_RETRY_TIMEOUT: Micros = SUBSCRIPTION_LIFETIME_MS * 800;
/// The estimate averages about this many samples. Answers come in bursts, one per block, so it spans several.
const WINDOW_SAMPLE_COUNT: u64 = 128;

/// Returns `base` doubled `count` times, at most `limit`.
pub fn compute_backoff(base: Micros, count: u8, limit: Micros) -> Micros {
    base.max(1000).saturating_mul(1 << count.min(32)).min(limit)
}

/// A moving average of a latency and of its absolute deviation.
#[derive(Clone, Copy, Default)]
pub struct LatencyEstimate {
    sample_count: u64,
    mean: Micros,
    deviation: Micros,
}

impl LatencyEstimate {
    pub fn record(&mut self, latency: Micros) {
        let latency = latency.min(MAX_RETRY_TIMEOUT);
        let deviation = if self.sample_count == 0 { latency / 2 } else { latency.abs_diff(self.mean) };
        self.sample_count = (self.sample_count + 1).min(WINDOW_SAMPLE_COUNT);
        let average = |old: Micros, new: Micros| (old * (self.sample_count - 1) + new) / self.sample_count;
        (self.mean, self.deviation) = (average(self.mean, latency), average(self.deviation, deviation));
    }

    pub fn get_mean(&self) -> Option<Micros> {
        (self.sample_count > 0).then_some(self.mean)
    }

    /// Returns the time within which most answers arrive.
    pub fn get_expected(&self, config: &ClientConfig) -> Micros {
        self.get_mean().map_or(config.initial_retry_timeout / 2, |mean| mean + self.deviation)
    }

    /// Returns how much longer than [`Self::get_expected`] an answer may take before it counts as lost.
    pub fn get_margin(&self, config: &ClientConfig) -> Micros {
        let measured = self.get_mean().map(|mean| (3 * self.deviation).max(mean / 2));
        measured
            .unwrap_or(config.initial_retry_timeout / 2)
            .max(config.min_retry_timeout)
            .min(MAX_RETRY_TIMEOUT)
    }

    /// Returns the timeout after `timeout_count` earlier ones.
    pub fn get_timeout(&self, config: &ClientConfig, timeout_count: u8) -> Micros {
        let timeout = self.get_expected(config).saturating_add(self.get_margin(config));
        compute_backoff(timeout, timeout_count, MAX_RETRY_TIMEOUT)
    }
}

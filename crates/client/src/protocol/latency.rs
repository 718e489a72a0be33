//! Latency estimates and backoff.

use mojave_flow::compute_backoff;
use mojave_types::Micros;

use crate::ClientConfig;

/// The longest interval between resends, unless the round trip is longer. A resend never invalidates an earlier reply.
pub const MAX_RETRY_TIMEOUT: Micros = 8_000_000;
/// The estimate averages about this many samples. Answers come in bursts, one per block, so it spans several.
const WINDOW_SAMPLE_COUNT: u64 = 128;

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

    /// Records the latency of an exchange that may have outlasted an outage.
    pub fn record_bounded(&mut self, latency: Micros, config: &ClientConfig) {
        self.record(latency.min(self.get_timeout(config, 1)));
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

//! Limits the payments in flight by their latency. A fixed limit is either slow over a long round trip, or queues so many
//! payments on a slow shard that they time out.

use std::time::Duration;

/// It is also the number of payments that are signed together.
pub const MIN_WINDOW_SIZE: usize = 512;
const MAX_WINDOW_SIZE: usize = 64 * MIN_WINDOW_SIZE;
/// The queueing delay that the window may cause, besides a multiple of the lowest latency. Validators shed load at 450 ms.
const TARGET_DELAY: Duration = Duration::from_millis(400);

pub struct Window {
    size: f64,
    min_latency: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self { size: 8.0 * MIN_WINDOW_SIZE as f64, min_latency: Duration::MAX }
    }

    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// Per round trip, the size doubles while `latency` is low, and otherwise shrinks by a quarter.
    pub fn record_latency(&mut self, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        // A payment to another shard takes almost twice as long as a local one.
        let change = if latency <= 3 * self.min_latency + TARGET_DELAY { 1.0 } else { -0.25 };
        self.size = (self.size + change).clamp(MIN_WINDOW_SIZE as f64, MAX_WINDOW_SIZE as f64);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns the rate and the highest latency of a payout on a shard that serves one queue in order.
    fn simulate_payout(capacity_per_s: u32, base_latency: Duration) -> (f64, Duration) {
        const ROW_COUNT: u32 = 500_000;
        let (mut window, mut in_flight) = (Window::new(), VecDeque::new());
        let [mut now, mut busy_until, mut max_latency] = [Duration::ZERO; 3];
        for _ in 0..ROW_COUNT {
            while in_flight.len() < window.get_size() {
                busy_until = busy_until.max(now) + Duration::from_secs(1) / capacity_per_s;
                in_flight.push_back((now, busy_until + base_latency));
            }
            let sent_at;
            (sent_at, now) = in_flight.pop_front().unwrap();
            window.record_latency(now - sent_at);
            max_latency = max_latency.max(now - sent_at);
        }
        (f64::from(ROW_COUNT) / now.as_secs_f64(), max_latency)
    }

    #[test]
    fn window_fills_a_shard_without_nearing_the_timeout() {
        for (capacity_per_s, latency_ms) in [(500, 20), (1000, 1000), (20_000, 1000), (50_000, 20)] {
            let (rate, max_latency) = simulate_payout(capacity_per_s, Duration::from_millis(latency_ms));
            assert!(rate > 0.8 * f64::from(capacity_per_s), "{rate} of {capacity_per_s} per second");
            assert!(
                max_latency < crate::session::DEFAULT_TIMEOUT / 2,
                "{max_latency:?} at {capacity_per_s} per second"
            );
        }
    }
}

//! Chooses the purchases whose seller is watched for `latency_ms.decided`.
//!
//! A watch costs validators work that the measured traffic would not cause, so a busy thread watches only a sample.

use mojave_types::Micros;

/// A thread watches at most one purchase per this interval, on average.
const WATCH_INTERVAL: Micros = 4000;
/// So a low rate of random arrivals is watched completely.
const MAX_BURST_COUNT: u64 = 64;

#[derive(Default)]
pub struct DecisionSampler {
    /// When the watches so far would have been sent at one per interval.
    scheduled_until: Micros,
    skipped_count: u32,
}

impl DecisionSampler {
    /// Returns 0 to skip a purchase, and otherwise the number of purchases that it stands for.
    pub fn draw_weight(&mut self, now: Micros) -> u32 {
        if self.scheduled_until > now + MAX_BURST_COUNT * WATCH_INTERVAL {
            self.skipped_count += 1;
            return 0;
        }
        self.scheduled_until = self.scheduled_until.max(now) + WATCH_INTERVAL;
        1 + std::mem::take(&mut self.skipped_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_purchases_of_a_busy_thread_are_watched_and_stand_for_all() {
        let mut sampler = DecisionSampler::default();
        let weights: Vec<_> = (0..=20_000).map(|index| sampler.draw_weight(index * 50)).collect();
        assert_eq!(weights.iter().filter(|weight| **weight > 0).count(), 250 + 65);
        assert_eq!(weights.iter().sum::<u32>(), 20_001);
    }
}

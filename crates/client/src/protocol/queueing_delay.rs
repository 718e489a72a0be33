//! By how much load has raised the latency of one shard.
//!
//! A busy validator answers nothing while it executes a commit, not even a ping, and its vertices may miss several
//! commits. It still orders what it has admitted, so a resend would only be verified and executed twice. Every timeout
//! therefore grows with this delay. See `journal/decisions/backlog-pacing.md`.

use mojave_types::{CommitteeSize, Micros, ValidatorIndex};

/// A latency up to this multiple of the lowest is no sign of load.
const NORMAL_LATENCY_FACTOR: f64 = 1.5;
/// A timeout grows by this multiple of the delay, and at most by `MAX_EXTRA_TIMEOUT`.
const EXTRA_TIMEOUT_FACTOR: Micros = 3;
const MAX_EXTRA_TIMEOUT: Micros = 2_000_000;
/// Commits under load differ widely, so the extra timeout falls only by the elapsed time divided by this.
const DECAY_DIVISOR: Micros = 2;

pub struct QueueingDelay {
    size: CommitteeSize,
    /// The latency of each validator's newest answer, and when that arrived.
    samples: Vec<Option<(Micros, Micros)>>,
    lowest_latency: Micros,
    /// The extra timeout, and when it had that value.
    peak: (Micros, Micros),
}

impl QueueingDelay {
    pub fn new(size: CommitteeSize) -> Self {
        Self { size, samples: vec![None; size.0], lowest_latency: Micros::MAX, peak: (0, 0) }
    }

    /// Notes that `validator` has answered a submission after `latency`. Only the (f+1)-th highest latency counts, which f
    /// validators cannot raise above that of an honest one.
    pub fn record_answer(&mut self, validator: ValidatorIndex, latency: Micros, now: Micros) {
        let sample = &mut self.samples[validator.index()];
        if sample.is_some_and(|(_, answered_at)| answered_at == now) {
            return;
        }
        *sample = Some((latency, now));
        let mut latencies: Vec<_> = self.samples.iter().flatten().map(|(latency, _)| *latency).collect();
        // With fewer samples, f validators could lower it too.
        if latencies.len() < self.size.quorum() {
            return;
        }
        let index = latencies.len() - self.size.weak_quorum();
        let latency = *latencies.select_nth_unstable(index).1;
        self.lowest_latency = self.lowest_latency.min(latency);
        let delay = latency.saturating_sub((self.lowest_latency as f64 * NORMAL_LATENCY_FACTOR) as Micros);
        let extra_timeout = delay.saturating_mul(EXTRA_TIMEOUT_FACTOR).min(MAX_EXTRA_TIMEOUT);
        self.peak = (extra_timeout.max(self.get_extra_timeout(now)), now);
    }

    /// Returns how much longer than usual a validator of this shard may be silent.
    pub fn get_extra_timeout(&self, now: Micros) -> Micros {
        self.peak.0.saturating_sub(now.saturating_sub(self.peak.1) / DECAY_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_f_plus_1_late_validators_raise_the_timeout_and_it_falls_again() {
        let mut delay = QueueingDelay::new(CommitteeSize(10));
        (0..10).for_each(|index| delay.record_answer(ValidatorIndex(index), 200_000, 0));
        (0..3).for_each(|index| delay.record_answer(ValidatorIndex(index), 8_000_000, 1));
        assert_eq!(delay.get_extra_timeout(1), 0);
        delay.record_answer(ValidatorIndex(3), 8_000_000, 1);
        assert_eq!([1, 4_000_001].map(|now| delay.get_extra_timeout(now)), [MAX_EXTRA_TIMEOUT, 0]);
    }
}

//! Timeouts with exponential backoff, and the round-trip estimate.

use std::collections::VecDeque;

use mojave_types::{Micros, compute_backoff};

use crate::api::Timing;

/// Keeps a timeout of zero from repeating without any time passing.
const MIN_TIMEOUT: Micros = 1000;
const ROUND_TRIP_SAMPLE_COUNT: usize = 9;
const INITIAL_ROUND_TRIP: Micros = 50_000;

/// Derives the timeouts from `Timing` and the median time from an own proposal to its certificate.
pub(crate) struct Timeouts {
    pub timing: Timing,
    samples: VecDeque<Micros>,
    round_trip: Micros,
}

impl Timeouts {
    pub fn new(timing: Timing) -> Self {
        Self { timing, samples: VecDeque::new(), round_trip: INITIAL_ROUND_TRIP }
    }

    pub fn record_round_trip(&mut self, sample: Micros) {
        self.samples.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.round_trip = sorted[(sorted.len() - 1) / 2];
    }

    pub fn round_trip(&self) -> Micros {
        self.round_trip
    }

    pub fn get_grace(&self) -> Micros {
        let grace = self.round_trip.saturating_mul(self.timing.grace_percent) / 100;
        grace.max(self.timing.min_grace).min(self.timing.max_grace)
    }

    pub fn get_vote_delay(&self) -> Micros {
        (self.round_trip / 8).min(self.timing.max_vote_delay)
    }

    pub fn get_retry_timeout(&self, attempt_count: u32) -> Micros {
        let first = self.timing.retry_timeout.max(self.round_trip.saturating_mul(3));
        compute_backoff(first, attempt_count, self.timing.max_retry_timeout.max(MIN_TIMEOUT))
    }
}

/// A timer whose timeout doubles each time that it fires.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    pub deadline: Option<Micros>,
    attempt_count: u32,
}

impl Backoff {
    pub fn fire_at(deadline: Micros) -> Self {
        Self { deadline: Some(deadline), attempt_count: 0 }
    }

    pub fn reset_attempts(&mut self) {
        self.attempt_count = 0;
    }

    /// Returns whether the timer has fired, and then restarts it. Starts a stopped timer.
    pub fn poll_expiry(&mut self, timeouts: &Timeouts, now: Micros) -> bool {
        let has_fired = self.deadline.is_some_and(|deadline| deadline <= now);
        if has_fired || self.deadline.is_none() {
            self.deadline = Some(now.saturating_add(timeouts.get_retry_timeout(self.attempt_count)));
            self.attempt_count = self.attempt_count.saturating_add(1);
        }
        has_fired
    }
}

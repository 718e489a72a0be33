//! Whether a path is open for sending. It opens when the peer returns the random challenge of a full-size probe, which
//! proves that the destination is the peer's and that the MTU suffices.

use std::time::{Duration, Instant};

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(125);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The probes that a closed path sends without further traffic.
const UNPROMPTED_PROBE_COUNT: u8 = 3;
/// A path that fails within this time waits twice as long as before until it is probed again.
const MIN_STABLE_LIFETIME: Duration = Duration::from_secs(5);
const MAX_REOPENING_DELAY: Duration = Duration::from_secs(16);

pub(super) struct Prober {
    /// `None` while closed.
    opened_at: Option<Instant>,
    /// Challenges are consecutive since the path last closed, so that an answer counts however late it is.
    first_challenge: u64,
    challenge_count: u64,
    /// Selects one of the peer's addresses. While the path is closed, each probe tries the next.
    destination_index: u64,
    remaining_probe_count: u8,
    next_probe_at: Instant,
    probe_interval: Duration,
    reopening_delay: Duration,
}

impl Prober {
    pub fn new(now: Instant) -> Self {
        Self {
            opened_at: None,
            first_challenge: rand::random(),
            challenge_count: 0,
            destination_index: 0,
            remaining_probe_count: UNPROMPTED_PROBE_COUNT,
            next_probe_at: now,
            probe_interval: MIN_PROBE_INTERVAL,
            reopening_delay: Duration::ZERO,
        }
    }

    pub fn is_open(&self) -> bool {
        self.opened_at.is_some()
    }

    pub fn count_unanswered_probes(&self) -> u64 {
        if self.is_open() { 0 } else { self.challenge_count }
    }

    pub fn get_destination_index(&self) -> usize {
        (self.destination_index + self.count_unanswered_probes().saturating_sub(1)) as usize
    }

    /// Allows one more probe, because the connection has traffic.
    pub fn request_probe(&mut self) {
        self.remaining_probe_count = self.remaining_probe_count.max(1);
    }

    /// Returns the time of a closed path's next probe.
    pub fn get_probe_time(&self) -> Option<Instant> {
        (!self.is_open() && self.remaining_probe_count > 0).then_some(self.next_probe_at)
    }

    /// Returns the challenge of a new probe.
    pub fn start_probe(&mut self, now: Instant) -> u64 {
        self.remaining_probe_count = self.remaining_probe_count.saturating_sub(1);
        self.next_probe_at = now + self.probe_interval;
        self.probe_interval = MAX_PROBE_INTERVAL.min(2 * self.probe_interval);
        self.challenge_count += 1;
        self.first_challenge.wrapping_add(self.challenge_count - 1)
    }

    /// Returns whether `response` answers a probe, and opens the path if so.
    pub fn apply_response(&mut self, response: u64, now: Instant) -> bool {
        let probe_index = response.wrapping_sub(self.first_challenge);
        if probe_index < self.challenge_count && !self.is_open() {
            self.opened_at = Some(now);
            self.destination_index += probe_index;
        }
        probe_index < self.challenge_count
    }

    /// Closes the path after it has lost blocks.
    pub fn record_failure(&mut self, now: Instant) {
        if self.opened_at.is_some_and(|time| time + MIN_STABLE_LIFETIME <= now) {
            self.reopening_delay = Duration::ZERO;
        }
        let reopening_delay = (2 * self.reopening_delay).clamp(MIN_PROBE_INTERVAL, MAX_REOPENING_DELAY);
        *self = Self {
            reopening_delay,
            destination_index: self.destination_index,
            ..Self::new(now + reopening_delay)
        };
    }

    /// Closes the path, and voids the earlier challenges, because the destination is no longer known to be the peer's.
    pub fn invalidate_destination(&mut self, now: Instant) {
        let next_probe_at = if self.is_open() { now } else { self.next_probe_at };
        *self = Self {
            reopening_delay: self.reopening_delay,
            remaining_probe_count: 0,
            ..Self::new(next_probe_at)
        };
    }
}

//! Timeouts with exponential backoff, and the round-trip estimate.

use std::collections::VecDeque;

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, compute_backoff};

use crate::api::Timing;

/// Keeps a timeout of zero from repeating without any time passing.
const MIN_TIMEOUT: Micros = 1000;
/// A round of a bare quorum needs every one of its exchanges, so under heavy loss some take several attempts.
const ATTEMPTS_PER_DOUBLING: u32 = 4;
const ROUND_TRIP_SAMPLE_COUNT: usize = 9;
const INITIAL_ROUND_TRIP: Micros = 50_000;

/// Derives the timeouts from `Timing` and the measured round trips.
pub(crate) struct Timeouts {
    pub timing: Timing,
    /// The times from the newest own proposals to their certificates, and the median of those.
    certificate_times: VecDeque<Micros>,
    round_trip: Micros,
    /// Per peer, the times from the newest own proposals to its votes. `Micros::MAX` stands for no vote.
    vote_times: Vec<[Micros; ROUND_TRIP_SAMPLE_COUNT]>,
    /// The time to a certificate if each voter is as fast as it has recently been. Under loss most certificates wait
    /// for a retransmission, so a timeout that followed `round_trip` would lengthen itself.
    lossless_round_trip: Micros,
    /// The round trip of pings. It is measured only while rounds are slow, and extends every limit of `timing`.
    long_round_trip: Micros,
}

impl Timeouts {
    pub fn new(timing: Timing, size: CommitteeSize) -> Self {
        Self {
            timing,
            certificate_times: VecDeque::new(),
            round_trip: INITIAL_ROUND_TRIP,
            vote_times: vec![[Micros::MAX; ROUND_TRIP_SAMPLE_COUNT]; size.0],
            lossless_round_trip: Micros::MAX,
            long_round_trip: 0,
        }
    }

    pub fn record_certificate_time(&mut self, sample: Micros) {
        self.lower_long_round_trip(sample);
        self.certificate_times.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.certificate_times.push_front(sample);
        let mut sorted = Vec::from(self.certificate_times.clone());
        sorted.sort_unstable();
        self.round_trip = sorted[(sorted.len() - 1) / 2];
    }

    /// Records a vote for the newest own proposal.
    pub fn record_vote_time(&mut self, voter: ValidatorIndex, sample: Micros) {
        let time = &mut self.vote_times[voter.index()][0];
        *time = sample.min(*time);
    }

    /// Evaluates the vote times, and starts those of a new proposal.
    pub fn record_proposal(&mut self) {
        let mut minimums = Vec::with_capacity(self.vote_times.len());
        for times in &mut self.vote_times {
            minimums.extend(times.iter().copied().min());
            times.rotate_right(1);
            times[0] = Micros::MAX;
        }
        minimums.sort_unstable();
        // The own vote completes the quorum.
        self.lossless_round_trip = minimums[CommitteeSize(minimums.len()).quorum().saturating_sub(2)];
    }

    /// Moves the estimate to `sample`, but at most doubles it: pings that were queued during an outage give a few
    /// samples of any size.
    pub fn raise_long_round_trip(&mut self, sample: Micros) {
        self.long_round_trip =
            sample.min(self.long_round_trip.saturating_mul(2).max(self.get_configured_limit() / 3));
    }

    pub fn lower_long_round_trip(&mut self, sample: Micros) {
        self.long_round_trip = self.long_round_trip.min(sample);
    }

    pub fn long_round_trip(&self) -> Micros {
        self.long_round_trip
    }

    /// The limit keeps an outage among the first samples from becoming the estimate.
    pub fn round_trip(&self) -> Micros {
        self.round_trip.max(self.long_round_trip).min(self.get_retry_limit())
    }

    pub fn get_grace(&self) -> Micros {
        let grace = self.round_trip().saturating_mul(self.timing.grace_percent) / 100;
        grace.max(self.timing.min_grace).min(self.timing.max_grace.max(self.long_round_trip))
    }

    pub fn get_vote_delay(&self) -> Micros {
        (self.round_trip() / 8).min(self.timing.max_vote_delay.max(self.long_round_trip / 16))
    }

    pub fn get_fetch_delay(&self) -> Micros {
        self.timing.fetch_delay.max(self.long_round_trip / 8)
    }

    pub fn get_vote_postponement(&self) -> Micros {
        self.timing.vote_postponement.max(self.long_round_trip)
    }

    pub fn get_configured_limit(&self) -> Micros {
        self.timing.max_retry_timeout.max(MIN_TIMEOUT)
    }

    pub fn get_retry_limit(&self) -> Micros {
        self.get_configured_limit().max(self.long_round_trip.saturating_mul(3))
    }

    pub fn get_retry_timeout(&self, attempt_count: u32) -> Micros {
        let first = self
            .timing
            .retry_timeout
            .max(self.round_trip.min(self.lossless_round_trip).max(self.long_round_trip).saturating_mul(3));
        compute_backoff(first, attempt_count, self.get_retry_limit())
    }

    /// Returns the duration above which a round has stalled.
    pub fn get_stall_duration(&self) -> Micros {
        self.get_retry_limit().saturating_mul(3)
    }
}

/// A timer whose timeout doubles after every `ATTEMPTS_PER_DOUBLING` expiries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    pub deadline: Option<Micros>,
    attempt_count: u32,
    /// The reply is large and may be queued on a full link, so the timeout doubles at each expiry after the second.
    pub is_bulk: bool,
}

impl Backoff {
    pub fn fire_at(deadline: Micros) -> Self {
        Self { deadline: Some(deadline), ..Self::default() }
    }

    /// Returns whether the timer has fired, and then restarts it. Starts a stopped timer.
    pub fn poll_expiry(&mut self, timeouts: &Timeouts, now: Micros) -> bool {
        let has_fired = self.deadline.is_some_and(|deadline| deadline <= now);
        if has_fired || self.deadline.is_none() {
            let doubling_count = if self.is_bulk {
                self.attempt_count.saturating_sub(1)
            } else {
                self.attempt_count / ATTEMPTS_PER_DOUBLING
            };
            self.deadline = Some(now.saturating_add(timeouts.get_retry_timeout(doubling_count)));
            self.attempt_count = self.attempt_count.saturating_add(1);
        }
        has_fired
    }
}

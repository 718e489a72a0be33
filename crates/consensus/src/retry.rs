//! Timeouts with exponential backoff, and the delay estimates from which they follow.

use std::time::Duration;

use mojave_flow::{Backoff, DelayEstimator, compute_backoff, select_common_delay, select_quorum_delay};
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

use crate::api::Timing;

/// Keeps a timeout of zero from repeating without any time passing.
const MIN_TIMEOUT: Micros = 1000;
/// A round of a bare quorum needs every one of its exchanges, so under heavy loss some take several attempts.
const ATTEMPTS_PER_DOUBLING: u32 = 4;
const INITIAL_ROUND_TRIP: Micros = 50_000;
/// The timeout of a fetch is at most this many times the limit of the retry timeout.
const MAX_FETCH_DELAY_FACTOR: u64 = 16;

#[derive(Clone, Copy, Default)]
struct Peer {
    /// From own proposals to its votes, and from pings to its pongs.
    round_trips: DelayEstimator,
    /// The arrival time and the delay of its newest vote or fetched reply. A pong is too small to show a slow link.
    newest_reply: Option<(Micros, Micros)>,
}

/// Derives the timeouts from `Timing` and the delays of the peers.
pub(crate) struct Timeouts {
    pub timing: Timing,
    size: CommitteeSize,
    peers: Vec<Peer>,
    /// The peers whose vote for the newest own proposal was measured.
    voters: ValidatorSet,
    /// The usual time from a proposal to its certificate.
    round_trip: Micros,
    /// That time if each voter is as fast as it has recently been. Under loss most certificates wait for a
    /// retransmission, so a timeout that followed `round_trip` would lengthen itself.
    lossless_round_trip: Micros,
    /// It rises only while rounds are slow, and extends every limit of `timing`.
    long_round_trip: Micros,
}

impl Timeouts {
    pub fn new(timing: Timing, size: CommitteeSize) -> Self {
        Self {
            timing,
            size,
            peers: vec![Peer::default(); size.0],
            voters: ValidatorSet::default(),
            round_trip: INITIAL_ROUND_TRIP,
            lossless_round_trip: INITIAL_ROUND_TRIP,
            long_round_trip: 0,
        }
    }

    /// Records a vote for the newest own proposal. One that took longer than any timeout may have waited for an outage.
    pub fn record_vote_time(&mut self, voter: ValidatorIndex, delay: Micros, now: Micros) {
        if !self.voters.contains(voter) && delay <= self.get_retry_limit() {
            self.voters.insert(voter);
            self.peers[voter.index()].round_trips.record_sample(delay);
            self.record_reply_time(voter, delay, now);
        }
    }

    pub fn record_pong_time(&mut self, peer: ValidatorIndex, delay: Micros) {
        self.peers[peer.index()].round_trips.record_sample(delay);
        self.limit_long_round_trip(self.long_round_trip);
    }

    /// Records the time that `peer` took to deliver a requested batch or rounds.
    pub fn record_reply_time(&mut self, peer: ValidatorIndex, delay: Micros, now: Micros) {
        self.peers[peer.index()].newest_reply = Some((now, delay));
    }

    /// Evaluates the samples, and starts those of a new proposal.
    pub fn record_proposal(&mut self) {
        self.voters = ValidatorSet::default();
        let select_delay = |get_delay: fn(&DelayEstimator) -> Option<Micros>| {
            let delays = self.peers.iter().filter_map(|peer| get_delay(&peer.round_trips));
            select_quorum_delay(delays, self.size).unwrap_or(INITIAL_ROUND_TRIP)
        };
        (self.round_trip, self.lossless_round_trip) =
            (select_delay(DelayEstimator::get_median), select_delay(DelayEstimator::get_minimum));
        self.limit_long_round_trip(self.long_round_trip);
    }

    /// Moves the long round trip to that of the peers, but at most doubles it: pings that were queued during an outage
    /// give a few samples of any size.
    pub fn raise_long_round_trip(&mut self) {
        self.limit_long_round_trip(
            self.long_round_trip.saturating_mul(2).max(self.get_configured_limit() / 3),
        );
    }

    fn limit_long_round_trip(&mut self, limit: Micros) {
        let delays = self.peers.iter().filter_map(|peer| peer.round_trips.get_minimum());
        self.long_round_trip = select_common_delay(delays, self.size).min(limit);
    }

    /// Returns the longest delay of a fetched reply that is measured, and for how long a measurement counts.
    pub fn get_max_fetch_delay(&self) -> Micros {
        self.get_retry_limit().saturating_mul(MAX_FETCH_DELAY_FACTOR)
    }

    /// Returns the shortest timeout for a batch or for rounds. When this validator's own link is full, all replies are
    /// late, and asking another peer would only queue another copy on that link. See `journal/decisions/congestion.md`.
    pub fn compute_fetch_timeout(&self, now: Micros) -> Micros {
        let replies = self.peers.iter().filter_map(|peer| peer.newest_reply);
        let recent = replies.filter(|(arrival, _)| now.saturating_sub(*arrival) < self.get_max_fetch_delay());
        let delay = select_common_delay(recent.map(|(_, delay)| delay), self.size);
        delay.saturating_mul(2).min(self.get_max_fetch_delay())
    }

    pub fn long_round_trip(&self) -> Micros {
        self.long_round_trip
    }

    /// The limit keeps pings that waited for an outage from becoming the estimate.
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
        compute_backoff(self.get_first_timeout(), attempt_count, self.get_retry_limit())
    }

    fn get_first_timeout(&self) -> Micros {
        self.timing.retry_timeout.max(self.lossless_round_trip.max(self.long_round_trip).saturating_mul(3))
    }

    /// With `is_bulk`, the reply is large and may be queued on a full link, so the timeout doubles at each expiry after
    /// the second.
    pub fn get_backoff(&self, is_bulk: bool) -> Backoff {
        let [initial, limit] = [self.get_first_timeout(), self.get_retry_limit()].map(Duration::from_micros);
        let backoff = Backoff::new(initial, limit);
        if is_bulk {
            backoff.with_extra_attempts(1)
        } else {
            backoff.with_attempts_per_doubling(ATTEMPTS_PER_DOUBLING)
        }
    }

    /// Returns the duration above which a round has stalled.
    pub fn get_stall_duration(&self) -> Micros {
        self.get_retry_limit().saturating_mul(3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;

    #[test]
    fn fetch_timeout_needs_more_than_f_slow_peers_and_expires() {
        let mut timeouts = Timeouts::new(Timing::default(), CommitteeSize(4));
        for (peer, expected_timeout) in [(ValidatorIndex(1), 0), (ValidatorIndex(2), 6 * SECOND)] {
            timeouts.record_reply_time(peer, 3 * SECOND, 3 * SECOND);
            assert_eq!(timeouts.compute_fetch_timeout(3 * SECOND), expected_timeout);
        }
        assert_eq!(timeouts.compute_fetch_timeout(19 * SECOND), 0);
    }

    #[test]
    fn prompt_vote_replaces_a_late_reply() {
        let mut timeouts = Timeouts::new(Timing::default(), CommitteeSize(4));
        [1, 2].into_iter().for_each(|peer| timeouts.record_reply_time(ValidatorIndex(peer), 3 * SECOND, 0));
        timeouts.record_vote_time(ValidatorIndex(1), 50_000, 0);
        assert_eq!(timeouts.compute_fetch_timeout(0), 100_000);
    }
}

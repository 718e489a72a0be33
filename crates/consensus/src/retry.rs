//! Timeouts with exponential backoff, the round-trip estimate, and the rotation of requests among peers.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::{Micros, ValidatorIndex, ValidatorSet};
use rand::{Rng, RngExt};

use crate::Timing;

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
        let first = self.timing.retry_timeout.max(self.round_trip.saturating_mul(3)).max(MIN_TIMEOUT);
        first.saturating_mul(1 << attempt_count.min(20)).min(self.timing.max_retry_timeout).max(MIN_TIMEOUT)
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

/// Chooses whom to ask.
pub(crate) struct PeerChooser {
    pub peers: ValidatorSet,
    /// Peers whose last request timed out.
    unresponsive: ValidatorSet,
}

impl PeerChooser {
    pub fn new(peers: ValidatorSet) -> Self {
        Self { peers, unresponsive: ValidatorSet::default() }
    }

    pub fn record_reply(&mut self, peer: ValidatorIndex) {
        self.unresponsive.remove(peer);
    }

    /// Returns a random peer that `request` has not asked in this rotation, if possible a responsive one of
    /// `preferred`. Every peer is asked once per rotation.
    fn choose_peer(
        &mut self,
        request: &mut Request,
        preferred: ValidatorSet,
        rng: &mut impl Rng,
    ) -> ValidatorIndex {
        if let Some(previous) = request.last_asked {
            self.unresponsive.insert(previous);
        }
        if 2 * self.unresponsive.len() > self.peers.len() {
            self.unresponsive = ValidatorSet::default();
        }
        if self.peers.is_subset(request.asked) {
            request.asked = ValidatorSet::default();
        }
        let (unasked, responsive) = (self.peers.0 & !request.asked.0, !self.unresponsive.0);
        let tiers = [unasked & preferred.0 & responsive, unasked & preferred.0, unasked & responsive];
        let candidates = ValidatorSet(tiers.into_iter().find(|bits| *bits != 0).unwrap_or(unasked));
        let peer = candidates.iter().nth(rng.random_range(0..candidates.len())).unwrap_or_default();
        request.asked.insert(peer);
        request.last_asked = Some(peer);
        peer
    }
}

/// An item that is requested from one peer after another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Request {
    pub timer: Backoff,
    asked: ValidatorSet,
    last_asked: Option<ValidatorIndex>,
    last_asked_at: Micros,
}

impl Request {
    pub fn start_at(deadline: Micros) -> Self {
        Self { timer: Backoff::fire_at(deadline), ..Self::default() }
    }

    pub fn has_asked_all(&self, chooser: &PeerChooser) -> bool {
        chooser.peers.is_subset(self.asked)
    }

    /// Keeps the timer from firing within `timeout` of the last attempt.
    pub fn extend_timeout(&mut self, timeout: Micros) {
        let deadline = self.last_asked.map(|_| self.last_asked_at.saturating_add(timeout));
        self.timer.deadline = self.timer.deadline.max(deadline);
    }

    /// Returns the peer to ask if the timer has fired. The timeout doubles only from the third peer on,
    /// because the first ones usually just lack the data.
    pub fn poll_peer(
        &mut self,
        preferred: ValidatorSet,
        chooser: &mut PeerChooser,
        timeouts: &Timeouts,
        rng: &mut impl Rng,
        now: Micros,
    ) -> Option<ValidatorIndex> {
        let is_first = self.last_asked.is_none();
        let peer =
            self.timer.poll_expiry(timeouts, now).then(|| chooser.choose_peer(self, preferred, rng))?;
        self.last_asked_at = now;
        if is_first {
            self.timer.attempt_count = 0;
        }
        Some(peer)
    }
}

/// Returns the earliest deadline among `requests`.
pub(crate) fn find_deadline<K, V>(requests: &BTreeMap<K, (Request, V)>) -> Option<Micros> {
    requests.values().filter_map(|(request, _)| request.timer.deadline).min()
}

//! The rotation of requests among peers, and the replies that are expected from them.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_flow::RetryTimer;
use mojave_types::{Micros, ValidatorIndex, ValidatorSet};
use rand::RngExt;

use super::queue_probe::QueueProbe;
use super::round_stream::compute_max_open_requests;
use crate::context::Context;

/// Per peer, unless a `RoundStream` needs more. Evidence that was not requested is dropped without verification.
const MAX_EXPECTED_REPLIES: usize = 16;
/// Per peer. Further requests are not timed.
const MAX_TIMED_REQUESTS: usize = 256;
/// How often an overdue bulk request checks the `QueueProbe`.
const CHECKS_PER_TIMEOUT: u64 = 8;

/// What a timed request asks for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Batch(Digest),
    Rounds,
}

/// An item that is requested from one peer after another.
#[derive(Clone, Copy, Default)]
pub(super) struct Request {
    pub timer: RetryTimer,
    /// See `Timeouts::get_backoff`.
    pub is_bulk: bool,
    /// In the current rotation.
    asked: ValidatorSet,
    ever_asked: ValidatorSet,
    last_asked: Option<ValidatorIndex>,
    last_asked_at: Micros,
    /// Whether `last_asked` had been asked in this rotation before.
    is_repetition: bool,
    /// The holders that have had their turn among the repetitions.
    repeated: ValidatorSet,
}

impl Request {
    pub fn start_at(deadline: Micros) -> Self {
        Self { timer: RetryTimer::fire_at(deadline), ..Self::default() }
    }

    /// Returns a request for an item that may still be in transit.
    pub fn start_after_delay(context: &mut Context) -> Self {
        let deadline = context.now.saturating_add(context.timeouts.get_fetch_delay());
        context.schedule_poll(Some(deadline));
        Self::start_at(deadline)
    }

    pub fn is_due(&self, now: Micros) -> bool {
        self.timer.is_due(now)
    }

    /// Returns whether it has had one attempt per validator, and each peer among `sources` was asked.
    pub fn is_exhausted(&self, sources: ValidatorSet, context: &Context) -> bool {
        self.timer.attempt_count as usize >= context.size.0
            && ValidatorSet(sources.0 & context.peers.0).is_subset(self.ever_asked)
    }

    pub fn has_asked_all(&self, peers: ValidatorSet) -> bool {
        peers.is_subset(self.asked)
    }

    /// Returns the `holders` that may get the next repetition. They take turns, since f of them may never reply.
    fn list_next_holders(&mut self, holders: ValidatorSet) -> ValidatorSet {
        if holders.is_subset(self.repeated) {
            self.repeated = ValidatorSet::default();
        }
        ValidatorSet(holders.0 & !self.repeated.0)
    }

    /// Makes the current attempt wait for the reply to a further request of `sent_at`.
    pub fn restart_timeout(&mut self, sent_at: Micros, context: &Context) {
        let backoff = context.timeouts.get_backoff(self.is_bulk);
        self.timer.deadline = Some(backoff.compute_expiry(self.timer.attempt_count, sent_at));
        self.last_asked_at = sent_at;
    }

    /// Keeps the timer from firing within `timeout` of the last attempt.
    pub fn extend_timeout(&mut self, timeout: Micros) {
        let deadline = self.last_asked.map(|_| self.last_asked_at.saturating_add(timeout));
        self.timer.deadline = self.timer.deadline.max(deadline);
    }
}

pub(crate) struct Requester {
    /// Peers whose last request timed out.
    unresponsive: ValidatorSet,
    /// Per peer, the arrival time of its newest message.
    message_times: Vec<Option<Micros>>,
    expected_reply_counts: Vec<usize>,
    /// Per peer.
    request_times: Vec<BTreeMap<Subject, Micros>>,
    pub queue_probe: QueueProbe,
}

impl Requester {
    pub fn new(context: &Context) -> Self {
        Self {
            unresponsive: ValidatorSet::default(),
            message_times: vec![None; context.size.0],
            expected_reply_counts: vec![0; context.size.0],
            request_times: vec![BTreeMap::new(); context.size.0],
            queue_probe: QueueProbe::new(context.size),
        }
    }

    pub fn record_message(&mut self, peer: ValidatorIndex, now: Micros) {
        self.message_times[peer.index()] = Some(now);
    }

    /// Returns the peers that have sent a message within the duration of a stall, if there are some, but too few for a quorum.
    pub(super) fn find_reachable_minority(&self, context: &Context) -> Option<ValidatorSet> {
        let min_time = context.now.saturating_sub(context.timeouts.get_stall_duration());
        let is_reachable = |peer: &ValidatorIndex| self.message_times[peer.index()] >= Some(min_time);
        let peers: ValidatorSet = context.peers.iter().filter(is_reachable).collect();
        (1..context.size.quorum() - 1).contains(&peers.len()).then_some(peers)
    }

    pub(super) fn record_request(
        &mut self,
        peer: ValidatorIndex,
        subjects: impl Iterator<Item = Subject>,
        context: &Context,
    ) {
        let (request_times, now) = (&mut self.request_times[peer.index()], context.now);
        request_times.retain(|_, time| now.saturating_sub(*time) < context.timeouts.get_max_fetch_delay());
        for subject in subjects {
            // After a repeated request the delay is too short at worst. Timing the first would measure an outage.
            if request_times.len() < MAX_TIMED_REQUESTS || request_times.contains_key(&subject) {
                request_times.insert(subject, now);
            }
        }
    }

    /// Returns the delay of the reply if its request was timed.
    pub fn record_reply(
        &mut self,
        peer: ValidatorIndex,
        subject: Subject,
        context: &mut Context,
    ) -> Option<Micros> {
        self.unresponsive.remove(peer);
        let delay = context.now.saturating_sub(self.request_times[peer.index()].remove(&subject)?);
        context.timeouts.record_reply_time(peer, delay, context.now);
        Some(delay)
    }

    pub(super) fn expect_evidence(&mut self, peer: ValidatorIndex, context: &Context) {
        let count = &mut self.expected_reply_counts[peer.index()];
        *count = compute_max_open_requests(context).max(MAX_EXPECTED_REPLIES).min(*count + 1);
    }

    /// Returns whether evidence from `peer` was requested.
    pub fn accept_evidence(&mut self, peer: ValidatorIndex) -> bool {
        self.unresponsive.remove(peer);
        let count = &mut self.expected_reply_counts[peer.index()];
        std::mem::replace(count, count.saturating_sub(1)) > 0
    }

    /// Returns the peer of `allowed` to ask if the timer of `request` has fired.
    pub(super) fn poll_peer(
        &mut self,
        request: &mut Request,
        preferred: ValidatorSet,
        allowed: ValidatorSet,
        context: &mut Context,
    ) -> Option<ValidatorIndex> {
        if request.is_bulk
            && request.last_asked.is_some()
            && request.is_due(context.now)
            && !self.queue_probe.poll_drained(
                request.last_asked_at,
                self.find_reachable_minority(context),
                context,
            )
        {
            request.timer.deadline =
                Some(context.now.saturating_add(context.timeouts.get_retry_timeout(0) / CHECKS_PER_TIMEOUT));
        }
        if !request.timer.poll_expiry(context.timeouts.get_backoff(request.is_bulk), context.now) {
            return None;
        }
        if let Some(previous) = request.last_asked {
            self.unresponsive.insert(previous);
        }
        if 2 * self.unresponsive.len() > context.peers.len() {
            self.unresponsive = ValidatorSet::default();
        }
        let allowed = ValidatorSet(allowed.0 & context.peers.0);
        if allowed.is_empty() {
            return None;
        }
        if request.has_asked_all(allowed) {
            request.asked = ValidatorSet::default();
        }
        // Under loss a second request to a known holder is the better one, so those alternate with the rotation.
        let holders = ValidatorSet(preferred.0 & allowed.0);
        request.is_repetition =
            !request.is_repetition && !holders.is_empty() && holders.is_subset(request.asked);
        let candidates = if request.is_repetition {
            request.list_next_holders(holders)
        } else {
            ValidatorSet(allowed.0 & !request.asked.0)
        };
        let peer = self.choose_peer(candidates, preferred, context);
        if request.is_repetition {
            request.repeated.insert(peer);
        }
        request.asked.insert(peer);
        request.ever_asked.insert(peer);
        (request.last_asked, request.last_asked_at) = (Some(peer), context.now);
        Some(peer)
    }

    /// Returns a random peer of `unasked`, if possible a responsive one of `preferred`.
    fn choose_peer(
        &self,
        unasked: ValidatorSet,
        preferred: ValidatorSet,
        context: &mut Context,
    ) -> ValidatorIndex {
        let (unasked, responsive) = (unasked.0, !self.unresponsive.0);
        let tiers = [unasked & preferred.0 & responsive, unasked & preferred.0, unasked & responsive];
        let candidates = ValidatorSet(tiers.into_iter().find(|bits| *bits != 0).unwrap_or(unasked));
        candidates.iter().nth(context.rng.random_range(0..candidates.len())).unwrap_or_default()
    }
}

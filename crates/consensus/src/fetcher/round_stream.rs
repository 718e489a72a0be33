//! Requests further rounds from one peer before its reply has arrived, so that catching up does not depend on the round trip.
//!
//! The committee's own progress paces the requests, so a short round trip causes none. They go to one peer, whose replies arrive in
//! order. Each then fits the window of the DAG, and none is buffered.

use std::collections::VecDeque;

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

use crate::context::Context;
use crate::dag::MAX_LOOKAHEAD_ROUNDS;
use crate::message::MAX_PROPOSALS_PER_EVIDENCE;

/// The rounds that are requested per round of the committee.
const REQUEST_RATE: u64 = 4;
/// Only the next reply proves the last round of a reply, and the window starts at the newest proven one.
const OVERLAP_ROUNDS: u64 = 2;

/// The round trip per further open request.
const ROUND_TRIP_PER_REQUEST: Micros = 250_000;

/// On a short round trip, late replies show a slow link. Further ones would wait in its queue, and be requested again.
pub(super) fn compute_max_open_requests(context: &Context) -> usize {
    1 + (context.timeouts.round_trip() / ROUND_TRIP_PER_REQUEST) as usize
}

pub(super) struct RoundStream {
    pub peer: ValidatorIndex,
    /// The distance between the first rounds of two requests.
    step: u64,
    /// The first round of each open request, and the start of its timeout.
    requests: VecDeque<(Round, Micros)>,
    /// The committee's round at the newest request.
    committee_round: Round,
}

impl RoundStream {
    /// Follows `first_request` to `peer`.
    pub fn new(
        peer: ValidatorIndex,
        first_request: (Round, Micros),
        committee_round: Round,
        size: CommitteeSize,
    ) -> Self {
        // A reply keeps room for two proposals per author in its last round.
        let reply_round_count = MAX_LOOKAHEAD_ROUNDS.min((MAX_PROPOSALS_PER_EVIDENCE / size.0 - 1) as u64);
        Self {
            peer,
            step: reply_round_count - OVERLAP_ROUNDS,
            requests: [first_request].into(),
            committee_round,
        }
    }

    /// Returns the first round of a further request, if one is due. It may be above `committee_round`, which the peer will
    /// have passed when the request arrives.
    pub fn poll_request(&mut self, committee_round: Round, context: &Context) -> Option<Round> {
        let first_round = self.requests.back()?.0 + self.step;
        let is_due = committee_round.count_since(self.committee_round) >= self.step / REQUEST_RATE;
        (is_due && self.requests.len() < compute_max_open_requests(context)).then(|| {
            self.requests.push_back((first_round, context.now));
            self.committee_round = committee_round;
            first_round
        })
    }

    /// Takes the progress of a reply. Returns when the timeout for the following rounds starts, unless a new request is needed.
    pub fn record_delivery(&mut self, complete_round: Round, now: Micros) -> Option<Micros> {
        let open_count = self.requests.len();
        self.requests.retain(|(first_round, _)| complete_round < *first_round + self.step / 2);
        // On a slow link the next reply was queued behind this one. A peer that delivers only a few rounds gains no time.
        let is_answered = self.requests.len() < open_count;
        let (_, started_at) = self.requests.front_mut().filter(|_| open_count > 1)?;
        if is_answered {
            *started_at = now;
        }
        Some(*started_at)
    }
}

//! Requests further rounds from one peer before its reply has arrived, so that catching up does not depend on the round trip.
//!
//! The committee's own progress paces the requests, so a short round trip causes none. They go to one peer, whose replies arrive in
//! order. Each then fits the window of the DAG, and none is buffered.

use std::collections::VecDeque;

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

use super::requester::MAX_EXPECTED_REPLIES;
use crate::dag::MAX_LOOKAHEAD_ROUNDS;
use crate::message::MAX_PROPOSALS_PER_EVIDENCE;

/// The rounds that are requested per round of the committee.
const REQUEST_RATE: u64 = 4;
/// Only the next reply proves the last round of a reply, and the window starts at the newest proven one.
const OVERLAP_ROUNDS: u64 = 2;

pub(super) struct RoundStream {
    pub peer: ValidatorIndex,
    /// The distance between the first rounds of two requests.
    step: u64,
    /// The first round and the time of each open request.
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
    pub fn poll_request(&mut self, committee_round: Round, now: Micros) -> Option<Round> {
        let first_round = self.requests.back()?.0 + self.step;
        let is_due = committee_round.count_since(self.committee_round) >= self.step / REQUEST_RATE;
        (is_due && self.requests.len() < usize::from(MAX_EXPECTED_REPLIES)).then(|| {
            self.requests.push_back((first_round, now));
            self.committee_round = committee_round;
            first_round
        })
    }

    /// Takes the progress of a reply. Returns when the request for the following rounds was sent, unless a new one is needed.
    pub fn record_delivery(&mut self, complete_round: Round) -> Option<Micros> {
        let has_further_request = self.requests.len() > 1;
        self.requests.retain(|(first_round, _)| complete_round < *first_round + self.step / 2);
        self.requests.front().filter(|_| has_further_request).map(|(_, sent_at)| *sent_at)
    }
}

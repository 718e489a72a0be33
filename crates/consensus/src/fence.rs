//! The recovery fence, which keeps a validator with a lost or rolled-back log from signing twice.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_flow::RetryTimer;
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use crate::context::{Context, IMMEDIATELY};
use crate::message::Message;
use crate::verifier::Verifier;
use crate::vertex::Votes;

/// A signature for round r has a sequence of at least `r << SEQUENCE_SHIFT`. A validator that skips the rounds
/// in which it may have signed thereby also skips the sequences that it may have used.
const SEQUENCE_SHIFT: u32 = 20;
/// If f+1 validators are seen to have signed in round H, then this one never signed above H plus this.
const FENCE_ROUNDS: u64 = 2;

/// What a validator must remember in order to sign safely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SigningState {
    /// The sequence of the newest signature.
    pub sequence: u64,
    /// Nothing is signed for a lower round.
    pub min_round: Round,
    /// The log is known to be incomplete, and `min_round` does not account for that yet.
    pub is_recovering: bool,
}

impl SigningState {
    pub fn get_recovery_round(&self) -> Round {
        if self.is_recovering { Round::MAX } else { self.min_round }
    }
}

struct Query {
    nonce: [u8; 16],
    timer: RetryTimer,
    repliers: ValidatorSet,
    /// Peers whose own query has arrived since this one started.
    queriers: ValidatorSet,
    /// Per validator, the highest round for which a reply has shown its signature.
    signed_rounds: Vec<Round>,
}

pub(crate) struct Fence {
    size: CommitteeSize,
    own_index: ValidatorIndex,
    pub state: SigningState,
    query: Option<Query>,
    /// The highest round that f+1 validators had signed when the query ended.
    start_round: Round,
    /// Per validator, the ballot with the highest sequence. Only its signer verifies it.
    newest: Vec<Option<Arc<Votes>>>,
    /// Per validator, the logged ballot with the highest round.
    highest: Vec<Option<Arc<Votes>>>,
}

impl Fence {
    pub fn new(size: CommitteeSize, own_index: ValidatorIndex) -> Self {
        let empty = vec![None; size.0];
        Self {
            size,
            own_index,
            state: SigningState::default(),
            query: None,
            start_round: Round(0),
            newest: empty.clone(),
            highest: empty,
        }
    }

    pub fn can_sign(&self, round: Round) -> bool {
        self.query.is_none() && round >= self.state.min_round
    }

    pub fn allocate_sequence(&mut self, round: Round) -> u64 {
        self.state.sequence = (self.state.sequence + 1).max(round.0 << SEQUENCE_SHIFT);
        self.state.sequence
    }

    /// Notes a ballot that came from its signer or has a valid signature.
    pub fn observe_votes(&mut self, votes: &Arc<Votes>) {
        let newest = &mut self.newest[votes.voter.index()];
        if newest.as_ref().is_none_or(|newest| newest.sequence < votes.sequence) {
            *newest = Some(votes.clone());
        }
    }

    pub fn is_highest(&self, votes: &Votes) -> bool {
        let highest = self.highest[votes.voter.index()].as_ref();
        highest.is_none_or(|highest| highest.get_highest_round() < votes.get_highest_round())
    }

    /// Notes a ballot that is in the log.
    pub fn observe_logged_votes(&mut self, votes: &Arc<Votes>) {
        self.observe_votes(votes);
        if self.is_highest(votes) {
            self.highest[votes.voter.index()] = Some(votes.clone());
        }
    }

    pub fn list_highest(&self) -> Vec<Arc<Votes>> {
        self.highest.iter().flatten().cloned().collect()
    }

    pub fn build_reply(&self, querier: ValidatorIndex) -> Vec<Arc<Votes>> {
        self.highest.iter().chain([&self.newest[querier.index()]]).flatten().cloned().collect()
    }

    pub fn start_query(&mut self, nonce: [u8; 16]) {
        self.query = Some(Query {
            nonce,
            timer: RetryTimer::fire_at(0),
            repliers: ValidatorSet::default(),
            queriers: ValidatorSet::default(),
            signed_rounds: vec![Round(0); self.size.0],
        });
    }

    pub fn has_open_query(&self) -> bool {
        self.query.is_some()
    }

    /// Returns whether a peer may have signed in `round` before this validator started.
    pub fn is_before_start(&self, round: Round) -> bool {
        self.has_open_query() || round <= self.start_round + FENCE_ROUNDS
    }

    /// Repeats the open query to the peers that have not replied.
    pub fn poll_query(&mut self, context: &mut Context) {
        let Some(Query { nonce, timer, repliers, .. }) = &mut self.query else { return };
        if context.poll_retry(timer) {
            context.send_to_all(
                ValidatorSet(!repliers.0),
                Message::FenceQuery { nonce: *nonce },
                IMMEDIATELY,
            );
        }
    }

    /// Repeats the open query once to `querier`, which has just started and so has probably missed it.
    pub fn repeat_query(&mut self, querier: ValidatorIndex, context: &mut Context) {
        if let Some(query) = &mut self.query
            && !query.repliers.contains(querier)
            && query.queriers.insert(querier)
        {
            context.send_to(querier, Message::FenceQuery { nonce: query.nonce }, IMMEDIATELY);
        }
    }

    /// Counts the first reply of `from` to the open query. Returns whether `state` has changed and must be logged.
    pub fn handle_reply(
        &mut self,
        from: ValidatorIndex,
        nonce: [u8; 16],
        ballots: &[Arc<Votes>],
        verifier: &Verifier,
        context: &mut Context,
    ) -> bool {
        if !self.query.as_mut().is_some_and(|query| query.nonce == nonce && query.repliers.insert(from)) {
            return false;
        }
        let (previous_state, validity) =
            (self.state, verifier.verify_ballots(ballots.iter(), &mut context.rng));
        self.count_ballots(ballots.iter().zip(validity).filter(|pair| pair.1).map(|pair| pair.0));
        if self.state != previous_state {
            tracing::warn!(state = ?self.state, "the log is incomplete, so this validator skips the rounds that it may have signed");
        }
        self.state != previous_state
    }

    fn count_ballots<'a>(&mut self, ballots: impl Iterator<Item = &'a Arc<Votes>>) {
        let Some(query) = &mut self.query else { return };
        for ballot in ballots {
            let signed_round = &mut query.signed_rounds[ballot.voter.index()];
            *signed_round = ballot.get_highest_round().max(*signed_round);
            self.state.is_recovering |=
                ballot.voter == self.own_index && ballot.sequence > self.state.sequence;
        }
        if query.repliers.len() < self.size.quorum() - usize::from(!self.state.is_recovering) {
            return;
        }
        query.signed_rounds.sort_unstable();
        self.start_round = query.signed_rounds[self.size.0 - self.size.weak_quorum()];
        if self.state.is_recovering {
            let min_round = self.state.min_round.max(self.start_round + FENCE_ROUNDS + 1);
            let sequence = self.state.sequence.max(min_round.0 << SEQUENCE_SHIFT);
            self.state = SigningState { sequence, min_round, is_recovering: false };
        }
        self.query = None;
    }
}

//! The recovery fence, which keeps a validator with a lost or rolled-back log from signing twice.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use crate::Votes;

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

struct Query {
    nonce: [u8; 16],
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
    /// Per validator, the bundle with the highest sequence. Only its signer verifies it.
    newest: Vec<Option<Arc<Votes>>>,
    /// Per validator, the logged bundle with the highest round.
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

    /// Notes a bundle that came from its signer or has a valid signature.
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

    /// Notes a bundle that is in the log.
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
            repliers: ValidatorSet::default(),
            queriers: ValidatorSet::default(),
            signed_rounds: vec![Round(0); self.size.0],
        });
    }

    /// Returns the nonce of the open query and the validators that have replied.
    pub fn get_query(&self) -> Option<([u8; 16], ValidatorSet)> {
        self.query.as_ref().map(|query| (query.nonce, query.repliers))
    }

    /// Returns whether this is the first query from `peer` during the open query.
    pub fn note_querier(&mut self, peer: ValidatorIndex) -> bool {
        self.query.as_mut().is_some_and(|query| query.queriers.insert(peer))
    }

    /// Counts a reply to the open query. `votes` are those of its bundles whose signature is valid.
    pub fn handle_reply(&mut self, from: ValidatorIndex, votes: &[Arc<Votes>]) {
        let Some(query) = &mut self.query else { return };
        query.repliers.insert(from);
        for bundle in votes {
            let signed_round = &mut query.signed_rounds[bundle.voter.index()];
            *signed_round = bundle.get_highest_round().max(*signed_round);
            self.state.is_recovering |=
                bundle.voter == self.own_index && bundle.sequence > self.state.sequence;
        }
        if query.repliers.len() < self.size.quorum() - usize::from(!self.state.is_recovering) {
            return;
        }
        if self.state.is_recovering {
            query.signed_rounds.sort_unstable();
            let proven_round = query.signed_rounds[self.size.0 - self.size.weak_quorum()];
            let min_round = self.state.min_round.max(proven_round + FENCE_ROUNDS + 1);
            let sequence = self.state.sequence.max(min_round.0 << SEQUENCE_SHIFT);
            self.state = SigningState { sequence, min_round, is_recovering: false };
        }
        self.query = None;
    }
}

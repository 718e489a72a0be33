//! Local judgments of peers. They decide only whom this validator waits for, never what is valid.
//!
//! An author that is late in every round, but within the grace period, never misses a link. It would stay
//! eligible and slow down every round. So validators stop waiting for it, and its misses make it ineligible.

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex, ValidatorSet};

/// The moving average of lateness covers about this many vertices of one author.
const AVERAGED_VERTEX_COUNT: u64 = 32;
/// A peer is a suspect for this many rounds after an invalid or conflicting message.
const SUSPICION_ROUNDS: u64 = 256;

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The average time by which its certificates trail the quorum of their round.
    lateness: Micros,
    offense_round: Option<Round>,
}

pub(crate) struct Reputation(Vec<Peer>);

impl Reputation {
    pub fn new(size: CommitteeSize) -> Self {
        Self(vec![Peer::default(); size.0])
    }

    fn filter_peers(&self, predicate: impl Fn(&Peer) -> bool) -> ValidatorSet {
        ValidatorSet::full(self.0.len()).iter().filter(|peer| predicate(&self.0[peer.index()])).collect()
    }

    pub fn record_lateness(&mut self, author: ValidatorIndex, sample: Micros) {
        let average = &mut self.0[author.index()].lateness;
        *average = *average - *average / AVERAGED_VERTEX_COUNT + sample / AVERAGED_VERTEX_COUNT;
    }

    /// Returns whether this is the first offense of `peer`.
    pub fn record_offense(&mut self, peer: ValidatorIndex, round: Round) -> bool {
        self.0[peer.index()].offense_round.replace(round).is_none()
    }

    /// Returns the authors that use at most a fifth of `grace` on average.
    pub fn list_punctual(&self, grace: Micros) -> ValidatorSet {
        self.filter_peers(|peer| peer.lateness <= grace / 5)
    }

    pub fn list_offenders(&self) -> ValidatorSet {
        self.filter_peers(|peer| peer.offense_round.is_some())
    }

    pub fn list_suspects(&self, round: Round) -> ValidatorSet {
        self.filter_peers(|peer| {
            peer.offense_round.is_some_and(|offense_round| offense_round + SUSPICION_ROUNDS > round)
        })
    }
}

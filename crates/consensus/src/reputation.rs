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

pub(crate) struct Reputation {
    peers: Vec<Peer>,
    /// The newest round with a quorum.
    round: Round,
}

impl Reputation {
    pub fn new(size: CommitteeSize) -> Self {
        Self { peers: vec![Peer::default(); size.0], round: Round(0) }
    }

    pub fn set_round(&mut self, round: Round) {
        self.round = round;
    }

    fn filter_peers(&self, predicate: impl Fn(&Peer) -> bool) -> ValidatorSet {
        ValidatorSet::full(self.peers.len())
            .iter()
            .filter(|peer| predicate(&self.peers[peer.index()]))
            .collect()
    }

    pub fn record_lateness(&mut self, author: ValidatorIndex, sample: Micros) {
        let average = &mut self.peers[author.index()].lateness;
        *average = *average - *average / AVERAGED_VERTEX_COUNT + sample / AVERAGED_VERTEX_COUNT;
    }

    pub fn report_offense(&mut self, peer: ValidatorIndex, offense: &str) {
        if self.peers[peer.index()].offense_round.replace(self.round).is_none() {
            tracing::warn!(%peer, "a committee member sent {offense}");
        }
    }

    /// Returns the authors that use at most a fifth of `grace` on average.
    pub fn list_punctual(&self, grace: Micros) -> ValidatorSet {
        self.filter_peers(|peer| peer.lateness <= grace / 5)
    }

    pub fn list_offenders(&self) -> ValidatorSet {
        self.filter_peers(|peer| peer.offense_round.is_some())
    }

    pub fn is_suspect(&self, peer: ValidatorIndex) -> bool {
        self.list_suspects().contains(peer)
    }

    /// Returns the at most f most recent offenders. Of more, some have been repaired since, and a quorum needs them.
    pub fn list_suspects(&self) -> ValidatorSet {
        let mut suspects = self.filter_peers(|peer| {
            peer.offense_round.is_some_and(|round| round + SUSPICION_ROUNDS > self.round)
        });
        while suspects.len() > CommitteeSize(self.peers.len()).max_faulty()
            && let Some(oldest) = suspects.iter().min_by_key(|peer| self.peers[peer.index()].offense_round)
        {
            suspects.remove(oldest);
        }
        suspects
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_f_most_recent_offenders_are_suspects() {
        let mut reputation = Reputation::new(CommitteeSize(7));
        for (round, peer, expected) in [(1, 5, &[5][..]), (2, 1, &[1, 5]), (3, 3, &[1, 3]), (4, 5, &[3, 5])] {
            reputation.set_round(Round(round));
            reputation.report_offense(ValidatorIndex(peer), "an invalid message");
            assert_eq!(reputation.list_suspects().iter().map(|peer| peer.0).collect::<Vec<_>>(), expected);
        }
        reputation.set_round(Round(3 + SUSPICION_ROUNDS));
        assert_eq!([3, 5].map(|peer| reputation.is_suspect(ValidatorIndex(peer))), [false, true]);
        assert_eq!(reputation.list_offenders().len(), 3);
    }
}

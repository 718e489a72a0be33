//! What peers claim about their own progress.

use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use crate::message::Progress;

/// A validator whose DAG trails the committee by more than this fetches whole rounds.
const MAX_LAG_ROUNDS: u64 = 4;

pub(crate) struct Claims {
    size: CommitteeSize,
    /// The newest claims of each validator. The own entry stays zero.
    claims: Vec<Progress>,
    /// The (f+1)-th highest claimed round, which an honest peer has reached.
    committee_round: Round,
    /// The peers whose newest message about their round was below their claim.
    retracting: ValidatorSet,
}

impl Claims {
    pub fn new(size: CommitteeSize) -> Self {
        Self {
            size,
            claims: vec![Progress::default(); size.0],
            committee_round: Round(0),
            retracting: ValidatorSet::default(),
        }
    }

    pub fn get_committee_round(&self) -> Round {
        self.committee_round
    }

    pub fn get_claimed_round(&self, peer: ValidatorIndex) -> Round {
        self.claims[peer.index()].round
    }

    pub fn observe_round(&mut self, peer: ValidatorIndex, round: Round) {
        let claimed = &mut self.claims[peer.index()].round;
        if round >= *claimed {
            *claimed = round;
            self.retracting.remove(peer);
        }
        if round > self.committee_round {
            self.update_committee_round();
        }
    }

    /// A much lower round replaces the earlier claim, and so does the second lower one in a row: a proposal may have
    /// overtaken the first. Otherwise the false claim of a peer that was repaired since would count for good, and with
    /// those of f other peers it would keep this validator from proposing.
    pub fn observe_progress(&mut self, peer: ValidatorIndex, progress: Progress) {
        let claim = &mut self.claims[peer.index()];
        let may_be_overtaken = progress.round < claim.round && claim.round <= progress.round + MAX_LAG_ROUNDS;
        let round = if may_be_overtaken && self.retracting.insert(peer) {
            claim.round
        } else {
            self.retracting.remove(peer);
            progress.round
        };
        *claim = Progress { round, ..progress };
        self.update_committee_round();
    }

    fn update_committee_round(&mut self) {
        let mut rounds: Vec<_> = self.claims.iter().map(|claim| claim.round).collect();
        rounds.sort_unstable();
        self.committee_round = rounds[self.size.0 - self.size.weak_quorum()];
    }

    pub fn filter_peers(&self, predicate: impl Fn(&Progress) -> bool) -> ValidatorSet {
        self.size.members().iter().filter(|peer| predicate(&self.claims[peer.index()])).collect()
    }

    /// Returns whether an honest peer has a commit above `round`.
    pub fn has_commit_above(&self, round: Round) -> bool {
        self.claims.iter().filter(|claim| claim.commit_round > round).count() >= self.size.weak_quorum()
    }

    pub fn is_far_behind(&self, round: Round) -> bool {
        round + MAX_LAG_ROUNDS < self.committee_round
    }

    /// Returns the peers that keep up with the committee and have not deleted `round`.
    pub fn list_holders(&self, round: Round) -> ValidatorSet {
        self.filter_peers(|claim| claim.oldest_round <= round && !self.is_far_behind(claim.round))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_round_of_a_repaired_peer_does_not_add_to_that_of_a_faulty_one() {
        let mut claims = Claims::new(CommitteeSize(4));
        let (repaired, faulty) = (ValidatorIndex(1), ValidatorIndex(3));
        claims.observe_round(repaired, Round(1 << 40));
        claims.observe_round(faulty, Round(1 << 40));
        assert!(claims.is_far_behind(Round(100)));
        claims.observe_progress(repaired, Progress { round: Round(101), ..Progress::default() });
        assert_eq!(claims.get_committee_round(), Round(101));
        // A report that a proposal has overtaken lowers nothing.
        claims.observe_progress(repaired, Progress { round: Round(99), ..Progress::default() });
        assert_eq!(claims.get_committee_round(), Round(101));
    }
}

//! Verdicts on whole ranges of executed commits, with which a validator that catches up skips their signatures.
//!
//! A decided commit is named by the height before its first block. Commits without a block share one.

use mojave_types::{CommitteeSize, Height, Micros, ValidatorIndex, ValidatorSet};

use crate::message::{PeerMessage, ValidHeights};
use crate::outbox::Outbox;

/// With a shorter backlog, the verdicts on single batches are still remembered.
const MIN_BACKLOG_COMMITS: usize = 8;
const QUERY_INTERVAL: Micros = 100_000;

pub(crate) struct RangeVerdicts {
    size: CommitteeSize,
    own: ValidHeights,
    /// The newest of each validator.
    claims: Vec<Option<ValidHeights>>,
    next_query_time: Micros,
}

impl RangeVerdicts {
    pub fn new(size: CommitteeSize) -> Self {
        let own = ValidHeights { starts: vec![Height::MAX; size.0], end: Height::MAX };
        Self { size, own, claims: vec![None; size.0], next_query_time: 0 }
    }

    /// Notes a decided commit that has moved the executed height from `start` to `end`.
    pub fn record_commit(
        &mut self,
        (start, end): (Height, Height),
        invalid_authors: impl Iterator<Item = ValidatorIndex>,
    ) {
        let next_start = end.max(start + 1);
        // After a start or a state sync, an earlier commit at `start` is unknown.
        if std::mem::replace(&mut self.own.end, end) != start {
            self.own.starts.fill(next_start);
        }
        invalid_authors.for_each(|author| self.own.starts[author.index()] = next_start);
    }

    pub fn send_claim(&self, to: ValidatorIndex, outbox: &mut Outbox) {
        outbox.send_to_member(to, PeerMessage::ValidHeights(self.own.clone()));
    }

    pub fn handle_claim(&mut self, from: ValidatorIndex, claim: ValidHeights) {
        self.claims[from.index()] = Some(claim).filter(|claim| claim.starts.len() == self.size.0);
    }

    /// Returns the validators that claim that the batches of `author` in the decided commits at `height` are valid.
    pub fn list_verifiers(&self, author: ValidatorIndex, height: Height) -> ValidatorSet {
        let covers = |claim: &ValidHeights| (claim.starts[author.index()]..claim.end).contains(&height);
        let members = self.size.members().iter();
        members.filter(|peer| self.claims[peer.index()].as_ref().is_some_and(covers)).collect()
    }

    /// Asks all peers while `commit_count` commits wait at `height`, until 2f claim to have executed half of them. So f of those
    /// are correct.
    pub fn poll_query(&mut self, height: Height, commit_count: usize, outbox: &mut Outbox, now: Micros) {
        if commit_count < MIN_BACKLOG_COMMITS || now < self.next_query_time {
            return;
        }
        let end = height.saturating_add(commit_count as u64 / 2);
        if self.claims.iter().flatten().filter(|claim| claim.end > end).count() < 2 * self.size.max_faulty() {
            self.next_query_time = now.saturating_add(QUERY_INTERVAL);
            outbox.broadcast(PeerMessage::GetValidHeights);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the heights up to 20 for which `verdicts` vouches for the batches of `author`.
    fn list_valid_heights(verdicts: &RangeVerdicts, author: u8) -> Vec<u64> {
        let mut recipient = RangeVerdicts::new(CommitteeSize(4));
        recipient.handle_claim(ValidatorIndex(3), verdicts.own.clone());
        (0..20)
            .filter(|height| !recipient.list_verifiers(ValidatorIndex(author), Height(*height)).is_empty())
            .collect()
    }

    #[test]
    fn claim_omits_heights_with_an_invalid_or_unknown_commit() {
        let mut verdicts = RangeVerdicts::new(CommitteeSize(4));
        assert_eq!(list_valid_heights(&verdicts, 0), [0; 0]);
        for (start, end, invalid_author) in
            [(2, 3, None), (3, 4, None), (4, 4, Some(1)), (4, 5, None), (5, 6, None)]
        {
            verdicts
                .record_commit((Height(start), Height(end)), invalid_author.map(ValidatorIndex).into_iter());
        }
        assert_eq!([0, 1].map(|author| list_valid_heights(&verdicts, author)), [vec![3, 4, 5], vec![5]]);
        verdicts.record_commit((Height(10), Height(12)), std::iter::empty());
        verdicts.record_commit((Height(12), Height(13)), std::iter::empty());
        assert_eq!(list_valid_heights(&verdicts, 0), [12]);
    }

    #[test]
    fn claim_for_another_committee_size_is_dropped() {
        let mut verdicts = RangeVerdicts::new(CommitteeSize(4));
        verdicts.handle_claim(ValidatorIndex(1), ValidHeights { starts: vec![Height(0)], end: Height(9) });
        assert!(verdicts.list_verifiers(ValidatorIndex(3), Height(5)).is_empty());
    }
}

//! How long a validator with a quorum of certificates waits for the others before it proposes.
//!
//! A leader slot is decided at once if the next round links its vertex or abstains from it. Anything between needs
//! a fallback leader and three more rounds. So the wait is short for a vertex that nobody has voted for, and long for
//! one that has votes.

use std::cmp::Ordering;

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex, ValidatorSet};

use crate::context::Context;
use crate::dag::{Dag, Entry};
use crate::decider::Decider;
use crate::vertex::Node;

/// An eligible author whose vertex nobody else has voted for gets this fraction of the grace period.
const ABSENT_GRACE_DIVISOR: u64 = 2;
/// An ineligible author whose vertex has f+1 votes gets this fraction of the grace period.
const INELIGIBLE_GRACE_DIVISOR: u64 = 16;

pub(super) struct Pacer {
    /// The newest round with a quorum of certificates, and when the proposer first saw it.
    quorum_round: Round,
    quorum_time: Micros,
    /// The time of the newest proposal, unless it was made before the start.
    proposal_time: Option<Micros>,
    /// Per author, the newest round whose vertex an own proposal has omitted.
    omitted_rounds: Vec<Round>,
    /// Per author, when this validator last voted for its vertex.
    vote_times: Vec<Micros>,
}

/// Returns how many proposals of `round` do not link the previous vertex of `author`. More than f include an honest
/// validator that has stopped waiting for it.
fn count_omissions(round: Round, author: ValidatorIndex, dag: &Dag) -> usize {
    let nodes = dag.iter_entries(round).filter_map(|(_, entry)| entry.node.as_ref());
    nodes.filter(|node| !node.parent_set.contains(author)).count()
}

impl Pacer {
    pub fn new(size: CommitteeSize) -> Self {
        Self {
            quorum_round: Round(0),
            quorum_time: 0,
            proposal_time: None,
            omitted_rounds: vec![Round(0); size.0],
            vote_times: vec![0; size.0],
        }
    }

    pub fn proposal_time(&self) -> Option<Micros> {
        self.proposal_time
    }

    pub fn observe_quorum(&mut self, round: Round, now: Micros) {
        if self.quorum_round != round {
            (self.quorum_round, self.quorum_time) = (round, now);
        }
    }

    pub fn observe_vote(&mut self, author: ValidatorIndex, now: Micros) {
        self.vote_times[author.index()] = now;
    }

    pub fn observe_proposal(&mut self, node: &Node, now: Micros) {
        self.proposal_time = Some(now);
        for author in
            ValidatorSet(ValidatorSet::full(self.omitted_rounds.len()).0 & !node.parent_set.0).iter()
        {
            self.omitted_rounds[author.index()] = node.id().round - 1;
        }
    }

    /// Returns the time since `round` had its quorum.
    pub fn compute_lateness(&self, round: Round, now: Micros) -> Micros {
        match round.cmp(&self.quorum_round) {
            Ordering::Greater => 0,
            Ordering::Equal => now.saturating_sub(self.quorum_time),
            Ordering::Less => Micros::MAX,
        }
    }

    /// Returns whether the minimum interval and the grace period before `round` are over.
    pub fn poll_timers(&self, round: Round, dag: &Dag, decider: &Decider, context: &mut Context) -> bool {
        let interval = context.timeouts.timing.min_round_interval;
        if !dag.has_round_started(round)
            && self.proposal_time.is_some_and(|time| !context.poll_elapsed(time, interval))
        {
            return false;
        }
        let reputation = &context.reputation;
        let trusted =
            reputation.list_punctual(context.timeouts.get_grace()).0 & !reputation.list_suspects().0;
        let uncertified = dag.iter_entries(round - 1).filter(|(author, entry)| {
            ValidatorSet(trusted).contains(*author)
                && entry.certified_digest.is_none()
                && count_omissions(round, *author, dag) <= context.size.max_faulty()
        });
        let wait =
            uncertified.map(|(author, entry)| self.compute_wait(author, entry, decider, context)).max();
        context.poll_elapsed(self.quorum_time, wait.unwrap_or(0))
    }

    /// Returns how long after the quorum to wait for the uncertified `entry` of `author`.
    fn compute_wait(
        &self,
        author: ValidatorIndex,
        entry: &Entry,
        decider: &Decider,
        context: &Context,
    ) -> Micros {
        let grace = context.timeouts.get_grace();
        // An author that has missed an undecided round stays eligible only until that slot is skipped.
        let has_missed = self.omitted_rounds[author.index()] >= decider.position().round;
        if has_missed || !decider.eligible().contains(author) {
            let is_in_progress = entry.votes.len() >= context.size.weak_quorum();
            return if is_in_progress { grace / INELIGIBLE_GRACE_DIVISOR } else { 0 };
        }
        let wait = if entry.has_peer_vote(author) { grace } else { grace / ABSENT_GRACE_DIVISOR };
        let vote_delay = self.vote_times[author.index()].saturating_sub(self.quorum_time);
        if entry.own_vote.is_some() { wait.max(vote_delay.saturating_add(grace / 2)) } else { wait }
    }
}

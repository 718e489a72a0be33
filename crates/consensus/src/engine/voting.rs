//! Voting: once per (round, author), after the share, the links and the batches have been checked.

use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorSet};

use super::Consensus;
use crate::record::Record;
use crate::vertex::{MAX_VOTES_PER_BUNDLE, Node};
use crate::{Message, Votes};

/// A certified vertex this close to the newest round still gets a vote, for peers that have lost another one.
const REDUNDANT_VOTE_ROUNDS: u64 = 1;

pub(super) struct Candidate {
    node: Arc<Node>,
    arrival: Micros,
    is_share_verified: bool,
}

impl Candidate {
    pub fn new(node: Arc<Node>, arrival: Micros) -> Self {
        Self { node, arrival, is_share_verified: false }
    }
}

impl Consensus {
    /// Votes for the candidates that are ready. Returns whether there was one.
    pub(super) fn cast_votes(&mut self, log: &mut dyn Log) -> bool {
        self.prune_candidates();
        self.verify_candidate_shares();
        let ready: Vec<_> = self
            .candidates
            .values()
            .filter(|candidate| self.is_votable(&candidate.node))
            .map(|candidate| (candidate.node.clone(), candidate.arrival))
            .collect();
        let mut references = Vec::new();
        for (node, arrival) in ready {
            let is_postponed = self.is_execution_behind
                && !node.vertex().batches.is_empty()
                && !self.poll_elapsed(arrival, self.timeouts.timing.vote_postponement);
            if !is_postponed && references.len() < MAX_VOTES_PER_BUNDLE {
                self.proposer.follow_vertex(node.vertex());
                self.pacer.observe_vote(node.id().author, self.now);
                references.push(node.reference);
            }
        }
        let Some(highest_round) = references.last().map(|reference| reference.id.round) else { return false };
        tracing::debug!(round = %highest_round, vote_count = references.len(), "voted");
        let votes = Arc::new(self.signer.sign_votes(references, self.fence.allocate_sequence(highest_round)));
        self.append_record(Record::OwnVotes(votes.clone()), log);
        self.adopt_own_votes(&votes);
        self.send_to_all(self.peers, Message::Votes(votes), self.signed_end);
        true
    }

    pub(super) fn adopt_own_votes(&mut self, votes: &Arc<Votes>) {
        for reference in &votes.references {
            self.candidates.remove(&reference.id);
            if let Some(entry) = self.dag.get_entry_mut(reference.id) {
                entry.own_vote = Some(votes.clone());
            }
        }
        self.insert_votes(votes, true);
    }

    /// Returns the eligible authors of `round` that have neither a certificate nor this validator's vote. A proposal
    /// that abstains from them lets the committee skip their slots at once.
    pub(super) fn list_abstentions(&self, round: Round) -> ValidatorSet {
        // A vote for a fenced round may be in a lost log.
        if round < self.dag.floor() || !self.fence.can_sign(round) {
            return ValidatorSet::default();
        }
        let awaited = ValidatorSet(self.committer.eligible().0 & self.peers.0);
        let entries = self.dag.iter_entries(round).filter(|(author, entry)| {
            awaited.contains(*author) && entry.certified_digest.is_none() && entry.own_vote.is_none()
        });
        entries.map(|(author, _)| author).collect()
    }

    /// Removes the candidates that need no vote or must not get one.
    fn prune_candidates(&mut self) {
        let (dag, min_round, own_index) = (&self.dag, self.fence.state.min_round, self.own_index);
        self.candidates.retain(|id, candidate| {
            let is_needed = dag.get_entry(*id).is_some_and(|entry| {
                entry.own_vote.is_none()
                    && !entry.abstainers.contains(own_index)
                    && entry.certified_digest.is_none_or(|digest| {
                        digest == candidate.node.reference.digest
                            && id.round + REDUNDANT_VOTE_ROUNDS >= dag.quorum_round()
                    })
            });
            is_needed && id.round >= min_round
        });
    }

    /// Shares are verified before the vote is possible, because they count for the coin from then on.
    fn verify_candidate_shares(&mut self) {
        let mut unverified = Vec::new();
        for candidate in self.candidates.values_mut() {
            let is_certified = self.dag.get_certified_digest(candidate.node.id()).is_some();
            if !std::mem::replace(&mut candidate.is_share_verified, true) && !is_certified {
                unverified.push(candidate.node.clone());
            }
        }
        for id in self.coins.verify_shares(&unverified, &mut self.rng) {
            self.candidates.remove(&id);
            self.report_misbehavior(id.author, "an invalid coin share");
        }
    }

    /// A link below the floor cannot be checked, and rules out the vote: others infer from a certified vertex
    /// that all of its links are certified.
    fn is_votable(&self, node: &Node) -> bool {
        let vertex = node.vertex();
        self.fence.can_sign(vertex.id.round)
            && vertex.batches.iter().all(|digest| self.batches.is_logged(digest))
            && vertex.iter_links().all(|link| self.dag.get_certified_digest(link.id) == Some(link.digest))
    }
}

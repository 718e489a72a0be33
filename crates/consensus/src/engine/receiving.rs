//! Proposals, votes and evidence from peers. Signatures are verified late, together, and only if needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorIndex, ValidatorSet};

use super::Consensus;
use super::voting::Candidate;
use crate::record::Record;
use crate::vertex::Node;
use crate::{Evidence, Message, Proposal, VertexId, VertexRef, Votes};

/// Proposals wait for a quorum of their round for at most this fraction of the round trip.
const QUORUM_WAIT_DIVISOR: u64 = 3;

#[derive(Default)]
pub(super) struct Inbox {
    /// Unverified proposals, at most one per entry of the DAG's window.
    pub proposals: BTreeMap<VertexId, Arc<Node>>,
    first_arrival: Micros,
    /// Since when the proposals have waited only for the last authors of their round.
    straggler_wait_start: Option<Micros>,
    /// Uncertified vertices with 2f+1 votes, of which some are unverified.
    certifiable: BTreeSet<VertexRef>,
}

impl Consensus {
    /// Queues a new proposal for verification.
    pub(super) fn receive_proposal(&mut self, from: ValidatorIndex, proposal: Arc<Proposal>) {
        let id = proposal.vertex.id;
        if id.author != from {
            return self.report_misbehavior(from, "a proposal of another author");
        }
        match self.dag.get_node(id).or(self.inbox.proposals.get(&id)).cloned() {
            Some(held) if held.proposal.vertex == proposal.vertex => self.answer_repeated_proposal(&held),
            Some(_) => self.report_misbehavior(from, "two vertices for one round"),
            None => {
                let node = Node::new(proposal);
                self.fence.observe_votes(&node.author_vote);
                let is_repeated = self.tracker.get_claimed_round(from) >= id.round;
                self.tracker.observe_round(from, id.round);
                self.request_poll();
                // A suspect's vertex costs signatures, fetches and perhaps a wait for its batches. It is taken
                // only from a retransmission, and only if its round still lacks a quorum.
                let is_needed = is_repeated && id.round > self.dag.quorum_round();
                if self.dag.is_in_window(id.round) && (is_needed || !self.list_suspects().contains(from)) {
                    if self.inbox.proposals.is_empty() {
                        self.inbox.first_arrival = self.now;
                    }
                    self.inbox.proposals.insert(id, node);
                }
            }
        }
    }

    /// The author lacks a certificate: either the vote was lost, or something that the vote needs.
    fn answer_repeated_proposal(&mut self, node: &Node) {
        let id = node.id();
        match self.dag.get_entry(id).and_then(|entry| entry.own_vote.clone()) {
            Some(votes) => self.send_to(id.author, Message::Votes(votes), self.signed_end),
            None if self.candidates.contains_key(&id) => {
                self.request_links(node);
                self.request_batches(node);
            }
            None => {}
        }
    }

    pub(super) fn receive_votes(&mut self, from: ValidatorIndex, votes: Arc<Votes>) {
        if votes.voter != from {
            return self.report_misbehavior(from, "votes of another voter");
        }
        self.fence.observe_votes(&votes);
        self.insert_votes(&votes, false);
    }

    pub(super) fn insert_votes(&mut self, votes: &Arc<Votes>, is_verified: bool) {
        if is_verified {
            self.fence.observe_logged_votes(votes);
        }
        for &reference in &votes.references {
            if !self.dag.is_in_window(reference.id.round) {
                continue;
            }
            let Some(vote_count) = self.dag.insert_vote(reference, votes, is_verified) else { continue };
            if vote_count >= self.size.quorum() && self.dag.get_certified_digest(reference.id).is_none() {
                self.inbox.certifiable.insert(reference);
                if !is_verified {
                    self.request_poll();
                }
            }
            if vote_count == self.size.weak_quorum() || vote_count == 2 && self.is_voted_slot(reference.id) {
                self.request_contents(reference.id);
            }
        }
    }

    /// Returns whether the waiting proposals, of which the newest are of `round`, should wait no longer. Votes are
    /// useless until a quorum of a round has them, and each bundle costs a log sync and a message to every peer.
    fn poll_inbox_timers(&mut self, round: Round) -> bool {
        let waiting: ValidatorSet =
            self.inbox.proposals.range(VertexId::first_of(round)..).map(|(id, _)| id.author).collect();
        let arrived = ValidatorSet(waiting.0 | self.dag.get_proposed_authors(round).0);
        let active = self.committer.eligible().0 | self.dag.get_certified_authors(round - 1).0;
        let expected = ValidatorSet(active & self.peers.0 & !self.list_suspects().0);
        if expected.is_subset(arrived) {
            return true;
        }
        // A validator that is idle or behind needs the proposals in order to join their round.
        if arrived.len() < self.size.quorum() && self.proposer.proposed_round >= round {
            return self
                .poll_elapsed(self.inbox.first_arrival, self.timeouts.round_trip() / QUORUM_WAIT_DIVISOR);
        }
        let start = *self.inbox.straggler_wait_start.get_or_insert(self.now);
        self.poll_elapsed(start, self.timeouts.get_vote_delay())
    }

    /// Verifies the waiting proposals together.
    pub(super) fn poll_inbox(&mut self, log: &mut dyn Log) {
        let Some(round) = self.inbox.proposals.keys().next_back().map(|id| id.round) else { return };
        if !self.poll_inbox_timers(round) {
            return;
        }
        self.inbox.straggler_wait_start = None;
        let nodes = std::mem::take(&mut self.inbox.proposals);
        let validity = self.verify_bundles(nodes.values().map(|node| &node.author_vote));
        for (node, is_valid) in nodes.into_values().zip(validity) {
            if is_valid {
                self.accept_proposal(&node, log);
            } else {
                self.report_misbehavior(node.id().author, "a proposal with an invalid signature");
            }
        }
    }

    /// Logs and stores a proposal whose signature is valid. Returns false if its entry is taken.
    fn accept_proposal(&mut self, node: &Arc<Node>, log: &mut dyn Log) -> bool {
        let is_new = self.dag.insert_vertex(node);
        if is_new {
            self.append_record(Record::Proposal(node.proposal.clone()), log);
            self.adopt_vertex(node, log);
        }
        is_new
    }

    /// Follows up on a vertex that has entered the DAG and the log.
    pub(super) fn adopt_vertex(&mut self, node: &Arc<Node>, log: &mut dyn Log) {
        let id = node.id();
        self.retain_batches(node, log);
        self.insert_votes(&node.author_vote, true);
        if id.author != self.own_index {
            self.candidates.insert(id, Candidate::new(node.clone(), self.now));
            self.request_links(node);
        }
        let is_vouched_for = self.dag.get_entry(id).is_some_and(|entry| {
            entry.certified_digest.is_some()
                || entry.get_voters(node.reference.digest).len() >= self.size.weak_quorum()
        });
        if is_vouched_for || self.is_voted_slot(id) {
            self.request_contents(id);
        }
    }

    /// Returns whether `id` is a held vertex of an eligible author with a peer's vote. Its slot may then lack the
    /// abstentions to be skipped at once, so its batches are worth fetching.
    fn is_voted_slot(&self, id: VertexId) -> bool {
        self.committer.eligible().contains(id.author)
            && self
                .dag
                .get_entry(id)
                .is_some_and(|entry| entry.node.is_some() && entry.has_peer_vote(id.author))
    }

    /// Verifies just enough votes to certify every vertex that has 2f+1, and follows up on new certificates.
    pub(super) fn certify_vertices(&mut self, log: &mut dyn Log) {
        while !self.inbox.certifiable.is_empty() {
            let certifiable = std::mem::take(&mut self.inbox.certifiable);
            let bundles = self.select_bundles(&certifiable);
            let validity = self.verify_bundles(bundles.iter());
            for (bundle, is_valid) in bundles.into_iter().zip(validity) {
                if is_valid {
                    self.append_record(Record::Votes(bundle.clone()), log);
                    self.insert_votes(&bundle, true);
                } else {
                    self.report_misbehavior(bundle.voter, "votes with an invalid signature");
                    self.dag.remove_votes(&bundle);
                    self.inbox.certifiable.extend(&certifiable);
                }
            }
        }
        let certified = self.dag.take_newly_certified();
        for reference in &certified {
            self.observe_certificate(reference.id);
            self.request_contents(reference.id);
        }
        if !certified.is_empty() {
            self.append_record(Record::Certified(certified), log);
        }
    }

    /// Returns few unverified bundles that, if valid, certify all of `references`.
    fn select_bundles(&self, references: &BTreeSet<VertexRef>) -> Vec<Arc<Votes>> {
        let suspects = self.list_suspects();
        let mut selected: Vec<Arc<Votes>> = Vec::new();
        for reference in references {
            let Some(entry) =
                self.dag.get_entry(reference.id).filter(|entry| entry.certified_digest.is_none())
            else {
                continue;
            };
            let votes = entry.votes.iter().filter(|vote| vote.digest == reference.digest);
            let (counted, mut others): (Vec<_>, Vec<_>) = votes.partition(|vote| {
                vote.is_verified || selected.iter().any(|bundle| Arc::ptr_eq(bundle, &vote.bundle))
            });
            let missing_count = self.size.quorum().saturating_sub(counted.len());
            if others.len() >= missing_count {
                others.sort_by_key(|vote| suspects.contains(vote.bundle.voter));
                selected.extend(others[..missing_count].iter().map(|vote| vote.bundle.clone()));
            }
        }
        selected
    }

    /// Takes a reply to a fetch. Its votes and links are counted apart from those in the DAG, where an
    /// equivocating signer's other message may occupy the entry.
    pub(super) fn receive_evidence(&mut self, from: ValidatorIndex, evidence: Evidence, log: &mut dyn Log) {
        if !self.fetcher.accept_reply(from) {
            return;
        }
        self.request_poll();
        let is_uncertified = |reference: &VertexRef| {
            self.dag.is_in_window(reference.id.round) && self.dag.get_certified_digest(reference.id).is_none()
        };
        let bundles: Vec<_> =
            evidence.votes.into_iter().filter(|votes| votes.references.iter().any(is_uncertified)).collect();
        let in_window =
            evidence.proposals.into_iter().filter(|proposal| self.dag.is_in_window(proposal.vertex.id.round));
        let is_held = |node: &Arc<Node>| {
            self.dag.get_node(node.id()).is_some_and(|held| held.reference == node.reference)
        };
        let (held, mut nodes): (Vec<_>, Vec<_>) = in_window.map(Node::new).partition(is_held);
        if self.verify_bundles(nodes.iter().map(|node| &node.author_vote).chain(&bundles)).contains(&false) {
            return self.report_misbehavior(from, "evidence with an invalid signature");
        }
        self.count_fetched_votes(&bundles, log);

        let mut linkers: BTreeMap<VertexRef, ValidatorSet> = BTreeMap::new();
        for node in nodes.iter().chain(&held) {
            for link in node.vertex().iter_strong_links() {
                linkers.entry(link).or_default().insert(node.id().author);
            }
        }
        linkers.retain(|_, authors| authors.len() >= self.size.weak_quorum());
        self.dag.mark_certified(linkers.into_keys().collect());
        // Newest first, so that a vertex is known to be certified before an equivocation can take its entry.
        nodes.sort_by_key(|node| std::cmp::Reverse(node.id()));
        for node in nodes {
            if !self.accept_proposal(&node, log) && self.fence.is_highest(&node.author_vote) {
                self.fence.observe_logged_votes(&node.author_vote);
                self.append_record(Record::Votes(node.author_vote.clone()), log);
            }
        }
        self.certify_vertices(log);
        self.decide_blocks(log);
    }

    fn count_fetched_votes(&mut self, bundles: &[Arc<Votes>], log: &mut dyn Log) {
        let mut certificates: BTreeMap<VertexRef, BTreeMap<ValidatorIndex, Arc<Votes>>> = BTreeMap::new();
        for bundle in bundles {
            for reference in
                bundle.references.iter().filter(|reference| self.dag.is_in_window(reference.id.round))
            {
                certificates.entry(*reference).or_default().insert(bundle.voter, bundle.clone());
            }
        }
        // Newest first, because a certified vertex that is held proves its links.
        for (reference, votes) in certificates.into_iter().rev() {
            if votes.len() >= self.size.quorum() && self.dag.get_certified_digest(reference.id).is_none() {
                let certificate: Vec<_> = votes.into_values().take(self.size.quorum()).collect();
                self.append_record(Record::Certificate(reference, certificate.clone()), log);
                certificate.iter().for_each(|votes| self.fence.observe_logged_votes(votes));
                self.dag.insert_certificate(reference, certificate);
            }
        }
    }
}

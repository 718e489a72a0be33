//! Proposing: when, in which round, and with which links and batches.

mod backlog;
mod freshness;
mod pacer;

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_crypto::coin::CoinShare;
use mojave_types::storage::Log;
use mojave_types::{CommitteeSize, Micros, ProtocolVersion, Round, ValidatorIndex, ValidatorSet};

use self::backlog::Backlog;
pub(crate) use self::freshness::Freshness;
use self::pacer::Pacer;
use crate::api::PayloadSource;
use crate::claims::Claims;
use crate::context::Context;
use crate::decider::Decider;
use crate::message::Message;
use crate::position::Position;
use crate::record::Record;
use crate::store::Store;
use crate::vertex::{MAX_WEAK_LINK_AGE, MAX_WEAK_LINKS, Node, Signer, Vertex, VertexId, Votes};

/// What other components contribute to a vertex.
pub(crate) struct VertexInput {
    pub id: VertexId,
    pub eligible: ValidatorSet,
    pub timestamp_ms: u64,
    pub protocol_version: ProtocolVersion,
    pub coin_share: CoinShare,
}

pub(crate) struct Proposer {
    signer: Signer,
    pub backlog: Backlog,
    pacer: Pacer,
    proposed_round: Round,
    /// The newest round in which this validator was eligible when it proposed.
    eligible_round: Round,
    /// Peers need this validator to propose up to this round.
    required_round: Round,
    /// Whether there was a reason to propose at the last poll.
    is_active: bool,
    pub freshness: Freshness,
    /// Complete vertices with payload that are outside a closed block.
    uncommitted_vertices: BTreeSet<VertexId>,
}

impl Proposer {
    pub fn new(size: CommitteeSize, signer: Signer) -> Self {
        Self {
            signer,
            backlog: Backlog::default(),
            pacer: Pacer::new(size),
            proposed_round: Round(0),
            eligible_round: Round(0),
            required_round: Round(0),
            is_active: false,
            freshness: Freshness::default(),
            uncommitted_vertices: BTreeSet::new(),
        }
    }

    pub fn proposed_round(&self) -> Round {
        self.proposed_round
    }

    pub fn get_proposal_time(&self) -> Option<Micros> {
        self.pacer.proposal_time()
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn has_uncommitted_payload_before(&self, round: Round) -> bool {
        self.uncommitted_vertices.first().is_some_and(|id| id.round < round)
    }

    pub fn require_round(&mut self, round: Round) {
        self.required_round = self.required_round.max(round);
    }

    /// Joins the round of a valid `vertex`, and the next one if payload is on its way.
    fn follow_vertex(&mut self, vertex: &Vertex) {
        let has_payload = vertex.has_pending_payload || !vertex.batches.is_empty();
        self.require_round(vertex.id.round + u64::from(has_payload));
    }

    pub fn observe_vote(&mut self, node: &Node, now: Micros) {
        self.follow_vertex(node.vertex());
        self.pacer.observe_vote(node.id().author, now);
    }

    pub fn observe_complete_vertex(&mut self, node: &Node, position: &Position) {
        self.follow_vertex(node.vertex());
        if !node.vertex().batches.is_empty() && !position.is_committed(node.id()) {
            self.uncommitted_vertices.insert(node.id());
        }
    }

    /// Measures the lateness of the author of `id`.
    pub fn observe_certificate(&mut self, id: VertexId, context: &mut Context) {
        let lateness = self.pacer.compute_lateness(id.round, context.now);
        context.reputation.record_lateness(id.author, lateness.min(context.timeouts.get_grace()));
        if id.author == context.own_index {
            self.backlog.confirm_certificate(id.round);
        }
    }

    /// Measures the time to a peer's vote for the newest own vertex.
    pub fn observe_ballot(&self, ballot: &Votes, context: &mut Context) {
        let id = VertexId { round: self.proposed_round, author: context.own_index };
        if let Some(time) = self.pacer.proposal_time()
            && ballot.references.iter().any(|reference| reference.id == id)
        {
            context.timeouts.record_vote_time(ballot.voter, context.now.saturating_sub(time), context.now);
        }
    }

    pub fn track_own_vertex(&mut self, vertex: &Vertex) {
        self.proposed_round = self.proposed_round.max(vertex.id.round);
        self.backlog.track_vertex(vertex);
        self.freshness.track_timestamp(vertex.id.round, vertex.timestamp_ms);
    }

    pub fn apply_position(&mut self, position: &Position, own_index: ValidatorIndex) {
        self.uncommitted_vertices.retain(|id| id.round >= position.floor && !position.is_committed(*id));
        self.backlog.apply_position(position, own_index);
        self.freshness.evict_before(position.round);
    }

    /// Returns the round in which to propose, if there is a reason and nothing to wait for.
    pub fn poll_round(
        &mut self,
        source: &dyn PayloadSource,
        store: &Store,
        decider: &Decider,
        claims: &Claims,
        context: &mut Context,
    ) -> Option<Round> {
        self.backlog.retransmit_proposals(store, context);
        let quorum_round = store.dag.quorum_round();
        self.pacer.observe_quorum(quorum_round, context.now);
        self.is_active = self.required_round.max(store.fence.state.min_round) > self.proposed_round
            || store.has_open_lost_votes()
            || !self.uncommitted_vertices.is_empty()
            || !self.backlog.is_empty()
            || source.has_payload();
        if !self.is_active {
            self.freshness.observe_idleness(context.now);
            return None;
        }
        if claims.get_committee_round() > quorum_round + 2 {
            return None;
        }
        let round = self.choose_round(store, context.size)?;
        (round <= quorum_round || self.pacer.poll_timers(round, &store.dag, decider, context))
            .then_some(round)
    }

    /// Returns the round after the newest quorum. While the committee has not moved on from that quorum's own
    /// round, a late validator proposes there first: peers may be waiting for its leader slot.
    fn choose_round(&self, Store { dag, fence, .. }: &Store, size: CommitteeSize) -> Option<Round> {
        let has_parents = |round: Round| match round {
            Round(1) => dag.floor() == Round(1),
            _ => dag.get_certified_authors(round - 1).len() >= size.quorum(),
        };
        let late_round = Some(dag.quorum_round()).filter(|round| !dag.has_round_started(*round + 1));
        let mut rounds = late_round.into_iter().chain([dag.quorum_round() + 1]);
        rounds.find(|&round| round > self.proposed_round && fence.can_sign(round) && has_parents(round))
    }

    /// Signs, logs and sends a vertex. The caller adds it to the DAG.
    pub fn propose_vertex(
        &mut self,
        input: VertexInput,
        source: &mut dyn PayloadSource,
        store: &mut Store,
        context: &mut Context,
        log: &mut dyn Log,
    ) -> Arc<Node> {
        let VertexInput { id, eligible, timestamp_ms, protocol_version, coin_share } = input;
        let round = id.round;
        self.backlog.requeue_abandoned_batches(self.eligible_round, &store.dag, context);
        if eligible.contains(id.author) {
            self.eligible_round = round;
        }
        // Nobody waits for an ineligible author's late vertex, so its payload is better off in the next one.
        let is_awaited = round > store.dag.quorum_round() || eligible.contains(id.author);
        let is_fresh = self.freshness.observe_proposal(round, timestamp_ms, &store.dag, context);
        let batches = if is_fresh && is_awaited {
            self.backlog.collect_batches(id, source, store, log)
        } else {
            Vec::new()
        };
        let dag = &store.dag;
        let parents =
            dag.iter_entries(round - 1).filter_map(|(author, entry)| Some((author, entry.certified_digest?)));
        let unlinked = dag.iter_unlinked(round.saturating_sub(MAX_WEAK_LINK_AGE)..round - 1);
        let vertex = Vertex {
            id,
            parents: parents.collect(),
            weak_links: unlinked.take(MAX_WEAK_LINKS).collect(),
            abstentions: list_abstentions(round - 1, ValidatorSet(eligible.0 & context.peers.0), store),
            batches: batches.iter().map(|(batch, _)| batch.digest()).collect(),
            timestamp_ms,
            has_pending_payload: self.backlog.has_unproposed_batches() || source.has_payload(),
            protocol_version,
            coin_share,
        };
        let node = Node::new(Arc::new(self.signer.sign_vertex(vertex, store.fence.allocate_sequence(round))));
        store.append_record(Record::OwnProposal(node.proposal.clone()), log);
        tracing::debug!(%round, parents = %format_args!("{:b}", node.parent_set.0), batch_count = batches.len(), "proposed");
        self.track_own_vertex(node.vertex());
        self.pacer.observe_proposal(&node, context.now);
        context.timeouts.record_proposal();
        // The batches wait for the proposal's log sync, so that each peer gets one write and one wake-up.
        let unsent =
            batches.into_iter().filter_map(|(batch, is_unsent)| is_unsent.then_some(Message::Batch(batch)));
        for message in unsent.chain([Message::Proposal(node.proposal.clone())]) {
            context.send_to_all(context.peers, message, store.signed_end);
        }
        node
    }
}

/// Returns the `awaited` authors of `round` that have neither a certificate nor this validator's vote. A proposal
/// that abstains from them lets the committee skip their slots at once.
fn list_abstentions(round: Round, awaited: ValidatorSet, store: &Store) -> ValidatorSet {
    // A vote for a fenced round may be in a lost log.
    if round < store.dag.floor() || !store.fence.can_sign(round) {
        return ValidatorSet::default();
    }
    let entries = store.dag.iter_entries(round).filter(|(author, entry)| {
        awaited.contains(*author) && entry.certified_digest.is_none() && entry.own_vote.is_none()
    });
    entries.map(|(author, _)| author).collect()
}

//! Passes the messages of peers to the components.

use std::sync::Arc;

use mojave_types::cost::{self, Cost};
use mojave_types::storage::Log;
use mojave_types::{Micros, ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::evidence::SelectedEvidence;
use crate::fetcher::Subject;
use crate::message::{Evidence, Message, Progress};
use crate::record::Record;
use crate::server::{ReplySource, Request};
use crate::vertex::{MAX_BATCHES_PER_VERTEX, Node, Proposal, Votes};

/// A peer's unproven claim makes this validator propose at most this far beyond its newest quorum.
const MAX_REQUIRED_LEAD_ROUNDS: u64 = 4;

/// A logged proposal keeps the log from being released until the floor has passed it.
const MAX_PROPOSAL_LEAD_ROUNDS: u64 = 50;

/// Hashing and counting one fetched proposal or ballot.
const STATEMENT_COST: Cost = 2000;
/// Searching the DAG and the queue of the server for one requested batch.
const BATCH_REQUEST_COST: Cost = 5000;
/// A suspect's signature may fail again, and then its whole batch is verified again in parts.
const SUSPECT_SIGNATURE_COST: Cost = 500_000;

impl Consensus {
    /// Takes a message whose sender the transport has authenticated. Call `poll` afterwards.
    ///
    /// Returns the work to charge to `from`. What adds a vertex or a certificate is free, because each round has only
    /// so many of those.
    pub fn handle_message(
        &mut self,
        from: ValidatorIndex,
        message: Message,
        log: &mut dyn Log,
        now: Micros,
    ) -> Cost {
        self.context.now = now;
        if !self.context.peers.contains(from) || self.unsupported_version.is_some() {
            return 0;
        }
        if !message.is_well_formed(self.context.size) {
            self.context.reputation.report_offense(from, "a malformed message");
            return cost::POLL;
        }
        let signature_cost =
            if self.context.reputation.is_suspect(from) { SUSPECT_SIGNATURE_COST } else { 0 };
        let Self { context, fetcher, intake, store, .. } = self;
        fetcher.requester.record_message(from, now);
        match message {
            Message::Batch(batch) => {
                fetcher.batches.receive_batch((from, false), batch, intake, store, context, log);
                cost::MESSAGE
            }
            Message::FetchedBatch { batch, .. } => {
                fetcher.batches.record_reply(from, batch.digest(), &mut fetcher.requester, context);
                fetcher.batches.receive_batch((from, true), batch, intake, store, context, log);
                cost::MESSAGE
            }
            Message::Proposal(proposal) => {
                let id = proposal.vertex.id;
                let (time_ms, size) = (proposal.vertex.timestamp_ms, context.size);
                let may_be_old = store.fence.is_before_start(id.round);
                self.update_clock(now, |clock| match may_be_old {
                    true => clock.observe_past_time(time_ms, now),
                    false => clock.observe_peer_clock(from, time_ms, size, now),
                });
                let was_waiting = self.inbox.get_node(id).is_some();
                self.receive_proposal(from, proposal);
                let is_new = !was_waiting && self.inbox.get_node(id).is_some();
                signature_cost + if is_new { 0 } else { cost::POLL }
            }
            Message::Votes(ballot) => {
                let vote_count = ballot.references.len() as Cost;
                self.receive_ballot(from, ballot);
                signature_cost + vote_count * cost::TABLE_ENTRY
            }
            Message::Vertices(evidence) => self.receive_evidence(from, evidence, log),
            Message::Rounds { evidence, progress } => self.receive_rounds(from, evidence, progress, log),
            Message::Pong { sent_at } => {
                fetcher.requester.queue_probe.handle_pong(from, sent_at, now);
                self.delay_probe.handle_pong(from, sent_at, context);
                cost::MESSAGE
            }
            Message::ClockQuery => {
                self.send_clock(ValidatorSet::from_iter([from]));
                cost::POLL
            }
            Message::Clock { time_ms } => {
                let size = context.size;
                self.update_clock(now, |clock| clock.observe_peer_clock(from, time_ms, size, now));
                cost::MESSAGE
            }
            Message::FenceReply { nonce, votes, progress } => {
                if store.fence.handle_reply(from, nonce, &votes, &self.verifier, context) {
                    store.log_signing_state(log);
                }
                self.receive_progress(from, progress);
                cost::POLL + signature_cost
            }
            request => {
                let batch_count = match &request {
                    Message::FetchBatches { digests, .. } => digests.len(),
                    Message::FetchVertexBatches { .. } => MAX_BATCHES_PER_VERTEX,
                    _ => 0,
                };
                self.receive_request(from, request, log);
                cost::POLL + batch_count as Cost * BATCH_REQUEST_COST
            }
        }
    }

    /// Passes a message that may need a reply to the server.
    fn receive_request(&mut self, from: ValidatorIndex, message: Message, log: &dyn Log) {
        let source = ReplySource { store: &self.store, log, progress: self.get_view().build_progress() };
        let Self { context, server, .. } = self;
        match message {
            Message::FetchVertices(ids) => {
                server.handle_request(from, Request::Vertices(ids), source, context)
            }
            Message::FetchRounds { first_round } => {
                server.handle_request(from, Request::Rounds { first_round }, source, context)
            }
            Message::FetchBatches { digests, is_bulk } => {
                server.request_batches(from, digests.iter(), is_bulk, source, context)
            }
            Message::FetchVertexBatches { id, held_digests } => {
                let digests =
                    source.store.dag.get_node(id).into_iter().flat_map(|node| &node.vertex().batches);
                let missing = digests.filter(|digest| !held_digests.contains(digest));
                server.request_batches(from, missing, false, source, context)
            }
            Message::Ping { sent_at } => {
                server.handle_request(from, Request::Ping { sent_at }, source, context)
            }
            Message::Progress { progress, needs_reply } => {
                if needs_reply {
                    server.handle_request(from, Request::Progress, source, context);
                }
                self.receive_progress(from, progress);
            }
            Message::FenceQuery { nonce } => {
                server.handle_request(from, Request::Fence { nonce }, source, context);
                self.store.fence.repeat_query(from, context);
            }
            Message::Batch(_)
            | Message::FetchedBatch { .. }
            | Message::Proposal(_)
            | Message::Votes(_)
            | Message::Vertices(_)
            | Message::Rounds { .. }
            | Message::Pong { .. }
            | Message::ClockQuery
            | Message::Clock { .. }
            | Message::FenceReply { .. } => {}
        }
    }

    /// Queues a new proposal for verification.
    fn receive_proposal(&mut self, from: ValidatorIndex, proposal: Arc<Proposal>) {
        let (id, dag) = (proposal.vertex.id, &self.store.dag);
        if id.author != from {
            return self.context.reputation.report_offense(from, "a proposal of another author");
        }
        match dag.get_node(id).or(self.inbox.get_node(id)).cloned() {
            Some(held) if held.proposal.vertex == proposal.vertex => self.answer_repeated_proposal(&held),
            Some(_) => self.context.reputation.report_offense(from, "two vertices for one round"),
            None => {
                let node = Node::new(proposal);
                self.store.fence.observe_votes(&node.author_vote);
                let is_repeated = self.claims.get_claimed_round(from) >= id.round;
                self.claims.observe_round(from, id.round);
                self.context.request_poll();
                // A suspect's vertex costs signatures, fetches and perhaps a wait for its batches. It is taken
                // only from a retransmission, and only if its round still lacks a quorum.
                let is_needed = is_repeated && id.round > dag.quorum_round();
                let is_near = id.round
                    <= dag.quorum_round().max(self.claims.get_committee_round()) + MAX_PROPOSAL_LEAD_ROUNDS;
                if dag.is_in_window(id.round)
                    && is_near
                    && (is_needed || !self.context.reputation.list_suspects().contains(from))
                {
                    self.inbox.insert_node(node, self.context.now);
                }
            }
        }
    }

    /// The author lacks a certificate: either the vote was lost, or something that the vote needs.
    fn answer_repeated_proposal(&mut self, node: &Node) {
        let (id, Self { context, store, fetcher, voter, .. }) = (node.id(), self);
        match store.dag.get_entry(id).and_then(|entry| entry.own_vote.clone()) {
            Some(ballot) => context.send_to(id.author, Message::Votes(ballot), store.signed_end),
            None if voter.has_candidate(id) => {
                fetcher.vertices.request_links(node, &store.dag, context);
                fetcher.batches.request_batches(node, &store.batches, context);
            }
            None => {}
        }
    }

    pub(super) fn poll_inbox(&mut self, log: &mut dyn Log) {
        let (eligible, proposed_round) = (self.decider.eligible(), self.proposer.proposed_round());
        if self.inbox.poll_timers(&self.store.dag, eligible, proposed_round, &mut self.context) {
            for node in self.inbox.take_verified(&self.verifier, &mut self.context) {
                self.accept_proposal(&node, log);
            }
        }
    }

    /// Logs and stores a proposal whose signature is valid. Returns false if its entry is taken.
    fn accept_proposal(&mut self, node: &Arc<Node>, log: &mut dyn Log) -> bool {
        let is_new = self.store.dag.insert_vertex(node);
        if is_new {
            self.store.append_record(Record::Proposal(node.proposal.clone()), log);
            self.adopt_vertex(node, false, log);
        }
        is_new
    }

    fn receive_ballot(&mut self, from: ValidatorIndex, ballot: Arc<Votes>) {
        if ballot.voter != from {
            return self.context.reputation.report_offense(from, "votes of another voter");
        }
        self.store.fence.observe_votes(&ballot);
        self.proposer.observe_ballot(&ballot, &mut self.context);
        self.insert_votes(&ballot, false);
    }

    fn receive_evidence(&mut self, from: ValidatorIndex, evidence: Evidence, log: &mut dyn Log) -> Cost {
        if !self.fetcher.requester.accept_evidence(from) {
            return cost::POLL;
        }
        let mut work =
            cost::POLL + (evidence.proposals.len() + evidence.votes.len()) as Cost * STATEMENT_COST;
        self.context.request_poll();
        let selected = SelectedEvidence::new(evidence, &self.store.dag, self.context.size);
        let signature_count = selected.count_signatures();
        let Some(nodes) = selected.apply_proofs(&self.verifier, &mut self.store, &mut self.context, log)
        else {
            self.context.reputation.report_offense(from, "evidence with an invalid signature");
            return work + signature_count as Cost * cost::SINGLE_SIGNATURE;
        };
        for node in nodes {
            if !self.accept_proposal(&node, log) {
                work += cost::SINGLE_SIGNATURE;
                self.store.log_highest_ballot(&node.author_vote, log);
            }
        }
        self.certify_vertices(log);
        self.decide_blocks(log);
        work
    }

    fn receive_rounds(
        &mut self,
        from: ValidatorIndex,
        evidence: Evidence,
        progress: Progress,
        log: &mut dyn Log,
    ) -> Cost {
        self.claims.observe_progress(from, progress);
        self.fetcher.requester.record_reply(from, Subject::Rounds, &mut self.context);
        let complete_round = self.store.dag.complete_round();
        let work = self.receive_evidence(from, evidence, log);
        if self.store.dag.complete_round() > complete_round {
            self.fetcher.rounds.record_delivery(
                from,
                progress,
                self.store.dag.complete_round(),
                &self.context,
            );
        }
        work
    }

    fn receive_progress(&mut self, from: ValidatorIndex, progress: Progress) {
        let dag = &self.store.dag;
        self.claims.observe_progress(from, progress);
        self.proposer
            .require_round(progress.required_round.min(dag.quorum_round() + MAX_REQUIRED_LEAD_ROUNDS));
        if progress.commit_round > self.decider.commits.get_commit_round()
            || progress.round > dag.complete_round() + 1
        {
            self.fetcher.rounds.mark_ahead(from);
        }
        self.context.request_poll();
    }
}

//! Passes the messages of peers to the components.

use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{Micros, ValidatorIndex};

use super::Consensus;
use crate::context::IMMEDIATELY;
use crate::evidence::SelectedEvidence;
use crate::fetcher::Subject;
use crate::message::{Evidence, Message, Progress};
use crate::record::Record;
use crate::server::ReplySource;
use crate::vertex::{Node, Proposal, Votes};

/// A peer's unproven claim makes this validator propose at most this far beyond its newest quorum.
const MAX_REQUIRED_LEAD_ROUNDS: u64 = 4;

/// A logged proposal keeps the log from being released until the floor has passed it.
const MAX_PROPOSAL_LEAD_ROUNDS: u64 = 50;

impl Consensus {
    /// Takes a message whose sender the transport has authenticated. Call `poll` afterwards.
    pub fn handle_message(&mut self, from: ValidatorIndex, message: Message, log: &mut dyn Log, now: Micros) {
        self.context.now = now;
        if !self.context.peers.contains(from) || self.unsupported_version.is_some() {
            return;
        }
        if !self.work_budget.admit_message(from, &message, self.context.reputation.is_suspect(from), now) {
            return;
        }
        if !message.is_well_formed(self.context.size) {
            return self.context.reputation.report_offense(from, "a malformed message");
        }
        let source = ReplySource { store: &self.store, log, progress: self.get_view().build_progress() };
        let Self { context, server, fetcher, .. } = self;
        match message {
            Message::Batch(batch) => fetcher.batches.receive_batch(
                Some(from),
                batch,
                &mut self.intake,
                &mut self.store,
                context,
                log,
            ),
            Message::Proposal(proposal) => self.receive_proposal(from, proposal),
            Message::Votes(ballot) => self.receive_ballot(from, ballot),
            Message::FetchVertices(ids) => server.serve_vertices(from, &ids, source, context),
            Message::Vertices(evidence) => self.receive_evidence(from, evidence, log),
            Message::FetchRounds { first_round } => server.serve_rounds(from, first_round, source, context),
            Message::Rounds { evidence, progress } => self.receive_rounds(from, evidence, progress, log),
            Message::FetchBatches { digests, is_bulk } => {
                server.serve_batches(from, &digests, is_bulk, source, context)
            }
            Message::FetchedBatch { batch, .. } => {
                fetcher.requester.record_reply(from);
                fetcher.requester.reply_times.record_reply(from, Subject::Batch(batch.digest()), now);
                fetcher.batches.receive_batch(None, batch, &mut self.intake, &mut self.store, context, log);
            }
            Message::Progress { progress, needs_reply } => {
                if needs_reply {
                    context.send_progress(from, source.progress);
                }
                self.receive_progress(from, progress);
            }
            Message::Ping { sent_at } => context.send_to(from, Message::Pong { sent_at }, IMMEDIATELY),
            Message::Pong { sent_at } => self.delay_probe.handle_pong(from, sent_at, context),
            Message::FenceQuery { nonce } => {
                server.serve_fence_query(from, nonce, source, context);
                self.store.fence.repeat_query(from, context);
            }
            Message::FenceReply { nonce, votes, progress } => {
                if self.store.fence.handle_reply(from, nonce, &votes, &self.verifier, context) {
                    self.store.log_signing_state(log);
                }
                self.receive_progress(from, progress);
            }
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
                self.clock.observe_time(node.vertex().timestamp_ms, self.context.now);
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

    fn receive_evidence(&mut self, from: ValidatorIndex, evidence: Evidence, log: &mut dyn Log) {
        if !self.fetcher.requester.accept_evidence(from) {
            return;
        }
        self.context.request_poll();
        let selected = SelectedEvidence::new(evidence, &self.store.dag, self.context.size);
        let signature_count = selected.count_signatures();
        let Some(nodes) = selected.apply_proofs(&self.verifier, &mut self.store, &mut self.context, log)
        else {
            self.work_budget.charge_signatures(from, signature_count, self.context.now);
            return self.context.reputation.report_offense(from, "evidence with an invalid signature");
        };
        for node in nodes {
            if !self.accept_proposal(&node, log) {
                self.work_budget.charge_signatures(from, 1, self.context.now);
                self.store.log_highest_ballot(&node.author_vote, log);
            }
        }
        self.certify_vertices(log);
        self.decide_blocks(log);
    }

    fn receive_rounds(
        &mut self,
        from: ValidatorIndex,
        evidence: Evidence,
        progress: Progress,
        log: &mut dyn Log,
    ) {
        self.claims.observe_progress(from, progress);
        self.fetcher.requester.reply_times.record_reply(from, Subject::Rounds, self.context.now);
        let complete_round = self.store.dag.complete_round();
        self.receive_evidence(from, evidence, log);
        if self.store.dag.complete_round() > complete_round {
            self.fetcher.rounds.restart_request();
            if progress.round > self.store.dag.complete_round() + 1 {
                self.fetcher.rounds.mark_ahead(from);
            }
        }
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

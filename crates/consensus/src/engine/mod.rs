//! The state machine of one validator. [`Consensus`] holds the components and passes events between them.

mod receiving;
mod recovery;
mod time;

use std::sync::Arc;

use mojave_types::storage::{Log, LogPosition};
use mojave_types::{Micros, ProtocolVersion, Round, ValidatorIndex};

use crate::api::{Commit, Output, PayloadSource, Status};
use crate::batch::Batch;
use crate::batch_intake::BatchIntake;
use crate::certifier::Certifier;
use crate::claims::Claims;
use crate::clock::Clock;
use crate::coins::Coins;
use crate::context::{Context, IMMEDIATELY};
use crate::decider::Decider;
use crate::delay_probe::DelayProbe;
use crate::fetcher::{Fetcher, LocalView};
use crate::inbox::Inbox;
use crate::message::Message;
use crate::position::Position;
use crate::proposer::{Proposer, VertexInput};
use crate::server::{ReplySource, Server};
use crate::store::Store;
use crate::verifier::Verifier;
use crate::vertex::{Node, VertexId, VertexRef, Votes};
use crate::voter::{Selection, TimeCheck, Voter, repeat_ballots};

pub struct Consensus {
    context: Context,
    verifier: Verifier,
    store: Store,
    coins: Coins,
    claims: Claims,
    inbox: Inbox,
    intake: BatchIntake,
    certifier: Certifier,
    voter: Voter,
    decider: Decider,
    proposer: Proposer,
    fetcher: Fetcher,
    server: Server,
    clock: Clock,
    delay_probe: DelayProbe,
    /// The active version of execution.
    signaled_version: ProtocolVersion,
    /// The version of the commit rule, once it is one that this release does not support. Nothing runs from then on.
    unsupported_version: Option<ProtocolVersion>,

    genesis_position: Position,
    /// The newest decision that was in the log at the start.
    replayed_round: Round,
    /// The newest own proposal that was in the log at the start. Earlier payload may be in a block that was signed
    /// tentatively.
    replayed_proposal_round: Round,
}

fn create_view<'a>(
    store: &'a Store,
    decider: &'a Decider,
    claims: &'a Claims,
    proposer: &Proposer,
) -> LocalView<'a> {
    LocalView {
        store,
        decider,
        claims,
        proposed_round: proposer.proposed_round(),
        is_active: proposer.is_active(),
    }
}

impl Consensus {
    /// Verifies, votes, decides, proposes and runs the timers. It is cheap when there is nothing to do.
    pub fn poll(&mut self, source: &mut dyn PayloadSource, log: &mut dyn Log, now: Micros) {
        self.context.now = now;
        self.poll_heartbeat(log);
        if !self.context.timers.is_due(now) && (self.proposer.is_active() || !source.has_payload()) {
            return;
        }
        self.context.timers.clear();
        if self.unsupported_version.is_some() {
            return;
        }
        self.store.fence.poll_query(&mut self.context);
        self.clock.poll_query(&mut self.context);
        self.poll_inbox(log);
        self.certify_vertices(log);
        while self.cast_ballot(log) {
            self.certify_vertices(log);
        }
        self.decide_blocks(log);
        if self.clock.is_known() && self.poll_proposer(source, log) {
            // The own proposal may be the last missing link or coin share.
            self.decide_blocks(log);
            self.context.request_poll();
        }
        self.decider.predict_block(self.context.own_index, &self.store.dag, &mut self.coins, log);
        let Self { context, store, claims, inbox, decider, proposer, fetcher, .. } = self;
        let view = create_view(store, decider, claims, proposer);
        let is_waiting = view.is_active || view.is_catching_up() || store.fence.has_open_query();
        self.delay_probe.poll_timer(is_waiting, store.dag.quorum_round(), context);
        if fetcher.rounds.poll_timers(view, &mut fetcher.requester, context) {
            repeat_ballots(store, context);
        }
        // Until the DAG is level, the batches that peers push are dropped and must cross the link again.
        if !view.is_catching_up() {
            fetcher.batches.request_committed_batches(&mut decider.commits, &store.batches, log, context);
        }
        fetcher.send_requests(store, inbox, &self.intake, claims, context);
        if self.server.has_requests() {
            let progress = create_view(store, decider, claims, proposer).build_progress();
            self.server.poll_queue(ReplySource { store, log, progress }, context);
        }
        context.outputs.extend(store.batches.start_load(log).map(Output::LoadBatch));
        // In an active committee, a decision shares the sync of the next vote or proposal.
        if !proposer.is_active()
            && log.get_durable_end() < decider.commits.get_record_end().max(decider.consumed_durable_after)
        {
            log.request_sync();
        }
    }

    /// Takes the result of an [`Output::LoadBatch`]. Call `poll` afterwards.
    pub fn handle_loaded_batch(&mut self, batch: Option<Batch>, log: &mut dyn Log) {
        self.store.batches.finish_load(batch, log);
        self.context.request_poll();
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.context.outputs)
    }

    /// Returns when `poll` must be called even if no message arrives. An idle committee has no deadline.
    pub fn next_deadline(&self) -> Option<Micros> {
        self.context.timers.get_earliest().map(|deadline| deadline.max(self.context.now))
    }

    /// An overdue round may be waiting for a full link, on which further batches would delay its votes.
    pub fn can_stream_batch(&self) -> bool {
        let (backlog, timeout) =
            (&self.proposer.backlog, self.context.timeouts.get_retry_timeout(0).saturating_mul(2));
        let is_overdue = self.proposer.is_active()
            && self
                .proposer
                .get_proposal_time()
                .is_some_and(|time| self.context.now > time.saturating_add(timeout));
        !is_overdue && backlog.can_stage_batch() && backlog.has_staging_credit(&self.store.payload_budget)
    }

    /// Sends a batch ahead of the next vertex. Call it only if `can_stream_batch` returns true.
    pub fn stream_batch(&mut self, batch: Batch, log: &mut dyn Log) {
        self.proposer.backlog.stage_batch(batch.clone());
        self.store.log_batch(&batch, log);
        self.context.send_to_all(self.context.peers, Message::Batch(batch), IMMEDIATELY);
        self.context.request_poll();
    }

    /// Returns the next block with payload, once all of its batches are held.
    pub fn next_commit(&mut self, log: &mut dyn Log) -> Option<Commit> {
        let commit = self.decider.pop_commit(&mut self.store.batches, log)?;
        if !self.proposer.is_active() && log.get_durable_end() < commit.durable_after {
            log.request_sync();
        }
        if self.decider.commits.count_pending() > 0 {
            self.fetcher.batches.request_commit_scan();
            self.context.request_poll();
        }
        Some(commit)
    }

    /// Returns the size of a batch in the log, and the job that reads it.
    pub fn prepare_batch_read(
        &self,
        digest: &mojave_crypto::Digest,
        log: &dyn Log,
    ) -> Option<(usize, mojave_types::storage::Job<Option<crate::Batch>>)> {
        self.store.batches.prepare_read(digest, log)
    }

    /// Returns the commit that [`Self::next_commit`] will return next unless a leader loses its support. Its blocks may be
    /// signed, since 2f+1 validators sign them only if it is decided.
    pub fn peek_tentative_commit(&mut self, log: &mut dyn Log) -> Option<Commit> {
        self.decider.peek_prediction(&mut self.store.batches, log)
    }

    /// Returns the commit that any peer may have signed tentatively. This validator must not sign its blocks, since its own
    /// proposal may not support them.
    pub fn peek_undecided_commit(&mut self, log: &mut dyn Log) -> Option<Commit> {
        self.decider.peek_unlinked_prediction(&mut self.store, &mut self.coins, log)
    }

    /// Returns whether the decision on `round` is made, and [`Self::next_commit`] has returned it if it is a commit.
    pub fn has_consumed_round(&self, round: Round) -> bool {
        self.decider.position().round > round && self.decider.commits.count_pending() == 0
    }

    /// Lets the log delete records before `before`, the `replay_from` of the oldest retained snapshot.
    /// Whatever `before` is, the records that a restart from the newest returned commit needs are kept.
    pub fn release_log(&mut self, before: LogPosition, log: &mut dyn Log) {
        let (before, oldest_round) = self.decider.commits.release_before(before);
        self.store.log_index.set_oldest_round(oldest_round);
        self.store.batches.release_before(before);
        self.fetcher.batches.request_commit_scan();
        self.context.request_poll();
        log.release_before(before);
    }

    /// Returns the `replay_from` of the newest decision, with or without payload. A snapshot after it needs no earlier record.
    pub fn get_replay_horizon(&self) -> LogPosition {
        self.store.batches.get_horizon()
    }

    /// While execution is behind, votes for vertices with payload wait for `Timing::vote_postponement`.
    pub fn set_execution_lag(&mut self, is_behind: bool) {
        if std::mem::replace(&mut self.voter.is_execution_behind, is_behind) && !is_behind {
            self.context.request_poll();
        }
    }

    /// Returns the measured round trip within the committee, which follows delays of any length.
    pub fn get_round_trip(&self) -> Micros {
        self.context.timeouts.round_trip()
    }

    /// Returns the newest round that `peer` has claimed to this process, or 0.
    pub fn get_claimed_round(&self, peer: ValidatorIndex) -> Round {
        self.claims.get_claimed_round(peer)
    }

    /// Sets the version that own vertices signal, which is the active one of this validator's execution.
    pub fn set_protocol_version(&mut self, version: ProtocolVersion) {
        if std::mem::replace(&mut self.signaled_version, version).max(self.decider.position().version())
            < version
        {
            // One round carries the signal, and two more commit it even for an ineligible author.
            self.proposer.require_round(self.proposer.proposed_round() + 3);
            self.context.request_poll();
        }
    }

    /// Returns whether this validator has ever found its log lost or rolled back.
    pub fn has_lost_log(&self) -> bool {
        self.store.fence.state.is_recovering || self.store.fence.state.min_round.0 > 0
    }

    pub fn get_status(&self) -> Status {
        let (Store { dag, batches, fence, .. }, commits) = (&self.store, &self.decider.commits);
        let has_caught_up = fence.can_sign(dag.quorum_round() + 1) && !self.get_view().is_catching_up();
        Status {
            round: self.proposer.proposed_round().max(dag.quorum_round()),
            is_active: self.proposer.is_active(),
            has_waiting_proposals: !self.inbox.is_empty(),
            eligible: self.decider.eligible(),
            misbehaving: self.context.reputation.list_offenders(),
            dag_bytes: (dag.estimate_bytes() + batches.get_memory_bytes() + self.intake.get_memory_bytes())
                as u64,
            pending_commit_count: commits.count_pending(),
            lacks_commits: self.claims.has_commit_above(commits.get_commit_round()),
            has_caught_up,
            is_ready: has_caught_up && !self.store.has_open_lost_votes(),
            protocol_version: self.decider.position().version(),
            unsupported_version: self.unsupported_version,
            unconfirmed_clock_jump_ms: self.clock.get_unconfirmed_jump() / 1000,
            has_replayed: commits.get_consumed_round() >= self.replayed_round
                && !self.proposer.has_uncommitted_payload_before(self.replayed_proposal_round),
        }
    }

    fn get_view(&self) -> LocalView<'_> {
        create_view(&self.store, &self.decider, &self.claims, &self.proposer)
    }

    /// Follows up on a vertex that has entered the DAG and the log. `is_charged` is false for a new one of a peer.
    fn adopt_vertex(&mut self, node: &Arc<Node>, is_charged: bool, log: &mut dyn Log) {
        let digests = self.decider.list_ordered_batches(node.vertex());
        self.intake.insert_vertex(node.id(), digests, is_charged, &mut self.store, log);
        self.insert_votes(&node.author_vote, true);
        if node.id().author != self.context.own_index {
            self.voter.insert_candidate(node.clone(), self.context.now);
            self.fetcher.vertices.request_links(node, &self.store.dag, &mut self.context);
        }
        self.request_vouched_contents(node.reference);
    }

    fn insert_votes(&mut self, ballot: &Arc<Votes>, is_verified: bool) {
        self.certifier.insert_votes(ballot, is_verified, &mut self.store, &mut self.context);
        while let Some(reference) = self.certifier.pop_newly_voted() {
            self.request_vouched_contents(reference);
        }
    }

    /// Requests what is missing of a vertex that an honest validator holds. For a held vertex of an eligible author
    /// one peer's vote suffices, because its slot may then lack the abstentions to be skipped at once.
    fn request_vouched_contents(&mut self, VertexRef { id, digest }: VertexRef) {
        let is_vouched_for = self.store.dag.get_entry(id).is_some_and(|entry| {
            entry.certified_digest.is_some()
                || entry.get_voters(digest).len() >= self.context.size.weak_quorum()
                || self.decider.eligible().contains(id.author)
                    && entry.node.is_some()
                    && entry.has_peer_vote(id.author)
        });
        if is_vouched_for {
            self.fetcher.request_contents(id, &self.store, &self.claims, &mut self.context);
        }
    }

    fn certify_vertices(&mut self, log: &mut dyn Log) {
        for reference in
            self.certifier.certify_vertices(&self.verifier, &mut self.store, &mut self.context, log)
        {
            self.proposer.observe_certificate(reference.id, &mut self.context);
            self.request_vouched_contents(reference);
        }
        self.context.reputation.set_round(self.store.dag.quorum_round());
    }

    fn admit_batches(&mut self, log: &mut dyn Log) {
        self.store.refill_payload_budget(self.context.now);
        self.intake.admit_batches(&mut self.store, &mut self.context, log);
        // In an idle committee the round would never get a quorum, which would exempt every vertex from the budget.
        let round = self.store.dag.quorum_round() + 1;
        if self.intake.has_blocked_vertex(round) {
            self.proposer.require_round(round);
        }
    }

    /// Votes for the candidates that are ready. Returns whether there was one.
    fn cast_ballot(&mut self, log: &mut dyn Log) -> bool {
        self.admit_batches(log);
        let time_check = TimeCheck {
            time_ms: self.clock.is_known().then(|| self.clock.get_time_ms(self.context.now)),
            freshness: &self.proposer.freshness,
            undecided_round: self.decider.position().round,
        };
        let Selection { nodes, outdated_round } = self.voter.select_candidates(
            &time_check,
            self.decider.eligible(),
            (&self.store, &self.intake),
            &mut self.coins,
            &mut self.context,
        );
        self.proposer.require_round(outdated_round);
        let Some(ballot) =
            self.voter.cast_ballot(&nodes, self.decider.eligible(), &mut self.store, &mut self.context, log)
        else {
            return false;
        };
        for node in &nodes {
            self.proposer.observe_vote(node, self.context.now);
        }
        self.insert_votes(&ballot, true);
        true
    }

    fn complete_vertices(&mut self) {
        for node in self.store.dag.complete_vertices() {
            self.proposer.observe_complete_vertex(&node, self.decider.position());
        }
    }

    fn decide_blocks(&mut self, log: &mut dyn Log) {
        self.complete_vertices();
        while let Some(block) = self.decider.decide_block(&mut self.store, &mut self.coins, log) {
            self.fetcher.batches.request_commit_scan();
            self.clock.observe_logged_time(block.timestamp_ms);
            self.proposer.backlog.apply_block(&block, self.context.own_index);
            self.apply_position();
            self.complete_vertices();
        }
    }

    /// Evicts what the committer's position no longer needs.
    fn apply_position(&mut self) {
        let position = self.decider.position();
        self.unsupported_version = Some(position.version()).filter(|version| version.find_config().is_none());
        self.proposer.apply_position(position, self.context.own_index);
        self.coins.evict_before(position.round);
        self.store.dag.raise_floor(position.floor);
        self.intake.evict_before(position.floor);
        self.fetcher.vertices.evict_before(position.floor);
        self.fetcher.batches.evict_before(position.floor);
    }

    /// Proposes if there is a reason and nothing to wait for. Returns whether it did.
    fn poll_proposer(&mut self, source: &mut dyn PayloadSource, log: &mut dyn Log) -> bool {
        let Self { context, store, claims, decider, proposer, .. } = self;
        let Some(round) = proposer.poll_round(source, store, decider, claims, context) else { return false };
        let id = VertexId { round, author: context.own_index };
        let input = VertexInput {
            id,
            eligible: decider.eligible(),
            timestamp_ms: self.clock.get_time_ms(context.now),
            protocol_version: self.signaled_version.max(decider.position().version()),
            coin_share: self.coins.create_share(id),
        };
        let node = proposer.propose_vertex(input, source, store, context, log);
        if store.dag.insert_vertex(&node) {
            self.adopt_vertex(&node, true, log);
        }
        true
    }
}

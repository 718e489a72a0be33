//! The state machine of one validator. Each submodule adds one duty to [`Consensus`].

mod deciding;
mod fetching;
mod pacing;
mod progress;
mod proposing;
mod receiving;
mod recovery;
mod serving;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::{BatchVerifier, Domain, PublicKey};
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex, ValidatorSet};
use rand_chacha::ChaCha20Rng;

use crate::batch_store::BatchStore;
use crate::coins::Coins;
use crate::commit_queue::CommitQueue;
use crate::committer::Committer;
use crate::dag::{Dag, MAX_LOOKAHEAD_ROUNDS};
use crate::fence::Fence;
use crate::log_index::LogIndex;
use crate::planted::PlantedBug;
use crate::record::Record;
use crate::reputation::Reputation;
use crate::retry::{Backoff, Timeouts};
use crate::{Message, Output, PayloadSource, Signer, Status, VertexId, Votes};

/// Marks a message that depends on nothing in the log.
const IMMEDIATELY: LogPosition = LogPosition(0);

pub struct Consensus {
    size: CommitteeSize,
    own_index: ValidatorIndex,
    peers: ValidatorSet,
    public_keys: Vec<PublicKey>,
    vote_domain: Domain,
    signer: Signer,
    rng: ChaCha20Rng,
    timeouts: Timeouts,
    reputation: Reputation,

    dag: Dag,
    coins: Coins,
    committer: Committer,
    batches: BatchStore,
    commits: CommitQueue,
    log_index: LogIndex,
    fence: Fence,
    fence_timer: Backoff,

    inbox: receiving::Inbox,
    /// Proposals that this validator has not voted for yet.
    candidates: BTreeMap<VertexId, voting::Candidate>,
    proposer: proposing::Proposer,
    pacer: pacing::Pacer,
    fetcher: fetching::Fetcher,
    tracker: progress::Tracker,
    /// Per peer.
    reply_budgets: Vec<serving::ReplyBudget>,

    /// The end of the newest record with an own signature. Nothing may reveal that signature earlier.
    signed_end: LogPosition,
    /// The newest decision that was in the log at the start.
    replayed_round: Round,
    is_execution_behind: bool,

    outputs: Vec<Output>,
    /// When `poll` next has work. Zero after an input that needs it.
    deadline: Option<Micros>,
    /// The time of the newest call.
    now: Micros,
}

impl Consensus {
    /// Takes a message whose sender the transport has authenticated. Call `poll` afterwards.
    pub fn handle_message(&mut self, from: ValidatorIndex, message: Message, log: &mut dyn Log, now: Micros) {
        self.now = now;
        if !self.peers.contains(from) {
            return;
        }
        if !message.is_well_formed(self.size) {
            return self.report_misbehavior(from, "a malformed message");
        }
        match message {
            Message::Batch(batch) => self.receive_batch(Some(from), batch, log),
            Message::Proposal(proposal) => self.receive_proposal(from, proposal),
            Message::Votes(votes) => self.receive_votes(from, votes),
            Message::FetchVertices(ids) => self.serve_vertices(from, &ids, log),
            Message::Vertices(evidence) => self.receive_evidence(from, evidence, log),
            Message::FetchRounds { first_round } => self.serve_rounds(from, first_round, log),
            Message::Rounds { evidence, progress } => self.receive_rounds(from, evidence, progress, log),
            Message::FetchBatches { digests, is_bulk } => self.serve_batches(from, &digests, is_bulk, log),
            Message::FetchedBatch { batch, .. } => self.receive_fetched_batch(from, batch, log),
            Message::Progress { progress, needs_reply } => self.receive_progress(from, progress, needs_reply),
            Message::FenceQuery { nonce } => self.serve_fence_query(from, nonce),
            Message::FenceReply { nonce, votes, progress } => {
                self.receive_fence_reply(from, nonce, votes, log);
                self.receive_progress(from, progress, false);
            }
        }
    }

    /// Verifies, votes, decides, proposes and runs the timers. It is cheap when there is nothing to do.
    pub fn poll(&mut self, source: &mut dyn PayloadSource, log: &mut dyn Log, now: Micros) {
        self.now = now;
        let is_due = self.deadline.is_some_and(|deadline| deadline <= now);
        if !is_due && (self.proposer.is_active || !source.has_payload()) {
            return;
        }
        self.deadline = None;
        let commit_round = self.commits.get_commit_round();
        self.poll_fence();
        self.poll_inbox(log);
        self.certify_vertices(log);
        while self.cast_votes(log) {
            self.certify_vertices(log);
        }
        self.decide_blocks(log);
        if self.poll_proposer(source, log) {
            // The own proposal may be the last missing link or coin share.
            self.decide_blocks(log);
            self.request_poll();
        }
        self.poll_progress();
        self.poll_fetcher(log);
        if self.commits.get_commit_round() != commit_round {
            log.request_sync();
        }
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Returns when `poll` must be called even if no message arrives. An idle committee has no deadline.
    pub fn next_deadline(&self) -> Option<Micros> {
        self.deadline.map(|deadline| deadline.max(self.now))
    }

    /// While execution is behind, votes for vertices with payload wait for `Timing::vote_postponement`.
    pub fn set_execution_lag(&mut self, is_behind: bool) {
        if std::mem::replace(&mut self.is_execution_behind, is_behind) && !is_behind {
            self.request_poll();
        }
    }

    pub fn get_status(&self) -> Status {
        Status {
            round: self.proposer.proposed_round.max(self.dag.quorum_round()),
            is_active: self.proposer.is_active,
            eligible: self.committer.eligible(),
            misbehaving: self.reputation.list_offenders(),
            dag_bytes: (self.dag.estimate_bytes() + self.batches.get_memory_bytes()) as u64,
            pending_commit_count: self.commits.count_pending(),
            lacks_commits: self.tracker.has_commit_above(self.commits.get_commit_round()),
            is_ready: self.fence.can_sign(self.dag.quorum_round() + 1)
                && !self.is_catching_up()
                && !self.has_open_lost_votes(),
            has_replayed: self.commits.get_consumed_round() >= self.replayed_round,
        }
    }

    fn request_poll(&mut self) {
        self.deadline = Some(0);
    }

    fn schedule_poll(&mut self, deadline: Option<Micros>) {
        self.deadline = self.deadline.into_iter().chain(deadline).min();
    }

    /// Returns whether `duration` has passed since `start`, and otherwise schedules a poll for then.
    fn poll_elapsed(&mut self, start: Micros, duration: Micros) -> bool {
        let deadline = start.saturating_add(duration);
        self.schedule_poll(Some(deadline).filter(|deadline| *deadline > self.now));
        deadline <= self.now
    }

    fn send_to_all(&mut self, to: ValidatorSet, message: Message, after: LogPosition) {
        let to = ValidatorSet(to.0 & self.peers.0);
        if !to.is_empty() {
            self.outputs.push(Output::Send { to, message, after });
        }
    }

    fn send_to(&mut self, to: ValidatorIndex, message: Message, after: LogPosition) {
        self.send_to_all(ValidatorSet::from_iter([to]), message, after);
    }

    fn list_suspects(&self) -> ValidatorSet {
        self.reputation.list_suspects(self.dag.quorum_round())
    }

    fn report_misbehavior(&mut self, peer: ValidatorIndex, offense: &str) {
        if self.reputation.record_offense(peer, self.dag.quorum_round()) {
            tracing::warn!(%peer, "a committee member sent {offense}");
        }
    }

    fn append_record(&mut self, record: Record, log: &mut dyn Log) {
        let position = record.append_to(log);
        self.log_index.insert_record(&record, position, self.dag.complete_round() + MAX_LOOKAHEAD_ROUNDS + 1);
        if matches!(record, Record::OwnProposal(_) | Record::OwnVotes(_)) {
            if PlantedBug::VoteBeforeSync.is_selected() {
                return log.request_sync();
            }
            self.signed_end = log.get_end();
        }
    }

    /// Verifies the signatures of `bundles` together, and returns whether each is valid.
    fn verify_bundles<'a>(&mut self, bundles: impl Iterator<Item = &'a Arc<Votes>>) -> Vec<bool> {
        let mut verifier = BatchVerifier::default();
        for bundle in bundles {
            let key = &self.public_keys[bundle.voter.index()];
            verifier.push(key, &self.vote_domain, bundle.compute_digest(), &bundle.signature);
        }
        let mut is_valid = vec![true; verifier.len()];
        for index in verifier.find_invalid(&mut self.rng) {
            is_valid[index] = false;
        }
        is_valid
    }
}

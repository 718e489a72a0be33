//! Noticing that this validator or a peer is stalled or behind, and catching up by whole rounds.

use mojave_flow::RetryTimer;
use mojave_types::{Round, ValidatorIndex, ValidatorSet};

use super::requester::{Request, Requester, Subject};
use super::round_stream::RoundStream;
use crate::api::Output;
use crate::claims::Claims;
use crate::context::{Context, IMMEDIATELY};
use crate::dag::MAX_LOOKAHEAD_ROUNDS;
use crate::decider::Decider;
use crate::message::{Message, Progress};
use crate::store::Store;

/// A stalled validator fetches at most this many rounds again.
const MAX_REFETCHED_ROUNDS: u64 = 16;

/// How far this validator has come, relative to its peers.
#[derive(Clone, Copy)]
pub(crate) struct LocalView<'a> {
    pub store: &'a Store,
    pub decider: &'a Decider,
    pub claims: &'a Claims,
    pub proposed_round: Round,
    /// Whether this validator needs further rounds.
    pub is_active: bool,
}

impl LocalView<'_> {
    pub fn is_catching_up(self) -> bool {
        let complete_round = self.store.dag.complete_round();
        self.claims.is_far_behind(complete_round) || complete_round + 1 < self.decider.position().round
    }

    pub fn build_progress(self) -> Progress {
        let required_round = self.proposed_round.max(self.store.fence.state.min_round);
        Progress {
            round: self.proposed_round.max(self.store.dag.complete_round()),
            required_round: if self.is_active { required_round } else { Round(0) },
            commit_round: self.decider.commits.get_commit_round(),
            oldest_round: self.store.log_index.oldest_round(),
        }
    }
}

pub(crate) struct RoundFetcher {
    /// Peers that claimed to be ahead, and were not asked since.
    peers_ahead: ValidatorSet,
    request: Request,
    /// The requests that follow `request` while this validator catches up.
    stream: Option<RoundStream>,
    /// Runs while the newest quorum, stored with it, does not change.
    stall_timer: (Round, RetryTimer),
    /// Runs while a peer has deleted what this validator needs. It is stored with whether f+1 have.
    retention_timer: (bool, RetryTimer),
}

impl RoundFetcher {
    pub fn new() -> Self {
        Self {
            peers_ahead: ValidatorSet::default(),
            request: Request::start_at(0),
            stream: None,
            stall_timer: Default::default(),
            retention_timer: (false, RetryTimer::fire_at(0)),
        }
    }

    pub fn mark_ahead(&mut self, peer: ValidatorIndex) {
        self.peers_ahead.insert(peer);
    }

    /// Lets the next `FetchRounds` go out at once.
    pub fn restart_request(&mut self) {
        (self.request, self.stream) = (Request::start_at(0), None);
    }

    /// Notes that a reply of `from`, which is at `progress`, has completed further rounds.
    pub fn record_delivery(
        &mut self,
        from: ValidatorIndex,
        progress: Progress,
        complete_round: Round,
        context: &Context,
    ) {
        if progress.round <= complete_round + 1 {
            return self.restart_request();
        }
        self.mark_ahead(from);
        match self.stream.as_mut().and_then(|stream| stream.record_delivery(complete_round, context.now)) {
            Some(sent_at) => self.request.restart_timeout(sent_at, context),
            None => self.restart_request(),
        }
    }

    /// Returns whether this validator needs more rounds and a timeout has passed without one.
    pub fn poll_timers(&mut self, view: LocalView, requester: &mut Requester, context: &mut Context) -> bool {
        let is_stalled = self.poll_stall_timer(view, context);
        if view.is_catching_up() || is_stalled || !self.peers_ahead.is_empty() {
            self.request_rounds(view, requester, context);
        }
        self.stream.take_if(|_| !view.is_catching_up());
        if let Some(stream) = &mut self.stream
            && let Some(first_round) = stream.poll_request(view.claims.get_committee_round(), context)
        {
            requester.expect_evidence(stream.peer, context);
            context.send_to(stream.peer, Message::FetchRounds { first_round }, IMMEDIATELY);
        }
        if view.is_catching_up() || !self.peers_ahead.is_empty() {
            context.schedule_poll(self.request.timer.deadline);
        }
        self.poll_snapshot_need(view, context);
        is_stalled
    }

    /// While no round completes, tells the peers that have something to do: all of them if this validator needs
    /// more rounds, and otherwise those not known to have its newest block. Returns whether it needs more rounds.
    fn poll_stall_timer(&mut self, view: LocalView, context: &mut Context) -> bool {
        let (quorum_round, commit_round) =
            (view.store.dag.quorum_round(), view.decider.commits.get_commit_round());
        let lagging = view.claims.filter_peers(|claim| claim.commit_round.max(Round(1)) < commit_round);
        let targets = if view.is_active { context.peers } else { ValidatorSet(lagging.0 & context.peers.0) };
        if targets.is_empty() || self.stall_timer.0 != quorum_round {
            self.stall_timer = (quorum_round, RetryTimer::default());
        }
        if targets.is_empty() {
            return false;
        }
        let has_fired = context.poll_retry(&mut self.stall_timer.1);
        if has_fired {
            context.exchange_progress(targets, view.build_progress());
        }
        has_fired && view.is_active
    }

    fn request_rounds(&mut self, view: LocalView, requester: &mut Requester, context: &mut Context) {
        let complete_round = view.store.dag.complete_round();
        let undecided_round =
            view.decider.position().round.max(complete_round.saturating_sub(MAX_REFETCHED_ROUNDS));
        let first_round = if view.is_catching_up() {
            view.store.dag.find_first_missing_round()
        } else {
            undecided_round.min(complete_round + 1)
        };
        let preferred = if view.is_catching_up() || self.peers_ahead.is_empty() {
            view.claims.list_holders(first_round)
        } else {
            self.peers_ahead
        };
        self.request.is_bulk = view.is_catching_up();
        self.request.extend_timeout(context.timeouts.compute_fetch_timeout(context.now));
        // Before any reply is measured, only its size shows how long it may take on a slow link.
        let round_count =
            view.claims.get_committee_round().count_since(first_round).min(MAX_LOOKAHEAD_ROUNDS);
        self.request
            .extend_timeout(context.timeouts.get_configured_limit() / MAX_LOOKAHEAD_ROUNDS * round_count);
        if let Some(peer) = requester.poll_peer(&mut self.request, preferred, context.peers, context) {
            self.peers_ahead = ValidatorSet::default();
            self.stream = Some(RoundStream::new(
                peer,
                (first_round, context.now),
                view.claims.get_committee_round(),
                context.size,
            ));
            requester.expect_evidence(peer, context);
            requester.record_request(peer, [Subject::Rounds].into_iter(), context);
            context.send_to(peer, Message::FetchRounds { first_round }, IMMEDIATELY);
        }
    }

    /// Asks for a snapshot while f+1 peers have deleted a round or a batch that this validator lacks.
    fn poll_snapshot_need(&mut self, view: LocalView, context: &mut Context) {
        let batches = view.decider.commits.peek_decision().into_iter().flat_map(|decision| &decision.batches);
        let missing_batches = batches.filter(|(_, digest)| !view.store.batches.is_logged(digest));
        let missing_round = view.is_catching_up().then(|| view.store.dag.find_first_missing_round());
        let needed_round = missing_batches.map(|(id, _)| id.round).chain(missing_round).min();
        let deleters =
            view.claims.filter_peers(|claim| needed_round.is_some_and(|round| round < claim.oldest_round));
        let needs_snapshot = deleters.len() >= context.size.weak_quorum();
        let (previous_need, timer) = &mut self.retention_timer;
        if std::mem::replace(previous_need, needs_snapshot) != needs_snapshot {
            *timer = RetryTimer::fire_at(0);
        }
        if deleters.is_empty() {
            // The deadline stays, so a faulty peer gains no probes by changing its claim.
            timer.attempt_count = 0;
        } else if context.poll_retry(timer) {
            if needs_snapshot {
                context.outputs.push(Output::SnapshotNeeded);
            } else {
                // It asks all peers what they retain, instead of one per timeout.
                context.exchange_progress(context.peers, view.build_progress());
            }
        }
    }
}

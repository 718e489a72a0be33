//! Noticing that this validator or a peer is stalled or behind, and catching up by whole rounds.

use mojave_types::storage::Log;
use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex, ValidatorSet};

use super::{Consensus, IMMEDIATELY};
use crate::reply_times::Subject;
use crate::retry::{Backoff, Request};
use crate::{Evidence, Message, Output, Progress};

/// A validator whose DAG trails the committee by more than this fetches whole rounds.
const MAX_LAG_ROUNDS: u64 = 4;
/// A peer's unproven claim makes this validator propose at most this far beyond its newest quorum.
const MAX_REQUIRED_LEAD_ROUNDS: u64 = 4;
/// A stalled validator fetches at most this many rounds again.
const MAX_REFETCHED_ROUNDS: u64 = 16;

pub(super) struct Tracker {
    size: CommitteeSize,
    /// The newest claims of each validator. The own entry stays zero.
    claims: Vec<Progress>,
    /// The (f+1)-th highest claimed round, which an honest peer has reached.
    committee_round: Round,
    /// Peers that claimed to be ahead, and were not asked since.
    peers_ahead: ValidatorSet,
    rounds_request: Request,
    /// Runs while the newest quorum, stored with it, does not change.
    stall_timer: (Round, Backoff),
    snapshot_timer: Backoff,
    /// When all peers were last asked what they retain.
    probe_time: Micros,
}

impl Tracker {
    pub fn new(size: CommitteeSize) -> Self {
        Self {
            size,
            claims: vec![Progress::default(); size.0],
            committee_round: Round(0),
            peers_ahead: ValidatorSet::default(),
            rounds_request: Request::start_at(0),
            stall_timer: Default::default(),
            snapshot_timer: Backoff::fire_at(0),
            probe_time: 0,
        }
    }

    pub fn get_committee_round(&self) -> Round {
        self.committee_round
    }

    pub fn get_claimed_round(&self, peer: ValidatorIndex) -> Round {
        self.claims[peer.index()].round
    }

    pub fn observe_round(&mut self, peer: ValidatorIndex, round: Round) {
        let claimed = &mut self.claims[peer.index()].round;
        *claimed = round.max(*claimed);
        if round > self.committee_round {
            let mut rounds: Vec<_> = self.claims.iter().map(|claim| claim.round).collect();
            rounds.sort_unstable();
            self.committee_round = rounds[self.size.0 - self.size.weak_quorum()];
        }
    }

    fn observe_progress(&mut self, peer: ValidatorIndex, progress: Progress) {
        let claim = &mut self.claims[peer.index()];
        *claim = Progress { round: claim.round, ..progress };
        self.observe_round(peer, progress.round);
    }

    fn filter_peers(&self, predicate: impl Fn(&Progress) -> bool) -> ValidatorSet {
        self.size.members().iter().filter(|peer| predicate(&self.claims[peer.index()])).collect()
    }

    /// Returns whether an honest peer has a commit above `round`.
    pub fn has_commit_above(&self, round: Round) -> bool {
        self.claims.iter().filter(|claim| claim.commit_round > round).count() >= self.size.weak_quorum()
    }

    /// Returns the peers that keep up with the committee and have not deleted `round`.
    pub fn list_holders(&self, round: Round) -> ValidatorSet {
        self.filter_peers(|claim| {
            claim.oldest_round <= round && claim.round + MAX_LAG_ROUNDS >= self.committee_round
        })
    }

    /// Lets the next `FetchRounds` go out at once.
    pub fn restart_rounds_request(&mut self) {
        self.rounds_request = Request::start_at(0);
    }
}

impl Consensus {
    pub(super) fn build_progress(&self) -> Progress {
        let proposed_round = self.proposer.proposed_round;
        Progress {
            round: proposed_round.max(self.dag.complete_round()),
            required_round: if self.proposer.is_active {
                proposed_round.max(self.fence.state.min_round)
            } else {
                Round(0)
            },
            commit_round: self.commits.get_commit_round(),
            oldest_round: self.log_index.oldest_round(),
        }
    }

    pub(super) fn send_progress(&mut self, to: ValidatorSet, needs_reply: bool) {
        self.send_to_all(to, Message::Progress { progress: self.build_progress(), needs_reply }, IMMEDIATELY);
    }

    pub(super) fn receive_progress(&mut self, from: ValidatorIndex, progress: Progress, needs_reply: bool) {
        self.tracker.observe_progress(from, progress);
        let required_round = progress.required_round.min(self.dag.quorum_round() + MAX_REQUIRED_LEAD_ROUNDS);
        self.proposer.required_round = self.proposer.required_round.max(required_round);
        if progress.commit_round > self.commits.get_commit_round()
            || progress.round > self.dag.complete_round() + 1
        {
            self.tracker.peers_ahead.insert(from);
        }
        if needs_reply {
            self.send_progress(ValidatorSet::from_iter([from]), false);
        }
        self.request_poll();
    }

    pub(super) fn receive_rounds(
        &mut self,
        from: ValidatorIndex,
        evidence: Evidence,
        progress: Progress,
        log: &mut dyn Log,
    ) {
        self.tracker.observe_progress(from, progress);
        self.fetcher.reply_times.record_reply(from, Subject::Rounds, self.now);
        let complete_round = self.dag.complete_round();
        self.receive_evidence(from, evidence, log);
        if self.dag.complete_round() > complete_round {
            self.tracker.restart_rounds_request();
            if progress.round > self.dag.complete_round() + 1 {
                self.tracker.peers_ahead.insert(from);
            }
        }
    }

    pub(super) fn is_catching_up(&self) -> bool {
        let complete_round = self.dag.complete_round();
        self.tracker.committee_round > complete_round + MAX_LAG_ROUNDS
            || complete_round + 1 < self.committer.position().round
    }

    pub(super) fn poll_progress(&mut self) {
        let is_stalled = self.poll_stall_timer();
        let is_catching_up = self.is_catching_up();
        if is_catching_up || is_stalled || !self.tracker.peers_ahead.is_empty() {
            self.request_rounds(is_catching_up);
        }
        if is_catching_up || !self.tracker.peers_ahead.is_empty() {
            self.schedule_poll(self.tracker.rounds_request.timer.deadline);
        }
        self.poll_snapshot_need(is_catching_up);
    }

    /// While no round completes, tells the peers that have something to do: all of them if this validator needs
    /// more rounds, and otherwise those not known to have its newest block. Returns whether it needs more rounds.
    fn poll_stall_timer(&mut self) -> bool {
        let (quorum_round, commit_round) = (self.dag.quorum_round(), self.commits.get_commit_round());
        let is_active = self.proposer.is_active;
        let lagging = self.tracker.filter_peers(|claim| claim.commit_round.max(Round(1)) < commit_round);
        let targets = if is_active { self.peers } else { ValidatorSet(lagging.0 & self.peers.0) };
        if targets.is_empty() || self.tracker.stall_timer.0 != quorum_round {
            self.tracker.stall_timer = (quorum_round, Backoff::default());
        }
        if targets.is_empty() {
            return false;
        }
        let has_fired = self.tracker.stall_timer.1.poll_expiry(&self.timeouts, self.now);
        self.schedule_poll(self.tracker.stall_timer.1.deadline);
        if has_fired {
            self.send_progress(targets, true);
        }
        has_fired && is_active
    }

    fn request_rounds(&mut self, is_catching_up: bool) {
        let complete_round = self.dag.complete_round();
        let undecided_round =
            self.committer.position().round.max(complete_round.saturating_sub(MAX_REFETCHED_ROUNDS));
        let first_round = if is_catching_up {
            self.dag.find_first_missing_round()
        } else {
            undecided_round.min(complete_round + 1)
        };
        let tracker = &mut self.tracker;
        let preferred = if is_catching_up || tracker.peers_ahead.is_empty() {
            tracker.list_holders(first_round)
        } else {
            tracker.peers_ahead
        };
        tracker.rounds_request.extend_timeout(self.fetcher.reply_times.compute_timeout(self.now));
        let chooser = &mut self.fetcher.chooser;
        if let Some(peer) =
            tracker.rounds_request.poll_peer(preferred, chooser, &self.timeouts, &mut self.rng, self.now)
        {
            tracker.peers_ahead = ValidatorSet::default();
            self.fetcher.expect_reply(peer);
            self.fetcher.reply_times.record_request(peer, [Subject::Rounds].into_iter(), self.now);
            self.send_to(peer, Message::FetchRounds { first_round }, IMMEDIATELY);
        }
    }

    /// Asks for a snapshot while f+1 peers have deleted a round or a batch that this validator lacks.
    fn poll_snapshot_need(&mut self, is_catching_up: bool) {
        let batches = self.commits.peek_decision().into_iter().flat_map(|decision| &decision.batches);
        let missing_batches = batches.filter(|(_, digest)| !self.batches.is_logged(digest));
        let missing_round = is_catching_up.then(|| self.dag.find_first_missing_round());
        let needed_round = missing_batches.map(|(id, _)| id.round).chain(missing_round).min();
        let deleters =
            self.tracker.filter_peers(|claim| needed_round.is_some_and(|round| round < claim.oldest_round));
        if deleters.len() < self.size.weak_quorum() {
            self.tracker.snapshot_timer = Backoff::fire_at(0);
            if !deleters.is_empty() {
                self.probe_retention();
            }
            return;
        }
        if self.tracker.snapshot_timer.poll_expiry(&self.timeouts, self.now) {
            self.outputs.push(Output::SnapshotNeeded);
        }
        self.schedule_poll(self.tracker.snapshot_timer.deadline);
    }

    /// One peer has deleted what this validator needs, so it asks all of them instead of one per timeout.
    fn probe_retention(&mut self) {
        if self.tracker.probe_time.saturating_add(self.timeouts.get_retry_timeout(2)) <= self.now {
            self.tracker.probe_time = self.now;
            self.send_progress(self.peers, true);
        }
    }
}

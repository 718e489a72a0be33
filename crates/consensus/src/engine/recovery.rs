//! Starting from the log, passing the recovery fence, and continuing from a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::hash_parts;
use mojave_types::storage::{DiskCondition, Log, LogPosition};
use mojave_types::{Micros, Round, ValidatorIndex, ValidatorSet, decode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::fetching::Fetcher;
use super::pacing::Pacer;
use super::progress::Tracker;
use super::proposing::Proposer;
use super::{Consensus, IMMEDIATELY};
use crate::batch_store::BatchStore;
use crate::coins::Coins;
use crate::commit_queue::CommitQueue;
use crate::committer::Committer;
use crate::dag::{Dag, MAX_LOOKAHEAD_ROUNDS};
use crate::fence::Fence;
use crate::log_index::LogIndex;
use crate::planted::PlantedBug;
use crate::position::Position;
use crate::record::{DecisionKind, Record};
use crate::reputation::Reputation;
use crate::retry::{Backoff, Timeouts};
use crate::vertex::Node;
use crate::{Config, GC_DEPTH, Message, Signer, Votes};

struct NewestDecision {
    position: Position,
    /// `position.round` of the newest commit or jump, which may have been deleted.
    commit_round: Round,
}

impl Consensus {
    /// Replays `log`, which belongs to consensus alone. Commits continue after `position`, a `Commit::position`
    /// from the state snapshot, or from genesis if there is none.
    pub fn open(
        config: Config,
        position: Option<&[u8]>,
        condition: DiskCondition,
        log: &mut dyn Log,
        now: Micros,
    ) -> Self {
        let mut consensus = Self::create_empty(config, log.get_end(), now);
        let newest = consensus.scan_log(log);
        if condition == DiskCondition::Lost {
            // This must be the first new record: any durable record makes the next start look intact.
            consensus.fence.state.is_recovering = true;
            consensus.log_signing_state(log);
        }
        let consumed = position.map_or_else(|| Position::create_genesis(consensus.size), decode_position);
        // The log continues the snapshot only if it has every commit between the two.
        if consensus.commits.seek_round(consumed.round)
            && consensus.commits.get_commit_round() == newest.commit_round
        {
            consensus.load_dag(newest.position, log);
        } else {
            consensus.jump_to(consumed, newest.position.floor, log);
        }
        consensus.replayed_round = consensus.commits.get_commit_round();
        if !PlantedBug::NoRecoveryFence.is_selected() {
            let nonce = consensus.rng.random();
            consensus.fence.start_query(nonce);
        }
        consensus
    }

    fn create_empty(config: Config, log_end: LogPosition, now: Micros) -> Self {
        let Config { network, id, secret_key, coin_secret, timing, seed } = config;
        let size = network.committee_size;
        let committee = network.get_committee(id.shard).expect("the validator's shard is in genesis");
        let mut peers = size.members();
        peers.remove(id.index);
        Self {
            size,
            own_index: id.index,
            peers,
            public_keys: committee.validators.iter().map(|validator| validator.public_key).collect(),
            vote_domain: Votes::create_domain(&network),
            signer: Signer::new(&network, id.index, secret_key),
            rng: ChaCha20Rng::from_seed(hash_parts(&[b"mojave/consensus", &seed, &now.to_le_bytes()]).0),
            fetcher: Fetcher::new(size, peers, &timing),
            timeouts: Timeouts::new(timing),
            reputation: Reputation::new(size),
            dag: Dag::new(size, Round(1)),
            coins: Coins::new((network.id, id.shard), committee, coin_secret),
            committer: Committer::new(size, GC_DEPTH, Position::create_genesis(size)),
            batches: BatchStore::new(size),
            commits: CommitQueue::new(),
            log_index: LogIndex::default(),
            fence: Fence::new(size, id.index),
            fence_timer: Backoff::fire_at(0),
            inbox: Default::default(),
            candidates: BTreeMap::new(),
            proposer: Proposer::new(),
            pacer: Pacer::new(size),
            tracker: Tracker::new(size),
            reply_budgets: vec![Default::default(); size.0],
            signed_end: log_end,
            replayed_round: Round(0),
            is_execution_behind: false,

            outputs: Vec::new(),
            deadline: Some(0),
            now,
        }
    }

    /// Rebuilds the indexes and the signing state.
    fn scan_log(&mut self, log: &dyn Log) -> NewestDecision {
        let mut newest =
            NewestDecision { position: Position::create_genesis(self.size), commit_round: Round(1) };
        let (mut start, end, mut newest_round) = (None, log.get_end(), Round(0));
        log.replay(&mut |position, bytes| {
            start.get_or_insert(position);
            let record = Record::decode(bytes);
            // A Byzantine vote for a distant round must not keep the log from being released.
            self.log_index.insert_record(&record, position, newest_round + MAX_LOOKAHEAD_ROUNDS + 1);
            newest_round = match &record {
                Record::Proposal(proposal) | Record::OwnProposal(proposal) => proposal.vertex.id.round,
                Record::Decision(decision) => decision.position.round,
                _ => Round(0),
            }
            .max(newest_round);
            let is_own = matches!(record, Record::OwnProposal(_) | Record::OwnVotes(_));
            let bundles = match record {
                Record::Proposal(proposal) | Record::OwnProposal(proposal) => {
                    vec![Node::new(proposal).author_vote.clone()]
                }
                Record::Votes(votes) | Record::OwnVotes(votes) => vec![votes],
                Record::Certificate(_, certificate) => certificate,
                Record::Batch(digest) => return self.batches.restore_position(digest, position),
                Record::Certified(_) => return,
                Record::Signing(state) => return self.fence.state = state,
                Record::Decision(decision) => {
                    self.commits.push_decision(&decision, position, end);
                    self.log_index.set_floor(decision.position.floor);
                    self.batches.raise_horizon(LogPosition(decision.replay_from));
                    self.fence.state = decision.signing;
                    let is_empty = decision.kind == DecisionKind::Empty;
                    let commit_round =
                        if is_empty { decision.previous_round } else { decision.position.round };
                    newest = NewestDecision { position: decision.position, commit_round };
                    return;
                }
            };
            for bundle in bundles {
                self.fence.observe_logged_votes(&bundle);
                if is_own {
                    self.fence.state.sequence = bundle.sequence;
                }
            }
        });
        self.log_index.set_oldest_round(self.commits.find_oldest_round(start.unwrap_or(end)));
        newest
    }

    /// Restarts the committer at `position`, with the logged vertices and votes from its floor on.
    fn load_dag(&mut self, position: Position, log: &mut dyn Log) {
        self.dag = Dag::new(self.size, position.floor);
        self.log_index.set_floor(position.floor);
        self.committer = Committer::new(self.size, GC_DEPTH, position);
        self.inbox = Default::default();
        self.candidates.clear();
        for position in self.log_index.list_positions() {
            match Record::read(log, position) {
                Some(Record::Proposal(proposal)) => self.load_vertex(&Node::new(proposal), log),
                Some(Record::OwnProposal(proposal)) => {
                    self.proposer.track_own_vertex(&proposal.vertex);
                    self.load_vertex(&Node::new(proposal), log);
                }
                Some(Record::Votes(votes)) => self.insert_votes(&votes, true),
                Some(Record::OwnVotes(votes)) => self.adopt_own_votes(&votes),
                Some(Record::Certificate(reference, certificate)) => {
                    self.dag.insert_certificate(reference, certificate)
                }
                Some(Record::Certified(references)) => self.dag.mark_certified(references),
                _ => {}
            }
            // The window follows the complete vertices, as it did when the records were written.
            self.complete_vertices();
        }
        for reference in self.dag.take_newly_certified() {
            self.request_contents(reference.id);
        }
        self.apply_position();
        self.request_poll();
    }

    fn load_vertex(&mut self, node: &Arc<Node>, log: &mut dyn Log) {
        if self.dag.insert_vertex(node) {
            self.adopt_vertex(node, log);
        }
    }

    /// Continues from a position that the log has no decision for. The votes below `previous_floor` are no
    /// longer indexed, so nothing is signed there even if `position` is older.
    fn jump_to(&mut self, position: Position, previous_floor: Round, log: &mut dyn Log) {
        if position.floor < previous_floor {
            self.fence.state.min_round = self.fence.state.min_round.max(previous_floor);
        }
        self.log_index.set_oldest_round(position.floor);
        self.load_dag(position, log);
        self.log_decision(None, log);
        // Peers that recover rely on these, and their first copies may now be deleted.
        for votes in self.fence.list_highest() {
            Record::Votes(votes).append_to(log);
        }
        log.request_sync();
    }

    /// Makes commits continue after `position`, the `Commit::position` of a snapshot from state sync.
    pub fn install_position(&mut self, position: &[u8], log: &mut dyn Log, now: Micros) {
        self.now = now;
        let position = decode_position(position);
        if !self.commits.seek_round(position.round) {
            self.jump_to(position, self.dag.floor(), log);
        }
        self.replayed_round = self.replayed_round.min(self.commits.get_commit_round());
        self.fetcher.restart_commit_requests();
        self.tracker.restart_rounds_request();
        self.request_poll();
    }

    /// Returns whether a vertex that this validator may have voted for before it lost its log can still be committed.
    /// Such a vote promised to store the vertex's batches, and its certificate may stay hidden until the floor passes
    /// it. Until then, the loss of further disks could delete the last copy of a batch that is committed later.
    pub(super) fn has_open_lost_votes(&self) -> bool {
        self.dag.floor() < self.fence.state.min_round
    }

    fn log_signing_state(&mut self, log: &mut dyn Log) {
        Record::Signing(self.fence.state).append_to(log);
        log.request_sync();
    }

    pub(super) fn poll_fence(&mut self) {
        let Some((nonce, repliers)) = self.fence.get_query() else { return };
        if self.fence_timer.poll_expiry(&self.timeouts, self.now) {
            self.send_to_all(ValidatorSet(!repliers.0), Message::FenceQuery { nonce }, IMMEDIATELY);
        }
        self.schedule_poll(self.fence_timer.deadline);
    }

    pub(super) fn receive_fence_reply(
        &mut self,
        from: ValidatorIndex,
        nonce: [u8; 16],
        votes: Vec<Arc<Votes>>,
        log: &mut dyn Log,
    ) {
        if !self
            .fence
            .get_query()
            .is_some_and(|(expected, repliers)| expected == nonce && !repliers.contains(from))
        {
            return;
        }
        let validity = self.verify_bundles(votes.iter());
        let valid: Vec<_> =
            votes.into_iter().zip(validity).filter(|pair| pair.1).map(|pair| pair.0).collect();
        let previous_state = self.fence.state;
        self.fence.handle_reply(from, &valid);
        if self.fence.state != previous_state {
            tracing::warn!(state = ?self.fence.state, "the log is incomplete, so this validator skips the rounds that it may have signed");
            self.log_signing_state(log);
        }
    }
}

/// A position comes from certified state, so one that does not decode is a bug of this program.
fn decode_position(bytes: &[u8]) -> Position {
    decode(bytes).expect("position must be the Commit::position of a block")
}

//! Starting from the log, and continuing from a snapshot.

use std::sync::Arc;

use mojave_types::storage::{DiskCondition, Log, LogPosition};
use mojave_types::{Micros, PreparedCertificate, Round};
use rand::RngExt;

use super::Consensus;
use crate::api::Config;
use crate::batch_intake::BatchIntake;
use crate::certifier::Certifier;
use crate::claims::Claims;
use crate::clock::Clock;
use crate::coins::Coins;
use crate::context::Context;
use crate::dag::Dag;
use crate::decider::Decider;
use crate::delay_probe::DelayProbe;
use crate::fetcher::Fetcher;
use crate::inbox::Inbox;
use crate::payload_budget::PayloadBudget;
use crate::planted::PlantedBug;
use crate::position::Position;
use crate::proposer::Proposer;
use crate::record::{DecisionKind, Record};
use crate::server::Server;
use crate::store::Store;
use crate::verifier::Verifier;
use crate::vertex::{Node, Signer};
use crate::voter::Voter;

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
        let (log_end, mut durable_time_ms) = (log.get_end(), config.network.genesis.created_at_ms);
        let mut consensus = Self::create_empty(config, log_end, now);
        let Self { store, decider, .. } = &mut consensus;
        let consumed = match position.map(Position::decode_supported) {
            None => decider.position().clone(),
            Some(Ok(position)) => position,
            Some(Err(version)) => return Self { unsupported_version: Some(version), ..consensus },
        };
        // `commit_round` is that of the newest commit or jump, whose record may have been deleted.
        let (mut newest, mut commit_round) = (decider.position().clone(), Round(1));
        let (log_start, heartbeat_time_ms) = store.scan_log(log, |decision, record_position| {
            decider.commits.push_decision(&decision, record_position, log_end);
            let is_empty = decision.kind == DecisionKind::Empty;
            commit_round = if is_empty { decision.previous_round } else { decision.position.round };
            durable_time_ms = durable_time_ms.max(decision.timestamp_ms);
            newest = decision.position;
        });
        store.log_index.set_oldest_round(decider.commits.find_oldest_round(log_start));
        if condition == DiskCondition::Lost {
            // This must be the first new record: any durable record makes the next start look intact.
            store.fence.state.is_recovering = true;
            store.log_signing_state(log);
        }
        // The log continues the snapshot only if it has every commit between the two.
        if decider.commits.seek_round(consumed.round) && decider.commits.get_commit_round() == commit_round {
            consensus.load_dag(newest, log);
        } else {
            consensus.jump_to(consumed, newest.floor, log);
        }
        consensus.replayed_round = consensus.decider.commits.get_commit_round();
        consensus.replayed_proposal_round = consensus.proposer.proposed_round();
        consensus.clock.observe_start(durable_time_ms.max(heartbeat_time_ms), now);
        if !PlantedBug::NoRecoveryFence.is_selected() {
            consensus.store.fence.start_query(consensus.context.rng.random());
        }
        consensus
    }

    fn create_empty(config: Config, log_end: LogPosition, now: Micros) -> Self {
        let context = Context::new(&config, now);
        let Config { network, id, secret_key, coin_secret, compute_batch_weight, .. } = config;
        let size = network.committee_size;
        let committee = network.get_committee(id.shard).expect("the validator's shard is in genesis");
        let signer = Signer::new(&network, id, secret_key);
        let genesis_position = Position::create_genesis(size, network.genesis.protocol_version);
        Self {
            verifier: Verifier::new(&network, id.shard, committee),
            store: Store::new(
                size,
                id.index,
                PayloadBudget::new(size, id.index, compute_batch_weight),
                log_end,
            ),
            coins: Coins::new((network.compute_consensus_id(id.shard), id.shard), committee, coin_secret),
            claims: Claims::new(size),
            inbox: Inbox::default(),
            intake: BatchIntake::new(size),
            certifier: Certifier::default(),
            voter: Voter::new(signer.clone()),
            decider: Decider::new(size, genesis_position.clone()),
            genesis_position,
            proposer: Proposer::new(size, signer),
            fetcher: Fetcher::new(&context),
            server: Server::new(),
            delay_probe: DelayProbe::default(),
            signaled_version: network.genesis.protocol_version,
            unsupported_version: None,
            clock: Clock::new(&context.timeouts.timing),
            context,
            replayed_round: Round(0),
            replayed_proposal_round: Round(0),
        }
    }

    /// Restarts the committer at `position`, with the logged vertices and votes from its floor on.
    fn load_dag(&mut self, position: Position, log: &mut dyn Log) {
        self.store.dag = Dag::new(self.context.size, position.floor);
        self.store.log_index.set_floor(position.floor);
        self.decider.restart_at(position);
        self.inbox = Inbox::default();
        self.voter.clear_candidates();
        for position in self.store.log_index.list_positions() {
            match Record::read(log, position) {
                Some(Record::Proposal(proposal)) => self.load_vertex(&Node::new(proposal), log),
                Some(Record::OwnProposal(proposal)) => {
                    self.proposer.track_own_vertex(&proposal.vertex);
                    self.load_vertex(&Node::new(proposal), log);
                }
                Some(Record::Votes(ballot)) => self.insert_votes(&ballot, true),
                Some(Record::OwnVotes(ballot)) => {
                    self.voter.adopt_ballot(&ballot, &mut self.store.dag);
                    self.insert_votes(&ballot, true);
                }
                Some(Record::Certificate(reference, certificate)) => {
                    self.store.dag.insert_certificate(reference, certificate)
                }
                Some(Record::Certified(references)) => self.store.dag.mark_certified(references),
                _ => {}
            }
            // The window follows the complete vertices, as it did when the records were written.
            self.complete_vertices();
        }
        for reference in self.store.dag.take_newly_certified() {
            self.request_vouched_contents(reference);
        }
        self.apply_position();
        self.context.request_poll();
    }

    fn load_vertex(&mut self, node: &Arc<Node>, log: &mut dyn Log) {
        if self.store.dag.insert_vertex(node) {
            self.adopt_vertex(node, true, log);
        }
    }

    /// Continues from a position that the log has no decision for. The votes below `previous_floor` are no
    /// longer indexed, so nothing is signed there even if `position` is older.
    fn jump_to(&mut self, position: Position, previous_floor: Round, log: &mut dyn Log) {
        if position.floor < previous_floor {
            self.store.fence.state.min_round = self.store.fence.state.min_round.max(previous_floor);
        }
        self.store.log_index.set_oldest_round(position.floor);
        self.load_dag(position, log);
        self.decider.log_decision(None, &mut self.store, log);
        // Peers that recover rely on these, and their first copies may now be deleted.
        for ballot in self.store.fence.list_highest() {
            Record::Votes(ballot).append_to(log);
        }
        log.request_sync();
    }

    /// Makes commits continue after `position`, the `Commit::position` of a snapshot from state sync.
    pub fn install_position(&mut self, position: &[u8], log: &mut dyn Log, now: Micros) {
        self.set_position(Some(position), log, now);
    }

    /// Makes commits continue after `position`, or after genesis for `None`, as a restart on that snapshot would.
    pub fn set_position(&mut self, position: Option<&[u8]>, log: &mut dyn Log, now: Micros) {
        self.context.now = now;
        let position = match position.map(Position::decode_supported) {
            None => self.genesis_position.clone(),
            Some(Ok(position)) => position,
            Some(Err(version)) => return self.unsupported_version = Some(version),
        };
        if !self.decider.commits.seek_round(position.round) {
            self.jump_to(position, self.store.dag.floor(), log);
        }
        self.replayed_round = self.replayed_round.min(self.decider.commits.get_commit_round());
        self.fetcher.batches.restart_commit_requests();
        self.fetcher.rounds.restart_request();
        self.context.request_poll();
    }

    /// Returns 0 unless the log was ever lost. Then the result is above the round of every commit that preceded the loss.
    pub fn get_recovery_round(&self) -> Round {
        self.store.fence.state.get_recovery_round()
    }

    /// Continues with the clock and the round trips of `previous`, which must not run any more.
    pub fn take_measurements(&mut self, previous: &mut Self) {
        std::mem::swap(&mut self.clock, &mut previous.clock);
        std::mem::swap(&mut self.context.timeouts, &mut previous.context.timeouts);
    }

    /// Returns the last argument of [`crate::log_prepared_certificate`] before the start, if the log has retained it.
    pub fn take_replayed_certificate(&mut self) -> Option<PreparedCertificate> {
        self.store.replayed_certificate.take().map(|certificate| *certificate)
    }

    /// Undoes [`Self::install_position`] if the log has every commit after the earlier `position`, or after genesis for
    /// `None`. Returns whether it has.
    pub fn rewind_position(&mut self, position: Option<&[u8]>) -> bool {
        let round = position
            .map_or(Ok(Round(1)), |bytes| Position::decode_supported(bytes).map(|position| position.round));
        let is_logged = round.is_ok_and(|round| self.decider.commits.seek_round(round));
        if is_logged {
            self.fetcher.batches.restart_commit_requests();
            self.context.request_poll();
        }
        is_logged
    }
}

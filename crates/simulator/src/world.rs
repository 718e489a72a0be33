//! One simulated network: its nodes, clients and links, and the loop that runs their events.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_crypto::coin::CoinSecret;
use mojave_storage::memory::MemoryDisk;
use mojave_types::testing::derive_validator_key;
use mojave_types::{
    BucketId, CertifiedBlock, ControlView, MAX_REPLY_FRAME_BYTES, Micros, Network, Query, RejectCode,
    ServerMessage, ShardEvent, ShardId, Status, ValidatorId, decode,
};
use mojave_validator::{Config, PeerMessage};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Agenda, Event, NodeIndex};
use crate::client_host::{ClientHost, Records};
use crate::invariants::ledger_time::{LedgerTimeMonitor, check_time_lead};
use crate::invariants::signatures::SignatureMonitor;
use crate::leader_scheduler::LeaderScheduler;
use crate::links::Links;
use crate::node::Node;
use crate::planning::Planning;
use crate::scenario::{Role, Scenario};
use crate::step_faults::StepFaults;
use crate::summary::Counter;
use crate::traffic::Traffic;

/// The production clients. Higher client numbers are connections that send raw frames.
pub(crate) const CLIENT_COUNT: usize = 2;
/// The replies to raw connections from this number on are discarded.
pub(crate) const FIRST_DISCARDING_CONNECTION: usize = 1 << 30;
/// Random traffic pauses while this many calls are unfinished.
const MAX_OPEN_CALLS: usize = 40;
/// A run that needs more events than this has lost liveness.
const MAX_EVENT_COUNT: u64 = 6_000_000;
/// Testing a goal costs more than most events, so it is done at most this often.
const GOAL_TEST_INTERVAL: Micros = 5000;

/// Given the sender, the recipient and a message, returns whether it is delivered.
pub(crate) type MessageFilter = Box<dyn FnMut(ValidatorId, ValidatorId, &PeerMessage) -> bool>;

pub struct World {
    pub(crate) scenario: Scenario,
    pub(crate) network: Arc<Network>,
    pub(crate) coin_secrets: Vec<Vec<CoinSecret>>,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) agenda: Agenda,
    pub(crate) links: Links,
    pub(crate) filter: Option<MessageFilter>,
    pub(crate) leader_scheduler: Option<LeaderScheduler>,
    pub(crate) step_faults: Option<StepFaults>,
    /// In the order of `Network::validators`, followed by the second process of each twin.
    pub(crate) nodes: Vec<Node>,
    pub(crate) clients: Vec<ClientHost>,
    /// What validators have sent to raw connections, by client number.
    pub(crate) raw_replies: Vec<(usize, ServerMessage)>,
    pub(crate) traffic: Traffic,
    planning: Planning,
    pub(crate) monitor: SignatureMonitor,
    pub(crate) ledger_time: LedgerTimeMonitor,
    pub(crate) has_sync_traffic: bool,
    pub(crate) traffic_paused_until: Micros,
    pub(crate) records: Records,
    /// Per shard, the certified blocks from height 1, each from the first node that archived it.
    pub(crate) blocks: Vec<Vec<CertifiedBlock>>,
    past_owners: BTreeSet<(BucketId, ShardId)>,
    pub(crate) control_view: Option<Box<ControlView>>,
    pub(crate) is_planning: bool,
    pub(crate) is_healed: bool,
}

impl World {
    /// Starts every validator. Nothing else happens until the caller makes it.
    pub fn new(scenario: Scenario) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(!scenario.seed);
        let mut agenda = Agenda::new();
        let (network, coin_secrets) = scenario.build_network(&mut rng);
        let genesis_disks: Vec<_> = network
            .shards()
            .map(|shard| MemoryDisk::new(mojave_execution::genesis::plan_rows(&network, shard)))
            .collect();
        let twins = scenario.roles.iter().filter(|(_, role)| *role == Role::Twins).map(|(id, _)| *id);
        let mut nodes = Vec::new();
        for id in network.validators().chain(twins) {
            let config = Config {
                network: network.clone(),
                id,
                secret_key: derive_validator_key(id),
                coin_secret: coin_secrets[id.shard.index()][id.index.index()].clone(),
                tuning: scenario.build_tuning(),
                seed: [0; 32],
            };
            let disk = genesis_disks[id.shard.index()].clone();
            let clock_offset = rng.random_range(0..=scenario.max_clock_skew);
            let node_rng = ChaCha20Rng::from_rng(&mut rng);
            let mut node = Node::new(nodes.len(), config, &scenario, disk, clock_offset, node_rng);
            node.start(&mut agenda);
            nodes.push(node);
        }
        Self {
            clients: (0..CLIENT_COUNT)
                .map(|index| ClientHost::new(index, network.clone(), &scenario, rng.random()))
                .collect(),
            links: Links::new(&scenario, ChaCha20Rng::from_rng(&mut rng)),
            traffic: Traffic::new(scenario.has_short_retention, ChaCha20Rng::from_rng(&mut rng)),
            planning: Planning::new(ChaCha20Rng::from_rng(&mut rng)),
            blocks: vec![Vec::new(); network.shard_count()],
            filter: None,
            leader_scheduler: None,
            step_faults: None,
            raw_replies: Vec::new(),
            monitor: SignatureMonitor::default(),
            ledger_time: LedgerTimeMonitor::default(),
            has_sync_traffic: false,
            traffic_paused_until: 0,
            records: Records::default(),
            past_owners: BTreeSet::new(),
            control_view: None,
            is_planning: false,
            is_healed: false,
            scenario,
            network,
            coin_secrets,
            rng,
            agenda,
            nodes,
        }
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.records.summary.add(counter, 1);
    }

    /// Makes the members of the coalition follow the protocol, so that the network can become idle.
    pub(crate) fn end_coalition(&mut self) {
        let fault_count = self.nodes.iter_mut().map(Node::leave_coalition).sum();
        self.records.summary.add(Counter::CoalitionMessages, fault_count);
    }

    /// Returns a random duration of up to `round_count` rounds.
    pub(crate) fn draw_duration(&mut self, round_count: u64) -> Micros {
        self.rng.random_range(0..round_count * self.scenario.estimate_round_time())
    }

    /// Runs until `is_reached` holds or `timeout` has passed, and returns whether it holds.
    pub fn run_at_most(
        &mut self,
        timeout: Micros,
        is_reached: impl Fn(&Self) -> bool,
    ) -> Result<bool, String> {
        let deadline = self.agenda.now + timeout;
        let mut next_test_at = 0;
        while self.agenda.scheduled_count < MAX_EVENT_COUNT {
            if self.agenda.now >= next_test_at {
                if is_reached(self) {
                    return Ok(true);
                }
                next_test_at = self.agenda.now + GOAL_TEST_INTERVAL;
            }
            // The goal may have been reached by the last events before a long silence.
            match self.agenda.pop_until(deadline.min(next_test_at)) {
                Some(event) => self.handle_event(event)?,
                None if is_reached(self) => return Ok(true),
                None => match self.agenda.pop_until(deadline) {
                    Some(event) => self.handle_event(event)?,
                    None => return Ok(is_reached(self)),
                },
            }
        }
        Err(self.describe_stall(&format!("the run to end within {MAX_EVENT_COUNT} events")))
    }

    fn handle_event(&mut self, event: Event) -> Result<(), String> {
        let agenda = &mut self.agenda;
        match event {
            Event::DeliverToNode(node, input) => self.nodes[node].deliver(input, agenda),
            Event::DeliverToClient { client, from, frame } => {
                self.clients[client].core.handle_frame(from, &frame, agenda.now);
                self.clients[client].wake(agenda);
            }
            Event::PollNode(node) => self.poll_node(node)?,
            Event::PollClient(client) => self.poll_client(client)?,
            Event::CompleteSync { node, incarnation } => self.nodes[node].complete_sync(incarnation, agenda),
            Event::RunJob { node, incarnation, queue } => {
                if self.nodes[node].run_job(incarnation, queue, agenda) {
                    self.restart_node(node)?;
                }
            }
            Event::ReleaseHeldMessages => self.poll_leader_scheduler(),
            _ if self.is_healed => {}
            Event::Fault(fault) => self.inject_fault(fault)?,
            Event::DrawFault => self.draw_fault(),
            Event::SendRequest => self.send_random_request(),
            Event::ReadControlState => _ = self.clients[0].read(Query::Control, agenda),
        }
        Ok(())
    }

    fn poll_node(&mut self, node: NodeIndex) -> Result<(), String> {
        for effect in self.nodes[node].poll(&mut self.agenda) {
            self.carry_out(node, effect)?;
        }
        let shard = self.nodes[node].id().shard;
        while let Some(bytes) = self.nodes[node].read_block(self.get_height(shard) + 1) {
            if bytes.len() > MAX_REPLY_FRAME_BYTES {
                return Err(format!(
                    "block size: {} bytes do not fit in a reply of {MAX_REPLY_FRAME_BYTES}",
                    bytes.len()
                ));
            }
            for member in self.nodes.iter_mut().filter(|member| member.id().shard == shard) {
                member.usage.written_bytes += bytes.len() as u64;
            }
            let block = decode(&bytes).map_err(|error| format!("an archived block is malformed: {error}"))?;
            check_time_lead(&block, self.agenda.now + self.scenario.max_clock_skew)?;
            self.count_block_contents(&block);
            self.blocks[shard.index()].push(block);
            self.records.summary.extend_fingerprint(self.agenda.now, &bytes);
            self.records.blocks.push_encoded(bytes);
        }
        for _ in 0..self.nodes[node].take_sync_count() {
            self.count(Counter::StateSyncs);
            self.reach_step(Counter::CrashesAfterSync, &[node]);
        }
        Ok(())
    }

    fn count_block_contents(&mut self, block: &CertifiedBlock) {
        for event in &block.events {
            match event {
                ShardEvent::PlanDecided(verdict) if verdict.rejection.is_some() => {
                    self.count(Counter::RejectedPlans)
                }
                ShardEvent::MoveStarted { route, .. } => {
                    self.past_owners.insert((route.bucket, route.source));
                }
                ShardEvent::MoveAborted { .. } => self.count(Counter::AbortedMoves),
                ShardEvent::BucketActivated { bucket, .. } => {
                    self.count(Counter::Moves);
                    if self.past_owners.contains(&(*bucket, block.certificate.header.shard)) {
                        self.count(Counter::ReturnMoves);
                    }
                }
                _ => {}
            }
        }
        let congested =
            block.entries.iter().filter(|entry| entry.status == Status::Rejected(RejectCode::RouteCongested));
        self.records.summary.add(Counter::CongestionRefusals, congested.count() as u64);
    }

    fn send_random_request(&mut self) {
        if self.clients.iter().map(ClientHost::count_calls).sum::<usize>() < MAX_OPEN_CALLS {
            let request = self.traffic.draw_request(&self.network, self.agenda.now);
            let client = &mut self.clients[self.rng.random_range(0..CLIENT_COUNT)];
            client.submit(request, &mut self.records, &mut self.agenda);
            if self.rng.random_bool(0.4) {
                let client = &mut self.clients[self.rng.random_range(0..CLIENT_COUNT)];
                client.read(self.traffic.draw_query(), &mut self.agenda);
            }
        }
        // A rare long gap lets the committees go idle.
        let max_gap_rounds = if self.rng.random_bool(0.01) { 30 } else { 1 };
        let gap = self.draw_duration(max_gap_rounds);
        self.agenda.schedule_at(self.traffic_paused_until.max(self.agenda.now + gap), Event::SendRequest);
    }

    fn poll_client(&mut self, client: usize) -> Result<(), String> {
        if let Some(view) =
            self.clients[client].poll(&mut self.traffic, &mut self.records, &mut self.agenda)?
        {
            if self.is_planning && !self.is_healed {
                if let Some(plan) = self.planning.draw_plan(&self.network, &view) {
                    self.clients[client].submit_plan(plan, &mut self.agenda);
                }
                let delay = 3 * self.scenario.estimate_round_time() + self.draw_duration(8);
                self.agenda.schedule_after(delay, Event::ReadControlState);
            }
            self.control_view = Some(view);
        }
        self.send_client_frames(client);
        Ok(())
    }
}

//! One run: routes the events between nodes and clients, heals the network, and checks the result.

use std::rc::Rc;
use std::sync::Arc;

use mojave_checker::{CheckOptions, check_history};
use mojave_client::ClientConfig;
use mojave_storage::memory::MemoryDisk;
use mojave_types::testing::derive_validator_key;
use mojave_types::{
    BucketId, ControlView, Height, MAX_PEER_FRAME_BYTES, Micros, Network, Query, ShardId, ValidatorId, encode,
};
use mojave_validator::{Config, Effect};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Agenda, Event, Input, NodeIndex, START_TIME};
use crate::client_host::{ClientHost, Records};
use crate::faults::{Fault, apply_fault, heal_faults, schedule_faults};
use crate::links::Links;
use crate::node::Node;
use crate::planning::Planning;
use crate::scenario::{ACCOUNT_COUNT, Role, Scenario, USED_BUCKET_COUNT, get_account_id};
use crate::signature_monitor::SignatureMonitor;
use crate::traffic::Traffic;

const CLIENT_COUNT: usize = 2;
/// A run that needs more events or more time after healing than this has lost liveness.
const MAX_EVENT_COUNT: u64 = 6_000_000;
const MAX_RECOVERY_TIME: Micros = 120_000_000;
/// The requests that are sent again at the end, after all moves.
const FINAL_RESEND_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    pub request_count: u64,
    pub block_count: u64,
    pub move_count: u64,
    pub event_count: u64,
}

pub struct World {
    scenario: Scenario,
    network: Arc<Network>,
    rng: ChaCha20Rng,
    agenda: Agenda,
    links: Links,
    nodes: Vec<Node>,
    clients: Vec<ClientHost>,
    traffic: Traffic,
    planning: Planning,
    monitor: SignatureMonitor,
    records: Records,
    control_view: Option<Box<ControlView>>,
    is_healed: bool,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(!scenario.seed);
        let (network, coin_secrets) = scenario.build_network(&mut rng);
        let genesis_disks: Vec<_> = network
            .shards()
            .map(|shard| MemoryDisk::new(mojave_execution::genesis::plan_rows(&network, shard)))
            .collect();
        let twins = scenario.roles.iter().filter(|(_, role)| *role == Role::Twins).map(|(id, _)| *id);
        let nodes = network.validators().chain(twins).enumerate().map(|(index, id)| {
            let config = Config {
                network: network.clone(),
                id,
                secret_key: derive_validator_key(id),
                coin_secret: coin_secrets[id.shard.index()][id.index.index()].clone(),
                tuning: scenario.build_tuning(),
                seed: [0; 32],
            };
            let (disk, clock_offset) =
                (genesis_disks[id.shard.index()].clone(), rng.random_range(0..=scenario.max_clock_skew));
            Node::new(
                index,
                config,
                scenario.get_role(id),
                disk,
                clock_offset,
                ChaCha20Rng::from_rng(&mut rng),
            )
        });
        let nodes = nodes.collect();
        let clients = (0..CLIENT_COUNT).map(|index| {
            let config = ClientConfig { timeout: Micros::MAX, ..ClientConfig::default() };
            let initial_retry_timeout =
                scenario.scale(config.initial_retry_timeout).max(config.initial_retry_timeout / 4);
            ClientHost::new(
                index,
                network.clone(),
                ClientConfig { initial_retry_timeout, ..config },
                rng.random(),
            )
        });
        let clients = clients.collect();
        Self {
            links: Links::new(&scenario, ChaCha20Rng::from_rng(&mut rng)),
            traffic: Traffic::new(ChaCha20Rng::from_rng(&mut rng)),
            planning: Planning::new(ChaCha20Rng::from_rng(&mut rng)),
            monitor: SignatureMonitor::default(),
            agenda: Agenda::new(),
            records: Records::default(),
            control_view: None,
            is_healed: false,
            scenario,
            network,
            rng,
            nodes,
            clients,
        }
    }

    pub fn run(mut self) -> Result<RunSummary, String> {
        self.nodes.iter_mut().for_each(|node| node.start(&mut self.agenda));
        schedule_faults(&self.scenario, &self.nodes, &mut self.rng, &mut self.agenda);
        for _ in 0..self.scenario.request_count {
            self.agenda
                .schedule_after(self.rng.random_range(0..self.scenario.fault_duration), Event::SendRequest);
        }
        self.agenda.schedule_after(0, Event::ReadControlState);
        self.agenda.schedule_after(self.scenario.fault_duration, Event::Heal);
        self.run_until("the faults to end", |world| world.is_healed)?;
        self.finish_moves()?;

        for index in 0..FINAL_RESEND_COUNT {
            if let Some(request) = self.traffic.draw_resend() {
                self.clients[index % CLIENT_COUNT].submit(request, &mut self.records, &mut self.agenda);
            }
        }
        self.finish_moves()?;
        self.read_final_state()?;

        let options = CheckOptions { use_threads: false, use_porcupine: true };
        let report = check_history(&self.network, &self.records.history, &self.records.blocks, options);
        if !report.passed {
            return Err(report.to_string());
        }
        Ok(RunSummary {
            request_count: report.requests_checked,
            block_count: report.blocks_checked,
            move_count: report.moves_checked,
            event_count: self.agenda.scheduled_count,
        })
    }

    fn are_clients_idle(&self) -> bool {
        self.clients.iter().all(ClientHost::is_idle)
    }

    /// Returns the height at which all honest validators of `shard` have nothing left to do.
    fn find_settled_height(&self, shard: ShardId) -> Option<Height> {
        let mut heights = self
            .nodes
            .iter()
            .filter(|node| node.id().shard == shard && node.is_honest() && node.role != Some(Role::Crash))
            .map(|node| {
                let status = node.get_status(&self.agenda)?;
                let is_settled = status.is_ready
                    && status.certified_height == status.executed_height
                    && status.unacknowledged_segment_count == 0
                    && status.pending_request_count == 0;
                is_settled.then_some(status.certified_height)
            });
        let height = heights.next()??;
        heights.all(|other| other == Some(height)).then_some(height)
    }

    fn is_settled(&self) -> bool {
        self.are_clients_idle()
            && self.network.shards().all(|shard| self.find_settled_height(shard).is_some())
    }

    /// Runs until every call has resolved, every channel is empty and no bucket is moving.
    fn finish_moves(&mut self) -> Result<(), String> {
        loop {
            self.run_until("all requests to resolve and all validators to agree", Self::is_settled)?;
            self.clients[0].read(Query::Control, &mut self.agenda);
            self.run_until("a read of the control state", Self::are_clients_idle)?;
            if self.control_view.as_ref().is_some_and(|view| view.moves.is_empty()) {
                return Ok(());
            }
            let resume_at = self.agenda.now + self.scenario.scale(100_000);
            self.agenda.schedule_at(resume_at, Event::Heal);
            self.run_until("moves to finish", |world| world.agenda.now >= resume_at)?;
        }
    }

    fn read_final_state(&mut self) -> Result<(), String> {
        let buckets = (0..USED_BUCKET_COUNT).map(BucketId).chain([self.network.genesis.registrar.bucket()]);
        let accounts = buckets.map(|bucket| Query::Accounts { bucket, after: None, limit: 100 });
        let tickets = (0..ACCOUNT_COUNT).map(|index| Query::Tickets {
            holder: get_account_id(index),
            after: None,
            limit: 100,
        });
        accounts.chain(tickets).for_each(|query| self.clients[0].read(query, &mut self.agenda));
        self.run_until("the final reads", Self::is_settled)?;
        for shard in self.network.shards() {
            if let Some(height) = self.find_settled_height(shard).filter(|height| *height > 0) {
                self.clients[0].fetch_blocks(shard, height, &mut self.agenda);
            }
        }
        self.run_until("the certified blocks", Self::are_clients_idle)
    }

    fn run_until(&mut self, goal: &str, is_reached: impl Fn(&Self) -> bool) -> Result<(), String> {
        let deadline = START_TIME + self.scenario.scale(MAX_RECOVERY_TIME).max(MAX_RECOVERY_TIME);
        let mut next_test_at = 0;
        while self.agenda.scheduled_count < MAX_EVENT_COUNT && self.agenda.now < deadline {
            // Testing the goal costs more than most events.
            if self.agenda.now >= next_test_at {
                if is_reached(self) {
                    return Ok(());
                }
                next_test_at = self.agenda.now + 5000;
            }
            let Some(event) = self.agenda.pop() else { break };
            self.handle_event(event)?;
        }
        if is_reached(self) && self.agenda.now < deadline { Ok(()) } else { Err(self.describe_stall(goal)) }
    }

    fn describe_stall(&self, goal: &str) -> String {
        let elapsed_ms = (self.agenda.now - START_TIME) / 1000;
        let mut lines = vec![format!(
            "still waiting for {goal} after {elapsed_ms} ms and {} events",
            self.agenda.scheduled_count
        )];
        lines.extend(self.clients.iter().flat_map(ClientHost::describe_calls));
        lines.extend(self.control_view.iter().map(|view| format!("moves: {:?}", view.moves)));
        lines.extend(self.nodes.iter().filter_map(|node| {
            let status = node.get_status(&self.agenda)?;
            Some(format!(
                "{} {:?}: ready {}, round {}, executed {}, certified {}, epoch {}, pending requests {}, unacknowledged segments {}",
                node.id(),
                node.role,
                status.is_ready,
                status.round,
                status.executed_height,
                status.certified_height,
                status.epoch,
                status.pending_request_count,
                status.unacknowledged_segment_count
            ))
        }));
        lines.join("\n  ")
    }

    fn handle_event(&mut self, event: Event) -> Result<(), String> {
        let agenda = &mut self.agenda;
        match event {
            Event::DeliverToNode(node, input) => self.nodes[node].deliver(input, agenda),
            Event::DeliverToClient { client, from, frame } => {
                self.clients[client].core.handle_frame(from, &frame, agenda.now);
                self.clients[client].wake(agenda);
            }
            Event::PollNode(node) => {
                for effect in self.nodes[node].poll(agenda) {
                    self.carry_out(node, effect)?;
                }
            }
            Event::PollClient(client) => self.poll_client(client)?,
            Event::CompleteSync { node, incarnation } => self.nodes[node].complete_sync(incarnation, agenda),
            Event::RunJob { node, incarnation, queue } => {
                if self.nodes[node].run_job(incarnation, queue, agenda) {
                    agenda
                        .schedule_after(self.rng.random_range(0..200_000), Event::Fault(Fault::Start(node)));
                }
            }
            Event::Fault(fault) => {
                if let Fault::RestoreBackup(node) = fault {
                    self.monitor.excuse_rollback(self.nodes[node].id());
                }
                apply_fault(fault, &mut self.nodes, &mut self.links, agenda);
            }
            Event::SendRequest => {
                let request = self.traffic.draw_request(&self.network, agenda.now);
                self.clients[self.rng.random_range(0..CLIENT_COUNT)].submit(
                    request,
                    &mut self.records,
                    agenda,
                );
                if self.rng.random_bool(0.4) {
                    self.clients[self.rng.random_range(0..CLIENT_COUNT)]
                        .read(self.traffic.draw_query(), agenda);
                }
            }
            Event::ReadControlState if !self.is_healed => self.clients[0].read(Query::Control, agenda),
            Event::ReadControlState => {}
            Event::Heal => {
                self.is_healed = true;
                self.clients[0].cancel_plan();
                heal_faults(&mut self.nodes, &mut self.links, agenda);
            }
        }
        Ok(())
    }

    fn poll_client(&mut self, client: usize) -> Result<(), String> {
        let host = &mut self.clients[client];
        if let Some(view) = host.poll(&mut self.traffic, &mut self.records, &mut self.agenda)? {
            if !self.is_healed && self.network.shard_count() > 1 {
                if let Some(plan) = self.planning.draw_plan(&self.network, &view) {
                    host.submit_plan(plan, &mut self.agenda);
                }
                self.agenda.schedule_after(
                    self.rng.random_range(0..self.scenario.fault_duration / 4),
                    Event::ReadControlState,
                );
            }
            self.control_view = Some(view);
        }
        let mut frames = Vec::new();
        host.core.drain_frames(|to, frame| frames.push((to, Rc::new(frame.to_vec()))));
        host.schedule_deadline(&mut self.agenda);
        for (to, frame) in frames {
            for node in self.list_recipients(to, client) {
                for delay in self.links.draw_deliveries() {
                    self.agenda.schedule_after(
                        delay,
                        Event::DeliverToNode(node, Input::Client(client, frame.clone())),
                    );
                }
            }
        }
        Ok(())
    }

    /// Returns the nodes that hear what process number `sender` sends to `to`: for twins, one of them or both.
    fn list_recipients(&self, to: ValidatorId, sender: usize) -> Vec<NodeIndex> {
        let nodes = self.nodes.iter().filter(|node| node.id() == to).map(|node| node.index);
        let excluded_twin = (sender as u64 + self.scenario.seed / 3 + self.agenda.now / 400_000) % 4;
        let has_twin = self.scenario.get_role(to) == Some(Role::Twins);
        nodes
            .enumerate()
            .filter(|(twin, _)| !has_twin || *twin as u64 != excluded_twin)
            .map(|(_, index)| index)
            .collect()
    }

    fn carry_out(&mut self, node: NodeIndex, effect: Effect) -> Result<(), String> {
        let from = self.nodes[node].id();
        match effect {
            Effect::SendPeer { shard, to, message } => {
                if self.nodes[node].is_honest() {
                    self.monitor.observe(from, &message)?;
                }
                let frame = Rc::new(encode(&message));
                if frame.len() > MAX_PEER_FRAME_BYTES {
                    return Err(format!("validator {from} sent a frame of {} bytes", frame.len()));
                }
                for index in to.iter() {
                    for recipient in self.list_recipients(ValidatorId { shard, index }, node) {
                        for delay in self
                            .links
                            .draw_deliveries()
                            .filter(|_| !self.links.blocked.contains(&(node, recipient)))
                        {
                            self.agenda.schedule_after(
                                delay,
                                Event::DeliverToNode(recipient, Input::Peer(from, frame.clone())),
                            );
                        }
                    }
                }
            }
            Effect::SendClient { to, message } => {
                let frame = Rc::new(encode(&message));
                for delay in self.links.draw_deliveries() {
                    self.agenda.schedule_after(
                        delay,
                        Event::DeliverToClient { client: to.0 as usize, from, frame: frame.clone() },
                    );
                }
            }
            Effect::Halt { .. } if !self.nodes[node].is_honest() => self.nodes[node].crash(),
            Effect::Halt { reason } => return Err(format!("validator {from} halted: {reason}")),
            Effect::Run { .. } => unreachable!("a node runs its own jobs"),
        }
        Ok(())
    }
}

//! One simulated run: a cluster, what acts on it and observes it, and the loop that runs their events.

use std::rc::Rc;

use mojave_consensus::{Message, encode_term_prefix};
use mojave_types::{
    MAX_PEER_FRAME_BYTES, Micros, ProtocolVersion, Query, ShardId, ValidatorId, ValidatorSet, encode,
};
use mojave_validator::{Effect, HaltCause, PeerMessage};

use crate::agenda::Event;
use crate::batch_shadowing::BatchShadowing;
use crate::chains::Chains;
use crate::client_host::ClientHost;
use crate::cluster::Cluster;
use crate::fault::{Fault, NodeIndex};
use crate::invariants::durable_replay::{DurableReplayMonitor, find_signed_block};
use crate::invariants::fetches::FetchMonitor;
use crate::invariants::ledger_time::LedgerTimeMonitor;
use crate::invariants::searches::SearchMonitor;
use crate::leader_scheduler::LeaderScheduler;
use crate::random_faults::draw_fault;
use crate::read_bursts::PROBE_CONNECTION;
use crate::scenario::Scenario;
use crate::step_faults::StepFaults;
use crate::summary::Counter;
use crate::workload::Workload;

/// A run that needs more events than this has lost liveness. Messages between faulty validators count separately.
const MAX_EVENT_COUNT: u64 = 6_000_000;
/// Testing a goal costs more than most events, so it is done at most this often.
const GOAL_TEST_INTERVAL: Micros = 5000;
/// A network that needs longer than this, scaled like its timers, has lost liveness.
const MAX_RECOVERY_TIME: Micros = 120_000_000;
/// The same in one-way delays, for networks on which that is longer.
const MAX_RECOVERY_DELAYS: u64 = 20;
/// The same after faults, when timeouts have backed off and delays may have a tail of 40 times the typical one.
const MAX_HEALING_DELAYS: u64 = 2000;

/// Given the sender, the recipient and a message, returns whether it is delivered.
pub(crate) type MessageFilter = Box<dyn FnMut(ValidatorId, ValidatorId, &PeerMessage) -> bool>;

pub struct World {
    pub(crate) cluster: Cluster,
    pub(crate) workload: Workload,
    pub(crate) chains: Chains,
    pub(crate) replacement: Option<crate::handovers::Replacement>,
    pub(crate) filter: Option<MessageFilter>,
    pub(crate) leader_scheduler: Option<LeaderScheduler>,
    pub(crate) batch_shadowing: Option<BatchShadowing>,
    pub(crate) step_faults: Option<StepFaults>,
    pub(crate) ledger_time: LedgerTimeMonitor,
    pub(crate) durable_replay: DurableReplayMonitor,
    /// Per shard, and empty outside the fault phase of a coalition.
    pub(crate) fetches: Vec<FetchMonitor>,
    /// What each restore has read.
    pub(crate) surviving_disks: Vec<crate::restores::SurvivingDisk>,
    /// Per node.
    pub(crate) searches: Vec<SearchMonitor>,
    /// Per node, the requests on `PROBE_CONNECTION` since its last reply.
    pub(crate) unanswered_probe_counts: Vec<u32>,
}

impl World {
    /// Starts every validator. Nothing else happens until the caller makes it.
    pub fn new(scenario: Scenario) -> Self {
        let mut cluster = Cluster::new(scenario);
        Self {
            workload: Workload::new(&mut cluster),
            chains: Chains::new(cluster.network.shard_count()),
            replacement: None,
            filter: None,
            leader_scheduler: None,
            batch_shadowing: None,
            step_faults: None,
            ledger_time: LedgerTimeMonitor::default(),
            durable_replay: DurableReplayMonitor::default(),
            fetches: Vec::new(),
            surviving_disks: Vec::new(),
            searches: vec![SearchMonitor::default(); cluster.nodes.len()],
            unanswered_probe_counts: vec![0; cluster.nodes.len()],
            cluster,
        }
    }

    pub(crate) fn get_recovery_timeout(&self) -> Micros {
        let scaled = [self.cluster.scenario.timers, self.cluster.scenario.client_timers]
            .map(|timers| timers.scale(MAX_RECOVERY_TIME));
        let max_delay = self.cluster.scenario.base_delay.max(self.cluster.links.client_delay.unwrap_or(0));
        let delay_count = if self.cluster.is_healed { MAX_HEALING_DELAYS } else { MAX_RECOVERY_DELAYS };
        scaled.into_iter().fold(MAX_RECOVERY_TIME.max(delay_count * max_delay), Micros::max)
    }

    /// Runs until `is_reached` holds. The error names `goal` and shows the state of every validator.
    pub fn run_until(&mut self, goal: &str, is_reached: impl Fn(&Self) -> bool) -> Result<(), String> {
        let is_reached = self.run_at_most(self.get_recovery_timeout(), is_reached)?;
        if is_reached { Ok(()) } else { Err(self.describe_stall(goal)) }
    }

    /// Runs until `is_reached` holds or `timeout` has passed, and returns whether it holds.
    pub fn run_at_most(
        &mut self,
        timeout: Micros,
        is_reached: impl Fn(&Self) -> bool,
    ) -> Result<bool, String> {
        let deadline = self.cluster.agenda.now + timeout;
        let mut next_test_at = 0;
        while self.has_event_budget() {
            if self.cluster.agenda.now >= next_test_at {
                if is_reached(self) {
                    return Ok(true);
                }
                next_test_at = self.cluster.agenda.now + GOAL_TEST_INTERVAL;
            }
            // The goal may have been reached by the last events before a long silence.
            match self.cluster.agenda.pop_until(deadline.min(next_test_at)) {
                Some(event) => self.handle_event(event)?,
                None if is_reached(self) => return Ok(true),
                None => match self.cluster.agenda.pop_until(deadline) {
                    Some(event) => self.handle_event(event)?,
                    None => return Ok(is_reached(self)),
                },
            }
        }
        Err(self.describe_stall(&format!("the run to end within {MAX_EVENT_COUNT} events")))
    }

    fn has_event_budget(&self) -> bool {
        let faulty_count = self.cluster.agenda.faulty_delivery_count;
        faulty_count.max(self.cluster.agenda.scheduled_count - faulty_count) < MAX_EVENT_COUNT
    }

    fn handle_event(&mut self, event: Event) -> Result<(), String> {
        let agenda = &mut self.cluster.agenda;
        match event {
            Event::DeliverToNode(node, input) => self.cluster.nodes[node].deliver(input, agenda),
            Event::DeliverToClient { client, from, frame } => {
                self.cluster.clients[client].core.handle_frame(from, &frame, agenda.now);
                self.cluster.clients[client].wake(agenda);
            }
            Event::PollNode(node) => self.poll_node(node)?,
            Event::PollClient(client) => self.workload.poll_client(&mut self.cluster, client)?,
            Event::CompleteSync { node, incarnation } => {
                self.cluster.nodes[node].complete_sync(incarnation, agenda)
            }
            Event::RunJob { node, incarnation, queue } => {
                if self.cluster.nodes[node].run_job(incarnation, queue, agenda) {
                    self.cluster.restart_node(node)?;
                }
            }
            Event::ReleaseHeldMessages => {
                self.leader_scheduler.iter_mut().for_each(|scheduler| scheduler.poll(&mut self.cluster))
            }
            Event::DeliverToPeer(nodes, frame) => self.cluster.deliver_peer_frame(nodes, frame),
            Event::StartAddition if self.cluster.is_healed => {}
            Event::StartAddition => _ = self.start_addition(),
            Event::DrainShard(shard) => self.drain_shard(shard),
            Event::AdvanceAddition => self.advance_addition(),
            Event::AdvanceReplacement => self.advance_replacement()?,
            _ if self.cluster.is_healed => {}
            Event::DrawReplacement => self.draw_replacement(),
            Event::Fault(fault) => self.cluster.inject_fault(fault)?,
            Event::DrawFault => draw_fault(&mut self.cluster),
            Event::SendRequest => self.workload.send_random_request(&mut self.cluster),
            Event::ReadControlState => _ = self.cluster.clients[0].read(Query::Control, agenda),
        }
        Ok(())
    }

    fn poll_node(&mut self, node: NodeIndex) -> Result<(), String> {
        let effects = self.cluster.nodes[node].poll(&mut self.cluster.agenda);
        let signed_block = effects.iter().filter_map(find_signed_block).max();
        for effect in effects {
            let is_last = matches!(effect, Effect::Halt { .. });
            self.carry_out(node, effect)?;
            if is_last {
                break;
            }
        }
        self.chains.collect_blocks(&mut self.cluster, node)?;
        let signer = &self.cluster.nodes[node];
        // A validator may also sign a block that is certified without it.
        if let Some(block) =
            signed_block.filter(|(height, _)| *height > self.chains.get_height(signer.id().shard))
            && signer.is_honest()
            && self.durable_replay.observe_signature(&signer.config, &signer.disk, block, signer.has_synced)
        {
            self.cluster.count(Counter::DurableReplays);
        }
        let refuted_count = self.cluster.nodes[node].take_refuted_count();
        self.cluster.records.summary.add(Counter::RefutedCommits, refuted_count);
        for _ in 0..self.cluster.nodes[node].take_sync_count() {
            self.cluster.count(Counter::StateSyncs);
            self.cluster.nodes[node].has_synced = true;
            let synced = &self.cluster.nodes[node];
            let height = synced.get_status(&self.cluster.agenda).map(|status| status.certified_height);
            let activation_height = self.chains.activation_heights[synced.id().shard.index()];
            if activation_height <= height
                && activation_height.is_some_and(|height| synced.read_block(height).is_none())
            {
                self.cluster.count(Counter::SyncsAcrossActivation);
            }
            if let Some(step_faults) = &self.step_faults {
                step_faults.reach_step(&mut self.cluster, Counter::CrashesAfterSync, &[node]);
            }
        }
        Ok(())
    }

    fn send_to_peers(
        &mut self,
        node: NodeIndex,
        shard: ShardId,
        mut to: ValidatorSet,
        message: PeerMessage,
    ) -> Result<(), String> {
        let (from, term_index) = (self.cluster.nodes[node].id(), self.cluster.nodes[node].term_index);
        if self.cluster.nodes[node].is_honest() {
            self.cluster.monitor.observe(
                (from, term_index),
                &message,
                self.cluster.network.committee_size,
            )?;
            if let PeerMessage::BlockSignature(signature)
            | PeerMessage::TentativeSignature(signature)
            | PeerMessage::PrepareSignature { signature, .. } = &message
                && self.cluster.nodes[node].config.tuning.supported_protocol < ProtocolVersion::LATEST
                && self.chains.activation_heights[from.shard.index()]
                    .is_some_and(|height| signature.height >= height)
            {
                return Err(format!(
                    "validator {from} signed block {}, whose protocol it does not support",
                    signature.height
                ));
            }
            if let Some(step_faults) = &mut self.step_faults {
                step_faults.observe_steps(&mut self.cluster, node, shard, &message);
            }
        }
        if let PeerMessage::Consensus(Message::Batch(batch)) = &message {
            self.ledger_time.observe_batch(
                from.shard,
                batch,
                self.cluster.nodes[node].is_honest(),
                self.cluster.agenda.now,
            );
        }
        if let Some(filter) = &mut self.filter {
            to = to
                .iter()
                .filter(|index| filter(from, ValidatorId { shard, index: *index }, &message))
                .collect();
        }
        if let Some(shadowing) = &mut self.batch_shadowing {
            to = shadowing.intercept_message(&mut self.cluster, from, to, &message);
        }
        tracing::trace!(%from, %shard, to = %format_args!("{:b}", to.0), ?message, "sent");
        let prefix =
            encode_term_prefix(if matches!(message, PeerMessage::Consensus(_)) { term_index } else { 0 });
        let frame = Rc::new([prefix, encode(&message)].concat());
        if frame.len() > MAX_PEER_FRAME_BYTES {
            return Err(format!("validator {from} sent a frame of {} bytes", frame.len()));
        }
        let scheduler = self.leader_scheduler.as_mut();
        if !scheduler
            .is_some_and(|scheduler| scheduler.intercept_message(&mut self.cluster, from, to, &message))
        {
            let hold = self.cluster.links.holds.get_mut(&node);
            let delay = hold.map_or(0, |hold| hold.compute_delay(&message, self.cluster.agenda.now));
            let reached = self.cluster.transmit_after(delay, node, shard, to, &frame);
            self.observe_requests(node, (to, reached), &message);
        }
        Ok(())
    }

    /// Shows a message of `node` to the monitors of fetches and searches.
    fn observe_requests(
        &mut self,
        node: NodeIndex,
        recipients: (ValidatorSet, ValidatorSet),
        message: &PeerMessage,
    ) {
        let (sender, now) = (&self.cluster.nodes[node], self.cluster.agenda.now);
        match (message, self.fetches.get_mut(sender.id().shard.index())) {
            (PeerMessage::Consensus(message), Some(fetches)) => {
                if let Message::Proposal(proposal) = message {
                    fetches.observe_vertex(&proposal.vertex);
                }
                if sender.is_honest() {
                    fetches.observe_message(sender.id().index, recipients, message, now);
                }
            }
            (PeerMessage::Sync(mojave_sync::Message::GetOffer { search_id, .. }), _) => {
                self.searches[node].observe_request(*search_id, now)
            }
            _ => {}
        }
    }

    /// Returns whether `node` runs an old release, and the operator has planned an activation without it.
    fn is_excluded(&self, node: NodeIndex) -> bool {
        let config = &self.cluster.nodes[node].config;
        config.tuning.supported_protocol < ProtocolVersion::LATEST
            && self.workload.planning.ignored_validators.contains(&config.id)
    }

    fn carry_out(&mut self, node: NodeIndex, effect: Effect) -> Result<(), String> {
        match effect {
            Effect::SendPeer { shard, to, message } => self.send_to_peers(node, shard, to, message),
            Effect::SendClient { to, message } => {
                if to.0 == PROBE_CONNECTION {
                    self.unanswered_probe_counts[node] = 0;
                }
                self.cluster.send_to_client(node, to.0 as usize, message);
                Ok(())
            }
            Effect::Halt { cause: HaltCause::OutdatedRelease, .. } if self.is_excluded(node) => {
                self.cluster.count(Counter::VersionHalts);
                self.cluster.inject_fault(Fault::Upgrade(node))
            }
            Effect::Halt { .. } if !self.cluster.nodes[node].is_honest() => self.cluster.nodes[node].crash(),
            Effect::Halt { reason, .. } => {
                Err(format!("validator {} halted: {reason}", self.cluster.nodes[node].id()))
            }
            Effect::Run { .. } => unreachable!("a node runs its own jobs"),
        }
    }

    pub(crate) fn describe_stall(&self, goal: &str) -> String {
        let elapsed_ms = self.cluster.agenda.get_elapsed_ms();
        let mut lines = vec![format!(
            "still waiting for {goal} after {elapsed_ms} ms and {} events",
            self.cluster.agenda.scheduled_count
        )];
        lines.extend(self.cluster.clients.iter().flat_map(ClientHost::describe_calls));
        lines.extend(self.workload.control_view.iter().map(|view| format!("moves: {:?}", view.moves)));
        lines.extend(self.cluster.nodes.iter().filter_map(|node| {
            let status = node.get_status(&self.cluster.agenda)?;
            Some(format!(
                "{} {:?} in term {}: ready {}, round {}, executed {}, certified {}, epoch {}, pending requests {}, unacknowledged segments {}",
                node.id(),
                node.role,
                node.term_index,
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
}

//! Carries what nodes and clients send to its recipients.

use std::rc::Rc;

use mojave_byzantine::mutate_bytes;
use mojave_consensus::Message;
use mojave_types::{
    MAX_PEER_FRAME_BYTES, Micros, Refusal, ServerMessage, ShardId, ValidatorId, ValidatorSet, encode,
};
use mojave_validator::{Effect, PeerMessage};
use rand::RngExt;

use crate::agenda::{Event, Frame, Input, NodeIndex};
use crate::scenario::Role;
use crate::summary::Counter;
use crate::world::{CLIENT_COUNT, FIRST_DISCARDING_CONNECTION, World};

/// The connection that sends mutated copies of what the other clients send.
const MUTATING_CLIENT: usize = usize::MAX;

impl World {
    /// Sets the typical one-way delay between clients and validators. `None` is that between validators.
    pub fn set_client_delay(&mut self, delay: Option<Micros>) {
        self.links.client_delay = delay;
    }

    /// Returns the nodes that hear what process number `sender` sends to `to`: for twins, one of them or both.
    fn list_recipients(&self, to: ValidatorId, sender: usize) -> impl Iterator<Item = NodeIndex> + use<> {
        let Some(first) = self.network.get_validator(to).map(|_| self.get_node_index(to)) else {
            return [None, None].into_iter().flatten();
        };
        let mut nodes = [Some(first), None];
        if self.nodes[first].role == Some(Role::Twins) {
            nodes[1] = self.nodes.iter().rposition(|node| node.id() == to);
            let period = self.agenda.now / (5 * self.scenario.estimate_round_time());
            if let Some(excluded) = nodes.get_mut((sender % 4 + period as usize) % 4) {
                *excluded = None;
            }
        }
        nodes.into_iter().flatten()
    }

    pub(crate) fn send_client_frame(&mut self, client: usize, to: ValidatorId, frame: &Frame) {
        for node in self.list_recipients(to, client) {
            for delay in self.links.draw_client_deliveries() {
                self.agenda
                    .schedule_after(delay, Event::DeliverToNode(node, Input::Client(client, frame.clone())));
            }
        }
    }

    pub(crate) fn send_client_frames(&mut self, client: usize) {
        let mut frames = Vec::new();
        self.clients[client].core.drain_frames(|to, frame| frames.push((to, Rc::new(frame.to_vec()))));
        self.clients[client].schedule_deadline(&mut self.agenda);
        for (to, frame) in frames {
            self.send_client_frame(client, to, &frame);
            if self.scenario.has_mutating_client && !self.is_healed && self.rng.random_bool(0.3) {
                let mut mutated = frame.to_vec();
                mutate_bytes(&mut mutated, &mut self.rng);
                self.send_client_frame(MUTATING_CLIENT, to, &Rc::new(mutated));
                self.count(Counter::MutatedClientFrames);
            }
        }
    }

    /// Puts `message` on the links from `sender` to the validators `to` of `shard`.
    pub(crate) fn transmit(&mut self, sender: NodeIndex, shard: ShardId, to: ValidatorSet, frame: &Frame) {
        let from = self.nodes[sender].id();
        for index in to.iter() {
            for recipient in self.list_recipients(ValidatorId { shard, index }, sender) {
                let is_open = self.links.is_open(sender, recipient);
                for delay in self.links.draw_deliveries().filter(|_| is_open) {
                    let queue_delay = self.links.queue_frame(sender, recipient, frame.len(), self.agenda.now);
                    let input = Input::Peer(from, frame.clone());
                    self.agenda.schedule_after(queue_delay + delay, Event::DeliverToNode(recipient, input));
                }
            }
        }
    }

    fn send_to_peers(
        &mut self,
        node: NodeIndex,
        shard: ShardId,
        mut to: ValidatorSet,
        message: PeerMessage,
    ) -> Result<(), String> {
        let from = self.nodes[node].id();
        if self.nodes[node].is_honest() {
            self.monitor.observe(from, &message)?;
            self.observe_steps(node, shard, &message);
        }
        match &message {
            PeerMessage::Consensus(Message::Batch(batch)) => {
                self.ledger_time.observe_batch(batch, self.agenda.now)
            }
            PeerMessage::Sync(_) => self.has_sync_traffic = true,
            _ => {}
        }
        if let Some(filter) = &mut self.filter {
            to = to
                .iter()
                .filter(|index| filter(from, ValidatorId { shard, index: *index }, &message))
                .collect();
        }
        let frame = Rc::new(encode(&message));
        if frame.len() > MAX_PEER_FRAME_BYTES {
            return Err(format!("validator {from} sent a frame of {} bytes", frame.len()));
        }
        if !self.intercept_message(from, to, &message) {
            self.transmit(node, shard, to, &frame);
        }
        Ok(())
    }

    fn send_to_client(&mut self, node: NodeIndex, client: usize, message: ServerMessage) {
        if client >= CLIENT_COUNT {
            self.raw_replies.extend((client < FIRST_DISCARDING_CONNECTION).then_some((client, message)));
            return;
        }
        match &message {
            ServerMessage::Refused { refusal, .. } if self.nodes[node].is_honest() => match refusal {
                Refusal::Migrating { .. } => self.count(Counter::MigratingRefusals),
                Refusal::Overloaded { .. } if self.is_ready(node) => self.count(Counter::CongestionRefusals),
                _ => {}
            },
            _ => {}
        }
        let (from, frame) = (self.nodes[node].id(), Rc::new(encode(&message)));
        for delay in self.links.draw_client_deliveries() {
            self.agenda.schedule_after(delay, Event::DeliverToClient { client, from, frame: frame.clone() });
        }
    }

    pub(crate) fn carry_out(&mut self, node: NodeIndex, effect: Effect) -> Result<(), String> {
        match effect {
            Effect::SendPeer { shard, to, message } => self.send_to_peers(node, shard, to, message),
            Effect::SendClient { to, message } => {
                self.send_to_client(node, to.0 as usize, message);
                Ok(())
            }
            Effect::Halt { .. } if !self.nodes[node].is_honest() => self.nodes[node].crash(),
            Effect::Halt { reason } => Err(format!("validator {} halted: {reason}", self.nodes[node].id())),
            Effect::Run { .. } => unreachable!("a node runs its own jobs"),
        }
    }
}

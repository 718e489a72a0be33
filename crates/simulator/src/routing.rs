//! Carries what nodes and clients send to its recipients.

use std::rc::Rc;

use mojave_byzantine::mutate_bytes;
use mojave_crypto::PublicKey;
use mojave_types::{Micros, Refusal, ServerMessage, ShardId, ValidatorId, ValidatorSet, encode};
use rand::RngExt;

use crate::agenda::{Event, Frame, Input};
use crate::cluster::{CLIENT_COUNT, Cluster, FIRST_DISCARDING_CONNECTION};
use crate::fault::NodeIndex;
use crate::scenario::Role;
use crate::summary::Counter;

/// The connection that sends mutated copies of what the other clients send.
const MUTATING_CLIENT: usize = usize::MAX;

impl Cluster {
    /// Returns the nodes that hear what process number `sender` sends to `to`: for twins, one of them or both.
    /// `key` is the one that the sender expects.
    fn list_recipients(
        &self,
        to: ValidatorId,
        key: Option<PublicKey>,
        sender: usize,
    ) -> impl Iterator<Item = NodeIndex> + use<> {
        let find_node =
            |key| if self.has_successors { self.find_node(to, key) } else { Some(self.get_node_index(to)) };
        let Some(first) = key.and_then(find_node) else {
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

    pub fn send_client_frame(&mut self, client: usize, to: ValidatorId, frame: &Frame) {
        let network = self.clients.get(client).map_or(&self.network, |client| client.core.network());
        let key = network.get_validator(to).map(|info| info.public_key);
        for node in self.list_recipients(to, key, client) {
            for delay in self.links.draw_client_deliveries() {
                self.agenda
                    .schedule_after(delay, Event::DeliverToNode(node, Input::Client(client, frame.clone())));
            }
        }
    }

    pub fn send_client_frames(&mut self, client: usize) {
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
    pub fn transmit(&mut self, sender: NodeIndex, shard: ShardId, to: ValidatorSet, frame: &Frame) {
        self.transmit_after(0, sender, shard, to, frame);
    }

    /// Like [`Self::transmit`], and returns the validators that the frame will reach.
    pub fn transmit_after(
        &mut self,
        hold_time: Micros,
        sender: NodeIndex,
        shard: ShardId,
        to: ValidatorSet,
        frame: &Frame,
    ) -> ValidatorSet {
        let (from, mut reached) = (self.nodes[sender].id(), ValidatorSet::default());
        for index in to.iter() {
            let id = ValidatorId { shard, index };
            for recipient in self.list_recipients(id, self.nodes[sender].find_peer_key(id), sender) {
                let is_open = self.links.is_open(sender, recipient);
                for delay in self.links.draw_deliveries().filter(|_| is_open) {
                    reached.insert(index);
                    let is_between_faulty =
                        [sender, recipient].iter().all(|node| !self.nodes[*node].is_honest());
                    self.agenda.faulty_delivery_count += u64::from(is_between_faulty);
                    let queue_delay = self.links.queue_frame(sender, recipient, frame.len(), self.agenda.now);
                    let event = match self.has_successors {
                        true => Event::DeliverToPeer((sender, recipient), frame.clone()),
                        false => Event::DeliverToNode(recipient, Input::Peer(from, frame.clone())),
                    };
                    self.agenda.schedule_after(hold_time + queue_delay + delay, event);
                }
            }
            if !reached.contains(index) {
                tracing::trace!(%from, %shard, %index, "lost");
            }
        }
        reached
    }

    pub fn send_to_client(&mut self, node: NodeIndex, client: usize, message: ServerMessage) {
        if client >= CLIENT_COUNT {
            self.raw_replies.extend((client < FIRST_DISCARDING_CONNECTION).then_some((client, message)));
            return;
        }
        match &message {
            ServerMessage::Refused { refusal, .. } if self.nodes[node].is_honest() => match refusal {
                Refusal::Migrating { .. } => self.count(Counter::MigratingRefusals),
                Refusal::Overloaded { .. } if self.nodes[node].is_ready(&self.agenda) => {
                    self.count(Counter::CongestionRefusals)
                }
                _ => {}
            },
            _ => {}
        }
        let (from, frame) = (self.nodes[node].id(), Rc::new(encode(&message)));
        let accepted = self.clients[client].core.network().get_validator(from);
        if self.has_successors && accepted.is_none_or(|info| info.public_key != self.nodes[node].get_key()) {
            return;
        }
        // A real connection delivers it before the replies that follow, or closes.
        if let ServerMessage::Handovers(_) = message {
            self.clients[client].core.handle_frame(from, &frame, self.agenda.now);
            return self.clients[client].wake(&mut self.agenda);
        }
        for delay in self.links.draw_client_deliveries() {
            self.agenda.schedule_after(delay, Event::DeliverToClient { client, from, frame: frame.clone() });
        }
    }
}

//! Replaces members while the network runs, as their operators would, and routes frames by key as the transport does.

use std::sync::Arc;

use mojave_crypto::PublicKey;
use mojave_crypto::coin::deal;
use mojave_storage::memory::MemoryDisk;
use mojave_types::checkpoint::find_certified_root;
use mojave_types::testing::{derive_key, derive_successor_key};
use mojave_types::{
    CONTROL_SHARD, Change, ClientMessage, Height, Member, Network, Proposal, ShardEvent, ShardId,
    SignedProposal, ValidatorId, decode,
};
use mojave_validator::{Config, PeerMessage, choose_term};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::{Event, Frame, Input};
use crate::cluster::{Cluster, FIRST_DISCARDING_CONNECTION};
use crate::fault::{Fault, NodeIndex};
use crate::node::Node;
use crate::scenario::Role;
use crate::summary::Counter;
use crate::world::World;

/// A proposal from its ceremony until the leaving members are stopped.
pub struct Replacement {
    committees: Vec<(ShardId, Vec<Member>)>,
    leaving_nodes: Vec<NodeIndex>,
    joining_nodes: Vec<NodeIndex>,
}

/// Returns a copy of `network` that learns handovers by itself, and knows none yet.
pub fn fork_network(network: &Network) -> Arc<Network> {
    Arc::new(
        network
            .shards()
            .fold(network.clone(), |fork, shard| fork.pin_term(shard, network.get_first_term(shard))),
    )
}

fn copy_handovers(source: &Network, destination: &Network, count: usize) {
    let counts = destination.count_handovers();
    for handover in source
        .iter_handovers(&counts)
        .filter(|handover| handover.get_shard().index() < counts.len())
        .take(count)
    {
        destination.add_handover(handover).expect("the source has verified it");
    }
}

impl Node {
    pub fn get_key(&self) -> PublicKey {
        self.config.secret_key.public_key()
    }

    /// Returns whether it knows no committee with its key.
    pub fn awaits_handover(&self) -> bool {
        choose_term(&self.config.network, self.id(), self.get_key(), Height(0)).is_none()
    }

    /// Returns the key that its transport accepts for `peer`.
    pub fn find_peer_key(&self, peer: ValidatorId) -> Option<PublicKey> {
        // A validator gives its transport the shards that it learns of.
        let grown = (peer.shard.index() >= self.config.network.shard_count())
            .then(|| self.config.network.find_grown_network());
        let network = grown.as_ref().and_then(Option::as_ref).unwrap_or(&self.config.network);
        if peer.shard != self.id().shard || self.awaits_handover() {
            return Some(network.get_validator(peer)?.public_key);
        }
        let term = network.get_first_term(peer.shard).iter_terms().nth(self.peer_term_index as usize)?;
        Some(term.committee.validators.get(peer.index.index())?.public_key)
    }
}

impl Cluster {
    /// Returns the first node of `id` with `key`.
    pub fn find_node(&self, id: ValidatorId, key: PublicKey) -> Option<NodeIndex> {
        self.nodes.iter().position(|node| node.id() == id && node.get_key() == key)
    }

    /// Delivers a frame unless the recipient has another key for the sender's index. A new member starts at its first one.
    pub fn deliver_peer_frame(&mut self, (sender, recipient): (NodeIndex, NodeIndex), frame: Frame) {
        let (from, node) = (&self.nodes[sender], &self.nodes[recipient]);
        if node.find_peer_key(from.id()) != Some(from.get_key()) {
            // This stands for the exchange that a process has with an unknown key, which the frame would start.
            let counts = node.config.network.count_handovers();
            if node.is_running() && !node.is_paused && matches!(decode(&frame), Ok(PeerMessage::Handovers(_)))
            {
                copy_handovers(&from.config.network, &node.config.network, usize::MAX);
            }
            if node.config.network.count_handovers() != counts {
                self.nodes[recipient].wake(&mut self.agenda);
            }
            return self.count(Counter::RefusedPeerFrames);
        }
        let input = Input::Peer(from.id(), frame);
        if node.awaits_handover() && !node.is_stopped {
            copy_handovers(&from.config.network, &node.config.network, usize::MAX);
            self.nodes[recipient].start(&mut self.agenda);
        }
        self.nodes[recipient].deliver(input, &mut self.agenda);
    }

    /// Leaves `node` with a genesis.json that lacks the newest handovers, unless they have started its membership.
    pub fn forget_handovers(&mut self, node: NodeIndex) {
        let node = &mut self.nodes[node];
        let known = std::mem::replace(&mut node.config.network, fork_network(&self.network));
        let handovers = Vec::from_iter(known.iter_handovers(&[]));
        for handover in &handovers {
            let is_newest = known.get_newest_term(handover.get_shard()).get_handover() == Some(handover);
            if !is_newest || handover.get_shard() == node.id().shard && node.awaits_handover() {
                node.config.network.add_handover(handover).expect("it was valid before");
            }
        }
    }

    /// Returns whether `node` has been in every committee since a certified checkpoint that it holds, and has not left.
    pub fn can_reproduce_blocks(&self, node: &Node) -> bool {
        let term = self.network.get_newest_term(node.id().shard);
        let store: Arc<dyn mojave_sync::StateStore> = node.disk.clone().open().store;
        let checkpoint = mojave_sync::StoredInputs::open(&store).get_checkpoint();
        self.get_node_index(node.id()) == node.index
            && (term.index == 0
                || !node.has_synced && node.term_index == term.index
                || checkpoint.is_some_and(|checkpoint| checkpoint.scope.height + 1 >= term.first_height))
    }

    /// Creates the node that replaces `leaving`. A dead member gets a correct successor, and another keeps its faults.
    fn add_successor(
        &mut self,
        leaving: NodeIndex,
        coin_secret: mojave_crypto::coin::CoinSecret,
    ) -> NodeIndex {
        let (id, network) = (self.nodes[leaving].id(), fork_network(&self.network));
        copy_handovers(&self.network, &network, usize::MAX);
        let config = Config {
            secret_key: derive_successor_key(id, self.nodes.len() as u32),
            coin_secret,
            later_coin_secrets: Vec::new(),
            network,
            ..self.nodes[leaving].config.clone()
        };
        let disk = MemoryDisk::new(mojave_execution::genesis::plan_rows(&self.network, id.shard));
        let rng = ChaCha20Rng::from_rng(&mut self.rng);
        let mut node = Node::new(self.nodes.len(), config, &self.scenario, disk, 0, rng);
        node.role.take_if(|role| *role == Role::Crash);
        // It has no blocks from before its first snapshot.
        node.was_wiped = true;
        // Its state can only come from a sync, which a crash after the installation leaves uncounted.
        node.has_synced = true;
        self.nodes.push(node);
        self.nodes.len() - 1
    }
}

impl World {
    /// Runs the ceremonies for a proposal that replaces `validators`, and submits it until it is applied. Returns the new nodes.
    pub fn start_replacement(&mut self, validators: &[ValidatorId]) -> Vec<NodeIndex> {
        assert!(self.replacement.is_none(), "the previous replacement must be complete");
        let (cluster, mut committees) = (&mut self.cluster, Vec::new());
        let (mut leaving_nodes, mut joining_nodes) = (Vec::new(), Vec::new());
        cluster.has_successors = true;
        for shard in cluster.network.shards().filter(|shard| validators.iter().any(|id| id.shard == *shard)) {
            let size = cluster.network.committee_size;
            let mut members = cluster.network.get_newest_term(shard).committee.to_members();
            for (index, secret) in size.members().iter().zip(deal(size.0, size.quorum(), &mut cluster.rng)) {
                let (id, member) = (ValidatorId { shard, index }, &mut members[index.index()]);
                member.coin_key = secret.public_key();
                member.address = "simulated:1".to_owned();
                if validators.contains(&id) {
                    leaving_nodes.push(cluster.get_node_index(id));
                    let successor = cluster.add_successor(cluster.get_node_index(id), secret);
                    member.public_key = cluster.nodes[successor].get_key();
                    joining_nodes.push(successor);
                } else {
                    let nodes = cluster.nodes.iter_mut().filter(|node| node.get_key() == member.public_key);
                    nodes.for_each(|node| node.add_coin_secret(secret.clone()));
                }
            }
            committees.push((shard, members));
        }
        self.searches.resize_with(cluster.nodes.len(), Default::default);
        self.unanswered_probe_counts.resize(cluster.nodes.len(), 0);
        cluster.agenda.schedule_after(0, Event::AdvanceReplacement);
        self.replacement =
            Some(Replacement { committees, leaving_nodes, joining_nodes: joining_nodes.clone() });
        joining_nodes
    }

    /// Returns whether the leaving members of the last replacement are stopped.
    pub fn is_replacement_complete(&self) -> bool {
        self.replacement.is_none()
    }

    /// Replaces up to f members of one committee, or one member of each.
    pub(crate) fn draw_replacement(&mut self) {
        let cluster = &mut self.cluster;
        let mut candidates: Vec<_> = cluster.network.validators().collect();
        candidates.retain(|id| cluster.scenario.get_role(*id) != Some(Role::Twins));
        candidates.shuffle(&mut cluster.rng);
        let (first, count) =
            (candidates[0], (1..=cluster.network.committee_size.max_faulty()).choose(&mut cluster.rng));
        if cluster.rng.random_bool(0.3) {
            candidates.retain(|id| id.index == first.index);
        } else {
            candidates.retain(|id| id.shard == first.shard);
            candidates.truncate(count.unwrap_or(1));
        }
        self.start_replacement(&candidates);
    }

    /// Returns the proposal of `replacement` with the next number, or `None` if the control shard has applied it.
    fn sign_replacement(&self, replacement: &Replacement) -> Option<SignedProposal> {
        let changes: Vec<_> = replacement
            .committees
            .iter()
            .cloned()
            .map(|(shard, members)| Change::ReplaceCommittee { shard, members })
            .collect();
        let mut number = 0;
        for event in self.get_blocks(CONTROL_SHARD).iter().flat_map(|block| &block.events) {
            if let ShardEvent::ProposalApplied(applied) = event {
                (applied.proposal.changes != changes).then_some(())?;
                number += u64::from(applied.proposal.find_announcer().is_none());
            }
        }
        let mut signed = SignedProposal::new(Proposal {
            network_id: self.cluster.network.id,
            number,
            expires_at_ms: u64::MAX,
            changes,
        });
        signed.add_approval(&derive_key("operator"));
        // No leaving member helps.
        for member in replacement.committees.iter().flat_map(|(_, members)| members) {
            let node = self.cluster.nodes.iter().find(|node| node.get_key() == member.public_key)?;
            signed.add_approval(&node.config.secret_key);
        }
        Some(signed)
    }

    /// Returns whether the new committees have certified a checkpoint, and their correct new members hold everything.
    fn can_stop_leaving_members(&self, replacement: &Replacement) -> bool {
        let has_checkpoint = |(shard, members): &(ShardId, Vec<Member>)| {
            let blocks = self.get_blocks(*shard);
            let last = blocks.iter().rfind(
                |block| matches!(&block.events[..], [ShardEvent::CommitteeEnded(next)] if next == members),
            );
            let root = blocks.iter().rev().find_map(|block| find_certified_root(&block.events));
            last.zip(root).is_some_and(|(last, root)| root.height >= last.certificate.header.height)
        };
        replacement.committees.iter().all(has_checkpoint)
            && replacement
                .joining_nodes
                .iter()
                .all(|node| !self.cluster.nodes[*node].is_honest() || self.is_ready(*node))
    }

    pub(crate) fn advance_replacement(&mut self) -> Result<(), String> {
        let Some(replacement) = &self.replacement else { return Ok(()) };
        if let Some(signed) = self.sign_replacement(replacement) {
            let message = ClientMessage::SubmitProposal(Box::new(signed));
            for id in self.cluster.network.validators().filter(|id| id.shard == CONTROL_SHARD) {
                self.send_raw(FIRST_DISCARDING_CONNECTION, id, &message);
            }
        } else if self.can_stop_leaving_members(replacement) {
            for node in self.replacement.take().into_iter().flat_map(|replacement| replacement.leaving_nodes)
            {
                self.inject_fault(Fault::SetStopped(node, true))?;
                self.cluster.nodes[node].is_retired = true;
            }
            if self.cluster.scenario.has_handovers() {
                let delay = self.cluster.draw_duration(6);
                self.cluster.agenda.schedule_after(delay, Event::DrawReplacement);
            }
            return Ok(());
        }
        self.cluster
            .agenda
            .schedule_after(2 * self.cluster.scenario.estimate_round_time(), Event::AdvanceReplacement);
        Ok(())
    }
}

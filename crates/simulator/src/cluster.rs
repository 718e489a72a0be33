//! The processes of one simulated network, and the clock and links that they share.

use std::sync::Arc;

use mojave_crypto::coin::CoinSecret;
use mojave_storage::memory::MemoryDisk;
use mojave_types::testing::derive_validator_key;
use mojave_types::{Micros, Network, ProtocolVersion, ServerMessage, ShardId, ValidatorId};
use mojave_validator::Config;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::Agenda;
use crate::client_host::{ClientHost, Records};
use crate::fault::NodeIndex;
use crate::handovers::fork_network;
use crate::invariants::signatures::SignatureMonitor;
use crate::links::Links;
use crate::node::Node;
use crate::scenario::{Role, Scenario};
use crate::summary::Counter;

/// The production clients. Higher client numbers are connections that send raw frames.
pub const CLIENT_COUNT: usize = 2;
/// The replies to raw connections from this number on are discarded.
pub const FIRST_DISCARDING_CONNECTION: usize = 1 << 30;

pub struct Cluster {
    pub scenario: Scenario,
    pub network: Arc<Network>,
    pub coin_secrets: Vec<Vec<CoinSecret>>,
    pub rng: ChaCha20Rng,
    pub agenda: Agenda,
    pub links: Links,
    /// In the order of `Network::validators`, followed by the second process of each twin, and then by new members.
    pub nodes: Vec<Node>,
    pub clients: Vec<ClientHost>,
    /// What validators have sent to raw connections, by client number.
    pub raw_replies: Vec<(usize, ServerMessage)>,
    pub monitor: SignatureMonitor,
    pub records: Records,
    pub is_healed: bool,
    /// Whether a node was added for the index of another.
    pub has_successors: bool,
}

impl Cluster {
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
            let mut tuning = scenario.build_tuning();
            if scenario.has_upgrade && rng.random_bool(0.8) {
                tuning.supported_protocol = ProtocolVersion::V1;
            }
            let config = Config {
                network: fork_network(&network),
                id,
                secret_key: derive_validator_key(id),
                coin_secret: coin_secrets[id.shard.index()][id.index.index()].clone(),
                later_coin_secrets: Vec::new(),
                tuning,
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
                .map(|index| ClientHost::new(index, fork_network(&network), &scenario, rng.random()))
                .collect(),
            links: Links::new(&scenario, ChaCha20Rng::from_rng(&mut rng)),
            raw_replies: Vec::new(),
            monitor: SignatureMonitor::default(),
            records: Records::default(),
            is_healed: false,
            has_successors: false,
            scenario,
            network,
            coin_secrets,
            rng,
            agenda,
            nodes,
        }
    }

    pub fn count(&mut self, counter: Counter) {
        self.records.summary.add(counter, 1);
    }

    /// Returns a random duration of up to `round_count` rounds.
    pub fn draw_duration(&mut self, round_count: u64) -> Micros {
        self.rng.random_range(0..round_count * self.scenario.estimate_round_time())
    }

    pub fn get_node_index(&self, id: ValidatorId) -> NodeIndex {
        let newest = self.network.get_validator(id).filter(|_| self.has_successors);
        let node = newest.and_then(|info| self.find_node(id, info.public_key));
        node.unwrap_or(id.shard.index() * self.network.committee_size.0 + id.index.index())
    }

    pub fn list_nodes(&self, shard: ShardId) -> Vec<NodeIndex> {
        self.nodes
            .iter()
            .filter(|node| node.id().shard == shard && !node.is_retired)
            .map(|node| node.index)
            .collect()
    }
}

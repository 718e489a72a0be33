//! Adds a shard while the network runs, as its operators would.

use std::sync::Arc;

use mojave_crypto::coin::deal;
use mojave_storage::memory::MemoryDisk;
use mojave_types::testing::{derive_key, derive_validator_key};
use mojave_types::{
    CONTROL_SHARD, Change, ClientMessage, CommitteeRecord, Governance, Member, Network, Proposal,
    ShardAddition, ShardEvent, ShardId, ShardStart, SignedProposal, ValidatorId,
};
use mojave_validator::Config;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::agenda::Event;
use crate::cluster::FIRST_DISCARDING_CONNECTION;
use crate::handovers::fork_network;
use crate::node::Node;
use crate::summary::Counter;
use crate::world::World;

/// Returns `network` as a process loads it from a genesis.json in which `governance` is installed.
fn install_governance(network: &Network, governance: &Governance) -> Arc<Network> {
    let mut network = network.with_governance(governance.clone());
    network.genesis.governance = Some(governance.clone());
    Arc::new(network)
}

impl World {
    /// Runs the ceremony of the next shard, and submits its proposal until it is applied. Its validators then start.
    pub fn start_addition(&mut self) -> ShardId {
        assert!(self.is_addition_complete(), "the previous addition must be complete");
        let cluster = &mut self.cluster;
        let size = cluster.network.committee_size;
        cluster.coin_secrets.push(deal(size.0, size.quorum(), &mut cluster.rng));
        cluster.has_successors = true;
        cluster.agenda.schedule_after(0, Event::AdvanceAddition);
        ShardId(cluster.network.shard_count() as u16)
    }

    pub fn is_addition_complete(&self) -> bool {
        self.cluster.coin_secrets.len() == self.cluster.network.shard_count()
    }

    /// Returns the governance after the certified blocks of the control shard.
    fn replay_governance(&self) -> Governance {
        let mut governance = Governance::for_genesis(&self.cluster.network.genesis);
        for event in self.get_blocks(CONTROL_SHARD).iter().flat_map(|block| &block.events) {
            if let ShardEvent::ProposalApplied(signed) = event {
                governance.apply_proposal(signed);
            } else if let ShardEvent::ShardRetired(retirement) = event {
                governance.retired_shards.insert(retirement.shard, **retirement);
            }
        }
        governance
    }

    /// Sends `change` with the next number, and with the approvals of the control shard and of `new_shard`.
    pub fn submit_change(&mut self, change: Change, new_shard: Option<ShardId>) {
        let (number, cluster) = (self.replay_governance().get_next_number(None), &mut self.cluster);
        let proposal = Proposal {
            network_id: cluster.network.id,
            number,
            expires_at_ms: u64::MAX,
            changes: vec![change],
        };
        let (mut signed, members) = (SignedProposal::new(proposal), cluster.network.committee_size.members());
        let control_nodes = cluster.nodes.iter().filter(|node| node.id().shard == CONTROL_SHARD);
        let new_ids = new_shard
            .into_iter()
            .flat_map(|shard| members.iter().map(move |index| ValidatorId { shard, index }));
        let keys =
            control_nodes.map(|node| node.config.secret_key.clone()).chain(new_ids.map(derive_validator_key));
        keys.chain([derive_key("operator")]).for_each(|key| signed.add_approval(&key));
        for index in members.iter() {
            let message = ClientMessage::SubmitProposal(Box::new(signed.clone()));
            let frame = std::rc::Rc::new(mojave_types::encode(&message));
            cluster.send_client_frame(
                FIRST_DISCARDING_CONNECTION,
                ValidatorId { shard: CONTROL_SHARD, index },
                &frame,
            );
        }
    }

    pub(crate) fn advance_addition(&mut self) {
        if self.is_addition_complete() {
            return;
        }
        let (network, governance) = (self.cluster.network.clone(), self.replay_governance());
        let shard = ShardId(network.shard_count() as u16);
        if governance.find_addition(shard).is_some() {
            return self.start_added_shard(shard, &governance);
        }
        let secrets = network.committee_size.members().iter().zip(&self.cluster.coin_secrets[shard.index()]);
        let members = secrets.map(|(index, secret)| Member {
            address: "simulated:1".to_owned(),
            public_key: derive_validator_key(ValidatorId { shard, index }).public_key(),
            coin_key: secret.public_key(),
        });
        let records =
            network.shards().filter_map(|shard| network.get_newest_term(shard).get_handover_record());
        let start = ShardStart {
            shard,
            generation: network.get_generation() as u32,
            protocol_version: mojave_types::ProtocolVersion::LATEST,
            records: records.map(|record| CommitteeRecord::clone(record)).collect(),
        };
        self.submit_change(
            Change::AddShard(ShardAddition { members: members.collect(), start }),
            Some(shard),
        );
        self.cluster
            .agenda
            .schedule_after(4 * self.cluster.scenario.estimate_round_time(), Event::AdvanceAddition);
    }

    /// Submits the proposal that drains `shard`, until it is applied or the faults end. Random moves then empty the shard.
    pub(crate) fn drain_shard(&mut self, shard: ShardId) {
        if self.replay_governance().accepts_buckets(shard) && !self.cluster.is_healed {
            self.submit_change(Change::RetireShard(shard), None);
            self.cluster
                .agenda
                .schedule_after(4 * self.cluster.scenario.estimate_round_time(), Event::DrainShard(shard));
        }
    }

    /// Running validators and the clients learn of the shard by themselves. Every second node has it in its next genesis.json.
    pub(crate) fn start_added_shard(&mut self, shard: ShardId, governance: &Governance) {
        let cluster = &mut self.cluster;
        cluster.network = install_governance(&cluster.network, governance);
        for node in cluster.nodes.iter_mut().step_by(2) {
            node.config.network = install_governance(&node.config.network, governance);
        }
        for (index, coin_secret) in
            cluster.network.committee_size.members().iter().zip(cluster.coin_secrets[shard.index()].clone())
        {
            let id = ValidatorId { shard, index };
            let config = Config {
                network: fork_network(&cluster.network),
                id,
                secret_key: derive_validator_key(id),
                coin_secret,
                later_coin_secrets: Vec::new(),
                tuning: cluster.scenario.build_tuning(),
                seed: [0; 32],
            };
            let disk = MemoryDisk::new(mojave_execution::genesis::plan_rows(&cluster.network, shard));
            let rng = ChaCha20Rng::from_rng(&mut cluster.rng);
            let mut node = Node::new(cluster.nodes.len(), config, &cluster.scenario, disk, 0, rng);
            node.start(&mut cluster.agenda);
            cluster.nodes.push(node);
        }
        cluster.count(Counter::AddedShards);
        if cluster.scenario.has_retired_shard() {
            let delay = cluster.draw_duration(60);
            cluster.agenda.schedule_after(delay, Event::DrainShard(shard));
        }
        self.chains.blocks.push(Vec::new());
        self.chains.activation_heights.push(None);
        self.searches.resize_with(cluster.nodes.len(), Default::default);
        self.unanswered_probe_counts.resize(cluster.nodes.len(), 0);
    }
}

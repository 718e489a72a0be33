//! The fault phase of `Focus::Coalition`. The network has no crashes or partitions, so whatever exceeds a bound is the
//! work of the coalition or of the faulty client.

use std::collections::BTreeMap;

use mojave_byzantine::FaultyClient;
use mojave_consensus::GC_DEPTH;
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, Micros, Operation, Request, RequestId, RequestKey, ShardId, Step, ValidatorId,
    ValidatorIndex,
};
use rand::RngExt;

use crate::agenda::START_TIME;
use crate::cluster::FIRST_DISCARDING_CONNECTION;
use crate::fault::Fault;
use crate::invariants::fairness::FairnessMonitor;
use crate::invariants::latency::LatencyMonitor;
use crate::invariants::log_age::LogAgeMonitor;
use crate::invariants::resources::{Exposure, check_validator_usage};
use crate::setup::{get_account_id, get_key_name};
use crate::summary::Counter;
use crate::world::World;

/// The phase ends early when all validators together have used this much CPU time, or after this many events.
const MAX_CPU_TIME: Micros = 5_000_000;
const MAX_EVENT_COUNT: u64 = 400_000;
/// The account of the faulty client, which is on shard 0.
const FAULTY_ACCOUNT: usize = 5;
/// The faulty client sends this many bursts per round.
const STEPS_PER_ROUND: u64 = 4;

struct Attack<'a> {
    world: &'a mut World,
    faulty_client: Option<FaultyClient>,
    /// The only validator that has received each probe, a transfer that the invariants are measured on.
    probe_authors: BTreeMap<RequestKey, ValidatorIndex>,
    latency: LatencyMonitor,
    /// Per shard.
    fairness: Vec<FairnessMonitor>,
    observed_block_counts: Vec<usize>,
    /// Per node.
    log_ages: Vec<LogAgeMonitor>,
}

pub fn run_attack(world: &mut World) -> Result<(), String> {
    let (network, seed) = (world.cluster.network.clone(), world.cluster.rng.random());
    let create_client = || {
        let secret_key = derive_key(&get_key_name(FAULTY_ACCOUNT, 0));
        FaultyClient::new(network.clone(), get_account_id(FAULTY_ACCOUNT), secret_key, seed)
    };
    let attack = Attack {
        faulty_client: world.cluster.scenario.has_faulty_client.then(create_client),
        probe_authors: BTreeMap::new(),
        latency: LatencyMonitor::default(),
        fairness: vec![FairnessMonitor::default(); network.shard_count()],
        observed_block_counts: vec![0; network.shard_count()],
        log_ages: vec![LogAgeMonitor::default(); world.cluster.nodes.len()],
        world,
    };
    attack.run()
}

impl Attack<'_> {
    fn run(mut self) -> Result<(), String> {
        // Probes are sent faster than rounds pass, so that every vertex has one.
        let interval = 2 * self.world.cluster.scenario.base_delay;
        let round_count =
            if self.world.cluster.scenario.committee_size == 4 { 8 * GC_DEPTH } else { 4 * GC_DEPTH };
        let idle_probability = if self.world.cluster.rng.random_bool(0.3) { 0.02 } else { 0.0 };
        for _ in 0..round_count {
            self.send_probes();
            for _ in 0..STEPS_PER_ROUND {
                self.send_faulty_burst();
                self.world.run_for(interval / STEPS_PER_ROUND)?;
            }
            if self.world.cluster.rng.random_bool(idle_probability) {
                self.world.workload.traffic_paused_until =
                    self.world.cluster.agenda.now + self.world.cluster.rng.random_range(0..6_000_000);
            }
            self.check_invariants()?;
            while self.world.cluster.agenda.now < self.world.workload.traffic_paused_until
                && self.has_budget()
            {
                self.world.run_for(interval)?;
                self.check_invariants()?;
            }
            if !self.has_budget() {
                break;
            }
        }
        // The heap of a process is measured at its end.
        let node = self
            .world
            .cluster
            .nodes
            .iter()
            .position(|node| node.is_honest())
            .expect("most validators are correct");
        self.world.inject_fault(Fault::Crash(node))?;
        self.check_invariants()?;
        self.world.cluster.end_coalition();
        self.fairness.iter().try_for_each(FairnessMonitor::check_fairness)
    }

    fn has_budget(&self) -> bool {
        self.world.cluster.nodes.iter().map(|node| node.usage.cpu_time).sum::<Micros>() < MAX_CPU_TIME
            && self.world.cluster.agenda.scheduled_count < MAX_EVENT_COUNT
    }

    /// Sends each validator a transfer of its own, to the next shard.
    fn send_probes(&mut self) {
        let (network, now) = (self.world.cluster.network.clone(), self.world.cluster.agenda.now);
        for shard in network.shards() {
            let secret_key = derive_key(&get_key_name(shard.index(), 0));
            let to = get_account_id(1 - shard.index() % 2);
            for node in self.world.cluster.list_nodes(shard) {
                let (id, account) = (self.world.cluster.nodes[node].id(), get_account_id(shard.index()));
                let key =
                    RequestKey { account, id: RequestId::new(now / 1000, self.world.cluster.rng.random()) };
                let request =
                    Request { key, expires_at_ms: None, operation: Operation::Transfer { to, amount: 0 } };
                let signed = request.sign(&network, &secret_key);
                self.probe_authors.insert(key, id.index);
                if self.world.cluster.nodes[node].is_honest() {
                    self.latency.track_request(signed.clone(), id, now);
                }
                self.world.send_raw(FIRST_DISCARDING_CONNECTION, id, &ClientMessage::Submit(signed));
            }
        }
    }

    fn send_faulty_burst(&mut self) {
        let Some(client) = &mut self.faulty_client else { return };
        let world = &mut *self.world;
        let Some(target) = world.cluster.nodes.iter().find(|node| node.is_honest()).map(|node| node.id())
        else {
            return;
        };
        for (connection, message) in
            client.compose_burst(world.get_height(ShardId(0)), world.cluster.agenda.now)
        {
            world.send_raw(FIRST_DISCARDING_CONNECTION + 1 + connection, target, &message);
            world.cluster.count(Counter::FaultyClientMessages);
        }
    }

    fn observe_new_blocks(&mut self, shard: ShardId) -> Result<(), String> {
        let blocks = self.world.get_blocks(shard);
        let faulty = self.world.cluster.scenario.list_faulty(shard);
        for block in
            &blocks[std::mem::replace(&mut self.observed_block_counts[shard.index()], blocks.len())..]
        {
            self.latency.observe_block(block);
            self.world.ledger_time.observe_block(block)?;
            let requests = block.entries.iter().filter(|entry| matches!(entry.step, Step::Request { .. }));
            let authors: Vec<_> =
                requests.filter_map(|entry| self.probe_authors.remove(&entry.key)).collect();
            self.fairness[shard.index()].observe_block(&authors, faulty);
        }
        Ok(())
    }

    fn check_invariants(&mut self) -> Result<(), String> {
        let world = &*self.world;
        let now = world.cluster.agenda.now;
        let should_release_logs = now >= world.workload.traffic_paused_until;
        for node in world.cluster.nodes.iter().filter(|node| node.is_honest()) {
            let id @ ValidatorId { shard, .. } = node.id();
            let correct =
                world.cluster.nodes.iter().filter(|node| node.is_honest() && node.id().shard == shard);
            let exposure = Exposure {
                correct_payload_bytes: correct.map(|node| node.usage.proposed_bytes).sum(),
                elapsed: now - START_TIME,
                faulty_party_count: world.cluster.scenario.list_faulty(shard).len() as u64
                    + u64::from(world.cluster.scenario.has_faulty_client),
                foreign_block_count: world.chains.count_blocks() - world.get_height(shard).0,
            };
            check_validator_usage(id, &node.usage, &exposure)?;
            if let Some(status) = node.get_status(&world.cluster.agenda).filter(|_| should_release_logs) {
                self.log_ages[node.index].observe_log(id, &node.disk.open().log, status.round)?;
            }
        }
        self.world.cluster.network.clone().shards().try_for_each(|shard| self.observe_new_blocks(shard))?;
        for (recipient, request) in self.latency.take_due_resends(now) {
            self.world.send_raw(FIRST_DISCARDING_CONNECTION, recipient, &ClientMessage::Submit(request));
        }
        self.latency.check_latency(now)
    }
}

//! The fault phase of `Focus::Coalition`. The bounds on time apply only while no correct validator has an outage, so
//! whatever exceeds a bound is the work of the coalition or of the faulty client.

use std::collections::BTreeMap;

use mojave_byzantine::FaultyClient;
use mojave_consensus::GC_DEPTH;
use mojave_crypto::SecretKey;
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, Micros, Operation, Request, RequestId, RequestKey, ShardId, SignedRequest, Step,
    ValidatorId, ValidatorIndex,
};
use rand::RngExt;

use crate::agenda::START_TIME;
use crate::batch_shadowing::BatchShadowing;
use crate::cluster::FIRST_DISCARDING_CONNECTION;
use crate::disturbances::Disturbances;
use crate::fault::Fault;
use crate::invariants::fairness::FairnessMonitor;
use crate::invariants::fetches::FetchMonitor;
use crate::invariants::latency::LatencyMonitor;
use crate::invariants::log_age::LogAgeMonitor;
use crate::invariants::log_size::LogSizeMonitor;
use crate::invariants::progress::ProgressMonitor;
use crate::invariants::resources::{Exposure, check_validator_usage};
use crate::read_bursts::send_disk_reads;
use crate::scenario::Disturbance;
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
    /// Per shard, the key of the account that sends probes.
    secret_keys: Vec<SecretKey>,
    /// The only validator that has received each probe, a transfer that the invariants are measured on.
    probe_authors: BTreeMap<RequestKey, ValidatorIndex>,
    latency: LatencyMonitor,
    /// Per shard.
    fairness: Vec<FairnessMonitor>,
    observed_block_counts: Vec<usize>,
    /// Per node.
    log_ages: Vec<LogAgeMonitor>,
    log_sizes: Vec<LogSizeMonitor>,
    progress: Vec<ProgressMonitor>,
    disturbances: Disturbances,
    /// What the run had consumed when the coalition started.
    initial_consumption: (Micros, u64),
}

pub fn run_attack(world: &mut World) -> Result<(), String> {
    let (network, seed) = (world.cluster.network.clone(), world.cluster.rng.random());
    let create_client = || {
        let secret_key = derive_key(&get_key_name(FAULTY_ACCOUNT, 0));
        FaultyClient::new(network.clone(), get_account_id(FAULTY_ACCOUNT), secret_key, seed)
    };
    world.fetches = vec![FetchMonitor::default(); network.shard_count()];
    world.batch_shadowing =
        (world.cluster.scenario.disturbance == Disturbance::ShadowedBatches).then(BatchShadowing::default);
    let attack = Attack {
        faulty_client: world.cluster.scenario.has_faulty_client.then(create_client),
        secret_keys: network.shards().map(|shard| derive_key(&get_key_name(shard.index(), 0))).collect(),
        probe_authors: BTreeMap::new(),
        latency: LatencyMonitor::default(),
        fairness: vec![FairnessMonitor::default(); network.shard_count()],
        observed_block_counts: vec![0; network.shard_count()],
        log_ages: vec![LogAgeMonitor::default(); world.cluster.nodes.len()],
        log_sizes: vec![LogSizeMonitor::default(); world.cluster.nodes.len()],
        progress: vec![ProgressMonitor::default(); world.cluster.nodes.len()],
        initial_consumption: (0, 0),
        disturbances: Disturbances::new(world),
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
        while self.world.get_time() < START_TIME + self.world.cluster.scenario.coalition_delay {
            self.run_round(interval)?;
            self.check_invariants()?;
        }
        self.initial_consumption = self.measure_consumption();
        // Time in an outage does not count, and the phase does not end before the recovery from one.
        let mut remaining_count = round_count;
        while remaining_count > 0 && self.has_budget() || self.disturbances.has_outage() {
            remaining_count = remaining_count.saturating_sub(u64::from(!self.disturbances.has_outage()));
            self.run_round(interval)?;
            self.disturbances.poll(remaining_count > 0 && self.has_budget(), self.world)?;
            if self.world.cluster.rng.random_bool(idle_probability) && !self.disturbances.has_outage() {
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
        }
        // The heap of a process is measured at its end.
        let node = self
            .world
            .cluster
            .nodes
            .iter()
            .position(|node| node.is_honest())
            .expect("most validators are correct");
        self.world.fetches.clear();
        self.world.batch_shadowing = None;
        self.world.inject_fault(Fault::Crash(node))?;
        self.check_invariants()?;
        self.world.cluster.end_coalition();
        self.fairness.iter().try_for_each(FairnessMonitor::check_fairness)
    }

    fn run_round(&mut self, duration: Micros) -> Result<(), String> {
        self.send_probes();
        if self.world.cluster.scenario.disturbance == Disturbance::ReadBursts {
            send_disk_reads(self.world)?;
        }
        for _ in 0..STEPS_PER_ROUND {
            self.send_faulty_burst();
            self.send_hot_spot_requests(duration / STEPS_PER_ROUND);
            self.world.run_for(duration / STEPS_PER_ROUND)?;
        }
        Ok(())
    }

    /// Returns the CPU time of all validators, and the number of events.
    fn measure_consumption(&self) -> (Micros, u64) {
        let cluster = &self.world.cluster;
        (cluster.nodes.iter().map(|node| node.usage.cpu_time).sum(), cluster.agenda.scheduled_count)
    }

    fn has_budget(&self) -> bool {
        let (current, initial) = (self.measure_consumption(), self.initial_consumption);
        current.0 - initial.0 < MAX_CPU_TIME && current.1 - initial.1 < MAX_EVENT_COUNT
    }

    /// Returns a new transfer from an account of `shard` to that of `recipient_shard`.
    fn sign_transfer(&mut self, shard: ShardId, recipient_shard: usize) -> SignedRequest {
        let cluster = &mut self.world.cluster;
        let id = RequestId::new(cluster.agenda.now / 1000, cluster.rng.random());
        let key = RequestKey { account: get_account_id(shard.index()), id };
        let operation = Operation::Transfer { to: get_account_id(recipient_shard), amount: 0 };
        Request { key, expires_at_ms: None, reference: None, operation }
            .sign(&cluster.network, &self.secret_keys[shard.index()])
    }

    /// Sends each validator a transfer of its own, to the next shard.
    fn send_probes(&mut self) {
        for node in 0..self.world.cluster.nodes.len() {
            let id = self.world.cluster.nodes[node].id();
            let signed = self.sign_transfer(id.shard, 1 - id.shard.index() % 2);
            self.probe_authors.insert(signed.request.key, id.index);
            if self.world.cluster.nodes[node].is_honest() {
                self.latency.track_request(signed.clone(), id, self.world.get_time());
            }
            self.world.send_raw(FIRST_DISCARDING_CONNECTION, id, &ClientMessage::Submit(signed));
        }
    }

    fn send_hot_spot_requests(&mut self, duration: Micros) {
        let victim = self.world.cluster.nodes[self.disturbances.victim].id();
        for _ in 0..self.disturbances.get_hot_spot_rate(self.world) * duration / 1_000_000 {
            let message = ClientMessage::Submit(self.sign_transfer(victim.shard, 2));
            self.world.send_raw(FIRST_DISCARDING_CONNECTION + 1, victim, &message);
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
            if self.disturbances.has_outage() {
                continue;
            }
            self.world.ledger_time.observe_block(block)?;
            let requests = block.entries.iter().filter(|entry| matches!(entry.step, Step::Request { .. }));
            let authors: Vec<_> =
                requests.filter_map(|entry| self.probe_authors.remove(&entry.key)).collect();
            self.fairness[shard.index()].observe_block(&authors, faulty);
        }
        Ok(())
    }

    fn check_invariants(&mut self) -> Result<(), String> {
        let has_outage = self.disturbances.has_outage();
        if has_outage {
            self.latency = LatencyMonitor::default();
            self.world.fetches.iter_mut().for_each(FetchMonitor::suspend);
        }
        let world = &*self.world;
        let now = world.cluster.agenda.now;
        let is_steady = now >= world.workload.traffic_paused_until && !has_outage;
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
            world.fetches.get(shard.index()).map_or(Ok(()), |fetches| fetches.check_replies(id, now))?;
            world.searches[node.index].check_duration(id, self.disturbances.get_connection_time())?;
            if let Some(status) = node.get_status(&world.cluster.agenda).filter(|_| is_steady) {
                self.log_ages[node.index].observe_log(id, &node.disk.open().log, status.round)?;
                self.log_sizes[node.index].observe_node(node, &status)?;
                self.progress[node.index].observe_position(
                    id,
                    (status.round, status.certified_height),
                    world.cluster.scenario.base_delay,
                    now,
                )?;
            } else {
                self.progress[node.index] = ProgressMonitor::default();
            }
        }
        self.world.ledger_time.observe_outage(ShardId(0), has_outage, now);
        self.world.cluster.network.clone().shards().try_for_each(|shard| self.observe_new_blocks(shard))?;
        for (recipient, request) in self.latency.take_due_resends(now) {
            self.world.send_raw(FIRST_DISCARDING_CONNECTION, recipient, &ClientMessage::Submit(request));
        }
        self.latency.check_latency(now)
    }
}

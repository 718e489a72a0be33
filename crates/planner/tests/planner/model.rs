//! The real control state and planner, fed with Poisson load reports.

use mojave_control::{ControlEffect, ControlState, InflowReport, LoadReport, UpcomingSale};
use mojave_planner::{Planner, PlannerConfig, build_plan};
use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::{
    BUCKET_COUNT, BucketId, BucketLoad, BucketMove, ControlView, DemandReport, MovePhase, Network,
    ShardEvent, ShardId, ValidatorStatus,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::queues::Queues;
use crate::uneven_shards::UnevenShards;

pub const STEP_MS: u64 = 250;
const COST_PER_EVENT: f64 = 3.0;

pub struct Model {
    pub queues: Option<Queues>,
    pub uneven_shards: Option<UnevenShards>,
    pub network: Network,
    /// The expected cost per second of each bucket.
    pub costs: Vec<f64>,
    pub sizes: Vec<u64>,
    /// What each shard reports besides its executed `costs`.
    pub demands: Vec<DemandReport>,
    /// The time from a plan to its switch.
    pub move_ms: u64,
    /// A shard that neither reports nor completes moves. Only 2f of its validators answer status requests.
    pub down_shard: Option<ShardId>,
    /// The same, but all of its validators answer, and are not ready.
    pub partitioned_shard: Option<ShardId>,
    /// A shard that runs, but whose load reports do not arrive.
    pub silent_shard: Option<ShardId>,
    /// A shard that reports but never completes a move to it.
    pub stuck_shard: Option<ShardId>,
    /// The shards whose incoming moves are aborted before the next view.
    pub leading_shards: Vec<ShardId>,
    /// The ledger time of every view that the planner gets.
    pub frozen_time_ms: Option<u64>,
    pub started: Vec<BucketMove>,
    pub abort_count: usize,
    pub plan_count: usize,
    /// The most moves that were in progress at once.
    pub max_concurrent_count: usize,
    state: ControlState,
    planner: Planner,
    now_ms: u64,
    rng: ChaCha8Rng,
}

impl Model {
    /// `total_cost` is spread evenly over all buckets.
    pub fn new(shard_count: u16, total_cost: f64) -> Self {
        let network = Network::new(build_genesis(shard_count, 4)).unwrap();
        Self {
            state: ControlState::new(&network),
            network,
            queues: None,
            uneven_shards: None,
            costs: vec![total_cost / BUCKET_COUNT as f64; BUCKET_COUNT],
            sizes: vec![500_000; BUCKET_COUNT],
            demands: vec![DemandReport::default(); shard_count.into()],
            move_ms: 1500,
            down_shard: None,
            partitioned_shard: None,
            silent_shard: None,
            stuck_shard: None,
            leading_shards: Vec::new(),
            frozen_time_ms: None,
            started: Vec::new(),
            abort_count: 0,
            plan_count: 0,
            max_concurrent_count: 0,
            planner: Planner::new(PlannerConfig::default()),
            now_ms: 1_000_000,
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    /// `total_cost` is spread over a million wallets with a Zipf exponent of 0.6.
    pub fn with_zipf_wallets(shard_count: u16, total_cost: f64) -> Self {
        let mut model = Self::new(shard_count, 0.0);
        for rank in 1..=1_000_000 {
            model.costs[model.rng.random_range(0..BUCKET_COUNT)] += f64::from(rank).powf(-0.6);
        }
        let factor = total_cost / model.costs.iter().sum::<f64>();
        model.costs.iter_mut().for_each(|cost| *cost *= factor);
        model
    }

    /// Makes purchases pay a fee to an account in `bucket`, with one receipt each.
    pub fn with_fees(mut self, bucket: BucketId) -> Self {
        let mut genesis = build_genesis(self.network.shard_count() as u16, 4);
        genesis.parameters.fee_bps = 250;
        let id = genesis.fee_account.with_bucket(bucket);
        (genesis.fee_account, genesis.registrar, genesis.accounts[0].id) = (id, id, id);
        genesis.protocol_version = mojave_types::ProtocolVersion::V5;
        self.network = Network::new(genesis).unwrap();
        self.state = ControlState::new(&self.network);
        self
    }

    pub fn set_seed(&mut self, seed: u64) {
        self.rng = ChaCha8Rng::seed_from_u64(seed);
    }

    pub fn change_governance(&mut self, change: impl FnOnce(&mut mojave_types::Governance)) {
        let mut governance = (*self.network.governance).clone();
        change(&mut governance);
        self.network = self.network.with_governance(governance);
    }

    pub fn add_shard(&mut self) {
        use mojave_types::{Change, Proposal, ProtocolVersion, ShardAddition, ShardStart, SignedProposal};
        let (shard, protocol_version) = (ShardId(self.network.shard_count() as u16), ProtocolVersion::LATEST);
        let members = build_genesis(shard.0 + 1, 4).committees[shard.index()].to_members();
        let start = ShardStart { shard, generation: 0, protocol_version, records: Vec::new() };
        let changes = vec![Change::AddShard(ShardAddition { members, start })];
        let signed = SignedProposal::new(Proposal {
            network_id: self.network.id,
            number: 0,
            expires_at_ms: 0,
            changes,
        });
        self.change_governance(|governance| governance.apply_proposal(&signed));
        self.state.add_shard(&self.network, protocol_version);
        self.demands.push(DemandReport::default());
    }

    /// Returns the first `count` buckets that genesis gives to shard 1.
    pub fn list_promoter_buckets(&self, count: usize) -> Vec<BucketId> {
        (0..count).map(|index| BucketId((1 + index * self.network.shard_count()) as u16)).collect()
    }

    pub fn add_promoter_cost(&mut self, bucket_count: usize, total_cost: f64) {
        for bucket in self.list_promoter_buckets(bucket_count) {
            self.costs[bucket.index()] += total_cost / bucket_count as f64;
        }
    }

    /// Announces `seat_count` seats in each of `buckets`, which open after `delay_ms`.
    pub fn announce_sale(&mut self, buckets: &[BucketId], seat_count: u32, delay_ms: u64) {
        for &bucket in buckets {
            let sale = UpcomingSale { bucket, opens_at_ms: self.now_ms + delay_ms, seat_count };
            self.state.apply_upcoming_sale(sale, self.now_ms);
        }
    }

    /// Lets every shard report that its newest commit has sent requests to `buckets`, with `total_cost` in all.
    pub fn report_inflows(&mut self, buckets: &[BucketId], total_cost: usize) {
        for shard in self.network.shards() {
            let request_count = total_cost / 2 / self.network.shard_count();
            let costs = (0..request_count).map(|_| (buckets[self.rng.random_range(0..buckets.len())], 2));
            let report = InflowReport { timer_ms: self.now_ms, costs: costs.collect() };
            self.state.apply_inflow_report(shard, report, self.now_ms);
        }
    }

    pub fn scale_shard_cost(&mut self, shard: ShardId, factor: f64) {
        let owners = self.build_view().ownership.owners;
        self.costs
            .iter_mut()
            .zip(owners)
            .filter(|(_, owner)| *owner == shard)
            .for_each(|(cost, _)| *cost *= factor);
    }

    /// Lets `duration_ms` pass without a view, as an outage of the control shard does.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
    }

    /// Lets every shard refuse requests to `buckets`, with `total_cost` in all.
    pub fn set_refusals(&mut self, buckets: &[BucketId], total_cost: usize) {
        let cost = (total_cost / self.demands.len() / buckets.len().max(1)) as u32;
        for demand in &mut self.demands {
            demand.refused_costs = buckets.iter().map(|bucket| (*bucket, cost)).collect();
        }
    }

    /// Runs with the cost of each shard multiplied by its entry in `factors`.
    pub fn run_scaled(&mut self, factors: &[f64], duration_ms: u64) {
        let costs = self.costs.clone();
        (0..).zip(factors).for_each(|(shard, factor)| self.scale_shard_cost(ShardId(shard), *factor));
        self.run(duration_ms);
        self.costs = costs;
    }

    /// Runs until the next plan, and returns the time that this took.
    pub fn measure_detection_ms(&mut self) -> u64 {
        let (started_at_ms, plan_count) = (self.now_ms, self.plan_count);
        while self.plan_count == plan_count && self.now_ms < started_at_ms + 60_000 {
            self.run(STEP_MS);
        }
        self.now_ms - started_at_ms
    }

    pub fn build_view(&self) -> ControlView {
        self.state.build_view(self.now_ms)
    }

    /// Returns the highest expected load of a shard divided by the mean.
    pub fn compute_peak_ratio(&self) -> f64 {
        let mut loads = vec![0.0; self.network.shard_count()];
        for (owner, cost) in self.build_view().ownership.owners.iter().zip(&self.costs) {
            loads[owner.index()] += cost;
        }
        loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
    }

    fn get_report_interval_ms(&self) -> u64 {
        self.network.genesis.parameters.load_report_interval_ms
    }

    fn sample_cost(&mut self, bucket: usize, interval_ms: u64) -> u32 {
        let interval_s = interval_ms as f64 / 1000.0;
        let executed_costs = (self.queues.as_mut().map(|queues| &mut queues.executed_costs))
            .or(self.uneven_shards.as_mut().map(|shards| &mut shards.executed_costs));
        let executed = executed_costs.map(|costs| std::mem::take(&mut costs[bucket]));
        let mut remaining = executed.unwrap_or(self.costs[bucket] * interval_s) / COST_PER_EVENT;
        let mut event_count = 0.0;
        loop {
            remaining += (1.0 - self.rng.random::<f64>()).ln();
            if remaining <= 0.0 {
                return (event_count * COST_PER_EVENT / interval_s) as u32;
            }
            event_count += 1.0;
        }
    }

    pub fn run(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            self.report_loads();
            self.report_statuses();
            let mut effects = Vec::new();
            for status in self.build_view().moves {
                let is_blocked = [self.down_shard, self.partitioned_shard, self.stuck_shard]
                    .contains(&Some(status.route.destination));
                match status.phase {
                    MovePhase::Switched => self.state.apply_activated(status.id, self.now_ms),
                    _ if self.leading_shards.contains(&status.route.destination) => {
                        self.state.abort_move(status.id, self.now_ms, &mut effects)
                    }
                    _ if is_blocked || self.now_ms < status.started_at_ms + self.move_ms => {}
                    _ => self.state.apply_caught_up(status.id),
                }
            }
            self.state.end_block(self.now_ms, &mut effects);
            let view = self.build_view();
            self.max_concurrent_count = self.max_concurrent_count.max(view.moves.len());
            let mut planner_view = view.clone();
            if let Some(time_ms) = self.frozen_time_ms {
                planner_view.ledger_time_ms = time_ms;
                planner_view
                    .moves
                    .iter_mut()
                    .for_each(|status| status.started_at_ms = time_ms - (self.now_ms - status.started_at_ms));
            }
            let demand = self.state.build_demand_view(self.now_ms, self.now_ms);
            if let Some(action) =
                self.planner.propose_action(&self.network, &planner_view, &demand, self.now_ms, 50)
            {
                let signed = build_plan(&view, action).sign(&self.network, &derive_key("planner"));
                self.state.apply_plan(&self.network, &signed, self.now_ms, &mut effects);
            }
            for effect in effects {
                match effect {
                    ControlEffect::Prepare { route, .. } => self.started.push(route),
                    ControlEffect::Abort { .. } => self.abort_count += 1,
                    ControlEffect::Event(ShardEvent::PlanDecided(verdict)) => {
                        assert_eq!(verdict.rejection, None);
                        self.plan_count += 1;
                    }
                    _ => {}
                }
            }
        }
    }

    fn report_statuses(&mut self) {
        for validator in self.network.validators() {
            let is_stopped = Some(validator.shard) == self.down_shard
                && usize::from(validator.index.0) <= self.network.committee_size.max_faulty();
            let is_ready = Some(validator.shard) != self.partitioned_shard;
            let status = ValidatorStatus { is_ready, ..ValidatorStatus::default() };
            self.planner.record_status(validator, (!is_stopped).then_some(&status));
        }
    }

    /// Each shard reports once per interval, at its own phase.
    fn report_loads(&mut self) {
        let owners = self.build_view().ownership.owners;
        if let Some(queues) = &mut self.queues {
            queues.run_step(&self.costs, &owners, self.network.shard_count(), &mut self.rng);
        }
        if let Some(shards) = &mut self.uneven_shards {
            shards.run_step(&self.costs, &owners, &mut self.rng);
        }
        let step_count = self.get_report_interval_ms() / STEP_MS;
        for shard in self.network.shards() {
            if (self.now_ms / STEP_MS + u64::from(shard.0)) % step_count != 1
                || [self.down_shard, self.partitioned_shard, self.silent_shard].contains(&Some(shard))
            {
                continue;
            }
            let mut interval_ms = self.get_report_interval_ms();
            if let Some(shards) = &mut self.uneven_shards {
                let Some(report_count) = shards.take_due_report_count(shard) else { continue };
                interval_ms *= report_count;
                self.demands[shard.index()] = shards.build_demand_report(shard, &owners);
            }
            let buckets = (0..BUCKET_COUNT).filter(|bucket| owners[*bucket] == shard).map(|bucket| {
                let load = BucketLoad {
                    cost_per_s: self.sample_cost(bucket, interval_ms),
                    size_bytes: self.sizes[bucket],
                };
                (BucketId(bucket as u16), load)
            });
            let report = LoadReport { buckets: buckets.collect() };
            self.state.apply_load_report(shard, report, self.now_ms);
            self.state.apply_demand_report(shard, self.demands[shard.index()].clone());
        }
    }
}

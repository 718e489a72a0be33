//! Decides when to act: which shards are persistently hot, which can take load, and which moves are stuck.

#![deny(clippy::disallowed_methods)]

use std::collections::BTreeSet;

use mojave_control::{check_plan, project_shard_loads};
use mojave_types::{ControlView, Network, PlanAction, ShardId, ValidatorId};

use crate::aborts::AbortDetector;
use crate::bucket_costs::{BucketCosts, compute_noise};
use crate::buckets::{list_movable_buckets, project_owners};
use crate::config::PlannerConfig;
use crate::selection::Selection;
use crate::settled_costs::SettledCosts;
use crate::stalls::StallDetector;
use crate::submission::build_plan;
use crate::trend::{LoadSample, LoadTrend, Urgency};
use crate::view_timer::ViewTimer;

/// A shard that reports again after an outage is ignored at least this long, while it works off its backlog.
const RECOVERY_MS: u64 = 5000;
/// The backlog grows with the outage, so it is ignored for as long as that lasted, up to this.
const MAX_RECOVERY_MS: u64 = 120_000;
/// The destination of a stuck or aborted move is ignored this long.
const STUCK_DESTINATION_MS: u64 = 60_000;

#[derive(Clone, Default)]
struct ShardHistory {
    has_reported: bool,
    /// The load in the previous view. A change means that a new report has arrived.
    load: u64,
    /// The time of the `ViewTimer` at which `load` changed.
    changed_at_ms: u64,
    trend: LoadTrend,
    ignored_until_ms: u64,
    down_since_ms: Option<u64>,
    /// The destinations of this shard's aborted moves. They expire together, so that retries reach every other shard.
    failed_destinations: BTreeSet<ShardId>,
    failures_expire_at_ms: u64,
}

impl ShardHistory {
    fn list_destinations(&self, available: &[ShardId]) -> Vec<ShardId> {
        available.iter().copied().filter(|shard| !self.failed_destinations.contains(shard)).collect()
    }
}

/// Everything that it remembers can be rebuilt from a few views, so it needs no storage.
pub struct Planner {
    config: PlannerConfig,
    timer: ViewTimer,
    smoothed_costs: BucketCosts,
    settled_costs: SettledCosts,
    stalls: StallDetector,
    aborts: AbortDetector,
    shards: Vec<ShardHistory>,
}

impl Planner {
    pub fn new(config: PlannerConfig) -> Self {
        Self {
            config,
            timer: ViewTimer::default(),
            smoothed_costs: BucketCosts::default(),
            settled_costs: SettledCosts::default(),
            stalls: StallDetector::default(),
            aborts: AbortDetector::default(),
            shards: Vec::new(),
        }
    }

    /// Returns an action that the control state in `view` accepts, if one is needed. Call it a few times per load
    /// report interval. `now_ms` is from a monotonic clock, and `round_trip_ms` is that to the control shard.
    pub fn propose_action(
        &mut self,
        network: &Network,
        view: &ControlView,
        now_ms: u64,
        round_trip_ms: u64,
    ) -> Option<PlanAction> {
        self.shards.resize(network.shard_count(), ShardHistory::default());
        self.stalls.observe_view(view, network.committee_size, now_ms);
        for history in self.shards.iter_mut().filter(|history| history.failures_expire_at_ms <= now_ms) {
            history.failed_destinations.clear();
        }
        // The ledger aborts every move to a shard whose time is ahead.
        for route in self.aborts.take_aborted_routes(view) {
            self.ignore_destination(route.destination, now_ms);
            let source = &mut self.shards[route.source.index()];
            source.failed_destinations.insert(route.destination);
            source.failures_expire_at_ms =
                (now_ms + STUCK_DESTINATION_MS).saturating_add(network.genesis.parameters.move_cooldown_ms);
        }
        let action = match self.stalls.find_stalled_move(&self.config, view, now_ms, round_trip_ms) {
            Some(stalled) => {
                self.ignore_destination(stalled.route.destination, now_ms);
                PlanAction::Abort(stalled.id)
            }
            None => self.plan_moves(network, view, now_ms)?,
        };
        let plan = build_plan(view, action);
        check_plan(network, view, &plan, false).is_ok().then_some(plan.action)
    }

    /// Leaves `shard`, the destination of a proposed move, out of the next plans.
    fn ignore_destination(&mut self, shard: ShardId, now_ms: u64) {
        self.shards[shard.index()].ignored_until_ms = now_ms + STUCK_DESTINATION_MS;
    }

    /// Notes a validator's `ValidatorStatus::moved_bytes`, which shows whether its shard's moves progress.
    pub fn record_moved_bytes(&mut self, validator: ValidatorId, byte_count: u64) {
        self.stalls.record_moved_bytes(validator, byte_count);
    }

    /// Returns the shards that may give or take load. A shard without load is either idle or down. It counts
    /// as down while most others have load, since accounts are spread over all shards.
    fn list_available_shards(&mut self, network: &Network, view: &ControlView, now_ms: u64) -> Vec<ShardId> {
        let mut has_load = vec![false; network.shard_count()];
        for (owner, load) in view.ownership.owners.iter().zip(&view.loads) {
            has_load[owner.index()] |= load.cost_per_s > 0;
        }
        let is_network_busy = 2 * has_load.iter().filter(|has_load| **has_load).count() > has_load.len();
        let is_available = |shard: &ShardId| {
            let history = &mut self.shards[shard.index()];
            let is_down = is_network_busy && !has_load[shard.index()];
            if is_down && history.has_reported {
                let outage_ms = now_ms - *history.down_since_ms.get_or_insert(now_ms);
                let recovery_ms = outage_ms.clamp(RECOVERY_MS, MAX_RECOVERY_MS);
                history.ignored_until_ms = history.ignored_until_ms.max(now_ms + recovery_ms);
            } else {
                history.down_since_ms = None;
            }
            history.has_reported = is_network_busy && (history.has_reported || has_load[shard.index()]);
            !is_down && history.ignored_until_ms <= now_ms
        };
        network.shards().filter(is_available).collect()
    }

    /// A view with the previous ledger time and loads yields no moves.
    fn plan_moves(&mut self, network: &Network, view: &ControlView, now_ms: u64) -> Option<PlanAction> {
        let elapsed_ms = self.timer.observe_view(view, now_ms)?;
        let earlier_costs = self.smoothed_costs.clone();
        self.smoothed_costs.add_view(view, elapsed_ms);
        self.settled_costs.follow_averages(&self.smoothed_costs, self.timer.time_ms);
        let mut available = self.list_available_shards(network, view, now_ms);
        let mut loads = project_shard_loads(network, view, &[]);
        let smoothed_loads = self.smoothed_costs.sum_by_owner(&project_owners(view), loads.len());
        let compute_mean = |get_load: &dyn Fn(usize) -> f64| {
            let total: f64 = available.iter().map(|shard| get_load(shard.index())).sum();
            (total / available.len().max(1) as f64).max(1.0)
        };
        let mean_load = compute_mean(&|index| loads[index] as f64);
        let smoothed_mean_load = compute_mean(&|index| smoothed_loads[index]);
        let parameters = &network.genesis.parameters;
        let (report_interval_ms, noise) =
            (parameters.load_report_interval_ms.max(1), compute_noise(parameters, mean_load));
        let hot_load = (mean_load * self.config.trigger_ratio)
            .max(mean_load + noise)
            .max(self.config.min_hot_cost_per_s as f64);

        let mut hot_shards = Vec::new();
        for (shard, history) in network.shards().zip(&mut self.shards) {
            if !available.contains(&shard) {
                history.trend = LoadTrend::default();
                continue;
            }
            if std::mem::replace(&mut history.load, loads[shard.index()]) == history.load {
                continue;
            }
            // A report ends with a commit, so it covers more than its nominal interval.
            let previous_ms = std::mem::replace(&mut history.changed_at_ms, self.timer.time_ms);
            let interval_ms = (self.timer.time_ms - previous_ms).min(report_interval_ms.saturating_mul(2));
            let buckets =
                if history.load as f64 > hot_load { list_movable_buckets(view, shard) } else { Vec::new() };
            let is_concentrated = earlier_costs.has_distribution_changed(parameters, view, &buckets);
            if is_concentrated {
                self.smoothed_costs.follow_step(parameters, view, &buckets);
            }
            let sample = LoadSample {
                ratio: loads[shard.index()] as f64 / mean_load,
                smoothed_ratio: smoothed_loads[shard.index()] / smoothed_mean_load,
                hot_ratio: hot_load / mean_load,
                mean_load,
                is_concentrated,
                is_general: earlier_costs.have_most_risen(view, &buckets),
            };
            hot_shards.extend(history.trend.add_report(sample, interval_ms).map(|urgency| (shard, urgency)));
        }
        hot_shards.sort_by_key(|(shard, _)| std::cmp::Reverse(loads[shard.index()]));
        available
            .sort_by(|left, right| smoothed_loads[left.index()].total_cmp(&smoothed_loads[right.index()]));

        let is_cold = |shard: &ShardId| hot_shards.iter().all(|(hot_shard, _)| hot_shard != shard);
        let cold_shards: Vec<_> = available.iter().copied().filter(is_cold).collect();
        self.settled_costs.correct_loads(view, &self.smoothed_costs, &cold_shards, &mut loads);

        let mut selection = Selection::new(network, view, loads, &self.smoothed_costs);
        for (shard, _) in hot_shards.iter().filter(|(_, urgency)| *urgency == Urgency::Immediate) {
            let destinations = self.shards[shard.index()].list_destinations(&available);
            selection.relieve(*shard, (mean_load * self.config.target_ratio) as u64, &destinations);
        }
        for (shard, _) in hot_shards {
            if view.moves.is_empty() && selection.is_empty() {
                let destinations = self.shards[shard.index()].list_destinations(&available);
                selection.relieve_gradually(shard, mean_load, &destinations);
            }
        }
        (!selection.is_empty()).then(|| PlanAction::Move(selection.into_routes()))
    }
}

//! Plans for the present load: which shards are persistently hot, and how each is relieved.

use mojave_control::{project_shard_loads, retain_comparable_shards};
use mojave_types::{BucketId, BucketMove, CONTROL_SHARD, ControlView, DemandView, Network, ShardId};

use super::Planner;
use crate::base_levels::BacklogCauses;
use crate::buckets::{list_movable_buckets, project_owners};
use crate::selection::Selection;
use crate::step_demand::StepDemand;
use crate::trend::{LoadSample, LoadTrend, Urgency};

/// The network is overloaded while refused requests are this share of its load.
const MIN_REFUSED_PERCENT: u64 = 1;
/// In an overload, the source of a move works off its queues for this many report intervals after the switch.
const DRAIN_INTERVALS: u64 = 6;
/// Its destination works off the calls that clients have kept for this many.
const ABSORPTION_INTERVALS: u64 = 20;
/// A fee has the cost of a receipt, but takes only this fraction of a receipt's time, since its account is always cached.
const FEE_COST_DIVISOR: u32 = 4;
/// The plan check sees the reported loads, and rejects a plan with a destination near the load of its source.
const MAX_DESTINATION_PERCENT: u64 = 90;
/// A step's buckets have a cost of 2 per purchase and 4 per checkout, each of which pays one fee.
const STEP_COST_PER_FEE: u32 = 3;

fn find_fee_bucket(network: &Network) -> Option<BucketId> {
    (network.settings.parameters.fee_bps > 0).then(|| network.settings.fee_account.bucket())
}

/// The fee account's bucket stays, since its load follows every sale and would make any shard the peak.
fn pin_fee_bucket(network: &Network, view: &mut ControlView) {
    if let Some(bucket) = find_fee_bucket(network) {
        view.loads[bucket.index()].cost_per_s /= FEE_COST_DIVISOR;
        view.pinned.push(bucket);
    }
}

impl Planner {
    /// `view` must have something new.
    fn find_backlog_causes(
        &mut self,
        network: &Network,
        view: &ControlView,
        demand: &DemandView,
        now_ms: u64,
    ) -> BacklogCauses {
        if let Some(gap_ms) = self.measure_view_gap(network, now_ms) {
            self.control_outage.record_cause(now_ms - gap_ms, now_ms);
        }
        self.changed_at_ms = Some(now_ms);
        let total_load: u64 = view.loads.iter().map(|load| u64::from(load.cost_per_s)).sum();
        if demand.refused_cost_per_s > total_load * MIN_REFUSED_PERCENT / 100 {
            self.overload.record_cause(now_ms, now_ms);
        }
        let is_overloaded = self.overload.is_present(now_ms);
        let add_intervals = |count: u64| {
            now_ms.saturating_add(network.settings.parameters.load_report_interval_ms.saturating_mul(count))
        };
        for (shard, history) in network.shards().zip(&mut self.shards) {
            let bucket_count = view.ownership.owners.iter().filter(|owner| **owner == shard).count();
            if std::mem::replace(&mut history.bucket_count, bucket_count) > bucket_count && is_overloaded {
                history.draining_until_ms = add_intervals(DRAIN_INTERVALS);
            }
        }
        for status in view.moves.iter().filter(|_| is_overloaded) {
            self.shards[status.route.destination.index()].absorbing_until_ms =
                add_intervals(ABSORPTION_INTERVALS);
        }
        let is_recovering = |shard: &ShardId| {
            self.shards[shard.index()].outage.is_present(now_ms)
                || (*shard == CONTROL_SHARD && self.control_outage.is_present(now_ms))
        };
        BacklogCauses { is_overloaded, recovering_shards: network.shards().filter(is_recovering).collect() }
    }

    /// `view` must have something new, and `elapsed_ms` is its weight.
    pub(super) fn plan_moves(
        &mut self,
        network: &Network,
        view: &ControlView,
        demand: &DemandView,
        elapsed_ms: u64,
        now_ms: u64,
    ) -> Option<Vec<BucketMove>> {
        let (parameters, reported_loads) =
            (&network.settings.parameters, project_shard_loads(network, view, &[]));
        let mut available = self.list_available_shards(network, view, now_ms);
        let backlog_causes = self.find_backlog_causes(network, view, demand, now_ms);
        let view = &mut view.clone();
        pin_fee_bucket(network, view);
        let ordinary = self.base_levels.equalize_levels(
            parameters,
            view,
            demand,
            (&self.smoothed_costs, self.settled_costs.get_averages().unwrap_or(&self.smoothed_costs)),
            (&available, &backlog_causes),
            self.timer.time_ms,
        );
        // Inflows reveal a step over several views, each of which is close to the newest averages.
        let earlier_costs = self.settled_costs.get_averages().unwrap_or(&self.smoothed_costs).clone();
        self.smoothed_costs.add_view(view, elapsed_ms);
        self.settled_costs.follow_averages(&self.smoothed_costs, self.timer.time_ms);
        let mut loads = project_shard_loads(network, view, &[]);
        let smoothed_loads = self.smoothed_costs.sum_by_owner(&project_owners(view), loads.len());
        let compute_mean = |shards: &[ShardId], get_load: &dyn Fn(usize) -> f64| {
            let total: f64 = shards.iter().map(|shard| get_load(shard.index())).sum();
            (total / shards.len().max(1) as f64).max(1.0)
        };
        let (mut comparable, overall_mean_load) =
            (available.clone(), compute_mean(&available, &|index| smoothed_loads[index]));
        let costs = (0..).map(|index| self.smoothed_costs.get_cost(BucketId(index)));
        retain_comparable_shards(&mut comparable, view, costs, overall_mean_load);
        let mean_load = compute_mean(&comparable, &|index| loads[index] as f64);
        let smoothed_mean_load = compute_mean(&comparable, &|index| smoothed_loads[index]);
        let report_interval_ms = parameters.load_report_interval_ms.max(1);
        let hot_load = self.compute_hot_load(network, mean_load);
        self.saturation.add_view(view, demand, mean_load, elapsed_ms);

        let mut hot_shards = Vec::new();
        for (shard, history) in network.shards().zip(&mut self.shards) {
            if !available.contains(&shard) {
                history.trend = LoadTrend::default();
                continue;
            }
            if std::mem::replace(&mut history.load, reported_loads[shard.index()]) == history.load {
                continue;
            }
            // A report ends with a commit, so it covers more than its nominal interval.
            let previous_ms = std::mem::replace(&mut history.changed_at_ms, self.timer.time_ms);
            let interval_ms = (self.timer.time_ms - previous_ms).min(report_interval_ms.saturating_mul(2));
            let buckets = if loads[shard.index()] as f64 > hot_load {
                list_movable_buckets(view, shard)
            } else {
                Vec::new()
            };
            let is_concentrated = earlier_costs.has_distribution_changed(
                parameters,
                view,
                &buckets,
                ordinary.limits[shard.index()],
            );
            if is_concentrated {
                self.smoothed_costs.follow_step(parameters, view, &buckets);
            }
            let sample = LoadSample {
                ratio: loads[shard.index()] as f64 / mean_load,
                smoothed_ratio: smoothed_loads[shard.index()] / smoothed_mean_load,
                hot_ratio: hot_load / mean_load,
                mean_load,
                report_interval_ms,
                is_concentrated,
            };
            hot_shards.extend(history.trend.add_report(sample, interval_ms).map(|urgency| (shard, urgency)));
        }
        hot_shards.sort_by_key(|(shard, _)| std::cmp::Reverse(loads[shard.index()]));
        available
            .sort_by(|left, right| smoothed_loads[left.index()].total_cmp(&smoothed_loads[right.index()]));

        let is_cold = |shard: &ShardId| hot_shards.iter().all(|(hot_shard, _)| hot_shard != shard);
        let cold_shards: Vec<_> = available.iter().copied().filter(is_cold).collect();
        self.settled_costs.correct_loads(view, &self.smoothed_costs, &cold_shards, &mut loads);

        let (averages, time_ms) = (&self.smoothed_costs, self.timer.time_ms);
        let ordinary = self.common_costs.pin_common_buckets(view, averages, ordinary, &available, time_ms);

        hot_shards.retain(|(shard, urgency)| {
            let history = &self.shards[shard.index()];
            (self.was_plan_truncated || self.was_plan_gradual || history.draining_until_ms <= now_ms)
                && (*urgency == Urgency::Immediate || history.absorbing_until_ms <= now_ms)
        });
        let immediate = hot_shards.iter().filter(|(_, urgency)| *urgency == Urgency::Immediate);
        let sources = Vec::from_iter(immediate.map(|(shard, _)| *shard));
        let list_destinations = |source: ShardId| {
            let max_load = reported_loads[source.index()] * MAX_DESTINATION_PERCENT / 100;
            let mut destinations = self.list_destinations(source, &available, now_ms);
            destinations.retain(|shard| {
                reported_loads[shard.index()] < max_load && !self.saturation.is_saturated(*shard)
            });
            destinations
        };
        let mut step = StepDemand::estimate_demand(
            parameters,
            view,
            &self.smoothed_costs,
            &ordinary,
            &sources,
            mean_load,
        );
        if let (Some(step), Some(bucket)) = (&mut step, find_fee_bucket(network)) {
            step.add_fees(bucket, STEP_COST_PER_FEE * FEE_COST_DIVISOR);
        }
        let mut selection = Selection::new(network, view, loads, &self.smoothed_costs);
        selection.lasting_sources =
            network.shards().filter(|shard| self.shards[shard.index()].trend.is_lasting()).collect();
        let is_sudden = sources.iter().any(|source| self.shards[source.index()].trend.is_sudden());
        if let Some(step) = step.as_ref().filter(|_| is_sudden) {
            let loads = project_shard_loads(network, &step.view, &[]);
            let target_load = step.compute_target_load(&loads, &comparable, self.config.target_ratio);
            let mut trial = Selection::new(network, &step.view, loads, &step.averages);
            sources
                .iter()
                .for_each(|source| trial.relieve(*source, target_load, &list_destinations(*source)));
            if !trial.is_empty() {
                selection = trial;
            }
        }
        if selection.is_empty() {
            let target_load = (mean_load * self.config.target_ratio) as u64;
            sources
                .iter()
                .for_each(|source| selection.relieve(*source, target_load, &list_destinations(*source)));
        }
        let is_gradual = selection.is_empty();
        for (shard, _) in hot_shards {
            if view.moves.is_empty() && selection.is_empty() {
                selection.relieve_gradually(shard, mean_load, &list_destinations(shard));
            }
        }
        let routes = Some(selection.into_routes()).filter(|routes| !routes.is_empty())?;
        self.was_plan_gradual = is_gradual;
        self.was_plan_truncated = view.moves.len() + routes.len() >= parameters.max_concurrent_moves as usize;
        Some(routes)
    }
}

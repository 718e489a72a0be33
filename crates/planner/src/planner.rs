//! Decides when to act: which kind of plan is due, which shards can take load, and which moves are stuck.

#![deny(clippy::disallowed_methods)]

mod common_costs;
mod liveness;
mod load_plans;

use std::collections::BTreeSet;

use mojave_control::{check_sale_plan, project_shard_loads};
use mojave_types::{
    BucketMove, ControlView, DemandView, Network, PlanAction, ShardId, ValidatorId, ValidatorStatus,
};

use self::common_costs::CommonCosts;
use self::liveness::Liveness;
use crate::aborts::AbortDetector;
use crate::backlog::Backlog;
use crate::base_levels::BaseLevels;
use crate::bucket_costs::{BucketCosts, compute_noise};
use crate::config::PlannerConfig;
use crate::sales::SaleSpread;
use crate::saturation::Saturation;
use crate::settled_costs::SettledCosts;
use crate::stalls::StallDetector;
use crate::submission::build_plan;
use crate::trend::LoadTrend;
use crate::view_timer::ViewTimer;

/// The control shard may have been down if the views had nothing new for this many report intervals.
const MIN_OUTAGE_INTERVALS: u64 = 4;
/// At this load, about 16 requests/s, a shard does not go without a report by chance.
const MIN_BUSY_COST_PER_S: u64 = 50;
/// The ledger rejects a plan for a sale that is due only by the planner's clock, so such plans are paced.
const SALE_PLAN_INTERVAL_MS: u64 = 2000;
/// The destination of a stuck or aborted move is ignored this long.
const STUCK_DESTINATION_MS: u64 = 60_000;

#[derive(Clone, Default)]
struct ShardHistory {
    has_reported: bool,
    /// From `Liveness::is_ready`.
    is_ready: bool,
    /// The load in the previous view. A change means that a new report has arrived.
    load: u64,
    /// The time of the `ViewTimer` at which `load` changed.
    changed_at_ms: u64,
    trend: LoadTrend,
    /// The buckets that it owned in the previous view.
    bucket_count: usize,
    ignored_until_ms: u64,
    /// From the time in which it was stopped or reported no load.
    outage: Backlog,
    /// Until then, its remaining buckets get the capacity that its moves have freed, and look hotter than they are.
    draining_until_ms: u64,
    /// Until then, it works off the backlog of the buckets that it was given in an overload.
    absorbing_until_ms: u64,
    /// The destinations of this shard's aborted moves. They expire together, so that retries reach every other shard.
    failed_destinations: BTreeSet<ShardId>,
    failures_expire_at_ms: u64,
}

impl ShardHistory {
    /// A shard that is not ready, or works off an outage, only gives buckets.
    fn can_take_buckets(&self, now_ms: u64) -> bool {
        self.is_ready && !self.outage.is_present(now_ms)
    }
}

/// Ledger time stands still on an idle network. Returns the view that a plan would meet after `idle_ms`.
fn advance_idle_view(view: &ControlView, idle_ms: u64) -> ControlView {
    let (mut view, time_ms) = (view.clone(), view.ledger_time_ms.saturating_add(idle_ms));
    view.loads.iter_mut().for_each(|load| load.cost_per_s = 0);
    view.cooling_down.retain(|(_, until_ms)| time_ms < *until_ms);
    view
}

/// Everything that it remembers can be rebuilt from a few views, so it needs no storage.
pub struct Planner {
    config: PlannerConfig,
    timer: ViewTimer,
    base_levels: BaseLevels,
    smoothed_costs: BucketCosts,
    settled_costs: SettledCosts,
    common_costs: CommonCosts,
    saturation: Saturation,
    liveness: Liveness,
    stalls: StallDetector,
    aborts: AbortDetector,
    shards: Vec<ShardHistory>,
    /// When a view last had something new.
    changed_at_ms: Option<u64>,
    /// From a time without new views, in which the control shard was down or idle.
    control_outage: Backlog,
    overload: Backlog,
    /// Whether the last plan for load reached the limit of concurrent moves.
    was_plan_truncated: bool,
    /// Whether it was a small one, which frees too little capacity to make its source look hot.
    was_plan_gradual: bool,
    next_sale_plan_ms: u64,
}

impl Planner {
    pub fn new(config: PlannerConfig) -> Self {
        Self {
            config,
            timer: ViewTimer::default(),
            base_levels: BaseLevels::default(),
            smoothed_costs: BucketCosts::default(),
            settled_costs: SettledCosts::default(),
            common_costs: CommonCosts::default(),
            saturation: Saturation::default(),
            liveness: Liveness::default(),
            stalls: StallDetector::default(),
            aborts: AbortDetector::default(),
            shards: Vec::new(),
            changed_at_ms: None,
            control_outage: Backlog::default(),
            overload: Backlog::default(),
            was_plan_truncated: false,
            was_plan_gradual: false,
            next_sale_plan_ms: 0,
        }
    }

    /// Returns an action that the control state in `view` accepts, if one is needed. Call it a few times per load
    /// report interval. `now_ms` is from a monotonic clock, and `round_trip_ms` is that to the control shard.
    pub fn propose_action(
        &mut self,
        network: &Network,
        view: &ControlView,
        demand: &DemandView,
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
                (now_ms + STUCK_DESTINATION_MS).saturating_add(network.settings.parameters.move_cooldown_ms);
        }
        let elapsed_ms = self.timer.observe_view(view, now_ms);
        let idle_view =
            self.measure_view_gap(network, now_ms).filter(|_| elapsed_ms.is_none()).map(|idle_ms| {
                self.smoothed_costs = BucketCosts::default();
                advance_idle_view(view, idle_ms)
            });
        let view = idle_view.as_ref().unwrap_or(view);
        let action = match self.stalls.find_stalled_move(&self.config, view, now_ms, round_trip_ms) {
            Some(stalled) => {
                self.ignore_destination(stalled.route.destination, now_ms);
                PlanAction::Abort(stalled.id)
            }
            None => {
                let routes = elapsed_ms
                    .and_then(|elapsed_ms| self.plan_moves(network, view, demand, elapsed_ms, now_ms));
                let routes = routes.or_else(|| self.plan_sales(network, view, demand, now_ms));
                PlanAction::Move(routes.or_else(|| self.plan_shard_changes(network, view, now_ms))?)
            }
        };
        let plan = build_plan(view, action);
        check_sale_plan(network, view, &plan, &demand.upcoming_seat_counts).is_ok().then_some(plan.action)
    }

    /// Leaves `shard`, the destination of a proposed move, out of the next plans.
    fn ignore_destination(&mut self, shard: ShardId, now_ms: u64) {
        self.shards[shard.index()].ignored_until_ms = now_ms + STUCK_DESTINATION_MS;
    }

    /// Notes the result of a status request, which is `None` if that failed. Call it for each validator about once per second.
    pub fn record_status(&mut self, validator: ValidatorId, status: Option<&ValidatorStatus>) {
        let Some(status) = status else { return self.liveness.record_failure(validator) };
        self.liveness.record_answer(validator, status.is_ready);
        self.stalls.record_moved_bytes(validator, status.moved_bytes);
    }

    /// Returns the shards that may give or take load: those that run, and whose load is known. That of a running shard is
    /// unknown if it reports none while most others do, since accounts are spread over all shards.
    fn list_available_shards(&mut self, network: &Network, view: &ControlView, now_ms: u64) -> Vec<ShardId> {
        let mut loads = vec![0; network.shard_count()];
        for (owner, load) in view.ownership.owners.iter().zip(&view.loads) {
            loads[owner.index()] += u64::from(load.cost_per_s);
        }
        let is_filling = |shard| {
            let count_buckets = || view.ownership.owners.iter().filter(|owner| **owner == shard).count();
            network.is_added_shard(shard) && count_buckets() < network.compute_bucket_share() / 2
        };
        let shards =
            Vec::from_iter(network.shards().filter(|shard| network.governance.accepts_buckets(*shard)));
        let busy_count = shards.iter().filter(|shard| loads[shard.index()] >= MIN_BUSY_COST_PER_S).count();
        let is_network_busy = 2 * busy_count > shards.len();
        let is_available = |shard: &ShardId| {
            let history = &mut self.shards[shard.index()];
            let is_silent = is_network_busy && loads[shard.index()] == 0 && !is_filling(*shard);
            let is_down = is_silent || !self.liveness.is_running(*shard, network.committee_size);
            if is_down && history.has_reported {
                history.outage.record_cause(now_ms, now_ms);
            }
            history.has_reported = is_network_busy && (history.has_reported || !is_down);
            history.is_ready = self.liveness.is_ready(*shard, network.committee_size);
            !is_down && history.ignored_until_ms <= now_ms
        };
        shards.into_iter().filter(is_available).collect()
    }

    /// Returns those of `available` that may take buckets from `source`.
    fn list_destinations(&self, source: ShardId, available: &[ShardId], now_ms: u64) -> Vec<ShardId> {
        let is_allowed = |shard: &ShardId| {
            !self.shards[source.index()].failed_destinations.contains(shard)
                && self.shards[shard.index()].can_take_buckets(now_ms)
        };
        available.iter().copied().filter(is_allowed).collect()
    }

    /// Returns the time since a view had something new, if that is long.
    fn measure_view_gap(&self, network: &Network, now_ms: u64) -> Option<u64> {
        let min_gap_ms =
            network.settings.parameters.load_report_interval_ms.saturating_mul(MIN_OUTAGE_INTERVALS);
        Some(now_ms - self.changed_at_ms?).filter(|gap_ms| *gap_ms >= min_gap_ms)
    }

    /// Present load comes first, so this waits until nothing moves.
    fn plan_sales(
        &mut self,
        network: &Network,
        view: &ControlView,
        demand: &DemandView,
        now_ms: u64,
    ) -> Option<Vec<BucketMove>> {
        if demand.upcoming_seat_counts.is_empty() || !view.moves.is_empty() || now_ms < self.next_sale_plan_ms
        {
            return None;
        }
        self.next_sale_plan_ms = now_ms + SALE_PLAN_INTERVAL_MS;
        let available = &self.list_available_shards(network, view, now_ms);
        let loads = self.smoothed_costs.sum_by_owner(&view.ownership.owners, network.shard_count());
        let mean_load = loads.iter().sum::<f64>() / available.len().max(1) as f64;
        let spread = SaleSpread {
            parameters: &network.settings.parameters,
            view,
            seat_counts: &demand.upcoming_seat_counts,
            smoothed_costs: &self.smoothed_costs,
            min_excess_cost: (mean_load * (self.config.trigger_ratio - 1.0))
                .max(self.config.min_hot_cost_per_s as f64),
            max_load: self.compute_hot_load(network, mean_load),
        };
        let relieve_shard = |shard: &ShardId| {
            spread.relieve_shard(*shard, &self.list_destinations(*shard, available, now_ms))
        };
        available.iter().map(relieve_shard).find(|routes| !routes.is_empty())
    }

    /// Present load and sales come first, so this waits until nothing moves.
    fn plan_shard_changes(
        &mut self,
        network: &Network,
        view: &ControlView,
        now_ms: u64,
    ) -> Option<Vec<BucketMove>> {
        let governance = &network.governance;
        if !view.moves.is_empty() || governance.additions.is_empty() && governance.draining_shards.is_empty()
        {
            return None;
        }
        let mut available = self.list_available_shards(network, view, now_ms);
        available.retain(|shard| self.shards[shard.index()].can_take_buckets(now_ms));
        let is_running = |shard: &&ShardId| self.liveness.is_running(**shard, network.committee_size);
        available.extend(governance.draining_shards.iter().filter(is_running));
        let loads = project_shard_loads(network, view, &[]);
        Some(crate::shard_changes::select_shard_moves(network, view, &available, loads))
            .filter(|routes| !routes.is_empty())
    }

    fn compute_hot_load(&self, network: &Network, mean_load: f64) -> f64 {
        (mean_load * self.config.trigger_ratio)
            .max(mean_load + compute_noise(&network.settings.parameters, mean_load))
            .max(self.config.min_hot_cost_per_s as f64)
    }
}

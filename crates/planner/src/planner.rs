//! Decides when to act: which shards are persistently hot, which can take load, and which moves are stuck.

#![deny(clippy::disallowed_methods)]

use mojave_execution::control::{check_plan, project_shard_loads};
use mojave_types::{BUCKET_COUNT, ControlView, MovePhase, Network, Plan, PlanAction, REQUEST_COST, ShardId};

use crate::PlannerConfig;
use crate::selection::Selection;
use crate::trend::{LoadSample, LoadTrend, Urgency};

/// How long a plan stays valid, in ledger time.
const PLAN_LIFETIME_MS: u64 = 10_000;
/// The time constant of the moving average of each bucket's cost.
const SMOOTHING_MS: f64 = 3000.0;
/// A shard is hot only this many standard deviations of Poisson noise above the mean.
const NOISE_DEVIATIONS: f64 = 4.0;
/// A shard that reports again after an outage is ignored this long, while it works off its backlog.
const RECOVERY_MS: u64 = 5000;
/// The destination of a stuck move is ignored this long.
const STUCK_DESTINATION_MS: u64 = 60_000;

#[derive(Clone, Default)]
struct ShardHistory {
    has_reported: bool,
    /// The load in the previous view. A change means that a new report has arrived.
    load: u64,
    /// The ledger time of the view in which `load` changed.
    changed_at_ms: u64,
    trend: LoadTrend,
    ignored_until_ms: u64,
}

/// Returns the plan for `action` that follows the plans in `view`.
pub fn build_plan(view: &ControlView, action: PlanAction) -> Plan {
    let expires_at_ms = view.ledger_time_ms.saturating_add(PLAN_LIFETIME_MS);
    Plan { number: view.next_plan_number, expires_at_ms, action }
}

/// Everything that it remembers can be rebuilt from a few views, so it needs no storage.
pub struct Planner {
    config: PlannerConfig,
    ledger_time_ms: u64,
    /// Indexed by bucket.
    smoothed_costs: Vec<f64>,
    shards: Vec<ShardHistory>,
}

impl Planner {
    pub fn new(config: PlannerConfig) -> Self {
        Self { config, ledger_time_ms: 0, smoothed_costs: vec![0.0; BUCKET_COUNT], shards: Vec::new() }
    }

    /// Returns a plan that the control state in `view` accepts, if one is needed. Call it a few times per
    /// load report interval. A view whose ledger time has not advanced yields none.
    pub fn propose_plan(&mut self, network: &Network, view: &ControlView) -> Option<Plan> {
        let elapsed_ms =
            view.ledger_time_ms.checked_sub(self.ledger_time_ms).filter(|elapsed| *elapsed > 0)?;
        self.ledger_time_ms = view.ledger_time_ms;
        self.shards.resize(network.shard_count(), ShardHistory::default());
        let weight = elapsed_ms as f64 / (elapsed_ms as f64 + SMOOTHING_MS);
        for (smoothed, load) in self.smoothed_costs.iter_mut().zip(&view.loads) {
            *smoothed += weight * (f64::from(load.cost_per_s) - *smoothed);
        }
        let action = self.find_stuck_move(view).or_else(|| self.plan_moves(network, view))?;
        Some(build_plan(view, action)).filter(|plan| check_plan(network, view, plan, false).is_ok())
    }

    /// Returns whether a shard's load has stepped up, so that its next report may need a plan at once.
    pub fn is_step_suspected(&self) -> bool {
        self.shards.iter().any(|history| history.trend.has_step())
    }

    fn find_stuck_move(&mut self, view: &ControlView) -> Option<PlanAction> {
        let sizes = view.moves.iter().map(|status| view.loads[status.route.bucket.index()].size_bytes);
        let copy_ms =
            sizes.fold(0, u64::saturating_add).saturating_mul(1000) / self.config.min_copy_bytes_per_s.max(1);
        let timeout_ms = self.config.stuck_timeout_ms.saturating_add(copy_ms);
        let stuck = view.moves.iter().find(|status| {
            status.phase == MovePhase::Copying
                && view.ledger_time_ms.saturating_sub(status.started_at_ms) > timeout_ms
        })?;
        self.shards[stuck.route.destination.index()].ignored_until_ms =
            view.ledger_time_ms.saturating_add(STUCK_DESTINATION_MS);
        Some(PlanAction::Abort(stuck.id))
    }

    /// Returns the shards that may give or take load. A shard without load is either idle or down. It counts
    /// as down while most others have load, since accounts are spread over all shards.
    fn list_available_shards(&mut self, network: &Network, view: &ControlView) -> Vec<ShardId> {
        let mut has_load = vec![false; network.shard_count()];
        for (owner, load) in view.ownership.owners.iter().zip(&view.loads) {
            has_load[owner.index()] |= load.cost_per_s > 0;
        }
        let is_network_busy = 2 * has_load.iter().filter(|has_load| **has_load).count() > has_load.len();
        let is_available = |shard: &ShardId| {
            let history = &mut self.shards[shard.index()];
            let is_down = is_network_busy && !has_load[shard.index()];
            if is_down && history.has_reported {
                history.ignored_until_ms =
                    history.ignored_until_ms.max(view.ledger_time_ms.saturating_add(RECOVERY_MS));
            }
            history.has_reported = is_network_busy && (history.has_reported || has_load[shard.index()]);
            !is_down && history.ignored_until_ms <= view.ledger_time_ms
        };
        network.shards().filter(is_available).collect()
    }

    /// Returns each shard's smoothed load after the moves in progress.
    fn sum_smoothed_loads(&self, view: &ControlView) -> Vec<f64> {
        let mut owners = view.ownership.owners.clone();
        for status in &view.moves {
            owners[status.route.bucket.index()] = status.route.destination;
        }
        let mut loads = vec![0.0; self.shards.len()];
        for (owner, cost) in owners.iter().zip(&self.smoothed_costs) {
            loads[owner.index()] += cost;
        }
        loads
    }

    fn plan_moves(&mut self, network: &Network, view: &ControlView) -> Option<PlanAction> {
        let mut available = self.list_available_shards(network, view);
        let (loads, smoothed_loads) =
            (project_shard_loads(network, view, &[]), self.sum_smoothed_loads(view));
        let compute_mean = |get_load: &dyn Fn(usize) -> f64| {
            let total: f64 = available.iter().map(|shard| get_load(shard.index())).sum();
            (total / available.len().max(1) as f64).max(1.0)
        };
        let mean_load = compute_mean(&|index| loads[index] as f64);
        let smoothed_mean_load = compute_mean(&|index| smoothed_loads[index]);
        let report_interval_ms = network.genesis.parameters.load_report_interval_ms.max(1);
        let variance = f64::from(REQUEST_COST) * mean_load * 1000.0 / report_interval_ms as f64;
        let noise = NOISE_DEVIATIONS * variance.sqrt();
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
            let previous_ms = std::mem::replace(&mut history.changed_at_ms, view.ledger_time_ms);
            let interval_ms = (view.ledger_time_ms - previous_ms).min(report_interval_ms.saturating_mul(2));
            let sample = LoadSample {
                ratio: loads[shard.index()] as f64 / mean_load,
                smoothed_ratio: smoothed_loads[shard.index()] / smoothed_mean_load,
                hot_ratio: hot_load / mean_load,
            };
            hot_shards.extend(history.trend.add_report(sample, interval_ms).map(|urgency| (shard, urgency)));
        }
        hot_shards.sort_by_key(|(shard, _)| std::cmp::Reverse(loads[shard.index()]));
        available
            .sort_by(|left, right| smoothed_loads[left.index()].total_cmp(&smoothed_loads[right.index()]));

        let mut selection = Selection::new(network, view, loads, &self.smoothed_costs);
        for (shard, _) in hot_shards.iter().filter(|(_, urgency)| *urgency == Urgency::Immediate) {
            selection.relieve(*shard, (mean_load * self.config.target_ratio) as u64, &available);
        }
        for (shard, _) in hot_shards {
            if view.moves.is_empty() && selection.is_empty() {
                selection.relieve_gradually(shard, &available);
            }
        }
        (!selection.is_empty()).then(|| PlanAction::Move(selection.into_routes()))
    }
}

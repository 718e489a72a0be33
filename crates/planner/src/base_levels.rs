//! Removes the differences between shards that a stall, a backlog or a limit of capacity causes.
//!
//! Accounts are hashed to buckets, so an ordinary bucket has the same demand on every shard. The mean cost of a shard's
//! ordinary buckets is its base level. A level below the median is work that the shard owes, and a level above it is demand
//! only once that work is done. While requests are refused, the same applies to the part that is certainly executed, which no
//! resend raises. Equal levels leave what a move can change: hot buckets, and the number of buckets.

use mojave_types::{BucketId, ControlView, DemandView, Parameters, ShardId};

use crate::bucket_costs::{BucketCosts, compute_noise, compute_smoothed_noise, compute_variance_per_cost};
use crate::refusals::list_refusals;

/// An ordinary bucket has at most this multiple of the base level in one report, plus noise.
const MAX_ORDINARY_RATIO: f64 = 2.0;
/// The same for its moving average, relative to the lower quartile of its shard.
const MAX_SMOOTHED_ORDINARY_RATIO: f64 = 1.15;
/// A hot bucket that has risen by this factor more than its shard's level is not scaled down.
const MIN_STEP_RATIO: f64 = 3.0;
/// With a backlog, a smaller rise may be resends, and counts up to this multiple of the bucket's average until it has lasted.
const MAX_BACKLOGGED_RISE: f64 = 1.25;
const ITERATION_COUNT: usize = 3;
/// A level from fewer requests than this says little, so each is averaged with this many at the median level.
const PRIOR_REQUEST_COUNT: f64 = 20.0;
/// Resends raise the level of a slow shard to less than this multiple of the median level.
const MAX_RESEND_RATIO: f64 = 3.0;
/// In an overload, a faster shard executes less than this multiple of the peak of the median level.
const MAX_FASTER_RATIO: f64 = 1.5;
/// A higher level counts after this long, since the shard may be the first to report a rise of all traffic.
const MIN_EXECUTED_EXCESS_MS: u64 = 3000;
/// The share of an ordinary bucket's cost that comes from other shards.
const REMOTE_COST_SHARE: f64 = 0.25;
/// For this long after the first view, any shard may work off a backlog from before it.
const UNKNOWN_BACKLOG_MS: u64 = 5000;
/// An estimated backlog also shrinks by this share of the elapsed time, since clients give up and noise adds up.
const BACKLOG_DECAY: f64 = 0.02;
/// The time constant with which the peak of the median level is forgotten.
const PEAK_DECAY_MS: f64 = 120_000.0;
const MAX_BACKLOG_MS: f64 = 60_000.0;

/// Returns the highest cost in one report of an ordinary bucket at `level`, with the noise of at most `max_level`.
fn compute_ordinary_limit(parameters: &Parameters, level: f64, max_level: f64) -> f64 {
    let request_cost = compute_variance_per_cost(parameters);
    let noisy_level = level.min(max_level).max(request_cost);
    level.max(request_cost) * (MAX_ORDINARY_RATIO + compute_noise(parameters, noisy_level) / noisy_level)
}

/// Returns the mean of the ordinary ones among the ascending `costs`, of which a quarter must be ordinary.
fn estimate_level(parameters: &Parameters, costs: &[f64], max_level: f64) -> f64 {
    let mut level = costs.get(costs.len() / 4).copied().unwrap_or(0.0);
    for _ in 0..ITERATION_COUNT {
        let limit = compute_ordinary_limit(parameters, level, max_level);
        let ordinary = &costs[..costs.partition_point(|cost| *cost <= limit)];
        level = (ordinary.iter().sum::<f64>() + compute_variance_per_cost(parameters))
            / ordinary.len().max(1) as f64;
    }
    level
}

/// Returns the ascending costs of each shard's buckets, without those that `averages` show to be hot.
fn list_ordinary_costs(parameters: &Parameters, view: &ControlView, averages: &BucketCosts) -> Vec<Vec<f64>> {
    let mut shards = vec![Vec::new(); view.supported_versions.len()];
    for ((bucket, owner), load) in (0..).map(BucketId).zip(&view.ownership.owners).zip(&view.loads) {
        shards[owner.index()].push((averages.get_cost(bucket), f64::from(load.cost_per_s)));
    }
    let list_costs = |mut buckets: Vec<(f64, f64)>| {
        buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
        let quartile = buckets.get(buckets.len() / 4).map_or(0.0, |(average, _)| *average);
        let noise = compute_smoothed_noise(parameters, quartile.max(compute_variance_per_cost(parameters)));
        buckets.retain(|(average, _)| *average <= quartile * MAX_SMOOTHED_ORDINARY_RATIO + noise);
        let mut costs = Vec::from_iter(buckets.into_iter().map(|(_, cost)| cost));
        costs.sort_by(f64::total_cmp);
        costs
    };
    shards.into_iter().map(list_costs).collect()
}

/// Compares one shard's level with the median level over time.
#[derive(Clone, Copy, Default)]
struct OwedWork {
    /// In milliseconds at the median level.
    backlog_ms: f64,
    /// The part of the level above the median that no backlog explains, as a multiple of the median.
    excess_ratio: f64,
}

impl OwedWork {
    fn add_report(&mut self, ratio: f64, elapsed_ms: f64) {
        let backlog_ms = (self.backlog_ms - BACKLOG_DECAY * elapsed_ms).max(0.0) + (1.0 - ratio) * elapsed_ms;
        self.excess_ratio = (-backlog_ms).max(0.0) / elapsed_ms;
        self.backlog_ms = backlog_ms.clamp(0.0, MAX_BACKLOG_MS);
    }

    /// Returns `ratio` without the part that pays off the backlog, and at least 1.
    fn limit_ratio(&self, ratio: f64) -> f64 {
        ratio.clamp(1.0, 1.0 + self.excess_ratio)
    }
}

#[derive(Clone, Copy, Default)]
struct ShardLevel {
    /// The sum of its ordinary costs. A change means that a new report has arrived.
    total_cost: u64,
    reported_at_ms: u64,
    reported: OwedWork,
    /// By the level without refusals.
    executed: OwedWork,
    /// Since when that level is above `MAX_FASTER_RATIO`.
    exceeded_at_ms: Option<u64>,
}

/// Why the load of shards may differ from their demand.
pub struct BacklogCauses {
    pub is_overloaded: bool,
    /// The shards that work off an outage.
    pub recovering_shards: Vec<ShardId>,
}

impl BacklogCauses {
    fn has_backlog(&self, shard: ShardId) -> bool {
        self.is_overloaded || self.recovering_shards.contains(&shard)
    }
}

/// The result of [`BaseLevels::equalize_levels`].
pub struct OrdinaryCosts {
    /// The median base level.
    pub level: f64,
    /// Indexed by shard: the highest cost of an ordinary bucket.
    pub limits: Vec<f64>,
}

#[derive(Default)]
pub struct BaseLevels {
    shards: Vec<ShardLevel>,
    started_at_ms: Option<u64>,
    /// The highest recent median level, and the time at which it was last updated.
    peak_level: f64,
    peak_updated_at_ms: u64,
}

impl BaseLevels {
    /// Scales the costs of the `available` shards to their median base level, except for an excess that is demand. With
    /// one of `causes`, it is demand only if it is too high for resends, or in an overload if the shard executes it.
    /// `settled` are the `averages` from before a step.
    pub fn equalize_levels(
        &mut self,
        parameters: &Parameters,
        view: &mut ControlView,
        demand: &DemandView,
        (averages, settled): (&BucketCosts, &BucketCosts),
        (available, causes): (&[ShardId], &BacklogCauses),
        time_ms: u64,
    ) -> OrdinaryCosts {
        let costs = list_ordinary_costs(parameters, view, averages);
        self.shards.resize(costs.len(), ShardLevel { reported_at_ms: time_ms, ..ShardLevel::default() });
        let is_new = time_ms < *self.started_at_ms.get_or_insert(time_ms) + UNKNOWN_BACKLOG_MS;
        // Every shard must cut off the same part of the distribution, or busy wallets would count as ordinary on only some.
        let get_level =
            |shard: &ShardId, max_level| estimate_level(parameters, &costs[shard.index()], max_level);
        let min_level =
            available.iter().map(|shard| get_level(shard, f64::INFINITY)).fold(f64::INFINITY, f64::min);
        let levels = Vec::from_iter(available.iter().map(|shard| get_level(shard, min_level)));
        let mut sorted_levels = levels.clone();
        sorted_levels.sort_by(f64::total_cmp);
        let median_level = sorted_levels.get(levels.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
        let elapsed_ms = time_ms - std::mem::replace(&mut self.peak_updated_at_ms, time_ms);
        self.peak_level =
            median_level.max(self.peak_level * PEAK_DECAY_MS / (PEAK_DECAY_MS + elapsed_ms as f64));

        let (mut factors, mut limits) = (vec![1.0; costs.len()], vec![f64::INFINITY; costs.len()]);
        let (mut reported_limits, refusals) = (limits.clone(), list_refusals(view, demand));
        for (shard, level) in available.iter().zip(levels) {
            let (history, costs) = (&mut self.shards[shard.index()], &costs[shard.index()]);
            let prior =
                PRIOR_REQUEST_COUNT * compute_variance_per_cost(parameters) / costs.len().max(1) as f64;
            let ratio = (level + prior) / (median_level + prior);
            let refusals = &refusals[shard.index()];
            let executed_level = refusals.estimate_executed_level(level);
            let executed_ratio = (executed_level + prior) / (median_level + prior);
            let total_cost = costs.iter().sum::<f64>() as u64;
            if std::mem::replace(&mut history.total_cost, total_cost) != total_cost {
                // A report covers the time since the previous one.
                let elapsed_ms = (time_ms - std::mem::replace(&mut history.reported_at_ms, time_ms)).max(1);
                history.reported.add_report(ratio, elapsed_ms as f64);
                history.executed.add_report(executed_ratio, elapsed_ms as f64);
            }
            // The median level is too low while most shards are saturated, or have finished their backlogs.
            let (peak_level, remote_level) = (self.peak_level + prior, refusals.remote_level);
            let is_filled = remote_level > 0.0
                && level.max(remote_level / REMOTE_COST_SHARE) >= MAX_RESEND_RATIO * peak_level;
            history.exceeded_at_ms = (executed_level >= MAX_FASTER_RATIO * peak_level)
                .then(|| history.exceeded_at_ms.unwrap_or(time_ms));
            let has_lasted =
                history.exceeded_at_ms.is_some_and(|start_ms| time_ms >= start_ms + MIN_EXECUTED_EXCESS_MS);
            let is_recovering = is_new || causes.recovering_shards.contains(shard);
            let demand_ratio = if is_filled || !(is_recovering || causes.is_overloaded) {
                history.reported.limit_ratio(ratio)
            } else if !is_recovering && has_lasted {
                history.executed.limit_ratio(executed_ratio)
            } else {
                1.0
            };
            factors[shard.index()] = demand_ratio / ratio;
            reported_limits[shard.index()] = compute_ordinary_limit(parameters, level, f64::INFINITY);
            limits[shard.index()] =
                compute_ordinary_limit(parameters, level * demand_ratio / ratio, f64::INFINITY);
        }
        for ((bucket, owner), load) in (0..).map(BucketId).zip(&view.ownership.owners).zip(&mut view.loads) {
            let (cost, factor) = (f64::from(load.cost_per_s), factors[owner.index()]);
            // The shard may only be the first to report a rise of all traffic, which must not hide a step.
            let is_step = cost > reported_limits[owner.index()]
                && cost * factor > MIN_STEP_RATIO * settled.get_cost(bucket);
            let factor = if is_step { factor.max(1.0) } else { factor };
            // A low level is no evidence that hot buckets have more demand than they show.
            let mut max_cost = cost;
            if !is_step && available.contains(owner) && causes.has_backlog(*owner) {
                max_cost = cost.min(MAX_BACKLOGGED_RISE * averages.get_cost(bucket));
            }
            let max_cost = max_cost.max(limits[owner.index()]);
            load.cost_per_s = (cost * factor).min(max_cost).round() as u32;
        }
        OrdinaryCosts { level: median_level, limits }
    }
}

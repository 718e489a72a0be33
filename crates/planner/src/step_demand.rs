//! Estimates the demand of a step from its first reports, which show its hot buckets but only a part of its size.
//!
//! The ordinary buckets all count alike and stay, so a plan divides the hot ones about evenly, whatever the step's size.

use mojave_types::{BucketId, ControlView, Parameters, ShardId};

use crate::base_levels::OrdinaryCosts;
use crate::bucket_costs::{BucketCosts, MAX_NOISE_DISPERSION, compute_variance_per_cost};
use crate::buckets::project_owners;

/// The first reports cover a part of their interval, and a saturated shard executes a part of its demand. A plan for too large
/// a step moves a few buckets more, while one for too small a step leaves the source overloaded.
const SIZE_MARGIN: u32 = 4;

/// Moves `costs` towards their mean, as far as noise explains their differences. Otherwise a plan would leave the buckets
/// that are low by chance, and too many of them.
fn shrink_costs(parameters: &Parameters, costs: &mut [&mut u32]) {
    let count = costs.len() as f64;
    let mean = costs.iter().map(|cost| f64::from(**cost)).sum::<f64>() / count;
    let variance = costs.iter().map(|cost| (f64::from(**cost) - mean).powi(2)).sum::<f64>() / count;
    let noise_variance = MAX_NOISE_DISPERSION * compute_variance_per_cost(parameters) * mean;
    let weight = 1.0 - noise_variance / variance.max(noise_variance);
    costs.iter_mut().for_each(|cost| **cost = (mean + weight * (f64::from(**cost) - mean)).round() as u32);
}

/// Returns the cost above which a bucket of `source` is more likely hot than ordinary. At few requests per bucket, many hot
/// ones are below the limit that rules out chance.
fn compute_hot_limit(
    parameters: &Parameters,
    view: &ControlView,
    source: ShardId,
    ordinary: &OrdinaryCosts,
) -> f64 {
    let loads = view.loads.iter().zip(&view.ownership.owners).filter(|(_, owner)| **owner == source);
    let limit = ordinary.limits[source.index()];
    let mut costs =
        Vec::from_iter(loads.map(|(load, _)| f64::from(load.cost_per_s)).filter(|cost| *cost > limit));
    costs.sort_by(f64::total_cmp);
    let min_limit = 2.0 * (ordinary.level + compute_variance_per_cost(parameters));
    costs.get(costs.len() / 2).map_or(limit, |median| (median / 3.0).max(min_limit).min(limit))
}

pub struct StepDemand {
    /// Its loads are the estimated demand.
    pub view: ControlView,
    /// The moving averages, which lag the step, raised to the newest costs of the sources' hot buckets.
    pub averages: BucketCosts,
    /// The cost per second of the hot buckets.
    hot_cost: f64,
}

impl StepDemand {
    /// Returns `None` unless hot buckets explain most of the load that each of `sources` has above `mean_load`.
    pub fn estimate_demand(
        parameters: &Parameters,
        view: &ControlView,
        averages: &BucketCosts,
        ordinary: &OrdinaryCosts,
        sources: &[ShardId],
        mean_load: f64,
    ) -> Option<Self> {
        // If a sale is on all buckets of a source, they are hot only by the limit of other shards.
        let min_limit = ordinary.limits.iter().copied().fold(f64::INFINITY, f64::min);
        let mut common = OrdinaryCosts { level: ordinary.level, limits: ordinary.limits.clone() };
        sources.iter().for_each(|source| common.limits[source.index()] = min_limit);
        [ordinary, &common]
            .into_iter()
            .find_map(|ordinary| Self::build_demand(parameters, view, averages, ordinary, sources, mean_load))
    }

    fn build_demand(
        parameters: &Parameters,
        view: &ControlView,
        averages: &BucketCosts,
        ordinary: &OrdinaryCosts,
        sources: &[ShardId],
        mean_load: f64,
    ) -> Option<Self> {
        sources.first()?;
        let (mut demand, mut is_hot, mut step_averages) = (view.clone(), Vec::new(), averages.clone());
        let mut limits = ordinary.limits.clone();
        for source in sources {
            limits[source.index()] = compute_hot_limit(parameters, view, *source, ordinary);
        }
        for ((bucket, owner), load) in (0..).map(BucketId).zip(&view.ownership.owners).zip(&mut demand.loads)
        {
            let (newest, average) = (f64::from(load.cost_per_s), averages.get_cost(bucket));
            let cost = if sources.contains(owner) { newest } else { average };
            is_hot.push(cost.max(average) > limits[owner.index()]);
            if is_hot[bucket.index()] {
                step_averages.raise_cost(bucket, cost);
            }
            load.cost_per_s = if is_hot[bucket.index()] { cost } else { ordinary.level }.round() as u32;
        }
        let owners = project_owners(view);
        for source in sources {
            let sum_costs = |view: &ControlView| {
                let loads = view.loads.iter().zip(&owners).filter(|(_, owner)| *owner == source);
                loads.map(|(load, _)| f64::from(load.cost_per_s)).sum::<f64>()
            };
            if 2.0 * sum_costs(&demand) < sum_costs(view) + mean_load {
                return None;
            }
            let loads = demand.loads.iter_mut().zip(&view.ownership.owners).zip(&is_hot);
            let hot_loads = loads.filter(|((_, owner), is_hot)| *owner == source && **is_hot);
            shrink_costs(
                parameters,
                &mut Vec::from_iter(hot_loads.map(|((load, _), _)| &mut load.cost_per_s)),
            );
        }
        let mut hot_cost = 0.0;
        for ((bucket, load), is_hot) in (0..).map(BucketId).zip(&mut demand.loads).zip(is_hot) {
            if is_hot {
                load.cost_per_s = load.cost_per_s.saturating_mul(SIZE_MARGIN);
                hot_cost += f64::from(load.cost_per_s);
            } else {
                demand.pinned.push(bucket);
            }
        }
        Some(Self { view: demand, averages: step_averages, hot_cost })
    }

    /// Raises the cost of the fee account's `bucket` to that of the hot buckets, divided by `divisor`. The first reports lack
    /// those fees, which follow the confirmations.
    pub fn add_fees(&mut self, bucket: BucketId, divisor: u32) {
        let cost = &mut self.view.loads[bucket.index()].cost_per_s;
        *cost = (*cost).max((self.hot_cost / f64::from(divisor)) as u32);
    }

    /// Returns the mean of the `loads` of `shards`, with a tolerance of `target_ratio` on the hot buckets' share alone.
    pub fn compute_target_load(&self, loads: &[u64], shards: &[ShardId], target_ratio: f64) -> u64 {
        let total_load = shards.iter().map(|shard| loads[shard.index()] as f64).sum::<f64>();
        ((total_load + self.hot_cost.min(total_load) * (target_ratio - 1.0)) / shards.len().max(1) as f64)
            as u64
    }
}

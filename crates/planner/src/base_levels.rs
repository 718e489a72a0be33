//! Removes the differences between shards that a backlog or a limit of capacity causes.
//!
//! Accounts are hashed to buckets, so an ordinary bucket has the same demand on every shard. A shard that catches up, or
//! that has more capacity than the others under overload, executes more on all of its buckets alike. Dividing by the cost
//! of its ordinary buckets, its base level, leaves what a move can change: hot buckets, and the number of buckets.

use mojave_types::{ControlView, DemandView, Parameters, ShardId};

use crate::bucket_costs::{compute_noise, compute_variance_per_cost};

/// An ordinary bucket has at most this multiple of the base level, plus noise.
const MAX_ORDINARY_RATIO: f64 = 2.0;
const ITERATION_COUNT: usize = 3;

/// Returns the mean of the ordinary ones among the ascending `costs`, of which a quarter must be ordinary. The allowance
/// for noise is that of a base level of `max_level`, if the shard's own is higher.
fn estimate_level(parameters: &Parameters, costs: &[f64], max_level: f64) -> f64 {
    let request_cost = compute_variance_per_cost(parameters);
    let mut level = costs.get(costs.len() / 4).copied().unwrap_or(0.0);
    for _ in 0..ITERATION_COUNT {
        let noisy_level = level.min(max_level).max(request_cost);
        let max_ratio = MAX_ORDINARY_RATIO + compute_noise(parameters, noisy_level) / noisy_level;
        let ordinary = &costs[..costs.partition_point(|cost| *cost <= level.max(request_cost) * max_ratio)];
        level = (ordinary.iter().sum::<f64>() + request_cost) / ordinary.len().max(1) as f64;
    }
    level
}

/// Returns the shards for which other shards refuse requests to most buckets, unless most shards are like that. Their
/// hot accounts fill the shard, so they have no ordinary buckets.
fn list_filled_shards(view: &ControlView, demand: &DemandView, costs: &[Vec<f64>]) -> Vec<ShardId> {
    let mut counts = vec![0; costs.len()];
    demand
        .remote_refused_costs
        .iter()
        .for_each(|(bucket, _)| counts[view.ownership.get_owner(*bucket).index()] += 1);
    let is_filled = |shard: &ShardId| 2 * counts[shard.index()] > costs[shard.index()].len();
    let shards: Vec<_> = (0..costs.len() as u16).map(ShardId).filter(is_filled).collect();
    if 2 * shards.len() > costs.len() { Vec::new() } else { shards }
}

/// Scales the costs of the `backlogged` shards to the median base level of the other `available` ones, or of all if there
/// is no other.
pub fn equalize_levels(
    parameters: &Parameters,
    view: &mut ControlView,
    demand: &DemandView,
    available: &[ShardId],
    mut backlogged: Vec<ShardId>,
) {
    if backlogged.is_empty() {
        return;
    }
    let mut costs = vec![Vec::new(); view.supported_versions.len()];
    for (owner, load) in view.ownership.owners.iter().zip(&view.loads) {
        costs[owner.index()].push(f64::from(load.cost_per_s));
    }
    costs.iter_mut().for_each(|costs| costs.sort_by(f64::total_cmp));
    let filled_shards = list_filled_shards(view, demand, &costs);
    backlogged.retain(|shard| !filled_shards.contains(shard));
    // Every shard must cut off the same part of the distribution, or busy wallets would count as ordinary on only some.
    let get_level = |shard: &ShardId, max_level| estimate_level(parameters, &costs[shard.index()], max_level);
    let min_level =
        available.iter().map(|shard| get_level(shard, f64::INFINITY)).fold(f64::INFINITY, f64::min);
    let is_reference = |shard: &ShardId| !backlogged.contains(shard) && !filled_shards.contains(shard);
    let references: Vec<_> = available.iter().copied().filter(is_reference).collect();
    let references = if references.is_empty() { &backlogged } else { &references };
    let mut levels: Vec<_> = references.iter().map(|shard| get_level(shard, min_level)).collect();
    levels.sort_by(f64::total_cmp);
    let mut factors = vec![1.0; costs.len()];
    for shard in &backlogged {
        factors[shard.index()] = levels[levels.len() / 2] / get_level(shard, min_level);
    }
    for (owner, load) in view.ownership.owners.iter().zip(&mut view.loads) {
        load.cost_per_s = (f64::from(load.cost_per_s) * factors[owner.index()]).round() as u32;
    }
}

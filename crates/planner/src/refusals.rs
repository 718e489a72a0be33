//! Attributes the refused requests to shards, to separate what a shard executes from what clients may only resend.

use mojave_types::{ControlView, DemandView};

/// Refusals are for hot accounts if they exceed this multiple of those for the median bucket,
const MAX_ORDINARY_RATIO: f64 = 2.0;
/// by this share of the shard's ordinary load.
const MIN_HOT_SHARE: f64 = 0.02;

/// The refusals for one shard. Each is a cost per second and bucket.
pub struct Refusals {
    /// The median over its buckets of what other shards refuse.
    pub remote_level: f64,
    /// The most that all shards, itself included, may refuse for an ordinary bucket.
    max_ordinary_level: f64,
    /// The part of the remote refusals that is for hot accounts.
    hot_level: f64,
}

impl Refusals {
    /// Returns a lower bound of the ordinary demand that the shard executes, given its reported `level`.
    pub fn estimate_executed_level(&self, level: f64) -> f64 {
        // The customers of a refused account pass more often on its own shard, which raises the level by any amount.
        if self.hot_level > MIN_HOT_SHARE * level { 0.0 } else { (level - self.max_ordinary_level).max(0.0) }
    }
}

/// The result is indexed by shard.
pub fn list_refusals(view: &ControlView, demand: &DemandView) -> Vec<Refusals> {
    let mut bucket_costs = vec![0.0; view.loads.len()];
    demand
        .remote_refused_costs
        .iter()
        .for_each(|(bucket, cost)| bucket_costs[bucket.index()] = f64::from(*cost));
    let mut shards = vec![Vec::new(); view.supported_versions.len()];
    view.ownership
        .owners
        .iter()
        .zip(&bucket_costs)
        .for_each(|(owner, cost)| shards[owner.index()].push(*cost));
    // Senders are hashed, so a bucket's own shard refuses as much for it as any other. Any shard may have refused the rest.
    let total_ratio = shards.len() as f64 / shards.len().saturating_sub(1).max(1) as f64;
    let unattributed_cost =
        (demand.refused_cost_per_s as f64 - total_ratio * bucket_costs.iter().sum::<f64>()).max(0.0);
    let summarize_costs = |mut costs: Vec<f64>| {
        costs.sort_by(|left, right| right.total_cmp(left));
        let (remote_level, count) =
            (costs.get(costs.len() / 2).copied().unwrap_or(0.0), costs.len().max(1) as f64);
        let hot_costs = costs.iter().map(|cost| (cost - MAX_ORDINARY_RATIO * remote_level).max(0.0));
        Refusals {
            remote_level,
            max_ordinary_level: total_ratio * remote_level + unattributed_cost / count,
            hot_level: hot_costs.sum::<f64>() / count,
        }
    };
    shards.into_iter().map(summarize_costs).collect()
}

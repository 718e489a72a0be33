//! Finds the shards for which other shards keep refusing requests. They have no room, however low their load is.

use mojave_types::{ControlView, DemandView, ShardId};

/// A shard is refusing if the cost that is refused for it is this share of the mean load,
const MIN_REFUSED_SHARE: f64 = 0.02;
/// and this multiple of the median shard's, since it also refuses requests for all others.
const MIN_REFUSED_RATIO: f64 = 2.0;
/// It is saturated if it has been refusing for this share of the time. One stall must not keep a sale's buckets away.
const MIN_SATURATED_SHARE: f64 = 0.6;
/// The time constant of that share.
const SMOOTHING_MS: f64 = 6000.0;

#[derive(Default)]
pub struct Saturation {
    /// Indexed by shard: the share of the time in which it was refusing.
    time_shares: Vec<f64>,
}

impl Saturation {
    pub fn add_view(&mut self, view: &ControlView, demand: &DemandView, mean_load: f64, elapsed_ms: u64) {
        let mut costs = vec![0.0; view.supported_versions.len()];
        for (bucket, cost) in &demand.remote_refused_costs {
            costs[view.ownership.get_owner(*bucket).index()] += f64::from(*cost);
        }
        let median_cost = *costs.clone().select_nth_unstable_by(costs.len() / 2, f64::total_cmp).1;
        let max_cost = (MIN_REFUSED_SHARE * mean_load).max(MIN_REFUSED_RATIO * median_cost);
        let weight = elapsed_ms as f64 / (elapsed_ms as f64 + SMOOTHING_MS);
        self.time_shares.resize(costs.len(), 0.0);
        for (share, cost) in self.time_shares.iter_mut().zip(costs) {
            *share += weight * (f64::from(cost > max_cost) - *share);
        }
    }

    pub fn is_saturated(&self, shard: ShardId) -> bool {
        self.time_shares[shard.index()] > MIN_SATURATED_SHARE
    }
}

//! Spreads the buckets of sales that open soon, by their seats.

use mojave_control::estimate_sale_cost;
use mojave_types::{BucketId, BucketMove, ControlView, Parameters, ShardId};

use crate::bucket_costs::BucketCosts;
use crate::buckets::{is_within_limits, list_movable_buckets, project_owners};

/// Costs are per second.
pub struct SaleSpread<'a> {
    pub parameters: &'a Parameters,
    pub view: &'a ControlView,
    pub seat_counts: &'a [(BucketId, u32)],
    pub smoothed_costs: &'a BucketCosts,
    /// A shard keeps its seats unless those above the mean are expected to cost this much.
    pub min_excess_cost: f64,
    /// No destination's present load may rise above this.
    pub max_load: f64,
}

impl SaleSpread<'_> {
    /// Returns moves that even out the seats of `source` and `destinations`, with the most seats per byte first.
    pub fn relieve_shard(&self, source: ShardId, destinations: &[ShardId]) -> Vec<BucketMove> {
        let Self { view, smoothed_costs, .. } = *self;
        let (owners, shard_count) = (project_owners(view), view.supported_versions.len());
        let mut totals = vec![0; shard_count];
        self.seat_counts
            .iter()
            .for_each(|(bucket, count)| totals[owners[bucket.index()].index()] += u64::from(*count));
        let mean_count = totals.iter().sum::<u64>() / shard_count as u64;
        let excess_count = totals[source.index()].saturating_sub(mean_count);
        if (estimate_sale_cost(excess_count) as f64) < self.min_excess_cost {
            return Vec::new();
        }
        let movable = list_movable_buckets(view, source);
        let mut sales: Vec<_> =
            self.seat_counts.iter().filter(|(bucket, _)| movable.binary_search(bucket).is_ok()).collect();
        sales.sort_by_key(|(bucket, count)| view.loads[bucket.index()].size_bytes / u64::from(*count).max(1));
        let (mut loads, mut routes) = (smoothed_costs.sum_by_owner(&owners, shard_count), Vec::new());
        for &(bucket, count) in sales {
            let (count, cost) = (u64::from(count), smoothed_costs.get_cost(bucket));
            let candidates = destinations.iter().filter(|shard| loads[shard.index()] + cost <= self.max_load);
            if let Some(&destination) = candidates.min_by_key(|shard| totals[shard.index()])
                && totals[destination.index()] + count + count / 2 < totals[source.index()]
                && is_within_limits(self.parameters, view, &routes, bucket)
            {
                totals[source.index()] -= count;
                totals[destination.index()] += count;
                loads[destination.index()] += cost;
                routes.push(BucketMove { bucket, source, destination });
            }
        }
        routes
    }
}

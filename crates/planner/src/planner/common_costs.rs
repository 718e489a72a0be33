//! Separates the hot buckets of a sale from those that are common in the network, as the buckets of thousands of bots are.
//!
//! Accounts are hashed, so every shard has its share of the common buckets. They leave a shard only to remove a surplus of
//! them, and never to even out the larger buckets of a sale, which would take dozens of moves for each of those.

use mojave_types::{BucketId, ControlView, ShardId};

use crate::base_levels::OrdinaryCosts;
use crate::bucket_costs::BucketCosts;
use crate::buckets::{list_movable_buckets, project_owners};

/// Hot buckets are common once the network has more than this many. Two sales on 128 accounts each have fewer.
const MIN_COMMON_COUNT: usize = 320;
/// A common bucket costs at most this multiple of the median of the `MIN_COMMON_COUNT` hottest ones.
const MAX_COMMON_RATIO: f64 = 3.0;
/// A shard has a surplus if its common buckets cost more than this multiple of the other shards' median.
const MIN_SURPLUS_RATIO: f64 = 1.15;
/// A surplus counts after this long, since the shard may be the first to report a rise on all shards.
const MIN_SURPLUS_MS: u64 = 2000;

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// Returns the highest cost of a common bucket, or `None` if few buckets are hot. `costs` is indexed by bucket.
fn find_common_limit(view: &ControlView, costs: &[f64], ordinary: &OrdinaryCosts) -> Option<f64> {
    let buckets = costs.iter().zip(&view.ownership.owners);
    let hot_buckets = buckets.filter(|(cost, owner)| **cost > ordinary.limits[owner.index()]);
    let mut hot_costs = Vec::from_iter(hot_buckets.map(|(cost, _)| *cost));
    hot_costs.sort_by(|left, right| right.total_cmp(left));
    (hot_costs.len() > MIN_COMMON_COUNT).then(|| MAX_COMMON_RATIO * hot_costs[MIN_COMMON_COUNT / 2])
}

#[derive(Default)]
pub struct CommonCosts {
    /// Indexed by shard: since when it has a surplus of common buckets.
    surplus_started_at_ms: Vec<Option<u64>>,
}

impl CommonCosts {
    /// Pins the common buckets of the `available` shards in `view`, except for each shard's surplus. Returns `ordinary`,
    /// raised to include them.
    pub fn pin_common_buckets(
        &mut self,
        view: &mut ControlView,
        averages: &BucketCosts,
        ordinary: OrdinaryCosts,
        available: &[ShardId],
        time_ms: u64,
    ) -> OrdinaryCosts {
        let costs = Vec::from_iter(view.loads.iter().map(|load| f64::from(load.cost_per_s)));
        let Some(limit) = find_common_limit(view, &costs, &ordinary) else {
            self.surplus_started_at_ms.clear();
            return ordinary;
        };
        let is_common = |bucket: &BucketId| costs[bucket.index()].max(averages.get_cost(*bucket)) <= limit;
        let shard_count = ordinary.limits.len();
        let (mut loads, mut counts) = (vec![0.0; shard_count], vec![0.0_f64; shard_count]);
        for (bucket, owner) in (0..).map(BucketId).zip(project_owners(view)) {
            if is_common(&bucket) {
                loads[owner.index()] += costs[bucket.index()];
                counts[owner.index()] += 1.0;
            }
        }
        self.surplus_started_at_ms.resize(shard_count, None);
        for shard in available {
            let others = available.iter().filter(|other| *other != shard);
            let other_load = compute_median(others.map(|other| loads[other.index()]).collect());
            let started_at_ms = &mut self.surplus_started_at_ms[shard.index()];
            *started_at_ms = (loads[shard.index()] > MIN_SURPLUS_RATIO * other_load)
                .then(|| started_at_ms.unwrap_or(time_ms));
            let has_lasted = started_at_ms.is_some_and(|start_ms| time_ms >= start_ms + MIN_SURPLUS_MS);
            // The shard keeps its own share of the surplus.
            let moved_share = if has_lasted { 1.0 - 1.0 / available.len() as f64 } else { 0.0 };
            let mut movable_cost = (loads[shard.index()] - other_load) * moved_share;
            let mut buckets = list_movable_buckets(view, *shard);
            buckets.retain(is_common);
            buckets.sort_by(|left, right| averages.get_cost(*right).total_cmp(&averages.get_cost(*left)));
            for bucket in buckets {
                if movable_cost <= 0.0 {
                    view.pinned.push(bucket);
                }
                movable_cost -= costs[bucket.index()];
            }
        }
        let levels = available.iter().map(|shard| loads[shard.index()] / counts[shard.index()].max(1.0));
        OrdinaryCosts {
            level: compute_median(levels.collect()),
            limits: ordinary.limits.iter().map(|ordinary_limit| ordinary_limit.max(limit)).collect(),
        }
    }
}

//! An operator's plan for load that has not arrived yet.

use std::collections::BTreeSet;

use mojave_execution::control::project_shard_loads;
use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, Network};

use crate::selection::list_locked_buckets;

/// Returns the fewest moves after which every shard owns the same number of `buckets`, give or take one.
/// Pinned and moving buckets count but stay. The result may exceed the limit on concurrent moves.
pub fn spread_buckets(network: &Network, view: &ControlView, buckets: &[BucketId]) -> Vec<BucketMove> {
    let buckets: BTreeSet<_> =
        buckets.iter().copied().filter(|bucket| bucket.index() < BUCKET_COUNT).collect();
    let locked = list_locked_buckets(view);
    let loads = project_shard_loads(network, view, &[]);
    let mut counts = vec![0_usize; network.shard_count()];
    let mut movable = vec![Vec::new(); network.shard_count()];
    for bucket in buckets {
        let moving = view.moves.iter().find(|status| status.route.bucket == bucket);
        let owner = moving.map_or(view.ownership.get_owner(bucket), |status| status.route.destination);
        counts[owner.index()] += 1;
        if !locked.contains(&bucket) {
            movable[owner.index()].push(bucket);
        }
    }
    for buckets in &mut movable {
        buckets.sort_by_key(|bucket| std::cmp::Reverse(view.loads[bucket.index()].size_bytes));
    }
    let mut routes = Vec::new();
    while let Some(source) = network
        .shards()
        .filter(|shard| !movable[shard.index()].is_empty())
        .max_by_key(|shard| counts[shard.index()])
        && let Some(destination) =
            network.shards().min_by_key(|shard| (counts[shard.index()], loads[shard.index()]))
        && counts[source.index()] > counts[destination.index()] + 1
        && let Some(bucket) = movable[source.index()].pop()
    {
        counts[source.index()] -= 1;
        counts[destination.index()] += 1;
        routes.push(BucketMove { bucket, source, destination });
    }
    routes
}

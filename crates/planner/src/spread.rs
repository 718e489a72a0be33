//! An operator's plan for load that has not arrived yet.

use std::collections::BTreeSet;

use mojave_control::project_shard_loads;
use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, Network, ShardId};

use crate::buckets::{list_locked_buckets, project_owners};

/// Returns the fewest moves after which each of `shards` owns the same number of `buckets`, give or take one. Buckets on
/// other shards stay. Pinned and moving buckets count but stay. The result may exceed the limit on concurrent moves.
pub fn spread_buckets(
    network: &Network,
    view: &ControlView,
    buckets: &[BucketId],
    shards: &[ShardId],
) -> Vec<BucketMove> {
    let buckets: BTreeSet<_> =
        buckets.iter().copied().filter(|bucket| bucket.index() < BUCKET_COUNT).collect();
    let (locked, owners) = (list_locked_buckets(view), project_owners(view));
    let loads = project_shard_loads(network, view, &[]);
    let mut counts = vec![0_usize; network.shard_count()];
    let mut movable = vec![Vec::new(); network.shard_count()];
    for bucket in buckets {
        let owner = owners[bucket.index()];
        counts[owner.index()] += 1;
        if !locked.contains(&bucket) {
            movable[owner.index()].push(bucket);
        }
    }
    for buckets in &mut movable {
        buckets.sort_by_key(|bucket| std::cmp::Reverse(view.loads[bucket.index()].size_bytes));
    }
    let (governance, mut routes) = (network.get_known_governance(), Vec::new());
    let destinations = shards.iter().copied().filter(|shard| governance.accepts_buckets(*shard));
    while let Some(source) = shards
        .iter()
        .copied()
        .filter(|shard| !movable[shard.index()].is_empty())
        .max_by_key(|shard| counts[shard.index()])
        && let Some(destination) =
            destinations.clone().min_by_key(|shard| (counts[shard.index()], loads[shard.index()]))
        && counts[source.index()] > counts[destination.index()] + 1
        && let Some(bucket) = movable[source.index()].pop()
    {
        counts[source.index()] -= 1;
        counts[destination.index()] += 1;
        routes.push(BucketMove { bucket, source, destination });
    }
    routes
}

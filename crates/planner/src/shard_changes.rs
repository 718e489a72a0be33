//! Empties the shards that are draining, and gives an added shard its share of the buckets.

use std::cmp::Reverse;

use mojave_control::count_projected_buckets;
use mojave_types::{BucketId, BucketMove, ControlView, Network, ShardId};

use crate::buckets::is_within_limits;

/// Returns the next moves among the `available` shards. The busiest buckets go first, each to the least loaded destination.
pub(crate) fn select_shard_moves(
    network: &Network,
    view: &ControlView,
    available: &[ShardId],
    mut loads: Vec<u64>,
) -> Vec<BucketMove> {
    let (governance, share) = (&network.governance, network.compute_bucket_share());
    let (mut counts, mut routes) = (count_projected_buckets(network, view, &[]), Vec::new());
    let destinations =
        Vec::from_iter(available.iter().copied().filter(|shard| governance.accepts_buckets(*shard)));
    let is_filling = |shard: &ShardId, counts: &[u64]| {
        network.is_added_shard(*shard) && counts[shard.index()] < share as u64
    };
    if governance.draining_shards.iter().all(|shard| counts[shard.index()] == 0)
        && !destinations.iter().any(|shard| is_filling(shard, &counts))
    {
        return routes;
    }
    let initial_counts = counts.clone();
    let mut buckets = Vec::from_iter((0..).map(BucketId).zip(view.ownership.owners.iter().copied()));
    buckets.retain(|(bucket, source)| {
        available.contains(source)
            && !view.pinned.contains(bucket)
            && view.moves.iter().all(|status| status.route.bucket != *bucket)
    });
    let get_cost = |bucket: BucketId| u64::from(view.loads[bucket.index()].cost_per_s);
    buckets.sort_by_key(|(bucket, source)| (governance.accepts_buckets(*source), Reverse(get_cost(*bucket))));
    let mean_load = loads.iter().sum::<u64>() / destinations.len().max(1) as u64;
    for (bucket, source) in buckets {
        let (is_draining, cost) = (!governance.accepts_buckets(source), get_cost(bucket));
        // The plan check accepts a drain or a fill, but no mix of them.
        if !is_draining
            && routes.first().is_some_and(|first: &BucketMove| !governance.accepts_buckets(first.source))
        {
            break;
        }
        let may_fill = counts[source.index()] > share as u64
            && view.cooling_down.iter().all(|(other, _)| *other != bucket);
        // A bucket whose cost does not fit is left for the later and lighter ones, unless the destination needs all of those.
        let fits = |shard: &ShardId| {
            let missing_count = (share as u64).saturating_sub(counts[shard.index()]).max(1);
            cost <= 2 * mean_load.saturating_sub(loads[shard.index()]) / missing_count
                + mean_load / share as u64
        };
        let candidates = destinations.iter().copied().filter(|shard| {
            // One move shows whether the validators of an empty shard run.
            let is_probed = initial_counts[shard.index()] == 0 && counts[shard.index()] > 0;
            !is_probed && (is_draining || may_fill && is_filling(shard, &counts) && fits(shard))
        });
        let rank = |shard: &ShardId| (if cost > 0 { loads[shard.index()] } else { 0 }, counts[shard.index()]);
        if let Some(destination) = candidates.min_by_key(rank)
            && is_within_limits(&network.settings.parameters, view, &routes, bucket)
        {
            (counts[source.index()], counts[destination.index()]) =
                (counts[source.index()] - 1, counts[destination.index()] + 1);
            loads[source.index()] = loads[source.index()].saturating_sub(cost);
            loads[destination.index()] += cost;
            routes.push(BucketMove { bucket, source, destination });
        }
    }
    routes
}

//! Where buckets will be, and which of them may move.

use std::collections::BTreeSet;

use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, Parameters, ShardId};

/// Returns the owner of each bucket after the moves in progress.
pub fn project_owners(view: &ControlView) -> Vec<ShardId> {
    let mut owners = view.ownership.owners.clone();
    for status in &view.moves {
        owners[status.route.bucket.index()] = status.route.destination;
    }
    owners
}

/// Returns the buckets that no plan may move now, whoever signs it.
pub fn list_locked_buckets(view: &ControlView) -> BTreeSet<BucketId> {
    view.moves.iter().map(|status| status.route.bucket).chain(view.pinned.iter().copied()).collect()
}

/// Returns the buckets of `shard` that the planner may move now.
pub fn list_movable_buckets(view: &ControlView, shard: ShardId) -> Vec<BucketId> {
    let mut excluded = list_locked_buckets(view);
    excluded.extend(view.cooling_down.iter().map(|(bucket, _)| *bucket));
    let is_movable =
        |bucket: &BucketId| view.ownership.get_owner(*bucket) == shard && !excluded.contains(bucket);
    (0..BUCKET_COUNT as u16).map(BucketId).filter(is_movable).collect()
}

/// Returns whether `bucket` may move besides `routes` and the moves in progress.
pub fn is_within_limits(
    parameters: &Parameters,
    view: &ControlView,
    routes: &[BucketMove],
    bucket: BucketId,
) -> bool {
    let move_count = view.moves.len() + routes.len() + 1;
    let moving = view.moves.iter().map(|status| &status.route).chain(routes).map(|route| route.bucket);
    let sizes = moving.chain([bucket]).map(|bucket| view.loads[bucket.index()].size_bytes);
    move_count <= parameters.max_concurrent_moves as usize
        && (move_count == 1 || sizes.fold(0, u64::saturating_add) <= parameters.max_moving_bytes)
}

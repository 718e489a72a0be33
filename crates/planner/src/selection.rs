//! Decides what to move: the fewest and smallest buckets that relieve a shard, each to the least loaded shard.

use std::collections::BTreeSet;

use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, Network, Parameters, ShardId};

/// A bucket of this size ranks like an empty one with half its cost.
const REFERENCE_SIZE_BYTES: f64 = (32 << 20) as f64;
/// A shard's buckets are moved only if that removes this share of its load.
const MIN_RELIEF_PERCENT: u64 = 5;

/// Returns the buckets that no plan may move now, whoever signs it.
pub fn list_locked_buckets(view: &ControlView) -> BTreeSet<BucketId> {
    view.moves.iter().map(|status| status.route.bucket).chain(view.pinned.iter().copied()).collect()
}

#[derive(Clone)]
pub struct Selection<'a> {
    parameters: &'a Parameters,
    view: &'a ControlView,
    /// Indexed by bucket. They keep one report's noise out of the ranking.
    smoothed_costs: &'a [f64],
    /// Each shard's load after `routes` and the moves in progress.
    loads: Vec<u64>,
    moving_bytes: u64,
    routes: Vec<BucketMove>,
}

impl<'a> Selection<'a> {
    pub fn new(
        network: &'a Network,
        view: &'a ControlView,
        loads: Vec<u64>,
        smoothed_costs: &'a [f64],
    ) -> Self {
        let sizes = view.moves.iter().map(|status| view.loads[status.route.bucket.index()].size_bytes);
        let moving_bytes = sizes.fold(0, u64::saturating_add);
        Self {
            parameters: &network.genesis.parameters,
            view,
            smoothed_costs,
            loads,
            moving_bytes,
            routes: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }

    pub fn into_routes(self) -> Vec<BucketMove> {
        self.routes
    }

    /// Adds the smallest useful relief of `source`. Each destination costs a connection per pair of validators, so it
    /// uses only the first of `destinations` if that suffices.
    pub fn relieve_gradually(&mut self, source: ShardId, destinations: &[ShardId]) {
        let target_load = self.loads[source.index()] * (100 - MIN_RELIEF_PERCENT) / 100;
        for count in [destinations.len().min(1), destinations.len()] {
            if self.is_empty() {
                self.relieve(source, target_load, &destinations[..count]);
            }
        }
    }

    /// Adds moves from `source` until its load is at most `target_load`, unless they would hardly help.
    pub fn relieve(&mut self, source: ShardId, target_load: u64, destinations: &[ShardId]) {
        let mut trial = self.clone();
        for bucket in self.rank_buckets(source) {
            if trial.loads[source.index()] <= target_load {
                break;
            }
            trial.try_move(bucket, source, destinations);
        }
        if trial.loads[source.index()] * 100 <= self.loads[source.index()] * (100 - MIN_RELIEF_PERCENT) {
            *self = trial;
        }
    }

    /// Returns the movable buckets of `source`, those with the most load per byte first.
    fn rank_buckets(&self, source: ShardId) -> Vec<BucketId> {
        let mut excluded = list_locked_buckets(self.view);
        excluded.extend(self.view.cooling_down.iter().map(|(bucket, _)| *bucket));
        let mut buckets: Vec<_> = (0..BUCKET_COUNT as u16)
            .map(BucketId)
            .filter(|bucket| self.view.ownership.get_owner(*bucket) == source && !excluded.contains(bucket))
            .collect();
        let get_score = |bucket: &BucketId| {
            let size_bytes = self.view.loads[bucket.index()].size_bytes;
            self.smoothed_costs[bucket.index()] / (1.0 + size_bytes as f64 / REFERENCE_SIZE_BYTES)
        };
        buckets.sort_by(|left, right| get_score(right).total_cmp(&get_score(left)));
        buckets
    }

    fn try_move(&mut self, bucket: BucketId, source: ShardId, destinations: &[ShardId]) {
        let load = self.view.loads[bucket.index()];
        let cost = u64::from(load.cost_per_s);
        let Some(&destination) = destinations.iter().min_by_key(|shard| self.loads[shard.index()]) else {
            return;
        };
        // The higher of the two loads must fall by half the bucket's cost. A bucket that would only take the
        // peak with it fails this test and stays, and its neighbors move instead.
        let is_helpful =
            cost > 0 && self.loads[destination.index()] + cost + cost / 2 < self.loads[source.index()];
        let move_count = self.view.moves.len() + self.routes.len() + 1;
        let moving_bytes = self.moving_bytes.saturating_add(load.size_bytes);
        let is_within_limits = move_count <= self.parameters.max_concurrent_moves as usize
            && (move_count == 1 || moving_bytes <= self.parameters.max_moving_bytes);
        if is_helpful && is_within_limits {
            self.loads[source.index()] -= cost;
            self.loads[destination.index()] += cost;
            self.moving_bytes = moving_bytes;
            self.routes.push(BucketMove { bucket, source, destination });
        }
    }
}

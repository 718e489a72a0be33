//! Decides what to move: the buckets whose relief is worth the cost of their move, each to the least loaded shard.

use mojave_types::{BUCKET_COUNT, BucketId, BucketMove, ControlView, Network, Parameters, ShardId};

use crate::bucket_costs::BucketCosts;
use crate::buckets::{is_within_limits, list_movable_buckets, project_owners};

/// Copying this much costs as much as the fixed work of a move: its snapshot, attestations, handoff and rerouting.
const REFERENCE_SIZE_BYTES: f64 = (32 << 20) as f64;
/// A shard's buckets are moved only if that removes this share of its load.
const MIN_RELIEF_PERCENT: u64 = 5;
/// A gradual plan leaves its source at most this multiple of the mean load, so that slow moves do not turn a ramp into a step.
const MAX_GRADUAL_RATIO: f64 = 1.25;
/// It gives one destination about this share of the mean load, which does not make that hot.
const MAX_GRADUAL_GAIN: f64 = 0.07;
/// The fixed work of a move is worth this share of its source's load, or the load of `MIN_RELIEF_BUCKETS` average
/// buckets, whichever is less.
const MIN_RELIEF_SHARE: f64 = 0.001;
const MIN_RELIEF_BUCKETS: f64 = 1.25;
/// The same for a source with more than its share of the buckets, whose relief outlasts any hot spot.
const MIN_SURPLUS_RELIEF_BUCKETS: f64 = 0.5;
/// A bucket below this multiple of the median is ordinary. It leaves only a shard that has a surplus or a lasting load.
const MIN_HOT_RATIO: f64 = 1.15;
/// A bucket is large if it has this share of the mean load.
const MIN_LARGE_SHARE: f64 = 0.1;

#[derive(Clone)]
pub struct Selection<'a> {
    parameters: &'a Parameters,
    view: &'a ControlView,
    smoothed_costs: &'a BucketCosts,
    /// Each shard's load after `routes` and the moves in progress.
    loads: Vec<u64>,
    routes: Vec<BucketMove>,
    /// The shards that have been hot for so long that small buckets make room for a large one that stays.
    pub lasting_sources: Vec<ShardId>,
}

impl<'a> Selection<'a> {
    pub fn new(
        network: &'a Network,
        view: &'a ControlView,
        loads: Vec<u64>,
        smoothed_costs: &'a BucketCosts,
    ) -> Self {
        Self {
            parameters: &network.settings.parameters,
            view,
            smoothed_costs,
            loads,
            routes: Vec::new(),
            lasting_sources: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }

    /// Shards serve moves in this order, so the most relief per byte comes first.
    pub fn into_routes(mut self) -> Vec<BucketMove> {
        let mut routes = std::mem::take(&mut self.routes);
        routes.sort_by(|left, right| {
            self.compute_score(right.bucket).total_cmp(&self.compute_score(left.bucket))
        });
        routes
    }

    /// Adds the smallest useful relief of `source`, or more if it has outrun earlier plans. Each destination costs a
    /// connection per pair of validators, so it uses only the first few of `destinations` if they suffice.
    pub fn relieve_gradually(&mut self, source: ShardId, mean_load: f64, destinations: &[ShardId]) {
        let load = self.loads[source.index()];
        let target_load =
            (load * (100 - MIN_RELIEF_PERCENT) / 100).min((mean_load * MAX_GRADUAL_RATIO) as u64);
        let needed_count = ((load - target_load) as f64 / (mean_load * MAX_GRADUAL_GAIN)).ceil() as usize;
        for count in [destinations.len().min(needed_count), destinations.len()] {
            if self.is_empty() {
                self.relieve(source, target_load, &destinations[..count]);
            }
        }
    }

    /// Adds moves from `source` until its load is at most `target_load`, unless they would hardly help.
    pub fn relieve(&mut self, source: ShardId, target_load: u64, destinations: &[ShardId]) {
        let mut trial = self.clone();
        let large_buckets = self.list_large_buckets(source);
        for bucket in self.rank_buckets(source) {
            let is_staying = |large: &&BucketId| trial.routes.iter().all(|route| route.bucket != **large);
            let staying_costs =
                large_buckets.iter().filter(is_staying).map(|large| self.get_peak_cost(*large));
            let tolerated_cost =
                staying_costs.max().filter(|_| !large_buckets.contains(&bucket)).unwrap_or(0);
            if trial.loads[source.index()] > target_load + tolerated_cost {
                trial.try_move(bucket, source, destinations);
            }
        }
        if trial.loads[source.index()] * 100 <= self.loads[source.index()] * (100 - MIN_RELIEF_PERCENT) {
            *self = trial;
        }
    }

    /// Returns the buckets of `source` whose load no small ones make up for yet. That would take hundreds of moves, which
    /// slow the source down just when its sale opens, and most sales are over before they pay.
    fn list_large_buckets(&self, source: ShardId) -> Vec<BucketId> {
        let mean_load = self.loads.iter().sum::<u64>() as f64 / self.loads.len() as f64;
        let owners = (0..).map(BucketId).zip(project_owners(self.view));
        let buckets = owners.filter(|(_, owner)| *owner == source && !self.lasting_sources.contains(owner));
        let is_large = |bucket: &BucketId| self.get_peak_cost(*bucket) as f64 >= MIN_LARGE_SHARE * mean_load;
        buckets.map(|(bucket, _)| bucket).filter(is_large).collect()
    }

    /// Returns the higher of the newest and the average cost of `bucket`, since one report may miss most of it.
    fn get_peak_cost(&self, bucket: BucketId) -> u64 {
        u64::from(self.view.loads[bucket.index()].cost_per_s).max(self.smoothed_costs.get_cost(bucket) as u64)
    }

    /// Returns the cost of moving `bucket`, in moves of an empty bucket.
    fn compute_move_cost(&self, bucket: BucketId) -> f64 {
        1.0 + self.view.loads[bucket.index()].size_bytes as f64 / REFERENCE_SIZE_BYTES
    }

    fn compute_score(&self, bucket: BucketId) -> f64 {
        self.smoothed_costs.get_cost(bucket) / self.compute_move_cost(bucket)
    }

    /// Returns the buckets of `source` that are worth moving, in descending order of score.
    fn rank_buckets(&self, source: ShardId) -> Vec<BucketId> {
        let (owners, shard_count) = (project_owners(self.view), self.loads.len());
        let loads = self.smoothed_costs.sum_by_owner(&owners, shard_count);
        let average_cost = loads.iter().sum::<f64>() / BUCKET_COUNT as f64;
        let median_cost = self.smoothed_costs.compute_median();
        let owned_count = owners.iter().filter(|owner| **owner == source).count();
        let surplus_count = owned_count.saturating_sub(BUCKET_COUNT.div_ceil(shard_count));
        let mut buckets = list_movable_buckets(self.view, source);
        buckets.sort_by(|left, right| self.compute_score(*right).total_cmp(&self.compute_score(*left)));
        let median_score = buckets.get(buckets.len() / 2).map_or(0.0, |bucket| self.compute_score(*bucket));
        let is_worthwhile = |(rank, bucket): &(usize, BucketId)| {
            let bucket_count =
                if *rank < surplus_count { MIN_SURPLUS_RELIEF_BUCKETS } else { MIN_RELIEF_BUCKETS };
            // The highest scores are selected, so a score above the median counts only as far as it is not noise.
            let lower_bound = self.smoothed_costs.compute_lower_bound(self.parameters, *bucket);
            let score = self
                .compute_score(*bucket)
                .min(median_score.max(lower_bound / self.compute_move_cost(*bucket)));
            let is_hot = (lower_bound > median_cost || median_score >= MIN_HOT_RATIO * median_cost)
                && self.smoothed_costs.get_cost(*bucket) >= MIN_HOT_RATIO * median_cost;
            score >= (bucket_count * average_cost).min(MIN_RELIEF_SHARE * loads[source.index()])
                && (is_hot || *rank < surplus_count || self.lasting_sources.contains(&source))
        };
        buckets.into_iter().enumerate().filter(is_worthwhile).map(|(_, bucket)| bucket).collect()
    }

    fn try_move(&mut self, bucket: BucketId, source: ShardId, destinations: &[ShardId]) {
        let cost = u64::from(self.view.loads[bucket.index()].cost_per_s);
        let Some(&destination) = destinations.iter().min_by_key(|shard| self.loads[shard.index()]) else {
            return;
        };
        // The higher of the two loads must fall by half the bucket's cost. A bucket that would only take the peak
        // with it fails this test and stays.
        let min_relief = self.get_peak_cost(bucket) / 2;
        let is_helpful =
            cost > 0 && self.loads[destination.index()] + cost + min_relief < self.loads[source.index()];
        if is_helpful && is_within_limits(self.parameters, self.view, &self.routes, bucket) {
            self.loads[source.index()] -= cost;
            self.loads[destination.index()] += cost;
            self.routes.push(BucketMove { bucket, source, destination });
        }
    }
}

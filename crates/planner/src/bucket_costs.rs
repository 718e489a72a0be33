//! The moving average of each bucket's cost, which keeps the noise of one report out of decisions.

use mojave_types::{BUCKET_COUNT, BucketId, ControlView, ShardId};

/// The time constant of the average.
const SMOOTHING_MS: f64 = 3000.0;
/// An upper bound on the variance of the average, relative to that of one report.
const SMOOTHED_VARIANCE_RATIO: f64 = 1.0 / 6.0;
/// Poisson noise has a dispersion of 1.
const MAX_NOISE_DISPERSION: f64 = 3.0;

/// Indexed by bucket.
#[derive(Clone)]
pub struct BucketCosts(Vec<f64>);

impl Default for BucketCosts {
    fn default() -> Self {
        Self(vec![0.0; BUCKET_COUNT])
    }
}

impl BucketCosts {
    pub fn add_view(&mut self, view: &ControlView, elapsed_ms: u64) {
        let weight = elapsed_ms as f64 / (elapsed_ms as f64 + SMOOTHING_MS);
        for (smoothed, load) in self.0.iter_mut().zip(&view.loads) {
            *smoothed += weight * (f64::from(load.cost_per_s) - *smoothed);
        }
    }

    pub fn get_cost(&self, bucket: BucketId) -> f64 {
        self.0[bucket.index()]
    }

    /// Returns the load of each of `shard_count` shards, given the owner of each bucket.
    pub fn sum_by_owner(&self, owners: &[ShardId], shard_count: usize) -> Vec<f64> {
        let mut loads = vec![0.0; shard_count];
        owners.iter().zip(&self.0).for_each(|(owner, cost)| loads[owner.index()] += cost);
        loads
    }

    /// Returns whether the newest report divides the load among `buckets` differently from the averages, by Pearson's
    /// chi-squared statistic. A sale does. A shard that catches up after a stall, or a rise of all traffic, does not.
    /// A reported cost has the variance `variance_per_cost` times its expected value.
    pub fn has_distribution_changed(
        &self,
        view: &ControlView,
        buckets: &[BucketId],
        variance_per_cost: f64,
    ) -> bool {
        let get_reported = |bucket: &BucketId| f64::from(view.loads[bucket.index()].cost_per_s);
        let reported_load: f64 = buckets.iter().map(get_reported).sum();
        let smoothed_load: f64 = buckets.iter().map(|bucket| self.get_cost(*bucket)).sum();
        let bucket_count = buckets.len() as f64;
        // With less than one request per bucket in the average, the earlier distribution is unknown.
        if smoothed_load <= bucket_count {
            return false;
        }
        let scale = reported_load / smoothed_load;
        let compute_term = |bucket: &BucketId| {
            let expected = self.get_cost(*bucket) * scale;
            (get_reported(bucket) - expected).powi(2) / expected.max(reported_load / bucket_count / 2.0)
        };
        let variance_per_cost = variance_per_cost * (1.0 + scale * SMOOTHED_VARIANCE_RATIO);
        buckets.iter().map(compute_term).sum::<f64>()
            > MAX_NOISE_DISPERSION * variance_per_cost * bucket_count
    }
}

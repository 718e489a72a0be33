//! The moving average of each bucket's cost, which keeps the noise of one report out of decisions.

use mojave_types::{BUCKET_COUNT, BucketId, ControlView, Parameters, REQUEST_COST, ShardId};

/// The time constant of the average.
const SMOOTHING_MS: f64 = 3000.0;
/// An upper bound on the variance of the average, relative to that of one report.
const SMOOTHED_VARIANCE_RATIO: f64 = 1.0 / 6.0;
/// Poisson noise has a dispersion of 1.
pub const MAX_NOISE_DISPERSION: f64 = 3.0;

/// A report this many standard deviations from the average is not noise.
const NOISE_DEVIATIONS: f64 = 4.0;
/// A bucket's cost is taken as certain up to this many standard deviations below its average.
const CONFIDENCE_DEVIATIONS: f64 = 2.5;

#[derive(Clone)]
pub struct BucketCosts {
    /// Indexed by bucket.
    averages: Vec<f64>,
}

/// Returns the Poisson variance of a reported cost per second, divided by its expected value.
pub fn compute_variance_per_cost(parameters: &Parameters) -> f64 {
    f64::from(REQUEST_COST) * 1000.0 / parameters.load_report_interval_ms.max(1) as f64
}

/// Returns how far a report may differ from the `expected` cost by chance.
pub fn compute_noise(parameters: &Parameters, expected: f64) -> f64 {
    NOISE_DEVIATIONS * (compute_variance_per_cost(parameters) * expected).sqrt()
}

/// Like [`compute_noise`], for a moving average.
pub fn compute_smoothed_noise(parameters: &Parameters, expected: f64) -> f64 {
    compute_noise(parameters, expected * SMOOTHED_VARIANCE_RATIO)
}

impl Default for BucketCosts {
    fn default() -> Self {
        Self { averages: vec![0.0; BUCKET_COUNT] }
    }
}

impl BucketCosts {
    pub fn add_view(&mut self, view: &ControlView, elapsed_ms: u64) {
        let weight = elapsed_ms as f64 / (elapsed_ms as f64 + SMOOTHING_MS);
        // The first report of a shard is its average, so shards that began to report at different times are comparable.
        let owners = &view.ownership.owners;
        let previous_loads = self.sum_by_owner(owners, view.supported_versions.len());
        for ((smoothed, load), owner) in self.averages.iter_mut().zip(&view.loads).zip(owners) {
            let weight = if previous_loads[owner.index()] == 0.0 { 1.0 } else { weight };
            *smoothed += weight * (f64::from(load.cost_per_s) - *smoothed);
        }
    }

    pub fn get_cost(&self, bucket: BucketId) -> f64 {
        self.averages[bucket.index()]
    }

    pub fn raise_cost(&mut self, bucket: BucketId, cost: f64) {
        self.averages[bucket.index()] = self.get_cost(bucket).max(cost);
    }

    pub fn compute_median(&self) -> f64 {
        *self.averages.clone().select_nth_unstable_by(BUCKET_COUNT / 2, f64::total_cmp).1
    }

    /// Returns a cost that the bucket very likely has. Among many cold buckets, some averages are high by chance.
    pub fn compute_lower_bound(&self, parameters: &Parameters, bucket: BucketId) -> f64 {
        let cost = self.get_cost(bucket);
        cost - CONFIDENCE_DEVIATIONS
            * (cost * compute_variance_per_cost(parameters) * SMOOTHED_VARIANCE_RATIO).sqrt()
    }

    /// Restarts the averages of those of `buckets` whose newest report is too high to be noise.
    pub fn follow_step(&mut self, parameters: &Parameters, view: &ControlView, buckets: &[BucketId]) {
        let request_cost = compute_variance_per_cost(parameters);
        for bucket in buckets {
            let (average, reported) =
                (&mut self.averages[bucket.index()], f64::from(view.loads[bucket.index()].cost_per_s));
            if reported > *average + compute_noise(parameters, average.max(request_cost)) {
                *average = reported;
            }
        }
    }

    /// Returns the load of each of `shard_count` shards, given the owner of each bucket.
    pub fn sum_by_owner(&self, owners: &[ShardId], shard_count: usize) -> Vec<f64> {
        let mut loads = vec![0.0; shard_count];
        owners.iter().zip(&self.averages).for_each(|(owner, cost)| loads[owner.index()] += cost);
        loads
    }

    /// Returns whether the newest report divides the load among `buckets` differently from the averages, by Pearson's
    /// chi-squared statistic. A sale does. A shard that catches up after a stall, or a rise of all traffic, does not.
    pub fn has_distribution_changed(
        &self,
        parameters: &Parameters,
        view: &ControlView,
        buckets: &[BucketId],
        ordinary_limit: f64,
    ) -> bool {
        let get_reported = |bucket: &BucketId| f64::from(view.loads[bucket.index()].cost_per_s);
        let reported_load: f64 = buckets.iter().map(get_reported).sum();
        let smoothed_load: f64 = buckets.iter().map(|bucket| self.get_cost(*bucket)).sum();
        let bucket_count = buckets.len() as f64;
        // That statistic needs several requests per bucket, so a shift of most of the load to hot buckets counts too.
        let hot_buckets = buckets.iter().filter(|bucket| get_reported(bucket) > ordinary_limit);
        let hot_share = hot_buckets.clone().map(get_reported).sum::<f64>() / reported_load.max(1.0);
        let earlier_share =
            hot_buckets.map(|bucket| self.get_cost(*bucket)).sum::<f64>() / smoothed_load.max(1.0);
        if hot_share > (2.0 * earlier_share).max(0.5) {
            return true;
        }
        // With less than one request per bucket in the average, the earlier distribution is unknown.
        if smoothed_load <= bucket_count {
            return false;
        }
        let scale = reported_load / smoothed_load;
        let compute_term = |bucket: &BucketId| {
            let expected = self.get_cost(*bucket) * scale;
            (get_reported(bucket) - expected).powi(2) / expected.max(reported_load / bucket_count / 2.0)
        };
        let variance_per_cost =
            compute_variance_per_cost(parameters) * (1.0 + scale * SMOOTHED_VARIANCE_RATIO);
        buckets.iter().map(compute_term).sum::<f64>()
            > MAX_NOISE_DISPERSION * variance_per_cost * bucket_count
    }
}

#[cfg(test)]
mod tests {
    use mojave_control::ControlState;
    use mojave_types::Network;
    use mojave_types::testing::build_genesis;

    use super::*;

    #[test]
    fn step_changes_the_distribution_even_with_few_requests_per_bucket() {
        let network = Network::new(build_genesis(1, 4)).unwrap();
        let (mut view, mut averages) = (ControlState::new(&network).build_view(0), BucketCosts::default());
        let buckets = Vec::from_iter((0..683).map(BucketId));
        view.loads.iter_mut().for_each(|load| load.cost_per_s = 2);
        averages.add_view(&view, 500);
        view.loads[..128].iter_mut().for_each(|load| load.cost_per_s = 40);
        assert!(averages.has_distribution_changed(&network.settings.parameters, &view, &buckets, 36.0));
        averages.add_view(&view, 60_000);
        assert!(!averages.has_distribution_changed(&network.settings.parameters, &view, &buckets, 36.0));
    }
}

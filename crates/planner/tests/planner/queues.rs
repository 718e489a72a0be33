//! Shards that stall and saturate.

use mojave_types::{BUCKET_COUNT, ShardId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::model::STEP_MS;

/// Makes reports count executed work instead of offered work.
pub struct Queues {
    /// The most cost that a shard executes per second.
    capacity: f64,
    /// The probability that a shard executes nothing in a step.
    stall_probability: f64,
    /// Indexed by bucket.
    pending_costs: Vec<f64>,
    /// Indexed by bucket: the cost since its owner's last report.
    pub executed_costs: Vec<f64>,
}

impl Queues {
    pub fn new(capacity: f64, stall_probability: f64) -> Self {
        Self {
            capacity,
            stall_probability,
            pending_costs: vec![0.0; BUCKET_COUNT],
            executed_costs: vec![0.0; BUCKET_COUNT],
        }
    }

    pub fn run_step(&mut self, costs: &[f64], owners: &[ShardId], shard_count: usize, rng: &mut ChaCha8Rng) {
        let (step_s, mut shard_costs) = (STEP_MS as f64 / 1000.0, vec![0.0; shard_count]);
        for ((pending, cost), owner) in self.pending_costs.iter_mut().zip(costs).zip(owners) {
            *pending += cost * step_s;
            shard_costs[owner.index()] += *pending;
        }
        // The newest work may or may not be in a commit yet.
        let compute_share = |pending: f64| match rng.random_bool(self.stall_probability) {
            true => 0.0,
            false => (self.capacity * step_s / pending).min(rng.random_range(0.7..1.0)),
        };
        let shares: Vec<_> = shard_costs.into_iter().map(compute_share).collect();
        for ((pending, executed), owner) in
            self.pending_costs.iter_mut().zip(&mut self.executed_costs).zip(owners)
        {
            *executed += *pending * shares[owner.index()];
            *pending *= 1.0 - shares[owner.index()];
        }
    }
}

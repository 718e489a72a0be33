//! Shards of unequal and varying capacity, whose clients keep and resend what is refused.

use mojave_types::{BUCKET_COUNT, BucketId, DemandReport, ShardId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::model::STEP_MS;

const STEP_S: f64 = STEP_MS as f64 / 1000.0;
/// A shard refuses requests once it has this much work queued.
const WINDOW_S: f64 = 0.6;
/// The share of a transfer's cost that is on its sender's bucket.
const SENDER_SHARE: f64 = 0.75;

pub struct UnevenShards {
    /// The most cost that each shard executes per second.
    pub capacities: Vec<f64>,
    /// The probability per step that a shard starts to stall, for up to 1.5 s.
    pub stall_probability: f64,
    /// The requests that a client with a backlog sends per new one.
    pub resend_factor: f64,
    /// The share of a saturated shard that a receipt gets, relative to a request.
    pub receipt_weight: f64,
    /// Indexed by bucket, as are the next three: the cost per second of the requests of its own wallets.
    sender_costs: Vec<f64>,
    pending_costs: Vec<[f64; 2]>,
    /// The cost since the owner's last report.
    pub executed_costs: Vec<f64>,
    /// The cost per second of the refused requests and receipts.
    refused_costs: Vec<[f64; 2]>,
    /// The remaining steps of each shard's stall.
    stalled_step_counts: Vec<u32>,
    due_report_counts: Vec<u64>,
}

impl UnevenShards {
    /// `wallet_costs` is the load of each bucket without a sale. Any further load consists of receipts.
    pub fn new(capacities: Vec<f64>, wallet_costs: &[f64]) -> Self {
        Self {
            stalled_step_counts: vec![0; capacities.len()],
            due_report_counts: vec![0; capacities.len()],
            capacities,
            stall_probability: 0.0,
            resend_factor: 1.0,
            receipt_weight: 1.0,
            sender_costs: wallet_costs.iter().map(|cost| cost * SENDER_SHARE).collect(),
            pending_costs: vec![[0.0; 2]; BUCKET_COUNT],
            executed_costs: vec![0.0; BUCKET_COUNT],
            refused_costs: vec![[0.0; 2]; BUCKET_COUNT],
        }
    }

    /// Call it when a report of `shard` is due. Returns the intervals that it covers, or `None` during a stall.
    pub fn take_due_report_count(&mut self, shard: ShardId) -> Option<u64> {
        let count = &mut self.due_report_counts[shard.index()];
        *count += 1;
        (self.stalled_step_counts[shard.index()] == 0).then(|| std::mem::take(count))
    }

    pub fn run_step(&mut self, costs: &[f64], owners: &[ShardId], rng: &mut ChaCha8Rng) {
        for (shard, capacity) in self.capacities.clone().into_iter().enumerate() {
            let stalled_count = &mut self.stalled_step_counts[shard];
            *stalled_count = match *stalled_count {
                0 if rng.random_bool(self.stall_probability) => rng.random_range(1..=6),
                count => count.saturating_sub(1),
            };
            let budget =
                if *stalled_count > 0 { 0.0 } else { capacity * STEP_S * rng.random_range(0.7..1.3) };
            let buckets = Vec::from_iter((0..BUCKET_COUNT).filter(|bucket| owners[*bucket].index() == shard));
            let get_rates = |bucket: usize| {
                let sender_cost = self.sender_costs[bucket].min(costs[bucket]);
                [sender_cost, costs[bucket] - sender_cost]
            };
            let mut totals = [0.0; 2];
            for &bucket in &buckets {
                for (kind, rate) in get_rates(bucket).into_iter().enumerate() {
                    self.pending_costs[bucket][kind] += rate * STEP_S;
                    totals[kind] += self.pending_costs[bucket][kind];
                }
            }
            let weighted_total = totals[0] + totals[1] * self.receipt_weight;
            let receipt_budget =
                (budget * totals[1] * self.receipt_weight / weighted_total).max(budget - totals[0]);
            let receipt_budget = receipt_budget.min(totals[1]);
            let shares =
                [((budget - receipt_budget) / totals[0]).min(1.0), (receipt_budget / totals[1]).min(1.0)];
            let is_refusing = totals[0] + totals[1] - budget > capacity * WINDOW_S;
            for &bucket in &buckets {
                for (kind, rate) in get_rates(bucket).into_iter().enumerate() {
                    let executed = self.pending_costs[bucket][kind] * shares[kind];
                    self.pending_costs[bucket][kind] -= executed;
                    self.executed_costs[bucket] += executed;
                    let refused =
                        (rate * self.resend_factor - executed / STEP_S).max(executed / STEP_S / 8.0);
                    self.refused_costs[bucket][kind] = if is_refusing { refused } else { 0.0 };
                }
            }
        }
    }

    /// Returns the refusals of `shard`. It refuses its own requests, and all receipts for the shard before it.
    pub fn build_demand_report(&self, shard: ShardId, owners: &[ShardId]) -> DemandReport {
        let get_cost = |bucket: usize| {
            let distance =
                (shard.index() + self.capacities.len() - owners[bucket].index()) % self.capacities.len();
            (BucketId(bucket as u16), self.refused_costs[bucket].get(distance).map_or(0, |cost| *cost as u32))
        };
        let refused_costs = (0..BUCKET_COUNT).map(get_cost).filter(|(_, cost)| *cost > 0).collect();
        DemandReport { refused_costs, read_costs: Vec::new() }
    }
}

//! Finds the shards to which a commit has sent far more receipts than to the others.

use std::collections::BTreeMap;

use mojave_control::MAX_REFUSED_RATIO;
use mojave_types::{BucketId, Ownership, RECEIPT_COST, ReceiptBody, ShardId};

/// A destination is hot if a commit sends it this multiple of the mean cost of the other destinations,
const MIN_HOT_RATIO: u64 = 2;
/// and this much more, which chance seldom explains.
const MIN_HOT_EXCESS_COST: u64 = 16;

/// The receipts that the open commit has sent to other shards, each with the least cost that it has there.
#[derive(Default)]
pub struct SentReceipts(Vec<(BucketId, u32)>);

impl SentReceipts {
    #[inline]
    pub fn add_receipt(&mut self, bucket: BucketId, body: &ReceiptBody) {
        // No plan moves the fee account.
        if !matches!(body, ReceiptBody::Fee { .. }) {
            let has_answer = matches!(body, ReceiptBody::Order { .. } | ReceiptBody::SeatHold { .. });
            self.0.push((bucket, RECEIPT_COST * (1 + u32::from(has_answer))));
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Returns the cost per bucket for each hot one of the `destination_count` shards that receipts can be sent to.
    pub fn list_hot_costs(
        &self,
        ownership: &Ownership,
        destination_count: u64,
    ) -> BTreeMap<ShardId, BTreeMap<BucketId, u32>> {
        let mut shard_costs = Vec::new();
        for (bucket, cost) in &self.0 {
            let index = ownership.get_owner(*bucket).index();
            shard_costs.resize(shard_costs.len().max(index + 1), 0);
            shard_costs[index] += u64::from(*cost);
        }
        let total_cost: u64 = shard_costs.iter().sum();
        let is_hot = |cost: &u64| {
            let mean_cost = (total_cost - cost).checked_div(destination_count.saturating_sub(1));
            mean_cost.is_some_and(|mean_cost| *cost >= MIN_HOT_RATIO * mean_cost + MIN_HOT_EXCESS_COST)
        };
        let hot_shards = (0..).map(ShardId).zip(&shard_costs).filter(|(_, cost)| is_hot(cost));
        let sum_costs = |shard| {
            let mut costs = BTreeMap::new();
            for (bucket, cost) in self.0.iter().filter(|(bucket, _)| ownership.get_owner(*bucket) == shard) {
                *costs.entry(*bucket).or_default() += cost;
            }
            costs
        };
        hot_shards.map(|(shard, _)| (shard, sum_costs(shard))).collect()
    }
}

/// Adds `refused_cost` to `costs` in proportion to them, up to `MAX_REFUSED_RATIO` times their sum.
pub fn amplify_costs(
    costs: BTreeMap<BucketId, u32>,
    refused_cost: u64,
) -> impl Iterator<Item = (BucketId, u32)> {
    let sent_cost = costs.values().map(|cost| u64::from(*cost)).sum::<u64>().max(1);
    let total_cost = sent_cost + refused_cost.min(sent_cost * u64::from(MAX_REFUSED_RATIO));
    let amplify = move |cost: u32| (u64::from(cost) * total_cost + sent_cost / 2) / sent_cost;
    costs.into_iter().map(move |(bucket, cost)| (bucket, u32::try_from(amplify(cost)).unwrap_or(u32::MAX)))
}

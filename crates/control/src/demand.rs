//! The refused requests and the reads that each committee has reported.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BUCKET_COUNT, BucketLoad, DemandReport, DemandView, Ownership, ShardId};

/// A refused request is unverified and may be a resend, so refusals only amplify the cost that a bucket has executed.
pub const MAX_REFUSED_RATIO: u32 = 3;

/// Each report names valid buckets, and expires with its shard's load report.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardDemands(pub(crate) BTreeMap<ShardId, Arc<DemandReport>>);

impl ShardDemands {
    /// Adds the demand to the executed `loads`, which are indexed by bucket.
    pub(crate) fn add_costs(&self, loads: &mut [BucketLoad]) {
        if self.0.is_empty() {
            return;
        }
        let mut limits: [u32; BUCKET_COUNT] =
            std::array::from_fn(|index| loads[index].cost_per_s.saturating_mul(MAX_REFUSED_RATIO));
        for report in self.0.values() {
            let refused_costs = report.refused_costs.iter().map(|&(bucket, cost)| {
                let cost = cost.min(limits[bucket.index()]);
                limits[bucket.index()] -= cost;
                (bucket, cost)
            });
            for (bucket, cost) in refused_costs.chain(report.read_costs.iter().copied()) {
                let load = &mut loads[bucket.index()];
                load.cost_per_s = load.cost_per_s.saturating_add(cost);
            }
        }
    }

    /// The result has no upcoming seats.
    pub(crate) fn build_view(&self, ownership: &Ownership) -> DemandView {
        let (mut view, mut remote_costs) = (DemandView::default(), BTreeMap::<_, u32>::new());
        for (shard, report) in &self.0 {
            for &(bucket, cost) in &report.refused_costs {
                view.refused_cost_per_s += u64::from(cost);
                if ownership.get_owner(bucket) != *shard {
                    let total = remote_costs.entry(bucket).or_default();
                    *total = total.saturating_add(cost);
                }
            }
        }
        DemandView { remote_refused_costs: remote_costs.into_iter().collect(), ..view }
    }
}

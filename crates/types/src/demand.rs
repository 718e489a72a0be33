//! The load that execution does not see: refused requests, reads, and sales that have not opened.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::BucketId;

/// Costs per second, as one validator has counted them or as its committee has combined them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DemandReport {
    /// What the refused requests would have cost the buckets of their senders and counterparties, on any shard.
    pub refused_costs: Vec<(BucketId, u32)>,
    /// The reads, as work of each member of the committee.
    pub read_costs: Vec<(BucketId, u32)>,
}

impl DemandReport {
    pub fn is_empty(&self) -> bool {
        self.refused_costs.is_empty() && self.read_costs.is_empty()
    }
}

/// What the planner needs besides the [`crate::ControlView`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DemandView {
    /// The cost per second of all refused requests.
    pub refused_cost_per_s: u64,
    /// The part of it that each bucket would have received from other shards.
    pub remote_refused_costs: Vec<(BucketId, u32)>,
    /// The seats of each bucket that go on sale soon.
    pub upcoming_seat_counts: Vec<(BucketId, u32)>,
}

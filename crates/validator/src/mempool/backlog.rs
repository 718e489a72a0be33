//! The committed requests that one shard has not acknowledged, and the rule that finds a hot seller among them.

use std::collections::VecDeque;

use mojave_types::{AccountId, Micros};

use super::count_table::CountTable;
use super::throttle::Slot;

/// A shard is not congested by fewer unacknowledged requests than this many initial windows, however late they are.
const MIN_CONGESTED_WINDOW_COUNT: usize = 4;
/// Nor is a seller with fewer than this part of them a cause.
const SELLER_SHARE_DIVISOR: usize = 16;
/// With this many, all its sellers are. Rejected requests add nothing to the channel, so its limit does not bound them.
pub(super) const MAX_COMMITTED_COUNT: usize = 1 << 15;

struct CommittedRequest {
    slot: Slot,
    started_at: Micros,
    /// The length of the channel to the seller's shard after the commit, once that is executed.
    sent_count: Option<u64>,
}

#[derive(Default)]
pub(super) struct Backlog {
    requests: VecDeque<CommittedRequest>,
    seller_counts: CountTable<AccountId>,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// Returns whether there are many requests, the oldest started before `cutoff_time`, and a large part is for `seller`.
    pub fn is_seller_congested(&self, seller: AccountId, window_size: usize, cutoff_time: Micros) -> bool {
        self.len() >= MIN_CONGESTED_WINDOW_COUNT * window_size
            && self.requests.front().is_some_and(|oldest| oldest.started_at < cutoff_time)
            && (self.seller_counts.get_count(&seller) > self.len() / SELLER_SHARE_DIVISOR
                || self.len() >= MAX_COMMITTED_COUNT)
    }

    pub fn push_request(&mut self, slot: Slot, started_at: Micros) {
        slot.seller.into_iter().for_each(|seller| self.seller_counts.increment(seller.account));
        self.requests.push_back(CommittedRequest { slot, started_at, sent_count: None });
    }

    /// Assigns `sent_count` to the requests that were pushed since the last call.
    pub fn record_execution(&mut self, sent_count: u64) {
        for request in self.requests.iter_mut().rev().take_while(|request| request.sent_count.is_none()) {
            request.sent_count = Some(sent_count);
        }
    }

    /// Removes the oldest request if `acknowledged_count` covers it, and returns its slot and `started_at`.
    pub fn pop_acknowledged_request(&mut self, acknowledged_count: u64) -> Option<(Slot, Micros)> {
        let request = self
            .requests
            .pop_front_if(|request| request.sent_count.is_some_and(|count| count <= acknowledged_count))?;
        request.slot.seller.into_iter().for_each(|seller| self.seller_counts.decrement(seller.account));
        Some((request.slot, request.started_at))
    }
}

//! The send queues of one shard, one per class of submission.
//!
//! Validators decide who gets what share of an overloaded shard, and refuse busy senders and their orders first. A queue
//! starts only when its own class is refused, so the backlog of a bot holds back no other user of a shared client.

use std::collections::BTreeMap;

use mojave_types::{Micros, SenderRank, ShardId};

use super::send_queue::{LatencyTarget, SendQueue};
use crate::CallId;

/// From 4,096 recent requests on. The new calls of a bulk sender must stay in the queue of its backlog, which bounds how
/// far they overtake it.
const MAX_RANK_GROUP: u8 = 7;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SendClass {
    /// Each queue has probes of its own, so neighboring ranks share one.
    rank_group: u8,
    /// Validators refuse requests per channel, and those for its hot accounts first.
    counterparty_shard: Option<ShardId>,
    is_counterparty_hot: bool,
}

impl SendClass {
    pub fn new(rank: SenderRank, counterparty_shard: ShardId, is_counterparty_hot: bool) -> Self {
        let rank_group = rank.0.div_ceil(2).min(MAX_RANK_GROUP);
        Self { rank_group, counterparty_shard: Some(counterparty_shard), is_counterparty_hot }
    }

    pub fn with_counterparty_shard(self, shard: ShardId) -> Self {
        Self { counterparty_shard: Some(shard), ..self }
    }
}

pub struct SendQueues {
    /// `ClientConfig::backlog_drain_time`.
    drain_time: Micros,
    target: LatencyTarget,
    /// Those of the classes that are refused.
    queues: BTreeMap<SendClass, SendQueue>,
}

impl SendQueues {
    pub fn new(drain_time: Micros) -> Self {
        Self { drain_time, target: LatencyTarget::default(), queues: BTreeMap::new() }
    }

    pub fn has_backlog(&self, class: SendClass) -> bool {
        self.queues.get(&class).is_some_and(|queue| !queue.is_empty())
    }

    pub fn push(&mut self, class: SendClass, call: CallId, started_at: Micros, now: Micros) {
        self.queues
            .entry(class)
            .or_insert_with(|| SendQueue::new(self.drain_time))
            .push(call, started_at, now);
    }

    pub fn remove_call(&mut self, class: SendClass, call: CallId) {
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.remove_call(call);
        }
    }

    /// Returns whether a submission may be sent without waiting in a queue.
    pub fn try_bypass(&mut self, class: SendClass, started_at: Micros, now: Micros) -> bool {
        self.target.record_submission(started_at, now);
        let Some(queue) = self.queues.get_mut(&class).filter(|queue| !queue.is_empty()) else {
            self.queues.values_mut().for_each(|queue| queue.record_overtaking(started_at, now));
            return true;
        };
        queue.try_bypass(started_at, now)
    }

    /// Notes that the shard has saved a submission after `latency`, which makes the moving average `mean_latency`.
    pub fn record_answer(&mut self, class: SendClass, latency: Micros, mean_latency: Micros, now: Micros) {
        self.target.record_mean(mean_latency, now);
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.record_answer(&self.target, latency, mean_latency, now);
        }
    }

    pub fn check_deadlines(&mut self, timeout: Micros, now: Micros) {
        self.queues.retain(|_, queue| {
            queue.check_deadlines(timeout, now);
            !queue.is_idle()
        });
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
        self.queues.values_mut().find_map(|queue| queue.release(now))
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.queues.values().filter_map(SendQueue::next_deadline).min()
    }
}

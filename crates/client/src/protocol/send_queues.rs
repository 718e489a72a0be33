//! The send queues of one shard, one per class of submission.
//!
//! Validators decide who gets what share of an overloaded shard, and refuse busy senders and their orders first. A queue
//! starts only when its own class is refused, so the backlog of a bot holds back no other user of a shared client.

use std::collections::BTreeMap;

use mojave_flow::{Window, WindowConfig};
use mojave_types::{Micros, SenderRank, ShardId};

use super::send_queue::{MAX_NEW_AGE, SendQueue, is_new_call};
use crate::CallId;

/// From 4,096 recent requests on. The new calls of a bulk sender must stay in the queue of its backlog, which bounds how
/// far they overtake it.
const MAX_RANK_GROUP: u8 = 7;
const MIN_BACKLOG_WINDOW_SIZE: usize = 32;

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
    /// By the counterparty's shard: the released calls of backlogs, until their outcomes.
    backlog_windows: BTreeMap<Option<ShardId>, Window>,
    /// Until this time there are new submissions to which a backlog yields.
    protected_until: Micros,
    /// Those of the classes that are refused.
    queues: BTreeMap<SendClass, SendQueue>,
}

impl SendQueues {
    pub fn new(drain_time: Micros) -> Self {
        Self { drain_time, backlog_windows: BTreeMap::new(), protected_until: 0, queues: BTreeMap::new() }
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
        self.queues.get_mut(&class).is_none_or(|queue| queue.try_bypass(started_at, now))
    }

    /// Notes the first attempt of a submission.
    pub fn record_arrival(&mut self, class: SendClass, now: Micros) {
        self.protected_until = now.saturating_add(MAX_NEW_AGE);
        self.queues.get_mut(&class).into_iter().for_each(SendQueue::record_arrival);
    }

    /// Notes that the shard has saved a submission.
    pub fn record_answer(&mut self, class: SendClass) {
        self.queues.get_mut(&class).into_iter().for_each(SendQueue::record_answer);
    }

    pub fn record_refusal(&mut self, class: SendClass, mean_latency: Micros, now: Micros) {
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.record_refusal(mean_latency, now);
        }
    }

    fn get_backlog_window(&mut self, class: SendClass) -> &mut Window {
        let create_window = || Window::new(WindowConfig::for_spare_capacity(MIN_BACKLOG_WINDOW_SIZE));
        self.backlog_windows.entry(class.counterparty_shard).or_insert_with(create_window)
    }

    /// Takes a slot for a released call if it is of the backlog, and returns whether it did.
    pub fn occupy_backlog_slot(&mut self, class: SendClass, started_at: Micros, now: Micros) -> bool {
        let is_backlog = !is_new_call(started_at, now);
        if is_backlog {
            self.get_backlog_window(class).occupy_slot(now);
        }
        is_backlog
    }

    /// `latency` is the time from the release to the outcome, if there is one.
    pub fn free_backlog_slot(&mut self, class: SendClass, latency: Option<Micros>, now: Micros) {
        let window = self.get_backlog_window(class);
        match latency {
            Some(latency) => window.complete_request(latency, now),
            None => window.free_slot(),
        }
    }

    /// Notes the time from the last attempt to the outcome of a call without a slot.
    pub fn record_latency(&mut self, class: SendClass, latency: Micros, now: Micros) {
        self.get_backlog_window(class).record_latency(latency, now);
    }

    pub fn check_deadlines(&mut self, timeout: Micros, now: Micros) {
        self.queues.retain(|_, queue| {
            queue.check_deadlines(timeout, now);
            !queue.is_idle()
        });
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
        self.queues.iter_mut().find_map(|(class, queue)| {
            let must_yield = now < self.protected_until && queue.is_yielding(now) && !queue.is_empty();
            let window = self.backlog_windows.get_mut(&class.counterparty_shard);
            let full_window = window.filter(|window| must_yield && !window.has_free_slot());
            queue.is_backlog_blocked = full_window.map(Window::record_shortage).is_some();
            queue.release(now)
        })
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let unblock_at =
            self.queues.values().any(|queue| queue.is_backlog_blocked).then_some(self.protected_until);
        self.queues.values().filter_map(SendQueue::next_deadline).chain(unblock_at).min()
    }
}

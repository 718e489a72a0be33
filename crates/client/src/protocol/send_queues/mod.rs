//! The send queues of one shard, one per class of submission, and the pace of their backlog.
//!
//! Validators decide who gets what share of an overloaded shard. A queue starts only when its own class is refused, so the
//! backlog of a bot, or that for a hot account, holds back no other user of a shared client. See `docs/flow-control.md`.

mod backlog_policy;

use std::collections::BTreeMap;

use mojave_flow::{HotAccounts, SenderRank};
use mojave_types::{Micros, ShardId, ValidatorIndex};

use self::backlog_policy::{BacklogPolicy, BacklogState};
use super::latency::LoadedLatency;
use super::send_queue::{MAX_NEW_AGE, RELEASE_COST, STEADY_CREDIT, SendQueue};
use crate::CallId;

/// From 4,096 recent requests on. The new calls of a bulk sender must stay in the queue of its backlog, which bounds how
/// far they overtake it.
const MAX_RANK_GROUP: u8 = 7;
/// A yielding backlog may raise the mean latency to this multiple of the lowest.
const YIELDING_LATENCY_FACTOR: f64 = 1.15;
/// A queue lags if its wait exceeds the mean over all queued calls by that mean divided by this.
const LAG_DIVISOR: Micros = 8;
/// Validators ignore age, and a queue without answers earns nothing. So every answer earns a lagging queue this much.
const LAGGING_CREDIT: i64 = RELEASE_COST / 4;
/// A class refuses no new call until its oldest has waited for the timeout divided by this, so a batch is queued whole.
const MIN_FULL_WAIT_DIVISOR: Micros = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SendClass {
    /// Each queue has credit of its own, so neighboring ranks share one.
    rank_group: u8,
    /// The shard of the counterparty. Validators push back per channel.
    pub destination: Option<ShardId>,
    pub is_round_trip: bool,
    is_counterparty_hot: bool,
}

impl SendClass {
    pub fn new(rank: SenderRank, is_round_trip: bool, is_counterparty_hot: bool) -> Self {
        let rank_group = rank.0.div_ceil(2).min(MAX_RANK_GROUP);
        Self { rank_group, destination: None, is_round_trip, is_counterparty_hot }
    }

    pub fn with_destination(self, destination: ShardId) -> Self {
        Self { destination: Some(destination), ..self }
    }
}

/// What is known about the saved requests that have one destination and one number of hops.
#[derive(Default)]
struct Route {
    completion_latency: LoadedLatency,
    /// When the newest request that has finished was saved.
    finished_saved_at: Option<Micros>,
}

#[derive(Default)]
pub struct SendQueues {
    pub policy: BacklogPolicy,
    /// Those of the classes that are refused.
    queues: BTreeMap<SendClass, SendQueue>,
    lagging_classes: Vec<SendClass>,
    pub hot_accounts: HotAccounts,
    save_latency: LoadedLatency,
    routes: BTreeMap<(Option<ShardId>, bool), Route>,
    /// Until this time there are new submissions, to which a backlog yields.
    protected_until: Micros,
    new_call_count: usize,
}

impl SendQueues {
    pub fn new(drain_time: Micros) -> Self {
        Self { policy: BacklogPolicy::new(drain_time), ..Self::default() }
    }

    pub fn has_backlog(&self, class: SendClass) -> bool {
        self.queues.get(&class).is_some_and(|queue| !queue.is_empty())
    }

    fn is_yielding(&self, now: Micros) -> bool {
        self.policy.must_yield() && now < self.protected_until
    }

    fn count_calls(&self) -> usize {
        self.queues.values().map(SendQueue::len).sum()
    }

    /// Returns whether a new call that waits in the queue of `class` would probably reach its `timeout` there.
    pub fn is_full(&self, class: SendClass, timeout: Micros, now: Micros) -> bool {
        self.queues.get(&class).is_some_and(|queue| queue.get_wait(now) > timeout / MIN_FULL_WAIT_DIVISOR)
            && self.policy.is_full(self.count_calls(), timeout)
    }

    /// Returns whether the refused call should wait in the queue of `class`. Up to f liars can cause no wait.
    pub fn record_refusal(
        &mut self,
        class: SendClass,
        validator: ValidatorIndex,
        weak_quorum: usize,
        now: Micros,
    ) -> bool {
        self.queues.entry(class).or_default().record_refusal(validator, weak_quorum, now)
    }

    pub fn push(&mut self, class: SendClass, call: CallId, started_at: Micros, now: Micros) {
        self.queues.entry(class).or_default().push(call, started_at, now);
    }

    pub fn remove_call(&mut self, class: SendClass, call: CallId) {
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.remove_call(call);
        }
    }

    /// Returns whether a new submission may be sent without waiting in a queue.
    pub fn try_bypass(&mut self, class: SendClass, now: Micros) -> bool {
        self.protected_until = now.saturating_add(MAX_NEW_AGE);
        self.policy.period.arrival_count += 1;
        if !self.policy.must_yield() {
            let queue = self.queues.get_mut(&class).filter(|queue| !queue.is_empty());
            return queue.map(SendQueue::record_arrival).is_none();
        }
        self.new_call_count += 1;
        let queue_count = self.queues.values().filter(|queue| !queue.is_empty()).count();
        let index = self.new_call_count.checked_rem(queue_count).unwrap_or(0);
        if let Some(queue) = self.queues.values_mut().filter(|queue| !queue.is_empty()).nth(index) {
            queue.add_credit((self.policy.take_missing_releases(now) * RELEASE_COST as f64).round() as i64);
        }
        true
    }

    /// Returns what an answer earns a yielding backlog: less than it has cost while the latency is above its target.
    fn compute_yielding_credit(&self, class: SendClass) -> i64 {
        let route = self.routes.get(&(class.destination, class.is_round_trip));
        let latencies = [&self.save_latency].into_iter().chain(route.map(|route| &route.completion_latency));
        let (base, mean) = latencies.fold((0, 0), |(base, mean), part| (base + part.base, mean + part.mean));
        let ratio = YIELDING_LATENCY_FACTOR * base as f64 / mean.max(1) as f64;
        ((RELEASE_COST as f64 * ratio * ratio) as i64).clamp(RELEASE_COST / 2, STEADY_CREDIT)
    }

    /// Notes that the shard has saved a submission after `latency`, which makes the moving average `mean_latency`.
    pub fn record_answer(
        &mut self,
        class: SendClass,
        was_queued: bool,
        (latency, mean_latency): (Micros, Micros),
        now: Micros,
    ) {
        self.save_latency.record(latency, now);
        self.policy.period.answer_count += 1;
        let yielding_credit =
            self.is_yielding(now).then(|| if was_queued { self.compute_yielding_credit(class) } else { 0 });
        self.policy.period.granted_count += yielding_credit.unwrap_or(0) as f64 / RELEASE_COST as f64;
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.add_credit(yielding_credit.unwrap_or(queue.compute_answer_credit(mean_latency, now)));
            queue.record_answer(mean_latency, now);
        }
        if let Some(index) =
            (self.policy.period.answer_count as usize).checked_rem(self.lagging_classes.len())
            && yielding_credit.is_none()
        {
            self.queues
                .entry(self.lagging_classes[index])
                .and_modify(|queue| queue.add_credit(LAGGING_CREDIT));
        }
    }

    /// Notes the outcome of a request that was saved at `saved_at`. `is_timed` is false if it needed a repeated watch.
    pub fn record_outcome(&mut self, class: SendClass, saved_at: Micros, is_timed: bool, now: Micros) {
        let route = self.routes.entry((class.destination, class.is_round_trip)).or_default();
        route.finished_saved_at = route.finished_saved_at.max(Some(saved_at));
        if is_timed {
            route.completion_latency.record(now.saturating_sub(saved_at), now);
        }
    }

    /// Returns whether a request on the route of `class` has finished that was not saved before `saved_at`.
    pub fn is_overtaken(&self, class: SendClass, saved_at: Micros) -> bool {
        let route = self.routes.get(&(class.destination, class.is_round_trip));
        route.is_some_and(|route| route.finished_saved_at >= Some(saved_at))
    }

    /// Removes a call that will not be sent any more before its `timeout`.
    pub fn pop_expiring_call(&mut self, timeout: Micros, now: Micros) -> Option<CallId> {
        self.queues.values_mut().find_map(|queue| queue.pop_expiring_call(timeout, now))
    }

    pub fn follow_backlog(&mut self, timeout: Micros, now: Micros) {
        let oldest_wait = self.queues.values().map(|queue| queue.get_wait(now)).max().unwrap_or(0);
        let call_count = self.count_calls();
        self.policy.follow_backlog(BacklogState { call_count, oldest_wait }, timeout, now);
        let total_wait: Micros =
            self.queues.values().map(|queue| queue.get_wait(now) * queue.len() as Micros).sum();
        let mean_wait = total_wait / call_count.max(1) as Micros;
        let max_wait = mean_wait + mean_wait / LAG_DIVISOR;
        let lagging = self.queues.iter().filter(|(_, queue)| queue.get_wait(now) > max_wait);
        self.lagging_classes = lagging.map(|(class, _)| *class).collect();
        let is_yielding = self.is_yielding(now);
        self.queues.retain(|_, queue| {
            queue.set_yielding(is_yielding);
            !queue.is_idle(now)
        });
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
        let queue_count = self.queues.len();
        self.queues.values_mut().find_map(|queue| queue.release(queue_count, now))
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.queues.values().filter_map(|queue| queue.next_deadline(self.queues.len())).min()
    }
}

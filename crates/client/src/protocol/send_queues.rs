//! The send queues of one shard, one per class of submission, and the pace of their backlog.
//!
//! Validators decide who gets what share of an overloaded shard. A queue starts only when its own class is refused, so the
//! backlog of a bot, or that for a hot account, holds back no other user of a shared client. See `docs/flow-control.md`.

use std::collections::BTreeMap;

use mojave_flow::HotAccounts;
use mojave_types::{Micros, SenderRank, ShardId, ValidatorIndex};

use super::latency::LoadedLatency;
use super::send_queue::{MAX_NEW_AGE, RELEASE_COST, STEADY_CREDIT, SendQueue};
use crate::CallId;

/// From 4,096 recent requests on. The new calls of a bulk sender must stay in the queue of its backlog, which bounds how
/// far they overtake it.
const MAX_RANK_GROUP: u8 = 7;
/// An overload lasts while the backlog grows over each such period.
const GROWTH_PERIOD: Micros = 500_000;
/// A backlog of at most this many times the calls that went in `drain_time` stops yielding if, after as long again, the
/// latency is still over `FUTILE_LATENCY_FACTOR` times the lowest. It is then not the cause.
const SMALL_BACKLOG_FACTOR: usize = 4;
const FUTILE_LATENCY_FACTOR: Micros = 2;
/// A yielding backlog may raise the mean latency to this multiple of the lowest.
const YIELDING_LATENCY_FACTOR: f64 = 1.15;
/// Each new call earns it this much, so that it does not starve.
const YIELDING_CREDIT: i64 = RELEASE_COST / 32;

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
    /// `ClientConfig::backlog_drain_time`.
    drain_time: Micros,
    /// Those of the classes that are refused.
    queues: BTreeMap<SendClass, SendQueue>,
    pub hot_accounts: HotAccounts,
    save_latency: LoadedLatency,
    routes: BTreeMap<(Option<ShardId>, bool), Route>,
    /// The start of the current `GROWTH_PERIOD`, and the calls that were first queued in it less those that were saved.
    growth: (Micros, i64),
    /// `drain_time` after the end of the overload, unless that has passed, and the queued calls saved since that end.
    draining: Option<(Micros, usize)>,
    must_yield: bool,
    /// When a small backlog checks whether yielding has helped.
    review_at: Option<Micros>,
    /// Until this time there are new submissions, to which a backlog yields.
    protected_until: Micros,
    new_call_count: usize,
}

impl SendQueues {
    pub fn new(drain_time: Micros) -> Self {
        Self { drain_time, ..Self::default() }
    }

    pub fn has_backlog(&self, class: SendClass) -> bool {
        self.queues.get(&class).is_some_and(|queue| !queue.is_empty())
    }

    fn is_yielding(&self, now: Micros) -> bool {
        self.must_yield && now < self.protected_until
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

    pub fn push(
        &mut self,
        class: SendClass,
        call: CallId,
        started_at: Micros,
        was_queued: bool,
        now: Micros,
    ) {
        self.growth.1 += i64::from(!was_queued);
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
        if !self.must_yield {
            return self.queues.get_mut(&class).is_none_or(|queue| queue.is_empty() || queue.try_borrow());
        }
        self.new_call_count += 1;
        let index = self.new_call_count.checked_rem(self.queues.len()).unwrap_or(0);
        self.queues.values_mut().nth(index).into_iter().for_each(|queue| queue.add_credit(YIELDING_CREDIT));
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
        self.growth.1 -= i64::from(was_queued);
        self.draining.iter_mut().for_each(|(_, count)| *count += usize::from(was_queued));
        let yielding_credit =
            self.is_yielding(now).then(|| if was_queued { self.compute_yielding_credit(class) } else { 0 });
        if let Some(queue) = self.queues.get_mut(&class) {
            queue.add_credit(yielding_credit.unwrap_or(queue.compute_answer_credit(mean_latency, now)));
            queue.record_answer(mean_latency, now);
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

    /// Decides whether the overload has ended, and whether its backlog must yield.
    fn follow_backlog(&mut self, now: Micros) {
        let call_count = self.queues.values().map(SendQueue::len).sum::<usize>();
        if now.saturating_sub(self.growth.0) >= GROWTH_PERIOD {
            if self.growth.1 > 0 {
                (self.draining, self.must_yield) = (Some((now.saturating_add(self.drain_time), 0)), false);
            }
            self.growth = (now, 0);
        }
        if let Some((_, drained_count)) = self.draining.take_if(|(end, _)| *end <= now) {
            self.must_yield = self.queues.values().any(SendQueue::has_long_backlog);
            self.review_at = (call_count <= SMALL_BACKLOG_FACTOR * drained_count)
                .then(|| now.saturating_add(self.drain_time));
            self.queues.values_mut().for_each(SendQueue::forgive_debt);
        }
        let is_futile = self.review_at.take_if(|time| *time <= now).is_some()
            && self.save_latency.mean > FUTILE_LATENCY_FACTOR * self.save_latency.base;
        self.must_yield &= call_count > 0 && !is_futile;
    }

    pub fn check_deadlines(&mut self, timeout: Micros, now: Micros) {
        self.follow_backlog(now);
        let is_yielding = self.is_yielding(now);
        self.queues.retain(|_, queue| {
            queue.check_deadlines(timeout, is_yielding, now);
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

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;
    const NORMAL_LATENCY: Micros = 200_000;

    /// Answers `count` queued calls after `latency`, beside a new call, and returns how many that releases.
    fn release_after_answers(queues: &mut SendQueues, count: usize, latency: Micros, now: Micros) -> usize {
        queues.try_bypass(SendClass::new(SenderRank(1), false, false), now);
        queues.record_refusal(SendClass::default(), ValidatorIndex(0), 1, now);
        (0..count).for_each(|_| queues.record_answer(SendClass::default(), true, (latency, latency), now));
        queues.check_deadlines(60 * SECOND, now);
        std::iter::from_fn(|| queues.release(now)).count()
    }

    #[test]
    fn backlog_yields_after_its_drain_time_unless_it_is_small_and_that_does_not_help() {
        for (drained_count, latency, expected_counts) in [
            (80, NORMAL_LATENCY, 89..92),
            (80, 2 * NORMAL_LATENCY, 39..42),
            (2400, 3 * NORMAL_LATENCY, 89..92),
        ] {
            let mut queues = SendQueues::new(2 * SECOND);
            release_after_answers(&mut queues, 16, NORMAL_LATENCY, 9 * SECOND);
            (0..10_000)
                .for_each(|call| queues.push(SendClass::default(), CallId(call), 0, false, 10 * SECOND));
            queues.check_deadlines(60 * SECOND, 10 * SECOND);
            release_after_answers(&mut queues, drained_count, latency, 11 * SECOND);
            release_after_answers(&mut queues, 16, latency, 12 * SECOND);
            release_after_answers(&mut queues, 16, latency, 14 * SECOND);
            let count = release_after_answers(&mut queues, 80, latency, 15 * SECOND);
            assert!(
                expected_counts.contains(&count),
                "{count} releases at {latency} us after {drained_count}"
            );
        }
    }
}

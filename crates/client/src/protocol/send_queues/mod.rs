//! The send queues of one shard, one per class of submission, and the pace of their backlog.
//!
//! Validators decide who gets what share of an overloaded shard. A queue starts only when its own class is refused, so the
//! backlog of a bot, or that for a hot account, holds back no other user of a shared client. See `docs/flow-control.md`.

mod backlog_policy;
mod pace;

use std::collections::BTreeMap;

use mojave_flow::{HotAccounts, SenderRank};
use mojave_types::{CommitteeSize, Micros, ShardId, ValidatorIndex};

use self::backlog_policy::{BacklogPolicy, BacklogState};
use super::send_queue::SendQueue;
use crate::CallId;

/// From 4,096 recent requests on. The new calls of a bulk sender must stay in the queue of its backlog, which bounds how
/// far they overtake it.
const MAX_RANK_GROUP: u8 = 7;
/// Each queue probes by itself, so the sets of a cart's further shards share this many. It separates any three neighbors.
const LEG_GROUP_COUNT: u64 = 7;
/// A backlog yields for this long after a new submission.
const MAX_NEW_AGE: Micros = 1_000_000;
/// Validators ignore age. So an answer to a queue whose wait is below the first part of the longest earns the queue with
/// that longest wait the second number of releases.
const MAX_LEADING_WAIT_FRACTION: f64 = 0.875;
const OLDEST_QUEUE_GAIN: f64 = 0.75;
/// A class refuses no new call until its oldest has waited for the timeout divided by this, so a batch is queued whole.
const MIN_FULL_WAIT_DIVISOR: Micros = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SendClass {
    /// Each queue has credit of its own, so neighboring ranks share one.
    rank_group: u8,
    /// The shard of the counterparty. Validators push back per channel.
    pub destination: Option<ShardId>,
    /// A hash of the further shards of a cart's legs, if it has any. Any of their channels can be the one that pushes back.
    leg_group: Option<u8>,
    pub is_round_trip: bool,
    is_counterparty_hot: bool,
}

impl SendClass {
    pub fn new(rank: SenderRank, is_round_trip: bool, is_counterparty_hot: bool) -> Self {
        let rank_group = rank.0.div_ceil(2).min(MAX_RANK_GROUP);
        Self { rank_group, destination: None, leg_group: None, is_round_trip, is_counterparty_hot }
    }

    pub fn with_destinations(self, destination: ShardId, leg_shards: impl Iterator<Item = ShardId>) -> Self {
        let further_shards = leg_shards.filter(|shard| *shard != destination);
        let bits = further_shards.fold(0, |bits, shard| bits | 1 << (shard.index() % 63));
        let leg_group = (bits != 0).then_some((bits % LEG_GROUP_COUNT) as u8);
        Self { destination: Some(destination), leg_group, ..self }
    }
}

#[derive(Default)]
pub struct SendQueues {
    pub policy: BacklogPolicy,
    /// Those of the classes that are refused.
    queues: BTreeMap<SendClass, SendQueue>,
    /// The longest wait at the last poll, and its queue.
    oldest: Option<(Micros, SendClass)>,
    pub hot_accounts: HotAccounts,
    /// By destination and `is_round_trip`, when the newest request that has finished was saved.
    finished_saved_times: BTreeMap<(Option<ShardId>, bool), Micros>,
    /// Until this time there are new submissions, to which a backlog yields.
    protected_until: Micros,
    /// While the backlog yields, the first call that is not part of it.
    first_new_call: Option<CallId>,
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

    pub fn count_calls(&self) -> usize {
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
        size: CommitteeSize,
        now: Micros,
    ) -> bool {
        self.queues.entry(class).or_insert_with(|| SendQueue::new(now)).record_refusal(validator, size, now)
    }

    pub fn push(&mut self, class: SendClass, call: CallId, started_at: Micros, now: Micros) {
        self.queues.entry(class).or_insert_with(|| SendQueue::new(now)).push(call, started_at, now);
    }

    pub fn record_moved_call(&mut self, class: SendClass) {
        self.queues.entry(class).and_modify(SendQueue::record_moved_call);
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
        let queue = self.queues.get_mut(&class).filter(|queue| !queue.is_empty());
        self.policy.must_yield() || queue.map(SendQueue::record_arrival).is_none()
    }

    /// Notes that the shard has saved a call that started at `started_at`, and was last sent at `sent_at`.
    pub fn record_answer(&mut self, class: SendClass, started_at: Micros, sent_at: Micros, now: Micros) {
        if self.policy.is_paced(started_at) {
            self.policy.pace.record_answer();
        }
        self.policy.period.answer_count += 1;
        let Some(queue) = self.queues.get_mut(&class) else { return };
        queue.record_answer(sent_at, now);
        if let Some((oldest_wait, oldest_class)) = self.oldest
            && !queue.is_empty()
            && (queue.get_wait(now) as f64) < MAX_LEADING_WAIT_FRACTION * oldest_wait as f64
        {
            self.queues.entry(oldest_class).and_modify(|queue| queue.add_credit(OLDEST_QUEUE_GAIN));
        }
    }

    /// Notes the outcome of a request that was saved at `saved_at`.
    pub fn record_outcome(&mut self, class: SendClass, saved_at: Micros) {
        let newest = self.finished_saved_times.entry((class.destination, class.is_round_trip)).or_default();
        *newest = saved_at.max(*newest);
    }

    /// Returns whether a request on the route of `class` has finished that was not saved before `saved_at`.
    pub fn is_overtaken(&self, class: SendClass, saved_at: Micros) -> bool {
        self.finished_saved_times.get(&(class.destination, class.is_round_trip)) >= Some(&saved_at)
    }

    /// Removes a call that will not be sent any more before its `timeout`.
    pub fn pop_expiring_call(&mut self, timeout: Micros, now: Micros) -> Option<CallId> {
        self.queues.values_mut().find_map(|queue| queue.pop_expiring_call(timeout, now))
    }

    fn follow_backlog(&mut self, timeout: Micros, now: Micros) {
        self.oldest = self.queues.iter().map(|(class, queue)| (queue.get_wait(now), *class)).max();
        let oldest_wait = self.oldest.map_or(0, |(wait, _)| wait);
        self.policy.follow_backlog(
            BacklogState { call_count: self.count_calls(), oldest_wait },
            timeout,
            now,
        );
        if self.is_yielding(now) {
            let find_newest_call = || self.queues.values().filter_map(SendQueue::get_newest_call).max();
            self.first_new_call = self.first_new_call.or_else(|| Some(CallId(find_newest_call()?.0 + 1)));
        } else if self.first_new_call.take().is_some() {
            self.queues.values_mut().for_each(SendQueue::limit_credit);
        }
        self.queues.retain(|_, queue| {
            queue.update_credit(now);
            !queue.is_idle(now)
        });
    }

    /// Removes and returns the calls that may be sent, the oldest first.
    pub fn release_calls(&mut self, timeout: Micros, now: Micros) -> Vec<CallId> {
        self.follow_backlog(timeout, now);
        let is_yielding = self.is_yielding(now);
        let mut pace = is_yielding.then_some(&mut self.policy.pace);
        let mut queues: Vec<_> = self.queues.values_mut().filter(|queue| queue.has_credit()).collect();
        let mut calls = Vec::new();
        for queue in &mut queues {
            while let Some(call) = self.first_new_call.and_then(|first_call| queue.find_next_call(first_call))
            {
                queue.release_call(call, now);
                calls.push(call);
            }
        }
        while let Some((call, queue)) = queues
            .iter_mut()
            .filter_map(|queue| Some((queue.find_next_call(CallId(0))?, queue)))
            .min_by_key(|(call, _)| *call)
            && pace.as_mut().is_none_or(|pace| pace.try_release(now))
        {
            queue.release_call(call, now);
            calls.push(call);
        }
        calls
    }

    pub fn next_deadline(&self, now: Micros) -> Option<Micros> {
        let release_at = if self.is_yielding(now) { self.policy.pace.next_deadline() } else { 0 };
        let find_deadline =
            |queue: &SendQueue| if queue.has_credit() { Some(release_at) } else { queue.next_deadline() };
        self.queues.values().filter_map(find_deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_carts_are_paced_although_each_has_another_set_of_shards() {
        let mut queues = SendQueues::new(Micros::MAX);
        for bits in 1..4096 {
            let shards = (1..=12).filter(|index| bits >> (index - 1) & 1 == 1).map(ShardId);
            queues.push(SendClass::default().with_destinations(ShardId(0), shards), CallId(bits), 0, 0);
        }
        let probe_count = queues.release_calls(60_000_000, 2_000_000).len();
        assert!((1..=4096 / 32).contains(&probe_count), "{probe_count} of 4,095 calls were released");
    }

    #[test]
    fn new_calls_go_first_only_while_the_backlog_yields() {
        const TIMEOUT: Micros = 60_000_000;
        for (drain_time, expected) in [(2_000_000, [10_000, 10_001]), (Micros::MAX, [0, 1])] {
            let (mut queues, class, mut now) = (SendQueues::new(drain_time), SendClass::default(), 0);
            (0..10_000).for_each(|call| queues.push(class, CallId(call), now, now));
            for arrival_count in [3000; 4].into_iter().chain([10; 8]) {
                now += 500_000;
                (0..arrival_count).for_each(|_| _ = queues.try_bypass(class, now));
                (0..1000).for_each(|_| queues.record_answer(class, 0, now, now));
                queues.follow_backlog(TIMEOUT, now);
            }
            (10_000..10_002).for_each(|call| queues.push(class, CallId(call), now, now));
            assert_eq!(queues.release_calls(TIMEOUT, now)[..2], expected.map(CallId));
        }
    }
}

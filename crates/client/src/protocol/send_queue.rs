//! Holds the submissions of one class back while validators refuse it, and releases them as fast as the shard answers.
//!
//! Retrying each refused request on its own timer makes the load on the client and the shard grow with the backlog,
//! until nothing settles. Calls are released in order. Only while the backlog yields do new ones that were refused go first.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorIndex, ValidatorSet};

use crate::CallId;

/// One release costs this much credit.
pub const RELEASE_COST: i64 = 64;
/// What an answer earns while validators refuse some requests, and otherwise.
pub const STEADY_CREDIT: i64 = RELEASE_COST * 9 / 8;
const GROWTH_CREDIT: i64 = RELEASE_COST * 2;
/// A refusal returns this much, since the next validator may have room, or this one after its next commit.
const REFUSAL_CREDIT: i64 = RELEASE_COST * 2 / 3;
/// Answers come in bursts. Between them, new submissions cause this many releases on the credit of the next burst.
const MAX_BORROWED_COUNT: i64 = 1024;
/// This many submissions per interval are released while there are no answers.
const PROBE_COUNT: i64 = 32;
const PROBE_INTERVAL: Micros = 20_000;
/// While a shard answers nothing, the interval grows to the duration of that outage divided by this.
const OUTAGE_DIVISOR: Micros = 16;
const MAX_PROBE_INTERVAL: Micros = 2_000_000;
/// A backlog yields for this long after a new submission.
pub const MAX_NEW_AGE: Micros = 1_000_000;
/// How long a refusal counts as evidence of an overload.
const REFUSAL_LIFETIME: Micros = 1_000_000;

#[derive(Default)]
pub struct SendQueue {
    /// The start time of each call.
    calls: BTreeMap<CallId, Micros>,
    credit: i64,
    /// The validators that have refused the class since a time.
    refusers: (ValidatorSet, Micros),
    /// When f+1 validators had last done so.
    overloaded_at: Option<Micros>,
    /// When the debt of new submissions was last cancelled.
    forgiven_at: Micros,
    /// The time of the last probe, or when the answer to a request that follows the last answer is due.
    probed_at: Micros,
    /// The releases that the last probe may still make although `credit` is negative.
    unpaid_probe_count: i64,
    /// The time of the first probe since the last answer.
    unanswered_since: Option<Micros>,
    /// The new submissions, less the releases, within `MAX_BORROWED_COUNT`.
    owed_count: i64,
    /// While the backlog yields, the first call that is not part of it.
    first_new_call: Option<CallId>,
}

impl SendQueue {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Returns whether it is empty, has no recent refusal, and no outage has lengthened its probe interval.
    pub fn is_idle(&self, now: Micros) -> bool {
        self.is_empty()
            && self.unanswered_since.is_none()
            && now.saturating_sub(self.refusers.1) > REFUSAL_LIFETIME
    }

    /// Returns whether `weak_quorum` validators, and so an honest one, have recently refused the class.
    pub fn record_refusal(&mut self, validator: ValidatorIndex, weak_quorum: usize, now: Micros) -> bool {
        if now.saturating_sub(self.refusers.1) > REFUSAL_LIFETIME {
            self.refusers = (ValidatorSet::default(), now);
        }
        self.refusers.0.insert(validator);
        if self.refusers.0.len() >= weak_quorum {
            (self.refusers, self.overloaded_at) = ((ValidatorSet::default(), now), Some(now));
        }
        let is_overloaded = self.was_overloaded_within(REFUSAL_LIFETIME, now);
        self.add_credit(if is_overloaded { REFUSAL_CREDIT } else { 0 });
        is_overloaded
    }

    fn was_overloaded_within(&self, duration: Micros, now: Micros) -> bool {
        self.overloaded_at.is_some_and(|time| now.saturating_sub(time) <= duration)
    }

    pub fn push(&mut self, call: CallId, started_at: Micros, now: Micros) {
        if self.calls.is_empty() {
            (self.credit, self.owed_count, self.probed_at) = (0, 0, now);
        }
        self.calls.insert(call, started_at);
    }

    pub fn remove_call(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    /// Returns how long the oldest call has waited.
    pub fn get_wait(&self, now: Micros) -> Micros {
        self.calls.first_key_value().map_or(0, |(_, started_at)| now.saturating_sub(*started_at))
    }

    /// Notes a new submission that joins the queue. The oldest call may borrow the credit to be sent in its stead.
    pub fn record_arrival(&mut self) {
        self.owed_count = (self.owed_count + 1).min(MAX_BORROWED_COUNT);
    }

    fn can_borrow(&self) -> bool {
        self.first_new_call.is_none()
            && self.owed_count > 0
            && self.credit > -MAX_BORROWED_COUNT * RELEASE_COST
    }

    /// Returns what an answer earns if only refusals limit the rate. `latency` is the usual time to an answer.
    pub fn compute_answer_credit(&self, latency: Micros, now: Micros) -> i64 {
        if self.was_overloaded_within(latency, now) { STEADY_CREDIT } else { GROWTH_CREDIT }
    }

    pub fn add_credit(&mut self, credit: i64) {
        if !self.is_empty() {
            self.credit += credit;
        }
    }

    /// Cancels what new submissions have borrowed.
    fn forgive_debt(&mut self) {
        self.credit = self.credit.max(0);
    }

    /// Notes that the shard has saved a submission, which usually takes `latency`.
    pub fn record_answer(&mut self, latency: Micros, now: Micros) {
        (self.unanswered_since, self.probed_at) = (None, now.saturating_add(latency));
        // The shard may have room for far more than the answers release, as after a probe of its windows.
        if !self.was_overloaded_within(latency, now) && now.saturating_sub(self.forgiven_at) > latency {
            self.forgiven_at = now;
            self.forgive_debt();
        }
    }

    /// Removes a call that is so close to its `timeout` that sending it would waste capacity.
    pub fn pop_expiring_call(&mut self, timeout: Micros, now: Micros) -> Option<CallId> {
        let is_expiring = |started_at: &Micros| now.saturating_sub(*started_at) > timeout - timeout / 16;
        Some(self.calls.first_entry().filter(|oldest| is_expiring(oldest.get()))?.remove_entry().0)
    }

    pub fn set_yielding(&mut self, is_yielding: bool) {
        if !is_yielding {
            self.first_new_call = None;
        } else if self.first_new_call.is_none() {
            self.first_new_call = Some(CallId(self.calls.last_key_value().map_or(0, |(call, _)| call.0 + 1)));
            self.forgive_debt();
        }
    }

    /// Returns the next call that may be sent. `queue_count` queues share the probes of one.
    pub fn release(&mut self, queue_count: usize, now: Micros) -> Option<CallId> {
        self.next_deadline(queue_count).filter(|deadline| *deadline <= now)?;
        if !self.can_release() {
            self.credit += PROBE_COUNT * RELEASE_COST;
            self.probed_at = now;
            // In an outage no answer repays what new submissions have borrowed, and that must not stop the probes.
            if now.saturating_sub(*self.unanswered_since.get_or_insert(now)) > MAX_NEW_AGE {
                self.unpaid_probe_count = PROBE_COUNT;
            }
        }
        if !self.can_release() {
            return None;
        }
        let new_call = self.first_new_call.and_then(|first| self.calls.range(first..).next());
        let call = *new_call.or(self.calls.first_key_value())?.0;
        self.credit -= RELEASE_COST;
        self.owed_count = (self.owed_count - 1).max(0);
        self.unpaid_probe_count = (self.unpaid_probe_count - 1).max(0);
        self.calls.remove(&call).map(|_| call)
    }

    fn can_release(&self) -> bool {
        self.credit >= RELEASE_COST || self.unpaid_probe_count > 0 || self.can_borrow()
    }

    pub fn next_deadline(&self, queue_count: usize) -> Option<Micros> {
        let outage = self.unanswered_since.map_or(0, |since| self.probed_at.saturating_sub(since));
        let interval = (outage / OUTAGE_DIVISOR).max(PROBE_INTERVAL * queue_count as Micros);
        let probe_at = self.probed_at.saturating_add(interval.min(MAX_PROBE_INTERVAL));
        (!self.is_empty()).then_some(if self.can_release() { 0 } else { probe_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Micros = 10_000_000;

    /// Returns a queue with the calls 0 to 9,999, which have waited for `wait`.
    fn create_backlog(wait: Micros) -> SendQueue {
        let mut queue = SendQueue::default();
        (0..10_000).for_each(|call| queue.push(CallId(call), NOW - wait, NOW));
        queue
    }

    fn release_calls(queue: &mut SendQueue, now: Micros) -> Vec<u64> {
        std::iter::from_fn(|| queue.release(1, now)).map(|call| call.0).collect()
    }

    #[test]
    fn answers_release_new_calls_first_only_while_the_backlog_yields() {
        for (is_yielding, expected) in [(true, [10_000, 10_001, 0, 1]), (false, [0, 1, 2, 3])] {
            let mut queue = create_backlog(NOW);
            queue.set_yielding(is_yielding);
            (10_000..10_002).for_each(|call| queue.push(CallId(call), NOW, NOW));
            assert_eq!(queue.release(1, NOW), None);
            queue.add_credit(4 * STEADY_CREDIT);
            assert_eq!(release_calls(&mut queue, NOW), expected);
            assert_eq!(queue.pop_expiring_call(2 * NOW, NOW), None);
            assert_eq!(std::iter::from_fn(|| queue.pop_expiring_call(NOW, 2 * NOW)).count(), 9998);
            assert_eq!(queue.next_deadline(1), None);
        }
    }

    #[test]
    fn new_calls_borrow_a_bounded_credit_which_is_forgiven_once_refusals_end() {
        let mut queue = create_backlog(NOW);
        for (is_refused, expected_count) in
            [(true, MAX_BORROWED_COUNT), (true, 0), (false, MAX_BORROWED_COUNT)]
        {
            queue.overloaded_at = is_refused.then_some(NOW);
            queue.record_answer(200_000, NOW);
            (0..5000).for_each(|_| queue.record_arrival());
            assert_eq!(release_calls(&mut queue, NOW).len() as i64, expected_count);
        }
    }

    #[test]
    fn refusals_of_f_validators_queue_nothing() {
        let mut queue = SendQueue::default();
        assert!((0..300).all(|number| !queue.record_refusal(
            ValidatorIndex((number % 3) as u8),
            4,
            NOW + number
        )));
        assert!(queue.record_refusal(ValidatorIndex(9), 4, NOW + 300));
        assert!(!queue.record_refusal(ValidatorIndex(0), 4, NOW + 2 * REFUSAL_LIFETIME));
    }

    #[test]
    fn probes_need_no_answers() {
        let mut queue = create_backlog(NOW);
        assert_eq!(queue.next_deadline(1), Some(NOW + PROBE_INTERVAL));
        assert_eq!(release_calls(&mut queue, NOW + PROBE_INTERVAL).len(), PROBE_COUNT as usize);
    }

    #[test]
    fn probes_continue_while_new_calls_keep_the_credit_exhausted() {
        let mut queue = create_backlog(NOW);
        let mut now = NOW;
        while now < NOW + 30_000_000 {
            queue.credit = -MAX_BORROWED_COUNT * RELEASE_COST;
            now = queue.next_deadline(1).expect("probes must not exhaust the backlog");
            let probe_count = release_calls(&mut queue, now).len();
            assert!(
                now < NOW + 2 * MAX_NEW_AGE || probe_count == PROBE_COUNT as usize,
                "{probe_count} at {now}"
            );
        }
    }

    #[test]
    fn probes_back_off_until_the_shard_answers() {
        let mut queue = create_backlog(NOW);
        let (mut now, mut probe_count) = (NOW, 0);
        while now < NOW + 60_000_000 {
            now = queue.next_deadline(1).expect("probes must not exhaust the backlog");
            probe_count += release_calls(&mut queue, now).len();
        }
        assert!(probe_count < 4000, "{probe_count} probes in 60 s");
        assert_eq!(queue.next_deadline(1), Some(now + MAX_PROBE_INTERVAL));
        queue.record_answer(0, now);
        assert_eq!(queue.next_deadline(1), Some(now + PROBE_INTERVAL));
    }
}

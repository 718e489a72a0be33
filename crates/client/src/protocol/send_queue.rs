//! Holds submissions back while a shard is overloaded, and releases them as fast as it answers.
//!
//! Retrying each refused request on its own timer makes the load on the client and the shard grow with the backlog,
//! until nothing settles. New submissions go first, so latency is normal as soon as the overload ends. The backlog is
//! released oldest first. Soon after the overload it yields to new submissions, and gets only the slots of a window.

use std::collections::BTreeMap;

use mojave_types::Micros;

use crate::CallId;

/// One release costs this much credit. An answer earns one more and a refusal nothing, so the number in flight grows by an
/// eighth per round trip until validators refuse that eighth.
const RELEASE_COST: i64 = 8;
/// Answers come in bursts. Between them, this many new submissions are sent on the credit of the next burst.
const MAX_BORROWED_COUNT: i64 = 1024;
/// This many submissions per interval are released without answers, which restarts a shard that answered none.
const PROBE_COUNT: i64 = 32;
const PROBE_INTERVAL: Micros = 20_000;
/// While a shard answers nothing, the interval grows to the duration of that outage divided by this.
const OUTAGE_DIVISOR: Micros = 16;
const MAX_PROBE_INTERVAL: Micros = 2_000_000;
/// A submission older than this is part of the backlog, which is released oldest first.
pub const MAX_NEW_AGE: Micros = 1_000_000;

pub fn is_new_call(started_at: Micros, now: Micros) -> bool {
    now.saturating_sub(started_at) <= MAX_NEW_AGE
}

#[derive(Default)]
pub struct SendQueue {
    /// The start time of each call.
    calls: BTreeMap<CallId, Micros>,
    credit: i64,
    next_probe_at: Micros,
    /// The releases that the last probe may still make although `credit` is negative.
    unpaid_probe_count: i64,
    /// The time of the first probe since the last answer.
    unanswered_since: Option<Micros>,
    /// The new submissions that have passed the backlog, less the backlog's releases, within `MAX_BORROWED_COUNT`.
    owed_count: i64,
    /// Whether the oldest call has waited for a quarter of its timeout.
    is_overdue: bool,
    /// `ClientConfig::backlog_drain_time`.
    drain_time: Micros,
    /// `drain_time` after the end of the last interval in which new submissions exceeded the answers.
    draining_until: Micros,
    /// The start of the current interval of `MAX_NEW_AGE`, and the cost of its new submissions less its answers' credit.
    interval_start: Micros,
    excess_cost: i64,
    /// Whether the backlog must wait for a slot, or for the end of new submissions.
    pub is_backlog_blocked: bool,
    /// Whether that backlog is all that waits.
    is_paused: bool,
}

impl SendQueue {
    pub fn new(drain_time: Micros) -> Self {
        Self { drain_time, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Returns whether it is empty, and no outage has lengthened its probe interval.
    pub fn is_idle(&self) -> bool {
        self.is_empty() && self.unanswered_since.is_none()
    }

    pub fn push(&mut self, call: CallId, started_at: Micros, now: Micros) {
        if self.calls.is_empty() {
            (self.credit, self.owed_count, self.next_probe_at) = (0, 0, self.compute_probe_time(now));
            (self.interval_start, self.excess_cost) = (now, 0);
            self.draining_until = now.saturating_add(self.drain_time);
        }
        self.calls.insert(call, started_at);
        self.is_paused = false;
    }

    pub fn remove_call(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    /// Returns whether the backlog has had its `drain_time`.
    pub fn is_yielding(&self, now: Micros) -> bool {
        now >= self.draining_until
    }

    /// Notes the first attempt of a submission.
    pub fn record_arrival(&mut self) {
        self.excess_cost += RELEASE_COST;
    }

    /// Postpones the next probe, since the shard has refused a submission while it answers others.
    pub fn record_refusal(&mut self, mean_latency: Micros, now: Micros) {
        if self.unanswered_since.is_none() {
            self.next_probe_at = now.saturating_add(mean_latency.min(MAX_PROBE_INTERVAL));
        }
    }

    /// Returns whether a submission may be sent without waiting in the queue.
    pub fn try_bypass(&mut self, started_at: Micros, now: Micros) -> bool {
        if self.is_empty() {
            return true;
        }
        if !is_new_call(started_at, now) {
            return false;
        }
        let can_borrow = self.can_borrow();
        if can_borrow {
            self.charge_release(true);
        }
        can_borrow
    }

    fn can_borrow(&self) -> bool {
        self.credit > -MAX_BORROWED_COUNT * RELEASE_COST
    }

    fn charge_release(&mut self, is_new: bool) {
        self.credit -= RELEASE_COST;
        let owed_count = self.owed_count + if is_new { 1 } else { -1 };
        self.owed_count = owed_count.clamp(-MAX_BORROWED_COUNT, MAX_BORROWED_COUNT);
    }

    /// Returns whether the oldest call may be sent on the credit that new submissions would borrow.
    fn has_priority(&self) -> bool {
        self.is_overdue && !self.is_backlog_blocked && self.owed_count > 0 && self.can_borrow()
    }

    fn compute_probe_time(&self, now: Micros) -> Micros {
        let outage = self.unanswered_since.map_or(0, |since| now.saturating_sub(since));
        now.saturating_add((outage / OUTAGE_DIVISOR).clamp(PROBE_INTERVAL, MAX_PROBE_INTERVAL))
    }

    /// Notes that the shard has saved a submission.
    pub fn record_answer(&mut self) {
        self.unanswered_since = None;
        if !self.is_empty() {
            self.credit += RELEASE_COST + 1;
            self.excess_cost -= RELEASE_COST + 1;
        }
    }

    /// Drops the calls that are so close to their `timeout` that sending them would waste capacity, and notes whether
    /// the others are overdue.
    pub fn check_deadlines(&mut self, timeout: Micros, now: Micros) {
        if now.saturating_sub(self.interval_start) >= MAX_NEW_AGE {
            if self.excess_cost > PROBE_COUNT * RELEASE_COST && self.has_new_call(now) {
                self.draining_until = now.saturating_add(self.drain_time);
            }
            (self.interval_start, self.excess_cost) = (now, 0);
        }
        let is_expiring = |started_at: &Micros| now.saturating_sub(*started_at) > timeout - timeout / 16;
        while let Some(oldest) = self.calls.first_entry().filter(|oldest| is_expiring(oldest.get())) {
            oldest.remove();
        }
        let oldest = self.calls.first_key_value();
        self.is_overdue = oldest.is_some_and(|(_, started_at)| now.saturating_sub(*started_at) > timeout / 4);
    }

    fn has_new_call(&self, now: Micros) -> bool {
        self.calls.last_key_value().is_some_and(|(_, started_at)| is_new_call(*started_at, now))
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
        self.is_paused = self.is_backlog_blocked && !self.has_new_call(now);
        if self.is_paused {
            self.credit = self.credit.min(MAX_BORROWED_COUNT * RELEASE_COST);
        }
        self.next_deadline().filter(|deadline| *deadline <= now)?;
        if !self.can_release() {
            self.credit += PROBE_COUNT * RELEASE_COST;
            self.next_probe_at = self.compute_probe_time(now);
            // In an outage no answer repays what new submissions have borrowed, and that must not stop the probes.
            if now.saturating_sub(*self.unanswered_since.get_or_insert(now)) > MAX_NEW_AGE {
                self.unpaid_probe_count = PROBE_COUNT;
            }
        }
        if !self.can_release() {
            return None;
        }
        let is_new = self.has_new_call(now) && !self.has_priority();
        self.charge_release(is_new);
        self.unpaid_probe_count = (self.unpaid_probe_count - 1).max(0);
        if is_new { self.calls.pop_last() } else { self.calls.pop_first() }.map(|(call, _)| call)
    }

    fn can_release(&self) -> bool {
        self.credit >= RELEASE_COST || self.unpaid_probe_count > 0 || self.has_priority()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        (!self.is_empty() && !self.is_paused).then_some(if self.can_release() {
            0
        } else {
            self.next_probe_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRAIN_TIME: Micros = 5_000_000;
    const NOW: Micros = 10_000_000;

    /// Returns a queue whose calls 0 to 9,999 are old.
    fn create_backlog() -> SendQueue {
        let mut queue = SendQueue::new(DRAIN_TIME);
        (0..10_000).for_each(|call| queue.push(CallId(call), 0, NOW));
        queue
    }

    fn release_after_answers(queue: &mut SendQueue, answer_count: usize) -> Vec<u64> {
        (0..answer_count).for_each(|_| queue.record_answer());
        std::iter::from_fn(|| queue.release(NOW)).map(|call| call.0).collect()
    }

    #[test]
    fn answers_release_new_calls_and_then_the_oldest() {
        let mut queue = create_backlog();
        (10_000..10_002).for_each(|call| queue.push(CallId(call), NOW, NOW));
        assert_eq!(queue.release(NOW), None);
        assert_eq!(release_after_answers(&mut queue, 4), [10_001, 10_000, 0, 1]);
        queue.check_deadlines(2 * NOW, NOW);
        assert!(!queue.is_empty());
        queue.check_deadlines(NOW + PROBE_INTERVAL, NOW);
        assert_eq!(queue.next_deadline(), None);
    }

    #[test]
    fn blocked_backlog_releases_only_new_calls() {
        let mut queue = create_backlog();
        queue.is_backlog_blocked = true;
        queue.push(CallId(10_000), NOW, NOW);
        assert_eq!(release_after_answers(&mut queue, 80), [10_000]);
        assert_eq!(queue.next_deadline(), None);
        queue.is_backlog_blocked = false;
        assert_eq!(release_after_answers(&mut queue, 0).len(), 89);
    }

    #[test]
    fn new_calls_borrow_from_the_backlog() {
        let mut queue = create_backlog();
        assert!(!queue.try_bypass(0, NOW));
        let bypass_count = (0..5000).filter(|_| queue.try_bypass(NOW, NOW)).count();
        assert_eq!(bypass_count, MAX_BORROWED_COUNT as usize);
        assert_eq!(release_after_answers(&mut queue, bypass_count).len(), bypass_count / 8);
    }

    #[test]
    fn probes_need_no_answers() {
        let mut queue = create_backlog();
        assert_eq!(queue.next_deadline(), Some(NOW + PROBE_INTERVAL));
        assert_eq!(std::iter::from_fn(|| queue.release(NOW + PROBE_INTERVAL)).count(), PROBE_COUNT as usize);
    }

    #[test]
    fn probes_continue_while_new_calls_keep_the_credit_exhausted() {
        let mut queue = create_backlog();
        let mut now = NOW;
        while now < NOW + 30_000_000 {
            while queue.try_bypass(now, now) {}
            now = queue.next_deadline().expect("probes must not exhaust the backlog");
            let probe_count = std::iter::from_fn(|| queue.release(now)).count();
            assert!(
                now < NOW + 2 * MAX_NEW_AGE || probe_count == PROBE_COUNT as usize,
                "{probe_count} at {now}"
            );
        }
    }

    #[test]
    fn probes_back_off_until_the_shard_answers() {
        let mut queue = create_backlog();
        let (mut now, mut probe_count) = (NOW, 0);
        while now < NOW + 60_000_000 {
            now = queue.next_deadline().expect("probes must not exhaust the backlog");
            probe_count += std::iter::from_fn(|| queue.release(now)).count();
        }
        assert!(probe_count < 4000, "{probe_count} probes in 60 s");
        assert_eq!(queue.compute_probe_time(now), now + MAX_PROBE_INTERVAL);
        queue.record_answer();
        assert_eq!(queue.compute_probe_time(now), now + PROBE_INTERVAL);
    }
}

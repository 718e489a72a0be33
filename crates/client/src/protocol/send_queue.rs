//! Holds submissions back while a shard is overloaded, and releases them as fast as it answers.
//!
//! Retrying each refused request on its own timer makes the load on the client and the shard grow with the backlog,
//! until nothing settles. New submissions go first, so latency is normal as soon as the overload ends. The backlog is
//! released oldest first, and is entitled to one release per new submission: from spare capacity at first, and from any
//! once it is overdue. Beyond that it gets only what a latency target allows.

use std::collections::BTreeMap;

use mojave_types::Micros;

use crate::CallId;

/// One release costs this much credit. An answer earns one more or one less, so the number in flight changes by an
/// eighth per round trip.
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
const MAX_NEW_AGE: Micros = 1_000_000;
/// The base latency may rise by the elapsed time divided by this, so that it follows a route that became longer.
const BASE_DRIFT_DIVISOR: Micros = 4000;
/// The median latency, relative to the base, up to which the backlog grows its rate: at first, and once it yields.
const DRAINING_LATENCY_PERCENT: Micros = 150;
const YIELDING_LATENCY_PERCENT: Micros = 110;

/// What the queues of one shard have in common.
#[derive(Default)]
pub struct LatencyTarget {
    /// The lowest mean latency, and when it was measured.
    base_latency: Option<(Micros, Micros)>,
    /// Until this time there are new submissions, for whose sake an overdue backlog keeps the target.
    protected_until: Micros,
}

impl LatencyTarget {
    fn get_base_latency(&self, now: Micros) -> Micros {
        self.base_latency
            .map_or(Micros::MAX, |(base, time)| base + now.saturating_sub(time) / BASE_DRIFT_DIVISOR)
    }

    pub fn record_mean(&mut self, mean_latency: Micros, now: Micros) {
        if mean_latency < self.get_base_latency(now) {
            self.base_latency = Some((mean_latency, now));
        }
    }

    pub fn record_submission(&mut self, started_at: Micros, now: Micros) {
        if now.saturating_sub(started_at) <= MAX_NEW_AGE {
            self.protected_until = now.saturating_add(MAX_NEW_AGE);
        }
    }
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
    /// `drain_time` after the newest push, and the releases between the two.
    draining_until: Micros,
    drained_count: usize,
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
        }
        self.calls.insert(call, started_at);
        (self.draining_until, self.drained_count) = (now.saturating_add(self.drain_time), 0);
    }

    pub fn remove_call(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    /// Returns whether the backlog has had its `drain_time`, and would need more than as long again.
    fn is_yielding(&self, now: Micros) -> bool {
        now >= self.draining_until && self.calls.len() > self.drained_count
    }

    /// Returns whether a submission may be sent without waiting in the queue.
    pub fn try_bypass(&mut self, started_at: Micros, now: Micros) -> bool {
        if self.is_empty() {
            return true;
        }
        if now.saturating_sub(started_at) > MAX_NEW_AGE {
            return false;
        }
        let can_borrow = self.can_borrow();
        if can_borrow {
            self.charge_release(true);
        }
        can_borrow
    }

    /// Notes a new submission of another class, which entitles the backlog to a release as one of its own class does.
    pub fn record_overtaking(&mut self, started_at: Micros, now: Micros) {
        if !self.is_empty() && now.saturating_sub(started_at) <= MAX_NEW_AGE {
            self.owed_count = (self.owed_count + 1).min(MAX_BORROWED_COUNT);
            // Its answer would have earned this much more than it cost.
            self.credit += i64::from(self.owed_count > 0);
        }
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
        self.is_overdue && self.owed_count > 0 && self.can_borrow()
    }

    fn compute_probe_time(&self, now: Micros) -> Micros {
        let outage = self.unanswered_since.map_or(0, |since| now.saturating_sub(since));
        now.saturating_add((outage / OUTAGE_DIVISOR).clamp(PROBE_INTERVAL, MAX_PROBE_INTERVAL))
    }

    /// Notes that the shard has saved a submission after `latency`, which makes the moving average `mean_latency`.
    pub fn record_answer(
        &mut self,
        target: &LatencyTarget,
        latency: Micros,
        mean_latency: Micros,
        now: Micros,
    ) {
        self.unanswered_since = None;
        if !self.is_empty() {
            let percent =
                if self.is_yielding(now) { YIELDING_LATENCY_PERCENT } else { DRAINING_LATENCY_PERCENT };
            // Without a target only refusals limit the rate. Large batches then give the most goodput.
            let has_target = self.owed_count <= 0 && (now < target.protected_until || !self.is_overdue);
            let is_slow = latency > target.get_base_latency(now).saturating_mul(percent) / 100;
            self.credit += RELEASE_COST + if has_target && is_slow { -1 } else { 1 };
            if is_slow {
                self.next_probe_at = now.saturating_add(mean_latency);
            }
        }
    }

    /// Drops the calls that are so close to their `timeout` that sending them would waste capacity, and notes whether
    /// the others are overdue.
    pub fn check_deadlines(&mut self, timeout: Micros, now: Micros) {
        let is_expiring = |started_at: &Micros| now.saturating_sub(*started_at) > timeout - timeout / 16;
        while let Some(oldest) = self.calls.first_entry().filter(|oldest| is_expiring(oldest.get())) {
            oldest.remove();
        }
        let oldest = self.calls.first_key_value();
        self.is_overdue = oldest.is_some_and(|(_, started_at)| now.saturating_sub(*started_at) > timeout / 4);
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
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
        let (_, newest_start) = self.calls.last_key_value()?;
        let is_new = now.saturating_sub(*newest_start) <= MAX_NEW_AGE && !self.has_priority();
        self.charge_release(is_new);
        self.unpaid_probe_count = (self.unpaid_probe_count - 1).max(0);
        self.drained_count += usize::from(now < self.draining_until);
        if is_new { self.calls.pop_last() } else { self.calls.pop_first() }.map(|(call, _)| call)
    }

    fn can_release(&self) -> bool {
        self.credit >= RELEASE_COST || self.unpaid_probe_count > 0 || self.has_priority()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        (!self.is_empty()).then_some(if self.can_release() { 0 } else { self.next_probe_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL_LATENCY: Micros = 200_000;
    const DRAIN_TIME: Micros = 5_000_000;
    const NOW: Micros = 10_000_000;
    const TARGET: LatencyTarget =
        LatencyTarget { base_latency: Some((NORMAL_LATENCY, 0)), protected_until: 0 };

    /// Returns a queue whose calls 0 to 9,999 are old.
    fn create_backlog() -> SendQueue {
        let mut queue = SendQueue::new(DRAIN_TIME);
        (0..10_000).for_each(|call| queue.push(CallId(call), 0, NOW));
        queue
    }

    fn release_after_answers(queue: &mut SendQueue, answer_count: usize, latency: Micros) -> Vec<u64> {
        (0..answer_count).for_each(|_| queue.record_answer(&TARGET, latency, latency, NOW));
        std::iter::from_fn(|| queue.release(NOW)).map(|call| call.0).collect()
    }

    #[test]
    fn answers_release_new_calls_and_then_the_oldest() {
        let mut queue = create_backlog();
        (10_000..10_002).for_each(|call| queue.push(CallId(call), NOW, NOW));
        assert_eq!(queue.release(NOW), None);
        assert_eq!(release_after_answers(&mut queue, 4, NORMAL_LATENCY), [10_001, 10_000, 0, 1]);
        queue.check_deadlines(2 * NOW, NOW);
        assert!(!queue.is_empty());
        queue.check_deadlines(NOW + NORMAL_LATENCY, NOW);
        assert_eq!(queue.next_deadline(), None);
    }

    #[test]
    fn backlog_rate_grows_at_normal_latency_and_shrinks_above_it() {
        let mut queue = create_backlog();
        assert_eq!(release_after_answers(&mut queue, 80, NORMAL_LATENCY).len(), 90);
        assert_eq!(release_after_answers(&mut queue, 80, 2 * NORMAL_LATENCY).len(), 70);
        assert_eq!(queue.next_deadline(), Some(NOW + 2 * NORMAL_LATENCY));
    }

    #[test]
    fn new_calls_borrow_from_the_backlog_and_saturation_lifts_the_latency_target() {
        let mut queue = create_backlog();
        assert!(!queue.try_bypass(0, NOW));
        let bypass_count = (0..5000).filter(|_| queue.try_bypass(NOW, NOW)).count();
        assert_eq!(bypass_count, MAX_BORROWED_COUNT as usize);
        assert_eq!(
            release_after_answers(&mut queue, bypass_count, 4 * NORMAL_LATENCY).len(),
            bypass_count / 8
        );
    }

    #[test]
    fn backlog_yields_after_its_drain_time_unless_most_of_it_is_gone() {
        for (drained_count, expected_count) in [(80, 70), (4800, 90)] {
            let mut queue = create_backlog();
            release_after_answers(&mut queue, drained_count, NORMAL_LATENCY);
            let (latency, now) = (NORMAL_LATENCY * 5 / 4, NOW + DRAIN_TIME);
            queue.next_probe_at = Micros::MAX;
            (0..80).for_each(|_| queue.record_answer(&TARGET, latency, latency, now));
            assert_eq!(std::iter::from_fn(|| queue.release(now)).count(), expected_count);
        }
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
        queue.record_answer(&TARGET, NORMAL_LATENCY, NORMAL_LATENCY, now);
        assert_eq!(queue.compute_probe_time(now), now + PROBE_INTERVAL);
    }
}

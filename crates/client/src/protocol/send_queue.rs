//! Holds the submissions of one class back while validators refuse it, and releases them as fast as the shard answers.
//!
//! The rate of releases follows those of answers and of new calls, and never that of refusals. So a waiting call costs the
//! validators nothing, however long the queue is. Once the refusals end, the rate at least doubles per round trip. Calls are
//! released in order. Only while the backlog yields do new ones that were refused go first. See
//! `journal/decisions/backlog-pacing.md`.

use std::collections::BTreeMap;

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

use crate::CallId;

/// While its class is refused, a queue releases calls as fast as they arrive, within these multiples of the rate of answers.
const MIN_GAIN: f64 = 1.25;
const MAX_GAIN: f64 = 2.0;
/// The upper bound also has this many releases per microsecond, unless there was no answer for `OUTAGE_DURATION`.
const EXTRA_RATE: f64 = 250e-6;
const OUTAGE_DURATION: Micros = 1_000_000;
/// The rate of answers is a mean over about this long. A channel's slots become free in bursts, and not when the answers come.
const RATE_DURATION: Micros = 500_000;
/// Releases are collected for this long, so that they share writes.
pub const RELEASE_INTERVAL: Micros = 20_000;
/// The most calls that a move releases at once.
const MAX_BURST_COUNT: f64 = 1024.0;
/// A queue that has released nothing for `PROBE_INTERVAL` releases its length divided by this, within the two bounds.
const PROBE_DIVISOR: usize = 32;
const MIN_PROBE_COUNT: usize = 2;
const MAX_PROBE_COUNT: usize = 64;
const PROBE_INTERVAL: Micros = 150_000;
/// While a shard answers nothing, the interval grows to the duration of that outage divided by this.
const OUTAGE_DIVISOR: Micros = 16;
const MAX_PROBE_INTERVAL: Micros = 2_000_000;
/// How long a refusal counts as evidence of an overload.
const REFUSAL_LIFETIME: Micros = 1_000_000;

#[derive(Default)]
pub struct SendQueue {
    /// The start time of each call.
    calls: BTreeMap<CallId, Micros>,
    /// The number of calls that may be released.
    credit: f64,
    /// When `credit` last followed the rates, and the arrivals since then that have earned none.
    updated_at: Micros,
    arrival_count: u32,
    /// The answers of about the last `RATE_DURATION`.
    recent_answer_count: f64,
    /// The time of the last answer, or of the first refusal.
    answered_at: Micros,
    /// The validators that have refused the class since a time.
    refusers: (ValidatorSet, Micros),
    /// When 2f+1 validators had last done so, unless the shard has answered a call that was sent later.
    refused_at: Option<Micros>,
    /// When the queue last released a call, or began to hold one.
    released_at: Micros,
}

impl SendQueue {
    pub fn new(now: Micros) -> Self {
        Self { updated_at: now, answered_at: now, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Returns whether it is empty and has no recent refusal.
    pub fn is_idle(&self, now: Micros) -> bool {
        self.is_empty() && now.saturating_sub(self.refusers.1) > REFUSAL_LIFETIME
    }

    /// Returns whether the refused call must wait. That needs f+1 validators, and so an honest one, to have refused the
    /// class. The rate is limited only once 2f+1 have, since the others may have room for all calls.
    pub fn record_refusal(&mut self, validator: ValidatorIndex, size: CommitteeSize, now: Micros) -> bool {
        if now.saturating_sub(self.refusers.1) > REFUSAL_LIFETIME {
            self.refusers = (ValidatorSet::default(), now);
        }
        self.refusers.0.insert(validator);
        if self.refusers.0.len() >= size.quorum() {
            // Only a yielding backlog has credit left over.
            self.credit = self.credit.fract();
            (self.refusers, self.refused_at) = ((ValidatorSet::default(), now), Some(now));
        }
        self.refusers.0.len() >= size.weak_quorum() || self.refused_at.is_some() || !self.is_empty()
    }

    pub fn push(&mut self, call: CallId, started_at: Micros, now: Micros) {
        if self.calls.is_empty() {
            self.update_credit(now);
            (self.credit, self.released_at) = (0.0, now);
        }
        self.calls.insert(call, started_at);
    }

    pub fn remove_call(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    pub fn get_newest_call(&self) -> Option<CallId> {
        self.calls.keys().next_back().copied()
    }

    /// Returns how long the oldest call has waited.
    pub fn get_wait(&self, now: Micros) -> Micros {
        self.calls.first_key_value().map_or(0, |(_, started_at)| now.saturating_sub(*started_at))
    }

    /// Notes a new submission that joins the queue.
    pub fn record_arrival(&mut self) {
        match self.refused_at {
            Some(_) => self.arrival_count += 1,
            None => self.add_credit(1.0),
        }
    }

    /// Notes that a call has joined the queue because its bucket has moved. The refusals of its old route say nothing here.
    pub fn record_moved_call(&mut self) {
        self.add_credit(if self.credit < MAX_BURST_COUNT { 1.0 } else { 0.0 });
    }

    pub fn add_credit(&mut self, credit: f64) {
        self.credit += credit;
    }

    /// Notes that the shard has saved a submission that was sent at `sent_at`.
    pub fn record_answer(&mut self, sent_at: Micros, now: Micros) {
        (self.recent_answer_count, self.answered_at) = (self.recent_answer_count + 1.0, now);
        self.refused_at.take_if(|refused_at| *refused_at <= sent_at);
        self.add_credit(f64::from(self.refused_at.is_none()));
    }

    /// Removes a call that is so close to its `timeout` that sending it would waste capacity.
    pub fn pop_expiring_call(&mut self, timeout: Micros, now: Micros) -> Option<CallId> {
        let is_expiring = |started_at: &Micros| now.saturating_sub(*started_at) > timeout - timeout / 16;
        Some(self.calls.first_entry().filter(|oldest| is_expiring(oldest.get()))?.remove_entry().0)
    }

    /// Drops the credit that the pace of a yielding backlog has left over, which would release it all at once.
    pub fn limit_credit(&mut self) {
        self.credit = self.credit.min(MAX_BURST_COUNT);
    }

    /// Grants the credit for the time since the last update, and that for a probe if one is due.
    pub fn update_credit(&mut self, now: Micros) {
        let elapsed = now.saturating_sub(self.updated_at);
        if elapsed < RELEASE_INTERVAL {
            return;
        }
        let answer_count = self.recent_answer_count * (elapsed as f64 / RATE_DURATION as f64).min(1.0);
        let extra_rate = if now - self.answered_at < OUTAGE_DURATION { EXTRA_RATE } else { 0.0 };
        let max_count = MAX_GAIN * answer_count + extra_rate * elapsed as f64;
        self.credit += f64::from(self.arrival_count).clamp(MIN_GAIN * answer_count, max_count);
        self.recent_answer_count -= answer_count;
        (self.updated_at, self.arrival_count) = (now, 0);
        if self.credit < 1.0 && self.get_probe_time() <= now {
            self.credit += (self.len() / PROBE_DIVISOR).clamp(MIN_PROBE_COUNT, MAX_PROBE_COUNT) as f64;
        }
    }

    fn get_probe_time(&self) -> Micros {
        let outage = self.released_at.saturating_sub(self.answered_at);
        self.released_at.saturating_add((outage / OUTAGE_DIVISOR).clamp(PROBE_INTERVAL, MAX_PROBE_INTERVAL))
    }

    pub fn has_credit(&self) -> bool {
        self.credit >= 1.0 && !self.is_empty()
    }

    /// Returns the oldest call from `first_call` on, if one may be sent.
    pub fn find_next_call(&self, first_call: CallId) -> Option<CallId> {
        self.calls.range(first_call..).next().map(|(call, _)| *call).filter(|_| self.has_credit())
    }

    pub fn release_call(&mut self, call: CallId, now: Micros) {
        (self.credit, self.released_at) = (self.credit - 1.0, now);
        self.calls.remove(&call);
    }

    /// Returns when `update_credit` may next grant a release.
    pub fn next_deadline(&self) -> Option<Micros> {
        let has_rate = self.recent_answer_count >= 1.0 || self.arrival_count > 0;
        let due_at = if has_rate { 0 } else { self.get_probe_time() };
        (!self.is_empty()).then_some(due_at.max(self.updated_at.saturating_add(RELEASE_INTERVAL)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Micros = 10_000_000;

    /// Returns a refused queue with the calls 0 to 9,999.
    fn create_backlog() -> SendQueue {
        let mut queue = SendQueue::new(NOW);
        assert!(queue.record_refusal(ValidatorIndex(0), CommitteeSize(1), NOW));
        (0..10_000).for_each(|call| queue.push(CallId(call), 0, NOW));
        queue
    }

    fn release_calls(queue: &mut SendQueue, now: Micros) -> Vec<u64> {
        queue.update_credit(now);
        let release_call = || {
            let call = queue.find_next_call(CallId(0))?;
            queue.release_call(call, now);
            Some(call.0)
        };
        std::iter::from_fn(release_call).collect()
    }

    #[test]
    fn calls_leave_in_order_until_they_expire() {
        let mut queue = create_backlog();
        assert!(release_calls(&mut queue, NOW).is_empty());
        queue.add_credit(4.0);
        assert_eq!(queue.find_next_call(CallId(5000)), Some(CallId(5000)));
        assert_eq!(release_calls(&mut queue, NOW), [0, 1, 2, 3]);
        assert_eq!(queue.pop_expiring_call(2 * NOW, NOW), None);
        assert_eq!(std::iter::from_fn(|| queue.pop_expiring_call(NOW, 2 * NOW)).count(), 9996);
        assert_eq!(queue.next_deadline(), None);
    }

    #[test]
    fn releases_follow_the_arrivals_within_multiples_of_the_answers() {
        for (arrival_count, expected_count) in [(0, 125), (150, 150), (5000, 205)] {
            let mut queue = create_backlog();
            // These are 100 per `RELEASE_INTERVAL`.
            (0..2500).for_each(|_| queue.record_answer(NOW - 1, NOW));
            (0..arrival_count).for_each(|_| queue.record_arrival());
            assert_eq!(release_calls(&mut queue, NOW + RELEASE_INTERVAL).len(), expected_count);
        }
    }

    #[test]
    fn each_new_call_releases_one_once_refusals_end() {
        let mut queue = create_backlog();
        queue.record_answer(NOW, NOW);
        (0..5000).for_each(|_| queue.record_arrival());
        assert_eq!(release_calls(&mut queue, NOW).len(), 5001);
    }

    #[test]
    fn refusals_of_f_validators_queue_nothing() {
        let (mut queue, size) = (SendQueue::new(NOW), CommitteeSize(10));
        assert!((0..300).all(|number| !queue.record_refusal(
            ValidatorIndex((number % 3) as u8),
            size,
            NOW + number
        )));
        assert!(queue.record_refusal(ValidatorIndex(9), size, NOW + 300));
        assert!(!queue.record_refusal(ValidatorIndex(0), size, NOW + 2 * REFUSAL_LIFETIME));
    }

    #[test]
    fn probes_need_no_answers_and_back_off_until_the_shard_answers() {
        let mut queue = create_backlog();
        let (mut now, mut probe_count) = (NOW, 0);
        while now < NOW + 60_000_000 {
            now = queue.next_deadline().expect("probes must not exhaust the backlog");
            assert_eq!(release_calls(&mut queue, now).len(), MAX_PROBE_COUNT);
            probe_count += MAX_PROBE_COUNT;
        }
        assert!(probe_count < 5000, "{probe_count} probes in 60 s");
        assert_eq!(queue.next_deadline(), Some(now + MAX_PROBE_INTERVAL));
        queue.record_answer(0, now);
        assert_eq!(queue.get_probe_time(), now + PROBE_INTERVAL);
    }
}

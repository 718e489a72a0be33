//! Holds submissions back while a shard is overloaded, and releases them as fast as it answers.
//!
//! Retrying each refused request on its own timer makes the load on the client and the shard grow with the backlog,
//! until nothing settles. The newest submission goes first, so that latency is normal as soon as the overload ends.

use std::collections::BTreeSet;

use mojave_types::Micros;

use crate::CallId;

/// One release costs this much credit and one answer earns one more, so the rate grows by an eighth per round trip.
const RELEASE_COST: usize = 8;
/// This many submissions per interval are released without answers, which restarts a shard that answered none.
const PROBE_COUNT: usize = 32;
const PROBE_INTERVAL: Micros = 20_000;

#[derive(Default)]
pub struct SendQueue {
    calls: BTreeSet<CallId>,
    credit: usize,
    next_probe_at: Micros,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn push(&mut self, call: CallId, now: Micros) {
        if self.calls.is_empty() {
            (self.credit, self.next_probe_at) = (0, now.saturating_add(PROBE_INTERVAL));
        }
        self.calls.insert(call);
    }

    /// Notes that the shard has saved a submission.
    pub fn record_answer(&mut self) {
        self.credit = self.credit.saturating_add(RELEASE_COST + 1);
    }

    /// Drops the calls before `oldest_call`, which have ended.
    pub fn remove_before(&mut self, oldest_call: CallId) {
        while self.calls.first().is_some_and(|call| *call < oldest_call) {
            self.calls.pop_first();
        }
    }

    /// Returns the next call that may be sent.
    pub fn release(&mut self, now: Micros) -> Option<CallId> {
        self.next_deadline().filter(|deadline| *deadline <= now)?;
        if self.credit < RELEASE_COST {
            self.credit += PROBE_COUNT * RELEASE_COST;
            self.next_probe_at = now.saturating_add(PROBE_INTERVAL);
        }
        self.credit -= RELEASE_COST;
        self.calls.pop_last()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        (!self.is_empty()).then_some(if self.credit >= RELEASE_COST { 0 } else { self.next_probe_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_release_the_newest_calls_and_probes_need_none() {
        let mut queue = SendQueue::default();
        (0..100).for_each(|call| queue.push(CallId(call), 0));
        assert_eq!(queue.release(0), None);

        (0..8).for_each(|_| queue.record_answer());
        let released: Vec<_> = std::iter::from_fn(|| queue.release(0)).map(|call| call.0).collect();
        assert_eq!(released, [99, 98, 97, 96, 95, 94, 93, 92, 91]);

        assert_eq!(queue.next_deadline(), Some(PROBE_INTERVAL));
        assert_eq!(std::iter::from_fn(|| queue.release(PROBE_INTERVAL)).count(), PROBE_COUNT);
        queue.remove_before(CallId(100));
        assert_eq!(queue.next_deadline(), None);
    }
}

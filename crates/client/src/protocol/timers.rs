//! Coarse timers that are never cancelled. The owner of a timer ignores it if it is no longer due.

use std::collections::BTreeMap;

use mojave_types::{Micros, ValidatorId};

use crate::CallId;

/// Timers are rounded up to this, so that many share one wake-up.
const RESOLUTION: Micros = 4000;

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    Submission(CallId),
    DelayedRead(CallId),
    Ping(ValidatorId),
    Probe(u64),
    ReadBatch(u64),
    Follower(CallId),
    HeaderPath(CallId),
}

impl Timer {
    pub fn get_submission(&self) -> Option<CallId> {
        if let Self::Submission(call) = self { Some(*call) } else { None }
    }
}

#[derive(Default)]
pub struct Timers(BTreeMap<Micros, Vec<Timer>>);

impl Timers {
    /// Schedules `timer` strictly after `time`, so that a delay of 0 cannot loop within one poll.
    pub fn schedule(&mut self, time: Micros, timer: Timer) {
        self.0.entry((time - time % RESOLUTION).saturating_add(RESOLUTION)).or_default().push(timer);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.0.keys().next().copied()
    }

    pub fn take_due(&mut self, now: Micros) -> Vec<Timer> {
        let mut due = Vec::new();
        while let Some(slot) = self.0.first_entry().filter(|slot| *slot.key() <= now) {
            due.append(&mut slot.remove());
        }
        due
    }
}

//! The committed requests that one shard has not acknowledged.

use std::collections::VecDeque;

use mojave_types::Micros;

use super::slot::Slot;

struct CommittedRequest {
    slot: Slot,
    admitted_at: Micros,
    /// The length of the channel to that shard after the commit, once that is executed.
    sent_count: Option<u64>,
}

#[derive(Default)]
pub(super) struct Backlog(VecDeque<CommittedRequest>);

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push_request(&mut self, slot: Slot, admitted_at: Micros) {
        self.0.push_back(CommittedRequest { slot, admitted_at, sent_count: None });
    }

    /// Assigns `sent_count` to the requests that were pushed since the last call.
    pub fn record_execution(&mut self, sent_count: u64) {
        for request in self.0.iter_mut().rev().take_while(|request| request.sent_count.is_none()) {
            request.sent_count = Some(sent_count);
        }
    }

    /// Removes the oldest request if `acknowledged_count` covers it, and returns its slot and `admitted_at`.
    pub fn pop_acknowledged(&mut self, acknowledged_count: u64) -> Option<(Slot, Micros)> {
        let request = self
            .0
            .pop_front_if(|request| request.sent_count.is_some_and(|count| count <= acknowledged_count))?;
        Some((request.slot, request.admitted_at))
    }
}

//! Keeps payload out of the rounds whose block may get a time from before an idle period, a stall, a restart
//! or a clock jump.
//!
//! A block's time comes from the parents of its leaders. So the **round time** of round r, the time that its block can
//! be expected to reach, is the timestamp of the newest own vertex below r. Only own clock readings are compared with it.

use std::collections::BTreeMap;

use mojave_types::{Micros, Round};

use crate::api::ItemTime;
use crate::context::Context;
use crate::retry::Timeouts;

#[derive(Default)]
pub(crate) struct Freshness {
    /// The timestamps of own vertices, from the newest one below the first undecided round.
    timestamps_ms: BTreeMap<Round, u64>,
    has_proposed_since_start: bool,
    /// When the proposer first became idle after its last proposal.
    idle_start: Option<Micros>,
    /// The first round that may carry own payload after the newest stall.
    stall_end_round: Round,
}

impl Freshness {
    pub fn observe_idleness(&mut self, now: Micros) {
        self.idle_start.get_or_insert(now);
    }

    pub fn track_timestamp(&mut self, round: Round, timestamp_ms: u64) {
        self.timestamps_ms.insert(round, timestamp_ms);
    }

    pub fn evict_before(&mut self, undecided_round: Round) {
        while self.timestamps_ms.keys().nth(1).is_some_and(|round| *round < undecided_round) {
            self.timestamps_ms.pop_first();
        }
    }

    pub fn get_round_time_ms(&self, round: Round) -> u64 {
        self.timestamps_ms.range(..round).next_back().map_or(0, |(_, timestamp_ms)| *timestamp_ms)
    }

    /// Returns whether the own vertex of `round` may carry payload.
    pub(super) fn observe_proposal(&mut self, round: Round, timestamp_ms: u64, context: &Context) -> bool {
        let idle_duration = self.idle_start.take().map(|start| context.now.saturating_sub(start));
        if !std::mem::replace(&mut self.has_proposed_since_start, true) {
            return false;
        }
        let age = timestamp_ms.saturating_sub(self.get_round_time_ms(round)).saturating_mul(1000);
        // Peers may have proposed `round` before the stall, and the next one before this timestamp reaches them.
        // If every round stalls, every fourth has payload.
        if age.saturating_sub(idle_duration.unwrap_or(0)) > context.timeouts.get_stall_duration()
            && round > self.stall_end_round
        {
            self.stall_end_round = round + 3;
        }
        round >= self.stall_end_round
            && idle_duration.is_none_or(|duration| duration < context.timeouts.timing.max_timestamp_age)
    }
}

/// The round times that the items of a peer's vertex require, at one reading of the wall clock.
pub(crate) struct TimeRequirements {
    wall_time_ms: u64,
    /// An expiry before this is overdue. The margin exceeds the longest postponement of a vote, so that postponed votes
    /// cannot themselves make the next round outdated.
    overdue_time_ms: u64,
    stall_duration_ms: u64,
}

impl TimeRequirements {
    pub fn new(wall_time_ms: u64, timeouts: &Timeouts) -> Self {
        let margin = timeouts.get_retry_timeout(1).saturating_mul(2);
        let margin_ms = margin.saturating_add(timeouts.timing.max_timestamp_age) / 1000;
        Self {
            wall_time_ms,
            overdue_time_ms: wall_time_ms.saturating_sub(margin_ms),
            stall_duration_ms: timeouts.get_stall_duration() / 1000,
        }
    }

    /// Returns whether `round_time_ms` satisfies any item, as it does in a busy committee.
    pub fn is_current(&self, round_time_ms: u64) -> bool {
        round_time_ms >= self.overdue_time_ms.max(self.wall_time_ms.saturating_sub(self.stall_duration_ms))
    }

    /// Returns the lowest round time for an item. It never exceeds the wall clock, so later rounds reach it.
    pub fn compute_required_time_ms(&self, time: ItemTime) -> u64 {
        match time {
            ItemTime::Expiry(time_ms) if time_ms < self.overdue_time_ms => time_ms + 1,
            ItemTime::Creation(time_ms) if time_ms <= self.wall_time_ms => {
                time_ms.saturating_sub(self.stall_duration_ms)
            }
            ItemTime::Current => self.wall_time_ms.saturating_sub(self.stall_duration_ms),
            _ => 0,
        }
    }
}

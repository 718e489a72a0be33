//! The timestamps of own vertices, guarded against a wall clock that jumps ahead.
//!
//! Ledger time never decreases, so one block with a time far in the future would stop the ledger until then. A
//! validator cannot tell such a clock from a long stop. It therefore holds back a large jump until a client, a peer
//! or another shard has shown the same time.

use std::ops::Range;

use mojave_types::Micros;

use crate::api::Timing;
use crate::vertex::Vertex;

const MICROS_PER_MS: u64 = 1000;

pub(crate) struct Clock {
    max_jump: Micros,
    confirmation_timeout: Micros,
    /// The wall clock minus `now`.
    offset_us: i64,
    /// The highest lead over `now` of the timestamps before a step, or of the durable time at the start.
    max_timestamp_offset_us: i64,
    /// The wall clock minus the timestamps, until `hold_end`. It is 0 or above `max_jump`.
    jump: Micros,
    hold_end: Micros,
    has_warned: bool,
    /// The time of the committee's last block before the start.
    stop_time_ms: u64,
    /// Whether the wall clock was far past the log's time at the start, and has not been stepped since.
    has_long_stop: bool,
    /// The newest time with which a client has contradicted the wall clock.
    client_time_ms: u64,
}

impl Clock {
    pub fn new(timing: &Timing) -> Self {
        let (max_jump, confirmation_timeout) = (timing.max_clock_jump, timing.clock_confirmation_timeout);
        Self {
            max_jump,
            confirmation_timeout,
            offset_us: 0,
            max_timestamp_offset_us: i64::MIN,
            jump: 0,
            hold_end: 0,
            has_warned: false,
            stop_time_ms: 0,
            has_long_stop: false,
            client_time_ms: 0,
        }
    }

    fn get_wall_time(&self, now: Micros) -> Micros {
        now.saturating_add_signed(self.offset_us)
    }

    pub fn get_wall_time_ms(&self, now: Micros) -> u64 {
        self.get_wall_time(now) / MICROS_PER_MS
    }

    pub fn get_unconfirmed_jump(&self, now: Micros) -> Micros {
        if now < self.hold_end { self.jump } else { 0 }
    }

    pub fn get_timestamp_ms(&self, now: Micros) -> u64 {
        self.get_wall_time(now).saturating_sub(self.get_unconfirmed_jump(now)) / MICROS_PER_MS
    }

    /// Compares the wall clock with the newest time that was durable at the start.
    pub fn observe_start(&mut self, durable_time_ms: u64, now: Micros) {
        self.record_reached_time(durable_time_ms, now);
        self.set_jump(self.compute_lead(durable_time_ms, now));
        self.stop_time_ms = durable_time_ms;
        self.attribute_jump_to_stop();
        self.restart_timeout(now);
    }

    /// Takes the current jump, if there is one, for the length of the stop before the start.
    pub fn attribute_jump_to_stop(&mut self) {
        self.has_long_stop = self.jump > 0;
    }

    fn record_reached_time(&mut self, time_ms: u64, now: Micros) {
        let offset_us = time_ms.saturating_mul(MICROS_PER_MS).wrapping_sub(now) as i64;
        self.max_timestamp_offset_us = self.max_timestamp_offset_us.max(offset_us);
    }

    pub fn set_offset(&mut self, offset_us: i64, now: Micros) {
        self.record_reached_time(self.get_timestamp_ms(now), now);
        let step_us = offset_us.saturating_sub(std::mem::replace(&mut self.offset_us, offset_us));
        // The correction of a slow clock only returns to the earlier timestamps.
        let reached_time_ms = now.saturating_add_signed(self.max_timestamp_offset_us) / MICROS_PER_MS;
        let jump = self.get_unconfirmed_jump(now).saturating_add_signed(step_us);
        self.set_jump(jump.min(self.compute_lead(reached_time_ms, now)));
        if step_us.unsigned_abs() > self.max_jump {
            (self.has_long_stop, self.client_time_ms) = (false, 0);
            self.restart_timeout(now);
            self.warn_once();
        }
    }

    /// Lets the timestamps advance to `time_ms`, the reading of another clock, as far as the wall clock agrees.
    pub fn observe_time(&mut self, time_ms: u64, now: Micros) {
        self.set_jump(self.get_unconfirmed_jump(now).min(self.compute_lead(time_ms, now)));
    }

    /// Like `observe_time`. A client that agrees with the held timestamps also contradicts the wall clock,
    /// unless it only resends old ids.
    pub fn observe_client_time(&mut self, time_ms: u64, now: Micros) {
        self.observe_time(time_ms, now);
        if self.jump > 0
            && time_ms > self.client_time_ms
            && self.compute_lead(time_ms, now) - self.jump <= self.max_jump
        {
            self.client_time_ms = time_ms;
            self.restart_timeout(now);
            self.warn_once();
        }
    }

    /// A vertex with payload stands for its author's clients, unless its vote is postponed.
    pub fn observe_vote(&mut self, vertex: &Vertex, now: Micros) {
        if !vertex.batches.is_empty() {
            self.observe_client_time(vertex.timestamp_ms, now)
        }
    }

    pub fn observe_expiry_time(&mut self, time_ms: u64, now: Micros) {
        if self.get_wall_time(now).abs_diff(time_ms.saturating_mul(MICROS_PER_MS)) <= self.max_jump {
            self.set_jump(0);
        }
    }

    pub fn get_unconfirmed_times(&self, now: Micros) -> Range<u64> {
        self.get_timestamp_ms(now)..self.get_wall_time_ms(now)
    }

    /// Takes the time of the state that the validator starts on. After a restore, the log has none.
    pub fn observe_snapshot(&mut self, time_ms: u64, now: Micros) {
        if self.has_long_stop && self.stop_time_ms < time_ms {
            self.observe_start(time_ms, now);
        }
    }

    /// Takes the time of a block that the committee has decided while this validator was stopped.
    pub fn observe_missed_block(&mut self, time_ms: u64) {
        self.stop_time_ms = self.stop_time_ms.max(time_ms);
    }

    /// Returns the time of a long stop, while the wall clock after it is not confirmed.
    pub fn find_stop_time_ms(&self, now: Micros) -> Option<u64> {
        (self.has_long_stop && self.get_unconfirmed_jump(now) > 0).then_some(self.stop_time_ms)
    }

    /// Returns how long the timestamps need to reach `time_ms`, unless the wall clock is stepped or confirmed.
    pub fn compute_delay(&self, time_ms: u64, now: Micros) -> Micros {
        let time = time_ms.saturating_mul(MICROS_PER_MS);
        let wall_delay = time.saturating_sub(self.get_wall_time(now));
        let held_time = self.get_wall_time(now).saturating_sub(self.get_unconfirmed_jump(now));
        time.saturating_sub(held_time).min(wall_delay.max(self.hold_end.saturating_sub(now)))
    }

    fn compute_lead(&self, time_ms: u64, now: Micros) -> Micros {
        self.get_wall_time(now).saturating_sub(time_ms.saturating_mul(MICROS_PER_MS))
    }

    fn set_jump(&mut self, jump: Micros) {
        self.jump = if jump > self.max_jump { jump } else { 0 };
        self.has_warned &= self.jump > 0;
    }

    fn restart_timeout(&mut self, now: Micros) {
        self.hold_end = now.saturating_add(self.confirmation_timeout);
    }

    fn warn_once(&mut self) {
        if self.jump > 0 && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                jump_ms = self.jump / MICROS_PER_MS,
                "the wall clock is far ahead of ledger time, and is ignored until a request confirms it; check the clock"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Micros = 60_000_000;
    const START: Micros = 1000 * MINUTE;

    #[test]
    fn return_of_a_slow_clock_needs_no_confirmation() {
        let mut clock = Clock::new(&Timing::default());
        clock.observe_start(START / MICROS_PER_MS, START);
        clock.set_offset(-12 * MINUTE as i64, START);
        let now = START + 30 * MINUTE;
        clock.set_offset(0, now);
        assert_eq!(clock.get_unconfirmed_jump(now), 0);
        for offset_minutes in [20, 0, 20] {
            clock.set_offset((offset_minutes * MINUTE) as i64, now);
            assert_eq!(clock.get_unconfirmed_jump(now), offset_minutes * MINUTE);
        }
    }

    #[test]
    fn jump_is_held_back_after_any_uptime() {
        let mut clock = Clock::new(&Timing::default());
        clock.observe_start(START / MICROS_PER_MS, START);
        let now = START + 2 * Timing::default().clock_confirmation_timeout;
        clock.set_offset(20 * MINUTE as i64, now);
        assert_eq!(clock.get_unconfirmed_jump(now), 20 * MINUTE);
    }

    #[test]
    fn clock_that_was_slow_at_the_start_returns_to_ledger_time_without_confirmation() {
        let (mut clock, now) = (Clock::new(&Timing::default()), START - 12 * MINUTE);
        clock.observe_start(START / MICROS_PER_MS, now);
        clock.set_offset(13 * MINUTE as i64, now);
        assert_eq!(clock.get_unconfirmed_jump(now), 0);
    }
}

//! Passes the readings of other clocks to the validator's own.

use mojave_types::storage::Log;
use mojave_types::{Micros, ValidatorSet};

use super::Consensus;
use crate::clock::{Clock, ClockState};
use crate::context::IMMEDIATELY;
use crate::message::Message;

impl Consensus {
    /// Sets the wall clock, from which timestamps come, to `now + offset_us`.
    pub fn set_clock_offset(&mut self, offset_us: i64, now: Micros) {
        let is_starting = self.store.fence.has_open_query();
        self.update_clock(now, |clock| clock.set_offset(offset_us, is_starting, now));
        self.context.request_poll();
    }

    /// Reports the ledger time of the snapshot that the validator was opened on. After a restore, the log has no time.
    pub fn observe_snapshot_time(&mut self, time_ms: u64, now: Micros) {
        self.clock.observe_start(time_ms, now);
        if !self.clock.is_known() {
            tracing::info!(
                stop_duration_ms = self.clock.get_unconfirmed_jump() / 1000,
                "after this long stop, nothing is ordered until a client, such as `mojave status`, or a peer confirms the clock"
            );
        }
    }

    /// Returns whether a client's `time_ms` would confirm a jump of the wall clock.
    pub fn is_clock_confirmed_by(&self, time_ms: u64, now: Micros) -> bool {
        self.clock.is_confirmed_by(time_ms, now)
    }

    /// Reports the time in a request id, which may confirm or contradict a jump of the wall clock.
    pub fn observe_id_time(&mut self, time_ms: u64, now: Micros) {
        self.update_clock(now, |clock| clock.observe_id_time(time_ms, now));
    }

    /// Reports the current time of a client, which confirms or contradicts a jump of the wall clock.
    pub fn observe_client_clock(&mut self, time_ms: u64, now: Micros) {
        self.update_clock(now, |clock| clock.observe_client_clock(time_ms, now));
    }

    /// Reports a time that may be old, such as that of another shard's block. It may confirm a jump of the wall clock.
    pub fn observe_past_time(&mut self, time_ms: u64, now: Micros) {
        self.update_clock(now, |clock| clock.observe_past_time(time_ms, now));
    }

    /// Reports the expiry of a plan, which confirms a jump of the wall clock if it is close to that.
    pub fn observe_expiry_time(&mut self, time_ms: u64, now: Micros) {
        self.update_clock(now, |clock| clock.observe_expiry_time(time_ms, now));
    }

    pub fn get_clock_state(&self) -> ClockState {
        self.clock.get_state()
    }

    /// Returns the timestamp that an own vertex would get, or the wall clock unless the state is [`ClockState::Known`].
    pub fn get_clock_time_ms(&self, now: Micros) -> u64 {
        self.clock.get_time_ms(now)
    }

    /// Returns the value of `now` from which the timestamps of own vertices are at least `time_ms`.
    pub fn find_timestamp_time(&self, time_ms: u64, now: Micros) -> Micros {
        now.saturating_add(self.clock.compute_delay(time_ms, now))
    }

    /// Applies `update`. If the time becomes known by it, this validator resumes and lets its peers do so.
    pub(super) fn update_clock<T>(&mut self, now: Micros, update: impl FnOnce(&mut Clock) -> T) -> T {
        let was_known = self.clock.is_known();
        let result = update(&mut self.clock);
        if !was_known && self.clock.is_known() {
            self.context.now = now;
            self.send_clock(self.context.peers);
            self.context.request_poll();
        }
        result
    }

    pub(super) fn send_clock(&mut self, to: ValidatorSet) {
        if self.clock.is_known() {
            let time_ms = self.clock.get_time_ms(self.context.now);
            self.context.send_to_all(to, Message::Clock { time_ms }, IMMEDIATELY);
        }
    }

    /// It schedules no poll, since a shell also polls an idle validator. A missed heartbeat only makes a stop appear longer.
    pub(super) fn poll_heartbeat(&mut self, log: &mut dyn Log) {
        let now = self.context.now;
        if self.unsupported_version.is_none()
            && let Some(time_ms) = self.update_clock(now, |clock| clock.poll_heartbeat(now))
        {
            self.store.log_heartbeat(time_ms, log);
        }
    }
}

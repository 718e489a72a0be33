//! The timestamps of own vertices, guarded against a wall clock that jumps ahead.
//!
//! Ledger time never decreases, so one block with a time far in the future would end every hold. A validator cannot tell
//! such a clock from a long stop. It therefore follows a large jump only once another clock has confirmed it. Until then a
//! running validator continues on its monotonic clock, and one that has just started knows no time, and signs nothing.
//!
//! A client's time passes no such guard, and an id may be any number. So neither moves the timestamps unless it is close to the
//! wall clock.

use mojave_flow::RetryTimer;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

use crate::api::Timing;
use crate::context::{Context, IMMEDIATELY};
use crate::message::Message;

const MICROS_PER_MS: u64 = 1000;
/// A stop appears longer than it was by at most `max_clock_jump` divided by this.
const HEARTBEATS_PER_MAX_JUMP: u64 = 10;

/// Whether a validator knows the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClockState {
    #[default]
    Known,
    /// The wall clock was far past the last heartbeat at the start. The validator neither proposes nor votes.
    Unconfirmed,
    /// Like `Unconfirmed`, and a client's clock is far behind the wall clock.
    Contradicted,
}

pub(crate) struct Clock {
    max_jump: Micros,
    confirmation_timeout: Micros,
    state: ClockState,
    /// The wall clock minus `now`.
    offset_us: i64,
    /// The highest time that is known to have passed, minus `now`.
    known_offset_us: i64,
    /// When a jump is accepted without a confirmation.
    accept_at: Micros,
    /// The newest time in the log.
    heartbeat_time_ms: u64,
    /// The newest request id times that have contradicted the wall clock: far from the known time, and close to it.
    id_times_ms: [u64; 2],
    /// The peers that have shown an earlier time since f+1 last did.
    contradicting_peers: ValidatorSet,
    query_timer: RetryTimer,
    has_warned: bool,
}

impl Clock {
    pub fn new(timing: &Timing) -> Self {
        Self {
            max_jump: timing.max_clock_jump,
            confirmation_timeout: timing.clock_confirmation_timeout,
            state: ClockState::Unconfirmed,
            offset_us: 0,
            known_offset_us: i64::MIN,
            accept_at: 0,
            heartbeat_time_ms: 0,
            id_times_ms: [0; 2],
            contradicting_peers: ValidatorSet::default(),
            query_timer: RetryTimer::fire_at(0),
            has_warned: false,
        }
    }

    pub fn get_state(&self) -> ClockState {
        self.state
    }

    pub fn is_known(&self) -> bool {
        self.state == ClockState::Known
    }

    /// Returns the lead of the wall clock over the known time if that exceeds `max_jump`, and otherwise 0.
    pub fn get_unconfirmed_jump(&self) -> Micros {
        let lead = Micros::try_from(self.offset_us.saturating_sub(self.known_offset_us));
        lead.ok().filter(|lead| *lead > self.max_jump).unwrap_or(0)
    }

    /// Returns the timestamp for an own vertex. Without a known time, it is the wall clock, which may be right.
    pub fn get_time_ms(&self, now: Micros) -> u64 {
        self.get_time(now) / MICROS_PER_MS
    }

    /// Returns how long `get_time_ms` needs to reach `time_ms`, unless the wall clock is stepped or confirmed.
    pub fn compute_delay(&self, time_ms: u64, now: Micros) -> Micros {
        time_ms.saturating_mul(MICROS_PER_MS).saturating_sub(self.get_time(now))
    }

    fn get_time(&self, now: Micros) -> Micros {
        let jump = if self.is_known() { self.get_unconfirmed_jump() } else { 0 };
        now.saturating_add_signed(self.offset_us).saturating_sub(jump)
    }

    /// Takes a time that was durable at the start.
    pub fn observe_start(&mut self, durable_time_ms: u64, now: Micros) {
        self.observe_logged_time(durable_time_ms);
        self.id_times_ms = [self.heartbeat_time_ms; 2];
        self.accept_at = now.saturating_add(self.confirmation_timeout);
        self.raise_known_offset(compute_offset(durable_time_ms, now));
    }

    pub fn observe_logged_time(&mut self, time_ms: u64) {
        self.heartbeat_time_ms = self.heartbeat_time_ms.max(time_ms);
    }

    /// With `is_starting`, the step replaces the reading at the start, as on a host that sets its clock after it boots.
    pub fn set_offset(&mut self, offset_us: i64, is_starting: bool, now: Micros) {
        if std::mem::replace(&mut self.offset_us, offset_us).abs_diff(offset_us) > self.max_jump {
            self.accept_at = now.saturating_add(self.confirmation_timeout);
            (self.contradicting_peers, self.has_warned) = Default::default();
            if is_starting || !self.is_known() {
                self.state = ClockState::Unconfirmed;
            }
        }
        self.follow_wall_clock();
    }

    /// Takes a time from another validator, which has passed but may be old. It confirms the wall clock if it is close to that, or later.
    pub fn observe_past_time(&mut self, time_ms: u64, now: Micros) {
        self.raise_known_offset(compute_offset(time_ms, now).min(self.offset_us));
    }

    /// Returns whether there is an unconfirmed jump, and a client's `time_ms` is within `max_jump` of the wall clock.
    pub fn is_confirmed_by(&self, time_ms: u64, now: Micros) -> bool {
        self.get_unconfirmed_jump() > 0
            && compute_offset(time_ms, now).abs_diff(self.offset_us) <= self.max_jump
    }

    pub fn observe_expiry_time(&mut self, time_ms: u64, now: Micros) {
        if self.is_confirmed_by(time_ms, now) {
            self.raise_known_offset(self.offset_us);
        }
    }

    /// An id may be old too. But ids that advance from the known time on are evidence against the wall clock.
    pub fn observe_id_time(&mut self, time_ms: u64, now: Micros) {
        self.observe_expiry_time(time_ms, now);
        let offset_us = compute_offset(time_ms, now);
        let is_close = offset_us.abs_diff(self.known_offset_us) <= self.max_jump;
        if self.get_unconfirmed_jump() > 0
            && time_ms > self.id_times_ms[usize::from(is_close)]
            && (is_close || (self.known_offset_us..self.offset_us).contains(&offset_us))
        {
            self.id_times_ms[usize::from(is_close)] = time_ms;
            self.contradict_until(now.saturating_add(self.confirmation_timeout));
        }
    }

    /// Takes the current time of a client. It reports once per connection, so its contradiction does not time out.
    pub fn observe_client_clock(&mut self, time_ms: u64, now: Micros) {
        self.observe_expiry_time(time_ms, now);
        if compute_offset(time_ms, now) < self.offset_us {
            // A wall clock that is corrected to this time then needs no second report.
            if !self.is_known() {
                self.observe_past_time(time_ms, now);
            }
            self.contradict_until(Micros::MAX);
        }
    }

    /// Takes the current timestamp of `peer`. One of f+1 is right, so the known time is then good enough to sign with.
    /// Fewer contradict nothing, or a faulty peer could postpone the timeout forever.
    pub fn observe_peer_clock(
        &mut self,
        peer: ValidatorIndex,
        time_ms: u64,
        size: CommitteeSize,
        now: Micros,
    ) {
        self.observe_past_time(time_ms, now);
        if self.get_unconfirmed_jump() > 0
            && self.contradicting_peers.insert(peer)
            && self.contradicting_peers.len() >= size.weak_quorum()
        {
            self.accept_at = self.accept_at.max(now.saturating_add(self.confirmation_timeout));
            (self.state, self.contradicting_peers) = (ClockState::Known, ValidatorSet::default());
        }
    }

    /// Accepts a jump whose timeout has passed. Returns the time for a heartbeat, if one is due.
    pub fn poll_heartbeat(&mut self, now: Micros) -> Option<u64> {
        if self.accept_at <= now {
            self.raise_known_offset(self.offset_us);
        }
        let (time_ms, interval_ms) =
            (self.get_time_ms(now), self.max_jump / HEARTBEATS_PER_MAX_JUMP / MICROS_PER_MS);
        let is_due = time_ms.saturating_sub(self.heartbeat_time_ms) > interval_ms;
        (is_due && self.get_unconfirmed_jump() == 0).then(|| {
            self.heartbeat_time_ms = time_ms;
            time_ms
        })
    }

    /// Asks the peers for their clocks while the time is unknown, since idle ones send nothing.
    pub fn poll_query(&mut self, context: &mut Context) {
        if !self.is_known() && context.poll_retry(&mut self.query_timer) {
            context.send_to_all(context.peers, Message::ClockQuery, IMMEDIATELY);
        }
    }

    fn raise_known_offset(&mut self, offset_us: i64) {
        self.known_offset_us = self.known_offset_us.max(offset_us);
        self.follow_wall_clock();
    }

    fn follow_wall_clock(&mut self) {
        if self.get_unconfirmed_jump() == 0 {
            (self.state, self.known_offset_us) =
                (ClockState::Known, self.known_offset_us.max(self.offset_us));
        }
    }

    fn contradict_until(&mut self, end: Micros) {
        let jump_ms = self.get_unconfirmed_jump() / MICROS_PER_MS;
        if jump_ms == 0 {
            return;
        }
        self.accept_at = self.accept_at.max(end);
        if !self.is_known() {
            self.state = ClockState::Contradicted;
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(jump_ms, "the wall clock is far ahead of a client's, and is ignored; correct it");
        }
    }
}

/// Returns `time_ms` minus `now`, in microseconds.
fn compute_offset(time_ms: u64, now: Micros) -> i64 {
    i64::try_from(time_ms.saturating_mul(MICROS_PER_MS)).unwrap_or(i64::MAX).saturating_sub_unsigned(now)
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
        clock.set_offset(-12 * MINUTE as i64, false, START);
        let now = START + 30 * MINUTE;
        clock.set_offset(0, false, now);
        assert_eq!(clock.get_unconfirmed_jump(), 0);
        for offset_minutes in [20, 0, 20] {
            clock.set_offset((offset_minutes * MINUTE) as i64, false, now);
            assert_eq!(clock.get_unconfirmed_jump(), offset_minutes * MINUTE);
        }
    }

    #[test]
    fn jump_is_held_back_after_any_uptime() {
        let mut clock = Clock::new(&Timing::default());
        clock.observe_start(START / MICROS_PER_MS, START);
        let now = START + 2 * Timing::default().clock_confirmation_timeout;
        clock.set_offset(20 * MINUTE as i64, false, now);
        assert_eq!(clock.get_unconfirmed_jump(), 20 * MINUTE);
    }

    #[test]
    fn time_of_a_client_moves_the_timestamps_only_if_it_is_close_to_the_wall_clock() {
        let observers = [Clock::observe_id_time, Clock::observe_client_clock, Clock::observe_expiry_time];
        let cases = [(5, 0), (50, 0), (89, 0), (91, 100), (109, 100), (111, 0), (3_000_000, 0)];
        for (observe_time, (lead_minutes, expected_minutes)) in
            observers.into_iter().flat_map(|observer| cases.map(|case| (observer, case)))
        {
            let mut clock = Clock::new(&Timing::default());
            clock.observe_start(START / MICROS_PER_MS, START);
            clock.set_offset(100 * MINUTE as i64, false, START);
            observe_time(&mut clock, (START + lead_minutes * MINUTE) / MICROS_PER_MS, START);
            assert_eq!(
                clock.get_time(START),
                START + expected_minutes * MINUTE,
                "{lead_minutes} minutes ahead"
            );
        }
    }

    #[test]
    fn id_in_the_future_does_not_keep_current_ids_from_postponing_the_timeout() {
        let (mut clock, timeout) =
            (Clock::new(&Timing::default()), Timing::default().clock_confirmation_timeout);
        clock.observe_start(START / MICROS_PER_MS, START);
        clock.set_offset(100 * timeout as i64, false, START);
        clock.observe_id_time((START + 50 * timeout) / MICROS_PER_MS, START);
        for now in (START..=START + 2 * timeout).step_by(MINUTE as usize) {
            clock.observe_id_time(now / MICROS_PER_MS, now);
            clock.poll_heartbeat(now);
            assert_eq!(clock.get_time(now), now);
        }
    }

    #[test]
    fn only_a_weak_quorum_of_peers_postpones_the_timeout() {
        let timeout = Timing::default().clock_confirmation_timeout;
        for (peer_count, expected_jump) in [(1, 0), (2, 20 * MINUTE)] {
            let mut clock = Clock::new(&Timing::default());
            clock.observe_start(START / MICROS_PER_MS, START);
            clock.set_offset(20 * MINUTE as i64, true, START);
            for now in (START..=START + 2 * timeout).step_by(MINUTE as usize) {
                for peer in (0..peer_count).map(ValidatorIndex) {
                    clock.observe_peer_clock(peer, now / MICROS_PER_MS, CommitteeSize(4), now);
                }
                clock.poll_heartbeat(now);
            }
            assert_eq!((clock.is_known(), clock.get_unconfirmed_jump()), (true, expected_jump));
        }
    }

    #[test]
    fn clock_that_was_slow_at_the_start_returns_to_ledger_time_without_confirmation() {
        let (mut clock, now) = (Clock::new(&Timing::default()), START - 12 * MINUTE);
        clock.observe_start(START / MICROS_PER_MS, now);
        clock.set_offset(13 * MINUTE as i64, false, now);
        assert_eq!(clock.get_unconfirmed_jump(), 0);
    }
}

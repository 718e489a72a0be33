//! Detects a validator that has stopped replying within a few round trips, whether or not its shard commits.
//!
//! A validator that is in use replies with almost every block. One that has been silent for longer gets a ping in the
//! same write as its next message. It gets no new messages while the ping is late, and loses those that it has once
//! its peers have replied and it has not. A validator that answers pings and drops requests is left to `health`.

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet, compute_backoff};

use super::latency::LatencyEstimate;
use crate::ClientConfig;

/// The id of a `ProbeHeight` that serves as a ping. No read uses it.
pub const PING_ID: u64 = u64::MAX;
const MIN_PING_INTERVAL: Micros = 250_000;
const MAX_PING_INTERVAL: Micros = 2_000_000;

pub enum PingStatus {
    /// The validator's unanswered messages must be sent elsewhere.
    Expired,
    /// It must be checked again at this time.
    Undecided(Micros),
    /// It needs no further check, unless it is repeated.
    Closed,
}

#[derive(Clone, Copy, Default)]
struct ValidatorLiveness {
    heard_at: Micros,
    /// Whether it was sent a message since `heard_at`.
    is_awaited: bool,
    /// The time of the first ping since `heard_at`.
    pinged_at: Option<Micros>,
    /// The time of the only ping whose reply is outstanding, for measuring the round trip.
    sample_started_at: Option<Micros>,
    repeat_count: u8,
    next_repeat_at: Micros,
}

pub struct Liveness {
    size: CommitteeSize,
    validators: Vec<ValidatorLiveness>,
    round_trip: LatencyEstimate,
    /// The validators whose messages were sent elsewhere, and that have not replied since.
    silent: ValidatorSet,
}

impl Liveness {
    pub fn new(size: CommitteeSize) -> Self {
        let validators = vec![ValidatorLiveness::default(); size.0];
        Self { size, validators, round_trip: LatencyEstimate::default(), silent: ValidatorSet::default() }
    }

    pub fn record_frame(&mut self, validator: ValidatorIndex, now: Micros) {
        let state = &mut self.validators[validator.index()];
        let sample_started_at = state.sample_started_at;
        *state = ValidatorLiveness { heard_at: now, sample_started_at, ..ValidatorLiveness::default() };
        self.silent.remove(validator);
    }

    pub fn record_ping_reply(&mut self, validator: ValidatorIndex, now: Micros) {
        if let Some(started_at) = self.validators[validator.index()].sample_started_at.take() {
            // One validator must not be able to raise the timeout of the others by much.
            let limit = self.round_trip.get_mean().map_or(Micros::MAX, |mean| 3 * mean.max(1000));
            self.round_trip.record(now.saturating_sub(started_at).min(limit));
        }
    }

    /// Notes a message for `validator`. Returns whether a ping must follow it, which is the case if an earlier message
    /// is unanswered too and the validator has been silent for `max_silence`.
    pub fn record_send(&mut self, validator: ValidatorIndex, max_silence: Micros, now: Micros) -> bool {
        let state = &mut self.validators[validator.index()];
        let is_due = std::mem::replace(&mut state.is_awaited, true)
            && state.pinged_at.is_none()
            && now.saturating_sub(state.heard_at) > max_silence;
        if is_due {
            state.pinged_at = Some(now);
            state.sample_started_at = state.sample_started_at.is_none().then_some(now);
            state.next_repeat_at = now.saturating_add(MIN_PING_INTERVAL);
        }
        is_due
    }

    /// Returns a validator that has long left its ping unanswered, and is due for another.
    pub fn start_repeat(&mut self, now: Micros) -> Option<ValidatorIndex> {
        let validator = self.size.members().iter().find(|member| {
            let state = &self.validators[member.index()];
            state.pinged_at.is_some() && state.next_repeat_at <= now
        })?;
        let state = &mut self.validators[validator.index()];
        state.repeat_count = state.repeat_count.saturating_add(1);
        let interval = compute_backoff(MIN_PING_INTERVAL, state.repeat_count, MAX_PING_INTERVAL);
        (state.next_repeat_at, state.sample_started_at) = (now.saturating_add(interval), None);
        Some(validator)
    }

    /// Returns how long the reply to a ping may take. It allows for one retransmission.
    pub fn get_timeout(&self, config: &ClientConfig) -> Micros {
        let measured = self.round_trip.get_timeout(config, 0);
        self.round_trip.get_mean().map_or(measured, |mean| measured.max(mean * 5 / 2))
    }

    /// Returns the validators whose ping is not late.
    pub fn list_responsive(&self, config: &ClientConfig, now: Micros) -> ValidatorSet {
        let allowance = self.round_trip.get_expected(config).max(config.min_retry_timeout / 4);
        let is_responsive = |member: &ValidatorIndex| {
            self.validators[member.index()].pinged_at.is_none_or(|time| now.saturating_sub(time) <= allowance)
        };
        self.size.members().iter().filter(is_responsive).collect()
    }

    /// A ping expires once it has timed out and 2f peers have replied since it was sent. Without those replies, the
    /// client's own link may be the cause.
    pub fn check_ping(
        &mut self,
        validator: ValidatorIndex,
        config: &ClientConfig,
        now: Micros,
    ) -> PingStatus {
        let pinged_at = self.validators[validator.index()].pinged_at;
        let Some(pinged_at) = pinged_at.filter(|_| !self.silent.contains(validator)) else {
            return PingStatus::Closed;
        };
        let (age, timeout) = (now.saturating_sub(pinged_at), self.get_timeout(config));
        let heard_count = self.validators.iter().filter(|peer| peer.heard_at > pinged_at).count();
        if age < timeout {
            PingStatus::Undecided(pinged_at.saturating_add(timeout))
        } else if heard_count >= 2 * self.size.max_faulty() {
            self.silent.insert(validator);
            PingStatus::Expired
        } else if age < 2 * timeout {
            PingStatus::Undecided(now.saturating_add(timeout / 8))
        } else {
            PingStatus::Closed
        }
    }
}

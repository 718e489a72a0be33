//! Detects a validator that has stopped replying within a few round trips, whether or not its shard commits.
//!
//! A validator that is in use replies with almost every block. One that has been silent for longer gets a ping: at once
//! if its peers have replied meanwhile, and otherwise with its next message. It gets no new messages while it lags
//! behind its peers or the ping is late, and loses those that it has once the ping expires. A validator that answers
//! pings and drops requests is left to `health`.

use mojave_flow::compute_backoff;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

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
    heard_at: Option<Micros>,
    /// Whether it was sent a message since `heard_at`.
    is_awaited: bool,
    /// Whether 2f peers have replied while it was silent.
    is_lagging: bool,
    /// The time of the first ping since `heard_at`.
    pinged_at: Option<Micros>,
    /// The time of the only ping whose reply is outstanding, for measuring the round trip.
    sample_started_at: Option<Micros>,
    repeat_count: u8,
    next_repeat_at: Micros,
}

impl ValidatorLiveness {
    fn start_ping(&mut self, now: Micros) {
        self.pinged_at = Some(now);
        // The first message to a validator may wait for a handshake.
        self.sample_started_at = (self.sample_started_at.is_none() && self.heard_at.is_some()).then_some(now);
        self.next_repeat_at = now.saturating_add(MIN_PING_INTERVAL);
    }
}

pub struct Liveness {
    size: CommitteeSize,
    validators: Vec<ValidatorLiveness>,
    round_trip: LatencyEstimate,
    /// The validators whose messages were sent elsewhere, and that have not replied since.
    silent: ValidatorSet,
    has_pinged_all: bool,
}

impl Liveness {
    pub fn new(size: CommitteeSize) -> Self {
        Self {
            size,
            validators: vec![ValidatorLiveness::default(); size.0],
            round_trip: LatencyEstimate::default(),
            silent: ValidatorSet::default(),
            has_pinged_all: false,
        }
    }

    pub fn record_frame(&mut self, validator: ValidatorIndex, now: Micros) {
        let state = &mut self.validators[validator.index()];
        let sample_started_at = state.sample_started_at;
        *state = ValidatorLiveness { heard_at: Some(now), sample_started_at, ..ValidatorLiveness::default() };
        self.silent.remove(validator);
    }

    /// Returns whether `validator` must get another ping, because the round trip is still unknown.
    pub fn record_ping_reply(&mut self, validator: ValidatorIndex, now: Micros) -> bool {
        let state = &mut self.validators[validator.index()];
        let Some(started_at) = state.sample_started_at.take() else {
            return self.round_trip.get_mean().is_none() && {
                state.start_ping(now);
                true
            };
        };
        // One validator must not be able to raise the timeout of the others by much.
        let limit = self.round_trip.get_mean().map_or(Micros::MAX, |mean| 3 * mean.max(1000));
        self.round_trip.record(now.saturating_sub(started_at).min(limit));
        false
    }

    /// Notes a message for `validator`. Returns whether a ping must follow it, which is the case if an earlier message
    /// is unanswered too and the validator has been silent for `max_silence`.
    pub fn record_send(&mut self, validator: ValidatorIndex, max_silence: Micros, now: Micros) -> bool {
        let state = &mut self.validators[validator.index()];
        let is_due = std::mem::replace(&mut state.is_awaited, true)
            && state.pinged_at.is_none()
            && state.heard_at < Some(now.saturating_sub(max_silence));
        if is_due {
            state.start_ping(now);
        }
        is_due
    }

    fn has_quorum_since(&self, time: Micros) -> bool {
        self.validators.iter().filter(|peer| peer.heard_at > Some(time)).count() >= 2 * self.size.max_faulty()
    }

    /// Returns the validators that need a ping before one is chosen for a write: those that begin to lag, and those
    /// that are due for a repetition. The first concurrent writes ping all, which also opens the connections.
    pub fn start_pings(&mut self, max_silence: Micros, now: Micros) -> ValidatorSet {
        let pings_all =
            !self.has_pinged_all && self.validators.iter().filter(|state| state.is_awaited).count() > 1;
        self.has_pinged_all |= pings_all;
        let previous_interval =
            now.saturating_sub(max_silence.saturating_mul(2))..now.saturating_sub(max_silence);
        let mut pinged = ValidatorSet::default();
        for validator in self.size.members().iter() {
            let ValidatorLiveness { heard_at, is_awaited, pinged_at, .. } =
                self.validators[validator.index()];
            let has_missed_block =
                is_awaited && heard_at.is_some_and(|time| previous_interval.contains(&time));
            let is_lagging = has_missed_block && self.has_quorum_since(now.saturating_sub(max_silence / 2))
                || self.round_trip.get_mean().is_none()
                    && pinged_at.is_some_and(|time| self.has_quorum_since(time));
            let state = &mut self.validators[validator.index()];
            state.is_lagging |= is_lagging;
            if pinged_at.is_none() && (is_lagging || pings_all) {
                state.start_ping(now);
                pinged.insert(validator);
            } else if pinged_at.is_some() && state.next_repeat_at <= now {
                state.repeat_count = state.repeat_count.saturating_add(1);
                let interval = compute_backoff(MIN_PING_INTERVAL, state.repeat_count, MAX_PING_INTERVAL);
                (state.next_repeat_at, state.sample_started_at) = (now.saturating_add(interval), None);
                pinged.insert(validator);
            }
        }
        pinged
    }

    /// Returns how long the reply to a ping may take. It allows for one retransmission.
    fn get_timeout(&self, config: &ClientConfig) -> Micros {
        let measured = self.round_trip.get_timeout(config, 0);
        self.round_trip.get_mean().map_or(measured, |mean| measured.max(2 * mean))
    }

    /// Returns when to check a ping of `pinged_at`. An unknown round trip may have been measured by then.
    pub fn compute_check_time(&self, pinged_at: Micros, config: &ClientConfig, now: Micros) -> Micros {
        let timeout = self.get_timeout(config);
        match self.round_trip.get_mean() {
            Some(_) => pinged_at.saturating_add(timeout),
            None => now.saturating_add(timeout / 32),
        }
    }

    /// Returns the validators that do not lag, and whose ping is not late.
    pub fn list_responsive(&self, config: &ClientConfig, now: Micros) -> ValidatorSet {
        let allowance = self.round_trip.get_expected(config).max(config.min_retry_timeout / 4);
        let is_responsive = |member: &ValidatorIndex| {
            let state = &self.validators[member.index()];
            !state.is_lagging && state.pinged_at.is_none_or(|time| now.saturating_sub(time) <= allowance)
        };
        self.size.members().iter().filter(is_responsive).collect()
    }

    /// A ping expires once it has timed out and 2f peers have replied since it was sent. Without those replies, the
    /// client's own link may be the cause. `extra_timeout` allows for the load of the shard.
    pub fn check_ping(
        &mut self,
        validator: ValidatorIndex,
        config: &ClientConfig,
        extra_timeout: Micros,
        now: Micros,
    ) -> PingStatus {
        let pinged_at = self.validators[validator.index()].pinged_at;
        let Some(pinged_at) = pinged_at.filter(|_| !self.silent.contains(validator)) else {
            return PingStatus::Closed;
        };
        let pinged_at = pinged_at.saturating_add(extra_timeout);
        let (age, timeout) = (now.saturating_sub(pinged_at), self.get_timeout(config));
        if age < timeout {
            PingStatus::Undecided(self.compute_check_time(pinged_at, config, now))
        } else if self.has_quorum_since(pinged_at) {
            self.silent.insert(validator);
            PingStatus::Expired
        } else if age < 2 * timeout {
            PingStatus::Undecided(now.saturating_add(timeout / 8))
        } else {
            PingStatus::Closed
        }
    }
}

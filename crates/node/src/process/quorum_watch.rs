//! Decides whether a validator is part of a working quorum, which its own state cannot show.
//!
//! A round ends only with the votes of 2f+1 members, and a certificate needs as many with the same state, so together they prove
//! a quorum. An idle committee has neither, and there the connections count, whose loss the kernel detects.
//! The result is only reported, and no protocol step depends on it.

use mojave_network::{Endpoint, Peer};
use mojave_types::{CommitteeSize, Height, Lane, Micros, Round, ValidatorId};
use mojave_validator::Validator;

const SAMPLE_INTERVAL: Micros = 1_000_000;
/// A round or a certificate is overdue after the longer of these.
const MIN_ROUND_TIMEOUT: Micros = 15_000_000;
const ROUND_TIMEOUT_ROUND_TRIPS: u64 = 16;

/// The round or height at which a validator waits for a quorum, and when it was first seen there.
#[derive(Default)]
struct ProgressTimer<T>(Option<(T, Micros)>);

impl<T: Copy + PartialEq> ProgressTimer<T> {
    /// Returns whether `position` is overdue.
    fn update(&mut self, position: Option<T>, round_trip: Micros, now: Micros) -> bool {
        self.0 =
            position.map(|position| self.0.filter(|(seen, _)| *seen == position).unwrap_or((position, now)));
        let timeout = round_trip.saturating_mul(ROUND_TIMEOUT_ROUND_TRIPS).max(MIN_ROUND_TIMEOUT);
        self.0.is_some_and(|(_, since)| now.saturating_sub(since) > timeout)
    }
}

pub(super) struct QuorumWatch {
    id: ValidatorId,
    committee_size: CommitteeSize,
    round_timer: ProgressTimer<Round>,
    certificate_timer: ProgressTimer<Height>,
    due_at: Micros,
}

impl QuorumWatch {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        Self {
            id,
            committee_size,
            round_timer: ProgressTimer::default(),
            certificate_timer: ProgressTimer::default(),
            due_at: 0,
        }
    }

    fn list_disconnected(&self, endpoint: &Endpoint) -> Vec<ValidatorId> {
        let members = self.committee_size.members().iter().map(|index| ValidatorId { index, ..self.id });
        let is_connected = |peer| endpoint.is_connected(Peer::Validator(peer), Lane::Data);
        members.filter(|peer| *peer != self.id && !is_connected(*peer)).collect()
    }

    fn is_progress_overdue(&mut self, validator: &Validator, now: Micros) -> bool {
        let round_trip = validator.get_round_trip();
        self.round_timer.update(validator.get_active_round(), round_trip, now)
            | self.certificate_timer.update(validator.get_first_uncertified_height(), round_trip, now)
    }

    /// Also dials disconnected members, since an idle validator has no frame that would.
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint, now: Micros) {
        if now >= self.due_at {
            self.due_at = now.saturating_add(SAMPLE_INTERVAL);
            self.is_progress_overdue(validator, now);
            self.list_disconnected(endpoint).into_iter().for_each(|peer| endpoint.connect(peer, Lane::Data));
        }
    }

    pub fn has_quorum(&mut self, validator: &Validator, endpoint: &Endpoint, now: Micros) -> bool {
        !self.is_progress_overdue(validator, now) && self.is_quorum_connected(endpoint)
    }

    pub fn is_quorum_connected(&self, endpoint: &Endpoint) -> bool {
        self.committee_size.0 - self.list_disconnected(endpoint).len() >= self.committee_size.quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_is_overdue_only_with_work_and_after_a_timeout_that_follows_the_round_trip() {
        let mut timer = ProgressTimer::default();
        for (round, round_trip_s, now_s, expected) in [
            (None, 0, 0, false),
            (None, 0, 100, false),
            (Some(1), 0, 101, false),
            (Some(2), 0, 120, false),
            (Some(2), 0, 135, false),
            (Some(2), 0, 136, true),
            (Some(2), 10, 280, false),
            (Some(2), 10, 281, true),
            (Some(3), 0, 282, false),
        ] {
            let is_overdue = timer.update(round.map(Round), round_trip_s * 1_000_000, now_s * 1_000_000);
            assert_eq!(is_overdue, expected, "at {now_s} s");
        }
    }
}

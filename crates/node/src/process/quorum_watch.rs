//! Decides whether a validator is part of a working quorum, which its own state cannot show.
//!
//! A round ends only with the votes of 2f+1 members, so rounds prove a quorum. An idle committee has none, and there the
//! connections count, whose loss the kernel detects. The result is only reported, and no protocol step depends on it.

use mojave_network::{Endpoint, Peer};
use mojave_types::{CommitteeSize, Lane, Micros, Round, ValidatorId};
use mojave_validator::Validator;

const SAMPLE_INTERVAL: Micros = 1_000_000;
/// A round is overdue after the longer of these.
const MIN_ROUND_TIMEOUT: Micros = 15_000_000;
const ROUND_TIMEOUT_ROUND_TRIPS: u64 = 16;

/// The round that a validator with work is in, and when it was first seen there.
#[derive(Default)]
struct RoundTimer(Option<(Round, Micros)>);

impl RoundTimer {
    /// Returns whether `active_round` is overdue.
    fn update(&mut self, active_round: Option<Round>, round_trip: Micros, now: Micros) -> bool {
        self.0 = active_round.map(|round| self.0.filter(|(seen, _)| *seen == round).unwrap_or((round, now)));
        let timeout = round_trip.saturating_mul(ROUND_TIMEOUT_ROUND_TRIPS).max(MIN_ROUND_TIMEOUT);
        self.0.is_some_and(|(_, since)| now.saturating_sub(since) > timeout)
    }
}

pub(super) struct QuorumWatch {
    id: ValidatorId,
    committee_size: CommitteeSize,
    round_timer: RoundTimer,
    due_at: Micros,
}

impl QuorumWatch {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        Self { id, committee_size, round_timer: RoundTimer::default(), due_at: 0 }
    }

    fn list_disconnected(&self, endpoint: &Endpoint) -> Vec<ValidatorId> {
        let members = self.committee_size.members().iter().map(|index| ValidatorId { index, ..self.id });
        let is_connected = |peer| endpoint.is_connected(Peer::Validator(peer), Lane::Data);
        members.filter(|peer| *peer != self.id && !is_connected(*peer)).collect()
    }

    fn is_round_overdue(&mut self, validator: &Validator, now: Micros) -> bool {
        self.round_timer.update(validator.get_active_round(), validator.get_round_trip(), now)
    }

    /// Also dials disconnected members, since an idle validator has no frame that would.
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint, now: Micros) {
        if now >= self.due_at {
            self.due_at = now.saturating_add(SAMPLE_INTERVAL);
            self.is_round_overdue(validator, now);
            self.list_disconnected(endpoint).into_iter().for_each(|peer| endpoint.connect(peer, Lane::Data));
        }
    }

    pub fn has_quorum(&mut self, validator: &Validator, endpoint: &Endpoint, now: Micros) -> bool {
        let connected_count = self.committee_size.0 - self.list_disconnected(endpoint).len();
        !self.is_round_overdue(validator, now) && connected_count >= self.committee_size.quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_is_overdue_only_with_work_and_after_a_timeout_that_follows_the_round_trip() {
        let mut timer = RoundTimer::default();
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

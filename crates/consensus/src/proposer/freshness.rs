//! Keeps payload out of the rounds whose block may get a time from before an idle period, a stall, a restart
//! or a clock jump.

use mojave_types::{Micros, Round};

use crate::context::Context;

/// A time since which no round has run, and the first round whose parents are all newer.
#[derive(Clone, Copy)]
struct IdlePeriod {
    /// `None` if the period began before the start.
    start: Option<Micros>,
    fresh_round: Round,
}

impl IdlePeriod {
    fn has_lasted(self, duration: Micros, now: Micros) -> bool {
        self.start.is_none_or(|start| now.saturating_sub(start) >= duration)
    }
}

#[derive(Default)]
pub(crate) struct Freshness {
    idle_period: Option<IdlePeriod>,
    /// Own vertices of lower rounds carry no payload.
    own_fresh_round: Round,
    /// The `fresh_round` of the newest idle period that was too long for an honest peer to have missed it.
    peer_fresh_round: Round,
    /// The first round that could carry payload after the newest stall.
    stall_end_round: Round,
    /// The timestamp of the last proposal since the start.
    previous_timestamp_ms: Option<u64>,
}

impl Freshness {
    /// `quorum_round` is the newest round with a quorum in the log.
    pub fn observe_start(&mut self, quorum_round: Round) {
        self.idle_period = Some(IdlePeriod { start: None, fresh_round: quorum_round + 2 });
    }

    pub fn observe_idleness(&mut self, proposed_round: Round, now: Micros) {
        self.idle_period.get_or_insert(IdlePeriod { start: Some(now), fresh_round: proposed_round + 2 });
    }

    /// Returns the round below which the payload of a peer would get an outdated time.
    pub fn get_peer_fresh_round(&self, context: &Context) -> Round {
        let timeouts = &context.timeouts;
        let duration = timeouts.timing.max_timestamp_age.saturating_add(timeouts.get_retry_timeout(2));
        let long_period = self.idle_period.filter(|period| period.has_lasted(duration, context.now));
        long_period.map_or(self.peer_fresh_round, |period| period.fresh_round)
    }

    /// Returns whether the own vertex of `round` may carry payload. `previous_time` is that of the last proposal.
    pub(super) fn observe_proposal(
        &mut self,
        round: Round,
        timestamp_ms: u64,
        previous_time: Option<Micros>,
        context: &Context,
    ) -> bool {
        self.peer_fresh_round = self.get_peer_fresh_round(context);
        let round_duration = previous_time.map_or(0, |time| context.now.saturating_sub(time));
        let previous_ms = self.previous_timestamp_ms.replace(timestamp_ms).unwrap_or(timestamp_ms);
        let clock_jump =
            timestamp_ms.saturating_sub(previous_ms).saturating_mul(1000).saturating_sub(round_duration);
        let fresh_round = match self.idle_period.take() {
            // Peers learn the time from this vertex, and may have proposed the next round before it arrives.
            _ if clock_jump > context.timeouts.get_stall_duration() && round > self.stall_end_round => {
                self.stall_end_round = round + 3;
                self.stall_end_round
            }
            Some(IdlePeriod { start: None, .. }) => round + 1,
            Some(period) if period.has_lasted(context.timeouts.timing.max_timestamp_age, context.now) => {
                period.fresh_round
            }
            // Peers may have proposed `round` before the stall. If every round stalls, every third has payload.
            _ if round_duration > context.timeouts.get_stall_duration() && round > self.stall_end_round => {
                self.stall_end_round = round + 2;
                self.stall_end_round
            }
            _ => Round(0),
        };
        self.own_fresh_round = self.own_fresh_round.max(fresh_round);
        round >= self.own_fresh_round
    }
}

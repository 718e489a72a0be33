//! Sends pings, which measure the network's round trip, while rounds are slow.
//!
//! The time to a certificate cannot tell a long delay from an outage, after which timeouts must still be short.
//! A ping that is lost gives no sample, so it can.

use std::collections::BTreeMap;

use mojave_types::{Micros, Round, ValidatorIndex};

use crate::context::{Context, IMMEDIATELY};
use crate::message::Message;

/// Pings per measured round trip, unless that is more than one per `Timing::max_retry_timeout`.
const PINGS_PER_ROUND_TRIP: u64 = 2;

#[derive(Default)]
pub(crate) struct DelayProbe {
    ping_count: u64,
    /// A peer gets at most one sample per ping.
    pong_counts: BTreeMap<ValidatorIndex, u64>,
    /// The newest round with a quorum, and the start of the ping interval.
    timer: Option<(Round, Micros)>,
}

impl DelayProbe {
    pub fn handle_pong(&mut self, from: ValidatorIndex, sent_at: Micros, context: &mut Context) {
        let pong_count = self.pong_counts.entry(from).or_default();
        if *pong_count < self.ping_count {
            *pong_count += 1;
            context.timeouts.record_pong_time(from, context.now.saturating_sub(sent_at));
        }
    }

    /// Pings all peers once per interval in which this validator `is_waiting` for them and sees no new quorum.
    pub fn poll_timer(&mut self, is_waiting: bool, quorum_round: Round, context: &mut Context) {
        self.timer.take_if(|timer| !is_waiting || timer.0 != quorum_round);
        if !is_waiting {
            return;
        }
        let get_interval = |context: &Context| {
            (context.timeouts.long_round_trip() / PINGS_PER_ROUND_TRIP)
                .max(context.timeouts.get_configured_limit())
        };
        let start = self.timer.get_or_insert((quorum_round, context.now)).1;
        if context.poll_elapsed(start, get_interval(context)) {
            context.timeouts.raise_long_round_trip();
            context.send_to_all(context.peers, Message::Ping { sent_at: context.now }, IMMEDIATELY);
            self.ping_count += 1;
            self.timer = Some((quorum_round, context.now));
            context.schedule_poll(Some(context.now.saturating_add(get_interval(context))));
        }
    }
}

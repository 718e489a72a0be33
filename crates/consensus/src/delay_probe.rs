//! Measures the network's round trip with pings while rounds are slow.
//!
//! The time to a certificate cannot tell a long delay from an outage, after which timeouts must still be short.
//! A ping that is lost gives no sample, so it can.

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

use crate::context::{Context, IMMEDIATELY};
use crate::message::Message;

/// Pings per measured round trip, unless that is more than one per `Timing::max_retry_timeout`.
const PINGS_PER_ROUND_TRIP: u64 = 2;

pub(crate) struct DelayProbe {
    /// The newest sample of each peer.
    round_trips: Vec<Micros>,
    /// The newest round with a quorum, and the start of the ping interval.
    timer: Option<(Round, Micros)>,
}

impl DelayProbe {
    pub fn new(size: CommitteeSize) -> Self {
        Self { round_trips: vec![0; size.0], timer: None }
    }

    /// Returns a round trip that f+1 peers have, and so an honest one.
    fn compute_round_trip(&self, size: CommitteeSize) -> Micros {
        let mut sorted = self.round_trips.clone();
        sorted.sort_unstable();
        sorted[size.0 - size.weak_quorum()]
    }

    pub fn handle_pong(&mut self, from: ValidatorIndex, sent_at: Micros, context: &mut Context) {
        self.round_trips[from.index()] = context.now.saturating_sub(sent_at);
        context.timeouts.lower_long_round_trip(self.compute_round_trip(context.size));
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
            context.timeouts.raise_long_round_trip(self.compute_round_trip(context.size));
            context.send_to_all(context.peers, Message::Ping { sent_at: context.now }, IMMEDIATELY);
            self.timer = Some((quorum_round, context.now));
            context.schedule_poll(Some(context.now.saturating_add(get_interval(context))));
        }
    }
}

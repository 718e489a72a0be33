//! Tells a reply that is missing from one that is still queued on this validator's link, where a second copy would only delay
//! everything else. The pong to a later ping is queued behind the reply.

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

use crate::context::{Context, IMMEDIATELY};
use crate::message::Message;

pub(crate) struct QueueProbe {
    /// Per validator, the time of the newest ping that it has answered.
    ping_times: Vec<Micros>,
    next_ping_time: Micros,
}

impl QueueProbe {
    pub fn new(size: CommitteeSize) -> Self {
        Self { ping_times: vec![0; size.0], next_ping_time: 0 }
    }

    pub fn handle_pong(&mut self, from: ValidatorIndex, sent_at: Micros, now: Micros) {
        let time = &mut self.ping_times[from.index()];
        *time = sent_at.min(now).max(*time);
    }

    /// Returns whether the reply to a request of `request_time` would have arrived by now, and otherwise pings the peers.
    /// It needs f+1 pongs, so faulty peers can neither hasten nor delay it, or those of all `reachable_peers` if that set is smaller.
    pub fn poll_drained(
        &mut self,
        request_time: Micros,
        reachable_peers: Option<ValidatorSet>,
        context: &mut Context,
    ) -> bool {
        let timeout = context.timeouts.get_retry_timeout(0);
        let reply_time = request_time.saturating_add(timeout / 2);
        let pong_count = self.ping_times.iter().filter(|time| **time >= reply_time).count();
        let required_count = context.size.weak_quorum().min(reachable_peers.unwrap_or(context.peers).len());
        let is_drained = pong_count >= required_count
            || context.now.saturating_sub(request_time) >= context.timeouts.get_max_fetch_delay();
        if !is_drained && self.next_ping_time <= context.now {
            self.next_ping_time = context.now.saturating_add(timeout);
            context.send_to_all(context.peers, Message::Ping { sent_at: context.now }, IMMEDIATELY);
        }
        is_drained
    }
}

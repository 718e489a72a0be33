//! How many batches of decided blocks are requested at once.
//!
//! Their replies share the link with the traffic of the newest rounds. If they fill its queue, that traffic is late or lost, and
//! must be fetched too. So the window follows the delay of the replies: it shrinks on a full link, and grows on a long one.

use std::collections::BTreeMap;

use mojave_flow::select_common_delay;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex};

const INITIAL_SIZE: u64 = 192;
const MIN_SIZE: u64 = 4;
const MAX_SIZE: u64 = 4096;
/// The target for the delay of a reply is twice the peer's lowest plus this.
const TOLERATED_DELAY: Micros = 20_000;
/// The delays of a peer are dropped once the others have sent a window of replies, and this many more per member.
const EXPIRY_REPLIES_PER_MEMBER: u64 = 16;

struct ReplyDelays {
    lowest: Micros,
    newest: Micros,
    /// The replies of other peers since the newest of this one.
    later_reply_count: u64,
}

pub(super) struct BatchWindow {
    size: u64,
    /// Since the last adjustment.
    reply_count: u64,
    delays: BTreeMap<ValidatorIndex, ReplyDelays>,
}

impl BatchWindow {
    pub fn new() -> Self {
        Self { size: INITIAL_SIZE, reply_count: 0, delays: BTreeMap::new() }
    }

    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// Counts a requested batch, which `peer` took `delay` to deliver if that was measured.
    pub fn record_reply(
        &mut self,
        peer: ValidatorIndex,
        delay: Option<Micros>,
        committee_size: CommitteeSize,
    ) {
        if let Some(newest) = delay {
            let lowest = self.delays.get(&peer).map_or(newest, |delays| delays.lowest.min(newest));
            self.delays.insert(peer, ReplyDelays { lowest, newest, later_reply_count: 0 });
        }
        let max_reply_count = self.size + EXPIRY_REPLIES_PER_MEMBER * committee_size.0 as u64;
        self.delays.retain(|other, delays| {
            delays.later_reply_count = if *other == peer { 0 } else { delays.later_reply_count + 1 };
            delays.later_reply_count <= max_reply_count
        });
        self.reply_count += 1;
        if self.reply_count < self.size {
            return;
        }
        // The window shrinks only if nearly all peers are late, as they are behind a full link.
        let percentages =
            self.delays.values().map(|delays| 100 * delays.newest / (2 * delays.lowest + TOLERATED_DELAY));
        let percentage = select_common_delay(percentages, committee_size).clamp(50, 200);
        if self.size == MIN_SIZE && percentage > 100 {
            // The window is not the cause, so the route may have become longer.
            self.delays.clear();
        }
        (self.size, self.reply_count) = ((100 * self.size / percentage).clamp(MIN_SIZE, MAX_SIZE), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size after 20,000 replies, whose delay follows from the peer's index and the current size.
    fn compute_final_size(compute_delay: impl Fn(u8, u64) -> Micros) -> usize {
        let mut window = BatchWindow::new();
        for (reply_index, peer) in (1..4).cycle().take(20_000).enumerate() {
            let delay = compute_delay(peer, window.size.min(reply_index as u64));
            window.record_reply(ValidatorIndex(peer), Some(delay), CommitteeSize(4));
        }
        window.get_size()
    }

    #[test]
    fn window_keeps_the_queue_of_a_slow_link_short() {
        let size = compute_final_size(|_, queued_count| 1000 + 3000 * queued_count);
        assert!((4..=16).contains(&size), "{size}");
    }

    #[test]
    fn window_shrinks_although_peers_that_no_longer_reply_had_short_delays() {
        let mut window = BatchWindow::new();
        for (reply_index, peer) in (1..10).chain((5..10).cycle()).take(20_000).enumerate() {
            let delay = 1000 + 3000 * window.size.min(reply_index as u64);
            window.record_reply(ValidatorIndex(peer), Some(delay), CommitteeSize(10));
        }
        assert!(window.get_size() <= 32, "{}", window.get_size());
    }

    #[test]
    fn window_grows_on_a_long_link_although_one_peer_slows_down() {
        let size = compute_final_size(|peer, size| 10_000_000 * if peer == 1 { 1 + size } else { 1 });
        assert_eq!(size, MAX_SIZE as usize);
    }
}

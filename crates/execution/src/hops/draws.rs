//! Announces the schedule of a draw, and applies the announcements of all shards.

use mojave_ledger::load_scheduled_draw;
use mojave_types::{CONTROL_SHARD, Draw, EventId};

use super::HopExecutor;
use crate::channels::Message;
use crate::draws::store_draw;

impl HopExecutor<'_> {
    /// Tells every shard of the schedule that the issuer of `event` has just set.
    #[cold]
    pub(super) fn announce_draw(&mut self, event: EventId) {
        let Some(draw) = load_scheduled_draw(&mut self.ledger, event) else { return };
        self.ledger.channels.broadcast_message(self.ledger.state, &Message::Draw(Box::new(draw.clone())));
        self.apply_draw(draw);
    }

    /// Applies an announcement from the next entry on. A repeated one changes nothing.
    #[cold]
    pub fn apply_draw(&mut self, draw: Draw) {
        let (event, closes_at_ms) = (draw.event, draw.schedule.closes_at_ms);
        let has_new_close = store_draw(self.ledger.state, self.ledger.block, draw);
        if has_new_close && self.ledger.block.header.shard == CONTROL_SHARD {
            let ledger_time_ms = self.environment.ledger_time_ms;
            self.pending_draws.queue_close(self.ledger.state, event, closes_at_ms, ledger_time_ms);
        }
    }
}

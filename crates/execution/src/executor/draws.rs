//! The executor's part in a draw: its announcements, and the shares of its seed.

use mojave_types::{Draw, EventId, SeedShare, ValidatorIndex};

use super::Executor;
use crate::channels::Message;
use crate::draws::{ShareTask, load_draw};

impl Executor {
    /// Returns whether a closed draw waits for its seed. The coin key must not change meanwhile, since the seed under
    /// the current key may be known already. Only the control shard closes draws.
    pub fn awaits_draw_seed(&self) -> bool {
        self.pending_draws.awaits_seed()
    }

    /// Returns the closed draws that lack a share of `validator`.
    pub fn list_share_tasks(&self, validator: ValidatorIndex) -> Vec<ShareTask> {
        self.pending_draws.list_share_tasks(validator)
    }

    #[cold]
    pub(super) fn execute_draw_share(&mut self, event: EventId, share: SeedShare) {
        let committee = self.committees.get_committee(&self.network, self.shard);
        if let seed @ Some(_) = self.pending_draws.count_share(&self.network, committee, event, share)
            && let Some(draw) = load_draw(&mut self.state, event)
        {
            let draw = Draw { seed, ..draw };
            self.channels.broadcast_message(&mut self.state, &Message::Draw(Box::new(draw.clone())));
            self.create_hop_executor().apply_draw(draw);
        }
    }
}

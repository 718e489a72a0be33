//! Learns the seats of a purchase from the seller's shard, one hop before their delivery.
//!
//! The seller's hop writes no record, so only a watch that precedes it is answered. None is repeated, since the final
//! entry has the seats too.

use mojave_types::{ClientMessage, ReceiptBody, Step};

use super::Submission;
use super::leg::{LegState, Role};
use crate::Outcome;
use crate::protocol::context::Context;

impl Submission {
    /// It runs at the start and once the request is saved, so one silent validator or one late message loses nothing.
    pub(super) fn watch_seller(&mut self, context: &mut Context) {
        if !self.awaits_allocation || self.legs[Role::Sender as usize].state == LegState::Queued {
            return;
        }
        // On the buyer's shard, one block has all hops.
        let shard = self.get_counterparty_shard(context);
        if shard != self.get_sender_validator().shard {
            let leg = &mut self.legs[Role::Recipient as usize];
            let validator = context.choose_writer(shard, &mut leg.tried);
            context.send(validator, &ClientMessage::Watch { key: self.key, account: leg.account });
        }
    }

    /// Returns `outcome` if it is the first with the seller's entry of a sale.
    pub(super) fn take_allocation(&mut self, outcome: &Outcome) -> Option<Outcome> {
        let entry = outcome.entry();
        let is_sale =
            matches!(entry.step, Step::Receipt(ReceiptBody::Order { .. })) && !entry.seats.is_empty();
        (is_sale && std::mem::take(&mut self.awaits_allocation)).then(|| outcome.clone())
    }
}

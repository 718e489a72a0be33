//! Chooses the senders of orders under a draw, and counts the accounts that order.

use std::sync::atomic::{AtomicU64, Ordering};

use mojave_types::EventId;

use super::{Actor, TicketEffect, Traffic, Write};
use crate::load::draw_queues::DrawQueue;
use crate::load::sampling::Arrival;

/// One bit per wallet, fans first and bots after them.
pub(super) struct WalletSet(Vec<AtomicU64>);

impl WalletSet {
    pub fn new(wallet_count: usize) -> Self {
        Self((0..wallet_count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect())
    }

    /// Returns whether `index` is new.
    fn insert(&self, index: u32) -> bool {
        let mask = 1 << (index % 64);
        self.0[index as usize / 64].fetch_or(mask, Ordering::Relaxed) & mask == 0
    }
}

impl<'a> Traffic<'a> {
    fn find_queue(&self, event: EventId) -> Option<&'a DrawQueue> {
        self.model.draw_queues.get(&event)?.get()
    }

    /// Gives a primary order the sender whose turn it is in its event's draw, if there is one, and counts that sender.
    pub(super) fn assign_buyer(&mut self, mut write: Write, arrival: Arrival) -> Write {
        let Some(order) = write.operation.get_primary_order() else { return write };
        let (queue, buyers) = (self.find_queue(order.event), &self.model.ordering_wallets);
        match &mut write.sender {
            Actor::Wallet(rank) => {
                *rank =
                    queue.and_then(|queue| queue.choose_fan(arrival.time_s, &mut self.rng)).unwrap_or(*rank);
                if let TicketEffect::Hold(holding) | TicketEffect::Checkout(holding) = &mut write.effect {
                    holding.holder_rank = *rank;
                }
                self.ordering_fan_count += u64::from(buyers.insert(*rank));
            }
            Actor::Bot(index) => {
                *index = queue.and_then(|queue| queue.take_admitted_bot(arrival.time_s)).unwrap_or(*index);
                self.ordering_bot_count +=
                    u64::from(buyers.insert(self.model.workload.population.wallets + *index));
            }
            Actor::Promoter(_) => {}
        }
        write
    }
}

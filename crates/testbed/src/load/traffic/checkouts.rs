//! A checkout: a hold of adjacent seats, and then its confirmation, its release or nothing.

use mojave_types::{DERIVED_TICKET_TERMS, Micros, Operation, SeatChoice};
use rand::RngExt;

use super::{Actor, Holding, TicketEffect, Traffic, Write};
use crate::load::checkout_report::RemainingHold;

const MAX_SEAT_COUNT: u8 = 4;
const CONFIRMED_SHARE: f64 = 0.7;
const RELEASED_SHARE: f64 = 0.1;

impl Traffic<'_> {
    pub(super) fn draw_hold(&mut self, promoter_index: usize) -> Option<Write> {
        let promoter = &self.model.workload.promoters[promoter_index];
        // With fewer tickets than accounts, only the first accounts have an event.
        let issuer_count = Some(promoter.accounts.min(promoter.tickets)).filter(|count| *count > 0)?;
        let holding = Holding {
            promoter_index: promoter_index as u32,
            issuer_index: self.model.first_account_indexes[promoter_index]
                + self.rng.random_range(0..issuer_count),
            seat: 0,
            holder_rank: self.model.wallet_ranks.draw_rank(&mut self.rng),
        };
        let count = self.rng.random_range(1..=MAX_SEAT_COUNT);
        let operation = Operation::HoldSeats {
            event: self.model.get_ticket(holding).event,
            seats: SeatChoice::Adjacent { count, within: None },
            max_total: u64::from(count) * DERIVED_TICKET_TERMS.face_price,
        };
        Some(Write {
            sender: Actor::Wallet(holding.holder_rank),
            operation,
            effect: TicketEffect::Checkout(holding),
        })
    }

    /// Returns the delay and the request that end the checkout of `seats`, unless the fan abandons it. Their hold
    /// is `age_ms` old.
    pub fn draw_checkout_end(
        &mut self,
        holding: Holding,
        seats: &[u32],
        age_ms: i64,
    ) -> Option<(Micros, Write)> {
        let hold_ms = self.model.workload.promoters[holding.promoter_index as usize].hold_ms?;
        let (event, holding) =
            (self.model.get_ticket(holding).event, Holding { seat: *seats.first()?, ..holding });
        let delay = self.rng.random_range(0..=Micros::from(hold_ms) * 1000 / 2);
        let [at_outcome_ms, at_send_ms] = [0, delay as i64 / 1000].map(|delay_ms| {
            (i64::from(hold_ms) - age_ms - delay_ms).clamp(i32::MIN.into(), i32::MAX.into()) as i32
        });
        let remaining = RemainingHold { at_outcome_ms, at_send_ms };
        let (operation, effect) = match self.rng.random::<f64>() {
            point if point < CONFIRMED_SHARE => {
                let max_total = seats.len() as u64 * DERIVED_TICKET_TERMS.face_price;
                let seats = SeatChoice::Held(seats.to_vec());
                (
                    Operation::Purchase { seller: event.issuer, event, seats, max_total },
                    TicketEffect::Confirm(holding, remaining),
                )
            }
            point if point < CONFIRMED_SHARE + RELEASED_SHARE => {
                (Operation::ReleaseSeats { event, seats: seats.to_vec() }, TicketEffect::Release(remaining))
            }
            _ => return None,
        };
        Some((delay, Write { sender: Actor::Wallet(holding.holder_rank), operation, effect }))
    }
}

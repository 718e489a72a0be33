//! Carts of seats and split payments.

use std::ops::RangeInclusive;

use mojave_types::{CartLeg, DERIVED_TICKET_TERMS, Operation, SeatChoice};
use rand::RngExt;

use super::{Actor, Holding, TicketEffect, Traffic, Write};

const LEG_COUNTS: RangeInclusive<usize> = 2..=4;
/// A steep distribution of seats may hardly reach further accounts, so a cart stops drawing after this many seats.
const MAX_DRAW_COUNT: usize = 64;

impl Traffic<'_> {
    /// Returns one seat from each of several accounts of the promoter, or `None` if it has no tickets.
    pub(super) fn draw_cart(&mut self, phase_index: usize, promoter_index: usize) -> Option<Write> {
        let promoter = &self.model.workload.promoters[promoter_index];
        let leg_count =
            self.rng.random_range(LEG_COUNTS).min(promoter.accounts.min(promoter.tickets) as usize);
        let mut holdings: Vec<Holding> = Vec::with_capacity(leg_count);
        for _ in 0..MAX_DRAW_COUNT {
            if holdings.len() == leg_count {
                break;
            }
            let holding = self.draw_seat(phase_index, promoter_index);
            if holdings.iter().all(|other| other.issuer_index != holding.issuer_index) {
                holdings.push(holding);
            }
        }
        let legs = holdings.iter().map(|holding| {
            let ticket = self.model.get_ticket(*holding);
            let (seats, max_total) = (SeatChoice::Named(vec![ticket.seat]), DERIVED_TICKET_TERMS.face_price);
            CartLeg::Purchase { seller: ticket.event.issuer, event: ticket.event, seats, max_total }
        });
        let operation = Operation::Cart { legs: legs.collect() };
        let holder_rank = self.draw_wallet().0;
        // Only the first ticket is resold or transferred later.
        let effect = TicketEffect::Hold(Holding { holder_rank, ..*holdings.first()? });
        Some(Write { sender: Actor::Wallet(holder_rank), operation, effect })
    }

    pub(super) fn draw_split_payment(&mut self) -> Write {
        let legs = (0..self.rng.random_range(LEG_COUNTS))
            .map(|_| CartLeg::Payment { to: self.draw_wallet().1, amount: self.rng.random_range(1..=500) })
            .collect();
        Write { sender: self.draw_sender(), operation: Operation::Cart { legs }, effect: TicketEffect::None }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::{Action, Arrival, TrafficModel};
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn carts_and_split_payments_follow_their_mixes() {
        let model =
            TrafficModel::new(&Workload::parse(include_str!("../../../../../workloads/carts.toml")).unwrap());
        let (mut traffic, mut counts) = (Traffic::new(&model, 1), [[0_u32; 5]; 2]);
        for _ in 0..30_000 {
            if let Action::Write { write, is_background } =
                traffic.draw_action(Arrival::locate(&model.workload.phases, 20.0))
                && let Operation::Cart { legs } = &write.operation
            {
                assert!(write.operation.is_well_formed());
                let events = BTreeSet::from_iter(legs.iter().filter_map(CartLeg::get_event));
                assert_eq!(events.len(), if is_background { 0 } else { legs.len() });
                counts[usize::from(is_background)][legs.len()] += 1;
            }
        }
        for (counts, expected) in counts.iter().zip([2800, 600]) {
            assert_eq!(counts[..2], [0, 0]);
            assert!(counts[2..].iter().all(|count| count.abs_diff(expected) < expected / 6), "{counts:?}");
        }
    }
}

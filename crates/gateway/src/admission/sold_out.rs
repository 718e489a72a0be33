//! The events whose primary sale has just failed for lack of seats.
//!
//! It decides only which orders wait. A result always comes from the ledger: the issuer may add seats, and the order may
//! be the resend of one that has succeeded.

use std::collections::HashMap;

use mojave_types::{EventId, Operation, RejectCode, SeatChoice, Status};

/// Beyond it, the table starts again.
const MAX_EVENT_COUNT: usize = 4096;

/// A purchase from the event's issuer.
#[derive(Clone, Copy)]
pub struct PrimaryOrder {
    event: EventId,
    seat_count: usize,
    takes_any_seats: bool,
}

impl PrimaryOrder {
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let Operation::Purchase { seller, event, seats, .. } = operation else { return None };
        let (seat_count, takes_any_seats) = match seats {
            SeatChoice::Named(numbers) => (numbers.len(), false),
            SeatChoice::Any(count) => (usize::from(*count), true),
            SeatChoice::Adjacent { count, .. } => (usize::from(*count), false),
            // The buyer has its seats, also if the event has no others.
            SeatChoice::Held(_) => return None,
        };
        (*seller == event.issuer).then_some(Self { event: *event, seat_count, takes_any_seats })
    }
}

/// The smallest number of seats that each event is known to lack.
#[derive(Default)]
pub struct SoldOutEvents(HashMap<EventId, usize>);

impl SoldOutEvents {
    pub fn is_sold_out(&self, order: PrimaryOrder) -> bool {
        self.0.get(&order.event).is_some_and(|lacking_count| order.seat_count >= *lacking_count)
    }

    /// `status` is the final one of a first execution of `order`.
    pub fn record_status(&mut self, order: PrimaryOrder, status: Status) {
        if status == Status::Settled && self.is_sold_out(order) {
            self.0.remove(&order.event);
        } else if status == Status::Rejected(RejectCode::SeatUnavailable)
            && order.takes_any_seats
            && !self.is_sold_out(order)
        {
            if self.0.len() >= MAX_EVENT_COUNT {
                self.0.clear();
            }
            self.0.insert(order.event, order.seat_count);
        }
    }
}

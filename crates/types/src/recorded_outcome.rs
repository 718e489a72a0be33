//! The parts of an outcome that a record and its replays keep in `seats`, since the released formats have no other field.

use crate::{Amount, CartReceipt, Entry, ReceiptBody, Record, Status, Step};

/// It precedes the low and the high half of a debited amount. No seat has this number.
const AMOUNT_MARKER: u32 = u32::MAX;

#[derive(Default)]
struct RecordedOutcome<'a> {
    seats: &'a [u32],
    rejected_leg_index: Option<u8>,
    debited_amount: Option<Amount>,
}

/// Returns the `seats` of the record of a debit that has taken `amount`.
pub fn encode_debited_amount(amount: Amount) -> Vec<u32> {
    vec![AMOUNT_MARKER, amount as u32, (amount >> u32::BITS) as u32]
}

/// A rejection has no seats, so that of a cart stores the index of its leg there.
fn parse_seats(status: Status, seats: &[u32]) -> RecordedOutcome<'_> {
    let empty = RecordedOutcome::default();
    match (status, seats) {
        (Status::Rejected(_), &[leg_index]) => {
            RecordedOutcome { rejected_leg_index: leg_index.try_into().ok(), ..empty }
        }
        (Status::Settled, &[AMOUNT_MARKER, low, high]) => {
            RecordedOutcome { debited_amount: Some(u64::from(high) << u32::BITS | u64::from(low)), ..empty }
        }
        _ => RecordedOutcome { seats, ..empty },
    }
}

impl Record {
    /// Returns the seats that the request has bought or held.
    pub fn get_seats(&self) -> &[u32] {
        parse_seats(self.status, &self.seats).seats
    }

    /// Returns the leg that has caused the rejection of a cart.
    pub fn get_rejected_leg_index(&self) -> Option<u8> {
        parse_seats(self.status, &self.seats).rejected_leg_index
    }

    /// Returns what a debit has taken, if it has settled under protocol 6 or later.
    pub fn get_debited_amount(&self) -> Option<Amount> {
        parse_seats(self.status, &self.seats).debited_amount
    }
}

impl Entry {
    /// Returns the seats of the hop, or of the replayed outcome.
    pub fn get_seats(&self) -> &[u32] {
        parse_seats(self.status, &self.seats).seats
    }

    /// Returns the leg that has caused the rejection, if this is the final entry of a rejected cart or its replay.
    pub fn get_rejected_leg_index(&self) -> Option<u8> {
        match self.step {
            Step::Receipt(ReceiptBody::Cart(CartReceipt::Rejection { leg_index, .. })) => Some(leg_index),
            _ => parse_seats(self.status, &self.seats).rejected_leg_index,
        }
    }

    /// Returns the amount taken, if this is the final entry of a settled debit or a replay of a record that has it.
    pub fn get_debited_amount(&self) -> Option<Amount> {
        match self.step {
            Step::Receipt(ReceiptBody::Debited { amount }) => Some(amount),
            _ => parse_seats(self.status, &self.seats).debited_amount,
        }
    }
}

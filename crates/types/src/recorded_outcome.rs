//! The parts of an outcome that a record and its replays keep in `seats`, since the released formats have no other field.

use crate::{Amount, CartReceipt, Entry, ReceiptBody, Record, RejectCode, RequestId, Status, Step};

/// It precedes the low and the high half of a debited amount. No seat has this number.
const AMOUNT_MARKER: u32 = u32::MAX;

/// The request that claimed a unique reference when a duplicate was executed. Its outcome is the duplicate's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claimant {
    pub request_id: RequestId,
    /// Whether its record had expired, so that its outcome has no proof any more.
    pub is_expired: bool,
}

impl Claimant {
    /// Returns the `seats` of the duplicate. They start with 0, since a released SDK reads that as the index of a leg.
    pub fn encode_seats(self) -> Vec<u32> {
        let id = u128::from_be_bytes(self.request_id.0);
        let words = [96, 64, 32, 0].map(|shift| (id >> shift) as u32);
        [&[0, self.is_expired.into()], &words[..]].concat()
    }
}

#[derive(Default)]
struct RecordedOutcome<'a> {
    seats: &'a [u32],
    rejected_leg_index: Option<u8>,
    debited_amount: Option<Amount>,
    claimant: Option<Claimant>,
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
        (Status::Rejected(RejectCode::DuplicateReference), [0, flag, words @ ..]) if words.len() == 4 => {
            let id = words.iter().fold(0, |id, word| id << u32::BITS | u128::from(*word));
            let claimant = Claimant { request_id: RequestId(id.to_be_bytes()), is_expired: *flag != 0 };
            RecordedOutcome { claimant: Some(claimant), ..empty }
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

    /// Returns the claimant, if this is a duplicate's rejection under protocol 6 or later, or its replay.
    pub fn get_claimant(&self) -> Option<Claimant> {
        parse_seats(self.status, &self.seats).claimant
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

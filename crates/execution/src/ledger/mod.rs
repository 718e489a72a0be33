//! The operations and receipts that `docs/requests.md` defines.

mod operations;
mod orders;
mod receipts;
mod requests;
mod seats;
mod tickets;

use mojave_types::{ReceiptBody, Status, Value};

pub use self::seats::EventRow;
pub use self::tickets::TicketRow;

/// The status of a request and the seats that it bought.
pub struct Outcome {
    status: Status,
    seats: Vec<u32>,
}

/// Returns the money and the number of tickets in a receipt.
#[inline]
pub fn get_receipt_value(body: &ReceiptBody) -> Value {
    let tickets = match body {
        ReceiptBody::Ticket { .. } | ReceiptBody::RefundClaim { .. } | ReceiptBody::ReturnTicket { .. } => 1,
        ReceiptBody::Delivery { seats, .. } => seats.len() as u64,
        _ => 0,
    };
    Value { money: body.get_amount(), tickets }
}

/// Converts an amount that some account has held to a balance change.
#[inline]
fn to_change(amount: u64) -> i64 {
    i64::try_from(amount).expect("the supply is at most i64::MAX")
}

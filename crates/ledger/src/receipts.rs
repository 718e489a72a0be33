//! The hops that receipts cause.

use mojave_types::{
    Account, AccountId, EventId, Receipt, ReceiptBody, RejectCode, Seat, Status, TicketState,
};

use crate::orders::{Sale, fill_order};
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment, require, to_change};
use crate::tickets::add_ticket;

/// What is left to do after a receipt's hop on its addressee.
#[must_use]
pub struct ReceiptEffects {
    pub status: Status,
    /// The caller adds it to the addressee's balance.
    pub balance_change: i64,
    /// The seats sold or delivered.
    pub seats: Vec<u32>,
    /// The receipts that the hop emits, in order.
    pub receipts: Vec<AddressedReceipt>,
}

impl ReceiptEffects {
    #[inline]
    fn new(status: Status, credit: u64) -> Self {
        Self { status, balance_change: to_change(credit), seats: Vec::new(), receipts: Vec::new() }
    }

    /// Returns a hop that continues with `body` to `sender`.
    fn reply(sender: AccountId, body: ReceiptBody) -> Self {
        Self { receipts: vec![AddressedReceipt { account: sender, body }], ..Self::new(Status::Saved, 0) }
    }
}

fn list_numbers(seats: &[Seat]) -> Vec<u32> {
    seats.iter().map(|seat| seat.number).collect()
}

/// Applies `receipt`, which never fails. `handle` is the addressee's account if it exists.
#[inline]
pub fn apply_receipt<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    receipt: &Receipt,
    handle: Option<S::AccountHandle>,
) -> ReceiptEffects {
    let (account, sender) = (receipt.account, receipt.key.account);
    match receipt.body {
        ReceiptBody::Credit { amount } if handle.is_none() => {
            ReceiptEffects::reply(sender, ReceiptBody::Return { amount, code: RejectCode::UnknownRecipient })
        }
        ReceiptBody::Credit { amount } | ReceiptBody::Refund { amount } => {
            ReceiptEffects::new(Status::Settled, amount)
        }
        ReceiptBody::Royalty { amount } | ReceiptBody::Fee { amount } => {
            ReceiptEffects::new(Status::Saved, amount)
        }
        ReceiptBody::Cancellation { .. } => ReceiptEffects::new(Status::Settled, 0),
        ReceiptBody::Return { amount, code } => ReceiptEffects::new(Status::Rejected(code), amount),
        ReceiptBody::Open { .. } if handle.is_some() => {
            ReceiptEffects::new(Status::Rejected(RejectCode::AccountExists), 0)
        }
        ReceiptBody::Open { key, recovery_key } => {
            let contents = Account { balance: 0, key, recovery_key, is_frozen: false };
            state.create_account(account, &contents);
            ReceiptEffects::new(Status::Settled, 0)
        }
        ReceiptBody::Ticket { event, seat } if handle.is_none() => ReceiptEffects::reply(
            sender,
            ReceiptBody::ReturnTicket { event, seat, code: RejectCode::UnknownRecipient },
        ),
        ReceiptBody::Ticket { event, seat } => {
            add_ticket(state, account, event, seat, TicketState::Held);
            ReceiptEffects::new(Status::Settled, 0)
        }
        ReceiptBody::ReturnTicket { event, seat, code } => {
            add_ticket(state, account, event, seat, TicketState::Held);
            ReceiptEffects::new(Status::Rejected(code), 0)
        }
        ReceiptBody::Delivery { event, ref seats, change } => {
            for seat in seats {
                add_ticket(state, account, event, *seat, TicketState::Held);
            }
            ReceiptEffects { seats: list_numbers(seats), ..ReceiptEffects::new(Status::Settled, change) }
        }
        ReceiptBody::Order { event, ref seats, payment } => {
            match fill_order(state, environment, account, handle, event, seats, payment) {
                Ok(sale) => describe_sale(environment, sender, event, sale),
                Err(code) => ReceiptEffects::reply(sender, ReceiptBody::Return { amount: payment, code }),
            }
        }
        ReceiptBody::RefundClaim { event, seat } => match accept_refund_claim(state, handle, event, seat) {
            Ok(()) => {
                let amount = seat.terms.face_price;
                ReceiptEffects {
                    balance_change: -to_change(amount),
                    ..ReceiptEffects::reply(sender, ReceiptBody::Refund { amount })
                }
            }
            Err(code) => ReceiptEffects::reply(sender, ReceiptBody::ReturnTicket { event, seat, code }),
        },
    }
}

fn describe_sale(
    environment: &Environment<'_>,
    buyer: AccountId,
    event: EventId,
    sale: Sale,
) -> ReceiptEffects {
    let Sale { seats, change, royalty, fee, proceeds } = sale;
    let numbers = list_numbers(&seats);
    let mut receipts =
        vec![AddressedReceipt { account: buyer, body: ReceiptBody::Delivery { event, seats, change } }];
    if royalty > 0 {
        receipts
            .push(AddressedReceipt { account: event.issuer, body: ReceiptBody::Royalty { amount: royalty } });
    }
    if fee > 0 {
        receipts.push(AddressedReceipt {
            account: environment.genesis.fee_account,
            body: ReceiptBody::Fee { amount: fee },
        });
    }
    ReceiptEffects { seats: numbers, receipts, ..ReceiptEffects::new(Status::Saved, proceeds) }
}

/// Keeps the ticket as void if the issuer, `handle`, owes and has its face price.
fn accept_refund_claim<S: LedgerState>(
    state: &mut S,
    handle: Option<S::AccountHandle>,
    event: EventId,
    seat: Seat,
) -> Result<(), RejectCode> {
    require(
        state.load_event_page(event, 0).is_some_and(|row| row.is_cancelled),
        RejectCode::EventNotCancelled,
    )?;
    let issuer = handle.map(|handle| state.get_account(handle));
    let can_pay = issuer.is_some_and(|issuer| !issuer.is_frozen && issuer.balance >= seat.terms.face_price);
    require(can_pay, RejectCode::IssuerCannotPay)?;
    add_ticket(state, event.issuer, event, seat, TicketState::Void);
    Ok(())
}

//! The hops that receipts cause.

use mojave_types::{Account, AccountId, EventId, Receipt, ReceiptBody, RejectCode, Status, TicketState};

use crate::carts::apply_cart_receipt;
use crate::controls::{ControlledAccount, check_recipient, create_controls};
use crate::draws::record_opening;
use crate::managed_sale::{ManagedSale, list_numbers};
use crate::orders::{Order, Sale, check_seller, fill_order};
use crate::payouts::free_slot;
use crate::quotas::charge_received_ticket;
use crate::references::free_reference;
use crate::refunds::{accept_refund_claim, finish_recall, restore_escrow, take_recalled_ticket};
use crate::reserves::capture_funds;
use crate::rows::TicketRow;
use crate::seat_grants::{add_grants, renew_grant};
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment, require, to_change};
use crate::tickets::{add_ticket, check_token_key, load_redeemable_ticket};

/// What is left to do after a receipt's hop on its addressee.
#[must_use]
pub struct ReceiptEffects {
    pub status: Status,
    /// The caller adds it to the addressee's balance.
    pub balance_change: i64,
    /// The seats sold, delivered, held or recalled.
    pub seats: Vec<u32>,
    /// The receipts that the hop emits, in order.
    pub receipts: Vec<AddressedReceipt>,
}

impl ReceiptEffects {
    #[inline]
    pub(crate) fn new(status: Status, credit: u64) -> Self {
        Self { status, balance_change: to_change(credit), seats: Vec::new(), receipts: Vec::new() }
    }

    /// Returns the last hop of a one-way operation that carries no value. `result` has its seats.
    fn finish(result: Result<Vec<u32>, RejectCode>) -> Self {
        match result {
            Ok(seats) => Self { seats, ..Self::new(Status::Settled, 0) },
            Err(code) => Self::new(Status::Rejected(code), 0),
        }
    }

    /// Returns a hop that continues with `body` to `sender`.
    fn reply(sender: AccountId, body: ReceiptBody) -> Self {
        Self { receipts: vec![AddressedReceipt { account: sender, body }], ..Self::new(Status::Saved, 0) }
    }
}

/// Applies `receipt`, which never fails. `handle` is the addressee's account if it exists.
#[inline]
pub fn apply_receipt<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    receipt: &Receipt,
    handle: Option<S::AccountHandle>,
) -> ReceiptEffects {
    let effects = apply_body(state, environment, receipt, handle);
    if matches!(effects.status, Status::Rejected(_)) {
        free_reference(state, receipt);
    }
    effects
}

#[inline]
fn apply_body<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    receipt: &Receipt,
    handle: Option<S::AccountHandle>,
) -> ReceiptEffects {
    let (account, sender) = (receipt.account, receipt.key.account);
    match receipt.body {
        ReceiptBody::Credit { amount } => match check_recipient(state, handle) {
            Ok(_) => ReceiptEffects::new(Status::Settled, amount),
            Err(code) => ReceiptEffects::reply(sender, ReceiptBody::Return { amount, code }),
        },
        ReceiptBody::Refund { amount }
        | ReceiptBody::Debited { amount }
        | ReceiptBody::Captured { amount } => ReceiptEffects::new(Status::Settled, amount),
        ReceiptBody::Royalty { amount } | ReceiptBody::Fee { amount } => {
            ReceiptEffects::new(Status::Saved, amount)
        }
        ReceiptBody::Cart(ref hop) => apply_cart_receipt(state, environment, receipt.key, hop, handle),
        ReceiptBody::Cancellation { .. } => ReceiptEffects::new(Status::Settled, 0),
        ReceiptBody::Return { amount, code } => {
            if let Some(slot) = &receipt.payout_slot {
                free_slot(state, account, slot);
            }
            ReceiptEffects::new(Status::Rejected(code), amount)
        }
        ReceiptBody::Open { .. } | ReceiptBody::OpenControlled { .. } if handle.is_some() => {
            ReceiptEffects::new(Status::Rejected(RejectCode::AccountExists), 0)
        }
        ReceiptBody::Open { key, recovery_key } => {
            state.create_account(account, &Account::new(0, key, recovery_key));
            record_opening(state, environment, account);
            ReceiptEffects::new(Status::Settled, 0)
        }
        ReceiptBody::OpenControlled { key, controller, restrictions, ref recovery_key } => {
            let control_flags = create_controls(state, account, controller, restrictions);
            state.create_account(
                account,
                &Account { control_flags, ..Account::new(0, key, recovery_key.as_deref().copied()) },
            );
            record_opening(state, environment, account);
            ReceiptEffects::new(Status::Settled, 0)
        }
        ReceiptBody::Debit { amount, allows_partial } => {
            let debit = ControlledAccount::authorize(state, (account, handle), sender)
                .and_then(|controlled| controlled.compute_debit(state, environment, amount, allows_partial));
            match debit {
                Ok(amount) => ReceiptEffects {
                    balance_change: -to_change(amount),
                    ..ReceiptEffects::reply(sender, ReceiptBody::Debited { amount })
                },
                Err(code) => ReceiptEffects::reply(sender, ReceiptBody::Return { amount: 0, code }),
            }
        }
        ReceiptBody::Control { action } => {
            let fee = ControlledAccount::authorize(state, (account, handle), sender)
                .and_then(|controlled| controlled.apply_action(state, environment, action));
            let mut effects = ReceiptEffects::finish(fee.map(|_| Vec::new()));
            if let Ok(amount @ 1..) = fee {
                effects.balance_change = -to_change(amount);
                let (account, body) = (environment.settings.fee_account, ReceiptBody::Fee { amount });
                effects.receipts.push(AddressedReceipt { account, body });
            }
            effects
        }
        ReceiptBody::Ticket { event, seat } => {
            let balance = check_recipient(state, handle).map(|handle| state.get_account(handle).balance);
            if let Err(code) = balance
                .and_then(|balance| charge_received_ticket(state, environment, (account, balance), sender))
            {
                return ReceiptEffects::reply(sender, ReceiptBody::ReturnTicket { event, seat, code });
            }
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
            let order = Order { buyer: sender, event, choice: seats, payment, is_leg: false };
            match fill_order(state, environment, account, handle, &order) {
                Ok(sale) => describe_sale(environment, sender, event, sale),
                Err(code) => {
                    let mut effects =
                        ReceiptEffects::reply(sender, ReceiptBody::Return { amount: payment, code });
                    effects.receipts.extend(renew_grant(state, environment, account, &order, code));
                    effects
                }
            }
        }
        ReceiptBody::RefundClaim { event, seat } => {
            match accept_refund_claim(state, environment, handle, event, seat) {
                Ok(()) => {
                    let amount = seat.terms.face_price;
                    ReceiptEffects {
                        balance_change: -to_change(amount),
                        ..ReceiptEffects::reply(sender, ReceiptBody::Refund { amount })
                    }
                }
                Err(code) => {
                    // With a face price, `balance_change` shows the result.
                    let lists_seat =
                        environment.protocol.lists_seats_of_failed_free_claims && seat.terms.face_price == 0;
                    ReceiptEffects {
                        seats: Vec::from_iter(lists_seat.then_some(seat.number)),
                        ..ReceiptEffects::reply(sender, ReceiptBody::ReturnTicket { event, seat, code })
                    }
                }
            }
        }
        ReceiptBody::Scan { ticket, gate, expires_at_ms, ref public_key } => {
            let time_ms = state.get_account_time_ms(environment, account);
            let key_check = check_token_key(handle.map(|handle| state.get_account(handle)), public_key);
            ReceiptEffects::finish(key_check.and_then(|()| {
                let terms = load_redeemable_ticket(state, account, ticket)?;
                require(time_ms <= expires_at_ms, RejectCode::TokenExpired)?;
                state.write_ticket(
                    account,
                    ticket,
                    TicketRow::new(terms, TicketState::Scanned { gate, time_ms }),
                );
                Ok(Vec::new())
            }))
        }
        ReceiptBody::SeatHold { event, ref seats, max_total } => {
            let hold = check_seller(state, handle)
                .and_then(|_| ManagedSale::load_uncancelled(state, environment, event))
                .and_then(|managed| managed.hold_seats(state, sender, seats, max_total));
            let (seats, until_ms) = match hold {
                Ok(hold) => hold,
                Err(code) => return ReceiptEffects::finish(Err(code)),
            };
            let mut effects = ReceiptEffects::finish(Ok(list_numbers(&seats)));
            if environment.protocol.has_order_rates {
                let body = ReceiptBody::SeatGrant { event, seats, until_ms };
                effects.receipts.push(AddressedReceipt { account: sender, body });
            }
            effects
        }
        ReceiptBody::SeatGrant { event, ref seats, until_ms } => {
            add_grants(state, account, event, seats, until_ms);
            ReceiptEffects::new(Status::Saved, 0)
        }
        ReceiptBody::SeatRelease { event, ref seats } => ReceiptEffects::finish(
            ManagedSale::load(state, environment, event)
                .and_then(|managed| managed.release_seats(state, sender, seats))
                .map(|()| Vec::new()),
        ),
        ReceiptBody::Capture { hold, amount } => {
            match capture_funds(state, environment, (account, handle), sender, hold, amount) {
                Ok(()) => ReceiptEffects {
                    balance_change: -to_change(amount),
                    ..ReceiptEffects::reply(sender, ReceiptBody::Captured { amount })
                },
                Err(code) => ReceiptEffects::reply(sender, ReceiptBody::Return { amount: 0, code }),
            }
        }
        ReceiptBody::Recall { ticket, refund, escrowed, .. } => {
            let (event, amount) = (ticket.event, receipt.body.get_amount());
            match take_recalled_ticket(state, account, ticket, refund) {
                Ok(seat) => ReceiptEffects {
                    balance_change: to_change(amount),
                    seats: vec![seat.number],
                    ..ReceiptEffects::reply(sender, ReceiptBody::Recalled { event, seat })
                },
                Err(code) => {
                    ReceiptEffects::reply(sender, ReceiptBody::RecallReturn { event, amount, escrowed, code })
                }
            }
        }
        ReceiptBody::Recalled { event, seat } => {
            finish_recall(state, environment, receipt.key.id, event, seat);
            ReceiptEffects::new(Status::Settled, 0)
        }
        ReceiptBody::RecallReturn { event, amount, escrowed, code } => {
            restore_escrow(
                state,
                environment,
                handle.expect("the sender exists"),
                receipt.key.id,
                event,
                escrowed,
            );
            ReceiptEffects::new(Status::Rejected(code), amount)
        }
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
            account: environment.settings.fee_account,
            body: ReceiptBody::Fee { amount: fee },
        });
    }
    ReceiptEffects { seats: numbers, receipts, ..ReceiptEffects::new(Status::Saved, proceeds) }
}

//! The first hop of each operation.

use mojave_crypto::PublicKey;
use mojave_types::{
    Account, EventId, Operation, ReceiptBody, RejectCode, SignedRequest, Status, TicketState,
};

use crate::events::{cancel_event, check_not_cancelled, issue_tickets};
use crate::payouts::claim_slot;
use crate::requests::Sender;
use crate::rows::TicketRow;
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment, require, to_change};
use crate::tickets::{load_held_ticket, load_usable_ticket, take_held_ticket};

/// What is left to do after a request's hop on its sender.
#[must_use]
pub struct RequestEffects {
    pub status: Status,
    /// The caller adds it to the sender's balance. It is the negated money in `receipt`.
    pub balance_change: i64,
    pub receipt: Option<AddressedReceipt>,
}

/// Executes a well-formed request for the first and only time.
#[inline]
pub fn apply_request<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    signed: &SignedRequest,
    sender: &Sender<S::AccountHandle>,
) -> RequestEffects {
    let permission = sender.check_permission(signed);
    let (status, receipt) = match permission
        .and_then(|()| apply_operation(state, environment, sender, &signed.request.operation))
    {
        Ok(Some(receipt)) => (Status::Saved, Some(receipt)),
        Ok(None) => (Status::Settled, None),
        Err(code) => (Status::Rejected(code), None),
    };
    let balance_change = receipt.as_ref().map_or(0, |receipt| -to_change(receipt.body.get_amount()));
    RequestEffects { status, balance_change, receipt }
}

fn check_keys(key: &PublicKey, recovery_key: Option<&PublicKey>) -> Result<(), RejectCode> {
    require(
        key.is_registrable() && recovery_key.is_none_or(PublicKey::is_registrable),
        RejectCode::InvalidArgument,
    )
}

/// Returns the receipt for the next hop, if the operation has one. An error changes nothing.
#[inline]
fn apply_operation<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
    operation: &Operation,
) -> Result<Option<AddressedReceipt>, RejectCode> {
    let emit_receipt = |account, body| Ok(Some(AddressedReceipt { account, body }));
    match *operation {
        Operation::Transfer { to, amount } => {
            sender.check_funds(amount)?;
            return emit_receipt(to, ReceiptBody::Credit { amount });
        }
        Operation::Payout { to, amount, ref slot } => {
            claim_slot(state, sender.id, slot, sender.check_funds(amount))?;
            return emit_receipt(to, ReceiptBody::Credit { amount });
        }
        Operation::Purchase { seller, event, ref seats, max_total } => {
            sender.check_funds(max_total)?;
            return emit_receipt(
                seller,
                ReceiptBody::Order { event, seats: seats.clone(), payment: max_total },
            );
        }
        Operation::OpenAccount { account, key, recovery_key } => {
            require(sender.id == environment.genesis.registrar, RejectCode::NotAuthorized)?;
            check_keys(&key, recovery_key.as_ref())?;
            return emit_receipt(account, ReceiptBody::Open { key, recovery_key });
        }
        Operation::TransferTicket { ticket, to } => {
            let seat = take_held_ticket(state, sender.id, ticket)?;
            return emit_receipt(to, ReceiptBody::Ticket { event: ticket.event, seat });
        }
        Operation::RefundTicket { ticket } => {
            let seat = take_held_ticket(state, sender.id, ticket)?;
            return emit_receipt(ticket.event.issuer, ReceiptBody::RefundClaim { event: ticket.event, seat });
        }
        Operation::IssueTickets { event_number, range } => {
            issue_tickets(state, environment, EventId { issuer: sender.id, number: event_number }, range)?;
        }
        Operation::CancelEvent { event_number } => {
            return cancel_event(state, environment, EventId { issuer: sender.id, number: event_number });
        }
        Operation::ListTicket { ticket, price } => {
            let terms = load_held_ticket(state, sender.id, ticket)?;
            check_not_cancelled(state, ticket.event)?;
            require(sender.id != ticket.event.issuer, RejectCode::NotAuthorized)?;
            require(price <= terms.resale_cap, RejectCode::AboveResaleCap)?;
            state.write_ticket(sender.id, ticket, TicketRow { terms, state: TicketState::Listed { price } });
        }
        Operation::CancelListing { ticket } => {
            let row = load_usable_ticket(state, sender.id, ticket)?;
            require(row.state != TicketState::Held, RejectCode::TicketNotListed)?;
            state.write_ticket(sender.id, ticket, TicketRow { state: TicketState::Held, ..row });
        }
        Operation::RedeemTicket { ticket } => {
            let terms = load_held_ticket(state, sender.id, ticket)?;
            check_not_cancelled(state, ticket.event)?;
            state.write_ticket(sender.id, ticket, TicketRow { terms, state: TicketState::Redeemed });
        }
        Operation::RotateKey { key, recovery_key } => {
            let needs_recovery_key = sender.account.is_frozen || recovery_key.is_some();
            require(!(needs_recovery_key && sender.is_restricted()), RejectCode::NotAuthorized)?;
            check_keys(&key, recovery_key.as_ref())?;
            let recovery_key = recovery_key.or(sender.account.recovery_key);
            state.update_account(sender.handle, &Account { key, recovery_key, ..sender.account });
        }
        Operation::FreezeAccount => {
            state.update_account(sender.handle, &Account { is_frozen: true, ..sender.account });
        }
        Operation::UnfreezeAccount => {
            require(!sender.is_restricted(), RejectCode::NotAuthorized)?;
            state.update_account(sender.handle, &Account { is_frozen: false, ..sender.account });
        }
    }
    Ok(None)
}

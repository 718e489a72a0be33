//! The first hop of each operation.

use mojave_crypto::PublicKey;
use mojave_types::{
    Account, Amount, EventId, FundsHold, Operation, ReceiptBody, RejectCode, Request, ScanPermit, SeatRange,
    SignedRequest, Status, TicketState,
};

use crate::carts::start_cart;
use crate::controls::{accept_controller, update_and_lock};
use crate::events::{cancel_event, issue_tickets};
use crate::managed_sale::ManagedSale;
use crate::payouts::claim_slot;
use crate::references::claim_reference;
use crate::refunds::{release_escrow, start_recall};
use crate::requests::Sender;
use crate::reserves::hold_funds;
use crate::rows::{SaleKey, TicketRow};
use crate::seat_grants::remove_grants;
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment, require, to_change};
use crate::tickets::{
    list_ticket, load_held_ticket, load_listed_ticket, load_redeemable_ticket, load_usable_ticket,
    take_held_ticket,
};

/// What is left to do after a request's hop on its sender.
#[must_use]
pub struct RequestEffects {
    pub status: Status,
    /// The caller adds it to the sender's balance. It is the negated money in `receipt`.
    pub balance_change: i64,
    /// A saved cart has none, and emits `list_leg_receipts` instead.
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
    let request = &signed.request;
    let result = sender.check_request(state, environment, signed).and_then(|usage| {
        let receipt = apply_operation(state, environment, sender, request)?;
        if let Some(usage) = usage {
            state.write_sale_row(SaleKey::DailyUsage(sender.id), &usage);
        }
        claim_reference(state, request);
        Ok(receipt)
    });
    let (status, receipt) = match result {
        Ok(Some(receipt)) if receipt.body.is_outside_route() => (Status::Settled, Some(receipt)),
        Ok(Some(receipt)) => (Status::Saved, Some(receipt)),
        Ok(None) if matches!(request.operation, Operation::Cart { .. }) => (Status::Saved, None),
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
    request: &Request,
) -> Result<Option<AddressedReceipt>, RejectCode> {
    let emit_receipt = |account, body| Ok(Some(AddressedReceipt { account, body }));
    let get_own_event = |number| EventId { issuer: sender.id, number };
    match request.operation {
        Operation::Transfer { to, amount } => {
            sender.check_funds(state, environment, amount)?;
            return emit_receipt(to, ReceiptBody::Credit { amount });
        }
        Operation::Payout { to, amount, ref slot } => {
            let funds_check = sender.check_funds(state, environment, amount);
            claim_slot(state, sender.id, slot, funds_check)?;
            return emit_receipt(to, ReceiptBody::Credit { amount });
        }
        Operation::Purchase { seller, event, ref seats, max_total } => {
            sender.check_funds(state, environment, max_total)?;
            if let Some(numbers) =
                request.operation.get_primary_order().and_then(|order| order.get_held_seats())
            {
                remove_grants(state, sender.id, event, numbers, max_total);
            }
            return emit_receipt(
                seller,
                ReceiptBody::Order { event, seats: seats.clone(), payment: max_total },
            );
        }
        Operation::Cart { ref legs } => start_cart(state, environment, sender, request.key, legs)?,
        Operation::OpenAccount { account, key, recovery_key } => {
            require(sender.id == environment.settings.registrar, RejectCode::NotAuthorized)?;
            check_keys(&key, recovery_key.as_ref())?;
            return emit_receipt(account, ReceiptBody::Open { key, recovery_key });
        }
        Operation::OpenControlledAccount { account, key, controller, restrictions, ref recovery_key } => {
            require(sender.id == environment.settings.registrar, RejectCode::NotAuthorized)?;
            check_keys(&key, recovery_key.as_deref())?;
            require(controller != account, RejectCode::InvalidArgument)?;
            return emit_receipt(
                account,
                ReceiptBody::OpenControlled {
                    key,
                    controller,
                    restrictions,
                    recovery_key: recovery_key.clone(),
                },
            );
        }
        Operation::AcceptController => accept_controller(state, environment, sender)?,
        Operation::DebitAccount { account, amount, allows_partial } => {
            require(amount > 0, RejectCode::InvalidArgument)?;
            return emit_receipt(account, ReceiptBody::Debit { amount, allows_partial });
        }
        Operation::ControlAccount { account, action } => {
            return emit_receipt(account, ReceiptBody::Control { action });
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
            issue_tickets(state, environment, get_own_event(event_number), range)?;
        }
        Operation::CancelEvent { event_number } => {
            return cancel_event(state, environment, get_own_event(event_number));
        }
        Operation::ListTicket { ticket, price } => {
            let terms = load_held_ticket(state, sender.id, ticket)?;
            list_ticket(state, sender.id, ticket, terms, price, None)?;
        }
        Operation::ListTicketForBuyer { ticket, price, buyer } => {
            let terms = load_usable_ticket(state, sender.id, ticket)?.terms;
            list_ticket(state, sender.id, ticket, terms, price, Some(buyer))?;
        }
        Operation::RepriceListing { ticket, price } => {
            let row = load_listed_ticket(state, sender.id, ticket)?;
            list_ticket(state, sender.id, ticket, row.terms, price, row.reserved_buyer)?;
        }
        Operation::CancelListing { ticket } => {
            let terms = load_listed_ticket(state, sender.id, ticket)?.terms;
            state.write_ticket(sender.id, ticket, TicketRow::new(terms, TicketState::Held));
        }
        Operation::RedeemTicket { ticket } => {
            let terms = load_redeemable_ticket(state, sender.id, ticket)?;
            state.write_ticket(sender.id, ticket, TicketRow::new(terms, TicketState::Redeemed));
        }
        Operation::ScanTicket { ref token, gate } => {
            let ScanPermit { holder, ticket, scanner, expires_at_ms } = token.permit;
            require(sender.id == scanner, RejectCode::NotAuthorized)?;
            return emit_receipt(
                holder,
                ReceiptBody::Scan { ticket, gate, expires_at_ms, public_key: token.public_key },
            );
        }
        Operation::SetSaleRules { event_number, rules } => {
            ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?
                .set_rules(state, rules)?;
        }
        Operation::ScheduleDraw { event_number, schedule } => {
            ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?.schedule_draw(
                state,
                environment,
                schedule,
            )?;
        }
        Operation::SetOrderLimits { event_number, limits } => {
            ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?
                .set_order_limits(state, limits)?;
        }
        Operation::AdmitAccounts { event_number, ref accounts, is_admitted } => {
            let managed = ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?;
            managed.admit_accounts(state, accounts, is_admitted);
        }
        Operation::UpdateSeats { event_number, seats, face_price, opens_at_ms, is_withdrawn } => {
            let managed = ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?;
            let update = |range: &mut SeatRange| {
                range.terms.face_price = face_price.unwrap_or(range.terms.face_price);
                range.opens_at_ms = opens_at_ms.unwrap_or(range.opens_at_ms);
            };
            managed.update_seats(state, environment, seats, update, is_withdrawn)?;
        }
        Operation::SetResaleCap { event_number, seats, resale_cap } => {
            let managed = ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?;
            managed.update_seats(
                state,
                environment,
                seats,
                |range| range.terms.resale_cap = resale_cap,
                None,
            )?;
        }
        Operation::SetRows { event_number, first_seat, ref row_lengths } => {
            let managed = ManagedSale::load_uncancelled(state, environment, get_own_event(event_number))?;
            managed.set_rows(state, environment, first_seat, row_lengths)?;
        }
        Operation::HoldSeats { event, ref seats, max_total } => {
            sender.check_funds(state, environment, max_total)?;
            return emit_receipt(
                event.issuer,
                ReceiptBody::SeatHold { event, seats: seats.clone(), max_total },
            );
        }
        Operation::ReleaseSeats { event, ref seats } => {
            remove_grants(state, sender.id, event, seats, Amount::MAX);
            return emit_receipt(event.issuer, ReceiptBody::SeatRelease { event, seats: seats.clone() });
        }
        Operation::HoldFunds { to, amount, until_ms } => {
            hold_funds(state, environment, sender, FundsHold { id: request.key.id, to, amount, until_ms })?;
        }
        Operation::CaptureFunds { payer, hold, amount } => {
            return emit_receipt(payer, ReceiptBody::Capture { hold, amount });
        }
        Operation::RecallTicket { ticket, holder, refund, premium } => {
            return emit_receipt(
                holder,
                start_recall(state, environment, sender, request.key.id, ticket, refund, premium)?,
            );
        }
        Operation::ReleaseEscrow { event_number } => {
            let amount = release_escrow(state, environment, sender.handle, get_own_event(event_number))?;
            if amount > 0 {
                return emit_receipt(environment.settings.fee_account, ReceiptBody::Fee { amount });
            }
        }
        Operation::RotateKey { key, recovery_key } => {
            let needs_recovery_key = sender.account.is_frozen || recovery_key.is_some();
            require(!(needs_recovery_key && sender.is_restricted()), RejectCode::NotAuthorized)?;
            check_keys(&key, recovery_key.as_ref())?;
            let recovery_key = recovery_key.or(sender.account.recovery_key);
            state.update_account(sender.handle, &Account { key, recovery_key, ..sender.account });
        }
        Operation::FreezeAccount => {
            update_and_lock(state, environment, sender, Account { is_frozen: true, ..sender.account });
        }
        Operation::UnfreezeAccount => {
            let is_locked = sender.account.control_flags.is_freeze_locked();
            require(!sender.is_restricted() && !is_locked, RejectCode::NotAuthorized)?;
            state.update_account(sender.handle, &Account { is_frozen: false, ..sender.account });
        }
    }
    Ok(None)
}

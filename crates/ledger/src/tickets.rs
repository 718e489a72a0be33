//! Tickets under their holder's account.

use mojave_crypto::PublicKey;
use mojave_types::{
    Account, AccountId, Amount, EventId, RejectCode, Seat, TicketId, TicketState, TicketTerms,
};

use crate::events::check_not_cancelled;
use crate::rows::TicketRow;
use crate::state::LedgerState;
use crate::step::require;

/// Returns the ticket if it is held or listed.
pub fn load_usable_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
) -> Result<TicketRow, RejectCode> {
    let row = state.load_ticket(holder, ticket).ok_or(RejectCode::TicketNotHeld)?;
    match row.state {
        TicketState::Held | TicketState::Listed { .. } => Ok(row),
        TicketState::Redeemed | TicketState::Scanned { .. } => Err(RejectCode::TicketRedeemed),
        TicketState::Void => Err(RejectCode::TicketNotHeld),
    }
}

pub fn load_held_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
) -> Result<TicketTerms, RejectCode> {
    let row = load_usable_ticket(state, holder, ticket)?;
    require(row.state == TicketState::Held, RejectCode::TicketListed)?;
    Ok(row.terms)
}

/// Stores a ticket from a receipt. A ticket exists once, so `holder` cannot have its row.
pub fn add_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    event: EventId,
    seat: Seat,
    ticket_state: TicketState,
) {
    let row = TicketRow::new(seat.terms, ticket_state);
    state.write_ticket(holder, TicketId { event, seat: seat.number }, row);
    state.change_ticket_count(holder, 1);
}

/// Removes a loaded ticket.
pub fn remove_ticket(state: &mut impl LedgerState, holder: AccountId, ticket: TicketId) {
    state.delete_ticket(holder, ticket);
    state.change_ticket_count(holder, -1);
}

pub fn take_held_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
) -> Result<Seat, RejectCode> {
    let terms = load_held_ticket(state, holder, ticket)?;
    remove_ticket(state, holder, ticket);
    Ok(Seat { number: ticket.seat, terms })
}

pub fn load_listed_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
) -> Result<TicketRow, RejectCode> {
    let row = load_usable_ticket(state, holder, ticket)?;
    require(row.state != TicketState::Held, RejectCode::TicketNotListed)?;
    Ok(row)
}

/// Lists a loaded ticket with `terms` at `price`, for `reserved_buyer` or else for anyone.
pub fn list_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
    terms: TicketTerms,
    price: Amount,
    reserved_buyer: Option<AccountId>,
) -> Result<(), RejectCode> {
    check_not_cancelled(state, ticket.event)?;
    require(holder != ticket.event.issuer, RejectCode::NotAuthorized)?;
    require(price <= terms.resale_cap, RejectCode::AboveResaleCap)?;
    state.write_ticket(
        holder,
        ticket,
        TicketRow { terms, state: TicketState::Listed { price }, reserved_buyer },
    );
    Ok(())
}

/// Returns the terms of a ticket that may be redeemed.
pub fn load_redeemable_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
) -> Result<TicketTerms, RejectCode> {
    let terms = load_held_ticket(state, holder, ticket)?;
    check_not_cancelled(state, ticket.event)?;
    Ok(terms)
}

/// Checks that a token signed by `public_key` speaks for `holder`.
pub fn check_token_key(holder: Option<Account>, public_key: &PublicKey) -> Result<(), RejectCode> {
    let holder = holder.filter(|holder| holder.key == *public_key).ok_or(RejectCode::InvalidToken)?;
    require(!holder.is_frozen, RejectCode::AccountFrozen)
}

//! Tickets under their holder's account.

use mojave_types::{AccountId, EventId, RejectCode, Seat, TicketId, TicketState, TicketTerms};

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
        TicketState::Redeemed => Err(RejectCode::TicketRedeemed),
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
    let row = TicketRow { terms: seat.terms, state: ticket_state };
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

//! Tickets under their holder's account.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, EventId, RejectCode, Seat, Ticket, TicketId, TicketState, TicketTerms, Value};

use super::operations::require;
use crate::Executor;
use crate::state::keys::RowKey;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TicketRow {
    pub terms: TicketTerms,
    pub state: TicketState,
}

impl TicketRow {
    pub fn to_ticket(self, id: TicketId) -> Ticket {
        Ticket { id, terms: self.terms, state: self.state }
    }
}

impl Executor {
    pub(crate) fn get_ticket_key(&self, holder: AccountId, ticket: TicketId) -> RowKey {
        RowKey::for_ticket(self.state.get_partition(holder.bucket()), holder, ticket)
    }

    pub(super) fn load_ticket(&mut self, holder: AccountId, ticket: TicketId) -> Option<TicketRow> {
        self.state.load_row(self.get_ticket_key(holder, ticket))
    }

    /// Returns the ticket if it is held or listed.
    pub(super) fn load_usable_ticket(
        &mut self,
        holder: AccountId,
        ticket: TicketId,
    ) -> Result<TicketRow, RejectCode> {
        let row = self.load_ticket(holder, ticket).ok_or(RejectCode::TicketNotHeld)?;
        match row.state {
            TicketState::Held | TicketState::Listed { .. } => Ok(row),
            TicketState::Redeemed => Err(RejectCode::TicketRedeemed),
            TicketState::Void => Err(RejectCode::TicketNotHeld),
        }
    }

    pub(super) fn load_held_ticket(
        &mut self,
        holder: AccountId,
        ticket: TicketId,
    ) -> Result<TicketTerms, RejectCode> {
        let row = self.load_usable_ticket(holder, ticket)?;
        require(row.state == TicketState::Held, RejectCode::TicketListed)?;
        Ok(row.terms)
    }

    /// Changes the state of a loaded ticket.
    pub(super) fn write_ticket(
        &mut self,
        holder: AccountId,
        ticket: TicketId,
        terms: TicketTerms,
        state: TicketState,
    ) {
        self.state.write_row(
            holder.bucket(),
            self.get_ticket_key(holder, ticket),
            &TicketRow { terms, state },
        );
    }

    /// Stores a ticket from a receipt. A ticket exists once, so `holder` cannot have its row.
    pub(super) fn add_ticket(&mut self, holder: AccountId, event: EventId, seat: Seat, state: TicketState) {
        self.write_ticket(holder, TicketId { event, seat: seat.number }, seat.terms, state);
        self.change_ticket_count(holder, 1);
    }

    /// Removes a loaded ticket.
    pub(super) fn remove_ticket(&mut self, holder: AccountId, ticket: TicketId) {
        self.state.delete_row(holder.bucket(), self.get_ticket_key(holder, ticket));
        self.change_ticket_count(holder, -1);
    }

    pub(super) fn take_held_ticket(
        &mut self,
        holder: AccountId,
        ticket: TicketId,
    ) -> Result<Seat, RejectCode> {
        let terms = self.load_held_ticket(holder, ticket)?;
        self.remove_ticket(holder, ticket);
        Ok(Seat { number: ticket.seat, terms })
    }

    pub(super) fn change_ticket_count(&mut self, holder: AccountId, change: i64) {
        self.state.change_held(holder.bucket(), Value { money: 0, tickets: change as u64 });
    }
}

//! The first hop of each operation.

use mojave_crypto::PublicKey;
use mojave_types::{Account, AccountId, Amount, EventId, Operation, ReceiptBody, RejectCode, TicketState};

use crate::Executor;
use crate::state::AccountSlot;

/// The authenticated sender of the request being executed.
pub struct Sender {
    pub id: AccountId,
    pub slot: AccountSlot,
    pub account: Account,
    pub is_recovery_signer: bool,
}

impl Sender {
    /// Returns whether the account has a recovery key that did not sign.
    fn is_restricted(&self) -> bool {
        self.account.recovery_key.is_some() && !self.is_recovery_signer
    }

    fn check_funds(&self, amount: Amount) -> Result<(), RejectCode> {
        require(amount <= self.account.balance, RejectCode::InsufficientFunds)
    }
}

#[inline]
pub(super) fn require(condition: bool, code: RejectCode) -> Result<(), RejectCode> {
    if condition { Ok(()) } else { Err(code) }
}

fn check_keys(key: &PublicKey, recovery_key: Option<&PublicKey>) -> Result<(), RejectCode> {
    require(
        key.is_registrable() && recovery_key.is_none_or(PublicKey::is_registrable),
        RejectCode::InvalidArgument,
    )
}

impl Executor {
    /// Returns the receipt for the counterparty, if the operation has one. The caller debits its amount.
    /// An error changes nothing.
    #[inline]
    pub(super) fn execute_operation(
        &mut self,
        sender: &Sender,
        operation: &Operation,
    ) -> Result<Option<ReceiptBody>, RejectCode> {
        match *operation {
            Operation::Transfer { amount, .. } => {
                sender.check_funds(amount)?;
                return Ok(Some(ReceiptBody::Credit { amount }));
            }
            Operation::Purchase { event, ref seats, max_total, .. } => {
                sender.check_funds(max_total)?;
                return Ok(Some(ReceiptBody::Order { event, seats: seats.clone(), payment: max_total }));
            }
            Operation::OpenAccount { key, recovery_key, .. } => {
                require(sender.id == self.network.genesis.registrar, RejectCode::NotAuthorized)?;
                check_keys(&key, recovery_key.as_ref())?;
                return Ok(Some(ReceiptBody::Open { key, recovery_key }));
            }
            Operation::TransferTicket { ticket, .. } => {
                let seat = self.take_held_ticket(sender.id, ticket)?;
                return Ok(Some(ReceiptBody::Ticket { event: ticket.event, seat }));
            }
            Operation::RefundTicket { ticket } => {
                let seat = self.take_held_ticket(sender.id, ticket)?;
                return Ok(Some(ReceiptBody::RefundClaim { event: ticket.event, seat }));
            }
            Operation::IssueTickets { event_number, range } => {
                self.issue_tickets(EventId { issuer: sender.id, number: event_number }, range)?;
            }
            Operation::CancelEvent { event_number } => {
                self.cancel_event(EventId { issuer: sender.id, number: event_number })?;
            }
            Operation::ListTicket { ticket, price } => {
                let terms = self.load_held_ticket(sender.id, ticket)?;
                require(sender.id != ticket.event.issuer, RejectCode::NotAuthorized)?;
                require(price <= terms.resale_cap, RejectCode::AboveResaleCap)?;
                self.write_ticket(sender.id, ticket, terms, TicketState::Listed { price });
            }
            Operation::CancelListing { ticket } => {
                let row = self.load_usable_ticket(sender.id, ticket)?;
                require(row.state != TicketState::Held, RejectCode::TicketNotListed)?;
                self.write_ticket(sender.id, ticket, row.terms, TicketState::Held);
            }
            Operation::RedeemTicket { ticket } => {
                let terms = self.load_held_ticket(sender.id, ticket)?;
                self.write_ticket(sender.id, ticket, terms, TicketState::Redeemed);
            }
            Operation::RotateKey { key, recovery_key } => {
                let needs_recovery_key = sender.account.is_frozen || recovery_key.is_some();
                require(!(needs_recovery_key && sender.is_restricted()), RejectCode::NotAuthorized)?;
                check_keys(&key, recovery_key.as_ref())?;
                let recovery_key = recovery_key.or(sender.account.recovery_key);
                self.state.update_account(sender.slot, &Account { key, recovery_key, ..sender.account });
            }
            Operation::FreezeAccount => {
                self.state.update_account(sender.slot, &Account { is_frozen: true, ..sender.account });
            }
            Operation::UnfreezeAccount => {
                require(!sender.is_restricted(), RejectCode::NotAuthorized)?;
                self.state.update_account(sender.slot, &Account { is_frozen: false, ..sender.account });
            }
        }
        Ok(None)
    }
}

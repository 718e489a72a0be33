//! Controllers, written from `docs/controls.md`.

use mojave_types::{
    AccountAction, AccountControls, AccountId, Amount, CartLeg, EventId, Operation, ReceiptBody, RejectCode,
    Restrictions,
};

use super::{Bucket, Conditions, Effect, require};

impl Bucket<'_> {
    pub(super) fn is_closed(&self, id: AccountId) -> bool {
        self.controls.get(&id).is_some_and(|controls| controls.is_closed)
    }

    pub(super) fn is_freeze_locked(&self, id: AccountId) -> bool {
        self.controls.get(&id).is_some_and(|controls| controls.is_freeze_locked)
    }

    pub fn check_restrictions(&self, sender: AccountId, operation: &Operation) -> Result<(), RejectCode> {
        use Operation::*;
        let Some(AccountControls { restrictions, .. }) = self.controls.get(&sender) else { return Ok(()) };
        let legs = if let Cart { legs } = operation { &legs[..] } else { &[] };
        let is_transfer = legs.iter().any(|leg| matches!(leg, CartLeg::Payment { .. }))
            || matches!(
                operation,
                Transfer { .. } | Payout { .. } | HoldFunds { .. } | TransferTicket { .. }
            )
            || matches!(operation, RecallTicket { premium, .. } if *premium > 0);
        let is_purchase = legs.iter().any(|leg| matches!(leg, CartLeg::Purchase { .. }))
            || matches!(operation, Purchase { .. } | HoldSeats { .. });
        let is_listing =
            matches!(operation, ListTicket { .. } | ListTicketForBuyer { .. } | RepriceListing { .. });
        let is_blocked = (restrictions.blocks_transfers && is_transfer)
            || (restrictions.blocks_purchases && is_purchase)
            || (restrictions.blocks_listings && is_listing)
            || (restrictions.blocks_issuing && matches!(operation, IssueTickets { .. }));
        require(!is_blocked, RejectCode::AccountRestricted)
    }

    pub(super) fn insert_controls(
        &mut self,
        id: AccountId,
        controller: AccountId,
        restrictions: Restrictions,
    ) {
        self.controls.insert(
            id,
            AccountControls { controller, restrictions, is_freeze_locked: false, is_closed: false },
        );
    }

    /// Locks the freeze of an account that is frozen, controlled and has a hold.
    pub(super) fn lock_disputed_freeze(&mut self, id: AccountId, conditions: &Conditions) -> Effect {
        let is_disputed =
            self.is_frozen(id) && !self.describe_reserves(id, conditions.account_time_ms).holds.is_empty();
        self.controls.entry(id).and_modify(|controls| controls.is_freeze_locked |= is_disputed);
        Effect::settle()
    }

    pub(super) fn accept_controller(
        &mut self,
        id: AccountId,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let registrar = conditions.settings.registrar;
        require(!self.controls.contains_key(&id) && id != registrar, RejectCode::InvalidArgument)?;
        self.insert_controls(id, registrar, Restrictions::default());
        Ok(self.lock_disputed_freeze(id, conditions))
    }

    fn find_controls(&self, id: AccountId, sender: AccountId) -> Result<AccountControls, RejectCode> {
        self.controls
            .get(&id)
            .copied()
            .filter(|controls| controls.controller == sender)
            .ok_or(RejectCode::NotAuthorized)
    }

    pub(super) fn debit_for_controller(
        &mut self,
        (id, sender): (AccountId, AccountId),
        amount: Amount,
        allows_partial: bool,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        self.find_controls(id, sender)?;
        let reserved = self.describe_reserves(id, conditions.account_time_ms).compute_total();
        let available = self.get_balance(id).saturating_sub(reserved);
        let amount = if allows_partial && available > 0 { amount.min(available) } else { amount };
        self.debit(id, amount, conditions)?;
        Ok(Effect::emit(sender, ReceiptBody::Debited { amount }))
    }

    pub(super) fn apply_account_action(
        &mut self,
        (id, sender): (AccountId, AccountId),
        action: AccountAction,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let mut controls = self.find_controls(id, sender)?;
        let reserves = self.describe_reserves(id, conditions.account_time_ms);
        match action {
            AccountAction::VoidHolds { hold: None } => _ = self.funds_holds.remove(&id),
            AccountAction::VoidHolds { hold: Some(hold_id) } => {
                require(reserves.holds.iter().any(|hold| hold.id == hold_id), RejectCode::HoldNotFound)?;
                self.funds_holds.entry(id).or_default().retain(|hold| hold.id != hold_id);
            }
            AccountAction::Restrict { restrictions } => controls.restrictions = restrictions,
            AccountAction::Freeze => controls.is_freeze_locked = true,
            AccountAction::Unfreeze => {
                require(!controls.is_closed, RejectCode::AccountClosed)?;
                controls.is_freeze_locked = false;
            }
            AccountAction::Close => {
                self.funds_holds.remove(&id);
                (controls.is_freeze_locked, controls.is_closed) = (true, true);
            }
            AccountAction::Reopen => controls.is_closed = false,
            AccountAction::SetController { controller } => {
                require(controller != id, RejectCode::InvalidArgument)?;
                controls.controller = controller;
            }
            AccountAction::ReleaseEscrow { event_number } => {
                return self.release_escrow(EventId { issuer: id, number: event_number }, conditions);
            }
        }
        self.controls.insert(id, controls);
        Ok(self.update_account(id, |account| {
            account.is_frozen =
                controls.is_freeze_locked || (account.is_frozen && action != AccountAction::Unfreeze);
        }))
    }
}

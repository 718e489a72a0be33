//! Controllers, and what they do to their accounts (`docs/controls.md`).

use mojave_types::{
    Account, AccountAction, AccountControls, AccountId, Amount, CartLeg, ControlFlags, EventId, Operation,
    RejectCode, Restrictions,
};

use crate::refunds::release_escrow;
use crate::requests::Sender;
use crate::reserves::{load_available_funds, load_reserves, write_reserves};
use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require};

/// Returns the controls of `account`, whose id is `id`.
pub fn read_controls(
    state: &mut impl EventReader,
    id: AccountId,
    account: &Account,
) -> Option<AccountControls> {
    let flags = Some(account.control_flags).filter(|flags| flags.is_controlled())?;
    Some(flags.to_controls(state.load_sale_row::<Option<AccountId>>(SaleKey::Controller(id))?))
}

/// Returns the flags for the new controlled account `id`.
pub(crate) fn create_controls(
    state: &mut impl LedgerState,
    id: AccountId,
    controller: AccountId,
    restrictions: Restrictions,
) -> ControlFlags {
    state.write_sale_row(SaleKey::Controller(id), &Some(controller));
    ControlFlags::new(&AccountControls {
        controller,
        restrictions,
        is_freeze_locked: false,
        is_closed: false,
    })
}

#[inline]
pub(crate) fn check_restrictions(flags: ControlFlags, operation: &Operation) -> Result<(), RejectCode> {
    require(
        !flags.is_controlled() || !is_blocked(flags.get_restrictions(), operation),
        RejectCode::AccountRestricted,
    )
}

fn is_blocked(restrictions: Restrictions, operation: &Operation) -> bool {
    match operation {
        Operation::Transfer { .. }
        | Operation::Payout { .. }
        | Operation::HoldFunds { .. }
        | Operation::TransferTicket { .. }
        | Operation::RecallTicket { premium: 1.., .. } => restrictions.blocks_transfers,
        Operation::Purchase { .. } | Operation::HoldSeats { .. } => restrictions.blocks_purchases,
        Operation::Cart { legs } => legs.iter().any(|leg| match leg {
            CartLeg::Payment { .. } => restrictions.blocks_transfers,
            CartLeg::Purchase { .. } => restrictions.blocks_purchases,
        }),
        Operation::ListTicketForBuyer { .. }
        | Operation::ListTicket { .. }
        | Operation::RepriceListing { .. } => restrictions.blocks_listings,
        Operation::IssueTickets { .. } => restrictions.blocks_issuing,
        Operation::OpenAccount { .. }
        | Operation::OpenControlledAccount { .. }
        | Operation::AcceptController
        | Operation::DebitAccount { .. }
        | Operation::ControlAccount { .. }
        | Operation::CancelListing { .. }
        | Operation::RedeemTicket { .. }
        | Operation::CancelEvent { .. }
        | Operation::RefundTicket { .. }
        | Operation::RotateKey { .. }
        | Operation::FreezeAccount
        | Operation::UnfreezeAccount
        | Operation::ScanTicket { .. }
        | Operation::SetSaleRules { .. }
        | Operation::AdmitAccounts { .. }
        | Operation::UpdateSeats { .. }
        | Operation::SetResaleCap { .. }
        | Operation::SetRows { .. }
        | Operation::ReleaseSeats { .. }
        | Operation::CaptureFunds { .. }
        | Operation::RecallTicket { .. }
        | Operation::ReleaseEscrow { .. }
        | Operation::ScheduleDraw { .. }
        | Operation::SetOrderLimits { .. } => false,
    }
}

/// Returns the account, unless money and tickets that are sent to it must return.
#[inline]
pub(crate) fn check_recipient<S: LedgerState>(
    state: &S,
    handle: Option<S::AccountHandle>,
) -> Result<S::AccountHandle, RejectCode> {
    let handle = handle.ok_or(RejectCode::UnknownRecipient)?;
    require(!state.get_control_flags(handle).is_closed(), RejectCode::AccountClosed)?;
    Ok(handle)
}

/// Stores the sender's own change of its `account`. A freeze that stops a capture becomes the controller's to end.
pub(crate) fn update_and_lock<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
    mut account: Account,
) {
    let time_ms = state.get_account_time_ms(environment, sender.id);
    if account.is_frozen
        && let Some(controls) = read_controls(state, sender.id, &account)
        && !load_reserves(state, sender.id, time_ms).holds.is_empty()
    {
        account.control_flags = ControlFlags::new(&AccountControls { is_freeze_locked: true, ..controls });
    }
    state.update_account(sender.handle, &account);
}

pub(crate) fn accept_controller<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
) -> Result<(), RejectCode> {
    let registrar = environment.settings.registrar;
    require(!sender.is_restricted(), RejectCode::NotAuthorized)?;
    require(
        !sender.account.control_flags.is_controlled() && sender.id != registrar,
        RejectCode::InvalidArgument,
    )?;
    let control_flags = create_controls(state, sender.id, registrar, Restrictions::default());
    update_and_lock(state, environment, sender, Account { control_flags, ..sender.account });
    Ok(())
}

/// An account that has authorized the sender of a receipt.
pub(crate) struct ControlledAccount<Handle> {
    id: AccountId,
    handle: Handle,
    controls: AccountControls,
}

impl<Handle: Copy> ControlledAccount<Handle> {
    pub fn authorize(
        state: &mut impl LedgerState<AccountHandle = Handle>,
        (id, handle): (AccountId, Option<Handle>),
        sender: AccountId,
    ) -> Result<Self, RejectCode> {
        let handle = handle.ok_or(RejectCode::NotAuthorized)?;
        let controls = read_controls(state, id, &state.get_account(handle));
        let controls =
            controls.filter(|controls| controls.controller == sender).ok_or(RejectCode::NotAuthorized)?;
        Ok(Self { id, handle, controls })
    }

    /// Returns what the caller debits.
    pub fn compute_debit(
        self,
        state: &mut impl LedgerState<AccountHandle = Handle>,
        environment: &Environment<'_>,
        amount: Amount,
        allows_partial: bool,
    ) -> Result<Amount, RejectCode> {
        let available = load_available_funds(state, environment, self.id, &state.get_account(self.handle));
        require(available >= if allows_partial { 1 } else { amount }, RejectCode::InsufficientFunds)?;
        Ok(amount.min(available))
    }

    /// Returns the fee that the caller debits.
    pub fn apply_action(
        self,
        state: &mut impl LedgerState<AccountHandle = Handle>,
        environment: &Environment<'_>,
        action: AccountAction,
    ) -> Result<Amount, RejectCode> {
        let Self { id, handle, mut controls } = self;
        let (mut is_frozen, time_ms) =
            (state.get_account(handle).is_frozen, state.get_account_time_ms(environment, id));
        match action {
            AccountAction::VoidHolds { hold } => {
                let mut reserves = load_reserves(state, id, time_ms);
                let voided_count =
                    reserves.holds.extract_if(.., |other| hold.is_none_or(|id| id == other.id)).count();
                require(hold.is_none() || voided_count > 0, RejectCode::HoldNotFound)?;
                write_reserves(state, id, handle, &reserves);
            }
            AccountAction::Restrict { restrictions } => controls.restrictions = restrictions,
            AccountAction::Freeze => (is_frozen, controls.is_freeze_locked) = (true, true),
            AccountAction::Unfreeze => {
                require(!controls.is_closed, RejectCode::AccountClosed)?;
                (is_frozen, controls.is_freeze_locked) = (false, false);
            }
            AccountAction::Close => {
                let mut reserves = load_reserves(state, id, time_ms);
                reserves.holds.clear();
                write_reserves(state, id, handle, &reserves);
                (is_frozen, controls.is_freeze_locked, controls.is_closed) = (true, true, true);
            }
            AccountAction::Reopen => controls.is_closed = false,
            AccountAction::SetController { controller } => {
                require(controller != id, RejectCode::InvalidArgument)?;
                state.write_sale_row(SaleKey::Controller(id), &Some(controller));
            }
            AccountAction::ReleaseEscrow { event_number } => {
                return release_escrow(
                    state,
                    environment,
                    handle,
                    EventId { issuer: id, number: event_number },
                );
            }
        }
        let control_flags = ControlFlags::new(&controls);
        state.update_account(handle, &Account { is_frozen, control_flags, ..state.get_account(handle) });
        Ok(0)
    }
}

//! The checks of a request's signer and time.

use mojave_types::{Account, AccountId, Amount, Operation, Refusal, RejectCode, SignedRequest};

use crate::controls::check_restrictions;
use crate::quotas::{DailyUsage, check_quota};
use crate::references::check_reference;
use crate::reserves::load_available_funds;
use crate::state::LedgerState;
use crate::step::{Environment, require};

/// The authenticated sender of a request.
pub struct Sender<Handle> {
    pub handle: Handle,
    pub(crate) id: AccountId,
    pub(crate) account: Account,
    is_recovery_signer: bool,
    is_expired: bool,
}

/// Checks the id time and the signer of a request that has no record. `handle` is the sender's account if it exists.
#[inline]
pub fn authenticate_sender<S: LedgerState>(
    state: &S,
    environment: &Environment<'_>,
    signed: &SignedRequest,
    handle: Option<S::AccountHandle>,
) -> Result<Sender<S::AccountHandle>, Refusal> {
    let key = signed.request.key;
    let has_final_expiry = environment.protocol.has_final_expiry;
    let is_expired = signed.request.expires_at_ms.is_some_and(|expires_at_ms| {
        environment.ledger_time_ms > expires_at_ms
            || has_final_expiry && state.get_account_time_ms(environment, key.account) > expires_at_ms
    });
    // A record would end the request too, but any stranger could then write one.
    let choose_refusal = |refusal| if is_expired && has_final_expiry { Refusal::Expired } else { refusal };
    let max_lead_ms = environment.settings.parameters.max_id_lead_ms;
    let is_ahead_of = |time_ms: u64| key.id.timestamp_ms() > time_ms.saturating_add(max_lead_ms);
    if is_ahead_of(environment.ledger_time_ms)
        && (!environment.protocol.accepts_inherited_id_times
            || is_ahead_of(state.get_account_time_ms(environment, key.account)))
    {
        return Err(choose_refusal(Refusal::IdInFuture));
    }
    let handle = handle.ok_or_else(|| choose_refusal(Refusal::UnknownKey))?;
    let account = state.get_account(handle);
    let is_recovery_signer = account.recovery_key == Some(signed.public_key);
    if account.key != signed.public_key && !is_recovery_signer {
        return Err(choose_refusal(Refusal::UnknownKey));
    }
    Ok(Sender { id: key.account, handle, account, is_recovery_signer, is_expired })
}

/// Returns whether a frozen account, and the recovery key, may send `operation`.
#[inline]
fn is_key_operation(operation: &Operation) -> bool {
    match operation {
        Operation::RotateKey { .. }
        | Operation::FreezeAccount
        | Operation::UnfreezeAccount
        | Operation::AcceptController => true,
        Operation::OpenControlledAccount { .. }
        | Operation::DebitAccount { .. }
        | Operation::ControlAccount { .. }
        | Operation::OpenAccount { .. }
        | Operation::Transfer { .. }
        | Operation::Payout { .. }
        | Operation::IssueTickets { .. }
        | Operation::ListTicket { .. }
        | Operation::CancelListing { .. }
        | Operation::Purchase { .. }
        | Operation::TransferTicket { .. }
        | Operation::RedeemTicket { .. }
        | Operation::CancelEvent { .. }
        | Operation::RefundTicket { .. }
        | Operation::ScanTicket { .. }
        | Operation::RepriceListing { .. }
        | Operation::ListTicketForBuyer { .. }
        | Operation::Cart { .. }
        | Operation::SetSaleRules { .. }
        | Operation::AdmitAccounts { .. }
        | Operation::UpdateSeats { .. }
        | Operation::SetResaleCap { .. }
        | Operation::SetRows { .. }
        | Operation::HoldSeats { .. }
        | Operation::ReleaseSeats { .. }
        | Operation::HoldFunds { .. }
        | Operation::CaptureFunds { .. }
        | Operation::RecallTicket { .. }
        | Operation::ReleaseEscrow { .. }
        | Operation::SetOrderLimits { .. }
        | Operation::ScheduleDraw { .. } => false,
    }
}

impl<Handle> Sender<Handle> {
    /// Returns whether the account has a recovery key that did not sign.
    pub(crate) fn is_restricted(&self) -> bool {
        self.account.recovery_key.is_some() && !self.is_recovery_signer
    }

    #[inline]
    pub(crate) fn check_funds(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        amount: Amount,
    ) -> Result<(), RejectCode> {
        require(
            amount <= load_available_funds(state, environment, self.id, &self.account),
            RejectCode::InsufficientFunds,
        )
    }

    /// Returns whether an order with `max_total` passes all checks on its sender.
    #[inline]
    pub fn can_pay(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        signed: &SignedRequest,
        max_total: Amount,
    ) -> bool {
        self.check_request(state, environment, signed)
            .and_then(|_| self.check_funds(state, environment, max_total))
            .is_ok()
    }

    /// Runs the checks that precede those of the operation. Returns the usage to store if that succeeds.
    #[inline]
    pub(crate) fn check_request(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        signed: &SignedRequest,
    ) -> Result<Option<DailyUsage>, RejectCode> {
        self.check_permission(signed)?;
        check_restrictions(self.account.control_flags, &signed.request.operation)?;
        check_reference(state, &signed.request)?;
        check_quota(state, environment, (self.id, self.account.balance), &signed.request)
    }

    #[inline]
    pub(crate) fn check_permission(&self, signed: &SignedRequest) -> Result<(), RejectCode> {
        if self.is_expired {
            Err(RejectCode::Expired)
        } else if self.account.control_flags.is_closed() {
            Err(RejectCode::AccountClosed)
        } else if is_key_operation(&signed.request.operation) {
            Ok(())
        } else if self.account.is_frozen {
            Err(RejectCode::AccountFrozen)
        } else if self.account.key != signed.public_key {
            Err(RejectCode::NotAuthorized)
        } else {
            Ok(())
        }
    }
}

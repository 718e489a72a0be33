//! Holds of funds, and the total of an issuer's escrows. Reserved money stays in the balance, and cannot be spent.

use mojave_types::{
    Account, AccountId, Amount, FundsHold, MAX_FUNDS_HOLDS, MAX_RESERVATION_MS, RejectCode, RequestId,
    Reserves,
};

use crate::requests::Sender;
use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require};

/// Returns the reserves without the holds that have ended at the account's time `time_ms`.
pub fn load_reserves(state: &mut impl EventReader, id: AccountId, time_ms: u64) -> Reserves {
    let mut reserves: Reserves = state.load_sale_row(SaleKey::Reserves(id));
    reserves.holds.retain(|hold| time_ms < hold.until_ms);
    reserves
}

pub(crate) fn write_reserves<S: LedgerState>(
    state: &mut S,
    id: AccountId,
    handle: S::AccountHandle,
    reserves: &Reserves,
) {
    state.write_sale_row(SaleKey::Reserves(id), reserves);
    let (account, has_reserves) = (state.get_account(handle), *reserves != Reserves::default());
    if account.has_reserves != has_reserves {
        state.update_account(handle, &Account { has_reserves, ..account });
    }
}

#[cold]
fn load_reserved_amount(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    id: AccountId,
) -> Amount {
    let time_ms = state.get_account_time_ms(environment, id);
    load_reserves(state, id, time_ms).compute_total()
}

/// Returns what `account`, whose id is `id`, can spend.
#[inline]
pub fn load_available_funds(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    id: AccountId,
    account: &Account,
) -> Amount {
    if account.has_reserves {
        account.balance.saturating_sub(load_reserved_amount(state, environment, id))
    } else {
        account.balance
    }
}

pub fn change_escrow<S: LedgerState>(
    state: &mut S,
    id: AccountId,
    handle: S::AccountHandle,
    time_ms: u64,
    change: i64,
) {
    let mut reserves = load_reserves(state, id, time_ms);
    reserves.escrow = reserves.escrow.strict_add_signed(change);
    write_reserves(state, id, handle, &reserves);
}

pub fn hold_funds<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
    hold: FundsHold,
) -> Result<(), RejectCode> {
    let time_ms = state.get_account_time_ms(environment, sender.id);
    require(
        time_ms < hold.until_ms && hold.until_ms - time_ms <= MAX_RESERVATION_MS,
        RejectCode::InvalidArgument,
    )?;
    sender.check_funds(state, environment, hold.amount)?;
    let mut reserves = load_reserves(state, sender.id, time_ms);
    require(reserves.holds.len() < MAX_FUNDS_HOLDS, RejectCode::QuotaExceeded)?;
    reserves.holds.push(hold);
    state.request_block_at(hold.until_ms);
    write_reserves(state, sender.id, sender.handle, &reserves);
    Ok(())
}

/// Ends a hold of `payer`, an id with its account if that exists. The caller debits `amount`.
pub fn capture_funds<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    (payer, handle): (AccountId, Option<S::AccountHandle>),
    payee: AccountId,
    hold_id: RequestId,
    amount: Amount,
) -> Result<(), RejectCode> {
    let handle = handle.ok_or(RejectCode::HoldNotFound)?;
    let time_ms = state.get_account_time_ms(environment, payer);
    let mut reserves = load_reserves(state, payer, time_ms);
    let index = reserves.holds.iter().position(|hold| hold.id == hold_id && hold.to == payee);
    let hold = reserves.holds.remove(index.ok_or(RejectCode::HoldNotFound)?);
    require(amount <= hold.amount, RejectCode::InvalidArgument)?;
    let Account { is_frozen, control_flags, .. } = state.get_account(handle);
    // Without a controller to decide, a freeze would let a payer withdraw from a hold.
    let is_blocked =
        is_frozen && (control_flags.is_controlled() || !environment.protocol.captures_from_frozen_payers);
    require(amount == 0 || !is_blocked, RejectCode::AccountFrozen)?;
    write_reserves(state, payer, handle, &reserves);
    Ok(())
}

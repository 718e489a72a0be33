//! Daily limits on the permanent state that an account creates without paying, and on the tickets that it is sent.
//!
//! Seats are charged when they are issued. That bounds the rows of their tickets too, at any price, and adds nothing to a
//! purchase (`journal/decisions/state-quotas.md`).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, Amount, MAX_SEATS_PER_ISSUE, Operation, RejectCode, Request};

use crate::payouts::is_page_stored;
use crate::references::get_unique_reference;
use crate::rows::SaleKey;
use crate::state::LedgerState;
use crate::step::{Environment, require};

pub const DAY_MS: u64 = 24 * 3_600_000;
/// Per day, besides one per minor unit of the balance.
const FREE_STATE_UNITS: u64 = 10_000;
const SEATS_PER_UNIT: u64 = 64;
/// Every shard stores a cancellation or an order rate.
const BROADCAST_UNITS: u64 = 8;
/// Every shard stores a draw with its proof, and the control shard verifies each share.
const DRAW_UNITS: u64 = 256;
/// Per day, besides one per `BALANCE_PER_RECEIVED_TICKET`.
const FREE_RECEIVED_TICKETS: u64 = 1000;
const BALANCE_PER_RECEIVED_TICKET: Amount = 10_000;
/// Beyond that quota, each of some senders has a share of its own, which no other sender can use up.
const MAX_EXTRA_GIFTS_PER_SENDER: u8 = 8;
const MAX_EXTRA_SENDERS: usize = 256;

/// What one account has used on the last day on which it used anything.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DailyUsage {
    /// Days since the Unix epoch.
    day_index: u64,
    state_units: u64,
    received_ticket_count: u64,
}

fn load_usage(state: &mut impl LedgerState, environment: &Environment<'_>, account: AccountId) -> DailyUsage {
    let (usage, day_index): (DailyUsage, _) =
        (state.load_sale_row(SaleKey::DailyUsage(account)), environment.ledger_time_ms / DAY_MS);
    if usage.day_index < day_index { DailyUsage { day_index, ..DailyUsage::default() } } else { usage }
}

#[inline]
fn count_state_units(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    account: AccountId,
    operation: &Operation,
) -> u64 {
    match operation {
        Operation::IssueTickets { range, .. } => {
            1 + u64::from(range.seat_count.min(MAX_SEATS_PER_ISSUE)) / SEATS_PER_UNIT
        }
        Operation::SetRows { row_lengths, .. } => row_lengths.len() as u64,
        Operation::AdmitAccounts { accounts, is_admitted: true, .. } => accounts.len() as u64,
        Operation::CancelEvent { .. } | Operation::SetOrderLimits { .. } => BROADCAST_UNITS,
        Operation::ScheduleDraw { .. } => DRAW_UNITS,
        Operation::Payout { amount: 0, slot, .. } => {
            u64::from(!(environment.protocol.charges_payout_pages && is_page_stored(state, account, slot)))
        }
        Operation::OpenControlledAccount { .. }
        | Operation::AcceptController
        | Operation::DebitAccount { .. }
        | Operation::ControlAccount { .. }
        | Operation::RotateKey { .. }
        | Operation::FreezeAccount
        | Operation::UnfreezeAccount
        | Operation::OpenAccount { .. }
        | Operation::Transfer { .. }
        | Operation::ListTicket { .. }
        | Operation::CancelListing { .. }
        | Operation::Purchase { .. }
        | Operation::TransferTicket { .. }
        | Operation::RedeemTicket { .. }
        | Operation::RefundTicket { .. }
        | Operation::ScanTicket { .. }
        | Operation::RepriceListing { .. }
        | Operation::ListTicketForBuyer { .. }
        | Operation::Cart { .. }
        | Operation::SetSaleRules { .. }
        | Operation::UpdateSeats { .. }
        | Operation::SetResaleCap { .. }
        | Operation::HoldSeats { .. }
        | Operation::ReleaseSeats { .. }
        | Operation::HoldFunds { .. }
        | Operation::CaptureFunds { .. }
        | Operation::RecallTicket { .. }
        | Operation::ReleaseEscrow { .. }
        | Operation::Payout { .. }
        | Operation::AdmitAccounts { .. } => 0,
    }
}

/// Returns the usage of `account`, which has `balance`, after `request`, or `None` if that is free. It changes nothing.
#[inline]
pub(crate) fn check_quota(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    (account, balance): (AccountId, Amount),
    request: &Request,
) -> Result<Option<DailyUsage>, RejectCode> {
    let unit_count = if environment.protocol.has_state_quotas {
        count_state_units(state, environment, account, &request.operation)
            + u64::from(get_unique_reference(request).is_some())
    } else {
        0
    };
    let usage = (unit_count > 0).then(|| {
        let usage = load_usage(state, environment, account);
        DailyUsage { state_units: usage.state_units + unit_count, ..usage }
    });
    require(
        usage.is_none_or(|usage| usage.state_units <= FREE_STATE_UNITS + balance),
        RejectCode::QuotaExceeded,
    )?;
    Ok(usage)
}

/// The tickets that an account has received beyond its quota, on the last day on which it used that up.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct ExtraGifts {
    day_index: u64,
    counts_by_sender: BTreeMap<AccountId, u8>,
}

fn load_extra_gifts(state: &mut impl LedgerState, account: AccountId, day_index: u64) -> ExtraGifts {
    let gifts: ExtraGifts = state.load_sale_row(SaleKey::ExtraGifts(account));
    if gifts.day_index < day_index { ExtraGifts { day_index, ..ExtraGifts::default() } } else { gifts }
}

/// Counts a ticket that `sender` gives to `account`, which has `balance`.
pub fn charge_received_ticket(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    (account, balance): (AccountId, Amount),
    sender: AccountId,
) -> Result<(), RejectCode> {
    if environment.protocol.has_state_quotas {
        let mut usage = load_usage(state, environment, account);
        usage.received_ticket_count += 1;
        let max_count = FREE_RECEIVED_TICKETS + balance / BALANCE_PER_RECEIVED_TICKET;
        if usage.received_ticket_count >= max_count && environment.protocol.shares_gift_quotas {
            let mut gifts = load_extra_gifts(state, account, usage.day_index);
            let is_within_quota = usage.received_ticket_count == max_count;
            let count = gifts.counts_by_sender.entry(sender).or_default();
            // The sender that has used up the quota gets no more.
            *count = if is_within_quota { MAX_EXTRA_GIFTS_PER_SENDER } else { *count + 1 };
            // A rising balance lets one sender after another use up the quota, so the bound applies to those too.
            if *count <= MAX_EXTRA_GIFTS_PER_SENDER && gifts.counts_by_sender.len() <= MAX_EXTRA_SENDERS {
                state.write_sale_row(SaleKey::ExtraGifts(account), &gifts);
            } else {
                require(is_within_quota, RejectCode::QuotaExceeded)?;
            }
        } else {
            require(usage.received_ticket_count <= max_count, RejectCode::QuotaExceeded)?;
        }
        state.write_sale_row(SaleKey::DailyUsage(account), &usage);
    }
    Ok(())
}

//! The daily quotas of an account.

use mojave_types::{AccountId, Operation, RejectCode};

use super::{Bucket, Conditions, require};

#[derive(Clone, Copy, Default)]
pub struct Usage {
    day: u64,
    units: u64,
    received_tickets: u64,
}

fn count_units(operation: &Operation) -> u64 {
    let units = match operation {
        Operation::IssueTickets { range, .. } => 1 + range.seat_count.min(100_000) as usize / 64,
        Operation::SetRows { row_lengths, .. } => row_lengths.len(),
        Operation::AdmitAccounts { accounts, is_admitted, .. } => accounts.len() * usize::from(*is_admitted),
        Operation::CancelEvent { .. } | Operation::SetOrderLimits { .. } => 8,
        Operation::ScheduleDraw { .. } => 256,
        Operation::Payout { amount, .. } => usize::from(*amount == 0),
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
        | Operation::ReleaseEscrow { .. } => 0,
    };
    units as u64
}

impl Bucket<'_> {
    fn get_usage(&self, account: AccountId, conditions: &Conditions) -> Usage {
        let day = conditions.time_ms / 86_400_000;
        self.usage
            .get(&account)
            .copied()
            .filter(|usage| usage.day >= day)
            .unwrap_or(Usage { day, ..Usage::default() })
    }

    /// Returns the usage to store if `operation` succeeds, unless it is free.
    pub fn check_quota(
        &mut self,
        sender: AccountId,
        operation: &Operation,
        has_unique_reference: bool,
        conditions: &Conditions,
    ) -> Result<Option<Usage>, RejectCode> {
        let is_free_payout = conditions.protocol.charges_payout_pages
            && matches!(operation, Operation::Payout { slot, .. } if self.payouts.has_page(sender, slot));
        let units = if is_free_payout { 0 } else { count_units(operation) } + u64::from(has_unique_reference);
        if units == 0 || !conditions.protocol.has_state_quotas {
            return Ok(None);
        }
        let mut usage = self.get_usage(sender, conditions);
        usage.units += units;
        require(usage.units <= self.get_balance(sender).saturating_add(10_000), RejectCode::QuotaExceeded)?;
        Ok(Some(usage))
    }

    pub(super) fn count_received_ticket(
        &mut self,
        account: AccountId,
        sender: AccountId,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        if conditions.protocol.has_state_quotas {
            let usage = self.get_usage(account, conditions);
            let remaining_count =
                (1000 + self.get_balance(account) / 10_000).saturating_sub(usage.received_tickets);
            if conditions.protocol.shares_gift_quotas && remaining_count <= 1 {
                let counts = self.extra_gifts.entry((account, usage.day)).or_default();
                let count = counts.get(&sender).copied().unwrap_or(0);
                let sender_count = counts.len() + usize::from(count == 0);
                require(remaining_count == 1 || count < 8 && sender_count <= 256, RejectCode::QuotaExceeded)?;
                if sender_count <= 256 {
                    counts.insert(sender, if remaining_count == 1 { 8 } else { count + 1 });
                }
            } else {
                require(remaining_count > 0, RejectCode::QuotaExceeded)?;
            }
            self.usage.insert(account, Usage { received_tickets: usage.received_tickets + 1, ..usage });
        }
        Ok(())
    }
}

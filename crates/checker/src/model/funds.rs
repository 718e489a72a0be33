//! Holds of money and the available balance, written from `docs/sales.md`.

use mojave_types::{
    AccountId, Amount, EventId, FundsHold, MAX_FUNDS_HOLDS, MAX_RESERVATION_MS, ReceiptBody, RejectCode,
    RequestId, Reserves,
};

use super::{Bucket, Conditions, Effect, require};

impl Bucket<'_> {
    pub(super) fn describe_reserves(&mut self, id: AccountId, account_time_ms: u64) -> Reserves {
        let [first, last] = [0, u32::MAX].map(|number| EventId { issuer: id, number });
        let escrow = self
            .sales
            .range(first..=last)
            .fold(self.sum_cart_reserves(id), |total: Amount, (_, sale)| total.wrapping_add(sale.escrow));
        let holds = self.funds_holds.get_mut(&id).map(|holds| {
            holds.retain(|hold| account_time_ms < hold.until_ms);
            holds.clone()
        });
        Reserves { escrow, holds: holds.unwrap_or_default() }
    }

    pub(super) fn require_funds(
        &mut self,
        id: AccountId,
        amount: Amount,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        let reserved = self.describe_reserves(id, conditions.account_time_ms).compute_total();
        require(self.get_balance(id).checked_sub(reserved) >= Some(amount), RejectCode::InsufficientFunds)
    }

    pub(super) fn debit(
        &mut self,
        id: AccountId,
        amount: Amount,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        self.require_funds(id, amount, conditions)?;
        self.credit(id, amount.wrapping_neg());
        Ok(())
    }

    pub(super) fn hold_funds(
        &mut self,
        payer: AccountId,
        hold: FundsHold,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let duration_ms = hold.until_ms.saturating_sub(conditions.account_time_ms);
        require((1..=MAX_RESERVATION_MS).contains(&duration_ms), RejectCode::InvalidArgument)?;
        self.require_funds(payer, hold.amount, conditions)?;
        let holds = self.funds_holds.entry(payer).or_default();
        require(holds.len() < MAX_FUNDS_HOLDS, RejectCode::QuotaExceeded)?;
        holds.push(hold);
        Ok(Effect::settle())
    }

    pub(super) fn capture_funds(
        &mut self,
        payer: AccountId,
        payee: AccountId,
        id: RequestId,
        amount: Amount,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let holds = self.describe_reserves(payer, conditions.account_time_ms).holds;
        let hold =
            holds.iter().find(|hold| (hold.id, hold.to) == (id, payee)).ok_or(RejectCode::HoldNotFound)?;
        require(amount <= hold.amount, RejectCode::InvalidArgument)?;
        if !conditions.protocol.captures_from_frozen_payers || self.controls.contains_key(&payer) {
            require(amount == 0 || !self.is_frozen(payer), RejectCode::AccountFrozen)?;
        }
        self.funds_holds.entry(payer).or_default().retain(|hold| hold.id != id);
        self.credit(payer, amount.wrapping_neg());
        Ok(Effect::emit(payee, ReceiptBody::Captured { amount }))
    }
}

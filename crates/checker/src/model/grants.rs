//! The grants of a buyer's holds, and an issuer's order limits, written from `docs/oversubscription.md`.

use mojave_types::{
    AccountId, Amount, EventId, HeldSeat, OrderLimits, PrimaryOrder, ReceiptBody, RejectCode, Seat,
    SeatChoice,
};

use super::{Bucket, Conditions, Effect, require};

impl Bucket<'_> {
    pub(super) fn set_order_limits(
        &mut self,
        id: EventId,
        limits: OrderLimits,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let (_, sale) = self.find_uncancelled_sale(id, conditions)?;
        let is_invalid =
            matches!(limits.orders_per_s, Some(0 | 1_000_001..)) || limits.max_holds_per_account == Some(0);
        require(!is_invalid, RejectCode::InvalidArgument)?;
        sale.limits = limits;
        Ok(Effect::settle())
    }

    pub(super) fn insert_grant(&mut self, buyer: AccountId, event: EventId, seats: &[Seat], until_ms: u64) {
        let grants = self.grants.entry((buyer, event)).or_default();
        for &seat in seats {
            grants.retain(|grant| grant.seat.number != seat.number);
            grants.insert(
                grants.partition_point(|grant| grant.until_ms <= until_ms),
                HeldSeat { seat, until_ms },
            );
        }
        grants.drain(..grants.len().saturating_sub(32));
    }

    /// Returns the effect of the `Order` in `body` on `seller` if it fails with `code`.
    pub fn return_order(
        &mut self,
        (buyer, seller): (AccountId, AccountId),
        body: &ReceiptBody,
        code: RejectCode,
        conditions: &Conditions,
    ) -> Effect {
        let mut effect = Effect::emit(buyer, ReceiptBody::Return { amount: body.get_amount(), code });
        if let ReceiptBody::Order { event, seats: SeatChoice::Held(ref numbers), .. } = *body
            && seller == event.issuer
            && conditions.protocol.has_order_rates
        {
            let holds = self.describe_buyer(event, buyer, conditions.account_time_ms).holds.into_iter();
            let (seats, ends_ms): (Vec<_>, Vec<_>) = (holds
                .filter(|hold| numbers.contains(&hold.seat.number)))
            .map(|hold| (hold.seat, hold.until_ms))
            .unzip();
            let grant =
                ends_ms.into_iter().max().map(|until_ms| ReceiptBody::SeatGrant { event, seats, until_ms });
            effect.receipts.extend(grant.map(|grant| (buyer, grant)));
        }
        effect
    }

    fn has_grants(&self, buyer: AccountId, event: EventId, numbers: &[u32], max_total: Amount) -> bool {
        let grants = self.grants.get(&(buyer, event)).into_iter().flatten();
        let prices: Vec<_> = (grants.filter(|grant| numbers.contains(&grant.seat.number)))
            .map(|grant| grant.seat.terms.face_price)
            .collect();
        prices.len() == numbers.len() && prices.into_iter().try_fold(max_total, Amount::checked_sub).is_some()
    }

    pub(super) fn use_grants(
        &mut self,
        buyer: AccountId,
        event: EventId,
        numbers: &[u32],
        max_total: Amount,
    ) {
        if self.has_grants(buyer, event, numbers, max_total) {
            self.grants
                .entry((buyer, event))
                .or_default()
                .retain(|grant| !numbers.contains(&grant.seat.number));
        }
    }

    /// Returns whether a rate of its event would apply to `order`, which a permitted key has signed in time.
    pub fn needs_slot(&mut self, buyer: AccountId, order: &PrimaryOrder, conditions: &Conditions) -> bool {
        let is_confirmation = order
            .get_held_seats()
            .is_some_and(|numbers| self.has_grants(buyer, order.event, numbers, order.max_total));
        !is_confirmation
            && !self.is_frozen(buyer)
            && self.require_funds(buyer, order.max_total, conditions).is_ok()
    }
}

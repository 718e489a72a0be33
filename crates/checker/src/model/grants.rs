//! The grants of a buyer's holds, and an issuer's order limits, written from `docs/oversubscription.md`.

use mojave_types::{
    AccountId, Amount, CartLeg, EventId, Operation, OrderLimits, PrimaryOrder, ReceiptBody, RejectCode, Seat,
    SeatChoice, sum_max_totals,
};

use super::{Bucket, Conditions, Effect, require};

pub struct Grant {
    seat: Seat,
    until_ms: u64,
    remaining_cart_count: u8,
}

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
                Grant { seat, until_ms, remaining_cart_count: 3 },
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
            && [RejectCode::HoldNotFound, RejectCode::RouteCongested].contains(&code)
            && conditions.protocol.has_order_rates
        {
            effect.receipts.extend(self.renew_grant(buyer, event, numbers, conditions));
        }
        effect
    }

    /// Returns a grant for those of `numbers` that `buyer` holds.
    fn renew_grant(
        &mut self,
        buyer: AccountId,
        event: EventId,
        numbers: &[u32],
        conditions: &Conditions,
    ) -> Option<(AccountId, ReceiptBody)> {
        let mut holds = self.describe_buyer(event, buyer, conditions.account_time_ms).holds;
        holds.retain(|hold| numbers.contains(&hold.seat.number));
        let until_ms = holds.iter().map(|hold| hold.until_ms).max()?;
        Some((
            buyer,
            ReceiptBody::SeatGrant { event, seats: holds.iter().map(|hold| hold.seat).collect(), until_ms },
        ))
    }

    fn has_grants(&self, buyer: AccountId, event: EventId, numbers: &[u32], max_total: Amount) -> bool {
        let grants = self.grants.get(&(buyer, event)).into_iter().flatten();
        let prices: Vec<_> = (grants.filter(|grant| numbers.contains(&grant.seat.number)))
            .map(|grant| grant.seat.terms.face_price)
            .collect();
        prices.len() == numbers.len() && prices.into_iter().try_fold(max_total, Amount::checked_sub).is_some()
    }

    fn is_confirmation(&self, buyer: AccountId, order: &PrimaryOrder, is_leg: bool) -> bool {
        let Some(numbers) = order.get_held_seats() else { return false };
        let grants = self.grants.get(&(buyer, order.event)).into_iter().flatten();
        let mut grants = grants.filter(|grant| numbers.contains(&grant.seat.number));
        self.has_grants(buyer, order.event, numbers, order.max_total)
            && (!is_leg || grants.all(|grant| grant.remaining_cart_count > 0))
    }

    pub(super) fn count_leg_grants(&mut self, buyer: AccountId, order: &PrimaryOrder) {
        if let Some(numbers) = order.get_held_seats().filter(|_| self.is_confirmation(buyer, order, true)) {
            for grant in self.grants.entry((buyer, order.event)).or_default() {
                grant.remaining_cart_count -= u8::from(numbers.contains(&grant.seat.number));
            }
        }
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

    /// Returns the orders of `operation`, which a permitted key has signed in time, to which a rate of their event would apply.
    pub fn list_rated_orders<'a>(
        &mut self,
        buyer: AccountId,
        operation: &'a Operation,
        conditions: &Conditions,
    ) -> Vec<PrimaryOrder<'a>> {
        let (order, legs) = (operation.get_primary_order(), operation.get_legs());
        let max_total = order.map_or(sum_max_totals(legs), |order| order.max_total);
        if self.is_frozen(buyer) || self.require_funds(buyer, max_total, conditions).is_err() {
            return Vec::new();
        }
        let is_unconfirmed = |order: &PrimaryOrder| !self.is_confirmation(buyer, order, !legs.is_empty());
        order
            .into_iter()
            .chain(legs.iter().filter_map(CartLeg::get_primary_order))
            .filter(is_unconfirmed)
            .collect()
    }
}

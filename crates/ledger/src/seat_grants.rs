//! The buyer's copy of its seat holds, by which its own shard tells a real confirmation from a forged one.
//!
//! A grant does not expire. A late confirmation thus reaches the issuer, whose time alone ends a hold.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountId, Amount, EventId, MAX_HELD_SEATS, PrimaryOrder, ReceiptBody, RejectCode, Seat, SeatChoice,
};

use crate::managed_sale::load_buyer;
use crate::orders::Order;
use crate::rows::SaleKey;
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment};

/// It exceeds `MAX_HELD_SEATS`, because the buyer's bucket does not learn when a hold ends.
const MAX_GRANTED_SEATS: usize = 2 * MAX_HELD_SEATS;
/// A rejected cart gets its holds back, so without a limit one hold would exempt any number of carts with a bad leg.
const MAX_CARTS_PER_GRANT: u8 = 3;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct GrantedSeat {
    number: u32,
    price: Amount,
    until_ms: u64,
    /// The number of carts that have matched it.
    cart_count: u8,
}

/// The unused grants of one account for one event, in ascending order of `until_ms`.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SeatGrants(Vec<GrantedSeat>);

impl SeatGrants {
    /// Returns the total price of the distinct `numbers`, if each has a grant.
    fn sum_prices(&self, numbers: &[u32]) -> Option<u128> {
        let find_price = |number| self.0.iter().find(|seat| seat.number == number).map(|seat| seat.price);
        numbers.iter().map(|number| find_price(*number).map(u128::from)).sum()
    }

    /// Returns whether `order` confirms granted seats, and pays for them.
    pub fn matches_order(&self, order: &PrimaryOrder<'_>) -> bool {
        let total = order.get_held_seats().and_then(|numbers| self.sum_prices(numbers));
        total.is_some_and(|total| total <= order.max_total.into())
    }

    /// Returns whether a release of `numbers` would use up a grant for each.
    pub fn matches_release(&self, numbers: &[u32]) -> bool {
        self.sum_prices(numbers).is_some()
    }

    /// Like [`Self::matches_order`], for a leg of a cart.
    pub fn matches_leg(&self, order: &PrimaryOrder<'_>) -> bool {
        let numbers = order.get_held_seats().unwrap_or_default();
        let is_exhausted =
            |grant: &GrantedSeat| grant.cart_count >= MAX_CARTS_PER_GRANT && numbers.contains(&grant.number);
        self.matches_order(order) && !self.0.iter().any(is_exhausted)
    }
}

pub fn add_grants(
    state: &mut impl LedgerState,
    buyer: AccountId,
    event: EventId,
    seats: &[Seat],
    until_ms: u64,
) {
    let key = SaleKey::SeatGrants(buyer, event);
    let SeatGrants(mut grants) = state.load_sale_row(key);
    grants.retain(|grant| seats.iter().all(|seat| seat.number != grant.number));
    grants.extend(seats.iter().map(|seat| GrantedSeat {
        number: seat.number,
        price: seat.terms.face_price,
        until_ms,
        cart_count: 0,
    }));
    grants.sort_by_key(|grant| grant.until_ms);
    grants.drain(..grants.len().saturating_sub(MAX_GRANTED_SEATS));
    state.write_sale_row(key, &SeatGrants(grants));
}

/// Counts a cart of `buyer` against the grants that its leg `order` matches. They stay until a cart settles.
pub fn count_cart_leg(state: &mut impl LedgerState, buyer: AccountId, order: &PrimaryOrder<'_>) {
    let Some(numbers) = order.get_held_seats() else { return };
    let key = SaleKey::SeatGrants(buyer, order.event);
    let mut grants: SeatGrants = state.load_sale_row(key);
    if grants.matches_leg(order) {
        let matched = grants.0.iter_mut().filter(|grant| numbers.contains(&grant.number));
        matched.for_each(|grant| grant.cart_count += 1);
        state.write_sale_row(key, &grants);
    }
}

/// Removes the grants of `numbers`, if each has one and `max_total` covers their prices.
pub fn remove_grants(
    state: &mut impl LedgerState,
    buyer: AccountId,
    event: EventId,
    numbers: &[u32],
    max_total: Amount,
) {
    let key = SaleKey::SeatGrants(buyer, event);
    let mut grants: SeatGrants = state.load_sale_row(key);
    if grants.sum_prices(numbers).is_some_and(|total| total <= max_total.into()) {
        grants.0.retain(|grant| !numbers.contains(&grant.number));
        state.write_sale_row(key, &grants);
    }
}

/// Returns a new grant for the seats of the failed `order` that its buyer still holds, so that a retry passes too.
///
/// A `code` that the issuer can cause gets none, or a bot with an event of its own could repeat one confirmation for ever.
pub fn renew_grant(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    seller: AccountId,
    &Order { buyer, event, choice, .. }: &Order<'_>,
    code: RejectCode,
) -> Option<AddressedReceipt> {
    let SeatChoice::Held(numbers) = choice else { return None };
    let is_renewable = matches!(code, RejectCode::HoldNotFound | RejectCode::RouteCongested);
    if !environment.protocol.has_order_rates || seller != event.issuer || !is_renewable {
        return None;
    }
    let mut holds = load_buyer(state, event, buyer, state.get_account_time_ms(environment, seller)).holds;
    holds.retain(|hold| numbers.contains(&hold.seat.number));
    let until_ms = holds.iter().map(|hold| hold.until_ms).max()?;
    let seats = holds.iter().map(|hold| hold.seat).collect();
    Some(AddressedReceipt { account: buyer, body: ReceiptBody::SeatGrant { event, seats, until_ms } })
}

//! An issuer's limits on the orders and holds of an event, and the order rate that follows from them.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountId, EventId, MAX_ORDERS_PER_S, MAX_RESERVATION_MS, OrderLimits, OrderRate, RejectCode,
};

use crate::draws::load_scheduled_draw;
use crate::events::load_event;
use crate::managed_sale::ManagedSale;
use crate::rows::{SaleKey, SaleRow};
use crate::seats::count_unsold_seats;
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require};

/// The automatic rate orders every unsold seat once in this time, so it slows only a sale that is about to sell out.
const SELL_OUT_S: u64 = 30;
/// The bounds of the automatic rate: about a quarter of the capacity of a shard with few cores, and of one with many.
pub const MIN_AUTOMATIC_ORDERS_PER_S: u64 = 5000;
const MAX_AUTOMATIC_ORDERS_PER_S: u64 = 30_000;
pub const AUTOMATIC_DURATION_MS: u64 = 30_000;
/// From the last opening time on.
const ISSUER_DURATION_MS: u64 = 24 * 3_600_000;

/// It exceeds the timeout of a cart, so failing carts keep seats off sale for less than half of the time.
const RETURNED_HOLD_COOLDOWN_MS: u64 = 30_000;

/// The legs of one buyer's failed carts that still count as holds.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct ReturnedHolds {
    count: u32,
    until_ms: u64,
}

/// Returns `None` for an unknown event.
pub fn read_order_limits(state: &mut impl EventReader, event: EventId) -> Option<OrderLimits> {
    state.load_event_page(event, 0)?;
    Some(state.load_sale_row(SaleKey::OrderLimits(event)))
}

/// Returns the time from which neither a presale nor a draw keeps an account from ordering.
fn find_last_admission_ms(state: &mut impl EventReader, event: EventId) -> Option<u64> {
    let presale_end_ms = state.load_sale_row::<SaleRow>(SaleKey::Sale(event)).rules.presale_ends_at_ms;
    presale_end_ms.max(load_scheduled_draw(state, event).map(|draw| draw.schedule.ends_at_ms))
}

/// Returns the rate that each of `shard_count` shards would enforce for `event`, whose issuer is in `state`.
pub fn compute_order_rate(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    event: EventId,
    shard_count: usize,
    min_automatic_orders_per_s: u64,
) -> Option<OrderRate> {
    let row = load_event(state, event)?;
    let limits: OrderLimits = state.load_sale_row(SaleKey::OrderLimits(event));
    let (orders_per_s, duration_ms) = match limits.orders_per_s {
        Some(orders_per_s) => {
            let mut opens_at_ms = row.ranges.iter().map(|range| range.opens_at_ms).max()?;
            if environment.protocol.extends_issuer_rates {
                opens_at_ms = opens_at_ms.max(find_last_admission_ms(state, event).unwrap_or(0));
            }
            let lead_ms = opens_at_ms.saturating_sub(environment.ledger_time_ms).min(MAX_RESERVATION_MS);
            (orders_per_s, lead_ms + ISSUER_DURATION_MS)
        }
        None => {
            let unsold_count = match row.has_sale_row {
                true => state.load_sale_row::<SaleRow>(SaleKey::Sale(event)).unsold_count,
                false => count_unsold_seats(state, event, &row),
            };
            let orders_per_s =
                (unsold_count / SELL_OUT_S).clamp(min_automatic_orders_per_s, MAX_AUTOMATIC_ORDERS_PER_S);
            (orders_per_s as u32, AUTOMATIC_DURATION_MS)
        }
    };
    Some(OrderRate {
        event,
        issued_at_ms: state.get_account_time_ms(environment, event.issuer),
        duration_ms,
        shard_orders_per_s: orders_per_s.div_ceil(shard_count as u32),
        min_price: row.ranges.iter().map(|range| range.terms.face_price).min()?,
    })
}

impl ManagedSale {
    pub fn set_order_limits(
        &self,
        state: &mut impl LedgerState,
        limits: OrderLimits,
    ) -> Result<(), RejectCode> {
        let is_rate_valid = limits.orders_per_s.is_none_or(|rate| (1..=MAX_ORDERS_PER_S).contains(&rate));
        require(is_rate_valid && limits.max_holds_per_account != Some(0), RejectCode::InvalidArgument)?;
        let key = SaleKey::OrderLimits(self.event);
        if state.load_sale_row::<OrderLimits>(key) != limits {
            state.write_sale_row(key, &limits);
        }
        Ok(())
    }

    /// Returns the hold count of `account` after one more hold, if the event has `max_holds_per_account`.
    pub fn check_hold_limit(
        &self,
        state: &mut impl LedgerState,
        account: AccountId,
    ) -> Result<Option<u32>, RejectCode> {
        let limits: OrderLimits = state.load_sale_row(SaleKey::OrderLimits(self.event));
        let Some(max_count) = limits.max_holds_per_account else { return Ok(None) };
        let hold_count: u32 = state.load_sale_row(SaleKey::HoldCount(self.event, account));
        let returned_count = self.load_returned_holds(state, account).count;
        require(hold_count.saturating_add(returned_count) < max_count, RejectCode::HoldLimitExceeded)?;
        Ok(Some(hold_count + 1))
    }

    fn load_returned_holds(&self, state: &mut impl LedgerState, account: AccountId) -> ReturnedHolds {
        let holds: ReturnedHolds = state.load_sale_row(SaleKey::ReturnedHolds(self.event, account));
        if self.issuer_time_ms < holds.until_ms { holds } else { ReturnedHolds::default() }
    }

    /// Makes one hold of `account`, that of a returned leg, count only until the cooldown has passed.
    pub fn return_hold(&self, state: &mut impl LedgerState, account: AccountId) {
        let (limits, hold_count): (OrderLimits, u32) = (
            state.load_sale_row(SaleKey::OrderLimits(self.event)),
            state.load_sale_row(SaleKey::HoldCount(self.event, account)),
        );
        if limits.max_holds_per_account.is_some() && hold_count > 0 {
            let count = self.load_returned_holds(state, account).count + 1;
            let holds = ReturnedHolds { count, until_ms: self.issuer_time_ms + RETURNED_HOLD_COOLDOWN_MS };
            state.write_sale_row(SaleKey::HoldCount(self.event, account), &(hold_count - 1));
            state.write_sale_row(SaleKey::ReturnedHolds(self.event, account), &holds);
        }
    }
}

//! The order rates that this shard enforces on its buyers, and the demand that it measures for its sellers.
//!
//! `docs/oversubscription.md` has the rules. All times are those of the shard's timer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, EventId, OrderRate, PrimaryOrder};

/// The most rates on one shard. Beyond it, the one that was announced longest ago is dropped.
const MAX_RATE_COUNT: usize = 1024;
/// Credit accrues by `shard_orders_per_s` per millisecond.
const CREDIT_PER_SLOT: u64 = 1000;
/// Unused credit accrues for this long, which covers the usual gap between two commits several times.
const BURST_MS: u64 = 500;
/// After it has taken a slot, an account gets only spare slots for this long.
const ACCOUNT_WAIT_MS: u64 = 10_000;
/// The shortest interval over which demand is measured.
const DEMAND_WINDOW_MS: u64 = 150;

#[derive(BorshSerialize, BorshDeserialize)]
struct ActiveRate {
    rate: OrderRate,
    received_at_ms: u64,
    credit: u64,
    credited_at_ms: u64,
    /// The time at which the wait of each account ends. It may have passed.
    wait_ends_ms: BTreeMap<AccountId, u64>,
}

impl ActiveRate {
    fn is_active(&self, time_ms: u64) -> bool {
        time_ms < self.received_at_ms.saturating_add(self.rate.duration_ms)
    }

    fn get_max_credit(&self) -> u64 {
        (u64::from(self.rate.shard_orders_per_s) * BURST_MS).max(2 * CREDIT_PER_SLOT)
    }

    fn compute_credit(&self, time_ms: u64) -> u64 {
        let accrued = (time_ms - self.credited_at_ms).saturating_mul(self.rate.shard_orders_per_s.into());
        self.credit.saturating_add(accrued).min(self.get_max_credit())
    }
}

/// The orders and holds that one event's issuer has received in a window.
pub struct EventDemand {
    pub event: EventId,
    pub order_count: u64,
    pub orders_per_s: u64,
}

/// It is replicated state outside all buckets, so no move carries a rate away.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct OrderRates {
    time_ms: u64,
    /// By how much the timer led ledger time in the last `ShardEvent::TimerLeadChanged`.
    reported_lead_ms: u64,
    /// An expired rate stays until it is replaced or dropped, so that an older announcement cannot revive it.
    rates: BTreeMap<EventId, ActiveRate>,
    window_start_ms: u64,
    order_counts: BTreeMap<EventId, u64>,
}

impl OrderRates {
    /// Starts a commit at `time_ms`, which never decreases.
    pub fn advance_time(&mut self, time_ms: u64) {
        if self.order_counts.is_empty() {
            // The orders of a commit have arrived since the previous one, unless the shard was idle.
            self.window_start_ms = self.time_ms.max(time_ms.saturating_sub(BURST_MS));
        }
        if time_ms / BURST_MS != self.time_ms / BURST_MS {
            for active in self.rates.values_mut() {
                active.wait_ends_ms.retain(|_, end_ms| time_ms < *end_ms);
            }
        }
        self.time_ms = time_ms;
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the timer's lead over `ledger_time_ms` if a rate depends on it and no block has shown it yet.
    pub fn take_changed_lead_ms(&mut self, ledger_time_ms: u64) -> Option<u64> {
        let lead_ms = self.time_ms - ledger_time_ms;
        (!self.rates.is_empty() && std::mem::replace(&mut self.reported_lead_ms, lead_ms) != lead_ms)
            .then_some(lead_ms)
    }

    #[inline]
    fn find_active(&self, event: EventId) -> Option<&ActiveRate> {
        self.rates.get(&event).filter(|active| active.is_active(self.time_ms))
    }

    #[inline]
    pub fn has_rate(&self, event: EventId) -> bool {
        self.find_active(event).is_some()
    }

    /// Iterates over the active rates, each with its remaining duration.
    pub fn list_active_rates(&self) -> impl Iterator<Item = OrderRate> {
        self.rates.values().filter(|active| active.is_active(self.time_ms)).map(|active| {
            let duration_ms = active.rate.duration_ms - (self.time_ms - active.received_at_ms);
            OrderRate { duration_ms, ..active.rate.clone() }
        })
    }

    /// Returns the time since the last announcement of the active rate of `event`.
    pub fn get_age_ms(&self, event: EventId) -> Option<u64> {
        self.find_active(event).map(|active| self.time_ms - active.received_at_ms)
    }

    /// Returns 0 if `event` has no active rate.
    pub fn get_remaining_ms(&self, event: EventId) -> u64 {
        self.find_active(event)
            .map_or(0, |active| active.rate.duration_ms - (self.time_ms - active.received_at_ms))
    }

    /// Applies an announcement. A new rate starts with full credit, and a renewed one keeps its credit and waits.
    pub fn insert_rate(&mut self, rate: OrderRate) {
        let time_ms = self.time_ms;
        if self.rates.get(&rate.event).is_some_and(|old| rate.issued_at_ms < old.rate.issued_at_ms) {
            return;
        }
        let (credit, wait_ends_ms) = match self.rates.remove(&rate.event) {
            Some(old) if old.is_active(time_ms) => (old.compute_credit(time_ms), old.wait_ends_ms),
            _ => (u64::MAX, BTreeMap::new()),
        };
        if self.rates.len() >= MAX_RATE_COUNT {
            let oldest = self.rates.iter().map(|(event, active)| (active.received_at_ms, *event)).min();
            oldest.map(|(_, event)| self.rates.remove(&event));
        }
        let active =
            ActiveRate { rate, received_at_ms: time_ms, credit, credited_at_ms: time_ms, wait_ends_ms };
        self.rates.insert(active.rate.event, active);
    }

    /// Returns whether `order` of `account`, which matches no grant, may go to the issuer. `slot_count` includes the
    /// earlier legs of its cart, and full credit suffices for any number.
    ///
    /// An order that will probably fail, or whose account waits, gets only a spare slot: one that leaves half of the
    /// credit. So it displaces no other order, and still gets the issuer's own answer while demand is low.
    #[inline]
    pub fn has_slots(&self, account: AccountId, order: &PrimaryOrder<'_>, slot_count: u64) -> bool {
        let Some(active) = self.find_active(order.event) else { return true };
        let has_credit = |reserved_credit: u64| {
            active.compute_credit(self.time_ms)
                >= (slot_count * CREDIT_PER_SLOT + reserved_credit).min(active.get_max_credit())
        };
        // Most orders of an oversubscribed event end here, without a search for their account.
        if !has_credit(0) {
            return false;
        }
        let min_total = u128::from(active.rate.min_price) * order.seats.count_seats() as u128;
        let needs_spare_slot = order.get_held_seats().is_some()
            || u128::from(order.max_total) < min_total
            || active.wait_ends_ms.get(&account).is_some_and(|end_ms| self.time_ms < *end_ms);
        !needs_spare_slot || has_credit(active.get_max_credit() / 2)
    }

    /// `has_slots` must hold for an order of `account`.
    pub fn take_slot(&mut self, account: AccountId, event: EventId) {
        let time_ms = self.time_ms;
        if let Some(active) = self.rates.get_mut(&event).filter(|active| active.is_active(time_ms)) {
            (active.credit, active.credited_at_ms) =
                (active.compute_credit(time_ms).saturating_sub(CREDIT_PER_SLOT), time_ms);
            active.wait_ends_ms.insert(account, time_ms + ACCOUNT_WAIT_MS);
        }
    }

    /// Counts an order or a hold that has reached the issuer of `event` on this shard.
    #[inline]
    pub fn count_order(&mut self, event: EventId) {
        *self.order_counts.entry(event).or_default() += 1;
    }

    /// Ends the window if it is long enough, and returns the demand for its events, highest first.
    pub fn take_demands(&mut self) -> Vec<EventDemand> {
        let elapsed_ms = self.time_ms - self.window_start_ms;
        if elapsed_ms < DEMAND_WINDOW_MS {
            return Vec::new();
        }
        let measure_demand = |(event, order_count): (_, u64)| EventDemand {
            event,
            order_count,
            orders_per_s: order_count * 1000 / elapsed_ms,
        };
        let mut demands: Vec<_> =
            std::mem::take(&mut self.order_counts).into_iter().map(measure_demand).collect();
        demands.sort_by_key(|demand| Reverse(demand.orders_per_s));
        demands
    }
}

//! Lowers the minimum of the automatic order rate to what a slow shard executes.
//!
//! Such a shard never executes enough orders to start a rate, since flow control refuses the rest. Its validators report
//! those refusals. It is replicated state outside all buckets, and all times are those of the shard's timer.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_ledger::{AUTOMATIC_DURATION_MS, MIN_AUTOMATIC_ORDERS_PER_S};
use mojave_types::EventId;

use crate::hops::EventDemand;

/// A shard that is fast enough has started the usual rate within this time.
const MEASUREMENT_DURATION_MS: u64 = 2000;
/// Fewer executed orders show a stall, and not the capacity.
const MIN_ORDERS_PER_S: u64 = 100;
/// The minimum grows by an eighth per interval without refusals.
const GROWTH_INTERVAL_MS: u64 = 1000;
const MAX_SALE_COUNT: usize = 1024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Phase {
    /// Orders have been refused since `SlowSale::changed_at_ms`, and `order_count` others executed.
    Measuring {
        order_count: u64,
    },
    Limited {
        min_orders_per_s: u64,
    },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SlowSale {
    phase: Phase,
    changed_at_ms: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SlowSales(BTreeMap<EventId, SlowSale>);

impl SlowSales {
    /// Forgets the sales whose rate has ended for lack of orders.
    pub fn remove_idle_sales(&mut self, time_ms: u64) {
        self.0.retain(|_, sale| time_ms < sale.changed_at_ms + AUTOMATIC_DURATION_MS);
    }

    /// Counts a window of `demand` that ends at `time_ms`. `refused_orders_per_s` is an estimate for all shards.
    pub fn observe_demand(
        &mut self,
        demand: &EventDemand,
        refused_orders_per_s: u64,
        has_rate: bool,
        time_ms: u64,
    ) {
        let is_oversubscribed = !has_rate
            && refused_orders_per_s > 0
            && demand.orders_per_s.saturating_add(refused_orders_per_s) > MIN_AUTOMATIC_ORDERS_PER_S;
        let create_sale = |phase| Some(SlowSale { phase, changed_at_ms: time_ms });
        let sale = match self.0.remove(&demand.event) {
            None => create_sale(Phase::Measuring { order_count: 0 }).filter(|_| is_oversubscribed),
            Some(SlowSale { phase: Phase::Measuring { .. }, .. }) if !is_oversubscribed => None,
            Some(SlowSale { phase: Phase::Measuring { order_count }, changed_at_ms }) => {
                let (order_count, elapsed_ms) = (order_count + demand.order_count, time_ms - changed_at_ms);
                if elapsed_ms < MEASUREMENT_DURATION_MS {
                    Some(SlowSale { phase: Phase::Measuring { order_count }, changed_at_ms })
                } else {
                    // The other quarter drains the backlog, and pays for the rejections.
                    let min_orders_per_s = order_count * 750 / elapsed_ms;
                    create_sale(Phase::Limited { min_orders_per_s })
                        .filter(|_| min_orders_per_s >= MIN_ORDERS_PER_S)
                }
            }
            Some(sale) if time_ms < sale.changed_at_ms + GROWTH_INTERVAL_MS => Some(sale),
            Some(SlowSale { phase: Phase::Limited { min_orders_per_s }, .. }) => {
                let growth = if refused_orders_per_s == 0 { min_orders_per_s / 8 } else { 0 };
                create_sale(Phase::Limited { min_orders_per_s: min_orders_per_s + growth })
                    .filter(|_| min_orders_per_s + growth < MIN_AUTOMATIC_ORDERS_PER_S)
            }
        };
        if let Some(sale) = sale.filter(|_| self.0.len() < MAX_SALE_COUNT) {
            self.0.insert(demand.event, sale);
        }
    }

    /// Returns the lowered minimum of the automatic rate of `event`.
    pub fn find_min_orders_per_s(&self, event: EventId) -> Option<u64> {
        let Phase::Limited { min_orders_per_s } = self.0.get(&event)?.phase else { return None };
        Some(min_orders_per_s.min(MIN_AUTOMATIC_ORDERS_PER_S))
    }
}

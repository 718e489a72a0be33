//! Applies the order rates to the hops of orders and holds, and announces the rates of this shard's events.

use mojave_ledger::{EventReader, read_order_limits};
use mojave_ledger::{MIN_AUTOMATIC_ORDERS_PER_S, SaleKey, SeatGrants, Sender, compute_order_rate};
use mojave_state::AccountSlot;
use mojave_types::{
    EventId, Operation, OrderRate, OverloadCause, Receipt, ReceiptBody, Refusal, RejectCode, SeatChoice,
    ShardEvent, SignedRequest,
};

use super::HopExecutor;
use super::order_rates::EventDemand;
use crate::channels::Message;

/// A rate is announced again after this time while its event has demand.
const RENEWAL_INTERVAL_MS: u64 = 1000;
/// It bounds the broadcasts that orders can cause.
pub const MAX_ANNOUNCEMENTS_PER_WINDOW: usize = 16;
/// A grant follows its hold by one hop, and a late offer the rejection of its cart by at most two.
pub(super) const UNMATCHED_CONFIRMATION: Refusal =
    Refusal::Overloaded { cause: OverloadCause::ChannelBacklog, retry_after_ms: 100 };

/// What the draws and the order rates decide about a request.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OrderVerdict {
    Unlimited,
    /// It matches a grant, so no rate and no backlog limit applies.
    Confirmation,
    Slot(EventId),
    /// Each order in the cart that matches no grant has a slot.
    LegSlots,
    Rejected(RejectCode),
}

impl HopExecutor<'_> {
    /// Changes nothing. A request that its sender's checks will reject needs no slot.
    #[inline]
    pub(super) fn decide_order(
        &mut self,
        signed: &SignedRequest,
        sender: &Sender<AccountSlot>,
    ) -> Result<OrderVerdict, Refusal> {
        if let Operation::Cart { legs } = &signed.request.operation {
            return self.decide_cart(signed, sender, legs);
        }
        let order = signed.request.operation.get_primary_order();
        let Some(order) = order.filter(|_| self.environment.protocol.has_order_rates) else {
            return Ok(OrderVerdict::Unlimited);
        };
        let (account, names_held_seats) = (signed.request.key.account, order.get_held_seats().is_some());
        if names_held_seats {
            let grants: SeatGrants = self.ledger.load_sale_row(SaleKey::SeatGrants(account, order.event));
            if grants.matches_order(&order) {
                return Ok(OrderVerdict::Confirmation);
            }
        }
        let admission = mojave_ledger::check_admission(&mut self.ledger, &self.environment, account, &order);
        if admission.is_ok() && !self.order_rates.has_rate(order.event)
            || !sender.can_pay(&mut self.ledger, &self.environment, signed, order.max_total)
        {
            Ok(OrderVerdict::Unlimited)
        } else if let Err(code) = admission {
            Ok(OrderVerdict::Rejected(code))
        } else if self.order_rates.has_slots(account, &order, 1) {
            Ok(OrderVerdict::Slot(order.event))
        } else if names_held_seats {
            Err(UNMATCHED_CONFIRMATION)
        } else {
            Ok(OrderVerdict::Rejected(RejectCode::Oversubscribed))
        }
    }

    /// Counts `receipt` if it is an order or a hold that a rate would limit.
    #[inline]
    pub(super) fn count_demand(&mut self, receipt: &Receipt) {
        if let ReceiptBody::Order { event, seats, .. } | ReceiptBody::SeatHold { event, seats, .. } =
            &receipt.body
            && self.environment.protocol.has_order_rates
            && receipt.account == event.issuer
            && !matches!(seats, SeatChoice::Held(_))
        {
            self.order_rates.count_order(*event);
        }
    }

    /// Applies an announcement of any shard, from the next entry on.
    pub fn apply_order_rate(&mut self, rate: OrderRate) {
        let entry_index = self.ledger.block.entries.len() as u32;
        self.order_rates.insert_rate(rate.clone());
        self.report_timer_lead();
        self.ledger.block.events.push(ShardEvent::OrderRateReceived { rate, entry_index });
    }

    /// Lets readers of the blocks follow the time of the rates while ledger time stands still.
    pub fn report_timer_lead(&mut self) {
        let lead_ms = self.order_rates.take_changed_lead_ms(self.environment.ledger_time_ms);
        self.ledger.block.events.extend(lead_ms.map(|lead_ms| ShardEvent::TimerLeadChanged { lead_ms }));
    }

    /// Returns the number of shards that share a rate. One without a bucket has no buyer, be it new, draining or retired.
    fn count_rate_shares(&self) -> usize {
        let shard_count = self.ledger.channels.as_slice().len();
        if !self.environment.protocol.shares_rates_among_owners {
            return shard_count;
        }
        let mut is_owner = vec![false; shard_count];
        self.ledger.ownership.owners.iter().for_each(|owner| is_owner[owner.index()] = true);
        is_owner.into_iter().filter(|is_owner| *is_owner).count()
    }

    fn compute_rate(&mut self, event: EventId) -> Option<OrderRate> {
        self.compute_rate_with_minimum(event, MIN_AUTOMATIC_ORDERS_PER_S)
    }

    fn compute_rate_with_minimum(&mut self, event: EventId, min_orders_per_s: u64) -> Option<OrderRate> {
        let shard_count = self.count_rate_shares();
        compute_order_rate(&mut self.ledger, &self.environment, event, shard_count, min_orders_per_s)
    }

    /// Tells every shard of the rate that the issuer of `event` has just set, or that it has none.
    #[cold]
    pub(super) fn announce_issuer_rate(&mut self, event: EventId, has_rate: bool) {
        let Some(rate) = self.compute_rate(event) else { return };
        let rate = OrderRate { duration_ms: if has_rate { rate.duration_ms } else { 0 }, ..rate };
        self.ledger.channels.broadcast_message(self.ledger.state, &Message::OrderRate(rate.clone()));
        self.apply_order_rate(rate);
    }

    /// Announces the issuer's rate of `event` again if a change of the sale has made it last longer. The renewal by
    /// orders repairs what a congested channel misses.
    #[cold]
    pub(super) fn extend_issuer_rate(&mut self, event: EventId) {
        if !self.environment.protocol.extends_issuer_rates
            || read_order_limits(&mut self.ledger, event).is_none_or(|limits| limits.orders_per_s.is_none())
        {
            return;
        }
        let min_duration_ms = self.order_rates.get_remaining_ms(event) + RENEWAL_INTERVAL_MS;
        if let Some(rate) = self.compute_rate(event).filter(|rate| rate.duration_ms >= min_duration_ms) {
            self.ledger.channels.broadcast_hint(self.ledger.state, &Message::OrderRate(rate.clone()));
            self.apply_order_rate(rate);
        }
    }

    /// Returns the rate of the event if `demand` starts or renews it. `slow_minimum` is that of `SlowSales`.
    fn select_announcement(&mut self, demand: &EventDemand, slow_minimum: Option<u64>) -> Option<OrderRate> {
        let &EventDemand { event, orders_per_s, .. } = demand;
        // A slow sale began with more than that, of which most were refused.
        let is_slow_start = slow_minimum.is_some() && !self.order_rates.has_rate(event);
        let orders_per_s = orders_per_s.max(u64::from(is_slow_start) * (MIN_AUTOMATIC_ORDERS_PER_S + 1));
        let age_ms = self.order_rates.get_age_ms(event);
        if age_ms.is_some_and(|age_ms| age_ms < RENEWAL_INTERVAL_MS)
            || !self.ledger.state.buckets.is_active(event.issuer.bucket())
        {
            return None;
        }
        if read_order_limits(&mut self.ledger, event)?.orders_per_s.is_some() {
            return self.compute_rate(event);
        }
        if age_ms.is_none() && orders_per_s <= MIN_AUTOMATIC_ORDERS_PER_S {
            return None;
        }
        let shard_count = self.count_rate_shares() as u64;
        let min_orders_per_s = slow_minimum.unwrap_or(MIN_AUTOMATIC_ORDERS_PER_S);
        self.compute_rate_with_minimum(event, min_orders_per_s).filter(|rate| match age_ms {
            None => orders_per_s > u64::from(rate.shard_orders_per_s) * shard_count,
            // The rate hides the demand, and all of it may be on one shard.
            Some(_) => orders_per_s >= u64::from(rate.shard_orders_per_s) / 2,
        })
    }

    /// Runs after the last hop of a commit. The next renewal repairs what a congested channel misses.
    pub fn announce_order_rates(&mut self, demands: &[(EventDemand, Option<u64>)]) {
        let rates = demands
            .iter()
            .filter_map(|(demand, slow_minimum)| self.select_announcement(demand, *slow_minimum));
        for rate in rates.take(MAX_ANNOUNCEMENTS_PER_WINDOW).collect::<Vec<_>>() {
            self.ledger.channels.broadcast_hint(self.ledger.state, &Message::OrderRate(rate.clone()));
            self.apply_order_rate(rate);
        }
    }
}

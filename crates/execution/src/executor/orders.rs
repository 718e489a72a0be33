//! Decides which orders of a commit get the slots of an order rate, and tells admission how a request will fare.

use mojave_crypto::{hash_bulk, hash_parts};
use mojave_ledger::{EventReader, SaleKey, SeatGrants, authenticate_sender};
use mojave_state::{PREFETCH_BATCH_SIZE, StoreReads, prefetch_all_lines};
use mojave_types::{
    AccountId, Amount, CartLeg, EventId, Item, Operation, OrderClass, PrimaryOrder, RECEIPT_COST, Request,
    SignedRequest, ValidatorIndex, VerifiedItem, sum_max_totals,
};

use super::Executor;
use crate::block::ExecutionError;
use crate::hops::{EventDemand, HopExecutor, MAX_ANNOUNCEMENTS_PER_WINDOW};

/// By default 512 KiB, or about 4,000 orders.
const SHORT_BACKLOG_DIVISOR: u64 = 32;

fn get_request(item: &VerifiedItem) -> Option<&Request> {
    if let Item::Request(signed) = item.item() { Some(&signed.request) } else { None }
}

impl Executor {
    /// Returns how execution would treat `signed` in the newest state. It does not wait for the disk, so a confirmation
    /// whose rows have left the caches counts as any other order.
    pub fn classify_request(&mut self, signed: &SignedRequest) -> OrderClass {
        self.classify_with_reads(signed, &mut StoreReads::default())
    }

    /// Like [`Self::classify_request`], but it uses the rows in `reads`, and adds the missing ones of a confirmation.
    #[inline]
    pub fn classify_with_reads(&mut self, signed: &SignedRequest, reads: &mut StoreReads) -> OrderClass {
        if let Operation::Cart { legs } = &signed.request.operation {
            return self.classify_cart(signed, legs, reads);
        }
        if let Operation::ReleaseSeats { event, seats } = &signed.request.operation {
            let matches = |grants: &SeatGrants| grants.matches_release(seats);
            return if self.uses_grants(signed, *event, 0, reads, matches) {
                OrderClass::Confirmation
            } else {
                OrderClass::Ordinary
            };
        }
        let Some(order) = signed.request.operation.get_primary_order() else { return OrderClass::Ordinary };
        if order.get_held_seats().is_some()
            && self.uses_grants(signed, order.event, order.max_total, reads, |grants| {
                grants.matches_order(&order)
            })
        {
            OrderClass::Confirmation
        } else if self.is_limited_locally(signed.request.key.account, &order) {
            OrderClass::RateLimited
        } else {
            OrderClass::Ordinary
        }
    }

    fn classify_cart(
        &mut self,
        signed: &SignedRequest,
        legs: &[CartLeg],
        reads: &mut StoreReads,
    ) -> OrderClass {
        let buyer = signed.request.key.account;
        let confirms_grants = |executor: &mut Self| {
            executor.create_hop_executor().list_unconfirmed_orders(buyer, legs).is_empty()
                && executor.can_pay(signed, sum_max_totals(legs))
        };
        if legs
            .iter()
            .all(|leg| leg.get_primary_order().is_some_and(|order| order.get_held_seats().is_some()))
            && self.state.buckets.is_active(buyer.bucket())
            && self.try_read(reads, confirms_grants) == Some(true)
        {
            OrderClass::Confirmation
        } else if legs
            .iter()
            .filter_map(CartLeg::get_primary_order)
            .any(|order| self.is_limited_locally(buyer, &order))
        {
            OrderClass::RateLimited
        } else {
            OrderClass::Ordinary
        }
    }

    /// Returns whether a rate or a draw on this shard bounds what `order` adds to its channel.
    pub fn is_limited_locally(&mut self, buyer: AccountId, order: &PrimaryOrder<'_>) -> bool {
        self.order_rates.has_rate(order.event) && self.has_short_backlog(order.event.issuer)
            || self.is_before_admission(buyer, order)
    }

    fn is_before_admission(&mut self, account: AccountId, order: &PrimaryOrder<'_>) -> bool {
        let check_order = |executor: &mut Self| {
            let HopExecutor { ledger, environment, .. } = &mut executor.create_hop_executor();
            mojave_ledger::check_admission(ledger, environment, account, order).is_err()
        };
        self.state.buckets.is_active(account.bucket())
            && self.try_read(&mut StoreReads::default(), check_order) == Some(true)
    }

    /// A rate above what the issuer's shard executes protects nothing, so flow control must apply again.
    fn has_short_backlog(&self, issuer: AccountId) -> bool {
        let backlog_bytes = self.channels[self.ownership.get_owner(issuer.bucket())].get_backlog_bytes();
        backlog_bytes <= self.network.settings.parameters.max_channel_backlog_bytes / SHORT_BACKLOG_DIVISOR
    }

    /// A request that its sender's checks reject keeps its grants, so it could claim their exemption for ever.
    fn uses_grants(
        &mut self,
        signed: &SignedRequest,
        event: EventId,
        max_total: Amount,
        reads: &mut StoreReads,
        matches: impl Fn(&SeatGrants) -> bool,
    ) -> bool {
        let account = signed.request.key.account;
        let check_request = |executor: &mut Self| {
            matches(&executor.create_hop_executor().ledger.load_sale_row(SaleKey::SeatGrants(account, event)))
                && executor.can_pay(signed, max_total)
        };
        self.state.buckets.is_active(account.bucket()) && self.try_read(reads, check_request) == Some(true)
    }

    /// The sender's bucket is active.
    fn can_pay(&mut self, signed: &SignedRequest, max_total: u64) -> bool {
        let (account, HopExecutor { ledger, environment, .. }) =
            (signed.request.key.account, &mut self.create_hop_executor());
        let slot = ledger.state.accounts.load(&ledger.state.buckets, account.bucket(), account);
        authenticate_sender(ledger, environment, signed, slot)
            .is_ok_and(|sender| sender.can_pay(ledger, environment, signed, max_total))
    }

    /// Runs after the items of the commit, so that an answer in it precedes its cart's timeout.
    pub(super) fn send_cart_timeouts(&mut self) {
        while let Some(receipt) = self.cart_timeouts.pop_due_receipt(self.get_timer_ms()) {
            self.finish_full_block();
            self.create_hop_executor().route_receipt(receipt, None);
        }
    }

    /// Runs after the last hop of a commit.
    pub(super) fn announce_order_rates(&mut self) {
        let (demands, timer_ms) = (self.order_rates.take_demands(), self.get_timer_ms());
        if self.protocol.adapts_automatic_rates && !demands.is_empty() {
            self.slow_sales.remove_idle_sales(timer_ms);
            let shard_count = self.network.live_shards().count() as u64;
            for demand in demands.iter().take(MAX_ANNOUNCEMENTS_PER_WINDOW) {
                let is_issuers = |bucket| bucket == demand.event.issuer.bucket();
                let cost_per_s = self.demand_reports.sum_refused_costs(&self.network, timer_ms, is_issuers);
                // This shard's validators see only its share of the buyers. A purchase costs its seller two receipts.
                let refused_orders_per_s =
                    cost_per_s.saturating_mul(shard_count) / u64::from(2 * RECEIPT_COST);
                let has_rate = self.order_rates.has_rate(demand.event);
                self.slow_sales.observe_demand(demand, refused_orders_per_s, has_rate, timer_ms);
            }
        }
        let attach_minimum = |demand: EventDemand| {
            let slow_minimum = self.slow_sales.find_min_orders_per_s(demand.event);
            (demand, slow_minimum)
        };
        let demands = Vec::from_iter(demands.into_iter().map(attach_minimum));
        self.create_hop_executor().announce_order_rates(&demands);
    }

    /// Runs before the first hop under the active protocol in each commit.
    pub(super) fn advance_order_rates(&mut self) {
        if self.protocol.has_order_rates {
            self.order_rates.advance_time(self.get_timer_ms());
            self.create_hop_executor().report_timer_lead();
        }
    }

    #[inline]
    pub(super) fn is_limited_order(&self, item: &VerifiedItem) -> bool {
        get_request(item).is_some_and(|request| {
            request.operation.has_primary_order(|order| self.order_rates.has_rate(order.event))
        })
    }

    /// Runs after all other items of the commit, whose order `orders` has.
    ///
    /// That order is the coin's permutation of the authors, which nobody knows until all batches are fixed. So neither a
    /// sender nor an author can choose the seed, and an account's turn does not depend on how many orders it sends.
    pub(super) fn execute_limited_orders(
        &mut self,
        mut orders: Vec<(ValidatorIndex, &VerifiedItem)>,
    ) -> Result<(), ExecutionError> {
        let digests: Vec<_> = orders.iter().map(|(_, item)| item.digest().0).collect();
        let seed = hash_bulk(digests.as_flattened());
        orders.sort_by_cached_key(|(_, item)| {
            get_request(item).map(|request| hash_parts(&[&seed.0, &request.key.account.0]))
        });
        for items in orders.chunks(PREFETCH_BATCH_SIZE) {
            self.finish_full_block();
            // The sort has scattered them.
            items.iter().for_each(|(_, item)| prefetch_all_lines(*item));
            self.prefetch_rows(items);
            for (author, item) in items {
                self.execute_item(*author, item)?;
            }
        }
        Ok(())
    }
}

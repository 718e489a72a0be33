//! Decides which orders of a commit get the slots of an order rate, and tells admission how a request will fare.

use mojave_crypto::{hash_bulk, hash_parts};
use mojave_ledger::{EventReader, SaleKey, SeatGrants, authenticate_sender};
use mojave_state::{PREFETCH_BATCH_SIZE, StoreReads};
use mojave_types::{
    AccountId, Item, OrderClass, PrimaryOrder, Request, SignedRequest, ValidatorIndex, VerifiedItem,
};

use super::Executor;
use crate::block::ExecutionError;
use crate::hops::HopExecutor;

/// By default 512 KiB, or about 4,000 orders.
const SHORT_BACKLOG_DIVISOR: u64 = 32;

fn get_request(item: &VerifiedItem) -> Option<&Request> {
    if let Item::Request(signed) = item.item() { Some(&signed.request) } else { None }
}

impl Executor {
    /// Returns how execution would treat `signed` in the newest state. It does not wait for the disk, so a confirmation
    /// whose rows have left the caches counts as any other order.
    #[inline]
    pub fn classify_request(&mut self, signed: &SignedRequest) -> OrderClass {
        let Some(order) = signed.request.operation.get_primary_order() else { return OrderClass::Ordinary };
        if order.get_held_seats().is_some()
            && self.try_read(&mut StoreReads::default(), |executor| executor.uses_grants(signed, &order))
                == Some(true)
        {
            OrderClass::Confirmation
        } else if self.order_rates.has_rate(order.event) && self.has_short_backlog(order.event.issuer) {
            OrderClass::RateLimited
        } else {
            OrderClass::Ordinary
        }
    }

    /// A rate above what the issuer's shard executes protects nothing, so flow control must apply again.
    fn has_short_backlog(&self, issuer: AccountId) -> bool {
        let backlog_bytes = self.channels[self.ownership.get_owner(issuer.bucket())].get_backlog_bytes();
        backlog_bytes <= self.network.settings.parameters.max_channel_backlog_bytes / SHORT_BACKLOG_DIVISOR
    }

    /// A request that its sender's checks reject keeps its grants, so it could claim their exemption for ever.
    fn uses_grants(&mut self, signed: &SignedRequest, order: &PrimaryOrder<'_>) -> bool {
        let account = signed.request.key.account;
        if !self.state.buckets.is_active(account.bucket()) {
            return false;
        }
        let HopExecutor { ledger, environment, .. } = &mut self.create_hop_executor();
        ledger.load_sale_row::<SeatGrants>(SaleKey::SeatGrants(account, order.event)).matches_order(order)
            && {
                let slot = ledger.state.accounts.load(&ledger.state.buckets, account.bucket(), account);
                authenticate_sender(ledger, environment, signed, slot)
                    .is_ok_and(|sender| sender.can_pay(ledger, environment, signed, order.max_total))
            }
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
        let order = get_request(item).and_then(|request| request.operation.get_primary_order());
        order.is_some_and(|order| self.order_rates.has_rate(order.event))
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
            self.prefetch_rows(items);
            for (author, item) in items {
                self.execute_item(*author, item)?;
            }
        }
        Ok(())
    }
}

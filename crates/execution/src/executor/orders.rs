//! Decides which orders of a commit get the slots of an order rate, and tells admission how a request will fare.

use mojave_crypto::{hash_bulk, hash_parts};
use mojave_ledger::{SaleKey, SeatGrants};
use mojave_state::PREFETCH_BATCH_SIZE;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::{Item, OrderClass, Request, ValidatorIndex, VerifiedItem};

use super::Executor;
use crate::block::ExecutionError;

fn get_request(item: &VerifiedItem) -> Option<&Request> {
    if let Item::Request(signed) = item.item() { Some(&signed.request) } else { None }
}

impl Executor {
    /// Returns how execution would treat `request` in the newest state. Only for a purchase of held seats it reads a
    /// row, which may be in the store.
    #[inline]
    pub fn classify_request(&self, request: &Request) -> OrderClass {
        let Some(order) = request.operation.get_primary_order() else { return OrderClass::Ordinary };
        let (account, buckets) = (request.key.account, &self.state.buckets);
        if order.get_held_seats().is_some() && buckets.is_active(account.bucket()) {
            let key = SaleKey::SeatGrants(account, order.event);
            let row =
                self.state.rows.get_uncached(RowKey::for_sale_row(buckets[account.bucket()].partition, &key));
            if row.is_some_and(|row| decode_row::<SeatGrants>(&row).matches_order(&order)) {
                return OrderClass::Confirmation;
            }
        }
        if self.order_rates.has_rate(order.event) { OrderClass::RateLimited } else { OrderClass::Ordinary }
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

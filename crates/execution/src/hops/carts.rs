//! What a cart needs besides the ledger's rules: the order rates of its legs, its timeout, and the confirmations of its returns.

use mojave_ledger::{AddressedReceipt, EventReader, SaleKey, SeatGrants, Sender};
use mojave_state::{AccountSlot, BucketStatus};
use mojave_types::{
    AccountId, CART_TIMEOUT_MS, CartLeg, CartReceipt, PrimaryOrder, Receipt, ReceiptBody, Refusal,
    RejectCode, SignedRequest, sum_max_totals,
};

use super::orders::{OrderVerdict, UNMATCHED_CONFIRMATION};
use super::{HopExecutor, ShardLedger};
use crate::channels::Message;
use crate::moves::ParkedMessage;

impl HopExecutor<'_> {
    /// Returns the orders of `legs` that match no grant.
    pub fn list_unconfirmed_orders<'a>(
        &mut self,
        buyer: AccountId,
        legs: &'a [CartLeg],
    ) -> Vec<PrimaryOrder<'a>> {
        let is_unconfirmed = |order: &PrimaryOrder<'_>| {
            order.get_held_seats().is_none()
                || !self
                    .ledger
                    .load_sale_row::<SeatGrants>(SaleKey::SeatGrants(buyer, order.event))
                    .matches_leg(order)
        };
        legs.iter().filter_map(CartLeg::get_primary_order).filter(is_unconfirmed).collect()
    }

    /// Like `decide_order`, for all `legs` together.
    #[inline(never)]
    pub(super) fn decide_cart(
        &mut self,
        signed: &SignedRequest,
        sender: &Sender<AccountSlot>,
        legs: &[CartLeg],
    ) -> Result<OrderVerdict, Refusal> {
        let buyer = signed.request.key.account;
        if !sender.can_pay(&mut self.ledger, &self.environment, signed, sum_max_totals(legs)) {
            return Ok(OrderVerdict::Unlimited);
        }
        let orders = self.list_unconfirmed_orders(buyer, legs);
        if orders.is_empty() && legs.iter().all(|leg| leg.get_primary_order().is_some()) {
            return Ok(OrderVerdict::Confirmation);
        }
        let check_order =
            |order| mojave_ledger::check_admission(&mut self.ledger, &self.environment, buyer, order);
        if let Err(code) = orders.iter().try_for_each(check_order) {
            return Ok(OrderVerdict::Rejected(code));
        }
        for (index, order) in orders.iter().enumerate() {
            let slot_count = orders[..=index].iter().filter(|other| other.event == order.event).count();
            if !self.order_rates.has_slots(buyer, order, slot_count as u64) {
                return match order.get_held_seats() {
                    Some(_) => Err(UNMATCHED_CONFIRMATION),
                    None => Ok(OrderVerdict::Rejected(RejectCode::Oversubscribed)),
                };
            }
        }
        Ok(OrderVerdict::LegSlots)
    }

    /// Runs before the request, which counts against the grants.
    pub(super) fn take_leg_slots(&mut self, buyer: AccountId, legs: &[CartLeg]) {
        for order in self.list_unconfirmed_orders(buyer, legs) {
            self.order_rates.take_slot(buyer, order.event);
        }
    }

    /// Starts the `timeout` of a saved cart, and routes its `legs` in receipts like that one.
    #[inline(never)]
    pub(super) fn send_legs(&mut self, timeout: Receipt, legs: &[CartLeg]) {
        self.cart_timeouts.insert_timeout(self.order_rates.get_time_ms() + CART_TIMEOUT_MS, timeout.clone());
        for AddressedReceipt { account, body } in mojave_ledger::list_leg_receipts(legs) {
            self.route_receipt(Receipt { account, body, ..timeout.clone() }, None);
        }
    }

    /// Returns whether `body` is a `LegReturn` for whose application the buyer's retry waits.
    #[inline]
    pub(super) fn is_awaited_return(&self, body: &ReceiptBody) -> bool {
        matches!(body, ReceiptBody::Cart(CartReceipt::LegReturn { .. }))
            && self.environment.protocol.orders_retries_after_returns
    }

    /// Counts, parks or sends the news that `seller` has its seats back, depending on where the bucket of `buyer` is.
    #[cold]
    pub fn route_applied_return(&mut self, buyer: AccountId, seller: AccountId) {
        let (ShardLedger { state, channels, ownership, .. }, bucket) = (&mut self.ledger, buyer.bucket());
        match state.buckets.get_status(bucket) {
            BucketStatus::Active => {
                mojave_ledger::change_returning_leg_count(&mut self.ledger, buyer, seller, -1)
            }
            BucketStatus::AwaitingHandoff(id) => {
                self.park_message(id, bucket, &ParkedMessage::AppliedReturn { buyer, seller })
            }
            BucketStatus::Absent => channels.send_message(
                state,
                ownership.get_owner(bucket),
                Message::ReturnApplied { buyer, seller },
            ),
        }
    }

    /// Runs before the hop of `receipt`, whose body has `hop`. Returns false if it is the timeout of a decided cart.
    pub(super) fn prepare_cart_hop(&mut self, receipt: &Receipt, hop: &CartReceipt) -> bool {
        if hop.is_decision() {
            self.cart_timeouts.remove_timeout(receipt.key);
        }
        if let CartReceipt::Leg { leg, .. } = hop
            && let Some(order) = leg.get_primary_order().filter(|order| order.get_held_seats().is_none())
        {
            self.order_rates.count_order(order.event);
        }
        receipt.body != ReceiptBody::Cart(CartReceipt::Timeout)
            || mojave_ledger::is_cart_undecided(&mut self.ledger, receipt.key)
    }
}

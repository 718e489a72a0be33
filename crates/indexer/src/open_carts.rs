//! The carts that have a receipt in transit after the indexed entries. Their hops branch, so each has a bit of its own.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountAction, Amount, CartLeg, CartReceipt, DecodeError, Entry, EventId, MAX_CART_LEGS, Operation,
    ReceiptBody, Status, Step, decode, encode,
};

/// A set of hops of one cart. The lowest bits are those of the legs, followed by those of their answers.
pub(crate) type HopMask = u64;

const REQUEST_HOP: HopMask = 1 << (2 * MAX_CART_LEGS);
const SETTLEMENT_HOP: HopMask = REQUEST_HOP << 1;
const REJECTION_HOP: HopMask = REQUEST_HOP << 2;

/// Returns the hops that precede `entry` if it belongs to a cart, and its own bit. Any other entry has no bit, unless it may emit
/// a royalty or a fee, as a settlement does.
pub(crate) fn describe_hop(entry: &Entry) -> (HopMask, HopMask) {
    let receipt = match &entry.step {
        Step::Request { operation: Operation::Cart { .. }, .. } => return (0, REQUEST_HOP),
        Step::Receipt(ReceiptBody::Cart(receipt)) => receipt,
        Step::Receipt(ReceiptBody::Royalty { .. } | ReceiptBody::Fee { .. }) => return (SETTLEMENT_HOP, 0),
        Step::Receipt(
            ReceiptBody::Order { .. } | ReceiptBody::Control { action: AccountAction::ReleaseEscrow { .. } },
        )
        | Step::Request { operation: Operation::ReleaseEscrow { .. }, .. } => return (0, SETTLEMENT_HOP),
        _ => return (0, 0),
    };
    let leg_hop = 1 << (usize::from(receipt.get_leg_index().unwrap_or(0)) % MAX_CART_LEGS);
    let answer_hop = leg_hop << MAX_CART_LEGS;
    match receipt {
        CartReceipt::Leg { .. } => (REQUEST_HOP, leg_hop),
        CartReceipt::LegOffer { .. } | CartReceipt::LegRefusal { .. } => (leg_hop, answer_hop),
        CartReceipt::Timeout => (REQUEST_HOP, 0),
        CartReceipt::Settlement { .. } => (REQUEST_HOP, SETTLEMENT_HOP),
        CartReceipt::Rejection { .. } => (REQUEST_HOP, REJECTION_HOP),
        CartReceipt::LegPayment { .. } => (SETTLEMENT_HOP, 0),
        CartReceipt::LegReturn { .. } => (REJECTION_HOP | answer_hop, 0),
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Share {
    is_fee: bool,
    amount: Amount,
    event: EventId,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenCart {
    applied_hops: HopMask,
    /// The answers, the returns of offered seats and the payments that are still to come.
    awaited_count: i32,
    /// The royalties and fees in transit. Those with equal amounts are interchangeable.
    shares: Vec<Share>,
    /// The events of its legs. They follow the stored fields, and an older release has not stored them.
    #[borsh(skip)]
    pub events: Vec<EventId>,
}

/// Returns the legs of the cart that `entry` starts.
pub(crate) fn find_started_legs(entry: &Entry) -> Option<&[CartLeg]> {
    let Step::Request { operation: Operation::Cart { legs }, .. } = &entry.step else { return None };
    (entry.status == Status::Saved).then_some(legs)
}

/// Returns each event of the cart that `entry` requests once.
pub(crate) fn list_cart_events(entry: &Entry) -> Vec<EventId> {
    let Step::Request { operation, .. } = &entry.step else { return Vec::new() };
    Vec::from_iter(BTreeSet::from_iter(operation.get_legs().iter().filter_map(CartLeg::get_event)))
}

impl OpenCart {
    pub fn new(events: Vec<EventId>) -> Self {
        Self { events, ..Self::default() }
    }

    pub fn encode_row(&self) -> Vec<u8> {
        encode(&(self, &self.events))
    }

    pub fn decode_row(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes).map(|(cart, events)| Self { events, ..cart }).or_else(|_| decode(bytes))
    }

    pub fn has_hops(&self, hops: HopMask) -> bool {
        self.applied_hops & hops == hops
    }

    pub fn is_finished(&self) -> bool {
        self.applied_hops & (SETTLEMENT_HOP | REJECTION_HOP) != 0
            && self.awaited_count == 0
            && self.shares.is_empty()
    }

    /// Returns the event of `entry` if it is a royalty or a fee.
    pub fn apply_entry(&mut self, entry: &Entry) -> Option<EventId> {
        self.applied_hops |= describe_hop(entry).1;
        self.awaited_count += find_started_legs(entry).map_or(0, |legs| legs.len() as i32);
        let Step::Receipt(body) = &entry.step else { return None };
        let ReceiptBody::Cart(receipt) = body else {
            let (is_fee, amount) = (matches!(body, ReceiptBody::Fee { .. }), body.get_amount());
            let index = self.shares.iter().position(|share| {
                (share.is_fee, share.amount) == (is_fee, amount)
                    && (is_fee || share.event.issuer == entry.account)
            })?;
            return Some(self.shares.remove(index).event);
        };
        self.awaited_count += match receipt {
            CartReceipt::Leg { .. } | CartReceipt::Timeout | CartReceipt::Rejection { .. } => 0,
            CartReceipt::LegOffer { offer } => i32::from(offer.sale.is_some()) - 1,
            CartReceipt::LegRefusal { .. }
            | CartReceipt::LegPayment { .. }
            | CartReceipt::LegReturn { .. } => -1,
            CartReceipt::Settlement { offers, .. } => {
                for sale in offers.iter().filter_map(|offer| offer.sale.as_ref()) {
                    let shares = [(false, sale.royalty), (true, sale.fee)]
                        .into_iter()
                        .filter(|(_, amount)| *amount > 0);
                    self.shares.extend(shares.map(|(is_fee, amount)| Share {
                        is_fee,
                        amount,
                        event: sale.event,
                    }));
                }
                offers.iter().filter(|offer| offer.sale.is_none()).count() as i32
            }
        };
        None
    }
}

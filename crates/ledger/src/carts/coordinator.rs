//! The buyer's side of a cart: it reserves the money, collects the answers and decides once.
//!
//! The money stays in the buyer's balance until the settlement. The tickets of a pending cart count for its bucket.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::{
    AccountId, Amount, CartLeg, CartReceipt, LegOffer, ReceiptBody, RejectCode, RequestKey, SeatOrigin,
    Status, TicketState, sum_max_totals,
};

use super::address_receipt;
use super::returning_legs::{AwaitedSellers, change_returning_leg_count};
use crate::receipts::ReceiptEffects;
use crate::requests::Sender;
use crate::reserves::change_escrow;
use crate::rows::SaleKey;
use crate::seat_grants::{count_cart_leg, remove_grants};
use crate::state::{EventReader, LedgerState};
use crate::step::{AddressedReceipt, Environment, to_change};
use crate::tickets::add_ticket;

/// A cart that is undecided or has an unanswered leg. The default means that there is no such cart.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct PendingCart {
    is_undecided: bool,
    /// One bit per leg.
    unanswered_mask: u16,
    reserved_amount: Amount,
    /// In the order of the legs.
    offers: Vec<LegOffer>,
    /// It is empty for a cart that began before protocol 6.
    awaited_sellers: AwaitedSellers,
}

pub fn is_cart_undecided(state: &mut impl EventReader, key: RequestKey) -> bool {
    PendingCart::load(state, key).is_undecided
}

fn change_reserve<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    (buyer, handle): (AccountId, S::AccountHandle),
    change: i64,
) {
    let time_ms = state.get_account_time_ms(environment, buyer);
    change_escrow(state, buyer, handle, time_ms, change);
}

/// Reserves the money of the well-formed `legs`. The caller then emits [`super::list_leg_receipts`].
#[inline(never)]
pub(crate) fn start_cart<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
    key: RequestKey,
    legs: &[CartLeg],
) -> Result<(), RejectCode> {
    let reserved_amount = sum_max_totals(legs);
    sender.check_funds(state, environment, reserved_amount)?;
    change_reserve(state, environment, (sender.id, sender.handle), to_change(reserved_amount));
    for order in legs.iter().filter_map(CartLeg::get_primary_order) {
        count_cart_leg(state, sender.id, &order);
    }
    let unanswered_mask = u16::MAX >> (u16::BITS as usize - legs.len());
    let awaited_sellers =
        AwaitedSellers::from_legs(if environment.protocol.orders_retries_after_returns { legs } else { &[] });
    PendingCart { is_undecided: true, unanswered_mask, reserved_amount, offers: Vec::new(), awaited_sellers }
        .save(state, key);
    Ok(())
}

fn emit_receipts(receipts: impl IntoIterator<Item = AddressedReceipt>) -> ReceiptEffects {
    ReceiptEffects { receipts: Vec::from_iter(receipts), ..ReceiptEffects::new(Status::Saved, 0) }
}

/// A payee has taken nothing off sale, so it gets no receipt.
fn return_seats(offer: LegOffer) -> Option<AddressedReceipt> {
    (offer.sale.is_some())
        .then(|| address_receipt(offer.account, CartReceipt::LegReturn { offer: Box::new(offer) }))
}

impl PendingCart {
    pub fn load(state: &mut impl EventReader, key: RequestKey) -> Self {
        state.load_sale_row(SaleKey::PendingCart(key.account, key.id))
    }

    fn save(&self, state: &mut impl LedgerState, key: RequestKey) {
        state.write_sale_row(SaleKey::PendingCart(key.account, key.id), self);
    }

    /// Marks the cart as decided, and returns its offers and its reserved amount.
    fn take_contents(self, state: &mut impl LedgerState, key: RequestKey) -> (Vec<LegOffer>, Amount) {
        let Self { unanswered_mask, awaited_sellers, .. } = self;
        awaited_sellers.count_returning_legs(state, key.account);
        Self { unanswered_mask, awaited_sellers, ..Self::default() }.save(state, key);
        let ticket_count: usize = self.offers.iter().map(LegOffer::count_seats).sum();
        state.change_ticket_count(key.account, -(ticket_count as i64));
        (self.offers, self.reserved_amount)
    }

    fn mark_answered(&mut self, state: &mut impl LedgerState, buyer: AccountId, leg_index: u8) {
        self.unanswered_mask &= !(1 << leg_index);
        if let Some(seller) = self.awaited_sellers.remove_leg(leg_index).filter(|_| !self.is_undecided) {
            change_returning_leg_count(state, buyer, seller, -1);
        }
    }

    /// Stores the cart, and emits `rejection` if that is its first. The buyer's bucket applies it at once.
    fn save_answer(
        &self,
        state: &mut impl LedgerState,
        key: RequestKey,
        rejection: Option<(u8, RejectCode)>,
    ) -> ReceiptEffects {
        self.save(state, key);
        emit_receipts(rejection.filter(|_| self.is_undecided).map(|(leg_index, code)| {
            address_receipt(key.account, CartReceipt::Rejection { leg_index, code })
        }))
    }

    pub fn add_offer(
        mut self,
        state: &mut impl LedgerState,
        key: RequestKey,
        offer: &LegOffer,
    ) -> ReceiptEffects {
        self.mark_answered(state, key.account, offer.leg_index);
        if !self.is_undecided {
            self.save(state, key);
            let is_dropped = planted_bugs::is_selected(PlantedBug::LateOfferDropped);
            return emit_receipts(return_seats(offer.clone()).filter(|_| !is_dropped));
        }
        state.change_ticket_count(key.account, offer.count_seats() as i64);
        let index = self.offers.partition_point(|other| other.leg_index < offer.leg_index);
        self.offers.insert(index, offer.clone());
        if self.unanswered_mask != 0 {
            return self.save_answer(state, key, None);
        }
        let is_cancelled = |offer: &&LegOffer| {
            offer.sale.as_ref().is_some_and(|sale| state.is_cancellation_known(sale.event))
        };
        if let Some(cancelled) = self.offers.iter().find(is_cancelled) {
            return self.save_answer(state, key, Some((cancelled.leg_index, RejectCode::EventCancelled)));
        }
        let (offers, reserved_amount) = self.take_contents(state, key);
        emit_receipts([address_receipt(key.account, CartReceipt::Settlement { offers, reserved_amount })])
    }

    pub fn add_refusal(
        mut self,
        state: &mut impl LedgerState,
        key: RequestKey,
        leg_index: u8,
        code: RejectCode,
    ) -> ReceiptEffects {
        self.mark_answered(state, key.account, leg_index);
        self.save_answer(state, key, Some((leg_index, code)))
    }

    pub fn time_out(&self, key: RequestKey) -> ReceiptEffects {
        let leg_index = self.unanswered_mask.trailing_zeros() as u8;
        let rejection = CartReceipt::Rejection { leg_index, code: RejectCode::LegTimedOut };
        emit_receipts(self.is_undecided.then(|| address_receipt(key.account, rejection)))
    }

    pub fn reject<S: LedgerState>(
        self,
        state: &mut S,
        environment: &Environment<'_>,
        key: RequestKey,
        handle: S::AccountHandle,
        code: RejectCode,
    ) -> ReceiptEffects {
        let (offers, reserved_amount) = self.take_contents(state, key);
        change_reserve(state, environment, (key.account, handle), -to_change(reserved_amount));
        ReceiptEffects {
            status: Status::Rejected(code),
            ..emit_receipts(offers.into_iter().filter_map(return_seats))
        }
    }
}

/// Delivers the tickets to `buyer`, an id with its account, and pays each leg.
pub(super) fn settle_cart<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    buyer: (AccountId, S::AccountHandle),
    offers: &[LegOffer],
    reserved_amount: Amount,
) -> ReceiptEffects {
    change_reserve(state, environment, buyer, -to_change(reserved_amount));
    let mut effects = ReceiptEffects::new(Status::Settled, 0);
    for offer in offers {
        effects.balance_change -= to_change(offer.total);
        let payment = CartReceipt::LegPayment { offer: Box::new(offer.clone()) };
        effects.receipts.push(address_receipt(offer.account, payment));
        let Some(sale) = &offer.sale else { continue };
        for offered in &sale.seats {
            add_ticket(state, buyer.0, sale.event, offered.seat, TicketState::Held);
            effects.seats.push(offered.seat.number);
        }
        if sale.seats.iter().all(|offered| matches!(offered.origin, SeatOrigin::Held { .. })) {
            let numbers = Vec::from_iter(offer.list_tickets().map(|ticket| ticket.seat));
            remove_grants(state, buyer.0, sale.event, &numbers, Amount::MAX);
        }
        let shares = [
            (sale.event.issuer, ReceiptBody::Royalty { amount: sale.royalty }),
            (environment.settings.fee_account, ReceiptBody::Fee { amount: sale.fee }),
        ];
        let shares = shares.into_iter().filter(|(_, body)| body.get_amount() > 0);
        effects.receipts.extend(shares.map(|(account, body)| AddressedReceipt { account, body }));
    }
    effects
}

//! The hops of a cart, written from `docs/carts.md`.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    AccountId, Amount, CartLeg, CartReceipt, EventId, HeldSeat, LegOffer, LegSale, MAX_HELD_SEATS,
    OfferedSeat, ReceiptBody, RejectCode, RequestId, RequestKey, SeatChoice, SeatOrigin, Status, TicketId,
    TicketState,
};

use super::receipts::{Order, compute_share};
use super::{Bucket, Conditions, Effect, require};

pub struct CartState {
    /// `None` once the cart is decided.
    reserved_amount: Option<Amount>,
    unanswered_legs: BTreeSet<u8>,
    offers: BTreeMap<u8, LegOffer>,
}

/// The carts that are undecided or have an unanswered leg.
pub type Carts = BTreeMap<(AccountId, RequestId), CartState>;

fn emit_hop(account: AccountId, receipt: CartReceipt) -> Effect {
    Effect::emit(account, ReceiptBody::Cart(receipt))
}

fn build_return(offer: LegOffer) -> Option<(AccountId, ReceiptBody)> {
    offer.sale.as_ref()?;
    Some((offer.account, ReceiptBody::Cart(CartReceipt::LegReturn { offer: Box::new(offer) })))
}

impl Bucket<'_> {
    /// Returns the money that the undecided carts of `buyer` reserve.
    pub(super) fn sum_cart_reserves(&self, buyer: AccountId) -> Amount {
        let carts = self.carts.range((buyer, RequestId([0; 16]))..=(buyer, RequestId([u8::MAX; 16])));
        carts.filter_map(|(_, cart)| cart.reserved_amount).fold(0, Amount::wrapping_add)
    }

    pub fn is_cart_undecided(&self, key: RequestKey) -> bool {
        self.carts.get(&(key.account, key.id)).is_some_and(|cart| cart.reserved_amount.is_some())
    }

    pub(super) fn start_cart(
        &mut self,
        key: RequestKey,
        legs: &[CartLeg],
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let total = legs.iter().try_fold(0, |total: Amount, leg| total.checked_add(leg.get_max_total()));
        self.require_funds(key.account, total.ok_or(RejectCode::InsufficientFunds)?, conditions)?;
        let mut effect = Effect::new(Status::Saved);
        for (leg, leg_index) in legs.iter().zip(0..=u8::MAX) {
            if let Some(order) = leg.get_primary_order() {
                self.count_leg_grants(key.account, &order);
            }
            let receipt = CartReceipt::Leg { leg_index, leg: Box::new(leg.clone()) };
            effect.receipts.push((leg.get_account(), ReceiptBody::Cart(receipt)));
        }
        let cart = CartState {
            reserved_amount: total,
            unanswered_legs: (0..=u8::MAX).take(legs.len()).collect(),
            offers: BTreeMap::new(),
        };
        self.carts.insert((key.account, key.id), cart);
        Ok(effect)
    }

    pub(super) fn apply_cart_receipt(
        &mut self,
        key: RequestKey,
        receipt: &CartReceipt,
        conditions: &Conditions,
    ) -> Effect {
        match receipt {
            CartReceipt::Leg { leg_index, leg } => self.answer_leg(key.account, *leg_index, leg, conditions),
            CartReceipt::LegPayment { offer } => self.pay_leg(offer),
            CartReceipt::LegReturn { offer } => self.return_leg(key.account, offer, conditions),
            CartReceipt::Settlement { offers, .. } => self.settle_cart(key, offers),
            CartReceipt::LegOffer { .. }
            | CartReceipt::LegRefusal { .. }
            | CartReceipt::Timeout
            | CartReceipt::Rejection { .. } => {
                // Without a cart the receipt is forged or repeated, which the matching of receipts reports.
                let Some(mut cart) = self.carts.remove(&(key.account, key.id)) else {
                    return Effect::new(Status::Saved);
                };
                let count_tickets = |cart: &CartState| {
                    cart.offers.values().map(|offer| offer.count_seats() as u64).sum::<u64>()
                };
                self.total.tickets = self.total.tickets.wrapping_sub(count_tickets(&cart));
                let effect = cart.apply_receipt(key.account, receipt, conditions);
                self.total.tickets = self.total.tickets.wrapping_add(count_tickets(&cart));
                if cart.reserved_amount.is_some() || !cart.unanswered_legs.is_empty() {
                    self.carts.insert((key.account, key.id), cart);
                }
                effect
            }
        }
    }

    fn settle_cart(&mut self, key: RequestKey, offers: &[LegOffer]) -> Effect {
        self.carts.remove(&(key.account, key.id));
        let mut effect = Effect::settle();
        for offer in offers {
            self.credit(key.account, offer.total.wrapping_neg());
            let payment = CartReceipt::LegPayment { offer: Box::new(offer.clone()) };
            effect.receipts.push((offer.account, ReceiptBody::Cart(payment)));
            let Some(&LegSale { event, ref seats, royalty, fee, .. }) = offer.sale.as_ref() else { continue };
            for offered in seats {
                self.insert_seat(key.account, event, offered.seat, TicketState::Held);
                effect.seats.push(offered.seat.number);
            }
            let held = seats.iter().filter(|offered| matches!(offered.origin, SeatOrigin::Held { .. }));
            let numbers: Vec<_> = held.map(|offered| offered.seat.number).collect();
            if !numbers.is_empty() {
                self.use_grants(key.account, event, &numbers, Amount::MAX);
            }
            if royalty > 0 {
                effect.receipts.push((event.issuer, ReceiptBody::Royalty { amount: royalty }));
            }
            if fee > 0 {
                effect.receipts.push((self.genesis.document.fee_account, ReceiptBody::Fee { amount: fee }));
            }
        }
        effect
    }

    fn answer_leg(
        &mut self,
        buyer: AccountId,
        leg_index: u8,
        leg: &CartLeg,
        conditions: &Conditions,
    ) -> Effect {
        let account = leg.get_account();
        let answer =
            require(self.find_account(account).is_some(), RejectCode::UnknownRecipient).and_then(|()| {
                let CartLeg::Purchase { seller, event, ref seats, max_total } = *leg else {
                    require(!self.is_closed(account), RejectCode::AccountClosed)?;
                    return Ok((leg.get_max_total(), None));
                };
                self.offer_seats(
                    &Order { buyer, seller, event, choice: seats, payment: max_total },
                    conditions,
                )
            });
        match answer {
            Ok((total, sale)) => {
                let offer = Box::new(LegOffer { leg_index, account, total, sale });
                let seats = offer.list_tickets().map(|ticket| ticket.seat).collect();
                Effect { seats, ..emit_hop(buyer, CartReceipt::LegOffer { offer }) }
            }
            Err(code) => emit_hop(buyer, CartReceipt::LegRefusal { leg_index, code }),
        }
    }

    fn offer_seats(
        &mut self,
        order: &Order,
        conditions: &Conditions,
    ) -> Result<(Amount, Option<LegSale>), RejectCode> {
        let &Order { buyer, seller, event, .. } = order;
        require(!self.is_frozen(seller), RejectCode::SeatUnavailable)?;
        let is_hold = order.is_primary() && !matches!(order.choice, SeatChoice::Held(_));
        if is_hold {
            self.find_uncancelled_sale(event, conditions)?
                .1
                .check_hold_limit(buyer, conditions.account_time_ms)?;
        }
        self.check_leg_returns(order, conditions)?;
        let quotes = self.quote_seats(order, conditions)?;
        let total = quotes.iter().try_fold(0, |total: Amount, (_, price)| total.checked_add(*price));
        let total = total.filter(|total| *total <= order.payment).ok_or(RejectCode::PriceTooHigh)?;
        let mut sale =
            LegSale { event, seats: Vec::new(), royalty: 0, fee: 0, is_escrowed: false, is_counted: false };
        if order.is_primary() {
            let holds = self.describe_buyer(event, buyer, conditions.account_time_ms).holds;
            for &(seat, _) in &quotes {
                let hold = holds.iter().find(|hold| hold.seat.number == seat.number);
                let origin =
                    hold.map_or(SeatOrigin::Unsold, |hold| SeatOrigin::Held { until_ms: hold.until_ms });
                sale.seats.push(OfferedSeat { seat, origin });
            }
            let seats: Vec<_> = quotes.iter().map(|(seat, _)| *seat).collect();
            sale.is_escrowed = self.record_sale(event, buyer, &seats, 0);
            let state = self.sales.entry(event).or_default();
            sale.is_counted = state.rules.max_tickets_per_account.is_some();
            state.pending_leg_count += u64::from(sale.is_escrowed);
            if is_hold {
                state.count_hold(buyer);
            }
        } else {
            for (seat, price) in quotes {
                let ticket = TicketId { event, seat: seat.number };
                let is_reserved = self.reserved_buyers.contains_key(&(seller, ticket));
                self.remove_ticket(seller, ticket);
                sale.royalty += compute_share(price, seat.terms.royalty_bps);
                sale.seats.push(OfferedSeat { seat, origin: SeatOrigin::Listed { price, is_reserved } });
            }
        }
        let fee_bps = if sale.is_escrowed { 0 } else { conditions.settings.parameters.fee_bps };
        sale.fee = compute_share(total, fee_bps).min(total - sale.royalty);
        Ok((total, Some(sale)))
    }

    fn has_releasable_escrow(&self, event: EventId, conditions: &Conditions) -> bool {
        let until_ms = self.sales.get(&event).and_then(|sale| sale.rules.escrow_until_ms);
        until_ms.is_some_and(|until_ms| until_ms <= conditions.time_ms)
    }

    fn check_leg_returns(&self, order: &Order, conditions: &Conditions) -> Result<(), RejectCode> {
        let check_returns = |returns: Option<&Vec<(u64, AccountId)>>| {
            let mut next_time_ms = conditions.account_time_ms;
            let is_in_series = |(time_ms, _): &&(u64, AccountId)| {
                std::mem::replace(&mut next_time_ms, *time_ms) < time_ms + 600_000
            };
            let series =
                Vec::from_iter(returns.into_iter().flatten().rev().take(512).take_while(is_in_series));
            let own_count = series.iter().filter(|(_, buyer)| *buyer == order.buyer).count();
            let is_in_cooldown = series.len() >= 4 && conditions.account_time_ms < series[0].0 + 30_000;
            require(own_count < 2 && !is_in_cooldown, RejectCode::HoldLimitExceeded)
        };
        if order.is_primary() && self.has_releasable_escrow(order.event, conditions) {
            require(
                !self.events.get(&order.event).is_some_and(|event| event.is_cancelled),
                RejectCode::EventCancelled,
            )?;
            return check_returns(self.escrow_returns.get(&order.event));
        }
        let SeatChoice::Named(seats) = order.choice else { return Ok(()) };
        let keys = seats.iter().map(|&seat| (order.seller, TicketId { event: order.event, seat }));
        keys.filter(|key| {
            self.tickets.get(key).is_some_and(|ticket| matches!(ticket.state, TicketState::Listed { .. }))
        })
        .try_for_each(|key| check_returns(self.leg_returns.get(&key)))
    }

    fn end_pending_leg(&mut self, event: EventId) {
        let state = self.sales.entry(event).or_default();
        state.pending_leg_count = state.pending_leg_count.wrapping_sub(1);
    }

    fn pay_leg(&mut self, offer: &LegOffer) -> Effect {
        let shares = offer.sale.as_ref().map_or(0, |sale| sale.royalty.wrapping_add(sale.fee));
        self.credit(offer.account, offer.total.wrapping_sub(shares));
        if let Some(&LegSale { event, is_escrowed: true, .. }) = offer.sale.as_ref() {
            self.end_pending_leg(event);
            self.refill_escrow(event, offer.total);
        }
        Effect::new(Status::Saved)
    }

    fn return_leg(&mut self, buyer: AccountId, offer: &LegOffer, conditions: &Conditions) -> Effect {
        let effect = Effect::new(Status::Saved);
        let Some(sale @ &LegSale { event, .. }) = offer.sale.as_ref() else { return effect };
        if sale.is_escrowed {
            self.end_pending_leg(event);
        }
        if conditions.protocol.limits_failing_carts
            && offer.account == event.issuer
            && self.has_releasable_escrow(event, conditions)
        {
            self.escrow_returns.entry(event).or_default().push((conditions.account_time_ms, buyer));
        }
        if conditions.protocol.frees_holds_of_failed_carts
            && sale.seats.iter().any(|offered| offered.origin == SeatOrigin::Unsold)
        {
            self.sales.entry(event).or_default().return_hold(buyer, conditions.account_time_ms);
        }
        for &OfferedSeat { seat, origin } in &sale.seats {
            if let SeatOrigin::Listed { price, is_reserved } = origin {
                self.insert_seat(offer.account, event, seat, TicketState::Listed { price });
                let ticket = TicketId { event, seat: seat.number };
                self.reserved_buyers.extend(is_reserved.then_some(((offer.account, ticket), buyer)));
                if conditions.protocol.limits_failing_carts {
                    let returns = self.leg_returns.entry((offer.account, ticket)).or_default();
                    returns.push((conditions.account_time_ms, buyer));
                }
            } else if let Ok((seats, state)) = self.find_sale(event, conditions.account_time_ms) {
                seats.mark_unsold(seat.number);
                if let Some(count) = state.bought_counts.get_mut(&buyer).filter(|_| sale.is_counted) {
                    *count = count.saturating_sub(1);
                }
                if let SeatOrigin::Held { until_ms } = origin
                    && conditions.account_time_ms < until_ms
                    && seats.list_holds(buyer).len() < MAX_HELD_SEATS
                {
                    seats.insert_hold(buyer, HeldSeat { seat, until_ms });
                }
                self.total.tickets += 1;
            }
        }
        effect
    }
}

impl CartState {
    /// Applies an answer, a timeout or the rejection.
    fn apply_receipt(&mut self, buyer: AccountId, receipt: &CartReceipt, conditions: &Conditions) -> Effect {
        let reject = |leg_index, code| emit_hop(buyer, CartReceipt::Rejection { leg_index, code });
        if let CartReceipt::LegOffer { .. } | CartReceipt::LegRefusal { .. } = receipt {
            self.unanswered_legs.retain(|index| Some(*index) != receipt.get_leg_index());
        }
        match (receipt, self.reserved_amount) {
            (CartReceipt::LegOffer { offer }, None) => Effect {
                receipts: Vec::from_iter(build_return((**offer).clone())),
                ..Effect::new(Status::Saved)
            },
            (CartReceipt::LegOffer { offer }, Some(reserved_amount)) => {
                self.offers.insert(offer.leg_index, (**offer).clone());
                if !self.unanswered_legs.is_empty() {
                    return Effect::new(Status::Saved);
                }
                let is_cancelled = |offer: &&LegOffer| {
                    offer.sale.as_ref().is_some_and(|sale| (conditions.is_cancellation_known)(sale.event))
                };
                if let Some(offer) = self.offers.values().find(is_cancelled) {
                    return reject(offer.leg_index, RejectCode::EventCancelled);
                }
                let offers = std::mem::take(&mut self.offers).into_values().collect();
                emit_hop(buyer, CartReceipt::Settlement { offers, reserved_amount })
            }
            (&CartReceipt::LegRefusal { leg_index, code }, Some(_)) => reject(leg_index, code),
            (CartReceipt::Timeout, Some(_)) => {
                reject(self.unanswered_legs.first().copied().unwrap_or(0), RejectCode::LegTimedOut)
            }
            (&CartReceipt::Rejection { code, .. }, _) => {
                self.reserved_amount = None;
                let receipts =
                    std::mem::take(&mut self.offers).into_values().filter_map(build_return).collect();
                Effect { receipts, ..Effect::reject(code) }
            }
            _ => Effect::new(Status::Saved),
        }
    }
}

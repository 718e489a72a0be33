//! A seller's or a payee's side of a cart: the answer to a leg, and then its payment or the return of its seats.
//!
//! An offer is a sale whose money is still to come, so every other rule sees its seats as sold and in transit.

use mojave_types::{
    AccountId, CartLeg, CartReceipt, EventId, HeldSeat, LegOffer, LegSale, MAX_HELD_SEATS, OfferedSeat,
    RejectCode, SaleRules, Seat, SeatChoice, SeatOrigin, Status, TicketId, TicketState,
};

use super::address_receipt;
use super::returned_offers::ReturnedOffers;
use crate::controls::check_recipient;
use crate::managed_sale::{ManagedSale, load_buyer};
use crate::orders::{Order, check_seller, fill_order};
use crate::receipts::ReceiptEffects;
use crate::refunds::refill_escrow;
use crate::rows::{SaleKey, TicketRow};
use crate::seat_blocks::update_seat_blocks;
use crate::state::LedgerState;
use crate::step::Environment;

pub(super) fn answer_leg<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    buyer: AccountId,
    leg_index: u8,
    leg: &CartLeg,
    handle: Option<S::AccountHandle>,
) -> ReceiptEffects {
    let account = leg.get_account();
    let answer = match *leg {
        CartLeg::Payment { amount, .. } => check_recipient(state, handle).map(|_| (amount, None)),
        CartLeg::Purchase { event, ref seats, max_total, .. } => {
            let order = Order { buyer, event, choice: seats, payment: max_total, is_leg: true };
            offer_seats(state, environment, account, handle, &order).map(|(total, sale)| (total, Some(sale)))
        }
    };
    let mut effects = ReceiptEffects::new(Status::Saved, 0);
    let answer = match answer {
        Ok((total, sale)) => {
            let offer = Box::new(LegOffer { leg_index, account, total, sale });
            effects.seats.extend(offer.list_tickets().map(|ticket| ticket.seat));
            CartReceipt::LegOffer { offer }
        }
        Err(code) => CartReceipt::LegRefusal { leg_index, code },
    };
    effects.receipts.push(address_receipt(buyer, answer));
    effects
}

/// Returns the holds or the listings that `order` names, each with its seat.
fn list_origins(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    seller: AccountId,
    &Order { buyer, event, choice, .. }: &Order<'_>,
) -> Vec<(u32, SeatOrigin)> {
    match choice {
        SeatChoice::Held(_) if seller == event.issuer => {
            let holds = load_buyer(state, event, buyer, state.get_account_time_ms(environment, seller)).holds;
            holds
                .iter()
                .map(|hold| (hold.seat.number, SeatOrigin::Held { until_ms: hold.until_ms }))
                .collect()
        }
        SeatChoice::Named(numbers) if seller != event.issuer => {
            let find_listing = |&seat| {
                let row = state.load_ticket(seller, TicketId { event, seat })?;
                let TicketState::Listed { price } = row.state else { return None };
                Some((seat, SeatOrigin::Listed { price, is_reserved: row.reserved_buyer.is_some() }))
            };
            numbers.iter().filter_map(find_listing).collect()
        }
        SeatChoice::Named(_) | SeatChoice::Held(_) | SeatChoice::Any(_) | SeatChoice::Adjacent { .. } => {
            Vec::new()
        }
    }
}

/// Takes the seats of `order` off sale, and returns their total price. An error changes nothing.
fn offer_seats<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    seller: AccountId,
    handle: Option<S::AccountHandle>,
    order: &Order<'_>,
) -> Result<(u64, LegSale), RejectCode> {
    check_seller(state, handle)?;
    let (event, mut rules, mut hold_count) = (order.event, SaleRules::default(), None);
    if seller == event.issuer && state.load_event_page(event, 0).is_some_and(|page| page.has_sale_row) {
        let managed = ManagedSale::load_uncancelled(state, environment, event)?;
        rules = managed.sale.rules;
        if !matches!(order.choice, SeatChoice::Held(_)) {
            hold_count = managed.check_hold_limit(state, order.buyer)?;
        }
        let returns = ReturnedOffers::load_for_escrow(state, environment, event, &rules);
        returns.map_or(Ok(()), |returns| returns.check_leg(order.buyer))?;
    }
    let origins = list_origins(state, environment, seller, order);
    for &(seat, _) in origins.iter().filter(|_| seller != event.issuer) {
        let returns = ReturnedOffers::load_for_ticket(state, environment, seller, TicketId { event, seat });
        returns.map_or(Ok(()), |returns| returns.check_leg(order.buyer))?;
    }
    let sale = fill_order(state, environment, seller, handle, order)?;

    if let Some(hold_count) = hold_count {
        state.write_sale_row(SaleKey::HoldCount(event, order.buyer), &hold_count);
    }
    let (is_escrowed, is_counted) =
        (rules.escrow_until_ms.is_some(), rules.max_tickets_per_account.is_some());
    if is_escrowed {
        change_pending_leg_count(state, event, 1);
    }
    let attach_origin = |&seat: &Seat| {
        let origin = origins.iter().find(|(number, _)| *number == seat.number);
        OfferedSeat { seat, origin: origin.map_or(SeatOrigin::Unsold, |(_, origin)| *origin) }
    };
    let seats = sale.seats.iter().map(attach_origin).collect();
    let (royalty, fee) = (sale.royalty, sale.fee);
    Ok((order.payment - sale.change, LegSale { event, seats, royalty, fee, is_escrowed, is_counted }))
}

fn change_pending_leg_count(state: &mut impl LedgerState, event: EventId, change: i64) {
    let leg_count: u64 = state.load_sale_row(SaleKey::PendingLegCount(event));
    state.write_sale_row(SaleKey::PendingLegCount(event), &leg_count.strict_add_signed(change));
}

fn load_offering_sale(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    sale: &LegSale,
) -> ManagedSale {
    if sale.is_escrowed {
        change_pending_leg_count(state, sale.event, -1);
    }
    ManagedSale::load(state, environment, sale.event)
        .expect("the event has made the offer, and is never deleted")
}

pub(super) fn accept_payment<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    handle: S::AccountHandle,
    offer: &LegOffer,
) -> ReceiptEffects {
    if let Some(sale) = offer.sale.as_ref().filter(|sale| sale.is_escrowed) {
        let managed = load_offering_sale(state, environment, sale);
        refill_escrow(state, managed, handle, offer.total);
    }
    ReceiptEffects::new(Status::Saved, offer.compute_proceeds())
}

/// Puts the seats of `offer` back on sale, or on hold for `buyer`.
pub(super) fn restore_seats(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    buyer: AccountId,
    offer: &LegOffer,
) -> ReceiptEffects {
    let effects = ReceiptEffects::new(Status::Saved, 0);
    let Some(sale @ &LegSale { event, .. }) = offer.sale.as_ref() else { return effects };
    if offer.account != event.issuer {
        for &OfferedSeat { seat, origin } in &sale.seats {
            let SeatOrigin::Listed { price, is_reserved } = origin else { continue };
            let reserved_buyer = is_reserved.then_some(buyer);
            let row = TicketRow { terms: seat.terms, state: TicketState::Listed { price }, reserved_buyer };
            let ticket = TicketId { event, seat: seat.number };
            state.write_ticket(offer.account, ticket, row);
            state.change_ticket_count(offer.account, 1);
            if let Some(returns) = ReturnedOffers::load_for_ticket(state, environment, offer.account, ticket)
            {
                returns.add_return(state, buyer);
            }
        }
        return effects;
    }
    let mut managed = load_offering_sale(state, environment, sale);
    if let Some(returns) = ReturnedOffers::load_for_escrow(state, environment, event, &managed.sale.rules) {
        returns.add_return(state, buyer);
    }
    if environment.protocol.frees_holds_of_failed_carts
        && sale.seats.iter().all(|offered| offered.origin == SeatOrigin::Unsold)
    {
        managed.return_hold(state, buyer);
    }
    let numbers: Vec<_> = offer.list_tickets().map(|ticket| ticket.seat).collect();
    managed.set_seats_sold(state, &numbers, false);
    managed.invalidate_seats(state, &numbers);
    managed.save(state);

    let time_ms = managed.issuer_time_ms;
    let old_row = load_buyer(state, event, buyer, time_ms);
    let mut row = old_row.clone();
    if sale.is_counted {
        row.bought_count = row.bought_count.saturating_sub(numbers.len() as u32);
    }
    for &OfferedSeat { seat, origin } in &sale.seats {
        if let SeatOrigin::Held { until_ms } = origin
            && time_ms < until_ms
            && row.holds.len() < MAX_HELD_SEATS
        {
            update_seat_blocks(state, event, &[seat.number], time_ms, |block, mask| {
                block.add_hold(mask, until_ms)
            });
            row.holds.push(HeldSeat { seat, until_ms });
        }
    }
    if row != old_row {
        row.holds.sort_by_key(|hold| hold.seat.number);
        state.write_sale_row(SaleKey::Buyer(event, buyer), &row);
    }
    effects
}

//! The seller's hop of a purchase.

use mojave_types::{
    AccountId, Amount, BASIS_POINTS, EventId, RejectCode, Seat, SeatChoice, TicketId, TicketState,
};

use crate::events::{check_not_cancelled, load_event};
use crate::managed_sale::ManagedSale;
use crate::seats::{choose_unsold_seats, mark_seats_sold};
use crate::state::LedgerState;
use crate::step::{Environment, require};
use crate::tickets::remove_ticket;

pub struct Order<'a> {
    pub buyer: AccountId,
    pub event: EventId,
    pub choice: &'a SeatChoice,
    pub payment: Amount,
    /// Whether it is a leg of a cart, whose buyer pays the seller, the royalty and the fee later.
    pub is_leg: bool,
}

/// How a sale divides the buyer's payment.
pub struct Sale {
    pub seats: Vec<Seat>,
    pub change: Amount,
    pub royalty: Amount,
    pub fee: Amount,
    pub proceeds: Amount,
}

/// Returns `bps` of `amount`, rounded down. `bps` is at most `BASIS_POINTS`.
pub fn compute_share(amount: Amount, bps: u16) -> Amount {
    (u128::from(amount) * u128::from(bps) / u128::from(BASIS_POINTS)) as Amount
}

pub fn sum_face_prices(seats: &[Seat]) -> u128 {
    seats.iter().map(|seat| u128::from(seat.terms.face_price)).sum()
}

/// Returns the account of a seller that may sell.
pub fn check_seller<S: LedgerState>(
    state: &S,
    handle: Option<S::AccountHandle>,
) -> Result<S::AccountHandle, RejectCode> {
    let handle = handle.ok_or(RejectCode::UnknownRecipient)?;
    require(!state.get_account(handle).is_frozen, RejectCode::SeatUnavailable)?;
    Ok(handle)
}

/// Removes the seats from `seller`, whose account is `handle` if it exists. An error changes nothing.
pub fn fill_order<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    seller: AccountId,
    handle: Option<S::AccountHandle>,
    order: &Order<'_>,
) -> Result<Sale, RejectCode> {
    let handle = check_seller(state, handle)?;
    if seller == order.event.issuer {
        sell_unsold_seats(state, environment, handle, order)
    } else {
        resell_tickets(state, environment, seller, order)
    }
}

fn sell_unsold_seats<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    issuer: S::AccountHandle,
    order: &Order<'_>,
) -> Result<Sale, RejectCode> {
    let Order { event, choice, .. } = *order;
    let row = load_event(state, event).ok_or(RejectCode::UnknownEvent)?;
    require(!row.is_cancelled, RejectCode::EventCancelled)?;
    if row.has_sale_row || matches!(choice, SeatChoice::Adjacent { .. } | SeatChoice::Held(_)) {
        return ManagedSale::new(state, environment, event, row).sell_seats(
            state,
            environment,
            issuer,
            order,
        );
    }
    let seats = choose_unsold_seats(state, environment, event, &row, choice)?;
    let (total, fee_bps) = (sum_face_prices(&seats), environment.settings.parameters.fee_bps);
    let sale = divide_payment(state, environment, order, seats, total, 0, fee_bps)?;
    mark_seats_sold(state, event, &row, choice, &sale.seats);
    Ok(sale)
}

fn resell_tickets(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    seller: AccountId,
    order: &Order<'_>,
) -> Result<Sale, RejectCode> {
    let Order { event, choice, .. } = *order;
    check_not_cancelled(state, event)?;
    let SeatChoice::Named(numbers) = choice else { return Err(RejectCode::SeatUnavailable) };
    let (mut seats, mut total, mut royalty) = (Vec::new(), 0, 0);
    for &number in numbers {
        let row =
            state.load_ticket(seller, TicketId { event, seat: number }).ok_or(RejectCode::SeatUnavailable)?;
        let TicketState::Listed { price } = row.state else { return Err(RejectCode::SeatUnavailable) };
        require(row.reserved_buyer.is_none_or(|buyer| buyer == order.buyer), RejectCode::SeatUnavailable)?;
        seats.push(Seat { number, terms: row.terms });
        total += u128::from(price);
        royalty += u128::from(compute_share(price, row.terms.royalty_bps));
    }
    let sale = divide_payment(
        state,
        environment,
        order,
        seats,
        total,
        royalty,
        environment.settings.parameters.fee_bps,
    )?;
    for &seat in numbers {
        remove_ticket(state, seller, TicketId { event, seat });
    }
    Ok(sale)
}

/// `royalty` is at most `total`.
pub fn divide_payment(
    state: &impl LedgerState,
    environment: &Environment<'_>,
    order: &Order<'_>,
    seats: Vec<Seat>,
    total: u128,
    royalty: u128,
    fee_bps: u16,
) -> Result<Sale, RejectCode> {
    let Order { event, payment, .. } = *order;
    require(total <= u128::from(payment), RejectCode::PriceTooHigh)?;
    let (total, royalty) = (total as Amount, royalty as Amount);
    let fee = compute_share(total, fee_bps).min(total - royalty);
    // The buyer's channel does not matter here: a return would need it too.
    let is_congested = royalty > 0 && state.is_congested(event.issuer)
        || fee > 0 && state.is_congested(environment.settings.fee_account);
    require(order.is_leg || !is_congested, RejectCode::RouteCongested)?;
    Ok(Sale { seats, change: payment - total, royalty, fee, proceeds: total - royalty - fee })
}

//! The seller's hop of a purchase.

use mojave_types::{
    AccountId, Amount, BASIS_POINTS, EventId, RejectCode, Seat, SeatChoice, TicketId, TicketState,
};

use crate::events::{check_not_cancelled, load_event};
use crate::seats::{choose_unsold_seats, mark_seats_sold};
use crate::state::LedgerState;
use crate::step::{Environment, require};
use crate::tickets::remove_ticket;

/// How a sale divides the buyer's payment.
pub struct Sale {
    pub seats: Vec<Seat>,
    pub change: Amount,
    pub royalty: Amount,
    pub fee: Amount,
    pub proceeds: Amount,
}

/// Returns `bps` of `amount`, rounded down. `bps` is at most `BASIS_POINTS`.
fn compute_share(amount: Amount, bps: u16) -> Amount {
    (u128::from(amount) * u128::from(bps) / u128::from(BASIS_POINTS)) as Amount
}

/// Removes the seats from `seller`, whose account is `handle` if it exists. An error changes nothing.
pub fn fill_order<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    seller: AccountId,
    handle: Option<S::AccountHandle>,
    event: EventId,
    choice: &SeatChoice,
    payment: Amount,
) -> Result<Sale, RejectCode> {
    let handle = handle.ok_or(RejectCode::UnknownRecipient)?;
    require(!state.get_account(handle).is_frozen, RejectCode::SeatUnavailable)?;
    if seller == event.issuer {
        sell_unsold_seats(state, environment, event, choice, payment)
    } else {
        resell_tickets(state, environment, seller, event, choice, payment)
    }
}

fn sell_unsold_seats(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    event: EventId,
    choice: &SeatChoice,
    payment: Amount,
) -> Result<Sale, RejectCode> {
    let row = load_event(state, event).ok_or(RejectCode::UnknownEvent)?;
    require(!row.is_cancelled, RejectCode::EventCancelled)?;
    let seats = choose_unsold_seats(state, environment, event, &row, choice)?;
    let total = seats.iter().map(|seat| u128::from(seat.terms.face_price)).sum();
    let sale = divide_payment(state, environment, event, seats, total, 0, payment)?;
    mark_seats_sold(state, event, &row, choice, &sale.seats);
    Ok(sale)
}

fn resell_tickets(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    seller: AccountId,
    event: EventId,
    choice: &SeatChoice,
    payment: Amount,
) -> Result<Sale, RejectCode> {
    check_not_cancelled(state, event)?;
    let SeatChoice::Named(numbers) = choice else { return Err(RejectCode::SeatUnavailable) };
    let (mut seats, mut total, mut royalty) = (Vec::new(), 0, 0);
    for &number in numbers {
        let row =
            state.load_ticket(seller, TicketId { event, seat: number }).ok_or(RejectCode::SeatUnavailable)?;
        let TicketState::Listed { price } = row.state else { return Err(RejectCode::SeatUnavailable) };
        seats.push(Seat { number, terms: row.terms });
        total += u128::from(price);
        royalty += u128::from(compute_share(price, row.terms.royalty_bps));
    }
    let sale = divide_payment(state, environment, event, seats, total, royalty, payment)?;
    for &seat in numbers {
        remove_ticket(state, seller, TicketId { event, seat });
    }
    Ok(sale)
}

/// `royalty` is at most `total`.
fn divide_payment(
    state: &impl LedgerState,
    environment: &Environment<'_>,
    event: EventId,
    seats: Vec<Seat>,
    total: u128,
    royalty: u128,
    payment: Amount,
) -> Result<Sale, RejectCode> {
    require(total <= u128::from(payment), RejectCode::PriceTooHigh)?;
    let (total, royalty) = (total as Amount, royalty as Amount);
    let fee = compute_share(total, environment.genesis.parameters.fee_bps).min(total - royalty);
    // The buyer's channel does not matter here: a return would need it too.
    let is_congested = royalty > 0 && state.is_congested(event.issuer)
        || fee > 0 && state.is_congested(environment.genesis.fee_account);
    require(!is_congested, RejectCode::RouteCongested)?;
    Ok(Sale { seats, change: payment - total, royalty, fee, proceeds: total - royalty - fee })
}

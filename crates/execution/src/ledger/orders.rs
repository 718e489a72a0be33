//! The seller's hop of a purchase.

use mojave_types::{
    AccountId, Amount, BASIS_POINTS, EventId, RejectCode, Seat, SeatChoice, TicketId, TicketState,
};

use super::operations::require;
use crate::Executor;
use crate::state::AccountSlot;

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

impl Executor {
    /// Removes the seats from `seller`, whose account is in `slot` if it exists. An error changes nothing.
    pub(super) fn fill_order(
        &mut self,
        seller: AccountId,
        slot: Option<AccountSlot>,
        event: EventId,
        choice: &SeatChoice,
        payment: Amount,
    ) -> Result<Sale, RejectCode> {
        let slot = slot.ok_or(RejectCode::UnknownRecipient)?;
        require(!self.state.get_account(slot).is_frozen, RejectCode::SeatUnavailable)?;
        if seller == event.issuer {
            self.sell_unsold_seats(event, choice, payment)
        } else {
            self.resell_tickets(seller, event, choice, payment)
        }
    }

    fn sell_unsold_seats(
        &mut self,
        event: EventId,
        choice: &SeatChoice,
        payment: Amount,
    ) -> Result<Sale, RejectCode> {
        let row = self.load_event(event).ok_or(RejectCode::UnknownEvent)?;
        require(!row.is_cancelled, RejectCode::EventCancelled)?;
        let seats = self.choose_unsold_seats(event, &row, choice)?;
        let total = seats.iter().map(|seat| u128::from(seat.terms.face_price)).sum();
        let sale = self.divide_payment(event, seats, total, 0, payment)?;
        self.mark_seats_sold(event, &row, choice, &sale.seats);
        Ok(sale)
    }

    fn resell_tickets(
        &mut self,
        seller: AccountId,
        event: EventId,
        choice: &SeatChoice,
        payment: Amount,
    ) -> Result<Sale, RejectCode> {
        let SeatChoice::Named(numbers) = choice else { return Err(RejectCode::SeatUnavailable) };
        let (mut seats, mut total, mut royalty) = (Vec::new(), 0, 0);
        for &number in numbers {
            let row = self
                .load_ticket(seller, TicketId { event, seat: number })
                .ok_or(RejectCode::SeatUnavailable)?;
            let TicketState::Listed { price } = row.state else { return Err(RejectCode::SeatUnavailable) };
            seats.push(Seat { number, terms: row.terms });
            total += u128::from(price);
            royalty += u128::from(compute_share(price, row.terms.royalty_bps));
        }
        let sale = self.divide_payment(event, seats, total, royalty, payment)?;
        for &seat in numbers {
            self.remove_ticket(seller, TicketId { event, seat });
        }
        Ok(sale)
    }

    /// `royalty` is at most `total`.
    fn divide_payment(
        &self,
        event: EventId,
        seats: Vec<Seat>,
        total: u128,
        royalty: u128,
        payment: Amount,
    ) -> Result<Sale, RejectCode> {
        require(total <= u128::from(payment), RejectCode::PriceTooHigh)?;
        let (total, royalty) = (total as Amount, royalty as Amount);
        let fee = compute_share(total, self.get_parameters().fee_bps).min(total - royalty);
        // The buyer's channel does not matter here: a return would need it too.
        let is_congested = royalty > 0 && self.is_congested(event.issuer)
            || fee > 0 && self.is_congested(self.network.genesis.fee_account);
        require(!is_congested, RejectCode::RouteCongested)?;
        Ok(Sale { seats, change: payment - total, royalty, fee, proceeds: total - royalty - fee })
    }
}

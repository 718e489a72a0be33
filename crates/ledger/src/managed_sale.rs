//! The primary sale of an event that has a `SaleRow`: its rules, its buyers and their holds.
//!
//! An event gets that row when it first needs one. Until then, its orders read none of the rows that this module uses.

use mojave_types::{
    AccountId, Amount, Buyer, EventId, HeldSeat, MAX_HELD_SEATS, RejectCode, Seat, SeatChoice,
};

use crate::events::load_event;
use crate::orders::{Order, Sale, divide_payment, sum_face_prices};
use crate::reserves::change_escrow;
use crate::rows::{EventRow, SEATS_PER_PAGE, SaleKey, SaleRow, get_span_numbers};
use crate::seat_blocks::{SeatBlock, load_sold_mask, locate_seat, update_seat_blocks};
use crate::seat_search::{RunSearch, invalidate_bounds};
use crate::seats::count_unsold_seats;
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require, to_change};

/// Returns the buyer without the holds that have ended at `time_ms`.
pub fn load_buyer(state: &mut impl EventReader, event: EventId, account: AccountId, time_ms: u64) -> Buyer {
    let mut buyer: Buyer = state.load_sale_row(SaleKey::Buyer(event, account));
    buyer.holds.retain(|hold| time_ms < hold.until_ms);
    buyer
}

/// Removes the holds of `numbers` from `buyer`.
fn take_held_seats(buyer: &mut Buyer, numbers: &[u32]) -> Result<Vec<Seat>, RejectCode> {
    let holds = buyer.holds.extract_if(.., |hold| numbers.contains(&hold.seat.number));
    let seats: Vec<_> = holds.map(|hold| hold.seat).collect();
    require(seats.len() == numbers.len(), RejectCode::HoldNotFound)?;
    Ok(seats)
}

pub fn list_numbers(seats: &[Seat]) -> Vec<u32> {
    seats.iter().map(|seat| seat.number).collect()
}

pub struct ManagedSale {
    pub event: EventId,
    pub row: EventRow,
    pub sale: SaleRow,
    pub ledger_time_ms: u64,
    /// It never decreases, also when the issuer moves, so a hold that has ended stays ended.
    pub issuer_time_ms: u64,
}

impl ManagedSale {
    /// Gives the event `row` a `SaleRow` if it has none. No result or read shows that.
    pub fn new(
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        event: EventId,
        row: EventRow,
    ) -> Self {
        let mut sale: SaleRow = state.load_sale_row(SaleKey::Sale(event));
        if !row.has_sale_row {
            sale.unsold_count = count_unsold_seats(state, event, &row);
            state.write_sale_row(SaleKey::Sale(event), &sale);
            let page = state.load_event_page(event, 0).expect("the event exists");
            state.write_event_page(event, 0, &EventRow { has_sale_row: true, ..page });
        }
        Self {
            event,
            row: EventRow { has_sale_row: true, ..row },
            sale,
            ledger_time_ms: environment.ledger_time_ms,
            issuer_time_ms: state.get_account_time_ms(environment, event.issuer),
        }
    }

    pub fn load(
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        event: EventId,
    ) -> Result<Self, RejectCode> {
        let row = load_event(state, event).ok_or(RejectCode::UnknownEvent)?;
        Ok(Self::new(state, environment, event, row))
    }

    pub fn load_uncancelled(
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        event: EventId,
    ) -> Result<Self, RejectCode> {
        let managed = Self::load(state, environment, event)?;
        require(!managed.row.is_cancelled, RejectCode::EventCancelled)?;
        Ok(managed)
    }

    pub fn save(&self, state: &mut impl LedgerState) {
        state.write_sale_row(SaleKey::Sale(self.event), &self.sale);
    }

    /// Changes the event's escrow, and the issuer's reserves with it. `save` must follow.
    pub fn change_escrow<S: LedgerState>(&mut self, state: &mut S, issuer: S::AccountHandle, change: i64) {
        if change != 0 {
            self.sale.escrow = self.sale.escrow.strict_add_signed(change);
            change_escrow(state, self.event.issuer, issuer, self.issuer_time_ms, change);
        }
    }

    fn check_named_seat(&self, state: &mut impl LedgerState, number: u32) -> Result<u32, RejectCode> {
        let range = self.row.find_range(number).ok_or(RejectCode::SeatUnavailable)?;
        let (block_index, bit) = locate_seat(number);
        let block = SeatBlock::load(state, self.event, block_index, self.issuer_time_ms);
        let taken =
            load_sold_mask(state, self.event, block_index) | block.withdrawn_mask | block.compute_held_mask();
        require(taken & bit == 0, RejectCode::SeatUnavailable)?;
        require(self.ledger_time_ms >= range.opens_at_ms, RejectCode::SaleNotOpen)?;
        Ok(number)
    }

    /// Returns `run_count` runs of `length` seats in `seats`, each the lowest after the previous one.
    fn find_runs(
        &self,
        state: &mut impl LedgerState,
        run_count: u8,
        length: u8,
        seats: std::ops::Range<u64>,
    ) -> Result<Vec<u32>, RejectCode> {
        let Self { event, ref row, ledger_time_ms, issuer_time_ms, .. } = *self;
        let is_open = row.find_ranges(&seats).iter().any(|range| ledger_time_ms >= range.opens_at_ms);
        require(is_open, RejectCode::SaleNotOpen)?;
        let first_seats = seats.start..(seats.end + 1).saturating_sub(length.into());
        let mut search = RunSearch { event, row, ledger_time_ms, issuer_time_ms, length, first_seats };
        let mut numbers = Vec::new();
        for _ in 0..run_count {
            let first_seat = search.find_run(state).ok_or(RejectCode::SeatUnavailable)?;
            numbers.extend(first_seat..first_seat + u32::from(length));
            search.first_seats.start = u64::from(first_seat) + u64::from(length);
        }
        Ok(numbers)
    }

    /// Returns the seats of `choice` in ascending order. Held ones are removed from `buyer`.
    fn choose_seats(
        &self,
        state: &mut impl LedgerState,
        buyer: &mut Buyer,
        choice: &SeatChoice,
    ) -> Result<Vec<Seat>, RejectCode> {
        let rules = &self.sale.rules;
        let check_rules = || {
            let is_public = rules.presale_ends_at_ms.is_none_or(|end_ms| self.ledger_time_ms >= end_ms);
            require(is_public || buyer.is_admitted, RejectCode::NotAdmitted)?;
            let seat_count =
                u64::from(buyer.bought_count) + (buyer.holds.len() + choice.count_seats()) as u64;
            let is_allowed = rules.max_tickets_per_account.is_none_or(|limit| seat_count <= limit.into());
            require(is_allowed, RejectCode::TicketLimitExceeded)
        };
        let all_seats = 0..u32::MAX.into();
        let numbers = match *choice {
            SeatChoice::Held(ref numbers) => return take_held_seats(buyer, numbers),
            SeatChoice::Named(ref numbers) => check_rules()
                .and_then(|()| numbers.iter().map(|number| self.check_named_seat(state, *number)).collect()),
            SeatChoice::Any(count) => check_rules().and_then(|()| self.find_runs(state, count, 1, all_seats)),
            SeatChoice::Adjacent { count, within } => check_rules()
                .and_then(|()| self.find_runs(state, 1, count, within.map_or(all_seats, get_span_numbers))),
        }?;
        let attach_terms = |number| Seat {
            number,
            terms: self.row.find_range(number).expect("a chosen seat is issued").terms,
        };
        Ok(numbers.into_iter().map(attach_terms).collect())
    }

    /// Sets or clears the sold bits of the ascending `numbers`. `save` must follow.
    pub fn set_seats_sold(&mut self, state: &mut impl LedgerState, numbers: &[u32], is_sold: bool) {
        for group in numbers.chunk_by(|a, b| a / SEATS_PER_PAGE == b / SEATS_PER_PAGE) {
            let mut page = state.load_seat_page(self.event, group[0] / SEATS_PER_PAGE);
            group.iter().for_each(|seat| page.set_sold(*seat, is_sold));
            state.write_seat_page(self.event, group[0] / SEATS_PER_PAGE, &page);
        }
        let change = if is_sold { -(numbers.len() as i64) } else { numbers.len() as i64 };
        self.sale.unsold_count = self.sale.unsold_count.strict_add_signed(change);
        state.change_ticket_count(self.event.issuer, change);
    }

    /// Lets searches find the ascending `numbers` again.
    pub fn invalidate_seats(&self, state: &mut impl LedgerState, numbers: &[u32]) {
        for run in numbers.chunk_by(|a, b| a + 1 == *b) {
            let first_seat = u64::from(run[0]);
            invalidate_bounds(state, self.event, &self.row, first_seat..first_seat + run.len() as u64);
        }
    }

    pub fn sell_seats<S: LedgerState>(
        mut self,
        state: &mut S,
        environment: &Environment<'_>,
        issuer: S::AccountHandle,
        order: &Order<'_>,
    ) -> Result<Sale, RejectCode> {
        let mut buyer = load_buyer(state, self.event, order.buyer, self.issuer_time_ms);
        let seats = self.choose_seats(state, &mut buyer, order.choice)?;
        let (numbers, total, rules) = (list_numbers(&seats), sum_face_prices(&seats), self.sale.rules);
        // The fee on an escrow is due at its release, so that it covers every refund.
        let is_escrowed = rules.escrow_until_ms.is_some();
        let fee_bps = if is_escrowed { 0 } else { environment.settings.parameters.fee_bps };
        let sale = divide_payment(state, environment, order, seats, total, 0, fee_bps)?;

        let is_confirmation = matches!(order.choice, SeatChoice::Held(_));
        if is_confirmation {
            update_seat_blocks(state, self.event, &numbers, self.issuer_time_ms, SeatBlock::remove_holds);
        }
        if rules.max_tickets_per_account.is_some() {
            buyer.bought_count = buyer.bought_count.saturating_add(numbers.len() as u32);
        }
        if is_confirmation || rules.max_tickets_per_account.is_some() {
            state.write_sale_row(SaleKey::Buyer(self.event, order.buyer), &buyer);
        }
        self.set_seats_sold(state, &numbers, true);
        self.change_escrow(
            state,
            issuer,
            if is_escrowed && !order.is_leg { to_change(sale.proceeds) } else { 0 },
        );
        self.save(state);
        Ok(sale)
    }

    /// Returns the seats that `account` has newly on hold, and the end of that hold.
    pub fn hold_seats(
        &self,
        state: &mut impl LedgerState,
        account: AccountId,
        choice: &SeatChoice,
        max_total: Amount,
    ) -> Result<(Vec<Seat>, u64), RejectCode> {
        let until_ms =
            self.issuer_time_ms + u64::from(self.sale.rules.hold_ms.ok_or(RejectCode::NotAuthorized)?);
        let hold_count = self.check_hold_limit(state, account)?;
        let mut buyer = load_buyer(state, self.event, account, self.issuer_time_ms);
        let seats = self.choose_seats(state, &mut buyer, choice)?;
        require(sum_face_prices(&seats) <= max_total.into(), RejectCode::PriceTooHigh)?;
        require(buyer.holds.len() + seats.len() <= MAX_HELD_SEATS, RejectCode::QuotaExceeded)?;

        let numbers = list_numbers(&seats);
        update_seat_blocks(state, self.event, &numbers, self.issuer_time_ms, |block, mask| {
            block.add_hold(mask, until_ms)
        });
        buyer.holds.extend(seats.iter().map(|&seat| HeldSeat { seat, until_ms }));
        state.request_block_at(until_ms);
        buyer.holds.sort_by_key(|hold| hold.seat.number);
        state.write_sale_row(SaleKey::Buyer(self.event, account), &buyer);
        if let Some(hold_count) = hold_count {
            state.write_sale_row(SaleKey::HoldCount(self.event, account), &hold_count);
        }
        Ok((seats, until_ms))
    }

    pub fn release_seats(
        &self,
        state: &mut impl LedgerState,
        account: AccountId,
        numbers: &[u32],
    ) -> Result<(), RejectCode> {
        let mut buyer = load_buyer(state, self.event, account, self.issuer_time_ms);
        take_held_seats(&mut buyer, numbers)?;
        state.write_sale_row(SaleKey::Buyer(self.event, account), &buyer);
        update_seat_blocks(state, self.event, numbers, self.issuer_time_ms, SeatBlock::remove_holds);
        self.invalidate_seats(state, numbers);
        Ok(())
    }
}

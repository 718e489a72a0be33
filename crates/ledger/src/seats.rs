//! The unsold seats of an event.
//!
//! Sold seats are bits in pages that exist from their first sale on, so issuing costs the same for any number of seats
//! and a sale rewrites only small rows.

use mojave_types::{Event, EventId, RejectCode, Seat, SeatChoice, SeatRange};

use crate::events::load_event;
use crate::rows::{EventRow, RangeProgress, SEATS_PER_PAGE, SaleKey, SaleRow, get_end_seat};
use crate::state::{EventReader, LedgerState};
use crate::step::{Environment, require};

/// Appends the seats of `range` from `first_seat` that are unsold, until `seats` has `limit`.
fn collect_unsold_seats(
    state: &mut impl EventReader,
    event: EventId,
    row: &EventRow,
    range: &SeatRange,
    first_seat: u32,
    limit: usize,
    seats: &mut Vec<u32>,
) {
    if seats.len() >= limit || first_seat >= get_end_seat(range) {
        return;
    }
    let progress = if row.has_sale_row {
        RangeProgress::default()
    } else {
        state.load_range_progress(event, range.first_seat)
    };
    if progress.sold_count == range.seat_count {
        return;
    }
    let mut seat = first_seat.max(range.first_seat + progress.skipped_count);
    while seat < get_end_seat(range) && seats.len() < limit {
        let page = state.load_seat_page(event, seat / SEATS_PER_PAGE);
        let end_seat = (seat - seat % SEATS_PER_PAGE).saturating_add(SEATS_PER_PAGE).min(get_end_seat(range));
        if !page.is_sold_out() {
            seats.extend((seat..end_seat).filter(|seat| !page.is_sold(*seat)).take(limit - seats.len()));
        }
        seat = end_seat;
    }
}

/// Returns the seats that a primary sale of `choice` would sell, in an event without a `SaleRow`.
pub fn choose_unsold_seats(
    state: &mut impl EventReader,
    environment: &Environment<'_>,
    event: EventId,
    row: &EventRow,
    choice: &SeatChoice,
) -> Result<Vec<Seat>, RejectCode> {
    let ledger_time_ms = environment.ledger_time_ms;
    let mut seats = Vec::new();
    match choice {
        SeatChoice::Named(numbers) => {
            for &number in numbers {
                let range = row.find_range(number).ok_or(RejectCode::SeatUnavailable)?;
                let page = state.load_seat_page(event, number / SEATS_PER_PAGE);
                require(!page.is_sold(number), RejectCode::SeatUnavailable)?;
                require(ledger_time_ms >= range.opens_at_ms, RejectCode::SaleNotOpen)?;
                seats.push(Seat { number, terms: range.terms });
            }
        }
        SeatChoice::Any(count) => {
            let mut open_ranges =
                row.ranges.iter().filter(|range| ledger_time_ms >= range.opens_at_ms).peekable();
            require(open_ranges.peek().is_some(), RejectCode::SaleNotOpen)?;
            let mut numbers = Vec::new();
            for range in open_ranges {
                collect_unsold_seats(state, event, row, range, 0, usize::from(*count), &mut numbers);
                let new_numbers = &numbers[seats.len()..];
                seats.extend(new_numbers.iter().map(|&number| Seat { number, terms: range.terms }));
            }
            require(seats.len() == usize::from(*count), RejectCode::SeatUnavailable)?;
        }
        SeatChoice::Adjacent { .. } | SeatChoice::Held(_) => unreachable!("these need a SaleRow"),
    }
    Ok(seats)
}

/// Sells the result of `choose_unsold_seats` for `choice`.
pub fn mark_seats_sold(
    state: &mut impl LedgerState,
    event: EventId,
    row: &EventRow,
    choice: &SeatChoice,
    seats: &[Seat],
) {
    for seat in seats {
        let page_index = seat.number / SEATS_PER_PAGE;
        let mut page = state.load_seat_page(event, page_index);
        page.set_sold(seat.number, true);
        state.write_seat_page(event, page_index, &page);

        let range = row.find_range(seat.number).expect("a chosen seat is issued");
        let mut progress = state.load_range_progress(event, range.first_seat);
        progress.sold_count += 1;
        let seat_index = seat.number - range.first_seat;
        if matches!(choice, SeatChoice::Any(_)) || seat_index == progress.skipped_count {
            progress.skipped_count = seat_index + 1;
        }
        state.write_range_progress(event, range.first_seat, progress);
    }
    state.change_ticket_count(event.issuer, -(seats.len() as i64));
}

pub fn count_unsold_seats(state: &mut impl EventReader, event: EventId, row: &EventRow) -> u64 {
    if row.has_sale_row {
        return state.load_sale_row::<SaleRow>(SaleKey::Sale(event)).unsold_count;
    }
    let count_unsold = |range: &SeatRange| {
        let progress = state.load_range_progress(event, range.first_seat);
        u64::from(range.seat_count - progress.sold_count)
    };
    row.ranges.iter().map(count_unsold).sum()
}

pub fn read_event(state: &mut impl EventReader, event: EventId) -> Option<Event> {
    let row = load_event(state, event)?;
    let unsold_count = count_unsold_seats(state, event, &row);
    Some(Event { ranges: row.ranges, unsold_count, is_cancelled: row.is_cancelled })
}

pub fn list_unsold_seats(
    state: &mut impl EventReader,
    event: EventId,
    first_seat: u32,
    limit: usize,
) -> Vec<u32> {
    let row = load_event(state, event).unwrap_or_default();
    let mut seats = Vec::new();
    for range in &row.ranges {
        collect_unsold_seats(state, event, &row, range, first_seat, limit, &mut seats);
    }
    seats
}

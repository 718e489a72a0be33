//! Events and their unsold seats.
//!
//! An event is one row of ranges. Sold seats are bits in pages that exist from their first sale on, so issuing costs
//! the same for any number of seats and a sale rewrites only small rows.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    BASIS_POINTS, Event, EventId, Height, MAX_RANGES_PER_EVENT, MAX_SEATS_PER_ISSUE, RejectCode, Seat,
    SeatChoice, SeatRange,
};

use super::operations::require;
use crate::Executor;
use crate::state::keys::RowKey;

const SEATS_PER_PAGE: u32 = 512;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EventRow {
    /// In ascending order of seats.
    pub ranges: Vec<SeatRange>,
    pub is_cancelled: bool,
}

impl EventRow {
    fn find_range(&self, seat: u32) -> Option<&SeatRange> {
        let index = self.ranges.partition_point(|range| get_end_seat(range) <= seat);
        self.ranges.get(index).filter(|range| range.first_seat <= seat)
    }
}

/// The sales of one range. An absent row means none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct RangeProgress {
    sold_count: u32,
    /// This many seats at the start of the range are known to be sold.
    skipped_count: u32,
}

/// One bit per seat, set if it is sold.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct SeatPage([u64; SEATS_PER_PAGE as usize / 64]);

impl SeatPage {
    fn locate_bit(seat: u32) -> (usize, u64) {
        ((seat % SEATS_PER_PAGE / 64) as usize, 1 << (seat % 64))
    }

    fn is_sold(&self, seat: u32) -> bool {
        let (index, mask) = Self::locate_bit(seat);
        self.0[index] & mask != 0
    }

    fn mark_sold(&mut self, seat: u32) {
        let (index, mask) = Self::locate_bit(seat);
        self.0[index] |= mask;
    }

    fn is_sold_out(&self) -> bool {
        self.0.iter().all(|word| *word == u64::MAX)
    }
}

fn get_end_seat(range: &SeatRange) -> u32 {
    range.first_seat + range.seat_count
}

impl Executor {
    fn get_event_key(&self, event: EventId) -> RowKey {
        RowKey::for_event(self.state.get_partition(event.issuer.bucket()), event)
    }

    fn get_progress_key(&self, event: EventId, range: &SeatRange) -> RowKey {
        RowKey::for_range_progress(self.state.get_partition(event.issuer.bucket()), event, range.first_seat)
    }

    fn get_page_key(&self, event: EventId, seat: u32) -> RowKey {
        RowKey::for_seat_page(self.state.get_partition(event.issuer.bucket()), event, seat / SEATS_PER_PAGE)
    }

    /// Returns the row at `height`, or its default if it is absent. The open height gives the newest value.
    fn get_or_default<T: BorshDeserialize + Default>(&mut self, height: Height, key: RowKey) -> T {
        self.state.get_row_at(height, key).unwrap_or_default()
    }

    pub(super) fn load_event(&mut self, event: EventId) -> Option<EventRow> {
        self.state.load_row(self.get_event_key(event))
    }

    pub(super) fn issue_tickets(&mut self, event: EventId, range: SeatRange) -> Result<(), RejectCode> {
        let is_valid = (1..=MAX_SEATS_PER_ISSUE).contains(&range.seat_count)
            && range.first_seat.checked_add(range.seat_count).is_some()
            && range.terms.royalty_bps <= BASIS_POINTS;
        require(is_valid, RejectCode::InvalidArgument)?;
        let mut row = self.load_event(event).unwrap_or_default();
        require(!row.is_cancelled, RejectCode::EventCancelled)?;
        let index = row.ranges.partition_point(|issued| get_end_seat(issued) <= range.first_seat);
        let is_disjoint = row.ranges.get(index).is_none_or(|next| get_end_seat(&range) <= next.first_seat);
        require(is_disjoint, RejectCode::SeatsAlreadyIssued)?;
        require(row.ranges.len() < MAX_RANGES_PER_EVENT, RejectCode::InvalidArgument)?;

        row.ranges.insert(index, range);
        self.state.write_row(event.issuer.bucket(), self.get_event_key(event), &row);
        self.change_ticket_count(event.issuer, range.seat_count.into());
        let totals = &mut self.shard_state.header.totals;
        totals.issued_tickets = totals.issued_tickets.wrapping_add(range.seat_count.into());
        Ok(())
    }

    pub(super) fn cancel_event(&mut self, event: EventId) -> Result<(), RejectCode> {
        let mut row = self.load_event(event).ok_or(RejectCode::UnknownEvent)?;
        require(!row.is_cancelled, RejectCode::EventCancelled)?;
        row.is_cancelled = true;
        self.state.write_row(event.issuer.bucket(), self.get_event_key(event), &row);
        Ok(())
    }

    /// Appends the seats of `range` from `first_seat` that are unsold at `height`, until `seats` has `limit`.
    fn collect_unsold_seats(
        &mut self,
        height: Height,
        event: EventId,
        range: &SeatRange,
        first_seat: u32,
        limit: usize,
        seats: &mut Vec<u32>,
    ) {
        if seats.len() >= limit || first_seat >= get_end_seat(range) {
            return;
        }
        let progress: RangeProgress = self.get_or_default(height, self.get_progress_key(event, range));
        if progress.sold_count == range.seat_count {
            return;
        }
        let mut seat = first_seat.max(range.first_seat + progress.skipped_count);
        while seat < get_end_seat(range) && seats.len() < limit {
            let page: SeatPage = self.get_or_default(height, self.get_page_key(event, seat));
            let end_seat =
                (seat - seat % SEATS_PER_PAGE).saturating_add(SEATS_PER_PAGE).min(get_end_seat(range));
            if !page.is_sold_out() {
                seats.extend((seat..end_seat).filter(|seat| !page.is_sold(*seat)).take(limit - seats.len()));
            }
            seat = end_seat;
        }
    }

    /// Returns the seats that a primary sale of `choice` would sell.
    pub(super) fn choose_unsold_seats(
        &mut self,
        event: EventId,
        row: &EventRow,
        choice: &SeatChoice,
    ) -> Result<Vec<Seat>, RejectCode> {
        let (height, ledger_time_ms) = (self.get_open_height(), self.get_ledger_time_ms());
        let mut seats = Vec::new();
        match choice {
            SeatChoice::Named(numbers) => {
                for &number in numbers {
                    let range = row.find_range(number).ok_or(RejectCode::SeatUnavailable)?;
                    let page: SeatPage = self.get_or_default(height, self.get_page_key(event, number));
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
                    self.collect_unsold_seats(height, event, range, 0, usize::from(*count), &mut numbers);
                    let new_numbers = &numbers[seats.len()..];
                    seats.extend(new_numbers.iter().map(|&number| Seat { number, terms: range.terms }));
                }
                require(seats.len() == usize::from(*count), RejectCode::SeatUnavailable)?;
            }
        }
        Ok(seats)
    }

    /// Sells the result of `choose_unsold_seats` for `choice`.
    pub(super) fn mark_seats_sold(
        &mut self,
        event: EventId,
        row: &EventRow,
        choice: &SeatChoice,
        seats: &[Seat],
    ) {
        let (height, bucket) = (self.get_open_height(), event.issuer.bucket());
        for seat in seats {
            let key = self.get_page_key(event, seat.number);
            let mut page: SeatPage = self.get_or_default(height, key);
            page.mark_sold(seat.number);
            self.state.write_row(bucket, key, &page);

            let range = row.find_range(seat.number).expect("a chosen seat is issued");
            let key = self.get_progress_key(event, range);
            let mut progress: RangeProgress = self.get_or_default(height, key);
            progress.sold_count += 1;
            let seat_index = seat.number - range.first_seat;
            if matches!(choice, SeatChoice::Any(_)) || seat_index == progress.skipped_count {
                progress.skipped_count = seat_index + 1;
            }
            self.state.write_row(bucket, key, &progress);
        }
        self.change_ticket_count(event.issuer, -(seats.len() as i64));
    }

    pub(crate) fn get_event_at(&mut self, height: Height, event: EventId) -> Option<Event> {
        let EventRow { ranges, is_cancelled } = self.state.get_row_at(height, self.get_event_key(event))?;
        let count_unsold = |range: &SeatRange| {
            let progress: RangeProgress = self.get_or_default(height, self.get_progress_key(event, range));
            u64::from(range.seat_count - progress.sold_count)
        };
        let unsold_count = ranges.iter().map(count_unsold).sum();
        Some(Event { ranges, unsold_count, is_cancelled })
    }

    pub(crate) fn list_unsold_seats_at(
        &mut self,
        height: Height,
        event: EventId,
        first_seat: u32,
        limit: usize,
    ) -> Vec<u32> {
        let row: EventRow = self.get_or_default(height, self.get_event_key(event));
        let mut seats = Vec::new();
        for range in &row.ranges {
            self.collect_unsold_seats(height, event, range, first_seat, limit, &mut seats);
        }
        seats
    }
}

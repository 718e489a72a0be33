//! An event's issued ranges and unsold seats.

use hashbrown::HashSet;
use mojave_types::{Event, MAX_RANGES_PER_EVENT, RejectCode, Seat, SeatChoice, SeatRange};

use super::require;

struct IssuedRange {
    range: SeatRange,
    /// Every seat of the range below this one is sold.
    lowest_unsold: u32,
}

fn get_end(range: &SeatRange) -> u32 {
    range.first_seat + range.seat_count
}

#[derive(Default)]
pub struct EventState {
    /// In ascending order of seats.
    ranges: Vec<IssuedRange>,
    sold_seats: HashSet<u32>,
    pub is_cancelled: bool,
    pub is_cancellation_announced: bool,
}

impl EventState {
    /// The end of `range` fits in 32 bits.
    pub fn check_new_range(&self, range: &SeatRange) -> Result<(), RejectCode> {
        require(!self.is_cancelled, RejectCode::EventCancelled)?;
        let is_disjoint = self.ranges.iter().all(|IssuedRange { range: other, .. }| {
            get_end(other) <= range.first_seat || get_end(range) <= other.first_seat
        });
        require(is_disjoint, RejectCode::SeatsAlreadyIssued)?;
        require(self.ranges.len() < MAX_RANGES_PER_EVENT, RejectCode::InvalidArgument)
    }

    pub fn insert_range(&mut self, range: SeatRange) {
        self.ranges.push(IssuedRange { range, lowest_unsold: range.first_seat });
        self.ranges.sort_by_key(|issued| issued.range.first_seat);
    }

    /// Iterates in ascending order from `first_seat`, over the ranges that are open at `time_ms`.
    pub fn list_unsold_seats(&self, first_seat: u32, time_ms: u64) -> impl Iterator<Item = Seat> {
        let open_ranges = self.ranges.iter().filter(move |issued| issued.range.opens_at_ms <= time_ms);
        let seats = open_ranges.flat_map(move |IssuedRange { range, lowest_unsold }| {
            (first_seat.max(*lowest_unsold)..get_end(range)).map(|number| Seat { number, terms: range.terms })
        });
        seats.filter(|seat| !self.sold_seats.contains(&seat.number))
    }

    /// Returns the seats that a primary sale would take.
    pub fn select_seats(&self, choice: &SeatChoice, time_ms: u64) -> Result<Vec<Seat>, RejectCode> {
        require(!self.is_cancelled, RejectCode::EventCancelled)?;
        match choice {
            SeatChoice::Named(numbers) => {
                numbers.iter().map(|number| self.select_seat(*number, time_ms)).collect()
            }
            SeatChoice::Any(count) => {
                let is_open = self.ranges.iter().any(|issued| issued.range.opens_at_ms <= time_ms);
                require(is_open, RejectCode::SaleNotOpen)?;
                let seats: Vec<_> = self.list_unsold_seats(0, time_ms).take(usize::from(*count)).collect();
                require(seats.len() == usize::from(*count), RejectCode::SeatUnavailable)?;
                Ok(seats)
            }
        }
    }

    fn select_seat(&self, number: u32, time_ms: u64) -> Result<Seat, RejectCode> {
        let mut ranges = self.ranges.iter().map(|issued| &issued.range);
        let range = ranges
            .find(|range| (range.first_seat..get_end(range)).contains(&number))
            .filter(|_| !self.sold_seats.contains(&number))
            .ok_or(RejectCode::SeatUnavailable)?;
        require(range.opens_at_ms <= time_ms, RejectCode::SaleNotOpen)?;
        Ok(Seat { number, terms: range.terms })
    }

    pub fn mark_sold(&mut self, seats: &[Seat]) {
        self.sold_seats.extend(seats.iter().map(|seat| seat.number));
        for IssuedRange { range, lowest_unsold } in &mut self.ranges {
            while *lowest_unsold < get_end(range) && self.sold_seats.contains(lowest_unsold) {
                *lowest_unsold += 1;
            }
        }
    }

    pub fn build_view(&self) -> Event {
        let ranges: Vec<_> = self.ranges.iter().map(|issued| issued.range).collect();
        let issued_count: u64 = ranges.iter().map(|range| u64::from(range.seat_count)).sum();
        Event {
            ranges,
            unsold_count: issued_count - self.sold_seats.len() as u64,
            is_cancelled: self.is_cancelled,
        }
    }
}

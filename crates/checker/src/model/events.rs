//! An event's issued ranges, and the state of each seat.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hashbrown::HashSet;
use mojave_types::{
    AccountId, Event, HeldSeat, MAX_RANGES_PER_EVENT, MAX_SEATS_PER_UPDATE, ProtocolConfig, RejectCode, Seat,
    SeatChoice, SeatRange, SeatSpan, SeatState, SeatStatus,
};

use super::require;

fn get_end(range: &SeatRange) -> u32 {
    range.first_seat + range.seat_count
}

fn to_seats(span: SeatSpan) -> Range<u32> {
    span.first_seat..span.first_seat.saturating_add(span.seat_count)
}

/// Joins the equal neighbors at each of `boundaries`.
fn merge_ranges(ranges: &mut Vec<SeatRange>, boundaries: &BTreeSet<u32>) {
    for index in (1..ranges.len()).rev() {
        let (left, right) = (ranges[index - 1], ranges[index]);
        let continuation = SeatRange { first_seat: get_end(&left), seat_count: right.seat_count, ..left };
        if right == continuation && boundaries.contains(&right.first_seat) {
            ranges[index - 1].seat_count += ranges.remove(index).seat_count;
        }
    }
}

#[derive(Default)]
pub struct EventState {
    /// In ascending order of seats.
    ranges: Vec<SeatRange>,
    sold_seats: HashSet<u32>,
    withdrawn_seats: HashSet<u32>,
    row_starts: BTreeSet<u32>,
    mergeable_boundaries: BTreeSet<u32>,
    holds: BTreeMap<u32, (AccountId, HeldSeat)>,
    holds_by_account: BTreeSet<(AccountId, u32)>,
    holds_by_expiry: BTreeSet<(u64, u32)>,
    /// The start and the end of disjoint intervals, which together are the available seats.
    available: BTreeMap<u32, u32>,
    pub is_cancelled: bool,
    pub is_cancellation_announced: bool,
}

fn get_range_limit_code(protocol: &ProtocolConfig) -> RejectCode {
    if protocol.has_range_limit_code { RejectCode::RangeLimitExceeded } else { RejectCode::InvalidArgument }
}

impl EventState {
    /// The end of `range` fits in 32 bits.
    pub fn check_new_range(&self, range: &SeatRange, protocol: &ProtocolConfig) -> Result<(), RejectCode> {
        require(!self.is_cancelled, RejectCode::EventCancelled)?;
        let is_disjoint = self.list_ranges(range.first_seat..get_end(range)).next().is_none();
        require(is_disjoint, RejectCode::SeatsAlreadyIssued)?;
        require(self.ranges.len() < MAX_RANGES_PER_EVENT, get_range_limit_code(protocol))
    }

    pub fn insert_range(&mut self, range: SeatRange) {
        self.ranges.push(range);
        self.ranges.sort_by_key(|range| range.first_seat);
        self.available.insert(range.first_seat, get_end(&range));
        let withdrawn_seats: Vec<_> = self.withdrawn_seats.iter().copied().collect();
        withdrawn_seats.into_iter().for_each(|seat| self.update_availability(seat));
    }

    fn list_ranges(&self, seats: Range<u32>) -> impl Iterator<Item = &SeatRange> {
        self.ranges
            .iter()
            .filter(move |range| range.first_seat.max(seats.start) < get_end(range).min(seats.end))
    }

    fn find_range(&self, seat: u32) -> Option<&SeatRange> {
        self.list_ranges(seat..seat.saturating_add(1)).next()
    }

    /// Returns `None` for a seat that is not issued.
    fn get_state(&self, seat: u32) -> Option<SeatState> {
        self.find_range(seat)?;
        Some(
            match (
                self.sold_seats.contains(&seat),
                self.holds.contains_key(&seat),
                self.withdrawn_seats.contains(&seat),
            ) {
                (true, _, _) => SeatState::Sold,
                (_, true, _) => SeatState::Held,
                (_, _, true) => SeatState::Withdrawn,
                _ => SeatState::Available,
            },
        )
    }

    fn update_availability(&mut self, seat: u32) {
        if let Some((&start, &end)) =
            self.available.range(..=seat).next_back().filter(|(_, end)| seat < **end)
        {
            self.available.remove(&start);
            self.available
                .extend([(start, seat), (seat + 1, end)].into_iter().filter(|(start, end)| start < end));
        }
        if self.get_state(seat) == Some(SeatState::Available) {
            self.available.insert(seat, seat + 1);
        }
    }

    fn list_seats(&self, first_seat: u32) -> impl Iterator<Item = u32> {
        self.ranges.iter().flat_map(move |range| first_seat.max(range.first_seat)..get_end(range))
    }

    pub fn list_unsold_seats(&self, first_seat: u32) -> impl Iterator<Item = u32> {
        self.list_seats(first_seat).filter(|seat| !self.sold_seats.contains(seat))
    }

    pub fn list_statuses(&self, first_seat: u32) -> impl Iterator<Item = SeatStatus> {
        self.list_seats(first_seat).filter_map(|seat| {
            Some(SeatStatus { seat, state: self.get_state(seat)?, is_row_start: self.is_row_start(seat) })
        })
    }

    fn is_row_start(&self, seat: u32) -> bool {
        self.row_starts.contains(&seat) || self.ranges.iter().any(|range| range.first_seat == seat)
    }

    /// Iterates in ascending order over the available `seats` of open ranges.
    fn list_open_seats(
        &self,
        seats: Range<u32>,
        time_ms: u64,
    ) -> Result<impl Iterator<Item = Seat>, RejectCode> {
        let mut ranges =
            self.list_ranges(seats.clone()).filter(move |range| range.opens_at_ms <= time_ms).peekable();
        require(ranges.peek().is_some(), RejectCode::SaleNotOpen)?;
        Ok(ranges.flat_map(move |range| {
            let (first_seat, end_seat) = (range.first_seat.max(seats.start), get_end(range).min(seats.end));
            let intervals = self.available.range(..first_seat).next_back().into_iter();
            let intervals = intervals.chain(self.available.range(first_seat..end_seat));
            let numbers = intervals.flat_map(move |(start, end)| first_seat.max(*start)..end_seat.min(*end));
            numbers.map(|number| Seat { number, terms: range.terms })
        }))
    }

    /// Returns the seats that a primary sale to `buyer` would take.
    pub fn select_seats(
        &self,
        buyer: AccountId,
        choice: &SeatChoice,
        time_ms: u64,
    ) -> Result<Vec<Seat>, RejectCode> {
        match *choice {
            SeatChoice::Named(ref numbers) => {
                numbers.iter().map(|number| self.select_seat(*number, time_ms)).collect()
            }
            SeatChoice::Held(ref numbers) => self.select_held_seats(buyer, numbers),
            SeatChoice::Any(count) => {
                let seats: Vec<_> = self.list_open_seats(0..u32::MAX, time_ms)?.take(count.into()).collect();
                require(seats.len() == usize::from(count), RejectCode::SeatUnavailable)?;
                Ok(seats)
            }
            SeatChoice::Adjacent { count, within } => {
                let mut run: Vec<Seat> = Vec::new();
                for seat in self.list_open_seats(within.map_or(0..u32::MAX, to_seats), time_ms)? {
                    if self.is_row_start(seat.number)
                        || run.last().is_some_and(|last| last.number + 1 != seat.number)
                    {
                        run.clear();
                    }
                    run.push(seat);
                    if run.len() == usize::from(count) {
                        return Ok(run);
                    }
                }
                Err(RejectCode::SeatUnavailable)
            }
        }
    }

    fn select_seat(&self, number: u32, time_ms: u64) -> Result<Seat, RejectCode> {
        let range = self.find_range(number).filter(|_| self.get_state(number) == Some(SeatState::Available));
        let range = range.ok_or(RejectCode::SeatUnavailable)?;
        require(range.opens_at_ms <= time_ms, RejectCode::SaleNotOpen)?;
        Ok(Seat { number, terms: range.terms })
    }

    pub fn select_held_seats(&self, buyer: AccountId, numbers: &[u32]) -> Result<Vec<Seat>, RejectCode> {
        let find_seat = |number| {
            self.holds.get(number).filter(|(account, _)| *account == buyer).map(|(_, hold)| hold.seat)
        };
        numbers.iter().map(find_seat).collect::<Option<_>>().ok_or(RejectCode::HoldNotFound)
    }

    pub fn mark_sold(&mut self, seats: &[Seat]) {
        self.sold_seats.extend(seats.iter().map(|seat| seat.number));
        seats.iter().for_each(|seat| self.remove_hold(seat.number));
    }

    pub fn mark_unsold(&mut self, seat: u32) {
        self.sold_seats.remove(&seat);
        self.update_availability(seat);
    }

    pub fn count_sold_seats(&self) -> u64 {
        self.sold_seats.len() as u64
    }

    pub fn list_holds(&self, account: AccountId) -> Vec<HeldSeat> {
        self.holds_by_account
            .range((account, 0)..=(account, u32::MAX))
            .map(|(_, seat)| self.holds[seat].1)
            .collect()
    }

    pub fn insert_hold(&mut self, account: AccountId, hold: HeldSeat) {
        self.holds.insert(hold.seat.number, (account, hold));
        self.holds_by_account.insert((account, hold.seat.number));
        self.holds_by_expiry.insert((hold.until_ms, hold.seat.number));
        self.update_availability(hold.seat.number);
    }

    pub fn remove_hold(&mut self, seat: u32) {
        if let Some((account, hold)) = self.holds.remove(&seat) {
            self.holds_by_account.remove(&(account, seat));
            self.holds_by_expiry.remove(&(hold.until_ms, seat));
        }
        self.update_availability(seat);
    }

    pub fn expire_holds(&mut self, account_time_ms: u64) {
        while let Some(&(_, seat)) =
            self.holds_by_expiry.first().filter(|(until_ms, _)| *until_ms <= account_time_ms)
        {
            self.remove_hold(seat);
        }
    }

    pub fn set_rows(
        &mut self,
        first_seat: u32,
        row_lengths: &[u16],
        merges_ranges: bool,
    ) -> Result<(), RejectCode> {
        let mut starts = vec![first_seat];
        for &length in row_lengths {
            let start = starts[starts.len() - 1].checked_add(length.into());
            let start = start.filter(|start| length > 0 && start - first_seat <= MAX_SEATS_PER_UPDATE);
            starts.push(start.ok_or(RejectCode::InvalidArgument)?);
        }
        self.row_starts.retain(|seat| !(first_seat..starts[starts.len() - 1]).contains(seat));
        if merges_ranges {
            let inner_seats = first_seat.saturating_add(1)..starts[starts.len() - 1];
            let boundaries = self.ranges.iter().map(|range| range.first_seat);
            self.mergeable_boundaries.extend(boundaries.filter(|seat| inner_seats.contains(seat)));
            merge_ranges(&mut self.ranges, &self.mergeable_boundaries);
        }
        self.row_starts.extend(starts);
        Ok(())
    }

    pub fn update_seats(
        &mut self,
        span: SeatSpan,
        update: impl Fn(&mut SeatRange),
        is_withdrawn: Option<bool>,
        protocol: &ProtocolConfig,
    ) -> Result<(), RejectCode> {
        let seats = to_seats(span);
        let (mut ranges, mut boundaries) = (self.ranges.clone(), self.mergeable_boundaries.clone());
        require(self.list_ranges(seats.clone()).next().is_some(), RejectCode::InvalidArgument)?;
        require(
            is_withdrawn.is_none() || span.seat_count <= MAX_SEATS_PER_UPDATE,
            RejectCode::InvalidArgument,
        )?;
        for old in self.list_ranges(seats.clone()) {
            let mut new = *old;
            update(&mut new);
            if new != *old {
                let cut = |range, start: u32, end: u32| SeatRange {
                    first_seat: start,
                    seat_count: end - start,
                    ..range
                };
                let (start, end) = (old.first_seat.max(seats.start), get_end(old).min(seats.end));
                let is_split = |seat: &u32| {
                    protocol.merges_seat_ranges && old.first_seat < *seat && *seat < get_end(old)
                };
                boundaries.extend([start, end].into_iter().filter(is_split));
                ranges.retain(|range| range != old);
                ranges.extend([
                    cut(*old, old.first_seat, start),
                    cut(new, start, end),
                    cut(*old, end, get_end(old)),
                ]);
            }
        }
        ranges.retain(|range| range.seat_count > 0);
        ranges.sort_by_key(|range| range.first_seat);
        merge_ranges(&mut ranges, &boundaries);
        require(ranges.len() <= MAX_RANGES_PER_EVENT, get_range_limit_code(protocol))?;
        (self.ranges, self.mergeable_boundaries) = (ranges, boundaries);
        if let Some(is_withdrawn) = is_withdrawn {
            for seat in seats {
                _ = if is_withdrawn {
                    self.withdrawn_seats.insert(seat)
                } else {
                    self.withdrawn_seats.remove(&seat)
                };
                self.update_availability(seat);
            }
        }
        Ok(())
    }

    pub fn build_view(&self) -> Event {
        let issued_count: u64 = self.ranges.iter().map(|range| u64::from(range.seat_count)).sum();
        Event {
            ranges: self.ranges.clone(),
            unsold_count: issued_count - self.count_sold_seats(),
            is_cancelled: self.is_cancelled,
        }
    }
}

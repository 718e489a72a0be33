//! The stored forms of tickets, events and seats.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{SeatRange, Ticket, TicketId, TicketState, TicketTerms};

pub const SEATS_PER_PAGE: u32 = 512;

/// An event, or one stored page of its ranges. Only page 0 says whether it is cancelled.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EventRow {
    /// In ascending order of seats.
    pub ranges: Vec<SeatRange>,
    pub is_cancelled: bool,
}

impl EventRow {
    pub(crate) fn find_range(&self, seat: u32) -> Option<&SeatRange> {
        let index = self.ranges.partition_point(|range| get_end_seat(range) <= seat);
        self.ranges.get(index).filter(|range| range.first_seat <= seat)
    }
}

/// The sales of one range. An absent row means none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct RangeProgress {
    pub(crate) sold_count: u32,
    /// This many seats at the start of the range are known to be sold.
    pub(crate) skipped_count: u32,
}

/// One bit per seat, set if it is sold.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct SeatPage([u64; SEATS_PER_PAGE as usize / 64]);

impl SeatPage {
    fn locate_bit(seat: u32) -> (usize, u64) {
        ((seat % SEATS_PER_PAGE / 64) as usize, 1 << (seat % 64))
    }

    pub(crate) fn is_sold(&self, seat: u32) -> bool {
        let (index, mask) = Self::locate_bit(seat);
        self.0[index] & mask != 0
    }

    pub(crate) fn mark_sold(&mut self, seat: u32) {
        let (index, mask) = Self::locate_bit(seat);
        self.0[index] |= mask;
    }

    pub(crate) fn is_sold_out(&self) -> bool {
        self.0.iter().all(|word| *word == u64::MAX)
    }
}

pub fn get_end_seat(range: &SeatRange) -> u32 {
    range.first_seat + range.seat_count
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TicketRow {
    pub terms: TicketTerms,
    pub state: TicketState,
}

impl TicketRow {
    pub fn to_ticket(self, id: TicketId) -> Ticket {
        Ticket { id, terms: self.terms, state: self.state }
    }
}

/// The cancellations of one issuer on the last day on which it made any.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct CancellationQuota {
    /// Days since the Unix epoch.
    pub(crate) day_index: u64,
    pub(crate) used_count: u32,
}

//! The stored forms of tickets, events and seats.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountId, Amount, EventId, FlagPair, ReferenceId, RequestId, SaleRules, SeatRange, SeatSpan, Ticket,
    TicketId, TicketState, TicketTerms,
};

pub const SEATS_PER_PAGE: u32 = 512;

/// An event, or one stored page of its ranges. Only page 0 has the flags, which are encoded in one byte.
#[derive(Default)]
pub struct EventRow {
    /// In ascending order of seats.
    pub ranges: Vec<SeatRange>,
    pub is_cancelled: bool,
    /// Whether the event has a [`SaleRow`], which replaces the [`RangeProgress`] of its ranges.
    pub has_sale_row: bool,
}

impl BorshSerialize for EventRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.ranges, FlagPair(self.is_cancelled, self.has_sale_row)).serialize(writer)
    }
}

impl BorshDeserialize for EventRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ranges, FlagPair(is_cancelled, has_sale_row)) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { ranges, is_cancelled, has_sale_row })
    }
}

impl EventRow {
    pub(crate) fn count_seats(&self) -> u64 {
        self.ranges.iter().map(|range| u64::from(range.seat_count)).sum()
    }

    /// Returns the ranges that have one of `seats`.
    pub(crate) fn find_ranges(&self, seats: &Range<u64>) -> &[SeatRange] {
        let ranges =
            &self.ranges[self.ranges.partition_point(|range| get_seat_numbers(range).end <= seats.start)..];
        &ranges[..ranges.partition_point(|range| u64::from(range.first_seat).max(seats.start) < seats.end)]
    }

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

    pub(crate) fn set_sold(&mut self, seat: u32, is_sold: bool) {
        let (index, mask) = Self::locate_bit(seat);
        self.0[index] = if is_sold { self.0[index] | mask } else { self.0[index] & !mask };
    }

    pub(crate) fn get_word(&self, index: u32) -> u64 {
        self.0[index as usize]
    }

    pub(crate) fn is_sold_out(&self) -> bool {
        self.0.iter().all(|word| *word == u64::MAX)
    }
}

pub fn get_end_seat(range: &SeatRange) -> u32 {
    range.first_seat + range.seat_count
}

pub fn get_seat_numbers(range: &SeatRange) -> Range<u64> {
    range.first_seat.into()..get_end_seat(range).into()
}

/// No seat has the number `u32::MAX`, so the span ends there at the latest.
pub fn get_span_numbers(span: SeatSpan) -> Range<u64> {
    span.first_seat.into()..span.first_seat.saturating_add(span.seat_count).into()
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SaleRow {
    pub rules: SaleRules,
    pub escrow: Amount,
    pub unsold_count: u64,
    /// The tickets that became void since this row exists.
    pub void_count: u64,
    /// The recalls that have not returned to the issuer. A failed one brings its part of the escrow back.
    pub pending_recall_count: u64,
}

/// Identifies a row of a managed sale, or the reserves or the quotas of an account. Its encoding is part of the stored key, and has
/// at most 40 bytes.
#[derive(Clone, Copy, BorshSerialize)]
pub enum SaleKey {
    Reserves(AccountId),
    Sale(EventId),
    Buyer(EventId, AccountId),
    /// It has the index of the block.
    SeatBlock(EventId, u32),
    /// It has the level and the index of the node.
    SearchNode(EventId, u8, u32),
    DailyUsage(AccountId),
    /// What the issuer has paid for refunds in place of the escrow, while recalls had that in transit.
    EscrowAdvance(EventId),
    /// Whether the event's cancellation was sent to all shards.
    AnnouncedCancellation(EventId),
    /// The first seats of the ranges that merge with their predecessors once they are equal.
    MergeableBoundaries(EventId),
    /// Whether a recall of the seat is in transit.
    OpenRecall(EventId, u32),
    /// The seat of a recall in transit, which its return does not name.
    RecalledSeat(AccountId, RequestId),
    OrderLimits(EventId),
    /// The holds that the account was granted under `max_holds_per_account`.
    HoldCount(EventId, AccountId),
    SeatGrants(AccountId, EventId),
    /// It has the sender, and the id and the code of a unique reference.
    ReferenceClaim(AccountId, ReferenceId, u16),
    /// It has the buyer and the id of its request.
    PendingCart(AccountId, RequestId),
    /// The offers for the event's escrow that are neither paid nor returned.
    PendingLegCount(EventId),
    /// Its revision and its times.
    DrawSchedule(EventId),
    /// The account time at which the account was opened.
    OpenedAt(AccountId),
    Controller(AccountId),
    /// It has the holder, and the hash of a ticket, whose id would not fit.
    ReturnedOffers(AccountId, [u8; 20]),
    ReturnedEscrowOffers(EventId),
    /// It has a buyer and a seller, and counts the purchase legs of rejected carts that the seller has neither refused nor taken back.
    ReturningLegCount(AccountId, AccountId),
    ReturnedHolds(EventId, AccountId),
    /// The senders of the tickets that the account has received beyond its daily quota.
    ExtraGifts(AccountId),
}

impl SaleKey {
    /// Returns the account under which the row is stored.
    pub fn get_owner(self) -> AccountId {
        match self {
            Self::Reserves(account)
            | Self::Controller(account)
            | Self::DailyUsage(account)
            | Self::ExtraGifts(account)
            | Self::OpenedAt(account)
            | Self::RecalledSeat(account, _)
            | Self::PendingCart(account, _)
            | Self::ReturnedOffers(account, _)
            | Self::ReturningLegCount(account, _)
            | Self::ReferenceClaim(account, ..)
            | Self::SeatGrants(account, _) => account,
            Self::Sale(event)
            | Self::EscrowAdvance(event)
            | Self::PendingLegCount(event)
            | Self::ReturnedEscrowOffers(event)
            | Self::AnnouncedCancellation(event)
            | Self::MergeableBoundaries(event)
            | Self::OpenRecall(event, _)
            | Self::OrderLimits(event)
            | Self::DrawSchedule(event)
            | Self::HoldCount(event, _)
            | Self::ReturnedHolds(event, _)
            | Self::Buyer(event, _)
            | Self::SeatBlock(event, _)
            | Self::SearchNode(event, ..) => event.issuer,
        }
    }
}

#[derive(Clone, Copy)]
pub struct TicketRow {
    pub terms: TicketTerms,
    pub state: TicketState,
    /// The only account that may buy the listed ticket. It ends the stored row, which otherwise has its released encoding.
    pub reserved_buyer: Option<AccountId>,
}

impl BorshSerialize for TicketRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.terms, self.state).serialize(writer)?;
        self.reserved_buyer.map_or(Ok(()), |buyer| buyer.serialize(writer))
    }
}

impl BorshDeserialize for TicketRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (terms, state) = BorshDeserialize::deserialize_reader(reader)?;
        let mut buyer = AccountId([0; 16]);
        let byte_count = reader.read(&mut buyer.0)?;
        if byte_count > 0 {
            reader.read_exact(&mut buyer.0[byte_count..])?;
        }
        Ok(Self { terms, state, reserved_buyer: (byte_count > 0).then_some(buyer) })
    }
}

impl TicketRow {
    pub fn new(terms: TicketTerms, state: TicketState) -> Self {
        Self { terms, state, reserved_buyer: None }
    }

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

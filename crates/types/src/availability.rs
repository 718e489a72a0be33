//! The states of an event's seats at one height, at two bits each.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ProtocolVersion, SeatRange, SeatState};

/// The issued seats in one page of [`Availability`]. It bounds the work of one read.
pub const AVAILABILITY_PAGE_SEATS: u32 = 1 << 19;
/// A release without this protocol version cannot decode the query, and drops the message that has it.
pub const MIN_AVAILABILITY_PROTOCOL: ProtocolVersion = ProtocolVersion::V5;
/// Indexed by a seat's two bits.
pub const SEAT_STATES: [SeatState; 4] =
    [SeatState::Available, SeatState::Held, SeatState::Sold, SeatState::Withdrawn];
const SEATS_PER_BYTE: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Availability {
    pub is_cancelled: bool,
    pub page_count: u32,
    /// In ascending order of seats. A range is split where a page ends.
    pub ranges: Vec<RangeAvailability>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RangeAvailability {
    pub range: SeatRange,
    /// Indexed like [`SEAT_STATES`].
    pub counts: [u32; 4],
    /// Four seats per byte, from its lowest bits. Unused bits are 0.
    #[serde(with = "hex")]
    pub states: Vec<u8>,
}

impl Availability {
    /// The result is indexed like [`SEAT_STATES`].
    pub fn sum_counts(&self) -> [u64; 4] {
        std::array::from_fn(|index| self.ranges.iter().map(|range| u64::from(range.counts[index])).sum())
    }
}

impl RangeAvailability {
    /// `states` has one item per seat of `range`.
    pub fn from_states(range: SeatRange, states: impl IntoIterator<Item = SeatState>) -> Self {
        let mut result = Self { range, counts: [0; 4], states: Vec::new() };
        result.states.resize((range.seat_count as usize).div_ceil(SEATS_PER_BYTE), 0);
        for (index, state) in states.into_iter().enumerate() {
            result.counts[state as usize] += 1;
            result.states[index / SEATS_PER_BYTE] |= (state as u8) << (2 * (index % SEATS_PER_BYTE));
        }
        result
    }

    fn list_byte_seats(&self, byte_index: usize, byte: u8) -> impl Iterator<Item = (u32, SeatState)> {
        let SeatRange { first_seat, seat_count, .. } = self.range;
        let offsets = (byte_index * SEATS_PER_BYTE..seat_count as usize).take(SEATS_PER_BYTE);
        offsets.map(move |offset| {
            let bits = byte >> (2 * (offset % SEATS_PER_BYTE)) & 3;
            (first_seat.saturating_add(offset as u32), SEAT_STATES[usize::from(bits)])
        })
    }

    pub fn list_seats(&self) -> impl Iterator<Item = (u32, SeatState)> {
        self.states.iter().enumerate().flat_map(|(index, byte)| self.list_byte_seats(index, *byte))
    }

    /// Lists the seats that had another state in `previous`, which has the same range.
    pub fn list_changed_seats(&self, previous: &Self) -> impl Iterator<Item = (u32, SeatState)> {
        let pairs = self.states.iter().zip(&previous.states).enumerate();
        pairs.filter(|(_, (new, old))| new != old).flat_map(|(index, (new, old))| {
            let seats = self.list_byte_seats(index, *new).zip(self.list_byte_seats(index, *old));
            seats.filter_map(|(new, old)| (new != old).then_some(new))
        })
    }
}

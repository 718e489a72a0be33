//! What a managed sale knows of each seat besides its sale: rows, withdrawals and holds, 64 seats to a stored row.
//!
//! A hold is never expired by a write. It stops counting when the issuer's ledger time reaches its end.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::EventId;

use crate::rows::{SEATS_PER_PAGE, SaleKey};
use crate::state::{EventReader, LedgerState};

pub const SEATS_PER_BLOCK: u64 = 64;

/// Each mask has one bit per seat.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SeatBlock {
    pub row_start_mask: u64,
    pub withdrawn_mask: u64,
    /// Disjoint masks, each with the end of its hold.
    holds: Vec<(u64, u64)>,
}

impl SeatBlock {
    /// Returns the block without the holds that have ended at `time_ms`.
    pub fn load(state: &mut impl EventReader, event: EventId, block_index: u32, time_ms: u64) -> Self {
        let mut block: Self = state.load_sale_row(SaleKey::SeatBlock(event, block_index));
        block.holds.retain(|(_, until_ms)| time_ms < *until_ms);
        block
    }

    pub fn compute_held_mask(&self) -> u64 {
        self.holds.iter().fold(0, |held_mask, (mask, _)| held_mask | mask)
    }

    pub fn find_next_expiry_ms(&self) -> u64 {
        self.holds.iter().map(|(_, until_ms)| *until_ms).min().unwrap_or(u64::MAX)
    }

    pub fn add_hold(&mut self, mask: u64, until_ms: u64) {
        match self.holds.last_mut().filter(|(_, last_until_ms)| *last_until_ms == until_ms) {
            Some((last_mask, _)) => *last_mask |= mask,
            None => self.holds.push((mask, until_ms)),
        }
    }

    pub fn remove_holds(&mut self, mask: u64) {
        self.holds.retain_mut(|(held_mask, _)| {
            *held_mask &= !mask;
            *held_mask != 0
        });
    }
}

/// Returns the index of the block of `seat`, and its bit.
pub fn locate_seat(seat: u32) -> (u32, u64) {
    (seat / SEATS_PER_BLOCK as u32, 1 << (seat % SEATS_PER_BLOCK as u32))
}

/// Returns the bits of `seats` in a block.
pub fn build_mask(block_index: u32, seats: &Range<u64>) -> u64 {
    let first_seat = u64::from(block_index) * SEATS_PER_BLOCK;
    let build_prefix =
        |end: u64| ((1_u128 << end.saturating_sub(first_seat).min(SEATS_PER_BLOCK)) - 1) as u64;
    build_prefix(seats.end) & !build_prefix(seats.start)
}

/// Returns the indexes of the blocks of `seats`, which are below 2³².
pub fn list_block_indexes(seats: &Range<u64>) -> Range<u32> {
    (seats.start / SEATS_PER_BLOCK) as u32..seats.end.div_ceil(SEATS_PER_BLOCK) as u32
}

pub fn load_sold_mask(state: &mut impl EventReader, event: EventId, block_index: u32) -> u64 {
    const BLOCKS_PER_PAGE: u32 = SEATS_PER_PAGE / SEATS_PER_BLOCK as u32;
    state.load_seat_page(event, block_index / BLOCKS_PER_PAGE).get_word(block_index % BLOCKS_PER_PAGE)
}

pub fn update_block(
    state: &mut impl LedgerState,
    event: EventId,
    block_index: u32,
    time_ms: u64,
    update: impl FnOnce(&mut SeatBlock),
) {
    let mut block = SeatBlock::load(state, event, block_index, time_ms);
    update(&mut block);
    state.write_sale_row(SaleKey::SeatBlock(event, block_index), &block);
}

/// Calls `update` once per block of the ascending `seats`, with their bits.
pub fn update_seat_blocks(
    state: &mut impl LedgerState,
    event: EventId,
    seats: &[u32],
    time_ms: u64,
    update: impl Fn(&mut SeatBlock, u64),
) {
    for group in seats.chunk_by(|a, b| locate_seat(*a).0 == locate_seat(*b).0) {
        let mask = group.iter().fold(0, |mask, seat| mask | locate_seat(*seat).1);
        update_block(state, event, locate_seat(group[0]).0, time_ms, |block| update(block, mask));
    }
}

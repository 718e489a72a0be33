//! Finds the lowest run of available neighbors, at a cost that does not depend on how much is sold.
//!
//! A tree over the seat blocks stores, per subtree, an upper bound of its longest run and the time at which a hold in it
//! ends. A sale or a hold leaves the bounds true, so it writes no node. A search that finds nothing in a subtree lowers
//! its bound, and whatever frees a seat resets the bounds above it. The tree decides no result.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{EventId, MAX_SEATS_PER_PURCHASE};

use crate::rows::{EventRow, SaleKey, get_end_seat, get_seat_numbers};
use crate::seat_blocks::{SEATS_PER_BLOCK, SeatBlock, build_mask, load_sold_mask};
use crate::state::LedgerState;

const CHILD_COUNT: u64 = 16;

/// A bound of the runs that start in a subtree. The default bounds nothing.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RunBound {
    max_length: u8,
    valid_until_ms: u64,
}

impl RunBound {
    const EMPTY: Self = Self { max_length: 0, valid_until_ms: u64::MAX };

    fn merge(self, other: Self) -> Self {
        Self {
            max_length: self.max_length.max(other.max_length),
            valid_until_ms: self.valid_until_ms.min(other.valid_until_ms),
        }
    }
}

type Node = [RunBound; CHILD_COUNT as usize];

/// Returns the number of seats under one child of a node. The children at level 0 are blocks.
fn get_child_width(level: u8) -> u64 {
    SEATS_PER_BLOCK * CHILD_COUNT.pow(level.into())
}

/// It never decreases, so no node above it was ever written.
fn get_root_level(row: &EventRow) -> u8 {
    let end_seat = row.ranges.last().map_or(0, get_end_seat);
    (1..).take_while(|level| get_child_width(*level) < end_seat.into()).count() as u8
}

/// Resets the bounds of every run that may contain one of `seats`.
pub fn invalidate_bounds(state: &mut impl LedgerState, event: EventId, row: &EventRow, seats: Range<u64>) {
    let first_seat = seats.start.saturating_sub(MAX_SEATS_PER_PURCHASE as u64 - 1);
    for level in 0..=get_root_level(row) {
        let children = first_seat / get_child_width(level)..seats.end.div_ceil(get_child_width(level));
        for node_index in children.start / CHILD_COUNT..children.end.div_ceil(CHILD_COUNT) {
            let key = SaleKey::SearchNode(event, level, node_index as u32);
            let old_node: Node = state.load_sale_row(key);
            let mut node = old_node;
            for (child, bound) in (node_index * CHILD_COUNT..).zip(&mut node) {
                if children.contains(&child) {
                    *bound = RunBound::default();
                }
            }
            if node != old_node {
                state.write_sale_row(key, &node);
            }
        }
    }
}

/// The seats of one block, one bit each.
#[derive(Default)]
struct BlockMasks {
    available: u64,
    /// The available seats that are adjacent to the previous seat.
    continuing: u64,
    open: u64,
    next_expiry_ms: u64,
}

pub struct RunSearch<'a> {
    pub event: EventId,
    pub row: &'a EventRow,
    /// Decides which ranges are open.
    pub ledger_time_ms: u64,
    /// Decides which holds have ended.
    pub issuer_time_ms: u64,
    pub length: u8,
    /// The run must start in it.
    pub first_seats: Range<u64>,
}

impl RunSearch<'_> {
    /// Returns the first seat of the lowest run in an open range.
    pub fn find_run(&self, state: &mut impl LedgerState) -> Option<u32> {
        self.search_node(state, get_root_level(self.row), 0).ok()
    }

    /// Returns the first seat of a run, or else the new bound of the node.
    fn search_node(&self, state: &mut impl LedgerState, level: u8, node_index: u64) -> Result<u32, RunBound> {
        let key = SaleKey::SearchNode(self.event, level, node_index as u32);
        let old_node: Node = state.load_sale_row(key);
        let (mut node, width) = (old_node, get_child_width(level));
        let first_seat = (node_index * CHILD_COUNT..).zip(&mut node).find_map(|(child, bound)| {
            if bound.max_length < self.length && self.issuer_time_ms < bound.valid_until_ms {
                return None;
            }
            let seats = child * width..(child + 1) * width;
            let ranges = self.row.find_ranges(&seats);
            let result = if ranges.is_empty() {
                Err(RunBound::EMPTY)
            } else if seats.end <= self.first_seats.start
                || self.first_seats.end <= seats.start
                || ranges.iter().all(|range| self.ledger_time_ms < range.opens_at_ms)
            {
                return None;
            } else if level == 0 {
                self.search_block(state, child as u32)
            } else {
                self.search_node(state, level - 1, child)
            };
            result.map_err(|new_bound| *bound = new_bound).ok()
        });
        if node != old_node {
            state.write_sale_row(key, &node);
        }
        first_seat.ok_or_else(|| node.into_iter().fold(RunBound::EMPTY, RunBound::merge))
    }

    fn load_masks(&self, state: &mut impl LedgerState, block_index: u32) -> BlockMasks {
        let first_seat = u64::from(block_index) * SEATS_PER_BLOCK;
        let block = SeatBlock::load(state, self.event, block_index, self.issuer_time_ms);
        let (mut issued, mut open, mut row_starts) = (0, 0, block.row_start_mask);
        for range in self.row.find_ranges(&(first_seat..first_seat + SEATS_PER_BLOCK)) {
            let seats = get_seat_numbers(range);
            issued |= build_mask(block_index, &seats);
            open |=
                if self.ledger_time_ms >= range.opens_at_ms { build_mask(block_index, &seats) } else { 0 };
            row_starts |= build_mask(block_index, &(seats.start..seats.start + 1));
        }
        let taken =
            load_sold_mask(state, self.event, block_index) | block.withdrawn_mask | block.compute_held_mask();
        let available = issued & !taken;
        BlockMasks {
            available,
            continuing: available & !row_starts,
            open,
            next_expiry_ms: block.find_next_expiry_ms(),
        }
    }

    fn search_block(&self, state: &mut impl LedgerState, block_index: u32) -> Result<u32, RunBound> {
        let masks = self.load_masks(state, block_index);
        let (mut continuing, mut valid_until_ms) = (u128::from(masks.continuing), masks.next_expiry_ms);
        if masks.available >> (SEATS_PER_BLOCK - 1) == 1 {
            let next_masks = self.load_masks(state, block_index + 1);
            continuing |= u128::from(next_masks.continuing) << SEATS_PER_BLOCK;
            valid_until_ms = valid_until_ms.min(next_masks.next_expiry_ms);
        }
        // The seats at which a run of `max_length + 1` starts.
        let (mut run_starts, mut max_length) = (masks.available, 0);
        while run_starts != 0 && usize::from(max_length) < MAX_SEATS_PER_PURCHASE {
            max_length += 1;
            let matches = run_starts & masks.open & build_mask(block_index, &self.first_seats);
            if max_length == self.length && matches != 0 {
                return Ok(block_index * SEATS_PER_BLOCK as u32 + matches.trailing_zeros());
            }
            run_starts &= (continuing >> max_length) as u64;
        }
        Err(RunBound { max_length, valid_until_ms })
    }
}

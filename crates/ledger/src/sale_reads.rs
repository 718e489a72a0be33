//! Reads of a sale's rules and of its seat map.

use mojave_types::{EventId, EventSummary, Sale, SeatState, SeatStatus};

use crate::events::load_event;
use crate::rows::{SaleKey, SaleRow, get_end_seat};
use crate::seat_blocks::{SeatBlock, load_sold_mask, locate_seat};
use crate::state::EventReader;

pub fn read_sale(state: &mut impl EventReader, event: EventId) -> Option<Sale> {
    state.load_event_page(event, 0)?;
    let SaleRow { rules, escrow, .. } = state.load_sale_row(SaleKey::Sale(event));
    Some(Sale { rules, escrow })
}

/// `event` exists.
pub fn read_event_summary(state: &mut impl EventReader, event: EventId) -> EventSummary {
    let SaleRow { pending_recall_count, .. } = state.load_sale_row(SaleKey::Sale(event));
    EventSummary { number: event.number, pending_recall_count }
}

/// Returns the first `limit` issued seats from `first_seat`, at the issuer's time `time_ms`.
pub fn read_seat_map(
    state: &mut impl EventReader,
    event: EventId,
    first_seat: u32,
    limit: usize,
    time_ms: u64,
) -> Vec<SeatStatus> {
    let row = load_event(state, event).unwrap_or_default();
    let seats = row.ranges.iter().flat_map(|range| {
        (range.first_seat.max(first_seat)..get_end_seat(range)).map(|seat| (seat, seat == range.first_seat))
    });
    let seats: Vec<_> = seats.take(limit).collect();
    let mut statuses = Vec::with_capacity(seats.len());
    for group in seats.chunk_by(|a, b| locate_seat(a.0).0 == locate_seat(b.0).0) {
        let block_index = locate_seat(group[0].0).0;
        let block = SeatBlock::load(state, event, block_index, time_ms);
        let masks = [
            (load_sold_mask(state, event, block_index), SeatState::Sold),
            (block.compute_held_mask(), SeatState::Held),
            (block.withdrawn_mask, SeatState::Withdrawn),
        ];
        statuses.extend(group.iter().map(|&(seat, is_range_start)| {
            let bit = locate_seat(seat).1;
            let state = masks
                .iter()
                .find(|(mask, _)| mask & bit != 0)
                .map_or(SeatState::Available, |(_, state)| *state);
            SeatStatus { seat, state, is_row_start: is_range_start || block.row_start_mask & bit != 0 }
        }));
    }
    statuses
}

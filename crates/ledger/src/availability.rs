//! Reads the states of an event's seats, 64 at a time.

use mojave_types::{AVAILABILITY_PAGE_SEATS, Availability, EventId, RangeAvailability, SeatRange};

use crate::events::load_event;
use crate::rows::SEATS_PER_PAGE;
use crate::seat_blocks::{SEATS_PER_BLOCK, SeatBlock, build_mask, list_block_indexes};
use crate::state::EventReader;

const BLOCKS_PER_PAGE: u32 = SEATS_PER_PAGE / SEATS_PER_BLOCK as u32;

/// Moves bit i of `mask` to bit 2i.
fn spread_bits(mask: u64) -> u128 {
    let shifts = [32, 16, 8, 4, 2, 1];
    shifts
        .into_iter()
        .fold(mask.into(), |bits, shift| (bits | bits << shift) & (u128::MAX / ((1 << shift) + 1)))
}

/// `time_ms` is `None` if the event has no holds or withdrawals.
fn read_range(
    state: &mut impl EventReader,
    event: EventId,
    range: SeatRange,
    time_ms: Option<u64>,
) -> RangeAvailability {
    let seats = u64::from(range.first_seat)..u64::from(range.first_seat) + u64::from(range.seat_count);
    let mut counts = [0; 4];
    let mut sold_page = None;
    let read_word = |block_index: u32| {
        let block =
            time_ms.map(|time_ms| SeatBlock::load(state, event, block_index, time_ms)).unwrap_or_default();
        let issued = build_mask(block_index, &seats);
        if block_index.is_multiple_of(BLOCKS_PER_PAGE) {
            sold_page = None;
        }
        let page =
            sold_page.get_or_insert_with(|| state.load_seat_page(event, block_index / BLOCKS_PER_PAGE));
        let sold = page.get_word(block_index % BLOCKS_PER_PAGE) & issued;
        let held = block.compute_held_mask() & issued & !sold;
        let withdrawn = block.withdrawn_mask & issued & !(sold | held);
        for (count, mask) in
            counts.iter_mut().zip([issued & !(held | sold | withdrawn), held, sold, withdrawn])
        {
            *count += mask.count_ones();
        }
        spread_bits(held | withdrawn) | spread_bits(sold | withdrawn) << 1
    };
    let words: Vec<u128> = list_block_indexes(&seats).map(read_word).chain([0]).collect();
    // The range may start inside a block.
    let shift = 2 * (seats.start % SEATS_PER_BLOCK) as u32;
    let aligned_words =
        words.windows(2).map(|pair| pair[0] >> shift | pair[1].unbounded_shl(u128::BITS - shift));
    let states =
        aligned_words.flat_map(u128::to_le_bytes).take(range.seat_count.div_ceil(4) as usize).collect();
    RangeAvailability { range, counts, states }
}

/// Returns the seats of `page` at the issuer's time `time_ms`.
pub fn read_availability(
    state: &mut impl EventReader,
    event: EventId,
    page: u32,
    time_ms: u64,
) -> Option<Availability> {
    let row = load_event(state, event)?;
    let page_size = u64::from(AVAILABILITY_PAGE_SEATS);
    let page_start = u64::from(page) * page_size;
    let (mut ranges, mut issued_count) = (Vec::new(), 0);
    for range in &row.ranges {
        let get_offset = |index: u64| index.saturating_sub(issued_count).min(range.seat_count.into()) as u32;
        let (start, end) = (get_offset(page_start), get_offset(page_start + page_size));
        if start < end {
            let part = SeatRange { first_seat: range.first_seat + start, seat_count: end - start, ..*range };
            ranges.push(read_range(state, event, part, row.has_sale_row.then_some(time_ms)));
        }
        issued_count += u64::from(range.seat_count);
    }
    let page_count = issued_count.div_ceil(page_size) as u32;
    Some(Availability { is_cancelled: row.is_cancelled, page_count, ranges })
}

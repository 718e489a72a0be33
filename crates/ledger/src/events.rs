//! Issuing and cancelling events.
//!
//! The ranges of an event fill pages in the order of their issue, so that a request rewrites one small row.

use mojave_types::{
    BASIS_POINTS, EventId, MAX_CANCELLATIONS_PER_DAY, MAX_RANGES_PER_EVENT, MAX_SEATS_PER_ISSUE, ReceiptBody,
    RejectCode, SeatRange,
};

use crate::managed_sale::ManagedSale;
use crate::quotas::DAY_MS;
use crate::rows::{CancellationQuota, EventRow, SaleKey, get_end_seat, get_seat_numbers};
use crate::seat_search::invalidate_bounds;
use crate::state::{EventReader, LedgerState};
use crate::step::{AddressedReceipt, Environment, require};

/// A page with at least this many ranges may have a successor. Without `has_paged_events`, page 0 grows beyond it.
const RANGES_PER_PAGE: usize = 16;

/// Returns the whole event, and the index of its first page that is not full.
fn load_pages(state: &mut impl EventReader, event: EventId) -> Option<(EventRow, u8)> {
    let mut row = state.load_event_page(event, 0)?;
    let (mut page_index, mut range_count) = (0, row.ranges.len());
    while range_count >= RANGES_PER_PAGE {
        page_index += 1;
        let page = state.load_event_page(event, page_index).unwrap_or_default();
        range_count = page.ranges.len();
        row.ranges.extend(page.ranges);
    }
    row.ranges.sort_by_key(|range| range.first_seat);
    Some((row, page_index))
}

pub fn load_event(state: &mut impl EventReader, event: EventId) -> Option<EventRow> {
    load_pages(state, event).map(|(row, _)| row)
}

/// Stores `ranges` in place of those of `row`, and empties the pages that they do not need.
pub fn replace_ranges(state: &mut impl LedgerState, event: EventId, row: &EventRow, ranges: &[SeatRange]) {
    let page_count = ranges.len().max(row.ranges.len()).div_ceil(RANGES_PER_PAGE);
    let chunks = ranges.chunks(RANGES_PER_PAGE).chain(std::iter::repeat(&[][..]));
    for (page_index, chunk) in (0..).zip(chunks.take(page_count)) {
        let flags = if page_index == 0 { row } else { &EventRow::default() };
        if state.load_event_page(event, page_index).unwrap_or_default().ranges != chunk {
            state.write_event_page(event, page_index, &EventRow { ranges: chunk.to_vec(), ..*flags });
        }
    }
}

pub fn check_range_count(environment: &Environment<'_>, range_count: usize) -> Result<(), RejectCode> {
    let has_code = environment.protocol.has_range_limit_code;
    let code = if has_code { RejectCode::RangeLimitExceeded } else { RejectCode::InvalidArgument };
    require(range_count <= MAX_RANGES_PER_EVENT, code)
}

pub fn issue_tickets(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    event: EventId,
    range: SeatRange,
) -> Result<(), RejectCode> {
    let is_valid = (1..=MAX_SEATS_PER_ISSUE).contains(&range.seat_count)
        && range.first_seat.checked_add(range.seat_count).is_some()
        && range.terms.royalty_bps <= BASIS_POINTS;
    require(is_valid, RejectCode::InvalidArgument)?;
    let (row, open_page_index) = load_pages(state, event).unwrap_or_default();
    require(!row.is_cancelled, RejectCode::EventCancelled)?;
    let find_index =
        |row: &EventRow| row.ranges.partition_point(|issued| get_end_seat(issued) <= range.first_seat);
    let is_disjoint =
        row.ranges.get(find_index(&row)).is_none_or(|next| get_end_seat(&range) <= next.first_seat);
    require(is_disjoint, RejectCode::SeatsAlreadyIssued)?;
    check_range_count(environment, row.ranges.len() + 1)?;

    let page_index = if environment.protocol.has_paged_events { open_page_index } else { 0 };
    let mut page = state.load_event_page(event, page_index).unwrap_or_default();
    page.ranges.insert(find_index(&page), range);
    state.write_event_page(event, page_index, &page);
    state.change_ticket_count(event.issuer, range.seat_count.into());
    state.count_issued_tickets(range.seat_count);
    if row.has_sale_row {
        let mut managed = ManagedSale::load(state, environment, event)?;
        managed.sale.unsold_count += u64::from(range.seat_count);
        managed.save(state);
        invalidate_bounds(state, event, &managed.row, get_seat_numbers(&range));
    }
    Ok(())
}

/// An event that was cancelled without `has_global_cancellation` can be cancelled once more, to make that known.
pub fn cancel_event(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    event: EventId,
) -> Result<Option<AddressedReceipt>, RejectCode> {
    let mut page = state.load_event_page(event, 0).ok_or(RejectCode::UnknownEvent)?;
    let is_global = environment.protocol.has_global_cancellation;
    if is_global {
        check_not_cancelled(state, event)?;
        // The issuer may have moved here before the announcement arrives.
        let is_announced: bool = state.load_sale_row(SaleKey::AnnouncedCancellation(event));
        require(!is_announced, RejectCode::EventCancelled)?;
        let (quota, day_index) =
            (state.load_cancellation_quota(event.issuer), environment.ledger_time_ms / DAY_MS);
        let mut quota =
            if quota.day_index < day_index { CancellationQuota { day_index, used_count: 0 } } else { quota };
        require(quota.used_count < MAX_CANCELLATIONS_PER_DAY, RejectCode::QuotaExceeded)?;
        quota.used_count += 1;
        state.write_cancellation_quota(event.issuer, quota);
        if environment.protocol.rejects_repeated_cancellations {
            state.write_sale_row(SaleKey::AnnouncedCancellation(event), &true);
        }
    } else {
        require(!page.is_cancelled, RejectCode::EventCancelled)?;
    }
    page.is_cancelled = true;
    state.write_event_page(event, 0, &page);
    Ok(is_global
        .then_some(AddressedReceipt { account: event.issuer, body: ReceiptBody::Cancellation { event } }))
}

/// Unlike the event's own row, this can be checked on any account.
pub fn check_not_cancelled(state: &mut impl LedgerState, event: EventId) -> Result<(), RejectCode> {
    require(!state.is_cancellation_known(event), RejectCode::EventCancelled)
}

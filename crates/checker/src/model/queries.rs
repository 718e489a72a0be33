//! The model's answers to reads.

use std::ops::Bound;

use mojave_types::{
    AVAILABILITY_PAGE_SEATS, Account, AccountId, Answer, Availability, Event, EventId, EventSummary,
    MAX_PAGE_SIZE, Query, RangeAvailability, Sale, SeatRange, SeatStatus, TicketId,
};

use super::Bucket;

const LOWEST_TICKET: TicketId =
    TicketId { event: EventId { issuer: AccountId([0; 16]), number: 0 }, seat: 0 };

fn get_page_size(limit: u16) -> usize {
    limit.min(MAX_PAGE_SIZE).into()
}

/// Returns `None` for records, draws and queries that need no bucket.
pub fn answer_query(bucket: &mut Bucket, query: &Query, account_time_ms: u64) -> Option<Answer> {
    Some(match *query {
        Query::Account(id) => Answer::Account(bucket.load_account(id)),
        Query::Ticket { holder, ticket } => Answer::Ticket(bucket.tickets.get(&(holder, ticket)).copied()),
        Query::Tickets { holder, after, limit } => {
            let start =
                after.map_or(Bound::Included((holder, LOWEST_TICKET)), |id| Bound::Excluded((holder, id)));
            let rows = bucket.tickets.range((start, Bound::Unbounded)).take_while(|(key, _)| key.0 == holder);
            Answer::Tickets(rows.map(|(_, ticket)| *ticket).take(get_page_size(limit)).collect())
        }
        Query::Event(event) => Answer::Event(bucket.events.get(&event).map(|event| event.build_view())),
        Query::NextEvent(first_event) => {
            let event = bucket.events.range(first_event..=EventId { number: u32::MAX, ..first_event }).next();
            Answer::NextEvent(event.map(|(event, _)| EventSummary {
                number: event.number,
                pending_recall_count:
                    bucket.sales.get(event).map_or(0, |sale| sale.pending_recalls.len() as u64),
            }))
        }
        Query::UnsoldSeats { event, first_seat, limit } => {
            let event = bucket.events.get(&event);
            let seats = event.into_iter().flat_map(|event| event.list_unsold_seats(first_seat));
            Answer::UnsoldSeats(seats.take(get_page_size(limit)).collect())
        }
        Query::Accounts { after, limit, .. } => Answer::Accounts {
            accounts: list_accounts(bucket, after, get_page_size(limit)),
            bucket_total: bucket.total,
        },
        Query::PayoutBatch { payer, batch, first_page } => {
            bucket.payouts.answer_query(payer, batch, first_page)
        }
        Query::Sale(event) => {
            let sale = bucket.find_sale(event, account_time_ms).ok();
            Answer::Sale(sale.map(|(_, sale)| Sale { rules: sale.rules, escrow: sale.escrow }))
        }
        Query::ReferenceClaim { sender, id, code } => {
            Answer::ReferenceClaim(bucket.claims.find_claim(sender, id, code).map(|claim| claim.request_id))
        }
        Query::ClaimedOperation { sender, id, code } => {
            Answer::ClaimedOperation(bucket.claims.find_claim(sender, id, code))
        }
        Query::AccountControls(id) => Answer::AccountControls(bucket.controls.get(&id).copied()),
        Query::OrderLimits(event) => {
            Answer::OrderLimits(bucket.find_sale(event, account_time_ms).ok().map(|(_, sale)| sale.limits))
        }
        Query::Buyer { event, account } => {
            Answer::Buyer(bucket.describe_buyer(event, account, account_time_ms))
        }
        Query::SeatMap { event, first_seat, limit } => {
            let sale = bucket.find_sale(event, account_time_ms);
            let statuses = sale.iter().flat_map(|(event, _)| event.list_statuses(first_seat));
            Answer::SeatMap(statuses.take(get_page_size(limit)).collect())
        }
        Query::Availability { event, page } => {
            let sale = bucket.find_sale(event, account_time_ms).ok();
            Answer::Availability(
                sale.map(|(event, _)| build_availability(&event.build_view(), event.list_statuses(0), page)),
            )
        }
        Query::Reserves(account) => Answer::Reserves(bucket.describe_reserves(account, account_time_ms)),
        Query::Record { .. }
        | Query::Draw { .. }
        | Query::Header
        | Query::Ownership
        | Query::Control
        | Query::Demand { .. }
        | Query::SegmentValue { .. } => return None,
    })
}

/// `statuses` has every issued seat, in ascending order.
fn build_availability(event: &Event, statuses: impl Iterator<Item = SeatStatus>, page: u32) -> Availability {
    let statuses: Vec<_> = statuses.collect();
    let mut pages = statuses.chunks(AVAILABILITY_PAGE_SEATS as usize);
    let page_count = pages.len() as u32;
    let seats = pages.nth(page as usize).unwrap_or_default();
    let describe_range = |range: &SeatRange| {
        let rest = &seats[seats.partition_point(|status| status.seat < range.first_seat)..];
        let seats = &rest[..rest.partition_point(|status| status.seat - range.first_seat < range.seat_count)];
        let part = SeatRange { first_seat: seats.first()?.seat, seat_count: seats.len() as u32, ..*range };
        Some(RangeAvailability::from_states(part, seats.iter().map(|status| status.state)))
    };
    let ranges = event.ranges.iter().filter_map(describe_range).collect();
    Availability { is_cancelled: event.is_cancelled, page_count, ranges }
}

fn list_accounts(
    bucket: &mut Bucket,
    after: Option<AccountId>,
    page_size: usize,
) -> Vec<(AccountId, Account)> {
    let mut ids = bucket.genesis.list_derived_accounts(bucket.id, after, page_size);
    let start = after.map_or(Bound::Unbounded, Bound::Excluded);
    ids.extend(bucket.explicit_accounts.range((start, Bound::Unbounded)).take(page_size));
    ids.sort();
    ids.into_iter().take(page_size).filter_map(|id| Some((id, bucket.load_account(id)?))).collect()
}

//! Reads the tickets of an event from the ledger, which decides when all its holders are refunded.

use std::collections::BTreeSet;

use mojave_client::{Client, ClientError, Pending};
use mojave_types::{AccountId, Answer, Event, EventId, MAX_PAGE_SIZE, Query, Ticket, TicketId, TicketState};

/// Reads the next page of the tickets of `holder`, from the first one of `event`. It may have those of later events.
fn read_ticket_page(
    client: &Client,
    holder: AccountId,
    event: EventId,
    after: Option<TicketId>,
) -> Pending<Vec<Ticket>> {
    let previous_event = match event.number.checked_sub(1) {
        Some(number) => Some(EventId { number, ..event }),
        None => (u128::from_be_bytes(event.issuer.0).checked_sub(1))
            .map(|issuer| EventId { issuer: AccountId(issuer.to_be_bytes()), number: u32::MAX }),
    };
    // No seat has the number `u32::MAX`.
    let after = after.or(previous_event.map(|event| TicketId { event, seat: u32::MAX }));
    let select = |answer| if let Answer::Tickets(tickets) = answer { Some(tickets) } else { None };
    client.read_with(Query::Tickets { holder, after, limit: MAX_PAGE_SIZE }, select)
}

/// Returns the `after` of the next page, if that may have tickets of `event`.
fn find_next_page(page: &[Ticket], event: EventId) -> Option<TicketId> {
    page.get(usize::from(MAX_PAGE_SIZE) - 1).map(|last| last.id).filter(|last| last.event == event)
}

fn read_void_seats(client: &Client, event: EventId) -> Result<BTreeSet<u32>, ClientError> {
    let (mut seats, mut after) = (BTreeSet::new(), None);
    loop {
        let page = read_ticket_page(client, event.issuer, event, after).wait()?;
        let void_tickets =
            page.iter().filter(|ticket| ticket.id.event == event && ticket.state == TicketState::Void);
        seats.extend(void_tickets.map(|ticket| ticket.id.seat));
        after = find_next_page(&page, event);
        if after.is_none() {
            return Ok(seats);
        }
    }
}

/// Returns the number of tickets of `event` that are sold and not void. `state` is its row in the ledger.
pub fn count_unpaid_tickets(client: &Client, event: EventId, state: &Event) -> Result<u64, ClientError> {
    let seat_count: u64 = state.ranges.iter().map(|range| u64::from(range.seat_count)).sum();
    Ok((seat_count - state.unsold_count).saturating_sub(read_void_seats(client, event)?.len() as u64))
}

//! Finds the holders of an event among all accounts of the ledger, for an index whose gaps may hide a holder or a face price.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mojave_client::{Client, ClientError, Pending};
use mojave_indexer::{Holding, HoldingState};
use mojave_types::{
    AccountId, Answer, BUCKET_COUNT, BucketId, Event, EventId, MAX_PAGE_SIZE, Query, Ticket, TicketId,
    TicketState,
};

use super::final_prices::count_seats;

/// The reads of all buckets start together, so that a stopped shard costs one timeout and hides no other bucket.
const MAX_READS_IN_FLIGHT: usize = BUCKET_COUNT;

/// Reads the next page of the tickets of `holder`, from the first one of `event`. It may have those of later events.
pub fn read_ticket_page(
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
pub fn find_next_page(page: &[Ticket], event: EventId) -> Option<TicketId> {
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

fn count_sold_seats(state: &Event) -> u64 {
    count_seats(&state.ranges) - state.unsold_count
}

/// Returns the number of tickets of `event` that are sold and not void. `state` is its row in the ledger.
pub fn count_unpaid_tickets(client: &Client, event: EventId, state: &Event) -> Result<u64, ClientError> {
    Ok(count_sold_seats(state).saturating_sub(read_void_seats(client, event)?.len() as u64))
}

/// Returns every sold ticket of the cancelled `event` that is not void, or `None` if the scan has missed one because it
/// was in transit or a read failed. `state` is its row in the ledger.
pub fn read_unpaid_tickets(
    client: &Client,
    event: EventId,
    state: &Event,
) -> Result<Option<Vec<Holding>>, ClientError> {
    let (mut holdings, _) = read_ledger_holdings(client, event);
    let void_seats = read_void_seats(client, event)?;
    holdings.retain(|holding| !void_seats.contains(&holding.seat));
    Ok(((holdings.len() + void_seats.len()) as u64 >= count_sold_seats(state)).then_some(holdings))
}

/// Reads every page of each of `keys`. `accept_page` returns the `after` of the next one. Returns the errors of failed
/// reads. After the first, it finishes only the started keys, since each further window could take a whole timeout.
fn read_all_pages<Key: Copy, After, Page, Read>(
    keys: impl IntoIterator<Item = Key>,
    start_read: impl Fn(Key, Option<After>) -> Read,
    wait_for_page: impl Fn(Read) -> Result<Page, ClientError>,
    mut accept_page: impl FnMut(Key, Page) -> Option<After>,
) -> Vec<ClientError> {
    let mut first_reads = keys.into_iter().map(|key| (key, start_read(key, None)));
    let (mut reads, mut errors) = (VecDeque::new(), Vec::new());
    loop {
        if errors.is_empty() {
            reads.extend(first_reads.by_ref().take(MAX_READS_IN_FLIGHT - reads.len()));
        }
        let Some((key, read)) = reads.pop_front() else { return errors };
        match wait_for_page(read) {
            Ok(page) => reads.extend(accept_page(key, page).map(|after| (key, start_read(key, Some(after))))),
            Err(error) => errors.push(error),
        }
    }
}

/// Returns the tickets of `event` that are not void, as `Held` and without resale prices, and the errors of failed reads.
pub fn read_ledger_holdings(client: &Client, event: EventId) -> (Vec<Holding>, Vec<ClientError>) {
    let read_accounts = |bucket, after| {
        client.read_with(Query::Accounts { bucket, after, limit: MAX_PAGE_SIZE }, |answer| match answer {
            Answer::Accounts { bucket_total, .. } if bucket_total.tickets == 0 => Some(Vec::new()),
            Answer::Accounts { accounts, .. } => Some(accounts.iter().map(|(id, _)| *id).collect()),
            _ => None,
        })
    };
    let mut accounts = Vec::new();
    let mut errors =
        read_all_pages((0..BUCKET_COUNT as u16).map(BucketId), read_accounts, Pending::wait, |_, page| {
            accounts.extend_from_slice(&page);
            page.get(usize::from(MAX_PAGE_SIZE) - 1).copied()
        });
    // A ticket that moves between two reads may be in both.
    let mut holdings = BTreeMap::new();
    let read_tickets = |holder, after| read_ticket_page(client, holder, event, after);
    errors.extend(read_all_pages(accounts, read_tickets, Pending::wait, |holder, page| {
        for ticket in
            page.iter().filter(|ticket| ticket.id.event == event && ticket.state != TicketState::Void)
        {
            let (seat, state, face_price) = (ticket.id.seat, HoldingState::Held, ticket.terms.face_price);
            holdings
                .insert(seat, Holding { seat, holder, state, face_price, listed_price: 0, resale_price: 0 });
        }
        find_next_page(&page, event)
    }));
    (holdings.into_values().collect(), errors)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn all_buckets_are_read_and_no_key_starts_after_a_timeout() {
        let (has_timed_out, mut page_count) = (Cell::new(false), 0);
        let start_read = |key: usize, _: Option<()>| {
            assert!(!has_timed_out.get(), "the read of key {key} starts after a timeout");
            key
        };
        let wait_for_page = |key: usize| {
            if key.is_multiple_of(2) {
                has_timed_out.set(true);
                return Err(ClientError::Timeout { last_refusal: None });
            }
            Ok(())
        };
        let errors = read_all_pages(0..2 * BUCKET_COUNT, start_read, wait_for_page, |_, ()| {
            page_count += 1;
            None
        });
        assert_eq!([page_count, errors.len()], [BUCKET_COUNT / 2; 2]);
    }
}

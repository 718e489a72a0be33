//! Table `tickets`: where each sold ticket is now, and the listings of each event by price.

use std::collections::BTreeMap;

use mojave_types::{
    AccountId, Amount, Entry, EventId, Operation, ReceiptBody, Status, Step, TicketId, decode,
};

use crate::IndexError;
use crate::database::{Connection, Parameter, Row, run_in_chunks};
use crate::postings::list_entry_tickets;
use crate::returns::has_emitted_return;

/// Its discriminant is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldingState {
    Held = 0,
    Listed = 1,
    Redeemed = 2,
    /// It has left `holder` in a receipt.
    InFlight = 3,
    /// The issuer has taken it back.
    Returned = 4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub seat: u32,
    pub holder: AccountId,
    pub state: HoldingState,
    pub face_price: Amount,
    /// The price of its last listing.
    pub listed_price: Amount,
    /// The price of its last resale to another account since its primary sale, or 0.
    pub resale_price: Amount,
}

fn encode_event(event: EventId) -> Vec<u8> {
    [&event.issuer.0[..], &event.number.to_be_bytes()].concat()
}

fn encode_ticket_key(TicketId { event, seat }: TicketId) -> Vec<u8> {
    [&encode_event(event)[..], &seat.to_be_bytes()].concat()
}

fn encode_listing_key(event: EventId, price: Amount, seat: u32) -> Vec<u8> {
    [&encode_event(event)[..], &price.to_be_bytes(), &seat.to_be_bytes()].concat()
}

/// `row` starts with the fields of [`Holding`].
fn convert_row(row: &Row<'_>) -> Result<Holding, IndexError> {
    use HoldingState::*;
    let state = [Held, Listed, Redeemed, InFlight, Returned].get(row.get_unsigned(2)? as usize).copied();
    Ok(Holding {
        seat: row.get_unsigned(0)? as u32,
        holder: decode(row.get_bytes(1)?)?,
        state: state.ok_or_else(|| IndexError::Damaged("table tickets has an unknown state".into()))?,
        face_price: row.get_unsigned(3)?,
        listed_price: row.get_unsigned(4)?,
        resale_price: row.get_unsigned(5)?,
    })
}

/// Returns the state in which `entry` leaves the tickets that it names, if it changes them.
pub(crate) fn find_new_state(entry: &Entry) -> Option<HoldingState> {
    use {HoldingState as State, Operation::*, ReceiptBody::*};
    let is_settled = entry.status == Status::Settled;
    match &entry.step {
        Step::Request { operation, .. } => match operation {
            ListTicket { .. } | RepriceListing { .. } => is_settled.then_some(State::Listed),
            CancelListing { .. } => is_settled.then_some(State::Held),
            RedeemTicket { .. } => is_settled.then_some(State::Redeemed),
            TransferTicket { .. } | RefundTicket { .. } => {
                (entry.status == Status::Saved).then_some(State::InFlight)
            }
            FreezeAccount
            | UnfreezeAccount
            | OpenAccount { .. }
            | Transfer { .. }
            | Payout { .. }
            | IssueTickets { .. }
            | Purchase { .. }
            | CancelEvent { .. }
            | RotateKey { .. }
            | ScanTicket { .. }
            | SetSaleRules { .. }
            | AdmitAccounts { .. }
            | UpdateSeats { .. }
            | SetRows { .. }
            | HoldSeats { .. }
            | ReleaseSeats { .. }
            | HoldFunds { .. }
            | CaptureFunds { .. }
            | RecallTicket { .. }
            | ReleaseEscrow { .. } => None,
        },
        Step::Receipt(body) => match body {
            Ticket { .. } => is_settled.then_some(State::Held),
            Delivery { .. } | ReturnTicket { .. } => Some(State::Held),
            Scan { .. } => is_settled.then_some(State::Redeemed),
            Order { .. } | Recall { .. } => (!entry.seats.is_empty()).then_some(State::InFlight),
            RefundClaim { .. } if has_emitted_return(entry) == Some(true) => None,
            // Before protocol 4, only the `ReturnTicket` shows that the claim of a free ticket has failed.
            RefundClaim { .. } | Recalled { .. } => Some(State::Returned),
            Open { .. }
            | Credit { .. }
            | Refund { .. }
            | Return { .. }
            | Royalty { .. }
            | Fee { .. }
            | Cancellation { .. }
            | SeatHold { .. }
            | SeatRelease { .. }
            | Capture { .. }
            | Captured { .. }
            | RecallReturn { .. } => None,
        },
        Step::Replay => None,
    }
}

impl Holding {
    fn create_unsold(TicketId { event, seat }: TicketId) -> Self {
        let state = HoldingState::InFlight;
        Self { seat, holder: event.issuer, state, face_price: 0, listed_price: 0, resale_price: 0 }
    }

    fn apply_entry(&mut self, entry: &Entry, state: HoldingState) {
        (self.holder, self.state) = (entry.account, state);
        match &entry.step {
            Step::Request {
                operation: Operation::ListTicket { price, .. } | Operation::RepriceListing { price, .. },
                ..
            } => self.listed_price = *price,
            Step::Receipt(ReceiptBody::Order { event, .. }) => {
                if entry.account == event.issuer {
                    self.resale_price = 0;
                } else if entry.account != entry.key.account {
                    self.resale_price = self.listed_price;
                }
            }
            Step::Receipt(body) => {
                let seat = body
                    .get_seats()
                    .and_then(|(_, seats)| seats.iter().find(|seat| seat.number == self.seat));
                self.face_price = seat.map_or(self.face_price, |seat| seat.terms.face_price);
            }
            Step::Request { .. } | Step::Replay => {}
        }
    }
}

pub(crate) fn apply_entries<'a>(
    connection: &mut Connection,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<(), IndexError> {
    let mut changes: BTreeMap<TicketId, Vec<_>> = BTreeMap::new();
    for entry in entries {
        let Some(state) = find_new_state(entry) else { continue };
        list_entry_tickets(entry)
            .into_iter()
            .for_each(|ticket| changes.entry(ticket).or_default().push((entry, state)));
    }
    if changes.is_empty() { Ok(()) } else { rewrite_rows(connection, &changes) }
}

/// `history` has all entries about `ticket`, oldest first.
pub(crate) fn recompute_resale_price<'a>(
    connection: &mut Connection,
    ticket: TicketId,
    history: impl Iterator<Item = &'a Entry>,
) -> Result<(), IndexError> {
    let mut holding = Holding::create_unsold(ticket);
    for (entry, state) in history.filter_map(|entry| Some((entry, find_new_state(entry)?))) {
        holding.apply_entry(entry, state);
    }
    let parameters =
        [Parameter::from_unsigned(holding.resale_price), Parameter::Bytes(&encode_ticket_key(ticket))];
    connection
        .execute_statement("UPDATE tickets SET resale_price = $1 WHERE ticket = $2", &parameters)
        .map(drop)
}

fn rewrite_rows(
    connection: &mut Connection,
    changes: &BTreeMap<TicketId, Vec<(&Entry, HoldingState)>>,
) -> Result<(), IndexError> {
    let keys: Vec<_> = changes.keys().copied().map(encode_ticket_key).collect();
    let sql = connection.select_dialect(
        "DELETE FROM tickets WHERE ticket IN (SELECT unhex(value) FROM json_each($1)) \
         RETURNING seat, holder, state, face_price, listed_price, resale_price, ticket",
        "DELETE FROM tickets WHERE ticket = ANY($1) \
         RETURNING seat, holder, state, face_price, listed_price, resale_price, ticket",
    );
    let mut old_rows = BTreeMap::new();
    run_in_chunks(keys.len(), |range| {
        old_rows.extend(connection.query_rows(sql, &[Parameter::ByteStrings(&keys[range])], |row| {
            Ok((row.get_bytes(6)?.to_vec(), convert_row(&row)?))
        })?);
        Ok(())
    })?;
    let build_row = |((ticket, entries), key): ((&TicketId, &Vec<_>), &Vec<u8>)| {
        let TicketId { event, seat } = *ticket;
        let mut holding = old_rows.get(key).copied().unwrap_or(Holding::create_unsold(*ticket));
        for &(entry, state) in entries {
            holding.apply_entry(entry, state);
        }
        let is_listed = holding.state == HoldingState::Listed;
        (holding, if is_listed { encode_listing_key(event, holding.listed_price, seat) } else { Vec::new() })
    };
    let new_rows: Vec<_> = changes.iter().zip(&keys).map(build_row).collect();
    let rows = changes.keys().zip(&keys).zip(&new_rows).map(|((ticket, key), (holding, listing_key))| {
        [
            Parameter::Bytes(key),
            Parameter::Bytes(&ticket.event.issuer.0),
            Parameter::Integer(ticket.event.number.into()),
            Parameter::Integer(holding.seat.into()),
            Parameter::Bytes(&holding.holder.0),
            Parameter::Integer(holding.state as i64),
            Parameter::from_unsigned(holding.face_price),
            Parameter::from_unsigned(holding.listed_price),
            Parameter::from_unsigned(holding.resale_price),
            Parameter::Bytes(listing_key),
        ]
    });
    connection.insert_rows("tickets", rows)?;
    Ok(())
}

/// Runs `sql`, which selects the keys above `$1` and below `$2`.
fn read_page(
    connection: &mut Connection,
    sql: &'static str,
    event: EventId,
    after_key: Option<Vec<u8>>,
    limit: usize,
) -> Result<Vec<Holding>, IndexError> {
    let start = after_key.unwrap_or_else(|| encode_event(event));
    let end = [encode_listing_key(event, Amount::MAX, u32::MAX), vec![0]].concat();
    let limit = Parameter::Integer(limit.try_into().unwrap_or(i64::MAX));
    connection
        .query_rows(sql, &[Parameter::Bytes(&start), Parameter::Bytes(&end), limit], |row| convert_row(&row))
}

pub(crate) fn read_holdings(
    connection: &mut Connection,
    event: EventId,
    after_seat: Option<u32>,
    limit: usize,
) -> Result<Vec<Holding>, IndexError> {
    let sql = "SELECT seat, holder, state, face_price, listed_price, resale_price FROM tickets \
               WHERE ticket > $1 AND ticket < $2 ORDER BY ticket LIMIT $3";
    read_page(
        connection,
        sql,
        event,
        after_seat.map(|seat| encode_ticket_key(TicketId { event, seat })),
        limit,
    )
}

/// Returns the events of `issuer` that have ever sold a ticket, in ascending order.
pub(crate) fn read_sold_events(
    connection: &mut Connection,
    issuer: AccountId,
) -> Result<Vec<EventId>, IndexError> {
    let sql = "SELECT event_number FROM tickets WHERE ticket > $1 AND ticket <= $2 ORDER BY ticket LIMIT 1";
    let encode_last_key =
        |number| encode_ticket_key(TicketId { event: EventId { issuer, number }, seat: u32::MAX });
    let (mut events, mut start, end) = (Vec::new(), issuer.0.to_vec(), encode_last_key(u32::MAX));
    loop {
        let parameters = [Parameter::Bytes(&start), Parameter::Bytes(&end)];
        let Some(number) = connection.query_rows(sql, &parameters, |row| row.get_unsigned(0))?.pop() else {
            return Ok(events);
        };
        events.push(EventId { issuer, number: number as u32 });
        start = encode_last_key(number as u32);
    }
}

pub(crate) fn read_listings(
    connection: &mut Connection,
    event: EventId,
    after: Option<(Amount, u32)>,
    limit: usize,
) -> Result<Vec<Holding>, IndexError> {
    let sql = "SELECT seat, holder, state, face_price, listed_price, resale_price FROM tickets \
               WHERE state = 1 AND listing > $1 AND listing < $2 ORDER BY listing LIMIT $3";
    read_page(
        connection,
        sql,
        event,
        after.map(|(price, seat)| encode_listing_key(event, price, seat)),
        limit,
    )
}

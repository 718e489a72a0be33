//! Table `tickets`: where each sold ticket is now, and the listings of each event by price.

use std::collections::BTreeMap;

use mojave_types::{
    AccountId, Amount, CartReceipt, Entry, EventId, LegOffer, OfferedSeat, Operation, ReceiptBody,
    SeatOrigin, Status, Step, TicketId, decode,
};

use crate::database::{Connection, Parameter, Row, run_in_chunks};
use crate::postings::list_entry_tickets;
use crate::returns::has_emitted_return;
use crate::{IndexError, IndexedEntry};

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
    /// It is listed for one buyer.
    Reserved = 5,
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
    let state =
        [Held, Listed, Redeemed, InFlight, Returned, Reserved].get(row.get_unsigned(2)? as usize).copied();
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
fn find_new_state(entry: &Entry) -> Option<HoldingState> {
    use {HoldingState as State, Operation::*, ReceiptBody::*};
    let is_settled = entry.status == Status::Settled;
    match &entry.step {
        Step::Request { operation, .. } => match operation {
            ListTicket { .. } | RepriceListing { .. } => is_settled.then_some(State::Listed),
            ListTicketForBuyer { .. } => is_settled.then_some(State::Reserved),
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
            | Operation::Cart { .. }
            | CancelEvent { .. }
            | RotateKey { .. }
            | ScanTicket { .. }
            | SetSaleRules { .. }
            | AdmitAccounts { .. }
            | UpdateSeats { .. }
            | SetResaleCap { .. }
            | SetRows { .. }
            | HoldSeats { .. }
            | ReleaseSeats { .. }
            | HoldFunds { .. }
            | OpenControlledAccount { .. }
            | AcceptController
            | DebitAccount { .. }
            | ControlAccount { .. }
            | CaptureFunds { .. }
            | RecallTicket { .. }
            | ReleaseEscrow { .. }
            | SetOrderLimits { .. }
            | ScheduleDraw { .. } => None,
        },
        Step::Receipt(body) => match body {
            Ticket { .. } => is_settled.then_some(State::Held),
            Delivery { .. } | ReturnTicket { .. } => Some(State::Held),
            ReceiptBody::Cart(CartReceipt::Leg { .. }) => Some(State::InFlight),
            ReceiptBody::Cart(CartReceipt::Settlement { .. }) => Some(State::Held),
            // `Holding::apply_offer` restores a listing.
            ReceiptBody::Cart(CartReceipt::LegReturn { .. }) => Some(State::Returned),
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
            | SeatGrant { .. }
            | ReceiptBody::Cart(_)
            | Capture { .. }
            | OpenControlled { .. }
            | Debit { .. }
            | Debited { .. }
            | Control { .. }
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

    /// Follows the settlement or the return of `offer` if that has `ticket`.
    fn apply_offer(&mut self, ticket: TicketId, offer: &LegOffer) {
        let seats = offer.sale.iter().filter(|sale| sale.event == ticket.event).flat_map(|sale| &sale.seats);
        for &OfferedSeat { seat, origin } in seats.filter(|offered| offered.seat.number == ticket.seat) {
            self.face_price = seat.terms.face_price;
            match (origin, self.state) {
                (SeatOrigin::Listed { is_reserved: true, .. }, HoldingState::Returned) => {
                    self.state = HoldingState::Reserved
                }
                (SeatOrigin::Listed { .. }, HoldingState::Returned) => self.state = HoldingState::Listed,
                (SeatOrigin::Listed { price, .. }, _) if offer.account != self.holder => {
                    self.resale_price = price
                }
                (SeatOrigin::Listed { .. }, _) => {}
                (SeatOrigin::Unsold | SeatOrigin::Held { .. }, _) => self.resale_price = 0,
            }
        }
    }

    fn apply_entry(&mut self, ticket: TicketId, entry: &Entry, state: HoldingState) {
        let keeps_buyer = self.state == HoldingState::Reserved
            && matches!(entry.step, Step::Request { operation: Operation::RepriceListing { .. }, .. });
        (self.holder, self.state) = (entry.account, if keeps_buyer { self.state } else { state });
        match &entry.step {
            Step::Request {
                operation:
                    Operation::ListTicket { price, .. }
                    | Operation::RepriceListing { price, .. }
                    | Operation::ListTicketForBuyer { price, .. },
                ..
            } => self.listed_price = *price,
            Step::Receipt(ReceiptBody::Order { event, .. }) => {
                if entry.account == event.issuer {
                    self.resale_price = 0;
                } else if entry.account != entry.key.account {
                    self.resale_price = self.listed_price;
                }
            }
            Step::Receipt(ReceiptBody::Cart(receipt)) => {
                receipt.get_carried_offers().iter().for_each(|offer| self.apply_offer(ticket, offer))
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

/// The rows that one commit changes. They are absent from the table until [`Self::insert_rows`].
pub(crate) struct ChangedHoldings(BTreeMap<TicketId, Holding>);

impl ChangedHoldings {
    /// Removes the rows of the tickets that `entries` change.
    pub fn take_rows(connection: &mut Connection, entries: &[IndexedEntry]) -> Result<Self, IndexError> {
        let changes =
            entries.iter().map(|indexed| &indexed.entry).filter(|entry| find_new_state(entry).is_some());
        let keys: Vec<_> = changes.flat_map(list_entry_tickets).map(encode_ticket_key).collect();
        let sql = connection.select_dialect(
            "DELETE FROM tickets WHERE ticket IN (SELECT unhex(value) FROM json_each($1)) \
             RETURNING seat, holder, state, face_price, listed_price, resale_price, issuer, event_number",
            "DELETE FROM tickets WHERE ticket = ANY($1) \
             RETURNING seat, holder, state, face_price, listed_price, resale_price, issuer, event_number",
        );
        let mut rows = BTreeMap::new();
        run_in_chunks(keys.len(), |range| {
            rows.extend(connection.query_rows(sql, &[Parameter::ByteStrings(&keys[range])], |row| {
                let event =
                    EventId { issuer: decode(row.get_bytes(6)?)?, number: row.get_unsigned(7)? as u32 };
                convert_row(&row).map(|holding| (TicketId { event, seat: holding.seat }, holding))
            })?);
            Ok(())
        })?;
        Ok(Self(rows))
    }

    pub fn apply_entry(&mut self, entry: &Entry) {
        let Some(state) = find_new_state(entry) else { return };
        for ticket in list_entry_tickets(entry) {
            self.0.entry(ticket).or_insert(Holding::create_unsold(ticket)).apply_entry(ticket, entry, state);
        }
    }

    pub fn get_listed_price(&self, ticket: TicketId) -> Option<Amount> {
        Some(self.0.get(&ticket)?.listed_price)
    }

    pub fn insert_rows(self, connection: &mut Connection) -> Result<(), IndexError> {
        let encode_keys = |(ticket, holding): (&TicketId, &Holding)| {
            let listing_key = (holding.state == HoldingState::Listed)
                .then(|| encode_listing_key(ticket.event, holding.listed_price, ticket.seat));
            (encode_ticket_key(*ticket), listing_key.unwrap_or_default())
        };
        let keys: Vec<_> = self.0.iter().map(encode_keys).collect();
        let rows = self.0.iter().zip(&keys).map(|((ticket, holding), (key, listing_key))| {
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
        connection.insert_rows("tickets", rows)
    }
}

/// Updates table `frozen_accounts`, whose accounts cannot sell their listings.
pub(crate) fn record_freezes(
    connection: &mut Connection,
    entries: &[IndexedEntry],
) -> Result<(), IndexError> {
    let states = BTreeMap::from_iter(entries.iter().filter_map(|IndexedEntry { entry, .. }| {
        use mojave_types::AccountAction::{Close, Freeze, Unfreeze};
        let is_frozen = match entry.step {
            Step::Request { operation: Operation::FreezeAccount, .. }
            | Step::Receipt(ReceiptBody::Control { action: Freeze | Close }) => true,
            Step::Request { operation: Operation::UnfreezeAccount, .. }
            | Step::Receipt(ReceiptBody::Control { action: Unfreeze }) => false,
            _ => return None,
        };
        (entry.status == Status::Settled).then_some((entry.account, is_frozen))
    }));
    let accounts: Vec<_> = states.keys().map(|account| account.0.to_vec()).collect();
    connection.delete_rows("frozen_accounts", "account", &accounts)?;
    let frozen = states.iter().filter(|(_, is_frozen)| **is_frozen);
    connection.insert_rows("frozen_accounts", frozen.map(|(account, _)| [Parameter::Bytes(&account.0)]))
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
               WHERE state = 1 AND listing > $1 AND listing < $2 \
               AND NOT EXISTS (SELECT 1 FROM frozen_accounts WHERE account = holder) ORDER BY listing LIMIT $3";
    read_page(
        connection,
        sql,
        event,
        after.map(|(price, seat)| encode_listing_key(event, price, seat)),
        limit,
    )
}

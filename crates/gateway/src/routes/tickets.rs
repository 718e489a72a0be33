//! Linearizable reads of tickets and events.

use axum::{Extension, Json};
use mojave_types::{self as types, Answer, MAX_PAGE_SIZE};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::{Path, Query};
use crate::services::{ApiResult, State};
use crate::text::{AccountId, Decimal, OpaqueCursor, PageLimit};

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct EventId {
    issuer: AccountId,
    #[param(format = Int64, maximum = 4294967295_u32)]
    #[schema(format = Int64)]
    number: u32,
}

impl EventId {
    pub fn build_not_found_error(self) -> ApiError {
        ApiError::new(Code::NotFound, format!("account {} has no event {}", self.issuer.0, self.number))
    }
}

impl From<EventId> for types::EventId {
    fn from(id: EventId) -> Self {
        Self { issuer: id.issuer.0, number: id.number }
    }
}

#[derive(Serialize, ToSchema)]
pub struct TicketId {
    event: EventId,
    #[schema(format = Int64)]
    seat: u32,
}

impl From<types::TicketId> for TicketId {
    fn from(types::TicketId { event, seat }: types::TicketId) -> Self {
        Self { event: EventId { issuer: AccountId(event.issuer), number: event.number }, seat }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TicketPath {
    issuer: AccountId,
    #[param(format = Int64, maximum = 4294967295_u32)]
    number: u32,
    #[param(format = Int64, maximum = 4294967295_u32)]
    seat: u32,
}

impl From<TicketPath> for types::TicketId {
    fn from(TicketPath { issuer, number, seat }: TicketPath) -> Self {
        Self { event: EventId { issuer, number }.into(), seat }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct HolderPath {
    pub account: AccountId,
}

#[derive(Serialize, ToSchema)]
pub struct TicketTerms {
    face_price: Decimal,
    royalty_bps: u16,
    resale_cap: Decimal,
}

impl From<types::TicketTerms> for TicketTerms {
    fn from(types::TicketTerms { face_price, royalty_bps, resale_cap }: types::TicketTerms) -> Self {
        Self { face_price: face_price.into(), royalty_bps, resale_cap: resale_cap.into() }
    }
}

/// A `void` ticket was refunded, and stays under its issuer's account.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TicketState {
    Held,
    Listed,
    Redeemed,
    Void,
}

#[derive(Serialize, ToSchema)]
struct Scan {
    #[schema(format = Int64)]
    gate: u32,
    time_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Ticket {
    id: TicketId,
    terms: TicketTerms,
    state: TicketState,
    /// The asking price of a listed ticket.
    price: Option<Decimal>,
    /// Where and at which ledger time a scanner redeemed it.
    scan: Option<Scan>,
}

impl From<types::Ticket> for Ticket {
    fn from(ticket: types::Ticket) -> Self {
        let mut scan = None;
        let (state, price) = match ticket.state {
            types::TicketState::Held => (TicketState::Held, None),
            types::TicketState::Listed { price } => (TicketState::Listed, Some(price.into())),
            types::TicketState::Redeemed => (TicketState::Redeemed, None),
            types::TicketState::Void => (TicketState::Void, None),
            types::TicketState::Scanned { gate, time_ms } => {
                scan = Some(Scan { gate, time_ms });
                (TicketState::Redeemed, None)
            }
        };
        Self { id: ticket.id.into(), terms: ticket.terms.into(), state, price, scan }
    }
}

/// Asks for one row more than `limit`, which shows whether there is a next page.
pub fn add_lookahead(limit: PageLimit) -> u16 {
    (limit.0 + 1).min(MAX_PAGE_SIZE)
}

/// Removes the extra row, and returns the last row if a next page may exist.
pub fn truncate_page<T: Copy>(rows: &mut Vec<T>, limit: PageLimit) -> Option<T> {
    let may_have_more = rows.len() >= add_lookahead(limit).into();
    rows.truncate(limit.0.into());
    rows.last().copied().filter(|_| may_have_more)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TicketPageQuery {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{48}$")]
    cursor: Option<OpaqueCursor<types::TicketId>>,
    #[serde(default)]
    limit: PageLimit,
}

#[derive(Serialize, ToSchema)]
pub struct TicketPage {
    items: Vec<Ticket>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<types::TicketId>>,
}

/// List an account's tickets
///
/// In ascending order of id. An issuer's unsold seats are not included.
#[utoipa::path(get, path = "/v1/accounts/{account}/tickets", tag = "tickets", params(HolderPath, TicketPageQuery),
    responses((status = OK, description = "One page", body = TicketPage), ErrorResponses))]
pub async fn list_tickets(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(path): Path<HolderPath>,
    Query(page): Query<TicketPageQuery>,
) -> ApiResult<TicketPage> {
    let after = page.cursor.map(|cursor| cursor.0);
    let query = types::Query::Tickets { holder: path.account.0, after, limit: add_lookahead(page.limit) };
    let select = |answer| if let Answer::Tickets(tickets) = answer { Some(tickets) } else { None };
    let mut tickets = services.read_page(caller, query, select).await?;
    let next_cursor = truncate_page(&mut tickets, page.limit).map(|ticket| OpaqueCursor(ticket.id));
    Ok(Json(TicketPage { items: tickets.into_iter().map(Ticket::from).collect(), next_cursor }))
}

/// Read a ticket that an account holds
#[utoipa::path(get, path = "/v1/accounts/{account}/tickets/{issuer}/{number}/{seat}", tag = "tickets",
    params(HolderPath, TicketPath), responses((status = OK, description = "The ticket", body = Ticket), ErrorResponses))]
pub async fn get_ticket(
    services: State,
    Path(holder): Path<HolderPath>,
    Path(path): Path<TicketPath>,
) -> ApiResult<Ticket> {
    let holder = holder.account.0;
    let select = |answer| if let Answer::Ticket(ticket) = answer { Some(ticket) } else { None };
    let ticket = services.read_row(types::Query::Ticket { holder, ticket: path.into() }, select).await?;
    let ticket = ticket
        .ok_or_else(|| ApiError::new(Code::NotFound, format!("account {holder} does not hold the ticket")))?;
    Ok(Json(ticket.into()))
}

#[derive(Serialize, ToSchema)]
struct SeatRange {
    #[schema(format = Int64)]
    first_seat: u32,
    seat_count: u32,
    terms: TicketTerms,
    /// The ledger time from which the primary sale is open.
    opens_at_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Event {
    id: EventId,
    ranges: Vec<SeatRange>,
    unsold_count: u64,
    is_cancelled: bool,
}

/// Read an event
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}", tag = "tickets", params(EventId),
    responses((status = OK, description = "The event", body = Event), ErrorResponses))]
pub async fn get_event(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
) -> ApiResult<Event> {
    let select = |answer| if let Answer::Event(event) = answer { Some(event) } else { None };
    let event = services
        .read_page(caller, types::Query::Event(id.into()), select)
        .await?
        .ok_or_else(|| id.build_not_found_error())?;
    let convert_range = |types::SeatRange { first_seat, seat_count, terms, opens_at_ms }| SeatRange {
        first_seat,
        seat_count,
        terms: terms.into(),
        opens_at_ms,
    };
    let ranges = event.ranges.into_iter().map(convert_range).collect();
    Ok(Json(Event { id, ranges, unsold_count: event.unsold_count, is_cancelled: event.is_cancelled }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SeatPageQuery {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{8}$")]
    pub cursor: Option<OpaqueCursor<u32>>,
    #[serde(default)]
    pub limit: PageLimit,
}

#[derive(Serialize, ToSchema)]
pub struct SeatPage {
    items: Vec<u32>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<OpaqueCursor<u32>>,
}

/// List an event's unsold seats
///
/// In ascending order. An unknown event has none.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/unsold-seats", tag = "tickets",
    params(EventId, SeatPageQuery), responses((status = OK, description = "One page", body = SeatPage), ErrorResponses))]
pub async fn list_unsold_seats(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
    Query(page): Query<SeatPageQuery>,
) -> ApiResult<SeatPage> {
    let first_seat = page.cursor.map_or(0, |cursor| cursor.0);
    let query = types::Query::UnsoldSeats { event: id.into(), first_seat, limit: add_lookahead(page.limit) };
    let select = |answer| if let Answer::UnsoldSeats(seats) = answer { Some(seats) } else { None };
    let mut items = services.read_page(caller, query, select).await?;
    let next_cursor =
        truncate_page(&mut items, page.limit).and_then(|seat| seat.checked_add(1)).map(OpaqueCursor);
    Ok(Json(SeatPage { items, next_cursor }))
}

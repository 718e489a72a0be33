//! The reads of `mojave ticket`.

use std::fmt::Write;

use anyhow::{Context, Result, bail, ensure};
use mojave_types::{
    Amount, Answer, EventId, MAX_PAGE_SIZE, ProtocolVersion, Query, RangeAvailability, SeatState, Ticket,
    TicketState, TicketTerms,
};
use serde_json::{Value, json};

use super::availability::{read_availability, supports_availability};
use super::sale::read_sale;
use crate::session::Session;

/// `show-event` lists this many of the lowest unsold seats.
const LISTED_SEAT_COUNT: u16 = 20;

fn describe_terms(terms: &TicketTerms) -> (String, Value) {
    let TicketTerms { face_price, royalty_bps, resale_cap } = *terms;
    let cap = if resale_cap == Amount::MAX { "none".to_owned() } else { resale_cap.to_string() };
    let json = json!({
        "face_price": face_price.to_string(), "royalty_bps": royalty_bps, "resale_cap": resale_cap.to_string(),
    });
    (format!("face price {face_price}, royalty {royalty_bps} bps, resale cap {cap}"), json)
}

pub fn show_tickets(session: &Session, account: &str) -> Result<()> {
    let holder = session.names.resolve_account(account)?;
    session.client.get_account(holder).wait()?.with_context(|| format!("account {holder} does not exist"))?;
    let mut tickets: Vec<Ticket> = Vec::new();
    loop {
        let query =
            Query::Tickets { holder, after: tickets.last().map(|ticket| ticket.id), limit: MAX_PAGE_SIZE };
        let Answer::Tickets(page) = session.client.read(query).wait()?.answer else { break };
        tickets.extend(&page);
        if page.len() < MAX_PAGE_SIZE.into() {
            break;
        }
    }
    let mut text = if tickets.is_empty() { "no tickets".to_owned() } else { String::new() };
    let mut rows = Vec::new();
    for Ticket { id, terms, state } in tickets {
        let name = format!("{}/{}/{}", id.event.issuer, id.event.number, id.seat);
        let (state, price) = match state {
            TicketState::Held => ("held", None),
            TicketState::Listed { price } => ("listed", Some(price.to_string())),
            TicketState::Redeemed | TicketState::Scanned { .. } => ("redeemed", None),
            TicketState::Void => ("void", None),
        };
        let (terms_text, terms_json) = describe_terms(&terms);
        let price_text = price.as_ref().map(|price| format!(" at {price}")).unwrap_or_default();
        writeln!(text, "{name}  {state}{price_text}  ({terms_text})")?;
        rows.push(json!({ "ticket": name, "state": state, "listed_price": price, "terms": terms_json }));
    }
    session.options.print(text, rows)
}

pub fn show_event(session: &Session, name: &str) -> Result<()> {
    let id = session.names.resolve_event(name)?;
    let seats =
        session.client.read(Query::UnsoldSeats { event: id, first_seat: 0, limit: LISTED_SEAT_COUNT });
    let (Answer::Event(Some(event)), Answer::UnsoldSeats(seats)) =
        (session.client.read(Query::Event(id)).wait()?.answer, seats.wait()?.answer)
    else {
        bail!("event {name} does not exist");
    };
    let mut text = format!("event     {}/{}\n", id.issuer, id.number);
    writeln!(text, "cancelled {}", if event.is_cancelled { "yes" } else { "no" })?;
    let mut ranges = Vec::new();
    for range in &event.ranges {
        let (terms_text, terms_json) = describe_terms(&range.terms);
        let last_seat = range.first_seat.saturating_add(range.seat_count).saturating_sub(1);
        let opening = if range.opens_at_ms > 0 {
            format!(", opens at {} ms", range.opens_at_ms)
        } else {
            String::new()
        };
        writeln!(text, "seats     {} to {last_seat}: {terms_text}{opening}", range.first_seat)?;
        ranges.push(json!({
            "first_seat": range.first_seat, "seat_count": range.seat_count, "terms": terms_json,
            "opens_at_ms": range.opens_at_ms,
        }));
    }
    writeln!(text, "unsold    {}, the lowest being {seats:?}", event.unsold_count)?;
    let json = json!({
        "event": id, "is_cancelled": event.is_cancelled, "ranges": ranges, "unsold_count": event.unsold_count,
        "lowest_unsold_seats": seats,
    });
    session.options.print(text, json)
}

fn read_seat_states(session: &Session, event: EventId) -> Result<Vec<(u32, SeatState)>> {
    if supports_availability(session, event)? {
        let (_, _, availability) = read_availability(session, event)?;
        return Ok(availability.ranges.iter().flat_map(RangeAvailability::list_seats).collect());
    }
    let mut seats: Vec<(u32, SeatState)> = Vec::new();
    loop {
        let first_seat = seats.last().map_or(0, |(seat, _)| seat.saturating_add(1));
        let select = |answer| if let Answer::SeatMap(page) = answer { Some(page) } else { None };
        let page = session
            .client
            .read_with(Query::SeatMap { event, first_seat, limit: MAX_PAGE_SIZE }, select)
            .wait()?;
        seats.extend(page.iter().map(|status| (status.seat, status.state)));
        if page.len() < MAX_PAGE_SIZE.into() {
            return Ok(seats);
        }
    }
}

pub fn show_sale(session: &Session, name: &str) -> Result<()> {
    let event = session.names.resolve_event(name)?;
    let sale = read_sale(session, event)?;
    let seats = read_seat_states(session, event)?;
    let mut text = format!("rules     {}\nescrow    {}\n", json!(sale.rules), sale.escrow);
    let mut spans = Vec::new();
    for span in seats.chunk_by(|a, b| a.1 == b.1 && a.0.checked_add(1) == Some(b.0)) {
        let (first_seat, last_seat, state) = (span[0].0, span[span.len() - 1].0, json!(span[0].1));
        writeln!(text, "seats     {first_seat} to {last_seat}: {}", state.as_str().unwrap_or_default())?;
        spans.push(json!({ "first_seat": first_seat, "seat_count": span.len(), "state": state }));
    }
    session
        .options
        .print(text, json!({ "rules": sale.rules, "escrow": sale.escrow.to_string(), "seats": spans }))
}

pub fn show_limits(session: &Session, name: &str) -> Result<()> {
    let event = session.names.resolve_event(name)?;
    let version = session.client.fetch_protocol_version(event.issuer)?;
    ensure!(version >= ProtocolVersion::V5, "order limits need protocol 5, but {version} is active");
    let select = |answer| if let Answer::OrderLimits(limits) = answer { Some(limits) } else { None };
    let limits = session.client.read_with(Query::OrderLimits(event), select).wait()?;
    let limits = limits.with_context(|| format!("event {}/{} does not exist", event.issuer, event.number))?;
    let format_limit =
        |limit: Option<u32>, default: &str| limit.map_or(default.to_owned(), |count| count.to_string());
    let text = format!(
        "orders per second  {}\nholds per account  {}",
        format_limit(limits.orders_per_s, "automatic"),
        format_limit(limits.max_holds_per_account, "unlimited")
    );
    session.options.print(text, json!(limits))
}

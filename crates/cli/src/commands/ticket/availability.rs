//! The states of an event's seats, with one read per 524,288.

use std::fmt::Write;

use anyhow::{Context, Result, bail, ensure};
use mojave_client::ReadResult;
use mojave_types::{
    Answer, Availability, EventId, Height, MIN_AVAILABILITY_PROTOCOL, Query, RangeAvailability, ShardId,
};
use serde_json::{Value, json};

use crate::session::Session;

pub fn supports_availability(session: &Session, event: EventId) -> Result<bool> {
    Ok(session.client.fetch_protocol_version(event.issuer)? >= MIN_AVAILABILITY_PROTOCOL)
}

/// Reads all pages at one height.
pub fn read_availability(session: &Session, event: EventId) -> Result<(ShardId, Height, Availability)> {
    let extract_page = |answer| match answer {
        Answer::Availability(Some(page)) => Ok(page),
        _ => bail!("event {}/{} does not exist", event.issuer, event.number),
    };
    let ReadResult { shard, height, answer } =
        session.client.read(Query::Availability { event, page: 0 }).wait()?;
    let mut availability = extract_page(answer)?;
    let start_read = |page| session.client.read_at(shard, height, Query::Availability { event, page });
    for read in (1..availability.page_count).map(start_read).collect::<Vec<_>>() {
        let read = read.wait().context("cannot read the event's further seats at the same height")?;
        availability.ranges.extend(extract_page(read.answer)?.ranges);
    }
    Ok((shard, height, availability))
}

fn describe_counts([available, held, sold, withdrawn]: [u64; 4]) -> (String, Value) {
    let json = json!({ "available": available, "held": held, "sold": sold, "withdrawn": withdrawn });
    (format!("{available} available, {held} held, {sold} sold, {withdrawn} withdrawn"), json)
}

pub fn show_availability(session: &Session, name: &str) -> Result<()> {
    let event = session.names.resolve_event(name)?;
    ensure!(
        supports_availability(session, event)?,
        "availability needs protocol {MIN_AVAILABILITY_PROTOCOL}; run `mojave protocol activate`, or `mojave ticket show-sale`"
    );
    let (shard, height, availability) = read_availability(session, event)?;
    let (total_text, total_json) = describe_counts(availability.sum_counts());
    let mut text = format!("height    {height} of shard {shard}\n");
    writeln!(
        text,
        "cancelled {}\ntotal     {total_text}",
        if availability.is_cancelled { "yes" } else { "no" }
    )?;
    let mut ranges = Vec::new();
    for RangeAvailability { range, counts, .. } in &availability.ranges {
        let (counts_text, counts_json) = describe_counts(counts.map(u64::from));
        let last_seat = range.first_seat.saturating_add(range.seat_count).saturating_sub(1);
        writeln!(text, "seats     {} to {last_seat}: {counts_text}", range.first_seat)?;
        ranges.push(
            json!({ "first_seat": range.first_seat, "seat_count": range.seat_count, "counts": counts_json }),
        );
    }
    let json = json!({
        "event": event, "shard": shard, "height": height, "is_cancelled": availability.is_cancelled,
        "counts": total_json, "ranges": ranges,
    });
    session.options.print(text, json)
}

//! Schedules an event's draw, and shows its verified seed with a buyer's admission time.

use std::fmt::Write as _;

use anyhow::{Context, Result, ensure};
use mojave_types::{Answer, DrawSchedule, Operation, ProtocolVersion, Query};
use serde_json::json;

use super::EventNumberArgument;
use crate::session::{Names, Session};

#[derive(clap::Args)]
pub struct ScheduleArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// Draw the seed at this time, in milliseconds since the Unix epoch; it can never be postponed
    #[arg(long, value_name = "TIME")]
    closes_at_ms: u64,
    /// Admit the lowest rank at this time
    #[arg(long, value_name = "TIME")]
    starts_at_ms: u64,
    /// Admit the highest rank at this time, and the accounts that were opened after the close
    #[arg(long, value_name = "TIME")]
    ends_at_ms: u64,
}

pub fn build_schedule(fields: ScheduleArguments, _: &Names) -> Result<Operation> {
    let ScheduleArguments { event, closes_at_ms, starts_at_ms, ends_at_ms } = fields;
    ensure!(
        [closes_at_ms, starts_at_ms, ends_at_ms].is_sorted(),
        "--closes-at-ms, --starts-at-ms and --ends-at-ms must not decrease, got {closes_at_ms}, {starts_at_ms} and {ends_at_ms}"
    );
    let schedule = DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms };
    Ok(Operation::ScheduleDraw { event_number: event.event_number, schedule })
}

#[derive(clap::Args)]
pub struct ShowArguments {
    event: String,
    /// Also show the rank and the admission time of this account
    #[arg(long)]
    account: Option<String>,
}

pub fn show_draw(session: &Session, arguments: ShowArguments) -> Result<()> {
    let event = session.names.resolve_event(&arguments.event)?;
    let buyer = arguments.account.map(|name| session.names.resolve_account(&name)).transpose()?;
    let version = session.client.fetch_protocol_version(buyer.unwrap_or(event.issuer))?;
    ensure!(version >= ProtocolVersion::V5, "draws need protocol 5, but {version} is active");
    let select = |answer| {
        if let Answer::Draw { draw, opened_at_ms } = answer { Some((draw, opened_at_ms)) } else { None }
    };
    let query = Query::Draw { event, account: buyer.unwrap_or(event.issuer) };
    let (draw, opened_at_ms) = session.client.read_with(query, select).wait()?;
    let draw = draw.with_context(|| format!("event {}/{} has no draw", event.issuer, event.number))?;

    let DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms } = draw.schedule;
    let mut text =
        format!("closes at   {closes_at_ms}\nstarts at   {starts_at_ms}\nends at     {ends_at_ms}\n");
    match &draw.seed {
        Some(seed) => {
            ensure!(
                seed.verify(session.client.network(), event),
                "the shares do not prove the seed {}",
                seed.value
            );
            write!(text, "seed        {}, verified from {} shares", seed.value, seed.shares.len())?;
        }
        None => text += "seed        not drawn yet",
    }
    let Some(account) = buyer else { return session.options.print(text, json!(draw)) };
    let rank = draw.seed.as_ref().map(|seed| seed.compute_rank(account));
    let admitted_at_ms = rank.map(|_| draw.compute_admission_time_ms(account, opened_at_ms));
    if let Some((rank, time_ms)) = rank.zip(admitted_at_ms) {
        let position = match opened_at_ms > closes_at_ms {
            true => "last, since the account was opened after the close".to_owned(),
            false => format!("behind {:.2}% of all accounts", f64::from(rank) / 2_f64.powi(32) * 100.0),
        };
        write!(text, "\nrank        {rank}, {position}\nadmitted at {time_ms}")?;
    }
    let document =
        json!({ "draw": draw, "opened_at_ms": opened_at_ms, "rank": rank, "admitted_at_ms": admitted_at_ms });
    session.options.print(text, document)
}

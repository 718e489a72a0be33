//! The arguments of the issuer's commands that set up a sale or take a ticket back.

use anyhow::{Context, Result, ensure};
use mojave_types::{
    Amount, Answer, EventId, MAX_ORDERS_PER_S, Operation, OrderLimits, Query, RefundPolicy, SaleRules,
    SeatSpan,
};

use super::EventNumberArgument;
use crate::session::{Names, Session};

/// Parses `FIRST-LAST`, or one seat.
pub fn parse_span(text: &str) -> Result<SeatSpan> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first_seat, last_seat): (u32, u32) = (first.parse()?, last.parse()?);
    ensure!(first_seat <= last_seat, "the first seat must be at most the last, got {text}");
    Ok(SeatSpan { first_seat, seat_count: (last_seat - first_seat).saturating_add(1) })
}

pub fn read_sale(session: &Session, event: EventId) -> Result<mojave_types::Sale> {
    let select = |answer| if let Answer::Sale(sale) = answer { Some(sale) } else { None };
    let sale = session.client.read_with(Query::Sale(event), select).wait()?;
    sale.with_context(|| format!("event {}/{} does not exist", event.issuer, event.number))
}

#[derive(Clone, clap::ValueEnum)]
enum PolicyArgument {
    FacePrice,
    ResalePrice,
}

#[derive(clap::Args)]
pub struct RulesArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The most seats that one account buys and holds
    #[arg(long, value_name = "COUNT")]
    max_tickets_per_account: Option<u32>,
    /// Allow seat holds of this duration
    #[arg(long, value_name = "DURATION", value_parser = clap::value_parser!(u32).range(1..))]
    hold_ms: Option<u32>,
    /// Until this time, in milliseconds since the Unix epoch, sell only to admitted accounts
    #[arg(long, value_name = "TIME")]
    presale_ends_at_ms: Option<u64>,
    /// Reserve the proceeds for refunds until this time; it can only be postponed
    #[arg(long, value_name = "TIME")]
    escrow_until_ms: Option<u64>,
    /// What a cancellation pays for a resold ticket [default: face-price]
    #[arg(long, value_name = "POLICY")]
    refund_policy: Option<PolicyArgument>,
}

pub fn build_rules(fields: RulesArguments, _: &Names) -> Result<Operation> {
    let RulesArguments {
        event,
        max_tickets_per_account,
        hold_ms,
        presale_ends_at_ms,
        escrow_until_ms,
        refund_policy,
    } = fields;
    let refund_policy = refund_policy.map(|policy| match policy {
        PolicyArgument::FacePrice => RefundPolicy::FacePrice,
        PolicyArgument::ResalePrice => RefundPolicy::ResalePrice,
    });
    let rules =
        SaleRules { max_tickets_per_account, hold_ms, presale_ends_at_ms, escrow_until_ms, refund_policy };
    Ok(Operation::SetSaleRules { event_number: event.event_number, rules })
}

#[derive(clap::Args)]
pub struct LimitsArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The purchases and holds per second that reach the issuer; the rest are rejected as oversubscribed
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_ORDERS_PER_S)))]
    orders_per_s: Option<u32>,
    /// The most holds that one account is ever granted, expired and released ones included
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    max_holds_per_account: Option<u32>,
}

pub fn build_limits(fields: LimitsArguments, _: &Names) -> Result<Operation> {
    let LimitsArguments { event, orders_per_s, max_holds_per_account } = fields;
    let limits = OrderLimits { orders_per_s, max_holds_per_account };
    Ok(Operation::SetOrderLimits { event_number: event.event_number, limits })
}

#[derive(clap::Args)]
pub struct AdmitArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// Up to 32 accounts
    #[arg(value_name = "ACCOUNT", required = true)]
    accounts: Vec<String>,
    /// End their admission instead
    #[arg(long)]
    remove: bool,
}

pub fn build_admission(fields: AdmitArguments, names: &Names) -> Result<Operation> {
    let accounts =
        fields.accounts.iter().map(|account| names.resolve_account(account)).collect::<Result<_>>()?;
    Ok(Operation::AdmitAccounts {
        event_number: fields.event.event_number,
        accounts,
        is_admitted: !fields.remove,
    })
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true).multiple(true)))]
pub struct UpdateArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The seats to change
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_span)]
    seats: SeatSpan,
    /// The new face price; the resale cap stays, and `set-resale-cap` changes it
    #[arg(long, group = "change", value_name = "AMOUNT")]
    price: Option<Amount>,
    /// The new start of the sale, in milliseconds since the Unix epoch
    #[arg(long, group = "change", value_name = "TIME")]
    opens_at_ms: Option<u64>,
    /// Take up to 2,048 seats off sale
    #[arg(long, group = "change", conflicts_with = "restore")]
    withdraw: bool,
    /// Put up to 2,048 withdrawn seats back on sale
    #[arg(long, group = "change")]
    restore: bool,
}

pub fn build_update(fields: UpdateArguments, _: &Names) -> Result<Operation> {
    let UpdateArguments { event, seats, price: face_price, opens_at_ms, withdraw, restore } = fields;
    let is_withdrawn = (withdraw || restore).then_some(withdraw);
    Ok(Operation::UpdateSeats {
        event_number: event.event_number,
        seats,
        face_price,
        opens_at_ms,
        is_withdrawn,
    })
}

#[derive(clap::Args)]
pub struct ResaleCapArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The seats to change; sold and held ones keep their cap
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_span)]
    seats: SeatSpan,
    /// The highest resale price, or 18446744073709551615 for none
    #[arg(long, value_name = "AMOUNT")]
    resale_cap: Amount,
}

pub fn build_resale_cap(fields: ResaleCapArguments, _: &Names) -> Result<Operation> {
    let ResaleCapArguments { event, seats, resale_cap } = fields;
    Ok(Operation::SetResaleCap { event_number: event.event_number, seats, resale_cap })
}

#[derive(clap::Args)]
pub struct RowsArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The first seat of the first row
    #[arg(long, value_name = "SEAT", default_value_t = 1)]
    first_seat: u32,
    /// The number of seats in each of up to 256 rows, 2,048 in all
    #[arg(long, value_name = "COUNT,...", value_delimiter = ',', required = true)]
    lengths: Vec<u16>,
}

pub fn build_rows(fields: RowsArguments, _: &Names) -> Result<Operation> {
    let RowsArguments { event, first_seat, lengths: row_lengths } = fields;
    Ok(Operation::SetRows { event_number: event.event_number, first_seat, row_lengths })
}

#[derive(clap::Args)]
pub struct RecallArguments {
    /// ISSUER/NUMBER/SEAT
    ticket: String,
    /// The account that has the ticket
    #[arg(long, value_name = "ACCOUNT")]
    holder: String,
    /// The part of the face price to pay back; 0 revokes the ticket
    #[arg(long, value_name = "AMOUNT")]
    refund: Amount,
    /// A further payment, which never comes from the escrow
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    premium: Amount,
}

pub fn build_recall(fields: RecallArguments, names: &Names) -> Result<Operation> {
    let RecallArguments { ticket, holder, refund, premium } = fields;
    Ok(Operation::RecallTicket {
        ticket: names.resolve_ticket(&ticket)?,
        holder: names.resolve_account(&holder)?,
        refund,
        premium,
    })
}

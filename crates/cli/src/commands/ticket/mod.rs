//! `mojave ticket`.

mod availability;
mod draw;
mod final_prices;
mod gate;
mod ledger_holdings;
mod open_recalls;
mod premiums;
mod refund_event;
mod sale;
mod show;

use anyhow::{Result, ensure};
use mojave_types::{
    Amount, BASIS_POINTS, MAX_SEATS_PER_ISSUE, MAX_SEATS_PER_PURCHASE, Operation, SeatChoice, SeatRange,
    SeatSpan, TicketTerms,
};

use crate::session::{Names, NetworkArguments, SignerArguments};

/// Issue, hold, buy, resell, transfer, scan and refund tickets
///
/// An event is ISSUER/NUMBER and a ticket is ISSUER/NUMBER/SEAT, such as promoter/1/42. Amounts are minor units.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put a range of seats on sale, and create the event if it is new
    Issue(Signed<IssueArguments>),
    /// Replace all rules of an event's sale; an omitted rule no longer applies
    SetRules(Signed<sale::RulesArguments>),
    /// Replace an event's order rate and its limit on holds; without --orders-per-s the rate is automatic
    SetLimits(Signed<sale::LimitsArguments>),
    /// Admit an event's buyers in a random order, or change the times of that draw
    ScheduleDraw(Signed<draw::ScheduleArguments>),
    /// Admit accounts to an event's presale
    Admit(Signed<sale::AdmitArguments>),
    /// Divide seats into rows, for --adjacent
    SetRows(Signed<sale::RowsArguments>),
    /// Reprice, reschedule, withdraw or restore unsold seats
    UpdateSeats(Signed<sale::UpdateArguments>),
    /// Change the highest resale price of unsold seats
    SetResaleCap(Signed<sale::ResaleCapArguments>),
    /// Take seats off sale for a checkout; `buy --held` confirms it
    Hold(Signed<OrderArguments>),
    /// End a hold of seats
    Release(Signed<ReleaseArguments>),
    /// Buy seats from their issuer, or listed tickets from their holder
    Buy(Signed<BuyArguments>),
    /// Offer a ticket for resale
    List(Signed<NewListingArguments>),
    /// Change the price of a listed ticket
    Reprice(Signed<ListArguments>),
    /// Withdraw a ticket from resale
    CancelListing(Signed<TicketArgument>),
    /// Give a ticket to another account
    Transfer(Signed<TransferArguments>),
    /// Use a ticket at the gate, which works once
    Redeem(Signed<TicketArgument>),
    /// Print a short-lived token with which a scanner can redeem a ticket
    Token(gate::TokenArguments),
    /// Redeem the ticket of a token, with the scanner's key
    Scan(Signed<gate::ScanArguments>),
    /// End an event's primary sale and allow refunds
    CancelEvent(Signed<EventNumberArgument>),
    /// Return a ticket of a cancelled event for its face price
    Refund(Signed<TicketArgument>),
    /// Refund every holder of a cancelled event, by its refund policy; it is safe to repeat
    RefundEvent(refund_event::RefundArguments),
    /// Take a ticket back from its holder, with or without a refund
    Recall(Signed<sale::RecallArguments>),
    /// Free an event's proceeds, and pay the fee on them
    ReleaseEscrow(Signed<EventNumberArgument>),
    /// Show the tickets of an account
    Show { account: String },
    /// Show an event's seat ranges and unsold seats
    ShowEvent { event: String },
    /// Show an event's rules, its escrow and the state of each seat
    ShowSale { event: String },
    /// Show the order rate and the limit on holds that an event's issuer has set
    ShowLimits { event: String },
    /// Show an event's draw, verify its seed, and compute an account's admission time
    ShowDraw(draw::ShowArguments),
    /// Count an event's available, held, sold and withdrawn seats by range
    ShowAvailability { event: String },
}

#[derive(clap::Args)]
struct Signed<T: clap::Args> {
    #[command(flatten)]
    fields: T,
    /// The signer's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, value_name = "KEY")]
    from: String,
    #[command(flatten)]
    signer: SignerArguments,
}

#[derive(clap::Args)]
struct TicketArgument {
    /// ISSUER/NUMBER/SEAT
    ticket: String,
}

#[derive(clap::Args)]
struct EventNumberArgument {
    /// The number of the signer's event
    #[arg(long = "event", value_name = "NUMBER")]
    event_number: u32,
}

#[derive(clap::Args)]
struct IssueArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The number of seats
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SEATS_PER_ISSUE)))]
    count: u32,
    /// The number of the first seat
    #[arg(long, value_name = "SEAT", default_value_t = 1)]
    first_seat: u32,
    /// The face price of each seat
    #[arg(long, value_name = "AMOUNT")]
    price: Amount,
    /// The issuer's share of each resale, in basis points
    #[arg(long, value_name = "BPS", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=i64::from(BASIS_POINTS)))]
    royalty_bps: u16,
    /// The highest resale price [default: none]
    #[arg(long, value_name = "AMOUNT")]
    resale_cap: Option<Amount>,
    /// The start of the sale, in milliseconds since the Unix epoch
    #[arg(long, value_name = "TIME", default_value_t = 0)]
    opens_at_ms: u64,
}

#[derive(clap::Args)]
struct OrderArguments {
    /// ISSUER/NUMBER
    event: String,
    /// Take all of these seats or none
    #[arg(long, value_name = "SEAT,...", value_delimiter = ',', conflicts_with = "count")]
    seats: Vec<u32>,
    /// Take this many of the lowest available seats
    #[arg(long, default_value_t = 1)]
    count: u8,
    /// Take only neighbors in one row
    #[arg(long, conflicts_with = "seats")]
    adjacent: bool,
    /// Take the neighbors from these seats
    #[arg(long, value_name = "FIRST-LAST", value_parser = sale::parse_span, requires = "adjacent", conflicts_with = "seats")]
    within: Option<SeatSpan>,
    /// The most to pay; the change is returned
    #[arg(long, value_name = "AMOUNT")]
    max_total: Amount,
}

#[derive(clap::Args)]
struct ReleaseArguments {
    /// ISSUER/NUMBER
    event: String,
    /// The held seats
    #[arg(long, value_name = "SEAT,...", value_delimiter = ',', required = true)]
    seats: Vec<u32>,
}

#[derive(clap::Args)]
pub struct BuyArguments {
    #[command(flatten)]
    order: OrderArguments,
    /// Confirm the hold of --seats
    // clap waives `requires` if an argument that conflicts with the required one is present.
    #[arg(long, requires = "seats", conflicts_with_all = ["seller", "count", "adjacent", "within"])]
    held: bool,
    /// Buy listed tickets from this account instead of the issuer
    #[arg(long, value_name = "ACCOUNT", requires = "seats", conflicts_with_all = ["count", "adjacent", "within"])]
    seller: Option<String>,
}

#[derive(clap::Args)]
struct ListArguments {
    /// ISSUER/NUMBER/SEAT
    ticket: String,
    /// The resale price
    #[arg(long, value_name = "AMOUNT")]
    price: Amount,
}

#[derive(clap::Args)]
struct NewListingArguments {
    #[command(flatten)]
    listing: ListArguments,
    /// Let only this account buy it, which also replaces a public listing
    #[arg(long, value_name = "ACCOUNT")]
    buyer: Option<String>,
}

#[derive(clap::Args)]
struct TransferArguments {
    /// ISSUER/NUMBER/SEAT
    ticket: String,
    /// The recipient: an account id or one of its keys
    #[arg(long, value_name = "ACCOUNT")]
    to: String,
}

impl<T: clap::Args> Signed<T> {
    fn execute(
        self,
        network: NetworkArguments,
        build: impl FnOnce(T, &Names) -> Result<Operation>,
    ) -> Result<()> {
        let session = network.connect()?;
        self.signer.execute(&session, &self.from, build(self.fields, &session.names)?)
    }
}

fn build_issue(fields: IssueArguments, _: &Names) -> Result<Operation> {
    let terms = TicketTerms {
        face_price: fields.price,
        royalty_bps: fields.royalty_bps,
        resale_cap: fields.resale_cap.unwrap_or(Amount::MAX),
    };
    let range = SeatRange {
        first_seat: fields.first_seat,
        seat_count: fields.count,
        terms,
        opens_at_ms: fields.opens_at_ms,
    };
    Ok(Operation::IssueTickets { event_number: fields.event.event_number, range })
}

fn build_choice(order: &OrderArguments, is_held: bool) -> Result<SeatChoice> {
    let OrderArguments { count, adjacent, within, .. } = *order;
    let mut seats = order.seats.clone();
    let seat_count = if seats.is_empty() { count.into() } else { seats.len() };
    ensure!(
        (1..=MAX_SEATS_PER_PURCHASE).contains(&seat_count),
        "one purchase takes 1 to {MAX_SEATS_PER_PURCHASE} seats, got {seat_count}"
    );
    seats.sort_unstable();
    ensure!(seats.is_sorted_by(|a, b| a < b), "--seats repeats a seat: {seats:?}");
    Ok(match seats.is_empty() {
        true if adjacent => SeatChoice::Adjacent { count, within },
        true => SeatChoice::Any(count),
        false if is_held => SeatChoice::Held(seats),
        false => SeatChoice::Named(seats),
    })
}

pub fn build_purchase(
    BuyArguments { order, held, seller }: BuyArguments,
    names: &Names,
) -> Result<Operation> {
    let (seats, event) = (build_choice(&order, held)?, names.resolve_event(&order.event)?);
    let seller = seller.map_or(Ok(event.issuer), |seller| names.resolve_account(&seller))?;
    Ok(Operation::Purchase { seller, event, seats, max_total: order.max_total })
}

pub fn run(Arguments { command, network }: Arguments) -> Result<()> {
    match command {
        Command::Issue(signed) => signed.execute(network, build_issue),
        Command::Buy(signed) => signed.execute(network, build_purchase),
        Command::List(signed) => signed.execute(network, |fields, names| {
            let (ticket, price) = (names.resolve_ticket(&fields.listing.ticket)?, fields.listing.price);
            Ok(match fields.buyer {
                Some(buyer) => {
                    Operation::ListTicketForBuyer { ticket, price, buyer: names.resolve_account(&buyer)? }
                }
                None => Operation::ListTicket { ticket, price },
            })
        }),
        Command::CancelListing(signed) => signed.execute(network, |fields, names| {
            Ok(Operation::CancelListing { ticket: names.resolve_ticket(&fields.ticket)? })
        }),
        Command::Transfer(signed) => signed.execute(network, |fields, names| {
            let ticket = names.resolve_ticket(&fields.ticket)?;
            Ok(Operation::TransferTicket { ticket, to: names.resolve_account(&fields.to)? })
        }),
        Command::Redeem(signed) => signed.execute(network, |fields, names| {
            Ok(Operation::RedeemTicket { ticket: names.resolve_ticket(&fields.ticket)? })
        }),
        Command::CancelEvent(signed) => signed
            .execute(network, |fields, _| Ok(Operation::CancelEvent { event_number: fields.event_number })),
        Command::Refund(signed) => signed.execute(network, |fields, names| {
            Ok(Operation::RefundTicket { ticket: names.resolve_ticket(&fields.ticket)? })
        }),
        Command::SetRules(signed) => signed.execute(network, sale::build_rules),
        Command::ScheduleDraw(signed) => signed.execute(network, draw::build_schedule),
        Command::SetLimits(signed) => signed.execute(network, sale::build_limits),
        Command::Admit(signed) => signed.execute(network, sale::build_admission),
        Command::SetRows(signed) => signed.execute(network, sale::build_rows),
        Command::UpdateSeats(signed) => signed.execute(network, sale::build_update),
        Command::SetResaleCap(signed) => signed.execute(network, sale::build_resale_cap),
        Command::Recall(signed) => signed.execute(network, sale::build_recall),
        Command::Hold(signed) => signed.execute(network, |order, names| {
            let (seats, event) = (build_choice(&order, false)?, names.resolve_event(&order.event)?);
            Ok(Operation::HoldSeats { event, seats, max_total: order.max_total })
        }),
        Command::Release(signed) => signed.execute(network, |mut fields, names| {
            fields.seats.sort_unstable();
            Ok(Operation::ReleaseSeats { event: names.resolve_event(&fields.event)?, seats: fields.seats })
        }),
        Command::Reprice(signed) => signed.execute(network, |fields, names| {
            Ok(Operation::RepriceListing {
                ticket: names.resolve_ticket(&fields.ticket)?,
                price: fields.price,
            })
        }),
        Command::ReleaseEscrow(signed) => signed
            .execute(network, |fields, _| Ok(Operation::ReleaseEscrow { event_number: fields.event_number })),
        Command::RefundEvent(arguments) => refund_event::refund_event(network, arguments),
        Command::Token(arguments) => gate::print_token(&network.connect()?, arguments),
        Command::Scan(signed) => gate::scan_ticket(&network.connect()?, signed),
        Command::ShowSale { event } => show::show_sale(&network.connect()?, &event),
        Command::ShowAvailability { event } => availability::show_availability(&network.connect()?, &event),
        Command::ShowDraw(arguments) => draw::show_draw(&network.connect()?, arguments),
        Command::ShowLimits { event } => show::show_limits(&network.connect()?, &event),
        Command::Show { account } => show::show_tickets(&network.connect()?, &account),
        Command::ShowEvent { event } => show::show_event(&network.connect()?, &event),
    }
}

//! `mojave funds`.

use std::fmt::Write;

use anyhow::{Context, Result};
use mojave_client::Client;
use mojave_types::{AccountId, Amount, Answer, FundsHold, Operation, Query, RequestId, Reserves};
use serde_json::json;

use crate::session::{NetworkArguments, Session, SignerArguments, parse_request_id};

/// Hold money for another account, and capture or void the hold
///
/// Held money stays in the balance and cannot be spent. Amounts are minor units.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Reserve money for an account; the request's id identifies the hold
    Hold {
        /// The payer's key
        #[arg(long, value_name = "KEY")]
        from: String,
        /// The account that may capture or void the hold
        #[arg(long, value_name = "ACCOUNT")]
        to: String,
        /// The most that it may capture
        #[arg(long)]
        amount: Amount,
        /// The end of the hold, in milliseconds since the Unix epoch
        #[arg(long, value_name = "TIME")]
        until_ms: u64,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Take held money, and free the rest
    Capture {
        #[command(flatten)]
        hold: HoldArguments,
        /// At most the amount of the hold
        #[arg(long)]
        amount: Amount,
    },
    /// Free held money
    Void(HoldArguments),
    /// Show an account's holds and escrow
    Show { account: String },
}

#[derive(clap::Args)]
struct HoldArguments {
    /// The account whose money is held
    payer: String,
    /// The id of its hold request
    #[arg(value_parser = parse_request_id)]
    hold: RequestId,
    /// The key of the account for which the money is held
    #[arg(long, value_name = "KEY")]
    from: String,
    #[command(flatten)]
    signer: SignerArguments,
}

fn capture_funds(session: &Session, arguments: HoldArguments, amount: Amount) -> Result<()> {
    let HoldArguments { payer, hold, from, signer } = arguments;
    let payer = session.names.resolve_account(&payer)?;
    signer.execute(session, &from, Operation::CaptureFunds { payer, hold, amount })
}

fn read_reserves(client: &Client, account: AccountId) -> Result<Reserves> {
    let select = |answer| if let Answer::Reserves(reserves) = answer { Some(reserves) } else { None };
    Ok(client.read_with(Query::Reserves(account), select).wait()?)
}

/// Returns the balance of `id` without its holds and escrows.
pub fn read_available_balance(client: &Client, id: AccountId) -> Result<Amount> {
    let account = client.get_account(id).wait()?.with_context(|| format!("account {id} does not exist"))?;
    Ok(account.balance.saturating_sub(read_reserves(client, id)?.compute_total()))
}

fn show_reserves(session: &Session, account: &str) -> Result<()> {
    let reserves = read_reserves(&session.client, session.names.resolve_account(account)?)?;
    let (total, escrow) = (reserves.compute_total().to_string(), reserves.escrow.to_string());
    let (mut text, mut holds) = (format!("reserved  {total}\nescrow    {escrow}\n"), Vec::new());
    for FundsHold { id, to, amount, until_ms } in reserves.holds {
        writeln!(text, "hold      {id}: {amount} for {to} until {until_ms} ms")?;
        holds.push(json!({ "id": id, "to": to, "amount": amount.to_string(), "until_ms": until_ms }));
    }
    session.options.print(text, json!({ "total": total, "escrow": escrow, "holds": holds }))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    match arguments.command {
        Command::Hold { from, to, amount, until_ms, signer } => {
            let to = session.names.resolve_account(&to)?;
            signer.execute(&session, &from, Operation::HoldFunds { to, amount, until_ms })
        }
        Command::Capture { hold, amount } => capture_funds(&session, hold, amount),
        Command::Void(hold) => capture_funds(&session, hold, 0),
        Command::Show { account } => show_reserves(&session, &account),
    }
}

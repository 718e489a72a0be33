//! `mojave funds`.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use mojave_client::{Client, Pending, ReadResult};
use mojave_types::{
    AccountId, Amount, Answer, EventId, FundsHold, Height, Operation, Query, RequestId, Reserves, Sale,
    ShardId,
};
use serde_json::json;

use super::index_wait::poll_until;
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

/// Returns the results of `queries`, which are about one bucket, in one block.
fn read_at_one_height(client: &Client, queries: &[Query]) -> Result<Vec<ReadResult>> {
    let (timeout, mut results) = (Duration::from_micros(client.get_timeout()), None);
    poll_until(timeout, || {
        // Concurrent reads share a height, unless a probe starts between them. It then divides only one of two copies.
        let reads: Vec<_> = queries.iter().chain(queries).map(|query| client.read(query.clone())).collect();
        let reads = reads.into_iter().map(Pending::wait).collect::<Result<Vec<_>, _>>()?;
        let has_one_height = |reads: &&[ReadResult]| {
            reads.iter().all(|read| (read.shard, read.height) == (reads[0].shard, reads[0].height))
        };
        results = reads.chunks(queries.len()).find(has_one_height).map(<[_]>::to_vec);
        Ok(results.is_some())
    })?;
    results.with_context(|| format!("no block has answered all {} reads within {timeout:?}", queries.len()))
}

/// The money of an account after one block.
pub struct Funds {
    pub shard: ShardId,
    pub height: Height,
    /// The balance without holds and escrows.
    pub available_balance: Amount,
    /// One for each requested event.
    pub sales: Vec<Sale>,
}

/// `id` is the issuer of `events`.
pub fn read_funds(client: &Client, id: AccountId, events: &[EventId]) -> Result<Funds> {
    let mut queries = vec![Query::Account(id), Query::Reserves(id)];
    queries.extend(events.iter().copied().map(Query::Sale));
    let reads = read_at_one_height(client, &queries)?;
    let mut funds =
        Funds { shard: reads[0].shard, height: reads[0].height, available_balance: 0, sales: Vec::new() };
    for (query, read) in queries.iter().zip(reads) {
        match read.answer {
            Answer::Account(account) => {
                funds.available_balance =
                    account.with_context(|| format!("account {id} does not exist"))?.balance;
            }
            Answer::Reserves(reserves) => {
                funds.available_balance = funds.available_balance.saturating_sub(reserves.compute_total());
            }
            Answer::Sale(Some(sale)) => funds.sales.push(sale),
            answer => bail!("{query:?} has the answer {answer:?}"),
        }
    }
    Ok(funds)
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

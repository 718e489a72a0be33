//! `mojave balances`.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result, ensure};
use mojave_indexer::{BalanceSheet, IndexReader, SheetPosition, SheetRow};
use serde_json::json;

use super::index_wait::wait_for_answer;
use super::indexer::DatabaseArgument;
use super::statement::parse_end_ms;
use crate::logging::print_notice;
use crate::session::NetworkArguments;
use crate::standard_output::ignore_closed_pipe;

const PAGE_SIZE: usize = 200_000;

/// Print every balance at a past time, and the money in flight, from the index as CSV or JSON
///
/// A row with a request_id is money that this request has debited and not yet credited. The command fails unless the
/// amounts add up to the supply. It waits until no shard can add an entry up to that time.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    time: TimeArguments,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TimeArguments {
    /// The end of a day in UTC, as 2027-01-31, or of a second, as 2027-01-31T23:59:59+01:00, or a time with a fraction
    #[arg(long, value_name = "DATE", value_parser = parse_end_ms)]
    at: Option<u64>,
    /// A ledger time, in milliseconds since the Unix epoch
    #[arg(long, value_name = "TIME")]
    at_ms: Option<u64>,
}

/// Returns the sum of the balances, and that of the money in flight.
fn write_rows(index: &IndexReader, sheet: &BalanceSheet, prints_json: bool) -> Result<[i128; 2]> {
    let mut output = BufWriter::with_capacity(1 << 20, std::io::stdout().lock());
    write!(output, "{}", if prints_json { "[" } else { "account,request_id,amount" })?;
    let (mut position, mut separator, mut sums) = (Some(SheetPosition::default()), "", [0; 2]);
    while let Some(start) = position {
        let rows;
        (rows, position) = index.list_sheet_rows(sheet, start, PAGE_SIZE)?;
        for SheetRow { account, request_id, amount } in rows {
            sums[usize::from(request_id.is_some())] += amount;
            if prints_json {
                let row = json!({"account": account, "request_id": request_id, "amount": amount.to_string()});
                write!(output, "{}\n{row}", std::mem::replace(&mut separator, ","))?;
            } else {
                write!(
                    output,
                    "\n{account},{},{amount}",
                    request_id.map(|id| id.to_string()).unwrap_or_default()
                )?;
            }
        }
    }
    writeln!(output, "{}", if prints_json { "\n]" } else { "" })?;
    output.flush()?;
    Ok(sums)
}

pub fn run(Arguments { time, database, network }: Arguments) -> Result<()> {
    let time_ms = time.at.or(time.at_ms).context("pass --at or --at-ms")?;
    let location = database.locate_database(&network.network)?;
    let session = network.connect_with_governance()?;
    let index =
        IndexReader::open(location, session.client.network()).context("past balances come from the index")?;
    let sheet = wait_for_answer(&session.client, || index.compute_balance_sheet(time_ms))?;
    let [balance_sum, in_flight] = match write_rows(&index, &sheet, session.options.prints_json()) {
        Ok(sums) => sums,
        Err(error) => return Ok(ignore_closed_pipe(Err(error.downcast()?))?),
    };
    let supply = session.client.network().genesis.compute_supply();
    let summary = format!("balances of {balance_sum} and {in_flight} in flight");
    ensure!(supply.try_into() == Ok(balance_sum + in_flight), "{summary} differ from the supply of {supply}");
    print_notice(format_args!("{summary} add up to the supply of {supply}"));
    Ok(())
}

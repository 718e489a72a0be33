//! `mojave statement`.

use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_indexer::{IndexReader, IndexedEntry, TimeRange, list_entry_tickets};
use mojave_types::{Answer, MAX_PAGE_SIZE, Query, Status, Step};
use serde_json::{Value, json};

use super::indexer::DatabaseArgument;
use crate::session::NetworkArguments;

const INDEX_POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEADER: &str =
    "ledger_time_ms,sender,request_id,kind,status,rejection,balance_change,balance,gross,fee,royalty,tickets";

/// Print an account's entries from the index as CSV, newest first
#[derive(clap::Args)]
pub struct Arguments {
    /// An account id or one of its keys
    account: String,
    /// The earliest ledger time, in milliseconds since the Unix epoch
    #[arg(long, value_name = "TIME")]
    since_ms: Option<u64>,
    /// The latest ledger time
    #[arg(long, value_name = "TIME")]
    until_ms: Option<u64>,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Returns the name of a serialized variant, or nothing for null.
fn get_variant_name(variant: Value) -> String {
    let name = variant.as_object().and_then(|object| object.keys().next()).map(String::as_str);
    name.or(variant.as_str()).unwrap_or_default().to_owned()
}

/// No field can have a comma or a quote.
fn format_row(indexed: &IndexedEntry) -> String {
    let entry = &indexed.entry;
    let kind = match &entry.step {
        Step::Request { operation, .. } => json!(operation),
        Step::Receipt(body) => json!(body),
        Step::Replay => Value::Null,
    };
    let (status, rejection) = match entry.status {
        Status::Rejected(code) => ("rejected", Some(code)),
        _ if indexed.is_returned() => ("rejected", indexed.return_code),
        Status::Saved => ("saved", None),
        Status::Settled => ("settled", None),
    };
    let amounts =
        indexed.sale.map_or(",,".to_owned(), |sale| format!("{},{},{}", sale.gross, sale.fee, sale.royalty));
    let tickets = list_entry_tickets(entry).into_iter();
    let tickets: Vec<_> =
        tickets.map(|id| format!("{}/{}/{}", id.event.issuer, id.event.number, id.seat)).collect();
    format!(
        "{},{},{},{},{status},{},{},{},{amounts},{}",
        indexed.ledger_time_ms,
        entry.key.account,
        entry.key.id,
        get_variant_name(kind),
        get_variant_name(json!(rejection)),
        entry.balance_change,
        entry.balance,
        tickets.join(" ")
    )
}

pub fn run(Arguments { account, since_ms, until_ms, database, network }: Arguments) -> Result<()> {
    let location = database.locate_database(&network.network)?;
    let session = network.connect()?;
    let account = session.names.resolve_account(&account)?;
    let index =
        IndexReader::open(location, session.client.network()).context("a statement comes from the index")?;
    let read = session.client.read(Query::Account(account)).wait()?;
    ensure!(read.answer != Answer::Account(None), "account {account} does not exist");
    let deadline = Instant::now() + Duration::from_micros(session.client.get_timeout());
    while index.get_status()?.shards[read.shard.index()].height < read.height {
        ensure!(
            Instant::now() < deadline,
            "the index lacks block {} of shard {}; check the indexer",
            read.height,
            read.shard
        );
        std::thread::sleep(INDEX_POLL_INTERVAL);
    }
    let mut output = BufWriter::new(std::io::stdout().lock());
    writeln!(output, "{HEADER}")?;
    let mut cursor = None;
    loop {
        let page =
            index.list_statement(account, TimeRange { since_ms, until_ms }, cursor, MAX_PAGE_SIZE.into())?;
        page.entries.iter().try_for_each(|indexed| writeln!(output, "{}", format_row(indexed)))?;
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(output.flush()?);
        }
    }
}

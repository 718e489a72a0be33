//! `mojave statement`.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result, ensure};
use mojave_indexer::{Cursor, EntryPage, IndexReader, IndexedEntry, TimeRange, list_entry_tickets};
use mojave_types::{Answer, MAX_PAGE_SIZE, Query, Status, Step};
use serde_json::{Value, json};

use super::index_wait::wait_for_block;
use super::indexer::DatabaseArgument;
use crate::session::NetworkArguments;
use crate::standard_output::ignore_closed_pipe;

const HEADER: &str =
    "ledger_time_ms,sender,request_id,kind,status,rejection,balance_change,balance,gross,fee,royalty,tickets";

/// Print an account's entries from the index as CSV or JSON, newest first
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

/// Returns an object with the columns of `HEADER`. Amounts are strings.
fn build_row(indexed: &IndexedEntry) -> Value {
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
    let tickets = list_entry_tickets(entry).into_iter();
    let tickets: Vec<_> =
        tickets.map(|id| format!("{}/{}/{}", id.event.issuer, id.event.number, id.seat)).collect();
    json!({
        "ledger_time_ms": indexed.ledger_time_ms, "sender": entry.key.account, "request_id": entry.key.id,
        "kind": get_variant_name(kind), "status": status, "rejection": rejection,
        "balance_change": entry.balance_change.to_string(), "balance": entry.balance.to_string(),
        "gross": indexed.sale.map(|sale| sale.gross.to_string()), "fee": indexed.sale.map(|sale| sale.fee.to_string()),
        "royalty": indexed.sale.map(|sale| sale.royalty.to_string()), "tickets": tickets,
    })
}

/// No field can have a comma or a quote.
fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(values) => values.iter().map(format_cell).collect::<Vec<_>>().join(" "),
        value => value.to_string(),
    }
}

/// Writes each row as it is read, since a statement may be too large for memory.
fn write_rows(
    prints_json: bool,
    mut read_page: impl FnMut(Option<Cursor>) -> Result<EntryPage>,
) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    write!(output, "{}", if prints_json { "[" } else { HEADER })?;
    let (mut cursor, mut separator) = (None, "");
    loop {
        let page = read_page(cursor)?;
        for row in page.entries.iter().map(build_row) {
            if prints_json {
                write!(output, "{}\n{row}", std::mem::replace(&mut separator, ","))?;
            } else {
                let cells: Vec<_> = HEADER.split(',').map(|column| format_cell(&row[column])).collect();
                write!(output, "\n{}", cells.join(","))?;
            }
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            writeln!(output, "{}", if prints_json { "\n]" } else { "" })?;
            return Ok(output.flush()?);
        }
    }
}

pub fn run(Arguments { account, since_ms, until_ms, database, network }: Arguments) -> Result<()> {
    let location = database.locate_database(&network.network)?;
    let session = network.connect()?;
    let account = session.names.resolve_account(&account)?;
    let index =
        IndexReader::open(location, session.client.network()).context("a statement comes from the index")?;
    let read = session.client.read(Query::Account(account)).wait()?;
    ensure!(read.answer != Answer::Account(None), "account {account} does not exist");
    wait_for_block(&session.client, &index, read.shard, read.height)?;
    let range = TimeRange { since_ms, until_ms };
    let read_page = |cursor| Ok(index.list_statement(account, range, cursor, MAX_PAGE_SIZE.into())?);
    write_rows(session.options.prints_json(), read_page)
        .or_else(|error| Ok(ignore_closed_pipe(Err(error.downcast()?))?))
}

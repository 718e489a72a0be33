//! `mojave statement`.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, NaiveDate};
use mojave_indexer::{Cursor, EntryPage, IndexReader, IndexedEntry, TimeRange, list_entry_tickets};
use mojave_types::{Answer, MAX_PAGE_SIZE, Query, ReferenceId, RequestId, RequestKey, Status, Step};
use serde_json::{Value, json};

use super::index_wait::{wait_for_answer, wait_for_block};
use super::indexer::DatabaseArgument;
use crate::escaping::escape_cell;
use crate::logging::print_notice;
use crate::session::{NetworkArguments, parse_request_id};
use crate::standard_output::ignore_closed_pipe;

const HEADER: &str = "ledger_time_ms,sender,request_id,kind,status,rejection,balance_change,balance,gross,fee,royalty,tickets,counterparty,event,amount,price,reference,reference_code,account";

/// Print an account's entries from the index as CSV or JSON, newest first
///
/// With an end, the statement is final: the command waits until no shard can add an entry up to that time, or fails.
#[derive(clap::Args)]
pub struct Arguments {
    /// An account id or one of its keys
    account: String,
    /// The first day in UTC, as 2027-01-31, or the earliest time, as 2027-01-31T09:00:00+01:00
    #[arg(long, value_name = "DATE", conflicts_with = "since_ms", value_parser = parse_start_ms)]
    since: Option<u64>,
    /// The last day in UTC, or the latest time. A time without a fraction includes its whole second
    #[arg(long, value_name = "DATE", conflicts_with = "until_ms", value_parser = parse_end_ms)]
    until: Option<u64>,
    /// The earliest ledger time, in milliseconds since the Unix epoch
    #[arg(long, value_name = "TIME")]
    since_ms: Option<u64>,
    /// The latest ledger time
    #[arg(long, value_name = "TIME")]
    until_ms: Option<u64>,
    /// Print every hop of this request of the account instead, oldest first
    #[arg(long, value_name = "REQUEST_ID", value_parser = parse_request_id, conflicts_with_all = ["since", "until", "since_ms", "until_ms"])]
    request: Option<RequestId>,
    /// Print every hop of the account's requests with this reference instead
    #[arg(long, value_name = "TEXT", value_parser = ReferenceId::from_text, conflicts_with_all = ["since", "until", "since_ms", "until_ms", "request"])]
    reference: Option<ReferenceId>,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    network: NetworkArguments,
}

/// A date without a time has `default_time` in UTC.
fn parse_time_ms(text: &str, default_time: &str) -> Result<u64> {
    let text =
        if text.parse::<NaiveDate>().is_ok() { format!("{text}T{default_time}Z") } else { text.to_owned() };
    let time = DateTime::parse_from_rfc3339(&text).context(
        "expected a date such as 2027-01-31, or a time with an offset such as 2027-01-31T09:00:00Z",
    )?;
    time.timestamp_millis().try_into().context("the time is before 1970")
}

fn parse_start_ms(text: &str) -> Result<u64> {
    parse_time_ms(text, "00:00:00")
}

/// Returns the last millisecond of the day or the second that `text` names, so that the next one starts a period.
pub(super) fn parse_end_ms(text: &str) -> Result<u64> {
    Ok(parse_time_ms(text, "23:59:59")? + if text.contains('.') { 0 } else { 999 })
}

/// Returns the name of a serialized variant, or nothing for null.
fn get_variant_name(variant: Value) -> String {
    let name = variant.as_object().and_then(|object| object.keys().next()).map(String::as_str);
    name.or(variant.as_str()).unwrap_or_default().to_owned()
}

/// Returns the name of the operation or the receipt, or nothing for a replay.
pub(super) fn get_step_name(step: &Step) -> String {
    get_variant_name(match step {
        Step::Request { operation, .. } => json!(operation),
        Step::Receipt(mojave_types::ReceiptBody::Cart(receipt)) => json!(receipt),
        Step::Receipt(body) => json!(body),
        Step::Replay => Value::Null,
    })
}

/// Returns an object with the columns of `HEADER`. Amounts are strings.
fn build_row(indexed: &IndexedEntry) -> Value {
    let entry = &indexed.entry;
    let (status, rejection) = match entry.status {
        Status::Rejected(code) => ("rejected", Some(code)),
        _ if indexed.is_returned() => ("rejected", indexed.return_code),
        Status::Saved => ("saved", None),
        Status::Settled => ("settled", None),
    };
    let tickets = list_entry_tickets(entry).into_iter();
    let tickets: Vec<_> =
        tickets.map(|id| format!("{}/{}/{}", id.event.issuer, id.event.number, id.seat)).collect();
    let sale = indexed.get_sale_amounts();
    json!({
        "ledger_time_ms": indexed.ledger_time_ms, "sender": entry.key.account, "request_id": entry.key.id,
        "kind": get_step_name(&entry.step), "status": status, "rejection": rejection,
        "balance_change": entry.balance_change.to_string(), "balance": entry.balance.to_string(),
        "gross": sale.map(|sale| sale.gross.to_string()), "fee": sale.map(|sale| sale.fee.to_string()),
        "royalty": sale.map(|sale| sale.royalty.to_string()), "tickets": tickets,
        "counterparty": indexed.get_counterparty(),
        "event": indexed.get_event().map(|event| format!("{}/{}", event.issuer, event.number)),
        "amount": indexed.get_requested_amount().map(|amount| amount.to_string()),
        "price": indexed.get_listed_price().map(|price| price.to_string()),
        "reference": entry.reference.map(|reference| reference.id.to_text()),
        "reference_code": entry.reference.map(|reference| reference.code), "account": entry.account,
    })
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) if text.contains([',', '"']) => {
            format!("\"{}\"", escape_cell(text).replace('"', "\"\""))
        }
        Value::String(text) => escape_cell(text),
        Value::Array(values) => values.iter().map(format_cell).collect::<Vec<_>>().join(" "),
        value => value.to_string(),
    }
}

/// Writes each row as it is read, since a statement may be too large for memory.
fn write_rows(
    prints_json: bool,
    mut read_page: impl FnMut(Option<Cursor>) -> Result<EntryPage>,
) -> Result<()> {
    // A statement that is refused prints no header.
    let (mut page, mut separator) = (read_page(None)?, "");
    let mut output = BufWriter::new(std::io::stdout().lock());
    write!(output, "{}", if prints_json { "[" } else { HEADER })?;
    loop {
        for row in page.entries.iter().map(build_row) {
            if prints_json {
                write!(output, "{}\n{row}", std::mem::replace(&mut separator, ","))?;
            } else {
                let cells: Vec<_> = HEADER.split(',').map(|column| format_cell(&row[column])).collect();
                write!(output, "\n{}", cells.join(","))?;
            }
        }
        if page.next_cursor.is_none() {
            writeln!(output, "{}", if prints_json { "\n]" } else { "" })?;
            return Ok(output.flush()?);
        }
        page = read_page(page.next_cursor)?;
    }
}

pub fn run(
    Arguments { account, since, until, since_ms, until_ms, request, reference, database, network }: Arguments,
) -> Result<()> {
    let range = TimeRange { since_ms: since.or(since_ms), until_ms: until.or(until_ms) };
    ensure!(until.is_none() || since <= until, "--since is after --until");
    let location = database.locate_database(&network.network)?;
    let session = network.connect_with_governance()?;
    let account = session.names.resolve_account(&account)?;
    let index =
        IndexReader::open(location, session.client.network()).context("a statement comes from the index")?;
    // An answer with an end waits for the watermark instead, and is final however far the index lags. It needs the
    // account's shard only to tell whether an account without money exists.
    let has_held_money = || {
        let page = index.list_account_entries(account, None, MAX_PAGE_SIZE.into());
        page.is_ok_and(|page| page.entries.iter().any(|indexed| indexed.entry.balance > 0))
    };
    if range.until_ms.is_none() || !has_held_money() {
        let read = session.client.read(Query::Account(account)).wait()?;
        ensure!(read.answer != Answer::Account(None), "account {account} does not exist");
        if range.until_ms.is_none() {
            wait_for_block(&session.client, &index, read.shard, read.height)?;
        }
    }
    let retained = index.get_status()?.retained;
    if range.since_ms.is_none() && retained.first_sequence > 0 {
        print_notice(format_args!(
            "the index's retention has deleted entries before ledger time {}",
            retained.since_ms
        ));
    }
    let read_page = |cursor| {
        let page = wait_for_answer(&session.client, || match (request, reference) {
            (Some(id), _) => index.list_request_entries(RequestKey { account, id }),
            (_, Some(id)) => index.list_reference_entries(account, id, cursor, MAX_PAGE_SIZE.into()),
            _ => index.list_statement(account, range, cursor, MAX_PAGE_SIZE.into()),
        })?;
        if let Some(until_ms) = range.until_ms.filter(|_| !page.is_final) {
            bail!(
                "the end, ledger time {until_ms}, is in the future; use an earlier one, or none for all entries so far"
            );
        }
        Ok(page)
    };
    write_rows(session.options.prints_json(), read_page)
        .or_else(|error| Ok(ignore_closed_pipe(Err(error.downcast()?))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_stays_one_text_cell() {
        let cells = ["=1+1", "a,\"b", "-25"].map(|text| format_cell(&json!(text)));
        assert_eq!(cells, ["'=1+1", "\"a,\"\"b\"", "-25"]);
    }

    #[test]
    fn date_or_time_with_an_offset_is_parsed() {
        assert_eq!(parse_end_ms("1970-01-02").unwrap(), 2 * 86_400_000 - 1);
        assert_eq!(parse_end_ms("1970-01-02T00:59:59+01:00").unwrap(), 86_400_000 - 1);
        assert_eq!(parse_end_ms("1970-01-02T00:00:00.000Z").unwrap(), 86_400_000);
        assert_eq!(parse_time_ms("1970-01-02T01:00:00.5+01:00", "00:00:00").unwrap(), 86_400_500);
        for text in
            ["2027-01-31T09:00:00", "01/02/2027", "27-01-02", "2027-02-30", "1969-12-31", "1700000000000"]
        {
            assert!(parse_time_ms(text, "00:00:00").is_err(), "{text}");
        }
    }
}

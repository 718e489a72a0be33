//! `mojave request`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use mojave_client::ClientError;
use mojave_indexer::{DatabaseLocation, IndexReader, IndexedEntry};
use mojave_types::{Answer, Network, Query, ReferenceId, Refusal, RequestId, RequestKey, Step};
use serde_json::{Value, json};

use super::indexer::DatabaseArgument;
use super::statement::get_step_name;
use crate::output_file::require_writable;
use crate::session::{
    NetworkArguments, check_request_id, describe_entry, describe_status, parse_request_id, write_proof,
};
use crate::standard_output::format_time;

/// Look up the status of a request, and fetch its proof
///
/// Without --proof, it also shows the shard, height and ledger time of each hop that the index has, and the time since the
/// request id was created.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sender: an account id or one of its keys
    account: String,
    /// The request id
    #[arg(value_parser = parse_request_id, required_unless_present = "reference")]
    id: Option<RequestId>,
    /// Look up the request that has claimed this unique reference
    #[arg(long, value_name = "TEXT", conflicts_with = "id", value_parser = ReferenceId::from_text)]
    reference: Option<ReferenceId>,
    /// The code of that reference
    #[arg(long, value_name = "NUMBER", conflicts_with = "id", default_value_t = 0)]
    reference_code: u16,
    /// Wait for the final outcome and write its proof, for `mojave verify`
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    network: NetworkArguments,
}

fn read_hops(database: DatabaseLocation, network: &Network, key: RequestKey) -> Result<Vec<IndexedEntry>> {
    let mut entries = IndexReader::open(database, network)?.list_request_entries(key)?.entries;
    entries.retain(|indexed| indexed.entry.step != Step::Replay);
    Ok(entries)
}

/// Returns the lines and the JSON value of `hops`. `is_final` is the ledger's answer, which the index may trail.
fn describe_hops(hops: &[IndexedEntry], is_final: bool) -> (String, Value) {
    let (mut text, mut values) = (String::new(), Vec::new());
    for IndexedEntry { shard, height, ledger_time_ms, entry, .. } in hops {
        let (kind, time) = (get_step_name(&entry.step), format_time(*ledger_time_ms));
        let elapsed_ms = *ledger_time_ms as i64 - entry.key.id.timestamp_ms() as i64;
        text += &format!(
            "hop       shard {shard}, height {height}, {time} ({elapsed_ms:+} ms): {kind} on {}\n",
            entry.account
        );
        values.push(json!({
            "shard": shard, "height": height, "ledger_time_ms": ledger_time_ms, "elapsed_ms": elapsed_ms, "kind": kind,
            "account": entry.account,
        }));
    }
    if hops.is_empty() || is_final && !hops.iter().any(|hop| hop.entry.status.is_final()) {
        text += "hop       the index does not have every hop yet\n";
    }
    (text, values.into())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let database = arguments.database.locate_database(&arguments.network.network)?;
    let session = arguments.network.connect()?;
    let sender = session.names.resolve_account(&arguments.account)?;
    let read_claim = |id| {
        let select = |answer| if let Answer::ReferenceClaim(claim) = answer { Some(claim) } else { None };
        session
            .client
            .read_with(Query::ReferenceClaim { sender, id, code: arguments.reference_code }, select)
            .wait()
    };
    let claim = arguments
        .reference
        .map(read_claim)
        .transpose()
        .context("cannot read the claim, which needs protocol 5")?;
    let Some(id) = arguments.id.or(claim.flatten()) else {
        session
            .options
            .print("status    the reference is not claimed", json!({ "status": "not_claimed" }))?;
        anyhow::ensure!(arguments.proof.is_none(), "there is no proof of a request that has not executed");
        return Ok(());
    };
    check_request_id(id, &session.client.network().genesis.parameters)?;
    let key = RequestKey { account: sender, id };
    arguments.proof.as_deref().map(require_writable).transpose()?;
    let found = match session.client.look_up(key).wait() {
        // A claim outlasts the record of its request.
        Err(ClientError::Refused(Refusal::OutcomeUnknown))
            if claim.is_some() && arguments.proof.is_none() =>
        {
            let text =
                format!("status    claimed by a request whose record has expired\nrequest   {sender} {id}");
            return session.options.print(text, json!({ "status": "claimed", "sender": sender, "id": id }));
        }
        result => result?,
    };
    let Some(found) = found else {
        session.options.print("status    not executed so far", json!({ "status": "not_executed" }))?;
        anyhow::ensure!(arguments.proof.is_none(), "there is no proof of a request that has not executed");
        return Ok(());
    };
    if let Some(path) = &arguments.proof {
        let outcome = session.client.prove(key).wait()?;
        let (text, json) = describe_entry(outcome.entry(), outcome.header())?;
        return write_proof(path, &outcome, None).and(session.options.print(text, json));
    }
    let (status, mut json) = describe_status(found.record.status);
    let mut text = format!("status    {status}\nrequest   {} {}\n", key.account, key.id);
    if !found.record.get_seats().is_empty() {
        text += &format!("seats     {:?}\n", found.record.get_seats());
    }
    if let Some(amount) = found.record.get_debited_amount() {
        text += &format!("debited   {amount}\n");
        json["debited"] = json!(amount.to_string());
    }
    if let Some(leg_index) = found.record.get_rejected_leg_index() {
        text += &format!("leg       {leg_index}, counted from 0\n");
        json["leg_index"] = json!(leg_index);
    }
    (json["sender"], json["id"], json["seats"]) =
        (json!(key.account), json!(key.id), json!(found.record.get_seats()));
    // The status is certain without the index.
    let hop_text;
    (hop_text, json["hops"]) = match read_hops(database, session.client.network(), key) {
        Ok(hops) => describe_hops(&hops, found.record.status.is_final()),
        Err(error) => (format!("hop       unknown without the index (--database): {error:#}\n"), Value::Null),
    };
    text += &hop_text;
    session.options.print(text, json)
}

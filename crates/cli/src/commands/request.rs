//! `mojave request`.

use std::path::PathBuf;

use anyhow::Result;
use mojave_types::{RequestId, RequestKey};
use serde_json::json;

use crate::output_file::require_writable;
use crate::session::{
    NetworkArguments, check_request_id, describe_entry, describe_status, parse_request_id, write_proof,
};

/// Look up the status of a request, and fetch its proof
#[derive(clap::Args)]
pub struct Arguments {
    /// The sender: an account id or one of its keys
    account: String,
    /// The request id
    #[arg(value_parser = parse_request_id)]
    id: RequestId,
    /// Wait for the final outcome and write its proof, for `mojave verify`
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    check_request_id(arguments.id, &session.client.network().genesis.parameters)?;
    let key = RequestKey { account: session.names.resolve_account(&arguments.account)?, id: arguments.id };
    arguments.proof.as_deref().map(require_writable).transpose()?;
    let Some(found) = session.client.look_up(key).wait()? else {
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
    if !found.record.seats.is_empty() {
        text += &format!("seats     {:?}\n", found.record.seats);
    }
    (json["sender"], json["id"], json["seats"]) =
        (json!(key.account), json!(key.id), json!(found.record.seats));
    session.options.print(text, json)
}

//! `mojave request`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use mojave_client::ClientError;
use mojave_types::{Answer, Query, ReferenceId, Refusal, RequestId, RequestKey};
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
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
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
    if !found.record.seats.is_empty() {
        text += &format!("seats     {:?}\n", found.record.seats);
    }
    (json["sender"], json["id"], json["seats"]) =
        (json!(key.account), json!(key.id), json!(found.record.seats));
    session.options.print(text, json)
}

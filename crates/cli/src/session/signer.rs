//! Signs one operation, waits for its final outcome and reports it.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use mojave_client::{ClientError, RELEASED_REFERENCE_MESSAGE};
use mojave_types::{
    Operation, Reference, ReferenceId, Refusal, RejectCode, Request, RequestId, RequestKey, Status,
};

use super::connection::Session;
use super::outcome::describe_entry;
use super::proof_file::write_proof;
use super::request_id::{check_request_id, parse_request_id};
use crate::output_file::require_writable;

#[derive(clap::Args)]
#[command(next_help_heading = "Request")]
pub struct SignerArguments {
    /// Repeat an earlier command under its request id, which executes it at most once
    #[arg(long, global = true, value_name = "REQUEST_ID", value_parser = parse_request_id)]
    pub id: Option<RequestId>,
    /// Reject the request if it has not executed by this time, in milliseconds since the Unix epoch
    #[arg(long, global = true, value_name = "TIME")]
    pub expires_at_ms: Option<u64>,
    /// Your own name for the request, such as an order number or the id of a card charge
    #[arg(long, global = true, value_name = "TEXT", value_parser = ReferenceId::from_text)]
    pub reference: Option<ReferenceId>,
    /// Your own category of the reference [default: 0]
    #[arg(long, global = true, value_name = "NUMBER")]
    pub reference_code: Option<u16>,
    /// Reject the request if another of this account has ever succeeded with this unique reference and code
    #[arg(long, global = true, requires = "reference")]
    pub unique_reference: bool,
    /// Write the proof of the outcome, for `mojave verify`
    #[arg(long, global = true, value_name = "FILE")]
    pub proof: Option<PathBuf>,
}

/// Says what an error implies for the request.
pub fn explain_error(error: &ClientError) -> String {
    match error {
        ClientError::Refused(
            Refusal::BadSignature | Refusal::Malformed | Refusal::Expired | Refusal::OutcomeUnknown,
        )
        | ClientError::IdConflict(_)
        | ClientError::InvalidArgument(_) => error.to_string(),
        ClientError::Refused(refusal) => format!("not executed so far: {refusal}"),
        _ => format!("the outcome is unknown: {error}"),
    }
}

impl SignerArguments {
    /// Signs with the key `signer`, and prints the final outcome. It fails if that is a rejection.
    pub fn execute(&self, session: &Session, signer: &str, operation: Operation) -> Result<()> {
        anyhow::ensure!(
            self.reference.is_some() || self.reference_code.is_none(),
            "--reference-code needs --reference"
        );
        let code = self.reference_code.unwrap_or(0);
        let reference = self.reference.map(|id| Reference { id, code, is_unique: self.unique_reference });
        operation.check_form().map_err(anyhow::Error::msg)?;
        let (account, key) = session.names.load_signer(signer)?;
        self.proof.as_deref().map(require_writable).transpose()?;
        let id = self.id.unwrap_or_else(|| {
            session.synchronize_id_clock(account);
            session.client.create_sender_request_id(account)
        });
        check_request_id(id, &session.client.network().genesis.parameters)?;
        let request = Request {
            key: RequestKey { account, id },
            expires_at_ms: self.expires_at_ms,
            reference,
            operation,
        };
        // It is printed first, so that it survives an interruption.
        writeln!(std::io::stderr(), "sending with --id {id}")
            .context("cannot print the request id, so nothing was sent")?;
        let signed = key.sign_request(session.client.network(), request.clone())?;
        let outcome = session.client.submit(signed).wait().map_err(|error| match error {
            ClientError::IdConflict(_) | ClientError::Refused(Refusal::Malformed | Refusal::Expired | Refusal::OutcomeUnknown) | ClientError::InvalidArgument(_) => {
                anyhow!(explain_error(&error))
            }
            _ => anyhow!(
                "{}\nRepeat the command with --id {id}, which is safe, or run `mojave request {account} {id}`.",
                explain_error(&error)
            ),
        })?;
        let (mut text, mut json) = describe_entry(outcome.entry(), outcome.header())?;
        let mut is_reference_released = false;
        if outcome.status() == Status::Rejected(RejectCode::DuplicateReference) {
            is_reference_released = !(session.client.wait_for_claim(&request))
                .context("the first request with this reference may still be in transit; repeating the command is safe")?;
        }
        if is_reference_released {
            json["code"] = serde_json::json!("reference_released");
        }
        if let Operation::OpenAccount { account, .. } | Operation::OpenControlledAccount { account, .. } =
            request.operation
        {
            text += &format!("account   {account}\n");
            json["account"] = serde_json::json!(account);
        }
        if let (Operation::Cart { legs }, Status::Settled) = (&request.operation, outcome.status()) {
            let tickets = mojave_types::list_cart_tickets(legs, &outcome.entry().seats).into_iter();
            let tickets: Vec<_> =
                tickets.map(|id| format!("{}/{}/{}", id.event.issuer, id.event.number, id.seat)).collect();
            text.extend(tickets.iter().map(|ticket| format!("ticket    {ticket}\n")));
            json["tickets"] = serde_json::json!(tickets);
        }
        let proof_result =
            self.proof.as_deref().map(|path| write_proof(path, &outcome, Some(request))).transpose();
        session.options.print(text, json)?;
        proof_result.with_context(|| {
            format!("the outcome is final, but its proof is not saved; fetch it with `mojave request {account} {id} --proof FILE`")
        })?;
        anyhow::ensure!(!is_reference_released, RELEASED_REFERENCE_MESSAGE);
        if let Status::Rejected(code) = outcome.status() {
            return Err(anyhow!(code).context("the request was rejected"));
        }
        Ok(())
    }
}

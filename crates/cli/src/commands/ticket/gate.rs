//! The holder's token and the venue's scan.

use anyhow::{Context, Result, ensure};
use mojave_types::{Answer, Operation, Query, ScanPermit, ScanToken, TicketState, decode, encode};
use serde_json::json;

use super::Signed;
use crate::session::Session;

#[derive(clap::Args)]
pub struct TokenArguments {
    /// ISSUER/NUMBER/SEAT
    ticket: String,
    /// The holder's key
    #[arg(long, value_name = "KEY")]
    from: String,
    /// The account that may scan the token
    #[arg(long, value_name = "ACCOUNT")]
    scanner: String,
    /// How long the token is valid
    #[arg(long, value_name = "DURATION", default_value_t = 60_000)]
    lifetime_ms: u32,
}

pub fn print_token(session: &Session, arguments: TokenArguments) -> Result<()> {
    let (holder, key) = session.names.load_signer(&arguments.from)?;
    session.synchronize_id_clock(holder);
    let permit = ScanPermit {
        holder,
        ticket: session.names.resolve_ticket(&arguments.ticket)?,
        scanner: session.names.resolve_account(&arguments.scanner)?,
        expires_at_ms: session.client.create_sender_request_id(holder).timestamp_ms()
            + u64::from(arguments.lifetime_ms),
    };
    let signature = key.sign_digest(session.client.network(), &permit.compute_digest())?;
    let token = hex::encode(encode(&ScanToken { permit, public_key: key.get_public_key(), signature }));
    session.options.print(token.clone(), json!({ "token": token, "expires_at_ms": permit.expires_at_ms }))
}

#[derive(clap::Args)]
pub struct ScanArguments {
    /// The event that this gate admits to: ISSUER/NUMBER
    event: String,
    /// The holder's token, in hexadecimal
    token: String,
    /// The number of this gate
    #[arg(long, value_name = "NUMBER")]
    gate: u32,
}

pub fn scan_ticket(session: &Session, Signed { fields, from, signer }: Signed<ScanArguments>) -> Result<()> {
    let token = hex::decode(&fields.token).ok().and_then(|bytes| decode::<ScanToken>(&bytes).ok());
    let token = token.filter(|token| token.verify(session.client.network()));
    let token = token.context("the token is damaged, forged or for another network")?;
    let ScanPermit { holder, ticket, .. } = token.permit;
    ensure!(
        ticket.event == session.names.resolve_event(&fields.event)?,
        "the token is for event {}/{}, expected {}",
        ticket.event.issuer,
        ticket.event.number,
        fields.event
    );
    let operation = Operation::ScanTicket { token: Box::new(token), gate: fields.gate };
    signer.execute(session, &from, operation).map_err(|error| {
        if error.downcast_ref() == Some(&mojave_types::RejectCode::TicketRedeemed)
            && let Ok(read) = session.client.read(Query::Ticket { holder, ticket }).wait()
            && let Answer::Ticket(Some(ticket)) = read.answer
            && let TicketState::Scanned { gate, time_ms } = ticket.state
        {
            return error.context(format!("the first scan was at gate {gate}, at {time_ms} ms"));
        }
        error
    })
}

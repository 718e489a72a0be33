//! `mojave proposal create`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::load_credential;
use mojave_crypto::PublicKey;
use mojave_node::deployment::{ExchangeDirectory, HostsFile, Placement, assemble_committees};
use mojave_types::{Change, GovernanceView, Parameters, Proposal, SignedProposal};

use super::{show, write_proposal};
use crate::commands::credential::parse_checked_key;
use crate::session::{Session, compute_expiry_ms};

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create
    file: PathBuf,
    /// Replace all operator keys with these: public keys, or names or paths of key files
    #[arg(long, value_name = "KEY", value_delimiter = ',')]
    operator_keys: Vec<String>,
    /// How many operator keys must approve later proposals [default: a majority of them]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
    /// Invalidate the credentials that this former operator key has issued, except those of --keep-credential. Use it if
    /// the key has leaked
    #[arg(long, value_name = "KEY")]
    limit_credentials: Option<String>,
    /// A credential's file, or its key as `mojave credential show` prints it
    #[arg(long, value_name = "FILE|KEY", value_delimiter = ',', requires = "limit_credentials")]
    keep_credential: Vec<String>,
    /// Replace the planner's key
    #[arg(long, value_name = "KEY")]
    planner_key: Option<String>,
    /// Let this account open accounts, in place of the current registrar
    #[arg(long, value_name = "ACCOUNT")]
    registrar: Option<String>,
    /// Change a parameter of genesis, such as fee_bps=300
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
    /// Add the next shard of this hosts file, whose hosts have finished `mojave ceremony`
    #[arg(long, value_name = "HOSTS_FILE", requires = "exchange")]
    add_shard: Option<PathBuf>,
    /// The directory of that ceremony
    #[arg(long, value_name = "DIR", requires = "add_shard")]
    exchange: Option<PathBuf>,
    /// Let the planner move all buckets off this shard, which retires once nothing depends on it
    #[arg(long, value_name = "SHARD")]
    retire_shard: Vec<u16>,
    /// The time in which it must be submitted
    #[arg(long, value_name = "DURATION", default_value = "14d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

fn resolve_key(session: &Session, text: &str) -> Result<PublicKey> {
    let load = || session.names.load_key(text).map(|file| file.secret_key.public_key());
    text.parse()
        .or_else(|_| load())
        .with_context(|| format!("{text:?} is neither a public key nor a key file"))
}

fn resolve_client_key(session: &Session, text: &str) -> Result<PublicKey> {
    let load = || load_credential(text).map(|credential| credential.secret_key.public_key());
    match parse_checked_key(session.client.network().id, text)? {
        Some(key) => Ok(key),
        None => load().with_context(|| format!("{text:?} is neither a key nor a credential's file")),
    }
}

fn assign_parameters(parameters: &Parameters, assignments: &[String]) -> Result<Parameters> {
    let mut fields = serde_json::to_value(parameters)?;
    for assignment in assignments {
        let mut assign = || -> Result<Parameters> {
            let (name, value) = assignment.split_once('=').context("expected NAME=VALUE")?;
            fields[name] = value.parse::<u64>().context("VALUE must be a whole number")?.into();
            Ok(serde_json::from_value(fields.clone())?)
        };
        assign().with_context(|| format!("invalid --set {assignment}"))?;
    }
    Ok(serde_json::from_value(fields)?)
}

fn list_changes(session: &Session, view: &GovernanceView, arguments: &Arguments) -> Result<Vec<Change>> {
    let (settings, mut changes) = (&view.governance.settings, Vec::new());
    if !arguments.operator_keys.is_empty() || arguments.threshold.is_some() {
        let keys: Vec<_> = match arguments.operator_keys.is_empty() {
            true => settings.operator_keys.clone(),
            false => arguments
                .operator_keys
                .iter()
                .map(|text| resolve_key(session, text))
                .collect::<Result<_>>()?,
        };
        let threshold = arguments.threshold.unwrap_or((keys.len() / 2 + 1) as u8);
        changes.push(Change::SetOperatorKeys { keys, threshold });
    }
    if let Some(text) = &arguments.limit_credentials {
        let client_keys = arguments.keep_credential.iter().map(|text| resolve_client_key(session, text));
        changes.push(Change::LimitCredentials {
            issuer: resolve_key(session, text)?,
            client_keys: client_keys.collect::<Result<_>>()?,
        });
    }
    if let Some(text) = &arguments.planner_key {
        changes.push(Change::SetPlannerKey(resolve_key(session, text)?));
    }
    if let Some(text) = &arguments.registrar {
        let account = session.names.resolve_account(text)?;
        ensure!(session.client.get_account(account).wait()?.is_some(), "account {account} does not exist");
        changes.push(Change::SetRegistrar(account));
    }
    if !arguments.set.is_empty() {
        changes.push(Change::SetParameters(assign_parameters(&settings.parameters, &arguments.set)?));
    }
    if let Some((hosts_path, exchange_path)) = arguments.add_shard.as_ref().zip(arguments.exchange.clone()) {
        let (file, start) = (HostsFile::load(hosts_path)?, view.next_shard.clone());
        let index = start.shard.0.checked_sub(file.first_shard).filter(|index| *index < file.shards);
        let index = index.with_context(|| {
            format!(
                "the next shard is {}, but {} has first_shard = {} and shards = {}",
                start.shard,
                hosts_path.display(),
                file.first_shard,
                file.shards
            )
        })?;
        let committees = assemble_committees(
            &Placement::compute(&file)?,
            &ExchangeDirectory::new(exchange_path, &file.name),
        )?;
        changes.push(Change::AddShard(mojave_types::ShardAddition {
            members: committees[usize::from(index)].to_members(),
            start,
        }));
    }
    changes.extend(
        arguments.retire_shard.iter().map(|shard| Change::RetireShard(mojave_types::ShardId(*shard))),
    );
    Ok(changes)
}

pub fn create_proposal(session: &Session, arguments: Arguments) -> Result<()> {
    ensure!(
        !arguments.file.exists(),
        "{} exists, and may hold approvals; choose another file",
        arguments.file.display()
    );
    let (network, view) = (session.client.network(), session.client.require_governance()?);
    let proposal = Proposal {
        network_id: network.id,
        number: view.governance.get_next_number(None),
        expires_at_ms: compute_expiry_ms(&view, arguments.valid_for),
        changes: list_changes(session, &view, &arguments)?,
    };
    view.check_contents(network, &proposal).context("the proposal would be refused")?;
    let signed = SignedProposal::new(proposal);
    write_proposal(&arguments.file, &signed)?;
    show::show_proposal(session, &view, &signed)
}

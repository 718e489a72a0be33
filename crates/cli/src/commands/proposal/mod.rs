//! `mojave proposal`.

mod create;
mod show;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use mojave_client::KeyFile;
use mojave_crypto::{PublicKey, SecretKey};
use mojave_types::{AuthenticatedClient, Change, Governance, Network, Proposal, SignedProposal};
use serde_json::json;

use crate::logging::print_notice;
use crate::output_file::{require_writable, write_file};
use crate::session::{NetworkArguments, Session, locate_network};

/// Change role keys, parameters, addresses and shards, with approvals that can be signed offline
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a proposal to a file, without approvals
    Create(Box<create::Arguments>),
    /// Print a proposal and add approvals to its file, without contacting the network
    Approve {
        file: PathBuf,
        /// An operator's key, a validator.key, or a key that the proposal names: NAME for keys/NAME.key, or a path
        #[arg(long, value_name = "KEY", required = true)]
        key: Vec<String>,
    },
    /// Print a proposal with the approvals that it has and needs, or without a file the keys and parameters in force
    Show {
        /// Copies of one proposal, whose approvals are combined
        files: Vec<PathBuf>,
    },
    /// Apply an approved proposal, and install the result in genesis.json. Repeating it changes nothing
    Submit {
        /// Copies of one proposal, whose approvals are combined
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Announce a validator's new address, with its own key as the only approval
    Announce {
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// The validator's validator.key
        #[arg(long, value_name = "FILE")]
        key: String,
    },
    /// Write the keys, parameters, addresses and shards in force into genesis.json, for offline commands and restores
    Install,
}

/// Reads copies of one proposal, and verifies and combines their approvals.
pub(super) fn read_proposal(paths: &[PathBuf]) -> Result<SignedProposal> {
    let read = |path: &PathBuf| {
        let parse = || -> Result<SignedProposal> {
            let signed: SignedProposal = serde_json::from_slice(&std::fs::read(path)?)?;
            if let Some(key) = signed.find_invalid_approval() {
                anyhow::bail!("the approval by {key} does not match it; an edit needs new approvals");
            }
            Ok(signed)
        };
        parse().with_context(|| format!("cannot read the proposal in {}", path.display()))
    };
    let mut combined = read(&paths[0])?;
    for path in &paths[1..] {
        let copy = read(path)?;
        ensure!(
            copy.proposal == combined.proposal,
            "{} and {} hold different proposals",
            paths[0].display(),
            path.display()
        );
        combined.approvals.extend(copy.approvals);
    }
    combined.approvals.sort_by_key(|approval| approval.key);
    combined.approvals.dedup_by_key(|approval| approval.key);
    Ok(combined)
}

pub(super) fn write_proposal(path: &Path, signed: &SignedProposal) -> Result<()> {
    require_writable(path)?;
    write_file(path, (serde_json::to_string_pretty(signed)? + "\n").as_bytes())
}

/// Loads the key file of a role or of a validator.
pub(super) fn load_secret_key(options: &NetworkArguments, name: &str) -> Result<SecretKey> {
    let path = options.get_names().get_key_path(name);
    mojave_node::load_validator_secret_key(&path).or_else(|_| Ok(KeyFile::load(&path)?.secret_key))
}

/// Returns the keys that count for `proposal` by genesis.json, whose handovers may be newer or older than its governance.
fn list_known_approvers(network: &Network, proposal: &Proposal) -> BTreeSet<PublicKey> {
    let newest_committees = network.shards().filter_map(|shard| network.get_committee(shard).cloned());
    [network.governance.list_committees(network), newest_committees.collect()]
        .iter()
        .flat_map(|committees| network.governance.list_approvers(network, committees, proposal))
        .collect()
}

fn approve_proposal(options: &NetworkArguments, path: PathBuf, key_names: &[String]) -> Result<()> {
    let mut signed = read_proposal(std::slice::from_ref(&path))?;
    let keys: Vec<_> = key_names.iter().map(|name| load_secret_key(options, name)).collect::<Result<_>>()?;
    let network = options.load_sufficient_network(|network| {
        let approvers = list_known_approvers(network, &signed.proposal);
        keys.iter().all(|key| approvers.contains(&key.public_key()))
    })?;
    ensure!(
        signed.proposal.network_id == network.id,
        "the proposal is for network {}, but genesis.json is of {}",
        signed.proposal.network_id,
        network.id
    );
    let mut text = show::describe_proposal(&signed.proposal, &network.settings);
    let approvers = list_known_approvers(&network, &signed.proposal);
    for (name, secret_key) in key_names.iter().zip(keys) {
        ensure!(
            approvers.contains(&secret_key.public_key()),
            "key {name} ({}) counts for none of the approvals that the proposal needs, which `mojave proposal show` lists. \
             If a proposal has given the key its role, run `mojave proposal install` or copy a current genesis.json",
            secret_key.public_key()
        );
        signed.add_approval(&secret_key);
        text += &format!("approved  {}\n", secret_key.public_key());
    }
    write_proposal(&path, &signed)?;
    options.print(text, show::build_json(&signed))
}

pub(super) fn install_governance(session: &Session, governance: &Governance) -> Result<PathBuf> {
    let (_, path) = locate_network(&session.options.network);
    let network = session.options.load_network()?;
    let genesis = network.genesis.with_governance(governance);
    if governance.get_version() >= network.governance.get_version() && genesis != network.genesis {
        mojave_node::save_genesis(&path, &genesis)?;
    }
    Ok(path)
}

/// Validators would close the connection at the moment of the change, so the command could not report it.
fn require_lasting_credential(session: &Session, signed: &SignedProposal) -> Result<()> {
    let (network, options) = (session.client.network(), &session.options);
    let Some(credential) = options.credential.load_command_credential(network, options.get_directory())?
    else {
        return Ok(());
    };
    let key = Some(credential.secret_key.public_key());
    let client = AuthenticatedClient::authenticate(network, key, credential.signed.as_ref())?;
    let mut governance = Governance::clone(&network.get_known_governance());
    governance.apply_proposal(signed);
    ensure!(
        !client.has_lost_authority(&governance.settings),
        "the proposal invalidates the key or credential with which this command connects; pass another in --credential, \
         such as one from `mojave credential issue`"
    );
    Ok(())
}

/// Like [`submit_proposal`], without printing the result.
pub(super) fn apply_proposal(session: &Session, signed: &SignedProposal) -> Result<()> {
    require_lasting_credential(session, signed)?;
    let governance = session.client.submit_proposal(signed)?.governance;
    if let Err(error) = install_governance(session, &governance) {
        print_notice(format_args!("warning: {error:#}; run `mojave proposal install`"));
    }
    Ok(())
}

pub(super) fn submit_proposal(session: &Session, signed: &SignedProposal) -> Result<()> {
    apply_proposal(session, signed)?;
    let digest = signed.proposal.compute_digest();
    session.options.print(format!("applied   {digest}"), json!({ "applied": digest }))
}

/// The control shard may have a quorum only with a validator whose address genesis.json lacks.
fn connect(options: NetworkArguments) -> Result<Session> {
    options.connect_with_governance()
}

fn announce_address(options: NetworkArguments, address: String, key_name: &str) -> Result<()> {
    let secret_key = load_secret_key(&options, key_name)?;
    let (session, validator_key) = (connect(options)?, secret_key.public_key());
    let mut signed = SignedProposal::new(Proposal {
        network_id: session.client.network().id,
        number: session.client.require_governance()?.governance.get_next_number(Some(validator_key)),
        expires_at_ms: u64::MAX,
        changes: vec![Change::SetAddress { validator_key, address }],
    });
    signed.add_approval(&secret_key);
    submit_proposal(&session, &signed)
}

pub fn run(Arguments { command, network }: Arguments) -> Result<()> {
    match command {
        Command::Create(arguments) => create::create_proposal(&connect(network)?, *arguments),
        Command::Approve { file, key } => approve_proposal(&network, file, &key),
        Command::Show { files } if files.is_empty() => show::show_governance(&connect(network)?),
        Command::Show { files } => {
            let (signed, session) = (read_proposal(&files)?, connect(network)?);
            show::show_proposal(&session, &session.client.require_governance()?, &signed)
        }
        Command::Submit { files } => {
            let signed = read_proposal(&files)?;
            submit_proposal(&connect(network)?, &signed)
        }
        Command::Announce { address, key } => announce_address(network, address, &key),
        Command::Install => {
            let session = connect(network)?;
            let path = install_governance(&session, &session.client.require_governance()?.governance)?;
            let path = path.to_string_lossy();
            session.options.print(format!("installed {path}"), json!({ "installed": path }))
        }
    }
}

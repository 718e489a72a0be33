//! `mojave credential`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use mojave_client::{load_credential, save_credential};
use mojave_crypto::SecretKey;
use mojave_network::read_wall_clock;
use mojave_types::{Credential, CredentialError, MAX_CREDENTIAL_NAME_BYTES, Network, SignedCredential};
use serde_json::json;

use crate::session::NetworkArguments;

/// Validators keep a revocation until its credential expires.
const MAX_LIFETIME: Duration = Duration::from_hours(24 * 3653);

/// Issue, show and revoke the credentials with which clients connect to a real network
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The operator's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, global = true, value_name = "KEY", default_value = "operator")]
    from: String,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a client key and sign a credential for it, without contacting the network
    ///
    /// Its holder can read every account and block, and submit signed requests.
    Issue {
        /// Identifies the holder in logs, such as gateway-1
        name: String,
        /// The file to create [default: NAME.credential.key]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// The time until it expires, such as 12h or 90d
        #[arg(long, value_name = "DURATION", default_value = "365d", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Print a credential and check its signature and expiry, without contacting the network
    Show {
        /// [default: the file that other commands use]
        file: Option<PathBuf>,
    },
}

fn print_credential(options: &NetworkArguments, path: &Path, credential: &Credential) -> Result<()> {
    let Credential { name, client_key, expires_at_ms, .. } = credential;
    let expiry =
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(*expires_at_ms));
    let text =
        format!("file      {}\nname      {name}\nkey       {client_key}\nexpires   {expiry}", path.display());
    let mut json = json!(credential);
    json["file"] = json!(path.to_string_lossy());
    options.print(text, json)
}

fn issue_credential(
    options: &NetworkArguments,
    signer: &str,
    name: String,
    output: Option<PathBuf>,
    lifetime: Duration,
) -> Result<()> {
    ensure!(
        Credential::is_valid_name(&name),
        "NAME must be 1 to {MAX_CREDENTIAL_NAME_BYTES} ASCII letters, digits or the characters -_.@, got {name:?}"
    );
    ensure!(
        !lifetime.is_zero() && lifetime <= MAX_LIFETIME,
        "--valid-for must be positive and at most 10 years, got {}",
        humantime::format_duration(lifetime)
    );
    let (network, operator_key) = (options.load_network()?, options.get_names().load_key(signer)?.secret_key);
    ensure!(
        operator_key.public_key() == network.genesis.operator_key,
        "--from holds {}, but operator_key in genesis is {}",
        operator_key.public_key(),
        network.genesis.operator_key
    );
    let path = output.unwrap_or_else(|| format!("{name}.credential.key").into());
    let secret_key = SecretKey::from_seed(&rand::random());
    let expires_at_ms = read_wall_clock() / 1000 + lifetime.as_millis() as u64;
    let credential =
        Credential { network_id: network.id, name, client_key: secret_key.public_key(), expires_at_ms };
    save_credential(&path, credential.clone().sign(&operator_key), &secret_key)?;
    print_credential(options, &path, &credential)
}

fn load_authentic_credential(path: &Path, network: &Network) -> Result<Credential> {
    let signed: SignedCredential = (load_credential(path)?.signed).with_context(|| {
        format!("{} is a key file, not a file from `mojave credential issue`", path.display())
    })?;
    ensure!(signed.is_authentic(network), "{}: {}", path.display(), CredentialError::Invalid);
    Ok(signed.credential)
}

fn show_credential(options: &NetworkArguments, file: Option<PathBuf>) -> Result<()> {
    let path = (file.or_else(|| options.credential.find_path(options.get_directory())))
        .context("there is no default credential; pass FILE")?;
    let credential = load_authentic_credential(&path, &*options.load_network()?)?;
    print_credential(options, &path, &credential)?;
    ensure!(credential.expires_at_ms > read_wall_clock() / 1000, CredentialError::Expired);
    Ok(())
}

pub fn run(Arguments { command, from, network }: Arguments) -> Result<()> {
    match command {
        Command::Issue { name, output, valid_for } => {
            issue_credential(&network, &from, name, output, valid_for)
        }
        Command::Show { file } => show_credential(&network, file),
    }
}

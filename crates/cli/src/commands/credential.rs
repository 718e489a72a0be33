//! `mojave credential`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::{load_credential, save_credential};
use mojave_crypto::{Digest, PublicKey, SecretKey};
use mojave_network::read_wall_clock;
use mojave_types::{
    Credential, CredentialError, MAX_CREDENTIAL_NAME_BYTES, MAX_REVOKED_CREDENTIALS, Network, PlanAction,
    SignedCredential, SystemConfig, hash_value,
};
use serde_json::json;

use crate::logging::print_notice;
use crate::session::{NetworkArguments, submit_action};

/// Validators keep a revocation until its credential expires.
const MAX_LIFETIME: Duration = Duration::from_hours(24 * 3653);
const FILE_SUFFIX: &str = ".credential.key";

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
        /// Also let the holder run `mojave archiver`, whose confirmations make validators delete history
        #[arg(long)]
        archiver: bool,
    },
    /// Print a credential and check its signature and expiry, without contacting the network
    Show {
        /// [default: the file that other commands use]
        file: Option<PathBuf>,
    },
    /// Make every validator refuse a credential and close its connections
    Revoke {
        /// The credential's file, NAME for NAME.credential.key, or its key with the checksum that `issue` printed
        #[arg(value_name = "FILE|NAME|KEY")]
        target: String,
        /// Accept a key without a checksum, as older releases printed it. A mistyped one revokes nothing
        #[arg(long)]
        unchecked: bool,
        /// Confirm the revocation of the planner's key. Automatic rebalancing ends until a proposal replaces it
        #[arg(long)]
        end_rebalancing: bool,
    },
}

/// Appends a checksum, which also differs between networks.
fn format_checked_key(network_id: Digest, key: PublicKey) -> String {
    format!("{key}-{}", hex::encode(&hash_value("mojave/credential-checksum:", &(network_id, key)).0[..4]))
}

/// Returns the key in `text`, or `None` if it is no key. Its checksum is optional, but must not be wrong.
pub(super) fn parse_checked_key(network_id: Digest, text: &str) -> Result<Option<PublicKey>> {
    let key_text = text.split_once('-').map_or(text, |(key_text, _)| key_text);
    let Ok(key) = key_text.parse::<PublicKey>() else { return Ok(None) };
    ensure!(
        key.is_registrable()
            && (key_text == text || text.eq_ignore_ascii_case(&format_checked_key(network_id, key))),
        "the key {text} is mistyped or of another network"
    );
    Ok(Some(key))
}

fn print_credential(options: &NetworkArguments, path: &Path, credential: &Credential) -> Result<()> {
    let Credential { name, expires_at_ms, .. } = credential;
    let key = format_checked_key(credential.network_id, credential.client_key);
    let expiry =
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(*expires_at_ms));
    let mut text =
        format!("file      {}\nname      {name}\nkey       {key}\nexpires   {expiry}", path.display());
    if credential.is_archiver {
        text += "\nrole      archiver";
    }
    let mut json = json!(credential);
    json["key"] = json!(key);
    json["file"] = json!(path.to_string_lossy());
    options.print(text, json)
}

fn compute_expiry_ms(lifetime: Duration) -> u64 {
    read_wall_clock() / 1000 + lifetime.as_millis() as u64
}

fn load_operator_key(options: &NetworkArguments, network: &Network, signer: &str) -> Result<SecretKey> {
    let operator_key = options.get_names().load_key(signer)?.secret_key;
    ensure!(
        network.settings.is_operator_key(&operator_key.public_key()),
        "--from holds {}, but operator_key in genesis is {}; after a change of the keys, run `mojave proposal install`",
        operator_key.public_key(),
        Vec::from_iter(network.settings.operator_keys.iter().map(ToString::to_string)).join(" or ")
    );
    Ok(operator_key)
}

fn issue_credential(
    options: &NetworkArguments,
    signer: &str,
    name: String,
    output: Option<PathBuf>,
    lifetime: Duration,
    is_archiver: bool,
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
    let mut options = options.clone();
    options.select_credential(signer, true);
    let options = &options;
    let network =
        options.load_sufficient_network(|network| load_operator_key(options, network, signer).is_ok())?;
    let operator_key = load_operator_key(options, &network, signer)?;
    let path = output.unwrap_or_else(|| format!("{name}{FILE_SUFFIX}").into());
    let secret_key = SecretKey::from_seed(&rand::random());
    let expires_at_ms = compute_expiry_ms(lifetime);
    let credential = Credential {
        network_id: network.id,
        name,
        client_key: secret_key.public_key(),
        expires_at_ms,
        is_archiver,
    };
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
    let network =
        options.load_sufficient_network(|network| load_authentic_credential(&path, network).is_ok())?;
    let credential = load_authentic_credential(&path, &network)?;
    print_credential(options, &path, &credential)?;
    ensure!(credential.expires_at_ms > read_wall_clock() / 1000, CredentialError::Expired);
    Ok(())
}

/// Returns the credential of `key` if the working directory has it under its default file name.
fn find_local_credential(key: PublicKey, network: &Network) -> Option<Credential> {
    let paths = std::fs::read_dir(".").ok()?.flatten().map(|entry| entry.path());
    paths
        .filter(|path| path.to_string_lossy().ends_with(FILE_SUFFIX))
        .filter_map(|path| load_authentic_credential(&path, network).ok())
        .find(|credential| credential.client_key == key)
}

/// Returns the key to revoke and its expiry. Validators accept any key, so `target` must prove that it has no typo.
fn resolve_target(target: &str, is_unchecked: bool, network: &Network) -> Result<(PublicKey, u64)> {
    let Some(key) = parse_checked_key(network.id, target).context("nothing was revoked")? else {
        let paths = [PathBuf::from(target), format!("{target}{FILE_SUFFIX}").into()];
        let Some(path) = paths.iter().find(|path| path.exists() && !path.is_dir()) else {
            bail!(
                "{target:?} is not a key of 64 hexadecimal digits, and neither it nor {} is a file",
                paths[1].display()
            );
        };
        let credential = load_authentic_credential(path, network)?;
        return Ok((credential.client_key, credential.expires_at_ms));
    };
    let has_key = |id: &_| network.get_validator(*id).is_some_and(|validator| validator.public_key == key);
    if let Some(id) = network.validators().find(has_key) {
        bail!(
            "{key} is the key of validator {id}, which cannot be revoked; nothing was revoked. If it is stolen, that \
             validator counts as one of its committee's faulty members"
        );
    }
    if network.settings.is_role_key(&key) {
        return Ok((key, u64::MAX));
    }
    if let Some(credential) = find_local_credential(key, network) {
        return Ok((key, credential.expires_at_ms));
    }
    if !target.contains('-') {
        ensure!(
            is_unchecked,
            "the key {key} has no checksum, so it may be mistyped; nothing was revoked. Pass the credential's file, or \
             the key that `credential show FILE` prints. If neither exists any more, add --unchecked"
        );
        print_notice("warning: the key is unchecked; confirm that validators now refuse its client");
    }
    Ok((key, compute_expiry_ms(MAX_LIFETIME)))
}

/// Credentials expire by the wall clock, but the ledger drops revocations by its own time, which may be ahead.
fn build_revocation(
    config: &SystemConfig,
    (ledger_time_ms, wall_time_ms): (u64, u64),
    key: PublicKey,
    expires_at_ms: u64,
) -> Result<PlanAction> {
    let needed_revocations = (config.revoked_credentials.iter())
        .filter(|(other_key, expires_at_ms)| **other_key != key && **expires_at_ms > wall_time_ms);
    ensure!(
        needed_revocations.count() < MAX_REVOKED_CREDENTIALS,
        "{MAX_REVOKED_CREDENTIALS} revoked credentials have not expired yet, which is the limit; nothing was revoked"
    );
    let expires_at_ms = expires_at_ms.saturating_add(ledger_time_ms.saturating_sub(wall_time_ms));
    Ok(PlanAction::RevokeCredential { key, expires_at_ms })
}

fn revoke_credential(
    mut options: NetworkArguments,
    signer: &str,
    target: &str,
    is_unchecked: bool,
    ends_rebalancing: bool,
) -> Result<()> {
    options.select_credential(signer, true);
    // The checks concern the present roles of the keys.
    let network = options.load_sufficient_network(|_| false)?;
    load_operator_key(&options, &network, signer)?;
    let (key, expires_at_ms) = resolve_target(target, is_unchecked, &network)?;
    ensure!(
        !network.settings.is_operator_key(&key),
        "the operator's key cannot be revoked; `mojave proposal` replaces it"
    );
    ensure!(
        key != network.settings.planner_key || ends_rebalancing,
        "{key} is the planner's key, which `mojave proposal` replaces; nothing was revoked. `mojave plan pause` rejects its \
         plans until `plan resume`. To end automatic rebalancing until it is replaced, add --end-rebalancing"
    );
    let session = options.connect_with_governance()?;
    let view = session.client.get_control_view().wait()?;
    let times_ms = (view.ledger_time_ms, read_wall_clock() / 1000);
    let action = build_revocation(&view.system_config, times_ms, key, expires_at_ms)?;
    submit_action(&session, signer, action)?;
    session.options.print(format!("revoked   {key}"), json!({ "revoked": key }))
}

pub fn run(Arguments { command, from, network }: Arguments) -> Result<()> {
    match command {
        Command::Issue { name, output, valid_for, archiver } => {
            issue_credential(&network, &from, name, output, valid_for, archiver)
        }
        Command::Revoke { target, unchecked, end_rebalancing } => {
            revoke_credential(network, &from, &target, unchecked, end_rebalancing)
        }
        Command::Show { file } => show_credential(&network, file),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revocation_follows_the_wall_clock_while_ledger_time_is_ahead() {
        let build_key = |index: usize| PublicKey(mojave_types::hash_value("key", &index).0);
        let revoked_credentials =
            (0..MAX_REVOKED_CREDENTIALS).map(|index| (build_key(index), 2000)).collect();
        let (config, key) =
            (SystemConfig { revoked_credentials, ..SystemConfig::default() }, build_key(usize::MAX));
        assert!(build_revocation(&config, (9000, 1999), key, 3000).is_err());
        for (ledger_time_ms, expires_at_ms) in [(9000, 10_000), (1000, 3000)] {
            let action = build_revocation(&config, (ledger_time_ms, 2000), key, 3000).unwrap();
            assert_eq!(action, PlanAction::RevokeCredential { key, expires_at_ms });
        }
    }
}

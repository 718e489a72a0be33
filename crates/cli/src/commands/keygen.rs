//! `mojave keygen`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use mojave_client::{KeyFile, create_secret_file};
use mojave_crypto::{PublicKey, SecretKey};
use mojave_node::deployment::generate_validator_keys;
use mojave_types::{AccountId, DOCUMENT_VERSION};
use serde_json::json;

use super::ceremony::HostArguments;
use crate::session::ExternalKeyFile;
use crate::standard_output::FormatArguments;

/// Generate private keys for a real network.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    kind: Kind,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Subcommand)]
enum Kind {
    /// Generate the keys of one host's validators, and publish their identities for the ceremony.
    Validators(HostArguments),
    /// Generate an account id and its key, for the `accounts` of the hosts file.
    Account {
        /// The key file to create.
        path: PathBuf,
    },
    /// Write a key file for an account's key that another program holds, such as one in a key management service.
    External {
        /// The key file to create.
        path: PathBuf,
        /// The Ed25519 public key, in hexadecimal.
        #[arg(long, value_name = "KEY")]
        public_key: PublicKey,
        /// The account's id [default: a new one]
        #[arg(long, value_name = "ID")]
        account: Option<AccountId>,
        /// The program and its arguments. For each line with a message in hexadecimal, it prints one with the signature.
        #[arg(last = true, required = true, value_name = "COMMAND")]
        signer_command: Vec<String>,
    },
    /// Generate a key without an account, for `operator_key` or `planner_key` in the hosts file.
    Role {
        /// The key file to create.
        path: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> Result<()> {
    let format = arguments.format;
    match arguments.kind {
        Kind::Validators(arguments) => {
            let host = arguments.load_host()?;
            for assignment in &host.assignments {
                generate_validator_keys(assignment.id, host.committee_size, &host.directory, &host.exchange)?;
            }
            let (mut text, mut validators) = (String::new(), Vec::new());
            for assignment in &host.assignments {
                text += &format!("validator {} will listen on {}\n", assignment.id, assignment.address);
                validators.push(json!({ "id": assignment.id.to_string(), "address": assignment.address }));
            }
            text += "Copy the exchange directory's files to the other operators, then run `mojave ceremony`.";
            format.print(text, json!({ "validators": validators }))
        }
        Kind::Account { path } => generate_key_file(path, Some(AccountId(rand::random())), format),
        Kind::External { path, public_key, account, signer_command } => {
            let account = account.unwrap_or_else(|| AccountId(rand::random()));
            let file =
                ExternalKeyFile { format_version: DOCUMENT_VERSION, account, public_key, signer_command };
            create_secret_file(&path, &file)
                .with_context(|| format!("cannot create key file {}", path.display()))?;
            print_public_values(Some(account), public_key, format)
        }
        Kind::Role { path } => generate_key_file(path, None, format),
    }
}

fn generate_key_file(path: PathBuf, account: Option<AccountId>, format: FormatArguments) -> Result<()> {
    let key_file = KeyFile { account, secret_key: SecretKey::from_seed(&rand::random()) };
    key_file.save(path)?;
    print_public_values(account, key_file.secret_key.public_key(), format)
}

/// It uses the syntax of the hosts file.
fn print_public_values(account: Option<AccountId>, key: PublicKey, format: FormatArguments) -> Result<()> {
    let id_line = account.map(|account| format!("id = \"{account}\"\n")).unwrap_or_default();
    format.print(format!("{id_line}key = \"{key}\""), json!({ "id": account, "key": key }))
}

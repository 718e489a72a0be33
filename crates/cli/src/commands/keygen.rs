//! `mojave keygen`.

use std::path::PathBuf;

use anyhow::Result;
use mojave_client::KeyFile;
use mojave_crypto::SecretKey;
use mojave_node::deployment::generate_validator_keys;
use mojave_types::AccountId;
use serde_json::json;

use super::ceremony::HostArguments;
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
        Kind::Role { path } => generate_key_file(path, None, format),
    }
}

/// Prints the public values in the syntax of the hosts file.
fn generate_key_file(path: PathBuf, account: Option<AccountId>, format: FormatArguments) -> Result<()> {
    let key_file = KeyFile { account, secret_key: SecretKey::from_seed(&rand::random()) };
    key_file.save(path)?;
    let id_line = account.map(|account| format!("id = \"{account}\"\n")).unwrap_or_default();
    let key = key_file.secret_key.public_key();
    format.print(format!("{id_line}key = \"{key}\""), json!({ "id": account, "key": key }))
}

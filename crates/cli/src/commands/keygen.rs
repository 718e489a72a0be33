//! `mojave keygen`.

use std::path::PathBuf;

use anyhow::Result;
use mojave_client::KeyFile;
use mojave_crypto::SecretKey;
use mojave_node::deployment::generate_validator_keys;
use mojave_types::AccountId;

use super::ceremony::HostArguments;
use crate::standard_output::print_result;

/// Generate private keys for a real network.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    kind: Kind,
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
    match arguments.kind {
        Kind::Validators(arguments) => {
            let host = arguments.load_host()?;
            for assignment in &host.assignments {
                generate_validator_keys(assignment.id, host.committee_size, &host.directory, &host.exchange)?;
            }
            for assignment in &host.assignments {
                print_result(format!("validator {} will listen on {}", assignment.id, assignment.address))?;
            }
            print_result(
                "Copy the exchange directory's files to the other operators, then run `mojave ceremony`.",
            )?;
            Ok(())
        }
        Kind::Account { path } => generate_key_file(path, Some(AccountId(rand::random()))),
        Kind::Role { path } => generate_key_file(path, None),
    }
}

/// Prints the public values in the syntax of the hosts file.
fn generate_key_file(path: PathBuf, account: Option<AccountId>) -> Result<()> {
    let key_file = KeyFile { account, secret_key: SecretKey::from_seed(&rand::random()) };
    key_file.save(path)?;
    let id_line = account.map(|account| format!("id = \"{account}\"\n")).unwrap_or_default();
    print_result(format!("{id_line}key = \"{}\"", key_file.secret_key.public_key()))
}

//! What the commands that talk to a running network share: their options, the connection and the output.

mod names;
mod outcome;
mod proof_file;
mod signer;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use mojave_client::{Client, ClientConfig, ClientError};
use mojave_types::Network;
pub use names::Names;
pub use outcome::{describe_entry, describe_status};
pub use proof_file::{read_proof, write_proof};
pub use signer::{SignerArguments, explain_error, report_outcome};

use crate::credential::CredentialArguments;

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// The directory with genesis.json and the key files in keys/
    #[arg(long, global = true, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    network: PathBuf,
    #[command(flatten)]
    pub credential: CredentialArguments,
    /// Stop waiting for an answer after this time
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    timeout: u64,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

/// Returns the network directory and the genesis file. `--network` may name either.
pub fn locate_network(network: &Path) -> (&Path, PathBuf) {
    match network.parent().filter(|_| network.is_file()) {
        Some(directory) => (directory, network.to_owned()),
        None => (network, network.join("genesis.json")),
    }
}

pub fn load_network(network: &Path) -> Result<Arc<Network>> {
    let (_, path) = locate_network(network);
    ensure!(
        path.exists(),
        "{} does not exist; start `mojave localnet`, or pass --network or MOJAVE_NETWORK",
        path.display()
    );
    mojave_node::load_network(path)
}

impl NetworkArguments {
    pub fn load_network(&self) -> Result<Arc<Network>> {
        load_network(&self.network)
    }

    pub fn get_directory(&self) -> &Path {
        locate_network(&self.network).0
    }

    pub fn get_names(&self) -> Names {
        Names::new(self.get_directory().join("keys"))
    }

    /// Prints `json` with `--json`, and `text` without.
    pub fn print(&self, text: impl std::fmt::Display, json: impl serde::Serialize) -> Result<()> {
        let output = if self.json { serde_json::to_string_pretty(&json)? } else { text.to_string() };
        match writeln!(std::io::stdout(), "{}", output.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Fails at once, instead of after the timeout, if no validator accepts a connection.
    pub fn connect(self) -> Result<Session> {
        let network = self.load_network()?;
        let credential = self.credential.load_credential(&network, self.get_directory())?;
        let config = ClientConfig {
            timeout: self.timeout.saturating_mul(1_000_000),
            credential,
            ..ClientConfig::default()
        };
        let client = Client::connect(network, config, None)?;
        let is_unreachable =
            |id| matches!(client.get_validator_status(id).wait(), Err(ClientError::Unreachable { .. }));
        if client.network().validators().all(is_unreachable) {
            let cause = client.get_connection_error().unwrap_or_default();
            bail!(
                "no validator of {} is reachable; is the network running? ({cause})",
                self.network.display()
            );
        }
        Ok(Session { client, names: self.get_names(), options: self })
    }
}

pub struct Session {
    pub client: Client,
    pub names: Names,
    pub options: NetworkArguments,
}

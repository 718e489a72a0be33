//! The `--credential` option of every command that connects to validators.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_client::{CREDENTIAL_VARIABLE, load_credential};
use mojave_types::{AuthenticatedClient, ClientCredential, Network};

/// The files of the network directory that are used without the option, in order of preference.
const DEFAULT_FILES: [&str; 2] = ["credential.key", "keys/operator.key"];

#[derive(Clone, Default, clap::Args)]
pub struct CredentialArguments {
    /// A file from `mojave credential issue`, or the operator's or the planner's key file. A test network needs none
    /// [default: credential.key, or else keys/operator.key, beside genesis.json]
    #[arg(long, global = true, value_name = "FILE", env = CREDENTIAL_VARIABLE)]
    credential: Option<PathBuf>,
}

impl CredentialArguments {
    /// Uses the key file with which a command signs plans, unless the option names another file.
    pub fn set_default_path(&mut self, path: PathBuf) {
        if path.exists() {
            self.credential.get_or_insert(path);
        }
    }

    /// `directory` holds the genesis file.
    pub fn find_path(&self, directory: &Path) -> Option<PathBuf> {
        let mut defaults = DEFAULT_FILES.iter().map(|name| directory.join(name));
        self.credential.clone().or_else(|| defaults.find(|path| path.exists()))
    }

    /// Fails at once if every validator would refuse the result as missing or invalid.
    pub fn load_credential(&self, network: &Network, directory: &Path) -> Result<Option<ClientCredential>> {
        let path =
            if network.genesis.is_test_network { self.credential.clone() } else { self.find_path(directory) };
        let Some(path) = path else {
            AuthenticatedClient::authenticate(network, None, None)?;
            return Ok(None);
        };
        let credential = load_credential(&path)?;
        let key = credential.secret_key.public_key();
        AuthenticatedClient::authenticate(network, Some(key), credential.signed.as_ref())
            .with_context(|| format!("cannot connect with {}", path.display()))?;
        Ok(Some(credential))
    }
}

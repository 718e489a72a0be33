//! The `--credential` option of every command that connects to validators.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_client::{CREDENTIAL_VARIABLE, load_credential};
use mojave_types::{AuthenticatedClient, ClientCredential, Network};

#[derive(Clone, Default, clap::Args)]
pub struct CredentialArguments {
    /// A file from `mojave credential issue`, or the operator's or the planner's key file. A test network needs none
    /// [default: credential.key beside genesis.json, or else keys/operator.key, except for a service of a real network]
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

    /// Falls back to the operator's key. A service of a real network must not, because that key cannot be revoked.
    pub fn with_operator_fallback(&self, directory: &Path) -> Self {
        let mut arguments = Self { credential: self.find_path(directory) };
        arguments.set_default_path(directory.join("keys/operator.key"));
        arguments
    }

    /// Uses the operator's key in `directory`, unless the option names a file.
    pub fn with_operator_key(&self, directory: &Path) -> Self {
        let mut arguments = self.clone();
        arguments.set_default_path(directory.join("keys/operator.key"));
        arguments
    }

    /// `directory` holds the genesis file.
    pub fn find_path(&self, directory: &Path) -> Option<PathBuf> {
        self.credential
            .clone()
            .or_else(|| Some(directory.join("credential.key")).filter(|path| path.exists()))
    }

    /// Like [`Self::read_credential`], for a command that is not a service.
    pub fn load_command_credential(
        &self,
        network: &Network,
        directory: &Path,
    ) -> Result<Option<ClientCredential>> {
        self.for_command(network, directory).read_credential(network, directory)
    }

    pub fn for_command(&self, network: &Network, directory: &Path) -> Self {
        if network.genesis.is_test_network { self.clone() } else { self.with_operator_fallback(directory) }
    }

    fn select_path(&self, network: &Network, directory: &Path) -> Option<PathBuf> {
        if network.genesis.is_test_network { self.credential.clone() } else { self.find_path(directory) }
    }

    /// Fails only if the credential is missing or unreadable. Its issuer may be a key that `network` does not know yet.
    pub fn read_credential(&self, network: &Network, directory: &Path) -> Result<Option<ClientCredential>> {
        let Some(path) = self.select_path(network, directory) else {
            AuthenticatedClient::authenticate(network, None, None)?;
            return Ok(None);
        };
        Ok(Some(load_credential(&path)?))
    }

    /// Like [`Self::read_credential`], but also fails if the credential is invalid under the known governance.
    pub fn load_credential(&self, network: &Network, directory: &Path) -> Result<Option<ClientCredential>> {
        let credential = self.read_credential(network, directory)?;
        if let Some((credential, path)) = credential.as_ref().zip(self.select_path(network, directory)) {
            let key = credential.secret_key.public_key();
            AuthenticatedClient::authenticate(network, Some(key), credential.signed.as_ref())
                .with_context(|| format!("cannot connect with {}", path.display()))?;
        }
        Ok(credential)
    }
}

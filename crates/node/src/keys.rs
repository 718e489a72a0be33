//! A validator's key file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use mojave_crypto::SecretKey;
use mojave_crypto::coin::CoinSecret;
use mojave_types::{Network, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::files::{Access, FormatVersion, read_json, write_json};

#[derive(Clone, Debug)]
pub struct ValidatorKeys {
    pub secret_key: SecretKey,
    pub coin_secret: CoinSecret,
}

/// 32 bytes in hexadecimal. Unlike `Digest`, it is never printed, not even in a parse error.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SecretBytes(#[serde(with = "hex")] pub [u8; 32]);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyFile {
    pub format_version: FormatVersion,
    /// Whether a dealer, who knew the secrets of the whole committee, made the keys.
    pub is_test_key: bool,
    pub secret_key: SecretBytes,
    /// `None` until the ceremony has finished.
    pub coin_secret: Option<SecretBytes>,
}

impl KeyFile {
    pub fn load(path: &Path) -> Result<Self> {
        read_json(path, Access::Private)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_json(path, self, Access::Private)
    }

    pub fn get_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.secret_key.0)
    }

    fn to_keys(&self, path: &Path) -> Result<ValidatorKeys> {
        let path = path.display();
        let coin_secret = self
            .coin_secret
            .with_context(|| format!("{path} has no coin_secret; finish `mojave ceremony`"))?;
        let coin_secret = CoinSecret::from_bytes(&coin_secret.0)
            .with_context(|| format!("the coin_secret in {path} is not a canonical scalar"))?;
        Ok(ValidatorKeys { secret_key: self.get_secret_key(), coin_secret })
    }
}

/// Loads the signing key from a validator's key file, which needs no coin share yet.
pub fn load_validator_secret_key(path: &Path) -> Result<SecretKey> {
    Ok(KeyFile::load(path)?.get_secret_key())
}

impl ValidatorKeys {
    /// Writes the keys with mode 0600, marked as test keys. Only the ceremony makes keys for a real network.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        let file = KeyFile {
            format_version: FormatVersion,
            is_test_key: true,
            secret_key: SecretBytes(self.secret_key.to_seed()),
            coin_secret: Some(SecretBytes(self.coin_secret.to_bytes())),
        };
        file.save(path.as_ref())
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        KeyFile::load(path.as_ref())?.to_keys(path.as_ref())
    }

    /// Loads the keys, and finds the validator of `network` to which they belong.
    pub fn load_for_network(path: &Path, network: &Network) -> Result<(ValidatorId, Self)> {
        let file = KeyFile::load(path)?;
        let keys = file.to_keys(path)?;
        let (path, name, public_key) = (path.display(), &network.genesis.name, keys.secret_key.public_key());
        ensure!(
            network.genesis.is_test_network || !file.is_test_key,
            "{path} holds test keys, but {name:?} is not a test network; use `mojave keygen` and `mojave ceremony`"
        );
        let (id, info) = network
            .validators()
            .filter_map(|id| Some((id, network.get_validator(id)?)))
            .find(|(_, info)| info.public_key == public_key)
            .with_context(|| format!("the genesis of {name:?} does not list key {public_key} from {path}"))?;
        ensure!(
            info.coin_key == keys.coin_secret.public_key(),
            "the coin_secret in {path} does not match the coin_key of validator {id} in genesis"
        );
        Ok((id, keys))
    }
}

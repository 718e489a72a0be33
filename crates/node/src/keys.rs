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
    /// Its shares of the coins of later committees.
    pub later_coin_secrets: Vec<CoinSecret>,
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
    /// One for each ceremony of a handover, whether or not that took place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_coin_secrets: Vec<SecretBytes>,
    /// Present if the key was made to replace a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub candidacy: Option<Candidacy>,
}

/// The member that a key is to replace, and where it listens for that handover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Candidacy {
    pub validator: ValidatorId,
    pub address: String,
}

impl KeyFile {
    pub fn new(secret_key: SecretBytes) -> Self {
        Self {
            format_version: FormatVersion,
            is_test_key: false,
            secret_key,
            coin_secret: None,
            later_coin_secrets: Vec::new(),
            candidacy: None,
        }
    }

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
        let parse_secret = |bytes: &SecretBytes| {
            CoinSecret::from_bytes(&bytes.0)
                .with_context(|| format!("the coin_secret in {path} is not a canonical scalar"))
        };
        let later_coin_secrets = self.later_coin_secrets.iter().map(parse_secret).collect::<Result<_>>()?;
        Ok(ValidatorKeys {
            secret_key: self.get_secret_key(),
            coin_secret: parse_secret(&coin_secret)?,
            later_coin_secrets,
        })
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
            is_test_key: true,
            coin_secret: Some(SecretBytes(self.coin_secret.to_bytes())),
            later_coin_secrets: self
                .later_coin_secrets
                .iter()
                .map(|secret| SecretBytes(secret.to_bytes()))
                .collect(),
            ..KeyFile::new(SecretBytes(self.secret_key.to_seed()))
        };
        file.save(path.as_ref())
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        KeyFile::load(path.as_ref())?.to_keys(path.as_ref())
    }

    pub fn load_candidacy(path: &Path) -> Result<Option<Candidacy>> {
        Ok(KeyFile::load(path)?.candidacy)
    }

    pub fn find_coin_secret(&self, coin_key: &[u8; 32]) -> Option<&CoinSecret> {
        [&self.coin_secret]
            .into_iter()
            .chain(&self.later_coin_secrets)
            .find(|secret| secret.public_key() == *coin_key)
    }

    /// Loads the keys, and finds the validator of `network` that they are, were or wait to become.
    pub fn load_for_network(path: &Path, network: &Network) -> Result<(ValidatorId, Self)> {
        let file = KeyFile::load(path)?;
        let keys = file.to_keys(path)?;
        let (path, name, public_key) = (path.display(), &network.genesis.name, keys.secret_key.public_key());
        ensure!(
            network.genesis.is_test_network || !file.is_test_key,
            "{path} holds test keys, but {name:?} is not a test network; use `mojave keygen` and `mojave ceremony`"
        );
        let list_members = |id: ValidatorId| {
            let terms = network.get_first_term(id.shard).iter_terms();
            terms.map(move |term| (id, &term.committee.validators[id.index.index()]))
        };
        let members = network.validators().flat_map(list_members);
        let Some((id, info)) = members.filter(|(_, info)| info.public_key == public_key).last() else {
            let id = file
                .candidacy
                .map(|candidacy| candidacy.validator)
                .filter(|id| network.get_validator(*id).is_some());
            let id = id.with_context(|| {
                format!("the genesis of {name:?} does not list key {public_key} from {path}")
            })?;
            return Ok((id, keys));
        };
        let has_coin_secret = keys.find_coin_secret(&info.coin_key).is_some();
        ensure!(
            has_coin_secret || network.get_newest_term(id.shard).index == 0,
            "{path} lacks the coin share of validator {id} since its last handover; restore a backup from after \
             `mojave member approve`, or replace this member"
        );
        ensure!(
            has_coin_secret,
            "the coin_secret in {path} does not match the coin_key of validator {id} in genesis"
        );
        Ok((id, keys))
    }
}

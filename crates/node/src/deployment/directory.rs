//! The layout of a host's files.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use mojave_types::{ShardId, ValidatorId, ValidatorIndex};

/// Holds genesis and the keys and data of every validator of one host.
#[derive(Clone, Debug)]
pub struct HostDirectory(pub PathBuf);

impl HostDirectory {
    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn get_key_path(&self, id: ValidatorId) -> PathBuf {
        self.get_validator_directory(id).join("validator.key")
    }

    pub(super) fn get_ceremony_secret_path(&self, id: ValidatorId) -> PathBuf {
        self.get_validator_directory(id).join("ceremony.key")
    }

    pub fn get_data_directory(&self, id: ValidatorId) -> PathBuf {
        self.get_validator_directory(id).join("data")
    }

    pub fn get_genesis_store(&self, shard: ShardId) -> PathBuf {
        self.0.join("genesis-stores").join(shard.to_string())
    }

    fn get_validator_directory(&self, id: ValidatorId) -> PathBuf {
        self.0.join("validators").join(id.to_string())
    }

    /// Returns the validators that have a directory here, with or without a key file.
    pub fn list_validator_directories(&self) -> Result<Vec<ValidatorId>> {
        let directory = self.0.join("validators");
        let entries = std::fs::read_dir(&directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
        Ok(entries.iter().filter_map(|entry| parse_validator_id(entry.file_name().to_str()?)).collect())
    }

    /// Returns the validators that have a key file here, in ascending order. It fails if there is none.
    pub fn list_validators(&self) -> Result<Vec<ValidatorId>> {
        let directory = self.0.join("validators");
        let mut validators = Vec::new();
        for id in self.list_validator_directories()? {
            validators.extend(mojave_storage::is_present(&self.get_key_path(id))?.then_some(id));
        }
        ensure!(!validators.is_empty(), "{} has no SHARD-INDEX/validator.key", directory.display());
        validators.sort();
        Ok(validators)
    }
}

pub fn parse_validator_id(text: &str) -> Option<ValidatorId> {
    let (shard, index) = text.split_once('-')?;
    Some(ValidatorId { shard: ShardId(shard.parse().ok()?), index: ValidatorIndex(index.parse().ok()?) })
}

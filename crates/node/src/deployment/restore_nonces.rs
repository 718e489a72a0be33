//! The nonces that make each restore unique. A validator takes restored state only under a manifest that lists its nonce,
//! and deletes the nonce before it signs anything. So no manifest serves two restores.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_storage::is_present;
use mojave_types::{Network, RestoreNonce, ShardId, ValidatorId};

use super::HostDirectory;
use super::directory::parse_validator_id;
use crate::files::{Access, read_json, write_json};

/// The nonce is beside the data directory, which a restore replaces.
fn get_nonce_path(data_directory: &Path) -> PathBuf {
    data_directory.with_file_name("restore-nonce.json")
}

/// Durably deletes the nonce of the validator that uses `data_directory`, if it has one.
pub(crate) fn delete_nonce(data_directory: &Path) -> Result<()> {
    let path = get_nonce_path(&std::path::absolute(data_directory)?);
    if is_present(&path)? {
        let result =
            std::fs::remove_file(&path).and_then(|()| File::open(path.with_file_name("."))?.sync_all());
        result.with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(())
}

/// The nonces of some validators. Its text has one line `SHARD-INDEX NONCE` for each, so texts can be concatenated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestoreNonces(pub BTreeMap<ValidatorId, Digest>);

impl RestoreNonces {
    /// Draws and stores a new nonce for each validator of `directory`.
    pub fn draw(directory: &HostDirectory) -> Result<Self> {
        let draw_nonce = |id| {
            let nonce = Digest(rand::random());
            write_json(&get_nonce_path(&directory.get_data_directory(id)), &nonce, Access::Public)?;
            Ok((id, nonce))
        };
        directory.list_validators()?.into_iter().map(draw_nonce).collect::<Result<_>>().map(Self)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut nonces = BTreeMap::new();
        for (line, line_number) in text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
            let fields = line.trim().split_once(' ');
            let (id, nonce) = fields
                .and_then(|(id, nonce)| parse_validator_id(id).zip(nonce.trim().parse().ok()))
                .with_context(|| {
                    format!("line {line_number} is not SHARD-INDEX and 64 hexadecimal digits")
                })?;
            ensure!(
                nonces.insert(id, nonce).is_none_or(|previous| previous == nonce),
                "line {line_number} has a second nonce of validator {id}; keep only the newest"
            );
        }
        Ok(Self(nonces))
    }

    /// Returns those of `shard`, as a manifest lists them.
    pub fn list_shard(&self, shard: ShardId) -> Vec<RestoreNonce> {
        let nonces = self.0.iter().filter(|(id, _)| id.shard == shard);
        nonces.map(|(id, value)| RestoreNonce { index: id.index, value: *value }).collect()
    }

    /// Fails unless these are the nonces of 2f+1 members of each committee, and include the current one of each validator of
    /// `directory`.
    pub fn require_usable(&self, network: &Network, directory: &HostDirectory) -> Result<()> {
        for id in self.0.keys() {
            ensure!(
                network.get_validator(*id).is_some(),
                "the nonces name validator {id}, which is not in genesis"
            );
        }
        let quorum = network.committee_size.quorum();
        for shard in network.shards() {
            let nonce_count = self.list_shard(shard).len();
            ensure!(
                nonce_count >= quorum,
                "a restore needs the nonces of {quorum} validators of each committee, but shard {shard} has {nonce_count}; \
                 add the output of `mojave restore-nonces` on more hosts"
            );
        }
        for id in directory.list_validators()? {
            let path = get_nonce_path(&directory.get_data_directory(id));
            let own: Option<Digest> =
                is_present(&path)?.then(|| read_json(&path, Access::Public)).transpose()?;
            ensure!(
                own.is_some() && own.as_ref() == self.0.get(&id),
                "the nonces lack the current one of validator {id}. Each restore needs new nonces, and a validator deletes its \
                 own when it starts. Run `mojave restore-nonces` on all hosts, and restore all of them with the result"
            );
        }
        Ok(())
    }
}

impl std::fmt::Display for RestoreNonces {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let lines: Vec<_> = self.0.iter().map(|(id, nonce)| format!("{id} {nonce}")).collect();
        formatter.write_str(&lines.join("\n"))
    }
}

//! Committee records. A committee signs its votes and blocks under the hash of its record, and a verifier knows only the
//! records that follow from its genesis file. `docs/restore.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain};
use serde::{Deserialize, Serialize};

use crate::{
    Committee, CommitteeSize, Genesis, HeaderTree, Height, Network, ShardId, ValidatorIndex, hash_value,
};

/// A random value that a validator has drawn for one restore. It takes restored state only under a manifest with that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreNonce {
    pub index: ValidatorIndex,
    pub value: Digest,
}

/// One shard's part of the manifest of a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardManifest {
    /// They end with the last kept block.
    pub kept_headers: HeaderTree,
    /// Whether execution has reached the cut, so that channels continue. Otherwise entries were replayed, and they start again.
    pub is_executed: bool,
    /// Those of at least 2f+1 validators, in ascending order of index.
    pub nonces: Vec<RestoreNonce>,
}

impl ShardManifest {
    pub(crate) fn has_quorum_of_nonces(&self, size: CommitteeSize) -> bool {
        self.nonces.len() >= size.quorum()
            && self.nonces.is_sorted_by(|left, right| left.index < right.index)
            && self.nonces.iter().all(|nonce| nonce.index.index() < size.members().len())
    }
}

/// The identity of a committee that does not follow from genesis alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitteeRecord {
    pub shard: ShardId,
    /// The members' keys, and those of their coin shares.
    pub committee: Committee,
    pub first_height: Height,
    /// The hash of the previous committee's record, or the network id if it has none.
    pub previous: Digest,
    /// The tagged hash of the authority by which it follows that committee, which is the manifest of a restore.
    pub link: Digest,
}

/// What one committee signs its blocks under.
#[derive(Clone, Debug)]
pub(crate) struct CommitteeIdentity {
    record_hash: Option<Digest>,
    block_domain: Domain,
}

/// Returns the identities of the committees of `shard`, indexed by generation.
pub(crate) fn derive_identities(
    genesis: &Genesis,
    network_id: Digest,
    shard: ShardId,
) -> Vec<CommitteeIdentity> {
    let mut record_hashes = vec![None];
    for restore in &genesis.restores {
        let record = CommitteeRecord {
            shard,
            committee: genesis.committees[shard.index()].clone(),
            first_height: restore.heights[shard.index()].saturating_add(1),
            previous: record_hashes[record_hashes.len() - 1].unwrap_or(network_id),
            link: hash_value("mojave/manifest:", &restore.manifest),
        };
        record_hashes.push((!restore.manifest.is_empty()).then(|| hash_value("mojave/committee:", &record)));
    }
    let build_identity = |record_hash: Option<Digest>| CommitteeIdentity {
        record_hash,
        block_domain: Domain::new("mojave/block", &record_hash.unwrap_or(network_id)),
    };
    record_hashes.into_iter().map(build_identity).collect()
}

impl Network {
    /// Returns the hash of the record of the newest committee of `shard`, if that has one.
    pub fn find_record_hash(&self, shard: ShardId) -> Option<Digest> {
        self.identities[shard.index()][self.get_generation()].record_hash
    }

    /// Returns what the newest committee of `shard` signs its votes and derives its coin under.
    pub fn compute_consensus_id(&self, shard: ShardId) -> Digest {
        self.find_record_hash(shard).unwrap_or_else(|| self.compute_generation_id())
    }

    /// Returns the domain in which the newest committee of `shard` signs blocks.
    #[inline]
    pub fn get_block_domain(&self, shard: ShardId) -> &Domain {
        &self.identities[shard.index()][self.get_generation()].block_domain
    }

    /// Returns the domain of the blocks of `generation`. Only restores without a manifest keep the domain of genesis, and
    /// none follows one with a manifest. So `None` is the result for any generation beyond a known record.
    #[inline]
    pub fn find_block_domain(&self, shard: ShardId, generation: usize) -> Option<&Domain> {
        let identities = self.identities.get(shard.index())?;
        let newest = identities.last().filter(|identity| identity.record_hash.is_none());
        identities.get(generation).or(newest).map(|identity| &identity.block_domain)
    }
}

#[cfg(test)]
mod tests;

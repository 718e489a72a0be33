//! Certified checkpoints, and the manifests by which any single source can serve them and staged buckets.
//!
//! A block certificate proves a [`CheckpointRoot`]. That proves the first page of a manifest, each page proves the next, and
//! each entry of a page proves one chunk of rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::storage::{Partition, Watermarks};
use crate::{
    BlockHeader, Certificate, Epoch, Height, MoveId, Network, ProofError, Round, ShardEvent, ShardId,
    hash_events, hash_value,
};

/// The most chunks in one page of a manifest.
pub const MAX_PAGE_CHUNK_COUNT: usize = 1024;

/// What execution needs to know of a commit besides its items.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommitSummary {
    pub digest: Digest,
    pub round: Round,
    /// Of all its batches, valid or not.
    pub size_bytes: u64,
}

/// What a shard's replicated state asks of one validator's checkpoints and staged buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckpointStatus {
    /// The newest certified checkpoint. At first that is genesis, unless the network began without checkpoints or was restored.
    pub certified_height: Option<Height>,
    /// A later checkpoint that lacks attestations.
    pub pending_height: Option<Height>,
    /// Whether it lacks that of this validator.
    pub needs_attestation: bool,
    /// An estimate of the rows to hash for that attestation, or 0 if none is needed.
    pub hashed_bytes: u64,
    /// The Stage tasks whose attestation must have a root, each with its certified root once there is one.
    pub staged_roots: BTreeMap<MoveId, Option<Digest>>,
}

/// Which rows make up a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotScope {
    pub height: Height,
    pub live_partitions: Vec<Partition>,
    pub watermarks: Arc<Watermarks>,
}

/// An entry of a manifest, which is a function of a subject's rows and so the same on all honest validators.
/// A chunk starts where the previous one ends, and the first one at the empty key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkInfo {
    /// `None` for the last chunk.
    pub end_key: Option<Vec<u8>>,
    pub size_bytes: u32,
    pub digest: Digest,
}

impl ChunkInfo {
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.size_bytes as usize && hash_bulk(bytes) == self.digest
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestPage {
    pub chunks: Vec<ChunkInfo>,
    /// The digest of the next page, or `None` in the last one.
    pub next_digest: Option<Digest>,
}

fn hash_page(chunks: &[ChunkInfo], next_digest: Option<Digest>) -> Digest {
    hash_value("mojave/manifest:", &(chunks, next_digest))
}

/// The chunks of a checkpoint or of a staged bucket, with the digests of their pages.
#[derive(Debug)]
pub struct Manifest {
    chunks: Vec<ChunkInfo>,
    page_digests: Vec<Digest>,
}

impl Manifest {
    pub fn new(chunks: Vec<ChunkInfo>) -> Self {
        let mut page_digests = Vec::new();
        for page in chunks.chunks(MAX_PAGE_CHUNK_COUNT).rev() {
            page_digests.push(hash_page(page, page_digests.last().copied()));
        }
        page_digests.reverse();
        Self { chunks, page_digests }
    }

    /// Returns the digest of the first page, or zero if there is no chunk.
    pub fn get_root(&self) -> Digest {
        self.page_digests.first().copied().unwrap_or_default()
    }

    pub fn get_chunks(&self) -> &[ChunkInfo] {
        &self.chunks
    }

    pub fn count_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.size_bytes)).sum()
    }

    pub fn get_page(&self, page_index: usize) -> Option<ManifestPage> {
        let chunks = self.chunks.chunks(MAX_PAGE_CHUNK_COUNT).nth(page_index)?.to_vec();
        Some(ManifestPage { chunks, next_digest: self.page_digests.get(page_index + 1).copied() })
    }
}

/// Verifies the pages of a manifest in order, whoever has sent them.
#[derive(Clone, Debug)]
pub struct ManifestVerifier {
    expected_digest: Option<Digest>,
    page_count: usize,
}

impl ManifestVerifier {
    pub fn new(root: Digest) -> Self {
        Self { expected_digest: Some(root), page_count: 0 }
    }

    /// Returns `None` once every page is verified.
    pub fn get_next_page_index(&self) -> Option<usize> {
        self.expected_digest.map(|_| self.page_count)
    }

    /// Returns whether `page` is the next one. Any other changes nothing.
    #[must_use]
    pub fn push_page(&mut self, page: &ManifestPage) -> bool {
        let is_next = self.expected_digest == Some(hash_page(&page.chunks, page.next_digest));
        if is_next {
            (self.expected_digest, self.page_count) = (page.next_digest, self.page_count + 1);
        }
        is_next
    }
}

/// Commits to the whole state of a shard after the block at `height`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct CheckpointRoot {
    pub height: Height,
    /// Of the header, the [`SnapshotScope`] and the consensus position.
    pub scope_digest: Digest,
    /// The result of [`Manifest::get_root`].
    pub manifest_root: Digest,
}

impl CheckpointRoot {
    pub fn new(header: &BlockHeader, scope: &SnapshotScope, position: &[u8], manifest_root: Digest) -> Self {
        let scope_digest = hash_value("mojave/checkpoint:", &(header, scope, position));
        Self { height: header.height, scope_digest, manifest_root }
    }
}

/// The certificate and all events of a block that has a [`ShardEvent::CheckpointCertified`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootProof {
    pub certificate: Certificate,
    pub events: Vec<ShardEvent>,
}

/// Returns the root that a block with `events` certifies. There is at most one.
pub fn find_certified_root(events: &[ShardEvent]) -> Option<CheckpointRoot> {
    events.iter().find_map(|event| match event {
        ShardEvent::CheckpointCertified(root) => Some(*root),
        _ => None,
    })
}

/// Everything about a checkpoint but its manifest and its rows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedCheckpoint {
    /// Of the block at the checkpoint's height.
    pub certificate: Certificate,
    pub scope: SnapshotScope,
    /// The state of consensus after that block.
    pub position: Vec<u8>,
    pub proof: RootProof,
}

impl CertifiedCheckpoint {
    /// Returns the root in the proof if the other fields match it. It verifies no signature.
    pub fn find_root(&self) -> Option<CheckpointRoot> {
        find_certified_root(&self.proof.events).filter(|root| {
            *root
                == CheckpointRoot::new(
                    &self.certificate.header,
                    &self.scope,
                    &self.position,
                    root.manifest_root,
                )
        })
    }

    /// Returns the root if this is a checkpoint of `shard`.
    pub fn verify(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> Result<CheckpointRoot, ProofError> {
        let header = &self.proof.certificate.header;
        let has_events = header.shard == shard && header.events_hash == hash_events(&self.proof.events);
        let root = self.find_root().filter(|_| has_events).ok_or(ProofError::WrongContents)?;
        self.proof.certificate.verify(network, rng)?;
        self.certificate.verify(network, rng)?;
        Ok(root)
    }
}

impl Network {
    /// Returns whether the genesis state counts as each shard's first certified checkpoint.
    pub fn is_genesis_checkpoint(&self) -> bool {
        self.genesis.protocol_version.get_config().has_checkpoints
            && self.get_first_epoch() == Epoch::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifier_accepts_only_the_unchanged_pages_in_order() {
        for chunk_count in [1, MAX_PAGE_CHUNK_COUNT, 2 * MAX_PAGE_CHUNK_COUNT + 1] {
            let create_chunk = |index: usize| ChunkInfo {
                end_key: (index + 1 < chunk_count).then(|| index.to_be_bytes().to_vec()),
                size_bytes: 8,
                digest: hash_bulk(&index.to_le_bytes()),
            };
            let manifest = Manifest::new((0..chunk_count).map(create_chunk).collect());
            let (mut verifier, mut chunks) = (ManifestVerifier::new(manifest.get_root()), Vec::new());
            while let Some(page_index) = verifier.get_next_page_index() {
                let page = manifest.get_page(page_index).unwrap();
                let (mut resized, mut relinked) = (page.clone(), page.clone());
                resized.chunks[0].size_bytes += 1;
                relinked.next_digest = page.next_digest.xor(Some(Digest::default()));
                for wrong_page in [resized, relinked].into_iter().chain(manifest.get_page(page_index + 1)) {
                    assert!(!verifier.push_page(&wrong_page));
                }
                assert!(verifier.push_page(&page) && !verifier.push_page(&page));
                chunks.extend(page.chunks);
            }
            assert_eq!(chunks, manifest.get_chunks());
            assert_eq!(manifest.get_page(usize::MAX), None);
        }
    }
}

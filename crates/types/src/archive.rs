//! What validators know of the archive in object storage: how they read it, and their messages with the archiver.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;

use crate::volume::{ProvenPages, VolumeKey};
use crate::{AuthenticatedClient, Height, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRequest {
    GetBacklog,
    /// Asks for the pages of a few index nodes of a volume, from the one that covers `key`.
    GetPages {
        root: Digest,
        key: VolumeKey,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveReply {
    Backlog(Backlog),
    /// `nodes` is empty if the validator lacks the volume.
    Pages {
        root: Digest,
        key: VolumeKey,
        nodes: Vec<ProvenPages>,
    },
}

/// What one validator has not read back from the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// A validator without an archive reads nothing back, so its backlog is no sign of damage.
    pub has_archive: bool,
    /// The oldest such block.
    pub first_height: Option<Height>,
    /// The roots of such volumes, oldest first.
    pub roots: Vec<Digest>,
}

/// Encoded `CertifiedBlock`s of consecutive heights, at least one, under a valid signature of `archiver`.
pub struct ConfirmedBlocks {
    pub blocks: Vec<Vec<u8>>,
    pub archiver: AuthenticatedClient,
}

/// The archive is unreachable or an object is damaged. It does not mean that the data was never stored.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct ArchiveError(pub String);

/// Every method may block for long, and returns `None` for data that is not stored.
pub trait ArchiveReader: Send + Sync {
    /// Returns the segment that starts at exactly `first_height`, with one request.
    fn read_segment(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError>;
    /// Returns the blocks from `first_height` to the end of their segment.
    fn read_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError>;
    /// Returns the lowest height above `height` at which a segment starts.
    fn find_next_segment(&self, shard: ShardId, height: Height) -> Result<Option<Height>, ArchiveError>;
    /// Returns the archiver that has confirmed the volume. With `reads_contents`, it also checks every byte.
    fn check_volume(
        &self,
        root: &Digest,
        reads_contents: bool,
    ) -> Result<Option<AuthenticatedClient>, ArchiveError>;
    /// Returns verified index nodes of a volume, consecutive from the one that covers `key`, or none if the volume is not
    /// stored. Only a repair calls it.
    fn read_nodes(&self, root: &Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError>;
}

pub type SharedArchive = Arc<dyn ArchiveReader>;

//! What validators know of the archive in object storage: how they read it, and their messages with the archiver.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Signature};

use crate::inputs::{InputReply, InputRequest};
use crate::volume::{ProvenPages, VolumeKey};
use crate::{AuthenticatedClient, HeaderPath, Height, PreparedCertificate, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRequest {
    GetBacklog,
    /// Asks for the pages of a few index nodes of a volume, from the one that covers `key`.
    GetPages {
        root: Digest,
        key: VolumeKey,
    },
    /// It gets no reply, and counts only on a connection with an archiver's credential.
    Announce(Announcement),
    /// Asks for the roots of all the shard's volumes.
    GetVolumes,
    /// The answer to [`ArchiveReply::AwaitsStartRecord`]: the archive records the start of the generation with this id. It
    /// gets no reply, and counts only on a connection with an archiver's credential.
    ConfirmStart(Digest),
    /// It counts only on a connection with an archiver's credential.
    Snapshot(SnapshotRequest),
    /// Asks for a block of [`ArchiveReply::UncertifiedSignatures`]. It counts only on a connection with an archiver's credential.
    GetUncertifiedBlock(Height),
    /// It counts only on a connection with an archiver's credential.
    Input(InputRequest),
    /// Asks for the path of a block among the headers that the newest restore has kept.
    GetHeaderPath {
        id: u64,
        height: Height,
    },
    /// The same for a block of the retired `shard`. A validator before wire version 5 cannot decode it.
    GetRetiredHeaderPath {
        id: u64,
        shard: ShardId,
        height: Height,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// Without a snapshot from `min_height` on, the validator also orders a block, so that an idle shard takes one.
    ListHeights { min_height: Height },
    /// It gets no reply while the validator reads another chunk, or if it lacks the snapshot.
    GetChunk { height: Height, start_key: Vec<u8> },
}

/// Consecutive rows of a validator's snapshot, as state sync encodes them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotChunk {
    pub bytes: Vec<u8>,
    /// The start of the next chunk, if there is one.
    pub end_key: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Announcement {
    /// The archiver has stored this segment of the validator's shard.
    Segment(SegmentId),
    /// The archiver has read every byte of this volume back.
    Volume(Digest),
    /// The archiver has found its location empty.
    NewArchive,
}

/// The name of a segment, which determines all its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    pub first_height: Height,
    pub last_height: Height,
    pub size_bytes: u64,
    pub digest: Digest,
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
    Volumes(Vec<Digest>),
    /// It precedes the backlog of a restored validator that waits for the start record of the generation with this id.
    AwaitsStartRecord(Digest),
    /// In ascending order.
    SnapshotHeights(Vec<Height>),
    SnapshotChunk {
        height: Height,
        start_key: Vec<u8>,
        chunk: SnapshotChunk,
    },
    /// It precedes the backlog of a validator whose executed blocks get no certificate. They are in ascending order.
    UncertifiedSignatures(Vec<UncertifiedSignature>),
    /// An encoded `CertifiedBlock` without signatures.
    UncertifiedBlock(Vec<u8>),
    /// It accompanies [`Self::UncertifiedSignatures`] if the validator has one, and starts at the first of those blocks.
    PreparedCertificate(Box<PreparedCertificate>),
    /// It precedes the backlog of a validator that is not ready, while a snapshot or a frame from its committee arrives.
    ReceivingFromPeers,
    Input(InputRequest, InputReply),
    /// `path` is `None` if the validator cannot build it from the archive.
    HeaderPath {
        id: u64,
        path: Option<HeaderPath>,
    },
}

/// A validator's statement that its consensus log yields this block, as far as that is decided or can be predicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UncertifiedSignature {
    pub height: Height,
    pub header_hash: Digest,
    /// Over `header_hash`, in `Network::uncertified_block_domain`.
    pub signature: Signature,
}

/// What one validator does not know to be in the archive.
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

/// Neither means that the data was never stored.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Damaged(String),
}

/// Every method may block for long, and returns `None` for data that is not stored. If the archive has two stores, blocks
/// count as stored only if both have them, except in the methods that name any store.
pub trait ArchiveReader: Send + Sync {
    /// Returns an announced segment, with one request and no listing.
    fn read_segment(&self, shard: ShardId, id: &SegmentId) -> Result<Option<ConfirmedBlocks>, ArchiveError>;
    /// Returns the blocks from `first_height` to the end of any intact segment whose archiver `is_accepted`.
    fn find_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
        is_accepted: &dyn Fn(&AuthenticatedClient) -> bool,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError>;
    /// Returns the blocks from `first_height` to the end of any intact segment.
    fn read_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.find_blocks(shard, first_height, &|_| true)
    }
    /// Returns the lowest height above `height` at which a segment starts.
    fn find_next_segment(&self, shard: ShardId, height: Height) -> Result<Option<Height>, ArchiveError>;
    /// Like [`Self::read_blocks`]. Its result must not permit a deletion.
    fn read_blocks_from_any_store(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.read_blocks(shard, first_height)
    }
    /// Like [`Self::find_next_segment`].
    fn find_next_segment_in_any_store(
        &self,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<Height>, ArchiveError> {
        self.find_next_segment(shard, height)
    }
    /// Returns the path of block `height` among the kept headers of the newest restore, if those include that height.
    fn read_header_path(&self, _shard: ShardId, _height: Height) -> Result<Option<HeaderPath>, ArchiveError> {
        Ok(None)
    }
    /// Returns verified index nodes of a volume, consecutive from the one that covers `key`, or none if the volume is not
    /// stored. Only a repair calls it.
    fn read_nodes(&self, root: &Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError>;
}

pub type SharedArchive = Arc<dyn ArchiveReader>;

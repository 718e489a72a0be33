//! How the archiver downloads the inputs of execution: commits, checkpoints and staged buckets.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;

use crate::checkpoint::{CertifiedCheckpoint, ChunkInfo, ManifestPage};
use crate::{Height, MoveId, ShardId};

/// The first wire version with these messages.
pub const MIN_INPUTS_WIRE_VERSION: u16 = 4;
/// The first wire version with the messages about exports.
pub const MIN_EXPORTS_WIRE_VERSION: u16 = 5;
/// The most commits in one reply.
pub const MAX_REPLY_COMMIT_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum InputRequest {
    /// Asks for the certified commits that follow the block at `height`.
    GetCommits {
        height: Height,
        needs_contents: bool,
    },
    /// Asks for the newest checkpoint. Without one above `above`, the validator also orders one.
    GetCheckpoint {
        above: Option<Height>,
    },
    /// `root` is that of the manifest of a checkpoint or of a staged bucket.
    GetPage {
        root: Digest,
        index: u32,
    },
    GetChunk {
        root: Digest,
        index: u32,
    },
    /// Asks for the large buckets that the validator is exporting. From [`MIN_EXPORTS_WIRE_VERSION`], like the next two.
    ListExports,
    /// Asks for entries of the manifest of an export, as far as the validator has scanned it.
    GetExportEntries {
        id: MoveId,
        first_index: u32,
    },
    GetExportChunk {
        id: MoveId,
        index: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum InputReply {
    /// The validator lacks the data, or cannot serve it now.
    Unavailable,
    /// The `ArchivedCommit::compute_digest` of consecutive commits, and the encodings of the first ones if requested.
    Commits {
        digests: Vec<Digest>,
        contents: Vec<Vec<u8>>,
    },
    Checkpoint(Box<CertifiedCheckpoint>),
    Page(ManifestPage),
    Chunk(Vec<u8>),
    /// Each move with its destination.
    Exports(Vec<(MoveId, ShardId)>),
    ExportEntries(Vec<ChunkInfo>),
}

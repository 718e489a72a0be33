//! The messages between sync services, and the manifest that lists a subject's chunks.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::storage::Partition;
use mojave_types::{Certificate, Height, ManifestId, MoveId, encode};

/// A set of rows that can be downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The whole state of the sender's shard.
    Snapshot(Height),
    /// A bucket as it was at the start of a move. Its keys omit the partition.
    Move(MoveId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Manifest,
    Chunk(u32),
}

/// A validator's statement that its snapshot at the certificate's height has `manifest`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub certificate: Certificate,
    pub manifest: ManifestId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for snapshots above a height, and leases them.
    GetOffers {
        above: Height,
        /// The earlier offers are complete and none has f+1 peers, so the recipient should offer its newest snapshots.
        is_renewal: bool,
    },
    /// `has_pending` holds while the manifest of a further snapshot is being computed.
    Offers {
        offers: Vec<Offer>,
        has_pending: bool,
    },
    Request {
        subject: Subject,
        part: Part,
    },
    /// An encoded [`Manifest`], or the rows of a chunk.
    Data {
        subject: Subject,
        part: Part,
        bytes: Vec<u8>,
    },
    /// The sender does not have the subject, or not yet.
    Unavailable {
        subject: Subject,
        part: Part,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkInfo {
    pub first_key: Vec<u8>,
    pub size_bytes: u32,
    pub digest: Digest,
}

/// Which rows make up a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotScope {
    pub height: Height,
    pub live_partitions: Vec<Partition>,
    pub watermark_ms: u64,
}

/// A function of a subject's rows alone, and so the same on all honest validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// `None` for a move.
    pub scope: Option<SnapshotScope>,
    /// In ascending order of keys.
    pub chunks: Vec<ChunkInfo>,
}

impl Manifest {
    pub fn compute_id(&self) -> ManifestId {
        let size_bytes = self.chunks.iter().map(|chunk| u64::from(chunk.size_bytes)).sum();
        ManifestId { digest: hash_bulk(&encode(self)), size_bytes }
    }
}

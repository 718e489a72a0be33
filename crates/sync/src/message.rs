//! The messages between sync services.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
pub use mojave_types::checkpoint::{ChunkInfo, MAX_PAGE_CHUNK_COUNT, SnapshotScope};
use mojave_types::cost::Cost;
use mojave_types::{Certificate, Height, Lane, MAX_CERTIFICATE_DESCENDANTS, Micros, MoveId};

use crate::sections::SectionSet;

/// The chunk requests that one peer may have waiting at another. Further ones are dropped.
pub const MAX_OPEN_REQUEST_COUNT: usize = 64;
/// A chunk spans at most this many ranges of sections, which bounds the seeks of one request.
pub const MAX_CHUNK_RANGE_COUNT: usize = 128;
/// Above the size of every state key.
const MAX_KEY_BYTES: usize = 255;

/// Some sections of a snapshot of the sender's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    pub height: Height,
    /// The digest of the [`SectionSet`].
    pub sections: Digest,
}

/// A set of rows that can be downloaded. Moves are in the order of their plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Snapshot(SnapshotId),
    /// A bucket as it was at the start of a move. Its keys omit the partition.
    Move(MoveId),
}

impl Subject {
    pub fn get_move_id(self) -> Option<MoveId> {
        match self {
            Self::Snapshot(_) => None,
            Self::Move(id) => Some(id),
        }
    }
}

/// A snapshot that the sender has. Honest validators agree on `scope` and `position` at each height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub certificate: Certificate,
    pub scope: SnapshotScope,
    /// The state of consensus after the snapshot's block.
    pub position: Vec<u8>,
    /// The sections that may have changed since the `base` of the request.
    pub changed_sections: SectionSet,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for a snapshot above `above`. The recipient leases its newest one, or else its first from `min_height` on.
    GetOffer {
        search_id: u64,
        base: Height,
        above: Height,
        min_height: Height,
    },
    Offer {
        search_id: u64,
        offer: Option<Box<Offer>>,
    },
    /// The sender needs the recipient's log, and the snapshot at `height` if it names one.
    RenewLease {
        height: Option<Height>,
    },
    EndLease,
    /// The reply waits until the chunk at `first_index` is scanned. `sections` starts the scan of a snapshot.
    GetManifest {
        subject: Subject,
        first_index: u32,
        sections: Option<SectionSet>,
    },
    Manifest {
        subject: Subject,
        first_index: u32,
        chunks: Vec<ChunkInfo>,
    },
    /// The recipient needs no manifest to answer. For a snapshot, `sections` has those that the chunk spans.
    GetChunk {
        subject: Subject,
        index: u32,
        start_key: Vec<u8>,
        sections: SectionSet,
    },
    Chunk {
        subject: Subject,
        index: u32,
        bytes: Vec<u8>,
    },
    /// The sender cannot serve the chunk at `index`, or without one the manifest, at this time.
    Unavailable {
        subject: Subject,
        index: Option<u32>,
    },
    /// Measures the round trip of consensus messages during bulk traffic.
    Probe {
        sent_at: Micros,
    },
    ProbeReply {
        sent_at: Micros,
    },
    /// It replaces `Offer` once the sender holds a certified checkpoint. The sender has leased it.
    CheckpointOffer {
        search_id: u64,
        checkpoint: Box<CertifiedCheckpoint>,
    },
    /// Asks a member for a page of the manifest with a certified root. The reply waits until that manifest is computed.
    GetPage {
        subject: Subject,
        manifest_root: Digest,
        page_index: u32,
    },
    Page {
        subject: Subject,
        page: ManifestPage,
    },
}

impl Message {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Probe { .. } | Self::ProbeReply { .. } | Self::RenewLease { .. } | Self::EndLease => {
                Lane::Control
            }
            _ => Lane::Bulk,
        }
    }

    /// Returns the height of the snapshot that it offers, which is not verified.
    pub fn find_offered_height(&self) -> Option<Height> {
        match self {
            Self::Offer { offer, .. } => offer.as_ref().map(|offer| offer.scope.height),
            Self::CheckpointOffer { checkpoint, .. } => Some(checkpoint.scope.height),
            _ => None,
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::Offer { offer: Some(offer), .. } => {
                offer.changed_sections.is_well_formed()
                    && offer.scope.height == offer.certificate.header.height
            }
            Self::GetManifest { sections: Some(sections), .. } => sections.is_well_formed(),
            Self::Manifest { chunks, .. } | Self::Page { page: ManifestPage { chunks, .. }, .. } => {
                chunks.len() <= MAX_PAGE_CHUNK_COUNT
                    && chunks.iter().flat_map(|chunk| &chunk.end_key).all(|key| key.len() <= MAX_KEY_BYTES)
            }
            Self::CheckpointOffer { checkpoint, .. } => {
                [&checkpoint.certificate, &checkpoint.proof.certificate]
                    .iter()
                    .all(|certificate| certificate.descendants.len() <= MAX_CERTIFICATE_DESCENDANTS)
            }
            Self::GetChunk { start_key, sections, .. } => {
                start_key.len() <= MAX_KEY_BYTES
                    && sections.count_ranges() <= MAX_CHUNK_RANGE_COUNT + 1
                    && sections.is_well_formed()
            }
            _ => true,
        }
    }

    /// Returns whether it belongs to the transfer of a bucket, or paces transfers.
    pub fn is_transfer_traffic(&self) -> bool {
        self.concerns_move() || matches!(self, Self::Probe { .. } | Self::ProbeReply { .. })
    }

    /// Returns whether a validator of another shard may send it.
    pub(crate) fn concerns_move(&self) -> bool {
        match self {
            Self::GetManifest { subject, .. }
            | Self::Manifest { subject, .. }
            | Self::GetChunk { subject, .. }
            | Self::Chunk { subject, .. }
            | Self::Unavailable { subject, .. } => subject.get_move_id().is_some(),
            _ => false,
        }
    }

    /// Estimates the time that the protocol thread spends on it.
    pub fn estimate_cost(&self) -> Cost {
        const BASE_COST: usize = 10_000;
        const OFFER_COST: usize = 2_000_000;
        let cost = match self {
            Self::GetOffer { .. } => OFFER_COST,
            Self::Offer { offer: Some(offer), .. } => {
                let size_bytes = offer.position.len()
                    + size_of_val(&offer.scope.live_partitions[..])
                    + size_of_val(&offer.scope.watermarks.record_watermarks_ms[..]);
                OFFER_COST + 1000 * offer.certificate.descendants.len() + size_bytes
            }
            Self::GetManifest { sections: Some(sections), .. } => 20 * sections.count_ranges(),
            Self::Manifest { chunks, .. } => 100 * chunks.len(),
            Self::CheckpointOffer { checkpoint, .. } => {
                OFFER_COST + 4 * borsh::object_length(checkpoint).unwrap_or(0)
            }
            Self::GetPage { .. } => 100 * MAX_PAGE_CHUNK_COUNT,
            Self::Page { page, .. } => 500 * page.chunks.len(),
            _ => 0,
        };
        (BASE_COST + cost) as Cost
    }
}

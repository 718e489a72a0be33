//! Messages about volumes between validators of any shards.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::Lane;
use mojave_types::volume::{ProvenPages, VolumeKey};

use crate::file::{Extent, FANOUT, TARGET_PAGE_BYTES};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    pub root: Digest,
    pub key: VolumeKey,
    pub extent: Extent,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    GetPages(PageRequest),
    /// `proof` is `None` if the sender lacks the volume.
    Pages {
        request: PageRequest,
        proof: Option<ProvenPages>,
    },
}

impl Message {
    /// Returns the size of the pages that its recipient must send or verify.
    pub fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::GetPages(PageRequest { extent: Extent::Page, .. }) => TARGET_PAGE_BYTES,
            Self::GetPages(PageRequest { extent: Extent::Node, .. }) => FANOUT * TARGET_PAGE_BYTES,
            Self::Pages { proof, .. } => proof.iter().flat_map(|proof| &proof.pages).map(Vec::len).sum(),
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Pages { request, .. } if request.extent == Extent::Node => Lane::Bulk,
            Self::GetPages(_) | Self::Pages { .. } => Lane::Data,
        }
    }
}

//! Messages between validators. Each is one frame.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain, Signature};
use mojave_types::{Bundle, CLOCK_WIRE_VERSION, Certificate, Height, Lane};

use crate::config::Config;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSignature {
    pub height: Height,
    pub header_hash: Digest,
    pub signature: Signature,
}

impl BlockSignature {
    pub(crate) fn new(config: &Config, height: Height, header_hash: Digest) -> Self {
        Self::sign_in_domain(
            config,
            &config.network.get_term(config.id.shard, height).block_domain,
            height,
            header_hash,
        )
    }

    pub(crate) fn sign_in_domain(
        config: &Config,
        domain: &Domain,
        height: Height,
        header_hash: Digest,
    ) -> Self {
        Self { height, header_hash, signature: config.secret_key.sign(domain, &header_hash) }
    }
}

/// The sender's progress on both channels between two shards. It asks for whatever the sender lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelPull {
    /// The first segment of the recipient's shard that the sender needs.
    pub first_sequence: u64,
    pub sent_count: u64,
    pub acknowledged_count: u64,
    /// Whether this answers a pull, and must not be answered with another.
    pub is_reply: bool,
}

/// Per author, all batches are valid in the decided commits that start at a height from its `starts` to before `end`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidHeights {
    pub starts: Vec<Height>,
    pub end: Height,
}

/// Why a bundle was sent, which decides when its recipient proposes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BundlePurpose {
    /// At once.
    Primary,
    /// Only if no other validator does.
    Backup,
    /// The reply to a pull: at once, unless its first needed segment is already proposed.
    Repair,
    /// Its certificate has no signatures: at once, when 2f+1 validators of its shard have sent theirs.
    Uncertified,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Consensus(mojave_consensus::Message),
    /// The sender has checked every item of these batches and found all valid.
    BatchesVerified(Vec<Digest>),
    BlockSignature(BlockSignature),
    /// Asks for a certificate above `certified`, if possible no higher than `executed`.
    GetCertificate {
        certified: Height,
        executed: Height,
    },
    Certificate(Box<Certificate>),
    /// From another shard.
    Bundle {
        bundle: Box<Bundle>,
        purpose: BundlePurpose,
    },
    /// From another shard.
    ChannelPull(ChannelPull),
    Sync(mojave_sync::Message),
    Volume(mojave_volume::Message),
    /// From another shard, for an uncertified bundle.
    BundleSignature(BlockSignature),
    /// On a block that the sender has not decided. If its decision differs, a `BlockSignature` replaces it.
    TentativeSignature(BlockSignature),
    /// In `Network::prepare_domain`. A validator with a lagging peer sends it when it would otherwise sign the block.
    PrepareSignature {
        signature: BlockSignature,
        is_tentative: bool,
    },
    /// Asks for `ValidHeights`. Both need wire version 4.
    GetValidHeights,
    ValidHeights(ValidHeights),
    /// From any validator. No older release takes part in a network with a handover.
    Handovers(Box<crate::HandoverExchange>),
}

impl PeerMessage {
    /// Returns whether a member of the recipient's committee may send it, or else a validator of another shard.
    pub(crate) fn is_allowed(&self, is_from_member: bool) -> bool {
        match self {
            Self::Consensus(_)
            | Self::BatchesVerified(_)
            | Self::BlockSignature(_)
            | Self::TentativeSignature(_)
            | Self::PrepareSignature { .. }
            | Self::GetValidHeights
            | Self::ValidHeights(_)
            | Self::GetCertificate { .. }
            | Self::Certificate(_) => is_from_member,
            Self::Bundle { .. } | Self::ChannelPull(_) | Self::BundleSignature(_) => !is_from_member,
            Self::Sync(_) | Self::Volume(_) | Self::Handovers(_) => true,
        }
    }

    /// Returns the wire version that the recipient needs, unless every supported one decodes or ignores the message.
    pub fn find_min_wire_version(&self) -> Option<u16> {
        use mojave_consensus::Message::{Clock, ClockQuery};
        matches!(
            self,
            Self::Consensus(ClockQuery | Clock { .. }) | Self::GetValidHeights | Self::ValidHeights(_)
        )
        .then_some(CLOCK_WIRE_VERSION)
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Consensus(message) => message.lane(),
            Self::Volume(message) => message.lane(),
            Self::BatchesVerified(_)
            | Self::BlockSignature(_)
            | Self::TentativeSignature(_)
            | Self::PrepareSignature { .. }
            | Self::GetValidHeights
            | Self::ValidHeights(_)
            | Self::GetCertificate { .. }
            | Self::Certificate(_) => Lane::Control,
            Self::Bundle { .. } | Self::ChannelPull(_) | Self::BundleSignature(_) | Self::Handovers(_) => {
                Lane::Data
            }
            Self::Sync(message) => message.get_lane(),
        }
    }
}

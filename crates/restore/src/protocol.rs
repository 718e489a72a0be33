//! The messages between `mojave restore plan` and the hosts, which listen at their validators' addresses.
//!
//! The plan and all hosts must have one format. After an incompatible change, [`HostReply::Summary`] takes a new tag, so
//! that a plan never starts with a host that could not finish it.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain, Signature, hash_bulk};
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{
    BlockHeader, Certificate, ChannelState, Genesis, Height, Network, ServerMessage, ShardId, ValidatorIndex,
    decode, encode,
};
use serde::{Deserialize, Serialize};

/// It starts each frame, and is the tag of no message of a validator.
const FRAME_TAG: u8 = u8::MAX;
/// The id of each [`HostRequest::GetSummary`], and of no other request.
pub const SUMMARY_CALL_ID: u64 = 0;
pub const MAX_PLAN_BYTES: usize = 256 << 20;

/// What the hosts install, as JSON.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// It ends with the new restore.
    pub genesis: Genesis,
    /// For a restore as a new network: the network that has made the blocks, with the same restores.
    pub source_genesis: Option<Genesis>,
    /// A host checks its own shards against them, so that it need not trust the signer with the consistency of the cut.
    pub shard_ends: Vec<ShardEnd>,
    /// At most one per shard.
    pub fork_proofs: Vec<ForkProof>,
}

/// Certificates of two chains of one shard.
#[derive(Serialize, Deserialize)]
pub struct ForkProof(pub [Certificate; 2]);

impl ForkProof {
    /// Returns whether the second header or its parent is another block at the height of the first. It verifies no signature.
    pub fn is_contradiction(&self) -> bool {
        let [first, second] = self.0.each_ref().map(|certificate| &certificate.header);
        (first.shard, first.epoch.get_generation()) == (second.shard, second.epoch.get_generation())
            && match second.height.0.checked_sub(first.height.0) {
                Some(0) => first != second,
                Some(1) => second.parent != first.compute_hash(),
                _ => false,
            }
    }
}

/// The last kept block of a shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardEnd {
    pub header: BlockHeader,
    /// The leaves of its `channels_root`.
    pub channels: Vec<ChannelState>,
}

/// Returns what the operator of `network` signs for the JSON of a [`Plan`].
pub fn compute_plan_message(network: &Network, json: &[u8]) -> (Domain, Digest) {
    (Domain::new("mojave/restore-plan", &network.id), hash_bulk(json))
}

/// Returns the domain in which a validator signs the digest of a plan's JSON, once its host has checked the cut of its shard.
pub fn create_approval_domain(network: &Network) -> Domain {
    Domain::new("mojave/restore-approval", &network.id)
}

/// It counts only on a connection with an archiver's credential or the operator's key.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum HostRequest {
    GetSummary,
    GetPage {
        root: Digest,
        index: u64,
    },
    GetChunk {
        root: Digest,
        index: u64,
    },
    GetLogRecords {
        first_index: u64,
    },
    GetBlocks {
        first_height: Height,
    },
    GetCertificates {
        first_height: Height,
    },
    GetVolumeNodes {
        root: Digest,
        key: VolumeKey,
    },
    /// Replaces the JSON of the plan from `offset` on.
    WritePlan {
        offset: u64,
        bytes: Vec<u8>,
    },
    /// Makes the host replay and install that plan, and returns its outcome for that plan. A repetition only asks.
    Install(Signature),
    /// The plan has the final outcome of this validator, so its host may exit.
    Acknowledge,
    /// Returns this validator's approval of the accepted plan, if it has given one.
    GetApproval,
    /// Replaces the approvals of one committee.
    WriteApprovals {
        shard: ShardId,
        signatures: Vec<(ValidatorIndex, Signature)>,
    },
    /// No further approval follows.
    EndApprovals,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct DiskSummary {
    /// That of its log.
    pub generation: u64,
    /// Whether its log has everything that the validator has signed.
    pub is_intact: bool,
    pub checkpoint: Option<CertifiedCheckpoint>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ValidatorSummary {
    pub nonce: Digest,
    /// The number of restores in the host's genesis, and the result of `Network::compute_generation_id`.
    pub generation: (u64, Digest),
    /// `None` if the state or the log is lost.
    pub disk: Option<DiskSummary>,
    /// Of its newest stored block.
    pub certificate: Option<Certificate>,
    /// Those that its host knows.
    pub handovers: Vec<mojave_types::Handover>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum HostOutcome {
    Running,
    /// The cut discards blocks of this host, which therefore needs the approvals of all committees.
    AwaitingApprovals,
    Restored,
    Failed(String),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum HostReply {
    /// The summary of a host with release 0.2.0.
    OutdatedSummary(Box<ValidatorSummary>),
    /// A validator answers at that address.
    ValidatorRunning,
    Page(Option<ManifestPage>),
    Chunk(Option<Vec<u8>>),
    /// Log records or encoded blocks.
    Records(Vec<Vec<u8>>),
    Certificates(Vec<Certificate>),
    VolumeNodes(Vec<ProvenPages>),
    Outcome(HostOutcome),
    /// In place of a summary, since its host has accepted a plan and is replacing its disks.
    Installing,
    Received,
    Approval(Option<Signature>),
    Summary(Box<ValidatorSummary>),
}

pub fn encode_frame(call_id: u64, message: &impl BorshSerialize) -> Vec<u8> {
    encode(&(FRAME_TAG, call_id, message))
}

pub fn decode_frame<Message: BorshDeserialize>(bytes: &[u8]) -> Option<(u64, Message)> {
    decode(bytes.strip_prefix(&[FRAME_TAG])?).ok()
}

pub fn decode_reply(bytes: &[u8]) -> Option<(u64, HostReply)> {
    let is_validator = || decode::<ServerMessage>(bytes).is_ok();
    decode_frame(bytes).or_else(|| is_validator().then_some((SUMMARY_CALL_ID, HostReply::ValidatorRunning)))
}

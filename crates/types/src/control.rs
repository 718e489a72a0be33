//! Plans, moves and load reports: what the control state accepts and shows.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::checkpoint::CheckpointRoot;
use crate::storage::Partition;
use crate::{
    BUCKET_COUNT, BucketId, Epoch, EventId, Height, MoveId, Network, ProtocolVersion, ShardId, SystemConfig,
    ValidatorId, ValidatorSet, hash_value,
};

/// A ledger time that is at most this far ahead of another counts as the skew of correct clocks.
pub const MAX_CLOCK_SKEW_MS: u64 = 5000;
/// With more moves from one snapshot, all validators of the source flush at once and share the exports. Blocks depend on it.
pub const MAX_STAGGERED_EXPORT_COUNT: usize = 32;

/// The owner of every bucket in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ownership {
    pub epoch: Epoch,
    /// Indexed by bucket.
    pub owners: Vec<ShardId>,
}

impl Ownership {
    /// Returns the map of epoch 0: bucket b belongs to shard b modulo `shard_count`.
    pub fn for_genesis(shard_count: usize) -> Self {
        Self {
            epoch: Epoch(0),
            owners: (0..BUCKET_COUNT).map(|bucket| ShardId((bucket % shard_count) as u16)).collect(),
        }
    }

    pub fn get_owner(&self, bucket: BucketId) -> ShardId {
        self.owners[bucket.index()]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BucketMove {
    pub bucket: BucketId,
    pub source: ShardId,
    pub destination: ShardId,
}

/// The planner may send only `Move` and `Abort`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanAction {
    Move(Vec<BucketMove>),
    Abort(MoveId),
    Pin {
        bucket: BucketId,
        is_pinned: bool,
    },
    PausePlanner {
        is_paused: bool,
    },
    /// Starts an epoch under `version`. Every validator must have reported its support, except `ignored_validators`,
    /// and all but f of each committee in any case.
    ActivateProtocol {
        version: ProtocolVersion,
        ignored_validators: Vec<ValidatorId>,
    },
    /// Starts an epoch in which validators refuse the client `key`. `expires_at_ms` is the credential's own expiry,
    /// after which the revocation is forgotten.
    RevokeCredential {
        key: PublicKey,
        expires_at_ms: u64,
    },
}

/// The most revocations in a `SystemConfig`. An epoch marker with all of them fits in one segment.
pub const MAX_REVOKED_CREDENTIALS: usize = 1024;

impl PlanAction {
    pub fn needs_operator(&self) -> bool {
        match self {
            Self::Move(_) | Self::Abort(_) => false,
            Self::Pin { .. }
            | Self::PausePlanner { .. }
            | Self::ActivateProtocol { .. }
            | Self::RevokeCredential { .. } => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Plan {
    /// Must equal `ControlView::next_plan_number`, which grows with each accepted plan, so that no plan applies
    /// twice or on top of one that its author did not see.
    pub number: u64,
    /// The plan is stale at a later ledger time.
    pub expires_at_ms: u64,
    pub action: PlanAction,
}

impl Plan {
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/plan:", self)
    }

    pub fn sign(self, network: &Network, secret_key: &SecretKey) -> SignedPlan {
        let signature = secret_key.sign(&network.plan_domain, &self.compute_digest());
        SignedPlan { plan: self, public_key: secret_key.public_key(), signature }
    }
}

/// A plan signed by the planner's or the operator's key in genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedPlan {
    pub plan: Plan,
    pub public_key: PublicKey,
    pub signature: Signature,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PlanRejection {
    #[error("the key may not submit this plan")]
    Unauthorized,
    #[error("the plan number, its expiry or a source shard is out of date")]
    Stale,
    #[error("the plan is empty, or names an invalid or repeated bucket, shard or validator")]
    Malformed,
    #[error("a bucket is already moving")]
    Conflicting,
    #[error("a bucket is pinned")]
    Pinned,
    #[error("a bucket moved too recently")]
    CoolingDown,
    #[error("the plan exceeds the limit on concurrent moves or bytes")]
    Oversized,
    #[error("the plan does not reduce the peak reported load")]
    Useless,
    #[error("the planner is paused")]
    PlannerPaused,
    #[error("the move is unknown or past its switch")]
    NotAbortable,
    #[error(
        "a validator that is not ignored, or more than f of a committee, have not reported support for the version"
    )]
    UnsupportedVersion,
    #[error("the version is not above the active one")]
    VersionNotHigher,
    #[error("{MAX_REVOKED_CREDENTIALS} unexpired credentials are revoked already")]
    TooManyRevocations,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PlanVerdict {
    pub digest: Digest,
    pub plan: Plan,
    pub is_from_operator: bool,
    pub ledger_time_ms: u64,
    /// `None` if the plan was accepted.
    pub rejection: Option<PlanRejection>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MovePhase {
    /// Copying or catching up. The move can be aborted.
    Copying,
    /// Waiting for the next epoch. The move can be aborted.
    CaughtUp,
    /// The destination owns the bucket and has not yet reported its activation.
    Switched,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MoveStatus {
    pub id: MoveId,
    pub route: BucketMove,
    pub phase: MovePhase,
    pub started_at_ms: u64,
}

/// The newest report on one bucket.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct BucketLoad {
    /// Executed cost per second: [`REQUEST_COST`] per request and [`RECEIPT_COST`] per receipt.
    pub cost_per_s: u32,
    pub size_bytes: u64,
}

/// The load of executing one request, which includes its signature.
pub const REQUEST_COST: u32 = 3;
/// The load of applying one receipt, and of each further receipt that this emits.
pub const RECEIPT_COST: u32 = 1;

/// The control state, as the plan check, the planner and the dashboard see it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ControlView {
    pub ledger_time_ms: u64,
    pub ownership: Ownership,
    pub next_plan_number: u64,
    pub is_planner_paused: bool,
    /// Indexed by bucket. Loads from an outdated report are 0. A sale that opens soon adds its expected cost.
    pub loads: Vec<BucketLoad>,
    pub moves: Vec<MoveStatus>,
    pub pinned: Vec<BucketId>,
    /// Buckets that the planner may not move before the given ledger time.
    pub cooling_down: Vec<(BucketId, u64)>,
    /// The newest verdicts, oldest first.
    pub verdicts: Vec<PlanVerdict>,
    pub system_config: SystemConfig,
    /// The highest version that each validator has reported, or else that of genesis. Indexed by shard and validator.
    pub supported_versions: Vec<Vec<ProtocolVersion>>,
}

/// What a block did besides its entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardEvent {
    /// On the control shard.
    PlanDecided(PlanVerdict),
    /// On the control shard.
    MoveStarted { id: MoveId, route: BucketMove },
    /// On the control shard.
    MoveAborted { id: MoveId },
    /// On every shard, in its first block of the header's epoch: the change to the ownership map. A source
    /// executes nothing on these buckets from this block on.
    EpochStarted { moves: Vec<(MoveId, BucketMove)> },
    /// On the destination, in the block from which it executes the bucket.
    BucketActivated { id: MoveId, bucket: BucketId, size_bytes: u64 },
    /// On every shard, in its first block of an epoch whose configuration differs from that of the previous one.
    SystemConfigChanged(SystemConfig),
    /// On every shard, in the block in which it learns of the cancellation. It applies from entry `entry_index` on.
    EventCancelled { event: EventId, entry_index: u32 },
    /// In the block in which f+1 validators have attested to the root of an earlier snapshot.
    CheckpointCertified(CheckpointRoot),
    /// On the destination. Every later commit needs the bucket as it was staged, whose manifest has this root.
    BucketStaged { id: MoveId, manifest_root: Digest },
    /// On every shard, in the block in which it learns of the rate. It applies from entry `entry_index` on.
    OrderRateReceived { rate: crate::OrderRate, entry_index: u32 },
    /// From this block on, the timer of the shard's order rates is `lead_ms` ahead of ledger time.
    TimerLeadChanged { lead_ms: u64 },
    /// On every shard, in its first block of the proposal's epoch.
    ProposalApplied(Box<crate::SignedProposal>),
    /// The only event of the last block of a committee, which has no entries. These members sign the next block.
    CommitteeEnded(Vec<crate::Member>),
    /// On every shard, in each block in which it learns more of a draw. It applies from entry `entry_index` on.
    DrawReceived { draw: Box<crate::Draw>, entry_index: u32 },
    /// On every other shard, in its first block of the epoch in which the shard retires.
    ShardRetired(Box<crate::Retirement>),
}

/// Release 0.1.0 identified the chunk list of an exported bucket by it. Later releases attest to zeros.
/// From protocol 4, the source shard sends the destination an estimate in `size_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ManifestId {
    pub digest: Digest,
    pub size_bytes: u64,
}

/// Bulk work that a shard's replicated state asks of each of its validators. It ends when it is no longer listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveTask {
    /// Serve `partition` from the snapshot at `height`. `needs_attestation` holds while this validator's
    /// `Attestation::Exported` is still useful, and `needs_loss_report` while its `Attestation::ExportLost` is.
    /// Records with id times below `records_from_ms` stay on this shard.
    Export {
        id: MoveId,
        destination: ShardId,
        partition: Partition,
        height: Height,
        records_from_ms: u64,
        needs_attestation: bool,
        needs_loss_report: bool,
    },
    /// Download the bucket into `Partition::for_move(id)`. `needs_attestation` holds while this validator's
    /// `Attestation::Staged` is still useful. Once `is_required`, no further block may be executed without the copy.
    /// `exporters` are the validators of `source` to ask first, and `relays` those of this shard that share
    /// the download.
    Stage {
        id: MoveId,
        source: ShardId,
        manifest: ManifestId,
        exporters: ValidatorSet,
        relays: ValidatorSet,
        needs_attestation: bool,
        is_required: bool,
    },
}

/// A validator's statement about its own disk. The vertex that carries it authenticates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Attestation {
    Exported {
        id: MoveId,
        manifest: ManifestId,
    },
    Staged {
        id: MoveId,
    },
    /// The validator lacks the snapshot from which the bucket is exported, and will never have it.
    ExportLost {
        id: MoveId,
    },
    /// The validator has durably stored the volume of the seal that started at `height`.
    Sealed {
        height: Height,
        root: Digest,
    },
    /// The validator has durably stored the checkpoint with this root.
    Checkpoint(CheckpointRoot),
    /// It replaces `Staged` for a move that begins under a protocol with checkpoints.
    StagedWithRoot {
        id: MoveId,
        manifest_root: Digest,
    },
    /// A peer of the validator cannot execute beyond `above`, and seeks a later checkpoint.
    CheckpointNeeded {
        above: Height,
    },
    /// The validator's archive has had a consistent cut of checkpoints and commits, or it has no archive.
    ArchiveRestorable,
}

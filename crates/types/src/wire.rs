//! Messages between clients and validators. Each is one frame.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{MultiProof, Signature};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::{
    AccountId, Answer, BlockHeader, Certificate, Entry, Epoch, Height, ProtocolVersion, Query, Refusal,
    RequestKey, Round, SignedPlan, SignedRequest, ValidatorSet,
};

/// A validator forgets a watch or an unanswered read after this time and [`SUBSCRIPTION_LIFETIME_BLOCKS`]. The client
/// sends it again.
pub const SUBSCRIPTION_LIFETIME_MS: u64 = 10_000;
/// It does not apply to a connection that has reached its limit of watches or reads.
pub const SUBSCRIPTION_LIFETIME_BLOCKS: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// Orders the request and watches its key on the sender's account. The watch ends with the first block that
    /// has an entry for the key, or for a round-trip operation with the final entry. A resend is answered with a
    /// proof of the record.
    Submit(SignedRequest),
    /// Asks for the entries of `key` on `account`, past or future. On the sender's account the watch ends with the
    /// final entry, and on another account with the first.
    Watch {
        key: RequestKey,
        account: AccountId,
    },
    /// Asks for the executed height.
    ProbeHeight {
        id: u64,
    },
    /// Asks for the answers at exactly `height`, once it is certified. At most [`MAX_READ_WEIGHT`].
    Read {
        id: u64,
        height: Height,
        queries: Vec<Query>,
    },
    /// Orders a plan on the control shard. Its verdict appears in `ControlView::verdicts`.
    SubmitPlan(Box<SignedPlan>),
    /// Asks for consecutive blocks from `first_height`. If that one is not certified yet, the reply waits for it.
    GetBlocks {
        id: u64,
        first_height: Height,
    },
    GetStatus {
        id: u64,
    },
    /// Asks for one [`ServerMessage::AnswersAt`] at each of `height_count` consecutive heights, as they are certified.
    /// They start at `min_height` or the certified height, whichever is higher. It serves a client that is so distant
    /// that the height of its probe is no longer readable when its `Read` arrives.
    ReadFrom {
        id: u64,
        min_height: Height,
        height_count: u32,
        queries: Vec<Query>,
    },
    Archive(ArchiveRequest),
    /// Asks for [`ServerMessage::TentativeEntries`] until the connection closes.
    EnableTentativeEntries,
    /// The client's wall clock, which confirms that of a validator after a long stop. From [`CLOCK_WIRE_VERSION`].
    ReportClock {
        time_ms: u64,
    },
    /// Asks for a block, if `min_time_ms` is above the ledger time and the validator's clock has reached it. It has no reply.
    RequestTick {
        min_time_ms: u64,
    },
    /// Orders a proposal that the control shard would apply. It has no reply. Send it only from protocol 5.
    SubmitProposal(Box<crate::SignedProposal>),
    /// Asks for [`ServerMessage::Handovers`] beyond `counts`, the result of `Network::count_handovers`, until the connection
    /// closes. From [`crate::HANDOVER_WIRE_VERSION`].
    FollowHandovers {
        counts: Vec<u32>,
    },
    /// Asks for [`ServerMessage::AdditionSignatures`]. A release before wire version 5 answers [`ServerMessage::Malformed`].
    SignAdditions {
        id: u64,
    },
}

/// The first wire version in which clients and peers report their clocks.
pub const CLOCK_WIRE_VERSION: u16 = 4;
/// The first wire version with [`ClientMessage::RequestTick`].
pub const TICK_WIRE_VERSION: u16 = 4;

/// The largest sum of `Query::get_weight` in one `ClientMessage::Read`.
pub const MAX_READ_WEIGHT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the largest variant is also the most frequent")]
pub enum ServerMessage {
    /// The watched entries of one block, in its order, and their proof against `BlockHeader::entries_root`.
    Entries {
        certificate: Certificate,
        entries: Vec<Entry>,
        proof: MultiProof,
    },
    /// Refuses a submission or a watch on `account`, and ends that watch.
    Refused {
        key: RequestKey,
        account: AccountId,
        /// The signature of the refused body, if execution refused it. Another body under `key` is not affected.
        signature: Option<Signature>,
        refusal: Refusal,
    },
    Height {
        id: u64,
        executed: Height,
    },
    /// One answer per query.
    Answers {
        id: u64,
        answers: Vec<Answer>,
    },
    /// The validator no longer has the version at the height of the read. Probe again.
    ReadUnavailable {
        id: u64,
    },
    /// Encoded `CertifiedBlock`s, consecutive from `first_height`.
    Blocks {
        id: u64,
        blocks: Vec<Vec<u8>>,
    },
    /// The validator does not have `first_height`. `next_height` is the next one that it has.
    BlocksUnavailable {
        id: u64,
        next_height: Option<Height>,
    },
    Status {
        id: u64,
        status: Box<ValidatorStatus>,
    },
    /// A frame from the client did not decode.
    Malformed,
    /// One answer per query of a `ReadFrom`, at the certified `height`.
    AnswersAt {
        id: u64,
        answers: Vec<Answer>,
        height: Height,
    },
    Archive(ArchiveReply),
    /// The queue of queries is full. The height may still be readable, so resend the read later.
    ReadDropped {
        id: u64,
    },
    TentativeEntries(Box<TentativeEntries>),
    /// Each precedes every reply that depends on it.
    Handovers(Vec<crate::Handover>),
    /// For each addition in the validator's certified state, in order: its signature in `Network::create_addition_domain`.
    AdditionSignatures {
        id: u64,
        signatures: Vec<Signature>,
    },
}

/// A block with watched entries that its sender has signed. It proves nothing until the client has 2f+1 signatures on
/// `header`. `ServerMessage::Entries` follows as usual.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TentativeEntries {
    pub header: BlockHeader,
    pub signature: Signature,
    /// Those that are final, if there is one, and their proof.
    pub entries: Option<(Vec<Entry>, MultiProof)>,
}

/// One validator's unverifiable report on itself, for monitoring only. Counters start at 0 in each process.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ValidatorStatus {
    /// The version of its software.
    pub release: String,
    /// The highest protocol version that it can run.
    pub supported_protocol: ProtocolVersion,
    /// The protocol version under which it executes its next commit.
    pub active_protocol: ProtocolVersion,
    /// False while it recovers, syncs, catches up, lacks disk space, is cut off from a quorum or has a contradicted clock.
    pub is_ready: bool,
    pub round: Round,
    pub executed_height: Height,
    pub certified_height: Height,
    /// It has read the blocks up to this height back from the archive, or does not store their entries.
    pub archived_height: Height,
    pub epoch: Epoch,
    /// The time of its newest executed block.
    pub ledger_time_ms: u64,
    /// How far its wall clock has jumped ahead of the time that it proposes, until something confirms the jump.
    pub unconfirmed_clock_jump_ms: u64,
    pub eligible: ValidatorSet,
    /// Committee members from which it has received an invalid or conflicting message.
    pub misbehaving: ValidatorSet,
    pub dag_bytes: u64,
    pub log_bytes: u64,
    /// An estimate of what a validator with an empty disk must download before it is ready.
    pub snapshot_bytes: u64,
    /// The volumes of sealed records that it has yet to check or to repair. A reply to a client adds 1 while it may lack
    /// blocks that the archive lacks too.
    pub missing_volume_count: u64,
    /// The volumes of its shard that it has not found in the archive.
    pub unarchived_volume_count: u64,
    /// Admitted requests that are not yet committed.
    pub pending_request_count: u64,
    /// Segments on outgoing channels that are not yet acknowledged.
    pub unacknowledged_segment_count: u64,
    pub executed_entry_count: u64,
    pub overloaded_refusal_count: u64,
    /// The bytes that it has scanned, served, downloaded or ingested for moves.
    pub moved_bytes: u64,
    /// The messages that an injected Byzantine behavior has dropped or altered. Test networks only.
    pub injected_fault_count: u64,
    /// The longest time for which it had admitted requests and saw no new certified block.
    pub max_commit_gap_ms: u64,
    /// Pairs of (milliseconds from the arrival of a request here to its commit here, request count).
    pub commit_latency_counts: Vec<(u32, u64)>,
}

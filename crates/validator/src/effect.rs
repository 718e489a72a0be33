//! What a validator asks its shell to do.

use mojave_consensus::Batch;
use mojave_execution::Prefetched;
use mojave_types::archive::ArchiveReply;
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::storage::Job;
use mojave_types::{ClientId, ServerMessage, ShardId, ValidatorIndex, ValidatorSet};

use crate::disk_reads::FinishedRead;
use crate::message::PeerMessage;
use crate::prepared_batch::PreparedBatch;
use crate::submission::CheckedSubmissions;

/// Each queue but `Compute` and `Archive` runs its jobs in order on a thread of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobQueue {
    /// Signature verification, decoding and prefetching. They may run concurrently.
    Compute,
    /// Large commits, one at a time.
    Execution,
    Flush,
    Bulk,
    /// Jobs that may wait long for object storage, reads of the disk for peers and clients, and scans of exports. They run concurrently.
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HaltCause {
    /// The validator's state differs from its committee's.
    Divergence,
    /// The network needs a newer release, which can resume from the same data.
    OutdatedRelease,
}

pub enum Effect {
    /// Everything that the message depends on is already durable.
    SendPeer {
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
    },
    SendClient {
        to: ClientId,
        message: ServerMessage,
    },
    /// Run `job`, and pass its result to `Validator::handle_completion`.
    Run {
        queue: JobQueue,
        job: Job<Completion>,
    },
    /// The validator must stop. No effect follows this one.
    Halt {
        cause: HaltCause,
        reason: String,
    },
}

/// The result of a job.
pub struct Completion(pub(crate) JobResult);

pub(crate) enum JobResult {
    /// The commit job with this number has ended.
    Executed(u64),
    /// With the number of the job.
    Submissions(u64, CheckedSubmissions),
    Batch {
        author: ValidatorIndex,
        batch: Batch,
        prepared: PreparedBatch,
    },
    /// `generation` counts the executors that this process has opened.
    Prefetch {
        generation: u64,
        /// Whether the next commit waits for it.
        is_awaited: bool,
        rows: Prefetched,
    },
    Sync(mojave_sync::Completion),
    Volume(mojave_volume::Completion),
    ReadBack(crate::confirmations::ReadBack),
    GapSearch(crate::gap_search::SearchResult),
    DiskReads(Vec<FinishedRead>),
    LoadedBatch(Option<Batch>),
    SnapshotChunk {
        client: ClientId,
        reply: Option<Box<ArchiveReply>>,
    },
    Input {
        client: ClientId,
        request: InputRequest,
        reply: Option<InputReply>,
    },
    ArchiveQuery {
        client: ClientId,
        reply: Option<Box<ServerMessage>>,
    },
}

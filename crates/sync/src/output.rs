//! What the service asks of its validator, and the results of its jobs.

use mojave_types::storage::{Job, LogPosition};
use mojave_types::{Attestation, Height, ValidatorId};

use crate::checkpoint::Snapshot;
use crate::download::IngestionResult;
use crate::{ChunkInfo, Message, Subject};

/// Each queue runs its jobs in order, on a thread of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobQueue {
    Flush,
    Bulk,
}

pub enum Output {
    /// It travels on `Lane::Bulk`.
    Send { to: ValidatorId, message: Message },
    /// A crash may drop queued jobs and their completions.
    Run { queue: JobQueue, job: Job<Completion> },
    /// The state at `height` is durable, so the executor may evict its rows.
    Flushed { height: Height },
    /// No retained snapshot needs the log before this position.
    ReleaseLog { before: LogPosition },
    /// Emitted once per process while a task needs it. The validator orders it.
    Attest(Attestation),
    /// State sync has finished. The validator must reopen its executor and set the move tasks.
    StateReplaced,
}

/// The result of a job, for `SyncService::handle_completion`.
pub struct Completion(pub(crate) JobResult);

pub(crate) enum JobResult {
    Flushed(Snapshot),
    Installed(Snapshot),
    Scanned { subject: Subject, step: Option<ScanStep> },
    Served { to: ValidatorId, message: Message },
    Ingested(IngestionResult),
    Deleted,
}

/// One more chunk of a manifest, unless there were no rows, and the key at which the next one starts.
pub(crate) struct ScanStep {
    pub chunk: Option<ChunkInfo>,
    pub next_key: Option<Vec<u8>>,
    /// The chunk itself, if it is a whole small bucket.
    pub small_bucket: Option<Box<[u8]>>,
}

#[derive(Default)]
pub(crate) struct Outbox(pub Vec<Output>);

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.0.push(output);
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        self.push(Output::Send { to, message });
    }

    pub fn run(&mut self, queue: JobQueue, job: impl FnOnce() -> JobResult + Send + 'static) {
        self.push(Output::Run { queue, job: Box::new(|| Completion(job())) });
    }
}

//! What the service asks of its validator, and the results of its jobs.

use mojave_flow::TimerTable;
use mojave_types::storage::{Job, LogPosition, Partition};
use mojave_types::{Attestation, Height, Micros, ValidatorId};

use crate::certified::CertifiedRoots;
use crate::checkpoint::Snapshot;
use crate::ingestion::IngestionResult;
use crate::message::{ChunkInfo, Message, Subject};

/// `Flush` and `Bulk` each run their jobs in order, on a thread of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobQueue {
    Flush,
    Bulk,
    /// Its jobs run concurrently and only read. Their checkpoints must be kept until they have ended.
    Scan,
}

pub enum Output {
    /// It travels on [`Message::get_lane`].
    Send { to: ValidatorId, message: Message },
    /// A crash may drop queued jobs and their completions.
    Run { queue: JobQueue, job: Job<Completion> },
    /// The state at `height` is durable, so the executor may evict its rows.
    Flushed { height: Height },
    /// No retained snapshot needs the log before this position.
    ReleaseLog { before: LogPosition },
    /// Emitted once per process while a task needs it. The validator orders it.
    Attest(Attestation),
    /// The download of a snapshot starts, and consensus must continue from its `position` meanwhile. Execution is
    /// blocked until this snapshot or a later one has replaced the state, or the download is abandoned.
    SnapshotChosen { height: Height, position: Vec<u8> },
    /// Peers refuse the chosen snapshot. Perhaps only one correct validator has it, and no later one can be certified
    /// without this validator. So if its log continues from the executed state, it must abandon the download.
    SnapshotStalled,
    /// All but f peers refuse the chosen snapshot, and there is no later one. The validator must abandon the download,
    /// and return consensus to the executed state even if its log does not continue from there.
    SnapshotUnavailable,
    /// State sync has finished. The validator must reopen its executor and set the move tasks.
    StateReplaced,
}

/// The result of a job, for `SyncService::handle_completion`.
pub struct Completion(pub(crate) JobResult);

pub(crate) enum JobResult {
    Flushed(Snapshot),
    Installed { snapshot: Snapshot, roots: CertifiedRoots, move_partitions: Vec<Partition> },
    Scanned(Vec<ScanStep>),
    Hashed { height: Height, chunks: Option<Vec<ChunkInfo>> },
    Scrubbed { is_intact: bool },
    ChunkRead(Option<SnapshotRead>),
    Ingested(IngestionResult),
    Deleted,
}

/// Rows of a snapshot that a job has read, for which the budget of `requester` pays.
pub(crate) struct SnapshotRead {
    pub requester: ValidatorId,
    pub is_scan: bool,
    pub height: Height,
    pub start_key: Vec<u8>,
    pub last_key: Vec<u8>,
    pub cost_bytes: usize,
}

/// The next entries of a manifest.
pub(crate) struct ScanStep {
    pub subject: Subject,
    pub snapshot_read: Option<SnapshotRead>,
    pub first_index: usize,
    /// Each entry with its chunk. There is none if the job has ended before this subject.
    pub chunks: Vec<(ChunkInfo, Vec<u8>)>,
    pub is_damaged: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub outputs: Vec<Output>,
    pub timers: TimerTable,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        self.push(Output::Send { to, message });
    }

    pub fn run(&mut self, queue: JobQueue, job: impl FnOnce() -> JobResult + Send + 'static) {
        self.push(Output::Run { queue, job: Box::new(|| Completion(job())) });
    }

    pub fn schedule_poll(&mut self, time: Micros) {
        self.timers.schedule_poll(Some(time).filter(|time| *time < Micros::MAX));
    }

    /// Returns whether `time` has come, and otherwise schedules a poll for then.
    pub fn poll_timer(&mut self, time: Micros, now: Micros) -> bool {
        time < Micros::MAX && self.timers.poll_deadline(time, now)
    }
}

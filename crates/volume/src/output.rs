//! What the volume service asks of its validator.

use mojave_crypto::Digest;
use mojave_flow::TimerTable;
use mojave_types::storage::Job;
use mojave_types::volume::{FileVersion, ProvenPages, RecordWitness};
use mojave_types::{BucketId, Height, Micros, RequestKey, ValidatorId};

use crate::check::CheckResult;
use crate::file::VolumeWriter;
use crate::inventory::StoredFile;
use crate::message::{Message, PageRequest};
use crate::server::PageRead;

pub enum Output {
    Send {
        to: ValidatorId,
        message: Message,
    },
    /// Jobs must run in order, on one background thread.
    Run(Job<Completion>),
    /// A job that waits for the archive. Such jobs may run in any order, and must not delay the others.
    ReadArchive(Job<Completion>),
    /// The volume of the pending seal at `height` is durable.
    Sealed {
        height: Height,
        root: Digest,
    },
    /// A look-up has ended, without a `witness` if nobody answered in time. A witness may still follow later.
    LookedUp {
        bucket: BucketId,
        key: RequestKey,
        witness: Option<RecordWitness>,
    },
}

/// The result of a job.
pub struct Completion(pub(crate) JobResult);

/// A volume after one step of writing it.
pub(crate) enum Progress<Cursor> {
    Partial(Box<VolumeWriter>, Cursor),
    Committed(StoredFile),
}

/// The first record that a seal has not read.
#[derive(Default)]
pub(crate) struct SealCursor {
    pub source_index: usize,
    /// `None` at the start of the source.
    pub row_key: Option<Vec<u8>>,
}

pub(crate) enum JobResult {
    Sealed(Progress<SealCursor>),
    Repaired(Progress<usize>),
    Read(Vec<PageRead>),
    Inspected(Vec<(StoredFile, Option<FileVersion>)>),
    Checked(StoredFile, CheckResult),
    ReadForRepair { request: PageRequest, nodes: Vec<ProvenPages> },
    Deleted,
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub outputs: Vec<Output>,
    pub timers: TimerTable,
}

impl Outbox {
    pub fn schedule_poll(&mut self, deadline: Option<Micros>) {
        self.timers.schedule_poll(deadline);
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        self.outputs.push(Output::Send { to, message });
    }

    pub fn run(&mut self, job: impl FnOnce() -> JobResult + Send + 'static) {
        self.outputs.push(Output::Run(Box::new(|| Completion(job()))));
    }
}

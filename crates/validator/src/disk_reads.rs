//! Every read of the local disk for a peer or a client. They wait in one fair queue, and run in jobs.

use mojave_execution::StoreReads;
use mojave_flow::{Capacity, FairClass, PacedQueue};
use mojave_types::storage::{Job, LogPosition};
use mojave_types::volume::RecordWitness;
use mojave_types::{ClientId, Micros, ServerMessage, SignedRequest, ValidatorId};

use crate::clients::{ArchiveQuery, ClientClass, ClientQuery};
use crate::cost::{self, Cost};
use crate::message::{ChannelPull, PeerMessage};
use crate::peer_queue::{MessageKind, PeerClass};
use crate::sealed_records::RecordId;

/// A reader is charged for its reads, and for the replies that jobs build. That allows clients 40 MB/s of history.
const CAPACITY: Capacity =
    Capacity { cost_per_s: 240_000_000, burst_cost: 3_000_000, quantum: 200_000, max_bytes: 16 << 20 };
const MAX_RUNNING_JOBS: usize = 8;
/// A job takes no further read above this estimated cost.
const MAX_JOB_COST: Cost = 1_000_000;
/// The memory of a queued read, besides its rows and its queries.
const READ_BYTES: usize = size_of::<(Reader, DiskRead)>();

/// Each kind of reader has a share of its own, so a client that downloads blocks delays no read of an account.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Reader {
    Peer(PeerClass),
    /// Reads of the state.
    State(ClientClass),
    /// Reads of blocks and volumes.
    History(ClientClass),
    /// Look-ups of sealed records, which have already had their turn among clients.
    Lookups,
}

impl FairClass for Reader {
    fn get_parent(&self) -> Option<Self> {
        match self {
            Self::State(class) => class.get_parent().map(Self::State),
            Self::History(class) => class.get_parent().map(Self::History),
            Self::Peer(_) | Self::Lookups => None,
        }
    }

    fn get_weight(&self) -> u32 {
        match self {
            Self::State(class) | Self::History(class) => class.get_weight(),
            Self::Peer(PeerClass { kind: MessageKind::ConsensusRequest, .. }) | Self::Lookups => {
                ClientClass::All.get_weight()
            }
            Self::Peer(_) => 1,
        }
    }
}

impl Reader {
    pub fn for_peer(peer: ValidatorId, kind: MessageKind) -> Self {
        Self::Peer(PeerClass { peer, kind })
    }

    /// Returns how many reads may wait, if a correct reader has few open and repeats them after a timeout.
    fn get_max_waiting_count(&self) -> Option<usize> {
        match self {
            Self::Peer(PeerClass { kind: MessageKind::GetCertificate, .. }) => Some(1),
            Self::Peer(PeerClass { kind: MessageKind::ChannelPull, .. }) | Self::History(_) => Some(4),
            Self::Peer(_) | Self::State(_) | Self::Lookups => None,
        }
    }
}

/// Work of the protocol thread that `Executor::try_read` has interrupted. It is repeated once its rows are read.
pub(crate) enum StateTask {
    Query(ClientId, ClientQuery),
    /// A submission that is admitted only if its rows show that it is a resend or a confirmation.
    Resend(ClientId, Box<SignedRequest>),
    Pull(ValidatorId, ChannelPull),
    FindRange(RecordId),
    VerifyWitness(Box<RecordWitness>),
}

/// What a job has read from the log, the block archive or a volume.
pub(crate) enum FileResult {
    ClientReply(ClientId, ServerMessage),
    /// A reply to a member of the committee, once the log is durable up to the position.
    PeerReply(PeerMessage, LogPosition),
    /// The same from the consensus of the term with this index.
    ConsensusReply(u32, mojave_consensus::Message, LogPosition),
    /// The disk lacks the block, and the shared archive must answer.
    MissingBlock(ClientId, ArchiveQuery),
    NotFound,
}

pub(crate) enum DiskRead {
    State(StateTask, StoreReads),
    /// The job also returns the cost of its reads.
    File {
        estimated_cost: Cost,
        job: Job<(FileResult, Cost)>,
    },
}

pub(crate) enum ReadResult {
    State(StateTask, StoreReads),
    /// With the cost of its reads.
    File(FileResult, Cost),
}

pub(crate) struct FinishedRead {
    pub reader: Reader,
    /// The estimate that `reader` was charged at the start.
    pub charged_cost: Cost,
    pub result: ReadResult,
}

impl DiskRead {
    fn estimate_cost(&self) -> Cost {
        match self {
            Self::State(_, reads) => {
                let (seek_count, row_count) = reads.count_misses();
                seek_count as Cost * cost::FILE_READ + row_count as Cost * cost::TABLE_ENTRY
            }
            Self::File { estimated_cost, .. } => *estimated_cost,
        }
    }

    fn get_size_bytes(&self) -> usize {
        let task_bytes = match self {
            Self::State(StateTask::Query(_, query), _) => query.get_heap_bytes(),
            Self::State(StateTask::Resend(_, request), _) => borsh::object_length(request).unwrap_or(0),
            Self::State(StateTask::VerifyWitness(witness), _) => borsh::object_length(witness).unwrap_or(0),
            Self::State(StateTask::Pull(..) | StateTask::FindRange(_), _) | Self::File { .. } => 0,
        };
        READ_BYTES + task_bytes + if let Self::State(_, reads) = self { reads.get_size_bytes() } else { 0 }
    }

    fn run(self) -> ReadResult {
        match self {
            Self::State(task, mut reads) => {
                reads.read_misses();
                ReadResult::State(task, reads)
            }
            Self::File { job, .. } => {
                let (result, read_cost) = job();
                ReadResult::File(result, read_cost)
            }
        }
    }
}

pub(crate) struct DiskReads {
    waiting: PacedQueue<Reader, DiskRead>,
    running_count: usize,
    /// The tasks that found no room, or lost theirs to a reader with fewer.
    dropped: Vec<StateTask>,
}

impl DiskReads {
    pub fn new() -> Self {
        Self { waiting: PacedQueue::new(CAPACITY), running_count: 0, dropped: Vec::new() }
    }

    /// Queues `task`, whose last attempt has missed the rows that `reads` names.
    pub fn push_task(&mut self, task: StateTask, reads: StoreReads, now: Micros) {
        let reader = match &task {
            StateTask::Query(client, _) | StateTask::Resend(client, _) => {
                Reader::State(ClientClass::Client(*client))
            }
            StateTask::Pull(peer, _) => Reader::for_peer(*peer, MessageKind::ChannelPull),
            StateTask::FindRange(_) | StateTask::VerifyWitness(_) => Reader::Lookups,
        };
        self.push_read(reader, DiskRead::State(task, reads), now);
    }

    /// A full queue drops `job`, and its reader retries after a timeout.
    pub fn push_file_read(
        &mut self,
        reader: Reader,
        estimated_cost: Cost,
        job: impl FnOnce() -> (FileResult, Cost) + Send + 'static,
        now: Micros,
    ) {
        self.push_read(reader, DiskRead::File { estimated_cost, job: Box::new(job) }, now);
    }

    fn push_read(&mut self, reader: Reader, read: DiskRead, now: Micros) {
        if reader
            .get_max_waiting_count()
            .is_some_and(|count| self.waiting.iter_jobs(&reader).count() >= count)
        {
            return;
        }
        let size_bytes = read.get_size_bytes();
        for (_, dropped) in self.waiting.push(reader, read, size_bytes, now) {
            if let DiskRead::State(task, _) = dropped {
                self.dropped.push(task);
            }
        }
    }

    pub fn take_dropped(&mut self) -> Vec<StateTask> {
        std::mem::take(&mut self.dropped)
    }

    pub fn remove_client(&mut self, client: ClientId) {
        for create_reader in [Reader::State, Reader::History] {
            self.waiting.remove_class(&create_reader(ClientClass::Client(client)));
        }
    }

    pub fn has_waiting(&self, reader: Reader) -> bool {
        self.waiting.get_class_bytes(&reader) > 0
    }

    /// Returns whether `reader` has credit, and no read of its kind waits.
    pub fn has_spare_credit(&mut self, reader: Reader, now: Micros) -> bool {
        self.waiting.can_run(&reader, now)
    }

    pub fn charge_reader(&mut self, reader: Reader, cost: Cost, now: Micros) {
        self.waiting.charge(&reader, cost, now);
    }

    /// Returns a job with the reads whose turn has come. [`Self::finish_job`] must follow.
    pub fn start_job(&mut self, now: Micros) -> Option<impl FnOnce() -> Vec<FinishedRead> + Send + use<>> {
        let (mut reads, mut job_cost) = (Vec::new(), 0);
        while self.running_count < MAX_RUNNING_JOBS
            && job_cost < MAX_JOB_COST
            && let Some((reader, read)) = self.waiting.pop(now)
        {
            let estimated_cost = read.estimate_cost();
            self.waiting.charge(&reader, estimated_cost, now);
            job_cost += estimated_cost;
            reads.push((reader, estimated_cost, read));
        }
        self.running_count += usize::from(!reads.is_empty());
        let run_read = |(reader, charged_cost, read): (_, _, DiskRead)| FinishedRead {
            reader,
            charged_cost,
            result: read.run(),
        };
        (!reads.is_empty()).then_some(move || reads.into_iter().map(run_read).collect())
    }

    pub fn finish_job(&mut self) {
        self.running_count -= 1;
    }

    /// Returns when to call [`Self::start_job`] again, unless the end of a job must come first.
    pub fn get_turn_time(&self) -> Option<Micros> {
        self.waiting.get_turn_time().filter(|_| self.running_count < MAX_RUNNING_JOBS)
    }
}

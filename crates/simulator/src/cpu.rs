//! Simulated CPU time. It is a function of counted work, so a seed replays exactly on any machine.

use std::collections::VecDeque;

use mojave_crypto::Work;
use mojave_storage::memory::ReadCounts;
use mojave_types::Micros;
use mojave_types::storage::Job;
use mojave_validator::Completion;

/// The cost of receiving and decoding a frame, or of encoding and sending one, besides that of its bytes.
const FRAME_COST_PS: u64 = 300_000;
/// Encryption and copies, per byte of a frame or of a log record.
const BYTE_COST_PS: u64 = 700;

/// One read of a file in the page cache, with its share of opening the file, and each byte with its checksum.
const FILE_CALL_COST_PS: u64 = 2_500_000;
const FILE_BYTE_COST_PS: u64 = 300;
/// A point read or the start of a scan in RocksDB, and each row of a scan.
const SEEK_COST_PS: u64 = 5_000_000;
const ROW_COST_PS: u64 = 200_000;

fn compute_file_cost_ps(counts: ReadCounts) -> u64 {
    counts.file_call_count * FILE_CALL_COST_PS + counts.file_bytes * FILE_BYTE_COST_PS
}

fn compute_read_cost_ps(counts: ReadCounts) -> u64 {
    compute_file_cost_ps(counts) + counts.seek_count * SEEK_COST_PS + counts.scanned_row_count * ROW_COST_PS
}

/// Returns the cost of one operation in picoseconds, on a 3 GHz core.
fn get_cost_ps(work: Work) -> u64 {
    match work {
        Work::SingleVerification => 35_000_000,
        Work::BatchedVerification => 7_000_000,
        Work::Signing => 15_000_000,
        // It includes decoding or executing what is hashed.
        Work::SmallHash => 300_000,
        Work::BulkHashByte => 300,
        Work::DecodedItem => 100_000,
    }
}

/// Accumulates the cost of the calling thread's work since its creation.
pub struct CpuMeter {
    initial_counts: [u64; Work::ALL.len()],
    initial_reads: ReadCounts,
    io_cost_ps: u64,
}

impl CpuMeter {
    pub fn start() -> Self {
        Self {
            initial_counts: Work::ALL.map(Work::get_count),
            initial_reads: ReadCounts::get_total(),
            io_cost_ps: 0,
        }
    }

    pub fn add_io(&mut self, frame_count: u64, byte_count: u64) {
        self.io_cost_ps += frame_count * FRAME_COST_PS + byte_count * BYTE_COST_PS;
    }

    /// Returns the part of the elapsed time that was spent on reading files.
    pub fn get_file_time(&self) -> Micros {
        compute_file_cost_ps(ReadCounts::get_total() - self.initial_reads) / 1_000_000
    }

    pub fn get_elapsed(&self) -> Micros {
        let counts = Work::ALL.into_iter().zip(self.initial_counts);
        let cost_ps: u64 =
            counts.map(|(work, initial)| (work.get_count() - initial) * get_cost_ps(work)).sum();
        let read_cost_ps = compute_read_cost_ps(ReadCounts::get_total() - self.initial_reads);
        (cost_ps + read_cost_ps + self.io_cost_ps) / 1_000_000
    }
}

/// What one validator has spent, over all of its processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The CPU time of all threads.
    pub cpu_time: Micros,
    /// The CPU time of the longest turn of the protocol thread.
    pub max_turn_time: Micros,
    /// The time for which the protocol thread has read files: in the current second, and in the worst.
    pub recent_file_time: (u64, Micros),
    pub max_file_time_per_s: Micros,
    /// The longest time for which a job has waited for the CPU time of earlier jobs.
    pub max_job_backlog: Micros,
    /// The largest heap of a process at its end.
    pub max_heap_bytes: u64,
    pub client_input_bytes: u64,
    pub sent_bytes: u64,
    /// The size of its own batches, each counted once. It omits witnesses, which are many times the size of the request
    /// that needs them. Those count against the rate at which a faulty client may cause writes.
    pub proposed_bytes: u64,
    /// What it has appended to its log, and the blocks of its shard.
    pub written_bytes: u64,
}

impl Usage {
    pub(crate) fn add_file_time(&mut self, duration: Micros, now: Micros) {
        let (second, (previous_second, previous_time)) = (now / 1_000_000, self.recent_file_time);
        self.recent_file_time =
            (second, duration + if second == previous_second { previous_time } else { 0 });
        self.max_file_time_per_s = self.max_file_time_per_s.max(self.recent_file_time.1);
    }
}

/// A thread that runs jobs in order. Each occupies it for its CPU time.
#[derive(Default)]
pub struct JobThread {
    /// Each with the value of `cpu_time` at its submission.
    jobs: VecDeque<(Micros, Job<Completion>)>,
    /// Each with the time at which its job ends.
    completions: VecDeque<(Micros, Completion)>,
    cpu_time: Micros,
    pub busy_until: Micros,
}

impl JobThread {
    pub fn submit_job(&mut self, job: Job<Completion>) {
        self.jobs.push_back((self.cpu_time, job));
    }

    /// Runs the oldest job, and returns whether there was one.
    pub fn run_job(&mut self, usage: &mut Usage, now: Micros) -> bool {
        let Some((initial_cpu_time, job)) = self.jobs.pop_front() else { return false };
        usage.max_job_backlog = usage.max_job_backlog.max(self.cpu_time - initial_cpu_time);
        let meter = CpuMeter::start();
        let completion = job();
        let duration = meter.get_elapsed();
        usage.cpu_time += duration;
        self.cpu_time += duration;
        self.busy_until = now + duration;
        self.completions.push_back((self.busy_until, completion));
        true
    }

    pub fn take_completion(&mut self, now: Micros) -> Option<Completion> {
        self.completions.pop_front_if(|(end, _)| *end <= now).map(|(_, completion)| completion)
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.completions.front().map(|(end, _)| *end)
    }
}

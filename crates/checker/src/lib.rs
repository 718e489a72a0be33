//! Checks what clients sent and received against the certified block logs and an independent sequential model.
//!
//! The model follows `docs/requests.md` and shares no code with `mojave-execution`. Every entry touches one
//! account, so each bucket is replayed by itself, across its owners, and the receipts between buckets are matched
//! afterwards. `docs/testing.md` maps each promise to its violations.
//!
//! Memory holds the headers of all blocks, and one bucket per thread. Everything else passes through external sorts,
//! which several machines can share.

mod block_log;
mod causality;
mod draws;
mod entries;
mod facts;
mod frames;
mod handovers;
mod history;
mod logs;
mod mesh;
mod model;
mod observations;
mod order_rates;
mod ownership;
mod passes;
mod porcupine;
mod proposals;
mod receipts;
mod replay;
mod report;
mod requests;
mod sorter;
mod system;
mod totals;
mod workers;

use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use mojave_types::{Height, Network, ShardId};

pub use block_log::BlockLog;
pub use frames::{Frame, Frames, read_frames, write_frame};
pub use history::{History, RequestTag};
pub use logs::BlockPrefix;
pub use mesh::Mesh;
pub use report::{CheckReport, Violation, ViolationKind};

use causality::Causality;
use frames::borrow_frames;
use logs::{BlockIndex, Logs, Position};
use ownership::OwnershipLog;
use report::{Counts, Findings};
use system::SystemLog;

#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    pub use_threads: bool,
    /// Also checks account reads and balance changes with `porcupine-rs`, which does not rely on block heights.
    /// It is off by default because its search is exponential in the worst case. Turn it on for short histories.
    pub use_porcupine: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self { use_threads: true, use_porcupine: false }
    }
}

/// One machine's part of the blocks and the history. Each call iterates from the start, in the same order.
pub trait CheckInput: Sync {
    /// Each frame is an encoded `CertifiedBlock`.
    fn open_blocks(&self) -> Frames<'_>;
    /// The frames that [`History::drain_to`] wrote.
    fn open_history(&self) -> Frames<'_>;
    /// Gets the entries of each block once, on one machine and in any order, if the logs are well formed.
    fn observe_entries(&self, _entries: &[mojave_types::Entry]) {}
}

impl CheckInput for (&History, &BlockLog) {
    fn open_blocks(&self) -> Frames<'_> {
        borrow_frames(&self.1.blocks)
    }

    fn open_history(&self) -> Frames<'_> {
        borrow_frames(&self.0.chunks)
    }
}

/// What a check may use on one machine.
#[derive(Clone, Debug)]
pub struct CheckResources {
    pub thread_count: NonZeroUsize,
    /// For sorting.
    pub memory_bytes: u64,
    /// Where sorted data beyond `memory_bytes` goes. With `None` it stays in memory.
    pub spill_directory: Option<PathBuf>,
}

impl Default for CheckResources {
    /// Uses every CPU and no disk.
    fn default() -> Self {
        let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self { thread_count, memory_bytes: u64::MAX, spill_directory: None }
    }
}

/// What every pass over well-formed logs shares.
struct Context<'a> {
    network: &'a Network,
    mesh: &'a Mesh,
    resources: &'a CheckResources,
    logs: &'a Logs,
    ownership: &'a OwnershipLog,
    system: &'a SystemLog,
    causality: &'a Causality,
    findings: &'a Findings,
    counts: &'a Counts,
}

impl Context<'_> {
    /// Returns the block that a client saw, and reports it if the log lacks it.
    fn find_observed_block(&self, shard: ShardId, height: Height) -> Option<BlockIndex> {
        let block = self.logs.find_block(shard, height);
        if block.is_none() {
            let message =
                format!("height {height:6} of shard {shard}: a client saw it, but the log ends earlier");
            self.findings.add(ViolationKind::MissingBlock, message);
        }
        block
    }

    /// The report appends the entry at `position` to the message.
    fn report_entry(&self, kind: ViolationKind, position: Position, problem: &str) {
        let message = format!("{}: {problem}", self.logs.describe_entry(position));
        self.findings.add_with_entry(kind, message, Some(position));
    }
}

/// Checks every promise. `blocks` must hold each shard's log from height 1, taken after the network drained.
pub fn check_history(
    network: &Network,
    history: &History,
    blocks: &BlockLog,
    options: CheckOptions,
) -> CheckReport {
    let resources = match options.use_threads {
        true => CheckResources::default(),
        false => {
            CheckResources { thread_count: NonZeroUsize::MIN, memory_bytes: u64::MAX, spill_directory: None }
        }
    };
    let check_more = |context: &Context| {
        if options.use_porcupine {
            porcupine::check_accounts(context, history, blocks);
        }
    };
    run_check(network, &(history, blocks), &Mesh::default(), &resources, check_more)
        .expect("a check in memory does no I/O")
}

/// Makes the check of [`check_history`] on the union of the inputs of all machines of `mesh`, each of which must call
/// this function. All of them return the same report.
pub fn check_input(
    network: &Network,
    input: &dyn CheckInput,
    mesh: &Mesh,
    resources: &CheckResources,
) -> io::Result<CheckReport> {
    run_check(network, input, mesh, resources, |_| ())
}

fn run_check(
    network: &Network,
    input: &dyn CheckInput,
    mesh: &Mesh,
    resources: &CheckResources,
    check_more: impl FnOnce(&Context),
) -> io::Result<CheckReport> {
    let (findings, counts) = (Findings::default(), Counts::default());
    let blocks = logs::scan_headers(network, input, mesh, resources.thread_count.get(), &findings)?;
    // Every machine has all headers, and only the first reports what is wrong with them.
    let unreported = Findings::default();
    let log_findings = if mesh.get_index() == 0 { &findings } else { &unreported };
    // Without one chain per shard and one ownership map per epoch, there is no order to replay.
    let Some((logs, ownership, system)) = Logs::verify(network, blocks, log_findings).and_then(|logs| {
        let ownership = OwnershipLog::verify(network, &logs, log_findings)?;
        let system = SystemLog::verify(network, &logs, log_findings)?;
        Some((logs, ownership, system))
    }) else {
        return Ok(findings.gather(mesh)?.build_report(&[]));
    };
    let context = Context {
        network,
        mesh,
        resources,
        logs: &logs,
        ownership: &ownership,
        system: &system,
        causality: &Causality::new(&logs, &ownership),
        findings: &findings,
        counts: &counts,
    };
    context.run_passes(input)?;
    check_more(&context);
    let violations = findings.gather(mesh)?;
    let entries = match violations.list_positions().as_slice() {
        [] => Vec::new(),
        positions => mesh.gather(context.find_entries(input, positions)?)?.concat(),
    };
    let mut report = CheckReport {
        blocks_checked: (logs.blocks.len() - network.shard_count()) as u64,
        entries_checked: logs.blocks.iter().map(|block| u64::from(block.entry_count)).sum(),
        moves_checked: ownership.list_switches().count() as u64,
        ..violations.build_report(&entries)
    };
    counts.gather_into(mesh, &mut report)?;
    Ok(report)
}

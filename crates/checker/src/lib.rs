//! Checks what clients sent and received against the certified block logs and an independent sequential model.
//!
//! The model follows `docs/requests.md` and shares no code with `mojave-execution`. Every entry touches one
//! account, so each bucket is replayed by itself, across its owners, and the receipts between buckets are matched
//! afterwards. `docs/guarantees.md` maps each promise to its violations.

mod block_log;
mod causality;
mod frames;
mod history;
mod logs;
mod model;
mod observations;
mod ownership;
mod porcupine;
mod receipts;
mod replay;
mod report;
mod requests;
mod system;
mod totals;
mod workers;

use mojave_types::{Height, Network, ShardId};

pub use block_log::BlockLog;
pub use history::{History, RequestTag};
pub use report::{CheckReport, Violation, ViolationKind};

use causality::Causality;
use logs::{BlockIndex, Logs};
use model::GenesisState;
use ownership::OwnershipLog;
use report::Findings;
use system::SystemLog;
use totals::Books;
use workers::Workers;

#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// Uses rayon's global thread pool.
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

/// What every pass over well-formed logs shares.
struct Context<'a> {
    network: &'a Network,
    history: &'a History,
    logs: &'a Logs<'a>,
    ownership: &'a OwnershipLog,
    system: &'a SystemLog,
    causality: &'a Causality,
    findings: &'a Findings,
    workers: Workers,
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
}

/// Checks every promise. `blocks` must hold each shard's log from height 1, taken after the network drained.
pub fn check_history(
    network: &Network,
    history: &History,
    blocks: &BlockLog,
    options: CheckOptions,
) -> CheckReport {
    let workers = Workers { use_threads: options.use_threads };
    let findings = Findings::default();
    let mut report = CheckReport::default();
    // Without one chain per shard and one ownership map per epoch, there is no order to replay.
    if let Some(logs) = Logs::verify(network, blocks, workers, &findings)
        && let Some(ownership) = OwnershipLog::verify(network, &logs, &findings)
        && let Some(system) = SystemLog::verify(network, &logs, &findings)
    {
        let causality = Causality::new(&logs, &ownership);
        let context = Context {
            network,
            history,
            logs: &logs,
            ownership: &ownership,
            system: &system,
            causality: &causality,
            findings: &findings,
            workers,
        };
        check_logs(&context, &mut report);
        if options.use_porcupine {
            porcupine::check_accounts(&context);
        }
    }
    findings.complete_report(report)
}

fn check_logs(context: &Context, report: &mut CheckReport) {
    let observations = observations::collect_observations(context);
    report.blocks_checked = (context.logs.blocks.len() - context.network.shard_count()) as u64;
    report.entries_checked = context.logs.blocks.iter().map(|block| block.count_entries() as u64).sum();
    report.moves_checked = context.ownership.list_switches().count() as u64;
    report.reads_checked = observations.reads.len() as u64;

    let signers = requests::check_requests(context, observations.keyed_events, report);
    let genesis = GenesisState::new(context.network);
    let books = Books::new(context.logs);
    let hops = replay::replay_buckets(context, &genesis, &signers, &observations.reads, &books);
    receipts::match_receipts(context, hops);
    books.check_headers(context, &genesis);
    causality::check_order(context, &observations.reads);
}

//! `mojave cluster-bench`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use mojave_network::LinkEmulation;
use mojave_node::deployment::HostsFile;
use mojave_testbed::{CheckPeers, ClusterBench, LoadPart, Progress};
use serde_json::json;

use super::bench::{ReportArguments, WorkloadArguments};
use crate::standard_output::FormatArguments;
use crate::terminal::Terminal;

/// Run a workload on several machines: prepare each, generate load from some, then check on one or several
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// This machine's network directory, which `prepare` creates
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Derive genesis, and the keys and initial state of this machine's validators
    Prepare {
        #[command(flatten)]
        common: CommonArguments,
        /// The hosts file. Its name is the seed of all keys
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// This machine's entry in the hosts file. Omit it on a machine without validators
        #[arg(long, value_name = "NAME")]
        host: Option<String>,
        #[command(flatten)]
        format: FormatArguments,
    },
    /// Generate one part of the load against the running network
    Load {
        #[command(flatten)]
        common: CommonArguments,
        #[command(flatten)]
        part: PartArguments,
    },
    /// Merge the output of all parts, check it and report
    Check {
        #[command(flatten)]
        common: CommonArguments,
        /// The output directories of `load` that are on this machine
        #[arg(long, value_name = "DIR", required_unless_present = "peers", num_args = 1..)]
        parts: Vec<PathBuf>,
        /// Share the check between these machines, each of which runs this command with the same list
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "peer_index")]
        peers: Vec<String>,
        /// This machine's index in --peers, from 0. Machine 0 prints and writes the report
        #[arg(long, value_name = "INDEX", requires = "peers")]
        peer_index: Option<u16>,
        /// Where data that does not fit in memory is sorted [default: --directory]
        #[arg(long, value_name = "DIR")]
        spill_directory: Option<PathBuf>,
        #[command(flatten)]
        output: ReportArguments,
    },
}

#[derive(clap::Args)]
struct PartArguments {
    /// This machine's part, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    part: u16,
    /// The number of machines that generate load
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    part_count: u16,
    /// The first COUNT parts each copy the blocks and read the final state of some shards. Give it to every part
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    observer_count: u16,
    /// The observers generate no load, so that their download of blocks delays no request. Give it to every part
    #[arg(long)]
    dedicated_observer: bool,
    /// When the load starts, the same on all machines
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
    /// Write the history and the measurements to this directory
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The most by which the clocks of two generators differ. The check allows for it
    #[arg(long, value_name = "MS", default_value_t = 100)]
    clock_error_ms: u32,
    /// Load generator threads [default: one per 20,000 requests/s]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    generator_threads: Option<u16>,
    /// How often a thread sends its due requests, with one write per shard. A longer interval saves packets when there
    /// are many shards, and counts as latency [default: 4]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u8).range(1..=200))]
    send_interval_ms: Option<u8>,
    /// Send the requests through these gateways, one HTTP call each, with the token in MOJAVE_GATEWAY_TOKEN
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    gateways: Vec<String>,
    /// Delay what the clients send. The workload's [wan] is not applied
    #[arg(long, value_name = "RTT,JITTER,LOSS")]
    emulate_link: Option<LinkEmulation>,
}

impl From<PartArguments> for LoadPart {
    fn from(arguments: PartArguments) -> Self {
        Self {
            index: arguments.part.into(),
            count: arguments.part_count.into(),
            observer_count: arguments.observer_count.into(),
            has_dedicated_observer: arguments.dedicated_observer,
            start_at: u64::from(arguments.start_at) * 1_000_000,
            clock_error: u64::from(arguments.clock_error_ms) * 1000,
            thread_count: arguments.generator_threads.map(usize::from),
            turn_interval: arguments.send_interval_ms.map(|interval_ms| u64::from(interval_ms) * 1000),
            emulation: arguments.emulate_link,
            gateways: arguments.gateways,
            output_directory: arguments.output,
        }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (Step::Prepare { common, .. } | Step::Load { common, .. } | Step::Check { common, .. }) =
        &arguments.step;
    let (workload, directory, terminal) =
        (common.workload.load()?, common.directory.clone(), Terminal::open()?);
    let bench = ClusterBench { workload: &workload, directory: &directory, console: terminal.get_console() };
    match arguments.step {
        Step::Prepare { hosts, host, format, .. } => {
            let (network_id, validators) = bench.prepare(HostsFile::load(&hosts)?, host.as_deref())?;
            terminal.clear();
            let (count, path) = (validators.len(), directory.display());
            let text = format!("prepared {count} validators in {path}\nnetwork id: {network_id}");
            format.print(text, json!({ "validator_count": count, "network": network_id }))
        }
        Step::Load { part, .. } => {
            bench.generate_load(part.into(), &mut |second| terminal.show_detail(&second.to_string()))
        }
        Step::Check { parts, peers, peer_index, spill_directory, output, .. } => {
            let peers = CheckPeers { addresses: peers, index: peer_index.unwrap_or(0).into() };
            // The others write no report, and their probes of a shared path would race with this one.
            if peers.index == 0 {
                output.require_writable()?;
            }
            let report = bench.check_parts(&parts, &peers, spill_directory.as_ref().unwrap_or(&directory))?;
            terminal.clear();
            if peers.index == 0 {
                return output.publish(&report);
            }
            output.format.print(&report.check, json!({ "check": report.check }))?;
            ensure!(report.check.passed, "the history check failed");
            Ok(())
        }
    }
}

//! Runs a workload on a local network, and records everything that the report and the checker need.

mod archived_blocks;
mod chain;
mod client_flood;
mod cluster;
mod draws;
mod end_markers;
mod faults;
mod final_state;
mod follower;
mod gateway_faults;
mod monitor;
mod operator;
mod peers;
mod reconfigurations;
mod recorded_files;
mod recording;
mod remote_drain;
pub mod report;
mod run;
mod run_options;
mod sale_rules;
mod seats;
mod site_outages;
mod supervisor;
mod usage;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use indicatif::HumanBytes;
use mojave_checker::Mesh;
use mojave_types::Micros;

use self::archived_blocks::ArchivedBlocks;
pub use self::chain::ObservedMove;
pub use self::cluster::{ClusterBench, LoadPart};
pub use self::peers::CheckPeers;
use self::recorded_files::RecordedFiles;
pub use self::recording::Recording;
use self::report::Report;
use self::run::record_run;
use self::run_options::RunOptions;
pub use self::supervisor::LiveSecond;
use crate::load::{GatewayEndpoints, LoadOptions};
use crate::local::host;
use crate::workload::Workload;
use crate::{Console, LaunchOptions, LocalNetwork, NetworkDirectory, NetworkSpec};

/// The history and the blocks of one request.
const RECORDED_BYTES_PER_REQUEST: f64 = 650.0;
/// The log, archive and records of one request on one replica, kept for about `STORED_TIME_S`.
const STORED_BYTES_PER_REQUEST: f64 = 700.0;
const STORED_TIME_S: f64 = 60.0;

pub(crate) fn to_micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}

#[derive(Clone, Debug)]
pub struct BenchOptions {
    /// The `mojave` binary.
    pub executable: PathBuf,
    /// Where the temporary directory is created.
    pub parent_directory: Option<PathBuf>,
    pub generator_thread_count: Option<usize>,
}

/// A running network that was made for one workload.
pub struct Bench {
    pub local: LocalNetwork,
    workload: Workload,
    generator_thread_count: Option<usize>,
    genesis_s: f64,
}

/// Adds the parameters and the population to `spec`.
fn complete_spec(workload: &Workload, mut spec: NetworkSpec) -> Result<NetworkSpec> {
    spec.hosts.parameters = workload.build_parameters()?;
    spec.population = Some(workload.build_population());
    Ok(spec)
}

/// Returns a rough figure for what a run writes after genesis, if all requests are executed.
fn estimate_disk_bytes(workload: &Workload) -> u64 {
    let (request_count, replica_count) =
        (workload.estimate_request_count(), workload.network.validators_per_shard as f64);
    let stored_count = request_count * (STORED_TIME_S / workload.get_duration_s()).min(1.0);
    let extra_bytes: f64 = workload.promoters.iter().map(|promoter| promoter.extra_state_bytes as f64).sum();
    let replica_bytes = stored_count * STORED_BYTES_PER_REQUEST + extra_bytes;
    (request_count * RECORDED_BYTES_PER_REQUEST + replica_count * replica_bytes) as u64
}

impl Bench {
    /// Creates the network and waits until its validators are ready.
    pub fn start(workload: Workload, options: BenchOptions, console: Console) -> Result<Self> {
        let directory = NetworkDirectory::create_temporary(options.parent_directory.as_deref())?;
        let root = directory.get_root();
        if host::is_in_memory(root) {
            console
                .progress
                .show_warning(&format!("{} is in memory, so fsync costs nothing", root.display()));
        }
        let (needed_bytes, free_bytes) = (estimate_disk_bytes(&workload), host::get_free_bytes(root)?);
        if needed_bytes > free_bytes {
            console.progress.show_warning(&format!(
                "the run may need {}, but {} has only {} free; it stops if the disk fills",
                HumanBytes(needed_bytes),
                root.display(),
                HumanBytes(free_bytes)
            ));
        }
        let launch_options = LaunchOptions {
            executable: options.executable,
            links: workload.build_links()?,
            cpus_per_shard: workload.resources.cpus_per_shard,
        };
        let spec = NetworkSpec::for_loopback(
            &workload.name,
            workload.network.shards,
            workload.network.validators_per_shard,
        )?;
        let started = Instant::now();
        let mut local =
            LocalNetwork::create(&complete_spec(&workload, spec)?, directory, launch_options, console)?;
        let genesis_s = started.elapsed().as_secs_f64();
        let result = local
            .start_validators(console)
            .and_then(|()| local.start_gateways(workload.gateways.count, console));
        let mut bench =
            Self { local, workload, generator_thread_count: options.generator_thread_count, genesis_s };
        bench.keep_logs_on_error(result, console)?;
        Ok(bench)
    }

    fn keep_logs_on_error<T>(&mut self, result: Result<T>, console: Console) -> Result<T> {
        if result.is_err() && !console.interrupt.is_set() {
            self.local.stop();
            self.local.directory.keep();
            let root = self.local.directory.get_root().display();
            console.progress.show_warning(&format!("the logs and data stay in {root}"));
        }
        result
    }

    /// Runs the load and the faults, drains, and reads the final state. The network keeps running.
    pub fn run(&mut self, console: Console, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<Recording> {
        let cpus = self.local.get_cpus().clone();
        let run = RunOptions {
            workload: &self.workload,
            network: self.local.get_network().clone(),
            operator_key: self.local.directory.load_role_key("operator")?.secret_key,
            load: LoadOptions {
                thread_count: self.generator_thread_count,
                turn_interval: crate::load::DEFAULT_TURN_INTERVAL,
                part_index: 0,
                part_count: 1,
                traffic_share: 1.0,
                cpus: cpus.get_launcher_cpus().to_vec(),
                // The load generator stands for many machines, so its bandwidth has no cap.
                links: self.workload.build_links()?.remove_bandwidth_caps(),
                gateways: GatewayEndpoints::new(self.local.list_gateway_addresses()),
                clock_error: 0,
                output_directory: self.local.directory.get_recording_path(),
            },
            observer_count: 1,
            start_at: None,
            console,
        };
        let result = record_run(&run, Some(&mut self.local), on_second);
        let mut recording = self.keep_logs_on_error(result, console)?;
        if let Some(usage) = &mut recording.usage {
            usage.genesis_s = self.genesis_s;
            (usage.cpu_count, usage.cpus_per_shard) = (cpus.get_all_cpus().len(), cpus.cpus_per_shard);
        }
        Ok(recording)
    }

    /// Stops the network and checks the recording. The directory is kept if the check fails.
    pub fn finish(mut self, recording: Recording, console: Console) -> Result<Report> {
        let archived = ArchivedBlocks::wait_for_chain(&self.local, &recording.chain, console);
        self.local.stop();
        console.progress.show_stage("Checking the history");
        let (workload, network) = (self.workload.clone(), self.local.get_network().clone());
        let directory = self.local.directory.get_recording_path();
        let check = move || {
            let files = RecordedFiles::new(std::slice::from_ref(&directory), Some(archived?))?;
            files.build_report(&workload, &network, &recording, &Mesh::default(), &directory)
        };
        let result = console.run_interruptibly(check, || ()).flatten();
        let mut report = self.keep_logs_on_error(result, console)?;
        if !report.check.passed {
            self.local.directory.keep();
            report.directory = Some(self.local.directory.get_root().to_owned());
        }
        Ok(report)
    }
}

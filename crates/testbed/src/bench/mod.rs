//! Runs a workload on a local network, and records everything that the report and the checker need.

pub(crate) mod chain;
pub(crate) mod faults;
mod final_state;
mod follower;
pub(crate) mod monitor;
mod operator;
mod supervisor;

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::HumanBytes;
use mojave_checker::{BlockLog, CheckOptions, CheckReport, History};
use mojave_network::Clock;
use mojave_types::{Micros, Network};

pub use self::chain::ObservedMove;
use self::follower::Follower;
pub use self::supervisor::LiveSecond;
use self::supervisor::Supervisor;
use crate::load::{Load, LoadOptions, LoadResult, TrafficModel};
use crate::local::host::{self, CpuTime};
use crate::report::Report;
use crate::workload::Workload;
use crate::{Console, LaunchOptions, LocalNetwork, NetworkDirectory, NetworkSpec};

/// Blocks are copied as they appear, so validators need to keep them only briefly.
const ARCHIVE_RETENTION_S: u64 = 30;
/// The time from the last connection to the first arrival, in which every thread learns the start.
const START_DELAY: Micros = 200_000;
const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(10);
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

/// Figures from the operating system.
#[derive(Clone, Debug, Default)]
pub(crate) struct ResourceUsage {
    /// From the start to the end of the schedule.
    pub shard_cpu: Vec<CpuTime>,
    /// Until the last request ended.
    pub cpu_with_drain_s: f64,
    pub max_rss_bytes: u64,
    pub max_disk_growth_bytes: u64,
    pub genesis_s: f64,
    pub cpu_count: usize,
    pub cpus_per_shard: usize,
}

/// Everything measured in a run. The history and the blocks are in files.
pub struct Recording {
    pub(crate) started_at: Micros,
    pub(crate) load: LoadResult,
    pub(crate) chain: chain::Chain,
    pub(crate) faults: Vec<faults::FaultRecord>,
    pub(crate) measurements: monitor::Measurements,
    pub(crate) usage: ResourceUsage,
}

/// A running network that was made for one workload.
pub struct Bench {
    pub local: LocalNetwork,
    workload: Workload,
    generator_thread_count: Option<usize>,
    genesis_s: f64,
}

impl Workload {
    /// Adds the parameters and the population to `spec`.
    pub(crate) fn complete_spec(&self, mut spec: NetworkSpec) -> Result<NetworkSpec> {
        spec.hosts.parameters = self.build_parameters()?;
        spec.population = Some(self.build_population());
        Ok(spec)
    }

    /// Returns a rough figure for what a run writes after genesis, if all requests are executed.
    fn estimate_disk_bytes(&self) -> u64 {
        let (request_count, replica_count) =
            (self.estimate_request_count(), self.network.validators_per_shard as f64);
        let stored_count = request_count * (STORED_TIME_S / self.get_duration_s()).min(1.0);
        let extra_bytes: f64 = self.promoters.iter().map(|promoter| promoter.extra_state_bytes as f64).sum();
        let replica_bytes = stored_count * STORED_BYTES_PER_REQUEST + extra_bytes;
        (request_count * RECORDED_BYTES_PER_REQUEST + replica_count * replica_bytes) as u64
    }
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
        let (needed_bytes, free_bytes) = (workload.estimate_disk_bytes(), host::get_free_bytes(root)?);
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
            emulation: workload.get_emulation(),
            cpus_per_shard: workload.resources.cpus_per_shard,
            archive_retention_s: Some(ARCHIVE_RETENTION_S),
        };
        let spec = NetworkSpec::for_loopback(
            &workload.name,
            workload.network.shards,
            workload.network.validators_per_shard,
        )?;
        let started = Instant::now();
        let mut local =
            LocalNetwork::create(&workload.complete_spec(spec)?, directory, launch_options, console)?;
        let genesis_s = started.elapsed().as_secs_f64();
        let result = local.start_validators(console);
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
        let result = self.record(console, on_second);
        self.keep_logs_on_error(result, console)
    }

    fn record(&mut self, console: Console, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<Recording> {
        console.progress.show_stage("Connecting the clients");
        let (workload, local) = (&self.workload, &mut self.local);
        let (network, cpus, clock) = (local.get_network().clone(), local.get_cpus().clone(), Clock::new());
        let mut model = TrafficModel::new(workload);
        model.cache_keys(workload.estimate_request_count());
        let model = Arc::new(model);
        let output_directory = local.directory.get_recording_path();
        fs::create_dir_all(&output_directory)?;
        faults::back_up_disks(&workload.faults, local)?;
        if workload.planner.enabled && network.shard_count() > 1 {
            local.start_planner()?;
        }
        let follower =
            Follower::start(&network, clock, &output_directory.join("0.blocks"), cpus.get_launcher_cpus())?;
        let load_options = LoadOptions {
            thread_count: self.generator_thread_count,
            part_index: 0,
            part_count: 1,
            cpus: cpus.get_launcher_cpus().to_vec(),
            has_emulation: true,
            output_directory: output_directory.clone(),
        };
        let mut load = Load::connect(&network, &model, clock, &load_options)?;
        while !load.is_connected() {
            console.interrupt.require_unset()?;
            load.poll_finished()?;
            std::thread::sleep(CONNECT_POLL_INTERVAL);
        }
        let client = local.connect_client()?;
        let started_at = clock.now() + START_DELAY;
        load.start_at(started_at);
        console.progress.show_stage(&format!(
            "Running {} for {} s",
            workload.name,
            workload.get_duration_s()
        ));
        let mut supervisor = Supervisor::new(local, &model, follower, clock, started_at, console)?;
        supervisor.run_load(&mut load, on_second)?;
        supervisor.drain()?;
        let load = load.take_result();
        let (mut history, heights) =
            final_state::read_final_state(&client, &model, &load.ticket_holders, clock, console)?;
        history.drain_to(&mut File::create(output_directory.join("final.history"))?)?;
        supervisor.finish_following(&heights)?;
        let usage = ResourceUsage {
            genesis_s: self.genesis_s,
            cpu_count: cpus.get_all_cpus().len(),
            cpus_per_shard: cpus.cpus_per_shard,
            ..supervisor.usage
        };
        let chain = supervisor.follower.lock_chain().clone();
        let (faults, measurements) = (supervisor.injector.records, supervisor.monitor.measurements);
        Ok(Recording { started_at, load, chain, faults, measurements, usage })
    }

    /// Stops the network and checks the recording. The directory is kept if the check fails.
    pub fn finish(mut self, recording: &Recording, console: Console) -> Result<Report> {
        self.local.stop();
        let network = self.local.get_network().clone();
        let check = check_files(&network, &[self.local.directory.get_recording_path()], console);
        let check = self.keep_logs_on_error(check, console)?;
        let mut report = Report::new(&self.workload, &network, recording, check);
        if !report.check.passed {
            self.local.directory.keep();
            report.directory = Some(self.local.directory.get_root().to_owned());
        }
        Ok(report)
    }
}

/// Iterates over the files in `directories` whose extension is `extension`, in sorted order.
pub(crate) fn list_files(directories: &[PathBuf], extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        for entry in
            fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))?
        {
            paths.push(entry?.path());
        }
    }
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    paths.sort();
    Ok(paths)
}

fn read_file(path: &Path, load: impl FnOnce(BufReader<File>) -> std::io::Result<()>) -> Result<()> {
    File::open(path)
        .map(BufReader::new)
        .and_then(load)
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Checks the histories and blocks in `directories`.
pub(crate) fn check_files(
    network: &Arc<Network>,
    directories: &[PathBuf],
    console: Console,
) -> Result<CheckReport> {
    console.progress.show_stage("Checking the history");
    let (history_paths, block_paths) =
        (list_files(directories, "history")?, list_files(directories, "blocks")?);
    let network = network.clone();
    let check = move || {
        let (mut history, mut blocks) = (History::default(), BlockLog::default());
        let (history_result, block_result) = rayon::join(
            || history_paths.iter().try_for_each(|path| read_file(path, |reader| history.load(reader))),
            || block_paths.iter().try_for_each(|path| read_file(path, |reader| blocks.load(reader))),
        );
        history_result.and(block_result)?;
        Ok(mojave_checker::check_history(&network, &history, &blocks, CheckOptions::default()))
    };
    console.run_interruptibly(check, || ())?
}

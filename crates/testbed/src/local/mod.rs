//! A test network on this machine: one process per validator, the archiver and the planner.

mod directory;
mod gateways;
mod genesis;
pub(crate) mod host;
pub(crate) mod machine_load;
mod process;
mod reconfigurations;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_client::{Client, ClientConfig};
use mojave_node::{FaultCommand, create_own_command};
use mojave_types::{Genesis, Network, ValidatorId};
use rustix::process::Signal;

pub use self::directory::NetworkDirectory;
use self::gateways::GatewaySlot;
pub use self::genesis::NetworkSpec;
use self::host::{CpuPlan, PortReservation, ProcessUsage};
use self::process::Process;
use self::process::Restart;
use crate::{Console, SiteLinks};

const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// This many emulated round trips are added to it.
const READY_ROUND_TRIP_COUNT: u32 = 32;
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct LaunchOptions {
    /// The `mojave` binary.
    pub executable: PathBuf,
    pub links: SiteLinks,
    pub cpus_per_shard: Option<usize>,
}

impl LaunchOptions {
    pub fn for_current_executable() -> Result<Self> {
        let executable = std::env::current_exe().context("cannot find the running executable")?;
        Ok(Self { executable, links: SiteLinks::default(), cpus_per_shard: None })
    }
}

#[derive(Default)]
struct ValidatorSlot {
    process: Option<Process>,
    restart: Restart,
    /// The usage of the validator's earlier processes.
    past_usage: ProcessUsage,
}

/// Dropping it kills every process, and then deletes the directory if that is temporary.
pub struct LocalNetwork {
    validators: BTreeMap<ValidatorId, ValidatorSlot>,
    planner: Option<Process>,
    archiver: Option<Process>,
    gateways: Vec<GatewaySlot>,
    /// Of the planners and gateways that have ended.
    past_service_cpu_s: f64,
    network: Arc<Network>,
    runs_own_executable: bool,
    planner_restart: Restart,
    archiver_restart: Restart,
    options: LaunchOptions,
    cpus: CpuPlan,
    _ports: Vec<PortReservation>,
    _lock: File,
    pub directory: NetworkDirectory,
}

impl LocalNetwork {
    /// Writes a new network to `directory`. It starts no process.
    pub fn create(
        spec: &NetworkSpec,
        directory: NetworkDirectory,
        options: LaunchOptions,
        console: Console,
    ) -> Result<Self> {
        let (derived, _) = spec.derive_network()?;
        let validators: Vec<ValidatorId> = derived.network.validators().collect();
        directory.populate(derived, &validators, console)?;
        Self::open(directory, options, console)
    }

    /// Takes over the network in `directory`, and keeps its ports if they are free. It starts no process.
    pub fn open(directory: NetworkDirectory, options: LaunchOptions, console: Console) -> Result<Self> {
        host::raise_file_limit();
        let root = directory.get_root();
        let lock = directory.lock()?;
        let mut genesis: Genesis =
            mojave_node::load_network(directory.paths.get_genesis_path())?.genesis.clone();
        ensure!(genesis.is_test_network, "{} does not hold a test network", root.display());
        let infos: Vec<_> =
            genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators).collect();
        let ports = host::renew_ports(&infos.iter().map(|info| info.address.as_str()).collect::<Vec<_>>())?;
        for (info, reservation) in infos.into_iter().zip(&ports) {
            info.address = format!("127.0.0.1:{}", reservation.port);
        }
        mojave_node::save_genesis(directory.paths.get_genesis_path(), &genesis)?;
        let network = Arc::new(Network::new(genesis)?);
        let cpus = CpuPlan::new(network.shard_count(), options.cpus_per_shard)?;
        if let Some(requested) = options.cpus_per_shard.filter(|requested| *requested != cpus.cpus_per_shard)
        {
            let (shards, available) = (network.shard_count(), cpus.get_all_cpus().len());
            let outcome = match cpus.cpus_per_shard {
                0 => "the committees share them".to_owned(),
                count => format!("each committee gets {count}"),
            };
            console.progress.show_warning(&format!(
                "cpus_per_shard = {requested} needs {} CPUs, but only {available} are available: {outcome}",
                requested.saturating_mul(shards)
            ));
        }
        Ok(Self {
            validators: (network.validators().filter(|id| !network.is_added_shard(id.shard)))
                .map(|id| (id, ValidatorSlot::default()))
                .collect(),
            planner: None,
            archiver: None,
            gateways: Vec::new(),
            past_service_cpu_s: 0.0,
            runs_own_executable: std::env::current_exe().is_ok_and(|path| path == options.executable),
            planner_restart: Restart::default(),
            archiver_restart: Restart::default(),
            network,
            options,
            cpus,
            _ports: ports,
            _lock: lock,
            directory,
        })
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Adopts the governance that the process has seen, and writes it to genesis.json.
    pub fn install_governance(&mut self) -> Result<()> {
        let governance = (*self.network.get_known_governance()).clone();
        let genesis =
            Genesis { governance: Some(governance.clone()), ..self.network.build_current_genesis() };
        mojave_node::save_genesis(self.directory.paths.get_genesis_path(), &genesis)?;
        self.network = Arc::new(self.network.with_governance(governance));
        Ok(())
    }

    pub(crate) fn get_cpus(&self) -> &CpuPlan {
        &self.cpus
    }

    /// Connects a client that sees the emulated link.
    pub fn connect_client(&self) -> Result<Client> {
        Ok(Client::connect(self.network.clone(), ClientConfig::default(), self.options.links.get_link(0))?)
    }

    /// Starts the archiver and every validator, and waits until all validators are ready.
    pub fn start_validators(&mut self, console: Console) -> Result<()> {
        let mut waiting: Vec<ValidatorId> = self.validators.keys().copied().collect();
        let total = waiting.len();
        console.progress.show_stage(&format!("Starting {total} validators"));
        // Validators log an error if they find no archive.
        self.start_archiver()?;
        waiting.iter().try_for_each(|id| self.start_validator(*id))?;
        let client = Client::connect(self.network.clone(), ClientConfig::default(), None)?;
        let round_trip_ms = self.options.links.get_max_rtt_ms() as u64;
        let timeout = READY_TIMEOUT + Duration::from_millis(round_trip_ms) * READY_ROUND_TRIP_COUNT;
        let started = Instant::now();
        while let Some(first) = waiting.first() {
            ensure!(
                started.elapsed() < timeout,
                "{} validators were not ready after {timeout:?}; see {}",
                waiting.len(),
                self.directory.get_log_path(&format!("validator-{first}")).display()
            );
            std::thread::sleep(READY_POLL_INTERVAL);
            console.interrupt.require_unset()?;
            self.require_running()?;
            let calls: Vec<_> = waiting.iter().map(|id| (*id, client.get_validator_status(*id))).collect();
            waiting = calls
                .into_iter()
                .filter_map(|(id, call)| (!call.wait().is_ok_and(|status| status.is_ready)).then_some(id))
                .collect();
            console.progress.show_detail(&format!("{} of {total} ready", total - waiting.len()));
        }
        Ok(())
    }

    fn start_process(&self, name: String, arguments: &[OsString], cpus: &[usize]) -> Result<Process> {
        let log_path = self.directory.get_log_path(&name);
        let command = if self.runs_own_executable {
            create_own_command()?
        } else {
            Command::new(&self.options.executable)
        };
        host::pin_thread(cpus)?;
        let process = Process::start(name, command, arguments, log_path);
        host::pin_thread(self.cpus.get_all_cpus())?;
        process
    }

    /// Returns the arguments of `command`. `option_names` are those of its genesis file and its key file.
    fn list_arguments(
        &self,
        command: &str,
        option_names: [&str; 2],
        key_path: PathBuf,
        link_index: usize,
    ) -> Vec<OsString> {
        let mut arguments =
            vec![command.into(), "--supervised".into(), option_names[1].into(), key_path.into()];
        arguments.extend([option_names[0].into(), self.directory.paths.get_genesis_path().into()]);
        arguments.extend(self.list_emulation_arguments(link_index));
        arguments
    }

    fn list_emulation_arguments(&self, link_index: usize) -> impl Iterator<Item = OsString> {
        self.options
            .links
            .get_link(link_index)
            .into_iter()
            .flat_map(|emulation| ["--emulate-link".into(), emulation.to_string().into()])
    }

    pub fn start_validator(&mut self, id: ValidatorId) -> Result<()> {
        let mut arguments = self.list_arguments(
            "validator",
            ["--genesis", "--key"],
            self.directory.paths.get_key_path(id),
            id.index.index(),
        );
        arguments.extend(["--data-directory".into(), self.directory.paths.get_data_directory(id).into()]);
        arguments.extend(["--genesis-store".into(), self.directory.paths.get_genesis_store(id.shard).into()]);
        arguments.extend(["--archive".into(), self.directory.get_archive_path().into()]);
        let cpus = self.cpus.get_shard_cpus(id.shard);
        let process = self.start_process(format!("validator-{id}"), &arguments, cpus)?;
        self.validators.entry(id).or_default().process = Some(process);
        Ok(())
    }

    pub fn start_planner(&mut self) -> Result<()> {
        let arguments = self.list_arguments(
            "planner",
            ["--genesis", "--key"],
            self.directory.get_role_key_path("planner"),
            0,
        );
        self.planner =
            Some(self.start_process("planner".into(), &arguments, self.cpus.get_launcher_cpus())?);
        Ok(())
    }

    fn start_archiver(&mut self) -> Result<()> {
        let key_path = self.directory.get_role_key_path("operator");
        let mut arguments = self.list_arguments("archiver", ["--network", "--credential"], key_path, 0);
        arguments.extend(["--archive".into(), self.directory.get_archive_path().into()]);
        self.archiver =
            Some(self.start_process("archiver".into(), &arguments, self.cpus.get_launcher_cpus())?);
        Ok(())
    }

    pub fn open_archive(&self) -> Result<Archive> {
        let path = std::path::absolute(self.directory.get_archive_path())?;
        Archive::open(&ArchiveLocation::Directory(path), self.network.clone())
    }

    pub fn stop_planner(&mut self) {
        let process = self.planner.take();
        self.retire_service(process);
    }

    fn retire_service(&mut self, process: Option<Process>) {
        self.past_service_cpu_s += process.map_or(0.0, |process| process.read_usage().cpu.get_total_s());
    }

    /// Returns the CPU time of the archiver, the planner and the gateways.
    pub(crate) fn read_service_cpu_s(&self) -> f64 {
        let gateways = self.gateways.iter().flat_map(|slot| &slot.process);
        let processes = self.archiver.iter().chain(&self.planner).chain(gateways);
        self.past_service_cpu_s + processes.map(|process| process.read_usage().cpu.get_total_s()).sum::<f64>()
    }

    fn get_process(&mut self, id: ValidatorId) -> Result<&mut Process> {
        let process = self.validators.get_mut(&id).and_then(|slot| slot.process.as_mut());
        process.with_context(|| format!("validator {id} is not running"))
    }

    /// Sends SIGKILL to all of `validators`, then waits for them.
    pub fn kill_validators(&mut self, validators: &[ValidatorId]) {
        let mut dying = Vec::new();
        for id in validators {
            let usage = self.read_usage(*id);
            let slot = self.validators.entry(*id).or_default();
            slot.past_usage = usage;
            slot.process.iter_mut().for_each(Process::kill);
            dying.extend(slot.process.take());
        }
    }

    pub fn set_paused(&mut self, id: ValidatorId, is_paused: bool) -> Result<()> {
        self.get_process(id)?.send_signal(if is_paused { Signal::STOP } else { Signal::CONT })
    }

    pub fn send_fault_command(&mut self, id: ValidatorId, command: &FaultCommand) -> Result<()> {
        self.get_process(id)?.write_input(&command.to_line())
    }

    /// Copies the data directory of a running validator, which is paused meanwhile.
    pub fn back_up_disk(&mut self, id: ValidatorId) -> Result<()> {
        self.set_paused(id, true)?;
        directory::copy_data_directory(
            &self.directory.paths.get_data_directory(id),
            &self.directory.get_backup_path(id),
        )?;
        self.set_paused(id, false)
    }

    /// Empties the data directory of a stopped validator.
    pub fn wipe_disk(&mut self, id: ValidatorId) -> Result<()> {
        let path = self.directory.paths.get_data_directory(id);
        let result = fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&path));
        result.with_context(|| format!("cannot empty {}", path.display()))
    }

    /// Replaces the data directory of a stopped validator with the copy that `back_up_disk` made.
    pub fn restore_disk(&mut self, id: ValidatorId) -> Result<()> {
        self.wipe_disk(id)?;
        directory::copy_data_directory(
            &self.directory.get_backup_path(id),
            &self.directory.paths.get_data_directory(id),
        )
    }

    /// Returns the usage of all processes that have run as validator `id`.
    pub(crate) fn read_usage(&self, id: ValidatorId) -> ProcessUsage {
        let Some(slot) = self.validators.get(&id) else { return ProcessUsage::default() };
        let usage = slot.process.as_ref().map(Process::read_usage).unwrap_or_default();
        ProcessUsage {
            cpu: usage.cpu.plus(slot.past_usage.cpu),
            peak_rss_bytes: usage.peak_rss_bytes.max(slot.past_usage.peak_rss_bytes),
            dirtied_bytes: usage.dirtied_bytes + slot.past_usage.dirtied_bytes,
            ..usage
        }
    }

    fn list_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        let validators = self.validators.values_mut().filter_map(|slot| slot.process.as_mut());
        let gateways = self.gateways.iter_mut().flat_map(|slot| &mut slot.process);
        validators.chain(&mut self.planner).chain(&mut self.archiver).chain(gateways)
    }

    /// Fails with the end of its log if a process has exited by itself.
    pub fn require_running(&mut self) -> Result<()> {
        self.list_processes().try_for_each(Process::require_running)
    }

    /// Restarts the processes that have exited, with a backoff. Returns the validators that it started.
    pub fn restart_exited(&mut self, console: Console) -> Result<Vec<ValidatorId>> {
        let mut due = Vec::new();
        for (id, slot) in &mut self.validators {
            due.extend(slot.restart.poll(&mut slot.process, console.progress)?.then_some(*id));
        }
        due.iter().try_for_each(|id| self.start_validator(*id))?;
        if self.planner_restart.poll(&mut self.planner, console.progress)? {
            self.start_planner()?;
        }
        if self.archiver_restart.poll(&mut self.archiver, console.progress)? {
            self.start_archiver()?;
        }
        Ok(due)
    }

    /// Kills every process and waits for it. The files stay.
    pub fn stop(&mut self) {
        self.list_processes().for_each(Process::kill);
        self.validators.values_mut().for_each(|slot| slot.process = None);
        (self.planner, self.archiver) = (None, None);
        self.gateways.clear();
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        self.stop();
    }
}

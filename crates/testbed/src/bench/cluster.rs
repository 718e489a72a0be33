//! A workload on several machines, in three steps that each run on one machine and share files.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_checker::Mesh;
use mojave_crypto::Digest;
use mojave_network::LinkEmulation;
use mojave_node::deployment::{HostsFile, Placement};
use mojave_types::{DOCUMENT_VERSION, Micros, Network, ValidatorId};

use super::peers::CheckPeers;
use super::recorded_files::{RecordedFiles, list_files};
use super::recording::Recording;
use super::report::Report;
use super::run::record_run;
use super::run_options::RunOptions;
use super::site_outages;
use super::supervisor::LiveSecond;
use crate::load::{DEFAULT_TURN_INTERVAL, GatewayEndpoints, LoadOptions};
use crate::local::host::{self, CpuPlan};
use crate::workload::Workload;
use crate::{Console, NetworkDirectory, NetworkSpec};

/// One machine's share of the load.
pub struct LoadPart {
    pub index: usize,
    pub count: usize,
    /// The first parts each download the blocks of some shards. The same on all machines.
    pub observer_count: usize,
    /// Those parts only observe, so that their download delays no request. The same on all machines.
    pub has_dedicated_observer: bool,
    /// The same on all machines.
    pub start_at: Micros,
    /// The most by which this machine's clock differs from any other generator's.
    pub clock_error: Micros,
    pub thread_count: Option<usize>,
    pub turn_interval: Option<Micros>,
    pub emulation: Option<LinkEmulation>,
    /// `host:port` of the gateways through which requests go, if any.
    pub gateways: Vec<String>,
    pub output_directory: PathBuf,
}

impl LoadPart {
    fn compute_traffic_share(&self) -> Result<f64> {
        ensure!(self.index < self.count, "the part index must be below {}, got {}", self.count, self.index);
        ensure!(
            (1..=self.count).contains(&self.observer_count),
            "the observer count must be 1 to the part count ({}), got {}",
            self.count,
            self.observer_count
        );
        let first_generator = if self.has_dedicated_observer { self.observer_count } else { 0 };
        ensure!(
            first_generator < self.count,
            "dedicated observers need more than {first_generator} parts, got {}",
            self.count
        );
        Ok(if self.index < first_generator { 0.0 } else { 1.0 / (self.count - first_generator) as f64 })
    }
}

/// The start of a `.recording` file. All but `part_index` is equal in the parts of one run.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct PartHeader {
    format_version: u16,
    network_id: Digest,
    start_at: Micros,
    /// It reveals another workload or rate scale.
    expected_request_count: u64,
    part_count: usize,
    observer_count: usize,
    has_dedicated_observer: bool,
    part_index: usize,
}

/// A workload, and the directory of the network that was prepared for it.
pub struct ClusterBench<'a> {
    pub workload: &'a Workload,
    pub directory: &'a Path,
    pub console: Console<'a>,
}

impl ClusterBench<'_> {
    /// Derives genesis and the role keys, and the keys and initial state of the validators of `host_name`.
    /// Returns the network id, which is the same on all machines, and those validators.
    pub fn prepare(&self, hosts: HostsFile, host_name: Option<&str>) -> Result<(Digest, Vec<ValidatorId>)> {
        let shape = self.workload.network;
        ensure!(
            (usize::from(hosts.shards), hosts.validators_per_shard)
                == (shape.shards, shape.validators_per_shard),
            "the hosts file has {} shards of {} validators, but the workload has {} of {}",
            hosts.shards,
            hosts.validators_per_shard,
            shape.shards,
            shape.validators_per_shard
        );
        let host_index = host_name.map(|name| hosts.find_host(name)).transpose()?;
        let spec = super::complete_spec(
            self.workload,
            NetworkSpec { hosts, population: None, treasury_balance: None },
        )?;
        let placement = match self.workload.count_sites() {
            Some(site_count) => {
                Placement::compute_by_index(&spec.hosts, site_count).context("wan.site_rtts_ms")?
            }
            None => Placement::compute(&spec.hosts)?,
        };
        let derived = spec.derive_with_placement(&placement)?;
        let assignments = host_index.into_iter().flat_map(|index| placement.list_host_validators(index));
        let validators: Vec<ValidatorId> = assignments.map(|assignment| assignment.id).collect();
        let network_id = derived.network.id;
        NetworkDirectory::new(self.directory)?.populate(derived, &validators, self.console)?;
        Ok((network_id, validators))
    }

    fn load_network(&self) -> Result<Arc<Network>> {
        let path = NetworkDirectory::new(self.directory)?.paths.get_genesis_path();
        let network = mojave_node::load_network(&path)?;
        ensure!(
            network.genesis.population == Some(self.workload.build_population()),
            "{} was not prepared for the workload {:?}",
            path.display(),
            self.workload.name
        );
        Ok(network)
    }

    /// Generates one part of the load against the running network, and writes what it recorded.
    pub fn generate_load(&self, part: LoadPart, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<()> {
        let traffic_share = part.compute_traffic_share()?;
        let network = self.load_network()?;
        host::raise_file_limit();
        let resolve = |name: &String| {
            let address = name.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
            address.with_context(|| format!("cannot resolve the gateway {name:?}, expected HOST:PORT"))
        };
        let gateways = part.gateways.iter().map(resolve).collect::<Result<_>>()?;
        if !self.workload.faults.is_empty() || !self.workload.gateway_faults.is_empty() {
            self.console
                .progress
                .show_warning("[[faults]] are not injected into a network on other machines");
        }
        for fault in &self.workload.faults {
            if let Some(site) = site_outages::get_silenced_site(fault) {
                let start_s = part.start_at as f64 / 1e6 + fault.at_s;
                self.console.progress.show_warning(&format!(
                    "apply the {} of site {site} yourself, from Unix time {start_s} to {}; the report shows its effect",
                    fault.kind,
                    start_s + fault.duration_s
                ));
            }
        }
        let header = PartHeader {
            format_version: DOCUMENT_VERSION,
            network_id: network.id,
            start_at: part.start_at,
            expected_request_count: self.workload.estimate_request_count() as u64,
            part_count: part.count,
            observer_count: part.observer_count,
            has_dedicated_observer: part.has_dedicated_observer,
            part_index: part.index,
        };
        let path = part.output_directory.join(format!("{}.recording", part.index));
        let run = RunOptions {
            workload: self.workload,
            network,
            operator_key: NetworkDirectory::new(self.directory)?.load_role_key("operator")?.secret_key,
            load: LoadOptions {
                thread_count: part.thread_count,
                turn_interval: part.turn_interval.unwrap_or(DEFAULT_TURN_INTERVAL),
                part_index: part.index,
                part_count: part.count,
                traffic_share,
                cpus: CpuPlan::new(1, None)?.get_all_cpus().to_vec(),
                links: part.emulation.into(),
                gateways: GatewayEndpoints::new(gateways),
                clock_error: part.clock_error,
                output_directory: part.output_directory,
            },
            observer_count: part.observer_count,
            start_at: Some(part.start_at),
            console: self.console,
        };
        let recording = record_run(&run, None, on_second)?;
        let write = || {
            let mut writer = BufWriter::new(File::create(&path)?);
            (header, recording).serialize(&mut writer)?;
            writer.flush()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Checks the output `directories` of all parts, together with those on the other `peers`. Only the report of
    /// peer 0 counts all requests.
    pub fn check_parts(
        &self,
        directories: &[PathBuf],
        peers: &CheckPeers,
        spill_directory: &Path,
    ) -> Result<Report> {
        let (workload, network) = (self.workload.clone(), self.load_network()?);
        let (directories, peers, spill_directory) =
            (directories.to_vec(), peers.clone(), spill_directory.to_owned());
        ensure!(spill_directory.is_dir(), "{} is not a directory", spill_directory.display());
        host::raise_file_limit();
        self.console.progress.show_stage("Checking the history");
        let check = move || {
            let mesh = peers.connect(network.id)?;
            let recording = merge_recordings(&workload, &network, &directories, &mesh)?;
            RecordedFiles::new(&directories, None)?.build_report(
                &workload,
                &network,
                &recording,
                &mesh,
                &spill_directory,
            )
        };
        self.console.run_interruptibly(check, || ())?
    }
}

fn read_part(path: PathBuf) -> Result<(PartHeader, Recording)> {
    fs::read(&path)
        .and_then(|bytes| borsh::from_slice(&bytes))
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the recording of the whole run, from the `directories` of all machines.
fn merge_recordings(
    workload: &Workload,
    network: &Network,
    directories: &[PathBuf],
    mesh: &Mesh,
) -> Result<Recording> {
    let own_parts: Vec<_> =
        list_files(directories, "recording")?.into_iter().map(read_part).collect::<Result<_>>()?;
    let mut parts: Vec<_> = mesh.gather(own_parts)?.into_iter().flatten().collect();
    parts.sort_by_key(|(header, _)| header.part_index);
    let first = parts.first().context("the directories hold no .recording file")?.0;
    for (header, _) in &parts {
        let expected = PartHeader {
            format_version: DOCUMENT_VERSION,
            network_id: network.id,
            expected_request_count: workload.estimate_request_count() as u64,
            part_index: header.part_index,
            ..first
        };
        ensure!(
            *header == expected,
            "part {} is from another network, workload, rate scale or start time: expected {expected:?}, got {header:?}",
            header.part_index
        );
    }
    let indexes: Vec<usize> = parts.iter().map(|(header, _)| header.part_index).collect();
    ensure!(
        indexes.iter().copied().eq(0..first.part_count),
        "each of {} parts is needed once, but the directories hold parts {indexes:?}",
        first.part_count
    );
    let (_, mut recording) = parts.remove(0);
    for (_, part) in parts {
        recording.load.merge(part.load);
        recording.chain.merge(part.chain);
        recording.error = recording.error.or(part.error);
    }
    recording.faults = site_outages::list_records(&recording.site_outages, workload);
    Ok(recording)
}

//! A workload on several machines, in three steps that each run on one machine and share only files.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_network::LinkEmulation;
use mojave_node::deployment::HostsFile;
use mojave_types::{DOCUMENT_VERSION, Micros, Network, ValidatorId};

use super::recording::{Recording, check_files, list_files, read_file};
use super::report::Report;
use super::run::record_run;
use super::run_options::RunOptions;
use super::supervisor::LiveSecond;
use crate::load::{DEFAULT_TURN_INTERVAL, LoadOptions};
use crate::local::host::{self, CpuPlan};
use crate::workload::Workload;
use crate::{Console, NetworkDirectory, NetworkSpec};

/// One machine's share of the load.
pub struct LoadPart {
    pub index: usize,
    pub count: usize,
    /// Part 0 only observes, so that its download of all blocks delays no request. The same on all machines.
    pub has_dedicated_observer: bool,
    /// The same on all machines.
    pub start_at: Micros,
    /// The most by which this machine's clock differs from any other generator's.
    pub clock_error: Micros,
    pub thread_count: Option<usize>,
    pub turn_interval: Option<Micros>,
    pub emulation: Option<LinkEmulation>,
    pub output_directory: PathBuf,
}

impl LoadPart {
    fn compute_traffic_share(&self) -> Result<f64> {
        ensure!(self.index < self.count, "the part index must be below {}, got {}", self.count, self.index);
        let first_generator = usize::from(self.has_dedicated_observer);
        ensure!(
            first_generator < self.count,
            "a dedicated observer needs at least 2 parts, got {}",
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
        let (derived, placement) = spec.derive_network()?;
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

    fn create_header(
        &self,
        network: &Network,
        start_at: Micros,
        part_index: usize,
        part_count: usize,
        has_dedicated_observer: bool,
    ) -> PartHeader {
        PartHeader {
            format_version: DOCUMENT_VERSION,
            network_id: network.id,
            start_at,
            expected_request_count: self.workload.estimate_request_count() as u64,
            part_count,
            has_dedicated_observer,
            part_index,
        }
    }

    /// Generates one part of the load against the running network, and writes what it recorded.
    pub fn generate_load(&self, part: LoadPart, on_second: &mut dyn FnMut(&LiveSecond)) -> Result<()> {
        let traffic_share = part.compute_traffic_share()?;
        let network = self.load_network()?;
        host::raise_file_limit();
        if !self.workload.faults.is_empty() {
            self.console
                .progress
                .show_warning("[[faults]] are not injected into a network on other machines");
        }
        let header =
            self.create_header(&network, part.start_at, part.index, part.count, part.has_dedicated_observer);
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
                emulation: part.emulation,
                clock_error: part.clock_error,
                output_directory: part.output_directory,
            },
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

    /// Merges the output directories of all parts and checks them.
    pub fn check_parts(&self, directories: &[PathBuf]) -> Result<Report> {
        let network = self.load_network()?;
        let mut parts: Vec<(PartHeader, Recording)> = Vec::new();
        for path in list_files(directories, "recording")? {
            let part: (PartHeader, Recording) =
                read_file(&path, |mut reader| borsh::from_reader(&mut reader))?;
            let first = parts.first().map_or(part.0, |first| first.0);
            let expected = self.create_header(
                &network,
                first.start_at,
                part.0.part_index,
                first.part_count,
                first.has_dedicated_observer,
            );
            ensure!(
                part.0 == expected,
                "{} is from another network, workload, rate scale or start time: expected {expected:?}, got {:?}",
                path.display(),
                part.0
            );
            parts.push(part);
        }
        parts.sort_by_key(|(header, _)| header.part_index);
        let indexes: Vec<usize> = parts.iter().map(|(header, _)| header.part_index).collect();
        let mut parts = parts.into_iter();
        let (header, mut recording) = parts.next().context("the directories hold no .recording file")?;
        ensure!(
            indexes.iter().copied().eq(0..header.part_count),
            "each of {} parts is needed once, but the directories hold parts {indexes:?}",
            header.part_count
        );
        parts.for_each(|(_, part)| recording.load.merge(part.load));
        let check = check_files(&network, directories, None, self.console)?;
        Ok(Report::new(self.workload, &network, &recording, check))
    }
}

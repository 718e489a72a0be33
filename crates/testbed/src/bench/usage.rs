//! Samples what a local network and its machine use, once per second.

use super::monitor::{ProcessCpu, SecondSample, Writes};
use super::recording::ResourceUsage;
use crate::LocalNetwork;
use crate::local::host::{self, CpuTime};
use crate::local::machine_load::MachineCounters;

const DISK_SAMPLE_INTERVAL_S: usize = 5;

/// Cumulative figures at one time.
#[derive(Clone)]
struct Counters {
    shard_cpu: Vec<CpuTime>,
    max_rss_bytes: u64,
    /// Its `other_s` is the whole machine's time.
    cpu: ProcessCpu,
    writes: Writes,
    machine: MachineCounters,
}

pub struct UsageSampler {
    pub usage: ResourceUsage,
    initial: Counters,
    previous: Counters,
    /// The largest data directory at the newest sample.
    max_directory_bytes: u64,
}

fn read_counters(local: &LocalNetwork, usage: &mut ResourceUsage) -> Counters {
    let network = local.get_network();
    let (mut shard_cpu, mut max_rss_bytes) = (vec![CpuTime::default(); network.shard_count()], 0);
    let mut writes = Writes {
        device_bytes: host::read_device_written_bytes(local.directory.get_root()),
        dirtied_bytes: 0,
    };
    for id in network.validators() {
        let process = local.read_usage(id);
        writes.dirtied_bytes += process.dirtied_bytes;
        shard_cpu[id.shard.index()] = shard_cpu[id.shard.index()].plus(process.cpu);
        max_rss_bytes = max_rss_bytes.max(process.rss_bytes);
        usage.max_rss_bytes = usage.max_rss_bytes.max(process.peak_rss_bytes);
    }
    let machine = MachineCounters::read();
    let cpu = ProcessCpu {
        validator_s: shard_cpu.iter().map(|cpu| cpu.get_total_s()).sum(),
        testbed_s: host::read_usage(std::process::id()).unwrap_or_default().cpu.get_total_s(),
        service_s: local.read_service_cpu_s(),
        other_s: machine.busy_s,
    };
    Counters { shard_cpu, max_rss_bytes, cpu, writes, machine }
}

impl UsageSampler {
    pub fn start(local: &LocalNetwork) -> Self {
        let mut usage = ResourceUsage::default();
        let initial = read_counters(local, &mut usage);
        Self { usage, previous: initial.clone(), initial, max_directory_bytes: 0 }
    }

    /// Returns the CPU time of each shard since the start.
    pub fn measure_shards(&mut self, local: &LocalNetwork) -> Vec<CpuTime> {
        let current = read_counters(local, &mut self.usage).shard_cpu;
        self.initial.shard_cpu.resize(current.len(), CpuTime::default());
        current.iter().zip(&self.initial.shard_cpu).map(|(cpu, initial)| cpu.minus(*initial)).collect()
    }

    /// Returns the figures of the operating system since the previous call.
    pub fn sample_second(&mut self, local: &LocalNetwork, second: usize) -> SecondSample {
        let current = read_counters(local, &mut self.usage);
        let previous = std::mem::replace(&mut self.previous, current.clone());
        self.usage.cpu_with_drain_s = current.cpu.validator_s - self.initial.cpu.validator_s;
        if second.is_multiple_of(DISK_SAMPLE_INTERVAL_S) {
            let total_bytes = host::measure_disk_usage(local.directory.get_root());
            self.usage.max_disk_bytes = self.usage.max_disk_bytes.max(total_bytes);
            let measure = |id| host::measure_disk_usage(&local.directory.paths.get_data_directory(id));
            self.max_directory_bytes = local.get_network().validators().map(measure).max().unwrap_or(0);
        }
        let get_increase = |read: fn(&ProcessCpu) -> f64| (read(&current.cpu) - read(&previous.cpu)).max(0.0);
        let [validator_s, testbed_s, service_s] = [
            get_increase(|cpu| cpu.validator_s),
            get_increase(|cpu| cpu.testbed_s),
            get_increase(|cpu| cpu.service_s),
        ];
        let other_s = (get_increase(|cpu| cpu.other_s) - validator_s - testbed_s - service_s).max(0.0);
        SecondSample {
            max_rss_bytes: current.max_rss_bytes,
            max_disk_bytes: self.max_directory_bytes,
            cpu: ProcessCpu { validator_s, testbed_s, service_s, other_s },
            writes: Writes {
                device_bytes: current.writes.device_bytes.saturating_sub(previous.writes.device_bytes),
                dirtied_bytes: current.writes.dirtied_bytes.saturating_sub(previous.writes.dirtied_bytes),
            },
            machine: current.machine.measure_since(&previous.machine),
            ..SecondSample::default()
        }
    }
}

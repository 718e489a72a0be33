//! What the launcher needs from the operating system: ports, CPUs, disk space and process statistics.

use std::collections::HashSet;
use std::net::{Ipv4Addr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use mojave_node::raise_file_limit;
use mojave_types::ShardId;
use rustix::thread::CpuSet;

/// Lower ports are often taken by services that start later.
const FIRST_PORT: u16 = 10_000;
const DEFAULT_EPHEMERAL_PORTS: (u16, u16) = (32_768, 60_999);
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// A loopback port that no other launcher takes, even while its validator is down.
pub struct PortReservation {
    pub port: u16,
    /// An abstract socket named after the port. The kernel releases it when this process ends.
    _lock: UnixDatagram,
}

fn reserve_port(port: u16) -> Option<PortReservation> {
    let name = SocketAddr::from_abstract_name(format!("mojave-port-{port}")).ok()?;
    let lock = UnixDatagram::bind_addr(&name).ok()?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    Some(PortReservation { port, _lock: lock })
}

fn read_ephemeral_ports() -> Option<(u16, u16)> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse);
    Some((bounds.next()?.ok()?, bounds.next()?.ok()?))
}

/// Reserves `count` free ports. Ports in the ephemeral range come last, because an outgoing connection can take
/// one of them while its validator is down.
pub fn reserve_ports(count: usize) -> Result<Vec<PortReservation>> {
    let (first, last) = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
    let (ephemeral, mut stable): (Vec<u16>, Vec<u16>) =
        (FIRST_PORT..=u16::MAX).partition(|port| (first..=last).contains(port));
    let offset = rand::random_range(0..=stable.len());
    stable.rotate_left(offset);
    let ports: Vec<_> = stable.into_iter().chain(ephemeral).filter_map(reserve_port).take(count).collect();
    ensure!(ports.len() == count, "{count} free loopback ports are needed, found {}", ports.len());
    Ok(ports)
}

/// Reserves the port of each of `addresses` if that is on 127.0.0.1 and free, and otherwise another one.
pub fn renew_ports(addresses: &[&str]) -> Result<Vec<PortReservation>> {
    let renew_port = |address: &&str| reserve_port(address.strip_prefix("127.0.0.1:")?.parse().ok()?);
    let renewed: Vec<_> = addresses.iter().map(renew_port).collect();
    let mut others = reserve_ports(renewed.iter().filter(|port| port.is_none()).count())?;
    Ok(renewed.into_iter().filter_map(|port| port.or_else(|| others.pop())).collect())
}

pub fn get_memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

pub fn get_free_bytes(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory)
        .with_context(|| format!("cannot read the free space of {}", directory.display()))?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns the space that the files under `directory` take, counting linked files once. They may be changing.
pub fn measure_disk_usage(directory: &Path) -> u64 {
    let mut inodes = HashSet::new();
    let files =
        walkdir::WalkDir::new(directory).into_iter().flatten().filter_map(|entry| entry.metadata().ok());
    files.filter(|file| inodes.insert(file.ino())).map(|file| file.blocks() * 512).sum()
}

/// Returns what all processes have written to the block device of `directory`, or 0 if it has none.
pub fn read_device_written_bytes(directory: &Path) -> u64 {
    let read_bytes = || {
        let device = directory.metadata().ok()?.dev();
        let numbers = (rustix::fs::major(device) as i32, rustix::fs::minor(device) as i32);
        let disk = procfs::diskstats().ok()?.into_iter().find(|disk| (disk.major, disk.minor) == numbers)?;
        Some(disk.sectors_written * 512)
    };
    read_bytes().unwrap_or(0)
}

pub fn is_in_memory(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

/// Which CPUs each committee and the launcher may use.
#[derive(Clone, Debug)]
pub struct CpuPlan {
    available: Vec<usize>,
    /// 0 if committees are not pinned.
    pub cpus_per_shard: usize,
    shard_count: usize,
}

impl CpuPlan {
    /// Gives each committee `requested` CPUs of its own, or as many as the machine has for each.
    pub fn new(shard_count: usize, requested: Option<usize>) -> Result<Self> {
        let set = rustix::thread::sched_getaffinity(None).context("cannot read the CPU affinity")?;
        let available: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|cpu| set.is_set(*cpu)).collect();
        let cpus_per_shard = requested.unwrap_or(0).min(available.len() / shard_count);
        Ok(Self { available, cpus_per_shard, shard_count })
    }

    pub fn get_all_cpus(&self) -> &[usize] {
        &self.available
    }

    pub fn get_shard_cpus(&self, shard: ShardId) -> &[usize] {
        match self.cpus_per_shard {
            0 => &self.available,
            // An added shard may find no CPUs of its own.
            count => self.available.chunks_exact(count).nth(shard.index()).unwrap_or(&self.available),
        }
    }

    /// Returns the CPUs of no committee, or all if there are none.
    pub fn get_launcher_cpus(&self) -> &[usize] {
        match &self.available[self.shard_count * self.cpus_per_shard..] {
            [] => &self.available,
            remaining => remaining,
        }
    }
}

/// Restricts the calling thread, and the threads and processes that it starts later, to `cpus`.
pub fn pin_thread(cpus: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|cpu| set.set(*cpu));
    rustix::thread::sched_setaffinity(None, &set)
        .with_context(|| format!("cannot pin a thread to CPUs {cpus:?}"))
}

pub fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTime {
    pub user_s: f64,
    pub system_s: f64,
}

impl CpuTime {
    pub fn get_total_s(self) -> f64 {
        self.user_s + self.system_s
    }

    pub fn plus(self, other: Self) -> Self {
        Self { user_s: self.user_s + other.user_s, system_s: self.system_s + other.system_s }
    }

    pub fn minus(self, other: Self) -> Self {
        Self { user_s: self.user_s - other.user_s, system_s: self.system_s - other.system_s }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu: CpuTime,
    pub rss_bytes: u64,
    /// The kernel's high-water mark, which also covers the time between two samples.
    pub peak_rss_bytes: u64,
    /// The page cache that the process has dirtied. It counts whole folios, so it is an upper bound on disk writes.
    pub dirtied_bytes: u64,
}

/// Returns `None` if the process no longer exists.
pub fn read_usage(pid: u32) -> Option<ProcessUsage> {
    let process = procfs::process::Process::new(pid.try_into().ok()?).ok()?;
    let (stat, status) = (process.stat().ok()?, process.status().ok()?);
    let ticks_per_s = procfs::ticks_per_second() as f64;
    Some(ProcessUsage {
        cpu: CpuTime { user_s: stat.utime as f64 / ticks_per_s, system_s: stat.stime as f64 / ticks_per_s },
        rss_bytes: status.vmrss.unwrap_or(0) * 1024,
        peak_rss_bytes: status.vmhwm.unwrap_or(0) * 1024,
        dirtied_bytes: process.io().map_or(0, |io| io.write_bytes),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_bindable_but_not_reservable() {
        let reservations = reserve_ports(3).unwrap();
        for reservation in &reservations {
            assert!(reserve_port(reservation.port).is_none());
            TcpListener::bind((Ipv4Addr::LOCALHOST, reservation.port)).unwrap();
        }
    }

    #[test]
    fn committees_get_disjoint_cpus_and_the_launcher_the_rest() {
        let plan = CpuPlan { available: (0..8).collect(), cpus_per_shard: 3, shard_count: 2 };
        assert_eq!(plan.get_shard_cpus(ShardId(1)), [3, 4, 5]);
        assert_eq!(plan.get_launcher_cpus(), [6, 7]);
        assert_eq!(CpuPlan::new(4096, Some(20)).unwrap().cpus_per_shard, 0);
    }
}

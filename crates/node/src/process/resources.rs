//! The defaults that follow from the host's memory and CPUs, and from how many validators share them. See
//! journal/decisions/large-state.md and journal/decisions/automatic-tuning.md.

use std::path::Path;

use mojave_types::{Network, ValidatorId};

/// The account caches of all validators of a host together take this fraction of its memory.
const MEMORY_SHARE_DIVISOR: u64 = 4;
const MIN_ACCOUNT_CACHE_BYTES: u64 = 256 << 20;
/// A start fills the cache, so this also bounds the time of a restart.
const MAX_ACCOUNT_CACHE_BYTES: u64 = 4 << 30;
/// One thread inserts what they read.
const MAX_PRELOAD_THREADS: usize = 8;

/// The prefaulted heaps of a host take at most the same fraction of its memory as the account caches.
const PREFAULTED_BYTES_PER_ACCOUNT: u64 = 300;
const MAX_PREFAULTED_BYTES: u64 = 512 << 20;
/// Under load, the heap grows by this multiple of the log that is written before segments are recycled.
const HEAP_TO_LOG_RATIO: u64 = 4;

/// What one validator may assume of its host.
pub(super) struct Resources {
    memory_bytes: u64,
    cpu_count: usize,
    /// Those that genesis places on this host.
    validator_count: usize,
    /// Per shard, in genesis. Before the first block, nothing else indicates the load to come.
    account_count: u64,
}

impl Resources {
    pub fn detect(network: &Network, id: ValidatorId) -> Self {
        let get_host = |id| Some(network.get_validator(id)?.address.rsplit_once(':')?.0);
        let genesis = &network.genesis;
        let wallet_count =
            genesis.population.as_ref().map_or(0, |population| u64::from(population.wallet_count));
        Self {
            memory_bytes: read_memory_limit_bytes(),
            cpu_count: std::thread::available_parallelism().map_or(1, usize::from),
            validator_count: network.validators().filter(|other| get_host(*other) == get_host(id)).count(),
            account_count: (genesis.accounts.len() as u64 + wallet_count) / network.shard_count() as u64,
        }
    }

    fn compute_memory_share_bytes(&self) -> u64 {
        self.memory_bytes / MEMORY_SHARE_DIVISOR / self.validator_count.max(1) as u64
    }

    /// The cache takes only what the shard's accounts need.
    pub fn choose_account_cache_bytes(&self) -> usize {
        self.compute_memory_share_bytes().clamp(MIN_ACCOUNT_CACHE_BYTES, MAX_ACCOUNT_CACHE_BYTES) as usize
    }

    /// A restart waits for the preload, and its committee is one fault closer to its limit meanwhile.
    pub fn choose_preload_thread_count(&self) -> usize {
        if self.shares_cpus() { 1 } else { self.cpu_count.min(MAX_PRELOAD_THREADS) }
    }

    pub fn shares_cpus(&self) -> bool {
        self.validator_count > self.cpu_count
    }

    /// Returns the bytes of heap to prefault and of log to preallocate. A restart does neither, because its committee is
    /// one fault closer to its limit until it ends.
    pub fn choose_preallocation_bytes(&self, is_first_start: bool) -> (usize, u64) {
        let account_count = if is_first_start { self.account_count } else { 0 };
        let limit = MAX_PREFAULTED_BYTES.min(self.compute_memory_share_bytes());
        let heap_bytes = account_count.saturating_mul(PREFAULTED_BYTES_PER_ACCOUNT).min(limit);
        // Whole MiB, so that a small network writes no spare segment.
        (heap_bytes as usize, (heap_bytes / HEAP_TO_LOG_RATIO) >> 20 << 20)
    }
}

fn read_memory_limit_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes = read_cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &memberships);
    cgroup_bytes.unwrap_or(u64::MAX).min(info.totalram * u64::from(info.mem_unit))
}

/// Returns the lowest memory limit of the cgroups in `memberships` and of their ancestors, in version 1 or 2.
fn read_cgroup_limit_bytes(root: &Path, memberships: &str) -> Option<u64> {
    let mut limit_paths = Vec::new();
    for line in memberships.lines() {
        let (directory, name, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("", "memory.max", group),
            [_, "memory", group] => ("memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        limit_paths.extend(groups.map(|group| root.join(directory).join(group).join(name)));
    }
    limit_paths.iter().filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_resources(memory_bytes: u64, validator_count: usize) -> Resources {
        Resources { memory_bytes, cpu_count: 32, validator_count, account_count: 1_875_000 }
    }

    #[test]
    fn turns_are_spaced_only_when_validators_outnumber_cpus() {
        assert_eq!([32, 33].map(|count| create_resources(128 << 30, count).shares_cpus()), [false, true]);
    }

    #[test]
    fn only_the_first_start_of_a_large_network_preallocates() {
        let resources = create_resources(128 << 30, 10);
        assert_eq!(resources.choose_preallocation_bytes(true), (512 << 20, 128 << 20));
        assert_eq!(resources.choose_preallocation_bytes(false), (0, 0));
        assert_eq!(create_resources(128 << 30, 256).choose_preallocation_bytes(true), (128 << 20, 32 << 20));
        assert_eq!(Resources { account_count: 10, ..resources }.choose_preallocation_bytes(true), (3000, 0));
    }

    #[test]
    fn account_cache_is_a_bounded_share_of_the_memory() {
        assert_eq!(create_resources(8 << 30, 1).choose_account_cache_bytes(), 2 << 30);
        assert_eq!(create_resources(8 << 30, 4).choose_account_cache_bytes(), 512 << 20);
        assert_eq!(create_resources(128 << 30, 160).choose_account_cache_bytes(), 256 << 20);
        assert_eq!(create_resources(128 << 30, 1).choose_account_cache_bytes(), 4 << 30);
    }

    #[test]
    fn lowest_limit_of_a_cgroup_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("slice/unit/memory.max", "max\n"),
            ("slice/memory.max", "2000\n"),
            ("memory/memory.limit_in_bytes", "3000\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        assert_eq!(read_cgroup_limit_bytes(root.path(), "0::/slice/unit\n"), Some(2000));
        assert_eq!(read_cgroup_limit_bytes(root.path(), "3:cpu:/slice\n4:memory:/container\n"), Some(3000));
        assert_eq!(read_cgroup_limit_bytes(root.path(), "0::/\n"), None);
    }
}

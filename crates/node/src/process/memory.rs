//! The default size of the account cache, from the memory that the validator may use (journal/large-state.md).

use std::path::Path;

use mojave_types::{Network, ValidatorId};

/// The account caches of all validators of a host together take this fraction of its memory.
const MEMORY_SHARE_DIVISOR: u64 = 4;
const MIN_ACCOUNT_CACHE_BYTES: u64 = 256 << 20;
/// A start fills the cache, so this also bounds the time of a restart.
const MAX_ACCOUNT_CACHE_BYTES: u64 = 4 << 30;

/// Returns the limit of the account cache of validator `id`. The cache takes only what the shard's accounts need.
pub fn choose_account_cache_bytes(network: &Network, id: ValidatorId) -> usize {
    let get_host = |id| Some(network.get_validator(id)?.address.rsplit_once(':')?.0);
    let validator_count = network.validators().filter(|other| get_host(*other) == get_host(id)).count();
    compute_account_cache_bytes(read_memory_limit_bytes(), validator_count)
}

fn compute_account_cache_bytes(memory_bytes: u64, validator_count: usize) -> usize {
    let share_bytes = memory_bytes / MEMORY_SHARE_DIVISOR / validator_count.max(1) as u64;
    share_bytes.clamp(MIN_ACCOUNT_CACHE_BYTES, MAX_ACCOUNT_CACHE_BYTES) as usize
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

    #[test]
    fn account_cache_is_a_bounded_share_of_the_memory() {
        assert_eq!(compute_account_cache_bytes(8 << 30, 1), 2 << 30);
        assert_eq!(compute_account_cache_bytes(8 << 30, 4), 512 << 20);
        assert_eq!(compute_account_cache_bytes(128 << 30, 160), 256 << 20);
        assert_eq!(compute_account_cache_bytes(128 << 30, 1), 4 << 30);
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

//! Assigns validators to hosts. The result depends on the hosts file alone, so every operator computes the same.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use mojave_types::{ShardId, ValidatorId, ValidatorIndex};

use super::HostsFile;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub id: ValidatorId,
    /// An index of `HostsFile::hosts`.
    pub host_index: usize,
    pub address: String,
}

#[derive(Clone, Debug)]
pub struct Placement {
    /// Indexed by shard, then by validator index.
    pub committees: Vec<Vec<Assignment>>,
    /// The most validators of one committee in one site. Above f, the loss of that site stops the shard.
    pub max_per_site: usize,
}

/// The validators on a host or in a site, and its capacity.
#[derive(Default)]
struct Load {
    count: usize,
    weight: u64,
}

impl Load {
    /// Returns `count / weight` in fixed point.
    fn to_ratio(&self) -> u64 {
        ((self.count as u64) << 32) / self.weight
    }
}

impl Placement {
    /// No host gets two validators of a committee, and no site more than f of them if the hosts allow that.
    /// Within those limits, each validator goes to the host with the least load for its weight.
    pub fn compute(file: &HostsFile) -> Result<Self> {
        let site_limit = compute_site_limit(file);
        Self::assign_hosts(file, |_, _, count_in_site| count_in_site < site_limit)
    }

    /// Like [`Self::compute`], but validator i of each committee is in site i modulo `site_count`. The sites are
    /// numbered in the order of their first hosts.
    pub fn compute_by_index(file: &HostsFile, site_count: usize) -> Result<Self> {
        let mut names = BTreeSet::new();
        let sites: Vec<&str> =
            file.hosts.iter().map(|host| host.site.as_str()).filter(|site| names.insert(*site)).collect();
        ensure!(sites.len() == site_count, "the hosts file must have {site_count} sites, got {sites:?}");
        Self::assign_hosts(file, |index, site, _| site == sites[index.index() % site_count])
    }

    /// `is_allowed` gets a validator's index, a site, and the number of its committee's members that are already there.
    fn assign_hosts(
        file: &HostsFile,
        is_allowed: impl Fn(ValidatorIndex, &str, usize) -> bool,
    ) -> Result<Self> {
        let size = file.get_committee_size();
        let mut loads = vec![0_usize; file.hosts.len()];
        let mut site_loads = BTreeMap::<&str, Load>::new();
        for host in &file.hosts {
            site_loads.entry(&host.site).or_default().weight += u64::from(host.weight);
        }
        let mut placement = Self { committees: Vec::new(), max_per_site: 0 };
        let mut addresses = BTreeSet::new();
        for shard in (file.first_shard..file.first_shard + file.shards).map(ShardId) {
            let mut committee = Vec::<Assignment>::new();
            let mut site_counts = BTreeMap::<&str, usize>::new();
            for index in size.members().iter() {
                let count_in_site = |site: &str| site_counts.get(site).copied().unwrap_or(0);
                let (host_index, host) = (file.hosts.iter().enumerate())
                    .filter(|(host_index, _)| committee.iter().all(|member| member.host_index != *host_index))
                    .filter(|(_, host)| is_allowed(index, &host.site, count_in_site(&host.site)))
                    .min_by_key(|(host_index, host)| {
                        let host_load = Load { count: loads[*host_index] + 1, weight: host.weight.into() };
                        (
                            host_load.to_ratio(),
                            count_in_site(&host.site),
                            site_loads[host.site.as_str()].to_ratio(),
                        )
                    })
                    .with_context(|| format!("the site of validator index {index} needs another host; no host may run two of one committee"))?;
                let address = host.format_address(loads[host_index])?;
                ensure!(addresses.insert(address.clone()), "two validators would listen on {address}");
                loads[host_index] += 1;
                site_loads.entry(&host.site).or_default().count += 1;
                *site_counts.entry(&host.site).or_default() += 1;
                committee.push(Assignment { id: ValidatorId { shard, index }, host_index, address });
            }
            placement.max_per_site = site_counts.into_values().fold(placement.max_per_site, usize::max);
            placement.committees.push(committee);
        }
        Ok(placement)
    }

    pub fn list_host_validators(&self, host_index: usize) -> impl Iterator<Item = &Assignment> {
        self.committees.iter().flatten().filter(move |assignment| assignment.host_index == host_index)
    }
}

/// Returns f, or the smallest larger limit per site with which a committee fits on distinct hosts.
fn compute_site_limit(file: &HostsFile) -> usize {
    let mut host_counts = BTreeMap::<&str, usize>::new();
    for host in &file.hosts {
        *host_counts.entry(&host.site).or_default() += 1;
    }
    let size = file.get_committee_size();
    let count_slots = |limit: usize| host_counts.values().map(|count| limit.min(*count)).sum::<usize>();
    (size.max_faulty()..size.0).find(|limit| count_slots(*limit) >= size.0).unwrap_or(size.0)
}

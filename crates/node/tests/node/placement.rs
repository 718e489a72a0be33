//! The placement of validators on hosts and sites.

use std::collections::BTreeSet;

use mojave_node::deployment::{HostsFile, Placement};

use crate::{assert_error_contains, build_hosts_file};

fn count_loads(file: &HostsFile, placement: &Placement) -> Vec<usize> {
    (0..file.hosts.len()).map(|index| placement.list_host_validators(index).count()).collect()
}

#[test]
fn committees_have_distinct_hosts_and_the_fewest_possible_per_site() {
    let layouts: [(&[usize], usize); 5] =
        [(&[10, 10, 10, 10], 3), (&[30, 3, 3, 1], 3), (&[10, 10, 10], 4), (&[9, 1], 9), (&[1; 12], 1)];
    for (site_sizes, expected_max_per_site) in layouts {
        let placement = Placement::compute(&build_hosts_file(16, 10, site_sizes)).unwrap();
        assert_eq!(placement.max_per_site, expected_max_per_site, "{site_sizes:?}");
        for committee in &placement.committees {
            assert_eq!(committee.iter().map(|member| member.host_index).collect::<BTreeSet<_>>().len(), 10);
        }
    }
}

#[test]
fn load_follows_the_weights() {
    let mut file = build_hosts_file(16, 10, &[10, 10, 10, 10]);
    assert_eq!(count_loads(&file, &Placement::compute(&file).unwrap()), [4; 40]);
    file.shards = 22;
    file.hosts.iter_mut().step_by(10).for_each(|host| host.weight = 2);
    let loads = count_loads(&file, &Placement::compute(&file).unwrap());
    assert!(loads.iter().zip(&file.hosts).all(|(load, host)| *load == 5 * host.weight as usize), "{loads:?}");
}

#[test]
fn invalid_hosts_files_name_the_problem() {
    let parse = |committee_size: usize, addresses: &[&str]| {
        let hosts: String =
            addresses.iter().map(|address| format!("{{address='{address}',site='a'}},")).collect();
        HostsFile::parse(&format!(
            "name='n'\nshards=1\nvalidators_per_shard={committee_size}\nhosts=[{hosts}]"
        ))
    };
    assert_error_contains(parse(5, &["a", "b", "c", "d", "e"]), "must be 3f+1");
    assert_error_contains(parse(4, &["a", "b", "c"]), "there are 3 hosts");
    assert_error_contains(parse(4, &["a", "b", "c", "a"]), "host a is listed twice");
    assert_error_contains(parse(4, &["a", "b", "c", "d:7400"]), "without a port");
    let placement = Placement::compute(&parse(4, &["a", "b", "c", "fd00::1"]).unwrap()).unwrap();
    assert_eq!(placement.committees[0][3].address, "[fd00::1]:7400");
}

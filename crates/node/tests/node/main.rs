//! The files of a network: placement, the ceremony, key files and genesis stores.

mod ceremony;
mod keys;
mod placement;
mod store;

use mojave_node::deployment::HostsFile;
use mojave_types::testing::derive_key;

/// Returns a hosts file with `site_sizes[i]` hosts in site `i`.
fn build_hosts_file(shard_count: u16, committee_size: usize, site_sizes: &[usize]) -> HostsFile {
    let (id, key) = ("01".repeat(16), derive_key("treasury").public_key());
    let planner_key = derive_key("planner").public_key();
    let mut text = format!(
        "name = 'example'\nshards = {shard_count}\nvalidators_per_shard = {committee_size}\n\
         planner_key = '{planner_key}'\noperator_key = '{key}'\nregistrar = '{id}'\nfee_account = '{id}'\n\
         [[accounts]]\nid = '{id}'\nkey = '{key}'\nbalance = 100\n"
    );
    for (site, host_count) in site_sizes.iter().enumerate() {
        for host in 0..*host_count {
            text += &format!("[[hosts]]\naddress = 'h{host}.s{site}.example'\nsite = 's{site}'\n");
        }
    }
    HostsFile::parse(&text).expect("the hosts file is valid")
}

#[track_caller]
fn assert_error_contains<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect("the call must fail"));
    assert!(message.contains(expected), "{expected:?} is not in {message:?}");
}

//! `mojave protocol`, when the support on the ledger is out of date.

use super::*;

#[test]
fn downgrade_that_is_not_recorded_yet_prevents_an_activation() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    let root = deployment.root.path();
    deployment.write_hosts_file("protocol_version = 3");
    deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
    deployment.run_on_hosts("host --directory HOST --initialize");
    let hosts = deployment.start_hosts();
    let show_versions = || deployment.run_command("protocol show --network h3");
    wait_until("all validators have recorded their support", || {
        show_versions().contains("Every validator is ready")
    });
    hosts.into_iter().for_each(HostProcess::stop_gracefully);

    // Shard 1 restarts without a quorum, so it cannot record the downgrade of its validator on host 4.
    let list_validators = |host| HostDirectory(root.join(format!("h{host}"))).list_validators().unwrap();
    for (host, shard_index) in [(1, 1), (2, 1), (4, 0)] {
        let id = list_validators(host)[shard_index];
        std::fs::remove_dir_all(root.join(format!("h{host}/validators/{id}"))).unwrap();
    }
    let _hosts = [1, 2, 3].map(|host| deployment.start_host(host));
    let _downgraded_host =
        Background::start(root, &split_words("host --directory h4 --max-protocol-version 3"));
    let expected_error = format!("validators {} are down or do not support", list_validators(4)[0]);
    // The treasury may not activate, so an attempt before host 4 answers changes nothing.
    let arguments = split_words("protocol activate 4 --network h3 --from treasury");
    wait_until("the refusal names the downgraded validator", || {
        let output = create_command(root, &arguments).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains(&expected_error)
    });
    wait_until("no activation is suggested", || {
        show_versions().trim_end().ends_with("Protocol 3 is active.")
    });
}

//! `mojave protocol`, when the support on the ledger is out of date.

use super::*;

/// Starts a network under protocol 3, and waits until the ledger has every validator's support for protocol 4.
fn start_upgraded_hosts(deployment: &Deployment) -> Vec<HostProcess> {
    deployment.write_hosts_file("protocol_version = 3");
    deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
    deployment.run_on_hosts("host --directory HOST --initialize");
    let hosts = deployment.start_hosts();
    wait_until("all validators have recorded their support", || {
        deployment.run_command("protocol show --network h3").contains("Every validator is ready")
    });
    hosts
}

#[test]
fn activation_needs_a_quorum_of_each_shard_to_answer() {
    let (_lock, deployment) = (lock_machine(), Deployment::new());
    start_upgraded_hosts(&deployment).into_iter().for_each(HostProcess::stop_gracefully);
    for host in ["h1", "h2"] {
        let directory = HostDirectory(deployment.root.path().join(host));
        let id = directory.list_validators().unwrap()[1];
        std::fs::remove_dir_all(directory.0.join(format!("validators/{id}"))).unwrap();
    }
    let _hosts = [1, 2, 3, 4].map(|host| deployment.start_host(host));
    let show_versions = || deployment.run_command("protocol show --network h3");
    wait_until("shard 0 is ready", || {
        (1..=HOST_COUNT).all(|host| deployment.fetch_page(host, 0, "/ready").is_some())
    });
    deployment.assert_command_fails("protocol activate 4 --network h3", "confirm their support: 1");
    wait_until("no activation is suggested", || {
        show_versions().trim_end().ends_with("Protocol 3 is active.")
    });
}

/// A limit in docs/guarantees.md.
#[test]
fn silent_downgraded_validator_misses_an_activation_and_returns_once_upgraded() {
    let (_lock, deployment) = (lock_machine(), Deployment::new());
    let root = deployment.root.path();
    start_upgraded_hosts(&deployment).into_iter().for_each(HostProcess::stop_gracefully);
    // Host 4 runs downgraded only while its peers are down, so the ledger does not record that.
    let mut downgraded_host =
        Background::start(root, &split_words("host --directory h4 --max-protocol-version 3"));
    wait_until("host 4 reports its downgrade", || {
        let output =
            create_command(root, &split_words("protocol show --network h3 --json")).output().unwrap();
        let versions: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        versions["validators"].as_array().into_iter().flatten().any(|row| row["supported_protocol"] == 3)
    });
    send_signal(downgraded_host.child.id(), Signal::TERM);
    downgraded_host.wait();
    let _hosts = [1, 2, 3].map(|host| deployment.start_host(host));
    (1..=3).for_each(|host| deployment.wait_until_ready(host));
    assert!(!deployment.run_command("protocol show --network h3").contains("Every validator is ready"));
    deployment.run_command("protocol activate 4 --network h3");
    let _upgraded_host = deployment.start_host(4);
    deployment.wait_until_ready(4);
    assert!(deployment.run_command("protocol show --network h4").contains("Protocol 4 is active."));
}

#[test]
fn downgrade_that_is_not_recorded_yet_prevents_an_activation() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    let root = deployment.root.path();
    let hosts = start_upgraded_hosts(&deployment);
    let show_versions = || deployment.run_command("protocol show --network h3");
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

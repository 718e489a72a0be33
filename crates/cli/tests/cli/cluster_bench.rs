//! `mojave cluster-bench`, with loopback addresses standing for machines.

use std::path::Path;
use std::time::SystemTime;

use rustix::process::Signal;

use crate::support::*;

const WORKLOAD: &str = r#"
name = "cluster"
seed = 1
network = { shards = 2, validators_per_shard = 4 }
population = { wallets = 500, initial_balance = 1_000_000, zipf_exponent = 0.9 }
promoters = [{ name = "a", accounts = 2, tickets = 100, placement = "one_shard" }]
moves = [{ at_s = 1, promoter = "a" }]
phases = [{ duration_s = 4, rate_start = 400, rate_end = 400, background_mix = { transfer = 3, read = 1 } }]
"#;
const START_DELAY_S: u64 = 8;

/// Describes four hosts on addresses of their own.
fn write_hosts_file(directory: &Path, extra_line: &str) {
    let subnet = create_random_subnet();
    let mut hosts = format!("name = 'test'\nshards = 2\nvalidators_per_shard = 4\n{extra_line}\n");
    for index in 0..4 {
        let address = format!("{subnet}.{}", index + 1);
        hosts += &format!("[[hosts]]\naddress = '{address}'\nname = 'h{index}'\nsite = 's{index}'\n");
    }
    std::fs::write(directory.join("hosts.toml"), hosts).unwrap();
}

fn get_unix_time_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn parts_from_several_machines_merge_and_pass_with_a_lying_validator() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let directory = directory.path();
    write_hosts_file(directory, "");
    std::fs::write(directory.join("w.toml"), WORKLOAD).unwrap();

    let prepare = "cluster-bench prepare w.toml --hosts hosts.toml --directory";
    expect_success(directory, &split_words(&format!("{prepare} client")));
    let start_host = |index| {
        expect_success(directory, &split_words(&format!("{prepare} h{index} --host h{index}")));
        let command = format!("host --directory h{index} --behavior equivocate --byzantine-count 1");
        Background::start(directory, &split_words(&command))
    };
    let _hosts = [0, 1, 2, 3].map(start_host);

    let start_at = get_unix_time_s() + START_DELAY_S;
    let start_part = |index| {
        let command = format!(
            "cluster-bench load w.toml --directory client --part {index} --part-count 4 --start-at {start_at} \
             --observer-count 2 --dedicated-observer --output part{index}"
        );
        Background::start(directory, &split_words(&command))
    };
    for mut part in [0, 1, 2, 3].map(start_part) {
        let (has_succeeded, output) = part.wait();
        assert!(has_succeeded, "{output}");
    }

    let check = "cluster-bench check w.toml --directory client --report r.json --parts part0";
    expect_failure(directory, &split_words(check), "the directories hold parts [0]");
    expect_success(directory, &split_words(&format!("{check} part1 part2 part3")));
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join("r.json")).unwrap()).unwrap();
    assert!((1400..1800).contains(&report["requests"]["offered"].as_u64().unwrap()));
    assert_eq!(report["requests"]["unresolved"], 0);
    assert_eq!(report["moves"].as_array().unwrap().len(), 1);
    assert!(report["validator_cpu_s"].is_null());

    let subnet = create_random_subnet();
    let peers = [1, 2, 3].map(|host| format!("{subnet}.{host}:7100")).join(",");
    let start_peer = |(index, parts)| {
        // Only peer 0 touches the report's path.
        let report = if index == 0 { "split.json" } else { "missing/split.json" };
        let command = format!(
            "cluster-bench check w.toml --directory client --report {report} --peers {peers} --peer-index {index} {parts}"
        );
        Background::start(directory, &split_words(command.trim_end()))
    };
    for mut peer in [(0, "--parts part1 part2"), (1, ""), (2, "--parts part0 part3")].map(start_peer) {
        let (has_succeeded, output) = peer.wait();
        assert!(has_succeeded, "{output}");
    }
    assert_eq!(Shell(directory).read("split.json"), Shell(directory).read("r.json"));
}

#[test]
fn observers_wait_for_a_part_that_ends_after_the_network_was_quiet() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    write_hosts_file(shell.0, "");
    shell.write("w.toml", WORKLOAD);
    let prepare = "cluster-bench prepare w.toml --hosts hosts.toml --directory";
    let run_command = |command: &str| expect_success(shell.0, &split_words(command));
    let start_command = |command: String| Background::start(shell.0, &split_words(&command));
    run_command(&format!("{prepare} client"));
    let _hosts = [0, 1, 2, 3].map(|index| {
        run_command(&format!("{prepare} h{index} --host h{index}"));
        start_command(format!("host --directory h{index}"))
    });
    let start_at = get_unix_time_s() + START_DELAY_S;
    let parts = [0, 1, 2].map(|index| {
        start_command(format!(
            "cluster-bench load w.toml --directory client --part {index} --part-count 3 --start-at {start_at} \
             --observer-count 2 --output part{index}"
        ))
    });
    wait_until("the load has started", || get_unix_time_s() > start_at);
    send_signal(parts[2].child.id(), Signal::STOP);
    wait_until("the network has long been quiet", || get_unix_time_s() >= start_at + 16);
    send_signal(parts[2].child.id(), Signal::CONT);

    for mut part in parts {
        let (has_succeeded, output) = part.wait();
        assert!(has_succeeded && !output.contains("has not reported its end"), "{output}");
    }
    run_command("cluster-bench check w.toml --directory client --parts part0 part1 part2");
}

#[test]
fn the_outage_of_a_site_is_observed_and_the_seats_add_up() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    write_hosts_file(shell.0, "");
    let sale = "duration_s = 10, promoter_share_end = { a = 0.1 }, promoter_mix = { purchase = 1 }";
    let workload = WORKLOAD.replace("duration_s = 4", sale)
        + "faults = [{ at_s = 2, duration_s = 6, site = 2, kind = 'kill' }, { at_s = 0, duration_s = 10, site = 1, kind = 'kill' }]\n";
    let prepare = "cluster-bench prepare w.toml --hosts hosts.toml --directory";
    shell.write("w.toml", &format!("{workload}wan.site_rtts_ms = {:?}", [[1; 3]; 3]));
    expect_failure(shell.0, &split_words(&format!("{prepare} client")), "the hosts file must have 3 sites");
    shell.write("w.toml", &format!("{workload}wan.site_rtts_ms = {:?}", [[1; 4]; 4]));
    let run_command = |command: &str| expect_success(shell.0, &split_words(command));
    let start_command = |command: String| Background::start(shell.0, &split_words(&command));
    run_command(&format!("{prepare} client"));
    let mut hosts = [0, 1, 2, 3].map(|index| {
        run_command(&format!("{prepare} h{index} --host h{index}"));
        start_command(format!("host --directory h{index}"))
    });
    let start_at = get_unix_time_s() + START_DELAY_S;
    let mut load = start_command(format!(
        "cluster-bench load w.toml --directory client --start-at {start_at} --output part"
    ));
    wait_until("the outage is due", || get_unix_time_s() >= start_at + 2);
    send_signal(hosts[2].child.id(), Signal::TERM);
    hosts[2].wait();
    wait_until("the outage has ended", || get_unix_time_s() >= start_at + 8);
    hosts[2] = start_command("host --directory h2".to_owned());

    let (has_succeeded, output) = load.wait();
    assert!(has_succeeded, "{output}");
    run_command("cluster-bench check w.toml --directory client --report r.json --parts part");
    let report: serde_json::Value = serde_json::from_str(&shell.read("r.json")).unwrap();
    let (applied, omitted) = (&report["faults"][0], &report["faults"][1]);
    assert_eq!(applied["validators"], serde_json::json!(["0-2", "1-2"]));
    assert!(applied["exercised"] == true && applied["recovery_ms"].is_u64(), "{applied}");
    assert!(omitted["exercised"] == false && omitted["recovery_ms"].is_null(), "{omitted}");
    let [sold, available] = ["sold_to_fans", "available"].map(|name| report["seats"][name].as_u64().unwrap());
    assert!(sold > 0 && sold + available == 100, "{}", report["seats"]);
}

#[test]
fn hosts_are_upgraded_one_at_a_time_and_the_protocol_is_activated_under_load() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    write_hosts_file(shell.0, "protocol_version = 1");
    shell.write("w.toml", &WORKLOAD.replace("duration_s = 4", "duration_s = 20"));
    let run_command = |command: &str| expect_success(shell.0, &split_words(command));
    let start_command = |command: String| Background::start(shell.0, &split_words(&command));
    let wait_until_ready = || {
        wait_until("every validator is ready", || {
            let output = create_command(shell.0, &["status", "--json"]).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            (0..2).all(|shard| status["shards"][shard]["ready_count"] == 4)
        });
    };
    let prepare = "cluster-bench prepare w.toml --hosts hosts.toml --directory";
    run_command(&format!("{prepare} mojave-network"));
    let mut hosts = [0, 1, 2, 3].map(|index| {
        run_command(&format!("{prepare} h{index} --host h{index}"));
        start_command(format!("host --directory h{index} --max-protocol-version 1"))
    });
    wait_until_ready();
    let start_at = get_unix_time_s() + START_DELAY_S;
    let mut load = start_command(format!(
        "cluster-bench load w.toml --directory mojave-network --start-at {start_at} --output part"
    ));
    wait_until("the load has started", || get_unix_time_s() > start_at);

    for (index, host) in hosts.iter_mut().enumerate() {
        shell.expect_error("protocol activate 2", "do not support protocol 2");
        send_signal(host.child.id(), Signal::TERM);
        assert!(host.wait().0);
        *host = start_command(format!("host --directory h{index}"));
        wait_until_ready();
    }
    assert_eq!(shell.run("protocol show")["active_protocol"], 1);
    shell.run("protocol activate 2");
    assert_eq!(shell.run("protocol show")["active_protocol"], 2);

    let (has_succeeded, output) = load.wait();
    assert!(has_succeeded, "{output}");
    run_command("cluster-bench check w.toml --directory mojave-network --report r.json --parts part");
    let report: serde_json::Value = serde_json::from_str(&shell.read("r.json")).unwrap();
    assert!(report["requests"]["settled"].as_u64().unwrap() > 5000);
    assert_eq!(report["requests"]["unresolved"], 0);
}

//! Commands whose standard output is a closed pipe or a full disk.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;

use crate::support::*;

fn open_full_device() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

fn open_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

fn write_hosts_file(directory: &Path) {
    let hosts =
        (1..=4).map(|host| format!("{{ name = 'h{host}', address = '127.0.0.{host}', site = 's{host}' }},"));
    let text = format!(
        "name = 'test'\nshards = 1\nvalidators_per_shard = 4\nhosts = [{}]",
        hosts.collect::<String>()
    );
    Shell(directory).write("hosts.toml", &text);
}

#[test]
fn command_exits_with_0_on_a_closed_pipe_and_with_74_on_a_full_disk() {
    for (open_output, expected_code) in [(open_closed_pipe as fn() -> Stdio, 0), (open_full_device, 74)] {
        let directory = tempfile::tempdir().unwrap();
        write_hosts_file(directory.path());
        for command in [
            "keygen account account.key",
            "keygen validators --hosts hosts.toml --host h2 --directory h2 --exchange exchange",
            "genesis --hosts hosts.toml --test-network --directory h1 --host h1",
            "host --directory h1 --initialize",
            "simulate --seed-count 0",
        ] {
            let output = create_command(directory.path(), &split_words(command))
                .stdout(open_output())
                .output()
                .unwrap();
            assert_eq!(output.status.code(), Some(expected_code), "{command}: {output:?}");
        }
    }
}

#[test]
fn localnet_and_gateway_serve_without_a_standard_output() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let subnet = create_random_subnet();
    let start_server = |command: &str, output: Stdio| {
        let address = TcpListener::bind(format!("{subnet}.1:0")).unwrap().local_addr().unwrap();
        let line = format!("{command} --listen {address}");
        let mut server =
            Background::spawn_with_output(&mut create_command(directory.path(), &split_words(&line)), output);
        wait_until("it listens", || {
            assert_eq!(server.child.try_wait().unwrap(), None, "{command}");
            TcpStream::connect(address).is_ok()
        });
        server
    };
    let mut servers = [
        start_server("localnet --shards 1", open_full_device()),
        start_server("gateway", open_full_device()),
        start_server("gateway", open_closed_pipe()),
    ];
    for server in servers.iter_mut().rev() {
        send_signal(server.child.id(), Signal::INT);
        let (has_succeeded, log) = server.wait();
        assert!(has_succeeded, "{log}");
    }
}

#[test]
fn services_survive_a_hangup_under_nohup_and_take_empty_variables_as_unset() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let start_service = |command: &str| {
        let mut nohup = std::process::Command::new("nohup");
        nohup.arg(env!("CARGO_BIN_EXE_mojave")).args(split_words(command)).current_dir(directory.path());
        let names = ["NETWORK", "DATABASE", "ARCHIVE", "DELETION_DELAY_S", "NO_DATAGRAMS"];
        nohup.envs(names.map(|name| (format!("MOJAVE_{name}"), "")));
        let mut service = Background::spawn(&mut nohup);
        service.read_until("http://");
        send_signal(service.child.id(), Signal::HUP);
        service
    };
    let mut services =
        ["localnet --shards 1 --listen 127.0.0.1:0", "gateway --listen 127.0.0.1:0"].map(start_service);
    std::thread::sleep(std::time::Duration::from_secs(2));
    Shell(directory.path()).run("account open alice");
    assert!(services.iter_mut().all(|service| service.child.try_wait().unwrap().is_none()));
}

fn assert_json_option(directory: &Path, command: &[&str]) {
    let output = create_command(directory, &[command, &["--help"]].concat()).output().expect("it starts");
    let help = String::from_utf8_lossy(&output.stdout);
    let Some((_, list)) = help.split_once("\nCommands:\n") else {
        let is_service =
            matches!(command, ["localnet" | "gateway" | "indexer" | "planner" | "archiver" | "validator"]);
        let prints_nothing = command == ["cluster-bench", "load"];
        return assert_eq!(help.contains(" --json"), !is_service && !prints_nothing, "{command:?}");
    };
    let lines = list.lines().take_while(|line| !line.is_empty());
    for name in lines.filter_map(|line| line.split_whitespace().next()).filter(|name| *name != "help") {
        assert_json_option(directory, &[command, &[name]].concat());
    }
}

#[test]
fn every_command_with_a_result_takes_json() {
    let directory = tempfile::tempdir().unwrap();
    assert_json_option(directory.path(), &[]);
    write_hosts_file(directory.path());
    let host_options = "--hosts hosts.toml --host h2 --directory h2 --exchange exchange";
    for (command, field) in [
        ("keygen account account.key", "id"),
        ("keygen role role.key", "key"),
        (&format!("keygen validators {host_options}"), "validators"),
        (&format!("ceremony {host_options}"), "missing_files"),
        ("ceremony status --hosts hosts.toml --exchange exchange", "hosts"),
        ("genesis --hosts hosts.toml --test-network --directory h1 --host h1", "network"),
        ("genesis show --network h1", "validators"),
        ("host --directory h1 --initialize", "validators"),
        ("simulate --seed-count 0", "passed_count"),
    ] {
        let output =
            create_command(directory.path(), &split_words(&format!("{command} --json"))).output().unwrap();
        let expected_code = if command.starts_with("ceremony") { 75 } else { 0 };
        assert_eq!(output.status.code(), Some(expected_code), "{command}: {output:?}");
        let document: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(!document[field].is_null(), "{command}: {document}");
    }
}

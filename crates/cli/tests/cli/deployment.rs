//! From a hosts file to a running network, with one loopback address per host.

mod activation;
mod archive;
mod credentials;
mod proposals;

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;

use mojave_client::{Client, ClientConfig, KeyFile, load_credential};
use mojave_node::deployment::HostDirectory;
use mojave_node::load_network;
use mojave_types::{Network, Operation, ProtocolVersion, Status};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::*;

const HOST_COUNT: usize = 4;
const SHARD_COUNT: u16 = 2;
const FIRST_METRICS_PORT: u16 = 9400;

struct Deployment {
    root: TempDir,
    /// The first three bytes of the hosts' addresses.
    subnet: String,
    /// The environment variables of the hosts.
    variables: Vec<(&'static str, String)>,
    /// Further options of the hosts, each after a space.
    host_options: &'static str,
}

/// A `mojave host` process. Dropping it sends SIGKILL, and its validators then stop by themselves.
struct HostProcess {
    child: Child,
    log_path: PathBuf,
}

fn split_words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

impl Deployment {
    fn new() -> Self {
        Self {
            root: tempfile::tempdir().unwrap(),
            subnet: create_random_subnet(),
            variables: Vec::new(),
            host_options: "",
        }
    }

    fn write_hosts_file(&self, extra_lines: &str) {
        let mut text =
            format!("name = 'test'\nshards = {SHARD_COUNT}\nvalidators_per_shard = 4\n{extra_lines}\n");
        for host in 1..=HOST_COUNT {
            text += &format!(
                "[[hosts]]\nname = 'h{host}'\naddress = '{}.{host}'\nsite = 's{host}'\n",
                self.subnet
            );
        }
        std::fs::write(self.root.path().join("hosts.toml"), text).unwrap();
    }

    /// Returns standard output.
    #[track_caller]
    fn run_command(&self, line: &str) -> String {
        expect_success(self.root.path(), &split_words(line))
    }

    #[track_caller]
    fn assert_command_fails(&self, line: &str, expected: &str) {
        expect_failure(self.root.path(), &split_words(line), expected);
    }

    /// Runs `line` for each host, with the host's name in place of `HOST`.
    #[track_caller]
    fn run_on_hosts(&self, line: &str) -> Vec<String> {
        (1..=HOST_COUNT).map(|host| self.run_command(&line.replace("HOST", &format!("h{host}")))).collect()
    }

    /// `HOST` in `directory` stands for each host's name.
    fn run_ceremony(&self, hosts_file: &str, directory: &str, exchange: &str) {
        let options =
            format!("--hosts {hosts_file} --directory {directory} --exchange {exchange} --host HOST");
        let status_line = format!("ceremony status --hosts {hosts_file} --exchange {exchange}");
        let expect_waiting = |line: &str, expected: &str| {
            let output = create_command(self.root.path(), &split_words(line)).output().unwrap();
            assert_eq!(output.status.code(), Some(75), "{output:?}");
            assert!(String::from_utf8_lossy(&output.stdout).contains(expected), "{output:?}");
        };
        self.run_on_hosts(&format!("keygen validators {options}"));
        expect_waiting(&status_line, ".shares.json");
        for host in ["h1", "h2", "h3"] {
            expect_waiting(&format!("ceremony {options}").replace("HOST", host), "Waiting");
        }
        let waiting_line = format!("ceremony --wait {options}").replace("HOST", "h4");
        let mut last_host = Background::start(self.root.path(), &split_words(&waiting_line));
        last_host.read_until(".confirmation.json");
        expect_waiting(&status_line, ".confirmation.json\nh4: finished");
        assert!(
            self.run_on_hosts(&format!("ceremony {options}"))
                .iter()
                .all(|output| output.contains("Finished"))
        );
        assert!(last_host.child.wait().unwrap().success());
        assert!(self.run_command(&status_line).contains("confirmed the same keys"));
    }

    fn create_real_network(&self) {
        let create_role_key =
            |role| format!("{role}_{}", self.run_command(&format!("keygen role {role}.key")));
        let mut lines = ["operator", "planner"].map(create_role_key).concat();
        let accounts = ["alice", "bob"].map(|name| self.run_command(&format!("keygen account {name}.key")));
        for role in ["registrar", "fee_account"] {
            lines += &format!("{role} = '{}'\n", self.load_key("alice.key").account.unwrap());
        }
        lines.extend(accounts.map(|account| format!("[[accounts]]\n{account}balance = 100\n")));
        self.write_hosts_file(&lines);

        let options = "--hosts hosts.toml --directory HOST --exchange exchange";
        self.run_ceremony("hosts.toml", "HOST", "exchange");
        let outputs = self.run_on_hosts(&format!("genesis {options}"));
        assert!(outputs.iter().all(|output| output.lines().last() == outputs[0].lines().last()));
        let summary = self.run_command("genesis show --network h2");
        assert!(summary.contains(outputs[0].rsplit(' ').next().unwrap()), "{summary}");
        for expected in [
            "real network",
            "2, each with 4 validators, of which 1 may fail",
            "supply     200,",
            "validator  1-3 ",
        ] {
            assert!(summary.contains(expected), "{expected} is not in {summary}");
        }
        self.run_on_hosts("host --directory HOST --initialize");
    }

    fn start_host(&self, host: usize) -> HostProcess {
        self.start_host_with_log(host, self.root.path().join(format!("h{host}.log")))
    }

    fn start_host_with_log(&self, host: usize, log_path: PathBuf) -> HostProcess {
        let metrics_address = format!("{}.{host}:{FIRST_METRICS_PORT}", self.subnet);
        let line = format!(
            "host --directory h{host} --allow-no-archive --log-json --metrics-listen {metrics_address}{}",
            self.host_options
        );
        let mut command = create_command(self.root.path(), &split_words(&line));
        command.env_remove("RUST_LOG").envs(self.variables.clone());
        let log = File::create(&log_path).unwrap();
        HostProcess { child: command.stderr(log).spawn().unwrap(), log_path }
    }

    fn start_hosts(&self) -> Vec<HostProcess> {
        let hosts = (1..=HOST_COUNT).map(|host| self.start_host(host)).collect();
        (1..=HOST_COUNT).for_each(|host| self.wait_until_ready(host));
        hosts
    }

    /// Returns the response of the host's validator number `ordinal`, if its status is 200.
    fn fetch_page(&self, host: usize, ordinal: u16, path: &str) -> Option<String> {
        let address = format!("{}.{host}:{}", self.subnet, FIRST_METRICS_PORT + ordinal);
        let mut stream = TcpStream::connect(address).ok()?;
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).ok()?;
        response.starts_with("HTTP/1.0 200").then_some(response)
    }

    fn wait_until_ready(&self, host: usize) {
        wait_until("the host is ready", || {
            (0..SHARD_COUNT).all(|ordinal| self.fetch_page(host, ordinal, "/ready").is_some())
        });
    }

    fn load_key(&self, path: &str) -> KeyFile {
        KeyFile::load(self.root.path().join(path)).unwrap()
    }

    /// Transfers 10 units, and returns the recipient's balance afterwards.
    fn transfer_money(&self, sender: &KeyFile, recipient: &KeyFile) -> u64 {
        let network = load_network(self.root.path().join("h1/genesis.json")).unwrap();
        let credential = load_credential(self.root.path().join("h1/credential.key")).ok();
        let client =
            Client::connect(network, ClientConfig { credential, ..ClientConfig::default() }, None).unwrap();
        let (from, to) = sender.account.zip(recipient.account).unwrap();
        let request = client.sign(from, &sender.secret_key, Operation::Transfer { to, amount: 10 });
        assert_eq!(client.submit(request).wait().unwrap().status(), Status::Settled);
        client.get_account(to).wait().unwrap().unwrap().balance
    }
}

impl HostProcess {
    /// Returns the process ids of the validators that the supervisor has started, oldest first.
    fn list_started_pids(&self) -> Vec<u32> {
        let log = std::fs::read_to_string(&self.log_path).unwrap();
        let records = log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
        records.filter_map(|record| Some(record.get("pid")?.as_u64()? as u32)).collect()
    }

    fn stop_gracefully(mut self) {
        send_signal(self.child.id(), Signal::TERM);
        assert!(self.child.wait().unwrap().success());
        let log = std::fs::read_to_string(&self.log_path).unwrap();
        assert_eq!(log.matches(r#""message":"stopped""#).count(), usize::from(SHARD_COUNT), "{log}");
    }
}

impl Drop for HostProcess {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

#[test]
fn real_network_runs_from_a_ceremony_and_survives_restarts() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.create_real_network();

    deployment.assert_command_fails("host --directory h1 --initialize", "first start only");
    deployment
        .assert_command_fails("host --directory h1 --behavior withhold --byzantine-count 1", "test network");
    let validator = "validator --genesis h1/genesis.json --key h1/validators/0-0/validator.key \
                     --data-directory h1/validators/0-0/data --genesis-store h1/genesis-stores/0";
    for command in ["host --directory h1", validator, "archiver --network h1"] {
        deployment.assert_command_fails(command, "--archive or MOJAVE_ARCHIVE");
    }
    let validator = format!("{validator} --allow-no-archive");
    deployment.assert_command_fails(&format!("{validator} --supervised"), "require a test network");
    deployment.assert_command_fails(&format!("{validator} --emulate-link 50,0,0"), "is_test_network");

    deployment
        .run_command("credential issue test --network h1 --from operator.key --output h1/credential.key");
    let (alice, bob) = (deployment.load_key("alice.key"), deployment.load_key("bob.key"));
    let hosts = deployment.start_hosts();
    assert_eq!(deployment.transfer_money(&alice, &bob), 110);
    assert!(deployment.fetch_page(1, 0, "/health").is_some());
    assert!(
        deployment
            .fetch_page(1, 0, "/metrics")
            .unwrap()
            .contains(r#"mojave_ready{shard="0",validator="0-0"} 1"#)
    );

    send_signal(hosts[0].list_started_pids()[0], Signal::KILL);
    wait_until("the validator restarts", || hosts[0].list_started_pids().len() > usize::from(SHARD_COUNT));
    deployment.wait_until_ready(1);
    assert_eq!(deployment.transfer_money(&alice, &bob), 120);

    hosts.into_iter().for_each(HostProcess::stop_gracefully);
    let hosts = deployment.start_hosts();
    assert_eq!(deployment.transfer_money(&alice, &bob), 130);
    hosts.into_iter().for_each(HostProcess::stop_gracefully);
}

#[test]
fn test_network_needs_no_copied_file_and_a_replaced_host_rejoins() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    let genesis = "genesis --hosts hosts.toml --test-network --directory HOST --host HOST";
    deployment.run_on_hosts(genesis);
    deployment.run_on_hosts("host --directory HOST --initialize");
    let (treasury, registrar) =
        (deployment.load_key("h1/keys/treasury.key"), deployment.load_key("h2/keys/registrar.key"));
    let mut hosts = deployment.start_hosts();
    assert_eq!(deployment.transfer_money(&treasury, &registrar), 10);

    // The validators of a killed supervisor stop by themselves.
    let pids = hosts.remove(3).list_started_pids();
    wait_until("the validators exit", || pids.iter().all(|pid| read_process_state(*pid).is_none()));
    std::fs::remove_dir_all(deployment.root.path().join("h4")).unwrap();
    deployment.run_command(&genesis.replace("HOST", "h4"));
    hosts.push(deployment.start_host(4));
    deployment.wait_until_ready(4);

    // Without host 1, every quorum needs the replacement.
    hosts.remove(0).stop_gracefully();
    assert_eq!(deployment.transfer_money(&treasury, &registrar), 20);
    hosts.into_iter().for_each(HostProcess::stop_gracefully);
}

#[test]
fn status_waits_for_a_shard_that_answers_later_than_another() {
    assert_status_waits_for_late_validators(HOST_COUNT);
}

#[test]
fn status_waits_for_a_quorum_that_answers_later_than_one_member() {
    assert_status_waits_for_late_validators(HOST_COUNT - 1);
}

fn assert_status_waits_for_late_validators(late_count: usize) {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
    deployment.run_on_hosts("host --directory HOST --initialize");
    let hosts = deployment.start_hosts();
    let signal_shard =
        |signal| hosts[..late_count].iter().for_each(|host| send_signal(host.list_started_pids()[1], signal));
    let mut command =
        create_command(deployment.root.path(), &split_words("status --network h1 --timeout 120"));

    signal_shard(Signal::STOP);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    // It exceeds two status calls of 2 s.
    std::thread::sleep(Duration::from_secs(7));
    signal_shard(Signal::CONT);
    let output = String::from_utf8(child.unwrap().wait_with_output().unwrap().stdout).unwrap();
    // The validators may not be ready right after the pause, but each has reported its protocol version.
    let row = output
        .lines()
        .map(|line| line.split_whitespace().collect::<Vec<_>>())
        .find(|row| row.first() == Some(&"1"));
    assert_eq!(row.expect(&output)[6], ProtocolVersion::LATEST.to_string(), "{output}");
    let is_silent = |line: &&str| line.starts_with("validator 1-") && line.ends_with("does not answer");
    assert!(output.lines().filter(is_silent).count() <= 1, "{output}");
    hosts.into_iter().for_each(HostProcess::stop_gracefully);
}

#[test]
fn repeated_genesis_command_keeps_the_restores() {
    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    let (command, path) = (
        "genesis --hosts hosts.toml --test-network --directory h1",
        deployment.root.path().join("h1/genesis.json"),
    );
    deployment.run_command(command);
    let mut genesis = load_network(&path).unwrap().genesis.clone();
    let heights = vec![mojave_types::Height(5); genesis.committees.len()];
    genesis.restores.push(mojave_types::Restore {
        heights,
        ledger_time_ms: genesis.created_at_ms,
        ..Default::default()
    });
    let expected = genesis.clone();
    genesis.committees[0].validators[0].address = "127.0.0.1:1".into();
    mojave_node::save_genesis(&path, &genesis).unwrap();
    deployment.run_command(command);
    assert_eq!(load_network(&path).unwrap().genesis, expected);
}

#[test]
fn test_network_of_an_older_release_keeps_the_role_keys_of_its_name() {
    // The release of protocol 4 derived these for the name `test`.
    const OLD_KEYS: [&str; 4] = [
        "81a88e6a3760cf89bd48437fe1ec2b271d4d7a5cfa1219b78414d1caa00f9e0a",
        "2ecbec7aab30a2c866fb2a62d35de107e38cdf5d3b4e36df81f46897f702105a",
        "fceb904892fd4e83a708e0e8ae198147ccff8e605f45eff52a6f78622d661532",
        "190732a533fa29ab42cedfb2ceecc09e83554d87e433f173c6b296ce29bc770e",
    ];
    let deployment = Deployment::new();
    deployment.write_hosts_file("protocol_version = 4");
    let command = "genesis --hosts hosts.toml --test-network --directory h1";
    let read_keys = || {
        ["registrar", "treasury", "operator", "planner"].map(|role| {
            deployment.load_key(&format!("h1/keys/{role}.key")).secret_key.public_key().to_string()
        })
    };
    deployment.run_command(command);
    let path = deployment.root.path().join("h1/genesis.json");
    for (key, old_key) in read_keys().iter().zip(OLD_KEYS) {
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(key, old_key)).unwrap();
    }
    std::fs::remove_dir_all(deployment.root.path().join("h1/keys")).unwrap();
    assert!(
        deployment
            .run_command(command)
            .contains("251ddc716ab90d4b48f2bb6373646ddc0238ba9d3e0750b57080372f0514d1f4")
    );
    assert_eq!(read_keys(), OLD_KEYS);
}

#[test]
fn validators_keep_running_when_their_log_cannot_be_written() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
    deployment.run_on_hosts("host --directory HOST --initialize");
    let _hosts: Vec<_> =
        (1..=HOST_COUNT).map(|host| deployment.start_host_with_log(host, "/dev/full".into())).collect();
    (1..=HOST_COUNT).for_each(|host| deployment.wait_until_ready(host));
    let (treasury, registrar) =
        (deployment.load_key("h1/keys/treasury.key"), deployment.load_key("h1/keys/registrar.key"));
    assert_eq!(deployment.transfer_money(&treasury, &registrar), 10);
}

#[test]
fn committee_that_has_diverged_into_two_halves_is_not_ready() {
    let _lock = lock_machine();
    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
    let network = load_network(deployment.root.path().join("h1/genesis.json")).unwrap();
    let mut genesis = network.genesis.clone();
    genesis.accounts.iter_mut().for_each(|account| account.balance /= 2);
    let diverged = Arc::new(Network::new(genesis).unwrap());
    // All four decide the same commits, but hosts 3 and 4 execute them on other balances.
    for host in 3..=4 {
        let directory = HostDirectory(deployment.root.path().join(format!("h{host}")));
        for shard in network.shards() {
            let rows = mojave_execution::genesis::plan_rows(&diverged, shard);
            mojave_storage::write_genesis_store(directory.get_genesis_store(shard), network.id, shard, rows)
                .unwrap();
        }
    }
    deployment.run_on_hosts("host --directory HOST --initialize");
    let _hosts = [1, 2, 3, 4].map(|host| deployment.start_host(host));
    let run_status =
        || create_command(deployment.root.path(), &split_words("status --network h1")).output().unwrap();
    wait_until("status succeeds", || run_status().status.success());

    let client = Client::connect(network, ClientConfig::default(), None).unwrap();
    let treasury = deployment.load_key("h1/keys/treasury.key");
    let account = treasury.account.unwrap();
    let pending = client.submit(client.sign(
        account,
        &treasury.secret_key,
        Operation::Transfer { to: account, amount: 1 },
    ));
    let list_statuses =
        || client.network().validators().filter_map(|id| client.get_validator_status(id).wait().ok());
    wait_until("a block is decided", || {
        list_statuses().any(|status| status.executed_height > status.certified_height)
    });
    // Its resends would add blocks, and a validator with over 32 uncertified ones is not ready for that reason.
    drop((pending, client));
    wait_until("status fails", || !run_status().status.success());
    let text = String::from_utf8(run_status().stdout).unwrap();
    assert!(text.contains("has no quorum; it is at round") && !text.contains("does not answer"), "{text}");
}

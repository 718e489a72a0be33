//! A restore and a drill of a network that has added shard 2 and retired shard 1, whose hosts also run shard 0.

use super::*;

impl Fixture {
    /// Creates a proposal with `options`, and adds the approvals of the operator, of shard 0 and of `keys`.
    pub(super) fn approve_proposal(&self, name: &str, options: &str, keys: &[String]) {
        let run = |line: String| self.deployment.run_command(&format!("proposal {line} --network h1"));
        run(format!("create {name} {options}"));
        let control_keys = (0..4).map(|index| format!("h{}/validators/0-{index}/validator.key", index + 1));
        for key in control_keys.chain(keys.iter().cloned()) {
            run(format!("approve {name} --key operator --key {key}"));
        }
    }

    pub(super) fn apply_proposal(&self, name: &str, options: &str, keys: &[String]) {
        self.approve_proposal(name, options, keys);
        self.deployment.run_command(&format!("proposal submit {name} --network h1"));
    }

    /// Adds shard 2 in the directories `h5` to `h8`.
    fn add_shard(&mut self) {
        let hosts = fs::read_to_string(self.get_path("hosts.toml")).unwrap();
        let hosts = hosts
            .replace("shards = 2", "shards = 1\nfirst_shard = 2")
            .replace("site =", "first_port = 7900\nsite =");
        fs::write(self.get_path("added.toml"), hosts).unwrap();
        let get_options = |host: usize| {
            format!("--hosts added.toml --exchange exchange --host h{host} --directory h{}", host + 4)
        };
        (1..=4).for_each(|host| {
            _ = self.deployment.run_command(&format!("keygen validators {}", get_options(host)))
        });
        let start_ceremony = |host| {
            Background::start(
                &self.get_path(""),
                &split_words(&format!("ceremony --wait {}", get_options(host))),
            )
        };
        for mut ceremony in Vec::from_iter((1..=4).map(start_ceremony)) {
            let (is_success, output) = ceremony.wait();
            assert!(is_success, "{output}");
        }
        let keys = (0..4).map(|index| format!("h{}/validators/2-{index}/validator.key", index + 5));
        self.apply_proposal("add.json", "--add-shard added.toml --exchange exchange", &Vec::from_iter(keys));
        for host in 5..=8 {
            fs::copy(self.get_path("h1/genesis.json"), self.get_path(&format!("h{host}/genesis.json")))
                .unwrap();
            self.deployment.run_command(&format!("host --directory h{host} --initialize"));
            self.hosts.push(self.deployment.start_host(host));
        }
        self.reconnect();
    }

    /// Moves the buckets of shard 1 to shard 2. It has no records, so it then retires at once.
    fn retire_shard(&mut self) {
        self.apply_proposal("drain.json", "--retire-shard 1", &[]);
        self.deployment.run_command("plan spread 0 2 4 6 8 10 --network h1");
        let buckets = Vec::from_iter((1..4096).step_by(2).map(|bucket| bucket.to_string())).join(" ");
        self.deployment.run_command(&format!("plan submit {buckets} --to 2 --no-wait --network h1"));
        wait_until("shard 1 retires", || {
            self.client.require_governance().is_ok_and(|view| !view.governance.retired_shards.is_empty())
        });
        (1..=8)
            .for_each(|host| _ = self.deployment.run_command(&format!("proposal install --network h{host}")));
        self.reconnect();
    }

    /// Connects with the genesis.json of `h1`, and waits for every validator of a live shard.
    fn reconnect(&mut self) {
        let network = mojave_node::load_network(self.get_path("h1/genesis.json")).unwrap();
        self.client = Client::connect(network, ClientConfig::default(), None).unwrap();
        wait_until("all validators are ready", || self.list_statuses().iter().all(|status| status.is_ready));
    }

    fn start_live_shards(&mut self, host_count: usize) {
        self.restart_archiver("");
        self.deployment.variables = self.list_variables();
        self.hosts = (1..=host_count).map(|host| self.deployment.start_host(host)).collect();
        self.reconnect();
    }

    /// Pays in both directions between shards 0 and 2, and waits until that is archived.
    fn check_payments(&mut self) {
        (0..4).for_each(|index| self.settle_transfer(index, index + 1));
        self.assert_each_request_is_paid_once();
        self.wait_until_archived();
    }
}

#[test]
fn network_with_an_added_and_a_retired_shard_is_copied_and_restored() {
    let _lock = lock_machine();
    let mut production = Fixture::create_for_execution("[parameters]\nmax_concurrent_moves = 4096");
    fs::create_dir(production.get_path("outdated")).unwrap();
    fs::copy(production.get_path("h1/genesis.json"), production.get_path("outdated/genesis.json")).unwrap();
    production.add_shard();
    production.retire_shard();
    production.check_payments();

    let deployment = Deployment::new();
    deployment.write_hosts_file("");
    let hosts_path = deployment.root.path().join("hosts.toml");
    fs::write(&hosts_path, fs::read_to_string(&hosts_path).unwrap().replace("shards = 2", "shards = 3"))
        .unwrap();
    let mut drill = Fixture::from_hosts_file(deployment, false);
    fs::remove_dir_all(drill.get_path("storage")).unwrap();
    std::os::unix::fs::symlink(production.get_path("storage"), drill.get_path("storage")).unwrap();
    let source = production.get_path("h1/genesis.json");
    drill.restore_network(&[1, 2, 3, 4], &format!("--as-new-network {}", source.display()));
    fs::remove_file(drill.get_path("archiver.credential.key")).unwrap();
    drill.deployment.run_command("credential issue archiver --archiver --network h1");
    drill.start_live_shards(4);
    drill.requests.clone_from(&production.requests);
    drill.check_payments();
    drop(drill);

    let registrar = production.client.network().genesis.registrar;
    fs::write(production.get_path("payouts.csv"), format!("to,amount\n{registrar},30\n")).unwrap();
    let payout = "transfer --network h1 --from treasury --file payouts.csv --batch march";
    production.deployment.run_command(payout);
    production.wait_until_archived();
    for mut process in production.hosts.drain(..).chain(production.archiver.take()) {
        send_signal(process.child.id(), Signal::TERM);
        process.child.wait().unwrap();
    }
    let rehearsal = "restore --dry-run --archive storage/bucket/ledger --directory";
    production.deployment.run_command(&format!("{rehearsal} h1 --max-discarded-blocks 1000"));
    let report =
        production.deployment.run_command(&format!("{rehearsal} outdated --max-discarded-blocks 1000"));
    assert!(
        report.contains("Shard 1: retired") && report.contains("Shard 2: the last block recovered"),
        "{report}"
    );
    production.restore_network(&[1, 2, 3, 4, 5, 6, 7, 8], "");
    production.start_live_shards(8);
    production.resend_requests();
    production.deployment.run_command(payout);
    assert_eq!(production.client.get_account(registrar).wait().unwrap().unwrap().balance, 30);
    let status = production.deployment.run_command("member status --network h1");
    assert!(status.contains("  2-0 ") && !status.contains("  1-0 "), "{status}");
    production.check_payments();
}

#[test]
fn archive_of_an_added_and_of_a_retired_shard_is_verified_and_repaired() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("[parameters]\nmax_concurrent_moves = 4096");
    fs::create_dir(fixture.get_path("outdated")).unwrap();
    fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("outdated/genesis.json")).unwrap();
    fixture.add_shard();
    fixture.retire_shard();
    let verify = "archive verify --archive storage/bucket/ledger";
    let text = fixture.deployment.run_command(&format!("{verify} --network outdated --wait 120"));
    assert!((0..3).all(|shard| text.contains(&format!("Shard {shard}: complete"))), "{text}");

    fixture.archiver = None;
    let is_first = |path: &PathBuf| {
        path.file_name().unwrap().to_str().unwrap().trim_start_matches('0').starts_with("1-")
    };
    fixture.list_segments(1).into_iter().filter(is_first).for_each(|path| fs::remove_file(path).unwrap());
    fixture.deployment.assert_command_fails(&format!("{verify} --network h1 --shard 1 --wait 0"), "has gaps");
    // Its validators still run, and have those blocks.
    fixture.restart_archiver("");
    let line = format!("{verify} --network h1 --shard 1");
    let mut command = create_command(&fixture.get_path(""), &split_words(&line));
    wait_until("the gap is filled", || command.output().unwrap().status.success());
}

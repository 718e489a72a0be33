//! `mojave member` on real processes, and a restore after it.

use std::sync::Arc;

use mojave_crypto::{Digest, MerkleTree, SecretKey};
use mojave_restore::{ArchivedRestores, adopt_restores};
use mojave_types::{
    BlockHeader, Certificate, CertifiedBlock, Genesis, Handover, HeaderTree, OutcomeProof, Restore,
    RestoreNonce, ShardEvent, ShardManifest, encode, hash_events,
};

use super::*;

impl Fixture {
    /// Replaces the validators of `host` by those of `host + 4`, with one command per party. Returns the new host.
    pub(super) fn replace_host(&self, host: usize, staying_hosts: &[usize]) -> HostProcess {
        let start = |line: String| Background::start(&self.get_path(""), &split_words(&line));
        let (new_host, index, exchange) = (host + 4, host - 1, format!("--exchange exchange-{host}"));
        let address = format!("{}.{new_host}", self.deployment.subnet);
        let mut joining = start(format!(
            "member join 0-{index}={address}:7000 1-{index}={address}:7001 --network h1 --directory h{new_host} {exchange}"
        ));
        let output = joining.read_until("waiting");
        let candidates = Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix("candidate ")));
        let mut operator =
            start(format!("member replace {} --network h1 --key operator {exchange}", candidates.join(" ")));
        let digest = operator.read_until("plan  ").split_whitespace().last().unwrap().to_owned();
        // A plan that does more than the operator has asked for gets no signature.
        let line = format!("member replace {} --network h1 --key operator {exchange}", candidates[0]);
        self.deployment.assert_command_fails(&line, "the plan of another replacement");
        let approve = |host: &usize, digest: &str| {
            format!("member approve --directory h{host} --plan {digest} {exchange}")
        };
        self.deployment
            .assert_command_fails(&approve(&staying_hosts[0], &"0".repeat(64)), "nothing is approved");
        let approvers = Vec::from_iter(staying_hosts.iter().map(|host| start(approve(host, &digest))));
        for mut party in approvers.into_iter().chain([joining]) {
            let (is_success, output) = party.wait();
            assert!(is_success, "{output}");
        }
        let process = self.deployment.start_host(new_host);
        let (is_success, output) = operator.wait();
        assert!(is_success && output.contains("may be stopped"), "{output}");
        process
    }

    fn save_proof(&self, name: &str, proof: &OutcomeProof) {
        fs::write(self.get_path(name), hex::encode(encode(proof))).unwrap();
    }
}

#[test]
fn all_hosts_are_replaced_under_load_and_the_last_ones_are_restored() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("[parameters]\nsnapshot_interval_ms = 1000");
    fs::create_dir(fixture.get_path("original")).unwrap();
    fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("original/genesis.json")).unwrap();
    fixture.settle_transfer(0, 1);
    let prove =
        |fixture: &Fixture| fixture.client.submit(fixture.requests[0].clone()).wait().unwrap().to_proof();
    fixture.save_proof("old.proof", &prove(&fixture));
    let key = fixture.client.network().genesis.planner_key;
    let (first, second) = (format!("0-0={key}@host:1"), format!("0-1={key}@host:2"));
    let members = &fixture.client.network().genesis.committees[0].validators;
    for (candidates, reason) in [
        (format!("{first} {second}"), "at most 1 members"),
        (format!("{first} --key planner"), "not one of the operator keys"),
        (format!("0-0={key}@{}", members[1].address), "is that of validator 0-1"),
        (format!("0-0={}@host:1", members[0].public_key), "has the key"),
        (first, "is or was the key"),
    ] {
        let line = format!("member replace {candidates} --network h1 --exchange refused");
        fixture.deployment.assert_command_fails(&line, reason);
    }

    for host in 1..=4 {
        // The first one is dead, and the others run until their handovers are complete.
        if host == 1 {
            fixture.hosts.remove(0).stop_gracefully();
        }
        let (staying_hosts, mut successor) = (Vec::from_iter(host + 1..host + 4), None);
        fixture.run_under_load(|fixture| successor = Some(fixture.replace_host(host, &staying_hosts)));
        fixture.hosts.extend(successor);
        if host > 1 {
            fixture.hosts.remove(0).stop_gracefully();
        }
    }
    // The client and the archiver have run all along, from the original genesis.
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
    fixture.wait_until_archived();
    fixture.save_proof("new.proof", &prove(&fixture));
    let archive_option = "--archive storage/bucket/ledger";
    for name in ["old.proof", "new.proof"] {
        fixture.deployment.run_command(&format!("verify {name} --network h1"));
        fixture.deployment.run_command(&format!("verify {name} --network original {archive_option}"));
    }
    fixture.deployment.assert_command_fails("verify new.proof --network original", "cannot tell whether");
    fixture.deployment.run_command(&format!("archive verify --network h1 {archive_option}"));

    fixture.archiver = None;
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fs::rename(fixture.get_path("h1/keys"), fixture.get_path("h5/keys")).unwrap();
    for host in 1..=4 {
        fs::remove_dir_all(fixture.get_path(&format!("h{host}"))).unwrap();
        fs::rename(fixture.get_path(&format!("h{}", host + 4)), fixture.get_path(&format!("h{host}")))
            .unwrap();
    }
    (1..=2).for_each(|host| fixture.delete_data(host, ""));
    fixture.restore_network(&[1, 2, 3, 4], "");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
    fixture.index_all_blocks("index.sqlite", "");
}

#[test]
fn adopted_restore_has_the_uncertified_handover_at_its_cut() {
    let fixture = Fixture::create_with_settings(false, "");
    let (own, shard) = (fixture.client.network().clone(), ShardId(0));
    let mut members = own.get_committee(shard).unwrap().to_members();
    members[3].public_key = SecretKey::from_seed(&[7; 32]).public_key();
    let events = vec![ShardEvent::CommitteeEnded(members.clone())];
    let header = BlockHeader {
        height: Height(1),
        parent: own.id,
        entries_root: MerkleTree::new(Vec::new()).root(),
        events_hash: hash_events(&events),
        ..BlockHeader::default()
    };
    let build_manifest = |kept_headers| {
        let indexes = own.committee_size.members().iter();
        let nonces = indexes.map(|index| RestoreNonce { index, value: Digest([1; 32]) }).collect();
        ShardManifest { kept_headers, nonces, is_executed: true }
    };
    let restore = Restore {
        heights: vec![Height(1), Height(0)],
        shard_times_ms: vec![0, 0],
        manifest: [HeaderTree::new(&header), HeaderTree::default()].map(build_manifest).into(),
        uncertified_blocks: vec![header.compute_id()],
        ..Restore::default()
    };
    let certificate =
        Certificate { header, descendants: Vec::new(), signers: Default::default(), signatures: Vec::new() };
    let handovers = Vec::from_iter(Handover::from_block(&certificate, &events));
    let genesis = Genesis { restores: vec![restore], handovers, ..own.genesis.clone() };
    let credential = mojave_client::load_credential(fixture.get_path("h1/keys/operator.key")).unwrap();
    let archive = fixture.open_archive(Arc::new(Network::new(genesis.clone()).unwrap()));
    archive.prepare_writing().unwrap();
    archive
        .store_unsigned_block(&credential, &CertifiedBlock { certificate, events, entries: Vec::new() })
        .unwrap();
    archive.record_restores(&credential).unwrap();

    let location = ArchiveLocation::Directory(fixture.get_path("storage/bucket/ledger"));
    let adopted = adopt_restores(&location, &own, Some(ArchivedRestores::Adopt)).unwrap();
    assert_eq!(adopted.genesis.handovers, genesis.handovers);
    assert_eq!(adopted.get_committee(shard).unwrap().to_members()[3].public_key, members[3].public_key);
}

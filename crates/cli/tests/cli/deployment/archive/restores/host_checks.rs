//! What a host refuses, and how it reports that. Some tests send a plan that `mojave restore plan` would not make.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_network::{CallClient, Endpoint, EndpointConfig, Identity, Limits};
use mojave_restore::protocol::{
    HostOutcome, HostReply, HostRequest, Plan, ShardEnd, compute_plan_message, decode_reply, encode_frame,
};
use mojave_types::{
    BlockHeader, ChannelState, ClientCredential, Genesis, HeaderTree, Restore, RestoreNonce, ShardManifest,
    ValidatorId,
};

use super::by_execution::ARCHIVE_OPTION;
use super::*;

/// The operator's connections to the restore of host 1, which has validator 0 of both shards.
struct Operator {
    network: Arc<Network>,
    credential: ClientCredential,
    calls: CallClient<u64, HostReply>,
    ids: Vec<ValidatorId>,
    host: HostProcess,
}

impl Operator {
    fn connect(fixture: &Fixture) -> Self {
        // The cleanup process of a killed restore holds the lock for a moment.
        let is_unlocked = || fs::File::open(fixture.get_path("h1")).unwrap().try_lock().is_ok();
        wait_until("no restore runs", is_unlocked);
        let host =
            fixture.start_script("restore", &format!(r#"exec "$0" restore {ARCHIVE_OPTION} --directory h1"#));
        let network = fixture.client.network().clone();
        let credential = mojave_client::load_credential(fixture.get_path("h1/keys/operator.key")).unwrap();
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Client(Some(credential.clone())),
            listener: None,
            emulation: None,
            limits: Limits::default(),
        };
        let calls = CallClient::start(Endpoint::new(config).unwrap(), 0, decode_reply).unwrap();
        Self { ids: network.validators().step_by(4).collect(), network, credential, calls, host }
    }

    fn call_host(&self, id: ValidatorId, request: &HostRequest) -> HostReply {
        let (call_id, mut reply) = (rand::random(), None);
        wait_until("the host replies", || {
            let request = (id, call_id, encode_frame(call_id, request));
            reply = self.calls.call_all([request], Duration::from_secs(10)).next();
            reply.is_some()
        });
        reply.unwrap().1
    }

    /// Returns a plan that ends at `headers`, and records its start in the archive.
    fn build_plan(&self, fixture: &Fixture, headers: [BlockHeader; 2], shard_ends: Vec<ShardEnd>) -> Plan {
        let build_manifest = |(id, header): (&ValidatorId, &BlockHeader)| {
            let HostReply::Summary(summary) = self.call_host(*id, &HostRequest::GetSummary) else {
                panic!("no summary")
            };
            let get_nonce = |index| RestoreNonce {
                index,
                value: if index == id.index { summary.nonce } else { Digest([1; 32]) },
            };
            let nonces = self.network.committee_size.members().iter().map(get_nonce).collect();
            ShardManifest { kept_headers: HeaderTree::new(header), nonces, is_executed: true }
        };
        let restore = Restore {
            heights: headers.iter().map(|header| header.height).collect(),
            shard_times_ms: headers.iter().map(|header| header.ledger_time_ms).collect(),
            manifest: self.ids.iter().zip(&headers).map(build_manifest).collect(),
            ..Restore::default()
        };
        let genesis = Genesis { restores: vec![restore], ..self.network.genesis.clone() };
        fixture.open_archive(Arc::new(Network::new(genesis.clone()).unwrap())).record_start().unwrap();
        Plan { genesis, source_genesis: None, shard_ends }
    }

    /// Returns the cause for which the host refuses `plan`, without acknowledging it.
    fn read_refusal(&self, plan: &Plan) -> String {
        let (bytes, mut outcome) = (serde_json::to_vec(plan).unwrap(), HostOutcome::Running);
        let (domain, digest) = compute_plan_message(&self.network, &bytes);
        self.call_host(self.ids[0], &HostRequest::WritePlan { offset: 0, bytes });
        let request = HostRequest::Install(self.credential.secret_key.sign(&domain, &digest));
        wait_until("the host has an outcome", || {
            let HostReply::Outcome(reply) = self.call_host(self.ids[0], &request) else {
                panic!("no outcome")
            };
            outcome = reply;
            !matches!(outcome, HostOutcome::Running)
        });
        let HostOutcome::Failed(cause) = outcome else { panic!("the host has installed the plan") };
        cause
    }
}

/// Returns a stopped network whose shard 0 has a credit from shard 1, and the last header of each shard.
fn create_network_with_credit() -> (Fixture, [BlockHeader; 2]) {
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(1, 0);
    let headers =
        [0, 1].map(|shard| fixture.client.read_shard(ShardId(shard), Query::Header).wait().unwrap().height);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let archive = fixture.open_archive(fixture.client.network().clone());
    let read_header = |shard: u16| {
        let blocks = archive.read_verified_blocks(ShardId(shard), headers[usize::from(shard)]).unwrap();
        blocks[0].certificate.header.clone()
    };
    let headers = [0, 1].map(read_header);
    (fixture, headers)
}

#[test]
fn host_refuses_a_plan_that_keeps_a_credit_without_its_debit() {
    let _lock = lock_machine();
    let (fixture, [credit, debit]) = create_network_with_credit();
    let genesis = BlockHeader { shard: ShardId(1), ..BlockHeader::default() };
    let channels =
        vec![ChannelState { sent_count: 1000, received_count: 1000, ..ChannelState::default() }; 2];
    for (header, expected) in
        [(genesis, "the plan's cut is inconsistent"), (debit, "does not prove the channels of shard 1")]
    {
        let operator = Operator::connect(&fixture);
        let shard_ends = vec![ShardEnd { header: header.clone(), channels: channels.clone() }];
        let cause =
            operator.read_refusal(&operator.build_plan(&fixture, [credit.clone(), header], shard_ends));
        assert!(cause.contains(expected), "{cause}");
        assert_eq!(
            mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(),
            0
        );
    }
}

#[test]
fn host_reports_only_the_outcome_of_its_own_plan_until_that_is_acknowledged() {
    let _lock = lock_machine();
    let (fixture, headers) = create_network_with_credit();
    let mut operator = Operator::connect(&fixture);
    let mut plan = operator.build_plan(&fixture, headers, Vec::new());
    let cause = operator.read_refusal(&plan);

    let command = format!("restore plan {ARCHIVE_OPTION} --directory h2 --credential h1/keys/operator.key");
    fixture.deployment.assert_command_fails(&command, "are installing an earlier plan");
    plan.genesis.restores[0].ledger_time_ms += 1;
    assert!(operator.read_refusal(&plan).contains("installing another plan"));
    plan.genesis.restores[0].ledger_time_ms -= 1;
    // Longer than a host waits for a plan without a connection.
    std::thread::sleep(Duration::from_secs(11));
    assert_eq!(operator.read_refusal(&plan), cause);

    let requests = operator.ids.iter().map(|id| (*id, 1, encode_frame(1, &HostRequest::Acknowledge)));
    operator.calls.call_all(requests, Duration::from_secs(60)).for_each(drop);
    wait_until("the host exits", || operator.host.child.try_wait().unwrap().is_some());
}

#[test]
fn replaced_operator_key_restores_no_host_with_an_old_genesis() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    let original_genesis = fs::read(fixture.get_path("h1/genesis.json")).unwrap();
    fixture.deployment.run_command("keygen role new.key");
    fixture.apply_proposal("keys.json", "--operator-keys new.key", &["new.key".into()]);
    fixture.deployment.run_command("credential issue renewed --archiver --network h1 --from new.key");
    fixture.archiver = None;
    fs::rename(fixture.get_path("renewed.credential.key"), fixture.get_path("archiver.credential.key"))
        .unwrap();
    fixture.deployment.run_command("proposal install --network h1 --credential new.key");
    fixture.restart_archiver("");
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| {
        fs::write(fixture.get_path(&format!("h{host}/genesis.json")), &original_genesis).unwrap()
    });

    fixture.assert_plan_fails("", "needs the operator's key");
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let output = fixture.run_plan(&[1, 2, 3, 4], "");
    assert!(!output.status.success(), "{output:?}");
    for host in 2..=4 {
        assert_eq!(fs::read(fixture.get_path(&format!("h{host}/genesis.json"))).unwrap(), original_genesis);
    }
}

/// An open bug: the signer of a plan can reverse payments by choosing an older cut.
#[test]
#[should_panic(expected = "the host has installed the plan")]
fn host_refuses_a_cut_below_its_own_certified_blocks_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(1, 0);
    fixture.stop_archived_network();
    let operator = Operator::connect(&fixture);
    let headers = [0, 1].map(|shard| BlockHeader { shard: ShardId(shard), ..BlockHeader::default() });
    operator.read_refusal(&operator.build_plan(&fixture, headers, Vec::new()));
}

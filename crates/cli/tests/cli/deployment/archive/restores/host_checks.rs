//! What a host refuses, and how it reports that. Some tests send a plan that `mojave restore plan` would not make.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_network::{CallClient, Endpoint, EndpointConfig, Event, Identity, Limits};
use mojave_restore::protocol::{
    HostOutcome, HostReply, HostRequest, Plan, SUMMARY_CALL_ID, ShardEnd, compute_plan_message,
    create_approval_domain, decode_reply, encode_frame,
};
use mojave_types::{
    BlockHeader, Certificate, ChannelState, ClientCredential, Genesis, Governance, Handover, HeaderTree,
    Lane, Restore, RestoreNonce, ShardEvent, ShardManifest, ValidatorId, hash_events,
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
        Self::connect_with_options(fixture, "")
    }

    fn connect_with_options(fixture: &Fixture, options: &str) -> Self {
        // The cleanup process of a killed restore holds the lock for a moment.
        let is_unlocked = || fs::File::open(fixture.get_path("h1")).unwrap().try_lock().is_ok();
        wait_until("no restore runs", is_unlocked);
        let script = format!(r#"exec "$0" restore {ARCHIVE_OPTION} --directory h1 {options}"#);
        let host = fixture.start_script("restore", &script);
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
            let read_nonce = || match self.call_host(*id, &HostRequest::GetSummary) {
                HostReply::Summary(summary) | HostReply::OutdatedSummary(summary) => summary.nonce,
                _ => panic!("no summary"),
            };
            let own_nonce = fixture.get_path(&format!("h1/validators/{id}")).exists().then(read_nonce);
            let get_nonce = |index| RestoreNonce {
                index,
                value: own_nonce.filter(|_| index == id.index).unwrap_or(Digest([1; 32])),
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
        Plan { genesis, source_genesis: None, shard_ends, fork_proofs: Vec::new() }
    }

    /// Sends `plan`, and returns the first outcome for which `is_awaited` holds. It acknowledges none.
    fn wait_for_outcome(&self, plan: &Plan, is_awaited: impl Fn(&HostOutcome) -> bool) -> HostOutcome {
        let (bytes, mut outcome) = (serde_json::to_vec(plan).unwrap(), HostOutcome::Running);
        let (domain, digest) = compute_plan_message(&self.network, &bytes);
        self.call_host(self.ids[0], &HostRequest::WritePlan { offset: 0, bytes });
        let request = HostRequest::Install(self.credential.secret_key.sign(&domain, &digest));
        wait_until("the host has an outcome", || {
            let HostReply::Outcome(reply) = self.call_host(self.ids[0], &request) else {
                panic!("no outcome")
            };
            outcome = reply;
            is_awaited(&outcome)
        });
        outcome
    }

    /// Returns the cause for which the host refuses `plan`.
    fn read_refusal(&self, plan: &Plan) -> String {
        let is_final = |outcome: &_| matches!(outcome, HostOutcome::Restored | HostOutcome::Failed(_));
        let outcome = self.wait_for_outcome(plan, is_final);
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

#[test]
fn host_refuses_a_cut_below_its_own_certified_blocks_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(1, 0);
    fixture.stop_archived_network();
    let headers = [0, 1].map(|shard| BlockHeader { shard: ShardId(shard), ..BlockHeader::default() });
    let mut cause = String::new();
    // The signer can delete the archived commits after its cut.
    for deletes_commits in [false, true] {
        let paths = [0, 1].map(|shard| fixture.list_inputs(shard, "commits")).concat();
        paths.iter().filter(|_| deletes_commits).for_each(|path| fs::remove_file(path).unwrap());
        let operator = Operator::connect(&fixture);
        cause = operator.read_refusal(&operator.build_plan(&fixture, headers.clone(), Vec::new()));
        assert!(cause.contains("the host finds no cause"), "{cause}");
        let reply = operator.call_host(operator.ids[0], &HostRequest::GetApproval);
        assert!(matches!(reply, HostReply::Approval(None)));
        assert_eq!(
            mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(),
            0
        );
    }

    let option = &cause[cause.find("--max-discarded-blocks").unwrap()..cause.rfind('`').unwrap()];
    let operator = Operator::connect_with_options(&fixture, option);
    let plan = operator.build_plan(&fixture, headers, Vec::new());
    let outcome = operator.wait_for_outcome(&plan, |outcome| !matches!(outcome, HostOutcome::Running));
    assert!(matches!(outcome, HostOutcome::Restored));
}

#[test]
fn host_discards_blocks_behind_a_lost_dependency_only_with_the_approval_of_that_shard() {
    let _lock = lock_machine();
    // Shard 0 then has no block before it receives from shard 1.
    let mut fixture = Fixture::create_for_execution("[parameters]\nload_report_interval_ms = 86400000");
    fixture.settle_transfer(1, 0);
    fixture.stop_archived_network();
    fixture.delete_data(1, "1-");
    let archive = fixture.open_archive(fixture.client.network().clone());
    let mut headers = [0, 1].map(|shard| BlockHeader { shard: ShardId(shard), ..BlockHeader::default() });
    // The last block of shard 0 that has neither an entry nor the receipt.
    let blocks = archive.read_verified_blocks(ShardId(0), Height(1)).unwrap();
    if let Some(block) = blocks.iter().take_while(|block| block.entries.is_empty()).last() {
        headers[0] = block.certificate.header.clone();
    }

    for approving_shard_count in [1, 2] {
        let operator = Operator::connect(&fixture);
        let plan = operator.build_plan(&fixture, headers.clone(), Vec::new());
        let outcome = operator.wait_for_outcome(&plan, |outcome| !matches!(outcome, HostOutcome::Running));
        assert!(matches!(outcome, HostOutcome::AwaitingApprovals), "{outcome:?}");
        let (_, digest) = compute_plan_message(&operator.network, &serde_json::to_vec(&plan).unwrap());
        let sign_approval = |shard: u16, index: u16| {
            let path = fixture.get_path(&format!("h{}/validators/{shard}-{index}/validator.key", index + 1));
            let (id, keys) = mojave_node::ValidatorKeys::load_for_network(&path, &operator.network).unwrap();
            (id.index, keys.secret_key.sign(&create_approval_domain(&operator.network), &digest))
        };
        for shard in 0..2 {
            let mut signatures = Vec::from_iter((0..3).map(|index| sign_approval(shard, index)));
            if shard >= approving_shard_count {
                // A repeated member and a key of another shard do not complete a quorum.
                signatures[2] = signatures[1];
                signatures.push(sign_approval(0, 3));
            }
            let request = HostRequest::WriteApprovals { shard: ShardId(shard), signatures };
            operator.call_host(operator.ids[0], &request);
        }
        operator.call_host(operator.ids[0], &HostRequest::EndApprovals);
        match operator.wait_for_outcome(&plan, |outcome| !matches!(outcome, HostOutcome::AwaitingApprovals)) {
            HostOutcome::Failed(cause) if approving_shard_count == 1 => {
                assert!(cause.contains("fewer than 3 members of shard 1 approve"), "{cause}")
            }
            HostOutcome::Restored if approving_shard_count == 2 => {}
            outcome => panic!("{approving_shard_count} shards have approved: {outcome:?}"),
        }
    }
}

#[test]
fn host_refuses_a_governance_that_the_ledger_has_not_decided() {
    let _lock = lock_machine();
    let (fixture, _) = create_network_with_credit();
    let operator = Operator::connect(&fixture);
    let headers = [0, 1].map(|shard| BlockHeader { shard: ShardId(shard), ..BlockHeader::default() });
    let mut plan = operator.build_plan(&fixture, headers, Vec::new());
    let mut governance = Governance::clone(&operator.network.governance);
    governance.applied_digests.push(Digest([1; 32]));
    governance.settings.parameters.fee_bps += 1;
    plan.genesis.governance = Some(governance);
    let cause = operator.read_refusal(&plan);
    assert!(cause.contains("is not that of the ledger at the cut"), "{cause}");
}

#[test]
fn host_takes_an_uncertified_handover_of_another_shard_only_with_its_approvals() {
    let _lock = lock_machine();
    let (fixture, _) = create_network_with_credit();
    fs::remove_dir_all(fixture.get_path("h1/validators/1-0")).unwrap();
    let operator = Operator::connect(&fixture);
    let mut members = operator.network.get_committee(ShardId(1)).unwrap().to_members();
    members[3].public_key = operator.credential.secret_key.public_key();
    let channels = vec![ChannelState::default(); 2];
    let leaves =
        channels.iter().map(|state| mojave_crypto::hash_leaf(&mojave_types::encode(state))).collect();
    let header = BlockHeader {
        shard: ShardId(1),
        height: Height(1),
        events_hash: hash_events(&[ShardEvent::CommitteeEnded(members.clone())]),
        channels_root: mojave_crypto::MerkleTree::new(leaves).root(),
        ..BlockHeader::default()
    };
    let shard_ends = vec![ShardEnd { header: header.clone(), channels }];
    let mut plan = operator.build_plan(&fixture, [BlockHeader::default(), header.clone()], shard_ends);
    plan.genesis.restores[0].uncertified_blocks.push(header.compute_id());
    let certificate =
        Certificate { header, descendants: Vec::new(), signers: Default::default(), signatures: Vec::new() };
    plan.genesis.handovers.push(Handover { certificate, members });

    let outcome = operator.wait_for_outcome(&plan, |outcome| !matches!(outcome, HostOutcome::Running));
    assert!(matches!(outcome, HostOutcome::AwaitingApprovals), "{outcome:?}");
    operator.call_host(operator.ids[0], &HostRequest::EndApprovals);
    let cause = operator.read_refusal(&plan);
    assert!(cause.contains("a handover without a certificate"), "{cause}");
}

#[test]
fn plan_changes_nothing_while_a_host_has_the_restore_of_an_earlier_release() {
    let _lock = lock_machine();
    let (fixture, _) = create_network_with_credit();
    let network = fixture.client.network().clone();
    let (id, keys) = mojave_node::ValidatorKeys::load_for_network(
        &fixture.get_path("h4/validators/0-3/validator.key"),
        &network,
    )
    .unwrap();
    let mut endpoint = Endpoint::new(EndpointConfig {
        network: network.clone(),
        identity: Identity::Validator(id, keys.secret_key),
        listener: Some(mojave_node::bind_listener(&network.find_address(id).unwrap(), None).unwrap()),
        emulation: None,
        limits: Limits { uses_datagrams: false, ..Limits::default() },
    })
    .unwrap();
    // Release 0.2.0 encodes it so: tag 0, the nonce, the generation, and no disk, certificate or handover.
    let summary = (0u8, Digest([1; 32]), (0u64, network.compute_generation_id()), [0u8; 2], 0u32);
    let mut plan = fixture.start_command(&format!("restore plan {ARCHIVE_OPTION} --directory h1"));
    wait_until("the plan has ended", || {
        let mut clients = Vec::new();
        let mut collect_client = |event: Event<'_>| {
            if let Event::Frame { from, .. } = event {
                clients.push(from);
            }
        };
        endpoint.poll(Some(Duration::from_millis(10)), &mut collect_client).unwrap();
        for client in clients {
            endpoint.send(client, Lane::Data, &encode_frame(SUMMARY_CALL_ID, &summary));
        }
        endpoint.flush();
        plan.try_wait().unwrap().is_some()
    });
    let text = String::from_utf8(plan.wait_with_output().unwrap().stderr).unwrap();
    assert!(text.contains("validators 0-3 run `mojave restore` of release 0.2.0"), "{text}");
    assert_eq!(mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(), 0);
}

//! Protocol activation and credential revocation.

use mojave_crypto::PublicKey;
use mojave_execution::ExecutionError;
use mojave_types::PlanRejection::*;
use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::harness::*;

const V1: ProtocolVersion = ProtocolVersion::V1;
const V2: ProtocolVersion = ProtocolVersion::V2;
const DAY_MS: u64 = 24 * 3_600_000;

/// `ignored` are validators of shard 1.
fn build_activation(version: ProtocolVersion, ignored: &[u8]) -> PlanAction {
    let ignored =
        ignored.iter().map(|index| ValidatorId { shard: ShardId(1), index: ValidatorIndex(*index) });
    PlanAction::ActivateProtocol { version, ignored_validators: ignored.collect() }
}

fn build_revocation(index: usize, expires_at_ms: u64) -> PlanAction {
    PlanAction::RevokeCredential {
        key: PublicKey(mojave_crypto::hash_bulk(&index.to_le_bytes()).0),
        expires_at_ms,
    }
}

/// Commits `item` on shard 1, and returns the error with which both replicas halt.
fn commit_halting_item(test: &mut TestNetwork, item: Item) -> ExecutionError {
    for item in [item, Item::Tick] {
        test.now_ms += DAY_MS;
        assert!(test.commit(1, vec![item]).is_empty());
    }
    test.get_executor(1).get_error().unwrap()
}

#[test]
fn activation_needs_the_support_of_all_validators_but_f_ignored_ones() {
    let mut test = TestNetwork::with_protocol(2, V1);
    test.report_version(0, 0..4, V2);
    test.report_version(1, 0..2, V2);
    test.drain();
    assert_eq!(test.get_control_view().supported_versions, [[V2; 4], [V2, V2, V1, V1]]);
    assert_eq!(test.decide_plan(build_activation(V2, &[2, 3])), Some(UnsupportedVersion));

    test.report_version(1, 2..4, V2);
    test.report_version(1, 3..4, V1);
    test.drain();
    assert_eq!(test.get_executor(1).get_reported_version(ValidatorIndex(2)), V2);
    for (action, expected) in [
        (build_activation(V2, &[]), Some(UnsupportedVersion)),
        (build_activation(V2, &[2]), Some(UnsupportedVersion)),
        (build_activation(V2, &[3, 3]), Some(Malformed)),
        (build_activation(V2, &[3, 4]), Some(Malformed)),
        (build_activation(ProtocolVersion(3), &[3]), Some(UnsupportedVersion)),
        (build_activation(V2, &[3]), None),
        (build_activation(V2, &[3]), Some(VersionNotHigher)),
        (build_activation(V1, &[]), Some(VersionNotHigher)),
    ] {
        assert_eq!(test.decide_plan(action.clone()), expected, "{action:?}");
    }
    test.verify_history();
}

#[test]
fn planner_cannot_change_the_configuration() {
    let mut test = TestNetwork::with_protocol(1, V1);
    test.report_version(0, 0..4, V2);
    for action in [build_activation(V2, &[]), build_revocation(0, u64::MAX)] {
        let plan =
            Plan { number: 0, expires_at_ms: u64::MAX, action }.sign(&test.network, &derive_key("planner"));
        test.commit(0, vec![Item::Plan(Box::new(plan))]);
        assert_eq!(test.get_control_view().verdicts.last().unwrap().rejection, Some(Unauthorized));
    }
    assert_eq!(*test.get_executor(0).get_system_config(), SystemConfig::default());
}

#[test]
fn configuration_travels_with_the_epoch_marker_and_survives_restarts() {
    let mut test = TestNetwork::with_protocol(3, V1);
    test.start_activation();
    assert!(test.relay(0, 1));
    assert_eq!(test.get_executor(2).get_system_config().protocol_version, V1);
    assert!(test.relay(1, 2));
    let config = SystemConfig { protocol_version: V2, ..SystemConfig::default() };
    let block = test.shards[2].blocks.last().unwrap();
    assert_eq!(block.header.epoch, Epoch(1));
    assert_eq!(
        block.events,
        [ShardEvent::EpochStarted { moves: Vec::new() }, ShardEvent::SystemConfigChanged(config.clone())]
    );

    test.wait_for_snapshots();
    for shard in 0..3 {
        test.restart_secondary(shard);
        test.sync_secondary(shard);
        assert_eq!(*test.shards[usize::from(shard)].secondary.executor.get_system_config(), config);
    }
    assert_eq!(test.get_control_view().system_config, config);
    test.move_bucket(BucketId(1), 2);
    test.verify_history();
}

#[test]
fn outdated_release_halts_at_the_activation_and_a_newer_one_resumes() {
    let mut test = TestNetwork::with_protocol(2, V1);
    let expected = ExecutionError::UnsupportedVersion { active: V2, supported: V1 };
    test.shards[1].secondary.executor.set_supported_version(V1);
    test.start_activation();
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    assert!(test.relay(0, 1));
    assert_eq!(test.shards[1].secondary.executor.get_error(), Some(expected));

    test.restart_secondary(1);
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 7);
    assert_eq!(test.shards[1].secondary.executor.get_header(), test.shards[1].primary.executor.get_header());
    test.wait_for_snapshots();
    test.sync_secondary(1);
    test.shards[1].secondary.executor.set_supported_version(V1);
    assert_eq!(test.shards[1].secondary.executor.get_error(), Some(expected));
}

#[test]
fn unknown_version_halts_the_control_shard() {
    let mut test = TestNetwork::new(1);
    let (active, supported) = (ProtocolVersion(ProtocolVersion::LATEST.0 + 1), ProtocolVersion::LATEST);
    test.report_version(0, 0..4, active);
    let plan = test.build_plan(build_activation(active, &[]));
    assert!(test.commit(0, vec![plan]).is_empty());
    assert_eq!(
        test.get_executor(0).get_error(),
        Some(ExecutionError::UnsupportedVersion { active, supported })
    );
}

#[test]
fn undecodable_message_halts_and_is_never_acknowledged() {
    let mut test = TestNetwork::new(2);
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    let Some(Item::Bundle(mut bundle)) = test.build_missing_bundle(0, 1) else { panic!("expected a bundle") };
    // A message of one byte, the tag of a future variant.
    bundle.run.segments[0].extend([1, 0, 0, 0, 200]);
    let error = commit_halting_item(&mut test, Item::Bundle(bundle));
    assert_eq!(error, ExecutionError::UndecodableMessage { sender: ShardId(0), sequence: 0 });
    assert_eq!(test.get_executor(1).get_channel_progress(ShardId(0)).received_count, 0);
    assert_eq!(test.get_executor(1).read(Height(0), &Query::Account(to)), None);
    test.shards[1].primary.restart();
    assert_eq!(test.get_balance(to), INITIAL_BALANCE);
}

#[test]
fn changing_reports_do_not_fill_the_channel_to_a_stopped_control_shard() {
    let mut test = TestNetwork::new(2);
    (3..=100).for_each(|version| test.report_version(1, 0..1, ProtocolVersion(version)));
    assert_eq!(test.get_executor(1).get_channel_progress(CONTROL_SHARD).sent_count, 1);
    test.drain();
    assert_eq!(test.get_control_view().supported_versions[1][0], ProtocolVersion(100));
}

#[test]
fn revocations_reach_every_shard_and_are_bounded_and_pruned() {
    check_revocation_limit(ProtocolVersion::V3, MAX_REVOKED_CREDENTIALS - 1);
    check_revocation_limit(ProtocolVersion::V4, MAX_REVOKED_CREDENTIALS);
}

#[test]
fn revocation_outlasts_a_jump_of_ledger_time() {
    let mut test = TestNetwork::new(2);
    let expires_at_ms = test.now_ms + DAY_MS / 2;
    assert_eq!(test.decide_plan(build_revocation(0, expires_at_ms)), None);
    test.now_ms += 2 * DAY_MS;
    assert_eq!(test.decide_plan(build_revocation(1, expires_at_ms)), None);
    test.drain();
    assert_eq!(test.get_executor(1).get_system_config().revoked_credentials.len(), 2);
    test.verify_history();
}

/// `expected_count` revocations remain when two of a full list have expired, and one is added.
fn check_revocation_limit(version: ProtocolVersion, expected_count: usize) {
    let mut test = TestNetwork::with_protocol(2, version);
    let expires_at_ms = test.now_ms + DAY_MS;
    let build_plan = |index: usize| {
        let action = build_revocation(index, if index < 2 { expires_at_ms } else { u64::MAX });
        let plan = Plan { number: index as u64, expires_at_ms, action };
        Item::Plan(Box::new(plan.sign(&test.network, &derive_key("operator"))))
    };
    test.commit(0, (0..MAX_REVOKED_CREDENTIALS).map(build_plan).collect());
    let count_revocations = |test: &mut TestNetwork| {
        test.drain();
        let config = test.get_control_view().system_config;
        assert_eq!(*test.get_executor(1).get_system_config(), config);
        config.revoked_credentials.len()
    };
    let extra = build_revocation(MAX_REVOKED_CREDENTIALS, u64::MAX);
    assert_eq!(test.decide_plan(extra.clone()), Some(TooManyRevocations));
    // A repeated revocation never shortens the first.
    assert_eq!(test.decide_plan(build_revocation(2, 0)), None);
    assert_eq!(count_revocations(&mut test), MAX_REVOKED_CREDENTIALS);

    test.now_ms += 2 * DAY_MS;
    assert_eq!(test.decide_plan(extra), None);
    assert_eq!(count_revocations(&mut test), expected_count);
    let revocations = test.get_control_view().system_config.revoked_credentials;
    assert_eq!(
        revocations.values().filter(|time_ms| **time_ms == u64::MAX).count(),
        MAX_REVOKED_CREDENTIALS - 1
    );
    test.verify_history();
}

#[test]
fn plans_of_a_revoked_planner_key_are_ignored_from_protocol_4_on() {
    for (version, expected_move_count) in [(ProtocolVersion::V3, 0), (ProtocolVersion::V4, 1)] {
        let mut test = TestNetwork::with_protocol(2, version);
        let key = test.network.genesis.planner_key;
        assert_eq!(test.decide_plan(PlanAction::RevokeCredential { key, expires_at_ms: u64::MAX }), None);
        test.drain();
        let action = PlanAction::Abort(test.start_move(BucketId(0), 1));
        let plan = Plan { number: test.get_control_view().next_plan_number, expires_at_ms: u64::MAX, action };
        test.commit(0, vec![Item::Plan(Box::new(plan.sign(&test.network, &derive_key("planner"))))]);
        assert_eq!(test.get_control_view().moves.len(), expected_move_count);
    }
}

/// Returns a network that has activated `version` from protocol 4, and a payment with a unique reference on shard 1.
fn activate_checkpoints(version: ProtocolVersion) -> (TestNetwork, SignedRequest) {
    let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V4);
    (0..2).for_each(|shard| test.report_version(shard, 0..4, version));
    test.drain();
    assert_eq!(test.decide_plan(build_activation(version, &[])), None);
    test.drain();
    let [to, sender] = test.get_wallets();
    let mut request = test.build_request(sender, Operation::Transfer { to, amount: 1 });
    request.reference = Some(Reference { id: ReferenceId([1; 16]), code: 0, is_unique: true });
    let signed = test.sign_with(request, &test.get_genesis_key(sender));
    (test, signed)
}

fn attest_archive(test: &mut TestNetwork, shard: u16, index: u8) {
    test.commit_from(shard, vec![(ValidatorIndex(index), Item::Attestation(Attestation::ArchiveRestorable))]);
}

#[test]
fn new_operations_wait_until_f_plus_1_validators_attest_a_restorable_archive() {
    let (mut test, payment) = activate_checkpoints(ProtocolVersion::V6);
    let [to, sender] = test.get_wallets();
    assert_eq!(test.run(sender, Operation::Transfer { to, amount: 1 }), Status::Settled);
    // A faulty validator attests at once, and repeatedly.
    for _ in 0..2 {
        attest_archive(&mut test, 1, 3);
        assert_eq!(test.submit(&payment), Err(OverloadCause::NotReady.into()));
        test.wait_for_snapshots();
        test.restart_secondary(1);
    }
    assert!(test.get_executor(1).lacks_archive_attestation(ValidatorIndex(0)));
    attest_archive(&mut test, 1, 0);
    assert!(!test.get_executor(1).lacks_archive_attestation(ValidatorIndex(1)));
    assert_eq!(test.settle(&payment).status, Status::Settled);
    test.verify_history();
}

/// An open bug of a released protocol: a replay of entries ends before that payment.
#[test]
#[should_panic(expected = "has executed a new operation")]
fn new_operations_of_protocol_5_wait_for_a_restorable_archive() {
    let (mut test, payment) = activate_checkpoints(ProtocolVersion::V5);
    assert!(test.submit(&payment).is_err(), "the shard has executed a new operation");
}

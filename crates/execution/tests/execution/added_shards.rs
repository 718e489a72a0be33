//! Adding a shard, and draining one.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_types::testing::{build_genesis, build_handover, certify_header, derive_key, replace_member};
use mojave_types::*;

use crate::harness::*;
use crate::proposals::assert_refused;

impl TestNetwork {
    /// Returns the approved proposal of the next shard, after `edit`.
    pub fn build_addition(&mut self, edit: impl FnOnce(&mut ShardAddition)) -> SignedProposal {
        let start = self.get_governance_view().next_shard;
        let mut members = build_genesis(start.shard.0 + 1, 4).committees[start.shard.index()].to_members();
        members.iter_mut().for_each(|member| member.address = "host:1".to_owned());
        let names = Vec::from_iter((0..4).map(|index| format!("validator {}-{index}", start.shard)));
        let mut addition = ShardAddition { members, start };
        edit(&mut addition);
        let names = Vec::from_iter(names.iter().map(String::as_str).chain(["operator"]));
        self.build_proposal(Change::AddShard(addition), &names, 3)
    }

    /// Adds a shard on the control shard, and starts its replicas. No other shard has heard of it yet.
    pub fn add_shard(&mut self) -> u16 {
        let signed = self.build_addition(|_| {});
        self.decide_proposal(&signed).unwrap();
        let governance = Governance::clone(self.get_executor(0).get_governance());
        self.start_added_shard(Arc::new(self.network.with_governance(governance)))
    }

    /// Makes shard 2 of three drain, and starts the moves of all its buckets to shard 0.
    pub fn start_drain(&mut self) {
        self.propose_change(Change::RetireShard(ShardId(2)), &["operator"], 3).unwrap();
        let route =
            |bucket| BucketMove { bucket: BucketId(bucket), source: ShardId(2), destination: ShardId(0) };
        assert_eq!(self.decide_plan(PlanAction::Move((2..4096).step_by(3).map(route).collect())), None);
    }
}

#[test]
fn added_shard_takes_buckets_and_serves_requests() {
    let mut test = TestNetwork::new(2);
    let [alice, bob] = test.get_wallets();
    test.move_bucket(alice.bucket(), 1);
    test.wait_for_snapshots();
    let (first, second) = (test.add_shard(), test.add_shard());
    test.drain();
    test.move_bucket(alice.bucket(), first);
    test.move_bucket(bob.bucket(), second);
    for shard in 0..4 {
        test.restart_secondary(shard);
    }
    assert_eq!(test.run(alice, Operation::Transfer { to: bob, amount: 7 }), Status::Settled);
    test.wait_for_snapshots();
    for shard in 0..4 {
        test.sync_secondary(shard);
    }
    test.buy_ticket(alice, 3);
    test.move_bucket(alice.bucket(), 0);
    test.verify_history();
}

#[test]
fn added_shard_whose_clocks_lag_takes_an_order_rate_with_its_introduction() {
    let mut test = TestNetwork::new(1);
    let (event, holder) = (test.get_genesis_event(), test.get_wallet(2));
    let limits = OrderLimits { orders_per_s: Some(40), max_holds_per_account: None };
    assert_eq!(
        test.run(event.issuer, Operation::SetOrderLimits { event_number: 0, limits }),
        Status::Settled
    );
    let added = test.add_shard();
    test.clock_lags_ms[usize::from(added)] = 200;
    test.drain();
    test.move_bucket(holder.bucket(), added);
    test.buy_ticket(holder, 0);
    test.verify_history();
}

#[test]
fn added_shard_takes_no_bucket_before_every_shard_has_introduced_it() {
    let mut test = TestNetwork::new(3);
    let (event, holder) = (test.get_genesis_event(), test.get_wallet(2));
    let ticket = test.buy_ticket(holder, 0);
    let added = test.add_shard();
    // Shard 1 has the issuer, and announces the cancellation before it has heard of the new shard.
    let cancellation = test.sign(event.issuer, Operation::CancelEvent { event_number: event.number });
    test.submit(&cancellation).unwrap();
    test.start_move(holder.bucket(), added);
    test.drain_shards(&[0, 2, added]);
    assert_eq!(test.find_active_shard(holder.bucket()), Some(2));
    test.drain_shards(&[0, 1, 2]);
    assert_eq!(test.get_final_entry(cancellation.request.key).status, Status::Settled);
    test.drain();
    assert_eq!(test.find_active_shard(holder.bucket()), Some(added));
    let listing = Operation::ListTicket { ticket, price: 1 };
    assert_eq!(test.run(holder, listing), Status::Rejected(RejectCode::EventCancelled));
    test.verify_history();
}

#[test]
fn bundle_of_an_added_shard_is_valid_whether_or_not_a_validator_knows_the_shard() {
    let mut test = TestNetwork::new(1);
    let unaware = test.network.clone();
    let added = test.add_shard();
    test.relay(0, added);
    let item = test.build_missing_bundle(added, 0).unwrap();
    let bare = Item::Bundle(Box::new(item.get_bundle().unwrap().clone()));
    let mut rng = <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(0);
    for network in [&unaware, &test.network] {
        let verifier = ItemVerifier { network, shard: CONTROL_SHARD };
        let results = verifier.verify_each(vec![item.clone(), bare.clone()], &mut rng);
        assert_eq!(Vec::from_iter(results.map(|result| result.is_ok())), [true, false]);
    }
    let certificate = certify_header(&test.network, test.shards[1].blocks[0].header.clone());
    assert_eq!(certificate.verify(&unaware, &mut rng), Err(ProofError::UnknownShard(ShardId(1))));
}

#[test]
fn drained_shard_retires_after_its_last_late_receipt_and_nothing_waits_for_it() {
    let mut test =
        TestNetwork::with_parameters(3, Parameters { max_concurrent_moves: 4096, ..Parameters::default() });
    let ([_, _, payee], event) = (test.get_wallets(), test.get_genesis_event());
    let is_retired =
        |test: &mut TestNetwork, shard| test.get_executor(shard).get_network().is_retired(ShardId(2));
    test.start_move(BucketId(0), 2);
    test.propose_change(Change::RetireShard(ShardId(2)), &["operator"], 3).unwrap();
    test.drain();
    assert_eq!(test.find_active_shard(BucketId(0)), Some(0));
    let route = |bucket| BucketMove { bucket: BucketId(bucket), source: ShardId(2), destination: ShardId(0) };
    assert_eq!(test.decide_plan(PlanAction::Move((2..4096).step_by(3).map(route).collect())), None);
    // Shard 1 hears of no move, and pays to the old owner.
    test.drain_shards(&[0, 2]);
    let payment = test.sign(test.get_wallet(1), Operation::Transfer { to: payee, amount: 7 });
    test.submit(&payment).unwrap();
    assert!(!is_retired(&mut test, 0));
    test.drain();
    assert_eq!(test.get_final_entry(payment.request.key).status, Status::Settled);
    assert!(is_retired(&mut test, 0) && is_retired(&mut test, 1));

    test.restart_secondary(1);
    let added = test.add_shard();
    let cancellation = test.sign(event.issuer, Operation::CancelEvent { event_number: event.number });
    test.submit(&cancellation).unwrap();
    test.start_move(payee.bucket(), added);
    test.drain_shards(&[0, 1, added]);
    assert_eq!(test.get_final_entry(cancellation.request.key).status, Status::Settled);
    assert_eq!(test.find_active_shard(payee.bucket()), Some(added));
    test.verify_history();
}

#[test]
fn invalid_additions_and_drains_are_refused() {
    let mut test = TestNetwork::new(2);
    type Edit = fn(&mut ShardAddition);
    let edits: [(Edit, &str); 6] = [
        (|addition| _ = addition.members.pop(), "must have 4 validators for a quorum, got 3"),
        (|addition| addition.members[1] = addition.members[0].clone(), "repeated"),
        (
            |addition| addition.members[1].public_key = testing::derive_key("validator 1-1").public_key(),
            "is or was",
        ),
        (
            |addition| addition.members[1].public_key = testing::derive_key("absent").public_key(),
            "the keys that it names",
        ),
        (|addition| addition.members[1].address.clear(), "host:port"),
        (|addition| addition.start.generation = 1, "create it again"),
    ];
    for (edit, reason) in edits {
        let signed = test.build_addition(edit);
        assert_refused(test.decide_proposal(&signed), reason);
    }
    for shard in [0, 2] {
        assert_refused(
            test.propose_change(Change::RetireShard(ShardId(shard)), &["operator"], 3),
            "must be above 0",
        );
    }
    assert_refused(
        test.propose_change(Change::RetireShard(ShardId(1)), &["operator"], 2),
        "validators of shard 0",
    );
    test.propose_change(Change::RetireShard(ShardId(1)), &["operator"], 3).unwrap();
    let route = BucketMove { bucket: BucketId(0), source: ShardId(0), destination: ShardId(1) };
    assert_eq!(test.decide_plan(PlanAction::Move(vec![route])), Some(PlanRejection::Malformed));
    test.move_bucket(BucketId(1), 0);
    test.verify_history();
}

#[test]
fn governance_stores_only_the_approvals_that_count() {
    let mut test = TestNetwork::new(1);
    let expected = test.build_addition(|_| {});
    let mut padded = expected.clone();
    (0..100).for_each(|index| padded.add_approval(&derive_key(&format!("stranger {index}"))));
    padded.approvals.extend(expected.approvals.repeat(20));
    test.decide_proposal(&padded).unwrap();
    assert_eq!(test.get_executor(0).get_governance().additions, [expected]);
}

#[test]
fn drained_shard_sends_the_timeout_of_its_cart_before_it_retires() {
    [ProtocolVersion::V5, ProtocolVersion::V6].into_iter().for_each(retire_shard_with_undecided_cart);
}

fn retire_shard_with_undecided_cart(protocol_version: ProtocolVersion) {
    let parameters = Parameters {
        max_concurrent_moves: 4096,
        record_retention_ms: CART_TIMEOUT_MS / 4,
        max_id_lead_ms: 1000,
        snapshot_interval_ms: 1000,
        ..Parameters::default()
    };
    let mut test =
        TestNetwork::from_genesis(Genesis { protocol_version, parameters, ..build_test_genesis(3, 24) });
    let [_, payee, buyer] = test.get_wallets();
    let cart = test.sign(buyer, Operation::Cart { legs: vec![CartLeg::Payment { to: payee, amount: 7 }] });
    assert_eq!(test.submit(&cart).unwrap().status, Status::Saved);
    test.start_drain();
    test.drain_shards(&[0, 2]);
    // Shard 1 hears of the move before the leg, and its answer to shard 0 is delayed.
    while test.relay(0, 1) {}
    for _ in 0..CART_TIMEOUT_MS / 1000 + 2 {
        test.now_ms += 1000;
        if let Some(task) = test.get_executor(2).borrow_sealed().get_pending_seal() {
            let item =
                Item::Attestation(Attestation::Sealed { height: task.height, root: Default::default() });
            test.commit_from(2, (0..3).map(|index| (ValidatorIndex(index), item.clone())).collect());
        }
        test.drain_shards(&[1, 2]);
        test.drain_shards(&[0, 2]);
    }
    assert!(test.get_executor(0).get_network().is_retired(ShardId(2)));
    let Answer::Reserves(reserves) = test.read(Query::Reserves(buyer)) else { panic!("expected reserves") };
    assert_eq!(reserves.compute_total(), 0);
}

#[test]
fn keys_of_a_retired_shard_change_no_record_and_delay_no_restore() {
    let mut test =
        TestNetwork::with_parameters(3, Parameters { max_concurrent_moves: 4096, ..Parameters::default() });
    test.start_drain();
    test.drain();
    assert!(test.get_executor(0).get_network().is_retired(ShardId(2)));
    let (network, addition) = (test.network.clone(), test.build_addition(|_| {}));
    let members = replace_member(&network, ValidatorId { shard: ShardId(2), index: ValidatorIndex(0) });
    let handover = build_handover(&network, test.get_executor(2).get_header().clone(), members.clone());
    let items = vec![
        test.build_bundle(2, 0, 0, MAX_BUNDLE_SEGMENT_BYTES),
        Item::Handover(Box::new(OrderedHandover { signers: None, handover })),
    ];
    assert_eq!(test.get_executor(0).list_source_blocks(&network, 0, items.iter()), []);
    test.commit(0, items);
    test.decide_proposal(&addition).unwrap();
    let replacement = Change::ReplaceCommittee { shard: ShardId(2), members };
    assert_refused(test.propose_change(replacement, &["operator"], 3), "shard 2: it has retired");
}

#[test]
fn key_of_a_retired_shard_announces_no_address_from_protocol_6() {
    for protocol_version in [ProtocolVersion::V5, ProtocolVersion::V6] {
        let parameters = Parameters { max_concurrent_moves: 4096, ..Parameters::default() };
        let mut test =
            TestNetwork::from_genesis(Genesis { protocol_version, parameters, ..build_test_genesis(3, 24) });
        let announce_address = |test: &mut TestNetwork, name: &str| {
            let change = Change::SetAddress {
                validator_key: derive_key(name).public_key(),
                address: "a:1".to_owned(),
            };
            test.propose_change(change, &[name], 0)
        };
        test.start_drain();
        assert_eq!(
            announce_address(&mut test, "validator 2-0"),
            Ok(()),
            "a draining shard needs its address"
        );
        test.drain();
        assert!(test.get_executor(0).get_network().is_retired(ShardId(2)));
        assert_eq!(announce_address(&mut test, "validator 1-0"), Ok(()));
        match announce_address(&mut test, "validator 2-0") {
            result if protocol_version == ProtocolVersion::V5 => assert_eq!(result, Ok(())),
            result => assert_refused(result, "belongs to a retired shard"),
        }
    }
}

#[test]
fn shard_is_added_beside_a_governance_that_exceeds_a_segment() {
    for protocol_version in [ProtocolVersion::V5, ProtocolVersion::V6] {
        let mut test = TestNetwork::with_protocol(2, protocol_version);
        // Each former operator key keeps its list of credentials, so the governance grows faster than by additions.
        let client_keys =
            BTreeSet::from_iter((0..1800).map(|index| derive_key(&format!("client {index}")).public_key()));
        let former_names = Vec::from_iter((0..6).map(|index| format!("former operator {index}")));
        let list_keys =
            |names: &[String]| Vec::from_iter(names.iter().map(|name| derive_key(name).public_key()));
        let all_names = [vec!["operator".to_owned()], former_names.clone()].concat();
        let approvers = Vec::from_iter(all_names.iter().map(String::as_str));
        for keys in [list_keys(&all_names), list_keys(&all_names[..1])] {
            test.propose_change(Change::SetOperatorKeys { keys, threshold: 1 }, &approvers, 3).unwrap();
        }
        for issuer in list_keys(&former_names) {
            let change = Change::LimitCredentials { issuer, client_keys: client_keys.clone() };
            test.propose_change(change, &["operator"], 0).unwrap();
        }
        test.drain();
        assert!(encode(&**test.get_executor(0).get_governance()).len() > MAX_BUNDLE_SEGMENT_BYTES);
        if protocol_version == ProtocolVersion::V5 {
            let signed = test.build_addition(|_| {});
            assert_refused(test.decide_proposal(&signed), "activate protocol 6");
            continue;
        }
        let added = test.add_shard();
        test.drain_shards(&[0, 1]);
        // The parts of two introductions interleave, and a snapshot has the first ones.
        for source in [0, 1] {
            let bundle = test.build_bundle(source, added, 0, 1);
            test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
            test.commit(added, vec![bundle]);
        }
        test.sync_secondary(added);
        assert_eq!(test.get_executor(added).get_header().epoch, Epoch::default());
        test.drain();
        let governance = test.get_executor(0).get_governance().clone();
        assert_eq!(*test.get_executor(added).get_governance(), governance);
        let [alice] = test.get_wallets();
        test.move_bucket(alice.bucket(), added);
        test.buy_ticket(alice, 3);
        test.verify_history();
    }
}

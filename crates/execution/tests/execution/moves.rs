//! The move protocol, step by step. Wallet i starts in bucket i on shard i modulo the shard count.

use mojave_crypto::Digest;
use mojave_state::keys::get_backlog_partition;
use mojave_types::Status::{Saved, Settled};
use mojave_types::storage::Partition;
use mojave_types::*;

use crate::harness::*;

const BUCKET: BucketId = BucketId(1);

/// Moves `BUCKET` from shard 1 towards shard 2 until the destination has sent `Ready`.
fn advance_to_ready(test: &mut TestNetwork) -> MoveId {
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2) && test.attest(2));
    id
}

/// Continues until the control shard has started the new epoch.
fn advance_to_switch(test: &mut TestNetwork) {
    advance_to_ready(test);
    assert!(test.relay(2, 1) && test.relay(1, 0));
    assert_eq!(test.get_executor(0).get_header().epoch, Epoch(1));
}

fn abort_move(test: &mut TestNetwork, id: MoveId) {
    let plan = test.build_plan(PlanAction::Abort(id));
    assert_eq!(test.commit(0, vec![plan])[0].events.last(), Some(&ShardEvent::MoveAborted { id }));
}

fn count_rows(test: &TestNetwork, shard: usize, partition: Partition) -> usize {
    test.shards[shard].primary.read_partitions(&[partition]).0.len()
}

fn list_tasks(test: &mut TestNetwork, shard: u16) -> Vec<MoveTask> {
    test.get_executor(shard).list_move_tasks(ValidatorIndex(3))
}

#[test]
fn changes_during_the_copy_arrive_and_the_old_copy_is_deleted() {
    let mut test = TestNetwork::new(3);
    let [_, holder, _, _, neighbor] = test.get_wallets();
    let [sent_ticket, listed_ticket] = [0, 1].map(|seat| test.buy_ticket(holder, seat));
    let event = sent_ticket.event;
    let id = advance_to_ready(&mut test);

    let requests = [
        test.sign(holder, Operation::TransferTicket { ticket: sent_ticket, to: neighbor }),
        test.sign(holder, Operation::ListTicket { ticket: listed_ticket, price: 10 }),
        test.sign(neighbor, build_purchase(event.issuer, event, &[2], 5000)),
    ];
    test.commit(1, requests.clone().map(Item::Request).to_vec());
    test.drain();
    assert_eq!(test.find_active_shard(BUCKET), Some(2));
    assert_eq!(test.get_ticket_state(holder, sent_ticket), None);
    assert_eq!(test.submit(&requests[0]).unwrap().step, Step::Replay);
    assert_eq!(test.run(neighbor, build_purchase(holder, event, &[1], 10)), Settled);
    let second_sale = test.run(holder, build_purchase(event.issuer, event, &[2], 5000));
    assert_eq!(second_sale, Status::Rejected(RejectCode::SeatUnavailable));

    test.wait_for_snapshots();
    assert_eq!(count_rows(&test, 1, Partition::for_genesis(BUCKET)), 0);
    assert!(test.shards[2].primary.live_partitions.contains(&Partition::for_move(id)));
    assert_eq!((list_tasks(&mut test, 1), list_tasks(&mut test, 2)), (vec![], vec![]));
    test.verify_history();
}

#[test]
fn staged_move_switches_without_its_source_which_sends_the_backlog_at_the_cut() {
    let mut test = TestNetwork::new(3);
    let [_, sender, _, _, to] = test.get_wallets();
    advance_to_ready(&mut test);
    let signed = test.sign(sender, Operation::Transfer { to, amount: 5 });
    test.submit(&signed).unwrap();
    assert!(test.relay(2, 0));
    assert_eq!(test.get_executor(0).get_header().epoch, Epoch(1));
    // The marker overtakes `Ready`.
    assert!(test.relay(0, 1) && test.relay(1, 2));
    assert_eq!(test.submit_to(2, &signed).unwrap().step, Step::Replay);
    assert_eq!(test.get_balance(sender), INITIAL_BALANCE - 5);
    test.wait_for_snapshots();
    test.verify_history();
}

#[test]
fn slow_or_busy_move_switches_only_once_its_backlog_is_sent() {
    for (request_count, copy_ms) in [(1, 11_000), (1000, 3000)] {
        let mut test = TestNetwork::new(3);
        let [_, sender, _, _, to] = test.get_wallets();
        let requests = (0..request_count).map(|_| test.sign(sender, Operation::Transfer { to, amount: 1 }));
        let items = requests.map(Item::Request).collect();
        test.commit(1, items);
        test.now_ms += 500;
        test.commit(1, vec![Item::Tick]);
        test.drain();
        advance_to_ready(&mut test);
        test.now_ms += copy_ms;
        assert!(test.relay(2, 0));
        assert_eq!(test.get_executor(0).get_header().epoch, Epoch(0));
        test.drain();
        assert_eq!(test.find_active_shard(BUCKET), Some(2));
        test.verify_history();
    }
}

#[test]
fn cut_falls_between_two_items_of_one_commit() {
    let mut test = TestNetwork::new(3);
    let [_, sender, _, _, to] = test.get_wallets();
    advance_to_switch(&mut test);
    let [before, after] = [1, 2].map(|amount| test.sign(sender, Operation::Transfer { to, amount }));
    let marker = test.build_missing_bundle(0, 1).unwrap();
    let blocks = test.commit(1, vec![Item::Request(before.clone()), marker, Item::Request(after.clone())]);

    assert_eq!(
        blocks.iter().map(|block| (block.header.epoch.0, block.entries.len())).collect::<Vec<_>>(),
        [(0, 2), (1, 0)]
    );
    let wrong_shard = Refusal::WrongShard { owner: ShardId(2) };
    assert_eq!(
        blocks[1].refusals,
        [mojave_execution::RefusedItem {
            key: after.request.key,
            account: sender,
            signature: Some(after.signature),
            refusal: wrong_shard
        }]
    );
    let cut_height = blocks[1].header.height;
    assert_eq!(test.read_at(1, cut_height, Query::Account(sender)), Some(Answer::Refused(wrong_shard)));

    assert!(test.relay(1, 2));
    assert_eq!(test.submit_to(2, &before).unwrap().step, Step::Replay);
    assert_eq!(test.submit_to(2, &after).unwrap().status, Saved);
    test.drain();
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 3);
    test.verify_history();
}

#[test]
fn early_receipts_are_parked_until_the_handoff() {
    let mut test = TestNetwork::new(3);
    let [remote_sender, recipient, local_sender] = test.get_wallets();
    advance_to_switch(&mut test);
    let remote = test.sign(remote_sender, Operation::Transfer { to: recipient, amount: 5 });
    test.submit(&remote).unwrap();
    assert!(test.relay(0, 2));
    let local = test.sign(local_sender, Operation::Transfer { to: recipient, amount: 6 });
    test.now_ms += 60_000;
    test.submit(&local).unwrap();
    test.sync_secondary(2);

    assert_eq!(test.get_executor(2).get_header().totals.parked, Value { money: 11, tickets: 0 });
    let early = test.sign(recipient, Operation::FreezeAccount);
    assert!(matches!(test.submit_to(2, &early), Err(Refusal::Migrating { .. })));
    test.drain();
    assert_eq!(test.get_executor(2).get_header().totals.parked, Value::default());
    assert_eq!(test.get_balance(recipient), INITIAL_BALANCE + 11);
    assert_eq!(test.get_record(local.request.key, recipient).unwrap().status, Settled);
    test.verify_history();
}

#[test]
fn receipt_outlives_two_moves_and_one_commit_starts_both_epochs() {
    for last_owner in [0, 1] {
        let mut test = TestNetwork::new(4);
        let [_, recipient, _, sender] = test.get_wallets();
        let signed = test.sign(sender, Operation::Transfer { to: recipient, amount: 5 });
        test.submit(&signed).unwrap();
        for destination in [2, last_owner] {
            test.start_move(BUCKET, destination);
            test.drain_shards(&[0, 1, 2]);
            assert_eq!(test.find_active_shard(BUCKET), Some(destination));
        }
        let markers = test.build_missing_bundle(0, 3).unwrap();
        assert_eq!(
            test.commit(3, vec![markers]).iter().map(|block| block.header.epoch.0).collect::<Vec<_>>(),
            [0, 1, 2]
        );

        test.wait_for_snapshots();
        test.restart_secondary(last_owner);
        assert_eq!(test.get_final_entry(signed.request.key).status, Settled);
        assert_eq!(test.get_balance(recipient), INITIAL_BALANCE + 5);
        test.verify_history();
    }
}

#[test]
fn control_shard_is_source_and_destination() {
    let mut test = TestNetwork::new(2);
    let [wallet, other] = test.get_wallets();
    for destination in [1, 0, 1] {
        test.move_bucket(wallet.bucket(), destination);
        assert_eq!(test.run(wallet, Operation::Transfer { to: other, amount: 1 }), Settled);
    }
    assert_eq!(test.get_balance(wallet), INITIAL_BALANCE - 3);
    test.verify_history();
}

#[test]
fn manifest_leaves_with_the_snapshot_and_no_attestation_sends_another() {
    let mut test = TestNetwork::new(3);
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.relay(1, 2));
    let [MoveTask::Stage { manifest, exporters, .. }] = list_tasks(&mut test, 2)[..] else {
        panic!("expected one Stage task")
    };
    assert!(manifest.size_bytes > 0 && exporters.len() == 2);
    let attestation = Item::Attestation(Attestation::Exported { id, manifest });
    let items = (0..4).map(|index| (ValidatorIndex(index), attestation.clone())).collect();
    assert_eq!(test.commit_from(1, items)[0].sent, []);
    test.drain();
    assert_eq!(test.find_active_shard(BUCKET), Some(2));
    test.verify_history();
}

#[test]
fn move_that_lacks_its_attestations_at_the_activation_of_protocol_6_continues_without_them() {
    let mut test = TestNetwork::with_protocol(3, ProtocolVersion::V5);
    (0..3).for_each(|shard| test.report_version(shard, 0..4, ProtocolVersion::V6));
    test.drain();
    test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1));
    let action = PlanAction::ActivateProtocol { version: ProtocolVersion::V6, ignored_validators: vec![] };
    let plan = test.build_plan(action);
    test.commit(0, vec![plan]);
    assert!(test.relay(0, 1) && test.relay(1, 2) && test.attest(2));
    test.drain();
    assert_eq!(test.find_active_shard(BUCKET), Some(2));
    test.verify_history();
}

#[test]
fn manifest_needs_matching_attestations_of_distinct_validators() {
    let mut test = TestNetwork::with_protocol(3, ProtocolVersion::V5);
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1));
    let forged = Item::Attestation(Attestation::Exported {
        id,
        manifest: ManifestId { digest: Digest([1; 32]), size_bytes: 1 },
    });
    let mut items = vec![(ValidatorIndex(3), forged); 3];
    items.extend(test.list_attestations(1, 0));
    items.extend(test.list_attestations(1, 0));
    assert_eq!(test.commit_from(1, items)[0].sent, []);

    let items = test.list_attestations(1, 1);
    test.commit_from(1, items);
    assert!(test.relay(1, 2));
    assert!(
        matches!(list_tasks(&mut test, 2)[..], [MoveTask::Stage { manifest, .. }] if manifest.digest == Digest([0; 32]))
    );
    assert_eq!(test.list_attestations(1, 2), []);
    test.verify_history();
}

#[test]
fn ready_waits_for_a_quorum_and_then_for_the_grace_period() {
    let mut test = TestNetwork::new(3);
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
    let attestation = test.create_staged_attestation(2, id);
    let attest = |validator| (ValidatorIndex(validator), Item::Attestation(attestation));
    test.commit_from(2, [0, 1, 1, 0].map(attest).to_vec());
    assert_eq!(test.get_executor(2).get_tick_deadline_ms(), None);

    test.commit_from(2, vec![attest(2)]);
    let deadline_ms = test.now_ms + test.network.genesis.parameters.staging_grace_ms;
    assert_eq!(test.get_executor(2).get_tick_deadline_ms(), Some(deadline_ms));
    assert_eq!(test.commit(2, vec![Item::Tick])[0].sent, []);
    assert!(matches!(
        list_tasks(&mut test, 2)[..],
        [MoveTask::Stage { is_required: false, needs_attestation: true, .. }]
    ));

    test.now_ms = deadline_ms;
    assert_eq!(test.commit(2, vec![Item::Tick])[0].sent.len(), 2);
    assert!(matches!(list_tasks(&mut test, 2)[..], [MoveTask::Stage { is_required: true, .. }]));
    test.verify_history();
}

#[test]
fn grace_period_grows_with_the_time_of_the_copy() {
    for (version, expected_ms) in [(ProtocolVersion::V2, 300), (ProtocolVersion::V3, 5000)] {
        let mut test = TestNetwork::with_protocol(3, version);
        let id = test.start_move(BUCKET, 2);
        assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
        let attestation = test.create_staged_attestation(2, id);
        let attest = |validator| (ValidatorIndex(validator), Item::Attestation(attestation));
        test.now_ms += 9995;
        test.commit_from(2, [0, 1, 2].map(attest).to_vec());
        let deadline_ms = test.now_ms + expected_ms;
        assert_eq!(test.get_executor(2).get_tick_deadline_ms(), Some(deadline_ms));
        test.commit_from(2, vec![attest(3)]);
        assert!(matches!(list_tasks(&mut test, 2)[..], [MoveTask::Stage { is_required: true, .. }]));
        test.verify_history();
    }
}

#[test]
fn outage_during_a_small_copy_lengthens_the_grace_period_by_at_most_five_seconds() {
    for (version, expected_s) in [(ProtocolVersion::V3, 1800), (ProtocolVersion::V4, 5)] {
        let mut test = TestNetwork::with_protocol(3, version);
        let id = test.start_move(BUCKET, 2);
        assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
        let attestation = test.create_staged_attestation(2, id);
        let attest = |validator| (ValidatorIndex(validator), Item::Attestation(attestation));
        test.now_ms += 3_600_000;
        test.commit_from(2, [0, 1, 2].map(attest).to_vec());
        let deadline_ms = test.get_executor(2).get_tick_deadline_ms().unwrap();
        assert_eq!((deadline_ms - test.now_ms) / 1000, expected_s);
    }
}

/// Returns the grace period of shard 2, rounded up to seconds, if three of its validators stage move `id` after `copy_ms`.
fn measure_grace_period_s(test: &mut TestNetwork, id: MoveId, copy_ms: u64) -> u64 {
    let attestation = test.create_staged_attestation(2, id);
    let attest = |validator| (ValidatorIndex(validator), Item::Attestation(attestation));
    test.now_ms += copy_ms;
    test.commit_from(2, [0, 1, 2].map(attest).to_vec());
    let staged_at_ms = test.now_ms;
    let is_ready_after = |elapsed_s: &u64| {
        test.now_ms = staged_at_ms + elapsed_s * 1000;
        test.commit(2, vec![Item::Tick]);
        matches!(list_tasks(test, 2)[..], [MoveTask::Stage { is_required: true, .. }])
    };
    (1..copy_ms / 1000).find(is_ready_after).expect("the grace period is shorter than copy_ms")
}

#[test]
fn grace_period_limit_grows_with_the_bucket_size() {
    for (copy_ms, expected_s) in [(15_000, 8), (3_600_000, 9)] {
        let mut genesis = build_test_genesis(3, 6);
        // Their rows have 6.3 MB.
        genesis.population.as_mut().unwrap().promoter_accounts[0].extra_wallet_count = 100_000;
        let mut test = TestNetwork::from_genesis(genesis);
        let [to, sender] = test.get_wallets();
        assert_eq!(test.run(sender, Operation::Transfer { to, amount: 1 }), Settled);
        let id = test.start_move(BUCKET, 2);
        assert!(test.relay(0, 1));
        test.sync_secondary(1);
        assert!(test.finish_exports(1) && test.relay(1, 2));
        test.restart_secondary(1);
        test.restart_secondary(2);
        assert_eq!(measure_grace_period_s(&mut test, id, copy_ms), expected_s);
    }
}

#[test]
fn grace_period_of_an_empty_bucket_is_limited() {
    let mut test = TestNetwork::new(3);
    let id = test.start_move(BucketId(4000), 2);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
    assert_eq!(measure_grace_period_s(&mut test, id, 60_000), 5);
}

#[test]
fn grace_period_of_a_manifest_from_protocol_3_has_no_limit() {
    let mut test = TestNetwork::with_protocol(3, ProtocolVersion::V3);
    (0..3).for_each(|shard| test.report_version(shard, 0..4, ProtocolVersion::V4));
    test.drain();
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.finish_exports(1));
    let action = PlanAction::ActivateProtocol { version: ProtocolVersion::V4, ignored_validators: vec![] };
    let plan = test.build_plan(action);
    test.commit(0, vec![plan]);
    assert!(test.relay(0, 2) && test.relay(1, 2));
    assert_eq!(test.get_executor(2).get_header().epoch, Epoch(1));
    assert_eq!(measure_grace_period_s(&mut test, id, 59_000), 30);
}

#[test]
fn late_ready_of_an_aborted_move_does_not_advance_the_next() {
    let mut test = TestNetwork::new(3);
    let [_, wallet, _, _, to] = test.get_wallets();
    let first_id = advance_to_ready(&mut test);
    abort_move(&mut test, first_id);
    test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.relay(2, 1));
    assert!(test.shards[1].blocks.last().unwrap().sent.is_empty());

    assert_eq!(test.run(wallet, Operation::Transfer { to, amount: 4 }), Settled);
    test.wait_for_snapshots();
    assert_eq!(test.find_active_shard(BUCKET), Some(2));
    assert_eq!(test.get_balance(wallet), INITIAL_BALANCE - 4);
    assert_eq!(count_rows(&test, 2, Partition::for_move(first_id)), 0);
    test.verify_history();
}

#[test]
fn abort_that_overtakes_the_manifest_leaves_no_task() {
    let mut test = TestNetwork::new(3);
    let id = test.start_move(BUCKET, 2);
    assert!(test.relay(0, 1) && test.finish_exports(1));
    abort_move(&mut test, id);
    assert!(test.relay(0, 2) && test.relay(1, 2));
    assert_eq!(list_tasks(&mut test, 2), []);
    test.drain();
    assert_eq!((list_tasks(&mut test, 1), test.find_active_shard(BUCKET)), (vec![], Some(1)));
    test.verify_history();
}

#[test]
fn deltas_of_an_aborted_move_do_not_reach_a_later_copy() {
    let mut test = TestNetwork::new(3);
    let [_, wallet, _, _, to] = test.get_wallets();
    let id = advance_to_ready(&mut test);
    let signed = test.sign(wallet, Operation::Transfer { to, amount: 1 });
    test.submit(&signed).unwrap();
    assert!(test.relay(2, 1) && test.relay(1, 2));
    abort_move(&mut test, id);
    assert_eq!(test.run(wallet, Operation::Transfer { to, amount: 2 }), Settled);
    assert_eq!(test.get_executor(0).get_header().epoch, Epoch(0));

    test.move_bucket(BUCKET, 2);
    assert_eq!(test.get_balance(wallet), INITIAL_BALANCE - 3);
    test.verify_history();
}

#[test]
fn large_backlog_is_sent_in_bounded_parts_under_traffic() {
    let mut test = TestNetwork::with_parameters(
        3,
        Parameters { snapshot_interval_entries: 5000, ..Parameters::default() },
    );
    let [_, wallet, _, _, to] = test.get_wallets();
    let mut requests = Vec::new();
    let mut send_transfers = |test: &mut TestNetwork, count: usize| {
        requests.extend((0..count).map(|_| test.sign(wallet, Operation::Transfer { to, amount: 1 })));
        let items = requests[requests.len() - count..].iter().cloned().map(Item::Request).collect();
        let runs = test.commit(1, items)[0].sent.iter();
        runs.flat_map(|(_, run)| &run.segments).map(Vec::len).sum::<usize>()
    };
    advance_to_ready(&mut test);
    (0..13).for_each(|_| _ = send_transfers(&mut test, 3000));
    assert!(test.relay(2, 1));
    for _ in 0..2 {
        assert!((400_000..800_000).contains(&send_transfers(&mut test, 100)));
        test.restart_secondary(1);
    }
    assert!(test.get_executor(1).get_tick_deadline_ms().is_some());
    test.drain();

    assert_eq!(test.get_balance(wallet), INITIAL_BALANCE - requests.len() as u64);
    let entries = &test.commit(2, requests.iter().cloned().map(Item::Request).collect())[0].entries;
    assert!(entries.len() == requests.len() && entries.iter().all(|entry| entry.step == Step::Replay));
    test.verify_history();
}

/// Returns a network whose shard 1 has just timed a cart of the moving bucket out, and taken a checkpoint.
fn time_out_cart_during_move(protocol_version: ProtocolVersion, is_catching_up: bool) -> TestNetwork {
    let mut test = TestNetwork::with_protocol(3, protocol_version);
    let [payee, buyer, _, _, to] = test.get_wallets();
    advance_to_ready(&mut test);
    for _ in 0..13 {
        let requests = (0..3000).map(|_| test.sign(buyer, Operation::Transfer { to, amount: 1 }));
        let items = requests.map(Item::Request).collect();
        test.commit(1, items);
    }
    let cart = test.sign(buyer, Operation::Cart { legs: vec![CartLeg::Payment { to: payee, amount: 1 }] });
    assert_eq!(test.submit(&cart).unwrap().status, Saved);
    assert!(!is_catching_up || test.relay(2, 1));
    test.now_ms += CART_TIMEOUT_MS;
    let height = test.get_executor(1).get_height();
    test.commit(1, vec![Item::Attestation(Attestation::CheckpointNeeded { above: height })]);
    assert_eq!(test.get_final_entry(cart.request.key).status, Status::Rejected(RejectCode::LegTimedOut));
    while test.shards[1].secondary.flush_snapshot() {}
    test
}

#[test]
fn cart_timeout_during_the_catch_up_is_reproduced_from_a_snapshot() {
    for (protocol_version, is_catching_up) in
        [(ProtocolVersion::V5, true), (ProtocolVersion::V5, false), (ProtocolVersion::LATEST, true)]
    {
        let mut test = time_out_cart_during_move(protocol_version, is_catching_up);
        let height = test.get_executor(1).get_height();
        // During the catch-up, only a checkpoint of protocol 6 has all that the next commit needs.
        let is_complete = protocol_version != ProtocolVersion::V5 || !is_catching_up;
        if is_complete {
            test.sync_secondary(1)
        } else {
            test.restart_secondary(1)
        }
        let status = test.shards[1].secondary.executor.get_checkpoint_status(ValidatorIndex(0));
        test.commit(1, vec![Item::Tick]);
        assert_eq!((status.pending_height, status.needs_attestation), (Some(height), is_complete));
        test.drain();
        test.verify_history();
    }
}

/// A known issue: a new member installs the snapshot of its handover, attested or not.
#[test]
#[should_panic(expected = "write_set_hash")]
fn cart_timeout_during_the_catch_up_of_protocol_5_is_reproduced_from_a_peers_snapshot() {
    let mut test = time_out_cart_during_move(ProtocolVersion::V5, true);
    test.sync_secondary(1);
    test.commit(1, vec![Item::Tick]);
}

#[test]
fn many_parked_receipts_are_applied_over_several_blocks() {
    let mut test = TestNetwork::new(3);
    let [_, to, sender] = test.get_wallets();
    advance_to_switch(&mut test);
    assert!(test.relay(0, 2));
    let items = (0..21_000)
        .map(|_| Item::Request(test.sign(sender, Operation::Transfer { to, amount: 1 })))
        .collect();
    test.commit(2, items);
    assert!(test.relay(0, 1) && test.relay(1, 2));
    assert_eq!(test.get_executor(2).get_header().totals.parked.money, 1000);
    test.drain();
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 21_000);
    assert_eq!(test.get_control_view().moves, []);
    test.verify_history();
}

#[test]
fn issued_seats_count_as_load_shortly_before_their_sale_opens() {
    for (version, expected_cost) in [(ProtocolVersion::V2, 0), (ProtocolVersion::V3, 200)] {
        let mut test = TestNetwork::with_protocol(3, version);
        let issuer = test.get_wallet(1);
        let terms = TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 };
        let range = SeatRange { first_seat: 0, seat_count: 6000, terms, opens_at_ms: test.now_ms + 600_000 };
        assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 1, range }), Status::Settled);
        for (delay_ms, cost_per_s) in [(400_000, 0), (100_000, expected_cost), (100_000, 0)] {
            test.now_ms += delay_ms;
            test.wait_for_snapshots();
            test.sync_secondary(0);
            test.commit(0, vec![Item::Tick]);
            test.now_ms += 10_000;
            test.commit(0, vec![Item::Tick]);
            assert_eq!(test.get_control_view().loads[issuer.bucket().index()].cost_per_s, cost_per_s);
        }
        test.verify_history();
    }
}

#[test]
fn grace_period_ends_while_ledger_time_stands_still() {
    for (version, expected) in [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)] {
        let mut test = TestNetwork::with_protocol(3, version);
        let id = test.start_move(BUCKET, 2);
        test.commit(2, vec![Item::Tick]);
        test.clock_lags_ms[2] = 540_000;
        assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
        let attestation = test.create_staged_attestation(2, id);
        let attest = |validator| (ValidatorIndex(validator), Item::Attestation(attestation));
        test.commit_from(2, [0, 1, 2].map(attest).to_vec());
        let mut is_required_after = |duration_ms| {
            test.now_ms += duration_ms;
            test.commit(2, vec![Item::Tick]);
            test.restart_secondary(2);
            matches!(list_tasks(&mut test, 2)[..], [MoveTask::Stage { is_required: true, .. }])
        };
        assert_eq!([200, 200].map(&mut is_required_after), [false, expected]);
    }
}

/// Restores between the switch of `BUCKET` and its activation. The control shard then moves it on, and pays an account of
/// shard 2 in the commit that activates it there.
fn move_again_before_restored_activation() -> TestNetwork {
    let mut test = TestNetwork::new(3);
    let [payer, _, to] = test.get_wallets();
    advance_to_switch(&mut test);
    let replay = test.replay_blocks(&[usize::MAX; 3], |count| count - 1);
    test.restore_from(&replay);
    test.commit(0, vec![Item::Tick]);
    test.start_move(BUCKET, 1);
    let payment = test.sign(payer, Operation::Transfer { to, amount: 5 });
    assert_eq!(test.submit(&payment).unwrap().status, Saved);
    assert!(test.relay(0, 2));
    let mut blocks = test.shards[2].blocks.iter();
    let is_activation = |event: &ShardEvent| matches!(event, ShardEvent::BucketActivated { .. });
    assert_eq!(
        blocks.find(|block| block.events.iter().any(is_activation)).unwrap().entries.iter().count(),
        1
    );
    test.drain();
    assert_eq!(test.find_active_shard(BUCKET), Some(1));
    test
}

#[test]
fn replay_passes_a_move_that_starts_before_the_activation_of_a_restored_one() {
    for prefers_last_shard in [false, true] {
        let test = move_again_before_restored_activation();
        let replay =
            test.replay_blocks(&[usize::MAX; 3], |count| if prefers_last_shard { count - 1 } else { 0 });
        let heights: Vec<_> = test.shards.iter().map(|shard| Height(shard.blocks.len() as u64)).collect();
        assert_eq!(replay.build_restore().heights, heights);
    }
}

#[test]
fn restore_at_any_cut_of_a_move_after_a_restored_one_activates_each_switch_once() {
    let block_count = move_again_before_restored_activation().shards[2].blocks.len();
    for limit in 0..=block_count {
        let mut test = move_again_before_restored_activation();
        let replay = test.replay_blocks(&[usize::MAX, usize::MAX, limit], |count| count - 1);
        test.restore_from(&replay);
        test.drain();
        let (mut switched_ids, mut activated_ids) = (Vec::new(), Vec::new());
        for block in test.shards.iter().flat_map(|shard| &shard.blocks) {
            for event in &block.events {
                match event {
                    ShardEvent::EpochStarted { moves } if block.header.shard == CONTROL_SHARD => {
                        switched_ids.extend(moves.iter().map(|(id, _)| *id))
                    }
                    ShardEvent::BucketActivated { id, .. } => activated_ids.push(*id),
                    _ => {}
                }
            }
        }
        activated_ids.sort();
        assert_eq!(activated_ids, switched_ids, "{limit} blocks of shard 2");
        assert_eq!(test.get_balance(test.get_wallet(1)), INITIAL_BALANCE);
    }
}

#[test]
fn payments_to_a_bucket_whose_source_is_down_are_refused_past_the_backlog_limit() {
    let mut test = TestNetwork::with_parameters(
        3,
        Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() },
    );
    let [sender, to] = test.get_wallets();
    test.start_move(to.bucket(), 2);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2) && test.attest(2));
    test.now_ms += 1000;
    for _ in 0..200 {
        test.drain_shards(&[0, 2]);
        let signed = test.sign(sender, Operation::Transfer { to, amount: 1 });
        _ = test.submit(&signed);
    }
    test.drain_shards(&[0, 2]);
    let parked_count = test.get_executor(2).get_header().totals.parked.money;
    assert!((1..100).contains(&parked_count), "{parked_count} of 200 payments are parked");

    for shard in [0, 2] {
        for _ in 0..2 {
            test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
            test.commit(shard, vec![Item::Tick]);
        }
        test.sync_secondary(shard);
    }
    let neighbor = test.get_wallet(2);
    for payer in [sender, neighbor] {
        let signed = test.sign(payer, Operation::Transfer { to, amount: 1 });
        assert_eq!(test.submit(&signed), Err(OverloadCause::ChannelBacklog.into()));
    }
    let unrelated = test.sign(sender, Operation::Transfer { to: neighbor, amount: 1 });
    test.submit(&unrelated).unwrap();
    test.drain_shards(&[0, 2]);
    assert_eq!(test.get_final_entry(unrelated.request.key).status, Settled);

    test.drain();
    for payer in [sender, neighbor] {
        assert_eq!(test.run(payer, Operation::Transfer { to, amount: 1 }), Settled);
    }
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + parked_count + 2);
    test.verify_history();
}

#[test]
fn backlog_of_a_stalled_move_drops_expired_records() {
    let mut test = TestNetwork::new(3);
    let [_, sender] = test.get_wallets();
    let id = test.start_move(sender.bucket(), 2);
    assert!(test.relay(0, 1) && test.finish_exports(1));
    for _ in 0..100 {
        let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
        test.submit(&signed).unwrap();
    }
    for _ in 0..4 {
        test.now_ms += test.network.genesis.parameters.record_retention_ms;
        test.commit(1, vec![Item::Tick]);
    }
    // The store in memory deletes only half of the rows below its watermark, as a compaction may.
    let replica = &test.shards[1].primary;
    let rows = replica.read_partitions(&[get_backlog_partition(id)]).0;
    // One row is that of the account.
    let record_count = rows.iter().filter(|(key, _)| !replica.watermarks.is_expired(key)).count() - 1;
    assert!(record_count == 0, "the backlog keeps {record_count} expired records");
}

#[test]
fn stalled_move_delivers_exactly_the_unexpired_records_across_an_activation() {
    for is_activated_first in [true, false] {
        let mut test = TestNetwork::with_protocol(3, ProtocolVersion::V3);
        let [_, sender] = test.get_wallets();
        let version = ProtocolVersion::V4;
        (0..3).for_each(|shard| test.report_version(shard, 0..4, version));
        test.drain();
        for is_activation in [is_activated_first, !is_activated_first] {
            if is_activation {
                let action = PlanAction::ActivateProtocol { version, ignored_validators: Vec::new() };
                assert_eq!(test.decide_plan(action), None);
            } else {
                test.start_move(BUCKET, 2);
            }
            assert!(test.relay(0, 1));
        }
        let batches = [(); 3].map(|()| {
            test.now_ms += test.network.genesis.parameters.record_retention_ms * 2 / 3;
            let operation = Operation::Transfer { to: sender, amount: 1 };
            let batch: Vec<_> = (0..6000).map(|_| test.sign(sender, operation.clone())).collect();
            test.commit(1, batch.iter().cloned().map(Item::Request).collect());
            test.restart_secondary(1);
            batch
        });
        test.drain();
        assert_eq!(test.find_active_shard(BUCKET), Some(2));
        assert_eq!(test.submit(&batches[0][0]), Err(Refusal::OutcomeUnknown));
        let resends = batches[1..].iter().flatten().cloned().map(Item::Request).collect();
        let entries = &test.commit(2, resends)[0].entries;
        assert_eq!(entries.iter().filter(|entry| entry.step == Step::Replay).count(), 12_000);
    }
}

#[test]
fn deltas_for_a_stopped_destination_are_bounded_by_the_backlog_limit() {
    for (payer_index, is_aborted) in [(1, false), (5, true), (3, false), (3, true)] {
        let parameters = Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() };
        let mut test = TestNetwork::with_parameters(4, parameters);
        let [payer, to, remote, neighbor] = [payer_index, 1, 3, 5].map(|index| test.get_wallet(index));
        let id = advance_to_ready(&mut test);
        assert!(test.relay(2, 1));
        let mut accepted_count = 0;
        for _ in 0..200 {
            let signed = test.sign(payer, Operation::Transfer { to, amount: 1 });
            accepted_count += u64::from(test.submit(&signed).is_ok());
            test.drain_shards(&[1, 3]);
        }
        assert!((1..100).contains(&accepted_count), "{accepted_count} of 200 payments are accepted");

        for shard in [1, 3] {
            for _ in 0..2 {
                test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
                test.commit(shard, vec![Item::Tick]);
            }
            test.sync_secondary(shard);
        }
        let routes = [(to, neighbor), (neighbor, to), (remote, to)];
        for (sender, to) in routes {
            let signed = test.sign(sender, Operation::Transfer { to, amount: 1 });
            assert_eq!(test.submit(&signed), Err(OverloadCause::ChannelBacklog.into()));
        }
        let unrelated = test.sign(remote, Operation::Transfer { to: neighbor, amount: 1 });
        test.submit(&unrelated).unwrap();

        // The abort or the cut reaches the source while its channel is still congested.
        if is_aborted {
            abort_move(&mut test, id);
        }
        test.drain_shards(&[0, 1, 3]);
        if is_aborted {
            let signed = test.sign(remote, Operation::Transfer { to, amount: 1 });
            test.submit(&signed).unwrap();
        }
        test.drain();
        assert_eq!(test.find_active_shard(BUCKET), Some(if is_aborted { 1 } else { 2 }));
        for (sender, to) in routes {
            assert_eq!(test.run(sender, Operation::Transfer { to, amount: 1 }), Settled);
        }
        test.verify_history();
    }
}

#[test]
fn acknowledged_deltas_end_the_refusals_while_the_control_shard_is_down() {
    for (protocol_version, is_bounded) in [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)] {
        let parameters = Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() };
        let mut test =
            TestNetwork::from_genesis(Genesis { parameters, protocol_version, ..build_test_genesis(3, 24) });
        let [_, sender] = test.get_wallets();
        advance_to_ready(&mut test);
        assert!(test.relay(2, 1));
        let submit_transfer = |test: &mut TestNetwork| {
            let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
            test.submit(&signed)
        };
        assert_eq!((0..100).any(|_| submit_transfer(&mut test).is_err()), is_bounded);
        for _ in 0..100 {
            test.drain_shards(&[1, 2]);
            submit_transfer(&mut test).unwrap();
        }
        test.verify_history();
    }
}

#[test]
fn delta_congestion_ends_at_the_switch_without_a_message_from_the_source() {
    for is_announcement_late in [false, true] {
        let parameters = Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() };
        let mut test = TestNetwork::with_parameters(4, parameters);
        let [_, to, _, payer] = test.get_wallets();
        advance_to_ready(&mut test);
        assert!(test.relay(2, 1));
        assert!((0..100).any(|_| {
            let signed = test.sign(to, Operation::Transfer { to, amount: 1 });
            test.submit(&signed).is_err()
        }));
        let announcement = test.build_missing_bundle(1, 3).unwrap();
        if !is_announcement_late {
            test.commit(3, vec![announcement.clone()]);
        }
        test.drain_shards(&[0, 1, 2]);
        test.drain_shards(&[0, 2, 3]);
        test.commit(3, vec![announcement]);
        let signed = test.sign(payer, Operation::Transfer { to, amount: 1 });
        test.submit(&signed).unwrap();
        test.verify_history();
    }
}

#[test]
fn parked_congestion_ends_at_the_next_move_without_a_message_from_the_destination() {
    for is_announcement_late in [false, true] {
        let parameters = Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() };
        let mut test = TestNetwork::with_parameters(4, parameters);
        let [_, to, sender, payer] = test.get_wallets();
        advance_to_switch(&mut test);
        assert!(test.relay(0, 2));
        assert!((0..100).any(|_| {
            let signed = test.sign(sender, Operation::Transfer { to, amount: 1 });
            test.submit(&signed).is_err()
        }));
        let announcement = test.build_missing_bundle(2, 3).unwrap();
        if !is_announcement_late {
            test.commit(3, vec![announcement.clone()]);
        }
        test.drain_shards(&[0, 1, 2]);
        test.start_move(BUCKET, 0);
        test.drain_shards(&[0, 1, 2]);
        test.drain_shards(&[0, 3]);
        test.commit(3, vec![announcement]);
        let signed = test.sign(payer, Operation::Transfer { to, amount: 1 });
        test.submit(&signed).unwrap();
        test.verify_history();
    }
}

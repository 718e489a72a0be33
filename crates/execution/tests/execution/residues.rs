//! Moves that leave their old records on the source.

use mojave_types::storage::{FIRST_EXPIRING_TABLE, Partition};
use mojave_types::*;

use crate::harness::*;
use crate::seals::{DAY_MS, SealingNetwork};

/// Every bucket with two records leaves a residue.
fn create_network() -> SealingNetwork {
    SealingNetwork::with_parameters(Parameters { snapshot_interval_entries: 200, ..Parameters::default() })
}

/// Executes one request of wallet 0 per second, whose id is `lag_ms` old, and returns them.
fn send_requests(network: &mut SealingNetwork, count: usize, lag_ms: u64) -> Vec<SignedRequest> {
    let [sender, to] = network.test.get_wallets();
    let send_request = |_| {
        network.test.now_ms -= lag_ms;
        let signed = network.test.sign(sender, Operation::Transfer { to, amount: 7 });
        network.test.now_ms += lag_ms;
        network.submit(&signed).unwrap();
        network.test.now_ms += 1000;
        signed
    };
    (0..count).map(send_request).collect()
}

fn move_bucket(network: &mut SealingNetwork, destination: u16) {
    network.test.move_bucket(network.test.get_wallet(0).bucket(), destination);
}

fn count_copied_records(network: &SealingNetwork) -> usize {
    let rows = network.test.shards[2].primary.read_partitions(&[Partition::for_move(MoveId(0))]);
    rows.0.iter().filter(|(key, _)| key[4] == FIRST_EXPIRING_TABLE).count()
}

#[test]
fn move_copies_the_records_of_the_last_seconds_whatever_the_age_of_its_bucket() {
    for request_count in [10, 60] {
        let mut network = create_network();
        send_requests(&mut network, request_count, 0);
        move_bucket(&mut network, 2);
        assert_eq!(count_copied_records(&network), 3);
    }
}

#[test]
fn move_does_not_freeze_ids_as_old_as_those_in_use() {
    let mut network = create_network();
    network.test.now_ms += 20_000;
    send_requests(&mut network, 40, 20_000);
    move_bucket(&mut network, 2);
    assert!((1..10).contains(&count_copied_records(&network)));
    send_requests(&mut network, 1, 20_000);
}

#[test]
fn ids_of_a_residue_are_refused_until_its_seal_and_then_execute_once() {
    let mut network = create_network();
    let [sent, unsent] = network.sign_transfers();
    let recent = send_requests(&mut network, 10, 0).pop().unwrap();
    move_bucket(&mut network, 2);
    assert_eq!(network.submit_with(None, &recent).unwrap().step, Step::Replay);
    // The range must follow the bucket, which leaves a second residue.
    send_requests(&mut network, 10, 0);
    move_bucket(&mut network, 1);
    for signed in [&sent, &unsent, &recent] {
        assert_eq!(network.submit(signed), Err(Refusal::RecordUnavailable));
    }
    network.seal_residues();
    assert!(matches!(network.submit(&unsent).unwrap().step, Step::Request { .. }));
    for signed in [&sent, &unsent, &recent] {
        assert_eq!(network.submit(signed).unwrap().step, Step::Replay);
    }
    network.test.wait_for_snapshots();
    for shard in [0, 2] {
        assert!(!network.list_expiring_tables(shard).contains(&FIRST_EXPIRING_TABLE));
    }
    let recipient = network.test.get_wallet(1);
    assert_eq!(network.test.get_balance(recipient), INITIAL_BALANCE + 22 * 7);
    network.test.verify_history();
}

#[test]
fn idle_source_starts_the_seal_of_a_residue_within_a_second() {
    let mut network = create_network();
    send_requests(&mut network, 10, 0);
    move_bucket(&mut network, 2);
    network.test.now_ms += 1000;
    network.test.drain();
    assert!(network.has_pending_seal(0));
}

#[test]
fn aborted_move_keeps_its_frozen_records_available() {
    let mut network = create_network();
    let requests = send_requests(&mut network, 10, 0);
    let bucket = network.test.get_wallet(0).bucket();
    network.test.start_move(bucket, 2);
    network.test.decide_plan(PlanAction::Abort(MoveId(0)));
    network.test.wait_for_snapshots();
    assert_eq!(network.test.find_active_shard(bucket), Some(0));
    assert!(!network.has_pending_seal(0));
    assert_eq!(network.submit_with(None, &requests[0]).unwrap().step, Step::Replay);
    network.start_seal(0);
    network.finish_seal(0);
    assert_eq!(network.submit(&requests[0]).unwrap().step, Step::Replay);
    network.test.verify_history();
}

#[test]
fn residue_is_sealed_while_ledger_time_stands_still() {
    let mut network = create_network();
    send_requests(&mut network, 10, 0);
    network.test.clock_lags_ms[0] = 540_000;
    move_bucket(&mut network, 2);
    network.test.now_ms += 1000;
    network.test.commit(0, vec![Item::Tick]);
    assert!(network.has_pending_seal(0));
}

/// Commits a tick on shard 0 in each of `interval_count` snapshot intervals, which start `lead_ms` ahead.
fn run_source_ahead(network: &mut SealingNetwork, lead_ms: u64, interval_count: usize) {
    let now_ms = network.test.now_ms;
    network.test.now_ms += lead_ms;
    for _ in 0..interval_count {
        network.test.now_ms += network.test.network.genesis.parameters.snapshot_interval_ms;
        network.test.commit(0, vec![Item::Tick]);
    }
    network.test.now_ms = now_ms;
}

#[test]
fn residue_is_sealed_although_its_source_jumps_two_days_after_the_cut() {
    for is_seal_pending in [false, true] {
        let mut network = create_network();
        let [sent, unsent] = network.sign_transfers();
        send_requests(&mut network, 10, 0);
        move_bucket(&mut network, 2);
        if is_seal_pending {
            network.start_seal(0);
        }
        assert_eq!(network.has_pending_seal(0), is_seal_pending);
        run_source_ahead(&mut network, 2 * DAY_MS, 3);
        network.test.sync_secondary(0);
        network.seal_residues();
        run_source_ahead(&mut network, 3 * DAY_MS, 3);
        assert_eq!(network.submit(&sent).map(|entry| entry.step), Ok(Step::Replay));
        assert!(matches!(network.submit(&unsent).unwrap().step, Step::Request { .. }));
        assert!(!network.list_expiring_tables(0).contains(&FIRST_EXPIRING_TABLE));
        network.test.verify_history();
    }
}

#[test]
fn residue_whose_seal_gets_no_quorum_expires_after_a_jump() {
    let parameters =
        Parameters { snapshot_interval_entries: 200, record_retention_ms: 600_000, ..Parameters::default() };
    let mut network = SealingNetwork::with_parameters(parameters);
    send_requests(&mut network, 10, 0);
    move_bucket(&mut network, 2);
    for (lead_ms, tick_count, expected) in [(DAY_MS, 15, true), (2 * DAY_MS, 45, false)] {
        run_source_ahead(&mut network, lead_ms, tick_count);
        assert_eq!(network.list_expiring_tables(0).contains(&FIRST_EXPIRING_TABLE), expected);
    }
}

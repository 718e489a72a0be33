//! Ownership, cuts and activations. Wallet 1 moves between shards 1 and 0.

use mojave_checker::ViolationKind::*;
use mojave_types::*;

use crate::script::*;

const BUCKET: BucketId = BucketId(1);

/// Plans a move of `BUCKET` from `source`, and returns its marker and its activation.
fn plan_move(script: &mut Script, id: u32, source: u16) -> (ShardEvent, ShardEvent) {
    let (id, route) = (
        MoveId(id),
        BucketMove { bucket: BUCKET, source: ShardId(source), destination: ShardId(1 - source) },
    );
    script.commit_events(0, [ShardEvent::MoveStarted { id, route }], []);
    (
        ShardEvent::EpochStarted { moves: vec![(id, route)] },
        ShardEvent::BucketActivated { id, bucket: BUCKET, size_bytes: 63 },
    )
}

/// Starts the epoch of a move on both shards, and returns its activation.
fn switch_bucket(script: &mut Script, id: u32, source: u16) -> ShardEvent {
    let (marker, activation) = plan_move(script, id, source);
    script.commit_events(0, [marker.clone()], []);
    script.commit_events(1, [marker], []);
    activation
}

#[test]
fn receipt_and_record_follow_a_bucket_there_and_back() {
    let mut script = Script::new();
    let (local, local_debit, local_credit) = script.send_transfer(get_wallet(1), get_wallet(3), 5);
    script.commit(1, [local_debit, local_credit]);
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    script.commit(0, [debit]);
    let activation = switch_bucket(&mut script, 0, 1);
    script.commit_events(0, [activation], [create_replay_entry(&local, get_wallet(1), Status::Settled)]);
    let activation = switch_bucket(&mut script, 1, 0);
    let block = script.commit_events(1, [activation], [credit]);
    script.observe_balance(block, get_wallet(1), INITIAL_BALANCE + 65);
    script.assert_violations(&[]);
    assert_eq!(script.check().moves_checked, 2);
}

#[test]
fn logs_may_end_between_cut_and_activation() {
    let mut script = Script::new();
    switch_bucket(&mut script, 0, 1);
    script.assert_violations(&[]);
}

#[test]
fn execution_after_the_cut_or_before_the_activation_is_rejected() {
    for shard in [0, 1] {
        let mut script = Script::new();
        let activation = switch_bucket(&mut script, 0, 1);
        let request = script.send(get_wallet(1), Operation::FreezeAccount);
        script.commit(shard, [create_request_entry(&request, Status::Settled, 0)]);
        script.commit_events(0, [activation], []);
        script.assert_violations(&[InactiveBucket]);
    }
}

#[test]
fn record_left_behind_by_a_move_is_rejected() {
    let mut script = Script::new();
    let entry =
        create_request_entry(&script.send(get_wallet(1), Operation::FreezeAccount), Status::Settled, 0);
    script.commit(1, [entry.clone()]);
    let activation = switch_bucket(&mut script, 0, 1);
    script.commit_events(0, [activation], [entry]);
    script.assert_violations(&[DuplicateExecution]);
}

#[test]
fn old_owner_must_not_serve_reads_past_the_cut() {
    for (is_before_cut, expected) in [(true, StaleRead), (false, InactiveBucket)] {
        let mut script = Script::new();
        let before_cut = script.commit(1, []);
        let activation = switch_bucket(&mut script, 0, 1);
        let after_cut = script.commit(1, []);
        let activated = script.commit_events(0, [activation], []);
        script.observe_balance(activated, get_wallet(1), INITIAL_BALANCE);
        script.observe_balance(
            if is_before_cut { before_cut } else { after_cut },
            get_wallet(1),
            INITIAL_BALANCE,
        );
        script.assert_violations(&[expected]);
    }
}

#[test]
fn activation_without_a_cut_is_rejected() {
    let mut script = Script::new();
    let (marker, activation) = plan_move(&mut script, 0, 1);
    script.commit_events(0, [marker, activation], []);
    script.assert_violations(&[InvalidMove]);
}

#[test]
fn shards_that_disagree_on_an_epoch_are_rejected() {
    let mut script = Script::new();
    let (marker, _) = plan_move(&mut script, 0, 1);
    script.commit_events(0, [marker], []);
    script.commit_events(1, [ShardEvent::EpochStarted { moves: Vec::new() }], []);
    script.assert_violations(&[InvalidMove]);
}

#[test]
fn switch_after_an_abort_is_rejected() {
    let mut script = Script::new();
    let (marker, _) = plan_move(&mut script, 0, 1);
    script.commit_events(0, [ShardEvent::MoveAborted { id: MoveId(0) }], []);
    script.commit_events(0, [marker], []);
    script.assert_violations(&[InvalidMove]);
}

#[test]
fn receipt_applied_in_an_earlier_epoch_is_rejected() {
    let mut script = Script::new();
    let (marker, _) = plan_move(&mut script, 0, 1);
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(3), 70);
    script.commit_events(0, [marker], [debit]);
    script.commit(1, [credit]);
    script.assert_violations(&[CausalOrder]);
}

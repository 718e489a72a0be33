//! Checks the model exhaustively, and shows that each weakened variant breaks a property.

mod shard_set;

use mojave_move_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn create_model(
    first_owner: usize,
    max_plan_count: u8,
    max_abort_count: u8,
    max_credit_count: u8,
) -> MoveModel {
    MoveModel {
        first_owner,
        max_plan_count,
        max_abort_count,
        max_credit_count,
        has_request: true,
        first_residue_move: None,
        has_early_switch: false,
        weakening: None,
    }
}

fn assert_correct(model: MoveModel) {
    let checker = model.clone().checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("{model:?}: {} states", checker.unique_state_count());
}

/// Asserts that `weakening` breaks `property` within `max_plan_count` plans and one abort.
fn assert_broken(weakening: Weakening, max_plan_count: u8, property: &'static str) {
    let needs_residue = matches!(weakening, Weakening::UnsealedResidue | Weakening::NoRangeForwarding);
    let model = MoveModel {
        weakening: Some(weakening),
        has_early_switch: weakening == Weakening::NoBacklogAtCut,
        first_residue_move: needs_residue.then_some(0),
        ..create_model(1, max_plan_count, 1, 1)
    };
    let checker = model.checker().finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    let counterexample = checker.assert_any_discovery(property).into_actions();
    println!("{weakening:?}: {} steps: {counterexample:?}", counterexample.len());
}

/// Covers A to B to A, A to B to C, and an abort followed by a second plan.
#[test]
fn two_plans_with_two_credits_keep_every_property() {
    for first_owner in [0, 1] {
        assert_correct(create_model(first_owner, 2, 2, 2));
    }
}

/// Covers a bucket that returns before its first source has deleted its copy.
#[test]
fn three_plans_with_one_credit_keep_every_property() {
    for first_owner in [0, 1] {
        assert_correct(create_model(first_owner, 3, 1, 1));
    }
}

#[test]
fn late_receipts_need_forwarding() {
    assert_broken(Weakening::NoForwarding, 1, CONSERVATION);
}

#[test]
fn early_receipts_need_parking() {
    assert_broken(Weakening::NoParking, 1, CURRENT_STATE);
}

#[test]
fn every_shard_must_send_the_marker() {
    assert_broken(Weakening::NoMarkerRelay, 1, CONSISTENT_CUT);
}

#[test]
fn source_must_stop_at_the_cut() {
    assert_broken(Weakening::LateCut, 1, SINGLE_OWNER);
}

#[test]
fn records_must_move_with_the_bucket() {
    assert_broken(Weakening::RecordsLeftBehind, 1, AT_MOST_ONCE);
}

#[test]
fn switched_move_must_not_abort() {
    assert_broken(Weakening::AbortAfterSwitch, 1, COMPLETION);
}

#[test]
fn next_move_must_wait_for_the_activation() {
    assert_broken(Weakening::NoActivationWait, 2, EXPECTED_MESSAGES);
}

#[test]
fn caught_up_needs_the_move_id() {
    assert_broken(Weakening::NoMoveIdInCaughtUp, 2, CURRENT_STATE);
}

#[test]
fn late_manifest_of_an_aborted_move_must_be_ignored() {
    assert_broken(Weakening::NoMinimumMoveId, 1, COMPLETION);
}

#[test]
fn each_move_needs_its_own_partition() {
    // From A to B to A, `Activated` precedes the second manifest on one channel. It takes a third shard to overtake it.
    assert_correct(MoveModel { weakening: Some(Weakening::SharedPartition), ..create_model(1, 2, 1, 1) });
    assert_broken(Weakening::SharedPartition, 3, COMPLETION);
}

/// Covers a sealed range that chases the bucket, overtakes a handoff, or returns to the shard that sealed it.
#[test]
fn three_plans_with_a_residue_keep_every_property() {
    for (first_owner, first_residue_move) in [(0, 0), (1, 0), (1, 1)] {
        let model = create_model(first_owner, 3, 1, 0);
        assert_correct(MoveModel { first_residue_move: Some(first_residue_move), ..model });
    }
}

#[test]
fn handoff_must_declare_a_residue_sealed() {
    assert_broken(Weakening::UnsealedResidue, 1, AT_MOST_ONCE);
}

#[test]
fn sealed_range_of_a_residue_needs_forwarding() {
    assert_broken(Weakening::NoRangeForwarding, 2, COMPLETION);
}

/// Covers a marker that overtakes `Ready`, and a second `CaughtUp` that arrives during the next move.
#[test]
fn two_plans_with_early_switches_keep_every_property() {
    for (first_owner, first_residue_move) in [(0, None), (1, None), (1, Some(0))] {
        let model = create_model(first_owner, 2, 1, 1);
        assert_correct(MoveModel { has_early_switch: true, first_residue_move, ..model });
    }
}

#[test]
fn early_switch_needs_the_backlog_at_the_cut() {
    assert_broken(Weakening::NoBacklogAtCut, 1, CURRENT_STATE);
}

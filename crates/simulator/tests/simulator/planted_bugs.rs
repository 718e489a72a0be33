//! The seeds must find each planted bug. `journal/decisions/simulator.md` has the share of seeds that does.

use mojave_byzantine::Behavior;
use mojave_consensus::planted::PlantedBug::*;
use mojave_simulator::PlantedBug::{Consensus, Types};
use mojave_simulator::{Disturbance, Focus, PlantedBug, Role, Scenario, simulate_with_bug};
use mojave_types::planted_bugs::PlantedBug::*;
use rayon::prelude::*;

/// A few seeds of the right focus find each bug. The margin is for changes of timing, which give other runs.
const MAX_SEED_COUNT: usize = 96;
const SEEDS_PER_ATTEMPT: usize = 4;

fn expect_violation(bug: PlantedBug, focus: Focus, committee_size: u8, expected_text: &str) {
    let is_match = |scenario: &Scenario| (scenario.focus, scenario.committee_size) == (focus, committee_size);
    expect_violation_in_matching_seeds(bug, is_match, expected_text)
}

fn expect_violation_in_matching_seeds(
    bug: PlantedBug,
    is_match: impl Fn(&Scenario) -> bool,
    expected_text: &str,
) {
    let matching = (0..).map(Scenario::generate).filter(is_match);
    let seeds: Vec<_> = matching.map(|scenario| scenario.seed).take(MAX_SEED_COUNT).collect();
    // Broken code may also panic or break another check first.
    let is_found = |seed: &u64| {
        let result = std::panic::catch_unwind(|| simulate_with_bug(*seed, bug));
        result.is_ok_and(|result| result.is_err_and(|violation| violation.contains(expected_text)))
    };
    let seed =
        seeds.chunks(SEEDS_PER_ATTEMPT).find_map(|seeds| seeds.par_iter().copied().find_first(is_found));
    let seed = seed
        .unwrap_or_else(|| panic!("none of {MAX_SEED_COUNT} seeds reports {expected_text:?} with {bug:?}"));
    let seed_count = seeds.partition_point(|earlier| *earlier <= seed);
    println!("{bug:?} is found by seed {seed}, after {seed_count} matching seeds");
}

#[test]
fn support_by_f_links_forks_a_shard() {
    expect_violation(Consensus(LowSupportThreshold), Focus::SplitViews, 4, "signed two headers");
}

#[test]
fn tentative_signature_without_a_link_to_every_leader_certifies_an_undecided_block() {
    expect_violation(Consensus(TentativeBlockWithoutLinks), Focus::SplitViews, 4, "signed two headers");
}

#[test]
fn fallback_coin_one_round_early_stops_commits() {
    expect_violation(Consensus(EarlyFallbackCoin), Focus::StarveLeaders, 10, "prevented any block");
}

#[test]
fn vote_before_fsync_is_lost_in_a_crash() {
    expect_violation(Consensus(VoteBeforeSync), Focus::Crashes, 4, "before it was durable");
}

#[test]
fn wiped_validator_without_a_fence_signs_twice() {
    expect_violation(Consensus(NoRecoveryFence), Focus::DiskReplacement, 4, "signed two vertices");
}

#[test]
fn cut_one_block_late_executes_an_inactive_bucket() {
    expect_violation(Types(CutOffByOneBlock), Focus::Moves, 4, "InactiveBucket");
}

#[test]
fn records_left_behind_execute_a_resend_again() {
    expect_violation(Types(RecordsLeftBehind), Focus::Moves, 4, "DuplicateExecution");
}

#[test]
fn commit_of_a_former_committee_after_its_last_block_is_found() {
    // Any violation counts, since these seeds pass without the bug.
    expect_violation_in_matching_seeds(Types(CommitsAfterHandover), Scenario::has_handovers, "");
}

#[test]
fn one_request_per_batch_lets_a_faulty_vertex_stop_the_shard() {
    let is_match = |scenario: &Scenario| scenario.disturbance == Disturbance::ShadowedBatches;
    expect_violation_in_matching_seeds(Consensus(OneRequestPerBatch), is_match, "round rate:");
}

#[test]
fn pruning_a_new_class_stops_disk_reads() {
    let is_match = |scenario: &Scenario| scenario.disturbance == Disturbance::ReadBursts;
    expect_violation_in_matching_seeds(Types(NewClassPruned), is_match, "disk reads:");
}

#[test]
fn log_pruned_behind_an_uncertified_snapshot_reproduces_no_signed_block() {
    let is_match = |scenario: &Scenario| scenario.has_small_limits && scenario.committee_size == 4;
    expect_violation_in_matching_seeds(Types(LogPrunedBehindSnapshot), is_match, "durable replay:");
}

fn has_behavior(scenario: &Scenario, behavior: Behavior) -> bool {
    scenario.roles.iter().any(|(_, role)| *role == Role::Byzantine(behavior))
}

#[test]
fn state_sync_that_keeps_an_unavailable_target_stops_the_shard() {
    let is_match = |scenario: &Scenario| has_behavior(scenario, Behavior::WithholdProofs);
    expect_violation_in_matching_seeds(Types(UnavailableTargetKept), is_match, "commit gap:");
}

#[test]
fn checkpoints_by_committed_inputs_alone_let_the_log_grow() {
    let is_match = |scenario: &Scenario| has_behavior(scenario, Behavior::FillDisks);
    expect_violation_in_matching_seeds(Types(LogSizeIgnored), is_match, "log size:");
}

#[test]
fn lease_that_ignores_disk_pressure_fills_the_disks() {
    let is_match = |scenario: &Scenario| has_behavior(scenario, Behavior::FillDisks);
    expect_violation_in_matching_seeds(Types(LeasesIgnoreDiskPressure), is_match, "disk space:");
}

#[test]
fn late_offer_that_is_not_returned_loses_its_seats() {
    expect_violation(Types(LateOfferDropped), Focus::Moves, 4, "LostReceipt");
}

#[test]
fn bundle_under_a_record_of_its_proposer_repeats_receipts() {
    let is_forger = |(_, role): &(_, Role)| *role == Role::Byzantine(Behavior::ForgeItems);
    let is_match = |scenario: &Scenario| {
        scenario.shard_count > 1 && !scenario.has_upgrade && scenario.roles.iter().any(is_forger)
    };
    // Any violation counts, since these seeds pass without the bug.
    expect_violation_in_matching_seeds(Types(AnyRecordAccepted), is_match, "");
}

#[test]
fn proposal_without_the_quorum_of_a_committee_is_found() {
    expect_violation_in_matching_seeds(Types(LowApprovalThreshold), Scenario::has_proposals, "approv");
}

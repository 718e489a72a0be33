//! A validator whose certified checkpoint is missing, unreadable or wrong. It is not among the f+1 that hash first.

use std::sync::Arc;

use mojave_sync::{RowStore, StateStore, StoredInputs};
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateReader};
use mojave_types::testing::build_genesis;
use mojave_types::*;
use mojave_validator::Tuning;

use crate::committee::Committee;

const DAMAGED: usize = 3;

/// A row of a bucket that no request touches.
struct WrongRow;

fn create_wrong_key() -> Vec<u8> {
    [&Partition(9).prefix()[..], &[0; 17]].concat()
}

impl ChangeSet for WrongRow {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        visit(&create_wrong_key(), Some(&[1]));
    }
}

fn is_damaged(committee: &Committee) -> bool {
    committee.members[DAMAGED].validator.as_ref().unwrap().has_damaged_checkpoint()
}

/// Returns the height of the checkpoint that a restore would take from the damaged disk, if its rows match its root.
fn find_usable_checkpoint(committee: &Committee) -> Option<Height> {
    let store: Arc<dyn StateStore> = committee.members[DAMAGED].disk.open().store;
    let inputs = StoredInputs::open(&store);
    let root = inputs.get_checkpoint()?.find_root()?;
    let rows = inputs.hash_checkpoint(root.height, committee.tuning.sync.chunk_bytes)?;
    (rows.manifest.get_root() == root.manifest_root).then_some(root.height)
}

/// Runs for at most `max_duration_s`, with a request per second if `has_load`.
#[track_caller]
fn run_until(
    committee: &mut Committee,
    has_load: bool,
    max_duration_s: u64,
    is_done: impl Fn(&Committee) -> bool,
) {
    for _ in 0..max_duration_s {
        if is_done(committee) {
            return;
        }
        let number = u128::from(committee.now / 1000);
        committee.open_accounts(number..number + u128::from(has_load));
    }
    panic!("the condition fails after {max_duration_s} s");
}

/// Returns an idle committee whose disks have a certified checkpoint.
fn start_committee() -> Committee {
    let mut genesis = build_genesis(1, 4);
    genesis.parameters.snapshot_interval_ms = 1000;
    let mut committee =
        Committee::start_with_genesis(genesis, [ProtocolVersion::LATEST; 4], Tuning::default());
    run_until(&mut committee, true, 60, |committee| find_usable_checkpoint(committee).is_some());
    committee.run_for_ms(3000);
    assert!(!is_damaged(&committee));
    committee
}

fn delete_checkpoint_files(committee: &Committee) {
    let store = committee.members[DAMAGED].disk.open().store;
    store.list_checkpoints().into_iter().for_each(|(id, _)| store.delete_checkpoint(id));
}

#[track_caller]
fn assert_idle_shard_repairs_damage(committee: &mut Committee) {
    assert!(is_damaged(committee) && find_usable_checkpoint(committee).is_none());
    run_until(committee, false, 60, |committee| !is_damaged(committee));
    assert!(find_usable_checkpoint(committee).is_some());
    committee.run_for_ms(5000);
    let status = committee.get_status(DAMAGED);
    committee.run_for_ms(5000);
    assert!(status.is_ready && !is_damaged(committee));
    assert_eq!(committee.get_status(0).certified_height, status.certified_height, "the shard is not idle");
}

#[test]
fn checkpoint_that_is_missing_or_unreadable_at_the_start_is_reported_and_replaced() {
    for is_missing in [true, false] {
        let mut committee = start_committee();
        if is_missing {
            delete_checkpoint_files(&committee);
        }
        committee.restart_member(DAMAGED, ProtocolVersion::LATEST);
        if !is_missing {
            delete_checkpoint_files(&committee);
        }
        committee.run_for_ms(100);
        assert_idle_shard_repairs_damage(&mut committee);
    }
}

#[test]
fn wrong_state_is_reported_and_replaced_by_that_of_the_peers() {
    let mut committee = start_committee();
    committee.members[DAMAGED].disk.open().store.ingest(vec![Box::new(WrongRow)]);
    run_until(&mut committee, true, 200, is_damaged);
    run_until(&mut committee, false, 60, |committee| !is_damaged(committee));
    assert!(find_usable_checkpoint(&committee).is_some());
    assert_eq!(committee.members[DAMAGED].disk.open().store.get(&create_wrong_key()), None);
    committee.members[1].validator = None;
    committee.open_accounts(1..2);
}

#[test]
fn validator_with_a_wrong_state_resumes_while_the_shard_needs_its_signatures() {
    let mut committee = start_committee();
    committee.members[2].validator = None;
    committee.members[DAMAGED].disk.open().store.ingest(vec![Box::new(WrongRow)]);
    while !is_damaged(&committee) {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        committee.run_for_ms(200);
        assert!(committee.get_status(0).certified_height < Height(1000), "the wrong state is not noticed");
    }
    committee.run_for_ms(6000);
    committee.open_accounts(1..2);
    assert!(is_damaged(&committee));

    committee.restart_member(2, ProtocolVersion::LATEST);
    run_until(&mut committee, false, 100, |committee| !is_damaged(committee));
    assert!(find_usable_checkpoint(&committee).is_some());
}

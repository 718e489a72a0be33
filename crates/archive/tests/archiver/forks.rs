//! Validators that were started from old disks, whose chain contradicts the archive.

use mojave_archive::{ArchivedInputs, Gap};
use mojave_types::Height;

use super::SHARD;
use super::input_committee::InputFixture;

/// Archives 10 blocks, and then replaces those after block 5 with a fork up to `fork_height`.
fn start_fork(fork_height: usize) -> InputFixture {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().add_commits(10);
    fixture.start_archiver();
    fixture.wait_until("the blocks are stored", || {
        fixture.open_archive().find_last_height(SHARD).is_ok_and(|height| height.0 == 10)
    });
    fixture.wait_until("the commits are stored", || fixture.has_commit(10));
    let mut ledger = fixture.lock_ledger();
    ledger.commits.truncate(5);
    ledger.add_commits(fork_height - 5);
    ledger.add_checkpoint(1);
    drop(ledger);
    fixture
}

#[test]
fn inputs_of_a_fork_are_not_stored() {
    let fixture = start_fork(20);
    // A write of commits is due after 10 s, and one of a checkpoint after 6 s.
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert_eq!((fixture.has_commit(11), fixture.list_checkpoint_heights()), (false, Vec::new()));
    fixture.wait_until("the fork is reported", || fixture.read_metric("fork_height") == 11.0);
    fixture.wait_until("the archiver is not ready", || fixture.is_recovery_point_failing());
}

#[test]
fn fork_below_the_last_archived_block_is_reported() {
    let fixture = start_fork(7);
    fixture.wait_until("the fork is reported", || fixture.read_metric("fork_height") == 7.0);
    assert!(fixture.list_checkpoint_heights().is_empty());
}

#[test]
fn fork_that_an_earlier_archiver_has_stored_is_reported_and_not_continued() {
    let fixture = InputFixture::new(4);
    let archive = fixture.open_archive();
    archive.prepare_writing().unwrap();
    let mut ledger = fixture.lock_ledger();
    ledger.add_commits(30);
    ArchivedInputs::new(&archive, SHARD).store_commits(&ledger.commits).unwrap();
    ledger.commits.truncate(5);
    ledger.add_commits(5);
    let blocks = Vec::from_iter(ledger.commits.iter().map(super::input_committee::encode_block));
    archive.store_blocks(&super::input_committee::create_credential(), (SHARD, Height(1)), &blocks).unwrap();
    drop(ledger);
    let expected =
        [Gap::Fork { height: Height(6) }, Gap::Inputs { first_height: Height(6), last_height: Height(10) }];
    assert_eq!(fixture.verify_archive().gaps, expected);

    fixture.start_archiver();
    fixture.wait_for_recovery_height(10);
    assert_eq!(fixture.verify_archive().recovery_height, Some(Height(10)));
}

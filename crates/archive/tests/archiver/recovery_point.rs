//! What the archiver and `archive verify` report of the last restorable block, and the replacement of lost inputs.

use std::fs;

use mojave_archive::{Archive, ArchiveLocation, ArchiverExit, Gap, run_archiver};
use mojave_types::Height;

use super::SHARD;
use super::input_committee::{InputFixture, create_credential};

#[test]
fn stalled_commits_are_reported_although_every_block_is_stored() {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().add_commits(5);
    fixture.start_archiver();
    fixture.wait_for_recovery_height(5);
    fixture.wait_until("an idle shard has no lag", || fixture.read_metric("recovery_lag_seconds") == 0.0);

    let mut ledger = fixture.lock_ledger();
    ledger.released_height = 7;
    ledger.add_commits(1);
    ledger.time_ms = 61_000;
    ledger.add_commits(1);
    drop(ledger);
    fixture.wait_until("the blocks are stored", || {
        fixture.open_archive().find_last_height(SHARD).unwrap().0 == 7
    });
    let report = fixture.verify_archive();
    let gap = Gap::Inputs { first_height: Height(6), last_height: Height(7) };
    assert_eq!((report.recovery_height, report.gaps), (Some(Height(5)), vec![gap]));
    fixture.wait_until("the lag is reported", || {
        fixture.read_metric("recovery_lag_seconds") > 60.0 && fixture.is_recovery_point_failing()
    });
    assert_eq!(fixture.read_metric("recovery_height"), 5.0);

    fixture.lock_ledger().add_checkpoint(1);
    fixture.wait_for_recovery_height(7);
    fixture.wait_until("the archiver is ready", || !fixture.is_recovery_point_failing());
    assert_eq!(fixture.verify_archive().gaps, []);
}

#[test]
fn lag_grows_while_no_validator_answers() {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().silent_indexes.extend(0..4);
    fixture.start_archiver();
    fixture.wait_until("the lag grows", || fixture.read_metric("recovery_lag_seconds") > 10.0);
}

#[test]
fn lost_commits_are_replaced_by_a_checkpoint_although_no_block_is_lost() {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().add_commits(2);
    fixture.lock_ledger().add_checkpoint(1);
    fixture.lock_ledger().add_commits(3);
    fixture.start_archiver();
    fixture.wait_until("the inputs are stored", || {
        fixture.has_commit(5) && fixture.list_checkpoint_heights() == [2]
    });
    fs::remove_dir_all(fixture.get_path("inputs/0/commits")).unwrap();
    fixture.lock_ledger().add_checkpoint(1);
    fixture.wait_until("a later checkpoint is stored", || fixture.list_checkpoint_heights().contains(&5));
    assert_eq!(fixture.read_metric("losses_total"), 1.0);
}

#[test]
fn archiver_starts_again_once_its_location_is_empty() {
    let fixture = InputFixture::new(4);
    let archiver = fixture.start_archiver();
    fixture.wait_until("the archiver has started", || fixture.count_requests(|_, _| true) > 0);
    fs::rename(fixture.get_path(""), fixture.get_path("../lost")).unwrap();
    fixture.wait_until("the archiver returns", || archiver.is_finished());
    assert!(matches!(archiver.join().unwrap().unwrap(), ArchiverExit::Restart { .. }));
}

#[test]
fn verification_waits_for_slow_lists_of_volumes() {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().add_commits(1);
    fixture.lock_ledger().withholds_volume_lists = true;
    fixture.start_archiver();
    fixture.wait_until("the block is stored", || {
        fixture.open_archive().find_last_height(SHARD).is_ok_and(|height| height.0 == 1)
    });
    std::thread::scope(|scope| {
        let verification = scope.spawn(|| fixture.verify_archive());
        std::thread::sleep(std::time::Duration::from_secs(12));
        fixture.lock_ledger().withholds_volume_lists = false;
        assert_eq!(verification.join().unwrap().certified_height, Height(1));
    });
}

#[test]
fn checkpoint_does_not_count_while_the_store_lacks_a_volume_that_validators_take_for_archived() {
    let fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    ledger.add_commits(3);
    ledger.add_checkpoint(1);
    ledger.add_commits(1);
    (ledger.released_height, ledger.volume_roots) = (3, vec![Default::default()]);
    drop(ledger);
    fixture.start_archiver();
    fixture.wait_until("the last commit is stored", || fixture.has_commit(4));
    // A checkpoint takes two rounds of volumes, each of at most 4 s.
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert_eq!(fixture.read_metric("recovery_height"), 0.0);
    fixture.lock_ledger().volume_roots.clear();
    fixture.wait_for_recovery_height(4);
}

#[test]
fn checkpoint_that_another_archiver_has_replaced_is_no_loss() {
    let fixture = InputFixture::new(4);
    fixture.lock_ledger().add_commits(2);
    fixture.lock_ledger().add_checkpoint(1);
    fixture.lock_ledger().add_commits(3);
    fixture.start_archiver();
    fixture.wait_until("the inputs are stored", || {
        fixture.has_commit(5) && fixture.list_checkpoint_heights() == [2]
    });
    let list_paths = || fs::read_dir(fixture.get_path("inputs/0/checkpoints/000000/0000000000")).unwrap();
    let first_path = list_paths().next().unwrap().unwrap().path();
    fixture.lock_ledger().add_checkpoint(1);
    fixture.start_archiver();
    fixture
        .wait_until("the other has stored its checkpoint", || fixture.list_checkpoint_heights().contains(&5));
    fs::remove_file(first_path).unwrap();
    // The first archiver lists its inputs every 30 s.
    std::thread::sleep(std::time::Duration::from_secs(35));
    assert_eq!(fixture.read_metric("losses_total"), 0.0);
}

#[test]
fn restarted_archiver_reports_the_stored_inputs_before_it_has_a_new_checkpoint() {
    let mut fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    ledger.add_commits(2);
    ledger.released_height = 2;
    let root = ledger.add_checkpoint(3);
    ledger.add_commits(3);
    drop(ledger);
    fixture.start_archiver();
    fixture.wait_for_recovery_height(5);
    fixture.wait_until("the blocks are stored", || {
        fixture.open_archive().find_last_height(SHARD).unwrap().0 == 5
    });
    fixture.lock_ledger().checkpoint = None;

    // The threads of an archiver end only with its process, so each further one gets a copy of the store.
    let directories = [(); 2].map(|()| tempfile::TempDir::new().unwrap());
    for directory in &directories {
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-R").arg(fixture.get_path("")).arg(directory.path()).status().unwrap().success());
    }
    let chunk_name = format!("{}/inputs/0/rows/{root}/00000001", fixture.network.id);
    fs::remove_file(directories[0].path().join(chunk_name)).unwrap();
    let [damaged_status, intact_status] = directories.each_ref().map(|directory| {
        let location = ArchiveLocation::Directory(directory.path().to_owned());
        let archive = Archive::open(&location, fixture.network.clone()).unwrap();
        let status = mojave_monitor::ServiceStatus::default();
        let archiver_status = status.clone();
        std::thread::spawn(move || {
            run_archiver(archive, create_credential(), None, &archiver_status, || false)
        });
        status
    });
    fixture.status = intact_status;
    fixture.wait_for_recovery_height(5);
    fixture.lock_ledger().add_commits(1);
    fixture.wait_for_recovery_height(6);
    fixture.status = damaged_status;
    assert!(fixture.read_metric("recovery_height") <= 0.0);
}

//! An archive in two stores.

use super::*;
use crate::support::split_words;

const FIRST_STORE: &str = "storage/bucket/ledger";
const SECOND_STORE: &str = "./second";
const PAIR: &str = "storage/bucket/ledger,./second";

#[test]
fn validators_wait_for_both_stores_and_either_restores_the_network() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();

    // The second store starts empty, and gets the first blocks from the validators.
    fixture.location = Some(PAIR);
    fixture.restart_archiver("");
    fixture.restart_hosts(true);
    fixture.settle_transfer(1, 2);
    fixture.wait_until_archived();

    fixture.archiver = None;
    let find_max_heights = |fixture: &Fixture, get_height: fn(&ValidatorStatus) -> Height| {
        Vec::from_iter(
            fixture.list_statuses().chunks(4).map(|statuses| statuses.iter().map(get_height).max()),
        )
    };
    let limits = find_max_heights(&fixture, |status| status.certified_height);
    fixture.restart_archiver(&format!("MOJAVE_ARCHIVE={FIRST_STORE};"));
    fixture.settle_transfer(2, 3);
    fixture
        .deployment
        .run_command(&format!("archive verify --network h1 --wait 100 --archive {FIRST_STORE}"));
    std::thread::sleep(Duration::from_secs(1));
    let archived_heights = find_max_heights(&fixture, |status| status.archived_height);
    assert!(
        archived_heights.iter().zip(&limits).all(|(height, limit)| height <= limit),
        "{archived_heights:?}"
    );

    fixture.restart_archiver("");
    fixture.wait_until_archived();
    for store in [FIRST_STORE, SECOND_STORE, PAIR] {
        let line = format!("restore --dry-run --archive {store} --directory h1");
        let mut rehearsal = create_command(&fixture.get_path(""), &split_words(&line));
        wait_until("the store has every input", || rehearsal.output().unwrap().status.success());
    }

    fixture.kill_hosts();
    (fixture.archiver, fixture.hosts) = (None, Vec::new());
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let line = format!("restore plan --archive {PAIR} --directory h1");
    fixture.deployment.assert_command_fails(&line, "a restore reads one store");
    // The fixture restores from the path of the first store, so the second replaces it.
    let [first_path, second_path] = [FIRST_STORE, SECOND_STORE].map(|store| fixture.get_path(store));
    fs::remove_dir_all(&first_path).and_then(|()| fs::rename(&second_path, &first_path)).unwrap();
    fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 100000");
    assert!(Command::new("cp").arg("-R").args([&first_path, &second_path]).status().unwrap().success());
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.settle_transfer(3, 4);
    fixture.wait_until_archived();
    fixture
        .deployment
        .run_command(&format!("archive verify --network h1 --wait 100 --archive {SECOND_STORE}"));
}

#[test]
fn backup_continues_in_one_store_while_the_other_fails() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.location = Some(PAIR);
    fixture.restart_archiver("");
    fixture.restart_hosts(true);
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let verify_store = |fixture: &Fixture, store| {
        fixture.deployment.run_command(&format!("archive verify --network h1 --wait 120 --archive {store}"));
    };

    // A file in place of the directory fails every operation.
    let [path, unmounted_path] = [SECOND_STORE, "unmounted"].map(|name| fixture.get_path(name));
    fs::rename(&path, &unmounted_path).unwrap();
    wait_until("the store is unusable", || {
        _ = fs::remove_dir_all(&path);
        fs::write(&path, "").is_ok()
    });
    // The second round follows any upload that had reached only the first store.
    for index in 1..3 {
        fixture.settle_transfer(index, index + 1);
        verify_store(&fixture, FIRST_STORE);
    }
    let statuses = fixture.list_statuses();
    let find_max_height =
        |get_height: fn(&ValidatorStatus) -> Height| statuses[..4].iter().map(get_height).max();
    assert!(
        find_max_height(|status| status.archived_height) < find_max_height(|status| status.certified_height),
        "{statuses:?}"
    );

    fs::remove_file(&path).and_then(|()| fs::rename(&unmounted_path, &path)).unwrap();
    fixture.wait_until_archived();
    verify_store(&fixture, SECOND_STORE);
    fixture.deployment.run_command(&format!("restore --dry-run --archive {SECOND_STORE} --directory h1"));
}

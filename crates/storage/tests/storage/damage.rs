//! A failed operation or a damaged file destroys nothing that is still intact.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use mojave_storage::StorageError;
use mojave_types::Height;
use mojave_types::storage::{BlockArchive, DiskCondition, Log, Partition};

use crate::fixture::{Fixture, ID, NETWORK_ID, create_key, create_run, list_records, open_root, sync_log};

const DATABASE: &str = "data/state/databases/genesis";

fn create_used_fixture() -> Fixture {
    let fixture = Fixture::new();
    let mut directory = fixture.open();
    directory.log.append(&[b"vote"]);
    sync_log(&mut directory.log);
    directory.store.ingest(vec![create_run(&[Partition(5)], 1, 0..10, 5)]);
    fixture
}

fn assert_unchanged(fixture: &Fixture, name: &str) {
    let directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Intact, "{name}");
    assert_eq!(list_records(&directory.log), [b"vote"], "{name}");
    assert_eq!(directory.store.get(&create_key(Partition(5), 1, 9)), Some(vec![5; 40]), "{name}");
}

/// Returns the subdirectories of the data directory that have a log and a state.
fn list_copies(fixture: &Fixture) -> Vec<PathBuf> {
    let paths = fs::read_dir(fixture.get_path("data")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.join("log").is_dir() && path.join("state").is_dir()).collect()
}

#[test]
fn tables_that_rocksdb_unlinks_after_a_failed_manifest_sync_are_recovered() {
    let fixture = create_used_fixture();
    let partitions = [6, 7, 8].map(Partition);
    let runs = partitions.map(|partition| create_run(&[partition], 1, 0..10, partition.0 as u8));
    fixture.open().store.ingest(runs.into());
    // The MANIFEST has the record, and only the links in `incoming` are left. The tables have one size.
    let tables = fixture.list_files(DATABASE, "sst");
    for (table, number) in tables[tables.len() - 3..].iter().zip(9..) {
        fs::rename(table, fixture.get_path(&format!("{DATABASE}/incoming/{number}.sst"))).unwrap();
    }
    fs::write(fixture.get_path(&format!("{DATABASE}/incoming/8.sst")), b"an unfinished table").unwrap();
    assert_unchanged(&fixture, "after the failed sync");
    let store = fixture.open().store;
    for partition in partitions {
        assert_eq!(store.get(&create_key(partition, 1, 0)), Some(vec![partition.0 as u8; 40]));
    }
}

#[test]
fn a_path_that_cannot_be_inspected_fails_the_start_and_changes_nothing() {
    let names = ["identity", "log", "archive", "state", "state/current", "state/databases/genesis/CURRENT"];
    // A link to itself fails with ELOOP, also for root. The other one is a link to a disk that is not mounted.
    for (name, is_loop) in names.into_iter().flat_map(|name| [(name, true), (name, false)]) {
        let fixture = create_used_fixture();
        let (path, original_path) = (fixture.get_path("data").join(name), fixture.get_path("original"));
        fs::rename(&path, &original_path).unwrap();
        symlink(if is_loop { path.clone() } else { fixture.get_path("unmounted") }, &path).unwrap();
        let result = open_root(&fixture.get_path("")).map(drop);
        assert!(matches!(result, Err(StorageError::Io { .. })), "{name}: {result:?}");
        let result =
            mojave_storage::initialize(fixture.get_path("data"), fixture.get_path("genesis"), NETWORK_ID, ID);
        assert!(result.is_err(), "{name}");
        fs::remove_file(&path).unwrap();
        fs::rename(&original_path, &path).unwrap();
        assert_unchanged(&fixture, name);
    }
}

#[test]
fn the_log_and_the_state_of_a_lost_disk_are_moved_aside() {
    let fixture = create_used_fixture();
    let identity = fs::read(fixture.get_path("data/identity")).unwrap();
    for copy_count in 1..=2 {
        fs::remove_file(fixture.get_path("data/identity")).unwrap();
        assert_eq!(fixture.open().condition, DiskCondition::Lost);
        assert_eq!(list_copies(&fixture).len(), copy_count);
    }
    fs::rename(list_copies(&fixture).into_iter().min().unwrap(), fixture.get_path("copy")).unwrap();
    fs::remove_dir_all(fixture.get_path("data")).unwrap();
    fs::rename(fixture.get_path("copy"), fixture.get_path("data")).unwrap();
    fs::write(fixture.get_path("data/identity"), identity).unwrap();
    assert_unchanged(&fixture, "the first copy");
}

#[test]
fn damaged_files_are_deleted_only_if_the_committee_has_the_stored_blocks() {
    for (committee_height, copy_count) in [(6, 1), (7, 0)] {
        let fixture = create_used_fixture();
        fixture.open().archive.append(Height(7), 0, &[b"block"]);
        fs::remove_file(fixture.get_path("data/identity")).unwrap();
        drop(fixture.open());
        fixture.open().damaged_copies.unwrap().release(Height(committee_height)).unwrap();
        assert!(fixture.open().damaged_copies.is_none());
        assert_eq!(list_copies(&fixture).len(), copy_count);
    }
}

#[test]
fn a_manifest_that_is_truncated_to_the_middle_of_a_state_sync_is_a_lost_disk() {
    let (fixture, id) = (create_used_fixture(), mojave_crypto::Digest([1; 32]));
    let store = fixture.open().store;
    let replacement = store.open_replacement(&id);
    let target_row = (b"\xff\xff\xff\xff\x00target".to_vec(), Some(7_u64.to_be_bytes().to_vec()));
    replacement.ingest(vec![Box::new(crate::fixture::Changes(vec![target_row]))]);
    replacement.ingest(vec![create_run(&[Partition(5)], 1, 0..5, 6)]);
    // The truncation has removed the other chunks and the record of the snapshot.
    drop(replacement);
    store.commit_replacement();
    drop(store);
    assert_eq!(fixture.open().condition, DiskCondition::Lost);
}

#[test]
fn a_manifest_record_with_the_type_of_a_recycled_log_is_a_lost_disk() {
    for record_type in [5, 8, 11, 131] {
        let fixture = create_used_fixture();
        let name = fs::read_to_string(fixture.get_path(DATABASE).join("CURRENT")).unwrap();
        let path = fixture.get_path(DATABASE).join(name.trim_end());
        let mut bytes = fs::read(&path).unwrap();
        let second_offset = 7 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]]));
        bytes[second_offset + 6] = record_type;
        fs::write(&path, bytes).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(fixture.open().condition));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(DiskCondition::Lost), "{record_type}");
    }
}

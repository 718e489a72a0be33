//! Backups of a SQLite index.

use std::path::PathBuf;

use mojave_indexer::*;

use crate::harness::*;

/// Indexes three blocks. Returns the running indexer, and a backup with the first block.
fn index_after_backup(harness: &Harness) -> (Indexer, PathBuf) {
    let (indexer, path) = (harness.start_indexer(), harness.get_database_path().with_file_name("backup"));
    harness.append_freezes(0, 1..2);
    harness.wait_for_heights(&[1]);
    assert_eq!(create_backup(&harness.location, &harness.network, &path).unwrap(), 1);
    harness.append_freezes(0, 2..4);
    harness.wait_for_heights(&[3]);
    (indexer, path)
}

fn assert_indexer_continues_from_backup(harness: &Harness) {
    assert_eq!(harness.list_feed(), [build_freeze(1)]);
    harness.index_until(&[3]);
    assert_eq!(harness.list_feed(), [1, 2, 3].map(build_freeze));
    let check = harness.open_sqlite().query_row("PRAGMA integrity_check", [], |row| row.get(0));
    assert_eq!(check, Ok("ok".to_owned()));
}

/// That transaction also keeps the write-ahead log, as a killed indexer does.
#[test]
fn backup_is_restored_while_another_program_has_a_transaction() {
    let harness = Harness::new(1);
    let (indexer, path) = index_after_backup(&harness);
    let connection = harness.open_sqlite();
    connection.execute_batch("BEGIN; SELECT count(*) FROM entries").unwrap();
    drop(indexer);
    assert_eq!(restore_backup(&harness.location, &harness.network, &path).unwrap(), 1);
    assert_eq!(connection.query_row("SELECT count(*) FROM entries", [], |row| row.get(0)), Ok(3));
    drop(connection);
    assert_indexer_continues_from_backup(&harness);
}

#[test]
fn backup_is_restored_beside_the_log_of_a_deleted_file() {
    let harness = Harness::new(1);
    let (mut indexer, path) = index_after_backup(&harness);
    std::fs::remove_file(harness.get_database_path()).unwrap();
    wait_for_error(&mut indexer);
    restore_backup(&harness.location, &harness.network, &path).unwrap();
    assert_indexer_continues_from_backup(&harness);
}

#[test]
fn refused_copy_changes_neither_file() {
    let (harness, other) = (Harness::new(1), Harness::new(2));
    let (indexer, path) = index_after_backup(&harness);
    let (location, network, contents) = (&harness.location, &harness.network, std::fs::read(&path).unwrap());
    assert!(create_backup(location, network, &path).is_err());
    assert!(matches!(restore_backup(location, network, &path), Err(IndexError::ConcurrentWriter)));
    drop(indexer);
    other.index_until(&[0, 0]);
    for network in [network, &other.network] {
        assert!(matches!(
            restore_backup(&other.location, network, &path),
            Err(IndexError::WrongNetwork { .. })
        ));
    }
    assert!(std::fs::read(&path).unwrap() == contents);
    for length in [contents.len() / 2, 0] {
        std::fs::write(&path, &contents[..length]).unwrap();
        assert!(restore_backup(location, network, &path).is_err());
    }
    assert_eq!((harness.list_feed().len(), other.list_feed().len()), (3, 0));
}

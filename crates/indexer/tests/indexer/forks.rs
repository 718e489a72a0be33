//! Restored ledgers and restored databases.

use mojave_indexer::*;
use mojave_types::*;

use crate::harness::*;

#[test]
fn indexer_stops_on_a_restored_ledger_of_any_height() {
    for (new_block_count, is_running) in (0..4).flat_map(|count| [(count, false), (count, true)]) {
        let harness = Harness::new(1);
        harness.append_freezes(0, 1..4);
        let options = FollowerOptions { skip_gaps: true };
        let indexer = harness.start_indexer(options);
        harness.wait_for_heights(&[3]);
        let indexer = is_running.then_some(indexer);

        harness.truncate_log(0, 1);
        harness.append_freezes(0, 10..10 + new_block_count);
        let error = wait_for_error(&mut indexer.unwrap_or_else(|| harness.start_indexer(options)));
        assert!(matches!(error, IndexError::BrokenChain { shard: ShardId(0), height: Height(3) }), "{error}");
        let reader = harness.open_reader();
        assert!(matches!(reader.get_status(), Err(IndexError::BrokenChain { .. })));
        assert!(matches!(reader.list_changes(None, 1), Err(IndexError::BrokenChain { .. })));
        assert!(matches!(
            reader.list_account_entries(build_account(0), None, 1),
            Err(IndexError::BrokenChain { .. })
        ));

        // The operator finds a backup that has the indexed chain.
        harness.truncate_log(0, 1);
        harness.append_freezes(0, 2..5);
        let _indexer = harness.start_indexer(options);
        wait_until(|| reader.get_status().is_ok());
        assert_eq!(harness.list_feed(), (1..5).map(build_freeze).collect::<Vec<_>>());
    }
}

#[test]
fn cursor_survives_a_restored_database_only_if_the_order_is_the_same() {
    for (first_shard, is_same_order) in [(0, true), (1, false)] {
        let harness = Harness::new(2);
        let index_until = |hidden_shard: Option<usize>, heights: [u64; 2]| {
            (0..2).for_each(|shard| harness.set_hidden(shard, hidden_shard == Some(shard)));
            let _indexer = harness.start_indexer(FollowerOptions::default());
            harness.wait_for_heights(&heights);
            harness.open_reader().get_status().unwrap().end_cursor
        };
        harness.append_freezes(0, 1..2);
        let common_cursor = index_until(None, [1, 0]);
        let backup = std::fs::read(harness.get_database_path()).unwrap();
        harness.append_freezes(0, 2..3);
        harness.append_freezes(1, 3..4);
        index_until(Some(1), [2, 0]);
        index_until(None, [2, 1]);
        harness.append_freezes(1, 4..5);
        let cursor = index_until(None, [2, 2]);

        std::fs::write(harness.get_database_path(), backup).unwrap();
        harness.truncate_log(1, 1);
        index_until(Some(1 - first_shard), [[2, 0], [1, 1]][first_shard]);
        index_until(None, [2, 1]);
        harness.append_freezes(1, 4..5);
        assert_eq!(index_until(None, [2, 2]).sequence, cursor.sequence);
        let reader = harness.open_reader();
        assert_eq!(reader.list_changes(Some(common_cursor), 9).unwrap().entries.len(), 3);
        for result in [
            reader.list_changes(Some(cursor), 9),
            reader.list_account_entries(build_account(0), Some(cursor), 9),
        ] {
            assert!(matches!(
                (result, is_same_order),
                (Ok(_), true) | (Err(IndexError::ForeignCursor), false)
            ));
        }
    }
}

fn delete_database(harness: &Harness) {
    for file in std::fs::read_dir(harness.get_database_path().parent().unwrap()).unwrap() {
        std::fs::remove_file(file.unwrap().path()).unwrap();
    }
}

#[test]
fn reader_follows_a_replaced_file() {
    let harness = Harness::new(1);
    harness.append_freezes(0, 1..2);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    let reader = harness.open_reader();
    let old_cursor = reader.get_status().unwrap().end_cursor;
    drop(indexer);

    delete_database(&harness);
    assert!(matches!(reader.get_status(), Err(IndexError::Database(_))));
    assert!(!harness.get_database_path().exists());
    harness.append_freezes(0, 2..3);
    let _indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[2]);
    assert_eq!(reader.list_changes(None, 9).unwrap().entries.len(), 2);
    assert!(matches!(reader.list_changes(Some(old_cursor), 9), Err(IndexError::ForeignCursor)));
}

#[test]
fn indexer_stops_when_its_file_is_deleted() {
    let harness = Harness::new(1);
    let mut indexer = harness.start_indexer(FollowerOptions::default());
    delete_database(&harness);
    let error = wait_for_error(&mut indexer);
    assert!(error.to_string().contains("deleted or replaced"), "{error}");
}

/// Returns the path of a complete database with all blocks of `harness`.
fn build_replacement(harness: &Harness, name: &str) -> std::path::PathBuf {
    let path = harness.get_database_path().with_file_name(name);
    harness.open_sqlite().execute("VACUUM INTO ?", [path.to_str()]).expect("the copy is written");
    path
}

#[test]
fn replacement_does_not_get_the_log_of_the_former_file() {
    for is_reader_first in [true, false] {
        let harness = Harness::new(1);
        harness.append_freezes(0, 1..2);
        let mut indexer = harness.start_indexer(FollowerOptions::default());
        harness.wait_for_heights(&[1]);
        let replacement = build_replacement(&harness, "copy.sqlite");
        harness.append_freezes(0, 2..4);
        harness.wait_for_heights(&[3]);
        harness.set_hidden(0, true);

        std::fs::rename(replacement, harness.get_database_path()).unwrap();
        if is_reader_first {
            assert_eq!(harness.list_feed(), [build_freeze(1)]);
        }
        assert!(wait_for_error(&mut indexer).to_string().contains("deleted or replaced"));
        let _indexer = harness.start_indexer(FollowerOptions::default());
        assert_eq!(harness.list_feed(), [build_freeze(1)]);
        harness.set_hidden(0, false);
        harness.wait_for_heights(&[3]);
        let check = harness.open_sqlite().query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()));
    }
}

#[test]
fn copy_of_all_files_keeps_its_log() {
    let [harness, copy] = [Harness::new(1), Harness::new(1)];
    harness.append_freezes(0, 1..3);
    let _indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[2]);
    for file in std::fs::read_dir(harness.get_database_path().parent().unwrap()).unwrap().flatten() {
        std::fs::copy(file.path(), copy.get_database_path().with_file_name(file.file_name())).unwrap();
    }
    assert_eq!(copy.list_feed(), [1, 2].map(build_freeze));
}

#[test]
fn file_with_a_new_inode_keeps_only_a_log_that_continues_it() {
    for (checkpoint_count, expected_count) in [(0, 3), (1, 3), (2, 1)] {
        let harness = Harness::new(1);
        let path = harness.get_database_path();
        let copy_path = path.with_file_name("copy.sqlite");
        let mut indexer = harness.start_indexer(FollowerOptions::default());
        for height in 1..4_u8 {
            harness.append_freezes(0, height.into()..(height + 1).into());
            harness.wait_for_heights(&[height.into()]);
            if height <= checkpoint_count {
                harness.open_sqlite().execute_batch("PRAGMA wal_checkpoint(RESTART)").unwrap();
            }
            if height == 1 {
                std::fs::copy(&path, &copy_path).unwrap();
            }
        }
        std::fs::rename(copy_path, path).unwrap();
        wait_for_error(&mut indexer);
        assert_eq!(harness.list_feed(), Vec::from_iter((1..=expected_count).map(build_freeze)));
        let check = harness.open_sqlite().query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()));
    }
}

#[test]
fn backup_overwrites_the_file_while_another_connection_is_open() {
    let harness = Harness::new(1);
    let path = harness.get_database_path();
    harness.append_freezes(0, 1..2);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    let backup = build_replacement(&harness, "copy.sqlite");
    harness.append_freezes(0, 2..4);
    harness.wait_for_heights(&[3]);
    let connection = harness.open_sqlite();
    connection.execute_batch("SELECT count(*) FROM entries").unwrap();
    drop(indexer);

    let log_path = format!("{}-wal", path.display());
    assert_eq!(std::fs::metadata(&log_path).unwrap().len(), 0);
    // A killed indexer leaves such frames.
    connection.execute_batch("DELETE FROM entries").unwrap();
    std::fs::remove_file(log_path).unwrap();
    std::fs::copy(backup, path).unwrap();
    assert_eq!(harness.list_feed(), [build_freeze(1)]);
}

/// Indexes three blocks, of which the log has the last. Returns the indexer, and a backup with the first block.
fn index_after_backup(harness: &Harness) -> (Indexer, Vec<u8>) {
    harness.append_freezes(0, 1..2);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    let backup = std::fs::read(build_replacement(harness, "copy.sqlite")).unwrap();
    harness.append_freezes(0, 2..3);
    harness.wait_for_heights(&[2]);
    harness.open_sqlite().execute_batch("PRAGMA wal_checkpoint(RESTART)").unwrap();
    harness.append_freezes(0, 3..4);
    harness.wait_for_heights(&[3]);
    (indexer, backup)
}

fn assert_backup_is_intact(harness: &Harness) {
    assert_eq!(harness.list_feed(), [build_freeze(1)], "the backup is read with the former log");
    let check = harness.open_sqlite().query_row("PRAGMA integrity_check", [], |row| row.get(0));
    assert_eq!(check, Ok("ok".to_owned()));
}

/// Stops `indexer`, and leaves its log as a killed one does.
fn stop_without_checkpoint(harness: &Harness, indexer: Indexer) {
    let path = harness.get_database_path();
    let connection = harness.open_sqlite();
    connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    connection.execute_batch("SELECT count(*) FROM entries").unwrap();
    // An indexer does not checkpoint a file that is no longer at its path.
    std::fs::rename(&path, path.with_extension("moved")).unwrap();
    wait_for_error(&mut { indexer });
    std::fs::rename(path.with_extension("moved"), &path).unwrap();
}

#[test]
fn indexer_stops_when_its_file_is_overwritten() {
    let harness = Harness::new(1);
    let (mut indexer, backup) = index_after_backup(&harness);
    std::fs::write(harness.get_database_path(), backup).unwrap();
    wait_for_error(&mut indexer);
    assert_backup_is_intact(&harness);
}

#[test]
fn file_that_is_overwritten_after_a_crash_does_not_get_the_former_log() {
    let harness = Harness::new(1);
    let (indexer, backup) = index_after_backup(&harness);
    stop_without_checkpoint(&harness, indexer);
    std::fs::write(harness.get_database_path(), backup).unwrap();
    assert_backup_is_intact(&harness);
}

#[test]
fn reader_does_not_write_the_log_of_a_killed_indexer_to_the_file() {
    let harness = Harness::new(1);
    stop_without_checkpoint(&harness, index_after_backup(&harness).0);
    let contents = std::fs::read(harness.get_database_path()).unwrap();
    assert_eq!(harness.list_feed(), [1, 2, 3].map(build_freeze));
    assert!(
        std::fs::read(harness.get_database_path()).unwrap() == contents,
        "a reader has made a checkpoint"
    );
}

/// The bug is open: `journal/overwritten-index-gets-old-pages.md`.
#[test]
#[should_panic(expected = "the backup is read with the former log")]
fn query_before_the_indexer_notices_an_overwritten_file_reads_the_backup() {
    let harness = Harness::new(1);
    let (indexer, backup) = index_after_backup(&harness);
    stop_without_checkpoint(&harness, indexer);
    // An indexer holds this lock until its next check of the file.
    let lock = std::fs::File::open(format!("{}-lock", harness.get_database_path().display())).unwrap();
    lock.lock().unwrap();
    std::fs::write(harness.get_database_path(), backup).unwrap();
    let page = IndexReader::new(harness.location.clone(), &harness.network).list_changes(None, 9);
    assert!(page.is_ok_and(|page| page.entries.len() == 1), "the backup is read with the former log");
}

/// The bug is open: `journal/overwritten-index-gets-old-pages.md`.
#[test]
#[should_panic(expected = "the other program has written to the backup")]
fn backup_overwrites_the_file_while_another_program_has_a_transaction() {
    let harness = Harness::new(1);
    let path = harness.get_database_path();
    let (indexer, backup) = index_after_backup(&harness);
    let connection = harness.open_sqlite();
    connection.execute_batch("BEGIN; SELECT count(*) FROM entries").unwrap();
    harness.append_freezes(0, 4..5);
    harness.wait_for_heights(&[4]);
    drop(indexer);
    // The indexer has closed its connection once it releases the lock.
    std::fs::File::open(format!("{}-lock", path.display())).unwrap().lock().unwrap();
    std::fs::remove_file(format!("{}-wal", path.display())).unwrap();
    std::fs::write(&path, &backup).unwrap();
    drop(connection);
    assert!(std::fs::read(path).unwrap() == backup, "the other program has written to the backup");
}

/// A transaction is open until the restarted indexer has reached `closing_height`, and it is killed at height 4.
fn restore_backup_from_the_last_stop(closing_height: u64) {
    let harness = Harness::new(1);
    let (path, backup_path) =
        (harness.get_database_path(), harness.get_database_path().with_extension("backup"));
    harness.append_freezes(0, 1..2);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    drop(indexer);
    std::fs::copy(&path, &backup_path).unwrap();
    let mut connection = (closing_height > 0).then(|| harness.open_sqlite());
    if let Some(connection) = &connection {
        connection.execute_batch("BEGIN; SELECT count(*) FROM entries").unwrap();
        connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    }
    let indexer = harness.start_indexer(FollowerOptions::default());
    let log_path = format!("{}-wal", path.display());
    let read_log_header = || std::fs::read(&log_path).unwrap().first_chunk::<32>().copied();
    let initial_header = read_log_header();
    for height in 2..=4 {
        harness.append_freezes(0, height..height + 1);
        harness.wait_for_heights(&[height]);
        connection.take_if(|_| height == closing_height);
    }
    if closing_height == 2 {
        // The salt in the log's header changes when the log restarts. A reader of this test may have delayed that.
        wait_until(|| read_log_header().is_some_and(|header| Some(header) != initial_header));
    }
    stop_without_checkpoint(&harness, indexer);
    drop(connection);
    std::fs::rename(backup_path, path).unwrap();
    assert_backup_is_intact(&harness);
}

#[test]
fn backup_from_the_last_stop_does_not_get_the_log_of_a_killed_indexer() {
    restore_backup_from_the_last_stop(0);
}

#[test]
fn checkpoint_of_a_start_is_retried_after_an_open_transaction() {
    restore_backup_from_the_last_stop(2);
}

/// The bug is open: `journal/open-query-prevented-start-checkpoint.md`.
#[test]
#[should_panic(expected = "the backup is read with the former log")]
fn transaction_stays_open_from_the_start_of_an_indexer_until_it_is_killed() {
    restore_backup_from_the_last_stop(u64::MAX);
}

#[test]
fn copy_of_a_file_that_was_just_upgraded_keeps_its_log() {
    let harness = Harness::new(1);
    let (path, copy_path) = (harness.get_database_path(), harness.get_database_path().with_extension("copy"));
    drop(IndexWriter::open(&harness.location, &harness.network).unwrap());
    harness.open_sqlite().execute_batch("PRAGMA user_version = 0").unwrap();
    harness.append_freezes(0, 1..3);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[2]);
    stop_without_checkpoint(&harness, indexer);
    std::fs::copy(&path, &copy_path).unwrap();
    std::fs::rename(copy_path, path).unwrap();
    assert_eq!(harness.list_feed(), [1, 2].map(build_freeze));
}

#[test]
fn record_of_a_read_only_database_stays_writable() {
    use std::os::unix::fs::PermissionsExt;
    let harness = Harness::new(1);
    let path = harness.get_database_path();
    drop(harness.start_indexer(FollowerOptions::default()));
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o444)).unwrap();
    // It succeeds only for root.
    drop(IndexWriter::open(&DatabaseLocation::Sqlite(path.clone()), &harness.network));
    let record = std::fs::metadata(format!("{}-files", path.display())).unwrap();
    assert!(!record.permissions().readonly());
}

#[test]
fn newest_indexed_block_is_valid_if_a_restore_has_kept_it_without_a_certificate() {
    let harness = Harness::new(1);
    harness.append_freezes(0, 1..3);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[2]);
    drop(indexer);
    let indexed_id = harness.get_newest_header(0).compute_id();
    let other_id = BlockId { header_hash: Default::default(), ..indexed_id };
    let build_restore = |height, uncertified_blocks| Restore {
        heights: vec![Height(height)],
        uncertified_blocks,
        ..Restore::default()
    };
    for (restores, is_kept) in [
        (vec![build_restore(2, vec![indexed_id])], true),
        (vec![build_restore(2, vec![other_id])], false),
        (vec![build_restore(2, vec![indexed_id]), build_restore(1, vec![])], false),
    ] {
        let network = Network::new(Genesis { restores, ..harness.network.genesis.clone() }).unwrap();
        let status = IndexReader::new(harness.location.clone(), &network).get_status();
        assert!(
            matches!((&status, is_kept), (Ok(_), true) | (Err(IndexError::BrokenChain { .. }), false)),
            "{status:?}"
        );
    }
}

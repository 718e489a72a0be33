//! Restored ledgers and restored databases.

use mojave_indexer::*;
use mojave_types::*;

use crate::harness::*;

#[test]
fn indexer_stops_on_a_restored_ledger_of_any_height() {
    for (new_block_count, is_running) in (0..4).flat_map(|count| [(count, false), (count, true)]) {
        let harness = Harness::new(1);
        harness.append_freezes(0, 1..4);
        let indexer = harness.start_indexer();
        harness.wait_for_heights(&[3]);
        let indexer = is_running.then_some(indexer);

        harness.truncate_log(0, 1);
        harness.append_freezes(0, 10..10 + new_block_count);
        let error = wait_for_error(&mut indexer.unwrap_or_else(|| harness.start_indexer()));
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
        let _indexer = harness.start_indexer();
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
            let _indexer = harness.start_indexer();
            harness.wait_for_heights(&heights);
            harness.open_reader().get_status().unwrap().end_cursor
        };
        harness.append_freezes(0, 1..2);
        let common_cursor = index_until(None, [1, 0]);
        let backup_path = harness.get_database_path().with_file_name("backup");
        mojave_indexer::create_backup(&harness.location, &harness.network, &backup_path).unwrap();
        harness.append_freezes(0, 2..3);
        harness.append_freezes(1, 3..4);
        index_until(Some(1), [2, 0]);
        index_until(None, [2, 1]);
        harness.append_freezes(1, 4..5);
        let cursor = index_until(None, [2, 2]);

        mojave_indexer::restore_backup(&harness.location, &harness.network, &backup_path).unwrap();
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
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[1]);
    let reader = harness.open_reader();
    let old_cursor = reader.get_status().unwrap().end_cursor;
    drop(indexer);

    delete_database(&harness);
    assert!(matches!(reader.get_status(), Err(IndexError::Database(_))));
    assert!(!harness.get_database_path().exists());
    harness.append_freezes(0, 2..3);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    assert_eq!(reader.list_changes(None, 9).unwrap().entries.len(), 2);
    assert!(matches!(reader.list_changes(Some(old_cursor), 9), Err(IndexError::ForeignCursor)));
}

#[test]
fn indexer_stops_when_its_file_is_deleted() {
    let harness = Harness::new(1);
    let mut indexer = harness.start_indexer();
    delete_database(&harness);
    let error = wait_for_error(&mut indexer);
    assert!(error.to_string().contains("deleted or replaced"), "{error}");
}

#[test]
fn copy_of_all_files_keeps_its_log() {
    let [harness, copy] = [Harness::new(1), Harness::new(1)];
    harness.append_freezes(0, 1..3);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    for file in std::fs::read_dir(harness.get_database_path().parent().unwrap()).unwrap().flatten() {
        std::fs::copy(file.path(), copy.get_database_path().with_file_name(file.file_name())).unwrap();
    }
    assert_eq!(copy.list_feed(), [1, 2].map(build_freeze));
}

#[test]
fn newest_indexed_block_is_valid_if_a_restore_has_kept_it_without_a_certificate() {
    let harness = Harness::new(1);
    harness.append_freezes(0, 1..3);
    let indexer = harness.start_indexer();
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

/// Returns `network` after the retirement of shard 1 at `height`.
fn retire_shard(network: &Network, height: u64) -> Network {
    let (mut governance, shard) = (Governance::clone(&network.governance), ShardId(1));
    let retirement = Retirement { shard, height: Height(height), totals: Totals::default() };
    governance.retired_shards.insert(shard, retirement);
    network.with_governance(governance)
}

#[test]
fn indexer_that_does_not_know_of_a_retirement_continues_the_chain() {
    let mut harness = Harness::new(2);
    let first_network = harness.network.clone();
    harness.append_ticks(100);
    harness.ledger_time_ms.set(500);
    harness.append_freezes(0, 1..2);
    harness.index_until(&[2, 1]);
    harness.network = retire_shard(&first_network, 1);
    harness.append_freezes(0, 2..3);
    harness.index_until(&[3, 1]);
    assert_eq!(compute_watermark_ms(&harness.open_reader().get_status().unwrap().shards), 500);

    harness.network = first_network;
    assert_eq!(harness.open_reader().get_status().unwrap().shards[1].ledger_time_ms, 100);
    harness.append_freezes(0, 3..4);
    harness.index_until(&[4, 1]);
}

#[test]
fn added_shard_does_not_take_the_watermark_back_to_a_retirement() {
    let mut harness = Harness::new(2);
    harness.append_ticks(100);
    harness.ledger_time_ms.set(500);
    harness.append_freezes(0, 1..2);
    harness.index_until(&[2, 1]);
    let mut grown_network = Harness::new(3).network;
    grown_network.id = harness.network.id;
    harness.network = retire_shard(&grown_network, 1);
    assert_eq!(compute_watermark_ms(&harness.open_reader().get_status().unwrap().shards), 500);
}

#[test]
fn stored_loss_of_a_retired_shards_tip_is_ignored_without_a_restore() {
    let mut harness = Harness::new(2);
    harness.append_freezes(1, 1..3);
    harness.index_until(&[0, 2]);
    // It stores the verdict that an older release reached by a wrong time.
    harness.truncate_log(1, 1);
    assert!(matches!(wait_for_error(&mut harness.start_indexer()), IndexError::BrokenChain { .. }));
    harness.network = retire_shard(&harness.network, 2);
    assert!(harness.open_reader().get_status().is_ok());
}

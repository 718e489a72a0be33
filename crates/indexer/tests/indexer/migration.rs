//! Databases and cursors of release 0.1.0.

use mojave_crypto::Digest;
use mojave_indexer::*;
use mojave_types::*;

use crate::harness::*;

/// Indexes the log of one shard, and then removes all that version 2 added. Returns the end cursor of version 1.
fn write_version_1(harness: &Harness, height: u64) -> Cursor {
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[height]);
    drop(indexer);
    let cursor = harness.open_reader().get_status().unwrap().end_cursor;
    let connection = harness.open_sqlite();
    harness.downgrade_to_version_2(&[]);
    connection.execute_batch("DROP TABLE tickets; DROP TABLE sale_parts; DROP TABLE books_progress").unwrap();
    let mut state: Vec<u8> =
        connection.query_row("SELECT state FROM progress", [], |row| row.get(0)).unwrap();
    let added_fields = (vec![Some(Digest::default())], None::<()>, 0_u64, Digest::default(), 0_u64);
    state.truncate(state.len() - encode(&added_fields).len());
    state[0] = 1;
    connection.execute("UPDATE progress SET state = ?", [state]).unwrap();
    connection.execute_batch("DROP TABLE feed_digests; DROP TABLE returns").unwrap();
    decode(&encode(&cursor)[..12]).unwrap()
}

/// `mojave localnet` of release 0.1.0 wrote the fixture, and its gateway returned `feed.json`.
#[test]
fn released_database_and_cursor_work_before_and_after_the_migration() {
    let mut harness = Harness::new(2);
    harness.network =
        Network::new(serde_json::from_str(include_str!("../v1/genesis.json")).unwrap()).unwrap();
    harness.open_sqlite().execute_batch(include_str!("../v1/index.sql")).unwrap();
    let feed: serde_json::Value = serde_json::from_str(include_str!("../v1/feed.json")).unwrap();
    let cursor: Cursor = decode(&const_hex::decode(feed["next_cursor"].as_str().unwrap()).unwrap()).unwrap();
    let reader = harness.open_reader();
    let list_entries = |cursor| reader.list_changes(cursor, 100).unwrap().entries;
    let items = feed["items"].as_array().unwrap();
    let first_entries = reader.list_changes(None, items.len()).unwrap().entries;
    assert_eq!(reader.list_changes(Some(cursor), 1).unwrap().entries[0].sequence, items.len() as u64);
    // The return of a purchase gets its event and counterparty from the migration.
    assert!(matches!(reader.list_changes(None, 100), Err(IndexError::BooksBehind { .. })));
    for (item, indexed) in items.iter().zip(&first_entries) {
        assert_eq!(
            [&item["account"], &item["balance"]],
            [&indexed.entry.account.to_string(), &indexed.entry.balance.to_string()]
        );
    }

    let _indexer = harness.start_indexer();
    wait_until(|| reader.list_changes(None, 100).is_ok());
    let mut expected = list_entries(None);
    assert_eq!([first_entries, list_entries(Some(cursor))].concat(), expected);
    let order = expected.iter_mut().find(|indexed| indexed.is_returned()).unwrap();
    order.return_code = Some(RejectCode::UnknownEvent);
    let (seller, event) = (order.entry.account, order.get_event().unwrap());
    let statement = reader.list_account_entries(seller, None, 100).unwrap().entries;
    assert!(statement.iter().eq(expected.iter().rev().filter(|indexed| indexed.entry.account == seller)));
    assert_eq!(reader.list_filtered_changes(FeedFilter::Event(event), None, 100).unwrap().entries.len(), 3);
}

#[test]
fn migration_that_fails_in_any_transaction_resumes() {
    let harness = Harness::new(1);
    let entries = (0..40_000).flat_map(|number| build_failed_purchase(number, RejectCode::PriceTooHigh));
    harness.append_block(0, vec![], entries.clone().collect());
    let cursor = write_version_1(&harness, 1);
    let connection = harness.open_sqlite();
    // Revision 2 creates the tables, and the next three backfill. The trigger fails the last statement of each.
    for revision in 2..=5 {
        let trigger = format!(
            "CREATE TRIGGER failure BEFORE UPDATE OF state ON progress WHEN new.revision = {revision} \
             BEGIN SELECT RAISE(FAIL, 'injected'); END"
        );
        connection.execute_batch(&trigger).unwrap();
        let error = IndexWriter::open(&harness.location, &harness.network).err();
        let error = error.unwrap_or_else(|| wait_for_error(&mut harness.start_indexer()));
        assert!(error.to_string().contains("injected"), "{error}");
        connection.execute_batch("DROP TRIGGER failure").unwrap();
    }

    harness.append_freezes(0, 50_000..50_001);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    let reader = harness.open_reader();
    wait_until(|| {
        let orders = reader.list_account_entries(build_account(9), None, 50_000).unwrap().entries;
        orders.iter().map(|order| order.return_code).eq([Some(RejectCode::PriceTooHigh); 40_000])
    });
    assert!(harness.list_feed().into_iter().eq(entries.chain([build_freeze(50_000)])));
    let page = reader.list_changes(Some(cursor), 9).unwrap();
    assert_eq!(
        page.entries.iter().map(|indexed| &indexed.entry).collect::<Vec<_>>(),
        [&build_freeze(50_000)]
    );
    let unbound = Cursor { sequence: cursor.sequence + 1, ..cursor };
    assert!(matches!(reader.list_changes(Some(unbound), 9), Err(IndexError::ForeignCursor)));
}

#[test]
fn migrated_database_detects_a_restored_ledger() {
    let harness = Harness::new(1);
    harness.append_freezes(0, 1..3);
    write_version_1(&harness, 2);
    harness.truncate_log(0, 1);
    harness.ledger_time_ms.set(1);
    harness.append_freezes(0, 10..14);
    let error = wait_for_error(&mut harness.start_indexer());
    assert!(matches!(error, IndexError::BrokenChain { height: Height(2), .. }), "{error}");
}

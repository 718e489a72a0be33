//! The delivery of more receipts in transit at a restore than one commit applies.

use mojave_execution::{RowMap, StateImport};
use mojave_types::storage::Partition;
use mojave_types::*;

use crate::harness::*;

const RECEIPT_COUNT: usize = 45_000;

/// Restores a network with `RECEIPT_COUNT` transfers of 1 in transit to shard 1, and returns their keys in order.
/// Each commit ends with a snapshot.
fn restore_with_receipts(protocol_version: ProtocolVersion) -> (TestNetwork, Vec<RequestKey>) {
    restore_with_transfers(protocol_version, 1)
}

fn restore_with_transfers(protocol_version: ProtocolVersion, amount: u64) -> (TestNetwork, Vec<RequestKey>) {
    let mut genesis = Genesis { protocol_version, ..build_test_genesis(2, 4) };
    genesis.parameters.snapshot_interval_entries = 1;
    let mut test = TestNetwork::from_genesis(genesis);
    let [sender, to] = test.get_wallets();
    let template = test.sign(sender, Operation::Transfer { to, amount });
    // The harness verifies no signature.
    let build_transfer = |_| SignedRequest {
        request: test.build_request(sender, template.request.operation.clone()),
        ..template.clone()
    };
    let transfers: Vec<_> = (0..RECEIPT_COUNT).map(build_transfer).collect();
    let keys = transfers.iter().map(|signed| signed.request.key).collect();
    test.commit(0, transfers.into_iter().map(Item::Request).collect());
    restore_all_blocks(&mut test, RECEIPT_COUNT);
    (test, keys)
}

fn restore_all_blocks(test: &mut TestNetwork, expected_receipt_count: usize) {
    let replay = test.replay_blocks(&[usize::MAX; 2], |count| count - 1);
    assert_eq!(replay.list_receipts_in_transit().len(), expected_receipt_count);
    test.restore_from(&replay);
    test.commit(0, vec![Item::Tick]);
}

/// Returns the number of entries of the next commit of shard 1, and the money that is parked after it.
fn commit_tick(test: &mut TestNetwork) -> (usize, u64) {
    assert!(test.get_executor(1).get_tick_deadline_ms().is_some_and(|time_ms| time_ms <= test.now_ms));
    let blocks = test.commit(1, vec![Item::Tick]);
    let entry_count = blocks.iter().map(|block| block.entries.len()).sum();
    (entry_count, blocks.last().unwrap().header.totals.parked.money)
}

fn assert_delivered_in_order(test: &mut TestNetwork, keys: &[RequestKey]) {
    test.drain();
    let entries = test.shards[1].blocks.iter().flat_map(|block| block.entries.iter());
    assert!(entries.map(|entry| entry.key).eq(keys.iter().copied()));
    assert_eq!(test.get_balance(test.get_wallet(1)), INITIAL_BALANCE + RECEIPT_COUNT as u64);
}

#[test]
fn restored_receipts_are_delivered_over_several_commits_across_a_restart_and_a_state_sync() {
    let (mut test, keys) = restore_with_receipts(ProtocolVersion::V4);
    assert_eq!(commit_tick(&mut test), (20_000, 25_000));
    test.shards[1].primary.restart();
    test.restart_secondary(1);
    assert_eq!(commit_tick(&mut test), (20_000, 5000));
    test.sync_secondary(1);
    assert_eq!(commit_tick(&mut test), (5000, 0));
    test.sync_secondary(1);
    assert_delivered_in_order(&mut test, &keys);
}

#[test]
fn protocol_3_delivers_all_restored_receipts_in_the_first_commit() {
    let (mut test, keys) = restore_with_receipts(ProtocolVersion::V3);
    assert_eq!(commit_tick(&mut test), (RECEIPT_COUNT, 0));
    assert_delivered_in_order(&mut test, &keys);
}

#[test]
fn second_restore_keeps_the_undelivered_receipts_of_the_first() {
    let (mut test, keys) = restore_with_receipts(ProtocolVersion::V4);
    commit_tick(&mut test);
    restore_all_blocks(&mut test, 25_000);
    assert_eq!(commit_tick(&mut test), (20_000, 5000));
    assert_delivered_in_order(&mut test, &keys);
}

#[test]
fn snapshot_with_undelivered_restored_receipts_is_not_imported() {
    let (mut test, _) = restore_with_receipts(ProtocolVersion::V4);
    let import_snapshots = |test: &TestNetwork| {
        let read_rows =
            |shard: &TestShard| RowMap::from_iter(shard.primary.read_partitions(&[Partition::SHARD]).0);
        let rows: Vec<_> = test.shards.iter().map(read_rows).collect();
        StateImport::new(test.network.clone(), &rows).map(|_| ()).map_err(|error| error.to_string())
    };
    commit_tick(&mut test);
    assert_eq!(import_snapshots(&test), Err("receipts of the last restore to shard 1 are in transit".into()));
    test.drain();
    assert_eq!(import_snapshots(&test), Ok(()));
}

/// Returns the `queued_count` that shard 1 reports for itself at `height`.
fn read_restored_count(test: &mut TestNetwork, height: Height) -> u64 {
    match test.get_executor(1).read(height, &Query::SEGMENT_COUNTS) {
        Some(Answer::SegmentCounts(counts)) => counts[1].queued_count,
        answer => panic!("expected segment counts at height {height}, got {answer:?}"),
    }
}

#[test]
fn segment_counts_include_restored_receipts_without_value() {
    let (mut test, _) = restore_with_transfers(ProtocolVersion::V4, 0);
    let restored_height = test.get_executor(1).get_height();
    let initial_count = read_restored_count(&mut test, restored_height);
    let mut expected_count = RECEIPT_COUNT as u64;
    while expected_count > 0 {
        for block in test.commit(1, vec![Item::Tick]).to_vec() {
            expected_count -= block.entries.len() as u64;
            assert_eq!(block.header.totals.parked, Value::default());
            assert_eq!(read_restored_count(&mut test, block.header.height), expected_count);
        }
        test.shards[1].primary.restart();
        let height = test.get_executor(1).get_height();
        assert_eq!(read_restored_count(&mut test, height), expected_count);
        let query = Query::SegmentValue { peer: ShardId(1), first_sequence: 0, segment_count: 1 };
        let answer = test.get_executor(1).read(height, &query);
        assert_eq!(answer, Some(Answer::SegmentValue { value: None, message_count: 0 }));
    }
    assert_eq!(initial_count, 1);
}

//! The state store: ingestion, deletion, expiry, checkpoints and replacement.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use mojave_crypto::Digest;
use mojave_sync::{CheckpointId, DamagePolicy};
use mojave_types::storage::{
    ChangeSet, ChangeVisitor, DiskCondition, FIRST_EXPIRING_TABLE, Partition, Watermarks, WriteClass,
};

use crate::fixture::{
    Changes, Fixture, GENESIS_ROW_COUNT, count_rows, create_key, create_run, flip_bit, wait_until,
};

const STAGED: Partition = Partition(5000);

#[test]
fn changes_survive_a_restart_and_leave_a_checkpoint_unchanged() {
    let fixture = Fixture::new();
    let [changed, deleted] = [0, 1].map(|number| create_key(Partition(0), 1, number));
    let directory = fixture.open();
    directory.store.create_checkpoint(CheckpointId(4), b"label");
    directory
        .store
        .ingest(vec![Box::new(Changes(vec![(changed.clone(), Some(vec![9])), (deleted.clone(), None)]))]);
    directory.store.delete_partitions(&[Partition(1), Partition(77)]);
    drop(directory);

    let store = fixture.open().store;
    assert_eq!((store.get(&changed), store.get(&deleted)), (Some(vec![9]), None));
    let row_counts =
        [Partition(0), Partition(1), Partition::SHARD].map(|partition| count_rows(&*store, partition));
    assert_eq!(row_counts, [GENESIS_ROW_COUNT - 1, 0, GENESIS_ROW_COUNT]);
    assert_eq!(store.list_checkpoints(), [(CheckpointId(4), b"label".to_vec())]);
    let checkpoint = store.open_checkpoint(CheckpointId(4)).unwrap();
    assert_eq!(checkpoint.get(&changed), Some(vec![0; 40]));
    assert_eq!(count_rows(&*checkpoint, Partition(1)), GENESIS_ROW_COUNT);
    store.delete_checkpoint(CheckpointId(4));
    assert!(store.list_checkpoints().is_empty() && store.open_checkpoint(CheckpointId(4)).is_none());
}

#[test]
fn a_checkpoint_that_a_crash_left_without_a_label_is_removed() {
    let fixture = Fixture::new();
    fixture.open().store.create_checkpoint(CheckpointId(0), b"first");
    fs::remove_file(fixture.get_path("data/state/checkpoints/0000000000000000/label")).unwrap();
    let store = fixture.open().store;
    assert!(store.list_checkpoints().is_empty());
    store.create_checkpoint(CheckpointId(0), b"second");
    assert_eq!(store.list_checkpoints(), [(CheckpointId(0), b"second".to_vec())]);
}

#[test]
fn compaction_deletes_expired_rows_of_live_partitions_only() {
    let fixture = Fixture::new();
    let store = fixture.open().store;
    let live = Partition(2);
    let sealed = Partition(3);
    store.allow_expiry(
        &[live, sealed],
        &Watermarks { watermark_ms: 600, record_watermarks_ms: vec![(sealed, 900)] },
    );
    store.ingest(vec![create_run(&[Partition(0), sealed], FIRST_EXPIRING_TABLE + 1, 0..1000, 1)]);
    store.ingest(vec![create_run(&[Partition(0), live, sealed, STAGED], FIRST_EXPIRING_TABLE, 0..1000, 1)]);
    for _ in 0..1000 {
        if count_rows(&*store, live) < 1000 {
            break;
        }
        store.ingest(vec![create_run(&[Partition(0), Partition::SHARD], 1, 0..1500, 2)]);
    }
    assert_eq!((count_rows(&*store, live), count_rows(&*store, STAGED)), (400, 1000));
    assert_eq!(count_rows(&*store, sealed), 100 + 400);
}

#[test]
fn staged_chunks_are_not_rewritten_even_after_a_full_compaction() {
    let fixture = Fixture::new();
    let store = fixture.open().store;
    let genesis_table = fixture.list_files("genesis", "sst").remove(0);
    for _ in 0..1000 {
        if genesis_table.metadata().unwrap().nlink() == 1 {
            break;
        }
        store.ingest(vec![create_run(
            &[Partition(0), Partition(1), Partition::SHARD],
            1,
            0..GENESIS_ROW_COUNT,
            2,
        )]);
    }
    assert_eq!(genesis_table.metadata().unwrap().nlink(), 1);
    store.ingest(vec![create_run(&[Partition(0), Partition::SHARD], 1, 0..10, 3)]);
    drop(store);

    let store = fixture.open().store;
    for index in (0..100).map(|index| index * 37 % 100) {
        store.ingest(vec![create_run(&[STAGED], 1, index * 100..index * 100 + 100, 4)]);
    }
    assert_eq!(count_rows(&*store, STAGED), 10_000);
    assert!(fixture.list_files("data/state/databases/genesis", "sst").len() > 100);
    store.delete_partitions(&[STAGED]);
    assert_eq!(count_rows(&*store, STAGED), 0);
    // A running compaction keeps the deleted tables until it ends. Up to 56 other runs may wait for the next one.
    wait_until(|| fixture.list_files("data/state/databases/genesis", "sst").len() < 74);
}

#[test]
fn bulk_rows_are_compressed_and_readable_after_a_restart_and_in_a_checkpoint() {
    struct BulkRows(Box<dyn ChangeSet>);
    impl ChangeSet for BulkRows {
        fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
            self.0.visit_sorted(visit);
        }

        fn get_write_class(&self) -> WriteClass {
            WriteClass::Bulk
        }
    }
    const ROW_COUNT: u32 = 50_000;
    let fixture = Fixture::new();
    let store = fixture.open().store;
    let measure_table_bytes = || -> u64 {
        let tables = fixture.list_files("data/state/databases/genesis", "sst");
        tables.iter().map(|path| path.metadata().unwrap().len()).sum()
    };
    let genesis_bytes = measure_table_bytes();
    store.ingest(vec![Box::new(BulkRows(create_run(&[STAGED], 1, 0..ROW_COUNT, 4)))]);
    let bytes_per_row = (measure_table_bytes() - genesis_bytes) / u64::from(ROW_COUNT);
    assert!(bytes_per_row < 20, "rows with 40 equal bytes take {bytes_per_row} bytes each");
    store.create_checkpoint(CheckpointId(0), b"label");
    drop(store);

    let store = fixture.open().store;
    let checkpoint = store.open_checkpoint(CheckpointId(0)).unwrap();
    assert_eq!((count_rows(&*store, STAGED), count_rows(&*checkpoint, STAGED)), (ROW_COUNT, ROW_COUNT));
    assert_eq!(store.get(&create_key(STAGED, 1, ROW_COUNT - 1)), Some(vec![4; 40]));
}

#[test]
fn a_replacement_starts_as_a_copy_and_resumes_by_id_and_takes_effect_only_at_its_commit() {
    let fixture = Fixture::new();
    let (first_id, second_id) = (Digest([1; 32]), Digest([2; 32]));
    fixture.open().store.open_replacement(&first_id).ingest(vec![create_run(&[STAGED], 1, 0..10, 1)]);
    let store = fixture.open().store;
    assert_eq!(count_rows(&*store.open_replacement(&first_id), STAGED), 10);
    store.open_replacement(&second_id).ingest(vec![create_run(&[STAGED], 1, 0..3, 1)]);
    store.create_checkpoint(CheckpointId(0), &[]);
    assert_eq!(count_rows(&*store, STAGED), 0);

    store.commit_replacement();
    assert_eq!((count_rows(&*store, STAGED), count_rows(&*store, Partition(0))), (3, GENESIS_ROW_COUNT));
    assert_eq!(count_rows(&*store.open_replacement(&first_id), STAGED), 3);
    store.discard_replacement();
    drop(store);
    let store = fixture.open().store;
    assert_eq!((count_rows(&*store, STAGED), count_rows(&*store, Partition(0))), (3, GENESIS_ROW_COUNT));
    assert_eq!(
        count_rows(&*store.open_checkpoint(CheckpointId(0)).unwrap(), Partition(0)),
        GENESIS_ROW_COUNT
    );
    assert_eq!(fs::read_dir(fixture.get_path("data/state/databases")).unwrap().count(), 1);
}

#[test]
fn a_checkpoint_of_one_ingestion_keeps_exactly_its_rows_across_changes_and_restarts() {
    let fixture = Fixture::new();
    let id = CheckpointId(0);
    fixture.open().store.ingest_with_checkpoint(create_run(&[STAGED], 1, 0..100, 1), id, b"label");
    assert_eq!(count_rows(&*fixture.open().store, STAGED), 100);
    for _ in 0..2 {
        let store = fixture.open().store;
        store.delete_partitions(&[STAGED]);
        assert_eq!(store.list_checkpoints(), [(id, b"label".to_vec())]);
        let checkpoint = store.open_checkpoint(id).unwrap();
        assert_eq!([STAGED, Partition(0)].map(|partition| count_rows(&*checkpoint, partition)), [100, 0]);
    }
    let store = fixture.open().store;
    store.delete_checkpoint(id);
    assert!(store.list_checkpoints().is_empty());
}

#[test]
fn uncached_reader_finds_a_flipped_bit_in_a_cached_block() {
    for has_only_table in [false, true] {
        let (fixture, id) = (Fixture::new(), CheckpointId(0));
        let (store, rows) = (fixture.open().store, create_run(&[STAGED], 1, 0..1000, 0xab));
        if has_only_table {
            store.ingest_with_checkpoint(rows, id, b"label");
        } else {
            store.ingest(vec![rows]);
            store.create_checkpoint(id, b"label");
        }
        let cached = store.open_checkpoint(id).unwrap();
        // Only some reads fill the cache.
        for number in (0..1000).flat_map(|number| [number; 32]) {
            assert!(cached.get(&create_key(STAGED, 1, number)).is_some());
        }
        let count_uncached_rows =
            || count_rows(&*store.open_uncached_checkpoint(id, DamagePolicy::EndRead).unwrap(), STAGED);
        assert_eq!(count_uncached_rows(), 1000);

        let entries = fs::read_dir(fixture.get_path("data/state/checkpoints/0000000000000000")).unwrap();
        let find_value = |path: std::path::PathBuf| {
            let offset = fs::read(&path).ok()?.windows(20).rposition(|bytes| bytes == [0xab; 20])?;
            Some((path, offset as u64))
        };
        let (path, offset) = entries.filter_map(|entry| find_value(entry.unwrap().path())).next().unwrap();
        flip_bit(&path, offset);
        assert_eq!(count_rows(&*cached, STAGED), 1000);
        assert!((1..1000).contains(&count_uncached_rows()));
    }
}

#[test]
fn a_bounded_scan_stops_in_a_long_run_of_deleted_rows() {
    let fixture = Fixture::new();
    let store = fixture.open().store;
    store.ingest(vec![Box::new(Changes(
        (0..5000).map(|number| (create_key(Partition(0), 1, number), None)).collect(),
    ))]);
    let try_scan =
        |limit| store.try_scan(&Partition(0).prefix(), &Partition(0).end(), limit, &mut |_, _| true);
    assert_eq!([1000, 20_000].map(try_scan), [false, true]);
}

#[test]
fn many_tables_and_checkpoint_readers_take_a_bounded_number_of_descriptors() {
    let fixture = Fixture::new();
    let store = fixture.open().store;
    store.ingest((0..1200).map(|number| create_run(&[STAGED], 1, number..number + 1, 1)).collect());
    let open_reader = |id| {
        store.create_checkpoint(CheckpointId(id), &[]);
        store.open_checkpoint(CheckpointId(id)).unwrap()
    };
    let readers: Vec<_> = (0..16).map(open_reader).collect();
    assert!(readers.iter().all(|reader| count_rows(&**reader, STAGED) == 1200));
    assert_eq!(count_rows(&*store, STAGED), 1200);
    let targets =
        fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.ok()?.path().read_link().ok());
    let descriptor_count = targets.filter(|path| path.starts_with(fixture.get_path(""))).count();
    assert!(descriptor_count <= 1024 + 12 * 128, "{descriptor_count} descriptors are open");
}

#[test]
fn loss_or_truncation_of_any_one_of_many_tables_is_found_at_the_start() {
    let damages: [fn(&Path); 2] = [
        |table| fs::remove_file(table).unwrap(),
        |table| fs::OpenOptions::new().write(true).open(table).unwrap().set_len(100).unwrap(),
    ];
    for (index, table_index) in (3..27).step_by(3).enumerate() {
        let fixture = Fixture::new();
        let store = fixture.open().store;
        (0..24).for_each(|value| store.ingest(vec![create_run(&[Partition(5)], 1, 0..10, value)]));
        store.create_checkpoint(CheckpointId(1), &[]);
        fs::remove_file(&fixture.list_files("data/state/checkpoints/0000000000000001", "sst")[table_index])
            .unwrap();
        assert!(store.open_checkpoint(CheckpointId(1)).is_none(), "table {table_index}");
        drop(store);
        damages[index % 2](&fixture.list_files("data/state/databases/genesis", "sst")[table_index]);
        assert_eq!(fixture.open().condition, DiskCondition::Lost, "table {table_index}");
    }
}

#[test]
fn short_scans_do_not_read_a_large_row_of_every_table_each_time() {
    let count_read_bytes = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    const TABLE_COUNT: u8 = 20;
    const ROW_BYTES: usize = 400_000;
    let fixture = Fixture::new();
    let store = fixture.open().store;
    for value in 0..TABLE_COUNT {
        // An ingestion caches the first and the last block, so other rows must surround the large one.
        let rows = (0..300).map(|number| (create_key(Partition(0), 1, number), 40));
        let last_rows =
            [(0, ROW_BYTES), (1, 40)].map(|(number, size)| (create_key(Partition::SHARD, 1, number), size));
        let rows = rows.chain(last_rows).map(|(key, size_bytes)| (key, Some(vec![value; size_bytes])));
        store.ingest(vec![Box::new(Changes(rows.collect()))]);
    }
    let initial_bytes = count_read_bytes();
    assert!((2..2002).all(|partition| count_rows(&*store, Partition(partition)) == 0));
    let read_count = (count_read_bytes() - initial_bytes) / (u64::from(TABLE_COUNT) * ROW_BYTES as u64);
    assert!(read_count < 100, "2,000 scans have read each large row {read_count} times");
}

#[test]
fn a_store_can_be_replaced_under_the_id_that_created_it() {
    let fixture = Fixture::new();
    for row_count in 1..4 {
        let store = fixture.open().store;
        store.open_replacement(&Digest([1; 32])).ingest(vec![create_run(&[STAGED], 1, 0..row_count, 1)]);
        assert_eq!(count_rows(&*store, STAGED), row_count - 1);
        store.commit_replacement();
        assert_eq!(count_rows(&*store, STAGED), row_count);
    }
}

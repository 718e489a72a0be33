//! Ownership, locking, loss, and the stop of the process on a failed write or a damaged table.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};
use std::{env, fs};

use mojave_crypto::Digest;
use mojave_storage::{EXIT_CODE_IO_ERROR, StorageError};
use mojave_types::ShardId;
use mojave_types::storage::{DiskCondition, Log, Partition};

use crate::fixture::{
    Fixture, GENESIS_ROW_COUNT, ID, NETWORK_ID, count_rows, create_key, create_run, flip_bit, list_records,
    open_root, sync_log,
};

const ROOT_VARIABLE: &str = "MOJAVE_TEST_ROOT";
const DATABASE: &str = "data/state/databases/genesis";

/// Runs `action` in a child process whose files cannot pass 512 KiB, as on a full disk. The child is the test
/// `test_name`, which must call this function first.
fn run_in_child(
    test_name: &str,
    prepare: impl FnOnce(&Fixture),
    action: impl FnOnce(&Path),
) -> (Fixture, Output) {
    if let Some(root) = env::var_os(ROOT_VARIABLE) {
        action(root.as_ref());
        panic!("the process was not stopped");
    }
    let fixture = Fixture::new();
    prepare(&fixture);
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 1024; exec "$0" --nocapture --exact "$1""#])
        .arg(env::current_exe().unwrap())
        .arg(format!("directory::{test_name}"))
        .env(ROOT_VARIABLE, fixture.get_path(""))
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(EXIT_CODE_IO_ERROR), "{output:?}");
    (fixture, output)
}

#[test]
fn a_failed_log_write_stops_the_process_and_loses_no_durable_record() {
    let fill_log = |root: &Path| {
        let mut log = open_root(root).unwrap().log;
        for _ in 0..100 {
            log.append(&[&[1; 100_000]]);
            sync_log(&mut log);
            eprintln!("durable");
        }
    };
    let (fixture, output) =
        run_in_child("a_failed_log_write_stops_the_process_and_loses_no_durable_record", |_| {}, fill_log);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("cannot write") && message.contains(".segment"), "{message}");
    let directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Intact);
    assert_eq!(list_records(&directory.log).len(), message.matches("durable").count());
}

#[test]
fn a_failed_flush_stops_the_process_and_changes_no_row() {
    let flush = |root: &Path| {
        open_root(root).unwrap().store.ingest(vec![create_run(&[Partition(0)], 1, 0..100_000, 5)])
    };
    let (fixture, _) = run_in_child("a_failed_flush_stops_the_process_and_changes_no_row", |_| {}, flush);
    let directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Intact);
    assert_eq!(directory.store.get(&create_key(Partition(0), 1, 0)), Some(vec![0; 40]));
}

#[test]
fn a_damaged_row_stops_the_process_and_the_next_start_finds_a_lost_disk() {
    let damage_table = |fixture: &Fixture| {
        fixture.open().store.ingest(vec![create_run(&[Partition(5)], 1, 0..10_000, 5)]);
        flip_bit(fixture.list_files(DATABASE, "sst").last().unwrap(), 100_000);
    };
    let scan = |root: &Path| _ = count_rows(&*open_root(root).unwrap().store, Partition(5));
    let (fixture, _) = run_in_child(
        "a_damaged_row_stops_the_process_and_the_next_start_finds_a_lost_disk",
        damage_table,
        scan,
    );
    assert_eq!(fixture.open().condition, DiskCondition::Lost);
}

#[test]
fn a_directory_has_one_process_one_owner_and_one_initialization() {
    let fixture = Fixture::new();
    let (data, genesis) = (fixture.get_path("data"), fixture.get_path("genesis"));
    let directory = fixture.open();
    assert!(matches!(open_root(&fixture.get_path("")), Err(StorageError::Locked(_))));
    drop(directory);
    let result = mojave_storage::open(&data, &genesis, Digest([8; 32]), ID, Box::new(|| {}));
    assert!(matches!(result, Err(StorageError::WrongOwner { .. })));
    let result = mojave_storage::initialize(&data, &genesis, NETWORK_ID, ID);
    assert!(matches!(result, Err(StorageError::AlreadyInitialized(_))));
    assert_eq!(fixture.open().condition, DiskCondition::Intact);
}

#[test]
fn an_empty_directory_is_lost_until_a_record_is_durable() {
    let fixture = Fixture::new();
    fs::remove_dir_all(fixture.get_path("data")).unwrap();
    assert_eq!(fixture.open().condition, DiskCondition::Lost);
    let mut directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Lost);
    assert_eq!(count_rows(&*directory.store, Partition(1)), GENESIS_ROW_COUNT);
    directory.log.append(&[b"recovering"]);
    sync_log(&mut directory.log);
    drop(directory);
    assert_eq!(fixture.open().condition, DiskCondition::Intact);
}

#[test]
fn a_missing_part_of_the_directory_is_a_lost_disk() {
    for name in ["identity", "log", "state", "state/current", "state/databases/genesis/CURRENT", "a table"] {
        let fixture = Fixture::new();
        fixture.open().store.ingest(vec![create_run(&[Partition(5)], 1, 0..10, 5)]);
        let path = if name == "a table" {
            fixture.list_files(DATABASE, "sst").remove(0)
        } else {
            fixture.get_path("data").join(name)
        };
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        let directory = fixture.open();
        assert_eq!(directory.condition, DiskCondition::Lost, "without {name}");
        assert_eq!(count_rows(&*directory.store, Partition(5)), 0);
    }
}

#[test]
fn genesis_tables_stay_linked_through_many_flushes() {
    let fixture = Fixture::new();
    let directory = fixture.open();
    for value in 1..40 {
        directory.store.ingest(vec![create_run(&[Partition(0), Partition::SHARD], 1, 0..100, value)]);
    }
    assert_eq!(directory.store.get(&create_key(Partition(0), 1, 99)), Some(vec![39; 40]));
    drop(directory);
    let link_counts: Vec<u64> =
        fixture.list_files("genesis", "sst").iter().map(|path| path.metadata().unwrap().nlink()).collect();
    assert_eq!(link_counts, [2, 2, 2]);
}

#[test]
fn the_genesis_store_of_another_shard_or_network_is_refused() {
    let fixture = Fixture::new();
    let foreign_store = fixture.get_path("foreign");
    for (network_id, shard) in [(NETWORK_ID, ShardId(ID.shard.0 + 1)), (Digest([0xee; 32]), ID.shard)] {
        mojave_storage::write_genesis_store(&foreign_store, network_id, shard, Vec::new()).unwrap();
        let open_directory = |name| {
            mojave_storage::open(fixture.get_path(name), &foreign_store, NETWORK_ID, ID, Box::new(|| {}))
        };
        let results = [
            mojave_storage::initialize(fixture.get_path("new"), &foreign_store, NETWORK_ID, ID),
            open_directory("empty").map(drop),
            open_directory("data").map(drop),
        ];
        for result in results {
            assert!(matches!(result, Err(StorageError::WrongGenesisStore { .. })), "{result:?}");
        }
    }
    assert_eq!(fixture.open().condition, DiskCondition::Intact);
}

#[test]
fn a_start_on_a_full_disk_has_the_exit_code_of_an_io_error() {
    let start = |root: &Path| {
        let result = open_root(root).and_then(|mut directory| directory.log.preallocate(1 << 20));
        std::process::exit(result.unwrap_err().get_exit_code())
    };
    run_in_child("a_start_on_a_full_disk_has_the_exit_code_of_an_io_error", |_| {}, start);
}

#[test]
fn a_damaged_genesis_store_is_reported_and_never_linked_into_a_lost_directory() {
    let damages: [fn(&Path); 4] = [
        |table| flip_bit(table, 1000),
        |table| flip_bit(table, table.metadata().unwrap().len() - 3000),
        |table| fs::remove_file(table).unwrap(),
        |table| flip_bit(&table.with_file_name("tables"), 20),
    ];
    for damage in damages {
        let fixture = Fixture::new();
        let verify_store =
            || mojave_storage::verify_genesis_store(fixture.get_path("genesis"), NETWORK_ID, ID.shard);
        verify_store().unwrap();
        damage(&fixture.list_files("genesis", "sst")[0]);
        fs::remove_dir_all(fixture.get_path("data")).unwrap();
        for result in [verify_store(), open_root(&fixture.get_path("")).map(drop)] {
            assert!(matches!(result, Err(StorageError::UnusableGenesisStore { .. })), "{result:?}");
        }
    }
}

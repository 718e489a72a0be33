//! What the in-memory disk keeps and loses.

use mojave_storage::RowStore;
use mojave_storage::memory::MemoryDisk;
use mojave_types::Height;
use mojave_types::storage::{BlockArchive, DiskCondition, Log, Partition};

use crate::fixture::{count_rows, create_run, list_records};

#[test]
fn a_crash_keeps_exactly_the_completed_syncs() {
    let mut disk = MemoryDisk::default();
    let mut directory = disk.open();
    directory.log.append(&[b"a"]);
    directory.log.request_sync();
    directory.log.append(&[b"b"]);
    directory.log.append(&[b"c"]);
    assert!(disk.has_pending_sync() && disk.complete_sync() && !disk.has_pending_sync());
    directory.log.request_sync();
    directory.archive.append(Height(1), 0, &[b"synced"]);
    let sync_archive = directory.archive.prepare_sync(0);
    directory.archive.append(Height(2), 0, &[b"unsynced"]);
    sync_archive();

    let mut copy = disk.clone();
    copy.crash_keeping(1);
    assert_eq!(list_records(&copy.open().log), [b"a", b"b"]);
    disk.crash();
    let directory = disk.open();
    assert_eq!(list_records(&directory.log), [b"a"]);
    assert_eq!(
        (directory.archive.find_next_height(Height(0)), directory.archive.find_next_height(Height(1))),
        (Some(Height(1)), None)
    );
}

#[test]
fn a_wiped_disk_is_at_genesis_and_lost_until_a_record_is_durable() {
    let mut disk = MemoryDisk::new(vec![create_run(&[Partition(0)], 1, 0..3, 0)]);
    disk.open().store.ingest(vec![create_run(&[Partition(0)], 1, 0..9, 1)]);
    disk.wipe();
    let mut directory = disk.open();
    assert_eq!(count_rows(&*directory.store, Partition(0)), 3);
    directory.log.append(&[b"recovering"]);
    directory.log.request_sync();
    assert_eq!(disk.open().condition, DiskCondition::Lost);
    disk.complete_sync();
    assert_eq!(disk.open().condition, DiskCondition::Intact);
}

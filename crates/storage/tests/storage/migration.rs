//! The migrations from disk versions 1 and 2, and the refusal of a newer version.

use std::fs;
use std::path::{Path, PathBuf};

use mojave_storage::StorageError;
use mojave_sync::CheckpointId;
use mojave_types::storage::{BlockArchive, DiskCondition, Log, Partition};
use mojave_types::{DISK_VERSION, Height, encode};

use crate::fixture::{Fixture, ID, NETWORK_ID, count_rows, create_run, list_records, open_root, sync_log};

/// The files that the migration rewrites, in its order.
const MIGRATED_NAMES: [&str; 2] = ["genesis/tables", "data/identity"];
const SEGMENT_HEADER_BYTES: usize = 32;

/// A sealed value starts with a checksum and the version.
fn read_version(path: &Path) -> u16 {
    u16::from_le_bytes(fs::read(path).unwrap()[4..6].try_into().unwrap())
}

fn write_version(path: &Path, version: u16) {
    let mut bytes = fs::read(path).unwrap();
    let end = if path.extension().is_some() { SEGMENT_HEADER_BYTES } else { bytes.len() };
    bytes[4..6].copy_from_slice(&version.to_le_bytes());
    let checksum = crc32fast::hash(&bytes[4..end]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
}

/// Returns a directory with a log record, a flush, a checkpoint and a block, and its genesis store, in version 1.
fn create_old_fixture() -> Fixture {
    let fixture = Fixture::new();
    let mut directory = fixture.open();
    directory.log.append(&[b"vote"]);
    sync_log(&mut directory.log);
    directory.store.ingest(vec![create_run(&[Partition(5)], 1, 0..10, 5)]);
    directory.store.create_checkpoint(CheckpointId(0), b"label");
    directory.archive.append(Height(1), 1, &[b"block"]);
    directory.archive.prepare_sync(0)();
    drop(directory);
    let get_name = |path: PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
    let table_names: Vec<String> = fixture.list_files("genesis", "sst").into_iter().map(get_name).collect();
    fs::write(fixture.get_path("genesis/tables"), encode(&([0_u8; 6], NETWORK_ID, ID.shard, table_names)))
        .unwrap();
    for name in MIGRATED_NAMES.into_iter().chain([
        "data/state/current",
        "data/state/checkpoints/0000000000000000/label",
        "data/log/0000000000000000.segment",
        "data/archive/0000000000000000.segment",
    ]) {
        write_version(&fixture.get_path(name), 1);
    }
    fixture
}

#[test]
fn a_crash_at_any_step_of_the_migration_loses_nothing() {
    // Each file's temporary copy is created, half written, written and renamed.
    for step_count in 0..=4 * MIGRATED_NAMES.len() {
        let fixture = create_old_fixture();
        let paths = MIGRATED_NAMES.map(|name| fixture.get_path(name));
        let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
        let old_files = read_files();
        drop(fixture.open());
        let new_files = read_files();
        for (index, path) in paths.iter().enumerate() {
            let file_step_count = step_count.saturating_sub(4 * index);
            if file_step_count < 4 {
                fs::write(path, &old_files[index]).unwrap();
            }
            if (1..4).contains(&file_step_count) {
                let written = &new_files[index][..new_files[index].len() * (file_step_count - 1) / 2];
                fs::write(path.with_extension("tmp"), written).unwrap();
            }
        }

        let directory = fixture.open();
        assert_eq!(directory.condition, DiskCondition::Intact);
        assert_eq!(list_records(&directory.log), [b"vote"]);
        assert_eq!(count_rows(&*directory.store, Partition(5)), 10);
        assert_eq!(directory.store.list_checkpoints(), [(CheckpointId(0), b"label".to_vec())]);
        assert_eq!(directory.archive.read(Height(1)).unwrap(), b"block");
        assert_eq!(read_files(), new_files);
        assert!(
            paths
                .iter()
                .all(|path| read_version(path) == DISK_VERSION && !path.with_extension("tmp").exists())
        );
    }
}

#[test]
fn version_2_changes_only_in_its_identity_and_takes_compressed_blocks() {
    let (fixture, large_block) = (Fixture::new(), b"entry".repeat(10_000));
    let mut archive = fixture.open().archive;
    archive.append(Height(1), 1, &[b"block"]);
    archive.prepare_sync(0)();
    drop(archive);
    for name in MIGRATED_NAMES.into_iter().chain(["data/archive/0000000000000000.segment"]) {
        write_version(&fixture.get_path(name), 2);
    }
    let mut archive = fixture.open().archive;
    assert_eq!(MIGRATED_NAMES.map(|name| read_version(&fixture.get_path(name))), [2, DISK_VERSION]);
    archive.append(Height(2), 2, &[&large_block]);
    archive.prepare_sync(0)();
    drop(archive);
    let archive = fixture.open().archive;
    assert_eq!([1, 2].map(|height| archive.read(Height(height)).unwrap()), [b"block".to_vec(), large_block]);
}

#[test]
fn a_newer_version_is_refused_and_nothing_is_migrated() {
    for (newer_name, other_name) in MIGRATED_NAMES.into_iter().zip(MIGRATED_NAMES.into_iter().rev()) {
        let fixture = create_old_fixture();
        write_version(&fixture.get_path(newer_name), DISK_VERSION + 1);
        let error = open_root(&fixture.get_path("")).map(drop).unwrap_err();
        assert!(
            matches!(error, StorageError::UnsupportedVersion { actual, .. } if actual == DISK_VERSION + 1)
        );
        assert!(error.to_string().contains(newer_name), "{error}");
        assert_eq!(read_version(&fixture.get_path(other_name)), 1);
    }
}

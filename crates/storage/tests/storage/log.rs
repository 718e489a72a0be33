//! The write-ahead log: durability, recycling, torn tails and damage.

use std::fs;
use std::sync::mpsc;

use mojave_types::storage::{DiskCondition, Log, LogPosition};

use crate::fixture::{Fixture, ID, NETWORK_ID, flip_bit, list_records, sync_log, truncate_file};

const SEGMENT_HEADER_BYTES: u64 = 32;
const MEBIBYTE: usize = 1 << 20;

/// Syncs `[1]`, and then `[2]` and `[3]` together. Each record takes 24 bytes. Returns the segment.
fn write_two_groups(fixture: &Fixture) -> (std::path::PathBuf, Vec<u8>) {
    let mut log = fixture.open().log;
    for group in [&[1][..], &[2, 3]] {
        group.iter().for_each(|byte| _ = log.append(&[&[*byte; 8]]));
        sync_log(&mut log);
    }
    let path = fixture.list_files("data/log", "segment").remove(0);
    let bytes = fs::read(&path).unwrap();
    (path, bytes)
}

fn append_mebibytes(log: &mut dyn Log, values: std::ops::Range<u8>) -> Vec<LogPosition> {
    let positions = values.map(|value| log.append(&[&vec![value; MEBIBYTE]])).collect();
    sync_log(log);
    positions
}

#[test]
fn records_are_readable_before_and_after_a_sync_and_a_restart() {
    let fixture = Fixture::new();
    let mut log = fixture.open().log;
    let expected: Vec<Vec<u8>> =
        [0, 1, 7, 8, 300_000, 9 * MEBIBYTE, 5, 100_000].map(|size| vec![size as u8; size]).into();
    for (index, record) in expected.iter().enumerate() {
        let (first, second) = record.split_at(record.len() / 2);
        let end = log.get_end();
        assert_eq!(log.append(&[first, second]), end);
        assert_eq!(list_records(&log), expected[..=index]);
    }
    assert_eq!(log.read(log.get_end()), None);
    sync_log(&mut log);
    let end = log.get_end();
    drop(log);
    let directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Intact);
    assert_eq!((directory.log.get_end(), directory.log.get_durable_end()), (end, end));
    assert_eq!(list_records(&directory.log), expected);
}

#[test]
fn the_callback_follows_a_requested_sync_and_an_idle_log_does_not_sync() {
    let fixture = Fixture::new();
    let (sender, receiver) = mpsc::channel();
    let on_durable = Box::new(move || sender.send(()).unwrap());
    let mut log = mojave_storage::open(
        fixture.get_path("data"),
        fixture.get_path("genesis"),
        NETWORK_ID,
        ID,
        on_durable,
    )
    .unwrap()
    .log;
    log.append(&[b"vote"]);
    assert_eq!(log.get_durable_end(), LogPosition(0));
    log.request_sync();
    receiver.recv().unwrap();
    assert_eq!(log.get_durable_end(), log.get_end());
    log.request_sync();
    drop(log);
    assert_eq!(receiver.iter().count(), 0);
}

#[test]
fn a_tail_that_is_cut_or_garbled_at_any_byte_is_truncated() {
    let fixture = Fixture::new();
    let (path, bytes) = write_two_groups(&fixture);
    for offset in 24..72 {
        fs::write(&path, &bytes).unwrap();
        let damage = if offset % 2 == 0 { truncate_file } else { flip_bit };
        damage(&path, SEGMENT_HEADER_BYTES + offset);
        let directory = fixture.open();
        assert_eq!(directory.condition, DiskCondition::Intact);
        assert_eq!(list_records(&directory.log), [[1; 8], [2; 8]][..offset as usize / 24]);
    }
}

#[test]
fn a_valid_record_after_a_torn_one_does_not_come_back() {
    let fixture = Fixture::new();
    let (path, _) = write_two_groups(&fixture);
    flip_bit(&path, SEGMENT_HEADER_BYTES + 40);
    let mut log = fixture.open().log;
    log.append(&[&[9; 8]]);
    sync_log(&mut log);
    drop(log);
    assert_eq!(list_records(&fixture.open().log), [[1; 8], [9; 8]]);
}

#[test]
fn a_flipped_bit_before_the_last_sync_is_a_lost_disk() {
    let fixture = Fixture::new();
    for offset in (0..SEGMENT_HEADER_BYTES + 24).step_by(3) {
        let (path, _) = write_two_groups(&fixture);
        flip_bit(&path, offset);
        let directory = fixture.open();
        assert_eq!(directory.condition, DiskCondition::Lost, "at offset {offset}");
        assert!(list_records(&directory.log).is_empty());
    }
}

#[test]
fn a_garbled_truncated_or_missing_earlier_segment_is_a_lost_disk() {
    let damages: [fn(&std::path::Path); 3] = [
        |path| flip_bit(path, 5_000_000),
        |path| truncate_file(path, 5_000_000),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage in damages {
        let fixture = Fixture::new();
        append_mebibytes(&mut fixture.open().log, 0..18);
        damage(&fixture.list_files("data/log", "segment")[1]);
        assert_eq!(fixture.open().condition, DiskCondition::Lost);
    }
}

#[test]
fn released_segments_are_recycled_and_their_old_records_stay_invisible() {
    let fixture = Fixture::new();
    let mut log = fixture.open().log;
    let mut first_kept = 0;
    for round in 0..5 {
        let positions = append_mebibytes(&mut log, round * 17..round * 17 + 17);
        log.release_before(positions[16]);
        assert_eq!(log.read(positions[0]), None);
        assert_eq!(log.read(positions[16]), Some(vec![round * 17 + 16; MEBIBYTE]));
        assert!(log.get_size_bytes() < 9 * MEBIBYTE as u64);
        first_kept = (round * 17 + 16) / 8 * 8;
    }
    let end = log.get_end();
    drop(log);
    assert!(fs::read_dir(fixture.get_path("data/log")).unwrap().count() <= 6);
    let directory = fixture.open();
    assert_eq!((directory.condition, directory.log.get_end()), (DiskCondition::Intact, end));
    let values: Vec<u8> = list_records(&directory.log).iter().map(|record| record[0]).collect();
    assert_eq!(values, (first_kept..85).collect::<Vec<u8>>());
}

/// After a failed sync, a page can be cached and clean although the disk lacks it. Only a new write repairs that.
#[cfg(target_os = "linux")]
#[test]
fn opening_rewrites_the_records_that_no_later_record_proves_durable() {
    let count_written_bytes = || -> usize {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    };
    let fixture = Fixture::new();
    let mut log = fixture.open().log;
    append_mebibytes(&mut log, 0..3);
    append_mebibytes(&mut log, 3..5);
    let expected = list_records(&log);
    drop(log);

    let previous_bytes = count_written_bytes();
    drop(fixture.open());
    assert_eq!((count_written_bytes() - previous_bytes) / MEBIBYTE, 2);
    assert_eq!(list_records(&fixture.open().log), expected);
}

#[test]
fn a_large_sync_ends_at_a_page_boundary_in_every_segment_and_after_a_restart() {
    let fixture = Fixture::new();
    let mut expected = Vec::new();
    for _ in 0..3 {
        let mut log = fixture.open().log;
        for index in 0..40 {
            // The sizes leave every kind of gap, one too small for a header included.
            expected.push(vec![index as u8; 40 * 4096 - 160 + 8 * index]);
            let position = log.append(&[&expected[expected.len() - 1]]);
            sync_log(&mut log);
            let path = fixture.list_files("data/log", "segment").pop().unwrap();
            let start = u64::from_str_radix(path.file_stem().unwrap().to_str().unwrap(), 16).unwrap();
            assert_eq!((SEGMENT_HEADER_BYTES + log.get_end().0 - start) % 4096, 0);
            assert_eq!(log.read(position).as_ref(), expected.last());
        }
    }
    assert_eq!(fixture.list_files("data/log", "segment").len(), 3);
    let directory = fixture.open();
    assert_eq!((directory.condition, list_records(&directory.log)), (DiskCondition::Intact, expected));
}

#[test]
fn torn_padding_loses_no_record() {
    let fixture = Fixture::new();
    let mut log = fixture.open().log;
    log.append(&[&[1; 5000]]);
    sync_log(&mut log);
    drop(log);
    flip_bit(&fixture.list_files("data/log", "segment")[0], 8000);
    let directory = fixture.open();
    assert_eq!((directory.condition, directory.log.get_end()), (DiskCondition::Intact, LogPosition(5016)));
    assert_eq!(list_records(&directory.log), [[1; 5000]]);
}

#[test]
fn each_sync_is_counted_in_the_histogram() {
    let fixture = Fixture::new();
    let mut log = fixture.open().log;
    for expected_count in 1..=3 {
        log.append(&[&[1; 8]]);
        sync_log(&mut log);
        let buckets = log.get_sync_durations().list_buckets();
        assert_eq!(buckets.iter().map(|(_, count)| count).sum::<u64>(), expected_count);
    }
}

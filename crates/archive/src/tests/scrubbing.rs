//! The archiver's search for blocks that the store has lost.

use std::io::Write;

use mojave_monitor::ServiceStatus;

use super::*;
use crate::scrubbing::Scrubber;

fn read_metric(status: &ServiceStatus, name: &str) -> u64 {
    let text = status.build_report().encode_metrics("archiver");
    let line = text.lines().find(|line| line.starts_with(&format!("mojave_archiver_{name}{{"))).unwrap();
    line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64
}

fn create_scrubber(fixture: &Fixture, status: &ServiceStatus) -> Scrubber {
    fixture.archive.create_marker().unwrap();
    let archive = Archive::open(&fixture.archive.location, fixture.network.clone()).unwrap();
    Scrubber::new(Arc::new(archive), SHARD, status.clone())
}

#[test]
fn lost_segment_is_reported_until_it_is_stored_again() {
    const END_HEIGHT: Height = Height(81);
    let (fixture, status) = (Fixture::new(), ServiceStatus::default());
    let (blocks, mut scrubber) = (fixture.build_blocks(1..END_HEIGHT.0), create_scrubber(&fixture, &status));
    let store_pair = |index: usize| fixture.store_blocks(2 * index as u64 + 1, &blocks[2 * index..][..2]);
    let ids: Vec<_> = (0..40).map(store_pair).collect();
    let mut run_rounds = |round_count| {
        (0..round_count).for_each(|_| scrubber.run_round(END_HEIGHT).unwrap());
        ["missing_height", "losses_total"].map(|name| read_metric(&status, name))
    };
    assert_eq!(run_rounds(6), [0, 0]);
    let mut loss_count = 0;
    for (index, is_deleted) in [0, 17, 39].into_iter().flat_map(|index| [(index, true), (index, false)]) {
        let path = fixture.get_segment_path(ids[index]);
        if is_deleted { std::fs::remove_file(path) } else { std::fs::write(path, "damaged") }.unwrap();
        loss_count += 1;
        // A listing covers all segments of a group, and the reads of a round cover 8.
        assert_eq!(run_rounds(if is_deleted { 2 } else { 6 }), [ids[index].last_height.0, loss_count]);
        store_pair(index);
        assert_eq!(run_rounds(1), [0, loss_count]);
    }
}

#[test]
fn offline_segment_is_neither_an_error_nor_a_loss() {
    let ((fixture, store), status) = (Fixture::start_store(), ServiceStatus::default());
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..5);
    let offline_id = fixture.store_blocks(1, &blocks[..2]);
    fixture.store_blocks(3, &blocks[2..]);
    store.lock().faults.offline_name_part = Some(SegmentName::from(offline_id).get_path(SHARD));
    let archive = store.open_archive(fixture.network.clone()).unwrap();
    let error = archive.read_verified_blocks(SHARD, Height(1)).unwrap_err();
    assert!(format!("{error:#}").contains("offline storage class"), "{error:#}");
    let mut scrubber = Scrubber::new(Arc::new(archive), SHARD, status.clone());
    (0..4).for_each(|_| scrubber.run_round(Height(5)).unwrap());
    assert_eq!(["missing_height", "losses_total"].map(|name| read_metric(&status, name)), [0, 0]);
}

#[test]
fn newest_snapshot_is_reported_with_the_age_of_the_next_block() {
    let (fixture, status) = (Fixture::new(), ServiceStatus::default());
    let read_gauges = || {
        create_scrubber(&fixture, &status).run_round(Height(1)).unwrap();
        (read_metric(&status, "snapshot_height"), read_metric(&status, "snapshot_lag_seconds") > 0)
    };
    let blocks = fixture.build_blocks(1..4);
    assert_eq!(read_gauges(), (0, false));
    fixture.store_blocks(2, &blocks[1..2]);
    assert_eq!(read_gauges(), (0, true));
    fixture.store_blocks(1, &blocks[..1]);
    assert_eq!(read_gauges(), (0, true));
    let mut writer =
        fixture.archive.create_snapshot(vec![BlockHeader { height: Height(2), ..Default::default() }]);
    writer.write_all(b"state").unwrap();
    writer.finish(&create_credential(&fixture.network, "operator", true)).unwrap();
    assert_eq!(read_gauges(), (2, false));
    fixture.store_blocks(3, &blocks[2..]);
    assert_eq!(read_gauges(), (2, true));
}

#[test]
fn snapshot_with_a_lost_part_does_not_count_until_that_is_back() {
    let (fixture, status) = (Fixture::new(), ServiceStatus::default());
    let mut scrubber = create_scrubber(&fixture, &status);
    for height in [1, 2] {
        let header = BlockHeader { height: Height(height), ledger_time_ms: height, ..Default::default() };
        let mut writer = fixture.archive.create_snapshot(vec![header]);
        for part_index in 0..20 {
            writer.write_all(&[part_index]).and_then(|()| writer.flush()).unwrap();
        }
        writer.finish(&create_credential(&fixture.network, "operator", true)).unwrap();
    }
    // Two checks cover all parts of a snapshot.
    let mut run_checks = || {
        (0..2).for_each(|_| scrubber.check_snapshot().unwrap());
        ["snapshot_height", "losses_total"].map(|name| read_metric(&status, name))
    };
    assert_eq!(run_checks(), [2, 0]);
    let mut entries = std::fs::read_dir(fixture.get_path("snapshots/000000000000002/parts")).unwrap();
    let path = entries.next().unwrap().unwrap().path();
    let bytes = std::fs::read(&path).unwrap();
    for (loss_count, is_deleted) in [(1, true), (2, false)] {
        if is_deleted { std::fs::remove_file(&path) } else { std::fs::write(&path, "damaged") }.unwrap();
        (0..2).for_each(|_| assert_eq!(run_checks(), [1, loss_count]));
        std::fs::write(&path, &bytes).unwrap();
        assert_eq!(run_checks(), [2, loss_count]);
    }
}

#[test]
fn snapshots_of_one_ledger_time_are_ordered_by_height() {
    let fixture = Fixture::new();
    let credential = create_credential(&fixture.network, "operator", true);
    for height in (1..=8).map(Height) {
        let mut writer = fixture.archive.create_snapshot(vec![BlockHeader { height, ..Default::default() }]);
        writer.write_all(b"state").unwrap();
        writer.finish(&credential).unwrap();
        assert_eq!(fixture.archive.find_newest_snapshot().unwrap().unwrap().headers[0].height, height);
    }
    let snapshots =
        fixture.archive.list_snapshots(0, |signer| signer == credential.secret_key.public_key()).unwrap();
    assert!(snapshots.iter().map(|snapshot| snapshot.headers[0].height.0).eq((1..=8).rev()));
}

#[test]
fn snapshot_lag_is_reported_although_the_next_blocks_are_lost() {
    let (fixture, status) = (Fixture::new(), ServiceStatus::default());
    let mut scrubber = create_scrubber(&fixture, &status);
    let writer =
        fixture.archive.create_snapshot(vec![BlockHeader { height: Height(1), ..Default::default() }]);
    writer.finish(&create_credential(&fixture.network, "operator", true)).unwrap();
    let blocks = fixture.build_blocks(1..5);
    std::fs::write(fixture.get_segment_path(fixture.store_blocks(3, &blocks[2..3])), "damaged").unwrap();
    fixture.store_blocks(4, &blocks[3..]);
    scrubber.check_snapshot().unwrap();
    assert!(read_metric(&status, "snapshot_lag_seconds") > 0);
}

#[test]
fn headers_of_older_snapshots_are_listed() {
    let fixture = Fixture::new();
    let credential = create_credential(&fixture.network, "operator", true);
    for (ledger_time_ms, height) in [(1, 2), (2, 10), (3, 5)] {
        let header = BlockHeader { height: Height(height), ledger_time_ms, ..Default::default() };
        fixture.archive.create_snapshot(vec![header]).finish(&credential).unwrap();
    }
    let (headers, damaged_time_ms) = fixture.archive.list_snapshot_headers(2, 2).unwrap();
    assert_eq!(Vec::from_iter(headers.iter().map(|header| header.height.0)), [5, 10]);
    assert_eq!(damaged_time_ms, None);
}

#[test]
fn gaps_are_listed_one_group_at_a_time_from_the_end() {
    let fixture = Fixture::new();
    for heights in [3..6, 4..5, 9_998..10_000, 10_000..10_002, 30_005..30_007] {
        fixture.store_blocks(heights.start, &fixture.build_blocks(heights));
    }
    let (segments, mut heights) = (fixture.archive.get_segments(SHARD), Height(1)..Height(30_007));
    for expected in [&[30_000][..], &[20_000], &[10_002], &[1, 6]] {
        let (gap_heights, first_height) = segments.list_last_gaps(heights.clone()).unwrap();
        assert_eq!(Vec::from_iter(gap_heights.iter().map(|height| height.0)), expected);
        heights.end = first_height;
    }
    assert!(heights.is_empty());
}

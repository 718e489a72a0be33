//! What the archive needs of a store, and how many requests it sends.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_types::archive::{ArchiveError, ArchiveReader};

use super::*;
use crate::testing::{Faults, TEST_LOCATION};

#[test]
fn location_is_a_directory_or_a_bucket() {
    for text in ["/srv/archive", "/srv/s3:", "s3://bucket/some/prefix", "s3://bucket/"] {
        assert_eq!(text.parse::<ArchiveLocation>().unwrap().to_string(), text);
    }
    for text in
        ["", "s3://", "s3://bucket/../x", "gs://bucket", "s3:/bucket", "s3:bucket", "s3//bucket", "S3://b"]
    {
        assert!(text.parse::<ArchiveLocation>().is_err(), "{text}");
    }
}

#[test]
fn late_and_repeated_writes_of_other_segments_remove_no_block() {
    const MAX_WRITE_DELAY: Duration = Duration::from_millis(500);
    let (fixture, store) = Fixture::start_store();
    let blocks = fixture.build_blocks(1..41);
    let mut first_index = 0;
    // Each failed write is retried with more blocks, as the archiver does.
    while first_index < blocks.len() {
        let late_faults =
            Faults { late_write_share: 1.0, max_write_delay: MAX_WRITE_DELAY, ..Faults::default() };
        store.lock().faults = late_faults.clone();
        assert!(fixture.try_store_blocks(first_index as u64 + 1, &blocks[first_index..][..2]).is_err());
        store.lock().faults = Faults { late_write_share: 0.0, repeated_write_share: 1.0, ..late_faults };
        fixture.store_blocks(first_index as u64 + 1, &blocks[first_index..][..10]);
        first_index += 10;
    }
    std::thread::sleep(2 * MAX_WRITE_DELAY);
    assert_eq!(fixture.archive.read_verified_blocks(SHARD, Height(1)).unwrap().len(), 40);
    assert_eq!(store.lock().objects.len(), 8);
    assert_eq!(store.lock().conflicting_names.len(), 0);
}

#[test]
fn probe_names_the_operation_that_fails() {
    let (fixture, store) = Fixture::start_store();
    let assert_error_contains = |result: anyhow::Result<()>, expected: &str| {
        let message = format!("{:#}", result.unwrap_err());
        assert!(message.contains(expected), "{message}");
    };
    assert_error_contains(fixture.archive.probe_reading(), "no archiver of network");
    store.lock().faults.refuses_writes = true;
    assert_error_contains(fixture.archive.probe_writing(), "cannot write");
    store.lock().faults = Faults { refuses_listings: true, ..Faults::default() };
    assert_error_contains(fixture.archive.probe_writing(), "cannot list");
    assert_error_contains(fixture.archive.probe_reading(), "this machine's clock");
    store.lock().faults = Faults::default();
    fixture.archive.probe_writing().and_then(|()| fixture.archive.create_marker()).unwrap();
    fixture.archive.probe_reading().unwrap();

    let location = ArchiveLocation::Directory(fixture.directory.path().join("unmounted/archive"));
    let archive = Archive::open(&location, fixture.network.clone()).unwrap();
    assert_error_contains(archive.probe_writing(), "does not exist");
    assert_error_contains(archive.probe_reading(), "cannot open the directory");
}

#[test]
fn bucket_with_object_lock_accepts_segments() {
    let (fixture, store) = Fixture::start_store();
    store.lock().faults.requires_checksums = true;
    fixture.store_blocks(1, &fixture.build_blocks(1..3));
    assert_eq!(fixture.count_blocks(1), Some(2));
}

#[test]
fn renewed_keys_in_the_credentials_file_need_no_restart() {
    let (fixture, store) = Fixture::start_store();
    let path = fixture.directory.path().join("credentials");
    let mut variables: BTreeMap<_, _> =
        store.list_variables().into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    variables.remove("AWS_ACCESS_KEY_ID");
    variables.insert("AWS_SHARED_CREDENTIALS_FILE".into(), path.display().to_string());
    let archive =
        Archive::open_with_variables(&TEST_LOCATION.parse().unwrap(), fixture.network, &variables).unwrap();
    for key in ["first", "second"] {
        store.lock().access_key = key.into();
        assert!(archive.probe_writing().is_err());
        let profile = format!("[default]\naws_access_key_id = {key}\naws_secret_access_key=secret\n");
        std::fs::write(&path, format!("[other]\naws_access_key_id = other\n{profile}")).unwrap();
        archive.probe_writing().unwrap();
    }
}

#[test]
fn upload_timeout_grows_until_a_slow_link_suffices_and_a_hanging_read_fails() {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (fixture, store) = Fixture::start_store();
            store.lock().faults.latency = Duration::from_secs(3600);
            assert!(matches!(
                fixture.archive.read_blocks(SHARD, Height(1)),
                Err(ArchiveError::Unreachable(_))
            ));
        });
        // The upload takes 12.5 s, and the first timeout is 11 s.
        let (fixture, store) = Fixture::start_store();
        store.lock().faults.upload_bytes_per_s = Some(16_000);
        let results =
            [(); 2].map(|()| fixture.archive.objects.write("part", vec![0; 200_000].into()).is_ok());
        assert_eq!(results, [false, true]);
    });
}

#[test]
fn requests_of_a_start_and_a_query_do_not_grow_with_the_archive() {
    let count_requests = |group_count: u64| {
        let (fixture, store) = Fixture::start_store();
        let last_height = group_count * 10_000;
        fixture.store_blocks(last_height, &fixture.build_blocks(last_height..last_height + 1));
        for group in 0..group_count {
            let height = Height(group * 10_000 + 1);
            let id = SegmentId {
                first_height: height,
                last_height: height,
                size_bytes: 1,
                digest: fixture.network.id,
            };
            let name = format!("ledger/{}/{}", fixture.network.id, SegmentName::from(id).get_path(SHARD));
            store.lock().objects.insert(name, vec![0].into());
        }
        store.lock().counts = Default::default();
        let segments = fixture.archive.get_segments(SHARD);
        assert_eq!(segments.find_last_height().unwrap(), Some(Height(last_height)));
        assert_eq!(segments.find_next_start(Height(2)).unwrap(), Some(Height(10_001)));
        assert_eq!(fixture.count_blocks(last_height), Some(1));
        let counts = store.lock().counts;
        (counts.list_count, counts.get_count)
    };
    // That is one year at 20 blocks per second.
    assert_eq!(count_requests(63_000), count_requests(2));
}

#[test]
fn one_call_reads_many_segments_with_one_request_each() {
    let (fixture, store) = Fixture::start_store();
    for (height, pair) in (1..).step_by(2).zip(fixture.build_blocks(1..129).chunks(2)) {
        fixture.store_blocks(height, pair);
    }
    assert_eq!([1, 65].map(|height| fixture.count_blocks(height)), [Some(64); 2]);
    let counts = store.lock().counts;
    assert_eq!((counts.list_count, counts.get_count), (1, 64));
}

/// The archiver reads its newest segments for each header tree.
#[test]
fn writer_reads_its_new_segments_without_a_listing_and_notices_their_loss() {
    let (fixture, store) = Fixture::start_store();
    for (height, pair) in (1..).step_by(2).zip(fixture.build_blocks(1..9).chunks(2)) {
        fixture.store_blocks(height, pair);
        assert_eq!(fixture.count_blocks(height), Some(2));
    }
    assert_eq!(store.lock().counts.list_count, 1);
    store.lock().objects.retain(|name, _| !name.contains("/segments/"));
    assert!(fixture.archive.get_segments(SHARD).read_blocks(Height(7), &|_| true).unwrap().is_none());
}

#[test]
fn entry_whose_metadata_is_unreadable_fails_the_listing() {
    let fixture = Fixture::new();
    fixture.archive.create_marker().unwrap();
    let segment_path = fixture.get_segment_path(fixture.store_blocks(1, &fixture.build_blocks(1..3)));
    let (target, unmounted_target) = (fixture.get_path("disk"), fixture.get_path("unmounted"));
    // The segment, its group and the parent of that are in turn a link to another disk.
    for path in segment_path.ancestors().take(3) {
        std::fs::rename(path, &unmounted_target).unwrap();
        std::os::unix::fs::symlink(&target, path).unwrap();
        let archive = Archive::open(&fixture.archive.location, fixture.network.clone()).unwrap();
        let results =
            [archive.read_blocks(SHARD, Height(1)).map(drop), archive.find_last_height(SHARD).map(drop)];
        for result in results {
            assert!(matches!(result, Err(ArchiveError::Unreachable(_))), "{}: {result:?}", path.display());
        }
        std::fs::rename(&unmounted_target, &target).unwrap();
        assert_eq!(archive.find_last_height(SHARD).unwrap(), Height(2));
        std::fs::remove_file(path).and_then(|()| std::fs::rename(&target, path)).unwrap();
    }
}

#[test]
fn unmounted_archive_shows_no_absence() {
    let Fixture { archive, directory, .. } = &Fixture::new();
    archive.create_marker().unwrap();
    let list_successes = || {
        [
            archive.read_verified_blocks(SHARD, Height(1)).is_ok(),
            archive.read_verified_chain(SHARD, Height(1)).is_ok(),
            archive.find_last_height(SHARD).is_ok(),
            archive.find_next_segment(SHARD, Height(1)).is_ok(),
            archive.list_snapshot_times().is_ok(),
            archive.list_snapshots(0, |signer| signer == derive_key("archiver").public_key()).is_ok(),
        ]
    };
    assert_eq!(list_successes(), [true; 6]);
    let mount_point = directory.path().join("é 100%");
    std::fs::remove_dir_all(&mount_point).and_then(|()| std::fs::create_dir(mount_point)).unwrap();
    assert_eq!(list_successes(), [false; 6]);
}

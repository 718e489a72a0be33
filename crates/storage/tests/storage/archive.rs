//! The block archive: look-ups across gaps and restarts, retention and damage.

use mojave_types::Height;
use mojave_types::storage::{BlockArchive, DiskCondition};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, flip_bit};

const RANDOM_BYTES: usize = 40_000;

/// Every block has `RANDOM_BYTES` on disk. Those at multiples of 4 also have as many zeros, and are compressed.
fn create_block(height: Height) -> Vec<u8> {
    let mut block = vec![0; if height.0.is_multiple_of(4) { 2 * RANDOM_BYTES } else { RANDOM_BYTES }];
    StdRng::seed_from_u64(height.0).fill_bytes(&mut block[..RANDOM_BYTES]);
    block
}

/// Appends the even heights from 2 to 1200, which fill three segments. The time of a block is its height.
fn append_blocks(archive: &mut dyn BlockArchive) {
    (1..=600)
        .for_each(|index| archive.append(Height(2 * index), 2 * index, &[&create_block(Height(2 * index))]));
}

fn list_heights(archive: &dyn BlockArchive) -> Vec<Height> {
    std::iter::successors(archive.find_next_height(Height(0)), |height| archive.find_next_height(*height))
        .collect()
}

fn check_blocks(archive: &dyn BlockArchive) {
    assert_eq!(list_heights(archive), (2..=1200).step_by(2).map(Height).collect::<Vec<_>>());
    for height in 0..1203 {
        assert_eq!(
            archive.read(Height(height)),
            (height % 2 == 0 && (2..=1200).contains(&height)).then(|| create_block(Height(height)))
        );
    }
    assert_eq!(archive.find_next_height(Height::MAX), None);
}

#[test]
fn blocks_are_found_across_gaps_restarts_and_replays() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    assert_eq!(archive.find_next_height(Height(0)), None);
    append_blocks(&mut archive);
    check_blocks(&archive);
    archive.prepare_sync(0)();
    drop(archive);
    let mut archive = fixture.open().archive;
    append_blocks(&mut archive);
    archive.append(Height(1199), 0, &[b"old"]);
    check_blocks(&archive);
}

#[test]
fn a_sync_writes_all_earlier_blocks_in_compressed_form() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    append_blocks(&mut archive);
    archive.prepare_sync(0)();
    let paths = fixture.list_files("data/archive", "segment");
    let size_bytes: usize = paths.iter().map(|path| path.metadata().unwrap().len() as usize).sum();
    assert!((600 * RANDOM_BYTES..606 * RANDOM_BYTES).contains(&size_bytes), "{size_bytes}");
}

#[test]
fn an_appended_block_is_readable_at_every_step_of_its_compression() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    for height in (1..=300).map(Height) {
        let block = create_block(height);
        archive.append(height, height.0, &[&block]);
        for _ in 0..20 {
            assert_eq!(archive.find_next_height(Height(height.0 - 1)), Some(height));
            assert_eq!(archive.read(height).as_ref(), Some(&block));
        }
    }
}

#[test]
fn retention_deletes_only_old_blocks() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    append_blocks(&mut archive);
    archive.prepare_sync(0)();
    archive.prepare_sync(700)();
    drop(archive);
    let heights = list_heights(&fixture.open().archive);
    assert!((100..=700).contains(&heights[0].0));
    assert_eq!(heights, heights[0].iter_through(Height(1200)).step_by(2).collect::<Vec<_>>());
}

#[test]
fn a_damaged_block_is_missing_and_the_disk_is_not_lost() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    append_blocks(&mut archive);
    archive.prepare_sync(0)();
    drop(archive);
    flip_bit(&fixture.list_files("data/archive", "segment")[0], 1000);
    let directory = fixture.open();
    assert_eq!(directory.condition, DiskCondition::Intact);
    assert_eq!(
        (directory.archive.read(Height(2)), directory.archive.read(Height(4))),
        (None, Some(create_block(Height(4))))
    );
}

#[test]
fn a_block_above_the_record_limit_leaves_a_gap() {
    let fixture = Fixture::new();
    let (mut archive, part) = (fixture.open().archive, vec![0; 1 << 20]);
    for (height, part_count) in [(1, 1), (2, 1200), (3, 5000), (4, 1)] {
        archive.append(Height(height), height, &vec![&part[..]; part_count]);
    }
    assert_eq!(list_heights(&archive), [1, 4].map(Height));
}

#[test]
fn a_reader_on_another_thread_gets_whole_blocks_or_none_while_segments_are_recycled() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    append_blocks(&mut archive);
    archive.prepare_sync(0)();
    drop(archive);
    let mut archive = fixture.open().archive;
    let reader = archive.get_reader();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while let Some(height) = reader.find_next_height(Height(0)).filter(|height| height.0 < 2400) {
                assert!(reader.read(height).is_none_or(|block| block == create_block(height)));
            }
        });
        for height in (1201..=3000).map(Height) {
            archive.append(height, height.0, &[&create_block(height)]);
            if height.0 % 100 == 0 {
                archive.prepare_sync(height.0 - 300)();
            }
        }
    });
    assert_eq!(reader.read(Height(3000)), Some(create_block(Height(3000))));
}

#[test]
fn damage_anywhere_in_a_segment_costs_at_most_one_block() {
    // The offsets are in the segment's header, in the header and the payload of its first record, and in those of its
    // second one, which starts at 40,064 unless the first block is compressed.
    for (segment_index, offset) in [1, 2]
        .into_iter()
        .flat_map(|index| [20, 33, 49, 1000, 40_065, 40_082, 60_000].map(|offset| (index, offset)))
    {
        let fixture = Fixture::new();
        let heights = || (1..1200).step_by(2).map(Height);
        let mut archive = fixture.open().archive;
        heights().for_each(|height| archive.append(height, height.0, &[&create_block(height)]));
        archive.prepare_sync(0)();
        drop(archive);
        let paths = fixture.list_files("data/archive", "segment");
        assert_eq!(paths.len(), 3);
        flip_bit(&paths[segment_index], offset);
        for _ in 0..2 {
            let archive = fixture.open().archive;
            let missing_count =
                heights().filter(|height| archive.read(*height) != Some(create_block(*height))).count();
            assert!(missing_count <= 1, "{missing_count} are missing: segment {segment_index}, {offset}");
            assert_eq!(list_heights(&archive).len(), 600 - missing_count);
        }
    }
}

#[test]
fn every_unreadable_archive_is_kept() {
    let fixture = Fixture::new();
    for _ in 0..2 {
        flip_bit(&fixture.list_files("data/archive", "segment")[0], 20);
        assert_eq!(fixture.open().condition, DiskCondition::Intact);
    }
    let paths = std::fs::read_dir(fixture.get_path("data")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(paths.filter(|path| path.file_stem().unwrap() == "archive").count(), 3);
}

#[test]
fn a_torn_tail_is_truncated_so_that_a_replay_stores_its_blocks_again() {
    let fixture = Fixture::new();
    let append_all = |archive: &mut dyn BlockArchive| {
        [1, 3, 5].map(Height).map(|height| archive.append(height, height.0, &[&create_block(height)]))
    };
    let mut archive = fixture.open().archive;
    append_all(&mut archive);
    archive.prepare_sync(0)();
    drop(archive);
    // Only half of the last block has reached the disk.
    let path = fixture.list_files("data/archive", "segment").remove(0);
    crate::fixture::truncate_file(&path, 5 * RANDOM_BYTES as u64 / 2);
    let mut archive = fixture.open().archive;
    assert_eq!(list_heights(&archive), [1, 3].map(Height));
    append_all(&mut archive);
    assert_eq!(archive.read(Height(5)), Some(create_block(Height(5))));
}

#[test]
fn a_block_reaches_its_file_without_a_flush() {
    let fixture = Fixture::new();
    let mut archive = fixture.open().archive;
    archive.append(Height(1), 1, &[b"the newest certificate"]);
    let path = fixture.list_files("data/archive", "segment").remove(0);
    crate::fixture::wait_until(|| {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains("the newest certificate")
    });
}

//! Finding blocks among segments that overlap, are damaged or have format 1.

use std::time::Instant;

use mojave_types::archive::{ArchiveError, ArchiveReader};

use super::*;
use crate::Gap;
use crate::confirmation::authenticate_archiver;
use crate::segments::count_fitting_blocks;
use crate::verification::find_block_gaps;

#[test]
fn blocks_are_found_at_any_height_and_gaps_only_in_an_initialized_archive() {
    let fixture = Fixture::new();
    assert!(fixture.archive.find_next_segment(SHARD, Height(1)).is_err());
    assert_eq!([(); 2].map(|()| fixture.archive.create_marker().unwrap()), [true, false]);
    let blocks = fixture.build_blocks(1..9);
    fixture.store_blocks(1, &blocks[..4]);
    fixture.store_blocks(5, &blocks[4..]);
    fixture.store_blocks(30_000_000, &fixture.build_blocks(30_000_000..30_000_002));
    let counts = [1, 4, 6, 9, 29_999_999, 30_000_001, u64::MAX].map(|height| fixture.count_blocks(height));
    assert_eq!(counts, [8, 5, 3, 0, 0, 1, 0].map(Some));
    let starts =
        [9, u64::MAX].map(|height| fixture.archive.find_next_segment(SHARD, Height(height)).unwrap());
    assert_eq!(starts, [Some(Height(30_000_000)), None]);
    assert_eq!(fixture.archive.get_segments(SHARD).find_last_height().unwrap(), Some(Height(30_000_001)));
    assert_eq!(count_fitting_blocks(Height(9998), &vec![vec![0]; 5]), 2);
    assert_eq!(count_fitting_blocks(Height(1), &vec![vec![0; 9 << 20]; 2]), 1);
}

#[test]
fn short_segments_hide_no_block_of_a_long_one_in_either_format() {
    for is_format_1 in [false, true] {
        let fixture = Fixture::new();
        let blocks = fixture.build_blocks(1..13);
        for range in [0..2, 3..4, 4..5, 6..7, 2..12] {
            match is_format_1 {
                true => fixture.store_old_blocks(range.start as u64 + 1, &blocks[range]),
                false => drop(fixture.store_blocks(range.start as u64 + 1, &blocks[range])),
            }
        }
        for height in 1..=12 {
            let verified = fixture.archive.read_verified_blocks(SHARD, Height(height as u64)).unwrap();
            assert_eq!(encode(&verified[0]), blocks[height - 1]);
            let segment = fixture.archive.read_blocks(SHARD, Height(height as u64)).unwrap().unwrap();
            assert_eq!(segment.blocks[0], blocks[height - 1]);
        }
    }
}

#[test]
fn archive_of_format_1_continues_in_format_2() {
    let (fixture, expected) = (Fixture::new(), Some(Height(1004)));
    let (blocks, segments) = (fixture.build_blocks(996..1010), fixture.archive.get_segments(SHARD));
    fixture.archive.create_marker().unwrap();
    fixture.store_old_blocks(996, &blocks[..4]);
    fixture.store_old_blocks(1000, &blocks[4..9]);
    assert_eq!(segments.find_last_height().unwrap(), expected);
    fixture.store_blocks(996, &blocks[..1]);
    assert_eq!(segments.find_last_height().unwrap(), expected);
    fixture.store_blocks(1005, &blocks[9..]);
    assert_eq!(segments.find_last_height().unwrap(), Some(Height(1009)));
    assert_eq!(segments.find_next_start(Height(997)).unwrap(), Some(Height(1000)));
    assert_eq!([997, 1001, 1006, 1010].map(|height| fixture.count_blocks(height)), [3, 4, 4, 0].map(Some));
}

#[test]
fn every_altered_byte_is_detected_and_another_segment_replaces_the_damaged_one() {
    let fixture = Fixture::new();
    let blocks = fixture.build_blocks(1..3);
    let id = fixture.store_blocks(1, &blocks);
    let original = std::fs::read(fixture.get_segment_path(id)).unwrap();
    for index in 0..original.len() {
        let mut bytes = original.clone();
        bytes[index] ^= 1;
        std::fs::write(fixture.get_segment_path(id), bytes).unwrap();
        assert!(fixture.archive.read_blocks(SHARD, Height(1)).is_err(), "byte {index}");
    }
    fixture.store_blocks(1, &blocks[..1]);
    assert_eq!([1, 2].map(|height| fixture.count_blocks(height)), [Some(1), None]);
    assert_eq!((fixture.store_blocks(1, &blocks), fixture.count_blocks(2)), (id, Some(1)));

    let other_id = SegmentId { first_height: Height(7), last_height: Height(8), ..id };
    std::fs::write(fixture.get_segment_path(other_id), original).unwrap();
    assert!(fixture.archive.read_blocks(SHARD, Height(7)).is_err());
}

#[test]
fn reader_rejects_invalid_blocks_that_an_archiver_has_confirmed_and_finds_valid_ones() {
    let fixture = Fixture::new();
    let mut altered = fixture.build_blocks(1..3);
    altered[0][20] ^= 1;
    let unlinked = [fixture.build_blocks(20..21), fixture.build_blocks(21..22)].concat();
    for (first_height, blocks) in [(1, altered), (10, fixture.build_blocks(11..13)), (20, unlinked)] {
        fixture.store_blocks(first_height, &blocks);
        assert_eq!(fixture.count_blocks(first_height), None);
        let expected = fixture.build_blocks(first_height..first_height + 1);
        fixture.store_blocks(first_height, &expected);
        assert_eq!(fixture.count_blocks(first_height), Some(1));
        assert_eq!(
            fixture.archive.read_blocks(SHARD, Height(first_height)).unwrap().unwrap().blocks,
            expected
        );
    }
}

#[test]
fn chain_read_detects_every_altered_byte_of_a_header_or_of_the_last_certificate() {
    let fixture = Fixture::new();
    let blocks = fixture.build_blocks(1..3);
    let header_bytes = 0..encode(&BlockHeader::default()).len();
    let positions =
        header_bytes.map(|offset| (0, offset)).chain((0..blocks[1].len()).map(|offset| (1, offset)));
    for (index, offset) in positions {
        let mut altered = blocks.clone();
        altered[index][offset] ^= 1;
        let id = fixture.store_blocks(1, &altered);
        assert!(
            fixture.archive.read_verified_chain(SHARD, Height(1)).is_err(),
            "byte {offset} of block {index}"
        );
        std::fs::remove_file(fixture.get_segment_path(id)).unwrap();
    }
    let mut forged = fixture.build_blocks(1..4);
    *forged[2].iter_mut().nth_back(20).unwrap() ^= 1;
    fixture.store_blocks(1, &forged);
    fixture.store_blocks(1, &blocks);
    assert_eq!(fixture.archive.read_verified_chain(SHARD, Height(1)).unwrap().len(), 2);
}

#[test]
fn only_the_operator_and_its_archivers_can_confirm() {
    let fixture = Fixture::new();
    let use_key = |name| ClientCredential { secret_key: derive_key(name), signed: None };
    for (credential, expected) in [
        (use_key("operator"), true),
        (create_credential(&fixture.network, "operator", true), true),
        (create_credential(&fixture.network, "operator", false), false),
        (create_credential(&fixture.network, "planner", true), false),
        (use_key("planner"), false),
    ] {
        assert_eq!(authenticate_archiver(&fixture.network, &credential).is_ok(), expected);
        let blocks = fixture.build_blocks(1..2);
        let id = fixture.archive.get_segments(SHARD).store_segment(&credential, Height(1), &blocks).unwrap();
        assert_eq!(fixture.archive.read_segment(SHARD, &id).is_ok(), expected);
    }
    for key in ["operator", "archiver"].map(|name| Some(derive_key(name).public_key())) {
        let segment = fixture.archive.find_blocks(SHARD, Height(1), &|archiver| archiver.key == key);
        assert_eq!(segment.unwrap().unwrap().archiver.key, key);
    }
}

#[test]
fn limit_on_a_former_operator_key_voids_its_confirmations_but_hides_no_certified_block() {
    let fixture = Fixture::new();
    let operator = ClientCredential { secret_key: derive_key("operator"), signed: None };
    let segments = fixture.archive.get_segments(SHARD);
    let mut forged = fixture.build_blocks(20..21);
    *forged[0].iter_mut().nth_back(20).unwrap() ^= 1;
    let ids = [
        segments.store_segment(&operator, Height(1), &fixture.build_blocks(1..3)).unwrap(),
        fixture.store_blocks(10, &fixture.build_blocks(10..12)),
    ];
    let forged_id = segments.store_segment(&operator, Height(20), &forged).unwrap();
    let mut governance = Governance::clone(&fixture.network.get_known_governance());
    governance.settings.operator_keys = [derive_key("successor").public_key()].into();
    governance
        .settings
        .former_operator_keys
        .insert(operator.secret_key.public_key(), Some(Default::default()));
    governance.applied_digests.push(Default::default());
    assert!(fixture.network.observe_governance(&Arc::new(governance)));

    for id in ids {
        assert_eq!(fixture.count_blocks(id.first_height.0), Some(2));
        let archiver = fixture.archive.read_segment(SHARD, &id).unwrap().unwrap().archiver;
        assert!(archiver.check_validity(&Default::default(), 0).is_err());
    }
    assert!(fixture.archive.read_segment(SHARD, &forged_id).is_err());
    assert!(authenticate_archiver(&fixture.network, &operator).is_err());
}

#[test]
fn oversized_object_is_damage_and_is_not_read() {
    // Reading the sparse file would exceed any machine's memory.
    const SIZE_BYTES: u64 = 1 << 40;
    let (fixture, root) = (Fixture::new(), mojave_crypto::Digest::default());
    let id = fixture.store_blocks(1, &fixture.build_blocks(1..2));
    let claimed_id =
        SegmentId { first_height: Height(2), last_height: Height(2), size_bytes: SIZE_BYTES, ..id };
    let names = ["blocks/0/000000000/000000000003", "format-2", &format!("volumes/{root}/manifest")];
    let paths = names.map(|name| fixture.get_path(name));
    for path in paths.into_iter().chain([id, claimed_id].map(|id| fixture.get_segment_path(id))) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::File::create(path).unwrap().set_len(SIZE_BYTES).unwrap();
    }
    for height in 1..=3 {
        assert!(matches!(fixture.archive.read_blocks(SHARD, Height(height)), Err(ArchiveError::Damaged(_))));
    }
    assert!(matches!(
        fixture.archive.read_nodes(&root, volume::VolumeKey::MIN),
        Err(ArchiveError::Damaged(_))
    ));
    assert!(fixture.archive.probe_reading().is_err());
    fixture.store_blocks(1, &fixture.build_blocks(1..4));
    assert_eq!(fixture.count_blocks(1), Some(3));
}

#[test]
fn verification_names_missing_damaged_and_foreign_blocks() {
    let fixture = Fixture::new();
    let blocks = fixture.build_blocks(1..21);
    let ids: Vec<_> = (1..)
        .step_by(2)
        .zip(blocks.chunks(2))
        .map(|(height, pair)| fixture.store_blocks(height, pair))
        .collect();
    let list_gaps = |tip_index: usize| {
        let tip_hash =
            decode::<CertifiedBlock>(&blocks[tip_index]).unwrap().certificate.header.compute_hash();
        let gaps =
            find_block_gaps(&fixture.archive, SHARD, (Height(1), Height(20)), tip_hash, Instant::now());
        let summarize_gap = |gap| {
            let Gap::Blocks { first_height, last_height, cause } = gap else { panic!("unexpected {gap}") };
            (first_height.0, last_height.0, cause)
        };
        gaps.unwrap().into_iter().map(summarize_gap).collect::<Vec<_>>()
    };
    assert_eq!(list_gaps(19), []);
    assert_eq!(list_gaps(0), [(20, 20, "of another chain".into())]);
    [1, 2, 9]
        .into_iter()
        .for_each(|index| std::fs::remove_file(fixture.get_segment_path(ids[index])).unwrap());
    std::fs::write(fixture.get_segment_path(ids[5]), "").unwrap();
    let damage = crate::objects::DamagedObject(SegmentName::from(ids[5]).get_path(SHARD)).to_string();
    assert_eq!(list_gaps(19), [(3, 6, "missing".into()), (11, 12, damage), (19, 20, "missing".into())]);
}

#[test]
fn read_finishes_on_the_only_blocking_thread_of_another_runtime() {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
    let (fixture, (sender, results)) = (Fixture::new(), std::sync::mpsc::channel());
    fixture.store_blocks(1, &fixture.build_blocks(1..3));
    runtime
        .spawn_blocking(move || sender.send(fixture.archive.read_verified_blocks(SHARD, Height(1))).is_ok());
    let result = results.recv_timeout(std::time::Duration::from_secs(30));
    runtime.shutdown_background();
    assert_eq!(result.expect("the read must not wait for its own pool").unwrap().len(), 2);
}

#[test]
fn stored_fork_of_old_disks_hides_no_block_of_the_earlier_chain() {
    let fixture = Fixture::new();
    let blocks = fixture.build_blocks(1..13);
    let mut fork: Vec<CertifiedBlock> = blocks.iter().map(|block| decode(block).unwrap()).collect();
    for index in 2..fork.len() {
        let parent = fork[index - 1].certificate.header.compute_hash();
        let header = BlockHeader { parent, ledger_time_ms: 1, ..fork[index].certificate.header.clone() };
        fork[index].certificate = certify_header(&fixture.network, header);
    }
    let fork: Vec<_> = fork.iter().map(encode).collect();
    for (chain, range) in
        [(&blocks, 0..1), (&blocks, 0..4), (&blocks, 4..8), (&blocks, 8..12), (&fork, 1..4), (&fork, 4..8)]
    {
        fixture.store_blocks(range.start as u64 + 1, &chain[range]);
    }
    for index in 0..blocks.len() {
        let verified = fixture.archive.read_verified_blocks(SHARD, Height(index as u64 + 1)).unwrap();
        assert_eq!(Vec::from_iter(verified.iter().map(encode)), blocks[index..], "from index {index}");
    }
}

#[test]
fn last_height_includes_the_end_of_format_1_after_a_repair_and_a_gap() {
    let fixture = Fixture::new();
    fixture.archive.create_marker().unwrap();
    fixture.store_blocks(1, &fixture.build_blocks(1..6));
    fixture.store_old_blocks(2001, &fixture.build_blocks(2001..2011));
    assert_eq!(fixture.archive.find_last_height(SHARD).unwrap(), Height(2010));
}

//! The trees of headers, and the paths that follow from them.

use mojave_types::archive::ArchiveReader;
use mojave_types::testing::build_restore;

use super::*;
use crate::header_trees::HeaderTreeWriter;

impl Fixture {
    /// Returns the headers, indexed by height minus 1, and the segments, which have 100 blocks each.
    fn store_chain(&self, block_count: u64) -> (Vec<BlockHeader>, Vec<SegmentId>) {
        self.archive.create_marker().unwrap();
        let blocks = self.build_blocks(1..block_count + 1);
        let segments = blocks
            .chunks(100)
            .zip((1..).step_by(100))
            .map(|(chunk, height)| self.store_blocks(height, chunk));
        let headers = blocks.iter().map(|block| decode::<CertifiedBlock>(block).unwrap().certificate.header);
        (headers.collect(), segments.collect())
    }

    fn open_restored(&self, kept_headers: Option<HeaderTree>) -> Arc<Archive> {
        let restores = Vec::from_iter(kept_headers.map(|kept_headers| {
            let mut restore = build_restore(&[kept_headers.last.height.0, 0], 1);
            restore.manifest[0].kept_headers = kept_headers;
            restore
        }));
        let network = Network::new(Genesis { restores, ..self.network.genesis.clone() }).unwrap();
        Arc::new(Archive::open(&self.archive.location, network.into()).unwrap())
    }

    fn store_trees(&self, archive: Arc<Archive>, end_height: u64) {
        let mut writer =
            HeaderTreeWriter::new(archive, create_credential(&self.network, "operator", true), SHARD);
        while writer.run_step(Height(end_height)).unwrap() {}
    }
}

fn assert_path_verifies(archive: &Archive, header: &BlockHeader) {
    let (path, network) = (archive.read_header_path(SHARD, header.height).unwrap(), &archive.objects.network);
    assert_eq!(network.verify_kept(header, path.as_ref()), Ok(()));
    assert_eq!(network.verify_kept(header, None), Err(ProofError::MissingPath));
    let fork = BlockHeader { ledger_time_ms: 1, ..header.clone() };
    assert_eq!(network.verify_kept(&fork, path.as_ref()), Err(ProofError::Discarded));
}

#[test]
fn stored_trees_replace_the_old_segments_in_a_restore_and_in_paths() {
    let fixture = Fixture::new();
    let (headers, segments) = fixture.store_chain(1400);
    let expected = fixture.archive.build_header_tree(&headers[1349..1350]).unwrap();
    assert_eq!((expected.first_height, expected.last.height), (Height(1), Height(1350)));
    fixture.store_trees(fixture.open_restored(None), 1401);
    let restored = fixture.open_restored(Some(expected.clone()));
    for height in [1, 2, 255, 256, 257, 700, 1023, 1024, 1279, 1280, 1349, 1350] {
        assert_path_verifies(&restored, &headers[height - 1]);
    }
    assert_eq!(restored.read_header_path(SHARD, Height(1351)).unwrap(), None);

    segments[3..12].iter().for_each(|id| std::fs::remove_file(fixture.get_segment_path(*id)).unwrap());
    assert_eq!(fixture.archive.build_header_tree(&headers[1349..1350]).unwrap(), expected);
    assert_path_verifies(&restored, &headers[9]);
    assert!(restored.read_header_path(SHARD, Height(700)).is_err());
}

#[test]
fn tree_starts_after_a_gap_and_its_paths_survive_a_later_repair() {
    let fixture = Fixture::new();
    let (headers, segments) = fixture.store_chain(900);
    let path = fixture.get_segment_path(segments[2]);
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damaged").unwrap();
    let tree = fixture.archive.build_header_tree(&headers[899..]).unwrap();
    assert_eq!(tree.first_height, Height(301));
    std::fs::write(&path, bytes).unwrap();

    let restored = fixture.open_restored(Some(tree));
    assert_path_verifies(&restored, &headers[300]);
    fixture.store_trees(restored.clone(), 901);
    [301, 511, 512, 900].into_iter().for_each(|height| assert_path_verifies(&restored, &headers[height - 1]));
    assert_eq!(restored.objects.network.verify_kept(&headers[299], None), Err(ProofError::MissingPath));
}

#[test]
fn restore_needs_no_segment_before_the_newest_stored_tree_of_its_chain() {
    let fixture = Fixture::new();
    let (headers, segments) = fixture.store_chain(800);
    let expected = fixture.archive.build_header_tree(&headers[370..]).unwrap();
    fixture.store_trees(fixture.open_restored(None), 801);
    let fork = BlockHeader { ledger_time_ms: 1, ..headers[766].clone() };
    let fork_tree = fixture
        .archive
        .build_header_tree(&[&headers[370..766], std::slice::from_ref(&fork)].concat())
        .unwrap();
    assert_eq!((fork_tree.first_height, fork_tree.last.header_hash), (Height(1), fork.compute_hash()));

    segments[..3].iter().for_each(|id| std::fs::remove_file(fixture.get_segment_path(*id)).unwrap());
    assert_eq!(fixture.archive.build_header_tree(&headers[370..]).unwrap(), expected);
}

#[test]
fn lost_trees_are_rebuilt_for_a_path_and_stored_again() {
    let fixture = Fixture::new();
    let (headers, _) = fixture.store_chain(3400);
    fixture.store_trees(fixture.open_restored(None), 3401);
    let restored = fixture.open_restored(Some(fixture.archive.build_header_tree(&headers[3399..]).unwrap()));
    let remove_tree = |index: u64| {
        let name = format!("headers/{}/000000/{:012}-0", SHARD.0, index * 256 - 1);
        restored.objects.delete_directory(&name).unwrap();
    };
    [1, 2, 4].into_iter().for_each(remove_tree);
    [1, 300, 800, 1100].into_iter().for_each(|height| assert_path_verifies(&restored, &headers[height - 1]));

    (3..=12).for_each(remove_tree);
    let error = restored.read_header_path(SHARD, Height(3000)).unwrap_err();
    assert!(error.to_string().contains("has not stored the tree of block"), "{error}");
    fixture.store_trees(restored.clone(), 3401);
    [1, 3000].into_iter().for_each(|height| assert_path_verifies(&restored, &headers[height - 1]));
}

#[test]
fn gap_that_is_repaired_late_voids_no_earlier_path() {
    let fixture = Fixture::new();
    let (headers, segments) = fixture.store_chain(3400);
    let expected = fixture.archive.build_header_tree(&headers[3399..]).unwrap();
    let paths = [3, 8].map(|index| fixture.get_segment_path(segments[index]));
    paths.iter().for_each(|path| std::fs::rename(path, path.with_extension("lost")).unwrap());
    let credential = create_credential(&fixture.network, "operator", true);
    let mut writer = HeaderTreeWriter::new(fixture.open_restored(None), credential, SHARD);
    writer.expire_gap_timeout();
    while writer.run_step(Height(3401)).unwrap() {}
    assert_eq!(fixture.archive.build_header_tree(&headers[3399..]).unwrap().first_height, Height(901));

    paths.iter().for_each(|path| std::fs::rename(path.with_extension("lost"), path).unwrap());
    assert_eq!(fixture.archive.build_header_tree(&headers[3399..]).unwrap(), expected);
    let restored = fixture.open_restored(Some(expected));
    fixture.store_trees(restored.clone(), 3401);
    [1, 350, 900, 3000].into_iter().for_each(|height| assert_path_verifies(&restored, &headers[height - 1]));
}

//! The stored formats, on a real directory.

use std::path::PathBuf;
use std::sync::Arc;

use mojave_crypto::MerkleTree;
use mojave_storage::memory::MemoryDisk;
use mojave_types::archive::ArchiveReader;
use mojave_types::testing::{build_genesis, certify_header, derive_key};
use mojave_types::volume::VolumeKey;
use mojave_types::*;
use mojave_volume::{Extent, VolumeWriter, read_pages};
use tempfile::TempDir;

use crate::confirmation::authenticate_archiver;
use crate::segments::count_fitting_blocks;
use crate::volumes::store_volume;
use crate::{Archive, ArchiveLocation};

const SHARD: ShardId = ShardId(0);

struct Fixture {
    directory: TempDir,
    network: Arc<Network>,
    archive: Archive,
}

fn create_credential(network: &Network, issuer: &str, is_archiver: bool) -> ClientCredential {
    let secret_key = derive_key("archiver");
    let (network_id, client_key) = (network.id, secret_key.public_key());
    let credential =
        Credential { network_id, name: "test".into(), client_key, expires_at_ms: 1, is_archiver };
    ClientCredential { secret_key, signed: Some(credential.sign(&derive_key(issuer))) }
}

impl Fixture {
    fn new() -> Self {
        let (directory, network) =
            (TempDir::new().unwrap(), Arc::new(Network::new(build_genesis(2, 4)).unwrap()));
        std::fs::create_dir(directory.path().join("other")).unwrap();
        let location = ArchiveLocation::Directory(directory.path().join("other/../é 100%"));
        Self { archive: Archive::open(&location, network.clone()).unwrap(), directory, network }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!("é 100%/{}/{name}", self.network.id))
    }

    fn build_blocks(&self, heights: std::ops::Range<u64>) -> Vec<Vec<u8>> {
        let (entries_root, events_hash) = (MerkleTree::new(Vec::new()).root(), hash_events(&[]));
        let mut header = BlockHeader { entries_root, events_hash, ..BlockHeader::default() };
        let build_block = |height| {
            (header.height, header.parent) = (Height(height), header.compute_hash());
            let certificate = certify_header(&self.network, header.clone());
            encode(&CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() })
        };
        heights.map(build_block).collect()
    }

    fn store_blocks(&self, first_height: u64, blocks: &[Vec<u8>]) -> u64 {
        let credential = create_credential(&self.network, "operator", true);
        self.archive.get_segments(SHARD).store_segment(&credential, Height(first_height), blocks).unwrap().0
    }

    fn count_blocks(&self, first_height: u64) -> Option<usize> {
        self.archive.read_verified_blocks(SHARD, Height(first_height)).ok().map(|blocks| blocks.len())
    }
}

#[test]
fn blocks_are_found_at_any_height_and_gaps_only_in_an_initialized_archive() {
    let fixture = Fixture::new();
    assert!(fixture.archive.find_next_segment(SHARD, Height(1)).is_err());
    fixture.archive.write_marker().unwrap();
    for heights in [1..5, 5..9, 3000..3002] {
        assert_eq!(fixture.store_blocks(heights.start, &fixture.build_blocks(heights.clone())), heights.end);
    }
    let counts = [1, 4, 6, 9, 2999, 3001, u64::MAX].map(|height| fixture.count_blocks(height));
    assert_eq!(counts, [4, 1, 3, 0, 0, 1, 0].map(Some));
    assert_eq!(fixture.archive.find_next_segment(SHARD, Height(9)).unwrap(), Some(Height(3000)));
    assert_eq!(fixture.archive.get_segments(SHARD).find_last_start().unwrap(), Some(Height(3000)));
    assert_eq!(count_fitting_blocks(Height(998), &vec![vec![0]; 5]), 2);
    assert_eq!(count_fitting_blocks(Height(1), &vec![vec![0; 5 << 20]; 2]), 1);
}

#[test]
fn every_altered_byte_is_detected_and_only_a_damaged_segment_is_replaced() {
    let fixture = Fixture::new();
    let (blocks, name) = (fixture.build_blocks(1..3), "blocks/0/000000000/000000000001");
    fixture.store_blocks(1, &blocks);
    assert_eq!((fixture.store_blocks(1, &blocks[..1]), fixture.count_blocks(1)), (3, Some(2)));
    let original = std::fs::read(fixture.get_path(name)).unwrap();
    for index in 0..original.len() {
        let mut bytes = original.clone();
        bytes[index] ^= 1;
        std::fs::write(fixture.get_path(name), bytes).unwrap();
        assert!(fixture.archive.read_segment(SHARD, Height(1)).is_err(), "byte {index}");
    }
    assert_eq!((fixture.store_blocks(1, &blocks[..1]), fixture.count_blocks(1)), (2, Some(1)));
    assert!(fixture.get_path(&format!("damaged/{name}")).exists());

    std::fs::write(fixture.get_path("blocks/0/000000000/000000000007"), original).unwrap();
    assert!(fixture.archive.read_segment(SHARD, Height(7)).is_err());
}

#[test]
fn reader_rejects_invalid_blocks_that_an_archiver_has_confirmed() {
    let fixture = Fixture::new();
    let mut altered = fixture.build_blocks(1..2);
    altered[0][20] ^= 1;
    let unlinked = [fixture.build_blocks(20..21), fixture.build_blocks(21..22)].concat();
    for (first_height, blocks) in [(1, altered), (10, fixture.build_blocks(11..12)), (20, unlinked)] {
        fixture.store_blocks(first_height, &blocks);
        assert_eq!(fixture.count_blocks(first_height), None);
    }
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
        fixture.archive.get_segments(SHARD).replace_segment(&credential, Height(1), &blocks).unwrap();
        assert_eq!(fixture.archive.read_segment(SHARD, Height(1)).is_ok(), expected);
    }
}

#[test]
fn archived_volume_has_the_pages_of_its_file_and_shows_damage() {
    let create_key = |index: u128| VolumeKey::from_fields(BucketId(1), &index.to_be_bytes().repeat(2));
    for row_count in [0, 10, 100_000] {
        let (fixture, store) = (Fixture::new(), MemoryDisk::new(Vec::new()).open().volumes);
        let mut writer = VolumeWriter::new(&*store);
        (0..row_count).for_each(|index| writer.append_row(create_key(index), &[7; 50]));
        let (root, archive) = (writer.commit(), &fixture.archive);
        assert!(archive.check_volume(&root, true).unwrap().is_none());
        let credential = create_credential(&fixture.network, "operator", true);
        let fetch_pages = |key| Ok(read_pages(&*store, &root, key, Extent::Node).unwrap());
        store_volume(archive.get_volume(root), &credential, fetch_pages).unwrap();
        assert!(archive.check_volume(&root, true).unwrap().is_some());
        for mut key in (0..=row_count).step_by(7000).map(create_key) {
            let nodes = archive.read_nodes(&root, key).unwrap();
            let node_count = nodes.len();
            for node in nodes {
                assert_eq!(node, read_pages(&*store, &root, key, Extent::Node).unwrap());
                key = node.iter_from(key).last().unwrap().end;
            }
            assert!(key == VolumeKey::MAX || node_count == 16);
        }
        if row_count > 10 {
            std::fs::write(fixture.get_path(&format!("volumes/{root}/000000")), vec![0; 4 << 20]).unwrap();
            assert!(
                archive.check_volume(&root, true).is_err()
                    && archive.read_nodes(&root, create_key(0)).is_err()
            );
        }
    }
}

#[test]
fn location_is_a_directory_or_a_bucket() {
    for text in ["/srv/archive", "s3://bucket/some/prefix", "s3://bucket/"] {
        assert_eq!(text.parse::<ArchiveLocation>().unwrap().to_string(), text);
    }
    for text in ["", "s3://", "s3://bucket/../x", "gs://bucket"] {
        assert!(text.parse::<ArchiveLocation>().is_err(), "{text}");
    }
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

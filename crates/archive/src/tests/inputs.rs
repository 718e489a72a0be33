//! Commits and rows in the archive, and their deletion.

use mojave_consensus::Commit;
use mojave_crypto::{Digest, hash_bulk};
use mojave_recovery::{ArchivedCommit, InputSource, download_rows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{
    CertifiedCheckpoint, CheckpointRoot, ChunkInfo, Manifest, ManifestPage, RootProof, SnapshotScope,
};
use mojave_types::storage::LogPosition;

use super::*;
use crate::ArchivedInputs;
use crate::input_check::InputCheck;

/// Rows of one chunk with this byte.
struct TestRows(u8);

impl TestRows {
    fn build_manifest(&self) -> Manifest {
        Manifest::new(vec![ChunkInfo { end_key: None, size_bytes: 1, digest: hash_bulk(&[self.0]) }])
    }
}

impl InputSource for TestRows {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(Vec::new())
    }

    fn read_manifest_page(&self, _: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(self.build_manifest().get_page(index))
    }

    fn read_chunk(&self, _: Digest, _: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        Ok(Some(vec![self.0]))
    }
}

/// Returns commits of one block each, which need the bucket `TestRows(1)` up to block 7.
fn build_commits(network: &Network, heights: Range<u64>) -> Vec<ArchivedCommit> {
    let build_commit = |height| ArchivedCommit {
        previous_height: Height(height - 1),
        commit: Commit {
            round: Round(height),
            timestamp_ms: 0,
            eligible: ValidatorSet::default(),
            batches: Vec::new(),
            position: Vec::new(),
            durable_after: LogPosition(0),
            replay_from: LogPosition(0),
        },
        bucket_roots: Vec::from_iter((height <= 7).then(|| TestRows(1).build_manifest().get_root())),
        certificate: certify_header(
            network,
            BlockHeader { height: Height(height), ..BlockHeader::default() },
        ),
    };
    heights.map(build_commit).collect()
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    match std::fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| list_files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

fn count_commits(archive: &Archive, height: u64) -> usize {
    ArchivedInputs::new(archive, SHARD).read_commits(0, Height(height)).unwrap().iter().map(Vec::len).sum()
}

#[test]
fn commits_are_found_from_any_height_also_across_directories() {
    let Fixture { archive, network, directory: _directory } = Fixture::new();
    archive.prepare_writing().unwrap();
    let inputs = ArchivedInputs::new(&archive, SHARD);
    assert_eq!(inputs.find_last_height().unwrap(), None);
    inputs.store_commits(&build_commits(&network, 16_380..16_390)).unwrap();
    assert_eq!(
        [16_378, 16_379, 16_384, 16_388, 16_389].map(|height| count_commits(&archive, height)),
        [0, 10, 5, 1, 0]
    );
    let mut unsigned = build_commits(&network, 20_000..20_001);
    unsigned[0].certificate.signatures.clear();
    inputs.store_commits(&unsigned).unwrap();
    assert_eq!(inputs.find_last_height().unwrap(), Some(Height(16_389)));
}

#[test]
fn deletion_keeps_exactly_what_a_replay_from_the_checkpoint_needs() {
    let Fixture { archive, network, directory: _directory } = Fixture::new();
    archive.prepare_writing().unwrap();
    let inputs = ArchivedInputs::new(&archive, SHARD);
    [1..4, 4..9, 9..12]
        .into_iter()
        .for_each(|heights| inputs.store_commits(&build_commits(&network, heights)).unwrap());
    // The rows 3 are used before the checkpoint and after it.
    for (height, byte) in [(2, 0), (2, 1), (5, 2), (3, 3), (10, 3)] {
        let rows = TestRows(byte);
        assert_eq!(
            inputs.store_rows((0, Height(height)), rows.build_manifest().get_root(), &[&rows]).unwrap(),
            Some(1)
        );
    }
    let list_kept_rows = || {
        let has_rows = |byte: &u8| {
            download_rows::<ArchiveError>(&[&inputs], TestRows(*byte).build_manifest().get_root(), |_| Ok(()))
                .unwrap()
        };
        (0..4).filter(has_rows).collect::<Vec<_>>()
    };
    inputs.delete_inputs_before(Height(5), |_| true).unwrap();
    assert_eq!(
        ([0, 5, 8].map(|height| count_commits(&archive, height)), list_kept_rows()),
        ([0, 3, 3], vec![1, 2, 3])
    );
    inputs.delete_inputs_before(Height(8), |_| true).unwrap();
    assert_eq!(
        ([0, 5, 8].map(|height| count_commits(&archive, height)), list_kept_rows()),
        ([0, 0, 3], vec![3])
    );
}

#[test]
fn linked_export_is_kept_exactly_as_long_as_its_bucket() {
    let Fixture { archive, network, directory: _directory } = Fixture::new();
    archive.prepare_writing().unwrap();
    let get_inputs = || ArchivedInputs::new(&archive, SHARD);
    get_inputs().store_commits(&build_commits(&network, 1..12)).unwrap();
    let (manifest, key) = (TestRows(1).build_manifest(), hash_bulk(b"export"));
    get_inputs().record_row_use((0, Height(1)), key).unwrap();
    get_inputs().store_chunk_with_retries(key, 0, &[1]).unwrap();
    get_inputs().record_row_use((0, Height(2)), manifest.get_root()).unwrap();
    assert_eq!(get_inputs().link_export((0, Height(2)), manifest.get_root(), key).unwrap(), 1);
    get_inputs().store_page(manifest.get_root(), 0, &manifest.get_page(0).unwrap()).unwrap();

    get_inputs().delete_inputs_before(Height(5), |_| true).unwrap();
    assert!(download_rows::<ArchiveError>(&[&get_inputs()], manifest.get_root(), |_| Ok(())).unwrap());
    get_inputs().delete_inputs_before(Height(8), |_| true).unwrap();
    assert_eq!(get_inputs().read_chunk(key, 0).unwrap(), None);
}

#[test]
fn reading_back_finds_the_first_block_that_a_lost_or_damaged_object_makes_unreachable() {
    let [checkpoint_root, bucket_root] = [2, 1].map(|byte| TestRows(byte).build_manifest().get_root());
    for (prefix, expected) in [
        ("checkpoints/".to_owned(), 3),
        (format!("rows/{checkpoint_root}/0"), 3),
        (format!("rows/{checkpoint_root}/page"), 3),
        (format!("rows/{bucket_root}/0"), 4),
        ("commits/000000/0000000000/00000000000008-".to_owned(), 9),
    ] {
        let fixture = Fixture::new();
        fixture.archive.prepare_writing().unwrap();
        let get_inputs = || ArchivedInputs::new(&fixture.archive, SHARD);
        let commits = build_commits(&fixture.network, 1..12);
        commits.chunks(4).for_each(|run| get_inputs().store_commits(run).unwrap());
        for (root, rows) in [(checkpoint_root, TestRows(2)), (bucket_root, TestRows(1))] {
            get_inputs().store_rows((0, Height(3)), root, &[&rows]).unwrap();
        }
        let (certificate, scope) = (commits[2].certificate.clone(), SnapshotScope::default());
        let root = CheckpointRoot::new(&certificate.header, &scope, &[], checkpoint_root);
        let events = vec![ShardEvent::CheckpointCertified(root)];
        let header = BlockHeader { events_hash: hash_events(&events), ..certificate.header.clone() };
        let proof = RootProof { certificate: certify_header(&fixture.network, header), events };
        let checkpoint = CertifiedCheckpoint { certificate, scope, position: Vec::new(), proof };
        get_inputs().store_checkpoint(&checkpoint).unwrap();
        let find_height = |last| {
            InputCheck::new(&fixture.archive, SHARD).find_unreachable_height(Height(3), Height(last)).unwrap()
        };
        assert_eq!(find_height(11), None);

        let paths = list_files(fixture.get_path("inputs/0"));
        let path = paths.into_iter().find(|path| path.to_str().unwrap().contains(&prefix)).unwrap();
        std::fs::write(&path, "damaged").unwrap();
        assert_eq!(find_height(11), Some(Height(expected)), "{prefix}");
        std::fs::remove_file(&path).unwrap();
        assert_eq!(find_height(11), Some(Height(expected)), "{prefix}");
        assert_eq!(find_height(3), (expected == 3).then_some(Height(3)), "{prefix}");
    }
}

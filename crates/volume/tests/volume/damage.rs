//! How a validator notices and repairs damaged volumes, and when it reports them.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::archive::{ArchiveError, ArchiveReader, ConfirmedBlocks, SegmentId};
use mojave_types::volume::{
    FileVersion, ProvenPages, SealTask, SharedVolumeStore, Volume, VolumeFile, VolumeKey, VolumeStore,
};
use mojave_types::*;
use mojave_volume::{Extent, VolumeService, read_pages};

use crate::committee::*;

/// Returns offsets in a page, in the key and the digest of a pointer in the first index node, and in the root pointer.
fn list_offsets(file: &[u8]) -> [usize; 4] {
    let node_offset =
        file.windows(38).position(|bytes| bytes[..4] == [0, 1, 0, 0] && bytes[4..] == [0; 34]).unwrap();
    [file.len() / 2, node_offset + 4 + 79, node_offset + 4 + 79 + 34, file.len() - 79]
}

fn alter_byte(file: &[u8], offset: usize) -> Vec<u8> {
    let mut altered = file.to_vec();
    altered[offset] ^= 1;
    altered
}

#[test]
fn any_damage_is_reported_and_repaired_without_a_read_with_and_without_a_restart() {
    let mut cluster = Cluster::start();
    let expected = cluster.read_file(0).unwrap();
    let mut damaged_files = vec![None, Some(Vec::new()), Some(expected[..expected.len() / 2].to_vec())];
    damaged_files.push(Some([&expected[..], &expected[..]].concat()));
    damaged_files.extend(list_offsets(&expected).map(|offset| Some(alter_byte(&expected, offset))));
    for (file, restarts) in damaged_files.iter().flat_map(|file| [(file, false), (file, true)]) {
        cluster.write_file(0, file.as_deref());
        if restarts {
            cluster.restart_service(0);
        }
        let mut remaining_steps = if restarts { 0..0 } else { 0..210 };
        while cluster.services[0].count_missing_volumes() == 0 {
            remaining_steps.next().expect("the damage is noticed by the next inspection");
            cluster.run_for(5000);
        }
        (0..600)
            .take_while(|_| {
                cluster.run_for(5000);
                cluster.services[0].count_missing_volumes() > 0
            })
            .count();
        assert!(cluster.read_file(0).as_ref() == Some(&expected));
    }
}

/// A disk that alters files without changing their versions.
struct SilentStore(SharedVolumeStore);

impl VolumeStore for SilentStore {
    fn create_file(&self) -> Box<dyn VolumeFile> {
        self.0.create_file()
    }

    fn get_size_bytes(&self, root: &Digest) -> Option<u64> {
        self.0.get_size_bytes(root)
    }

    fn get_version(&self, root: &Digest) -> Option<FileVersion> {
        Some(FileVersion(*root))
    }

    fn read_range(&self, root: &Digest, offset: u64, length: usize) -> Option<Vec<u8>> {
        self.0.read_range(root, offset, length)
    }

    fn list_roots(&self) -> Vec<Digest> {
        self.0.list_roots()
    }

    fn delete_volume(&self, root: &Digest) {
        self.0.delete_volume(root)
    }
}

#[test]
fn scrub_finds_silent_damage_and_does_not_report_an_intact_volume() {
    let mut cluster = Cluster::start();
    let (expected, directory) = (cluster.read_file(0).unwrap(), cluster.disks[0].open());
    let store = Arc::new(SilentStore(directory.volumes));
    cluster.services[0] = VolumeService::open(&cluster.network, get_id(0), directory.store, store);
    cluster.list_volume(0);
    cluster.run_for(SECOND);
    cluster.write_file(0, Some(&alter_byte(&expected, expected.len() / 2)));
    for _ in 0..620 {
        cluster.run_for(SECOND);
        assert_eq!(cluster.services[1].count_missing_volumes(), 0);
    }
    assert!(cluster.read_file(0) == Some(expected));
}

#[test]
fn volume_is_restored_from_two_copies_that_are_damaged_in_different_nodes() {
    let mut cluster = Cluster::start();
    let expected = cluster.read_file(0).unwrap();
    cluster.write_file(0, Some(&alter_byte(&expected, 1000)));
    cluster.write_file(1, Some(&alter_byte(&expected, 2_000_000)));
    (2..4).for_each(|index| cluster.write_file(index, None));
    cluster.run_for(10 * SECOND);
    assert!((0..4).all(|index| cluster.read_file(index).as_ref() == Some(&expected)));
}

/// It has the volumes of a store.
struct MockArchive(SharedVolumeStore);

impl ArchiveReader for MockArchive {
    fn read_segment(&self, _: ShardId, _: &SegmentId) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        Ok(None)
    }

    fn find_blocks(
        &self,
        _: ShardId,
        _: Height,
        _: &dyn Fn(&AuthenticatedClient) -> bool,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        Ok(None)
    }

    fn find_next_segment(&self, _: ShardId, _: Height) -> Result<Option<Height>, ArchiveError> {
        Ok(None)
    }

    fn read_nodes(&self, root: &Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        Ok(Vec::from_iter(read_pages(&*self.0, root, key, Extent::Node)))
    }
}

#[test]
fn volume_that_only_the_archive_has_is_fetched_back_although_a_newer_one_is_lost() {
    let mut cluster = Cluster::start();
    let (expected, archive) = (cluster.read_file(0), MockArchive(cluster.disks[0].clone().open().volumes));
    let volumes = [(Height(5), cluster.sealed_roots[0]), (Height(6), Digest([1; 32]))];
    let volumes = Arc::new(Vec::from(volumes.map(|(height, root)| Volume { height, end_ms: 1, root })));
    for index in 0..4 {
        cluster.wipe_disk(index);
        cluster.services[index].set_tasks(None, &volumes);
    }
    cluster.services[2].attach_archive(Arc::new(archive));
    cluster.run_for(10 * SECOND);
    for index in 0..4 {
        assert!(cluster.read_file(index) == expected);
        assert_eq!(cluster.services[index].count_missing_volumes(), 1);
    }
}

#[test]
fn healthy_seal_is_never_reported_but_one_from_before_a_restart_is() {
    let mut cluster = Cluster::start();
    let first = Volume { height: Height(5), end_ms: 1, root: cluster.sealed_roots[0] };
    let task = Arc::new(SealTask { height: Height(6), ..create_task(0) });
    (0..3).for_each(|index| cluster.restart_service(index));
    cluster.services[2].set_tasks(Some(&task), &Arc::new(vec![first]));
    cluster.run_for(SECOND);
    cluster.flushed_height = Height(6);
    cluster.sealed_roots.clear();
    cluster.services[0].set_tasks(Some(&task), &Arc::new(vec![first]));
    for step in 0..2000 {
        // Validator 1 starts late, so the seal ends while it builds.
        if step == 500 {
            cluster.services[1].set_tasks(Some(&task), &Arc::new(vec![first]));
        }
        if let Some(root) = cluster.sealed_roots.pop() {
            let volumes = Arc::new(vec![first, Volume { height: Height(6), end_ms: 2, root }]);
            cluster.services[..3].iter_mut().for_each(|service| service.set_tasks(None, &volumes));
        }
        let counts = [0, 1, 2].map(|index| cluster.services[index].count_missing_volumes());
        assert!(counts[..2] == [0, 0] && (step > 500 || counts[2] == 1), "{counts:?} at step {step}");
        cluster.run_for(10_000);
    }
    assert_eq!(cluster.services[2].count_missing_volumes(), 0);
    assert_eq!(cluster.disks[1].open().volumes.list_roots().len(), 2);
}

#[test]
fn nothing_is_repaired_while_the_disk_is_full() {
    let mut cluster = Cluster::start();
    cluster.wipe_disk(0);
    for may_repair in [false, true] {
        cluster.services[0].may_repair = may_repair;
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.read_file(0).is_some(), may_repair);
    }
}

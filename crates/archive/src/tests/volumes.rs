//! Volumes in both formats, on a store that ignores ranges.

use mojave_crypto::{Digest, hash_bulk};
use mojave_storage::memory::MemoryDisk;
use mojave_types::archive::ArchiveReader;
use mojave_types::volume::{SharedVolumeStore, VolumeKey};
use mojave_volume::{Extent, VolumeWriter, read_pages};

use super::*;
use crate::volumes::store_volume;

fn assert_volume_is_readable(archive: &Archive, volumes: &SharedVolumeStore, root: Digest) {
    assert!(archive.get_volume(root).check().unwrap().is_some());
    let mut key = VolumeKey::MIN;
    while key != VolumeKey::MAX {
        let nodes = archive.read_nodes(&root, key).unwrap();
        assert!(!nodes.is_empty());
        for node in nodes {
            assert_eq!(node, read_pages(&**volumes, &root, key, Extent::Node).unwrap());
            key = node.iter_from(key).last().unwrap().end;
        }
    }
}

/// Rewrites the only volume in `store` as an archiver of format 1 has stored it.
fn convert_to_format_1(fixture: &Fixture, store: &TestStore, root: Digest) {
    let objects = &mut store.lock().objects;
    for (name, bytes) in std::mem::take(objects) {
        let (old_name, _) = name.rsplit_once('-').unwrap();
        let mut old_bytes = bytes.clone();
        if old_name.ends_with("manifest") {
            let (manifest, _) = decode::<((Vec<Digest>, u64, Vec<u8>), Digest)>(&bytes).unwrap();
            let (credential, subject) =
                (create_credential(&fixture.network, "operator", true), format!("volumes/{root}/manifest"));
            old_bytes =
                encode_confirmed(&fixture.network, &credential, &subject, &manifest).1.concat().into();
        } else {
            assert!(name.ends_with(&hash_bulk(&bytes).to_string()));
        }
        objects.insert(old_name.to_owned(), old_bytes);
    }
}

#[test]
fn archived_volume_has_the_pages_of_its_file_and_every_lost_or_damaged_object_shows() {
    let create_key = |index: u128| VolumeKey::from_fields(BucketId(1), &index.to_be_bytes().repeat(2));
    for row_count in [0, 10, 100_000] {
        let ((fixture, store), volumes) =
            (Fixture::start_store(), MemoryDisk::new(Vec::new()).open().volumes);
        let mut writer = VolumeWriter::new(&*volumes);
        (0..row_count).for_each(|index| writer.append_row(create_key(index), &[7; 50]));
        let (root, archive) = (writer.commit(), &fixture.archive);
        let copy_volume = || {
            let fetch_pages = |key| Ok(read_pages(&*volumes, &root, key, Extent::Node).unwrap());
            store_volume(archive.get_volume(root), fetch_pages).unwrap();
        };
        assert!(archive.get_volume(root).check().unwrap().is_none());
        copy_volume();
        assert_volume_is_readable(archive, &volumes, root);
        let objects = store.lock().objects.clone();
        for (name, bytes) in objects {
            assert!(archive.get_volume(root).has_listed_parts().unwrap());
            store.lock().objects.remove(&name);
            assert!(!archive.get_volume(root).has_listed_parts().unwrap(), "{name}");
            assert!(!matches!(archive.get_volume(root).check(), Ok(Some(_))), "{name}");
            store.lock().objects.insert(name.clone(), [&[bytes[0] ^ 1], &bytes[1..]].concat().into());
            assert!(archive.get_volume(root).check().is_err(), "{name}");
            copy_volume();
        }
        assert_eq!(store.lock().conflicting_names.len(), 0);
        convert_to_format_1(&fixture, &store, root);
        assert!(archive.get_volume(root).has_listed_parts().unwrap());
        assert_volume_is_readable(archive, &volumes, root);
    }
}

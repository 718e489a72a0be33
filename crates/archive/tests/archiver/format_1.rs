//! An archive that an archiver of format 1 has written. Its validators had deleted their copies of the volumes.

use std::process::Command;

use mojave_types::volume::VolumeKey;

use super::*;

#[test]
fn archive_of_format_1_opens_whole() {
    let (directory, path) =
        (TempDir::new().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/archiver/format-1.tar.xz"));
    let status = Command::new("tar").current_dir(&directory).args(["--no-same-owner", "-xJf", path]).status();
    assert!(status.unwrap().success());
    let genesis = serde_json::from_slice(&std::fs::read(directory.path().join("genesis.json")).unwrap());
    let (network, path) =
        (Arc::new(Network::new(genesis.unwrap()).unwrap()), directory.path().join("archive"));
    let archive = Archive::open(&ArchiveLocation::Directory(path.clone()), network.clone()).unwrap();
    archive.probe_reading().unwrap();

    assert_eq!(find_confirmed_height(&archive), 103);
    for height in (1..=103).map(Height) {
        assert_eq!(archive.read_verified_blocks(SHARD, height).unwrap()[0].certificate.header.height, height);
    }
    let mut row_counts = Vec::new();
    for entry in std::fs::read_dir(path.join(format!("{}/volumes", network.id))).unwrap() {
        let root = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        let [node] = &archive.read_nodes(&root, VolumeKey::MIN).unwrap()[..] else {
            panic!("expected one node")
        };
        assert_eq!(node.iter_from(VolumeKey::MIN).last().unwrap().end, VolumeKey::MAX);
        row_counts.push(node.iter_from(VolumeKey::MIN).map(|page| page.iter_rows().count()).sum::<usize>());
    }
    assert_eq!((row_counts.len(), row_counts.iter().sum()), (5, 81));
}

//! A network of disk version 2 whose validators have deleted the volumes that its archive, of format 1, has.
//!
//! `requests.txt` has 300 settled transfers of 1 from the treasury to the registrar, all sealed. Eighteen transfers of 1,000
//! followed, and then the treasury left the shard that has its records. The record retention is 31 years.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use mojave_client::{Client, ClientConfig};
use mojave_fixtures::get_fixture_path;
use mojave_types::{SignedRequest, Status, Step, decode};

use super::{LOCALNET_ARGUMENTS, assert_disks_were_intact, read_archived_blocks, run_tar, stop_localnet};
use crate::support::{Background, Shell, lock_machine, wait_until};

const RELEASED_VOLUME_COUNT: usize = 5;
const TRANSFER_COUNT: usize = 318;

fn list_problems(shell: &Shell) -> Vec<String> {
    serde_json::from_value(shell.run("status")["problems"].take()).unwrap()
}

fn read_volume_files(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let validators = root.join("validators").read_dir().unwrap();
    let files = validators.flat_map(|entry| entry.unwrap().path().join("data/volumes").read_dir().unwrap());
    files
        .map(|entry| entry.unwrap().path())
        .map(|path| (path.clone(), std::fs::read(path).unwrap()))
        .collect()
}

fn list_names(directory: &Path) -> Vec<String> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn released_volumes_return_and_every_resend_resolves_without_the_archive() {
    let (_lock, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let (shell, root) = (Shell(directory.path()), directory.path().join("mojave-network"));
    run_tar(shell.0, &get_fixture_path(2, "released-volumes.tar.xz"), &["--no-same-owner", "-x"]);
    let archive = root.join("archive");
    let archived_volumes = archive.join(&list_names(&archive)[0]).join("volumes");
    let released_roots = list_names(&archived_volumes);
    let count_copies = |volume: &String| {
        let has_copy = |id: &&String| root.join(format!("validators/{id}/data/volumes/{volume}")).exists();
        list_names(&root.join("validators")).iter().filter(has_copy).count()
    };
    assert_eq!(Vec::from_iter(released_roots.iter().map(count_copies)), [0; RELEASED_VOLUME_COUNT]);

    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    wait_until("every validator has every volume", || list_problems(&shell).is_empty());
    assert_eq!(Vec::from_iter(released_roots.iter().map(count_copies)), [4; RELEASED_VOLUME_COUNT]);
    let blocks = read_archived_blocks(&shell);
    let entries = blocks.iter().flat_map(|block| &block.entries);
    let settled = entries.filter(|entry| entry.status == Status::Settled && entry.step != Step::Replay);
    assert_eq!(settled.count(), TRANSFER_COUNT);
    let audit = shell.run("audit --accounts");
    assert_eq!(audit["held"], audit["supply"]);
    stop_localnet(localnet);
    assert_disks_were_intact(&shell);

    let volume_files = read_volume_files(&root);
    // The status counts a gap of blocks like a missing volume, so the archive first loses only its volumes.
    std::fs::remove_dir_all(archived_volumes).unwrap();
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    wait_until("every validator still has every volume", || list_problems(&shell).is_empty());
    stop_localnet(localnet);

    std::fs::remove_dir_all(archive).unwrap();
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    // These validators stored only some blocks. Without the archive that is one missing range, until they expire.
    wait_until("every validator has checked its volumes", || {
        list_problems(&shell)
            .iter()
            .all(|problem| problem.contains("check or repair 1 volumes, checkpoints or ranges"))
    });
    assert!(read_volume_files(&root) == volume_files, "a volume has changed or is missing");
    let network = mojave_node::load_network(root.join("genesis.json")).unwrap();
    let client = Client::connect(network, ClientConfig::default(), None).unwrap();
    let parse_request = |line| decode::<SignedRequest>(&hex::decode(line).unwrap()).unwrap();
    let requests: Vec<_> = shell.read("requests.txt").lines().map(parse_request).collect();
    for protocol_version in [2, 3] {
        shell.run(&format!("protocol activate {protocol_version}"));
        let calls: Vec<_> = requests.iter().map(|request| client.submit(request.clone())).collect();
        calls.into_iter().for_each(|call| assert_eq!(call.wait().unwrap().status(), Status::Settled));
        assert_eq!(shell.get_balance("registrar"), 18_300);
    }
    stop_localnet(localnet);
    assert_disks_were_intact(&shell);
}

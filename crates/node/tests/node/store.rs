//! Building genesis stores.

use std::sync::{Arc, Barrier};

use mojave_node::deployment::{Placement, derive_test_network};
use mojave_node::{build_missing_genesis_store, initialize_data_directory};

use crate::build_hosts_file;

#[test]
fn validators_that_start_together_share_one_complete_genesis_store() {
    let file = build_hosts_file(1, 10, &[10]);
    let network = Arc::new(derive_test_network(&file, &Placement::compute(&file).unwrap()).unwrap().network);
    let directory = tempfile::tempdir().unwrap();
    let store = directory.path().join("genesis-stores/0");
    let barrier = Barrier::new(network.committee_size.0);
    std::thread::scope(|scope| {
        for id in network.validators() {
            let (network, store, barrier) = (&network, &store, &barrier);
            let data_directory = directory.path().join(id.to_string());
            scope.spawn(move || {
                barrier.wait();
                build_missing_genesis_store(network, id.shard, store).unwrap();
                initialize_data_directory(network, id, &data_directory, store).unwrap();
            });
        }
    });
}

#[test]
fn a_path_that_cannot_be_inspected_is_not_taken_for_a_missing_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("loop");
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(mojave_node::remove_directory(&path.join("data")).is_err());
    assert!(mojave_node::Marker::for_divergence(&path).exists().is_err());

    let validator_directory = directory.path().join("validators/0-1");
    std::fs::create_dir_all(&validator_directory).unwrap();
    std::fs::write(validator_directory.join("validator.key"), "").unwrap();
    std::os::unix::fs::symlink(&path, directory.path().join("validators/0-0")).unwrap();
    assert!(mojave_node::deployment::HostDirectory(directory.path().to_owned()).list_validators().is_err());
}

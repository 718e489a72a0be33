//! Validator key files.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use mojave_node::ValidatorKeys;
use mojave_node::deployment::{Placement, TestNetwork, derive_test_network};
use mojave_types::Network;

use crate::{assert_error_contains, build_hosts_file};

fn derive_network(name: &str) -> TestNetwork {
    let mut file = build_hosts_file(2, 4, &[4]);
    file.name = name.to_owned();
    derive_test_network(&file, &Placement::compute(&file).expect("placement")).expect("genesis")
}

#[test]
fn test_keys_are_private_and_work_on_their_own_test_network_only() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("validator.key");
    derive_network("first").validator_keys[1][2].save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let network = derive_network("first").network;
    assert_eq!(ValidatorKeys::load_for_network(&path, &network).unwrap().0.to_string(), "1-2");
    let other_network = derive_network("second").network;
    assert_error_contains(ValidatorKeys::load_for_network(&path, &other_network), "does not list key");

    let mut genesis = network.genesis.clone();
    genesis.is_test_network = false;
    assert_error_contains(
        ValidatorKeys::load_for_network(&path, &Network::new(genesis).unwrap()),
        "test keys",
    );

    std::fs::set_permissions(&path, Permissions::from_mode(0o660)).unwrap();
    assert_error_contains(ValidatorKeys::load_for_network(&path, &network), "chmod 600");
}

//! A network that the release with protocol 3 has restored once, and has run since.
//!
//! Alice got 100 before the cut, 5,000 in a discarded block and 20 after the restore. Each payment has its proof.

use mojave_fixtures::get_fixture_path;
use mojave_types::ProtocolVersion;

use super::{LOCALNET_ARGUMENTS, assert_disks_were_intact, read_archived_blocks, run_tar, stop_localnet};
use crate::support::{Background, Shell, create_command, lock_machine, wait_until};

#[test]
fn restored_network_opens_and_is_restored_again_before_and_after_an_activation() {
    let (_lock, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    run_tar(shell.0, &get_fixture_path(4, "restored-network.tar.xz"), &["--no-same-owner", "-x"]);
    for generation in 1..=3 {
        if generation == 3 {
            assert_eq!(shell.run("restore --directory mojave-network")["generation"], generation);
        } else if generation == 2 {
            let mut draw = create_command(shell.0, &["restore-nonces", "--directory", "mojave-network"]);
            std::fs::write(shell.0.join("nonces.txt"), draw.output().unwrap().stdout).unwrap();
            assert_eq!(
                shell.run("restore --nonces nonces.txt --directory mojave-network")["generation"],
                generation
            );
        }
        shell.run("verify kept.json");
        shell.run("verify restored.json");
        shell.expect_error("verify discarded.json", "discarded");
        let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
        assert_eq!(shell.get_balance("alice"), 119 + generation);
        if generation == 2 {
            shell.run(&format!("protocol activate {}", ProtocolVersion::LATEST));
        }
        shell.run("transfer --from treasury --to alice --amount 1");
        assert!(!read_archived_blocks(&shell).is_empty());
        let audit = shell.run("audit --accounts");
        assert_eq!(audit["held"], audit["supply"]);
        let read_heights = || {
            let status = shell.run("status");
            [0, 1].map(|shard| status["shards"][shard]["height"].as_u64().unwrap())
        };
        let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
        let location = mojave_archive::ArchiveLocation::Directory(shell.0.join("mojave-network/archive"));
        let archive = mojave_archive::Archive::open(&location, network.clone()).unwrap();
        // Acknowledgements and load reports follow the transfer, each in a further block.
        wait_until("the network is idle and archived", || {
            let heights = read_heights();
            std::thread::sleep(std::time::Duration::from_secs(5));
            let mut archived = network.shards().map(|shard| archive.find_last_height(shard).unwrap().0);
            heights.iter().all(|height| archived.next() == Some(*height)) && read_heights() == heights
        });
        stop_localnet(localnet);
        assert_disks_were_intact(&shell);
    }
}

//! A proof verifies only under the manifest of its own restore, and after a later one only if that has kept its block.

use mojave_client::ClientError;

use super::procedures::{Procedure, test_each_procedure};
use super::*;

test_each_procedure!(only_the_kept_one_of_two_certified_forks_verifies,);

impl Fixture {
    /// Pays `amount` in the network that runs, and writes the proof to the file `name`.
    fn write_proof(&self, name: &str, amount: u64) {
        self.deployment.run_command(&format!(
            "transfer --network h1 --from treasury --to registrar --amount {amount} --proof {name}"
        ));
    }

    fn start_hosts_with_their_genesis(&mut self) {
        self.reconnect_client();
        self.restart_hosts(true);
    }
}

#[test]
fn proof_of_a_drill_verifies_neither_in_production_nor_after_its_restore_from_the_same_archive() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    let production = fixture.client.network().clone();
    fixture.run_script("mkdir production && cp -a h1 h2 h3 h4 storage production");
    fixture.restore_hosts(1..=4, "");
    fixture.start_hosts_with_their_genesis();
    fixture.write_proof("drill.json", 777);
    fixture.deployment.run_command("verify drill.json --network h1");
    fixture.deployment.assert_command_fails("verify drill.json --network production/h1", "is from restore 1");

    let outdated = Client::connect(production, ClientConfig::default(), None).unwrap();
    let expected = ClientError::UnknownCommittee { generation: 1 };
    assert_eq!(outdated.submit(fixture.sign_transfer(0, 2, 1)).wait().unwrap_err(), expected);
    fixture.stop_network();

    // A validator that has started takes no state under that manifest again.
    let repeat = "restore --nonces nonces.txt --archive storage/bucket/ledger --directory h1";
    fixture.deployment.assert_command_fails(repeat, "Each restore needs new nonces");
    fixture.run_script("rm -r h1 h2 h3 h4 storage && mv production/* .");
    fixture.deployment.assert_command_fails(repeat, "Each restore needs new nonces");
    assert_eq!(fixture.restore_hosts(1..=4, "")["generation"], 1);
    fixture.deployment.assert_command_fails("verify drill.json --network h1", "NOT valid");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn restore_needs_the_nonces_of_a_quorum_and_of_its_own_host() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    let restore = fixture.prepare_restore("h4");
    let lines =
        Vec::from_iter(fs::read_to_string(fixture.get_path("nonces.txt")).unwrap().lines().map(String::from));
    let write_nonces =
        |lines: &[String]| fs::write(fixture.get_path("nonces.txt"), lines.join("\r\n")).unwrap();
    write_nonces(&lines[4..]);
    fixture.deployment.assert_command_fails(&restore, "shard 0 has 2");
    write_nonces(&["0-0 xyz".into()]);
    fixture.deployment.assert_command_fails(&restore, "line 1 is not");
    write_nonces(&lines[..6]);
    fixture.deployment.assert_command_fails(&restore, "lack the current one of validator 0-3");

    fixture.restore_hosts(1..=3, "");
    fixture.run_script("cp h1/genesis.json h4 && rm -r h4/genesis-stores h4/validators/*/data");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
}

/// The archive continues with the later of two forks, so the lost block is within the height and the time of the cut.
fn only_the_kept_one_of_two_certified_forks_verifies(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    fixture.run_script("mkdir old && cp -a h1 h2 h3 h4 old");
    fixture.start_hosts_with_their_genesis();
    fixture.write_proof("lost.json", 500);
    fixture.stop_network();
    fixture.run_script("rm -r h1 h2 h3 h4 && mv old/* .");
    fixture.start_restored_network();
    fixture.write_proof("kept.json", 1);
    // The archiver stores a tree on the way.
    while fixture.list_statuses().iter().any(|status| status.certified_height < Height(300)) {
        fixture.settle_transfer(0, 1);
    }
    fixture.wait_until_archived();
    fixture.stop_network();
    fixture.restore_all_hosts("");
    fixture.start_restored_network();

    let verify = |arguments: &str| {
        let mut command =
            create_command(&fixture.get_path(""), &split_words(&format!("verify --network h1 {arguments}")));
        let output = command.env_remove("MOJAVE_ARCHIVE").output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    wait_until("the validators serve the path", || verify("kept.json --output complete.json").0);
    for source in ["", "--archive storage/bucket/ledger"] {
        assert!(verify(&format!("kept.json {source}")).0);
        let (is_valid, message) = verify(&format!("lost.json {source}"));
        assert!(!is_valid && message.contains("has discarded the block"), "{message}");
    }
    assert!(verify("complete.json --archive missing").0);
    assert!(verify("kept.json --archive missing").1.contains("cannot tell whether the proof is valid"));
}

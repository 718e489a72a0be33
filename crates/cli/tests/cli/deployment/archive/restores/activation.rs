//! The loss of every disk after the activation of checkpoints, and before the archive has one.

use mojave_types::{Reference, ReferenceId};

use super::*;

#[test]
fn replay_of_entries_ends_before_a_unique_reference_and_needs_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.deployment.run_command("protocol activate 5 --network h1");
    fixture.settle_transfer(0, 1);
    let registrar = fixture.client.network().genesis.registrar;
    let payment = format!(
        "transfer --network h1 --from treasury --to {registrar} --amount 100 --reference order-1 --unique-reference"
    );
    fixture.deployment.run_command(&payment);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let checkpoints = [0, 1].map(|shard| fixture.list_inputs(shard, "checkpoints")).concat();
    checkpoints.iter().for_each(|path| fs::remove_file(path).unwrap());

    fixture
        .deployment
        .assert_command_fails(&fixture.prepare_restore("h1"), "an operation or a proposal of protocol 5");
    fixture.restore_hosts(1..=4, "--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.deployment.run_command(&payment);
    assert_eq!(fixture.client.get_account(registrar).wait().unwrap().unwrap().balance, 100);
}

#[test]
fn unique_reference_settles_only_once_the_archive_has_every_checkpoint() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    fixture.deployment.run_command("protocol activate 5 --network h1");
    let mut request = fixture.sign_transfer(0, 1, 100).request;
    request.reference = Some(Reference { id: ReferenceId([1; 16]), code: 0, is_unique: true });
    let network = fixture.client.network().clone();
    let key = network.genesis.population.as_ref().unwrap().derive_secret_key(request.key.account);
    let balances = fixture.get_balances();
    let payment = fixture.client.submit(request.sign(&network, &key));
    (0..20).for_each(|_| fixture.settle_transfer(2, 3));
    assert_eq!(fixture.get_balances()[&fixture.get_wallet(0)], balances[&fixture.get_wallet(0)]);

    fixture.restart_archiver("");
    assert_eq!(payment.wait().unwrap().status(), Status::Settled);
    assert!((0..2).all(|shard| !fixture.list_inputs(shard, "checkpoints").is_empty()));
}

#[test]
fn restarted_validators_admit_no_proposal_before_the_archive_has_every_checkpoint() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    fixture.deployment.run_command("protocol activate 5 --network h1");
    (0..20).for_each(|_| fixture.settle_transfer(2, 3));
    fixture.restart_hosts(true);
    fixture.approve_proposal("fee.json", "--set fee_bps=200", &[]);
    let mut submission = fixture.start_command("proposal submit fee.json --timeout 600 --network h1");
    (0..100).for_each(|_| fixture.settle_transfer(2, 3));
    assert_eq!(fixture.client.require_governance().unwrap().governance.get_version(), 0);

    fixture.restart_archiver("");
    assert!(submission.wait().unwrap().success());
    assert!((0..2).all(|shard| !fixture.list_inputs(shard, "checkpoints").is_empty()));
}

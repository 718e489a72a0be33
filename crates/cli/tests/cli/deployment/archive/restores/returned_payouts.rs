//! Payouts whose credit a restore delivers to a recipient that does not exist.

use mojave_types::{BucketId, PayoutBatchId, PayoutSlot, RejectCode, hash_value};

use super::*;

const PAY_FILE: &str = "transfer --network h1 --from treasury --file payouts.csv --batch";

/// Returns a restored network on which the only row of the batch `march` has returned, and that row's recipient.
fn restore_with_returned_payout(protocol_version: u16) -> (Fixture, AccountId) {
    let mut fixture = Fixture::create_with_settings(false, &format!("protocol_version = {protocol_version}"));
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    let [treasury, registrar] =
        ["treasury", "registrar"].map(|name| fixture.deployment.load_key(&format!("h1/keys/{name}.key")));
    let payer = treasury.account.unwrap();
    let shard = 1 - payer.bucket().0 % 2;
    let to = AccountId([7; 16]).with_bucket(BucketId(shard));
    fs::write(fixture.get_path("payouts.csv"), format!("to,amount\n{to},30\n")).unwrap();
    fixture.wait_until_archived();
    let kept_count = fixture.list_segments(shard).len();

    // The command would read the recipient first. The cut is that of a lost opening.
    let slot = PayoutSlot {
        batch: PayoutBatchId(hash_value("mojave/payout-batch:", &"march").0[..16].try_into().unwrap()),
        index: 0,
        manifest_hash: 1,
        base_checksum: 0,
        payment_hash: u64::from_le_bytes(
            hash_value("mojave/payout-payment:", &(to, 30_u64)).0[..8].try_into().unwrap(),
        ),
    };
    let payout = fixture.client.sign(payer, &treasury.secret_key, Operation::Payout { to, amount: 30, slot });
    let outcome = fixture.client.submit(payout).wait().unwrap();
    assert_eq!(outcome.status(), Status::Rejected(RejectCode::UnknownRecipient));
    fixture.wait_until_archived();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.list_segments(shard)[kept_count..].iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.restore_hosts(1..=4, "--max-discarded-blocks 1000");
    fixture.start_restored_network();

    let opening = Operation::OpenAccount {
        account: to,
        key: fixture.client.network().genesis.planner_key,
        recovery_key: None,
    };
    let opening = fixture.client.sign(registrar.account.unwrap(), &registrar.secret_key, opening);
    assert_eq!(fixture.client.submit(opening).wait().unwrap().status(), Status::Settled);
    (fixture, to)
}

#[test]
fn row_of_protocol_3_that_has_returned_is_not_reported_as_paid() {
    let _lock = lock_machine();
    let (fixture, to) = restore_with_returned_payout(3);
    let root = fixture.get_path("");
    let shell = Shell(&root);
    shell.run("protocol activate 4 --network h1");
    for _ in 0..2 {
        shell
            .expect_error(&format!("{PAY_FILE} march"), "line 2: a payment of this amount to this recipient");
    }
    assert_eq!(shell.run(&format!("{PAY_FILE} march --preview"))[0]["action"], "unresolved");
    for expected_count in [1, 0] {
        assert_eq!(shell.run(&format!("{PAY_FILE} march-rest"))["paid_count"], expected_count);
    }
    assert_eq!(fixture.client.get_account(to).wait().unwrap().unwrap().balance, 30);
}

#[test]
fn row_of_protocol_4_that_has_returned_is_paid_again() {
    let _lock = lock_machine();
    let (fixture, to) = restore_with_returned_payout(4);
    for expected_count in [1, 0] {
        let summary = Shell(&fixture.get_path("")).run(&format!("{PAY_FILE} march"));
        assert_eq!(summary["paid_count"], expected_count);
    }
    assert_eq!(fixture.client.get_account(to).wait().unwrap().unwrap().balance, 30);
}

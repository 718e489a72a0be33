//! A network of release 0.1.0 whose processes all got SIGKILL under load, with moves and receipts in flight.
//!
//! Wallets `w0` to `w11` were sending transfers and buying seats from `w0`, and a payout had just started. Each line of
//! `requests.txt` has the payer, the payee, the amount, the last status that the client saw, and the signed request.
//! Genesis has a snapshot interval of 1 s, and a record retention of 31 years so that the requests do not expire.

use std::collections::BTreeMap;

use mojave_client::{Client, ClientConfig};
use mojave_fixtures::get_fixture_path;
use mojave_types::{SignedRequest, Status, decode};

use super::{LOCALNET_ARGUMENTS, assert_disks_were_intact, build_payout_command, run_tar, stop_localnet};
use crate::support::{Background, Shell, lock_machine, split_words, wait_until};

const WALLET_COUNT: usize = 12;
/// A wallet's top-up and its payouts.
const FUNDED_AMOUNT: u64 = 1_000_010;
const PAYOUT_COUNT: usize = 48;

struct StoredRequest<'a> {
    payer: &'a str,
    payee: &'a str,
    amount: u64,
    seen_status: &'a str,
    signed: SignedRequest,
}

fn parse_request(line: &str) -> StoredRequest<'_> {
    let [payer, payee, amount, seen_status, bytes] = split_words(line).try_into().unwrap();
    let signed = decode(&hex::decode(bytes).unwrap()).unwrap();
    StoredRequest { payer, payee, amount: amount.parse().unwrap(), seen_status, signed }
}

/// Only reads, since a resend would hide a lost request.
fn assert_confirmed_outcomes_hold(client: &Client, requests: &[StoredRequest]) {
    let lookups: Vec<_> = requests.iter().map(|stored| client.look_up(stored.signed.request.key)).collect();
    for (stored, lookup) in requests.iter().zip(lookups) {
        let statuses = (stored.seen_status, lookup.wait().unwrap().map(|found| found.record.status));
        assert!(
            matches!(
                statuses,
                ("unknown", _)
                    | ("saved" | "settled", Some(Status::Settled))
                    | ("saved" | "rejected", Some(Status::Rejected(_)))
            ),
            "the statuses of {:?} before and after the upgrade are {statuses:?}",
            stored.signed.request.key
        );
    }
}

fn resend_requests(client: &Client, requests: &[StoredRequest]) -> Vec<Status> {
    let calls: Vec<_> = requests.iter().map(|stored| client.submit(stored.signed.clone())).collect();
    calls.into_iter().map(|call| call.wait().unwrap().status()).collect()
}

fn compute_balances(requests: &[StoredRequest], statuses: &[Status]) -> BTreeMap<String, u64> {
    let mut balances: BTreeMap<_, _> =
        (0..WALLET_COUNT).map(|index| (format!("w{index}"), FUNDED_AMOUNT)).collect();
    for (stored, _) in requests.iter().zip(statuses).filter(|(_, status)| **status == Status::Settled) {
        *balances.get_mut(stored.payer).unwrap() -= stored.amount;
        *balances.get_mut(stored.payee).unwrap() += stored.amount;
    }
    balances
}

/// Keeps both shards busy until each has ended two seals, which the volume of a third shows. No balance changes.
fn wait_until_sealed(shell: &Shell) {
    let count_volumes = |shard: usize| {
        let path = shell.0.join(format!("mojave-network/validators/{shard}-0/data/volumes"));
        let names = path.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| hex::decode(name.to_str()?).ok()).count()
    };
    let first_shard = shell.run("account show w0")["shard"].as_u64().unwrap();
    if shell.run("account show w1")["shard"] == first_shard {
        shell.run(&format!("plan submit w1 --to {}", 1 - first_shard));
    }
    wait_until("each shard has built three volumes", || {
        shell.run("transfer --from w0 --to w1 --amount 1");
        shell.run("transfer --from w1 --to w0 --amount 1");
        count_volumes(0).min(count_volumes(1)) >= 3
    });
}

#[test]
fn network_killed_under_load_keeps_every_outcome_and_pays_nothing_twice() {
    let (_lock, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    run_tar(shell.0, &get_fixture_path(1, "killed-network.tar.xz"), &["--no-same-owner", "-x"]);
    shell.run("verify proof.json");
    let text = shell.read("requests.txt");
    let requests: Vec<_> = text.lines().map(parse_request).collect();
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let client = Client::connect(network, ClientConfig::default(), None).unwrap();

    wait_until("the moves have ended", || shell.run("status")["move_count"] == 0);
    wait_until("the receipts have arrived", || {
        let audit = shell.run("audit");
        audit["held"] == audit["supply"]
    });
    assert_confirmed_outcomes_hold(&client, &requests);

    let statuses = resend_requests(&client, &requests);
    let (wallets, expected_balances): (Vec<_>, Vec<_>) =
        compute_balances(&requests, &statuses).into_iter().unzip();
    let read_balances = || wallets.iter().map(|wallet| shell.get_balance(wallet)).collect::<Vec<_>>();
    let (balances_before_payout, payout_command) = (read_balances(), build_payout_command(&shell));
    let assert_resends_change_nothing = || {
        assert_eq!(resend_requests(&client, &requests), statuses);
        shell.expect_error(&payout_command, "mojave protocol activate 3");
        assert_eq!(read_balances(), balances_before_payout);
    };
    assert_resends_change_nothing();
    shell.run("protocol activate 2");
    assert_resends_change_nothing();
    wait_until_sealed(&shell);
    assert_resends_change_nothing();

    shell.run("protocol activate 3");
    shell.run(&payout_command);
    assert_eq!(shell.run(&payout_command)["earlier_count"], PAYOUT_COUNT);
    assert_eq!(resend_requests(&client, &requests), statuses);
    assert_eq!(read_balances(), expected_balances);

    let audit = shell.run("audit --accounts");
    assert_eq!(audit["held"], audit["supply"]);
    stop_localnet(localnet);
    assert_disks_were_intact(&shell);
}

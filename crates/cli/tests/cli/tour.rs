//! The commands of a managed sale, on a network with one lying validator per committee.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mojave_client::{Client, ClientConfig, ClientError, KeyFile};
use mojave_indexer::{BlockSource, DatabaseLocation, IndexWriter, Indexer};
use mojave_types::{
    BlockHeader, CertifiedBlock, EventId, Height, Operation, ProtocolVersion, ReceiptBody, SeatChoice,
    ShardId, Step, TicketId,
};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{
    Background, Shell, create_command, create_network_from_spec, expect_success, lock_machine, send_signal,
    split_words, wait_until,
};

#[test]
fn commands_cover_a_tour_from_the_presale_to_the_refunds() {
    let _lock = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    let _localnet =
        Background::start_localnet(shell.0, &["--shards", "2", "--no-planner", "--byzantine", "lie"]);
    for name in ["promoter", "venue", "alice", "bob"] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount 1000"));
    }
    let later_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() + 3_600_000;
    check_sale(&shell, later_ms);
    check_gate(&shell);
    check_funds(&shell, later_ms);
    check_refunds(&shell);
    check_statement(&shell);
    shell.run("audit --accounts");
}

/// Leaves alice with seats 4, 5 and 6.
fn check_sale(shell: &Shell, later_ms: u128) {
    let run_as_promoter = |command: &str| shell.run(&format!("ticket {command} --from promoter --event 1"));
    run_as_promoter("issue --count 10 --price 50");
    run_as_promoter(&format!(
        "set-rules --max-tickets-per-account 4 --hold-ms 600000 --presale-ends-at-ms {later_ms} \
         --escrow-until-ms {later_ms} --refund-policy resale-price"
    ));
    run_as_promoter("set-rows --lengths 3,7");
    run_as_promoter("update-seats --seats 4-10 --price 100");
    run_as_promoter("update-seats --seats 10 --withdraw");
    run_as_promoter("admit alice");
    shell.expect_error("ticket buy promoter/1 --from bob --max-total 100", "not admitted");
    let hold = shell.run("ticket hold promoter/1 --from alice --count 4 --adjacent --max-total 400");
    assert_eq!(hold["seats"], json!([4, 5, 6, 7]));
    shell.expect_error("ticket buy promoter/1 --from alice --max-total 100", "max_tickets_per_account");
    shell.run("ticket buy promoter/1 --from alice --held --seats 4,5,6 --max-total 300");
    let sale = shell.run("ticket show-sale promoter/1");
    let states: Vec<_> = sale["seats"].as_array().unwrap().iter().map(|span| &span["state"]).collect();
    assert_eq!(states, ["available", "sold", "held", "available", "withdrawn"]);
    assert_eq!(sale["escrow"], "300");
    let counts = &shell.run("ticket show-availability promoter/1")["counts"];
    assert_eq!((&counts["held"], &counts["sold"]), (&json!(1), &json!(3)));
    shell.expect_error("ticket release promoter/1 --from alice --seats 7,7", "distinct");
    shell.run("ticket release promoter/1 --from alice --seats 7");
    run_as_promoter("set-limits --orders-per-s 2000 --max-holds-per-account 1");
    let limits = shell.run("ticket show-limits promoter/1");
    assert_eq!(limits, json!({ "orders_per_s": 2000, "max_holds_per_account": 1 }));
    shell.run("ticket hold promoter/1 --from alice --seats 7 --max-total 100");
    shell.run("ticket release promoter/1 --from alice --seats 7");
    shell.expect_error(
        "ticket hold promoter/1 --from alice --seats 7 --max-total 100",
        "max_holds_per_account",
    );

    shell.expect_error("ticket show-draw promoter/1", "has no draw");
    let closes_at_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let (starts_at_ms, ends_at_ms) = (closes_at_ms + 86_400_000, closes_at_ms + 90_000_000);
    let schedule = format!("schedule-draw --closes-at-ms {closes_at_ms} --starts-at-ms");
    run_as_promoter(&format!("{schedule} {starts_at_ms} --ends-at-ms {ends_at_ms}"));
    let show_admission = "ticket show-draw promoter/1 --account alice";
    wait_until("alice's shard has the seed", || {
        let output = crate::support::create_command(shell.0, &split_words(show_admission)).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("verified from")
    });
    let admission = shell.run(show_admission);
    assert!((starts_at_ms..ends_at_ms).contains(&admission["admitted_at_ms"].as_u64().unwrap()));
    shell.expect_error("ticket buy promoter/1 --from alice --max-total 100", "admission time");
    run_as_promoter(&format!("{schedule} {closes_at_ms} --ends-at-ms {closes_at_ms}"));
    wait_until("alice's shard has the second schedule", || {
        shell.run(show_admission)["admitted_at_ms"] == closes_at_ms
    });
    assert_eq!(shell.run(show_admission)["rank"], admission["rank"]);
}

fn check_gate(shell: &Shell) {
    let token = shell.run("ticket token promoter/1/4 --from alice --scanner venue");
    let token = token["token"].as_str().unwrap();
    let build_scan = |event, token, gate| format!("ticket scan {event} {token} --from venue --gate {gate}");
    shell.expect_error(&build_scan("promoter/2", token, 3), "the token is for event");
    shell.expect_error(&build_scan("promoter/1", &token[2..], 3), "damaged");
    shell.run(&build_scan("promoter/1", token, 3));
    shell.expect_error(&build_scan("promoter/1", token, 9), "the first scan was at gate 3");
}

fn check_funds(shell: &Shell, later_ms: u128) {
    for (command, balance) in [("void", 1000), ("capture --amount 300", 700)] {
        let hold = shell.run(&format!("funds hold --from bob --to venue --amount 900 --until-ms {later_ms}"));
        assert_eq!(shell.run("funds show bob")["total"], "900");
        shell.expect_error("transfer --from bob --to alice --amount 101", "the balance is too low");
        shell.run(&format!("funds {command} bob {} --from venue", hold["id"].as_str().unwrap()));
        assert_eq!(shell.get_balance("bob"), balance);
    }
}

fn check_refunds(shell: &Shell) {
    shell.run("ticket list promoter/1/5 --from alice --price 300");
    shell.run("ticket reprice promoter/1/5 --from alice --price 250");
    shell.run("ticket buy promoter/1 --from bob --seller alice --seats 5 --max-total 250");
    shell.run("ticket recall promoter/1/6 --from promoter --holder alice --refund 100");
    assert_eq!(shell.run("funds show promoter")["escrow"], "200");
    shell.expect_error("ticket release-escrow --from promoter --event 1", "escrow_until_ms");

    // Bob has paid 250 for a ticket of 100, and the escrow has only its face price.
    let refund = "ticket refund-event --from promoter --event 1";
    shell.expect_error(refund, "not cancelled");
    shell.run("ticket list promoter/1/5 --from bob --price 999");
    shell.run("transfer --from promoter --to venue --amount 1000");
    shell.run("ticket cancel-event --from promoter --event 1");
    let [alice_balance, bob_balance] = ["alice", "bob"].map(|name| shell.get_balance(name));
    shell.expect_error(refund, "1 tickets are not refunded");
    shell.run("transfer --from treasury --to promoter --amount 150");
    assert_eq!([1, 0], [(); 2].map(|()| shell.run(refund)["refunded_count"].as_u64().unwrap()));
    let balances = ["alice", "bob", "promoter"].map(|name| shell.get_balance(name));
    assert_eq!(balances, [alice_balance + 100, bob_balance + 250, 0]);
}

fn check_statement(shell: &Shell) {
    let list_rows = |options: &[&str]| -> Vec<Vec<String>> {
        let csv = expect_success(shell.0, &[&["statement", "alice"], options].concat());
        csv.lines().map(|line| line.split(',').map(str::to_owned).collect()).collect()
    };
    let rows = list_rows(&[]);
    assert!(rows.iter().all(|row| row.len() == 19), "{rows:?}");
    let resale = rows.iter().find(|row| row[3] == "order").unwrap();
    let [proceeds, gross, fee, royalty] = [6, 8, 9, 10].map(|column| resale[column].parse::<u64>().unwrap());
    assert_eq!((gross, proceeds + fee + royalty), (250, 250));
    assert_eq!(
        list_rows(&["--since-ms", &resale[0], "--until-ms", &resale[0]]),
        [rows[0].clone(), resale.clone()]
    );
    let entries = shell.run("statement alice");
    assert_eq!(entries.as_array().unwrap().len(), rows.len() - 1);
    let entry = &entries[rows.iter().position(|row| row == resale).unwrap() - 1];
    assert_eq!([&entry["kind"], &entry["gross"], &entry["tickets"][0]], ["order", "250", &resale[11]]);
    let backup = shell.run("indexer backup backup.sqlite");
    assert_eq!(shell.run("indexer restore backup.sqlite --database copy.sqlite"), backup);
    assert!(backup["entry_count"].as_u64().unwrap() >= rows.len() as u64, "{backup}");
    assert_eq!(shell.run("statement alice --until-ms 1"), serde_json::json!([]));
    assert_eq!(shell.run("statement alice --since 2020-01-01"), entries);
    assert_eq!(shell.run("statement alice --until 2020-01-01"), json!([]));
    shell.expect_error("statement alice --until 2999-01-01", "in the future");
    shell.expect_error("statement alice --since 2020-01-01 --until 2999-01-01", "in the future");
    assert_eq!(entry["counterparty"], shell.run("account show bob")["account"]);
}

#[test]
fn refund_pays_the_last_resale_between_two_accounts_although_the_indexer_had_stopped() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner", "--no-indexer"]);
    let indexer = Background::start(shell.0, &["indexer", "--listen", "127.0.0.1:0"]);
    for name in ["promoter", "alice", "bob"] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount 10000"));
    }
    shell.run("ticket issue --from promoter --event 1 --count 1 --price 100");
    shell.run("ticket set-rules --from promoter --event 1 --refund-policy resale-price");
    shell.run("ticket buy promoter/1 --from alice --max-total 100");
    wait_until("the index has the sale", || {
        let output = create_command(shell.0, &["statement", "alice"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("delivery")
    });
    drop(indexer);
    for (seller, buyer, price) in [("alice", "bob", 150), ("bob", "alice", 500), ("alice", "alice", 9000)] {
        shell.run(&format!("ticket list promoter/1/1 --from {seller} --price {price}"));
        shell.run(&format!(
            "ticket buy promoter/1 --from {buyer} --seller {seller} --seats 1 --max-total {price}"
        ));
    }
    shell.run("ticket cancel-event --from promoter --event 1");
    let (balance, refund) = (shell.get_balance("alice"), "ticket refund-event --from promoter --event 1");
    shell.expect_error(&format!("{refund} --timeout 5"), "nothing was refunded");
    let _indexer = Background::start(shell.0, &["indexer", "--listen", "127.0.0.1:0"]);
    shell.run(refund);
    assert_eq!(shell.get_balance("alice"), balance + 500);
}

#[test]
fn refund_that_two_accounts_have_inflated_needs_a_limit_and_funds_for_all() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    for (name, amount) in [("promoter", 0), ("alice", 10_000), ("bob", 10_000), ("carol", 100)] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount {amount}"));
    }
    shell.run("ticket issue --from promoter --event 1 --count 3 --price 100");
    shell.run("ticket set-rules --from promoter --event 1 --refund-policy resale-price");
    shell.run("ticket buy promoter/1 --from alice --count 2 --max-total 200");
    shell.run("ticket buy promoter/1 --from carol --max-total 100");
    for (seat, price) in [(1, 5000), (2, 250)] {
        shell.run(&format!("ticket list promoter/1/{seat} --from alice --price {price}"));
        shell.run(&format!(
            "ticket buy promoter/1 --from bob --seller alice --seats {seat} --max-total {price}"
        ));
    }
    shell.run("ticket cancel-event --from promoter --event 1");
    let (initial_balance, refund) =
        (shell.get_balance("bob"), "ticket refund-event --from promoter --event 1");
    let get_refunds = || [shell.get_balance("bob") - initial_balance, shell.get_balance("carol")];

    // The premium of seat 2 would use the money for the face price of seat 3.
    shell.expect_error(refund, "2 tickets are not refunded");
    assert_eq!(get_refunds(), [0, 100]);
    shell.run("transfer --from treasury --to promoter --amount 10000");
    shell.expect_error(refund, "seat 1 was resold for 5000");
    assert_eq!(get_refunds(), [250, 100]);
    shell.run(&format!("{refund} --max-refund 400"));
    assert_eq!(get_refunds(), [650, 100]);
}

#[test]
fn premiums_leave_the_face_prices_of_another_cancelled_event() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    for (name, amount) in [("promoter", 0), ("alice", 1000), ("bob", 1000), ("carol", 1000)] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount {amount}"));
    }
    for (event, buyer, count) in [(0, "carol", 3), (1, "alice", 1), (2, "carol", 3), (3, "carol", 2)] {
        shell.run(&format!("ticket issue --from promoter --event {event} --count {count} --price 100"));
        shell.run(&format!("ticket set-rules --from promoter --event {event} --refund-policy resale-price"));
        shell.run(&format!("ticket buy promoter/{event} --from {buyer} --count {count} --max-total 300"));
    }
    shell.run("ticket list promoter/1/1 --from alice --price 400");
    shell.run("ticket buy promoter/1 --from bob --seller alice --seats 1 --max-total 400");
    (0..3).for_each(|event| _ = shell.run(&format!("ticket cancel-event --from promoter --event {event}")));
    let refund = "ticket refund-event --from promoter --event";
    shell.expect_error(&format!("{refund} 1"), "needed an available balance of 1000");
    shell.run(&format!("{refund} 0"));
    let shortfall = 700 - shell.get_balance("promoter");
    shell.run(&format!("transfer --from treasury --to promoter --amount {shortfall}"));
    (1..3).for_each(|event| _ = shell.run(&format!("{refund} {event}")));
    assert_eq!(["bob", "carol", "promoter"].map(|name| shell.get_balance(name)), [1000, 800, 0]);
}

#[test]
fn concurrent_refunds_of_two_events_leave_all_face_prices() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    for (name, amount) in [("promoter", 300), ("alice", 1000), ("bob", 1000)] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount {amount}"));
    }
    for event in [1, 2] {
        shell.run(&format!("ticket issue --from promoter --event {event} --count 1 --price 100"));
        shell.run(&format!("ticket set-rules --from promoter --event {event} --refund-policy resale-price"));
        shell.run(&format!("ticket buy promoter/{event} --from alice --max-total 100"));
        shell.run(&format!("ticket list promoter/{event}/1 --from alice --price 300"));
        shell
            .run(&format!("ticket buy promoter/{event} --from bob --seller alice --seats 1 --max-total 300"));
        shell.run(&format!("ticket cancel-event --from promoter --event {event}"));
    }
    // The funds cover one premium. This is the state that each of two concurrent runs reads, so only one may pay.
    let refund = "ticket refund-event --from promoter --event";
    shell.expect_error(&format!("{refund} 2"), "needed an available balance of 600");
    shell.run(&format!("{refund} 1"));
    shell.run("transfer --from treasury --to promoter --amount 200");
    shell.run(&format!("{refund} 2"));
    assert_eq!(shell.get_balance("bob"), 1000);
}

const ESCROW_SEAT_COUNT: u32 = 4000;

/// The treasury as a buyer of event `promoter/1`, whose seats cost 100 and have an escrow.
struct EscrowBuyer {
    client: Client,
    key: KeyFile,
    event: EventId,
}

impl EscrowBuyer {
    /// The promoter gets an available balance of 50.
    fn start_sale(shell: &Shell) -> Self {
        shell.run("account open promoter");
        shell.run("transfer --from treasury --to promoter --amount 50");
        shell.run(&format!("ticket issue --from promoter --event 1 --count {ESCROW_SEAT_COUNT} --price 100"));
        let later_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() + 3_600_000;
        shell.run(&format!(
            "ticket set-rules --from promoter --event 1 --escrow-until-ms {later_ms} --refund-policy resale-price"
        ));
        let issuer = shell.run("account show promoter")["account"].as_str().unwrap().parse().unwrap();
        let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
        Self {
            client: Client::connect(network, ClientConfig::default(), None).unwrap(),
            key: KeyFile::load(shell.0.join("mojave-network/keys/treasury.key")).unwrap(),
            event: EventId { issuer, number: 1 },
        }
    }

    fn submit_operation(&self, operation: Operation) -> mojave_client::Pending<mojave_client::Outcome> {
        self.client.submit(self.client.sign(self.key.account.unwrap(), &self.key.secret_key, operation))
    }

    fn build_purchase(&self, seat: u32) -> Operation {
        let (event, seats) = (self.event, SeatChoice::Named(vec![seat]));
        Operation::Purchase { seller: event.issuer, event, seats, max_total: 100 }
    }

    /// Submits the operation of another seat every 2 ms, from seat 2, until `action` ends.
    fn run_under_load(&self, build_operation: impl Fn(u32) -> Operation + Send, action: impl FnOnce()) {
        std::thread::scope(|scope| {
            let (_stop_sender, stop_receiver) = channel::<()>();
            scope.spawn(move || {
                let is_running = |_: &u32| {
                    stop_receiver.recv_timeout(Duration::from_millis(2)) == Err(RecvTimeoutError::Timeout)
                };
                let seats = (2..=ESCROW_SEAT_COUNT).take_while(is_running);
                let _requests =
                    Vec::from_iter(seats.map(|seat| self.submit_operation(build_operation(seat))));
            });
            action();
        });
    }
}

#[test]
fn payout_check_has_the_exact_available_balance_while_the_escrow_changes() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    let buyer = EscrowBuyer::start_sale(&shell);
    std::fs::write(shell.0.join("rows.csv"), format!("to,amount\n{},51\n", buyer.key.account.unwrap()))
        .unwrap();
    let payout = "transfer --from promoter --file rows.csv --batch march";
    buyer.run_under_load(
        |seat| buyer.build_purchase(seat),
        || (0..30).for_each(|_| shell.expect_error(payout, "the available balance is 50;")),
    );
}

#[test]
fn premium_needs_no_surplus_while_holders_claim_refunds() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    let buyer = EscrowBuyer::start_sale(&shell);
    let purchases = Vec::from_iter(
        (1..=ESCROW_SEAT_COUNT).map(|seat| buyer.submit_operation(buyer.build_purchase(seat))),
    );
    purchases.into_iter().for_each(|purchase| _ = purchase.wait().unwrap());
    shell.run("account open alice");
    shell.run("transfer --from treasury --to alice --amount 151");
    shell.run("ticket list promoter/1/1 --from treasury --price 151");
    shell.run("ticket buy promoter/1 --from alice --seller treasury --seats 1 --max-total 151");
    shell.run("ticket cancel-event --from promoter --event 1");
    let refund = "ticket refund-event --from promoter --event 1";
    buyer.run_under_load(
        |seat| Operation::RefundTicket { ticket: TicketId { event: buyer.event, seat } },
        || _ = shell.run(&format!("{refund} --max-refund 150")),
    );
    assert_eq!(["alice", "promoter"].map(|name| shell.get_balance(name)), [150, 0]);
}

#[test]
fn needed_balance_is_exact_while_holders_claim_refunds_and_the_issuer_moves() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner"]);
    let buyer = EscrowBuyer::start_sale(&shell);
    let purchases = Vec::from_iter(
        (1..=ESCROW_SEAT_COUNT).map(|seat| buyer.submit_operation(buyer.build_purchase(seat))),
    );
    purchases.into_iter().for_each(|purchase| _ = purchase.wait().unwrap());
    // Each event with a sold ticket adds a read, during which the issuer can move.
    for event in 2..40 {
        shell.run(&format!("ticket issue --from promoter --event {event} --count 1 --price 0"));
        shell.run(&format!("ticket buy promoter/{event} --from treasury --max-total 0"));
    }
    shell.run("ticket set-rules --from promoter --event 2 --refund-policy resale-price");
    shell.run("account open alice");
    shell.run("transfer --from treasury --to alice --amount 500");
    shell.run("ticket list promoter/2/1 --from treasury --price 500");
    shell.run("ticket buy promoter/2 --from alice --seller treasury --seats 1 --max-total 500");
    (1..=2).for_each(|event| _ = shell.run(&format!("ticket cancel-event --from promoter --event {event}")));
    let initial_shard = shell.run("account show promoter")["shard"].as_u64().unwrap();
    let move_issuer = || {
        for index in 1..=8 {
            shell.run(&format!("plan submit promoter --to {}", (initial_shard + index) % 2));
        }
    };
    let refund = "ticket refund-event --from promoter --event 2 --max-refund 500";
    std::thread::scope(|scope| {
        let mover = scope.spawn(move_issuer);
        buyer.run_under_load(
            |seat| Operation::RefundTicket { ticket: TicketId { event: buyer.event, seat } },
            || {
                while !mover.is_finished() {
                    shell.expect_error(refund, "needed an available balance of 500,");
                }
            },
        );
    });
}

/// Dropping it resumes the validators.
struct PausedShard(Vec<u32>);

impl PausedShard {
    fn pause_validators(localnet: &Background, shard: u16) -> Self {
        let mut pids = localnet.list_children();
        pids.retain(|pid| {
            let command = std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
            command.is_ok_and(|command| command.contains(&format!("/validators/{shard}-")))
        });
        assert!(!pids.is_empty());
        pids.iter().for_each(|pid| send_signal(*pid, Signal::STOP));
        Self(pids)
    }
}

impl Drop for PausedShard {
    fn drop(&mut self) {
        self.0.iter().for_each(|pid| send_signal(*pid, Signal::CONT));
    }
}

/// Opens accounts until one is on `shard`, and returns its name.
fn open_account_on_shard(shell: &Shell, shard: u16) -> String {
    let is_on_shard = |name: &String| {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("account show {name}"))["shard"] == shard
    };
    (0..).map(|index| format!("user-{shard}-{index}")).find(is_on_shard).unwrap()
}

/// `run_refunds` gets a `refund-event` and a `recall` command for one ticket at 100, whose holder's shard is paused.
/// With `omits_recalls`, its index lacks their first hops.
fn assert_one_recall_is_in_transit(
    omits_recalls: bool,
    run_refunds: impl FnOnce(&Shell, &Background, &str, &str),
) {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner"]);
    let [promoter, fan] = [0, 1].map(|shard| open_account_on_shard(&shell, shard));
    for name in [&promoter, &fan] {
        shell.run(&format!("transfer --from treasury --to {name} --amount 1000"));
    }
    shell.run(&format!("ticket issue --from {promoter} --event 1 --count 1 --price 100"));
    shell.run(&format!("ticket buy {promoter}/1 --from {fan} --max-total 100"));
    shell.run(&format!("ticket cancel-event --from {promoter} --event 1"));
    let database = if omits_recalls { "filtered.sqlite" } else { "mojave-network/index.sqlite" };
    let is_recall =
        |step: &Step| matches!(step, Step::Request { operation: Operation::RecallTicket { .. }, .. });
    let _indexer = omits_recalls.then(|| start_filtered_indexer(&shell, database, is_recall));
    // It waits until the index has the delivery.
    shell.run(&format!("statement {fan} --database {database}"));
    let (initial_balance, refund) =
        (shell.get_balance(&promoter), format!("ticket refund-event --from {promoter} --event 1"));

    let paused_shard = PausedShard::pause_validators(&localnet, 1);
    let recall =
        format!("ticket recall {promoter}/1/1 --from {promoter} --holder {fan} --refund 100 --timeout 10");
    run_refunds(&shell, &localnet, &format!("{refund} --timeout 10 --database {database}"), &recall);
    let balance = shell.get_balance(&promoter);
    assert!(balance >= initial_balance - 100, "the issuer has paid for two recalls");
    assert_eq!(balance, initial_balance - 100);
    drop(paused_shard);
    shell.run(&refund);
    assert_eq!(shell.get_balance(&fan), 1000);
}

#[test]
fn repeated_refund_takes_the_money_of_a_recall_in_transit_once() {
    assert_one_recall_is_in_transit(false, |shell, _, refund, _| {
        (0..2).for_each(|_| shell.expect_error(refund, "1 tickets are not refunded"));
    });
}

#[test]
fn concurrent_refunds_of_one_event_send_one_recall() {
    assert_one_recall_is_in_transit(false, |shell, _, refund, _| {
        let runs = [(); 2].map(|()| Background::start(shell.0, &split_words(refund)));
        runs.into_iter().for_each(|mut run| assert!(!run.wait().0));
    });
}

/// A run's index lacks the recalls that another machine sends at the same time.
#[test]
fn refund_does_not_repeat_a_concurrent_recall_of_another_machine() {
    assert_one_recall_is_in_transit(true, |shell, _, refund, _| {
        (0..2).for_each(|_| shell.expect_error(refund, "1 tickets are not refunded"));
    });
}

#[test]
fn refund_does_not_repeat_a_recall_that_is_not_indexed() {
    assert_one_recall_is_in_transit(false, |shell, localnet, refund, recall| {
        // The indexer runs in this process, and the validators in its children.
        send_signal(localnet.child.id(), Signal::STOP);
        // `refund-event` would send the first recall only if the indexer had stopped at the shard's newest block.
        shell.expect_error(recall, "the outcome is unknown");
        let refund = refund.replace("--timeout 10", "--timeout 4");
        (0..2).for_each(|_| shell.expect_error(&refund, "1 tickets are not refunded"));
        send_signal(localnet.child.id(), Signal::CONT);
    });
}

#[test]
fn id_clock_follows_an_account_that_has_left_a_silent_shard() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner", "--no-indexer"]);
    let name = open_account_on_shard(&shell, 1);
    shell.run(&format!("plan submit {name} --to 0"));
    let account = shell.run(&format!("account show {name}"))["account"].as_str().unwrap().parse().ok();
    let _paused_shard = PausedShard::pause_validators(&localnet, 1);
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let client = Client::connect(network, ClientConfig::default(), None).unwrap();
    client.synchronize_id_clock(account, Duration::from_secs(20));
    assert!(client.id_clock().get_id_time_ms(account, 0) > 0, "the ledger time of the new owner is unknown");
}

#[test]
fn listed_ticket_is_refunded() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner"]);
    shell.run("account open alice");
    shell.run("transfer --from treasury --to alice --amount 100");
    shell.run("ticket issue --from treasury --event 1 --count 1 --price 100");
    shell.run("ticket buy treasury/1 --from alice --count 1 --max-total 100");
    shell.run("ticket list treasury/1/1 --from alice --price 150");
    shell.run("ticket cancel-event --from treasury --event 1");
    shell.run("ticket refund-event --from treasury --event 1");
    assert_eq!(shell.get_balance("alice"), 100);
}

/// Returns the promoter, which holds seat 1 on shard 0, and the holder of seat 2 on shard 1. The indexer is stopped.
fn cancel_unindexed_event(shell: &Shell) -> (Background, [String; 2]) {
    let localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner", "--no-indexer"]);
    drop(start_filtered_indexer(shell, "mojave-network/index.sqlite", |_| false));
    let [promoter, fan] = [0, 1].map(|shard| open_account_on_shard(shell, shard));
    shell.run(&format!("ticket issue --from {promoter} --event 1 --count 2 --price 100"));
    for name in [&promoter, &fan] {
        shell.run(&format!("transfer --from treasury --to {name} --amount 1000"));
        shell.run(&format!("ticket buy {promoter}/1 --from {name} --max-total 100"));
    }
    shell.run(&format!("ticket cancel-event --from {promoter} --event 1"));
    (localnet, [promoter, fan])
}

#[test]
fn refund_needs_a_current_index() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let (_localnet, [promoter, fan]) = cancel_unindexed_event(&shell);
    let (initial_balance, refund) =
        (shell.get_balance(&promoter), format!("ticket refund-event --from {promoter} --event 1"));
    let expected = "2 tickets are not refunded, and recalls in transit are unknown";
    shell.expect_error(&format!("{refund} --timeout 10"), expected);
    assert_eq!([&promoter, &fan].map(|name| shell.get_balance(name)), [initial_balance, 900]);
    let _indexer = start_filtered_indexer(&shell, "mojave-network/index.sqlite", |_| false);
    assert_eq!(shell.run(&refund)["refunded_count"], 2);
    assert_eq!([&promoter, &fan].map(|name| shell.get_balance(name)), [initial_balance - 100, 1000]);
}

#[test]
fn refund_needs_no_shard_without_the_issuer_or_a_holder() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let localnet = Background::start_localnet(shell.0, &["--shards", "2", "--no-planner"]);
    let [promoter, fan] = [0, 1].map(|shard| open_account_on_shard(&shell, shard));
    shell.run(&format!("plan submit {fan} --to 0"));
    shell.run(&format!("transfer --from treasury --to {fan} --amount 1000"));
    shell.run(&format!("ticket issue --from {promoter} --event 1 --count 1 --price 100"));
    shell.run(&format!("ticket buy {promoter}/1 --from {fan} --max-total 100"));
    shell.run(&format!("ticket cancel-event --from {promoter} --event 1"));
    // It waits until the index has the blocks of shard 1 on which those of shard 0 depend.
    let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
    shell.run(&format!("statement {promoter} --until-ms {time_ms}"));
    let _paused_shard = PausedShard::pause_validators(&localnet, 1);
    assert_eq!(shell.run(&format!("ticket refund-event --from {promoter} --event 1"))["refunded_count"], 1);
    assert_eq!([&promoter, &fan].map(|name| shell.get_balance(name)), [0, 1000]);
}

/// A source without the entries whose step `is_omitted` selects.
struct FilteredSource {
    client: Client,
    is_omitted: fn(&Step) -> bool,
}

impl BlockSource for FilteredSource {
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        let mut blocks = self.client.fetch_blocks(shard, first_height)?;
        for block in &mut blocks {
            block.entries.retain(|entry| !(self.is_omitted)(&entry.step));
        }
        Ok(blocks)
    }

    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader> {
        self.client.fetch_newest_header(shard)
    }
}

fn start_filtered_indexer(shell: &Shell, database: &str, is_omitted: fn(&Step) -> bool) -> Indexer {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let client = Client::connect(network.clone(), ClientConfig::default(), None).unwrap();
    let writer = IndexWriter::open(&DatabaseLocation::Sqlite(shell.0.join(database)), &network).unwrap();
    Indexer::start(Arc::new(FilteredSource { client, is_omitted }), writer)
}

/// Its index shows failed recalls and claims in transit.
fn start_indexer_without_returns(shell: &Shell) -> Indexer {
    start_filtered_indexer(shell, "mojave-network/index.sqlite", |step| {
        matches!(step, Step::Receipt(ReceiptBody::RecallReturn { .. } | ReceiptBody::ReturnTicket { .. }))
    })
}

#[test]
fn cheaper_recall_in_transit_leaves_the_rest_of_the_premium_owed() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner", "--no-indexer"]);
    let _indexer = start_indexer_without_returns(&shell);
    for (name, amount) in [("promoter", 100), ("alice", 1000), ("bob", 1000)] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount {amount}"));
    }
    shell.run("ticket issue --from promoter --event 1 --count 1 --price 100");
    shell.run("ticket set-rules --from promoter --event 1 --refund-policy resale-price");
    shell.run("ticket buy promoter/1 --from alice --max-total 100");
    shell.run("ticket list promoter/1/1 --from alice --price 400");
    shell.run("ticket buy promoter/1 --from bob --seller alice --seats 1 --max-total 400");
    shell.run("ticket cancel-event --from promoter --event 1");
    let recall = "ticket recall promoter/1/1 --from promoter --holder alice --refund 100 --premium 20";
    assert!(!create_command(shell.0, &split_words(recall)).output().unwrap().status.success());
    let refund = "ticket refund-event --from promoter --event 1";
    shell.expect_error(refund, "needed an available balance of 280,");
}

#[test]
fn free_ticket_that_returns_from_a_failed_claim_gets_no_premium_without_a_check_of_funds() {
    [ProtocolVersion::V3, ProtocolVersion::V4].into_iter().for_each(assert_failed_free_claim_gets_no_premium);
}

fn assert_failed_free_claim_gets_no_premium(version: ProtocolVersion) {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_network_from_spec(shell.0, |spec| spec.hosts.protocol_version = Some(version));
    let _localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-planner", "--no-indexer"]);
    let _indexer = start_indexer_without_returns(&shell);
    for (name, amount) in [("promoter", 100), ("alice", 1000), ("bob", 1000)] {
        shell.run(&format!("account open {name}"));
        shell.run(&format!("transfer --from treasury --to {name} --amount {amount}"));
    }
    for (event, price) in [(1, 0), (2, 200)] {
        shell.run(&format!("ticket issue --from promoter --event {event} --count 2 --price {price}"));
        shell.run(&format!("ticket buy promoter/{event} --from alice --count 2 --max-total 400"));
    }
    shell.run("ticket set-rules --from promoter --event 1 --refund-policy resale-price");
    shell.run("ticket list promoter/1/1 --from alice --price 400");
    shell.run("ticket buy promoter/1 --from bob --seller alice --seats 1 --max-total 400");
    shell.expect_error("ticket refund promoter/1/1 --from bob", "not cancelled");
    (1..=2).for_each(|event| _ = shell.run(&format!("ticket cancel-event --from promoter --event {event}")));
    let refund = "ticket refund-event --from promoter --event 1 --max-refund 400";
    let mut run = Background::start(shell.0, &split_words(&format!("{refund} --timeout 15")));
    wait_until("the run has recalled seat 2", || shell.run("statement alice").to_string().contains("recall"));
    // Its entries show the holder, as the late return would.
    shell.run("ticket transfer promoter/1/1 --from bob --to bob");
    run.wait();
    assert_eq!(shell.get_balance("bob"), 600, "the premium has used the face prices of event 2");
    shell.expect_error(refund, "needed an available balance of 800,");
}

//! Fans beside bots that offer 30 times their rate, on links that carry a fraction of that.

use std::collections::BTreeMap;

use mojave_crypto::SecretKey;
use mojave_simulator::{Direction, Scenario, get_account_id};
use mojave_types::testing::derive_key;
use mojave_types::{
    AccountId, BucketId, ClientMessage, EventId, Micros, Operation, OverloadCause, Refusal, Request,
    RequestKey, SaleRules, SeatChoice, SeatRange, ServerMessage, ShardId, SignedRequest, Status, TicketTerms,
};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

const STEP: Micros = 10 * MILLISECOND;
const FANS_PER_STEP: usize = 3;
const BOTS_PER_STEP: usize = 30 * FANS_PER_STEP;
const QUIET_STEP_COUNT: usize = 100;
const FLOOD_STEP_COUNT: usize = 400;
const BOT_COUNT: usize = 100;
const WALLET_COUNT: usize = BOT_COUNT + FANS_PER_STEP * (QUIET_STEP_COUNT + FLOOD_STEP_COUNT);
/// It is on shard 1, and has one event with seats and one that is sold out.
const SELLER: usize = 1;
const OPEN_EVENT: u32 = 1;
const SOLD_OUT_EVENT: u32 = 2;
const UPLINK_BYTES_PER_S: u64 = 1_500_000;

struct Sale {
    script: Script,
    key: SecretKey,
    /// The start time of each unfinished request of a fan.
    start_times: BTreeMap<RequestKey, Micros>,
    latencies: Vec<Micros>,
}

/// Wallet i is on shard i modulo 2. The first ones are the bots.
fn get_wallet_id(index: usize) -> AccountId {
    AccountId((u128::MAX / 3 - ((index as u128) << 48)).to_be_bytes()).with_bucket(BucketId(index as u16 % 2))
}

fn build_order(seller: usize, number: u32) -> Operation {
    let seller = get_account_id(seller);
    Operation::Purchase {
        seller,
        event: EventId { issuer: seller, number },
        seats: SeatChoice::Any(1),
        max_total: 0,
    }
}

impl Sale {
    fn start(wallet_count: usize) -> Result<Self, String> {
        Self::start_scenario(wallet_count, Scenario::create_quiet(2, 4))
    }

    fn start_scenario(wallet_count: usize, scenario: Scenario) -> Result<Self, String> {
        let script = Script::start(Scenario { base_delay: 25 * MILLISECOND, ..scenario })?;
        let mut sale =
            Self { script, key: derive_key("wallet"), start_times: BTreeMap::new(), latencies: Vec::new() };
        let (registrar, registrar_key) =
            (sale.script.get_network().genesis.registrar, derive_key("registrar"));
        for account in (0..wallet_count).map(get_wallet_id) {
            let operation =
                Operation::OpenAccount { account, key: sale.key.public_key(), recovery_key: None };
            let request =
                sale.build_request(registrar, operation).sign(sale.script.get_network(), &registrar_key);
            sale.script.submit(request);
        }
        let terms = TicketTerms { face_price: 0, royalty_bps: 0, resale_cap: 0 };
        for (event_number, seat_count) in [(OPEN_EVENT, 100_000), (SOLD_OUT_EVENT, 1)] {
            let range = SeatRange { first_seat: 0, seat_count, terms, opens_at_ms: 0 };
            let request = sale.script.sign(SELLER, Operation::IssueTickets { event_number, range });
            sale.script.settle(&request)?;
        }
        let request = sale.script.sign(0, build_order(SELLER, SOLD_OUT_EVENT));
        sale.script.settle(&request)?;
        sale.script.run_until("the wallets", |world| world.is_settled())?;
        Ok(sale)
    }

    fn build_request(&self, account: AccountId, operation: Operation) -> Request {
        Request {
            key: RequestKey { account, ..self.script.create_key(0) },
            expires_at_ms: None,
            reference: None,
            operation,
        }
    }

    fn sign_request(&self, wallet: usize, operation: Operation) -> SignedRequest {
        self.build_request(get_wallet_id(wallet), operation).sign(self.script.get_network(), &self.key)
    }

    /// Sends `request` once, on one of four connections, to one of its shard's validators.
    fn send_raw_request(&mut self, number: usize, request: SignedRequest) {
        let validator =
            get_validator_id(request.request.key.account.bucket().0 % 2, (number / BOT_COUNT % 4) as u8);
        self.script.send_raw(number / 7 % 4, validator, &ClientMessage::Submit(request));
    }

    fn submit_fan_request(&mut self, request: SignedRequest) {
        self.start_times.insert(request.request.key, self.script.get_time());
        self.script.submit(request);
    }

    fn run_step(&mut self) -> TestResult {
        self.script.run_for(STEP)?;
        let (script, latencies) = (&self.script, &mut self.latencies);
        self.start_times.retain(|key, started_at| {
            let Some(result) = script.get_result(*key) else { return true };
            assert_eq!(result.as_ref().map(|outcome| outcome.status()), Ok(Status::Settled));
            latencies.push(script.get_time() - *started_at);
            false
        });
        Ok(())
    }
}

/// `send_bot_request` gets the number of the request, and the wallet of a fan who is about to buy.
fn assert_fans_are_served(mut send_bot_request: impl FnMut(&mut Sale, usize, usize)) -> TestResult {
    let mut sale = Sale::start(WALLET_COUNT)?;
    (0..8).for_each(|node| sale.script.limit_bandwidth(node, Direction::Sent, UPLINK_BYTES_PER_S));
    for step in 0..QUIET_STEP_COUNT + FLOOD_STEP_COUNT {
        let first_fan = BOT_COUNT + step * FANS_PER_STEP;
        for fan in first_fan..first_fan + FANS_PER_STEP {
            sale.submit_fan_request(sale.sign_request(fan, build_order(SELLER, OPEN_EVENT)));
        }
        // The seller is a busy account too.
        if step % 2 == 0 {
            sale.submit_fan_request(sale.script.sign_transfer(SELLER, 0, 1));
        }
        if let Some(flood_step) = step.checked_sub(QUIET_STEP_COUNT) {
            for number in flood_step * BOTS_PER_STEP..(flood_step + 1) * BOTS_PER_STEP {
                send_bot_request(
                    &mut sale,
                    number,
                    (first_fan + FANS_PER_STEP + number % 20).min(WALLET_COUNT - 1),
                );
            }
        }
        sale.run_step()?;
    }
    while !sale.start_times.is_empty() {
        sale.run_step()?;
    }
    sale.latencies.sort_unstable();
    let [p50, p99] =
        [50, 99].map(|percent| sale.latencies[sale.latencies.len() * percent / 100] / MILLISECOND);
    let entry_count: usize = [0, 1]
        .iter()
        .flat_map(|shard| sale.script.get_blocks(ShardId(*shard)))
        .map(|block| block.entries.len())
        .sum();
    println!("p50 {p50} ms, p99 {p99} ms, {entry_count} entries");
    assert!(p99 <= 1000, "the p99 of fans is {p99} ms");
    sale.script.finish()
}

#[test]
fn fans_are_served_without_bots() -> TestResult {
    assert_fans_are_served(|_, _, _| {})
}

#[test]
fn fans_are_served_beside_orders_of_bots() -> TestResult {
    assert_fans_are_served(|sale, number, _| {
        sale.send_raw_request(number, sale.sign_request(number % BOT_COUNT, build_order(SELLER, OPEN_EVENT)))
    })
}

#[test]
fn fans_are_served_beside_transfers_of_bots() -> TestResult {
    assert_fans_are_served(|sale, number, _| {
        let transfer = Operation::Transfer { to: get_wallet_id(number % 7), amount: 0 };
        sale.send_raw_request(number, sale.sign_request(number % BOT_COUNT, transfer))
    })
}

#[test]
fn fans_are_served_beside_sold_out_orders_in_their_own_client() -> TestResult {
    assert_fans_are_served(|sale, number, _| {
        let request = sale.sign_request(number % BOT_COUNT, build_order(SELLER, SOLD_OUT_EVENT));
        sale.script.submit(request)
    })
}

#[test]
fn fans_are_served_beside_duplicates() -> TestResult {
    let mut requests = BTreeMap::new();
    assert_fans_are_served(|sale, number, _| {
        let bot = number % BOT_COUNT;
        let request =
            requests.entry(bot).or_insert_with(|| sale.sign_request(bot, build_order(SELLER, OPEN_EVENT)));
        sale.send_raw_request(number, request.clone())
    })
}

#[test]
fn fans_are_served_beside_bad_signatures_that_name_them() -> TestResult {
    assert_fans_are_served(|sale, number, fan| {
        let mut forged = sale.sign_request(fan, build_order(SELLER, OPEN_EVENT));
        forged.request.expires_at_ms = Some(u64::MAX);
        sale.send_raw_request(number, forged)
    })
}

#[test]
fn fans_are_served_beside_requests_of_ever_new_unknown_accounts() -> TestResult {
    assert_fans_are_served(|sale, number, _| {
        sale.send_raw_request(
            number,
            sale.sign_request(WALLET_COUNT + number, build_order(SELLER, OPEN_EVENT)),
        )
    })
}

#[test]
fn late_shard_pushes_back_on_the_orders_of_its_hot_seller_alone() -> TestResult {
    const OTHER_SELLER: usize = 3;
    const BUYER_COUNT: usize = 1200;
    let mut sale = Sale::start(2 * BUYER_COUNT + 8)?;
    sale.script
        .set_filter(|_, to, message| to.shard == ShardId(0) || !matches!(message, PeerMessage::Consensus(_)));
    let validator = get_validator_id(0, 0);
    for wallet in (0..2 * BUYER_COUNT).step_by(2) {
        let request = sale.sign_request(wallet, build_order(SELLER, OPEN_EVENT));
        sale.script.send_raw(0, validator, &ClientMessage::Submit(request));
        sale.script.run_for(MILLISECOND / 2)?;
    }
    sale.script.run_for(SECOND)?;
    let transfer = Operation::Transfer { to: get_account_id(SELLER), amount: 0 };
    let operations = [build_order(SELLER, OPEN_EVENT), build_order(OTHER_SELLER, OPEN_EVENT), transfer];
    for (connection, operation) in (1..).zip(operations) {
        let request = sale.sign_request(2 * (BUYER_COUNT + connection), operation);
        sale.script.send_raw(connection, validator, &ClientMessage::Submit(request));
    }
    sale.script.run_for(SECOND)?;
    let get_refusal = |connection| match sale.script.list_raw_replies(connection).next() {
        Some(ServerMessage::Refused { refusal, .. }) => Some(*refusal),
        Some(ServerMessage::Entries { .. }) => None,
        reply => panic!("expected a refusal or entries, got {reply:?}"),
    };
    assert_eq!([1, 2, 3].map(get_refusal), [Some(Refusal::from(OverloadCause::ChannelBacklog)), None, None]);
    sale.script.finish()
}

fn build_hold(seller: usize) -> Operation {
    let event = EventId { issuer: get_account_id(seller), number: OPEN_EVENT };
    Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 0 }
}

fn build_release(seller: usize) -> Operation {
    Operation::ReleaseSeats {
        event: EventId { issuer: get_account_id(seller), number: OPEN_EVENT },
        seats: vec![0],
    }
}

/// Sends each request from a new wallet on shard 0 to that shard's first validator.
struct WalletLoad {
    sale: Sale,
    sent_count: usize,
}

impl WalletLoad {
    fn start(request_count: usize) -> Result<Self, String> {
        Ok(Self { sale: Sale::start(2 * request_count)?, sent_count: 0 })
    }

    /// Sends 2,000 requests per second on `connection`.
    fn send_requests(
        &mut self,
        connection: usize,
        operation: &Operation,
        request_count: usize,
    ) -> TestResult {
        for _ in 0..request_count {
            let request = self.sale.sign_request(2 * self.sent_count, operation.clone());
            self.sent_count += 1;
            self.sale.script.send_raw(connection, get_validator_id(0, 0), &ClientMessage::Submit(request));
            self.sale.script.run_for(MILLISECOND / 2)?;
        }
        Ok(())
    }

    fn find_refusal(&self, connection: usize) -> Option<Refusal> {
        let mut replies = self.sale.script.list_raw_replies(connection).peekable();
        assert!(replies.peek().is_some(), "connection {connection} has no reply");
        replies.find_map(|reply| match reply {
            ServerMessage::Refused { refusal, .. } => Some(*refusal),
            _ => None,
        })
    }
}

#[test]
fn late_shard_refuses_only_the_holds_of_its_hot_seller_until_it_catches_up() -> TestResult {
    const OTHER_SELLER: usize = 3;
    const REQUEST_COUNT: usize = 1200;
    for operation in [build_hold(SELLER), build_release(SELLER)] {
        let mut load = WalletLoad::start(REQUEST_COUNT + 5)?;
        load.sale.script.set_filter(|_, to, message| {
            to.shard == ShardId(0) || !matches!(message, PeerMessage::Consensus(_))
        });
        load.send_requests(0, &operation, REQUEST_COUNT)?;
        load.sale.script.run_for(3 * SECOND)?;
        let transfer = Operation::Transfer { to: get_account_id(SELLER), amount: 0 };
        for (connection, probe) in (1..).zip([&operation, &build_hold(OTHER_SELLER), &transfer]) {
            load.send_requests(connection, probe, 1)?;
        }
        load.sale.script.run_for(SECOND)?;
        load.sale.script.set_filter(|_, _, _| true);
        load.sale.script.run_for(20 * SECOND)?;
        load.send_requests(4, &operation, 1)?;
        load.sale.script.run_for(SECOND)?;
        let refusals = [1, 2, 3, 4].map(|connection| load.find_refusal(connection));
        assert_eq!(refusals, [Some(OverloadCause::ChannelBacklog.into()), None, None, None]);
        load.sale.script.finish()?;
    }
    Ok(())
}

#[test]
fn holds_are_admitted_on_the_shard_of_their_seller() -> TestResult {
    const REQUEST_COUNT: usize = 4000;
    let mut load = WalletLoad::start(REQUEST_COUNT + 1)?;
    for request_count in [REQUEST_COUNT, 1] {
        load.send_requests(0, &build_hold(0), request_count)?;
        load.sale.script.run_for(5 * SECOND)?;
    }
    assert_eq!(load.find_refusal(0), None);
    load.sale.script.finish()
}

/// No segment goes from shard 1 to shard 0, so only pulls bring acknowledgements.
#[test]
fn moderate_rate_of_holds_is_admitted_without_reverse_traffic() -> TestResult {
    const STEP_COUNT: usize = 600;
    const REQUESTS_PER_STEP: usize = 8;
    let mut load = WalletLoad::start(STEP_COUNT * REQUESTS_PER_STEP)?;
    for _ in 0..STEP_COUNT {
        load.send_requests(0, &build_hold(SELLER), REQUESTS_PER_STEP)?;
        load.sale.script.run_for(STEP)?;
    }
    load.sale.script.run_for(SECOND)?;
    assert_eq!(load.find_refusal(0), None);
    load.sale.script.finish()
}

/// After the burst, no request causes a commit on either shard, and one validator answers no pull.
#[test]
fn holds_are_admitted_after_a_burst_without_reverse_traffic() -> TestResult {
    const REQUEST_COUNT: usize = 1200;
    for isolated_validator in (0..4).map(|index| get_validator_id(1, index)) {
        let mut load = WalletLoad::start(REQUEST_COUNT + 1)?;
        load.sale.script.set_filter(move |from, to, _| ![from, to].contains(&isolated_validator));
        load.send_requests(0, &build_hold(SELLER), REQUEST_COUNT)?;
        load.sale.script.run_for(3 * SECOND)?;
        load.send_requests(1, &build_hold(SELLER), 1)?;
        load.sale.script.run_for(SECOND)?;
        assert_eq!(load.find_refusal(1), None, "isolated_validator is {isolated_validator:?}");
        load.sale.script.finish()?;
    }
    Ok(())
}

/// The caches keep no flushed row, so each validator must read the grants from its disk.
#[test]
fn granted_confirmation_and_release_pass_a_full_window_and_forged_ones_do_not() -> TestResult {
    const REQUEST_COUNT: usize = 1200;
    let scenario =
        Scenario { adjust_tuning: |tuning| tuning.cache.row_bytes = 0, ..Scenario::create_quiet(2, 4) };
    let mut load = WalletLoad { sale: Sale::start_scenario(2 * REQUEST_COUNT, scenario)?, sent_count: 0 };
    let (script, seller) = (&mut load.sale.script, get_account_id(SELLER));
    let event = EventId { issuer: seller, number: OPEN_EVENT };
    let rules = SaleRules { hold_ms: Some(3_600_000), ..SaleRules::default() };
    script.settle(&script.sign(SELLER, Operation::SetSaleRules { event_number: OPEN_EVENT, rules }))?;
    script.settle(
        &script.sign(0, Operation::HoldSeats { event, seats: SeatChoice::Named(vec![1, 2]), max_total: 0 }),
    )?;
    let snapshot_interval = script.get_network().genesis.parameters.snapshot_interval_ms * MILLISECOND;
    for _ in 0..4 {
        script.run_for(snapshot_interval)?;
        script.transfer(0, 2, 1)?;
    }
    script
        .set_filter(|_, to, message| to.shard == ShardId(0) || !matches!(message, PeerMessage::Consensus(_)));
    load.send_requests(0, &build_hold(SELLER), REQUEST_COUNT)?;
    let script = &mut load.sale.script;
    script.run_for(SECOND)?;
    let confirm =
        |seat| Operation::Purchase { seller, event, seats: SeatChoice::Held(vec![seat]), max_total: 0 };
    let release = |seat| Operation::ReleaseSeats { event, seats: vec![seat] };
    for (connection, operation) in (1..).zip([confirm(1), release(2), confirm(3), release(3)]) {
        let request = script.sign(0, operation);
        script.send_raw(connection, get_validator_id(0, 0), &ClientMessage::Submit(request));
    }
    script.run_for(SECOND)?;
    let refusal = Some(OverloadCause::ChannelBacklog.into());
    assert_eq!([1, 2, 3, 4].map(|connection| load.find_refusal(connection)), [None, None, refusal, refusal]);
    load.sale.script.finish()
}

//! Order rates, confirmations and the limit on holds. The issuer starts on shard 1, and even wallets on shard 0.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::harness::*;
use crate::references::sign_with_reference;

const PRICE: Amount = 5000;

struct LimitedSale {
    test: TestNetwork,
    event: EventId,
}

fn count_status(entries: &[Entry], status: Status) -> usize {
    entries.iter().filter(|entry| entry.status == status).count()
}

impl LimitedSale {
    fn new(parameters: Parameters) -> Self {
        let test = TestNetwork::from_genesis(Genesis { parameters, ..build_test_genesis(2, 4000) });
        let mut sale = Self { event: test.get_genesis_event(), test };
        let rules = SaleRules { hold_ms: Some(60_000), ..SaleRules::default() };
        assert_eq!(
            sale.test.run(sale.event.issuer, Operation::SetSaleRules { event_number: 0, rules }),
            Settled
        );
        sale
    }

    /// Each shard then has 20 slots per second, and credit for 10.
    fn with_rate() -> Self {
        let mut sale = Self::new(Parameters::default());
        assert_eq!(sale.set_limits(Some(40), None), Settled);
        sale
    }

    fn set_limits(&mut self, orders_per_s: Option<u32>, max_holds_per_account: Option<u32>) -> Status {
        let limits = OrderLimits { orders_per_s, max_holds_per_account };
        self.test.run(self.event.issuer, Operation::SetOrderLimits { event_number: 0, limits })
    }

    fn build_purchase(&self, seats: SeatChoice, max_total: Amount) -> Operation {
        Operation::Purchase { seller: self.event.issuer, event: self.event, seats, max_total }
    }

    fn build_hold(&self, seat: u32) -> Operation {
        Operation::HoldSeats { event: self.event, seats: SeatChoice::Named(vec![seat]), max_total: PRICE }
    }

    fn build_held_leg(&self, seat: u32) -> CartLeg {
        let (event, seats) = (self.event, SeatChoice::Held(vec![seat]));
        CartLeg::Purchase { seller: event.issuer, event, seats, max_total: PRICE }
    }

    /// Returns one purchase from each of the wallets of shard 0 with the given indexes among those.
    fn sign_purchases(&mut self, indexes: impl Iterator<Item = u32>, max_total: Amount) -> Vec<Item> {
        let purchase = self.build_purchase(SeatChoice::Any(1), max_total);
        indexes
            .map(|index| Item::Request(self.test.sign(self.test.get_wallet(2 * index), purchase.clone())))
            .collect()
    }

    fn commit_items(&mut self, items: Vec<Item>) -> Vec<Entry> {
        self.test.commit(0, items).iter().flat_map(|block| block.entries.iter()).collect()
    }

    fn commit_purchases(&mut self, indexes: impl Iterator<Item = u32>) -> Vec<Entry> {
        let items = self.sign_purchases(indexes, PRICE);
        self.commit_items(items)
    }

    fn classify_operation(&mut self, account: AccountId, operation: Operation) -> OrderClass {
        let request = self.test.sign(account, operation);
        let shard = self.test.find_active_shard(account.bucket()).unwrap();
        self.test.get_executor(shard).classify_request(&request)
    }
}

#[test]
fn excess_orders_are_rejected_in_one_hop_without_a_debit() {
    let mut sale = LimitedSale::with_rate();
    let entries = sale.commit_purchases(0..100);
    assert_eq!([Saved, Rejected(Oversubscribed)].map(|status| count_status(&entries, status)), [10, 90]);
    sale.test.drain();
    for entry in entries.iter().filter(|entry| entry.status != Saved) {
        assert_eq!((entry.balance_change, entry.balance), (0, INITIAL_BALANCE));
        assert_eq!(sale.test.list_entries(entry.key).len(), 1);
    }
    let first_index = entries.iter().position(|entry| entry.account == sale.test.get_wallet(0));
    let last_index = entries.iter().position(|entry| entry.account == sale.test.get_wallet(198));
    assert_ne!((first_index, last_index), (Some(0), Some(99)), "the order of arrival decides the slots");

    sale.commit_purchases(100..120);
    sale.test.now_ms += 245;
    assert_eq!(count_status(&sale.commit_purchases(120..140), Saved), 5);
    assert_eq!(sale.set_limits(None, None), Settled);
    assert_eq!(count_status(&sale.commit_purchases(0..100), Saved), 100);
    sale.test.verify_history();
}

#[test]
fn orders_built_to_fail_get_only_spare_slots() {
    for kind in ["underpriced", "repeated", "unfunded", "forged"] {
        let mut sale = LimitedSale::with_rate();
        let items = match kind {
            "underpriced" => sale.sign_purchases(100..400, PRICE - 1),
            "repeated" => sale.sign_purchases(std::iter::repeat_n(100, 300), PRICE),
            "unfunded" => sale.sign_purchases(100..400, INITIAL_BALANCE + 1),
            _ => {
                let forged = sale.build_purchase(SeatChoice::Held(vec![7]), PRICE);
                (100..400)
                    .map(|index| {
                        Item::Request(sale.test.sign(sale.test.get_wallet(2 * index), forged.clone()))
                    })
                    .collect()
            }
        };
        let entries = sale.commit_items(items);
        assert_eq!(count_status(&entries, Saved), if kind == "unfunded" { 0 } else { 5 }, "{kind}");
        assert_eq!(entries.len(), if kind == "forged" { 5 } else { 300 }, "{kind}");
        assert_eq!(count_status(&sale.commit_purchases(0..5), Saved), 5, "{kind}");
        sale.test.verify_history();
    }
}

#[test]
fn a_granted_confirmation_passes_once_and_an_early_one_is_refused() {
    let mut sale = LimitedSale::with_rate();
    let buyer = sale.test.get_wallet(0);
    let confirmation = sale.build_purchase(SeatChoice::Held(vec![7]), PRICE);
    let hold = sale.test.sign(buyer, sale.build_hold(7));
    sale.test.submit(&hold).unwrap();
    sale.test.relay(0, 1);
    sale.commit_purchases(1..50);
    let signed = sale.test.sign(buyer, confirmation.clone());
    assert!(matches!(sale.test.submit(&signed), Err(Refusal::Overloaded { .. })));
    assert_eq!(sale.classify_operation(buyer, confirmation.clone()), OrderClass::RateLimited);

    sale.test.relay(1, 0);
    assert_eq!(sale.classify_operation(buyer, confirmation.clone()), OrderClass::Confirmation);
    let unfunded = sale.build_purchase(SeatChoice::Held(vec![7]), INITIAL_BALANCE + 1);
    assert_eq!(sale.classify_operation(buyer, unfunded), OrderClass::RateLimited);
    let underpriced = sale.test.sign(buyer, sale.build_purchase(SeatChoice::Held(vec![7]), PRICE - 1));
    assert!(sale.test.submit(&underpriced).is_err());
    assert_eq!(sale.test.submit(&signed).unwrap().status, Saved);
    let repeated = sale.test.sign(buyer, confirmation);
    assert!(sale.test.submit(&repeated).is_err());
    sale.test.drain();
    assert_eq!(sale.test.get_final_entry(signed.request.key).seats, [7]);
    sale.test.now_ms += 1000;
    assert_eq!(sale.test.settle(&repeated).status, Rejected(HoldNotFound));
    sale.test.verify_history();
}

#[test]
fn a_release_of_granted_seats_is_exempt_once() {
    let mut sale = LimitedSale::new(Parameters::default());
    let (buyer, event) = (sale.test.get_wallet(0), sale.event);
    let [release, partly_granted] =
        [vec![7], vec![7, 8]].map(|seats| Operation::ReleaseSeats { event, seats });
    assert_eq!(sale.classify_operation(buyer, release.clone()), OrderClass::Ordinary);
    assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
    assert_eq!(sale.classify_operation(buyer, partly_granted), OrderClass::Ordinary);
    assert_eq!(sale.classify_operation(buyer, release.clone()), OrderClass::Confirmation);
    assert_eq!(sale.test.run(buyer, release.clone()), Settled);
    assert_eq!(sale.classify_operation(buyer, release), OrderClass::Ordinary);
    sale.test.verify_history();
}

#[test]
fn a_confirmation_that_fails_on_the_issuer_leaves_the_grants_of_live_holds() {
    for wallet_index in [0, 3] {
        let mut sale = LimitedSale::with_rate();
        let buyer = sale.test.get_wallet(wallet_index);
        assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
        sale.test.now_ms += 40_000;
        assert_eq!(sale.test.run(buyer, sale.build_hold(8)), Settled);
        sale.test.now_ms += 40_000;
        let [both, expired, live] = [vec![7, 8], vec![7], vec![8]]
            .map(|seats| sale.build_purchase(SeatChoice::Held(seats), 2 * PRICE));
        assert_eq!(sale.test.run(buyer, both), Rejected(HoldNotFound));
        assert_eq!(sale.classify_operation(buyer, expired), OrderClass::RateLimited);
        assert_eq!(sale.classify_operation(buyer, live.clone()), OrderClass::Confirmation);

        assert_eq!(sale.test.run(buyer, live), Settled);
        sale.test.verify_history();
    }
}

/// Otherwise a bot with an event of its own would pass every window with one hold.
#[test]
fn a_frozen_issuer_and_a_cancelled_event_renew_no_grant() {
    for (operation, code) in [
        (Operation::FreezeAccount, SeatUnavailable),
        (Operation::CancelEvent { event_number: 0 }, EventCancelled),
    ] {
        let mut sale = LimitedSale::with_rate();
        let buyer = sale.test.get_wallet(0);
        let confirmation = sale.build_purchase(SeatChoice::Held(vec![7]), PRICE);
        assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
        assert_eq!(sale.test.run(sale.event.issuer, operation), Settled);
        assert_eq!(sale.test.run(buyer, confirmation.clone()), Rejected(code));
        assert_eq!(sale.classify_operation(buyer, confirmation.clone()), OrderClass::RateLimited);
        if code == SeatUnavailable {
            assert_eq!(sale.test.run(sale.event.issuer, Operation::UnfreezeAccount), Settled);
            sale.test.now_ms += 1000;
            assert_eq!(sale.test.run(buyer, confirmation), Settled);
        }
        sale.test.verify_history();
    }
}

#[test]
fn a_grant_exempts_three_carts_and_then_one_purchase() {
    let mut sale = LimitedSale::with_rate();
    let buyer = sale.test.get_wallet(0);
    assert_eq!(sale.test.run(buyer, sale.build_hold(1007)), Settled);
    let legs = vec![sale.build_held_leg(1007), CartLeg::Payment { to: get_unknown_account(1), amount: 1 }];
    for cart_index in 0..4 {
        sale.commit_purchases(1..50);
        let signed = sale.test.sign(buyer, Operation::Cart { legs: legs.clone() });
        let result = sale.test.submit(&signed).map(|entry| entry.status);
        assert_eq!(result.is_ok(), cart_index < 3, "cart {cart_index} got {result:?}");
        sale.test.drain();
    }
    let confirmation = sale.build_purchase(SeatChoice::Held(vec![1007]), PRICE);
    sale.commit_purchases(1..50);
    assert_eq!(sale.test.run(buyer, confirmation), Settled);
    sale.test.verify_history();
}

#[test]
fn a_settled_cart_uses_up_its_grants() {
    let mut sale = LimitedSale::with_rate();
    let buyer = sale.test.get_wallet(0);
    assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
    let cart = Operation::Cart { legs: vec![sale.build_held_leg(7)] };
    assert_eq!(sale.classify_operation(buyer, cart.clone()), OrderClass::Confirmation);
    assert_eq!(sale.test.run(buyer, cart.clone()), Settled);
    for operation in [cart, sale.build_purchase(SeatChoice::Held(vec![7]), PRICE)] {
        assert_eq!(sale.classify_operation(buyer, operation), OrderClass::RateLimited);
    }
    sale.test.verify_history();
}

#[test]
fn an_order_beyond_the_quota_of_its_reference_gets_no_exemption_and_no_slot() {
    let mut sale = LimitedSale::with_rate();
    let [buyer, other] = sale.test.get_wallets();
    // They use 15,630 state units, and a balance of `PRICE` allows 15,000.
    let range = SeatRange { first_seat: 0, seat_count: 100_000, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
    for event_number in 0..10 {
        assert_eq!(sale.test.run(buyer, Operation::IssueTickets { event_number, range }), Settled);
    }
    let transfer = Operation::Transfer { to: other, amount: INITIAL_BALANCE - PRICE };
    for operation in [transfer, sale.build_hold(7)] {
        assert_eq!(sale.test.run(buyer, operation), Settled);
    }
    let reference = Reference { id: ReferenceId([9; 16]), code: 0, is_unique: true };
    for seats in [SeatChoice::Held(vec![7]), SeatChoice::Any(1)] {
        let purchase = sale.build_purchase(seats, PRICE);
        let signed = sign_with_reference(&mut sale.test, buyer, reference, purchase);
        assert_eq!(sale.test.get_executor(0).classify_request(&signed), OrderClass::RateLimited);
        sale.commit_purchases(1..50);
        assert_eq!(sale.test.settle(&signed).status, Rejected(QuotaExceeded));
    }
    sale.test.verify_history();
}

#[test]
fn a_confirmation_passes_a_full_channel() {
    let mut sale = LimitedSale::new(Parameters { max_channel_backlog_bytes: 4096, ..Parameters::default() });
    let buyer = sale.test.get_wallet(0);
    assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
    assert!(sale.commit_purchases(1..100).len() < 99);
    let forged = sale.test.sign(buyer, sale.build_purchase(SeatChoice::Held(vec![1008]), PRICE));
    let real = sale.test.sign(buyer, sale.build_purchase(SeatChoice::Held(vec![7]), PRICE));
    assert!(sale.test.submit(&forged).is_err());
    assert_eq!(sale.test.get_executor(0).check_admission(&real), Ok(()));
    assert_eq!(sale.test.settle(&real).status, Settled);
    sale.test.verify_history();
}

#[test]
fn rates_and_grants_survive_moves_restarts_and_state_sync() {
    let mut sale = LimitedSale::with_rate();
    let buyer = sale.test.get_wallet(3);
    assert_eq!(sale.set_limits(Some(40), Some(1)), Settled);
    assert_eq!(sale.test.run(buyer, sale.build_hold(7)), Settled);
    sale.test.move_bucket(buyer.bucket(), 0);
    sale.test.move_bucket(sale.event.issuer.bucket(), 0);
    assert_eq!(sale.test.run(buyer, sale.build_hold(8)), Rejected(HoldLimitExceeded));
    sale.test.wait_for_snapshots();
    sale.test.sync_secondary(0);
    assert_eq!(count_status(&sale.commit_purchases(0..50), Rejected(Oversubscribed)), 40);
    sale.test.restart_secondary(0);
    assert_eq!(sale.test.run(buyer, sale.build_purchase(SeatChoice::Held(vec![7]), PRICE)), Settled);
    sale.test.verify_history();
}

#[test]
fn high_demand_starts_a_rate_that_expires() {
    let mut sale = LimitedSale::new(Parameters::default());
    let (buyer, purchase) = (sale.test.get_wallet(0), sale.build_purchase(SeatChoice::Any(1), PRICE));
    for (order_count, class) in [(400, OrderClass::Ordinary), (2000, OrderClass::RateLimited)] {
        sale.commit_purchases(0..order_count);
        sale.test.drain();
        sale.test.now_ms += 150;
        sale.test.commit(1, vec![Item::Tick]);
        sale.test.drain();
        assert_eq!(sale.classify_operation(buyer, purchase.clone()), class);
    }
    assert_eq!(count_status(&sale.commit_purchases(0..2000), Saved), 1250);
    sale.test.drain();
    for _ in 0..2 {
        sale.test.now_ms += 31_000;
        (0..2).for_each(|shard| _ = sale.test.commit(shard, vec![Item::Tick]));
    }
    assert_eq!(sale.classify_operation(buyer, purchase), OrderClass::Ordinary);
    sale.test.verify_history();
}

#[test]
fn slots_accrue_while_ledger_time_stands_still() {
    let mut sale = LimitedSale::with_rate();
    sale.test.now_ms += 30_000;
    sale.commit_purchases(0..20);
    sale.test.now_ms -= 30_000;
    assert_eq!(count_status(&sale.commit_purchases(20..40), Saved), 0);
    sale.test.now_ms += 245;
    assert_eq!(count_status(&sale.commit_purchases(40..60), Saved), 5);
    sale.test.verify_history();
}

#[test]
fn the_hold_limit_counts_released_and_expired_holds() {
    let mut sale = LimitedSale::new(Parameters::default());
    let [buyer, other] = sale.test.get_wallets();
    assert_eq!(sale.test.run(buyer, sale.build_hold(1)), Settled);
    assert_eq!(sale.set_limits(None, Some(2)), Settled);
    let limits = OrderLimits { orders_per_s: None, max_holds_per_account: Some(2) };
    assert_eq!(sale.test.read(Query::OrderLimits(sale.event)), Answer::OrderLimits(Some(limits)));
    assert_eq!(sale.test.run(buyer, sale.build_hold(1)), Rejected(SeatUnavailable));
    assert_eq!(sale.test.run(buyer, sale.build_hold(2)), Settled);
    assert_eq!(sale.test.run(buyer, Operation::ReleaseSeats { event: sale.event, seats: vec![2] }), Settled);
    assert_eq!(sale.test.run(buyer, sale.build_hold(3)), Settled);
    sale.test.now_ms += 61_000;
    assert_eq!(sale.test.run(buyer, sale.build_hold(4)), Rejected(HoldLimitExceeded));
    assert_eq!(sale.test.run(other, sale.build_hold(4)), Settled);
    assert_eq!(sale.test.run(buyer, sale.build_purchase(SeatChoice::Named(vec![5]), PRICE)), Settled);
    sale.test.verify_history();
}

#[test]
fn invalid_limits_are_rejected() {
    let mut sale = LimitedSale::new(Parameters::default());
    for (rate, holds) in [(Some(0), None), (Some(MAX_ORDERS_PER_S + 1), None), (None, Some(0))] {
        assert_eq!(sale.set_limits(rate, holds), Rejected(InvalidArgument));
    }
    let operation = Operation::SetOrderLimits { event_number: 0, limits: OrderLimits::default() };
    assert_eq!(sale.test.run(sale.test.get_wallet(0), operation.clone()), Rejected(UnknownEvent));
    assert_eq!(sale.test.run(sale.event.issuer, Operation::CancelEvent { event_number: 0 }), Settled);
    assert_eq!(sale.test.run(sale.event.issuer, operation.clone()), Rejected(EventCancelled));
    sale.test.verify_history();

    let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V4);
    let signed = test.sign(test.get_genesis_event().issuer, operation);
    assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
}

#[test]
fn shards_without_a_bucket_get_no_share_of_a_rate_from_protocol_6() {
    // Two of four shards have buckets, and each has credit for half a second.
    for (protocol_version, expected_count) in [(ProtocolVersion::V5, 5), (ProtocolVersion::V6, 10)] {
        let parameters = Parameters { max_concurrent_moves: 4096, ..Parameters::default() };
        let mut test = TestNetwork::from_genesis(Genesis {
            protocol_version,
            parameters,
            ..build_test_genesis(3, 4000)
        });
        test.start_drain();
        test.drain();
        let added = test.add_shard();
        test.drain_shards(&[0, 1, added]);
        let event = test.get_genesis_event();
        let limits = OrderLimits { orders_per_s: Some(40), max_holds_per_account: None };
        let request = test.sign(event.issuer, Operation::SetOrderLimits { event_number: 0, limits });
        test.submit(&request).unwrap();
        test.drain_shards(&[0, 1, added]);
        let mut sale = LimitedSale { test, event };
        let buyers = Vec::from_iter((0..300).filter(|index| {
            sale.test.find_active_shard(sale.test.get_wallet(2 * index).bucket()) == Some(0)
        }));
        assert_eq!(count_status(&sale.commit_purchases(buyers.into_iter()), Saved), expected_count);
    }
}

#[test]
fn issuer_rate_lasts_until_a_postponed_opening() {
    const DELAY_MS: u64 = 48 * 3_600_000;
    for kind in ["update", "issue", "presale", "draw"] {
        let mut sale = LimitedSale::with_rate();
        let time_ms = sale.test.now_ms + DELAY_MS;
        let operation = match kind {
            "update" => Operation::UpdateSeats {
                event_number: 0,
                seats: SeatSpan { first_seat: 0, seat_count: 100 },
                face_price: None,
                opens_at_ms: Some(time_ms),
                is_withdrawn: None,
            },
            "issue" => Operation::IssueTickets {
                event_number: 0,
                range: SeatRange {
                    first_seat: 1 << 30,
                    seat_count: 100,
                    terms: DERIVED_TICKET_TERMS,
                    opens_at_ms: time_ms,
                },
            },
            "presale" => Operation::SetSaleRules {
                event_number: 0,
                rules: SaleRules { presale_ends_at_ms: Some(time_ms), ..SaleRules::default() },
            },
            _ => Operation::ScheduleDraw {
                event_number: 0,
                schedule: DrawSchedule { closes_at_ms: time_ms, starts_at_ms: time_ms, ends_at_ms: time_ms },
            },
        };
        assert_eq!(sale.test.run(sale.event.issuer, operation), Settled, "{kind}");
        sale.test.now_ms = time_ms + 1000;
        (0..2).for_each(|shard| _ = sale.test.commit(shard, vec![Item::Tick]));
        assert_eq!(count_status(&sale.commit_purchases(0..100), Saved), 10, "{kind}");
    }
}

impl LimitedSale {
    /// Lets the issuer's shard execute 800 orders/s for `duration_ms`, while the validators in `reporters` refuse 4,000 more.
    /// Returns the rate of each shard in the newest announcement.
    fn run_slow_sale(&mut self, duration_ms: u64, reporters: std::ops::Range<u8>) -> Option<u32> {
        let refused_costs = vec![(self.event.issuer.bucket(), 1000 * 2 * RECEIPT_COST)];
        let report = Item::Demand(Box::new(DemandReport { refused_costs, ..DemandReport::default() }));
        let purchase = self.build_purchase(SeatChoice::Named(vec![0]), PRICE);
        let start_ms = self.test.now_ms;
        for index in 0..duration_ms / 250 {
            self.test.now_ms = start_ms + index * 250;
            let mut items =
                Vec::from_iter(reporters.clone().map(|index| (ValidatorIndex(index), report.clone())));
            for wallet_index in 0..200 {
                let buyer = self.test.get_wallet(1 + 2 * (index as u32 % 10 * 200 + wallet_index));
                items.push((ValidatorIndex(0), Item::Request(self.test.sign(buyer, purchase.clone()))));
            }
            self.test.commit_from(1, items);
            self.test.restart_secondary(1);
        }
        self.test.drain();
        self.test.shards[0].blocks.iter().flat_map(|block| &block.events).rev().find_map(
            |event| match event {
                ShardEvent::OrderRateReceived { rate, .. } => Some(rate.shard_orders_per_s),
                _ => None,
            },
        )
    }
}

#[test]
fn refused_orders_start_a_rate_that_a_slow_shard_can_execute() {
    let mut sale = LimitedSale::new(Parameters::default());
    assert_eq!(sale.run_slow_sale(3000, 0..1), None, "f validators must not start a rate");
    assert_eq!(sale.run_slow_sale(1500, 0..4), None);
    assert_eq!(sale.run_slow_sale(4000, 0..4).map(|rate| rate.div_ceil(50)), Some(7));
    assert!(count_status(&sale.commit_purchases(0..400), Rejected(Oversubscribed)) > 200);
    // Without refusals, the rate grows again.
    assert!(sale.run_slow_sale(5000, 0..0) > Some(400));
    sale.test.verify_history();
}

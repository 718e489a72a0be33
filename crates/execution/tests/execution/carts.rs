//! Carts and reserved listings. Wallet i starts on shard i modulo the shard count, and the issuer on shard 1.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::harness::*;

const PRICE: Amount = 5000;

fn create_network(shard_count: u16) -> (TestNetwork, EventId) {
    let test =
        TestNetwork::with_parameters(shard_count, Parameters { fee_bps: 200, ..Parameters::default() });
    let event = test.get_genesis_event();
    (test, event)
}

fn build_leg(event: EventId, seats: SeatChoice) -> CartLeg {
    CartLeg::Purchase {
        seller: event.issuer,
        event,
        max_total: (seats.count_seats() as u64 + 1) * PRICE,
        seats,
    }
}

fn build_seat_leg(event: EventId, seat: u32) -> CartLeg {
    build_leg(event, SeatChoice::Named(vec![seat]))
}

fn build_resale_leg(seller: AccountId, TicketId { event, seat }: TicketId) -> CartLeg {
    CartLeg::Purchase { seller, event, seats: SeatChoice::Named(vec![seat]), max_total: 9000 }
}

fn build_payment(to: AccountId) -> CartLeg {
    CartLeg::Payment { to, amount: 700 }
}

fn build_cart(legs: impl IntoIterator<Item = CartLeg>) -> Operation {
    Operation::Cart { legs: Vec::from_iter(legs) }
}

fn get_seat_state(test: &mut TestNetwork, event: EventId, first_seat: u32) -> SeatState {
    let Answer::SeatMap(seats) = test.read(Query::SeatMap { event, first_seat, limit: 1 }) else { panic!() };
    seats[0].state
}

fn get_reserved_amount(test: &mut TestNetwork, account: AccountId) -> Amount {
    let Answer::Reserves(reserves) = test.read(Query::Reserves(account)) else { panic!() };
    reserves.compute_total()
}

fn set_rules(test: &mut TestNetwork, event: EventId, rules: SaleRules) {
    assert_eq!(test.run(event.issuer, Operation::SetSaleRules { event_number: 0, rules }), Settled);
}

fn submit_operation(test: &mut TestNetwork, sender: AccountId, operation: Operation) -> Status {
    let signed = test.sign(sender, operation);
    test.submit(&signed).unwrap().status
}

/// Starts a cart of wallet 0 with seat 7, whose other leg waits for the stopped shard 2.
fn start_stalled_cart(test: &mut TestNetwork, event: EventId) -> SignedRequest {
    let [buyer, _, payee] = test.get_wallets();
    test.commit(2, vec![Item::Tick]);
    let signed = test.sign(buyer, build_cart([build_seat_leg(event, 7), build_payment(payee)]));
    assert_eq!(test.submit(&signed).unwrap().status, Saved);
    test.drain_shards(&[0, 1]);
    assert_eq!(get_seat_state(test, event, 7), SeatState::Sold);
    signed
}

#[test]
fn cart_delivers_all_seats_and_pays_every_leg() {
    for shard_count in [1, 3] {
        let (mut test, event) = create_network(shard_count);
        let [buyer, payee, reseller] = test.get_wallets();
        let ticket = test.buy_ticket(reseller, 40);
        assert_eq!(test.run(reseller, Operation::ListTicket { ticket, price: 8000 }), Settled);
        let accounts = [buyer, payee, reseller, event.issuer, test.network.genesis.fee_account];
        let before = accounts.map(|account| test.get_balance(account) as i64);

        let legs =
            [build_resale_leg(reseller, ticket), build_payment(payee), build_leg(event, SeatChoice::Any(2))];
        let signed = test.sign(buyer, build_cart(legs.clone()));
        let entry = test.settle(&signed);
        assert_eq!(
            (entry.status, entry.balance_change, &entry.seats[..]),
            (Settled, -18_700, &[40, 0, 1][..])
        );
        for ticket in list_cart_tickets(&legs, &entry.seats) {
            assert_eq!(test.get_ticket_state(buyer, ticket), Some(TicketState::Held));
        }
        let royalty = 8000 * i64::from(DERIVED_TICKET_TERMS.royalty_bps) / 10_000;
        let changes: [_; 5] =
            std::array::from_fn(|index| test.get_balance(accounts[index]) as i64 - before[index]);
        assert_eq!(changes, [-18_700, 700, 7840 - royalty, 9800 + royalty, 360]);
        assert_eq!(get_reserved_amount(&mut test, buyer), 0);
        let replay = test.submit(&signed).unwrap();
        assert_eq!((replay.step, replay.status, replay.seats), (Step::Replay, Settled, entry.seats));
        test.verify_history();
    }
}

#[test]
fn largest_cart_settles_and_a_larger_one_is_malformed() {
    let (mut test, event) = create_network(3);
    let [buyer, donors @ ..] = test.get_wallets::<5>();
    for donor in donors {
        assert_eq!(test.run(donor, Operation::Transfer { to: buyer, amount: INITIAL_BALANCE }), Settled);
    }
    let legs = vec![build_leg(event, SeatChoice::Any(4)); MAX_CART_LEGS];
    let signed = test.sign(buyer, build_cart(legs.clone()));
    assert_eq!(test.settle(&signed).seats, Vec::from_iter(0..MAX_CART_SEATS as u32));
    test.wait_for_snapshots();
    test.restart_secondary(0);
    assert_eq!(test.submit(&signed).unwrap().seats.len(), MAX_CART_SEATS);
    for legs in [
        vec![],
        vec![build_payment(buyer); MAX_CART_LEGS + 1],
        vec![build_leg(event, SeatChoice::Any(5)); 13],
        vec![build_leg(event, SeatChoice::Any(0))],
        vec![build_seat_leg(event, 99); 2],
    ] {
        assert!(!build_cart(legs).is_well_formed());
    }
    let overflow = vec![CartLeg::Payment { to: buyer, amount: 1 << 63 }; 2];
    assert_eq!(test.run(buyer, build_cart(overflow)), Rejected(InsufficientFunds));
    test.verify_history();
}

#[test]
fn one_refusal_restores_every_listing_hold_and_limit() {
    for (shard_count, bad_index) in [(1, 0), (1, 4), (3, 0), (3, 4)] {
        let (mut test, event) = create_network(shard_count);
        let [buyer, payee, reseller, stranger] = test.get_wallets();
        let rules =
            SaleRules { hold_ms: Some(60_000), max_tickets_per_account: Some(2), ..SaleRules::default() };
        set_rules(&mut test, event, rules);
        let ticket = test.buy_ticket(reseller, 40);
        assert_eq!(test.run(reseller, Operation::ListTicketForBuyer { ticket, price: 8000, buyer }), Settled);
        let hold = Operation::HoldSeats { event, seats: SeatChoice::Named(vec![5]), max_total: PRICE };
        assert_eq!(test.run(buyer, hold), Settled);
        let queries = [
            Query::Buyer { event, account: buyer },
            Query::SeatMap { event, first_seat: 0, limit: 50 },
            Query::Ticket { holder: reseller, ticket },
            Query::Tickets { holder: buyer, after: None, limit: 10 },
            Query::Reserves(buyer),
        ];
        let queries = Vec::from_iter(
            queries.into_iter().chain([buyer, payee, reseller, event.issuer].map(Query::Account)),
        );
        let read_all =
            |test: &mut TestNetwork| Vec::from_iter(queries.iter().map(|query| test.read(query.clone())));
        let before = read_all(&mut test);

        let legs = vec![
            build_resale_leg(reseller, ticket),
            build_leg(event, SeatChoice::Held(vec![5])),
            build_seat_leg(event, 6),
            build_payment(payee),
        ];
        let mut bad_legs = legs.clone();
        bad_legs.insert(bad_index, build_payment(get_unknown_account(2)));
        let signed = test.sign(buyer, build_cart(bad_legs));
        let rejection = CartReceipt::Rejection { leg_index: bad_index as u8, code: UnknownRecipient };
        assert_eq!(test.settle(&signed).step, Step::Receipt(ReceiptBody::Cart(rejection)));
        assert_eq!(read_all(&mut test), before);
        test.wait_for_snapshots();
        test.restart_secondary(0);
        let replay = test.submit(&signed).unwrap();
        assert_eq!((&replay.step, replay.get_rejected_leg_index()), (&Step::Replay, Some(bad_index as u8)));
        let record = test.get_record(signed.request.key, buyer).unwrap();
        assert_eq!(record.get_rejected_leg_index(), Some(bad_index as u8));
        assert!(record.get_seats().is_empty() && replay.get_seats().is_empty());
        assert_eq!(
            test.run(stranger, build_purchase(reseller, event, &[40], 9000)),
            Rejected(SeatUnavailable)
        );
        assert_eq!(test.run(buyer, build_cart(legs)), Settled);
        test.verify_history();
    }
}

#[test]
fn timeout_frees_the_seats_and_the_money_while_a_shard_is_stopped() {
    for moves_buyer in [false, true] {
        let (mut test, event) = create_network(3);
        let [buyer, _, payee] = test.get_wallets();
        let signed = start_stalled_cart(&mut test, event);
        let transfer = Operation::Transfer { to: buyer, amount: INITIAL_BALANCE - 2 * PRICE };
        assert_eq!(submit_operation(&mut test, buyer, transfer), Rejected(InsufficientFunds));
        if moves_buyer {
            test.start_move(buyer.bucket(), 1);
            test.drain_shards(&[0, 1]);
            assert_eq!(test.find_active_shard(buyer.bucket()), Some(1));
        }
        test.now_ms += CART_TIMEOUT_MS - 5000;
        (0..2).for_each(|shard| _ = test.commit(shard, vec![Item::Tick]));
        test.sync_secondary(0);
        assert_eq!(test.submit(&signed).unwrap().status, Saved);
        test.now_ms += 5000;
        test.drain_shards(&[0, 1]);
        let rejection = CartReceipt::Rejection { leg_index: 1, code: LegTimedOut };
        assert_eq!(
            test.get_final_entry(signed.request.key).step,
            Step::Receipt(ReceiptBody::Cart(rejection))
        );
        assert_eq!(get_seat_state(&mut test, event, 7), SeatState::Available);
        assert_eq!(get_reserved_amount(&mut test, buyer), 0);
        test.drain();
        assert_eq!([buyer, payee].map(|account| test.get_balance(account)), [INITIAL_BALANCE; 2]);
        test.verify_history();
    }
}

#[test]
fn pending_cart_survives_moves_freezes_and_a_recall() {
    let (mut test, event) = create_network(3);
    let [buyer, _, payee] = test.get_wallets();
    let signed = start_stalled_cart(&mut test, event);
    let ticket = TicketId { event, seat: 7 };
    let recall =
        test.sign(event.issuer, Operation::RecallTicket { ticket, holder: buyer, refund: 0, premium: 0 });
    test.submit(&recall).unwrap();
    for (account, destination) in [(buyer, 1), (event.issuer, 0)] {
        assert_eq!(submit_operation(&mut test, account, Operation::FreezeAccount), Settled);
        test.start_move(account.bucket(), destination);
        test.drain_shards(&[0, 1]);
    }
    assert_eq!(test.get_final_entry(recall.request.key).status, Rejected(TicketNotHeld));
    test.drain();
    assert_eq!(test.get_final_entry(signed.request.key).status, Settled);
    assert_eq!(test.get_ticket_state(buyer, ticket), Some(TicketState::Held));
    assert_eq!(test.get_balance(payee), INITIAL_BALANCE + 700);

    // A decided cart has no timeout.
    let entry_count = test.list_entries(signed.request.key).len();
    test.now_ms += CART_TIMEOUT_MS;
    test.drain();
    assert_eq!(test.list_entries(signed.request.key).len(), entry_count);
    test.verify_history();
}

#[test]
fn cancellation_rejects_an_undecided_cart_and_its_leg_locks_the_escrow() {
    let (mut test, event) = create_network(3);
    let escrow_until_ms = Some(test.now_ms);
    set_rules(&mut test, event, SaleRules { escrow_until_ms, ..SaleRules::default() });
    let signed = start_stalled_cart(&mut test, event);
    let release = Operation::ReleaseEscrow { event_number: 0 };
    assert_eq!(submit_operation(&mut test, event.issuer, release.clone()), Rejected(EscrowLocked));
    assert_eq!(submit_operation(&mut test, event.issuer, Operation::CancelEvent { event_number: 0 }), Saved);
    test.drain_shards(&[0, 1]);
    test.drain();
    assert_eq!(test.get_final_entry(signed.request.key).status, Rejected(EventCancelled));
    assert_eq!(test.run(event.issuer, release), Settled);
    test.verify_history();
}

#[test]
fn payment_repays_a_refund_that_has_preceded_it() {
    let (mut test, event) = create_network(3);
    let [buyer] = test.get_wallets();
    let escrow_until_ms = Some(test.now_ms);
    set_rules(&mut test, event, SaleRules { escrow_until_ms, ..SaleRules::default() });
    assert_eq!(test.run(buyer, Operation::Transfer { to: event.issuer, amount: PRICE }), Settled);
    let balance = test.get_balance(event.issuer);
    let signed = test.sign(buyer, build_cart([build_seat_leg(event, 7)]));
    test.submit(&signed).unwrap();
    assert!(test.relay(0, 1) && test.relay(1, 0));
    assert_eq!(test.get_final_entry(signed.request.key).status, Settled);

    let ticket = TicketId { event, seat: 7 };
    let recall = Operation::RecallTicket { ticket, holder: buyer, refund: PRICE, premium: 0 };
    assert_eq!(submit_operation(&mut test, event.issuer, recall), Saved);
    test.drain();
    assert_eq!((test.get_balance(event.issuer), get_reserved_amount(&mut test, event.issuer)), (balance, 0));
    test.verify_history();
}

#[test]
fn legs_count_toward_the_hold_limit_and_take_all_slots_or_none() {
    let (mut test, event) = create_network(2);
    let [buyer, _, other_buyer, _, last_buyer] = test.get_wallets();
    // Each shard has credit for 5 slots.
    let limits = OrderLimits { orders_per_s: Some(20), max_holds_per_account: Some(1) };
    assert_eq!(test.run(event.issuer, Operation::SetOrderLimits { event_number: 0, limits }), Settled);
    let bad_cart = build_cart([build_seat_leg(event, 7), build_payment(get_unknown_account(0))]);
    assert_eq!(test.run(buyer, bad_cart), Rejected(UnknownRecipient));
    test.now_ms += 20_000;
    assert_eq!(test.run(buyer, build_cart([build_seat_leg(event, 7)])), Rejected(HoldLimitExceeded));

    test.now_ms += 20_000;
    let build_legs = |count| build_cart(vec![build_leg(event, SeatChoice::Any(1)); count]);
    assert_eq!(submit_operation(&mut test, buyer, build_legs(3)), Saved);
    let signed = test.sign(other_buyer, build_legs(3));
    assert_eq!(test.submit(&signed).unwrap().status, Rejected(Oversubscribed));
    assert_eq!(submit_operation(&mut test, last_buyer, build_legs(2)), Saved);
    test.drain();
    assert_eq!(test.list_entries(signed.request.key).len(), 1);
    test.verify_history();
}

#[test]
fn reserved_listing_sells_only_to_its_buyer() {
    let (mut test, event) = create_network(2);
    let [seller, buyer, stranger] = test.get_wallets();
    let ticket = test.buy_ticket(seller, 3);
    let purchase = build_purchase(seller, event, &[3], 9000);
    let listing = Operation::ListTicketForBuyer { ticket, price: 6000, buyer };
    assert_eq!(test.run(stranger, listing.clone()), Rejected(TicketNotHeld));
    assert_eq!(test.run(seller, Operation::ListTicket { ticket, price: 9000 }), Settled);
    assert_eq!(test.run(seller, listing.clone()), Settled);
    assert_eq!(test.run(seller, Operation::RepriceListing { ticket, price: 5500 }), Settled);
    test.move_bucket(seller.bucket(), 1);
    assert_eq!(test.run(stranger, purchase.clone()), Rejected(SeatUnavailable));
    assert_eq!(test.run(buyer, purchase), Settled);
    assert_eq!(test.get_balance(buyer), INITIAL_BALANCE - 5500);

    assert_eq!(test.run(buyer, Operation::ListTicketForBuyer { ticket, price: 1, buyer: seller }), Settled);
    assert_eq!(test.run(buyer, Operation::CancelListing { ticket }), Settled);
    assert_eq!(test.run(buyer, Operation::ListTicket { ticket, price: 1 }), Settled);
    assert_eq!(test.run(stranger, build_purchase(buyer, event, &[3], 1)), Settled);
    test.verify_history();
}

#[test]
fn failing_carts_take_a_listed_ticket_only_a_few_times() {
    let (mut test, event) = create_network(3);
    let [bot, holder, payee, second_bot, third_bot, buyer] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 40);
    assert_eq!(test.run(holder, Operation::ListTicket { ticket, price: 8000 }), Settled);
    let leg = build_resale_leg(holder, ticket);
    let failing_cart = build_cart([leg.clone(), build_payment(get_unknown_account(2))]);
    let count_offers = |test: &mut TestNetwork, sender| {
        let takes_ticket = |_: &usize| {
            let signed = test.sign(sender, failing_cart.clone());
            assert!(matches!(test.settle(&signed).status, Rejected(_)));
            test.list_entries(signed.request.key).iter().any(|entry| entry.seats == [ticket.seat])
        };
        (0..5).filter(takes_ticket).count()
    };
    assert_eq!([bot, second_bot, third_bot].map(|sender| count_offers(&mut test, sender)), [2, 2, 0]);
    test.move_bucket(holder.bucket(), 2);
    let cart = build_cart([leg, build_payment(payee)]);
    assert_eq!(test.run(buyer, cart.clone()), Rejected(HoldLimitExceeded));
    test.now_ms += 30_000;
    assert_eq!([bot, third_bot].map(|sender| count_offers(&mut test, sender)), [0, 1]);
    test.now_ms += 600_000;
    assert_eq!(count_offers(&mut test, bot), 2);
    assert_eq!(test.run(buyer, cart), Settled);

    // The next holder starts without returns, and a cooldown does not apply to a purchase.
    assert_eq!(test.run(buyer, Operation::ListTicket { ticket, price: 8000 }), Settled);
    let failing_cart = build_cart([build_resale_leg(buyer, ticket), build_payment(get_unknown_account(2))]);
    for sender in [bot, bot, second_bot, second_bot] {
        assert_eq!(test.run(sender, failing_cart.clone()), Rejected(UnknownRecipient));
    }
    assert_eq!(test.run(bot, build_cart([build_resale_leg(buyer, ticket)])), Rejected(HoldLimitExceeded));
    assert_eq!(test.run(bot, build_purchase(buyer, event, &[40], 9000)), Settled);
    test.verify_history();
}

#[test]
fn failing_carts_do_not_keep_a_releasable_escrow_locked() {
    for (protocol_version, expected) in
        [(ProtocolVersion::V5, Rejected(EscrowLocked)), (ProtocolVersion::V6, Settled)]
    {
        let mut test = TestNetwork::with_protocol(3, protocol_version);
        let (event, escrow_until_ms) = (test.get_genesis_event(), Some(test.now_ms));
        set_rules(&mut test, event, SaleRules { escrow_until_ms, ..SaleRules::default() });
        // Every sold seat is escrowed, since the issuer may still postpone the release.
        let [_, _, buyer, bots @ ..] = test.get_wallets::<5>();
        assert_eq!(test.run(buyer, build_cart([build_seat_leg(event, 1)])), Settled);
        assert_eq!(get_reserved_amount(&mut test, event.issuer), PRICE);

        let failing_cart = build_cart([build_seat_leg(event, 7), build_payment(get_unknown_account(2))]);
        for bot in [bots, bots].concat() {
            assert_eq!(test.run(bot, failing_cart.clone()), Rejected(UnknownRecipient));
        }
        let [next_bot] = test.get_wallets();
        assert_eq!(submit_operation(&mut test, next_bot, failing_cart), Saved);
        test.drain_shards(&[0, 1]);
        let release = Operation::ReleaseEscrow { event_number: 0 };
        assert_eq!(submit_operation(&mut test, event.issuer, release), expected);
        test.drain();
        test.verify_history();
    }
}

#[test]
fn retry_follows_the_return_of_a_rejected_cart() {
    for (retry_kind, moves_buyer) in
        [("cart", false), ("cart", true), ("named", false), ("purchase", false), ("release", false)]
    {
        let (mut test, event) = create_network(3);
        let [buyer, _, reseller] = test.get_wallets();
        set_rules(&mut test, event, SaleRules { hold_ms: Some(600_000), ..SaleRules::default() });
        let ticket = test.buy_ticket(reseller, 40);
        assert_eq!(test.run(reseller, Operation::ListTicket { ticket, price: 8000 }), Settled);
        let hold = Operation::HoldSeats { event, seats: SeatChoice::Named(vec![7]), max_total: PRICE };
        assert_eq!(test.run(buyer, hold), Settled);
        let held = SeatChoice::Held(vec![7]);
        let leg =
            if retry_kind == "named" { build_seat_leg(event, 8) } else { build_leg(event, held.clone()) };
        let rejected = test.sign(buyer, build_cart([leg.clone(), build_payment(get_unknown_account(2))]));
        test.submit(&rejected).unwrap();
        test.drain_shards(&[0, 2]);
        assert_eq!(test.get_final_entry(rejected.request.key).status, Rejected(UnknownRecipient));
        if moves_buyer {
            test.start_move(buyer.bucket(), 2);
            test.drain_shards(&[0, 2]);
            assert_eq!(test.find_active_shard(buyer.bucket()), Some(2));
        }

        let retry = match retry_kind {
            "purchase" => Operation::Purchase { seller: event.issuer, event, seats: held, max_total: PRICE },
            "release" => Operation::ReleaseSeats { event, seats: vec![7] },
            _ => build_cart([leg, build_payment(reseller)]),
        };
        let retry = test.sign(buyer, retry);
        assert!(matches!(test.submit(&retry), Err(Refusal::Overloaded { .. })), "{retry_kind}");
        let unrelated = test.sign(buyer, build_cart([build_resale_leg(reseller, ticket)]));
        test.submit(&unrelated).unwrap();
        test.drain_shards(&[0, 2]);
        assert_eq!(test.get_final_entry(unrelated.request.key).status, Settled);
        test.drain();
        assert_eq!(test.settle(&retry).status, Settled, "{retry_kind}");
        test.verify_history();
    }
}

#[test]
fn cart_of_a_moved_buyer_times_out_while_the_former_shard_is_down() {
    for (protocol_version, expected_amount) in
        [(ProtocolVersion::V5, 2 * PRICE + 700), (ProtocolVersion::V6, 0)]
    {
        let mut test = TestNetwork::with_protocol(4, protocol_version);
        let ([_, _, payee, buyer], event) = (test.get_wallets(), test.get_genesis_event());
        test.commit(2, vec![Item::Tick]);
        let cart = build_cart([build_seat_leg(event, 7), build_payment(payee)]);
        assert_eq!(submit_operation(&mut test, buyer, cart), Saved);
        test.now_ms += CART_TIMEOUT_MS / 2;
        test.start_move(buyer.bucket(), 1);
        test.drain_shards(&[0, 1, 3]);
        assert_eq!(test.find_active_shard(buyer.bucket()), Some(1));
        for (duration_ms, expected_amount) in
            [(CART_TIMEOUT_MS / 4, 2 * PRICE + 700), (CART_TIMEOUT_MS / 4, expected_amount)]
        {
            test.now_ms += duration_ms;
            test.drain_shards(&[0, 1]);
            test.restart_secondary(1);
            assert_eq!(get_reserved_amount(&mut test, buyer), expected_amount);
        }
        test.verify_history();
    }
}

#[test]
fn leg_of_a_timed_out_cart_counts_as_a_hold_only_for_a_cooldown() {
    for (protocol_version, expected) in
        [(ProtocolVersion::V5, Rejected(HoldLimitExceeded)), (ProtocolVersion::V6, Settled)]
    {
        let mut test = TestNetwork::with_protocol(3, protocol_version);
        let ([buyer], event) = (test.get_wallets(), test.get_genesis_event());
        let limits = OrderLimits { orders_per_s: None, max_holds_per_account: Some(1) };
        assert_eq!(test.run(event.issuer, Operation::SetOrderLimits { event_number: 0, limits }), Settled);
        let signed = start_stalled_cart(&mut test, event);
        test.now_ms += CART_TIMEOUT_MS;
        test.drain_shards(&[0, 1]);
        assert_eq!(test.get_final_entry(signed.request.key).status, Rejected(LegTimedOut));
        test.move_bucket(event.issuer.bucket(), 2);
        test.now_ms += 29_000;
        assert_eq!(test.run(buyer, build_cart([build_seat_leg(event, 7)])), Rejected(HoldLimitExceeded));
        test.now_ms += 1000;
        assert_eq!(test.run(buyer, build_cart([build_seat_leg(event, 7)])), expected);
        test.now_ms += 60_000;
        assert_eq!(test.run(buyer, build_cart([build_seat_leg(event, 8)])), Rejected(HoldLimitExceeded));
        test.verify_history();
    }
}

/// Lets 20 bots send a failing cart for `leg` whenever a cooldown ends, just before wallet 0 tries a valid one. Returns the
/// number of cooldowns for which that waits, up to 60.
fn count_lost_cooldowns(test: &mut TestNetwork, leg: &CartLeg) -> usize {
    let [buyer, _, payee, bots @ ..] = test.get_wallets::<23>();
    let failing_cart = build_cart([leg.clone(), build_payment(get_unknown_account(2))]);
    let is_lost = |_: &usize| {
        test.now_ms += 30_000;
        bots.iter().for_each(|bot| assert_ne!(test.run(*bot, failing_cart.clone()), Settled));
        test.run(buyer, build_cart([leg.clone(), build_payment(payee)])) != Settled
    };
    (0..60).take_while(is_lost).count()
}

fn list_contested_ticket() -> (TestNetwork, CartLeg) {
    let (mut test, _) = create_network(3);
    let [_, holder] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 40);
    assert_eq!(test.run(holder, Operation::ListTicket { ticket, price: 8000 }), Settled);
    (test, build_resale_leg(holder, ticket))
}

#[test]
fn bots_that_take_turns_keep_other_carts_out_only_until_each_has_failed_twice() {
    let (mut test, event) = create_network(3);
    let escrow_until_ms = Some(test.now_ms);
    set_rules(&mut test, event, SaleRules { escrow_until_ms, ..SaleRules::default() });
    for (mut test, leg) in [list_contested_ticket(), (test, build_seat_leg(event, 7))] {
        // The first four returns have no cooldown.
        assert_eq!(count_lost_cooldowns(&mut test, &leg), 2 * 20 - 3);
        test.verify_history();
    }
}

#[test]
#[should_panic(expected = "failing carts have kept a valid one out")]
fn valid_cart_gets_a_listed_ticket_beside_failing_ones() {
    let (mut test, leg) = list_contested_ticket();
    assert_eq!(count_lost_cooldowns(&mut test, &leg), 0, "failing carts have kept a valid one out");
}

#[test]
fn retry_waits_for_a_return_that_is_in_another_channel_after_a_move() {
    for (moves_buyer, parks_confirmation) in [(true, false), (true, true), (false, false)] {
        let (mut test, event) = create_network(4);
        let [payee, _, _, buyer] = test.get_wallets();
        set_rules(&mut test, event, SaleRules { hold_ms: Some(600_000), ..SaleRules::default() });
        let hold = Operation::HoldSeats { event, seats: SeatChoice::Named(vec![7]), max_total: PRICE };
        assert_eq!(test.run(buyer, hold), Settled);
        let leg = build_leg(event, SeatChoice::Held(vec![7]));
        let rejected = test.sign(buyer, build_cart([leg.clone(), build_payment(get_unknown_account(0))]));
        test.submit(&rejected).unwrap();
        assert!(test.relay(3, 1) && test.relay(1, 3) && test.relay(3, 0) && test.relay(0, 3));
        assert_eq!(test.get_final_entry(rejected.request.key).status, Rejected(UnknownRecipient));

        // The return stays in the channel from shard 3 to shard 1.
        let bucket = if moves_buyer { buyer.bucket() } else { event.issuer.bucket() };
        test.start_move(bucket, 2);
        if parks_confirmation {
            while test.get_executor(2).get_header().epoch == Epoch::default() {
                let _ =
                    (test.relay(0, 3), test.relay(3, 2), test.attest(2), test.relay(2, 0), test.relay(0, 2));
            }
            assert!(test.relay(0, 1) && test.relay(3, 1) && test.relay(1, 2));
            assert!(test.get_executor(2).check_route(bucket).is_err());
        } else {
            test.drain_shards(&[0, 2, if moves_buyer { 3 } else { 1 }]);
            test.drain_shards(&[0, 2, 3]);
            assert_eq!(test.find_active_shard(bucket), Some(2));
        }
        let retry = test.sign(buyer, build_cart([leg, build_payment(payee)]));
        if !parks_confirmation {
            assert!(matches!(test.submit(&retry), Err(Refusal::Overloaded { .. })), "{moves_buyer}");
        }
        test.drain();
        assert_eq!(test.settle(&retry).status, Settled);
        test.verify_history();
    }
}

//! Reads at earlier heights, and prefetching.

use mojave_sync::StateStore;
use mojave_types::testing::derive_key;
use mojave_types::*;

use crate::harness::*;

#[test]
fn earlier_heights_keep_their_answers_after_later_writes_and_a_flush() {
    let mut test =
        TestNetwork::with_parameters(1, Parameters { snapshot_interval_entries: 1, ..Parameters::default() });
    let [holder, to] = test.get_wallets();
    let (ticket, new_account) = (test.buy_ticket(holder, 0), get_unknown_account(0));
    let (event, key) = (ticket.event, derive_key("new").public_key());
    let requests = [
        test.sign(holder, Operation::TransferTicket { ticket, to }),
        test.sign(holder, build_purchase(event.issuer, event, &[1], 5000)),
        test.sign(holder, Operation::RotateKey { key, recovery_key: Some(key) }),
        test.sign(
            test.network.genesis.registrar,
            Operation::OpenAccount { account: new_account, key, recovery_key: None },
        ),
    ];
    let queries = [
        Query::Account(holder),
        Query::Account(new_account),
        Query::Record { key: requests[1].request.key, account: holder },
        Query::Ticket { holder, ticket },
        Query::Tickets { holder, after: None, limit: 10 },
        Query::Event(event),
        Query::UnsoldSeats { event, first_seat: 0, limit: 2 },
        Query::Accounts { bucket: holder.bucket(), after: None, limit: 10 },
        Query::Header,
        Query::Control,
    ];
    let height = test.get_executor(0).get_height();
    let answers = queries.clone().map(|query| test.read(query));
    for signed in &requests {
        assert_eq!(test.settle(signed).status, Status::Settled);
    }
    for (query, answer) in queries.into_iter().zip(answers) {
        assert_ne!(test.read(query.clone()), answer);
        assert_eq!(test.shards[0].secondary.executor.read(height, &query), Some(answer.clone()));
        assert_eq!(test.read_at(0, height, query), Some(answer));
    }
    test.verify_history();
}

#[test]
fn height_is_readable_until_its_successor_is_old() {
    let mut test = TestNetwork::new(1);
    assert_eq!(test.read_at(0, Height::MAX, Query::Header), None);
    test.now_ms += 3_600_000;
    test.commit(0, vec![Item::Tick]);
    assert!(test.read_at(0, Height(0), Query::Header).is_some());
    test.now_ms += 3_600_000;
    test.commit(0, vec![Item::Tick]);
    assert_eq!(
        [0, 1, 2, 3].map(|height| test.read_at(0, Height(height), Query::Header).is_some()),
        [false, true, true, false]
    );
}

#[test]
fn misrouted_and_invalid_queries_are_refused() {
    let mut test = TestNetwork::new(2);
    let wrong_shard = Some(Answer::Refused(Refusal::WrongShard { owner: ShardId(0) }));
    assert_eq!(test.read_at(1, Height(0), Query::Control), wrong_shard);
    assert_eq!(test.read_at(1, Height(0), Query::Account(test.get_wallet(0))), wrong_shard);
    let invalid = Query::Accounts { bucket: BucketId(u16::MAX), after: None, limit: 1 };
    assert_eq!(test.read_at(0, Height(0), invalid), Some(Answer::Refused(Refusal::Malformed)));
}

#[test]
fn stale_prefetched_account_is_discarded() {
    let mut test =
        TestNetwork::with_parameters(2, Parameters { snapshot_interval_entries: 1, ..Parameters::default() });
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 1 });
    let items = [Item::Request(signed.clone())];
    assert!(test.get_executor(0).plan_prefetch(items.iter()).is_empty());
    let plan = test.shards[0].secondary.executor.plan_prefetch(items.iter());
    assert!(!plan.is_empty());
    let stale_rows = plan.run();

    test.settle(&signed);
    test.shards[0].secondary.flush_snapshot();
    (0..20).for_each(|_| _ = test.commit(0, vec![Item::Tick]));
    let executor = &mut test.shards[0].secondary.executor;
    executor.insert_prefetched(stale_rows);
    let plan = executor.plan_prefetch(items.iter());
    assert!(!plan.is_empty());
    executor.insert_prefetched(plan.run());
    assert!(executor.plan_prefetch(items.iter()).is_empty());
    assert_eq!(test.get_balance(sender), INITIAL_BALANCE - 1);
}

#[test]
fn reads_do_not_grow_the_cache_of_an_idle_shard_without_bound() {
    let mut test = TestNetwork::new(1);
    let [sender] = test.get_wallets();
    let items = [Item::Request(test.sign(sender, Operation::FreezeAccount))];
    let executor = &mut test.shards[0].secondary.executor;
    for index in 0..110_000_u128 {
        let query = Query::Account(AccountId((index << 12).to_be_bytes()).with_bucket(sender.bucket()));
        assert_eq!(executor.read(Height(0), &query), Some(Answer::Account(None)));
    }
    assert!(matches!(executor.read(Height(0), &Query::Account(sender)), Some(Answer::Account(Some(_)))));
    assert!(!executor.plan_prefetch(items.iter()).is_empty(), "the full cache took another account");
}

#[test]
fn moved_bucket_is_executed_without_the_store() {
    let mut test = TestNetwork::new(2);
    let [buyer, holder] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 0);
    let old_request = test.sign(holder, Operation::Transfer { to: buyer, amount: 1 });
    test.settle(&old_request);
    test.start_move(holder.bucket(), 0);
    test.drain();
    test.wait_for_snapshots();
    (0..20).for_each(|_| _ = test.commit(0, vec![Item::Tick]));

    // The secondary keeps its store, and the harness compares the headers of both.
    let primary = &test.shards[0].primary;
    primary.store.delete_partitions(&primary.live_partitions[..primary.live_partitions.len() - 1]);
    assert_eq!(test.submit(&old_request).unwrap().step, Step::Replay);
    assert_eq!(test.run(holder, Operation::TransferTicket { ticket, to: buyer }), Status::Settled);
    test.buy_ticket(buyer, 1);
}

#[test]
fn ticket_list_behind_many_deletions_is_loaded_once_and_then_cheap() {
    const TICKET_COUNT: u32 = 10_000;
    let mut test = TestNetwork::new(1);
    // Each recipient accepts about 1,000 tickets a day.
    let [issuer, holder, recipients @ ..] = test.get_wallets::<12>();
    let (event, terms) =
        (EventId { issuer, number: 0 }, TicketTerms { face_price: 0, ..DERIVED_TICKET_TERMS });
    let range = SeatRange { first_seat: 0, seat_count: TICKET_COUNT, terms, opens_at_ms: 0 };
    test.run(issuer, Operation::IssueTickets { event_number: 0, range });
    let purchase = Operation::Purchase { seller: issuer, event, seats: SeatChoice::Any(8), max_total: 0 };
    let items = (0..TICKET_COUNT / 8).map(|_| Item::Request(test.sign(holder, purchase.clone()))).collect();
    test.commit(0, items);
    test.wait_for_snapshots();
    // The tickets do not fit in this cache, so a scan needs the store.
    let config = mojave_execution::CacheConfig { row_bytes: 64 << 10, ..Default::default() };
    let store = test.shards[0].primary.store.clone();
    *test.get_executor(0) = mojave_execution::Executor::open(test.network.clone(), ShardId(0), store, config);
    let transfers = (0..TICKET_COUNT - 1).map(|seat| Operation::TransferTicket {
        ticket: TicketId { event, seat },
        to: recipients[seat as usize % recipients.len()],
    });
    let items = transfers.map(|operation| Item::Request(test.sign(holder, operation))).collect();
    let height = test.commit(0, items).last().unwrap().header.height;

    let (executor, query) = (test.get_executor(0), Query::Tickets { holder, after: None, limit: 1000 });
    assert_eq!(executor.read(height, &query), None);
    assert!((2000..10_000).contains(&executor.take_read_row_count()));
    while let Some(plan) = executor.plan_preload() {
        executor.insert_prefetched(plan.run());
    }
    assert!(matches!(test.read(query), Answer::Tickets(tickets) if tickets.len() == 1));
    assert_eq!(test.get_executor(0).take_read_row_count(), 2);
    test.verify_history();
}

#[test]
fn next_event_skips_other_rows_and_counts_recalls_in_transit() {
    let mut test =
        TestNetwork::with_parameters(2, Parameters { snapshot_interval_entries: 1, ..Parameters::default() });
    let issuer = test.get_genesis_event().issuer;
    let shard = test.find_active_shard(issuer.bucket()).unwrap();
    let wallets = test.get_wallets::<4>();
    let is_remote = |wallet: &AccountId| test.find_active_shard(wallet.bucket()) != Some(shard);
    let holder = wallets.into_iter().find(is_remote).unwrap();
    let ticket = test.buy_ticket(holder, 0);
    let build_query = |number| Query::NextEvent(EventId { issuer, number });
    let build_answer =
        |number, pending_recall_count| Answer::NextEvent(Some(EventSummary { number, pending_recall_count }));
    let height = test.get_executor(shard).get_height();
    // Event 5 has two pages, and its cancellation adds the issuer's quota to the table of events.
    for (event_number, first_seat) in (0..20).map(|seat| (5, seat)).chain([(u32::MAX, 0)]) {
        let range = SeatRange { first_seat, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        assert_eq!(test.run(issuer, Operation::IssueTickets { event_number, range }), Status::Settled);
    }
    assert_eq!(test.read_at(shard, height, build_query(1)), Some(Answer::NextEvent(None)));
    assert_eq!(test.run(issuer, Operation::CancelEvent { event_number: 5 }), Status::Settled);

    let recall = test.sign(issuer, Operation::RecallTicket { ticket, holder, refund: 0, premium: 0 });
    assert_eq!(test.submit(&recall).unwrap().status, Status::Saved);
    assert_eq!(test.read(build_query(0)), build_answer(0, 1));
    test.drain();
    test.move_bucket(issuer.bucket(), 1 - shard);
    for (number, expected_number) in [(0, 0), (1, 5), (5, 5), (6, u32::MAX), (u32::MAX, u32::MAX)] {
        assert_eq!(test.read(build_query(number)), build_answer(expected_number, 0));
    }
    assert_eq!(test.read(Query::NextEvent(EventId { issuer: holder, number: 0 })), Answer::NextEvent(None));
    test.verify_history();
}

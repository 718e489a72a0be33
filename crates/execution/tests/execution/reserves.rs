//! Holds of money, escrow and recalls.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;
use crate::sales::TestSale;

const HOLD_MS: u64 = 3_600_000;
const ESCROW_UNTIL_MS: u64 = START_TIME_MS + 60_000;

fn hold_funds(
    test: &mut TestNetwork,
    payer: AccountId,
    to: AccountId,
    amount: Amount,
) -> Result<RequestId, Status> {
    let signed = test.sign(payer, Operation::HoldFunds { to, amount, until_ms: test.now_ms + HOLD_MS });
    let status = test.settle(&signed).status;
    if status == Settled { Ok(signed.request.key.id) } else { Err(status) }
}

fn start_escrowed_sale() -> TestSale {
    TestSale::new(SaleRules { escrow_until_ms: Some(ESCROW_UNTIL_MS), ..SaleRules::default() })
}

fn build_recall(ticket: TicketId, holder: AccountId, refund: Amount) -> Operation {
    Operation::RecallTicket { ticket, holder, refund, premium: 0 }
}

#[test]
fn held_funds_are_captured_once_by_their_payee_and_cannot_be_spent() {
    let mut test = TestNetwork::new(2);
    let [payer, bank, other] = test.get_wallets();
    let hold = hold_funds(&mut test, payer, bank, 70_000).unwrap();
    test.move_bucket(payer.bucket(), 1);
    test.wait_for_snapshots();
    test.restart_secondary(1);
    assert_eq!(
        test.run(payer, Operation::Transfer { to: other, amount: 30_001 }),
        Rejected(InsufficientFunds)
    );
    assert_eq!(hold_funds(&mut test, payer, bank, 30_001), Err(Rejected(InsufficientFunds)));
    assert_eq!(test.run(payer, Operation::Transfer { to: other, amount: 30_000 }), Settled);

    let build_capture = |amount| Operation::CaptureFunds { payer, hold, amount };
    assert_eq!(test.run(other, build_capture(1)), Rejected(HoldNotFound));
    assert_eq!(test.run(bank, build_capture(70_001)), Rejected(InvalidArgument));
    assert_eq!(test.run(bank, build_capture(60_000)), Settled);
    assert_eq!(test.run(bank, build_capture(1)), Rejected(HoldNotFound));
    assert_eq!(test.run(payer, Operation::Transfer { to: other, amount: 10_000 }), Settled);
    assert_eq!(test.get_balance(bank), INITIAL_BALANCE + 60_000);
    test.verify_history();
}

#[test]
fn hold_of_funds_ends_by_a_void_or_by_ledger_time() {
    let mut test = TestNetwork::new(2);
    let [payer, bank] = test.get_wallets();
    for until_ms in [test.now_ms, test.now_ms + 2 * MAX_RESERVATION_MS] {
        assert_eq!(
            test.run(payer, Operation::HoldFunds { to: bank, amount: 1, until_ms }),
            Rejected(InvalidArgument)
        );
    }
    let holds: Vec<_> =
        (0..MAX_FUNDS_HOLDS).map(|_| hold_funds(&mut test, payer, bank, 1).unwrap()).collect();
    assert_eq!(hold_funds(&mut test, payer, bank, 1), Err(Rejected(QuotaExceeded)));
    assert_eq!(test.run(payer, Operation::FreezeAccount), Settled);
    let build_capture = |index: usize, amount| Operation::CaptureFunds { payer, hold: holds[index], amount };
    assert_eq!(test.run(bank, build_capture(0, 0)), Settled);
    assert_eq!(test.run(payer, Operation::UnfreezeAccount), Settled);
    test.now_ms += HOLD_MS;
    assert_eq!(test.run(bank, build_capture(MAX_FUNDS_HOLDS - 1, 1)), Rejected(HoldNotFound));
    assert_eq!(test.run(payer, Operation::Transfer { to: bank, amount: INITIAL_BALANCE }), Settled);
    test.verify_history();
}

#[test]
fn escrow_refunds_every_holder_once_after_the_issuer_has_paid_out() {
    let mut sale = start_escrowed_sale();
    let ([fan, friend], issuer) = (sale.test.get_wallets(), sale.event.issuer);
    let [listed, redeemed, claimed, given] = [0, 1, 2, 3].map(|seat| sale.test.buy_ticket(fan, seat));
    assert_eq!(sale.test.run(fan, Operation::ListTicket { ticket: listed, price: 6000 }), Settled);
    assert_eq!(sale.test.run(fan, Operation::RedeemTicket { ticket: redeemed }), Settled);
    let build_payout = |amount| Operation::Transfer { to: friend, amount };
    assert_eq!(sale.run_as_issuer(build_payout(INITIAL_BALANCE + 1)), Rejected(InsufficientFunds));
    assert_eq!(sale.run_as_issuer(build_payout(INITIAL_BALANCE)), Settled);
    assert_eq!(sale.run_as_issuer(Operation::CancelEvent { event_number: 0 }), Settled);
    sale.test.now_ms = ESCROW_UNTIL_MS;
    assert_eq!(sale.run_as_issuer(Operation::ReleaseEscrow { event_number: 0 }), Rejected(EscrowLocked));

    assert_eq!(sale.test.run(fan, Operation::RefundTicket { ticket: claimed }), Settled);
    assert_eq!(sale.test.run(fan, Operation::TransferTicket { ticket: given, to: friend }), Settled);
    let steps = [
        (build_recall(claimed, fan, 5000), Rejected(TicketNotHeld)),
        (build_recall(claimed, issuer, 5000), Rejected(TicketNotHeld)),
        (build_recall(given, fan, 5000), Rejected(TicketNotHeld)),
        (build_recall(listed, fan, 4999), Rejected(InvalidArgument)),
        (build_recall(listed, fan, 5001), Rejected(InvalidArgument)),
        (
            Operation::RecallTicket { ticket: listed, holder: fan, refund: 5000, premium: 1 },
            Rejected(InsufficientFunds),
        ),
        (build_payout(1), Rejected(InsufficientFunds)),
        (build_recall(listed, fan, 5000), Settled),
        (build_recall(redeemed, fan, 5000), Settled),
        (build_recall(given, friend, 5000), Settled),
        (Operation::ReleaseEscrow { event_number: 0 }, Settled),
    ];
    for (operation, expected) in steps {
        assert_eq!(sale.run_as_issuer(operation.clone()), expected, "{operation:?}");
    }
    let balances = [issuer, fan, friend].map(|account| sale.test.get_balance(account));
    assert_eq!(balances, [0, INITIAL_BALANCE - 5000, 2 * INITIAL_BALANCE + 5000]);
    assert_eq!(sale.test.get_ticket_state(issuer, listed), Some(TicketState::Void));
    sale.test.verify_history();
}

#[test]
fn revoked_seat_is_sold_again_and_the_fee_is_paid_at_the_release() {
    let mut sale = start_escrowed_sale();
    let ([fan, other], fee_account) = (sale.test.get_wallets(), sale.test.network.genesis.fee_account);
    let (ticket, fee_balance) = (sale.test.buy_ticket(fan, 0), sale.test.get_balance(fee_account));
    assert_eq!(sale.test.run(other, build_recall(ticket, fan, 0)), Rejected(NotAuthorized));
    assert_eq!(sale.run_as_issuer(build_recall(ticket, fan, 0)), Settled);
    assert_eq!(sale.list_states(1), [SeatState::Available]);
    sale.test.buy_ticket(other, 0);

    let release = Operation::ReleaseEscrow { event_number: 0 };
    assert_eq!(sale.run_as_issuer(release.clone()), Rejected(EscrowLocked));
    for escrow_until_ms in [None, Some(ESCROW_UNTIL_MS - 1)] {
        assert_eq!(
            sale.set_rules(SaleRules { escrow_until_ms, ..SaleRules::default() }),
            Rejected(EscrowLocked)
        );
    }
    sale.test.now_ms = ESCROW_UNTIL_MS;
    assert_eq!(sale.run_as_issuer(release.clone()), Settled);
    assert_eq!(sale.run_as_issuer(release), Rejected(InvalidArgument));
    assert_eq!(sale.test.get_balance(fee_account), fee_balance + 250);
    assert_eq!(sale.run_as_issuer(Operation::Transfer { to: fan, amount: INITIAL_BALANCE + 9750 }), Settled);
    let rules = SaleRules { escrow_until_ms: Some(ESCROW_UNTIL_MS), ..SaleRules::default() };
    assert_eq!(sale.set_rules(rules), Rejected(InvalidArgument));
    sale.test.verify_history();
}

#[test]
fn recall_in_transit_does_not_avoid_the_fee_on_an_escrow() {
    let mut sale = start_escrowed_sale();
    let ([fan], issuer) = (sale.test.get_wallets(), sale.event.issuer);
    let fee_account = sale.test.network.genesis.fee_account;
    let [ticket, _] = [0, 1].map(|seat| sale.test.buy_ticket(fan, seat));
    let (fee_balance, release) =
        (sale.test.get_balance(fee_account), Operation::ReleaseEscrow { event_number: 0 });
    sale.test.now_ms = ESCROW_UNTIL_MS;
    // The recall takes the whole escrow to another shard, and returns because that is above the face price.
    let requests = [build_recall(ticket, fan, 10_000), release.clone()]
        .map(|operation| sale.test.sign(issuer, operation));
    requests.iter().for_each(|signed| drop(sale.test.submit(signed).unwrap()));
    sale.test.drain();
    let statuses = requests.map(|signed| sale.test.get_final_entry(signed.request.key).status);
    let last_status = sale.run_as_issuer(release);
    assert_eq!(sale.test.get_balance(fee_account), fee_balance + 250);
    assert_eq!((statuses, last_status), ([Rejected(InvalidArgument), Rejected(EscrowLocked)], Settled));
    sale.test.verify_history();
}

#[test]
fn release_of_an_escrow_is_refused_while_the_channel_to_the_fee_account_is_full() {
    let parameters = Parameters { fee_bps: 250, max_channel_backlog_bytes: 70, ..Parameters::default() };
    let mut genesis = Genesis { parameters, ..build_test_genesis(2, 2) };
    genesis.accounts[0].id = genesis.registrar.with_bucket(BucketId(0));
    (genesis.registrar, genesis.fee_account) = (genesis.accounts[0].id, genesis.accounts[0].id);
    let mut test = TestNetwork::from_genesis(genesis);
    let ([fan], issuer) = (test.get_wallets(), test.get_genesis_event().issuer);
    let rules = SaleRules { escrow_until_ms: Some(START_TIME_MS), ..SaleRules::default() };
    assert_eq!(test.run(issuer, Operation::SetSaleRules { event_number: 0, rules }), Settled);
    test.buy_ticket(fan, 0);

    let transfer = test.sign(issuer, Operation::Transfer { to: fan, amount: 1 });
    test.submit(&transfer).unwrap();
    let release = test.sign(issuer, Operation::ReleaseEscrow { event_number: 0 });
    assert!(matches!(test.get_executor(1).check_admission(&release), Err(Refusal::Overloaded { .. })));
    assert!(matches!(test.submit(&release), Err(Refusal::Overloaded { .. })));
    test.drain();
    assert_eq!(test.settle(&release).status, Settled);
    test.verify_history();
}

#[test]
fn freeze_does_not_block_a_capture_from_protocol_4_on() {
    for (version, expected) in
        [(ProtocolVersion::V3, Rejected(AccountFrozen)), (ProtocolVersion::V4, Settled)]
    {
        let mut test = TestNetwork::with_protocol(2, version);
        let [payer, bank] = test.get_wallets();
        let hold = hold_funds(&mut test, payer, bank, 500).unwrap();
        assert_eq!(test.run(payer, Operation::FreezeAccount), Settled);
        assert_eq!(hold_funds(&mut test, payer, bank, 1), Err(Rejected(AccountFrozen)));
        assert_eq!(test.run(bank, Operation::CaptureFunds { payer, hold, amount: 500 }), expected);
        test.verify_history();
    }
}

#[test]
fn recall_that_fails_leaves_no_fee_on_refunded_tickets_from_protocol_4_on() {
    for (version, expected_fee) in [(ProtocolVersion::V3, 250), (ProtocolVersion::V4, 0)] {
        let rules = SaleRules { escrow_until_ms: Some(START_TIME_MS), ..SaleRules::default() };
        let mut sale = TestSale::with_protocol(rules, version);
        let ([fan], issuer) = (sale.test.get_wallets(), sale.event.issuer);
        let [claimed, recalled] = [0, 1].map(|seat| sale.test.buy_ticket(fan, seat));
        assert_eq!(sale.run_as_issuer(Operation::CancelEvent { event_number: 0 }), Settled);
        // The first recall takes the whole escrow, so that the other recalls and the claim find none.
        let requests = [
            (fan, Operation::RefundTicket { ticket: claimed }),
            (issuer, build_recall(claimed, fan, 10_000)),
            (issuer, Operation::RecallTicket { ticket: claimed, holder: fan, refund: 5000, premium: 70 }),
            (issuer, build_recall(recalled, fan, 5000)),
        ]
        .map(|(sender, operation)| sale.test.sign(sender, operation));
        requests.iter().for_each(|signed| drop(sale.test.submit(signed).unwrap()));
        sale.test.drain();
        let statuses = requests.map(|signed| sale.test.get_final_entry(signed.request.key).status);
        assert_eq!(statuses, [Settled, Rejected(TicketNotHeld), Rejected(TicketNotHeld), Settled]);
        assert_eq!(sale.run_as_issuer(Operation::ReleaseEscrow { event_number: 0 }), Settled);
        assert_eq!(sale.test.get_balance(issuer), INITIAL_BALANCE - expected_fee);
        sale.test.verify_history();
    }
}

#[test]
fn recalls_that_fail_free_no_escrow() {
    let mut sale = start_escrowed_sale();
    let ([fan, other], issuer) = (sale.test.get_wallets(), sale.event.issuer);
    let ticket = sale.test.buy_ticket(fan, 0);
    let requests = [(7, 3000), (8, 9000), (9, 7000)]
        .map(|(seat, refund)| sale.test.sign(issuer, build_recall(TicketId { seat, ..ticket }, fan, refund)));
    requests.iter().for_each(|signed| assert_eq!(sale.test.submit(signed).unwrap().status, Status::Saved));
    sale.test.buy_ticket(other, 1);
    let build_transfer = |amount| Operation::Transfer { to: fan, amount };
    assert_eq!(sale.run_as_issuer(build_transfer(INITIAL_BALANCE + 1)), Rejected(InsufficientFunds));
    assert_eq!(sale.run_as_issuer(build_transfer(INITIAL_BALANCE)), Settled);
    sale.test.verify_history();
}

#[test]
fn overdue_hold_is_unreadable_after_a_move_and_after_a_restore() {
    for (is_seat_hold, is_restored) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut test = TestNetwork::new(2);
        let [owner, other] = test.get_wallets();
        let event = EventId { issuer: owner, number: 7 };
        if is_seat_hold {
            let range =
                SeatRange { first_seat: 0, seat_count: 2, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
            let rules = SaleRules { hold_ms: Some(600_000), ..SaleRules::default() };
            assert_eq!(test.run(owner, Operation::IssueTickets { event_number: 7, range }), Settled);
            assert_eq!(test.run(owner, Operation::SetSaleRules { event_number: 7, rules }), Settled);
            let hold = Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 5000 };
            assert_eq!(test.run(other, hold), Settled);
        } else {
            hold_funds(&mut test, owner, other, 1).unwrap();
        }
        if is_restored {
            let replay = test.replay_blocks(&[usize::MAX; 2], |_| 0);
            test.restore_from(&replay);
        } else {
            test.move_bucket(owner.bucket(), 1);
        }
        let shard = test.find_active_shard(owner.bucket()).unwrap();
        let query = match is_seat_hold {
            true => Query::SeatMap { event, first_seat: 0, limit: 2 },
            false => Query::Reserves(owner),
        };
        let is_readable_after = |duration_ms| {
            let clock = mojave_execution::ReadClock { time_ms: test.now_ms + duration_ms, max_idle_ms: 3000 };
            let executor = test.get_executor(shard);
            executor.read_current(executor.get_height(), &query, Some(clock)).is_some()
        };
        assert_eq!([60_000, HOLD_MS].map(is_readable_after), [true, false]);
    }
}

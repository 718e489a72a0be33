//! The daily quotas on free state and on received tickets.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;
use crate::seals::DAY_MS;

pub fn build_issue(event_number: u32, seat_count: u32) -> Operation {
    let terms = TicketTerms { face_price: 0, royalty_bps: 0, resale_cap: 0 };
    Operation::IssueTickets {
        event_number,
        range: SeatRange { first_seat: 0, seat_count, terms, opens_at_ms: 0 },
    }
}

fn commit_operations(test: &mut TestNetwork, sender: AccountId, operations: impl Iterator<Item = Operation>) {
    let items = operations.map(|operation| Item::Request(test.sign(sender, operation))).collect();
    let shard = test.find_active_shard(sender.bucket()).unwrap();
    test.commit(shard, items);
    test.drain();
}

/// Returns a wallet that has 10,000 units less six stadiums of 1,563, and another with its former balance.
pub fn issue_without_balance(test: &mut TestNetwork) -> [AccountId; 2] {
    let [issuer, bank] = test.get_wallets();
    assert_eq!(test.run(issuer, Operation::Transfer { to: bank, amount: INITIAL_BALANCE }), Settled);
    (0..6).for_each(|number| assert_eq!(test.run(issuer, build_issue(number, 100_000)), Settled));
    [issuer, bank]
}

#[test]
fn free_state_is_limited_per_day_by_a_quota_that_moves_and_grows_with_the_balance() {
    let mut test = TestNetwork::new(2);
    let [issuer, bank] = issue_without_balance(&mut test);
    let other_shard = 1 - test.find_active_shard(issuer.bucket()).unwrap();
    test.move_bucket(issuer.bucket(), other_shard);
    assert_eq!(test.run(issuer, build_issue(6, 622 * 64)), Rejected(QuotaExceeded));
    // A rejection is not charged.
    assert_eq!(test.run(issuer, build_issue(5, 621 * 64)), Rejected(SeatsAlreadyIssued));
    assert_eq!(test.run(issuer, build_issue(6, 621 * 64)), Settled);
    let admit = |is_admitted| Operation::AdmitAccounts { event_number: 0, accounts: vec![bank], is_admitted };
    let set_rows = Operation::SetRows { event_number: 0, first_seat: 0, row_lengths: vec![10] };
    for operation in [build_issue(7, 1), admit(true), set_rows, Operation::CancelEvent { event_number: 0 }] {
        assert_eq!(test.run(issuer, operation), Rejected(QuotaExceeded));
    }
    assert_eq!(test.run(issuer, admit(false)), Settled);
    assert_eq!(test.run(bank, Operation::Transfer { to: issuer, amount: 1 }), Settled);
    assert_eq!(
        [7, 8].map(|number| test.run(issuer, build_issue(number, 1))),
        [Settled, Rejected(QuotaExceeded)]
    );
    test.now_ms += DAY_MS;
    assert_eq!(test.run(issuer, build_issue(8, 100_000)), Settled);
    test.verify_history();
}

#[test]
fn protocol_2_has_no_quota() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V2);
    let [issuer, _] = issue_without_balance(&mut test);
    assert_eq!(test.run(issuer, build_issue(6, 100_000)), Settled);
    test.verify_history();
}

#[test]
fn gifts_beyond_the_quota_of_their_recipient_return_and_purchases_go_on() {
    const MAX_GIFT_COUNT: u32 = 1000 + (INITIAL_BALANCE / 10_000) as u32;
    for shard_count in [1, 2] {
        let mut test = TestNetwork::new(shard_count);
        let [issuer, victim] = test.get_wallets();
        let event = EventId { issuer, number: 0 };
        let build_gift = |seat| Operation::TransferTicket { ticket: TicketId { event, seat }, to: victim };
        assert_eq!(test.run(issuer, build_issue(0, 2000)), Settled);
        commit_operations(
            &mut test,
            issuer,
            (0..=MAX_GIFT_COUNT).map(|seat| build_purchase(issuer, event, &[seat], 0)),
        );
        commit_operations(&mut test, issuer, (1..MAX_GIFT_COUNT).map(build_gift));
        assert_eq!(
            [MAX_GIFT_COUNT, 0].map(|seat| test.run(issuer, build_gift(seat))),
            [Settled, Rejected(QuotaExceeded)]
        );
        assert_eq!(test.get_ticket_state(issuer, TicketId { event, seat: 0 }), Some(TicketState::Held));
        assert_eq!(test.run(victim, build_purchase(issuer, event, &[1999], 0)), Settled);
        test.now_ms += DAY_MS;
        assert_eq!(test.run(issuer, build_gift(0)), Settled);
        test.verify_history();
    }
}

#[test]
fn spammer_that_uses_up_a_gift_quota_leaves_other_senders_their_share() {
    const MAX_GIFT_COUNT: u32 = 1000 + (INITIAL_BALANCE / 10_000) as u32;
    let mut test = TestNetwork::new(2);
    let [spammer, victim, friend] = test.get_wallets();
    let event = EventId { issuer: spammer, number: 0 };
    let build_gift = |seat| Operation::TransferTicket { ticket: TicketId { event, seat }, to: victim };
    assert_eq!(test.run(spammer, build_issue(0, 2000)), Settled);
    for (sender, seats) in [(spammer, 0..MAX_GIFT_COUNT + 20), (friend, 1900..1909)] {
        commit_operations(&mut test, sender, seats.map(|seat| build_purchase(spammer, event, &[seat], 0)));
    }
    commit_operations(&mut test, spammer, (1..MAX_GIFT_COUNT + 20).map(build_gift));
    test.move_bucket(victim.bucket(), 0);
    assert_eq!(test.run(spammer, build_gift(0)), Rejected(QuotaExceeded));
    (1900..1908).for_each(|seat| assert_eq!(test.run(friend, build_gift(seat)), Settled));
    assert_eq!(test.run(friend, build_gift(1908)), Rejected(QuotaExceeded));
    test.verify_history();
}

/// An unbounded row of senders would make its delta in a move exceed a batch.
#[test]
fn senders_that_use_up_a_rising_gift_quota_are_not_stored_beyond_the_limit() {
    const MAX_GIFT_COUNT: u32 = 1000 + (INITIAL_BALANCE / 10_000) as u32;
    const STORED_SENDER_COUNT: u32 = 255;
    let mut test = TestNetwork::from_genesis(build_test_genesis(2, 300));
    let [spammer, victim] = test.get_wallets();
    let event = EventId { issuer: spammer, number: 0 };
    let build_gift = |seat| Operation::TransferTicket { ticket: TicketId { event, seat }, to: victim };
    let give_ticket = |test: &mut TestNetwork, sender_index: u32, seat: u32| {
        let sender = test.get_wallet(2 + sender_index);
        assert_eq!(test.run(sender, build_purchase(spammer, event, &[seat], 0)), Settled);
        test.run(sender, build_gift(seat))
    };
    assert_eq!(test.run(spammer, build_issue(0, 3000)), Settled);
    let purchases = (0..MAX_GIFT_COUNT).map(|seat| build_purchase(spammer, event, &[seat], 0));
    commit_operations(&mut test, spammer, purchases);
    commit_operations(&mut test, spammer, (0..MAX_GIFT_COUNT).map(build_gift));
    for index in 0..STORED_SENDER_COUNT {
        assert_eq!(give_ticket(&mut test, index, 2000 + index), Settled);
    }
    assert_eq!(give_ticket(&mut test, STORED_SENDER_COUNT, 2500), Rejected(QuotaExceeded));
    // The payments raise the quota to one ticket more than the victim has.
    for index in 0..=STORED_SENDER_COUNT {
        let payment = Operation::Transfer { to: victim, amount: 10_000 };
        assert_eq!(test.run(test.get_wallet(2 + index), payment), Settled);
    }
    assert_eq!(give_ticket(&mut test, STORED_SENDER_COUNT, 2501), Settled);
    // A row with too many senders would admit no gift.
    assert_eq!(give_ticket(&mut test, 0, 2502), Settled);
    test.verify_history();
}

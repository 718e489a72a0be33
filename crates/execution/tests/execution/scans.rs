//! Redemption by a venue's scanner, and repricing a listing.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;
use rand::SeedableRng;

use crate::harness::*;

fn build_scan(test: &TestNetwork, permit: ScanPermit, signer: AccountId, gate: u32) -> Operation {
    Operation::ScanTicket { token: Box::new(permit.sign(&test.network, &test.get_genesis_key(signer))), gate }
}

#[test]
fn second_scan_is_rejected_and_the_ticket_keeps_the_first() {
    let mut test = TestNetwork::new(2);
    let [holder, scanner, stranger] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 0);
    let permit = ScanPermit { holder, ticket, scanner, expires_at_ms: test.now_ms + 60_000 };
    let rejections = [
        (stranger, permit, holder, NotAuthorized),
        (scanner, permit, scanner, InvalidToken),
        (scanner, ScanPermit { holder: get_unknown_account(0), ..permit }, holder, InvalidToken),
        (scanner, ScanPermit { holder: stranger, ..permit }, stranger, TicketNotHeld),
        (scanner, ScanPermit { expires_at_ms: test.now_ms, ..permit }, holder, TokenExpired),
    ];
    for (sender, permit, signer, code) in rejections {
        assert_eq!(test.run(sender, build_scan(&test, permit, signer, 1)), Rejected(code));
    }
    let start_ms = test.now_ms;
    assert_eq!(test.run(scanner, build_scan(&test, permit, holder, 4)), Settled);
    let state = test.get_ticket_state(holder, ticket);
    assert!(
        matches!(state, Some(TicketState::Scanned { gate: 4, time_ms }) if (start_ms..=test.now_ms).contains(&time_ms))
    );

    test.move_bucket(holder.bucket(), 1);
    assert_eq!(test.run(scanner, build_scan(&test, permit, holder, 5)), Rejected(TicketRedeemed));
    assert_eq!(
        test.run(holder, Operation::TransferTicket { ticket, to: stranger }),
        Rejected(TicketRedeemed)
    );
    assert_eq!(test.get_ticket_state(holder, ticket), state);
    test.verify_history();
}

#[test]
fn request_with_an_altered_token_is_invalid() {
    let mut test = TestNetwork::new(1);
    let [holder, scanner] = test.get_wallets();
    let ticket = TicketId { event: test.get_genesis_event(), seat: 0 };
    let permit = ScanPermit { holder, ticket, scanner, expires_at_ms: 1 };
    let token = permit.sign(&test.network, &test.get_genesis_key(holder));
    let altered = ScanToken { permit: ScanPermit { expires_at_ms: 2, ..permit }, ..token };
    let requests = [token, altered]
        .map(|token| test.sign(scanner, Operation::ScanTicket { token: Box::new(token), gate: 1 }));
    assert_eq!(requests.each_ref().map(|signed| signed.verify(&test.network)), [true, false]);
    let verifier = ItemVerifier { network: &test.network, shard: ShardId(0) };
    let results = verifier
        .verify_each(requests.map(Item::Request).into(), &mut rand_chacha::ChaCha8Rng::seed_from_u64(0));
    assert_eq!(Vec::from_iter(results.map(|result| result.is_ok())), [true, false]);
}

#[test]
fn only_a_listed_ticket_is_repriced() {
    let mut test = TestNetwork::new(1);
    let [holder] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 0);
    let build_reprice = |price| Operation::RepriceListing { ticket, price };
    assert_eq!(test.run(holder, build_reprice(6000)), Rejected(TicketNotListed));
    assert_eq!(test.run(holder, Operation::ListTicket { ticket, price: 7000 }), Settled);
    assert_eq!(test.run(holder, build_reprice(10_001)), Rejected(AboveResaleCap));
    assert_eq!(test.run(holder, build_reprice(6000)), Settled);
    assert_eq!(test.get_ticket_state(holder, ticket), Some(TicketState::Listed { price: 6000 }));
    test.verify_history();
}

//! References on every hop, and unique references.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;

const CHARGE: Reference = Reference { id: ReferenceId([1; 16]), code: 2, is_unique: true };

pub fn sign_with_reference(
    test: &mut TestNetwork,
    sender: AccountId,
    reference: Reference,
    operation: Operation,
) -> SignedRequest {
    let request = Request { reference: Some(reference), ..test.build_request(sender, operation) };
    test.sign_with(request, &test.get_genesis_key(sender))
}

fn run_request(
    test: &mut TestNetwork,
    sender: AccountId,
    reference: Reference,
    operation: Operation,
) -> Status {
    let signed = sign_with_reference(test, sender, reference, operation);
    test.settle(&signed).status
}

fn read_claim(test: &mut TestNetwork, sender: AccountId) -> Answer {
    test.read(Query::ReferenceClaim { sender, id: CHARGE.id, code: CHARGE.code })
}

#[test]
fn every_hop_shows_the_reference_and_a_resend_is_a_replay() {
    let mut test = TestNetwork::new(2);
    let ([buyer, remote, local], event) = (test.get_wallets(), test.get_genesis_event());
    let reference = Reference { is_unique: false, ..CHARGE };
    for (operation, min_hop_count) in [
        (build_purchase(event.issuer, event, &[1], 5000), 3),
        (Operation::Transfer { to: remote, amount: 1 }, 2),
        (Operation::Transfer { to: local, amount: 1 }, 2),
        (Operation::Transfer { to: local, amount: 1 }, 2),
    ] {
        let signed = sign_with_reference(&mut test, buyer, reference, operation);
        assert_eq!(test.settle(&signed).status, Settled);
        let entries = test.list_entries(signed.request.key);
        assert!(entries.len() >= min_hop_count, "{entries:?}");
        assert!(entries.iter().all(|entry| entry.reference == Some(reference)), "{entries:?}");
        test.wait_for_snapshots();
        let replay = test.submit(&signed).unwrap();
        assert_eq!((replay.step, replay.digest), (Step::Replay, signed.request.compute_digest()));
    }
    assert_eq!(read_claim(&mut test, buyer), Answer::ReferenceClaim(None));
    test.verify_history();
}

#[test]
fn top_up_is_paid_once_after_a_lack_of_funds_a_move_and_three_days() {
    let mut test = TestNetwork::new(2);
    let [payer, to, funder] = test.get_wallets();
    let top_up = || Operation::Transfer { to, amount: INITIAL_BALANCE + 1 };
    assert_eq!(run_request(&mut test, payer, CHARGE, top_up()), Rejected(InsufficientFunds));
    assert_eq!(test.run(funder, Operation::Transfer { to: payer, amount: INITIAL_BALANCE }), Settled);
    let first = sign_with_reference(&mut test, payer, CHARGE, top_up());
    test.submit(&first).unwrap();
    let assert_duplicate = |test: &mut TestNetwork, is_expired: bool| {
        let duplicate = sign_with_reference(test, payer, CHARGE, top_up());
        let claimant = Some(mojave_types::Claimant { request_id: first.request.key.id, is_expired });
        // The second entry is a replay.
        for entry in [test.settle(&duplicate), test.settle(&duplicate)] {
            assert_eq!((entry.status, entry.get_claimant()), (Rejected(DuplicateReference), claimant));
            assert_eq!((entry.get_seats(), entry.get_rejected_leg_index()), (&[][..], None));
        }
    };
    assert_duplicate(&mut test, false);

    test.move_bucket(payer.bucket(), 1);
    test.now_ms += 3 * 24 * 3_600_000;
    test.wait_for_snapshots();
    test.restart_secondary(1);
    assert_duplicate(&mut test, true);
    assert_eq!(read_claim(&mut test, payer), Answer::ReferenceClaim(Some(first.request.key.id)));
    assert_eq!(test.get_balance(to), 2 * INITIAL_BALANCE + 1);

    let other = || Operation::Transfer { to, amount: 1 };
    assert_eq!(run_request(&mut test, payer, CHARGE, other()), Rejected(ReferenceConflict));
    assert_eq!(run_request(&mut test, payer, Reference { code: 3, ..CHARGE }, other()), Settled);
    assert_eq!(run_request(&mut test, payer, Reference { is_unique: false, ..CHARGE }, other()), Settled);
    assert_eq!(run_request(&mut test, to, CHARGE, other()), Settled);
    test.verify_history();
}

#[test]
fn rejection_on_a_later_hop_frees_the_reference() {
    let mut test = TestNetwork::new(2);
    let ([sender, owner], event) = (test.get_wallets(), test.get_genesis_event());
    test.buy_ticket(owner, 1);
    let ticket = test.buy_ticket(sender, 2);
    for (operation, code) in [
        (Operation::Transfer { to: get_unknown_account(0), amount: 1 }, UnknownRecipient),
        (Operation::Transfer { to: get_unknown_account(1), amount: 1 }, UnknownRecipient),
        (Operation::TransferTicket { ticket, to: get_unknown_account(1) }, UnknownRecipient),
        (build_purchase(event.issuer, event, &[1], 5000), SeatUnavailable),
        (Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 5000 }, InvalidArgument),
    ] {
        assert_eq!(run_request(&mut test, sender, CHARGE, operation), Rejected(code));
        assert_eq!(read_claim(&mut test, sender), Answer::ReferenceClaim(None));
    }
    let purchase =
        || Operation::Purchase { seller: event.issuer, event, seats: SeatChoice::Any(1), max_total: 5000 };
    assert_eq!(run_request(&mut test, sender, CHARGE, purchase()), Settled);
    // The return of a request whose reference is not unique frees nothing.
    let returned = Operation::Transfer { to: get_unknown_account(1), amount: 1 };
    let shared = Reference { is_unique: false, ..CHARGE };
    assert_eq!(run_request(&mut test, sender, shared, returned), Rejected(UnknownRecipient));
    assert_eq!(run_request(&mut test, sender, CHARGE, purchase()), Rejected(DuplicateReference));
    test.verify_history();
}

#[test]
fn unique_references_use_the_daily_quota() {
    let mut test = TestNetwork::new(1);
    let [sender, to] = test.get_wallets();
    assert_eq!(test.run(sender, Operation::Transfer { to, amount: INITIAL_BALANCE }), Settled);
    let sign_transfer = |code| {
        let operation = Operation::Transfer { to, amount: 0 };
        Item::Request(sign_with_reference(&mut test, sender, Reference { code, ..CHARGE }, operation))
    };
    let items = (0..10_001).map(sign_transfer).collect();
    let entries = test.commit(0, items).iter().flat_map(|block| block.entries.iter());
    assert_eq!(entries.filter(|entry| entry.status == Rejected(QuotaExceeded)).count(), 1);
    test.verify_history();
}

#[test]
fn reference_is_refused_before_protocol_5() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V4);
    let [sender] = test.get_wallets();
    let signed = sign_with_reference(&mut test, sender, CHARGE, Operation::FreezeAccount);
    assert_eq!(Item::Request(signed.clone()).get_min_version(), ProtocolVersion::V5);
    assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
}

//! Payout batches.

use mojave_types::RejectCode::{AlreadyPaid, BatchChanged, InsufficientFunds, InvalidArgument};
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;

const SLOT: PayoutSlot = PayoutSlot {
    batch: PayoutBatchId([1; 16]),
    index: 0,
    manifest_hash: 7,
    base_checksum: 0,
    payment_hash: 100,
};

fn read_batch(test: &mut TestNetwork, payer: AccountId, first_page: u32) -> (PayoutBatch, Vec<PayoutPage>) {
    match test.read(Query::PayoutBatch { payer, batch: SLOT.batch, first_page }) {
        Answer::PayoutBatch { batch, pages } => (batch, pages),
        answer => panic!("expected a payout batch, got {answer:?}"),
    }
}

#[test]
fn index_is_paid_once_across_a_move_and_the_record_retention() {
    let mut test = TestNetwork::new(2);
    let [payer, to] = test.get_wallets();
    let build_payout = |slot| Operation::Payout { to, amount: 30, slot };
    assert_eq!(test.run(payer, build_payout(SLOT)), Settled);
    assert_eq!(test.run(payer, build_payout(SLOT)), Rejected(AlreadyPaid));

    test.move_bucket(payer.bucket(), 1);
    test.now_ms += 2 * test.network.genesis.parameters.record_retention_ms;
    test.wait_for_snapshots();
    test.restart_secondary(1);
    assert_eq!(test.run(payer, build_payout(SLOT)), Rejected(AlreadyPaid));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 30);

    assert_eq!(test.run(payer, build_payout(PayoutSlot { index: 1, ..SLOT })), Settled);
    assert_eq!(test.run(payer, build_payout(PayoutSlot { batch: PayoutBatchId([2; 16]), ..SLOT })), Settled);
    assert_eq!(test.run(to, Operation::Payout { to: payer, amount: 1, slot: SLOT }), Settled);
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 89);
    test.verify_history();
}

#[test]
fn manifest_is_replaced_only_at_the_expected_checksum() {
    let mut test = TestNetwork::new(1);
    let [payer, to] = test.get_wallets();
    let amended = PayoutSlot { index: 2, manifest_hash: 8, base_checksum: 100, ..SLOT };
    let steps = [
        (amended, Rejected(BatchChanged)),
        (SLOT, Settled),
        (PayoutSlot { base_checksum: 0, ..amended }, Rejected(BatchChanged)),
        (PayoutSlot { index: 0, ..amended }, Rejected(AlreadyPaid)),
        (amended, Settled),
        (PayoutSlot { index: 1, ..SLOT }, Rejected(BatchChanged)),
        (PayoutSlot { index: 1, payment_hash: u64::MAX, ..amended }, Settled),
    ];
    for (slot, expected) in steps {
        assert_eq!(test.run(payer, Operation::Payout { to, amount: 1, slot }), expected, "{slot:?}");
    }
    let expected = PayoutBatch { manifest_hash: 8, checksum: 199, paid_count: 3, page_count: 1 };
    assert_eq!(read_batch(&mut test, payer, 0), (expected, vec![PayoutPage([7, 0, 0, 0, 0, 0, 0, 0])]));
    test.verify_history();
}

#[test]
fn rejected_payout_leaves_its_index_unpaid() {
    let mut test = TestNetwork::new(1);
    let [payer, to] = test.get_wallets();
    let build_payout = |amount, index| Operation::Payout { to, amount, slot: PayoutSlot { index, ..SLOT } };
    let last_index = MAX_PAYOUT_COUNT - 1;
    assert_eq!(test.run(payer, build_payout(INITIAL_BALANCE + 1, last_index)), Rejected(InsufficientFunds));
    assert_eq!(test.run(payer, build_payout(1, MAX_PAYOUT_COUNT)), Rejected(InvalidArgument));
    assert_eq!(read_batch(&mut test, payer, 0), Default::default());

    assert_eq!(test.run(payer, build_payout(INITIAL_BALANCE, last_index)), Settled);
    assert_eq!(test.run(payer, build_payout(INITIAL_BALANCE, last_index)), Rejected(AlreadyPaid));
    assert_eq!(read_batch(&mut test, payer, 0).1, [PayoutPage::default(); MAX_PAGE_SIZE as usize]);
    let (_, pages) = read_batch(&mut test, payer, last_index / PAYOUTS_PER_PAGE);
    assert!(matches!(pages[..], [page] if page.is_paid(last_index) && !page.is_paid(last_index - 1)));
    assert_eq!(read_batch(&mut test, payer, u32::MAX).1, []);
    test.verify_history();
}

#[test]
fn payout_is_not_admitted_or_decodable_before_protocol_3() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V2);
    let [payer, to] = test.get_wallets();
    let signed = test.sign(payer, Operation::Payout { to, amount: 1, slot: SLOT });
    assert_eq!(test.get_executor(0).check_admission(&signed), Err(Refusal::Malformed));
    assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
    assert_eq!(Item::Request(signed).get_min_version(), ProtocolVersion::V3);
}

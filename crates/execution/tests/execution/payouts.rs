//! Payout batches.

use mojave_types::RejectCode::{
    AlreadyPaid, BatchChanged, InsufficientFunds, InvalidArgument, QuotaExceeded, UnknownRecipient,
};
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

#[test]
fn inactive_operation_gets_a_final_refusal_once_it_has_expired_or_its_id_has() {
    let mut test = TestNetwork::with_protocol(1, ProtocolVersion::V2);
    let [payer, to] = test.get_wallets();
    let mut signed = test.sign(payer, Operation::Payout { to, amount: 1, slot: SLOT });
    signed.request.expires_at_ms = Some(test.now_ms + 1000);
    for (duration_ms, expected) in
        [(0, Refusal::Malformed), (1000, Refusal::Expired), (86_400_000, Refusal::OutcomeUnknown)]
    {
        test.now_ms += duration_ms;
        test.commit(0, vec![Item::Tick]);
        assert_eq!(test.get_executor(0).check_admission(&signed), Err(expected));
    }
}

#[test]
fn returned_payout_frees_its_slot_from_protocol_4_on() {
    for (version, is_freed) in [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)] {
        // The payer is on shard 0, so only one of the unknown accounts is local.
        for unknown_account in [0, 1].map(get_unknown_account) {
            let mut test = TestNetwork::with_protocol(2, version);
            let [payer, to] = test.get_wallets();
            let build_payout =
                |to, index| Operation::Payout { to, amount: 30, slot: PayoutSlot { index, ..SLOT } };
            assert_eq!(test.run(payer, build_payout(unknown_account, 0)), Rejected(UnknownRecipient));
            assert_eq!(read_batch(&mut test, payer, 0).0.paid_count == 0, is_freed);
            assert_eq!(test.run(payer, build_payout(to, 1)), Settled);
            assert_eq!(test.run(payer, build_payout(unknown_account, 600)), Rejected(UnknownRecipient));
            for index in [0, 600] {
                let expected = if is_freed { Settled } else { Rejected(AlreadyPaid) };
                assert_eq!(test.run(payer, build_payout(to, index)), expected);
            }
            let checksum = if is_freed { 302 } else { 300 };
            let expected = PayoutBatch { manifest_hash: 7, checksum, paid_count: 3, page_count: 2 };
            assert_eq!(read_batch(&mut test, payer, 0).0, expected);
            test.verify_history();
        }
    }
}

#[test]
fn return_rejects_the_payments_that_an_earlier_state_of_the_batch_allowed() {
    let mut test = TestNetwork::new(2);
    let [payer, to] = test.get_wallets();
    let build_payout = |to, index, manifest_hash, base_checksum| Operation::Payout {
        to,
        amount: 1,
        slot: PayoutSlot { index, manifest_hash, base_checksum, ..SLOT },
    };
    let unknown_account = get_unknown_account(1);
    assert_eq!(test.run(payer, build_payout(unknown_account, 0, 7, 0)), Rejected(UnknownRecipient));
    assert_eq!(test.run(payer, build_payout(to, 1, 8, 0)), Rejected(BatchChanged));
    assert_eq!(test.run(payer, build_payout(to, 1, 8, 1)), Settled);
    assert_eq!(test.run(payer, build_payout(to, 2, 7, 100)), Rejected(BatchChanged));

    // Manifest 9 replaces manifest 8 while a payment of that is in transit.
    let signed = test.sign(payer, build_payout(unknown_account, 0, 8, 1));
    assert_eq!(test.submit(&signed).unwrap().status, Status::Saved);
    let signed = test.sign(payer, build_payout(payer, 2, 9, 201));
    assert_eq!(test.submit(&signed).unwrap().status, Status::Saved);
    test.drain();
    assert_eq!(test.run(payer, build_payout(to, 0, 9, 201)), Rejected(BatchChanged));
    assert_eq!(test.run(payer, build_payout(to, 0, 9, 202)), Settled);
    test.verify_history();
}

#[test]
fn payout_that_returns_after_a_restore_and_the_record_retention_frees_its_slot() {
    for relay_count in 0..=1 {
        let mut test = TestNetwork::new(2);
        let [payer, to] = test.get_wallets();
        let signed =
            test.sign(payer, Operation::Payout { to: get_unknown_account(1), amount: 30, slot: SLOT });
        assert_eq!(test.submit(&signed).unwrap().status, Status::Saved);
        (0..relay_count).for_each(|_| assert!(test.relay(0, 1)));
        // The replay encodes and decodes the receipt in transit, as a snapshot does.
        let replay = test.replay_blocks(&[usize::MAX; 2], |_| 0);
        test.restore_from(&replay);
        test.now_ms += 2 * test.network.genesis.parameters.record_retention_ms;
        (0..2).for_each(|shard| _ = test.commit(shard, vec![Item::Tick]));
        test.drain();
        assert_eq!(test.run(payer, Operation::Payout { to, amount: 30, slot: SLOT }), Settled);

        let expected = read_batch(&mut test, payer, 0);
        let replay = test.replay_blocks(&[usize::MAX; 2], |_| 0);
        test.restore_from(&replay);
        assert_eq!(read_batch(&mut test, payer, 0), expected);
    }
}

#[test]
fn payouts_of_0_use_one_state_unit_per_page_from_protocol_4_on() {
    for (version, expected) in
        [(ProtocolVersion::V3, Rejected(QuotaExceeded)), (ProtocolVersion::V4, Settled)]
    {
        let mut test = TestNetwork::with_protocol(2, version);
        let [payer, _] = crate::quotas::issue_without_balance(&mut test);
        assert_eq!(test.run(payer, crate::quotas::build_issue(6, 620 * 64)), Settled);
        let build_payout =
            |index| Operation::Payout { to: payer, amount: 0, slot: PayoutSlot { index, ..SLOT } };
        assert_eq!(test.run(payer, build_payout(0)), Settled);
        assert_eq!(test.run(payer, build_payout(PAYOUTS_PER_PAGE - 1)), expected);
        assert_eq!(test.run(payer, build_payout(PAYOUTS_PER_PAGE)), Rejected(QuotaExceeded));
        test.verify_history();
    }
}

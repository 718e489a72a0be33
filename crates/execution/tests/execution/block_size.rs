//! Blocks end at a size limit, whatever fills them.

use mojave_execution::ExecutedBlock;
use mojave_types::*;

use crate::harness::*;

/// Asserts that `blocks` are several, and that none is much larger than the limit.
fn assert_split(blocks: &[ExecutedBlock]) {
    let max_bytes = ProtocolVersion::LATEST.get_config().block_limit_bytes + (1 << 20);
    let sizes: Vec<_> =
        blocks.iter().map(|block| block.entries.as_bytes().len() + encode(&block.events).len()).collect();
    assert!(
        sizes.len() > 1 && sizes.iter().all(|size| *size <= max_bytes),
        "the blocks have {sizes:?} bytes"
    );
    assert!(4 * max_bytes <= MAX_REPLY_FRAME_BYTES);
}

#[test]
fn requests_and_segments_fill_several_blocks() {
    const TRANSFER_COUNT: u64 = 90_000;
    let mut test = TestNetwork::new(2);
    let [sender, to] = test.get_wallets();
    let build_transfer = |_| Item::Request(test.sign(sender, Operation::Transfer { to, amount: 1 }));
    let items = (0..TRANSFER_COUNT).map(build_transfer).collect();
    assert_split(test.commit(0, items));
    let bundle = test.build_bundle(0, 1, 0, usize::MAX);
    assert_split(test.commit(1, vec![bundle]));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + TRANSFER_COUNT);
    test.verify_history();
}

#[test]
fn plan_verdicts_fill_several_blocks() {
    let mut test = TestNetwork::new(2);
    let route = BucketMove { bucket: BucketId(0), source: ShardId(0), destination: ShardId(1) };
    let build_stale_plan = |number| {
        let plan = Plan { number, expires_at_ms: 0, action: PlanAction::Move(vec![route; 128]) };
        Item::Plan(Box::new(plan.sign(&test.network, &testing::derive_key("planner"))))
    };
    let plans: Vec<_> = (0..16).map(build_stale_plan).collect();
    assert_split(test.commit(0, plans.into_iter().cycle().take(12_000).collect()));
    test.verify_history();
}

#[test]
fn repeated_prove_makes_one_entry_per_commit_from_protocol_2_on() {
    for (version, expected_count) in [(ProtocolVersion::V1, 1000), (ProtocolVersion::V2, 1)] {
        let mut test = TestNetwork::with_protocol(1, version);
        let [account] = test.get_wallets();
        let signed = test.sign(account, Operation::FreezeAccount);
        let key = test.settle(&signed).key;
        for _ in 0..2 {
            assert_eq!(
                test.commit(0, vec![Item::Prove { key, account }; 1000])[0].entries.len(),
                expected_count
            );
        }
        test.verify_history();
    }
}

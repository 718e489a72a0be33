//! Resends, conflicts, expiry and pruning.

use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;

const RETENTION_MS: u64 = 10_000;

fn build_network() -> TestNetwork {
    TestNetwork::with_parameters(2, Parameters { record_retention_ms: RETENTION_MS, ..Parameters::default() })
}

#[test]
fn id_that_is_repeated_in_one_block_applies_once() {
    let mut test = build_network();
    let [sender, _, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    let other_body = Request { operation: Operation::Transfer { to, amount: 8 }, ..signed.request.clone() };
    let conflicting = test.sign_with(other_body, &test.get_genesis_key(sender));
    let digest = signed.request.compute_digest();

    let items = [signed.clone(), signed, conflicting].map(Item::Request).to_vec();
    let replays: Vec<_> =
        test.commit(0, items)[0].entries.iter().skip(2).map(|entry| (entry.step, entry.digest)).collect();
    assert_eq!(replays, [(Step::Replay, digest), (Step::Replay, digest)]);
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 7);
    test.verify_history();
}

#[test]
fn rejection_stays_after_its_cause_is_gone() {
    let mut test = build_network();
    let [sender, other] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to: other, amount: INITIAL_BALANCE + 1 });
    assert_eq!(test.settle(&signed).status, Rejected(RejectCode::InsufficientFunds));
    assert_eq!(test.run(other, Operation::Transfer { to: sender, amount: 10 }), Settled);
    assert_eq!(test.submit(&signed).unwrap().status, Rejected(RejectCode::InsufficientFunds));
    test.verify_history();
}

#[test]
fn prove_emits_only_existing_records() {
    let mut test = build_network();
    let [sender, recipient] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to: recipient, amount: 7 });
    let key = signed.request.key;
    let prove = Item::Prove { key, account: recipient };
    let block = &test.commit(1, vec![prove.clone()])[0];
    assert!(block.entries.is_empty() && block.refusals.is_empty());

    test.settle(&signed);
    let entries = &test.commit(1, vec![prove.clone()])[0].entries;
    assert_eq!(
        (entries.get_key(0), entries.get_account(0), entries.get(0).status),
        (key, recipient, Settled)
    );
    assert_eq!(
        test.commit(0, vec![prove])[0].refusals,
        [mojave_execution::RefusedItem {
            key,
            account: recipient,
            signature: None,
            refusal: Refusal::WrongShard { owner: ShardId(1) }
        }]
    );
    test.verify_history();
}

#[test]
fn future_id_never_applies_twice() {
    let mut test = build_network();
    let [sender, _, to] = test.get_wallets();
    let mut request = test.build_request(sender, Operation::Transfer { to, amount: 7 });
    request.key.id = RequestId::new(test.now_ms + 70_000, 1);
    let signed = test.sign_with(request, &test.get_genesis_key(sender));
    assert_eq!(test.submit(&signed), Err(Refusal::IdInFuture));

    test.now_ms += 15_000;
    assert_eq!(test.settle(&signed).status, Settled);
    for _ in 0..4 {
        test.wait_for_snapshots();
        test.restart_secondary(0);
        assert_eq!(test.submit(&signed).unwrap().step, Step::Replay);
    }
    test.wait_for_snapshots();
    assert_eq!(test.submit(&signed), Err(Refusal::OutcomeUnknown));
    let query = Query::Record { key: signed.request.key, account: sender };
    assert_eq!(test.read(query), Answer::Refused(Refusal::OutcomeUnknown));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 7);
    test.verify_history();
}

#[test]
fn receipt_older_than_the_watermark_is_applied() {
    let mut test = build_network();
    let [sender, recipient] = test.get_wallets();
    for to in [recipient, get_unknown_account(1)] {
        let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
        test.submit(&signed).unwrap();
    }
    test.now_ms += 2 * RETENTION_MS;
    test.drain();
    assert_eq!(
        [sender, recipient].map(|id| test.get_balance(id)),
        [INITIAL_BALANCE - 7, INITIAL_BALANCE + 7]
    );
    test.verify_history();
}

#[test]
fn records_and_watermark_follow_a_move_to_a_shard_whose_time_is_behind() {
    let mut test = build_network();
    test.clock_lags_ms[1] = 3 * RETENTION_MS;
    test.now_ms += 4 * RETENTION_MS;
    let [sender, _, to] = test.get_wallets();
    let pruned = test.sign(sender, Operation::Transfer { to, amount: 1 });
    test.settle(&pruned);
    test.now_ms += 2 * RETENTION_MS;
    let request = test.build_request(sender, Operation::Transfer { to, amount: 2 });
    let request = Request { expires_at_ms: Some(test.now_ms), ..request };
    let expired = test.sign_with(request, &test.get_genesis_key(sender));
    assert_eq!(test.settle(&expired).status, Rejected(RejectCode::Expired));

    test.move_bucket(sender.bucket(), 1);
    assert_eq!(test.submit(&pruned), Err(Refusal::OutcomeUnknown));
    assert_eq!(test.submit(&expired).unwrap().status, Rejected(RejectCode::Expired));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 1);
    test.verify_history();
}

#[test]
fn protocol_3_omits_the_digest_from_the_receipt_and_the_records_of_a_transfer() {
    let measure_sizes = |version, expires_at_ms| {
        let mut test = TestNetwork::with_protocol(2, version);
        let [sender, to] = test.get_wallets();
        let request =
            Request { expires_at_ms, ..test.build_request(sender, Operation::Transfer { to, amount: 7 }) };
        let (key, digest) = (request.key, request.compute_digest());
        let signed = test.sign_with(request, &test.get_genesis_key(sender));
        let segment_bytes = test.commit(0, vec![Item::Request(signed)])[0].sent[0].1.segments[0].len();
        test.drain();
        test.wait_for_snapshots();
        let mut sizes = vec![segment_bytes];
        for (shard, account) in [sender, to].into_iter().enumerate() {
            assert_eq!(test.get_record(key, account).unwrap().digest, digest);
            let replica = &test.shards[shard].primary;
            let rows = replica.read_partitions(&replica.live_partitions).0;
            sizes.extend(
                rows.iter()
                    .filter(|(row_key, _)| row_key[5..].starts_with(&key.id.0))
                    .map(|(_, value)| value.len()),
            );
        }
        test.verify_history();
        sizes
    };
    assert_eq!(measure_sizes(ProtocolVersion::V2, None), [102, 51, 35]);
    assert_eq!(measure_sizes(ProtocolVersion::V3, None), [71, 19, 19]);
    assert_eq!(measure_sizes(ProtocolVersion::V3, Some(1 << 47)), [79, 25, 25]);
}

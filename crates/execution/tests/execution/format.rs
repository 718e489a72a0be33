//! The stored rows and the header hashes of a fixed history. Replicas that differ in either would fork.

use mojave_fixtures::assert_fixture;
use mojave_types::Status::Settled;
use mojave_types::*;

use crate::harness::*;

/// Flushes every shard without relaying, and lists its header hash and its rows.
fn describe_shards(test: &mut TestNetwork, phase: &str, lines: &mut Vec<String>) {
    for shard in 0..test.shards.len() as u16 {
        // The interval counts from the first commit after a snapshot.
        test.commit(shard, vec![Item::Tick]);
        test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
        let header_hash = test.commit(shard, vec![Item::Tick]).last().unwrap().header.compute_hash();
        lines.push(format!("{phase}: shard {shard}, header {header_hash}"));
        let replica = &test.shards[usize::from(shard)].primary;
        for (key, value) in replica.read_partitions(&replica.live_partitions).0 {
            // The control state and the ownership map have entries for all buckets.
            let line = match value.len() {
                ..=1024 => format!("{} {}", hex::encode(key), hex::encode(value)),
                length => {
                    format!("{} {length} bytes, {}", hex::encode(key), mojave_crypto::hash_bulk(&value))
                }
            };
            lines.push(line);
        }
    }
}

#[test]
fn protocol_2_row_format_is_pinned() {
    let mut test = TestNetwork::from_genesis(Genesis {
        protocol_version: ProtocolVersion::V1,
        ..build_test_genesis(2, 2)
    });
    let ([issuer], mut lines) = (test.get_wallets(), Vec::new());
    test.start_activation();
    let key = testing::derive_key("client").public_key();
    assert_eq!(test.decide_plan(PlanAction::RevokeCredential { key, expires_at_ms: u64::MAX }), None);
    for first_seat in 0..17 {
        let range = SeatRange { first_seat, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 0, range }), Settled);
    }
    let signed = test.sign(issuer, Operation::CancelEvent { event_number: 0 });
    test.submit(&signed).unwrap();
    describe_shards(&mut test, "cancelling", &mut lines);
    assert_fixture("protocol-2-rows", lines);
    test.verify_history();
}

#[test]
fn state_row_format_is_pinned() {
    let mut test = TestNetwork::from_genesis(Genesis {
        protocol_version: ProtocolVersion::V1,
        ..build_test_genesis(3, 3)
    });
    test.attests_scanned_manifests = true;
    let ([sender, holder, recipient], mut lines) = (test.get_wallets(), Vec::new());
    let [listed, redeemed] = [0, 5].map(|seat| test.buy_ticket(holder, seat));
    assert_eq!(test.run(holder, Operation::ListTicket { ticket: listed, price: 10 }), Settled);
    assert_eq!(test.run(holder, Operation::RedeemTicket { ticket: redeemed }), Settled);
    assert_eq!(test.run(recipient, Operation::FreezeAccount), Settled);
    assert_ne!(test.run(sender, Operation::Transfer { to: get_unknown_account(2), amount: 1 }), Settled);

    let transfer = |test: &mut TestNetwork, account, to| {
        let signed = test.sign(account, Operation::Transfer { to, amount: 5 });
        test.submit(&signed).unwrap();
    };
    test.start_move(holder.bucket(), 2);
    assert!(test.relay(0, 1) && test.attest(1) && test.relay(1, 2));
    transfer(&mut test, holder, recipient);
    describe_shards(&mut test, "copy", &mut lines);

    assert!(test.attest(2) && test.relay(2, 1) && test.relay(1, 0));
    transfer(&mut test, sender, holder);
    assert!(test.relay(0, 2));
    describe_shards(&mut test, "switch", &mut lines);

    test.drain();
    assert_eq!(test.find_active_shard(holder.bucket()), Some(2));
    describe_shards(&mut test, "moved", &mut lines);
    assert_fixture("state-rows", lines);
    test.verify_history();
}

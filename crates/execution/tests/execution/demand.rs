//! The demand that validators report.

use mojave_types::{BucketId, DemandReport, Item, Operation, ProtocolVersion, ValidatorIndex};

use crate::harness::*;

/// Lets the validators of shard 1 report `costs` for a bucket without other load, and returns that bucket's load.
fn report_reads(test: &mut TestNetwork, costs: &[(u8, u32)]) -> u32 {
    let create_item = |&(index, cost): &(u8, u32)| {
        let read_costs = vec![(BucketId(1001), cost), (BucketId(1001), cost), (BucketId(u16::MAX), cost)];
        (
            ValidatorIndex(index),
            Item::Demand(Box::new(DemandReport { read_costs, ..DemandReport::default() })),
        )
    };
    let [_, sender] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
    test.submit(&signed).unwrap();
    test.commit_from(1, costs.iter().map(create_item).collect());
    test.now_ms += 600;
    test.commit(1, vec![Item::Tick]);
    test.drain();
    test.get_control_view().loads[1001].cost_per_s
}

#[test]
fn f_validators_can_neither_invent_nor_hide_demand() {
    let mut test = TestNetwork::new(2);
    assert_eq!(report_reads(&mut test, &[(0, u32::MAX), (0, u32::MAX)]), 0);
    assert_eq!(report_reads(&mut test, &[(0, u32::MAX), (1, 100), (2, 90), (3, 80)]), 370);
    assert_eq!(report_reads(&mut test, &[(0, 0), (1, 100), (2, 90), (3, 80)]), 260);
    assert_eq!(report_reads(&mut test, &[]), 0);
}

/// Lets shard 2 commit 40 transfers to `recipients` in turn, 100 ms after its validators have reported `refused_costs` for the
/// first one. Returns that one's load, of which only shards 0 and 2 know.
fn send_transfers(test: &mut TestNetwork, recipients: &[u32], refused_costs: &[u32]) -> u32 {
    let (sender, bucket) = (test.get_wallet(2), test.get_wallet(recipients[0]).bucket());
    let create_item = |(index, cost): (u8, &u32)| {
        let refused_costs = vec![(bucket, *cost), (BucketId(u16::MAX), *cost)];
        (
            ValidatorIndex(index),
            Item::Demand(Box::new(DemandReport { refused_costs, read_costs: Vec::new() })),
        )
    };
    test.now_ms += 10_000;
    test.commit_from(
        2,
        (0..).zip(refused_costs).map(create_item).chain([(ValidatorIndex(0), Item::Tick)]).collect(),
    );
    test.now_ms += 100;
    let sign_transfer = |index: &u32| {
        let to = test.get_wallet(*index);
        Item::Request(test.sign(sender, Operation::Transfer { to, amount: 1 }))
    };
    let items = recipients.iter().cycle().take(40).map(sign_transfer).collect();
    test.commit(2, items);
    test.relay(2, 0);
    let cost_per_s = test.get_control_view().loads[bucket.index()].cost_per_s;
    test.restart_secondary(0);
    test.drain();
    cost_per_s
}

#[test]
fn senders_report_a_hot_shard_before_it_executes_anything() {
    for (protocol_version, expected) in [(ProtocolVersion::V5, 0), (ProtocolVersion::V6, 80)] {
        let mut test = TestNetwork::with_protocol(4, protocol_version);
        assert_eq!(send_transfers(&mut test, &[1, 3, 0], &[]), 0);
        assert_eq!(send_transfers(&mut test, &[1], &[]), expected);
        test.verify_history();
    }
}

#[test]
fn refusals_of_more_than_f_validators_amplify_an_inflow_up_to_fourfold() {
    let mut test = TestNetwork::new(4);
    assert_eq!(send_transfers(&mut test, &[1], &[u32::MAX]), 80);
    assert!((160..170).contains(&send_transfers(&mut test, &[1], &[u32::MAX, 100, 100, 100])));
    assert_eq!(send_transfers(&mut test, &[1], &[u32::MAX; 4]), 320);
}

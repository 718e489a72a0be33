//! The demand that validators report.

use mojave_types::{BucketId, DemandReport, Item, Operation, ValidatorIndex};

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

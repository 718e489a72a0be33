//! The initial rows.

use std::sync::Arc;

use mojave_execution::genesis::plan_rows;
use mojave_types::*;

use crate::harness::*;

#[test]
fn pieces_ascend_and_hold_every_account_once() {
    let mut genesis = build_test_genesis(2, 5000);
    let population = genesis.population.as_mut().unwrap();
    population.promoter_accounts[0].extra_wallet_count = 260_000;
    // Listed accounts before, between and after the derived ones of the bucket that spans two pieces.
    for ordinal in [0, 249_996, 249_997, 249_998, 300_000] {
        let mut id = population.get_extra_wallet_id(BucketId(1), ordinal);
        id.0[8] ^= 1;
        genesis.accounts.push(GenesisAccount { id: id.with_bucket(BucketId(1)), ..genesis.accounts[0] });
    }
    let network = Arc::new(Network::new(genesis).unwrap());

    let (mut wallet_count, mut piece_count) = (0, 0);
    for shard in network.shards() {
        let mut previous_key = Vec::new();
        for mut piece in plan_rows(&network, shard) {
            piece_count += 1;
            piece.visit_sorted(&mut |key, value| {
                assert!(key > previous_key.as_slice());
                key.clone_into(&mut previous_key);
                wallet_count += u32::from((key.len() + value.unwrap().len()) as u64 == WALLET_ROW_BYTES);
            });
        }
    }
    assert_eq!((wallet_count, piece_count), (5000 + 1 + 260_000 + 6, 3));
}

#[test]
fn totals_match_the_rows() {
    let mut test = TestNetwork::from_genesis(build_test_genesis(3, 5000));
    let held = (0..3).fold(Value::default(), |sum, shard| {
        sum.wrapping_add(test.get_executor(shard).get_header().totals.held)
    });
    assert_eq!((u128::from(held.money), held.tickets), (test.network.genesis.compute_supply(), 2000));
    for bucket in [0, 1, 903, 904, 4095].map(BucketId) {
        let Answer::Accounts { accounts, bucket_total } =
            test.read(Query::Accounts { bucket, after: None, limit: 100 })
        else {
            panic!("expected accounts");
        };
        assert_eq!(accounts.iter().map(|(_, account)| account.balance).sum::<u64>(), bucket_total.money);
    }
    test.verify_history();
}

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

/// The name of a setting, a change that makes it unusable, and whether release 0.1.0 could work with it.
type InvalidSetting = (&'static str, fn(&mut Genesis), bool);

#[test]
fn unusable_settings_are_refused_unless_a_released_network_could_work_with_them() {
    let settings: [InvalidSetting; 14] = [
        ("created_at_ms", |genesis| genesis.created_at_ms = START_TIME_MS * 1000, false),
        ("record_retention_ms", |genesis| genesis.parameters.record_retention_ms = 0, false),
        ("record_retention_ms", |genesis| genesis.parameters.record_retention_ms = u64::MAX, true),
        ("max_id_lead_ms", |genesis| genesis.parameters.max_id_lead_ms = 0, true),
        ("fee_bps", |genesis| genesis.parameters.fee_bps = 10_001, false),
        ("snapshot_interval_ms", |genesis| genesis.parameters.snapshot_interval_ms = 0, true),
        ("snapshot_interval_entries", |genesis| genesis.parameters.snapshot_interval_entries = 0, true),
        ("max_channel_backlog_bytes", |genesis| genesis.parameters.max_channel_backlog_bytes = 0, true),
        ("load_report_interval_ms", |genesis| genesis.parameters.load_report_interval_ms = 0, true),
        ("max_concurrent_moves", |genesis| genesis.parameters.max_concurrent_moves = 0, true),
        ("max_concurrent_moves", |genesis| genesis.parameters.max_concurrent_moves = 4097, true),
        ("max_moving_bytes", |genesis| genesis.parameters.max_moving_bytes = 0, true),
        ("move_cooldown_ms", |genesis| genesis.parameters.move_cooldown_ms = u64::MAX, true),
        ("staging_grace_ms", |genesis| genesis.parameters.staging_grace_ms = u64::MAX, true),
    ];
    for ((name, change, is_released), is_test_network) in
        settings.into_iter().flat_map(|setting| [(setting, false), (setting, true)])
    {
        let mut genesis = Genesis { is_test_network, ..testing::build_genesis(1, 4) };
        change(&mut genesis);
        let at_creation = validate_new_settings(&genesis.parameters, genesis.created_at_ms, START_TIME_MS);
        for error in [at_creation.unwrap_err(), Network::new(genesis.clone()).unwrap_err()] {
            assert!(error.to_string().contains(name), "{error}");
        }
        let released = Network::new(Genesis { protocol_version: ProtocolVersion::V1, ..genesis });
        assert_eq!(released.is_ok(), is_released, "{name}");
    }
}

#[test]
fn new_network_needs_a_past_time_and_practical_parameters() {
    let defaults = Parameters::default();
    assert!(validate_new_settings(&defaults, START_TIME_MS, START_TIME_MS).is_ok());
    assert!(validate_new_settings(&defaults, START_TIME_MS + 3_600_000, START_TIME_MS).is_err());
    assert!(
        validate_new_settings(&Parameters { record_retention_ms: 24, ..defaults }, 0, START_TIME_MS).is_err()
    );
}

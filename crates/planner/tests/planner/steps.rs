//! How fast a step is planned, and what must not be mistaken for one.

use mojave_types::ShardId;

use crate::model::Model;
use crate::queues::Queues;

#[test]
fn step_to_forty_percent_is_planned_on_its_second_report() {
    // The costs of `workloads/rebalance-step.toml`, and of the on-sale.
    for (shard_count, wallet_cost, promoter_cost) in [(8, 140_000.0, 29_000.0), (16, 218_000.0, 36_000.0)] {
        for phase_ms in [0, 250] {
            let mut model = Model::with_zipf_wallets(shard_count, wallet_cost);
            model.run(10_000 + phase_ms);
            model.add_promoter_cost(128, promoter_cost);
            let detection_ms = model.measure_detection_ms();
            model.run(2500);
            let (ratio, move_count) = (model.compute_peak_ratio(), model.started.len());
            println!(
                "{shard_count} shards: planned after {detection_ms} ms, {move_count} moves, peak {ratio:.2}"
            );
            assert!((750..=1000).contains(&detection_ms) && ratio < 1.12);
            model.run(40_000);
            assert_eq!(model.started.len(), move_count);
        }
    }
}

#[test]
fn step_on_a_quiet_network_is_planned_on_its_second_report() {
    for wallet_cost in [0.0, 2000.0] {
        let mut model = Model::with_zipf_wallets(6, wallet_cost);
        model.run(10_000);
        model.add_promoter_cost(128, 30_000.0);
        assert!(model.measure_detection_ms() <= 1000, "wallet_cost {wallet_cost}");
    }
}

#[test]
fn plan_from_a_report_that_covers_half_of_a_step_is_completed() {
    let mut model = Model::with_zipf_wallets(16, 218_000.0);
    model.run(10_000);
    model.add_promoter_cost(128, 20_000.0);
    assert!(model.measure_detection_ms() <= 1000);
    model.add_promoter_cost(128, 20_000.0);
    model.run(2500);
    assert!(model.compute_peak_ratio() < 1.12, "peak ratio {}", model.compute_peak_ratio());
}

#[test]
fn shard_that_catches_up_after_a_stall_causes_no_plan() {
    let mut model = Model::with_zipf_wallets(16, 960_000.0);
    model.run(10_000);
    model.scale_shard_cost(ShardId(1), 2.4);
    model.run(1000);
    model.scale_shard_cost(ShardId(1), 1.0 / 2.4);
    model.run(10_000);
    assert_eq!(model.plan_count, 0);
}

#[test]
fn rise_of_all_traffic_causes_no_plan_although_shards_report_it_at_different_times() {
    for (shard_count, factor) in [(4, 4.0), (4, 40.0), (16, 4.0), (16, 40.0), (16, 1e6)] {
        let mut model = Model::with_zipf_wallets(shard_count, 240_000.0 / factor);
        model.run(10_000);
        model.costs.iter_mut().for_each(|cost| *cost *= factor);
        model.run(10_000);
        assert_eq!(model.plan_count, 0, "{shard_count} shards, factor {factor}");
    }
}

/// The phases of `workloads/aged-on-sale.toml`, on shards that stall at times and that the sale saturates.
#[test]
fn step_on_shards_with_backlogs_needs_no_more_moves_than_it_has_hot_buckets() {
    for (capacity, stall_probability) in [(100_000.0, 0.0), (100_000.0, 0.03), (35_000.0, 0.03)] {
        for (earlier_cost, phase_ms) in [(40_000.0, 0), (218_000.0, 0), (218_000.0, 250)] {
            let mut model = Model::with_zipf_wallets(16, earlier_cost);
            model.queues = Some(Queues::new(capacity, stall_probability));
            model.run(10_000 + phase_ms);
            let earlier_count = model.started.len();
            model.costs.iter_mut().for_each(|cost| *cost *= 218_000.0 / earlier_cost);
            model.add_promoter_cost(128, 36_000.0);
            model.run(40_000);
            let (move_count, ratio) = (model.started.len() - earlier_count, model.compute_peak_ratio());
            println!("capacity {capacity}, earlier cost {earlier_cost}: {move_count} moves, peak {ratio:.2}");
            assert!(move_count <= 128 && ratio < 1.1);
        }
    }
}

#[test]
fn catch_up_after_a_long_outage_causes_no_plan() {
    let mut model = Model::new(4, 16_000.0);
    model.run(10_000);
    model.down_shard = Some(ShardId(2));
    model.run(40_000);
    model.down_shard = None;
    model.scale_shard_cost(ShardId(2), 3.0);
    model.run(20_000);
    model.scale_shard_cost(ShardId(2), 1.0 / 3.0);
    model.run(30_000);
    assert_eq!(model.plan_count, 0);
    model.scale_shard_cost(ShardId(2), 3.0);
    assert!(model.measure_detection_ms() <= 3000);
}

#[test]
fn hot_shard_is_relieved_without_a_shard_whose_moves_are_aborted() {
    let mut model = Model::new(4, 16_000.0);
    model.leading_shards = vec![ShardId(2)];
    model.run(10_000);
    model.scale_shard_cost(ShardId(2), 0.2);
    model.add_promoter_cost(64, 12_000.0);
    while model.abort_count == 0 {
        assert!(model.measure_detection_ms() < 60_000);
        model.run(250);
    }
    let abort_count = model.abort_count;
    model.run(55_000);
    assert_eq!(model.abort_count, abort_count);
    assert!(model.compute_peak_ratio() < 1.5, "the peak ratio is {}", model.compute_peak_ratio());
}

#[test]
fn few_hot_buckets_reach_the_only_shard_that_is_not_ahead() {
    let mut model = Model::new(8, 32_000.0);
    model.leading_shards = (2..8).map(ShardId).collect();
    model.run(10_000);
    (2..8).for_each(|index| model.scale_shard_cost(ShardId(index), 0.8));
    model.add_promoter_cost(2, 12_000.0);
    model.run(240_000);
    let ownership = model.build_view().ownership;
    let buckets = model.list_promoter_buckets(2);
    let moved_count = buckets.iter().filter(|bucket| ownership.get_owner(**bucket) == ShardId(0)).count();
    assert_eq!(moved_count, 1, "abort_count is {}", model.abort_count);
}

#[test]
fn one_report_causes_no_plan_however_high_it_is() {
    let mut model = Model::with_zipf_wallets(4, 200_000.0);
    model.run(10_000);
    model.add_promoter_cost(128, 400_000.0);
    model.run(500);
    model.add_promoter_cost(128, -400_000.0);
    model.run(20_000);
    assert_eq!(model.plan_count, 0);
}

#[test]
fn catch_up_of_the_control_shard_causes_no_plan_and_hides_no_sale() {
    for factor in [1.5, 3.0, 15.0] {
        let mut model = Model::with_zipf_wallets(4, 40_000.0);
        model.run(8000);
        model.skip_time(30_000);
        model.run_scaled(&[factor, 1.2, 1.2, 1.2], 10_000);
        assert_eq!(model.plan_count, 0, "factor {factor}");
        (0..32).for_each(|index| model.costs[4 * index] += 1000.0);
        assert!(model.measure_detection_ms() <= 1000);
    }
}

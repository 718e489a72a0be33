//! Nothing moves off a shard that is only slow, and a sale is spread all the same.

use mojave_types::{BucketId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::count_promoter_moves;
use crate::model::Model;
use crate::uneven_shards::UnevenShards;

/// Returns a model in which every fourth shard has about the capacity for `slow_cost`, and the others half as much again.
fn create_uneven_model(shard_count: u16, wallet_cost: f64, slow_cost: f64, seed: u64) -> Model {
    let (mut model, mut rng) =
        (Model::with_zipf_wallets(shard_count, wallet_cost), ChaCha8Rng::seed_from_u64(seed));
    model.set_seed(seed);
    let draw_capacity = |shard| {
        let factor = if shard % 4 == 0 { rng.random_range(0.8..1.2) } else { rng.random_range(1.3..1.7) };
        slow_cost / f64::from(shard_count) * factor
    };
    let mut shards = UnevenShards::new((0..shard_count).map(draw_capacity).collect(), &model.costs);
    shards.stall_probability = 0.02;
    shards.resend_factor = [1.0, 2.5][seed as usize % 2];
    shards.receipt_weight = [1.0, 3.0, 0.4][seed as usize % 3];
    model.uneven_shards = Some(shards);
    model
}

#[test]
fn even_demand_on_uneven_shards_causes_no_plan() {
    let count_moves = |(shard_count, seed)| {
        let mut model = create_uneven_model(shard_count, 300_000.0, 300_000.0, seed);
        model.run(70_000);
        model.started.len()
    };
    let cases = [4, 16].into_iter().flat_map(|shard_count| (0..6).map(move |seed| (shard_count, seed)));
    assert_eq!(Vec::from_iter(cases.map(count_moves)), [0; 12]);
}

/// The on-sale at 300,000 requests/s, for which 104 moves suffice.
#[test]
fn ramp_on_uneven_shards_moves_only_the_promoter() {
    let run_ramp = |seed| {
        let mut model = create_uneven_model(16, 1_150_000.0, 1_350_000.0, seed);
        model.move_ms = 4000;
        let mut worst_ratio: f64 = 0.0;
        for second in 0..160 {
            model.add_promoter_cost(128, if second < 120 { 1800.0 } else { 0.0 });
            model.run(1000);
            worst_ratio = worst_ratio.max(model.compute_peak_ratio());
        }
        let (move_count, ratio) = (model.started.len(), model.compute_peak_ratio());
        let promoter_count = count_promoter_moves(&model, 128);
        println!(
            "seed {seed}: {move_count} moves, {promoter_count} of the promoter, at most {} at once, peak {worst_ratio:.2}, then {ratio:.2}",
            model.max_concurrent_count
        );
        move_count <= 115 && model.max_concurrent_count <= 30 && worst_ratio < 1.6 && ratio < 1.2
    };
    assert_eq!(Vec::from_iter((0..6).map(run_ramp)), [true; 6]);
}

/// The tour of `workloads/stadium.toml`, which needs 120 moves.
#[test]
fn step_on_uneven_shards_needs_few_corrections() {
    let run_step = |seed| {
        let mut model = create_uneven_model(16, 560_000.0, 880_000.0, seed);
        model.move_ms = 3000;
        model.run(10_000);
        model.add_promoter_cost(128, 230_000.0);
        model.run(70_000);
        let (move_count, ratio) = (model.started.len(), model.compute_peak_ratio());
        let promoter_count = count_promoter_moves(&model, 128);
        println!(
            "seed {seed}: {} plans, {move_count} moves, {promoter_count} of the promoter, peak {ratio:.2}",
            model.plan_count
        );
        move_count <= 128 && ratio < 1.12
    };
    assert_eq!(Vec::from_iter((0..6).map(run_step)), [true; 6]);
}

#[test]
fn hot_shard_whose_report_was_late_is_relieved_at_once() {
    let mut model = Model::with_zipf_wallets(6, 60_000.0);
    model.run(10_000);
    model.add_promoter_cost(128, 60_000.0);
    model.down_shard = Some(ShardId(1));
    model.run(6000);
    model.down_shard = None;
    assert!(model.measure_detection_ms() <= 1000);
    assert_eq!(count_promoter_moves(&model, 128), model.started.len());
}

#[test]
fn saturated_shard_gets_no_buckets() {
    let mut model = Model::with_zipf_wallets(6, 140_000.0);
    let capacities = [60_000.0, 60_000.0, 60_000.0, 12_000.0, 60_000.0, 60_000.0];
    model.uneven_shards = Some(UnevenShards::new(capacities.into(), &model.costs));
    for _ in 0..40 {
        model.add_promoter_cost(128, 900.0);
        model.run(1000);
    }
    assert!(model.started.len() > 50, "{} moves", model.started.len());
    assert!(model.started.iter().all(|route| route.source == ShardId(1) && route.destination != ShardId(3)));
}

#[test]
fn hot_buckets_that_double_during_an_overload_are_spread() {
    let mut model = Model::with_zipf_wallets(6, 120_000.0);
    model.add_promoter_cost(8, 2000.0);
    model.set_refusals(&[BucketId(2)], 30_000);
    model.run(20_000);
    model.add_promoter_cost(8, 3000.0);
    let detection_ms = model.measure_detection_ms();
    assert!(
        detection_ms <= 15_000 && model.started.iter().all(|route| route.source == ShardId(1)),
        "{detection_ms} ms"
    );
}

#[test]
fn slow_shard_that_works_off_its_backlog_after_the_others_is_left_alone() {
    let mut model = Model::with_zipf_wallets(16, 600_000.0);
    let capacities = (0..16).map(|shard| if shard % 4 == 0 { 20_000.0 } else { 50_000.0 });
    model.uneven_shards = Some(UnevenShards::new(capacities.collect(), &model.costs));
    model.run(60_000);
    model.costs.iter_mut().for_each(|cost| *cost /= 10.0);
    model.run(80_000);
    assert_eq!(model.started.len(), 0);
}

#[test]
fn small_sale_on_every_bucket_of_a_shard_is_spread_during_an_overload() {
    let mut model = Model::new(32, 400_000.0);
    model.set_refusals(&[BucketId(2)], 20_000);
    model.run(10_000);
    model.add_promoter_cost(128, 15_000.0);
    model.run(20_000);
    assert!(model.compute_peak_ratio() < 1.5, "the sale was not spread");
}

/// Shard 2 is slow throughout, and the other shards refuse requests to all buckets of both.
#[test]
fn small_sale_that_saturates_every_bucket_of_a_shard_is_spread() {
    let run_sale = |resend_factor| {
        let mut model = Model::new(32, 400_000.0);
        let mut shards = UnevenShards::new(vec![28_000.0; 32], &model.costs);
        (shards.capacities[2], shards.resend_factor) = (8000.0, resend_factor);
        model.uneven_shards = Some(shards);
        model.run(10_000);
        model.add_promoter_cost(128, 18_000.0);
        model.run(30_000);
        println!(
            "resend_factor {resend_factor}: {} moves, peak {:.2}",
            model.started.len(),
            model.compute_peak_ratio()
        );
        model.compute_peak_ratio() < 1.5 && model.started.iter().all(|route| route.source == ShardId(1))
    };
    assert_eq!([0.0, 1.0, 2.5].map(run_sale), [true; 3]);
}

#[test]
fn shard_that_catches_up_after_resends_during_an_overload_is_left_alone() {
    for resend_factor in [0.0, 1.0, 2.5] {
        let mut model = Model::with_zipf_wallets(16, 400_000.0);
        model.uneven_shards = Some(UnevenShards::new(vec![60_000.0; 16], &model.costs));
        for (capacity, duration_ms) in [(60_000.0, 10_000), (12_000.0, 30_000), (60_000.0, 40_000)] {
            let shards = model.uneven_shards.as_mut().unwrap();
            (shards.capacities[1], shards.resend_factor) = (capacity, resend_factor);
            model.run(duration_ms);
        }
        assert_eq!(model.started.len(), 0, "resend_factor {resend_factor}");
    }
}

/// The bug is open: `journal/bugs/small-sale-hidden-by-overload.md`.
#[test]
#[should_panic(expected = "the sale was not spread")]
fn small_sale_is_spread_while_another_shard_refuses_most_of_its_wallets() {
    let mut model = Model::new(32, 400_000.0);
    let mut capacities = vec![25_000.0; 32];
    capacities[2] = 4000.0;
    model.uneven_shards = Some(UnevenShards::new(capacities, &model.costs));
    model.run(10_000);
    model.add_promoter_cost(128, 17_000.0);
    model.run(30_000);
    assert!(model.compute_peak_ratio() < 1.5, "the sale was not spread");
}

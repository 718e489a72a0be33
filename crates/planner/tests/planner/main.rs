//! The planner against a model of load and moves.

#![allow(clippy::unwrap_used)]

mod bots;
mod model;
mod overload;
mod queues;
mod sales;
mod shard_changes;
mod slow_shards;
mod stalls;
mod steps;
mod stopped_shards;
mod uneven_shards;
mod whole_steps;

use std::collections::BTreeSet;

use model::Model;
use mojave_planner::spread_buckets;
use mojave_types::{BucketId, ShardId};

fn count_promoter_moves(model: &Model, bucket_count: usize) -> usize {
    let buckets = model.list_promoter_buckets(bucket_count);
    model.started.iter().filter(|route| buckets.contains(&route.bucket)).count()
}

#[test]
fn even_load_causes_no_plan_at_any_rate() {
    for (shard_count, total_cost) in [(4, 0.0), (4, 100.0), (4, 1600.0), (16, 7000.0), (16, 240_000.0)] {
        let mut model = Model::new(shard_count, total_cost);
        model.run(120_000);
        assert_eq!(model.plan_count, 0, "{shard_count} shards, total cost {total_cost}");
    }
}

#[test]
fn burst_of_one_second_causes_no_plan() {
    let mut model = Model::new(4, 8000.0);
    model.run(5000);
    model.add_promoter_cost(32, 8000.0);
    model.run(1000);
    model.add_promoter_cost(32, -8000.0);
    model.run(10_000);
    assert_eq!(model.plan_count, 0);
}

#[test]
fn step_is_spread_within_five_seconds_and_then_left_alone() {
    for (shard_count, background_cost, bucket_count, promoter_cost) in
        [(4, 6900.0, 32, 1800.0), (16, 218_000.0, 128, 36_000.0)]
    {
        let mut model = Model::new(shard_count, background_cost);
        model.run(10_000);
        model.add_promoter_cost(bucket_count, promoter_cost);
        let ratio_before = model.compute_peak_ratio();
        model.run(5000);
        let (ratio, move_count) = (model.compute_peak_ratio(), model.started.len());
        println!("{shard_count} shards: peak {ratio_before:.2} to {ratio:.2} with {move_count} moves");
        assert!(ratio < 1.25, "peak ratio {ratio}");
        assert_eq!(count_promoter_moves(&model, bucket_count), move_count);

        model.run(60_000);
        model.add_promoter_cost(bucket_count, -promoter_cost);
        model.run(60_000);
        assert_eq!(model.started.len(), move_count);
    }
}

#[test]
fn ramp_moves_few_buckets_at_a_time_and_each_at_most_once() {
    let mut model = Model::new(16, 230_000.0);
    let mut worst_ratio: f64 = 0.0;
    for _ in 0..120 {
        model.add_promoter_cost(128, 300.0);
        model.run(1000);
        worst_ratio = worst_ratio.max(model.compute_peak_ratio());
    }
    let (move_count, promoter_count) = (model.started.len(), count_promoter_moves(&model, 128));
    println!(
        "{} plans, {move_count} moves, {promoter_count} of the promoter, peak {worst_ratio:.2}, at most {} at once",
        model.plan_count, model.max_concurrent_count
    );
    assert!(model.max_concurrent_count <= 10, "{} moves at once", model.max_concurrent_count);
    assert!(worst_ratio < 1.4, "peak ratio {worst_ratio}");
    assert!(promoter_count * 10 >= move_count * 9);
    assert_eq!(model.started.iter().map(|route| route.bucket).collect::<BTreeSet<_>>().len(), move_count);
}

/// The on-sale at 300,000 requests/s, on machines so busy that moves are slow.
#[test]
fn ramp_that_outruns_the_smallest_plans_gets_no_large_one() {
    for (move_ms, max_ratio) in [(1500, 1.27), (4000, 1.42), (7000, 1.55)] {
        let mut model = Model::with_zipf_wallets(16, 1_150_000.0);
        model.move_ms = move_ms;
        let mut worst_ratio: f64 = 0.0;
        for _ in 0..120 {
            model.costs.iter_mut().for_each(|cost| *cost *= 0.9995);
            model.add_promoter_cost(128, 1800.0);
            model.run(1000);
            worst_ratio = worst_ratio.max(model.compute_peak_ratio());
        }
        let (move_count, concurrent_count) = (model.started.len(), model.max_concurrent_count);
        println!(
            "moves of {move_ms} ms: peak {worst_ratio:.2}, {move_count} moves, at most {concurrent_count} at once"
        );
        assert!(worst_ratio < max_ratio && concurrent_count <= 20 && move_count <= 128);
    }
}

#[test]
fn step_during_a_ramp_is_spread_within_five_seconds() {
    let mut model = Model::new(16, 230_000.0);
    for _ in 0..25 {
        model.add_promoter_cost(128, 300.0);
        model.run(1000);
    }
    model.add_promoter_cost(128, 28_000.0);
    model.run(5000);
    assert!(model.compute_peak_ratio() < 1.25, "peak ratio {}", model.compute_peak_ratio());
}

#[test]
fn bucket_too_hot_to_move_stays_and_its_neighbors_move() {
    let mut model = Model::new(16, 160_000.0);
    model.add_promoter_cost(1, 25_000.0);
    let ratio_before = model.compute_peak_ratio();
    model.run(60_000);
    assert_eq!(count_promoter_moves(&model, 1), 0);
    assert!(model.compute_peak_ratio() < 0.8 * ratio_before);
    assert!(model.started.iter().all(|route| route.source == ShardId(1)));
}

#[test]
fn one_hot_account_does_not_empty_its_shard() {
    for shard_count in [2, 4, 8, 16] {
        // The two phases of `workloads/hot-account.toml`, and the first at lower rates, where noise dominates.
        for (wallet_cost, account_cost) in
            [(75_000.0, 25_000.0), (25_000.0, 75_000.0), (15_000.0, 5000.0), (3000.0, 1000.0)]
        {
            let mut model = Model::with_zipf_wallets(shard_count, wallet_cost);
            model.add_promoter_cost(1, account_cost);
            model.run(40_000);
            let move_count = model.started.len();
            println!("{shard_count} shards, account cost {account_cost}: {move_count} moves");
            assert!(move_count <= 20, "{shard_count} shards: {move_count} moves");
        }
    }
}

#[test]
fn load_on_every_bucket_of_one_shard_is_spread() {
    let mut model = Model::new(4, 60_000.0);
    model.run(5000);
    model.add_promoter_cost(1024, 40_000.0);
    model.run(30_000);
    assert!(model.compute_peak_ratio() < 1.15, "peak ratio {}", model.compute_peak_ratio());
}

#[test]
fn moves_start_in_descending_order_of_relief_per_byte() {
    let mut model = Model::new(4, 80_000.0);
    let buckets = model.list_promoter_buckets(8);
    buckets
        .iter()
        .enumerate()
        .for_each(|(index, bucket)| model.sizes[bucket.index()] = (8 - index as u64) << 25);
    model.add_promoter_cost(8, 160_000.0);
    model.run(5000);
    let sizes: Vec<_> = model.started.iter().map(|route| model.sizes[route.bucket.index()]).collect();
    assert!(sizes.len() >= 6 && sizes[..6].is_sorted(), "{sizes:?}");
}

#[test]
fn two_very_hot_buckets_are_separated() {
    let mut model = Model::new(16, 160_000.0);
    model.add_promoter_cost(2, 50_000.0);
    model.run(60_000);
    assert_eq!(count_promoter_moves(&model, 2), 1);
}

#[test]
fn small_bucket_is_preferred_to_an_equally_hot_large_one() {
    let mut model = Model::new(4, 8000.0);
    model.add_promoter_cost(8, 4000.0);
    model.sizes[1] = 3 << 30;
    model.run(20_000);
    assert!(model.compute_peak_ratio() < 1.25);
    assert!(model.started.iter().all(|route| route.bucket != BucketId(1)));
}

#[test]
fn shard_that_is_down_gets_no_buckets() {
    let mut model = Model::new(4, 8000.0);
    model.run(5000);
    model.down_shard = Some(ShardId(2));
    model.run(20_000);
    assert_eq!(model.plan_count, 0);
    model.add_promoter_cost(32, 4000.0);
    model.run(10_000);
    assert!(!model.started.is_empty() && model.started.iter().all(|route| route.destination != ShardId(2)));
}

#[test]
fn stuck_moves_are_aborted_and_their_destination_is_avoided() {
    let mut model = Model::new(4, 8000.0);
    model.stuck_shard = Some(ShardId(2));
    model.add_promoter_cost(32, 4000.0);
    model.run(10_000);
    let stuck_count = model.build_view().moves.len();
    model.run(45_000);
    assert!(stuck_count > 0);
    assert_eq!((model.abort_count, model.build_view().moves.len()), (stuck_count, 0));
}

#[test]
fn spread_evens_out_counts_and_leaves_pinned_buckets() {
    let model = Model::new(4, 0.0);
    let buckets = model.list_promoter_buckets(10);
    let mut view = model.build_view();
    view.pinned = buckets[8..].to_vec();
    let shards: Vec<_> = model.network.shards().collect();
    let routes = spread_buckets(&model.network, &view, &buckets, &shards[..3]);
    assert!(routes.len() == 6 && routes.iter().all(|route| route.destination != ShardId(3)));
    let routes = spread_buckets(&model.network, &view, &buckets, &shards);
    assert_eq!(routes.len(), 7);
    for route in routes {
        assert!(!view.pinned.contains(&route.bucket));
        view.ownership.owners[route.bucket.index()] = route.destination;
    }
    assert_eq!(spread_buckets(&model.network, &view, &buckets, &shards), []);
}

#[test]
fn step_is_spread_while_ledger_time_stands_still() {
    let mut model = Model::new(4, 6900.0);
    model.frozen_time_ms = Some(model.build_view().ledger_time_ms);
    model.run(10_000);
    model.add_promoter_cost(32, 1800.0);
    model.run(5000);
    assert!(model.compute_peak_ratio() < 1.25, "peak ratio {}", model.compute_peak_ratio());
}

#[test]
fn stuck_move_is_aborted_while_ledger_time_stands_still() {
    let mut model = Model::new(4, 6900.0);
    model.stuck_shard = Some(ShardId(2));
    model.run(10_000);
    model.add_promoter_cost(32, 1800.0);
    model.run(5000);
    model.frozen_time_ms = Some(model.build_view().ledger_time_ms);
    model.run(45_000);
    assert!(model.abort_count > 0 && model.build_view().moves.is_empty());
}

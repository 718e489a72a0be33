//! The first plan places the whole of a step, however little of it the reports show.

use mojave_types::{BucketId, ShardId};

use crate::model::Model;
use crate::overload::count_by_owner;
use crate::uneven_shards::UnevenShards;

/// Runs a step on `buckets` that saturates their shard, together with a fourfold rise of all traffic. Returns how many of
/// them each shard owns after the first plan.
fn run_saturating_step(model: &mut Model, buckets: &[BucketId], resend_factor: f64) -> Vec<usize> {
    let shard_count = model.network.shard_count();
    model.costs.iter_mut().for_each(|cost| *cost /= 4.0);
    model.run(5000);
    model.costs.iter_mut().for_each(|cost| *cost *= 4.0);
    let wallet_cost: f64 = model.costs.iter().sum();
    let mut shards =
        UnevenShards::new(vec![2.5 * wallet_cost / shard_count as f64; shard_count], &model.costs);
    shards.resend_factor = resend_factor;
    model.uneven_shards = Some(shards);
    buckets.iter().for_each(|bucket| model.costs[bucket.index()] += 0.7 * wallet_cost / buckets.len() as f64);
    assert!(model.measure_detection_ms() <= 2000);
    let mut counts = count_by_owner(model, buckets);
    assert!(model.started.len() <= buckets.len());
    for route in model.started.iter().filter(|route| buckets.contains(&route.bucket)) {
        counts[route.source.index()] -= 1;
        counts[route.destination.index()] += 1;
    }
    counts
}

#[test]
fn first_plan_divides_a_saturating_step_evenly() {
    let mut is_even = true;
    for (shard_count, source, wallet_cost) in
        [(4, 1, 30_000.0), (6, 0, 60_000.0), (6, 3, 60_000.0), (16, 1, 500_000.0)]
    {
        for (seed, resend_factor) in [(1, 0.0), (2, 1.0), (3, 2.5)] {
            let mut model = Model::with_zipf_wallets(shard_count, wallet_cost);
            model.set_seed(seed);
            let buckets = Vec::from_iter((0..128).map(|index| BucketId(source + index * shard_count)));
            let counts = run_saturating_step(&mut model, &buckets, resend_factor);
            println!("{shard_count} shards, resend_factor {resend_factor}: {counts:?}");
            model.run(2000);
            println!("{} plans, peak {:.2}", model.plan_count, model.compute_peak_ratio());
            is_even &= model.plan_count == 1 && model.compute_peak_ratio() < 1.1;
        }
    }
    assert!(is_even);
}

#[test]
fn fee_account_stays_and_drives_no_bucket_off_its_shard() {
    for fee_shard in [ShardId(0), ShardId(1), ShardId(4)] {
        let fee_bucket = BucketId(4086 + fee_shard.0);
        let mut model = Model::with_zipf_wallets(6, 60_000.0).with_fees(fee_bucket);
        let buckets = model.list_promoter_buckets(128);
        run_saturating_step(&mut model, &buckets, 1.0);
        for _ in 0..20 {
            model.costs[fee_bucket.index()] += 300.0;
            model.run(500);
        }
        model.run(30_000);
        assert!(model.started.iter().all(|route| route.bucket != fee_bucket && route.source == ShardId(1)));
    }
}

/// The first reports of a sale have hardly any of its fees, which follow the confirmations.
#[test]
fn first_plan_leaves_room_for_the_fees_of_a_step() {
    for (shard_count, wallet_cost, expected_counts) in [(6, 60_000.0, 8..=15), (16, 500_000.0, 0..=1)] {
        let mut model =
            Model::with_zipf_wallets(shard_count, wallet_cost).with_fees(BucketId(4 + 250 * shard_count));
        let buckets = model.list_promoter_buckets(128);
        let counts = run_saturating_step(&mut model, &buckets, 1.0);
        assert!(expected_counts.contains(&counts[4]), "{counts:?}");
        let max_count = 128 / usize::from(shard_count - 1) + 4;
        assert!(counts.iter().all(|count| *count <= max_count), "{counts:?}");
        // Without fees after all, the division is still even enough.
        model.run(30_000);
        assert_eq!(model.plan_count, 1, "{shard_count} shards");
    }
}

#[test]
fn step_is_planned_from_its_senders_although_its_shard_reports_nothing() {
    let mut model = Model::with_zipf_wallets(6, 16_000.0);
    model.run(10_000);
    model.silent_shard = Some(ShardId(1));
    let buckets = model.list_promoter_buckets(128);
    for cost in [6000, 12_000] {
        assert_eq!(model.plan_count, 0);
        model.report_inflows(&buckets, cost);
        model.run(250);
    }
    model.run(2000);
    let counts = count_by_owner(&model, &buckets);
    assert!(model.plan_count == 1 && counts.iter().all(|count| (19..=24).contains(count)), "{counts:?}");
}

#[test]
fn new_planner_sees_a_step_on_a_shard_that_reports_a_general_rise_first() {
    let mut model = Model::with_zipf_wallets(6, 16_000.0);
    model.run(2000);
    model.scale_shard_cost(ShardId(1), 4.0);
    model.add_promoter_cost(128, 16_000.0);
    assert!(model.measure_detection_ms() <= 1000);
}

#[test]
fn step_with_few_requests_per_bucket_is_divided_by_one_plan() {
    for promoter_cost in [4000.0, 6000.0] {
        let mut model = Model::with_zipf_wallets(5, 8000.0);
        model.run(10_000);
        model.add_promoter_cost(128, promoter_cost);
        model.measure_detection_ms();
        let move_count = crate::count_promoter_moves(&model, 128);
        assert!((92..=112).contains(&move_count), "promoter_cost {promoter_cost}: {move_count} moves");
    }
}

#[test]
fn incomplete_plan_is_completed_in_an_overload_while_its_moves_run() {
    let mut model = Model::with_zipf_wallets(6, 60_000.0);
    model.move_ms = 8000;
    model.run(10_000);
    let buckets = model.list_promoter_buckets(128);
    model.set_refusals(&buckets, 10_000);
    model.add_promoter_cost(64, 20_000.0);
    model.measure_detection_ms();
    model.run(500);
    buckets[64..].iter().for_each(|bucket| model.costs[bucket.index()] += 300.0);
    assert!(model.measure_detection_ms() <= 1500);
}

#[test]
fn saturating_step_on_every_bucket_of_a_shard_is_divided_by_one_plan() {
    let mut model = Model::with_zipf_wallets(32, 500_000.0);
    let buckets = model.list_promoter_buckets(128);
    model.run(5000);
    let counts = run_saturating_step(&mut model, &buckets, 1.0);
    assert!(counts.iter().all(|count| *count <= 8), "{counts:?}");
}

#[test]
fn stopped_shard_gets_no_bucket_although_others_send_to_it() {
    let (mut model, stopped_shard) = (Model::with_zipf_wallets(4, 16_000.0), ShardId(3));
    model.run(10_000);
    model.down_shard = Some(stopped_shard);
    for step in 0..60 {
        if step == 40 {
            model.add_promoter_cost(128, 30_000.0);
        }
        model.report_inflows(&[BucketId(stopped_shard.0)], 200);
        model.run(250);
    }
    let destinations =
        std::collections::BTreeSet::from_iter(model.started.iter().map(|route| route.destination));
    assert_eq!(destinations, [ShardId(0), ShardId(2)].into());
}

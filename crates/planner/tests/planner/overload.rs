//! Demand that exceeds what the shards execute.

use mojave_types::{BUCKET_COUNT, BucketId};

use crate::model::Model;

pub fn count_by_owner(model: &Model, buckets: &[BucketId]) -> Vec<usize> {
    let (ownership, mut counts) = (model.build_view().ownership, vec![0; model.network.shard_count()]);
    buckets.iter().for_each(|bucket| counts[ownership.get_owner(*bucket).index()] += 1);
    counts
}

#[test]
fn uniform_overload_on_unequal_shards_and_its_backlog_cause_no_plan() {
    let mut model = Model::with_zipf_wallets(4, 40_000.0);
    model.run(5000);
    model.set_refusals(&(0..BUCKET_COUNT as u16).map(BucketId).collect::<Vec<_>>(), 40_000);
    for factors in [[10.0, 7.0, 9.0, 4.0], [3.0, 10.0, 6.0, 6.0]] {
        model.run_scaled(&factors, 10_000);
    }
    model.set_refusals(&[], 0);
    model.run_scaled(&[8.0, 1.5, 1.5, 6.0], 15_000);
    model.run(20_000);
    assert_eq!(model.plan_count, 0);
}

#[test]
fn overloaded_account_stays_although_its_reports_vary() {
    let mut model = Model::with_zipf_wallets(4, 100_000.0);
    model.run(5000);
    model.set_refusals(&model.list_promoter_buckets(1), 30_000);
    for account_cost in [50_000.0, 50_000.0, 8000.0, 50_000.0, 20_000.0].repeat(8) {
        // Its own shard's customers need no channel, so more of their payments pass.
        model.add_promoter_cost(1, account_cost / 2.5);
        model.run_scaled(&[1.0, 2.5, 1.0, 1.0], 500);
        model.add_promoter_cost(1, -account_cost / 2.5);
    }
    assert_eq!(model.started, []);
}

#[test]
fn overloaded_account_does_not_hide_a_sale_on_another_shard() {
    let mut model = Model::new(4, 100_000.0);
    model.costs[2] += 100_000.0;
    model.set_refusals(&[BucketId(2)], 300_000);
    model.run(10_000);
    model.add_promoter_cost(30, 60_000.0);
    model.run(5000);
    let counts = count_by_owner(&model, &model.list_promoter_buckets(30));
    assert!(counts[1] <= 11 && counts[2] == 0, "{counts:?}");
}

#[test]
fn sale_beyond_the_capacity_is_spread_by_one_plan() {
    let mut model = Model::with_zipf_wallets(6, 40_000.0);
    model.run(10_000);
    let buckets = model.list_promoter_buckets(128);
    model.add_promoter_cost(128, 8000.0);
    model.set_refusals(&buckets, 100_000);
    model.run_scaled(&[3.0, 7.0, 3.0, 3.0, 3.0, 3.0], 1500);
    model.run(2000);
    let counts = count_by_owner(&model, &buckets);
    assert!(model.plan_count == 1 && counts.iter().all(|count| (18..=30).contains(count)), "{counts:?}");
}

#[test]
fn overloading_sale_on_every_bucket_of_a_shard_is_spread() {
    let mut model = Model::new(32, 400_000.0);
    model.run(5000);
    let buckets = model.list_promoter_buckets(128);
    model.add_promoter_cost(128, 80_000.0);
    model.set_refusals(&buckets, 100_000);
    model.run(5000);
    assert!(count_by_owner(&model, &buckets)[1] < 32);
}

#[test]
fn reads_alone_make_a_shard_hot() {
    let mut model = Model::new(4, 40_000.0);
    model.run(5000);
    let buckets = model.list_promoter_buckets(32);
    for demand in &mut model.demands {
        demand.read_costs = buckets.iter().map(|bucket| (*bucket, 600)).collect();
    }
    model.run(20_000);
    let counts = count_by_owner(&model, &buckets);
    assert!(counts.iter().all(|count| (6..=10).contains(count)), "{counts:?}");
}

#[test]
fn opening_of_one_event_moves_no_ordinary_bucket() {
    for (seller_cost, refused_cost) in [(20_000.0, 0), (20_000.0, 100_000), (60_000.0, 100_000)] {
        let mut model = Model::with_zipf_wallets(6, 40_000.0);
        model.run(5000);
        model.costs.iter_mut().for_each(|cost| *cost *= 6.0);
        model.add_promoter_cost(1, seller_cost);
        model.set_refusals(&model.list_promoter_buckets(1), refused_cost);
        model.run(2000);
        model.set_refusals(&[], 0);
        model.run(43_000);
        assert_eq!(model.started.len(), 0, "seller_cost {seller_cost}, refused_cost {refused_cost}");
    }
}

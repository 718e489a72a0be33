//! Sales whose opening time is known.

use mojave_types::{BUCKET_COUNT, BucketId};

use crate::model::Model;

#[test]
fn sale_is_spread_before_it_opens_and_needs_no_plan_then() {
    // The on-sale, the same seats from few accounts, and a quiet network.
    for (bucket_count, wallet_cost) in [(128, 218_000.0), (16, 218_000.0), (128, 2000.0), (128, 20.0)] {
        let mut model = Model::with_zipf_wallets(16, wallet_cost);
        let buckets = model.list_promoter_buckets(bucket_count);
        model.announce_sale(&buckets, 2_000_000 / bucket_count as u32, 150_000);
        model.run(29_000);
        assert_eq!(model.plan_count, 0);
        model.run(121_000);
        let move_count = model.started.len();
        let other_count = model.started.iter().filter(|route| !buckets.contains(&route.bucket)).count();
        assert!(other_count * 10 <= move_count, "{other_count} of {move_count} moves are of other buckets");

        model.costs.iter_mut().for_each(|cost| *cost *= 218_000.0 / wallet_cost);
        model.add_promoter_cost(bucket_count, 36_000.0);
        let ratio = model.compute_peak_ratio();
        model.run(20_000);
        let later_count = model.started.len() - move_count;
        println!("{bucket_count} buckets: {move_count} moves, peak {ratio:.2}, {later_count} later moves");
        assert!(ratio < 1.2 && later_count <= 10);
    }
}

#[test]
fn small_sale_moves_nothing() {
    let mut model = Model::with_zipf_wallets(16, 218_000.0);
    model.announce_sale(&model.list_promoter_buckets(16), 1000, 60_000);
    model.run(70_000);
    assert_eq!(model.plan_count, 0);
}

#[test]
fn fake_sales_in_every_bucket_do_not_hide_a_step() {
    let mut model = Model::with_zipf_wallets(16, 218_000.0);
    let buckets: Vec<_> = (0..BUCKET_COUNT as u16).map(BucketId).collect();
    model.announce_sale(&buckets, u32::MAX, 100_000);
    model.run(10_000);
    assert_eq!(model.plan_count, 0);
    model.add_promoter_cost(128, 36_000.0);
    model.run(5000);
    assert!(model.compute_peak_ratio() < 1.3, "peak ratio {}", model.compute_peak_ratio());
}

#[test]
fn sale_is_spread_on_an_idle_network_whose_ledger_time_stands_still() {
    let mut model = Model::new(4, 0.0);
    model.frozen_time_ms = Some(model.build_view().ledger_time_ms);
    model.announce_sale(&model.list_promoter_buckets(32), 2000, 3_600_000);
    model.skip_time(3_470_000);
    model.run(9000);
    assert_eq!(model.plan_count, 0);
    model.run(130_000);
    assert_eq!((model.plan_count, model.started.len()), (1, 24));
}

#[test]
fn sale_of_one_account_moves_nothing() {
    let mut model = Model::new(4, 0.0);
    model.announce_sale(&model.list_promoter_buckets(1), 180_000, 60_000);
    model.run(70_000);
    assert_eq!(model.plan_count, 0);
}

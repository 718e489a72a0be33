//! Bots make a third of the buckets of every shard hot, as in `workloads/bots.toml`.

use mojave_types::{BUCKET_COUNT, BucketId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::count_promoter_moves;
use crate::model::{Model, STEP_MS};

const BOT_COUNT: usize = 2000;
const BOT_COST: f64 = 250.0;
const RISE_STEP_COUNT: u64 = 8;

/// Runs a sale on `bucket_count` buckets with a Zipf exponent of 0.6, which rises to `seller_cost` in 2 s. The shards see the
/// sale and the bots up to 1 s apart, and `seed` selects their order.
fn run_sale(shard_count: u16, bot_count: usize, bucket_count: usize, seller_cost: f64, seed: u64) -> Model {
    let (mut model, mut rng) =
        (Model::with_zipf_wallets(shard_count, 33_000.0), ChaCha8Rng::seed_from_u64(seed));
    model.set_seed(seed);
    model.run(10_000);
    let bots = Vec::from_iter((0..bot_count).map(|_| BucketId(rng.random_range(0..BUCKET_COUNT as u16))));
    let sellers = model.list_promoter_buckets(bucket_count);
    let weights = Vec::from_iter((1..=bucket_count).map(|rank| (rank as f64).powf(-0.6)));
    let cost_per_weight = seller_cost / weights.iter().sum::<f64>() / RISE_STEP_COUNT as f64;
    let get_start_step =
        |bucket: &BucketId| [0, 2, 4, 3][(usize::from(bucket.0 % shard_count) + seed as usize) % 4];
    for step in 0..4 + RISE_STEP_COUNT {
        for bucket in bots.iter().filter(|bucket| get_start_step(bucket) == step) {
            model.costs[bucket.index()] += BOT_COST;
        }
        for (bucket, weight) in sellers.iter().zip(&weights) {
            if (get_start_step(bucket)..get_start_step(bucket) + RISE_STEP_COUNT).contains(&step) {
                model.costs[bucket.index()] += weight * cost_per_weight;
            }
        }
        model.set_refusals(&sellers, seller_cost as usize / 3);
        model.run(STEP_MS);
    }
    model.run(12_000);
    println!(
        "{shard_count} shards, {bot_count} bots, {bucket_count} buckets with {seller_cost}, seed {seed}: {} plans, {} moves, {} of the seller, peak {:.2}",
        model.plan_count,
        model.started.len(),
        count_promoter_moves(&model, bucket_count),
        model.compute_peak_ratio()
    );
    model
}

#[test]
fn sale_on_few_buckets_moves_no_bucket_of_the_bots() {
    let cases = [(4, 80_000.0), (4, 160_000.0), (8, 160_000.0)];
    let models = Vec::from_iter(cases.into_iter().flat_map(|(shard_count, seller_cost)| {
        (0..4).map(move |seed| run_sale(shard_count, BOT_COUNT, 8, seller_cost, seed))
    }));
    for model in models {
        assert_eq!(model.started.len(), count_promoter_moves(&model, 8));
        assert!(model.started.len() >= 4);
    }
}

#[test]
fn bots_alone_cause_no_plan() {
    let plan_counts = [0, 1, 2, 3].map(|seed| run_sale(4, BOT_COUNT, 8, 0.0, seed).plan_count);
    assert_eq!(plan_counts, [0; 4]);
}

#[test]
fn tail_of_a_sale_on_many_buckets_is_spread_with_and_without_bots() {
    let cases = [(0, 160_000.0), (BOT_COUNT, 160_000.0), (BOT_COUNT, 80_000.0)];
    let ratios = cases.map(|(bot_count, seller_cost)| {
        [0, 1, 2, 3].map(|seed| run_sale(4, bot_count, 128, seller_cost, seed).compute_peak_ratio())
    });
    assert!(ratios.as_flattened().iter().all(|ratio| *ratio < 1.15), "{ratios:?}");
}

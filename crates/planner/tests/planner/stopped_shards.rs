//! No move involves a shard that does not run, whatever the loads suggest.

use std::collections::BTreeSet;

use mojave_types::{BUCKET_COUNT, BucketId, ShardId};

use crate::model::Model;

/// Starts a sale on shard 1, and returns the destinations of its buckets. Other shards keep sending to `paid_buckets`.
fn run_sale(model: &mut Model, paid_buckets: &[BucketId]) -> BTreeSet<u16> {
    let ownership = model.build_view().ownership;
    let buckets = (0..BUCKET_COUNT as u16).map(BucketId);
    let buckets =
        Vec::from_iter(buckets.filter(|bucket| ownership.get_owner(*bucket) == ShardId(1)).take(128));
    model.started.clear();
    for step in 0..80 {
        if step == 40 {
            buckets.iter().for_each(|bucket| model.costs[bucket.index()] += 250.0);
        }
        model.report_inflows(paid_buckets, 200 * paid_buckets.len());
        model.run(250);
    }
    let routes = model.started.iter().filter(|route| buckets.contains(&route.bucket));
    routes.map(|route| route.destination.0).collect()
}

#[test]
fn stopped_added_shard_gets_no_bucket_until_it_runs() {
    let mut model = Model::with_zipf_wallets(3, 16_000.0);
    model.add_shard();
    model.down_shard = Some(ShardId(3));
    assert_eq!(run_sale(&mut model, &[]), [0, 2].into());
    assert!(model.started.iter().all(|route| route.destination != ShardId(3)));
    model.down_shard = None;
    model.run(20_000);
    assert!(model.build_view().ownership.owners.contains(&ShardId(3)));
}

#[test]
fn stopped_shard_gets_no_bucket_after_another_was_drained() {
    let mut model = Model::with_zipf_wallets(4, 16_000.0);
    model.change_governance(|governance| _ = governance.draining_shards.insert(ShardId(2)));
    model.run(60_000);
    model.down_shard = Some(ShardId(3));
    assert_eq!(run_sale(&mut model, &[BucketId(3)]), [0].into());
}

#[test]
fn stopped_shard_of_two_gets_no_bucket_until_it_runs() {
    let mut model = Model::with_zipf_wallets(2, 16_000.0);
    model.run(5000);
    model.down_shard = Some(ShardId(0));
    assert_eq!(run_sale(&mut model, &[]), [].into());
    model.down_shard = None;
    assert_eq!(run_sale(&mut model, &[]), [0].into());
}

#[test]
fn shard_whose_validators_are_cut_off_from_each_other_gets_no_bucket() {
    let mut model = Model::with_zipf_wallets(4, 16_000.0);
    model.partitioned_shard = Some(ShardId(3));
    assert_eq!(run_sale(&mut model, &[BucketId(3)]), [0, 2].into());
}

#[test]
fn running_shard_whose_load_is_unknown_gets_no_bucket() {
    let mut model = Model::with_zipf_wallets(4, 16_000.0);
    model.silent_shard = Some(ShardId(3));
    assert_eq!(run_sale(&mut model, &[]), [0, 2].into());
}

#[test]
fn stopped_shard_is_not_drained() {
    let mut model = Model::new(4, 0.0);
    model.change_governance(|governance| _ = governance.draining_shards.insert(ShardId(2)));
    model.down_shard = Some(ShardId(2));
    model.run(5000);
    assert_eq!(model.started, []);
}

/// Its validators answer the planner, but its reports do not reach shard 0.
#[test]
fn isolated_shard_gets_no_bucket_although_others_send_to_it() {
    let mut model = Model::with_zipf_wallets(4, 16_000.0);
    model.run(10_000);
    model.silent_shard = Some(ShardId(3));
    assert_eq!(run_sale(&mut model, &[BucketId(3)]), [0, 2].into());
}

//! The planner fills an added shard and empties a draining one.

use mojave_types::{BUCKET_COUNT, ShardId};

use crate::model::Model;

fn count_buckets(model: &Model) -> Vec<usize> {
    let owners = model.build_view().ownership.owners;
    model.network.shards().map(|shard| owners.iter().filter(|owner| **owner == shard).count()).collect()
}

#[test]
fn added_shard_gets_its_share_and_a_draining_one_loses_everything() {
    for total_cost in [0.0, 60_000.0] {
        let mut model = Model::with_zipf_wallets(4, total_cost);
        model.add_shard();
        model.run(60_000);
        let counts = count_buckets(&model);
        assert!(counts[4] >= BUCKET_COUNT / 5 * 9 / 10, "{counts:?}");
        model.change_governance(|governance| _ = governance.draining_shards.insert(ShardId(2)));
        model.run(60_000);
        assert_eq!(count_buckets(&model)[2], 0);
        let move_count = model.started.len();
        model.run(60_000);
        assert_eq!(model.started.len(), move_count);
    }
}

#[test]
fn added_shard_that_completes_no_move_gets_one_move_at_a_time() {
    let mut model = Model::new(2, 0.0);
    model.add_shard();
    model.stuck_shard = Some(ShardId(2));
    model.run(120_000);
    assert_eq!(model.max_concurrent_count, 1);
}

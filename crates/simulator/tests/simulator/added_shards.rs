//! Shards are added under load, to one shard and to an upgraded network, and across handovers and crashes.

use mojave_simulator::{Counter, Scenario, World};
use rayon::prelude::*;

use crate::support::{Script, TestResult, get_validator_id};

fn add_shard(script: &mut Script) -> Result<u16, String> {
    let shard = script.start_addition();
    script.run_until("the addition", World::is_addition_complete).map(|()| shard.0)
}

#[test]
fn added_shards_take_buckets_and_survive_a_restart_of_every_validator() -> TestResult {
    [1, 2].into_par_iter().try_for_each(|shard_count| {
        let mut script = Script::start(Scenario::create_quiet(shard_count, 4))?;
        let old_request = script.sign_transfer(1, 2, 1);
        let old_outcome = script.settle(&old_request)?;
        script.start_traffic();
        for bucket in [1, 2] {
            let shard = add_shard(&mut script)?;
            script.move_bucket(bucket, bucket % shard_count, shard)?;
        }
        let nodes = Vec::from_iter(script.get_network().shards().flat_map(|shard| script.list_nodes(shard)));
        script.restart(nodes)?;
        assert_eq!(script.settle(&old_request)?.status(), old_outcome.status());
        script.finish()
    })
}

#[test]
fn added_shard_follows_earlier_handovers_and_replaces_its_own_members() -> TestResult {
    let mut script = Script::start(Scenario::create_quiet(2, 4))?;
    script.start_traffic();
    script.start_replacement(&[get_validator_id(1, 2)]);
    script.run_until("the first replacement", World::is_replacement_complete)?;
    let shard = add_shard(&mut script)?;
    script.move_bucket(1, 1, shard)?;
    script.start_replacement(&[get_validator_id(shard, 0), get_validator_id(1, 1)]);
    script.run_until("the second replacement", World::is_replacement_complete)?;
    script.move_bucket(1, shard, 0)?;
    script.finish()
}

#[test]
fn restore_at_any_time_of_an_addition_continues_with_the_shards_of_its_cut() -> TestResult {
    let restore_at = |step: u64| {
        let mut script = Script::start(Scenario { seed: step, ..Scenario::create_quiet(1, 4) })?;
        script.transfer(0, 1, 1)?;
        let shard = script.start_addition();
        script.run_for(step * 40_000)?;
        script.restore_network()?;
        assert_eq!(script.get_count(Counter::Restores), 1);
        script.run_until("the addition", World::is_addition_complete)?;
        script.move_bucket(1, 0, shard.0)?;
        script.finish()
    };
    (0..24)
        .into_par_iter()
        .try_for_each(|step| restore_at(step).map_err(|error| format!("step {step}: {error}")))
}

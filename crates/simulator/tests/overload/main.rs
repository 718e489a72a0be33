//! Loads beyond the capacity of simulated cores, and commits that become slow. Each limit is in simulated time.

mod load;

use mojave_simulator::{Fault, Scenario};
use mojave_types::ShardId;

use self::load::{HOT_SHARD, Load, MILLISECOND, SECOND, TestResult, create_scenario};

/// The network takes about 6,300 payments/s.
fn assert_uniform_overload_is_shed(rate_per_s: u64) -> TestResult {
    let mut load = Load::start(create_scenario(2, 4))?;
    (0..2).for_each(|shard| load.slow_down_shard(ShardId(shard), 40));
    load.run_phase(3, 3000, 0)?;
    load.run_phase(8, rate_per_s, 0)?;
    load.run_phase(8, 3000, 0)?;
    load.world.run_for(SECOND)?;
    load.print_timeline("uniform");
    assert!(load.measure_goodput(4..11) > 5700);
    assert!(load.measure_max_completion_ms(0..20) < 2000);
    assert!(load.measure_p99_ms(16..19) < load.measure_p99_ms(1..2) * 3 / 2);
    assert!(load.measure_goodput(16..19) > 3150, "the backlog starves");
    Ok(())
}

#[test]
fn twice_the_capacity_keeps_the_goodput_and_latency_recovers() -> TestResult {
    assert_uniform_overload_is_shed(13_000)
}

#[test]
fn five_times_the_capacity_keeps_the_goodput_and_latency_recovers() -> TestResult {
    assert_uniform_overload_is_shed(32_000)
}

/// The network takes about 4,000 payments/s for the hot account beside the 800 others.
fn assert_hot_account_is_shed(hot_rate_per_s: u64) -> TestResult {
    let mut load = Load::start(create_scenario(4, 4))?;
    (0..4)
        .map(ShardId)
        .for_each(|shard| load.slow_down_shard(shard, if shard == HOT_SHARD { 60 } else { 15 }));
    load.run_phase(3, 800, 0)?;
    load.run_phase(10, 800, hot_rate_per_s)?;
    load.run_phase(8, 800, 0)?;
    load.world.run_for(SECOND)?;
    load.print_timeline("hot account");
    assert!(load.measure_goodput(5..13) > 4300);
    assert!(load.measure_max_completion_ms(0..22) < 2000);
    assert!(load.measure_p99_ms(3..13) < 1000);
    assert!(load.measure_p99_ms(18..21) < load.measure_p99_ms(1..2) * 3 / 2);
    Ok(())
}

#[test]
fn account_at_twice_the_capacity_keeps_the_goodput_and_delays_no_other() -> TestResult {
    assert_hot_account_is_shed(9000)
}

#[test]
fn account_at_five_times_the_capacity_keeps_the_goodput_and_delays_no_other() -> TestResult {
    assert_hot_account_is_shed(22_000)
}

/// The messages of a move wait in the same channels as these payments.
#[test]
fn step_beyond_the_capacity_keeps_the_channels_of_its_shard_short() -> TestResult {
    let scenario =
        Scenario { adjust_tuning: |tuning| tuning.min_committee_window_size /= 2, ..create_scenario(4, 4) };
    let mut load = Load::start(scenario)?;
    load.slow_down_shard(HOT_SHARD, 60);
    load.run_phase(3, 800, 0)?;
    load.run_phase(4, 800, 16_000)?;
    load.print_timeline("step beyond the capacity");
    assert!(load.measure_max_completion_ms(3..7) < 900);
    assert!(load.measure_goodput(5..7) > 4300);
    Ok(())
}

#[test]
fn slow_disk_in_every_quorum_keeps_the_goodput() -> TestResult {
    let mut load = Load::start(create_scenario(1, 4))?;
    load.world.inject_fault(Fault::Crash(3))?;
    load.run_phase(3, 5000, 0)?;
    load.world.set_sync_delay(0, 400 * MILLISECOND);
    load.run_phase(18, 5000, 0)?;
    load.print_timeline("slow disk");
    assert!(load.measure_goodput(13..21) > 4500);
    load.world.finish().map(drop)
}

#[test]
fn long_round_trip_keeps_the_goodput_from_a_cold_start() -> TestResult {
    let mut load = Load::start(Scenario { base_delay: 150 * MILLISECOND, ..create_scenario(2, 4) })?;
    load.run_phase(12, 3000, 0)?;
    load.world.run_for(3 * SECOND)?;
    load.print_timeline("long round trip");
    assert!(load.measure_goodput(3..12) > 2850);
    assert!(load.measure_p99_ms(7..12) < 2200);
    load.world.finish().map(drop)
}

/// One account's payments rise from none to about ten times what its channels' windows admit at first.
#[test]
fn step_within_the_capacity_fills_the_channels_within_seconds() -> TestResult {
    let mut load = Load::start(Scenario { base_delay: 50 * MILLISECOND, ..create_scenario(4, 4) })?;
    load.run_phase(9, 800, 0)?;
    load.run_phase(4, 800, 15_000)?;
    load.run_phase(4, 800, 0)?;
    load.print_timeline("step");
    assert!(load.measure_hot_p99_ms(9..13) < 3000);
    assert!(load.measure_p99_ms(9..13) < 1000);
    Ok(())
}

/// Of five sites, that of validator i is i modulo 5.
#[test]
fn loss_of_a_site_leaves_no_segment_without_a_relayer() -> TestResult {
    for site in 0..5 {
        let mut load = Load::start(create_scenario(3, 10))?;
        load.run_phase(2, 600, 0)?;
        for shard in (0..3).map(ShardId) {
            let nodes = load.world.list_nodes(shard);
            [site, site + 5]
                .into_iter()
                .try_for_each(|index| load.world.inject_fault(Fault::Crash(nodes[index])))?;
        }
        load.run_phase(2, 600, 0)?;
        load.world.run_for(2 * SECOND)?;
        load.print_timeline("site loss");
        assert!(load.measure_p99_ms(1..4) < 900, "site {site}");
    }
    Ok(())
}

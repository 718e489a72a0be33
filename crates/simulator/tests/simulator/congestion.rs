//! Saturated links. Retransmissions must not displace the traffic that would end the congestion.

use mojave_simulator::{Direction, Fault, Scenario};
use mojave_types::{ClientMessage, Height, ShardId, encode};
use rayon::prelude::*;

use crate::support::{MILLISECOND, Script, TestResult, get_validator_id, share};

const SHARD_COUNT: usize = 3;
const COMMITTEE_SIZE: usize = 10;
const SLOW_SHARD: ShardId = ShardId(1);

fn start_script(seed: u64) -> Result<Script, String> {
    Script::start(Scenario { seed, ..Scenario::create_quiet(SHARD_COUNT as u16, COMMITTEE_SIZE as u8) })
}

/// Sends 1,500 transfers per second between shards, which take about 300 kB/s of each validator's link.
fn send_load(script: &mut Script, duration_s: usize) -> TestResult {
    for number in 0..duration_s * 1500 {
        let (sender, turn) = (number % SHARD_COUNT, number / SHARD_COUNT);
        let request = script.sign_transfer(sender, (sender + 1 + turn % 2) % SHARD_COUNT, 1);
        let validator = get_validator_id(sender as u16, (turn % COMMITTEE_SIZE) as u8);
        script.send_raw(number % 7, validator, &ClientMessage::Submit(request));
        if number % 30 == 29 {
            script.run_for(20 * MILLISECOND)?;
        }
    }
    Ok(())
}

fn assert_recovery_from_saturation(direction: Direction, seed: u64) -> TestResult {
    let mut script = start_script(seed)?;
    for (bytes_per_second, duration_s) in [(600_000, 2), (100_000, 8), (600_000, 14)] {
        for node in script.list_nodes(SLOW_SHARD) {
            script.limit_bandwidth(node, direction, bytes_per_second);
        }
        send_load(&mut script, duration_s)?;
    }
    let first_round = script.get_round(SLOW_SHARD);
    send_load(&mut script, 2)?;
    let round_count = script.get_round(SLOW_SHARD) - first_round;
    assert!(round_count >= 10, "with seed {seed} the shard ran {round_count} rounds in 2 s");
    script.finish()
}

#[test]
fn shard_recovers_under_load_from_saturated_uplinks() -> TestResult {
    (0..15).into_par_iter().try_for_each(|seed| assert_recovery_from_saturation(Direction::Sent, seed))
}

#[test]
fn shard_recovers_under_load_from_saturated_downlinks() -> TestResult {
    assert_recovery_from_saturation(Direction::Received, 0)
}

#[test]
fn validator_catches_up_under_load_through_a_slow_downlink() -> TestResult {
    let mut script = start_script(0)?;
    let node = script.list_nodes(SLOW_SHARD)[0];
    script.limit_bandwidth(node, Direction::Received, 800_000);
    script.inject_fault(Fault::Crash(node))?;
    send_load(&mut script, 9)?;
    script.inject_fault(Fault::Start(node))?;
    send_load(&mut script, 20)?;
    let height = script.get_status(node).map_or(Height(0), |status| status.certified_height);
    let lag = script.get_height(SLOW_SHARD) - height;
    assert!(lag <= 5, "the validator lags by {lag} blocks");
    script.finish()
}

/// Sends 500 transfers per second to validators 1 to 3 of a single shard.
fn send_local_load(script: &mut Script, duration_s: usize) -> TestResult {
    for number in 0..duration_s * 500 {
        let request = ClientMessage::Submit(script.sign_transfer(number % 3, 5, 0));
        script.send_raw(number % 7, get_validator_id(0, 1 + (number % 3) as u8), &request);
        if number % 10 == 9 {
            script.run_for(20 * MILLISECOND)?;
        }
    }
    Ok(())
}

/// With 30% to spare, the traffic of 15 s takes 50 s.
#[test]
fn validator_catches_up_with_less_than_twice_the_bandwidth_of_its_shard() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let (counter, received_bytes) = share(0);
    script.set_filter(move |_, to, message| {
        *counter.borrow_mut() += if to.index.0 == 0 { encode(message).len() as u64 } else { 0 };
        true
    });
    send_local_load(&mut script, 1)?;
    received_bytes.take();
    send_local_load(&mut script, 2)?;
    script.limit_bandwidth(0, Direction::Received, received_bytes.take() / 2 * 130 / 100);
    script.inject_fault(Fault::Crash(0))?;
    send_local_load(&mut script, 15)?;
    script.inject_fault(Fault::Start(0))?;
    send_local_load(&mut script, 65)?;
    let height = script.get_status(0).map_or(Height(0), |status| status.certified_height);
    let lag = script.get_height(ShardId(0)) - height;
    assert!(lag <= 5, "the validator lags by {lag} blocks");
    Ok(())
}

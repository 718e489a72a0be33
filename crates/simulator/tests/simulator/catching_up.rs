//! A validator that returns to a loaded shard after 20 s.

use mojave_simulator::{Fault, Scenario};
use mojave_types::{ClientMessage, Micros, ShardId};

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

const STEP: Micros = 10 * MILLISECOND;
/// With cores that are 10 times slower, these are the equivalent of 25,000 transfers per second.
const TRANSFERS_PER_STEP: usize = 25;
const CPU_SLOWDOWN: u64 = 10;

fn send_load(script: &mut Script, duration: Micros) -> TestResult {
    for step in 0..(duration / STEP) as usize {
        for number in step..step + TRANSFERS_PER_STEP {
            let request = ClientMessage::Submit(script.sign_transfer(number % 3, 5, 0));
            script.send_raw(number % 7, get_validator_id(0, 1 + (number % 3) as u8), &request);
        }
        script.run_for(STEP)?;
    }
    Ok(())
}

fn assert_catch_up_within_10_s(one_way_delay: Micros, [outage, repair]: [Fault; 2]) -> TestResult {
    let mut script = Script::start(Scenario { base_delay: one_way_delay, ..Scenario::create_quiet(1, 4) })?;
    script.slow_down_cpu(0, CPU_SLOWDOWN);
    send_load(&mut script, 3 * SECOND)?;
    script.inject_fault(outage)?;
    send_load(&mut script, 20 * SECOND)?;
    script.inject_fault(repair)?;
    send_load(&mut script, 10 * SECOND)?;
    let status = script.get_status(0).ok_or("the validator is down")?;
    let lag = script.get_height(ShardId(0)).count_since(status.certified_height);
    assert!(status.is_ready && lag <= 5, "the validator lags by {lag} blocks");
    script.finish()
}

#[test]
fn restarted_validator_catches_up_within_10_s() -> TestResult {
    assert_catch_up_within_10_s(25 * MILLISECOND, [Fault::Crash(0), Fault::Start(0)])
}

#[test]
fn reconnected_validator_catches_up_within_10_s_at_a_round_trip_of_200_ms() -> TestResult {
    assert_catch_up_within_10_s(
        100 * MILLISECOND,
        [true, false].map(|is_isolated| Fault::SetIsolated(0, is_isolated)),
    )
}

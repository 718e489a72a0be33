//! A validator whose round trip is longer than hundreds of its committee's rounds.

use mojave_simulator::{Fault, Scenario};
use mojave_types::{ClientMessage, Micros, ShardId};

use crate::support::{MILLISECOND, SECOND, Script, get_validator_id, share};

/// Returns by how many blocks validator 3 lags at `duration` after its `downtime`. What it sends takes `delay`.
fn measure_lag(delay: Micros, downtime: Micros, duration: Micros) -> u64 {
    let mut script = Script::start(Scenario { base_delay: MILLISECOND, ..Scenario::create_quiet(1, 4) })
        .expect("the simulation runs");
    let (observed, delayed) = share(Vec::new());
    script.set_filter(move |from, to, message| {
        observed.borrow_mut().extend((from.index.0 == 3).then(|| (from, to, message.clone())));
        from.index.0 != 3
    });
    let run_load = |script: &mut Script, duration: Micros| {
        for index in 0..duration / (10 * MILLISECOND) {
            let request = ClientMessage::Submit(script.sign_transfer(0, 5, 0));
            script.send_raw(0, get_validator_id(0, (index % 3) as u8), &request);
            script.run_for(10 * MILLISECOND).expect("the simulation runs");
            let status = script.get_status(3).filter(|status| status.is_ready);
            let lag =
                status.map_or(0, |status| script.get_height(ShardId(0)).count_since(status.certified_height));
            assert!(lag < 200, "it is ready while {lag} blocks behind");
            for (from, to, message) in delayed.take() {
                script.inject_peer_message(from, to, &message, delay);
            }
        }
    };
    run_load(&mut script, SECOND);
    script.inject_fault(Fault::SetStopped(3, downtime > 0)).expect("the simulation runs");
    run_load(&mut script, downtime);
    script.inject_fault(Fault::SetStopped(3, false)).expect("the simulation runs");
    run_load(&mut script, duration);
    script.get_height(ShardId(0)).0 - script.get_status(3).expect("the simulation runs").certified_height.0
}

#[test]
fn distant_validator_catches_up_after_a_restart() {
    assert!(measure_lag(4 * SECOND, 0, 10 * SECOND) < 200, "it lags without a restart");
    let lag = measure_lag(4 * SECOND, 15 * SECOND, 80 * SECOND);
    assert!(lag < 200, "it is {lag} blocks behind after the restart");
}

#[test]
fn validator_catches_up_at_over_512_blocks_per_round_trip() {
    let lag = measure_lag(15 * SECOND, 15 * SECOND, 240 * SECOND);
    assert!(lag < 200, "it is {lag} blocks behind after the restart");
}

#[test]
fn validator_catches_up_at_over_2048_rounds_per_round_trip() {
    let lag = measure_lag(30 * SECOND, 15 * SECOND, 480 * SECOND);
    assert!(lag < 200, "it is {lag} blocks behind after the restart");
}

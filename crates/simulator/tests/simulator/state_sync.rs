//! State sync converges while the shard keeps committing, however slow the download or the network is.

use mojave_consensus::GC_DEPTH;
use mojave_simulator::{Counter, Fault, Scenario};
use mojave_sync::Message;
use mojave_types::{Micros, Round, ShardId};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, create_forgetful_scenario, share};

const LAGGARD: usize = 3;
/// Every lease and retention period of the slow download.
const RETENTION: Micros = 500 * MILLISECOND;
const MAX_TRANSFER_COUNT: usize = 3000;

fn transfer_until(script: &mut Script, is_done: impl Fn(&Script) -> bool) -> TestResult {
    for _ in 0..MAX_TRANSFER_COUNT / 2 {
        if is_done(script) {
            return Ok(());
        }
        script.transfer(0, 5, 1)?;
        script.transfer(5, 0, 1)?;
    }
    Err(format!("the condition fails after {MAX_TRANSFER_COUNT} transfers"))
}

/// Keeps the shard busy until the laggard has caught up, and then makes it a part of every quorum.
fn assert_rejoins_with_one_snapshot(script: &mut Script) -> TestResult {
    transfer_until(script, |script| {
        let height = script.get_height(ShardId(0));
        script
            .get_status(LAGGARD)
            .is_some_and(|status| status.is_ready && status.certified_height + 2 >= height)
    })?;
    script.inject_fault(Fault::SetStopped(0, true))?;
    let request = script.sign_transfer(0, 1, 1);
    script.submit(request.clone());
    assert!(script.run_at_most(3600 * SECOND, |world| {
        world.get_result(request.request.key).is_some_and(Result::is_ok)
    })?);
    assert_eq!(script.get_count(Counter::StateSyncs), 1);
    Ok(())
}

#[test]
fn a_download_of_a_hundred_times_every_lease_and_retention_is_not_repeated() -> TestResult {
    let mut scenario = create_forgetful_scenario(1);
    scenario.parameters.snapshot_interval_ms = RETENTION / MILLISECOND;
    scenario.adjust_tuning = |tuning| {
        (tuning.sync.lease_timeout, tuning.sync.min_retention) = (RETENTION, RETENTION);
        tuning.archive_retention_ms = RETENTION / MILLISECOND;
        tuning.sync.max_leased_log_bytes = 50_000;
        tuning.sync.max_bulk_bytes_per_s = 150;
    };
    let mut script = Script::start(scenario)?;
    script.inject_fault(Fault::Crash(LAGGARD))?;
    script.advance_rounds(Round(4 * GC_DEPTH))?;
    let (filter_flag, has_chunk) = share(false);
    script.set_filter(move |_, _, message| {
        *filter_flag.borrow_mut() |= matches!(message, PeerMessage::Sync(Message::Chunk { .. }));
        true
    });
    script.inject_fault(Fault::Start(LAGGARD))?;
    transfer_until(&mut script, |_| *has_chunk.borrow())?;
    let start = script.get_time();
    transfer_until(&mut script, |script| script.get_count(Counter::StateSyncs) > 0)?;
    let duration = script.get_time() - start;
    assert!(duration >= 100 * RETENTION, "the download took only {duration} microseconds");
    let get_log_bytes = |node| script.get_status(node).map_or(0, |status| status.log_bytes);
    assert!(get_log_bytes(0) < get_log_bytes(LAGGARD) / 5, "the peers kept their logs");
    assert_rejoins_with_one_snapshot(&mut script)?;
    script.finish()
}

#[test]
fn a_wiped_validator_rejoins_at_a_delay_of_30_seconds() -> TestResult {
    let mut script = Script::start(Scenario { base_delay: 30 * SECOND, ..create_forgetful_scenario(1) })?;
    script.advance_rounds(Round(2 * GC_DEPTH))?;
    script.inject_fault(Fault::Wipe(LAGGARD))?;
    script.inject_fault(Fault::Start(LAGGARD))?;
    assert_rejoins_with_one_snapshot(&mut script)?;
    script.finish()
}

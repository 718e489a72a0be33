//! Replaces a state whose checkpoint differs from the certified one, by a state sync that downloads only the wrong chunks.
//!
//! A sync needs a checkpoint above the executed height. So execution pauses until the peers have taken one, while the validator
//! keeps its log and votes. Those peers may need its block signatures, so a pause ends once the shard waits for it.

use std::time::Duration;

use mojave_flow::Backoff;
use mojave_types::{Height, Micros};

use super::Validator;

/// In stall timeouts: the time between two pauses, and the longest one apart from its snapshots.
const ATTEMPT_TIMEOUT_FACTOR: u64 = 12;
/// The snapshot intervals that a pause allows for its checkpoint.
const SNAPSHOTS_PER_ATTEMPT: u64 = 4;

struct Pause {
    ends_at: Micros,
    /// While the shard waits for a signature: the height that 2f+1 peers have signed, and when the pause ends if it stays that.
    stall: Option<(Height, Micros)>,
}

#[derive(Default)]
pub(super) struct StateRepair {
    pause: Option<Pause>,
    /// The pauses that have ended without a repair. Each doubles the timeouts.
    failure_count: u32,
    next_pause_at: Micros,
}

impl Validator {
    pub(super) fn repair_state(&mut self, now: Micros) {
        let Self { state_repair: repair, sync, outbox, config, .. } = self;
        if !sync.has_wrong_state() && repair.pause.is_none() {
            return;
        }
        let backoff = Backoff::new(Duration::from_micros(config.tuning.sync.stall_timeout), Duration::MAX);
        let stall_timeout = backoff.compute_expiry(repair.failure_count, 0);
        let attempt_end = now.saturating_add(stall_timeout.saturating_mul(ATTEMPT_TIMEOUT_FACTOR));
        let Some(pause) = &mut repair.pause else {
            if self.readiness.is_ready && outbox.poll_timer(repair.next_pause_at, now) {
                tracing::warn!("the state is wrong; pausing execution to download it from peers");
                let interval = config.network.settings.parameters.snapshot_interval_ms.saturating_mul(1000);
                let ends_at = attempt_end.saturating_add(interval.saturating_mul(SNAPSHOTS_PER_ATTEMPT));
                (repair.pause, sync.is_execution_paused) = (Some(Pause { ends_at, stall: None }), true);
                // Peers order a checkpoint for a search only if they have executed further.
                self.mempool.protocol_queue.push_tick();
                outbox.schedule_poll(Some(now));
            }
            return;
        };
        if sync.has_chosen_snapshot() {
            return;
        }
        let (size, signers) = (config.network.committee_size, &self.pipeline.certification.prepare_phase);
        let quorum_height = signers.find_signed_height(size.quorum());
        let is_awaited = quorum_height < signers.find_signed_height(size.weak_quorum())
            || quorum_height <= self.pipeline.get_decided_height();
        pause.stall.take_if(|(height, _)| !is_awaited || *height != quorum_height);
        pause.stall =
            pause.stall.or(is_awaited.then_some((quorum_height, now.saturating_add(stall_timeout))));
        let ends_at = pause.stall.map_or(pause.ends_at, |(_, time)| time.min(pause.ends_at));
        if sync.has_wrong_state() && !outbox.poll_timer(ends_at, now) {
            return sync.start_state_sync(self.pipeline.get_decided_height(), now);
        }
        let failure_count = if sync.has_wrong_state() { repair.failure_count + 1 } else { 0 };
        if failure_count > 0 {
            tracing::warn!(
                failure_count,
                "the peers have certified no checkpoint without this validator; resuming for now"
            );
        }
        (*repair, sync.is_execution_paused) =
            (StateRepair { pause: None, failure_count, next_pause_at: attempt_end }, false);
        outbox.schedule_poll(Some(now));
    }
}

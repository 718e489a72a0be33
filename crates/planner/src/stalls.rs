//! Finds the moves that make no progress. It uses the planner's own clock, since ledger time stops on an idle network.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    BucketId, CommitteeSize, ControlView, MoveId, MovePhase, MoveStatus, ShardId, ValidatorId,
};

use crate::config::PlannerConfig;

/// The steps of a move that copy nothing take about 25 round trips.
const ROUND_TRIP_COUNT: u64 = 64;

/// Progress that at most f validators of a shard report may be false, so it defers an abort by at most this many
/// timeouts. A move that does wait for so few validators finishes in a later attempt, since each abort doubles the timeout.
const MAX_UNCONFIRMED_TIMEOUTS: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Unconfirmed,
    /// The control state or f+1 validators of a shard show it.
    Confirmed,
}

struct TrackedMove {
    status: MoveStatus,
    progressed_at_ms: u64,
    confirmed_at_ms: u64,
}

#[derive(Default)]
pub struct StallDetector {
    moves: BTreeMap<MoveId, TrackedMove>,
    /// The newest `ValidatorStatus::moved_bytes` of each validator.
    moved_bytes: BTreeMap<ValidatorId, u64>,
    /// The shards that have worked on a move since the last view.
    progressing_shards: BTreeSet<ShardId>,
    /// Each shard's validators that have reported progress since it was last confirmed.
    reporters: BTreeMap<ShardId, BTreeSet<ValidatorId>>,
    /// The consecutive aborted moves of each bucket. Each doubles the timeout of the next.
    abort_counts: BTreeMap<BucketId, u32>,
}

impl StallDetector {
    pub fn record_moved_bytes(&mut self, validator: ValidatorId, byte_count: u64) {
        if self.moved_bytes.insert(validator, byte_count).unwrap_or(0) != byte_count {
            self.progressing_shards.insert(validator.shard);
            self.reporters.entry(validator.shard).or_default().insert(validator);
        }
    }

    fn take_shard_progress(&mut self, committee_size: CommitteeSize) -> BTreeMap<ShardId, Progress> {
        let unconfirmed = std::mem::take(&mut self.progressing_shards).into_iter();
        let mut progress: BTreeMap<_, _> = unconfirmed.map(|shard| (shard, Progress::Unconfirmed)).collect();
        let confirmed =
            self.reporters.extract_if(.., |_, reporters| reporters.len() >= committee_size.weak_quorum());
        progress.extend(confirmed.map(|(shard, _)| (shard, Progress::Confirmed)));
        progress
    }

    /// A shard serves its moves one after another, so a move progresses with all others of its two shards.
    pub fn observe_view(&mut self, view: &ControlView, committee_size: CommitteeSize, now_ms: u64) {
        let current: BTreeMap<_, _> = view.moves.iter().map(|status| (status.id, *status)).collect();
        let mut shard_progress = self.take_shard_progress(committee_size);
        self.moves.retain(|id, tracked| {
            let route = tracked.status.route;
            let status = current.get(id);
            if status.is_none() && view.ownership.get_owner(route.bucket) == route.source {
                *self.abort_counts.entry(route.bucket).or_default() += 1;
                return false;
            }
            if status.is_none() {
                self.abort_counts.remove(&route.bucket);
            }
            let shards = [route.source, route.destination];
            let reported = shards.iter().filter_map(|shard| shard_progress.get(shard).copied()).max();
            let has_new_status = status.map(|status| status.phase) != Some(tracked.status.phase);
            if let Some(progress) = has_new_status.then_some(Progress::Confirmed).or(reported) {
                shard_progress.extend(shards.map(|shard| (shard, progress)));
                tracked.progressed_at_ms = now_ms;
                if progress == Progress::Confirmed {
                    tracked.confirmed_at_ms = now_ms;
                }
            }
            status.is_some()
        });
        for (id, status) in current {
            let started = TrackedMove { status, progressed_at_ms: now_ms, confirmed_at_ms: now_ms };
            self.moves.entry(id).or_insert(started).status = status;
        }
    }

    pub fn find_stalled_move(
        &self,
        config: &PlannerConfig,
        view: &ControlView,
        now_ms: u64,
        round_trip_ms: u64,
    ) -> Option<MoveStatus> {
        let sizes = view.moves.iter().map(|status| view.loads[status.route.bucket.index()].size_bytes);
        let scan_ms =
            sizes.fold(0, u64::saturating_add).saturating_mul(1000) / config.min_copy_bytes_per_s.max(1);
        let timeout_ms = config
            .stuck_timeout_ms
            .max(round_trip_ms.saturating_mul(ROUND_TRIP_COUNT))
            .saturating_add(scan_ms);
        let is_stalled = |tracked: &&TrackedMove| {
            let abort_count = self.abort_counts.get(&tracked.status.route.bucket).copied().unwrap_or(0);
            let timeout_ms = timeout_ms.saturating_mul(2_u64.saturating_pow(abort_count));
            tracked.status.phase == MovePhase::Copying
                && (now_ms.saturating_sub(tracked.progressed_at_ms) > timeout_ms
                    || now_ms.saturating_sub(tracked.confirmed_at_ms)
                        > timeout_ms.saturating_mul(MAX_UNCONFIRMED_TIMEOUTS))
        };
        self.moves.values().find(is_stalled).map(|tracked| tracked.status)
    }
}

//! Finds the moves that make no progress. It uses the planner's own clock, since ledger time stops on an idle network.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{BucketId, ControlView, MoveId, MovePhase, MoveStatus, ShardId, ValidatorId};

use crate::config::PlannerConfig;

/// The steps of a move that copy nothing take about 25 round trips.
const ROUND_TRIP_COUNT: u64 = 64;

struct TrackedMove {
    status: MoveStatus,
    progressed_at_ms: u64,
}

#[derive(Default)]
pub struct StallDetector {
    moves: BTreeMap<MoveId, TrackedMove>,
    /// The newest `ValidatorStatus::moved_bytes` of each validator.
    moved_bytes: BTreeMap<ValidatorId, u64>,
    /// The shards that have worked on a move since the last view.
    progressing_shards: BTreeSet<ShardId>,
    /// The consecutive aborted moves of each bucket. Each doubles the timeout of the next.
    abort_counts: BTreeMap<BucketId, u32>,
}

impl StallDetector {
    /// One validator's report counts, because a move may be waiting for that one only. A false report can only keep a
    /// move from being aborted.
    pub fn record_moved_bytes(&mut self, validator: ValidatorId, byte_count: u64) {
        if self.moved_bytes.insert(validator, byte_count).unwrap_or(0) != byte_count {
            self.progressing_shards.insert(validator.shard);
        }
    }

    /// A shard serves its moves one after another, so a move progresses with all others of its two shards.
    pub fn observe_view(&mut self, view: &ControlView, now_ms: u64) {
        let current: BTreeMap<_, _> = view.moves.iter().map(|status| (status.id, *status)).collect();
        let mut progressing_shards = std::mem::take(&mut self.progressing_shards);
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
            if status != Some(&tracked.status)
                || shards.iter().any(|shard| progressing_shards.contains(shard))
            {
                progressing_shards.extend(shards);
                tracked.progressed_at_ms = now_ms;
            }
            status.is_some()
        });
        for (id, status) in current {
            self.moves.entry(id).or_insert(TrackedMove { status, progressed_at_ms: now_ms }).status = status;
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
            tracked.status.phase == MovePhase::Copying
                && now_ms.saturating_sub(tracked.progressed_at_ms)
                    > timeout_ms.saturating_mul(2_u64.saturating_pow(abort_count))
        };
        self.moves.values().find(is_stalled).map(|tracked| tracked.status)
    }
}

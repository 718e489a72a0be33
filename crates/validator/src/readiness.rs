//! How far a validator is from its committee, and what it may therefore do.

use std::time::Duration;

use mojave_consensus::{ClockState, Status};
use mojave_flow::Backoff;
use mojave_sync::SyncService;
use mojave_types::{Height, Micros};

use crate::outbox::Outbox;
use crate::pipeline::Pipeline;

/// With more committed blocks than this uncertified, a validator orders no client requests.
const MAX_CERTIFICATION_LAG: usize = 32;

#[derive(Clone, Copy, Default)]
pub(crate) struct Readiness {
    /// Whether the executed height covers every block that this validator may have signed.
    pub can_report_height: bool,
    /// Whether execution has been level with the committee at some time.
    has_caught_up: bool,
    /// Whether it serves clients and relays. After the loss of its disk it does so before it has recovered its votes.
    pub is_ready: bool,
    /// Whether certified blocks trail committed ones by more than `MAX_CERTIFICATION_LAG`.
    pub is_behind: bool,
    pub clock_state: ClockState,
    /// Whether it has executed all that it could without a confirmed clock, and has not served since. The rounds that the
    /// stop has interrupted wait for a client, and operators start those only once the validators report ready.
    is_resuming: bool,
}

impl Readiness {
    pub fn update(
        &mut self,
        status: &Status,
        clock_state: ClockState,
        pipeline: &Pipeline,
        sync: &SyncService,
    ) {
        let has_executed_all = status.has_replayed
            && status.pending_commit_count == 0
            && !pipeline.has_commit()
            && pipeline.is_in_term()
            && !pipeline.executor().is_before_restore();
        self.has_caught_up |= status.has_caught_up && has_executed_all;
        self.can_report_height |= status.is_ready && has_executed_all;
        let is_rolling_back = pipeline.speculation.is_rolling_back();
        self.can_report_height &= !is_rolling_back;
        self.is_behind =
            status.pending_commit_count + pipeline.certification.count_pending() > MAX_CERTIFICATION_LAG;
        self.is_ready = self.has_caught_up
            && status.has_caught_up
            && !is_rolling_back
            && !sync.is_execution_blocked()
            && !sync.lacks_attested_copy();
        self.clock_state = clock_state;
        self.is_resuming |= clock_state != ClockState::Known && status.pending_commit_count == 0;
        self.is_resuming &=
            status.is_ready && !sync.is_syncing() && !(self.can_report_height && self.admits_requests());
    }

    pub fn admits_requests(self) -> bool {
        self.is_ready && !self.is_behind && self.clock_state == ClockState::Known
    }

    /// Returns whether it serves, or will as soon as a client confirms its clock.
    pub fn can_serve_clients(self) -> bool {
        self.can_report_height && self.admits_requests()
            || self.is_resuming && self.clock_state != ClockState::Contradicted
    }
}

/// Expires when execution has work but makes no progress, whatever the cause. Peers that have synced their own state
/// lack older vertices, batches and certificates without having deleted them, so only a snapshot may help.
#[derive(Default)]
pub(crate) struct StallTimer {
    /// While commits wait: the executed height, and when the timer expires if it is still the same.
    stall: Option<(Height, Micros)>,
    /// The last height at which the timer expired, and the number of such heights since execution last had no backlog.
    /// Each doubles the timeout, so that a slow validator does not abandon every replay for a newer snapshot.
    expiries: Option<(Height, u32)>,
}

impl StallTimer {
    /// Returns whether the timer has expired, and then restarts it.
    pub fn poll(
        &mut self,
        status: &Status,
        pipeline: &Pipeline,
        timeout: Duration,
        outbox: &mut Outbox,
        now: Micros,
    ) -> bool {
        let height = pipeline.executor().get_height();
        let has_work =
            status.pending_commit_count > 0 || status.lacks_commits || pipeline.certification.is_full();
        self.stall.take_if(|(stalled_height, _)| !has_work || *stalled_height != height);
        let has_expired = self.stall.take_if(|(_, due_at)| *due_at <= now).is_some();
        let mut expiry_count = self.expiries.map_or(0, |(_, count)| count);
        if has_expired && self.expiries.is_none_or(|(last_height, _)| last_height != height) {
            expiry_count += 1;
            self.expiries = Some((height, expiry_count));
        }
        if has_work {
            self.stall.get_or_insert((
                height,
                Backoff::new(timeout, Duration::MAX).compute_expiry(expiry_count, now),
            ));
        } else {
            self.expiries = None;
        }
        outbox.schedule_poll(self.stall.map(|(_, due_at)| due_at));
        has_expired
    }
}

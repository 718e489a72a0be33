//! Reports how far a restore from the archive alone would get in one shard, and how long later blocks have waited.
//!
//! It asks the validators for their heights itself, so the lag grows whichever other thread has stopped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_client::{Client, Pending, ReadResult};
use mojave_monitor::{ServiceStatus, Task};
use mojave_types::{Answer, Height, Query, ValidatorId, ValidatorStatus};

use super::shard::ShardContext;
use crate::header_hashes::HeaderHashes;

/// The archiver is not ready beyond this lag. `packaging/alerts.yml` has the same limit.
const MAX_LAG: Duration = Duration::from_secs(60);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Once the validators' heights are older than this, blocks may be waiting that the archiver does not know of.
const MAX_STATUS_AGE: Duration = Duration::from_secs(10);
const MAX_WAITING_COUNT: usize = 4096;

#[derive(Clone, Copy)]
struct Observation {
    seen_at: Instant,
    /// It is known from verified headers only.
    ledger_time_ms: Option<u64>,
}

/// Some of the certified blocks that are not restorable yet, among them the one that has waited longest.
#[derive(Default)]
pub struct WaitingBlocks(BTreeMap<Height, Observation>);

impl WaitingBlocks {
    pub fn observe_block(&mut self, height: Height, ledger_time_ms: Option<u64>, now: Instant) {
        let is_full = self.0.len() >= MAX_WAITING_COUNT;
        let merged =
            self.0.last_entry().filter(|last| is_full && *last.key() < height).map(|last| last.remove());
        if self.0.len() < MAX_WAITING_COUNT {
            let seen_at = merged.map_or(now, |merged| merged.seen_at);
            let observation = self.0.entry(height).or_insert(Observation { seen_at, ledger_time_ms });
            observation.ledger_time_ms = observation.ledger_time_ms.or(ledger_time_ms);
        }
    }

    /// Forgets the blocks up to `recovery_height`, and returns how long the oldest other one has waited.
    fn measure_lag(&mut self, recovery_height: Height, start_height: Height, now: Instant) -> Duration {
        self.0 = self.0.split_off(&recovery_height.saturating_add(1));
        self.measure_wait(recovery_height, start_height, now)
    }

    /// Returns how long the oldest block above `height` has waited. Ledger times also show how long the blocks above
    /// `start_height` had waited before this process began.
    fn measure_wait(&self, height: Height, start_height: Height, now: Instant) -> Duration {
        let waiting = self.0.range(height.saturating_add(1)..);
        let seen_at = waiting.map(|(_, observation)| observation.seen_at).min().unwrap_or(now);
        let mut times_ms = self
            .0
            .range(start_height.max(height).saturating_add(1)..)
            .filter_map(|(_, block)| block.ledger_time_ms);
        let span_ms =
            times_ms.next().zip(times_ms.next_back()).map_or(0, |(first, last)| last.saturating_sub(first));
        now.saturating_duration_since(seen_at).max(Duration::from_millis(span_ms))
    }
}

/// The last status of one member.
struct MemberStatus {
    requested_at: Instant,
    certified_height: Height,
    has_checkpoints: bool,
}

/// Returns whether a restore of the shard of `status` executes inputs. Before protocol 5 it needs only blocks.
pub(crate) fn uses_checkpoints(status: &ValidatorStatus) -> bool {
    status.active_protocol.find_config().is_none_or(|config| config.has_checkpoints)
}

/// Returns the highest value that at least `min_count` of `values` reach.
fn find_confirmed_value<T: Ord>(values: impl Iterator<Item = T>, min_count: usize) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(min_count - 1)
}

pub struct RecoveryMonitor {
    context: Arc<ShardContext>,
    client: Client,
    status: ServiceStatus,
    task: Task,
    started_at: Instant,
    status_calls: BTreeMap<ValidatorId, (Instant, Pending<ValidatorStatus>)>,
    statuses: BTreeMap<ValidatorId, MemberStatus>,
    header_call: Option<Pending<ReadResult>>,
    /// It is `None` until genesis or f+1 members show it, since blocks alone may then restore nothing.
    has_checkpoints: Option<bool>,
    /// The end of the stored segments, while the follower is not at a gap.
    block_height: Height,
    is_overdue: bool,
}

impl RecoveryMonitor {
    pub fn new(context: Arc<ShardContext>, client: Client, status: ServiceStatus, task: Task) -> Self {
        let has_checkpoints = context.get_network().genesis.protocol_version.get_config().has_checkpoints;
        let mut monitor = Self {
            context,
            client,
            status,
            task,
            started_at: Instant::now(),
            status_calls: BTreeMap::new(),
            statuses: BTreeMap::new(),
            header_call: None,
            has_checkpoints: has_checkpoints.then_some(true),
            block_height: Height(0),
            is_overdue: false,
        };
        monitor.report_recovery_point(Duration::ZERO);
        monitor
    }

    /// Records the height that f+1 members have certified, and returns its age.
    fn poll_statuses(&mut self) -> Duration {
        let (network, now) = (self.context.get_network(), Instant::now());
        for id in network.validators().filter(|id| id.shard == self.context.shard) {
            if let Some((requested_at, call)) = self.status_calls.get_mut(&id) {
                let Some(result) = call.try_take() else { continue };
                if let Ok(status) = result {
                    let (certified_height, has_checkpoints) =
                        (status.certified_height, uses_checkpoints(&status));
                    self.statuses.insert(
                        id,
                        MemberStatus { requested_at: *requested_at, certified_height, has_checkpoints },
                    );
                }
            }
            self.status_calls.insert(id, (now, self.client.get_validator_status(id)));
        }
        let (statuses, min_count) = (self.statuses.values(), network.committee_size.weak_quorum());
        let is_confirmed = |value: &bool| {
            statuses.clone().filter(|status| status.has_checkpoints == *value).count() >= min_count
        };
        self.has_checkpoints = self.has_checkpoints.max([true, false].into_iter().find(is_confirmed));
        if let Some(height) =
            find_confirmed_value(statuses.clone().map(|status| status.certified_height), min_count)
        {
            self.context.lock_waiting_blocks().observe_block(height, None, now);
        }
        now - find_confirmed_value(statuses.map(|status| status.requested_at), min_count)
            .unwrap_or(self.started_at)
    }

    /// Compares the validators' newest header with the chain. Only this shows a fork that has not passed the archive's height.
    fn poll_header(&mut self) -> Result<()> {
        let ShardContext { archive, shard, .. } = &*self.context;
        let call = self.header_call.get_or_insert_with(|| self.client.read_shard(*shard, Query::Header));
        let Some(result) = call.try_take() else { return Ok(()) };
        self.header_call = None;
        if let Ok(ReadResult { answer: Answer::Header(header), .. }) = result
            && header.height > Height(0)
            && header.epoch.get_generation() == self.context.get_network().get_generation()
        {
            self.context.lock_waiting_blocks().observe_block(
                header.height,
                Some(header.ledger_time_ms),
                Instant::now(),
            );
            self.context.check_header(&header, &mut HeaderHashes::new(archive, *shard))?;
        }
        Ok(())
    }

    fn report_recovery_point(&mut self, status_age: Duration) {
        let (shard, now) = (self.context.shard, Instant::now());
        let end_height = self.context.repair_end_height.load(Ordering::Relaxed);
        if ![0, u64::MAX].contains(&end_height) {
            self.block_height = Height(end_height - 1);
        }
        let (needs_only_blocks, stored_reach, start_height) = {
            let inputs = self.context.lock_inputs();
            // No restore executes a retired shard, once the others have executed its retirement.
            let needs_only_blocks =
                inputs.is_retired || self.has_checkpoints == Some(false) && inputs.base_height.is_none();
            (needs_only_blocks, inputs.get_stored_reach(), inputs.start_height.unwrap_or(Height::MAX))
        };
        let wait = self.context.lock_waiting_blocks().measure_wait(stored_reach, start_height, now);
        let has_heights = self.statuses.len() >= self.context.get_network().committee_size.weak_quorum();
        self.context.lock_inputs().covered_at = now.checked_sub(wait.max(status_age)).filter(|_| has_heights);
        self.context.input_progress.confirm_checkpoints();
        let (height, start_height) = match needs_only_blocks {
            true => (self.block_height, Height(0)),
            false => (self.context.lock_inputs().get_recovery_height(), start_height),
        };
        let lag = self.context.lock_waiting_blocks().measure_lag(height, start_height, now);
        let lag = if status_age > MAX_STATUS_AGE { lag.max(status_age) } else { lag };
        let fork_height =
            self.context.input_progress.contradiction.get().filter(|(other, _)| *other == shard);
        for (name, help, value) in [
            (
                "recovery_height",
                "The last block that a restore from the archive alone reaches.",
                height.0 as f64,
            ),
            (
                "recovery_lag_seconds",
                "How long the oldest certified block above the recovery height has waited, or 0.",
                lag.as_secs_f64(),
            ),
            (
                "fork_height",
                "A block at which the validators contradict the archive, or 0.",
                fork_height.map_or(0.0, |(_, height)| height.0 as f64),
            ),
        ] {
            self.status.set_gauge(name, help, vec![("shard", shard.to_string())], value);
        }
        match (std::mem::replace(&mut self.is_overdue, lag > MAX_LAG), self.is_overdue) {
            (false, true) => {
                tracing::warn!(recovery_height = %height, lag_s = lag.as_secs(), "the backup is behind")
            }
            (true, false) => tracing::info!(recovery_height = %height, "the backup has caught up"),
            _ => {}
        }
        self.task.record_result(!self.is_overdue && fork_height.is_none());
    }

    pub fn run_round(&mut self) -> Result<()> {
        std::thread::sleep(ROUND_INTERVAL);
        if let Some(retirement) = self.context.get_network().find_retirement(self.context.shard) {
            self.context.lock_waiting_blocks().observe_block(retirement.height, None, Instant::now());
            self.report_recovery_point(Duration::ZERO);
            return Ok(());
        }
        let status_age = self.poll_statuses();
        self.report_recovery_point(status_age);
        self.poll_header()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_wait_of_the_oldest_unrestorable_block_also_beyond_the_limit_of_entries() {
        let (mut blocks, started_at) = (WaitingBlocks::default(), Instant::now());
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        (1..=5000).for_each(|height| blocks.observe_block(Height(height), None, get_time(height)));
        let mut measure_lag =
            |height| blocks.measure_lag(Height(height), Height(0), get_time(5000)).as_secs();
        assert_eq!([0, 100, 4999, 5000].map(&mut measure_lag), [4999, 4899, 904, 0]);
    }

    #[test]
    fn lag_includes_the_wait_before_the_start_but_no_idle_time_after_a_stored_commit() {
        let (mut blocks, now) = (WaitingBlocks::default(), Instant::now());
        for (height, time_ms) in [(5, 0), (6, 900_000), (7, 990_000)] {
            blocks.observe_block(Height(height), Some(time_ms), now);
        }
        assert_eq!(blocks.measure_lag(Height(0), Height(5), now), Duration::from_secs(90));
    }
}

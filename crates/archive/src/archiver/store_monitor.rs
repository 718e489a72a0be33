//! Watches the location for changes after which the archiver starts again, so that it keeps no state from before them: the
//! location has become empty, one of two stores has failed, or that store has returned.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_monitor::{ServiceStatus, Task};

use super::TASK_TIMEOUT;
use crate::archive::Archive;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The archiver leaves a store that has failed for this long, while the other works.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// It returns to that store after this many consecutive successful probes.
const RETURN_PROBE_COUNT: u32 = 2;

/// Returns the archive to write, which is one store of a pair if the other is unusable. That is the second result.
pub fn choose_stores(archive: Archive) -> Result<(Archive, Option<Archive>)> {
    let Some((index, error)) = archive.find_failed_store()? else { return Ok((archive, None)) };
    tracing::error!("{error:#}; writing only the other store until it returns");
    let mut stores = archive.into_stores();
    let failed_store = stores.remove(index);
    Ok((stores.remove(0), Some(failed_store)))
}

pub struct StoreMonitor {
    archive: Arc<Archive>,
    task: Task,
    /// The store that the archiver has left, and the task that reports it.
    failed_store: Option<(Archive, Task)>,
    check_at: Instant,
    failure_count: u64,
    failing_since: Option<Instant>,
    probe_count: u32,
}

impl StoreMonitor {
    pub fn new(archive: Arc<Archive>, failed_store: Option<Archive>, status: &ServiceStatus) -> Self {
        let task = status.add_task("check_store", TASK_TIMEOUT);
        task.record_result(true);
        let failed_store =
            failed_store.map(|store| (store, status.add_task("use_both_stores", Duration::MAX)));
        let check_at = Instant::now() + MARKER_CHECK_INTERVAL;
        Self { archive, task, failed_store, check_at, failure_count: 0, failing_since: None, probe_count: 0 }
    }

    fn has_store_failed(&mut self) -> bool {
        let (failure_count, now) = (self.archive.objects.count_failures(), Instant::now());
        let is_suspect = std::mem::replace(&mut self.failure_count, failure_count) < failure_count
            || self.failing_since.is_some();
        let is_failing =
            is_suspect && self.archive.is_pair() && matches!(self.archive.find_failed_store(), Ok(Some(_)));
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
        self.failing_since.is_some_and(|time| time.elapsed() >= FAILURE_TIMEOUT)
    }

    fn has_store_returned(&mut self) -> bool {
        let Some((store, task)) = &self.failed_store else { return false };
        task.record_result(false);
        let result = store.probe_capacity().inspect_err(|error| tracing::warn!("{error:#}; retrying"));
        self.probe_count = result.map_or(0, |()| self.probe_count + 1);
        self.probe_count >= RETURN_PROBE_COUNT
    }

    /// Blocks until the archiver must start again, and returns the cause.
    pub fn wait_for_change(mut self) -> &'static str {
        loop {
            std::thread::sleep(ROUND_INTERVAL);
            if self.has_store_failed() {
                return "one of the two stores has failed";
            }
            if Instant::now() < self.check_at {
                continue;
            }
            let result = self.archive.has_marker().inspect_err(|error| tracing::warn!("{error:#}; retrying"));
            self.task.record_result(result.is_ok());
            if matches!(result, Ok(false)) {
                return "the location of the archive has become empty";
            }
            if self.has_store_returned() {
                return "both stores work again";
            }
            self.check_at = Instant::now() + MARKER_CHECK_INTERVAL;
        }
    }
}

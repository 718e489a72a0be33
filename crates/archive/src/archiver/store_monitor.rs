//! Watches the location for changes after which the archiver starts again, so that it keeps no state from before them: the
//! location has become empty, one of two stores has failed, or that store has returned.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_monitor::{ServiceStatus, Task};

use super::TASK_TIMEOUT;
use crate::archive::Archive;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The archiver leaves a store that has failed or answered nothing for this long, while the other works.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// Both stores are probed once one has answered nothing for this long. A large upload may be the only operation.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// It returns to that store after this many consecutive successful probes.
const RETURN_PROBE_COUNT: u32 = 2;

#[derive(Debug, thiserror::Error)]
#[error("the archive {0} has answered no request for {timeout_s} s", timeout_s = FAILURE_TIMEOUT.as_secs())]
struct HungStore(String);

/// A probe on a thread of its own, so that nobody waits for the timeouts of a store that hangs.
struct StoreProbe<'a> {
    store: &'a Archive,
    started_at: Instant,
    results: mpsc::Receiver<Result<()>>,
    result: Option<Result<()>>,
}

impl<'a> StoreProbe<'a> {
    fn start(store: &'a Archive) -> Result<Self> {
        let ((sender, results), handle) = (mpsc::channel(), store.duplicate_handle());
        std::thread::Builder::new()
            .name("probe".into())
            .spawn(move || sender.send(handle.probe_capacity()))?;
        Ok(Self { store, started_at: Instant::now(), results, result: None })
    }

    /// With `detects_hang`, it fails after [`FAILURE_TIMEOUT`] without an answer.
    fn poll_result(&mut self, detects_hang: bool) {
        let is_hung = detects_hang
            && self.started_at.elapsed() >= FAILURE_TIMEOUT - STALL_TIMEOUT
            && self.store.objects.get_stall_duration() >= FAILURE_TIMEOUT;
        let create_error = || Err(HungStore(self.store.location.to_string()).into());
        self.result =
            self.result.take().or_else(|| self.results.try_recv().ok()).or(is_hung.then(create_error));
    }

    fn has_passed(&self) -> bool {
        matches!(self.result, Some(Ok(())))
    }

    fn wait_for_result(mut self) -> Result<()> {
        loop {
            self.poll_result(true);
            match self.result {
                Some(result) => return result,
                None => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }
}

/// Probes each store. Returns the index and the error of one of two that fails, and an error if none works.
fn find_failed_store(archive: &Archive) -> Result<Option<(usize, anyhow::Error)>> {
    let [first, second] = archive.list_stores() else { return archive.probe_writing().map(|()| None) };
    let (mut first, mut second) = (StoreProbe::start(first)?, StoreProbe::start(second)?);
    // A pause of this machine or of its link must not count as the hang of one store.
    while !first.has_passed() && !second.has_passed() && (first.result.is_none() || second.result.is_none()) {
        std::thread::sleep(POLL_INTERVAL);
        first.poll_result(false);
        second.poll_result(false);
    }
    match (first.wait_for_result(), second.wait_for_result()) {
        (Err(error), Err(_)) => Err(error),
        (Err(error), Ok(())) => Ok(Some((0, error))),
        (Ok(()), result) => Ok(result.err().map(|error| (1, error))),
    }
}

/// Returns the archive to write, which is one store of a pair if the other is unusable. That is the second result.
pub fn choose_stores(archive: Archive) -> Result<(Archive, Option<Archive>)> {
    let Some((index, error)) = find_failed_store(&archive)? else { return Ok((archive, None)) };
    tracing::error!("{error:#}; writing only the other store until it returns");
    let mut stores = archive.into_stores();
    let failed_store = stores.remove(index);
    Ok((stores.remove(0), Some(failed_store)))
}

fn wait_for_empty_location(archive: &Archive, task: &Task) -> &'static str {
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let result = archive.has_marker().inspect_err(|error| tracing::warn!("{error:#}; retrying"));
        task.record_result(result.is_ok());
        if matches!(result, Ok(false)) {
            return "the location of the archive has become empty";
        }
    }
}

fn wait_for_failed_store(pair: &Archive) -> &'static str {
    let (mut failure_count, mut failing_since) = (0, None::<Instant>);
    loop {
        std::thread::sleep(ROUND_INTERVAL);
        let (previous_count, now) =
            (std::mem::replace(&mut failure_count, pair.objects.count_failures()), Instant::now());
        let is_suspect = previous_count < failure_count
            || failing_since.is_some()
            || pair.objects.get_stall_duration() >= STALL_TIMEOUT;
        let failure = is_suspect.then(|| find_failed_store(pair).ok().flatten()).flatten();
        failing_since = failure.as_ref().map(|_| failing_since.unwrap_or(now));
        if failure.is_some_and(|(_, error)| error.is::<HungStore>())
            || failing_since.is_some_and(|time| time.elapsed() >= FAILURE_TIMEOUT)
        {
            return "one of the two stores has failed";
        }
    }
}

/// Copies the blocks that `store` has missed, until few are left. With both stores, no later block would be stored before those.
fn copy_missed_blocks(archive: &Archive, store: &Archive) -> Result<()> {
    // Validators offer a new location what they still have.
    while store.has_marker()? {
        let started_at = Instant::now();
        for shard in archive.objects.network.shards() {
            archive.get_segments(shard).copy_later_segments(&store.get_segments(shard))?;
        }
        if started_at.elapsed() < CHECK_INTERVAL {
            break;
        }
    }
    Ok(())
}

fn wait_for_returned_store(archive: &Archive, store: &Archive, task: &Task) -> &'static str {
    let mut probe_count = 0;
    loop {
        task.record_result(false);
        std::thread::sleep(CHECK_INTERVAL);
        let mut result = StoreProbe::start(store).and_then(StoreProbe::wait_for_result);
        if probe_count + 1 >= RETURN_PROBE_COUNT {
            result = result.and_then(|()| copy_missed_blocks(archive, store));
        }
        let result = result.inspect_err(|error| tracing::warn!("{error:#}; retrying"));
        probe_count = result.map_or(0, |()| probe_count + 1);
        if probe_count >= RETURN_PROBE_COUNT {
            return "both stores work again";
        }
    }
}

/// The result receives the cause once the archiver must start again. `failed_store` is from [`choose_stores`].
pub fn watch_stores(
    archive: &Arc<Archive>,
    failed_store: Option<Archive>,
    status: &ServiceStatus,
) -> Result<mpsc::Receiver<&'static str>> {
    let (sender, causes) = mpsc::channel();
    let start_thread = |wait_for_cause: Box<dyn FnOnce(&Archive) -> &'static str + Send>| {
        let (archive, sender) = (archive.clone(), sender.clone());
        std::thread::Builder::new().name("stores".into()).spawn(move || sender.send(wait_for_cause(&archive)))
    };
    let task = status.add_task("check_store", TASK_TIMEOUT);
    task.record_result(true);
    start_thread(Box::new(move |archive| wait_for_empty_location(archive, &task)))?;
    if let Some(store) = failed_store {
        let task = status.add_task("use_both_stores", Duration::MAX);
        start_thread(Box::new(move |archive| wait_for_returned_store(archive, &store, &task)))?;
    } else if archive.is_pair() {
        start_thread(Box::new(wait_for_failed_store))?;
    }
    Ok(causes)
}

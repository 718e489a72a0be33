//! The archiver. Per shard, one thread follows the blocks, another stores whatever validators report as unarchived, a third
//! scrubs the stored blocks, a fourth fills gaps, a fifth stores uncertified blocks, and a sixth the trees of headers. It
//! keeps no state outside the archive.
//! Two more threads per shard store the inputs of execution.

mod announcer;
mod block_repairs;
mod commit_fetcher;
mod commit_follower;
pub(crate) mod committee;
mod follower;
mod gap_repairs;
mod input_client;
mod input_progress;
mod row_copies;
mod shard;
mod uncertified_blocks;
mod volume_copies;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_monitor::{ServiceStatus, Task};
use mojave_network::{LinkEmulation, read_wall_clock};
use mojave_types::archive::Announcement;
use mojave_types::{ClientCredential, CredentialError, Height, ShardId};

use self::announcer::Announcer;
use self::block_repairs::BlockRepairs;
use self::commit_follower::CommitFollower;
use self::committee::RECEIVING_LOG_INTERVAL;
use self::follower::BlockFollower;
use self::gap_repairs::GapRepairs;
use self::input_client::InputClient;
use self::input_progress::InputProgress;
use self::row_copies::RowCopies;
use self::shard::ShardContext;
use self::uncertified_blocks::UncertifiedBlocks;
use self::volume_copies::VolumeCopies;
use crate::archive::Archive;
use crate::confirmation::authenticate_archiver;
use crate::header_trees::HeaderTreeWriter;
use crate::restores::OutdatedGenesis;
use crate::scrubbing::{SCRUB_INTERVAL, Scrubber};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const BACKLOG_INTERVAL: Duration = Duration::from_secs(2);
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The archiver is not ready once a shard's blocks or the check of the store have had no success for this long.
const TASK_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for the last segments at a stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Repeats `run_step` after any error but a refused credential or an outdated genesis.
fn retry_until_success(task: &Task, mut run_step: impl FnMut() -> Result<()>) -> Result<()> {
    loop {
        match run_step() {
            Err(error) if !error.is::<CredentialError>() && !error.is::<OutdatedGenesis>() => {
                task.record_result(false);
                tracing::warn!("{error:#}; retrying");
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// Repeats `run_step` on a new thread, until the validators refuse the credential or genesis is outdated.
fn spawn_worker(
    name: &str,
    shard: ShardId,
    task: Task,
    fatal_errors: mpsc::Sender<anyhow::Error>,
    mut run_step: impl FnMut() -> Result<()> + Send + 'static,
) -> Result<()> {
    std::thread::Builder::new().name(format!("{name}-{shard}")).spawn(move || {
        let _span = tracing::error_span!("archiver", %shard).entered();
        loop {
            if let Err(error) = retry_until_success(&task, &mut run_step) {
                return fatal_errors.send(error);
            }
        }
    })?;
    Ok(())
}

/// Returns `run_round`, which then also records each success in `task`.
fn record_successes(task: Task, mut run_round: impl FnMut() -> Result<()>) -> impl FnMut() -> Result<()> {
    task.record_result(true);
    move || run_round().map(|()| task.record_result(true))
}

/// Returns one round of the work on what validators report as unarchived.
fn prepare_backlog_round(
    context: Arc<ShardContext>,
    emulation: Option<LinkEmulation>,
    task: Task,
) -> Result<impl FnMut() -> Result<()> + Send> {
    let weak_quorum = context.get_network().committee_size.weak_quorum();
    let mut committee = context.connect_committee(emulation)?;
    let (mut volumes, mut repairs) = (VolumeCopies::new(context.clone()), BlockRepairs::new(context.clone()));
    Ok(move || {
        let backlogs = committee.collect_backlogs(BACKLOG_INTERVAL)?;
        let mut heights = Vec::from_iter(backlogs.values().filter_map(|backlog| backlog.first_height));
        heights.sort_unstable();
        let unarchived_height = heights.iter().nth_back(weak_quorum - 1).map_or(0, |height| height.0);
        context.unarchived_height.store(unarchived_height, Ordering::Relaxed);
        *context.lock_reachable_validators() = backlogs.keys().copied().collect();
        committee.confirm_start(|| context.archive.record_start())?;
        // One failure must not block the other work.
        volumes.run_round(&mut committee, &backlogs).and(repairs.run_round(&mut committee, &backlogs))?;
        task.record_result(backlogs.len() >= weak_quorum);
        Ok(())
    })
}

/// Returns one round of the work on uncertified blocks. Step 1 of `docs/restore-before-protocol-5.md` waits only 30 s for them, so it must
/// not share a thread with the copy of a volume.
fn prepare_uncertified_round(
    context: Arc<ShardContext>,
    emulation: Option<LinkEmulation>,
    task: Task,
) -> Result<impl FnMut() -> Result<()> + Send> {
    let mut committee = context.connect_committee(emulation)?;
    let mut uncertified = UncertifiedBlocks::new(context.clone());
    let mut status_due_at = Instant::now();
    task.record_result(true);
    Ok(move || {
        // Validators send their reports with each backlog.
        committee.collect_backlogs(BACKLOG_INTERVAL)?;
        committee.log_receiving_members();
        if status_due_at <= Instant::now() {
            status_due_at = Instant::now() + RECEIVING_LOG_INTERVAL;
            let height = Height(context.next_height.load(Ordering::Relaxed).max(1));
            for id in committee.poll_members_at_height(height) {
                if context.lock_unavailable_heights().get(&id) != Some(&height) {
                    tracing::warn!("still waiting for block {height}, which validator {id} has certified");
                }
            }
        }
        uncertified.run_round(&mut committee).map(|()| task.record_result(true))
    })
}

/// Returns one round of the search for lost blocks.
fn prepare_scrub_round(
    context: Arc<ShardContext>,
    status: &ServiceStatus,
    task: Task,
) -> impl FnMut() -> Result<()> + Send + use<> {
    let (mut scrubber, mut end_height) =
        (Scrubber::new(context.archive.clone(), context.shard, status.clone()), 0);
    task.record_result(true);
    move || {
        std::thread::sleep(SCRUB_INTERVAL);
        let follower_height = context.repair_end_height.load(Ordering::Relaxed);
        end_height = if follower_height == u64::MAX { end_height } else { follower_height };
        let result = scrubber.run_round(Height(end_height));
        scrubber.found_gaps.iter().for_each(|heights| context.add_unchecked_range(heights.clone()));
        result.map(|()| task.record_result(true))
    }
}

/// Returns one step of the work on the trees of headers.
fn prepare_tree_step(context: Arc<ShardContext>, task: Task) -> impl FnMut() -> Result<()> + Send {
    let mut writer =
        HeaderTreeWriter::new(context.archive.clone(), context.credential.clone(), context.shard);
    task.record_result(true);
    move || {
        let end_height = context.repair_end_height.load(Ordering::Relaxed);
        if [0, u64::MAX].contains(&end_height) || !writer.run_step(Height(end_height))? {
            std::thread::sleep(BACKLOG_INTERVAL);
        }
        task.record_result(true);
        Ok(())
    }
}

/// Returns one round of the repair of gaps.
fn prepare_gap_round(
    context: Arc<ShardContext>,
    emulation: Option<LinkEmulation>,
    task: Task,
) -> Result<impl FnMut() -> Result<()> + Send> {
    let committee = context.connect_committee(emulation)?;
    let mut repairs = GapRepairs::new(context, committee);
    task.record_result(true);
    Ok(move || repairs.run_round().map(|()| task.record_result(true)))
}

/// If the location is empty, validators must offer again whatever they still have.
fn check_marker(archive: &Archive, announcer: &Announcer, has_recorded_restores: &AtomicBool) -> Result<()> {
    if archive.create_marker()? {
        tracing::warn!(
            location = %archive.location,
            "starting a new archive; if this network had one before, copy its objects here"
        );
        has_recorded_restores.store(false, Ordering::Relaxed);
        archive.objects.network.validators().for_each(|id| announcer.send(id, Announcement::NewArchive));
    }
    Ok(())
}

/// Makes the followers store the blocks that they have received, and waits for that.
fn store_received_blocks(contexts: &[Arc<ShardContext>]) -> Result<()> {
    let deadline = Instant::now() + STOP_TIMEOUT;
    contexts.iter().for_each(|context| context.is_stopping.store(true, Ordering::Relaxed));
    for context in contexts {
        let end_height = context.next_height.load(Ordering::Relaxed);
        while let height = context.repair_end_height.load(Ordering::Relaxed)
            && height < end_height
        {
            ensure!(
                Instant::now() < deadline,
                "stopped before block {height} of shard {} was stored",
                context.shard
            );
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Archives every shard until `should_stop` returns true. It fails if the store is unusable at the start.
/// Later it retries after any failure but that of `credential`, and the process must then exit.
pub fn run_archiver(
    archive: Archive,
    credential: ClientCredential,
    emulation: Option<LinkEmulation>,
    status: &ServiceStatus,
    should_stop: impl Fn() -> bool,
) -> Result<()> {
    let (network, archive) = (archive.objects.network.clone(), Arc::new(archive.without_later_restores()));
    authenticate_archiver(&network, &credential)?
        .check_validity(&Default::default(), read_wall_clock() / 1000)?;
    archive.probe_writing()?;
    // Until validators have started, a restore can be undone, so it is recorded with the first segment of its generation.
    match network.genesis.restores.last() {
        Some(restore) if !restore.requires_start_record() => archive.record_restores(&credential)?,
        _ => archive.require_current_genesis()?,
    }
    let has_recorded_restores = Arc::new(AtomicBool::new(false));
    let announcer = Announcer::start(network.clone(), credential.clone(), emulation)?;
    check_marker(&archive, &announcer, &has_recorded_restores)?;
    // Validators that may not write to the archive retry until it has the record.
    if network.genesis.restores.last().is_some_and(|restore| !restore.requires_start_record()) {
        archive.record_start()?;
    }
    let (sender, fatal_errors) = mpsc::channel();
    let (mut contexts, input_progress) = (Vec::new(), Arc::new(InputProgress::new(&network)));
    for shard in network.shards() {
        if let Some(retirement) = network.find_retirement(shard)
            && archive.find_last_height(shard)? >= retirement.height
        {
            continue;
        }
        let context = Arc::new(ShardContext::new(
            archive.clone(),
            credential.clone(),
            announcer.clone(),
            shard,
            status.clone(),
            has_recorded_restores.clone(),
            input_progress.clone(),
        ));
        contexts.push(context.clone());
        let task = status.add_task(format!("store_blocks_{shard}"), TASK_TIMEOUT);
        let mut follower = BlockFollower::connect(context.clone(), emulation, task.clone())?;
        spawn_worker("blocks", shard, task, sender.clone(), move || follower.follow_blocks())?;
        let task = status.add_task(format!("scrub_blocks_{shard}"), Duration::MAX);
        spawn_worker(
            "scrub",
            shard,
            task.clone(),
            sender.clone(),
            prepare_scrub_round(context.clone(), status, task),
        )?;
        let task = status.add_task(format!("repair_gaps_{shard}"), Duration::MAX);
        let run_round = prepare_gap_round(context.clone(), emulation, task.clone())?;
        spawn_worker("gaps", shard, task, sender.clone(), run_round)?;
        let task = status.add_task(format!("store_uncertified_blocks_{shard}"), Duration::MAX);
        let run_round = prepare_uncertified_round(context.clone(), emulation, task.clone())?;
        spawn_worker("uncertified", shard, task, sender.clone(), run_round)?;
        let task = status.add_task(format!("store_header_trees_{shard}"), Duration::MAX);
        spawn_worker(
            "headers",
            shard,
            task.clone(),
            sender.clone(),
            prepare_tree_step(context.clone(), task),
        )?;
        let task = status.add_task(format!("store_commits_{shard}"), Duration::MAX);
        let mut commits = CommitFollower::new(context.clone(), InputClient::connect(&context, emulation)?);
        spawn_worker(
            "commits",
            shard,
            task.clone(),
            sender.clone(),
            record_successes(task, move || commits.run_round()),
        )?;
        let task = status.add_task(format!("store_checkpoints_{shard}"), Duration::MAX);
        let mut rows = RowCopies::new(context.clone(), InputClient::connect(&context, emulation)?);
        spawn_worker(
            "checkpoints",
            shard,
            task.clone(),
            sender.clone(),
            record_successes(task, move || rows.run_round()),
        )?;
        // A round lasts as long as the copy of a volume does.
        let task = status.add_task(format!("store_backlog_{shard}"), Duration::MAX);
        let run_round = prepare_backlog_round(context, emulation, task.clone())?;
        spawn_worker("backlog", shard, task, sender.clone(), run_round)?;
    }
    tracing::info!(network_id = %network.id, "started");
    let store_task = status.add_task("check_store", TASK_TIMEOUT);
    store_task.record_result(true);
    loop {
        let check_at = Instant::now() + MARKER_CHECK_INTERVAL;
        while Instant::now() < check_at {
            if let Ok(error) = fatal_errors.recv_timeout(STOP_POLL_INTERVAL) {
                return Err(error);
            }
            if should_stop() {
                return store_received_blocks(&contexts);
            }
        }
        let result = check_marker(&archive, &announcer, &has_recorded_restores);
        store_task.record_result(result.inspect_err(|error| tracing::warn!("{error:#}; retrying")).is_ok());
    }
}

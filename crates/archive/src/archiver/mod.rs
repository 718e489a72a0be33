//! The archiver. Per shard, one thread follows the blocks, another stores whatever validators report as unarchived, a third
//! scrubs the stored blocks, a fourth fills gaps, a fifth stores uncertified blocks, and a sixth the trees of headers. It
//! keeps no state outside the archive.
//! Four more threads per shard store the inputs of execution, and one reports the recovery point.

mod announcer;
mod block_repairs;
mod bucket_copies;
mod chain;
mod commit_fetcher;
mod commit_follower;
pub(crate) mod committee;
mod export_copies;
mod follower;
mod gap_repairs;
mod input_client;
mod input_progress;
mod previous_inputs;
pub(crate) mod recovery_point;
mod row_copies;
mod row_download;
mod shard;
mod shutdown;
mod store_monitor;
mod uncertified_blocks;
mod volume_copies;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_client::{Client, ClientConfig};
use mojave_monitor::{ServiceStatus, Task};
use mojave_network::{LinkEmulation, read_wall_clock};
use mojave_types::archive::Announcement;
use mojave_types::inputs::MIN_EXPORTS_WIRE_VERSION;
use mojave_types::{CONTROL_SHARD, ClientCredential, CredentialError, Height, ShardId};

use self::announcer::Announcer;
use self::block_repairs::BlockRepairs;
use self::bucket_copies::BucketCopies;
use self::commit_follower::CommitFollower;
use self::committee::RECEIVING_LOG_INTERVAL;
use self::export_copies::ExportCopies;
use self::follower::BlockFollower;
use self::gap_repairs::GapRepairs;
use self::input_client::InputClient;
use self::input_progress::InputProgress;
use self::previous_inputs::check_previous_inputs;
use self::recovery_point::RecoveryMonitor;
use self::row_copies::RowCopies;
use self::shard::ShardContext;
use self::shutdown::store_fetched_data;
use self::store_monitor::{choose_stores, watch_stores};
use self::uncertified_blocks::UncertifiedBlocks;
use self::volume_copies::VolumeCopies;
use crate::archive::Archive;
use crate::confirmation::authenticate_archiver;
use crate::header_trees::HeaderTreeWriter;
use crate::inputs::ArchivedInputs;
use crate::restores::OutdatedGenesis;
use crate::scrubbing::{SCRUB_INTERVAL, Scrubber};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const BACKLOG_INTERVAL: Duration = Duration::from_secs(2);
/// The archiver is not ready once a shard's blocks or the check of the store have had no success for this long.
const TASK_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether `error` is a refused credential or an outdated genesis, which last until the operator replaces a file.
pub fn is_permanent_error(error: &anyhow::Error) -> bool {
    error.is::<CredentialError>() || error.is::<OutdatedGenesis>()
}

/// Repeats `run_step` after any error but a permanent one.
fn retry_until_success(task: &Task, mut run_step: impl FnMut() -> Result<()>) -> Result<()> {
    loop {
        match run_step() {
            Err(error) if !is_permanent_error(&error) => {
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
        if context.announcer.is_enabled {
            committee.confirm_start(|| context.archive.record_start())?;
        }
        // One failure must not block the other work.
        volumes.run_round(&mut committee, &backlogs).and(repairs.run_round(&mut committee, &backlogs))?;
        task.record_result(backlogs.len() >= weak_quorum || context.get_network().is_retired(context.shard));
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
        result.and(repair_records(&context)).map(|()| task.record_result(true))
    }
}

/// The scrubber of the control shard checks the records of all shards.
fn repair_records(context: &ShardContext) -> Result<()> {
    if context.shard == CONTROL_SHARD
        && let object_count @ 1.. = context.archive.repair_records(&context.credential)?
    {
        tracing::error!(
            object_count,
            "the archive has lost records of restores or handovers; they are stored again"
        );
        context.count_losses(1);
    }
    Ok(())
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

/// If the location is empty, validators must offer again whatever they still have. Returns whether it was.
fn create_marker(archive: &Archive, announcer: &Announcer) -> Result<bool> {
    let is_new = archive.create_marker()?;
    if is_new {
        tracing::warn!(
            location = %archive.location,
            "starting a new archive; if this network had one before, copy its objects here"
        );
        archive.objects.network.validators().for_each(|id| announcer.send(id, Announcement::NewArchive));
    }
    Ok(is_new)
}

/// Starts the threads of one shard. A retired shard is followed only while the archive lacks its end, and is scrubbed for good.
fn start_shard(
    context: &Arc<ShardContext>,
    client: &Client,
    emulation: Option<LinkEmulation>,
    status: &ServiceStatus,
    fatal_errors: &mpsc::Sender<anyhow::Error>,
) -> Result<()> {
    let ShardContext { archive, shard, .. } = &**context;
    let add_task = |name: &str, timeout| status.add_task(format!("{name}_{shard}"), timeout);
    let start_worker = |name, task: Task, run_step: Box<dyn FnMut() -> Result<()> + Send>| {
        spawn_worker(name, *shard, task, fatal_errors.clone(), run_step)
    };
    let retirement_height = context.get_network().find_retirement(*shard).map(|retirement| retirement.height);
    if let Some(height) = retirement_height
        && archive.find_last_height(*shard)? >= height
    {
        context.next_height.store(height.0 + 1, Ordering::Relaxed);
        context.repair_end_height.store(height.0 + 1, Ordering::Relaxed);
        context.lock_chain().is_at_gap = true;
        context.add_unchecked_range(Height(1)..height + 1);
    } else {
        let task = add_task("store_blocks", TASK_TIMEOUT);
        let mut follower = BlockFollower::connect(context.clone(), emulation, task.clone())?;
        start_worker("blocks", task, Box::new(move || follower.follow_blocks()))?;
        let task = add_task("store_uncertified_blocks", Duration::MAX);
        start_worker(
            "uncertified",
            task.clone(),
            Box::new(prepare_uncertified_round(context.clone(), emulation, task)?),
        )?;
    }
    let task = add_task("scrub_blocks", Duration::MAX);
    start_worker("scrub", task.clone(), Box::new(prepare_scrub_round(context.clone(), status, task)))?;
    let task = add_task("repair_gaps", Duration::MAX);
    start_worker("gaps", task.clone(), Box::new(prepare_gap_round(context.clone(), emulation, task)?))?;
    let task = add_task("store_header_trees", Duration::MAX);
    start_worker("headers", task.clone(), Box::new(prepare_tree_step(context.clone(), task)))?;
    // A round lasts as long as the copy of a volume does.
    let task = add_task("store_backlog", Duration::MAX);
    start_worker(
        "backlog",
        task.clone(),
        Box::new(prepare_backlog_round(context.clone(), emulation, task)?),
    )?;
    let task = add_task("advance_recovery_point", TASK_TIMEOUT);
    let mut monitor = RecoveryMonitor::new(context.clone(), client.clone(), status.clone(), task.clone());
    start_worker("recovery", task, Box::new(move || monitor.run_round()))?;
    if retirement_height.is_some()
        && ArchivedInputs::new(archive, *shard).find_last_height()? > retirement_height
    {
        return Ok(());
    }
    // These have no timeout, since the recovery point shows any delay.
    let task = add_task("store_commits", Duration::MAX);
    let mut commits = CommitFollower::new(context.clone(), InputClient::connect(context, emulation)?);
    start_worker("commits", task.clone(), Box::new(record_successes(task, move || commits.run_round())))?;
    let (task, row_client) =
        (add_task("store_checkpoints", Duration::MAX), InputClient::connect(context, emulation)?);
    let (checked_context, check_task) = (context.clone(), task.clone());
    std::thread::Builder::new().name(format!("previous-{shard}")).spawn(move || {
        let _span = tracing::error_span!("archiver", shard = %checked_context.shard).entered();
        // The other threads meet the same fatal errors.
        _ = retry_until_success(&check_task, || check_previous_inputs(&checked_context));
    })?;
    let mut rows = RowCopies::new(context.clone(), row_client.clone());
    start_worker("checkpoints", task.clone(), Box::new(record_successes(task, move || rows.run_round())))?;
    let task = add_task("store_exports", Duration::MAX);
    let export_client = InputClient::connect_from_version(context, emulation, MIN_EXPORTS_WIRE_VERSION)?;
    let mut exports = ExportCopies::new(context.clone(), export_client);
    start_worker("exports", task.clone(), Box::new(record_successes(task, move || exports.run_round())))?;
    let (task, mut buckets) =
        (add_task("store_buckets", Duration::MAX), BucketCopies::new(context.clone(), row_client));
    start_worker("buckets", task.clone(), Box::new(record_successes(task, move || buckets.run_round())))
}

/// Why [`run_archiver`] has returned. Its threads still run, so the process must exit or replace itself.
#[derive(Debug, PartialEq, Eq)]
pub enum ArchiverExit {
    Stopped,
    Restart { cause: &'static str },
}

/// Archives every shard until `should_stop` returns true or the location changes. It fails if no store is usable at the
/// start. Later it retries after any failure but that of `credential`.
pub fn run_archiver(
    archive: Archive,
    credential: ClientCredential,
    emulation: Option<LinkEmulation>,
    status: &ServiceStatus,
    should_stop: impl Fn() -> bool,
) -> Result<ArchiverExit> {
    let (network, expects_marker) = (archive.objects.network.clone(), archive.expects_marker);
    authenticate_archiver(&network, &credential)?
        .check_validity(&Default::default(), read_wall_clock() / 1000)?;
    let (archive, failed_store) = choose_stores(archive.without_later_restores())?;
    let archive = Arc::new(archive);
    // Until validators have started, a restore can be undone, so it is recorded with the first segment of its generation.
    match network.genesis.restores.last() {
        Some(restore) if !restore.requires_start_record() => archive.record_restores(&credential)?,
        _ => archive.require_current_genesis()?,
    }
    let has_recorded_restores = Arc::new(AtomicBool::new(false));
    let mut announcer = Announcer::start(network.clone(), credential.clone(), emulation)?;
    announcer.is_enabled = failed_store.is_none();
    let was_emptied = create_marker(&archive, &announcer)? && expects_marker;
    // Validators that may not write to the archive retry until it has the record.
    if network.genesis.restores.last().is_some_and(|restore| !restore.requires_start_record()) {
        archive.record_start()?;
    }
    let (sender, fatal_errors) = mpsc::channel();
    let (mut contexts, input_progress) = (Vec::new(), Arc::new(InputProgress::new(&network)));
    let config = ClientConfig {
        credential: Some(credential.clone()),
        reports_clock: false,
        ..ClientConfig::default()
    };
    let client = Client::connect(network.clone(), config, emulation)?;
    for shard in network.shards() {
        let context = Arc::new(ShardContext::new(
            archive.clone(),
            credential.clone(),
            announcer.clone(),
            shard,
            status.clone(),
            has_recorded_restores.clone(),
            input_progress.clone(),
        ));
        context.is_refilling.store(was_emptied, Ordering::Relaxed);
        start_shard(&context, &client, emulation, status, &sender)?;
        contexts.push(context);
    }
    tracing::info!(network_id = %network.id, "started");
    let changes = watch_stores(&archive, failed_store, status)?;
    loop {
        if let Ok(error) = fatal_errors.recv_timeout(STOP_POLL_INTERVAL) {
            return Err(error);
        }
        if should_stop() {
            return store_fetched_data(&archive, &contexts).map(|()| ArchiverExit::Stopped);
        }
        // Validators keep the blocks that it has only received.
        if let Ok(cause) = changes.try_recv() {
            return Ok(ArchiverExit::Restart { cause });
        }
    }
}

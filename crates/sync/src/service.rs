//! The sync service: its inputs, and the order in which its parts run.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::archive::SnapshotChunk;
use mojave_types::checkpoint::{
    CertifiedCheckpoint, CheckpointStatus, ChunkInfo, ManifestPage, RootProof, find_certified_root,
};
use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::storage::{Job, LogPosition};
use mojave_types::{Certificate, Height, Micros, MoveId, MoveTask, ShardEvent, ShardId, ValidatorId};

use crate::catalog::{Catalog, RootedRows};
use crate::checkpoint::Snapshot;
use crate::chunk::parts::{select_part, split_tag};
use crate::config::Config;
use crate::download::{DiskBudget, Downloader};
use crate::flusher::{FlushRequest, Flusher};
use crate::ingestion::IngestionResult;
use crate::log_limit::{LogExcess, compute_log_limit};
use crate::message::{Message, Subject};
use crate::output::{Completion, JobResult, Outbox, Output};
use crate::pacer::Pacer;
use crate::scrubber::Scrubber;
use crate::server::Server;
use crate::staging::Stager;
use crate::state_sync::StateSync;
use crate::store::StateStore;

/// The checkpoints that peers may cause while the shard is idle. The request for one and its attestations are commits too,
/// so a peer that gets no batch would need another for ever. It has all that matters from the first one on.
const MAX_IDLE_CHECKPOINT_COUNT: u32 = 2;

/// Inputs only record what has happened. [`Self::poll`] acts on them, once for all inputs of a turn.
pub struct SyncService {
    config: Arc<Config>,
    outbox: Outbox,
    catalog: Catalog,
    flusher: Flusher,
    pacer: Pacer,
    server: Server,
    scrubber: Scrubber,
    downloader: Downloader,
    stager: Stager,
    state_sync: StateSync,
    executed_height: Height,
    tasks: Vec<MoveTask>,
    has_received_tasks: bool,
    /// Blocks execution, so that a snapshot from peers can replace a wrong state.
    pub is_execution_paused: bool,
    /// When the copies from before the start are released, unless a peer has renewed its lease.
    startup_release_at: Option<Micros>,
    /// Whether the last `DiskBudget::optional_bytes` was 0.
    lacks_room_for_moves: bool,
    spare_disk_bytes: u64,
    /// Whether disk pressure has begun since the last release.
    needs_release: bool,
    /// Whether the last release of copies may have kept some for a lease.
    has_leased_copies: bool,
    /// The checkpoints that were certified since the last call of [`Self::observe_activity`].
    idle_checkpoint_count: u32,
}

impl SyncService {
    /// Reads the store's metadata, so it blocks. `position` is that of consensus in the flushed state.
    pub fn open(config: Config, store: Arc<dyn StateStore>, position: Option<&[u8]>, now: Micros) -> Self {
        let config = Arc::new(config);
        let catalog = Catalog::open(store.clone(), position, now);
        let height = catalog.get_flushed_height();
        Self {
            outbox: Outbox::default(),
            catalog,
            flusher: Flusher::new(config.clone(), store.clone(), height),
            pacer: Pacer::new(&config),
            server: Server::new(config.clone()),
            scrubber: Scrubber::new(config.clone(), height),
            downloader: Downloader::new(config.clone()),
            stager: Stager::new(config.clone(), store.clone()),
            state_sync: StateSync::new(config.clone(), store, height),
            executed_height: height,
            tasks: Vec::new(),
            has_received_tasks: false,
            is_execution_paused: false,
            startup_release_at: None,
            lacks_room_for_moves: false,
            spare_disk_bytes: u64::MAX,
            needs_release: false,
            has_leased_copies: false,
            idle_checkpoint_count: 0,
            config,
        }
    }

    /// Returns the certificate of the flushed height, or `None` at genesis.
    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.catalog.get_flushed().map(|record| &record.certificate)
    }

    /// Returns whether a required bucket is not staged yet, or a snapshot is awaited, being downloaded or installed.
    pub fn is_execution_blocked(&self) -> bool {
        self.state_sync.blocks_execution() || self.stager.lacks_required_copy() || self.is_execution_paused
    }

    /// Returns whether this validator's attestation counts for a staged bucket that it does not have.
    pub fn lacks_attested_copy(&self) -> bool {
        self.stager.lacks_attested_copy()
    }

    /// Returns whether the store may already hold another height than the executor was opened on.
    pub fn is_replacing_store(&self) -> bool {
        self.state_sync.is_installing()
    }

    /// Returns whether a snapshot is being downloaded or installed.
    pub fn has_chosen_snapshot(&self) -> bool {
        self.state_sync.blocks_execution()
    }

    /// Returns whether a snapshot is being sought, downloaded or installed.
    pub fn is_syncing(&self) -> bool {
        self.state_sync.is_active()
    }

    pub fn count_pending_flushes(&self) -> usize {
        self.flusher.count_pending()
    }

    /// Returns how many bytes of moving buckets this process has scanned or staged. Each chunk counts once, so the
    /// number grows only while a move makes progress.
    pub fn count_moved_bytes(&self) -> u64 {
        self.server.count_exported_bytes() + self.downloader.staged_bytes
    }

    /// Returns the size of the buckets that are moving in, as far as their manifests have arrived.
    pub fn estimate_incoming_bytes(&self) -> u64 {
        let find_size_bytes = |id| {
            self.downloader
                .get_size_bytes(Subject::Move(id))
                .or_else(|| Some(self.catalog.copies.get(&id)?.manifest.count_bytes()))
        };
        self.stager.list_ids().filter_map(find_size_bytes).sum()
    }

    /// Limits what downloads write from now until the next call. While `optional_bytes` is 0, a peer's lease keeps no copy.
    pub fn set_disk_budget(&mut self, budget: DiskBudget) {
        self.downloader.set_disk_budget(budget, &mut self.outbox);
        self.lacks_room_for_moves = budget.optional_bytes == 0;
        if self.lacks_room_for_moves && self.has_leased_copies {
            self.outbox.schedule_poll(0);
        }
    }

    /// Sets the free space that leases and the log may still take. While it is 0, leases retain nothing.
    pub fn set_spare_disk_bytes(&mut self, spare_bytes: u64) {
        self.spare_disk_bytes = spare_bytes;
        let has_pressure =
            spare_bytes == 0 && !planted_bugs::is_selected(PlantedBug::LeasesIgnoreDiskPressure);
        if !std::mem::replace(&mut self.server.has_disk_pressure, has_pressure) && has_pressure {
            self.needs_release = true;
            self.outbox.schedule_poll(0);
        }
    }

    /// Orders a checkpoint if that would release too much of the log to keep. Returns whether the shard must take snapshots
    /// for the same reason, even if it is idle. `horizon` is the first log position that the newest decision needs.
    pub fn limit_log_size(
        &mut self,
        horizon: LogPosition,
        compute_interval_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let (excess, min_bytes) =
            (LogExcess::measure(&self.catalog, horizon), self.config.tuning.min_releasable_log_bytes);
        if excess.checkpoint_bytes.max(excess.snapshot_bytes) <= min_bytes
            || planted_bugs::is_selected(PlantedBug::LogSizeIgnored)
        {
            return false;
        }
        let limit_bytes = compute_log_limit(compute_interval_bytes(), self.spare_disk_bytes).max(min_bytes);
        if let Some(height) = self.catalog.roots.status.certified_height
            && excess.checkpoint_bytes > limit_bytes
        {
            self.server.request_checkpoint(height, &self.catalog, &mut self.outbox);
        }
        excess.snapshot_bytes > limit_bytes
    }

    /// Stores the changes atomically with their certificate, and keeps a snapshot.
    pub fn flush(&mut self, request: FlushRequest, now: Micros) {
        let (proofs_row, id) = (self.catalog.roots.encode_row(), self.catalog.allocate_checkpoint_id());
        let (shard, next_height) = (self.config.id.shard, request.changes.height + 1);
        self.flusher.submit_flush(request, proofs_row, id, now, &mut self.outbox);
        // The next committee starts once its predecessor's last block is flushed.
        let term = self.config.network.get_term(shard, next_height);
        if term.index > 0 && term.first_height == next_height {
            self.flusher.expedite_flushes(&mut self.outbox);
        }
        self.outbox.schedule_poll(now);
    }

    /// Makes the submitted flushes finish without delay or pause.
    pub fn expedite_flushes(&mut self) {
        self.flusher.expedite_flushes(&mut self.outbox);
    }

    /// Must be called for each certified block, before its flush.
    pub fn observe_certified_block(&mut self, certificate: &Certificate, events: &[ShardEvent], now: Micros) {
        if find_certified_root(events).is_some() {
            self.idle_checkpoint_count = self.idle_checkpoint_count.saturating_add(1);
            self.catalog
                .roots
                .insert_proof(RootProof { certificate: certificate.clone(), events: events.to_vec() });
            self.outbox.schedule_poll(now);
        }
    }

    /// Must be called for each certified block that has an entry, a segment or an event besides that of a checkpoint.
    pub fn observe_activity(&mut self) {
        self.idle_checkpoint_count = 0;
    }

    /// Must precede each call of [`Self::set_move_tasks`].
    pub fn set_checkpoint_status(&mut self, status: CheckpointStatus, now: Micros) {
        if status != self.catalog.roots.status {
            self.catalog.roots.status = status;
            self.outbox.schedule_poll(now);
        }
    }

    /// Returns the newest certified checkpoint that this validator holds, unless that is damaged.
    pub fn get_checkpoint(&self) -> Option<CertifiedCheckpoint> {
        let height =
            self.catalog.find_checkpoint_height().filter(|height| !self.server.hasher.is_damaged(*height))?;
        self.catalog.describe_checkpoint(height)
    }

    /// Returns whether this disk is known not to reproduce its blocks: its checkpoint or a staged bucket after that is
    /// missing, unreadable or wrong.
    pub fn has_damaged_checkpoint(&self) -> bool {
        self.has_wrong_state()
            || self.scrubber.find_damaged_height(&self.catalog, &self.server.hasher).is_some()
    }

    /// Returns whether a checkpoint has differed from the certified one. A later one of this store would too.
    pub fn has_wrong_state(&self) -> bool {
        self.server.hasher.has_wrong_state()
    }

    /// Orders a checkpoint if that would replace a damaged one. Returns whether the shard must take a snapshot to make the
    /// replacement durable, even if it is idle.
    pub fn repair_checkpoint(&mut self) -> bool {
        let damaged_height = self.scrubber.find_damaged_height(&self.catalog, &self.server.hasher);
        // No checkpoint replaces a bucket whose move has not ended.
        let damaged_height =
            damaged_height.filter(|height| *height < Height::MAX - 1 && !self.has_wrong_state());
        let Some((damaged_height, certified_height)) =
            damaged_height.zip(self.catalog.roots.status.certified_height)
        else {
            return false;
        };
        if certified_height <= damaged_height {
            self.server.request_checkpoint(certified_height, &self.catalog, &mut self.outbox);
        }
        certified_height > damaged_height
    }

    /// Returns whether this disk has a certified checkpoint or such a genesis, and so reproduces every block signed from now on.
    pub fn has_durable_checkpoint(&self) -> bool {
        self.config.network.is_genesis_checkpoint() || self.catalog.find_durable_checkpoint_height().is_some()
    }

    /// Returns the ledger time of the checkpoint from which the log is kept, or `None` before the shard's first one.
    pub fn find_replay_time_ms(&self) -> Option<u64> {
        let snapshot = self.catalog.snapshots.get(&self.catalog.find_replay_height()?);
        Some(snapshot.map_or(0, |snapshot| snapshot.record.certificate.header.ledger_time_ms))
    }

    /// Returns a page of the checkpoint or the staged bucket with `manifest_root`, and leases that for an archiver. The
    /// result is also `None` while the manifest is being computed, which the first call starts.
    pub fn get_manifest_page(
        &mut self,
        manifest_root: Digest,
        page_index: usize,
        now: Micros,
    ) -> Option<ManifestPage> {
        let rows = self.lease_rooted_rows(manifest_root, now)?;
        self.server.hasher.request_rooted_manifest(rows, &self.catalog)?.get_page(page_index)
    }

    /// Like [`Self::get_manifest_page`], for the chunk or the part that `tag` names. The caller must queue the job on [`crate::JobQueue::Bulk`] at once, and
    /// limit how many wait there.
    pub fn start_chunk_read(
        &mut self,
        manifest_root: Digest,
        tag: usize,
        now: Micros,
    ) -> Option<Job<Option<Vec<u8>>>> {
        let rows = self.lease_rooted_rows(manifest_root, now)?;
        let manifest = self.server.hasher.request_rooted_manifest(rows, &self.catalog)?;
        let tag = u32::try_from(tag).ok()?;
        let (index, part_index) = split_tag(tag);
        let read_chunk =
            self.catalog.select_rooted_rows(rows)?.prepare_chunk_read(manifest, index as usize)?;
        Some(match part_index {
            None => read_chunk,
            Some(_) => Box::new(move || Some(select_part(&read_chunk()?, tag).to_vec())),
        })
    }

    /// Returns the exports that an archiver should copy while their destinations stage them.
    pub fn list_large_exports(&self) -> Vec<(MoveId, ShardId)> {
        self.server.list_large_exports()
    }

    pub fn list_export_entries(&self, id: MoveId, first_index: usize) -> Vec<ChunkInfo> {
        self.server.list_export_entries(id, first_index)
    }

    /// Like [`Self::start_chunk_read`], for the export of move `id`.
    pub fn start_export_read(&self, id: MoveId, index: usize) -> Option<Job<Option<Vec<u8>>>> {
        self.server.prepare_export_read(id, index, &self.catalog)
    }

    fn lease_rooted_rows(&mut self, manifest_root: Digest, now: Micros) -> Option<RootedRows> {
        let rows = self.catalog.find_rooted_rows(manifest_root)?;
        self.server.archiver_reads.renew_lease(rows, now);
        self.outbox.schedule_poll(now);
        Some(rows)
    }

    /// Must be called at the start, after each executed commit and after [`Output::StateReplaced`].
    pub fn set_move_tasks(&mut self, executed_height: Height, tasks: Vec<MoveTask>, now: Micros) {
        self.executed_height = executed_height;
        self.state_sync.observe_executed_height(executed_height, now, &mut self.outbox);
        if tasks != self.tasks && !self.state_sync.blocks_execution() {
            self.server.set_tasks(&tasks);
            self.stager.set_tasks(&tasks, &mut self.catalog, &mut self.downloader, now);
            self.catalog.observe_stage_tasks(|id| self.stager.is_listed(id), executed_height, now);
            self.tasks = tasks;
            self.outbox.schedule_poll(now);
        }
        if !std::mem::replace(&mut self.has_received_tasks, true) {
            self.schedule_startup_release(now);
        }
    }

    /// Seeks a snapshot above `executed_height`. The search ends when execution makes progress or the peers have
    /// no such snapshot, so the caller repeats the call while it needs one.
    pub fn start_state_sync(&mut self, executed_height: Height, now: Micros) {
        self.state_sync.observe_executed_height(executed_height, now, &mut self.outbox);
        if !self.state_sync.is_active() {
            self.state_sync.start_search(&self.catalog, now);
            self.outbox.schedule_poll(now);
        }
    }

    /// Drops the unconfirmed claims of `peer`, whose index now belongs to another key.
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.state_sync.forget_peer(peer);
        self.downloader.forget_peer(peer);
    }

    /// Counts the incomplete frames of sources as progress for [`Self::poll_snapshot_stall`].
    pub fn observe_partial_frames(&mut self, get_read_time: impl Fn(ValidatorId) -> Option<Micros>) {
        self.downloader.observe_partial_frames(get_read_time);
    }

    /// Returns whether the download of a snapshot has made no progress for `timeout`, even if no source has refused it.
    pub fn poll_snapshot_stall(&mut self, timeout: Micros, now: Micros) -> bool {
        self.state_sync.poll_download_stall(&self.downloader, timeout, now)
    }

    /// Ends a stalled download, and unblocks execution. [`Self::set_move_tasks`] must follow.
    pub fn abandon_snapshot(&mut self) {
        self.downloader.cancel(|_| true);
        self.state_sync.abandon_target();
        self.tasks.clear();
        self.stager.forget_incomplete();
    }

    /// Reports that execution has reached the committee's newest commit, so the peers may release their logs.
    pub fn finish_catch_up(&mut self, now: Micros) {
        if !self.is_execution_blocked() {
            self.state_sync.finish_catch_up(now, &mut self.outbox);
        }
    }

    pub fn handle_message(&mut self, from: ValidatorId, message: Message, now: Micros) {
        let is_allowed =
            from != self.config.id && (from.shard == self.config.id.shard || message.concerns_move());
        if !is_allowed || !message.is_well_formed() {
            return;
        }
        match message {
            Message::Probe { sent_at } => return self.outbox.send(from, Message::ProbeReply { sent_at }),
            Message::ProbeReply { sent_at } => return self.pacer.handle_probe_reply(from, sent_at, now),
            Message::Offer { search_id, offer } => self.state_sync.handle_offer(from, search_id, offer),
            Message::CheckpointOffer { search_id, checkpoint } => {
                self.state_sync.handle_checkpoint_offer(from, search_id, checkpoint)
            }
            Message::Page { subject, page } => {
                self.downloader.handle_certified_page(from, subject, page, now)
            }
            Message::Manifest { subject, first_index, chunks } => {
                self.downloader.handle_page(from, subject, first_index, chunks, now)
            }
            Message::Chunk { subject, index, bytes } => {
                let relayed_copy = self.downloader.handle_chunk(from, subject, index, bytes, now);
                if let Some((id, bytes)) = subject.get_move_id().zip(relayed_copy) {
                    self.server.relay_chunk(id, index, bytes);
                }
            }
            Message::Unavailable { subject, index } => {
                self.downloader.handle_unavailable(from, subject, index, now)
            }
            Message::GetChunk { subject: Subject::Move(_), .. } if from.shard == self.config.id.shard => {
                self.server.handle_request(from, message, &self.catalog, now, &mut self.outbox)
            }
            Message::GetOffer { .. } | Message::GetManifest { .. } | Message::GetChunk { .. } => {
                // The peer may need the snapshot that this validator delays as a backup exporter.
                self.flusher.start_delayed_flush(&mut self.outbox);
                // An idle shard would otherwise take no checkpoint, and the peer would never pass a batch that it cannot get.
                if let Message::GetOffer { above, .. } = message
                    && above < self.executed_height
                    && self.idle_checkpoint_count < MAX_IDLE_CHECKPOINT_COUNT
                {
                    self.server.request_checkpoint(above, &self.catalog, &mut self.outbox);
                }
                self.server.handle_request(from, message, &self.catalog, now, &mut self.outbox)
            }
            Message::GetPage { .. } | Message::RenewLease { .. } | Message::EndLease => {
                self.server.handle_request(from, message, &self.catalog, now, &mut self.outbox)
            }
        }
        self.outbox.schedule_poll(now);
    }

    /// Returns them in ascending order.
    pub fn list_snapshot_heights(&self) -> Vec<Height> {
        self.catalog.snapshots.keys().copied().collect()
    }

    /// Returns a job for [`crate::JobQueue::Bulk`] that reads a chunk of the snapshot at `height`, and keeps that snapshot for
    /// further ones. It returns no other before [`Self::finish_archiver_read`].
    pub fn start_archiver_read(
        &mut self,
        height: Height,
        start_key: Vec<u8>,
        now: Micros,
    ) -> Option<impl FnOnce() -> Option<SnapshotChunk> + Send + use<>> {
        self.server.archiver_reads.start_read(&self.catalog, (height, start_key), now)
    }

    pub fn finish_archiver_read(&mut self) {
        self.server.archiver_reads.is_reading = false;
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Micros) {
        match completion.0 {
            JobResult::Flushed(snapshot) => self.handle_flushed(snapshot, now),
            JobResult::Installed { snapshot, roots, move_partitions } => {
                self.catalog.roots = roots;
                self.catalog.staged_partitions = move_partitions.into_iter().collect();
                self.handle_installed(snapshot, now)
            }
            JobResult::Scanned(steps) => self.server.handle_scan_steps(steps, now, &mut self.outbox),
            JobResult::Hashed { height, chunks } => {
                self.server.hasher.handle_job_result(&self.catalog, height, chunks)
            }
            JobResult::Scrubbed { is_intact } => {
                self.scrubber.handle_job_result(is_intact, &mut self.server.hasher)
            }
            JobResult::ChunkRead(read) => self.server.handle_chunk_read(read, now),
            JobResult::Ingested(result) => self.handle_ingested(result, now),
            JobResult::Deleted => return,
        }
        self.outbox.schedule_poll(now);
    }

    /// Starts whatever the inputs or the time have made possible. It is cheap when there is nothing to do.
    pub fn poll(&mut self, now: Micros) {
        let Self { outbox, catalog, downloader, pacer, .. } = self;
        if !outbox.timers.is_due(now) && !self.scrubber.is_pass_due(now) {
            return;
        }
        outbox.timers.clear();
        // A destination's request can precede the certificate of the snapshot, and so its flush.
        if self.server.has_request_above(self.flusher.get_queued_height()) {
            self.flusher.start_delayed_flush(outbox);
        }
        self.flusher.poll(now, outbox);
        self.state_sync.poll(catalog, downloader, now, outbox);
        self.stager.attest_stages(catalog, outbox);
        for (id, root) in &catalog.roots.status.staged_roots {
            root.iter().for_each(|root| downloader.set_root(Subject::Move(*id), *root));
        }
        self.server.poll(catalog, self.flusher.get_queued_height(), pacer, now, outbox);
        match downloader.take_works(now, outbox) {
            Some(works) if self.state_sync.blocks_execution() => self.state_sync.ingest_chunks(works, outbox),
            Some(works) => self.stager.ingest_chunks(works, self.executed_height, catalog, outbox),
            None => {}
        }
        downloader.poll(pacer, now, outbox);
        let is_queue_busy = downloader.is_ingesting() || self.server.has_move_job();
        self.scrubber.poll(catalog, &mut self.server.hasher, is_queue_busy, now, outbox);
        self.server.poll_hasher(catalog, is_queue_busy, now, outbox);
        pacer.poll(now, outbox);
        let is_release_due = self.startup_release_at.take_if(|time| outbox.poll_timer(*time, now)).is_some();
        if is_release_due || self.needs_release || (self.has_leased_copies && !self.may_keep_leased_copies())
        {
            self.release_checkpoints(now);
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.outbox.timers.get_earliest()
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outbox.outputs)
    }

    fn release_unused(&mut self, now: Micros) {
        self.catalog.observe_stage_tasks(|id| self.stager.is_listed(id), self.executed_height, now);
        self.release_checkpoints(now);
    }

    /// A validator with a full disk never flushes, so a timer releases the copies that a lease kept before the start.
    fn schedule_startup_release(&mut self, now: Micros) {
        let has_flushed_tasks =
            self.executed_height == self.catalog.get_flushed_height() && !self.state_sync.blocks_execution();
        if has_flushed_tasks && !self.catalog.copies.is_empty() {
            self.catalog.observe_stage_tasks(|id| self.stager.is_listed(id), self.executed_height, now);
            self.catalog.recover_unlisted_heights();
            let tuning = &self.config.tuning;
            let release_at = now.saturating_add(tuning.lease_timeout.max(tuning.min_retention));
            self.startup_release_at = Some(release_at);
            self.outbox.schedule_poll(release_at);
        }
    }

    fn may_keep_leased_copies(&self) -> bool {
        self.server.has_leases() && !self.lacks_room_for_moves
    }

    /// Uses the tasks as last observed, because `stager` lists none between an installation and the next tasks.
    fn release_checkpoints(&mut self, now: Micros) {
        (self.has_leased_copies, self.needs_release) = (self.may_keep_leased_copies(), false);
        let archiver_leases = Vec::from_iter(self.server.list_archiver_leases(now));
        self.catalog.release_copies(self.has_leased_copies, &archiver_leases, &self.config.tuning, now);
        self.server.release_unused(&mut self.catalog, now, &mut self.outbox);
    }

    fn handle_flushed(&mut self, snapshot: Snapshot, now: Micros) {
        let height = snapshot.record.scope.height;
        self.flusher.handle_flushed(height);
        self.outbox.push(Output::Flushed { height });
        self.catalog.add_snapshot(snapshot, now);
        self.release_unused(now);
        // A deletion that is queued now could run after the replacement, in which the partition may be live.
        if !self.state_sync.blocks_execution() {
            self.catalog.delete_orphaned_partitions(self.stager.list_ids(), &mut self.outbox);
        }
        self.state_sync.discard_unused_replacement(&mut self.outbox);
    }

    fn handle_installed(&mut self, snapshot: Snapshot, now: Micros) {
        self.executed_height = snapshot.record.scope.height;
        self.state_sync.handle_installed(self.executed_height, now);
        self.catalog.add_installed_snapshot(snapshot, now);
        self.release_unused(now);
        self.tasks.clear();
        self.stager.clear();
        self.server.set_tasks(&[]);
        self.server.forget_attestations();
        self.server.hasher.handle_installed();
        self.is_execution_paused = false;
        self.outbox.push(Output::StateReplaced);
    }

    fn handle_ingested(&mut self, result: IngestionResult, now: Micros) {
        if let Some((buckets, checkpoint)) = result.copies {
            self.catalog.add_copies(buckets, checkpoint);
        }
        for subject in self.downloader.finish_works(result.works, now) {
            match subject {
                Subject::Move(id) => self.stager.complete_stage(id),
                Subject::Snapshot(_) => {
                    self.state_sync.install_snapshot(&mut self.catalog, &mut self.flusher, &mut self.outbox)
                }
            }
        }
    }
}

//! The sync service: its inputs, the flushes, and the order in which its parts run.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::storage::{Job, LogPosition, StateChanges};
use mojave_types::{Certificate, Height, Micros, MoveId, MoveTask, ShardId, ValidatorId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::catalog::Catalog;
use crate::checkpoint::{FlushRecord, Snapshot};
use crate::download::{Downloader, IngestionResult};
use crate::export_order::compute_flush_delay;
use crate::output::{JobResult, Outbox};
use crate::server::Server;
use crate::staging::Stage;
use crate::state_sync::Phase;
use crate::{Completion, Config, JobQueue, Message, Output, SnapshotScope, StateStore, Subject, writes};

pub struct SyncService {
    pub(crate) config: Config,
    pub(crate) store: Arc<dyn StateStore>,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) outbox: Outbox,
    pub(crate) catalog: Catalog,
    pub(crate) server: Server,
    pub(crate) downloader: Downloader,

    pub(crate) executed_height: Height,
    pub(crate) tasks: Vec<MoveTask>,
    pub(crate) needs_task_update: bool,
    pub(crate) stages: BTreeMap<MoveId, Stage>,

    /// The height of the store once all queued jobs have run.
    pub(crate) submitted_height: Height,
    pending_flush_count: usize,
    /// The start time and the job of the newest flush, while this validator waits for its turn to export.
    delayed_flush: Option<(Micros, Job<JobResult>)>,

    pub(crate) phase: Phase,
    pub(crate) next_discovery_at: Micros,
    /// The downloads of a snapshot that were abandoned since the last installation.
    pub(crate) stall_count: u32,
    pub(crate) may_have_replacement: bool,
}

impl SyncService {
    /// Reads the store's metadata, so it blocks.
    pub fn open(config: Config, store: Arc<dyn StateStore>, now: Micros) -> Self {
        let rng = ChaCha20Rng::from_seed(config.seed);
        let catalog = Catalog::open(store.clone(), now);
        let flushed_height = catalog.get_flushed().map_or(Height(0), |record| record.scope.height);
        Self {
            server: Server::new(config.id.shard, config.tuning.clone()),
            downloader: Downloader::new(config.tuning.clone()),
            config,
            store,
            rng,
            outbox: Outbox::default(),
            catalog,
            executed_height: flushed_height,
            tasks: Vec::new(),
            needs_task_update: true,
            stages: BTreeMap::new(),
            submitted_height: flushed_height,
            pending_flush_count: 0,
            delayed_flush: None,
            phase: Phase::Idle,
            next_discovery_at: 0,
            stall_count: 0,
            may_have_replacement: true,
        }
    }

    /// Returns the certificate of the flushed height, or `None` at genesis.
    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.catalog.get_flushed().map(|record| &record.certificate)
    }

    /// Returns whether a required bucket is not staged yet, or a snapshot is being downloaded or installed.
    pub fn is_execution_blocked(&self) -> bool {
        self.phase.blocks_execution()
            || self.stages.values().any(|stage| stage.is_required && !stage.is_complete)
    }

    /// Returns whether this validator's attestation counts for a staged bucket that it does not have.
    pub fn lacks_attested_copy(&self) -> bool {
        self.stages.values().any(Stage::lacks_attested_copy)
    }

    /// Returns whether the store may already hold another height than the executor was opened on.
    pub fn is_replacing_store(&self) -> bool {
        matches!(self.phase, Phase::Installing)
    }

    /// Returns whether a snapshot is being sought, downloaded or installed.
    pub fn is_syncing(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    pub fn count_pending_flushes(&self) -> usize {
        self.pending_flush_count
    }

    /// Stores `changes` atomically with their certificate, after running `before_flush`, and keeps a snapshot.
    /// `pinned_heights` are those of the Export tasks at that block.
    pub fn flush(
        &mut self,
        changes: StateChanges,
        certificate: Certificate,
        replay_from: LogPosition,
        pinned_heights: &[Height],
        before_flush: Job<()>,
        now: Micros,
    ) {
        let StateChanges { height, rows, live_partitions, dropped_partitions, watermark_ms, .. } = changes;
        if height <= self.submitted_height {
            return;
        }
        self.submitted_height = height;
        self.pending_flush_count += 1;
        self.start_delayed_flush();
        let Config { network, id, tuning, .. } = &self.config;
        let eligible = certificate.header.eligible;
        let delay = if pinned_heights.contains(&height) {
            let interval = network.genesis.parameters.snapshot_interval_ms.saturating_mul(1000);
            let backup_delay = tuning.backup_export_delay.min(interval / 4);
            compute_flush_delay(network.committee_size, id.index, eligible, backup_delay)
        } else {
            0
        };
        let record = Arc::new(FlushRecord {
            scope: SnapshotScope { height, live_partitions, watermark_ms },
            certificate,
            replay_from: replay_from.0,
            pinned_heights: pinned_heights.to_vec(),
            dropped_partitions,
        });
        let (store, checkpoint_id) = (self.store.clone(), self.catalog.allocate_checkpoint_id());
        let job = move || {
            before_flush();
            writes::ingest_with_record(&*store, rows, &record);
            JobResult::Flushed(writes::finish_flush(&store, record, None, checkpoint_id))
        };
        self.delayed_flush = Some((now.saturating_add(delay), Box::new(job)));
        self.poll_delayed_flush(now);
    }

    fn start_delayed_flush(&mut self) {
        if let Some((_, job)) = self.delayed_flush.take() {
            self.outbox.run(JobQueue::Flush, job);
        }
    }

    /// During a state sync no flush is delayed, so the installation follows all of them on their queue.
    fn poll_delayed_flush(&mut self, now: Micros) {
        if self.is_syncing() || self.get_flush_deadline().is_some_and(|deadline| deadline <= now) {
            self.start_delayed_flush();
        }
    }

    fn get_flush_deadline(&self) -> Option<Micros> {
        self.delayed_flush.as_ref().map(|(start_time, _)| *start_time)
    }

    /// Must be called at the start, after each executed commit and after [`Output::StateReplaced`].
    pub fn set_move_tasks(&mut self, executed_height: Height, tasks: Vec<MoveTask>, now: Micros) {
        self.observe_executed_height(executed_height);
        if self.needs_task_update || tasks != self.tasks {
            self.tasks = tasks;
            self.needs_task_update = true;
            self.advance(now);
        }
    }

    pub fn handle_message(&mut self, from: ValidatorId, message: Message, now: Micros) {
        let is_from_committee = from.shard == self.config.id.shard && from != self.config.id;
        match message {
            Message::GetOffers { .. } | Message::Offers { .. } if !is_from_committee => return,
            Message::GetOffers { above, is_renewal } => {
                if is_renewal {
                    self.server.end_offered_lease(from);
                }
                // The peer may need the newest snapshot.
                self.start_delayed_flush();
                self.server.handle_get_offers(from, above, &self.catalog, now, &mut self.outbox)
            }
            Message::Offers { offers, has_pending } => self.handle_offers(from, offers, has_pending, now),
            Message::Request { subject, part } => {
                self.server.handle_request(from, subject, part, &mut self.catalog, now, &mut self.outbox)
            }
            Message::Data { subject, part, bytes } => {
                self.downloader.handle_reply(from, subject, part, Some(bytes), now)
            }
            Message::Unavailable { subject, part } => {
                self.downloader.handle_reply(from, subject, part, None, now)
            }
        }
        self.advance(now);
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Micros) {
        match completion.0 {
            JobResult::Flushed(snapshot) => self.handle_flushed(snapshot, now),
            JobResult::Installed(snapshot) => self.handle_installed(snapshot, now),
            JobResult::Scanned { subject, step } => {
                self.server.handle_scan_step(subject, step, &self.catalog, &mut self.outbox)
            }
            JobResult::Served { to, message } => self.server.handle_served(to, message, &mut self.outbox),
            JobResult::Ingested(result) => self.handle_ingested(result, now),
            JobResult::Deleted => return,
        }
        self.advance(now);
    }

    pub fn poll(&mut self, now: Micros) {
        if self.next_deadline().is_some_and(|deadline| deadline <= now) {
            self.advance(now);
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let deadlines = [
            self.server.next_deadline(),
            self.downloader.next_deadline(),
            self.get_state_sync_deadline(),
            self.get_flush_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outbox.0)
    }

    /// Retention is decided here and needs no timer: only a flush adds a snapshot or outdates one.
    fn handle_flushed(&mut self, snapshot: Snapshot, now: Micros) {
        self.pending_flush_count -= 1;
        self.outbox.push(Output::Flushed { height: snapshot.record.scope.height });
        self.catalog.add_snapshot(snapshot, now);
        self.catalog.observe_stage_tasks(|id| self.stages.contains_key(&id), self.executed_height, now);
        self.catalog.release_copies(&self.config.tuning, now);
        self.server.release_unused(&mut self.catalog, now, &mut self.outbox);
        // A deletion that is queued now could run after the replacement, in which the partition may be live.
        if !self.phase.blocks_execution() {
            self.catalog.delete_orphaned_partitions(self.stages.keys().copied(), &mut self.outbox);
        }
        self.discard_unused_replacement();
    }

    fn handle_ingested(&mut self, mut result: IngestionResult, now: Micros) {
        if let Some((buckets, checkpoint)) = result.copies.take() {
            self.catalog.add_copies(buckets, checkpoint, now);
        }
        for (subject, manifest) in self.downloader.finish_works(result, now) {
            match subject {
                Subject::Move(id) => self.complete_stage(id),
                Subject::Snapshot(_) => self.install_snapshot(&manifest),
            }
        }
    }

    /// Starts whatever the last event or the time has made possible.
    pub(crate) fn advance(&mut self, now: Micros) {
        self.poll_state_sync(now);
        self.poll_delayed_flush(now);
        if std::mem::take(&mut self.needs_task_update) {
            self.server.set_exports(&self.tasks);
            self.update_stages(now);
        }
        self.attest_stages();
        self.server.poll(&self.catalog, now, &mut self.outbox);
        match self.downloader.take_works(now) {
            Some(works) if self.phase.blocks_execution() => self.ingest_snapshot_chunks(works),
            Some(works) => self.ingest_bucket_chunks(works),
            None => {}
        }
        self.downloader.poll(now, &mut self.outbox);
    }

    pub(crate) fn list_other_members(&self, shard: ShardId) -> impl Iterator<Item = ValidatorId> + use<> {
        let own_id = self.config.id;
        let members = self.config.network.committee_size.members().iter();
        members.map(move |index| ValidatorId { shard, index }).filter(move |id| *id != own_id)
    }
}

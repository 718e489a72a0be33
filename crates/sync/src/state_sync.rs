//! State sync: finds a snapshot, downloads what differs into a copy of the store, and installs that atomically.
//!
//! No offer binds this validator to a snapshot that no correct peer serves. A stalled target gives way to a higher snapshot.
//! If there is none, it is abandoned, and the next search starts from the executed height again.

use std::sync::Arc;

use mojave_types::checkpoint::CertifiedCheckpoint;
use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::{Height, Micros, ValidatorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::catalog::Catalog;
use crate::certified::{CertifiedRoots, encode_proofs};
use crate::checkpoint_offers::{CheckpointOffer, StallCounts};
use crate::chunk::Selection;
use crate::config::{Config, compute_deadline};
use crate::discovery::Discovery;
use crate::download::{Download, Downloader};
use crate::flusher::Flusher;
use crate::ingestion::{Work, ingest_snapshot_chunks};
use crate::message::{Message, Offer, SnapshotId, Subject};
use crate::metadata::FlushRecord;
use crate::output::{JobQueue, JobResult, Outbox, Output};
use crate::sections::SectionSet;
use crate::store::StateStore;
use crate::writes::{self, LocalRow, ROOT_PROOFS_KEY};

const RENEWALS_PER_LEASE_TIMEOUT: u64 = 5;
const MIN_RENEWAL_INTERVAL: Micros = 100_000;

/// The chosen snapshot. Consensus has left the executor's position for it.
struct Target {
    offer: Offer,
    /// `None` for a snapshot that f+1 peers have vouched for.
    certified: Option<CheckpointOffer>,
    base: Height,
    is_installing: bool,
}

pub struct StateSync {
    config: Arc<Config>,
    store: Arc<dyn StateStore>,
    rng: ChaCha20Rng,
    executed_height: Height,
    /// Execution or the download continues during a search, and ends it by making progress.
    discovery: Option<Discovery>,
    searched_at: Micros,
    /// The searches that a stalled download has started since this validator last caught up.
    stall_count: u32,
    offer_stall_counts: StallCounts,
    target: Option<Target>,
    /// Whether peers may have a lease for this validator.
    has_leases: bool,
    /// When to renew the leases. It is set from the choice of a snapshot until this validator has caught up.
    next_renewal_at: Option<Micros>,
    may_have_replacement: bool,
}

impl StateSync {
    pub fn new(config: Arc<Config>, store: Arc<dyn StateStore>, executed_height: Height) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(config.seed),
            config,
            store,
            executed_height,
            discovery: None,
            searched_at: 0,
            stall_count: 0,
            offer_stall_counts: StallCounts::default(),
            target: None,
            has_leases: false,
            next_renewal_at: None,
            may_have_replacement: true,
        }
    }

    pub fn is_active(&self) -> bool {
        self.discovery.is_some() || self.target.is_some()
    }

    pub fn blocks_execution(&self) -> bool {
        self.target.is_some()
    }

    pub fn is_installing(&self) -> bool {
        self.target.as_ref().is_some_and(|target| target.is_installing)
    }

    fn get_target_height(&self) -> Option<Height> {
        self.target.as_ref().map(|target| target.offer.scope.height)
    }

    pub fn observe_executed_height(&mut self, height: Height, now: Micros, outbox: &mut Outbox) {
        if height > self.executed_height {
            self.executed_height = height;
            if self.discovery.take().is_some() {
                outbox.schedule_poll(now);
            }
        }
    }

    pub fn finish_catch_up(&mut self, now: Micros, outbox: &mut Outbox) {
        self.stall_count = 0;
        self.offer_stall_counts = StallCounts::default();
        if self.next_renewal_at.take().is_some() {
            outbox.schedule_poll(now);
        }
    }

    pub fn start_search(&mut self, catalog: &Catalog, now: Micros) {
        let above = self.get_target_height().unwrap_or(self.executed_height);
        let earliest = compute_deadline(self.searched_at, self.config.tuning.request_timeout, 0);
        self.searched_at = if self.searched_at == 0 { now } else { earliest.max(now) };
        let base = catalog.get_flushed_height();
        // Every other search takes the first vouched offer, which is faster if an expired lease caused the stall.
        let stall_count = if self.stall_count.is_multiple_of(2) { self.stall_count } else { 0 };
        self.discovery = Some(Discovery::new(self.rng.random(), base, above, self.searched_at, stall_count));
        self.has_leases = true;
    }

    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.discovery.iter_mut().for_each(|discovery| discovery.forget_reply(peer));
    }

    pub fn handle_offer(&mut self, from: ValidatorId, search_id: u64, offer: Option<Box<Offer>>) {
        if let Some(discovery) = self.discovery.as_mut().filter(|discovery| discovery.search_id == search_id)
        {
            discovery.add_reply(from, offer, &self.config.network, &mut self.rng);
        }
    }

    pub fn handle_checkpoint_offer(
        &mut self,
        from: ValidatorId,
        search_id: u64,
        checkpoint: Box<CertifiedCheckpoint>,
    ) {
        if let Some(discovery) = self.discovery.as_mut().filter(|discovery| discovery.search_id == search_id)
        {
            discovery.add_checkpoint(from, checkpoint, &self.config.network, &mut self.rng);
        }
    }

    fn count_stall(&mut self) {
        self.stall_count += 1;
        if let Some(offer) = self.target.as_ref().and_then(|target| target.certified.as_ref()) {
            self.offer_stall_counts.count_stall(offer);
        }
    }

    pub fn poll(&mut self, catalog: &Catalog, downloader: &mut Downloader, now: Micros, outbox: &mut Outbox) {
        self.poll_discovery(downloader, now, outbox);
        // A correct source that has lost the subject says so, so silence alone is no reason to give it up.
        if self.discovery.is_none()
            && !downloader.is_ingesting()
            && downloader.has_refusal()
            && let Some(stalled_at) = downloader.get_stall_start()
        {
            let start = stalled_at.max(self.searched_at);
            // The doubling lets a slow holder finish. It gains nothing once the holders have deleted the bucket.
            let is_deleted = downloader.lacks_deleted_bucket();
            let doubling_count = if is_deleted { 0 } else { self.stall_count };
            if outbox
                .poll_timer(compute_deadline(start, self.config.tuning.stall_timeout, doubling_count), now)
            {
                if !is_deleted {
                    self.count_stall();
                }
                self.start_search(catalog, now);
                self.poll_discovery(downloader, now, outbox);
                if self.target.is_some() && !self.is_installing() {
                    outbox.push(Output::SnapshotStalled);
                }
            }
        }
        self.poll_leases(now, outbox);
    }

    fn poll_discovery(&mut self, downloader: &mut Downloader, now: Micros, outbox: &mut Outbox) {
        let Some(mut discovery) = self.discovery.take() else { return };
        let has_progressed = downloader.get_stall_start().is_some_and(|time| time > discovery.started_at);
        if has_progressed {
            return;
        }
        if discovery.is_futile(&self.config.network) {
            if self.target.is_some()
                && !downloader.is_ingesting()
                && downloader.get_stall_start().is_some()
                && downloader.may_lack_correct_source()
                && !planted_bugs::is_selected(PlantedBug::UnavailableTargetKept)
            {
                outbox.push(Output::SnapshotUnavailable);
            }
            return;
        }
        discovery.poll(&self.config, now, outbox);
        let (network, base) = (&self.config.network, discovery.base);
        let log_deadline =
            compute_deadline(discovery.started_at, self.config.tuning.stall_timeout, self.stall_count);
        let may_progress = !downloader.has_refusal() && now < log_deadline;
        let certified = discovery.choose_checkpoint(may_progress, &self.offer_stall_counts, network).cloned();
        let describe_checkpoint = |offer: &CheckpointOffer| {
            let CertifiedCheckpoint { certificate, scope, position, .. } = *offer.checkpoint.clone();
            let changed_sections = SectionSet::from_partitions(&scope.live_partitions);
            Offer { certificate, scope, position, changed_sections }
        };
        match certified.as_ref().map(describe_checkpoint).or_else(|| discovery.find_vouched_offer(network)) {
            Some(offer) => self.start_download(
                Target { offer, certified, base, is_installing: false },
                downloader,
                now,
                outbox,
            ),
            None => self.discovery = Some(discovery),
        }
    }

    fn start_download(
        &mut self,
        target: Target,
        downloader: &mut Downloader,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let (offer, height) = (&target.offer, target.offer.scope.height);
        tracing::info!(%height, base = %target.base, "downloading a snapshot");
        // The jobs of staged buckets precede the creation of the replacement on the bulk queue.
        downloader.cancel(|_| true);
        let subject =
            Subject::Snapshot(SnapshotId { height, sections: offer.changed_sections.compute_digest() });
        let download = Download {
            subject,
            selection: Selection::for_snapshot(
                offer.changed_sections.clone(),
                offer.scope.watermarks.clone(),
            ),
            manifest: Vec::new(),
            may_hold_rows: true,
            first_sources: self.config.list_peers(self.config.id.shard).collect(),
            relays: None,
            is_urgent: true,
        };
        downloader.start(download, now);
        target.certified.iter().for_each(|offer| downloader.set_root(subject, offer.root.manifest_root));
        outbox.push(Output::SnapshotChosen { height, position: offer.position.clone() });
        self.target = Some(target);
        (self.next_renewal_at, self.may_have_replacement) = (Some(now), true);
    }

    /// Renewals wait for no reply, so the network's delay does not matter to them.
    fn poll_leases(&mut self, now: Micros, outbox: &mut Outbox) {
        let message = match self.next_renewal_at {
            Some(time) if outbox.poll_timer(time, now) => {
                let interval = self.config.tuning.lease_timeout / RENEWALS_PER_LEASE_TIMEOUT;
                let next_time = now.saturating_add(interval.max(MIN_RENEWAL_INTERVAL));
                outbox.schedule_poll(*self.next_renewal_at.insert(next_time));
                Message::RenewLease { height: self.get_target_height() }
            }
            None if self.discovery.is_none() && std::mem::take(&mut self.has_leases) => Message::EndLease,
            _ => return,
        };
        self.config.list_peers(self.config.id.shard).for_each(|peer| outbox.send(peer, message.clone()));
    }

    pub fn ingest_chunks(&self, works: Vec<Work>, outbox: &mut Outbox) {
        let target = self.target.as_ref().expect("only a chosen snapshot is downloaded");
        let (store, base, height) = (self.store.clone(), target.base, target.offer.scope.height);
        outbox.run(JobQueue::Bulk, move || {
            JobResult::Ingested(ingest_snapshot_chunks(
                &writes::open_replacement(&*store, base, height),
                works,
            ))
        });
    }

    pub fn install_snapshot(&mut self, catalog: &mut Catalog, flusher: &mut Flusher, outbox: &mut Outbox) {
        let target = self.target.as_mut().expect("only a chosen snapshot is downloaded");
        (target.is_installing, self.discovery) = (true, None);
        let Offer { certificate, scope, position, changed_sections } = target.offer.clone();
        let (flushed, base, height) = (catalog.get_flushed(), target.base, scope.height);
        let record = FlushRecord {
            scope,
            certificate,
            // Consensus continues with whatever the local log has after the snapshot.
            replay_from: flushed.map_or(0, |record| record.replay_from),
            pinned_heights: flushed.map_or(Vec::new(), |record| record.pinned_heights.clone()),
            dropped_partitions: Vec::new(),
            position,
            history: Default::default(),
        };
        let (store, id) = (self.store.clone(), catalog.allocate_checkpoint_id());
        let proofs_row = encode_proofs(target.certified.as_ref().map(|offer| &offer.checkpoint.proof));
        let job = move || {
            let replacement = writes::open_replacement(&*store, base, height);
            replacement.ingest(vec![Box::new(LocalRow(ROOT_PROOFS_KEY, proofs_row))]);
            let snapshot = writes::install_replacement(&store, replacement, &changed_sections, record, id);
            JobResult::Installed {
                snapshot,
                roots: CertifiedRoots::load(&*store),
                move_partitions: writes::list_move_partitions(&*store),
            }
        };
        flusher.submit_installation(height, Box::new(job), outbox);
    }

    /// Returns whether the download of the target has made no progress for `timeout`. The caller then abandons it.
    pub fn poll_download_stall(&mut self, downloader: &Downloader, timeout: Micros, now: Micros) -> bool {
        let is_overdue = |start| now.saturating_sub(start) >= timeout;
        let is_stalled = self.target.is_some()
            && !self.is_installing()
            && !downloader.is_ingesting()
            && downloader.get_stall_start().is_some_and(is_overdue)
            && is_overdue(downloader.get_partial_frame_time());
        // The next search replaces the one that `poll` would start.
        if is_stalled && downloader.has_refusal() {
            self.count_stall();
        }
        is_stalled
    }

    pub fn abandon_target(&mut self) {
        (self.target, self.discovery) = (None, None);
    }

    pub fn handle_installed(&mut self, height: Height, now: Micros) {
        (self.executed_height, self.target, self.may_have_replacement) = (height, None, false);
        self.next_renewal_at = Some(now);
    }

    /// Deletes a partial download. It is called after a flush, which shows that execution continues without it.
    pub fn discard_unused_replacement(&mut self, outbox: &mut Outbox) {
        if !self.is_active() && std::mem::take(&mut self.may_have_replacement) {
            let store = self.store.clone();
            outbox.run(JobQueue::Bulk, move || {
                store.discard_replacement();
                JobResult::Deleted
            });
        }
    }
}

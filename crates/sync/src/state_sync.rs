//! State sync: finds a snapshot, downloads it into a replacement of the store, and installs that atomically.

use std::sync::Arc;

use mojave_types::{Height, Micros, ValidatorId};

use crate::checkpoint::{FlushRecord, Snapshot};
use crate::chunk::ChunkRows;
use crate::config::compute_deadline;
use crate::discovery::Discovery;
use crate::download::{IngestionResult, Work};
use crate::output::JobResult;
use crate::{JobQueue, Manifest, Message, Offer, Output, Subject, SyncService, writes};

const MAX_STALL_DOUBLING_COUNT: u32 = 12;

pub enum Phase {
    Idle,
    /// Execution continues, and ends the search if it makes progress.
    Discovering(Discovery),
    /// Execution is blocked, so that it cannot pass the snapshot.
    Downloading(Box<Offer>),
    /// The job that replaces the store is queued or running.
    Installing,
}

impl Phase {
    pub fn blocks_execution(&self) -> bool {
        matches!(self, Self::Downloading(_) | Self::Installing)
    }
}

impl SyncService {
    /// Seeks a snapshot above `executed_height`. The search ends when execution makes progress or the peers have
    /// no such snapshot, so the caller repeats the call while it needs one.
    pub fn start_state_sync(&mut self, executed_height: Height, now: Micros) {
        self.observe_executed_height(executed_height);
        if matches!(self.phase, Phase::Idle) {
            self.phase = Phase::Discovering(Discovery::new(self.next_discovery_at.max(now)));
            self.advance(now);
        }
    }

    pub(crate) fn observe_executed_height(&mut self, executed_height: Height) {
        if executed_height > self.executed_height {
            self.executed_height = executed_height;
            match &self.phase {
                Phase::Discovering(_) => self.phase = Phase::Idle,
                Phase::Downloading(offer) if offer.certificate.header.height <= executed_height => {
                    self.abandon_snapshot()
                }
                _ => {}
            }
        }
    }

    fn abandon_snapshot(&mut self) {
        self.downloader.cancel(|_| true);
        self.phase = Phase::Idle;
        self.needs_task_update = true;
    }

    /// Returns when a download that blocks execution counts as stalled.
    fn get_stall_deadline(&self) -> Option<Micros> {
        let start = self.downloader.get_stall_start()?;
        match self.phase {
            Phase::Idle => {
                Some(compute_deadline(start.max(self.next_discovery_at), self.config.tuning.stall_timeout, 0))
            }
            Phase::Downloading(_) => {
                Some(compute_deadline(start, self.config.tuning.stall_timeout, self.stall_count))
            }
            _ => None,
        }
    }

    pub(crate) fn get_state_sync_deadline(&self) -> Option<Micros> {
        match &self.phase {
            Phase::Discovering(discovery) => Some(discovery.deadline),
            _ => self.get_stall_deadline(),
        }
    }

    pub(crate) fn poll_state_sync(&mut self, now: Micros) {
        if self.get_stall_deadline().is_some_and(|deadline| deadline <= now) {
            if self.phase.blocks_execution() {
                // The download resumes if the same snapshot is chosen again.
                self.stall_count = (self.stall_count + 1).min(MAX_STALL_DOUBLING_COUNT);
                self.abandon_snapshot();
            }
            self.phase = Phase::Discovering(Discovery::new(now));
        }
        if let Phase::Discovering(discovery) = &mut self.phase
            && discovery.deadline <= now
        {
            self.next_discovery_at = compute_deadline(now, self.config.tuning.request_timeout, 0);
            discovery.deadline = self.next_discovery_at;
            let is_renewal = discovery.are_offers_complete();
            for peer in self.list_other_members(self.config.id.shard) {
                self.outbox.send(peer, Message::GetOffers { above: self.executed_height, is_renewal });
            }
        }
    }

    pub(crate) fn handle_offers(
        &mut self,
        from: ValidatorId,
        offers: Vec<Offer>,
        has_pending: bool,
        now: Micros,
    ) {
        let Phase::Discovering(discovery) = &mut self.phase else { return };
        let network = &self.config.network;
        discovery.add_reply(from, offers, has_pending, network, &mut self.rng);
        if let Some(offer) = discovery.find_vouched_offer(self.executed_height, network) {
            let height = offer.certificate.header.height;
            tracing::info!(%height, size_bytes = offer.manifest.size_bytes, "downloading a snapshot");
            // The replacement will not have the staged buckets. Their jobs precede its own on the bulk queue.
            self.downloader.cancel(|_| true);
            let subject = Subject::Snapshot(height);
            self.downloader.start(subject, offer.manifest, None, self.config.id.index, now);
            self.downloader.add_sources(subject, self.list_other_members(self.config.id.shard), true);
            self.phase = Phase::Downloading(Box::new(offer));
            self.may_have_replacement = true;
        } else if discovery.is_futile(network) {
            self.phase = Phase::Idle;
        }
    }

    pub(crate) fn ingest_snapshot_chunks(&mut self, works: Vec<Work>) {
        let Phase::Downloading(offer) = &self.phase else {
            unreachable!("only a chosen snapshot is downloaded")
        };
        let (store, id) = (self.store.clone(), offer.manifest.digest);
        self.outbox.run(JobQueue::Bulk, move || {
            JobResult::Ingested(IngestionResult::ingest(&*store.open_replacement(&id), works))
        });
    }

    /// The job follows every earlier flush on its queue, and later ones are ignored.
    pub(crate) fn install_snapshot(&mut self, manifest: &Manifest) {
        let Phase::Downloading(offer) = std::mem::replace(&mut self.phase, Phase::Installing) else {
            unreachable!("only a chosen snapshot is downloaded")
        };
        let flushed = self.catalog.get_flushed();
        let record = Arc::new(FlushRecord {
            scope: manifest.scope.clone().expect("an honest peer vouched for this manifest of a snapshot"),
            certificate: offer.certificate,
            // Consensus continues with whatever the local log has after the snapshot.
            replay_from: flushed.map_or(0, |record| record.replay_from),
            pinned_heights: flushed.map_or(Vec::new(), |record| record.pinned_heights.clone()),
            dropped_partitions: Vec::new(),
        });
        self.submitted_height = record.scope.height;
        let (store, id, checkpoint_id) =
            (self.store.clone(), offer.manifest.digest, self.catalog.allocate_checkpoint_id());
        self.outbox.run(JobQueue::Flush, move || {
            writes::ingest_with_record(
                &*store.open_replacement(&id),
                Box::new(ChunkRows(Vec::new())),
                &record,
            );
            store.commit_replacement();
            JobResult::Installed(writes::finish_flush(&store, record, None, checkpoint_id))
        });
    }

    pub(crate) fn handle_installed(&mut self, snapshot: Snapshot, now: Micros) {
        self.executed_height = snapshot.record.scope.height;
        self.catalog.add_snapshot(snapshot, now);
        self.catalog.staged_partitions.clear();
        self.phase = Phase::Idle;
        self.stall_count = 0;
        self.may_have_replacement = false;
        self.tasks.clear();
        self.stages.clear();
        self.server.forget_attestations();
        self.needs_task_update = true;
        self.outbox.push(Output::StateReplaced);
    }

    /// Deletes a partial download. It is called after a flush, which shows that execution gets on without it.
    pub(crate) fn discard_unused_replacement(&mut self) {
        if matches!(self.phase, Phase::Idle) && std::mem::take(&mut self.may_have_replacement) {
            let store = self.store.clone();
            self.outbox.run(JobQueue::Bulk, move || {
                store.discard_replacement();
                JobResult::Deleted
            });
        }
    }
}

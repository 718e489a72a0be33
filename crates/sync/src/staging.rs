//! Stage tasks: downloads a moving bucket into its partition of the live store, keeps a copy, and attests.

use mojave_types::storage::Partition;
use mojave_types::{Attestation, Micros, MoveId, MoveTask};

use crate::checkpoint::{Checkpoint, Label, StagedBucket};
use crate::download::{IngestionResult, Work, WorkKind};
use crate::output::JobResult;
use crate::{JobQueue, Output, Subject, SyncService, writes};

#[derive(Clone, Copy, Default)]
pub struct Stage {
    pub is_required: bool,
    /// Whether this process has seen every chunk in the store, and the copy exists.
    pub is_complete: bool,
    needs_attestation: bool,
    has_attested: bool,
}

impl Stage {
    /// Returns whether the copy is missing although this validator attested to it, before it lost its disk.
    pub fn lacks_attested_copy(&self) -> bool {
        !self.is_complete && !self.is_required && !self.needs_attestation
    }
}

impl SyncService {
    /// Brings the stages and their downloads in line with the tasks.
    pub(crate) fn update_stages(&mut self, now: Micros) {
        let previous_stages = std::mem::take(&mut self.stages);
        for task in self.tasks.clone() {
            let MoveTask::Stage { id, source, manifest, exporters, needs_attestation, is_required } = task
            else {
                continue;
            };
            let stage = Stage {
                is_required,
                needs_attestation,
                ..previous_stages.get(&id).copied().unwrap_or_default()
            };
            self.stages.insert(id, stage);
            if !previous_stages.contains_key(&id) {
                tracing::info!(%id, %source, size_bytes = manifest.size_bytes, "staging a bucket");
            }
            if stage.is_complete || self.phase.blocks_execution() {
                continue;
            }
            let subject = Subject::Move(id);
            self.catalog.staged_partitions.insert(Partition::for_move(id));
            // The other sources may not have flushed yet.
            let own_index = self.config.id.index;
            let first_index = exporters.iter().cycle().nth(own_index.0.into()).unwrap_or(own_index);
            self.downloader.start(
                subject,
                manifest,
                self.catalog.copies.get(&id).map(|copy| copy.manifest.clone()),
                first_index,
                now,
            );
            self.downloader.add_sources(subject, self.list_other_members(source), is_required);
            if is_required || !needs_attestation {
                // The source may have lost or deleted the bucket. Once it is required, f+1 honest members have a copy.
                self.downloader.add_sources(
                    subject,
                    self.list_other_members(self.config.id.shard),
                    is_required,
                );
            }
        }
        self.downloader
            .cancel(|subject| matches!(subject, Subject::Move(id) if !self.stages.contains_key(&id)));
        self.catalog.observe_stage_tasks(|id| self.stages.contains_key(&id), self.executed_height, now);
    }

    /// One checkpoint covers all the buckets that the job completes.
    pub(crate) fn ingest_bucket_chunks(&mut self, mut works: Vec<Work>) {
        let describe_copy = |work: &Work| match work.subject {
            Subject::Move(id)
                if work.kind == WorkKind::IngestLast && !self.catalog.copies.contains_key(&id) =>
            {
                Some(StagedBucket {
                    id,
                    listed_height: self.executed_height,
                    manifest: work.manifest.clone(),
                })
            }
            _ => None,
        };
        let buckets: Vec<StagedBucket> = works.iter().filter_map(describe_copy).collect();
        let are_all_small = works.iter().all(|work| work.has_small_bucket() || describe_copy(work).is_none());
        let checkpoint_id = (!buckets.is_empty()).then(|| self.catalog.allocate_checkpoint_id());
        let small_rows =
            checkpoint_id.filter(|_| are_all_small).and_then(|_| writes::take_small_buckets(&mut works));
        let store = self.store.clone();
        self.outbox.run(JobQueue::Bulk, move || {
            let mut result = IngestionResult::ingest(&*store, works);
            result.copies = checkpoint_id.map(|id| {
                let label = Label::Staged(buckets.clone());
                let checkpoint = match small_rows {
                    Some(rows) => Checkpoint::create_from_rows(&store, id, &label, rows),
                    None => Checkpoint::create(&store, id, &label),
                };
                (buckets, checkpoint)
            });
            JobResult::Ingested(result)
        });
    }

    pub(crate) fn complete_stage(&mut self, id: MoveId) {
        tracing::info!(%id, "staged a bucket");
        self.stages.entry(id).and_modify(|stage| stage.is_complete = true);
    }

    pub(crate) fn attest_stages(&mut self) {
        for (id, stage) in &mut self.stages {
            if stage.is_complete && stage.needs_attestation && !stage.has_attested {
                stage.has_attested = true;
                self.outbox.push(Output::Attest(Attestation::Staged { id: *id }));
            }
        }
    }
}

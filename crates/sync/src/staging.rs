//! Stage tasks: downloads a moving bucket into its partition of the live store, keeps a copy, and attests.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::storage::Partition;
use mojave_types::{Attestation, Height, Micros, MoveId, MoveTask};

use crate::catalog::Catalog;
use crate::chunk::Selection;
use crate::config::Config;
use crate::download::{Download, Downloader, Relays};
use crate::ingestion::{Work, ingest_bucket_chunks};
use crate::message::Subject;
use crate::metadata::StagedBucket;
use crate::output::{JobQueue, JobResult, Outbox, Output};
use crate::store::StateStore;

#[derive(Clone, Copy, Default)]
struct Stage {
    is_required: bool,
    /// Whether this process has seen every chunk in the store, and the copy exists.
    is_complete: bool,
    needs_attestation: bool,
    has_attested: bool,
}

pub struct Stager {
    config: Arc<Config>,
    store: Arc<dyn StateStore>,
    stages: BTreeMap<MoveId, Stage>,
}

impl Stager {
    pub fn new(config: Arc<Config>, store: Arc<dyn StateStore>) -> Self {
        Self { config, store, stages: BTreeMap::new() }
    }

    pub fn is_listed(&self, id: MoveId) -> bool {
        self.stages.contains_key(&id)
    }

    pub fn list_ids(&self) -> impl Iterator<Item = MoveId> {
        self.stages.keys().copied()
    }

    pub fn lacks_required_copy(&self) -> bool {
        self.stages.values().any(|stage| stage.is_required && !stage.is_complete)
    }

    /// Returns whether a copy is missing although this validator attested to it, before it lost its disk.
    pub fn lacks_attested_copy(&self) -> bool {
        self.stages.values().any(|stage| !stage.is_complete && !stage.is_required && !stage.needs_attestation)
    }

    /// Forgets what was staged in a store that has been replaced.
    pub fn clear(&mut self) {
        self.stages.clear();
    }

    /// Forgets the stages whose downloads were cancelled, so that the next tasks start them again.
    pub fn forget_incomplete(&mut self) {
        self.stages.retain(|_, stage| stage.is_complete);
    }

    /// Brings the stages and their downloads in line with `tasks`.
    pub fn set_tasks(
        &mut self,
        tasks: &[MoveTask],
        catalog: &mut Catalog,
        downloader: &mut Downloader,
        now: Micros,
    ) {
        let previous_stages = std::mem::take(&mut self.stages);
        for task in tasks {
            let MoveTask::Stage { id, source, exporters, relays, needs_attestation, is_required, .. } = *task
            else {
                continue;
            };
            let previous = previous_stages.get(&id).copied();
            self.stages.insert(id, Stage { is_required, needs_attestation, ..previous.unwrap_or_default() });
            let (subject, partition) = (Subject::Move(id), Partition::for_move(id));
            if previous.is_none() {
                tracing::info!(%id, %source, "staging a bucket");
                let sources = self.config.list_peers(source);
                let download = Download {
                    subject,
                    selection: Selection::for_bucket(partition, Default::default()),
                    manifest: catalog
                        .copies
                        .get(&id)
                        .map_or(Vec::new(), |copy| copy.manifest.get_chunks().to_vec()),
                    may_hold_rows: !catalog.staged_partitions.insert(partition),
                    // The other sources may not have flushed yet.
                    first_sources: sources.filter(|peer| exporters.contains(peer.index)).collect(),
                    relays: (needs_attestation && !relays.is_empty())
                        .then(|| Relays::new(self.config.id, relays, self.config.get_backup_export_delay())),
                    is_urgent: false,
                };
                downloader.start(download, now);
            }
            downloader.add_backup_sources(subject, self.config.list_peers(source), is_required);
            if is_required || !needs_attestation {
                // The source may have lost or deleted the bucket. Once it is required, f+1 honest members have a copy.
                downloader.add_backup_sources(
                    subject,
                    self.config.list_peers(self.config.id.shard),
                    is_required,
                );
            }
        }
        downloader.cancel(|subject| subject.get_move_id().is_some_and(|id| !self.is_listed(id)));
    }

    /// One checkpoint covers all the buckets that the job completes.
    pub fn ingest_chunks(
        &self,
        works: Vec<Work>,
        listed_height: Height,
        catalog: &mut Catalog,
        outbox: &mut Outbox,
    ) {
        let describe_copy = |work: &Work| {
            let id = work.subject.get_move_id().filter(|id| !catalog.copies.contains_key(id))?;
            Some(StagedBucket { id, listed_height, manifest: work.final_manifest.clone()? })
        };
        let new_copies = works.iter().filter_map(describe_copy).collect();
        let (store, checkpoint_id) = (self.store.clone(), catalog.allocate_checkpoint_id());
        outbox.run(JobQueue::Bulk, move || {
            JobResult::Ingested(ingest_bucket_chunks(&store, works, new_copies, checkpoint_id))
        });
    }

    pub fn complete_stage(&mut self, id: MoveId) {
        tracing::info!(%id, "staged a bucket");
        self.stages.entry(id).and_modify(|stage| stage.is_complete = true);
    }

    pub fn attest_stages(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        for (id, stage) in &mut self.stages {
            if stage.is_complete && stage.needs_attestation && !stage.has_attested {
                stage.has_attested = true;
                let copy =
                    catalog.copies.get(id).filter(|_| catalog.roots.status.staged_roots.contains_key(id));
                outbox.push(Output::Attest(match copy {
                    Some(copy) => {
                        Attestation::StagedWithRoot { id: *id, manifest_root: copy.manifest.get_root() }
                    }
                    None => Attestation::Staged { id: *id },
                }));
            }
        }
    }
}

//! The blocking part of a download: finding the chunks that a store lacks, and ingesting those that have arrived.

use std::sync::Arc;

use mojave_crypto::hash_bulk;
use mojave_types::storage::{ChangeSet, ChangeVisitor, StateReader, WriteClass};

use crate::checkpoint::Checkpoint;
use crate::chunk::{KeyRange, RowCursor, Selection};
use crate::message::{ChunkInfo, Subject};
use crate::metadata::{Label, StagedBucket};
use crate::store::{CheckpointId, RowStore, StateStore};
use crate::writes::MARKER_KEY;

/// One job compares no further chunk of a download once it has read this much.
const MAX_COMPARED_BYTES: usize = 16 << 20;

/// Verified consecutive chunks.
pub struct Run {
    pub range: KeyRange,
    pub chunks: Vec<Vec<u8>>,
}

/// What a job must do for one download.
pub struct Work {
    pub subject: Subject,
    /// Distinguishes this download from an earlier one of the same subject.
    pub serial: u64,
    pub selection: Selection,
    /// The next chunks to compare with the store.
    pub uncompared: Vec<(KeyRange, ChunkInfo)>,
    pub runs: Vec<Run>,
    /// The manifest, if the download is complete once `runs` are ingested.
    pub final_manifest: Option<Vec<ChunkInfo>>,
    /// Whether `runs` have all rows of a small bucket.
    pub has_small_bucket: bool,
}

pub struct WorkResult {
    pub subject: Subject,
    pub serial: u64,
    /// For the first of [`Work::uncompared`], whether the store has exactly their rows.
    pub are_held: Vec<bool>,
    pub is_complete: bool,
}

pub struct IngestionResult {
    pub works: Vec<WorkResult>,
    /// The buckets that are now complete, and the checkpoint that holds them.
    pub copies: Option<(Vec<StagedBucket>, Arc<Checkpoint>)>,
}

/// The changes that turn the stored rows of a run's range into those of the run.
struct Patch {
    selection: Selection,
    run: Run,
    /// `None` for a moving bucket, whose partition never has other rows than the downloaded ones.
    stored_rows: Option<Arc<dyn RowStore>>,
}

impl ChangeSet for Patch {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        let mut cursor = RowCursor::new(&self.run.chunks, &self.selection.omitted_prefix);
        if let Some(store) = &self.stored_rows {
            self.selection.visit_rows(&**store, &self.run.range, |stored_key, stored_value| {
                let mut is_kept = false;
                while let Some((key, value)) = cursor.get_row().filter(|(key, _)| *key <= stored_key) {
                    is_kept = key == stored_key;
                    if !is_kept || value != stored_value {
                        visit(key, Some(value));
                    }
                    cursor.advance();
                }
                if !is_kept {
                    visit(stored_key, None);
                }
            });
        }
        while let Some((key, value)) = cursor.get_row() {
            visit(key, Some(value));
            cursor.advance();
        }
    }

    fn get_write_class(&self) -> WriteClass {
        WriteClass::Bulk
    }
}

/// Whole buckets in ascending order as one table, which saves several syncs per bucket.
struct SmallBuckets(Vec<Patch>);

impl ChangeSet for SmallBuckets {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter_mut().for_each(|patch| patch.visit_sorted(visit));
        // The marker makes the table overlap the flushes, so that it does not take the range in the last level that a
        // large bucket between two small ones needs.
        visit(MARKER_KEY, None);
    }
}

impl Work {
    fn take_patches(&mut self, stored_rows: Option<&Arc<dyn RowStore>>) -> Vec<Patch> {
        let create_patch =
            |run| Patch { selection: self.selection.clone(), run, stored_rows: stored_rows.cloned() };
        self.runs.drain(..).map(create_patch).collect()
    }

    fn compare_chunks(self, store: &dyn StateReader) -> WorkResult {
        let (mut are_held, mut cost_bytes) = (Vec::new(), 0);
        for (range, expected) in &self.uncompared {
            let chunk = self.selection.read_chunk(store, range, expected.size_bytes as usize);
            are_held.push(chunk.end_key.is_none() && hash_bulk(&chunk.bytes) == expected.digest);
            cost_bytes += chunk.cost_bytes;
            if cost_bytes >= MAX_COMPARED_BYTES {
                break;
            }
        }
        let is_complete = self.final_manifest.is_some();
        WorkResult { subject: self.subject, serial: self.serial, are_held, is_complete }
    }
}

fn ingest_patches(store: &dyn RowStore, patches: impl Iterator<Item = Patch>) {
    store.ingest(patches.map(|patch| Box::new(patch) as _).collect());
}

pub fn ingest_snapshot_chunks(replacement: &Arc<dyn RowStore>, mut works: Vec<Work>) -> IngestionResult {
    ingest_patches(&**replacement, works.iter_mut().flat_map(|work| work.take_patches(Some(replacement))));
    let works = works.into_iter().map(|work| work.compare_chunks(&**replacement)).collect();
    IngestionResult { works, copies: None }
}

/// Performs `works`, which ascend by subject, and saves one checkpoint of all `new_copies`.
pub fn ingest_bucket_chunks(
    store: &Arc<dyn StateStore>,
    mut works: Vec<Work>,
    new_copies: Vec<StagedBucket>,
    checkpoint_id: CheckpointId,
) -> IngestionResult {
    let (small, large): (Vec<_>, Vec<_>) = works.iter_mut().partition(|work| work.has_small_bucket);
    let are_copies_small = !new_copies.is_empty() && large.iter().all(|work| work.final_manifest.is_none());
    let small_rows =
        Box::new(SmallBuckets(small.into_iter().flat_map(|work| work.take_patches(None)).collect()));
    ingest_patches(&**store, large.into_iter().flat_map(|work| work.take_patches(None)));
    let label = Label::Staged(new_copies.clone());
    let checkpoint = if are_copies_small {
        Some(Checkpoint::create_from_rows(store, checkpoint_id, &label, small_rows))
    } else {
        if !small_rows.0.is_empty() {
            store.ingest(vec![small_rows]);
        }
        (!new_copies.is_empty()).then(|| Checkpoint::create(store, checkpoint_id, &label))
    };
    let works = works.into_iter().map(|work| work.compare_chunks(&**store)).collect();
    IngestionResult { works, copies: checkpoint.map(|checkpoint| (new_copies, checkpoint)) }
}

//! Export tasks, and the attestations that this validator exports a bucket or has lost it.

use std::collections::BTreeMap;

use mojave_types::checkpoint::{ChunkInfo, MAX_PAGE_CHUNK_COUNT};
use mojave_types::storage::{Job, Partition, Watermarks};
use mojave_types::{Attestation, Height, ManifestId, MoveId, MoveTask, ShardId};

use super::Server;
use crate::catalog::Catalog;
use crate::checkpoint::ServedRows;
use crate::chunk::{KeyRange, Selection};
use crate::output::{Outbox, Output};

/// An exporter attests before it scans, and destinations confirm each entry of the manifest themselves.
const UNKNOWN_MANIFEST: ManifestId = ManifestId { digest: mojave_crypto::Digest([0; 32]), size_bytes: 0 };
/// An archiver requests a smaller bucket in one round trip, after it is staged.
const MIN_LARGE_CHUNK_COUNT: usize = 16;

struct Export {
    destination: ShardId,
    partition: Partition,
    height: Height,
    records_from_ms: u64,
    /// An export whose task has ended is served while its snapshot is retained for other reasons.
    is_listed: bool,
    needs_attestation: bool,
    has_attested: bool,
    needs_loss_report: bool,
    has_reported_loss: bool,
}

/// What an archiver may read of the exports. It starts no scan and takes no lease, so no move waits for it.
impl Server {
    pub fn list_large_exports(&self) -> Vec<(MoveId, ShardId)> {
        let is_large = |id| self.scanner.get_move_entries(id).len() >= MIN_LARGE_CHUNK_COUNT;
        let exports = self.exports.0.iter().filter(|(id, export)| export.is_listed && is_large(**id));
        exports.map(|(id, export)| (*id, export.destination)).collect()
    }

    pub fn list_export_entries(&self, id: MoveId, first_index: usize) -> Vec<ChunkInfo> {
        self.scanner
            .get_move_entries(id)
            .iter()
            .skip(first_index)
            .take(MAX_PAGE_CHUNK_COUNT)
            .cloned()
            .collect()
    }

    pub fn prepare_export_read(
        &self,
        id: MoveId,
        index: usize,
        catalog: &Catalog,
    ) -> Option<Job<Option<Vec<u8>>>> {
        let entries = Some(self.scanner.get_move_entries(id)).filter(|entries| index < entries.len())?;
        let (rows, start_key) =
            (self.exports.find_rows(id, catalog)?, KeyRange::for_chunk(entries, index).start);
        let chunk_bytes = self.config.tuning.chunk_bytes;
        Some(Box::new(move || Some(rows.read_chunk(start_key, chunk_bytes)?.bytes)))
    }
}

#[derive(Default)]
pub struct Exports(BTreeMap<MoveId, Export>);

impl Exports {
    pub fn set_tasks(&mut self, tasks: &[MoveTask]) {
        for export in self.0.values_mut() {
            (export.is_listed, export.needs_attestation, export.needs_loss_report) = (false, false, false);
        }
        for task in tasks {
            let MoveTask::Export {
                id,
                destination,
                partition,
                height,
                records_from_ms,
                needs_attestation,
                needs_loss_report,
            } = *task
            else {
                continue;
            };
            let previous = self.0.get(&id);
            let export = Export {
                destination,
                partition,
                height,
                records_from_ms,
                is_listed: true,
                needs_attestation,
                has_attested: previous.is_some_and(|export| export.has_attested),
                needs_loss_report,
                has_reported_loss: previous.is_some_and(|export| export.has_reported_loss),
            };
            self.0.insert(id, export);
        }
    }

    /// Makes the exports attest again. A state sync may drop proposals that were not committed.
    pub fn forget_attestations(&mut self) {
        for export in self.0.values_mut() {
            (export.has_attested, export.has_reported_loss) = (false, false);
        }
    }

    pub fn get_destination(&self, id: MoveId) -> Option<ShardId> {
        self.0.get(&id).map(|export| export.destination)
    }

    pub fn is_listed(&self, id: MoveId) -> bool {
        self.0.get(&id).is_some_and(|export| export.is_listed)
    }

    /// Returns the heights of the exports that are listed, or that a job is scanning.
    pub fn list_heights(&self, is_scanning: impl Fn(MoveId) -> bool) -> impl Iterator<Item = Height> {
        self.0
            .iter()
            .filter(move |(id, export)| export.is_listed || is_scanning(**id))
            .map(|(_, export)| export.height)
    }

    pub fn list_ids_above(&self, height: Height) -> impl Iterator<Item = MoveId> {
        self.0.iter().filter(move |(_, export)| export.height > height).map(|(id, _)| *id)
    }

    pub fn remove_ended(&mut self, catalog: &Catalog) {
        self.0.retain(|_, export| export.is_listed || catalog.snapshots.contains_key(&export.height));
    }

    /// Returns the bucket of move `id`: from its snapshot on the source, and from its copy on the destination.
    pub fn find_rows(&self, id: MoveId, catalog: &Catalog) -> Option<ServedRows> {
        let Some(export) = self.0.get(&id) else {
            return Some(ServedRows::for_staged_bucket(catalog.copies.get(&id)?.checkpoint.clone(), id));
        };
        let snapshot = catalog.snapshots.get(&export.height)?;
        let Watermarks { watermark_ms, record_watermarks_ms } = &*snapshot.record.scope.watermarks;
        let sealed = record_watermarks_ms.iter().find(|(partition, _)| *partition == export.partition);
        let records_from_ms = export.records_from_ms.max(sealed.map_or(0, |(_, time_ms)| *time_ms));
        let watermarks = Watermarks {
            watermark_ms: *watermark_ms,
            record_watermarks_ms: vec![(export.partition, records_from_ms)],
        };
        let selection = Selection::for_bucket(export.partition, watermarks.into());
        Some(ServedRows { checkpoint: snapshot.checkpoint.clone(), selection })
    }

    /// Attests to the exports whose flush has started, and returns them. Reports those whose snapshot `is_damaged`, or
    /// was skipped by a state sync.
    pub fn attest_exports(
        &mut self,
        catalog: &Catalog,
        queued_height: Height,
        is_damaged: impl Fn(MoveId) -> bool,
        outbox: &mut Outbox,
    ) -> Vec<MoveId> {
        let (flushed_height, mut attested_ids) = (catalog.get_flushed_height(), Vec::new());
        for (&id, export) in &mut self.0 {
            if export.height < flushed_height && !catalog.snapshots.contains_key(&export.height)
                || is_damaged(id)
            {
                if export.needs_loss_report && !std::mem::replace(&mut export.has_reported_loss, true) {
                    tracing::warn!(%id, height = %export.height, "the snapshot of an exported bucket is lost");
                    outbox.push(Output::Attest(Attestation::ExportLost { id }));
                }
            } else if export.needs_attestation && !export.has_attested && export.height <= queued_height {
                export.has_attested = true;
                tracing::info!(%id, "exporting a bucket");
                outbox.push(Output::Attest(Attestation::Exported { id, manifest: UNKNOWN_MANIFEST }));
                attested_ids.push(id);
            }
        }
        attested_ids
    }
}

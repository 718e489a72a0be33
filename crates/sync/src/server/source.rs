//! One subject that this validator can serve, and the jobs that read it. Each job reads one chunk.

use std::sync::Arc;

use mojave_crypto::hash_bulk;
use mojave_types::{ManifestId, ValidatorId, encode};

use crate::checkpoint::Checkpoint;
use crate::chunk::{Selection, decode_row};
use crate::output::{JobResult, Outbox, ScanStep};
use crate::{ChunkInfo, JobQueue, Manifest, Message, Part, Subject};

pub struct Source {
    pub checkpoint: Arc<Checkpoint>,
    selection: Selection,
    manifest: Arc<Manifest>,
    progress: Progress,
}

enum Progress {
    /// The manifest is complete up to this key.
    Paused(Vec<u8>),
    Scanning,
    Complete(ManifestId),
    /// The checkpoint is damaged.
    Failed,
}

impl Source {
    /// `manifest` has no chunks yet.
    pub fn new(checkpoint: Arc<Checkpoint>, selection: Selection, manifest: Manifest) -> Self {
        Self { checkpoint, selection, manifest: Arc::new(manifest), progress: Progress::Paused(Vec::new()) }
    }

    pub fn from_complete_manifest(
        checkpoint: Arc<Checkpoint>,
        selection: Selection,
        manifest: Arc<Manifest>,
    ) -> Self {
        Self { checkpoint, selection, progress: Progress::Complete(manifest.compute_id()), manifest }
    }

    pub fn get_manifest_id(&self) -> Option<ManifestId> {
        match self.progress {
            Progress::Complete(id) => Some(id),
            _ => None,
        }
    }

    /// Returns whether the manifest is incomplete, but can be completed.
    pub fn is_pending(&self) -> bool {
        matches!(self.progress, Progress::Paused(_) | Progress::Scanning)
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.progress, Progress::Failed)
    }

    /// Starts the job that adds the next chunk to the manifest, and returns whether there was one to start.
    pub fn continue_scan(&mut self, subject: Subject, chunk_bytes: usize, outbox: &mut Outbox) -> bool {
        let Progress::Paused(first_key) = &mut self.progress else { return false };
        let (first_key, checkpoint, selection) =
            (std::mem::take(first_key), self.checkpoint.clone(), self.selection.clone());
        self.progress = Progress::Scanning;
        outbox.run(JobQueue::Bulk, move || {
            let step = checkpoint.get_reader().map(|reader| {
                let chunk = selection.read_chunk(&**reader, &first_key, chunk_bytes);
                let info = decode_row(&mut chunk.bytes.as_slice()).map(|(key, _)| ChunkInfo {
                    first_key: key.to_vec(),
                    size_bytes: chunk.bytes.len() as u32,
                    digest: hash_bulk(&chunk.bytes),
                });
                ScanStep { chunk: info, next_key: chunk.next_key }
            });
            JobResult::Scanned { subject, step }
        });
        true
    }

    pub fn apply_scan_step(&mut self, step: Option<ScanStep>) {
        self.progress = step.map_or(Progress::Failed, |ScanStep { chunk, next_key }| {
            Arc::make_mut(&mut self.manifest).chunks.extend(chunk);
            next_key.map_or_else(|| Progress::Complete(self.manifest.compute_id()), Progress::Paused)
        });
    }

    /// Starts the job that answers a request and returns the approximate size of the answer, or returns `None`
    /// if the part is unavailable.
    pub fn serve_part(
        &self,
        to: ValidatorId,
        subject: Subject,
        part: Part,
        outbox: &mut Outbox,
    ) -> Option<usize> {
        self.get_manifest_id()?;
        let (checkpoint, selection, manifest) =
            (self.checkpoint.clone(), self.selection.clone(), self.manifest.clone());
        let (chunk, size_bytes) = match part {
            Part::Manifest => (None, size_of_val(manifest.chunks.as_slice())),
            Part::Chunk(index) => {
                let chunk = manifest.chunks.get(index as usize)?;
                (Some(chunk.clone()), chunk.size_bytes as usize)
            }
        };
        outbox.run(JobQueue::Bulk, move || {
            let bytes = match chunk {
                None => Some(encode(&manifest)),
                Some(chunk) => checkpoint
                    .get_reader()
                    .map(|reader| selection.read_chunk(&**reader, &chunk.first_key, size_bytes).bytes),
            };
            let message = bytes.map_or(Message::Unavailable { subject, part }, |bytes| Message::Data {
                subject,
                part,
                bytes,
            });
            JobResult::Served { to, message }
        });
        Some(size_bytes)
    }
}

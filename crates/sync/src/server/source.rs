//! One subject that this validator can serve, and the jobs that read it. Each job reads one chunk.

use std::sync::Arc;

use mojave_crypto::hash_bulk;
use mojave_types::{ManifestId, ValidatorId, encode};

use crate::checkpoint::Checkpoint;
use crate::chunk::{MAX_SMALL_BUCKET_BYTES, Selection, decode_row};
use crate::output::{JobResult, Outbox, ScanStep};
use crate::{ChunkInfo, JobQueue, Manifest, Message, Part, Subject};

pub struct Source {
    pub checkpoint: Arc<Checkpoint>,
    selection: Selection,
    manifest: Arc<Manifest>,
    progress: Progress,
    /// The only chunk of a small exported bucket, which saves a scan per download.
    pub cached_chunk: Option<Box<[u8]>>,
}

/// How a request was answered, and the approximate size of the answer.
pub struct Answer {
    pub size_bytes: usize,
    pub is_job: bool,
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
        Self {
            checkpoint,
            selection,
            manifest: Arc::new(manifest),
            progress: Progress::Paused(Vec::new()),
            cached_chunk: None,
        }
    }

    pub fn from_complete_manifest(
        checkpoint: Arc<Checkpoint>,
        selection: Selection,
        manifest: Arc<Manifest>,
    ) -> Self {
        Self {
            checkpoint,
            selection,
            progress: Progress::Complete(manifest.compute_id()),
            manifest,
            cached_chunk: None,
        }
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
                let is_small_bucket = matches!(subject, Subject::Move(_))
                    && first_key.is_empty()
                    && chunk.next_key.is_none()
                    && chunk.bytes.len() as u64 <= MAX_SMALL_BUCKET_BYTES;
                let small_bucket = is_small_bucket.then(|| chunk.bytes.as_slice().into());
                ScanStep { chunk: info, next_key: chunk.next_key, small_bucket }
            });
            JobResult::Scanned { subject, step }
        });
        true
    }

    pub fn apply_scan_step(&mut self, step: Option<ScanStep>, may_cache: bool) {
        self.progress = step.map_or(Progress::Failed, |ScanStep { chunk, next_key, small_bucket }| {
            self.cached_chunk = small_bucket.filter(|_| may_cache);
            Arc::make_mut(&mut self.manifest).chunks.extend(chunk);
            next_key.map_or_else(|| Progress::Complete(self.manifest.compute_id()), Progress::Paused)
        });
    }

    /// Answers a request from memory or starts the job that does. Returns `None` if the part is unavailable.
    pub fn serve_part(
        &self,
        to: ValidatorId,
        subject: Subject,
        part: Part,
        outbox: &mut Outbox,
    ) -> Option<Answer> {
        self.get_manifest_id()?;
        let bytes = match part {
            Part::Manifest => encode(&self.manifest),
            Part::Chunk(index) => {
                let chunk = self.manifest.chunks.get(index as usize)?;
                match &self.cached_chunk {
                    Some(bytes) => bytes.to_vec(),
                    None => return Some(self.serve_stored_chunk(to, subject, part, chunk.clone(), outbox)),
                }
            }
        };
        let size_bytes = bytes.len();
        outbox.send(to, Message::Data { subject, part, bytes });
        Some(Answer { size_bytes, is_job: false })
    }

    fn serve_stored_chunk(
        &self,
        to: ValidatorId,
        subject: Subject,
        part: Part,
        chunk: ChunkInfo,
        outbox: &mut Outbox,
    ) -> Answer {
        let (checkpoint, selection) = (self.checkpoint.clone(), self.selection.clone());
        let size_bytes = chunk.size_bytes as usize;
        outbox.run(JobQueue::Bulk, move || {
            let message = checkpoint.get_reader().map_or(Message::Unavailable { subject, part }, |reader| {
                let bytes = selection.read_chunk(&**reader, &chunk.first_key, size_bytes).bytes;
                Message::Data { subject, part, bytes }
            });
            JobResult::Served { to, message }
        });
        Answer { size_bytes, is_job: true }
    }
}

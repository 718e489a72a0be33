//! The progress of one download: which parts are missing, requested, received and ingested.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_crypto::hash_bulk;
use mojave_types::{ManifestId, Micros, ValidatorId, ValidatorIndex, decode};

use crate::chunk::MAX_SMALL_BUCKET_BYTES;
use crate::{Manifest, Part, Subject};

/// The assumed size of a manifest, whose real size is unknown until it arrives.
const MANIFEST_ESTIMATE_BYTES: usize = 16 << 10;

/// What a job must do to the store for one download.
pub struct Work {
    pub subject: Subject,
    /// Distinguishes this download from an earlier one of the same subject.
    pub serial: u64,
    pub manifest: Arc<Manifest>,
    pub chunks: Vec<Vec<u8>>,
    pub kind: WorkKind,
}

impl Work {
    /// Returns whether it has the only chunk of a small bucket.
    pub fn has_small_bucket(&self) -> bool {
        let is_single_chunk_bucket = self.manifest.scope.is_none() && self.manifest.chunks.len() == 1;
        is_single_chunk_bucket
            && self.chunks.first().is_some_and(|bytes| bytes.len() as u64 <= MAX_SMALL_BUCKET_BYTES)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WorkKind {
    /// Finds the chunks that the store does not have from before a restart.
    Probe,
    Ingest,
    /// The download is complete once these chunks are ingested.
    IngestLast,
}

pub enum Verdict {
    Accepted,
    Unneeded,
    Corrupt,
}

pub struct Transfer {
    pub serial: u64,
    manifest_id: ManifestId,
    manifest: Option<Arc<Manifest>>,
    is_probed: bool,
    /// Each source, and the time from which it may be asked: zero unless its last request failed, and the
    /// maximum for a corrupt source.
    pub sources: BTreeMap<ValidatorId, Micros>,
    /// The index of the source that is asked first.
    pub first_index: ValidatorIndex,
    /// Whether execution waits for it, which lifts the rate limit.
    pub is_urgent: bool,
    missing: BTreeSet<Part>,
    /// The missing parts that no source is working on.
    pub unrequested: BTreeSet<Part>,
    received: BTreeMap<u32, Vec<u8>>,
    pub progressed_at: Micros,
}

impl Transfer {
    pub fn new(
        serial: u64,
        manifest_id: ManifestId,
        manifest: Option<Arc<Manifest>>,
        first_index: ValidatorIndex,
        now: Micros,
    ) -> Self {
        let missing: BTreeSet<Part> = manifest.is_none().then_some(Part::Manifest).into_iter().collect();
        Self {
            serial,
            manifest_id,
            manifest,
            is_probed: false,
            sources: BTreeMap::new(),
            first_index,
            is_urgent: false,
            unrequested: missing.clone(),
            missing,
            received: BTreeMap::new(),
            progressed_at: now,
        }
    }

    pub fn get_size_bytes(&self, part: Part) -> usize {
        match (part, &self.manifest) {
            (Part::Chunk(index), Some(manifest)) => manifest.chunks[index as usize].size_bytes as usize,
            _ => MANIFEST_ESTIMATE_BYTES,
        }
    }

    pub fn count_received_bytes(&self) -> usize {
        self.received.values().map(Vec::len).sum()
    }

    pub fn is_waiting_for_sources(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Returns whether it is a small bucket that execution does not wait for.
    pub fn is_deferrable(&self) -> bool {
        !self.is_urgent && self.manifest_id.size_bytes <= MAX_SMALL_BUCKET_BYTES
    }

    /// Returns whether every part has arrived, and some are not ingested.
    pub fn is_received(&self) -> bool {
        self.missing.is_empty() && !self.received.is_empty()
    }

    pub fn retry_part(&mut self, part: Part) {
        if self.missing.contains(&part) {
            self.unrequested.insert(part);
        }
    }

    pub fn delay_source(&mut self, source: ValidatorId, until: Micros) {
        self.sources.entry(source).and_modify(|ready_at| *ready_at = until.max(*ready_at));
    }

    /// Verifies a part and keeps it. A reply counts however late it is, so no timeout can prevent progress.
    pub fn accept_part(&mut self, part: Part, bytes: Vec<u8>, now: Micros) -> Verdict {
        if !self.missing.contains(&part) {
            return Verdict::Unneeded;
        }
        match (part, &self.manifest) {
            (Part::Chunk(index), Some(manifest))
                if manifest.chunks[index as usize].digest == hash_bulk(&bytes) =>
            {
                self.received.insert(index, bytes);
            }
            (Part::Manifest, _)
                if self.manifest_id.digest == hash_bulk(&bytes)
                    && let Ok(manifest) = decode(&bytes) =>
            {
                self.manifest = Some(manifest);
            }
            _ => return Verdict::Corrupt,
        }
        self.missing.remove(&part);
        self.unrequested.remove(&part);
        self.progressed_at = now;
        Verdict::Accepted
    }

    /// Must not be called again before the job of the returned work has completed.
    pub fn take_work(&mut self, subject: Subject) -> Option<Work> {
        let manifest = self.manifest.clone()?;
        let kind = match (self.is_probed, self.missing.is_empty()) {
            (false, _) => WorkKind::Probe,
            (true, true) => WorkKind::IngestLast,
            (true, false) if self.received.is_empty() => return None,
            (true, false) => WorkKind::Ingest,
        };
        let chunks = std::mem::take(&mut self.received).into_values().collect();
        Some(Work { subject, serial: self.serial, manifest, chunks, kind })
    }

    pub fn apply_probe(&mut self, missing_indexes: Vec<u32>) {
        self.is_probed = true;
        self.missing = missing_indexes.into_iter().map(Part::Chunk).collect();
        self.unrequested = self.missing.clone();
    }
}

//! The sources of a shard's inputs, and the verified download of rows from them.

use mojave_consensus::Commit;
use mojave_crypto::Digest;
use mojave_sync::{StateStore, decode_chunks};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage, ManifestVerifier};
use mojave_types::{Certificate, Height, MoveId};

/// Rows that have a certified manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowSubject {
    Checkpoint(Height),
    StagedBucket(MoveId),
}

/// Only execution shows that `commit` yields the block of `certificate`.
#[derive(Clone, Debug)]
pub struct ArchivedCommit {
    pub commit: Commit,
    /// Of the commit's last block.
    pub certificate: Certificate,
}

/// What an archive or a surviving validator has of one shard. No result is trusted.
///
/// An empty result means that the source lacks the data. An error ends the plan, since it proves no absence.
pub trait InputSource {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError>;
    fn read_manifest_page(
        &self,
        subject: RowSubject,
        index: usize,
    ) -> Result<Option<ManifestPage>, ArchiveError>;
    fn read_chunk(&self, subject: RowSubject, index: usize) -> Result<Option<Vec<u8>>, ArchiveError>;
    /// Returns the commit that follows the block at `height`.
    fn read_commit(&self, height: Height) -> Result<Option<ArchivedCommit>, ArchiveError>;
    /// Returns some records of the write-ahead log from `first_index` on, or none at its end. The log must be finite.
    fn read_log_records(&self, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError>;
}

pub(crate) type Sources<'a> = &'a [Box<dyn InputSource>];

/// Returns the first result of `read`.
fn search_sources<T>(
    sources: Sources<'_>,
    mut read: impl FnMut(&dyn InputSource) -> Result<Option<T>, ArchiveError>,
) -> Result<Option<T>, ArchiveError> {
    sources.iter().find_map(|source| read(&**source).transpose()).transpose()
}

/// Ingests each chunk from any source that has it. Returns false if none has one, and `store` is then unusable.
pub(crate) fn ingest_rows(
    sources: Sources<'_>,
    (subject, manifest_root): (RowSubject, Digest),
    store: &dyn StateStore,
) -> Result<bool, ArchiveError> {
    let move_id = match subject {
        RowSubject::Checkpoint(_) => None,
        RowSubject::StagedBucket(id) => Some(id),
    };
    let (mut verifier, mut chunk_index) = (ManifestVerifier::new(manifest_root), 0);
    while let Some(page_index) = verifier.get_next_page_index() {
        let page = search_sources(sources, |source| {
            Ok(source.read_manifest_page(subject, page_index)?.filter(|page| verifier.push_page(page)))
        })?;
        let Some(page) = page else { return Ok(false) };
        let mut chunks = Vec::new();
        for chunk in &page.chunks {
            let bytes = search_sources(sources, |source| {
                Ok(source.read_chunk(subject, chunk_index)?.filter(|bytes| chunk.matches(bytes)))
            })?;
            let Some(bytes) = bytes else { return Ok(false) };
            chunks.push(bytes);
            chunk_index += 1;
        }
        store.ingest(vec![decode_chunks(move_id, chunks)]);
    }
    Ok(true)
}

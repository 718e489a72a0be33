//! The sources of a shard's inputs, and the verified download of rows from them.

use mojave_crypto::Digest;
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ChunkInfo, ManifestPage, ManifestVerifier};
use mojave_types::{Certificate, Height};
use mojave_validator::ArchivedCommit;

/// The chunks that are downloaded at once.
const CHUNK_WINDOW: usize = 8;
/// Smaller ones are not worth a thread.
const SMALL_CHUNK_BYTES: u32 = 4096;

/// The newest data of a source.
#[derive(Default)]
pub struct SourceTip {
    /// Of an archive: the last block that it has had, whether or not that is still readable.
    pub block_height: Height,
    /// Of an archive: the last block in the name of a damaged commit or checkpoint.
    pub input_height: Height,
    /// Of an archive's last commit, or of a survivor's last block.
    pub certificate: Option<Certificate>,
}

/// The certificates of all blocks that a source can return from some height on, and below `end_height`.
pub struct CertificatePage {
    /// In ascending order.
    pub certificates: Vec<Certificate>,
    pub end_height: Height,
}

impl CertificatePage {
    /// `certificates` are the next ones that a survivor has, with any gaps. None means that it has no later block.
    pub fn from_survivor(certificates: Vec<Certificate>) -> Self {
        let end_height = certificates.last().map_or(Height::MAX, |last| last.header.height.saturating_add(1));
        Self { certificates, end_height }
    }
}

/// What an archive or a surviving validator has of one shard. No result is trusted.
///
/// An empty result means that the source lacks the data. An error ends the plan, since it proves no absence.
pub trait InputSource: Send + Sync {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError>;
    /// `root` is that of the manifest of a checkpoint or of a staged bucket.
    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError>;
    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError>;

    fn read_tip(&self) -> Result<SourceTip, ArchiveError> {
        Ok(SourceTip::default())
    }

    fn read_certificates(&self, _first_height: Height) -> Result<CertificatePage, ArchiveError> {
        Ok(CertificatePage { certificates: Vec::new(), end_height: Height::MAX })
    }

    /// Returns runs of commits of `generation` that start after the block at `height`. They are alternatives.
    fn read_commits(
        &self,
        _generation: usize,
        _height: Height,
    ) -> Result<Vec<Vec<ArchivedCommit>>, ArchiveError> {
        Ok(Vec::new())
    }

    /// Returns some records of the write-ahead log from `first_index` on, or none at its end. The log must be finite.
    fn read_log_records(
        &self,
        _generation: usize,
        _first_index: usize,
    ) -> Result<Vec<Vec<u8>>, ArchiveError> {
        Ok(Vec::new())
    }
}

pub type Sources<'a> = &'a [&'a dyn InputSource];

/// Returns the first result of `read`.
fn search_sources<T>(
    sources: Sources<'_>,
    mut read: impl FnMut(&dyn InputSource) -> Result<Option<T>, ArchiveError>,
) -> Result<Option<T>, ArchiveError> {
    sources.iter().find_map(|source| read(*source).transpose()).transpose()
}

/// A verified part of a checkpoint or of a staged bucket.
pub enum RowPart {
    Page { index: usize, page: ManifestPage },
    Chunks { first_index: usize, chunks: Vec<Vec<u8>> },
}

/// Passes the rows with the manifest `root` to `accept` in order, each part from any source that has it, and each page
/// after its chunks. Returns false at a part that no source has.
pub fn download_rows<Error: From<ArchiveError>>(
    sources: Sources<'_>,
    root: Digest,
    mut accept: impl FnMut(RowPart) -> Result<(), Error>,
) -> Result<bool, Error> {
    let (mut verifier, mut first_index) = (ManifestVerifier::new(root), 0);
    while let Some(index) = verifier.get_next_page_index() {
        let read_page = |source: &dyn InputSource| {
            Ok(source.read_manifest_page(root, index)?.filter(|page| verifier.push_page(page)))
        };
        let Some(page) = search_sources(sources, read_page)? else { return Ok(false) };
        for window in page.chunks.chunks(CHUNK_WINDOW) {
            let download_chunk = |(index, chunk): (usize, &ChunkInfo)| {
                search_sources(sources, |source| {
                    Ok(source.read_chunk(root, index)?.filter(|bytes| chunk.matches(bytes)))
                })
            };
            let indexed = (first_index..).zip(window);
            let chunks: Result<Option<_>, ArchiveError> =
                match window.iter().all(|chunk| chunk.size_bytes < SMALL_CHUNK_BYTES) {
                    true => indexed.map(download_chunk).collect(),
                    false => std::thread::scope(|scope| {
                        let downloads: Vec<_> =
                            indexed.map(|chunk| scope.spawn(move || download_chunk(chunk))).collect();
                        downloads
                            .into_iter()
                            .map(|download| download.join().expect("a source does not panic"))
                            .collect()
                    }),
                };
            let Some(chunks) = chunks? else { return Ok(false) };
            accept(RowPart::Chunks { first_index, chunks })?;
            first_index += window.len();
        }
        accept(RowPart::Page { index, page })?;
    }
    Ok(true)
}

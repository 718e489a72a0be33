//! Reads a shard's inputs back, to find the last block that a restore from the archive alone reaches.
//!
//! An input counts only if it is intact, and its header does not contradict the archived blocks. Nothing is executed, so
//! only a rehearsal proves the result.

use std::collections::BTreeSet;

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_recovery::{InputSource, download_rows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::CertifiedCheckpoint;
use mojave_types::{BlockHeader, Height, ShardId};

use crate::archive::Archive;
use crate::header_hashes::HeaderHashes;
use crate::inputs::ArchivedInputs;

pub(crate) struct InputCheck<'a> {
    archive: &'a Archive,
    shard: ShardId,
    intact_roots: BTreeSet<Digest>,
    reads_chunks: bool,
    /// The lowest block of the newest generation at which an input contradicts the archived chain.
    pub fork_height: Option<Height>,
}

impl<'a> InputCheck<'a> {
    pub fn new(archive: &'a Archive, shard: ShardId) -> Self {
        Self { archive, shard, intact_roots: BTreeSet::new(), reads_chunks: true, fork_height: None }
    }

    /// Makes it list the chunks of rows, so it finds a missing one but no damaged one.
    pub fn without_chunk_reads(self) -> Self {
        Self { reads_chunks: false, ..self }
    }

    pub fn has_rows(&mut self, root: Digest) -> Result<bool> {
        let inputs = ArchivedInputs::new(self.archive, self.shard);
        let is_complete = match self.reads_chunks {
            _ if self.intact_roots.contains(&root) => true,
            true => download_rows::<ArchiveError>(&[&inputs], root, |_| Ok(()))?,
            false => inputs.has_listed_rows(root)?,
        };
        if !is_complete {
            return Ok(false);
        }
        self.intact_roots.insert(root);
        Ok(true)
    }

    fn is_on_chain(&mut self, hashes: &mut HeaderHashes<'_>, header: &BlockHeader) -> Result<bool> {
        let is_contradicted = hashes.is_contradicted(header)?;
        if is_contradicted && header.epoch.get_generation() == self.archive.objects.network.get_generation() {
            self.fork_height = Some(self.fork_height.unwrap_or(Height::MAX).min(header.height));
        }
        Ok(!is_contradicted)
    }

    fn is_usable(&mut self, checkpoint: &CertifiedCheckpoint) -> Result<bool> {
        let (network, header) = (&self.archive.objects.network, &checkpoint.certificate.header);
        // After a restore, the proof may be in a discarded block.
        let root = match header.epoch.get_generation() == network.get_generation() {
            true => checkpoint.verify(network, self.shard, &mut rand::rng()).ok(),
            false => checkpoint.find_root(),
        };
        let Some(root) = root else { return Ok(false) };
        Ok(self.is_on_chain(&mut HeaderHashes::new(self.archive, self.shard), header)?
            && self.has_rows(root.manifest_root)?)
    }

    /// Returns the height of the newest usable checkpoint from `min_height` on.
    pub fn find_checkpoint_height(&mut self, min_height: Height) -> Result<Option<Height>> {
        let mut checkpoints = ArchivedInputs::new(self.archive, self.shard).list_checkpoints()?;
        checkpoints.retain(|checkpoint| checkpoint.certificate.header.height >= min_height);
        checkpoints.sort_by_key(|checkpoint| checkpoint.certificate.header.height);
        for checkpoint in checkpoints.iter().rev() {
            if self.is_usable(checkpoint)? {
                return Ok(Some(checkpoint.certificate.header.height));
            }
        }
        Ok(None)
    }

    /// Returns whether the newest generation has a usable checkpoint at `height`.
    pub fn has_checkpoint(&mut self, height: Height) -> Result<bool> {
        for checkpoint in ArchivedInputs::new(self.archive, self.shard).read_checkpoints_at(height)? {
            if self.is_usable(&checkpoint)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the last block that the commits and buckets after block `height` reach. It ends with the first commit at or
    /// above `last_height`.
    pub fn follow_commits(&mut self, mut height: Height, last_height: Height) -> Result<Height> {
        let (network, inputs) =
            (&self.archive.objects.network, ArchivedInputs::new(self.archive, self.shard));
        let mut hashes = HeaderHashes::new(self.archive, self.shard);
        while height < last_height {
            let (generation, start_height) = (network.find_generation(self.shard, height + 1), height);
            for run in inputs.read_commits(generation, start_height)? {
                let mut run_height = start_height;
                'run: for archived in run {
                    if run_height >= last_height
                        || archived.previous_height != run_height
                        || archived.get_height() > network.get_last_kept_height(self.shard, generation)
                        || !self.is_on_chain(&mut hashes, &archived.certificate.header)?
                    {
                        break;
                    }
                    for root in &archived.bucket_roots {
                        if !self.has_rows(*root)? {
                            break 'run;
                        }
                    }
                    run_height = archived.get_height();
                }
                height = height.max(run_height);
            }
            if height == start_height {
                break;
            }
        }
        Ok(height)
    }

    /// Reads back the checkpoint at `height` of the newest generation, and the commits and buckets from there to
    /// `last_height`. Returns the first block whose state they do not reach.
    pub fn find_unreachable_height(&mut self, height: Height, last_height: Height) -> Result<Option<Height>> {
        if !self.has_checkpoint(height)? {
            return Ok(Some(height));
        }
        let reached_height = self.follow_commits(height, last_height)?;
        Ok((reached_height < last_height).then_some(reached_height + 1))
    }
}

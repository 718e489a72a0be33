//! What the plan of a restore adds to the archive besides inputs: the blocks and volumes that the archiver has missed.

use anyhow::{Result, ensure};
use mojave_crypto::Digest;
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{CertifiedBlock, ClientCredential, Height, ShardId};

use crate::archive::Archive;
use crate::objects::ignore_damage;

impl Archive {
    /// Checks that the store accepts writes, and marks the location as this network's archive.
    pub fn prepare_writing(&self) -> Result<()> {
        self.probe_writing()?;
        self.create_marker().map(drop)
    }

    /// Like [`Self::prepare_writing`], but the location must be this network's archive already. A marker in an empty mount
    /// point would make every block count as missing.
    pub fn require_writable(&self) -> Result<()> {
        self.probe_reading()?;
        self.probe_writing()?;
        let is_new = self.create_marker()?;
        ensure!(!is_new, "the archive {} has become empty, or it is not mounted", self.location);
        Ok(())
    }

    /// Stores verified, encoded and consecutive `blocks`.
    pub fn store_blocks(
        &self,
        credential: &ClientCredential,
        (shard, mut first_height): (ShardId, Height),
        mut blocks: &[Vec<u8>],
    ) -> Result<()> {
        let segments = self.get_segments(shard);
        while !blocks.is_empty() {
            let segment;
            (segment, blocks) = blocks.split_at(segments.count_fitting_blocks(first_height, blocks));
            segments.store_segment(credential, first_height, segment)?;
            first_height += segment.len() as u64;
        }
        Ok(())
    }

    /// Stores a block without a certificate. It counts only for a reader whose genesis names it, so an undone restore leaves
    /// its height to the certified block.
    pub fn store_unsigned_block(&self, credential: &ClientCredential, block: &CertifiedBlock) -> Result<()> {
        self.get_segments(block.certificate.header.shard).store_uncertified_block(credential, block)
    }

    /// Reads every byte of the volume. One that is damaged counts as missing.
    pub fn has_volume(&self, root: Digest) -> Result<bool> {
        Ok(self.confirm_absence(ignore_damage(self.get_volume(root).check()), Option::is_none)?.is_some())
    }

    /// Like [`Self::has_volume`], but it only lists the parts, and so misses a damaged one.
    pub fn has_listed_volume(&self, root: Digest) -> Result<bool> {
        self.confirm_absence(self.get_volume(root).has_listed_parts(), |is_listed| !is_listed)
    }

    /// `fetch_pages` must return verified pages, one of which covers its key.
    pub fn store_volume(
        &self,
        root: Digest,
        fetch_pages: impl FnMut(VolumeKey) -> Result<ProvenPages>,
    ) -> Result<()> {
        crate::volumes::store_volume(self.get_volume(root), fetch_pages)
    }
}

//! The blocks that a correct validator has executed, but for which no survivor has a certificate.
//!
//! Each is a segment of its own, whose `Certificate` has f+1 `UncertifiedSignature`s, those of a `PreparedCertificate`, or
//! none if a descendant has those. Only a restore reads it, until genesis names it. A tentative block may still be rolled back,
//! so the one that was stored last at a height counts.

use std::cmp::Reverse;
use std::collections::VecDeque;

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_types::{
    Certificate, CertifiedBlock, ClientCredential, Height, Network, PreparedCertificate, decode, encode,
};

use super::layout::{Format, UncertifiedSuffix};
use super::{SegmentName, Segments};
use crate::objects::ignore_damage;

/// Returns whether a correct validator has executed the block of `certificate`, by the signatures in that alone.
fn is_signed(network: &Network, certificate: &Certificate) -> bool {
    let signer_count = certificate.count_valid_signatures(network, &[&network.uncertified_block_domain]);
    signer_count >= network.committee_size.weak_quorum()
        || PreparedCertificate(certificate.clone()).is_valid(network)
}

impl Segments<'_> {
    /// Returns those of the newest generation at `height`, the last stored one first.
    fn list_uncertified_names(&self, height: Height) -> Result<Vec<SegmentName>> {
        let mut names = self.list_names(Format::V2, Format::V2.get_group(height))?;
        let expected = (height, self.objects.network.get_generation());
        names.retain(|name| name.uncertified.is_some() && (name.first_height, name.generation) == expected);
        names.sort_by_key(|name| {
            Reverse((name.uncertified.map(|suffix| suffix.sequence_number), name.digest))
        });
        Ok(names)
    }

    /// Stores the verified `block`, unless it is the last stored one of its height and adds no signatures.
    pub fn store_uncertified_block(
        &self,
        credential: &ClientCredential,
        block: &CertifiedBlock,
    ) -> Result<()> {
        let header = &block.certificate.header;
        let (height, header_hash) = (header.height, header.compute_hash());
        let names = self.list_uncertified_names(height)?;
        let stored = names.first().map(|name| self.read_uncertified_block(name)).transpose()?.flatten();
        let is_stored = stored.is_some_and(|CertifiedBlock { certificate, .. }| {
            certificate.header == *header
                && (!certificate.signatures.is_empty() || block.certificate.signatures.is_empty())
        });
        if !is_stored {
            let newest = names.first().and_then(|name| name.uncertified);
            let sequence_number = newest.map_or(0, |newest| newest.sequence_number.saturating_add(1));
            let suffix = UncertifiedSuffix { sequence_number, header_hash };
            self.write_segment(credential, height, &[encode(block)], Some(suffix))?;
        }
        Ok(())
    }

    /// It verifies everything but the signatures.
    fn read_uncertified_block(&self, name: &SegmentName) -> Result<Option<CertifiedBlock>> {
        let segment = ignore_damage(self.read_segment(name))?;
        let block = segment.and_then(|segment| decode::<CertifiedBlock>(segment.blocks.first()?).ok());
        Ok(block.filter(|block| {
            let header = &block.certificate.header;
            (header.shard, header.height, header.epoch.get_generation())
                == (self.shard, name.first_height, name.generation)
                && name.uncertified.is_some_and(|suffix| suffix.header_hash == header.compute_hash())
                && block.verify_contents().is_ok()
                && block.certificate.descendants.is_empty()
        }))
    }

    /// Returns the chain from the child of `parent_hash` at `height`. It ends with a signed block, which proves the others.
    fn read_descendants(&self, height: Height, parent_hash: Digest) -> Result<VecDeque<CertifiedBlock>> {
        for name in self.list_uncertified_names(height)? {
            if let Some(block) = self.read_uncertified_block(&name)?
                && block.certificate.header.parent == parent_hash
            {
                let mut chain = self.read_descendants(height + 1, block.certificate.header.compute_hash())?;
                if !chain.is_empty() || is_signed(&self.objects.network, &block.certificate) {
                    chain.push_front(block);
                    return Ok(chain);
                }
            }
        }
        Ok(VecDeque::new())
    }

    /// Returns the verified chain of uncertified blocks that continues the archived one.
    pub fn read_uncertified_chain(&self) -> Result<VecDeque<CertifiedBlock>> {
        let last_height = self.find_last_named_height()?;
        let Some(parent_hash) = self.read_header_hash(last_height)? else { return Ok(VecDeque::new()) };
        self.read_descendants(last_height + 1, parent_hash)
    }
}

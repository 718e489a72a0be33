//! The blocks that f+1 validators have executed, but for which none of them has a certificate.
//!
//! Each is a segment of its own, whose `Certificate` has the f+1 `UncertifiedSignature`s. Only a restore reads it, until
//! genesis names it. A tentative block may still be rolled back, so the one that was stored last at a height counts.

use std::cmp::Reverse;

use anyhow::Result;
use mojave_types::{Certificate, CertifiedBlock, ClientCredential, Height, Network, decode, encode};

use super::layout::{Format, UncertifiedSuffix};
use super::{SegmentName, Segments};
use crate::objects::ignore_damage;

/// Returns whether f+1 validators have signed the header of `certificate` as uncertified. One of them is correct.
fn has_weak_quorum(network: &Network, certificate: &Certificate) -> bool {
    let Certificate { header, descendants, signers, signatures } = certificate;
    let Some(committee) = network.get_committee(header.shard) else { return false };
    let hash = header.compute_hash();
    let valid_signers = signers.iter().zip(signatures).filter(|(signer, signature)| {
        let validator = committee.validators.get(signer.index());
        validator
            .is_some_and(|info| info.public_key.verify(&network.uncertified_block_domain, &hash, signature))
    });
    descendants.is_empty() && valid_signers.count() >= network.committee_size.weak_quorum()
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

    /// Stores the verified `block`, unless it is the last stored one of its height.
    pub fn store_uncertified_block(
        &self,
        credential: &ClientCredential,
        block: &CertifiedBlock,
    ) -> Result<()> {
        let header = &block.certificate.header;
        let (height, header_hash) = (header.height, header.compute_hash());
        let newest = self.list_uncertified_names(height)?.first().and_then(|name| name.uncertified);
        if newest.is_none_or(|newest| newest.header_hash != header_hash) {
            let sequence_number = newest.map_or(0, |newest| newest.sequence_number.saturating_add(1));
            let suffix = UncertifiedSuffix { sequence_number, header_hash };
            self.write_segment(credential, height, &[encode(block)], Some(suffix))?;
        }
        Ok(())
    }

    fn read_uncertified_block(&self, name: &SegmentName) -> Result<Option<CertifiedBlock>> {
        let (network, segment) = (&self.objects.network, ignore_damage(self.read_segment(name))?);
        let block = segment.and_then(|segment| decode::<CertifiedBlock>(segment.blocks.first()?).ok());
        Ok(block.filter(|block| {
            let header = &block.certificate.header;
            (header.shard, header.height, header.epoch.get_generation())
                == (self.shard, name.first_height, name.generation)
                && name.uncertified.is_some_and(|suffix| suffix.header_hash == header.compute_hash())
                && block.verify_contents().is_ok()
                && has_weak_quorum(network, &block.certificate)
        }))
    }

    /// Returns the verified chain of uncertified blocks that continues the archived one.
    pub fn read_uncertified_chain(&self) -> Result<Vec<CertifiedBlock>> {
        let last_height = self.find_last_named_height()?;
        let (mut chain, mut parent) = (Vec::new(), self.read_header_hash(last_height)?);
        while let Some(parent_hash) = parent.take() {
            for name in self.list_uncertified_names(last_height + 1 + chain.len() as u64)? {
                if let Some(block) = self.read_uncertified_block(&name)?
                    && block.certificate.header.parent == parent_hash
                {
                    parent = Some(block.certificate.header.compute_hash());
                    chain.push(block);
                    break;
                }
            }
        }
        Ok(chain)
    }
}

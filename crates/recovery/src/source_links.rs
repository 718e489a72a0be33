//! The hashes of the certified blocks of one source, read on demand.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mojave_crypto::Digest;
use mojave_types::{BlockHeader, Certificate, Height, ShardId};
use rand_chacha::ChaCha20Rng;

use crate::{Generations, InputSource, PlanError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Link {
    pub hash: Digest,
    pub parent: Digest,
}

impl Link {
    pub fn new(header: &BlockHeader) -> Self {
        Self { hash: header.compute_hash(), parent: header.parent }
    }
}

pub(crate) struct CertificateVerifier<'a> {
    pub generations: &'a Generations,
    pub shard: ShardId,
    pub rng: ChaCha20Rng,
}

impl CertificateVerifier<'_> {
    /// Returns the authentic ones of the ascending `certificates`, in descending order. A child authenticates its parent, so
    /// a run of blocks costs one verification.
    pub fn select_links<'a>(
        &mut self,
        certificates: impl DoubleEndedIterator<Item = &'a Certificate>,
    ) -> Vec<(Height, Link)> {
        let mut links = Vec::<(Height, Link)>::new();
        for certificate in certificates.rev().filter(|certificate| certificate.header.shard == self.shard) {
            let link = Link::new(&certificate.header);
            if links.last().is_some_and(|(_, child)| child.parent == link.hash)
                || self.generations.verify_certificate(certificate, &mut self.rng)
                    && !self.generations.is_named_by_undone_restore(certificate)
            {
                links.push((certificate.header.height, link));
            }
        }
        links
    }
}

pub(crate) struct SourceLinks<'a> {
    pub source: &'a dyn InputSource,
    pub links: BTreeMap<Height, Link>,
    /// It has no block above this one.
    pub last_height: Height,
    /// The start and the end of each range of heights that was read.
    read_ranges: BTreeMap<Height, Height>,
}

impl<'a> SourceLinks<'a> {
    pub fn new(source: &'a dyn InputSource, last_height: Height) -> Self {
        Self { source, links: BTreeMap::new(), last_height, read_ranges: BTreeMap::new() }
    }

    /// Reads the links of `heights`. Returns the first later height that it has not read.
    pub fn read_links(
        &mut self,
        heights: RangeInclusive<Height>,
        verifier: &mut CertificateVerifier<'_>,
    ) -> Result<Height, PlanError> {
        let mut height = *heights.start().max(&Height(1));
        while height <= self.last_height.min(*heights.end()) && height < Height::MAX {
            if let Some((_, end_height)) =
                self.read_ranges.range(..=height).next_back().filter(|(_, end)| **end > height)
            {
                height = *end_height;
                continue;
            }
            let page = self.source.read_certificates(height)?;
            let end_height = page.end_height.max(height + 1);
            for (height, link) in verifier.select_links(page.certificates.iter()) {
                self.links.entry(height).or_insert(link);
            }
            self.read_ranges.insert(std::mem::replace(&mut height, end_height), end_height);
        }
        Ok(if height > self.last_height { Height::MAX } else { height })
    }

    pub fn find_link(
        &mut self,
        height: Height,
        verifier: &mut CertificateVerifier<'_>,
    ) -> Result<Option<Link>, PlanError> {
        self.read_links(height..=height, verifier)?;
        Ok(self.links.get(&height).copied())
    }
}

//! Completes the archive up to the cut, so that hosts, readers and later restores need no survivor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use mojave_archive::{Archive, ArchivedInputs};
use mojave_crypto::Digest;
use mojave_recovery::{Generations, InputSource, ShardCut, Sources};
use mojave_types::archive::{ArchiveError, ArchiveReader};
use mojave_types::volume::{ProvenPages, SharedVolumeStore, VolumeKey};
use mojave_types::{
    BlockHeader, BlockId, CertifiedBlock, ClientCredential, Handover, HeaderTree, Height,
    MAX_CERTIFICATE_DESCENDANTS, Network, ShardEvent, ShardId, decode, encode,
};
use mojave_volume::{Extent, read_pages};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::cut_search::list_sources;
use super::hosts::Survivor;
use super::recorder::{ShardRecord, create_unsigned_certificate};

/// One shard's cut, and where its data is.
pub struct ShardPublication<'a> {
    pub generations: &'a Generations,
    pub shard: ShardId,
    pub cut: &'a ShardCut,
    pub record: ShardRecord,
    /// The archive that the run has read.
    pub source: &'a Archive,
    pub survivors: &'a [Survivor<'a>],
    /// Those that the run has built.
    pub volumes: Option<SharedVolumeStore>,
}

#[derive(Debug, thiserror::Error)]
#[error("no source has the volume")]
struct MissingPages;

impl ShardPublication<'_> {
    /// Returns the handover in the last block of the cut, unless `lost` knows it. Its certificate may never have been complete.
    pub fn find_last_handover(&self, lost: &Network) -> Option<Handover> {
        let height = self.cut.get_header().height;
        let events = Vec::<ShardEvent>::deserialize(&mut &self.record.block_bodies.get(&height)?[..]).ok()?;
        Handover::from_block(self.record.certificates.get(&height)?, &events)
            .filter(|_| !lost.is_superseded(self.shard, height))
    }

    fn find_header(&self, height: Height) -> Option<&BlockHeader> {
        let first_height = self.record.headers.first()?.height;
        self.record.headers.get(height.0.checked_sub(first_height.0)? as usize)
    }

    /// Gives each block to store a certificate: its own from any source, or that of a descendant. Returns those that have none.
    pub fn collect_certificates(&mut self) -> Result<Vec<BlockId>> {
        let mut rng = ChaCha20Rng::from_seed(rand::random());
        let inputs = ArchivedInputs::new(self.source, self.shard);
        for source in list_sources(&inputs, self.survivors).list_all() {
            let mut start_height = Height(0);
            while let Some(&height) = self
                .record
                .block_bodies
                .range(start_height..)
                .map(|(height, _)| height)
                .find(|height| !self.record.certificates.contains_key(height))
            {
                let page = source.read_certificates(height)?;
                start_height = page.end_height.max(height + 1);
                for certificate in page.certificates {
                    let height = certificate.header.height;
                    if !self.record.certificates.contains_key(&height)
                        && self.find_header(height) == Some(&certificate.header)
                        && !self.generations.is_named_by_undone_restore(&certificate)
                        && self.generations.verify_certificate(&certificate, &mut rng)
                    {
                        self.record.certificates.insert(height, certificate);
                    }
                }
            }
        }
        let mut uncertified_ids = Vec::new();
        for height in Vec::from_iter(self.record.block_bodies.keys().rev().copied()) {
            let header = self.find_header(height).context("a block was not replayed")?.clone();
            if self.record.certificates.contains_key(&height) {
                continue;
            }
            let child = self.record.certificates.get(&(height + 1)).filter(|child| {
                !child.signatures.is_empty()
                    && child.descendants.len() < MAX_CERTIFICATE_DESCENDANTS
                    && child.header.epoch.get_generation() == header.epoch.get_generation()
            });
            let certificate = match child.cloned() {
                Some(mut certificate) => {
                    certificate.descendants.insert(0, std::mem::replace(&mut certificate.header, header));
                    certificate
                }
                None => {
                    uncertified_ids.push(header.compute_id());
                    create_unsigned_certificate(header)
                }
            };
            self.record.certificates.insert(height, certificate);
        }
        uncertified_ids.reverse();
        Ok(uncertified_ids)
    }

    /// Makes the blocks to store unsigned, since a new network accepts no old signature. Returns them.
    pub fn remove_signatures(&mut self) -> Vec<BlockId> {
        let mut headers = Vec::from_iter(
            self.record.block_bodies.keys().filter_map(|height| self.find_header(*height)).cloned(),
        );
        headers.extend(
            Some(self.cut.get_header().clone())
                .filter(|header| headers.is_empty() && header.height > Height(0)),
        );
        // An undone restore has named the other unsigned commits.
        let unsigned = self.record.commits.iter().map(|archived| &archived.certificate);
        let undone = unsigned.filter(|certificate| self.generations.is_named_by_undone_restore(certificate));
        let ids = BTreeSet::from_iter(
            undone.map(|certificate| &certificate.header).chain(&headers).map(BlockHeader::compute_id),
        );
        self.record.certificates =
            headers.into_iter().map(|header| (header.height, create_unsigned_certificate(header))).collect();
        Vec::from_iter(ids)
    }

    /// Returns the tree of all kept headers that the archive has or the replay has made.
    pub fn build_header_tree(&self) -> Result<HeaderTree> {
        let headers = Some(&self.record.headers[..]).filter(|headers| !headers.is_empty());
        self.source.build_header_tree(headers.unwrap_or(std::slice::from_ref(self.cut.get_header())))
    }

    /// Stores the records with which hosts verify the commits from the logs that no certificate follows.
    fn store_signed_records(&self, inputs: &ArchivedInputs<'_>) -> Result<()> {
        let unsigned = self
            .record
            .commits
            .iter()
            .rev()
            .take_while(|archived| archived.certificate.signatures.is_empty());
        let floor_rounds =
            unsigned.filter_map(|archived| self.record.floor_rounds.get(&archived.previous_height));
        let Some(floor_round) = floor_rounds.min() else { return Ok(()) };
        let records = self.record.signed_records.iter().filter(|record| record.round >= *floor_round);
        inputs.store_signed_records(
            self.cut.get_header(),
            &Vec::from_iter(records.map(|record| &record.bytes[..])),
        )
    }

    /// Stores what the replay has read or made, unless `destination` has it. `sources` are those of the replay.
    pub fn store_inputs(
        &mut self,
        destination: &Archive,
        credential: &ClientCredential,
        sources: Sources<'_>,
    ) -> Result<()> {
        let inputs = ArchivedInputs::new(destination, self.shard);
        let store_rows = |header: &BlockHeader, root| {
            if mojave_recovery::download_rows::<anyhow::Error>(&[&inputs], root, |_| Ok(()))? {
                return Ok(());
            }
            let size_bytes =
                inputs.store_rows((header.epoch.get_generation(), header.height), root, sources)?;
            size_bytes.map(drop).with_context(|| {
                format!("the rows of block {} have disappeared; run the plan again", header.height)
            })
        };
        self.record.buckets.iter().try_for_each(|(root, header)| store_rows(header, *root))?;
        // Those of a checkpoint without a later commit.
        let required_roots = mojave_recovery::list_required_roots(self.cut.replay.get_executor());
        required_roots.into_iter().try_for_each(|root| store_rows(self.cut.get_header(), root))?;
        if let Some((root, checkpoint)) = &self.cut.checkpoint {
            store_rows(&checkpoint.certificate.header, root.manifest_root)?;
            if !inputs.list_checkpoints()?.iter().any(|stored| stored.find_root() == Some(*root)) {
                inputs.store_checkpoint(checkpoint)?;
            }
        }
        for archived in
            self.record.commits.iter_mut().filter(|archived| archived.certificate.signatures.is_empty())
        {
            archived.certificate =
                self.record.certificates.get(&archived.get_height()).unwrap_or(&archived.certificate).clone();
        }
        self.store_signed_records(&inputs)?;
        let get_generation =
            |archived: &mojave_recovery::ArchivedCommit| archived.certificate.header.epoch.get_generation();
        for run in self.record.commits.chunk_by(|left, right| {
            (left.get_height(), get_generation(left)) == (right.previous_height, get_generation(right))
        }) {
            inputs.store_commits(run)?;
        }
        let mut blocks = BTreeMap::new();
        for (height, body) in std::mem::take(&mut self.record.block_bodies) {
            let certificate = &self.record.certificates[&height];
            let bytes = [encode(certificate), body].concat();
            if certificate.signatures.is_empty() {
                destination.store_unsigned_block(credential, &decode::<CertifiedBlock>(&bytes)?)?;
            } else {
                blocks.insert(height, bytes);
            }
        }
        while let Some(first_height) = blocks.keys().next().copied() {
            let run: Vec<_> = (first_height.0..).map_while(|height| blocks.remove(&Height(height))).collect();
            destination.store_blocks(credential, (self.shard, first_height), &run)?;
        }
        Ok(())
    }

    fn fetch_nodes(&self, root: Digest, key: VolumeKey) -> Result<VecDeque<ProvenPages>> {
        let built =
            self.volumes.as_ref().and_then(|volumes| read_pages(&**volumes, &root, key, Extent::Node));
        let mut nodes = match built {
            Some(node) => vec![node],
            None => match self.source.read_nodes(&root, key) {
                Err(ArchiveError::Damaged(_)) => Vec::new(),
                result => result?,
            },
        };
        for survivor in self.survivors {
            if nodes.is_empty() {
                nodes.extend(
                    survivor
                        .read_volume_nodes(root, key)?
                        .into_iter()
                        .take(1)
                        .filter(|node| node.verify(&root, key)),
                );
            }
        }
        Ok(nodes.into())
    }

    /// Returns the live volumes that no source has in full. With a `destination`, it stores there the others that it lacks.
    pub fn store_volumes(&self, destination: Option<&Archive>) -> Result<Vec<Digest>> {
        let mut missing_roots = Vec::new();
        for root in
            self.cut.replay.get_executor().borrow_sealed().get_volumes().iter().map(|volume| volume.root)
        {
            let mut nodes = VecDeque::new();
            let fetch_pages = |key| {
                if nodes.is_empty() {
                    nodes = self.fetch_nodes(root, key)?;
                }
                anyhow::Ok(nodes.pop_front().ok_or(MissingPages)?)
            };
            let is_built =
                self.volumes.as_ref().is_some_and(|volumes| volumes.get_size_bytes(&root).is_some());
            let has_other_copy =
                is_built || self.survivors.iter().any(|survivor| survivor.summary.disk.is_some());
            // The volumes grow for a whole record retention, so a restore reads only those that it could repair.
            let is_stored = match destination {
                Some(destination) if !has_other_copy => destination.has_listed_volume(root)?,
                _ => destination.unwrap_or(self.source).has_volume(root)?,
            };
            let result = match destination {
                _ if is_stored => Ok(()),
                Some(destination) => destination.store_volume(root, fetch_pages),
                None if is_built => Ok(()),
                None => Err(MissingPages.into()),
            };
            match result {
                Err(error) if error.is::<MissingPages>() => missing_roots.push(root),
                result => result?,
            }
        }
        Ok(missing_roots)
    }
}

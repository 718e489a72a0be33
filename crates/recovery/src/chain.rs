//! The one chain of a shard that a restore may keep.
//!
//! **Invariant:** a restore uses a checkpoint, a commit or a dependency only if its header hash is on that chain, as far as
//! any source shows the chain at its height. Validators that ran from old disks have certified two blocks at one height, so
//! a height identifies no block.
//!
//! The chain is the archived blocks. Parent links extend it upwards through the archived commits and the survivors' blocks,
//! and downwards into the archive's gaps.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use mojave_crypto::Digest;
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::{BlockHeader, BlockId, Height, ShardId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::discarded_blocks::{DiscardedBlocks, OtherBlocks};
use crate::source_links::{CertificateVerifier, Link, SourceLinks};
use crate::starts::list_checkpoints;
use crate::{Generations, InputSource, PlanError};

pub struct ShardSources<'a> {
    pub archive: Option<&'a dyn InputSource>,
    pub survivors: Vec<&'a dyn InputSource>,
}

impl<'a> ShardSources<'a> {
    pub fn from_archive(archive: &'a dyn InputSource) -> Self {
        Self { archive: Some(archive), survivors: Vec::new() }
    }

    pub fn from_survivors(survivors: Vec<&'a dyn InputSource>) -> Self {
        Self { archive: None, survivors }
    }

    /// The archive comes first.
    pub fn list_all(&self) -> Vec<&'a dyn InputSource> {
        self.archive.into_iter().chain(self.survivors.iter().copied()).collect()
    }
}

/// How the last block of a survivor relates to the chain.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    Linked,
    /// A gap separates them, or the survivor has no block.
    Unlinked,
    Forked,
}

struct ChainState<'a> {
    verifier: CertificateVerifier<'a>,
    archive: Option<SourceLinks<'a>>,
    survivors: Vec<SourceLinks<'a>>,
    /// The blocks of the chain that genesis or a parent link names.
    hashes: BTreeMap<Height, Digest>,
    other_blocks: OtherBlocks,
}

impl ChainState<'_> {
    /// Returns the link of a survivor with `hash` at `height`. It reads the survivors from `first_height` on.
    fn find_survivor_link(
        &mut self,
        (height, hash): (Height, Digest),
        first_height: Height,
    ) -> Result<Option<Link>, PlanError> {
        for survivor in self.survivors.iter_mut().filter(|survivor| survivor.last_height >= height) {
            if !survivor.links.contains_key(&height) {
                survivor.read_links(first_height..=height, &mut self.verifier)?;
            }
            if let Some(link) = survivor.links.get(&height).filter(|link| link.hash == hash) {
                return Ok(Some(*link));
            }
        }
        Ok(None)
    }

    /// Returns the nearest block of the chain from `height` up, if survivors may link it to `height`. The archive lacks `height`.
    fn find_end_of_gap(&mut self, mut height: Height) -> Result<Option<(Height, Digest)>, PlanError> {
        let named = self.hashes.range(height..).next().map(|(height, hash)| (*height, *hash));
        let Self { archive: Some(archive), survivors, verifier, .. } = self else { return Ok(named) };
        loop {
            let end_height = archive.read_links(height..=height, verifier)?;
            let next = archive.links.range(height..).next().map(|(height, link)| (*height, *link));
            if let Some((next_height, link)) = next.filter(|(next_height, _)| *next_height <= end_height) {
                return Ok(named
                    .filter(|(height, _)| *height < next_height)
                    .or(Some((next_height - 1, link.parent))));
            }
            if named.is_some_and(|(height, _)| height <= end_height) || end_height == Height::MAX {
                return Ok(named);
            }
            // Old segments may be offline, and only a survivor leads through those.
            let mut can_cross = archive.find_link(end_height, verifier)?.is_some();
            for survivor in survivors.iter_mut() {
                can_cross = can_cross || survivor.find_link(end_height, verifier)?.is_some();
            }
            if !can_cross {
                return Ok(None);
            }
            height = end_height;
            if let Some(link) = archive.links.get(&height) {
                return Ok(Some((height - 1, link.parent)));
            }
        }
    }

    fn find_hash(&mut self, height: Height) -> Result<Option<Digest>, PlanError> {
        if height == Height(0) || self.hashes.contains_key(&height) {
            return Ok(self.hashes.get(&height).copied());
        }
        if let Some(archive) = &mut self.archive
            && let Some(link) = archive.find_link(height, &mut self.verifier)?
        {
            return Ok(Some(link.hash));
        }
        let mut block = self.find_end_of_gap(height)?;
        while let Some((next_height, hash)) = block {
            self.hashes.insert(next_height, hash);
            if next_height == height {
                return Ok(Some(hash));
            }
            block = self
                .find_survivor_link((next_height, hash), height)?
                .map(|link| (next_height - 1, link.parent));
        }
        Ok(None)
    }

    /// Takes note of a certified block. Returns false if the chain has another one at its height.
    fn observe_block(&mut self, height: Height, hash: Digest) -> Result<bool, PlanError> {
        let own_hash = self.find_hash(height)?;
        if height > Height(0) && own_hash != Some(hash) {
            self.other_blocks.insert_block(height, hash, own_hash.is_some());
        }
        Ok(own_hash.is_none_or(|own_hash| own_hash == hash))
    }

    fn observe_link(&mut self, height: Height, link: Link) -> Result<bool, PlanError> {
        Ok(self.observe_block(height, link.hash)?
            & self.observe_block(height.saturating_sub(1), link.parent)?)
    }

    /// Returns the last block that the archive can return or genesis names.
    fn find_base_height(&mut self) -> Result<Height, PlanError> {
        let named_height = self.hashes.keys().next_back().copied().unwrap_or_default();
        let Some(archive) = &mut self.archive else { return Ok(named_height) };
        let (mut first_height, mut distance) = (archive.last_height, 1u64);
        while archive.last_height > named_height {
            archive.read_links(first_height..=archive.last_height, &mut self.verifier)?;
            if !archive.links.is_empty() || first_height <= named_height {
                break;
            }
            (first_height, distance) = (first_height.saturating_sub(distance), distance.saturating_mul(2));
        }
        Ok(archive.links.keys().next_back().copied().unwrap_or_default().max(named_height))
    }

    /// Returns the last blocks of the archived commits that continue from `height`, of any chain.
    fn read_commit_links(&mut self, mut height: Height) -> Result<BTreeMap<Height, Vec<Link>>, PlanError> {
        let (mut links, generation) =
            (BTreeMap::<_, Vec<_>>::new(), self.verifier.generations.get_newest().get_generation());
        while let Some(archive) = &self.archive {
            for run in archive.source.read_commits(generation, height)? {
                for (height, link) in
                    self.verifier.select_links(run.iter().map(|archived| &archived.certificate))
                {
                    links.entry(height).or_default().push(link);
                }
            }
            match links.keys().next_back().filter(|last_height| **last_height > height) {
                Some(last_height) => height = *last_height,
                None => break,
            }
        }
        Ok(links)
    }

    /// Follows parent links from `base_height` up, and returns the last height. At a fork it prefers the archived commits, and
    /// then the survivor with the most blocks.
    fn extend_chain(&mut self, base_height: Height) -> Result<Height, PlanError> {
        let commit_links = self.read_commit_links(base_height)?;
        let mut indexes = Vec::from_iter(0..self.survivors.len());
        indexes.sort_by_key(|index| Reverse(self.survivors[*index].last_height));
        let (mut height, mut hash) = (base_height, self.find_hash(base_height)?);
        loop {
            let is_child = |link: &Link| height == Height(0) || Some(link.parent) == hash;
            let mut child = commit_links.get(&(height + 1)).into_iter().flatten().copied().find(is_child);
            for index in &indexes {
                if child.is_none() {
                    child =
                        self.survivors[*index].find_link(height + 1, &mut self.verifier)?.filter(is_child);
                }
            }
            let Some(child) = child else { break };
            (height, hash) = (height + 1, Some(child.hash));
            self.hashes.insert(height, child.hash);
        }
        for (height, links) in commit_links {
            links.into_iter().try_for_each(|link| self.observe_link(height, link).map(drop))?;
        }
        Ok(height)
    }

    fn relate_survivor(&mut self, index: usize) -> Result<Relation, PlanError> {
        let Some((&last_height, &last)) = self.survivors[index].links.last_key_value() else {
            return Ok(Relation::Unlinked);
        };
        // The last block of the chain proves all earlier ones.
        if self.find_hash(last_height)? == Some(last.hash) {
            return Ok(Relation::Linked);
        }
        // Only its older blocks show where it leaves the chain.
        self.survivors[index].read_links(Height(0)..=last_height, &mut self.verifier)?;
        let mut relation = Relation::Unlinked;
        for (height, link) in self.survivors[index].links.clone() {
            if !self.observe_link(height, link)? {
                relation = Relation::Forked;
            }
        }
        Ok(relation)
    }
}

pub struct ShardChain<'a> {
    pub(crate) generations: &'a Generations,
    pub(crate) shard: ShardId,
    /// All of them. Rows are found by their digests, so any source may supply those.
    pub(crate) sources: Vec<&'a dyn InputSource>,
    /// The verified ones of all sources.
    pub(crate) checkpoints: BTreeMap<CheckpointRoot, CertifiedCheckpoint>,
    /// Of the last block that parent links connect with the archive.
    pub(crate) linked_height: Height,
    /// Of the last block that the archive has had.
    archived_height: Height,
    /// The last height that a name or genesis gives without a certificate.
    named_height: Height,
    /// With its last height, for each survivor.
    relations: Vec<(Relation, Height)>,
    state: Mutex<ChainState<'a>>,
}

impl<'a> ShardChain<'a> {
    pub fn open(
        generations: &'a Generations,
        shard: ShardId,
        sources: ShardSources<'a>,
        rng: &mut ChaCha20Rng,
    ) -> Result<Self, PlanError> {
        let (network, all_sources) = (generations.get_newest(), sources.list_all());
        let checkpoints = list_checkpoints(generations, shard, &all_sources, rng)?;
        let mut verifier = CertificateVerifier { generations, shard, rng: ChaCha20Rng::from_rng(rng) };
        let archive_tip = sources.archive.map(InputSource::read_tip).transpose()?.unwrap_or_default();
        let mut survivors = Vec::new();
        for source in sources.survivors {
            let mut certificates = Vec::from_iter(source.read_tip()?.certificate);
            let own_checkpoints = source.list_checkpoints()?.into_iter();
            certificates.extend(
                own_checkpoints.flat_map(|checkpoint| [checkpoint.certificate, checkpoint.proof.certificate]),
            );
            let links = BTreeMap::from_iter(verifier.select_links(certificates.iter()));
            let mut survivor =
                SourceLinks::new(source, links.keys().next_back().copied().unwrap_or_default());
            survivor.links = links;
            survivors.push(survivor);
        }
        let cut_height = generations.get_last_cut_height(shard);
        let mut state = ChainState {
            verifier,
            archive: sources.archive.map(|source| SourceLinks::new(source, archive_tip.block_height)),
            survivors,
            hashes: generations.list_cut_hashes(shard).collect(),
            other_blocks: OtherBlocks::new(cut_height),
        };
        let base_height = state.find_base_height()?;
        let linked_height = state.extend_chain(base_height)?;
        let relate_survivor = |index| Ok((state.relate_survivor(index)?, state.survivors[index].last_height));
        let relations = (0..all_sources.len() - usize::from(sources.archive.is_some()))
            .map(relate_survivor)
            .collect::<Result<_, PlanError>>()?;
        let handovers = network.iter_handovers(&[]).map(|handover| &handover.certificate);
        let proofs = checkpoints
            .iter()
            .flat_map(|(_, checkpoint)| [&checkpoint.certificate, &checkpoint.proof.certificate]);
        let certificates = Vec::from_iter(handovers.chain(proofs).chain(&archive_tip.certificate));
        for (height, link) in state.verifier.select_links(certificates.into_iter()) {
            state.observe_link(height, link)?;
        }
        Ok(Self {
            generations,
            shard,
            sources: all_sources,
            checkpoints: checkpoints.into_iter().collect(),
            linked_height,
            archived_height: archive_tip.block_height,
            named_height: archive_tip.input_height.max(cut_height).max(generations.get_undone_height(shard)),
            relations,
            state: Mutex::new(state),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, ChainState<'a>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the hash of the chain's block at `height`, if a source shows it.
    pub fn find_hash(&self, height: Height) -> Result<Option<Digest>, PlanError> {
        self.lock_state().find_hash(height)
    }

    /// Returns false if the chain has another block than `id` at its height.
    pub fn is_compatible(&self, id: BlockId) -> Result<bool, PlanError> {
        Ok(self.find_hash(id.height)?.is_none_or(|hash| hash == id.header_hash))
    }

    /// Adds the block of `header` to the chain, since the restore keeps it.
    pub fn insert_kept_block(&self, header: &BlockHeader) {
        self.lock_state().hashes.insert(header.height, header.compute_hash());
    }

    /// Returns whether the archive can return the block at `height`.
    pub fn is_archived(&self, height: Height) -> Result<bool, PlanError> {
        let ChainState { archive, verifier, .. } = &mut *self.lock_state();
        Ok(archive
            .as_mut()
            .map(|archive| archive.find_link(height, verifier))
            .transpose()?
            .flatten()
            .is_some())
    }

    /// Takes note of a certified block. Returns false if the chain has another one at its height.
    pub(crate) fn observe_block(&self, id: BlockId) -> Result<bool, PlanError> {
        self.lock_state().observe_block(id.height, id.header_hash)
    }

    /// Like [`Self::observe_block`], for `header` and its parent.
    pub(crate) fn observe_header(&self, header: &BlockHeader) -> Result<bool, PlanError> {
        self.lock_state().observe_link(header.height, Link::new(header))
    }

    /// Returns whether a source has shown another certified block than `id` at its height, where the chain has none.
    pub(crate) fn has_rival(&self, id: BlockId) -> bool {
        self.lock_state().other_blocks.has_rival(id.height, id.header_hash)
    }

    /// Compares a block of the replay with the certified ones that are not known to be on the chain.
    pub(crate) fn observe_replayed_block(&self, id: BlockId) {
        self.lock_state().other_blocks.compare_block(id.height, id.header_hash);
    }

    /// Returns whether two blocks of one height are known, after the cut of the last restore.
    pub fn has_fork(&self) -> bool {
        self.lock_state().other_blocks.has_fork()
    }

    /// Returns the last block that the archive has had.
    pub fn get_archived_height(&self) -> Height {
        self.archived_height
    }

    pub(crate) fn has_archived_block(&self) -> bool {
        self.archived_height > Height(0)
    }

    /// Returns the indexes of the survivors that have a certified block of another chain.
    pub fn list_forked_survivors(&self) -> Vec<usize> {
        (0..self.relations.len()).filter(|index| self.relations[*index].0 == Relation::Forked).collect()
    }

    /// Returns the sources of commits: the archive, and the survivors with a block from `min_height` on. Once a fork is
    /// known, a survivor needs a link to the chain.
    pub(crate) fn list_commit_sources(&self, min_height: Height) -> Vec<&'a dyn InputSource> {
        let (archive, survivors) = self.sources.split_at(self.sources.len() - self.relations.len());
        let has_fork = self.has_fork();
        let is_usable = |&(relation, last_height): &(Relation, Height)| {
            last_height >= min_height
                && (relation == Relation::Linked || relation == Relation::Unlinked && !has_fork)
        };
        let survivors = survivors.iter().zip(&self.relations).filter(|(_, relation)| is_usable(relation));
        archive.iter().chain(survivors.map(|(source, _)| source)).copied().collect()
    }

    /// Returns the last height at which a source has shown a certified block.
    pub(crate) fn get_certified_height(&self) -> Height {
        self.lock_state().other_blocks.get_last_height().max(self.linked_height).max(self.archived_height)
    }

    fn get_chain_height(&self) -> Height {
        self.linked_height.max(self.archived_height).max(self.named_height)
    }

    /// Returns the last height that a complete restore would reach, by what the sources have shown so far.
    pub fn get_known_height(&self) -> Height {
        self.lock_state().other_blocks.find_discarded_blocks(self.shard, self.get_chain_height()).known_height
    }

    /// `replayed_hashes` are those of the blocks from the start of the replay to the cut.
    pub(crate) fn find_discarded_blocks(
        &self,
        replayed_hashes: &BTreeMap<Height, Digest>,
    ) -> Result<DiscardedBlocks, PlanError> {
        let cut_height = replayed_hashes.keys().next_back().copied().unwrap_or_default();
        let mut discarded = self
            .lock_state()
            .other_blocks
            .find_discarded_blocks(self.shard, cut_height.max(self.get_chain_height()));
        for id in discarded.fork_ids.clone() {
            let may_be_kept = match replayed_hashes.get(&id.height) {
                Some(hash) => *hash == id.header_hash,
                None => id.height <= cut_height && self.is_compatible(id)?,
            };
            if may_be_kept {
                discarded.fork_ids.remove(&id);
            }
        }
        Ok(discarded)
    }
}

//! Whether a host may give up its own certified blocks.
//!
//! **Invariant:** without its operator's consent, a host installs a cut below those only if it has verified that no restore
//! can keep them. The plan's signer can write to the archive, so the absence of an input proves nothing.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use mojave_archive::{Archive, ArchiveLocation, ArchivedInputs};
use mojave_crypto::Digest;
use mojave_recovery::{
    Generations, InputSource, PlanEnvironment, ShardChain, ShardSources, execute_next_commit,
};
use mojave_types::{BlockHeader, Height, Network, ShardId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::disk::{DiskSource, SurvivingDisk};
use crate::generations::open_archive;
use crate::progress::lock;
use crate::protocol::ForkProof;

/// What the replay of one shard has kept.
pub struct KeptBlocks {
    pub last_header: BlockHeader,
    /// With the shards and the committees that the state at the cut knows.
    pub network: Arc<Network>,
    /// The last block that the replay has verified with a certificate. Only the plan's signer vouches for later ones.
    pub certified_header: Option<BlockHeader>,
    /// Of those later blocks.
    pub uncertified_hashes: BTreeSet<Digest>,
}

/// The end of a chain that this host has had.
struct OwnTip {
    /// The generation and the height of its last certified block.
    position: (usize, Height),
    /// Of its last block, which may be a later one.
    header_hash: Digest,
}

/// Why a cut may end below this host's blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiscardCause {
    /// The shard has certified two chains, and the cut follows one past the fork.
    Fork,
    /// The next commit needs a block that the cut lacks. Only the hosts of that shard can confirm its loss.
    LostDependency,
}

pub struct OwnBlocks<'a> {
    /// The host's network, with each handover of the plan that it can verify.
    pub own: &'a Network,
    /// That of the plan.
    pub network: &'a Network,
    pub generations: &'a Generations,
    pub location: &'a ArchiveLocation,
    pub archive: &'a Archive,
    pub fork_proofs: &'a [ForkProof],
}

impl OwnBlocks<'_> {
    /// Returns the last generation that the plan and the host agree on. A later one may be that of a drill with the same keys.
    fn find_common_generation(&self) -> usize {
        let is_common = |generation: &usize| {
            self.own.compute_earlier_generation_id(*generation)
                == self.network.compute_earlier_generation_id(*generation)
        };
        (0..=self.own.get_generation().min(self.network.get_generation())).rfind(is_common).unwrap_or(0)
    }

    fn is_of_own_generation(&self, header: &BlockHeader) -> bool {
        header.epoch.get_generation() <= self.find_common_generation()
    }

    /// A directory that a restore has written has the state of that cut, and none of its blocks.
    fn list_tips(&self, shard: ShardId, disk: &SurvivingDisk) -> Vec<OwnTip> {
        let header = disk.read_last_certificate().map(|certificate| certificate.header);
        let mut tips =
            Vec::from_iter(header.filter(|header| !self.own.is_discarded(header)).map(|header| OwnTip {
                position: (header.epoch.get_generation(), header.height),
                header_hash: header.compute_hash(),
            }));
        if let Some(restore) = self.own.genesis.restores.last().filter(|_| disk.summarize().is_some())
            && let Some(manifest) = restore.manifest.get(shard.index())
        {
            let ids = restore.uncertified_blocks.iter().filter(|id| id.shard == shard);
            let height =
                ids.map(|id| id.height.saturating_sub(1)).fold(restore.get_height(shard), Height::min);
            tips.extend((height > Height(0)).then(|| OwnTip {
                position: (self.own.find_generation(shard, height), height),
                header_hash: manifest.kept_headers.last.header_hash,
            }));
        }
        tips
    }

    /// Returns the number of certified blocks on `disk` that the cut lacks.
    pub fn count_discarded_blocks(&self, kept: &KeptBlocks, disk: &Mutex<SurvivingDisk>) -> u64 {
        let shard = kept.last_header.shard;
        // The certificate of a later generation covers the cut that has ended the common one.
        let get_position = |header: &BlockHeader| match self.find_common_generation() {
            generation if generation < header.epoch.get_generation() => {
                (generation, self.network.get_last_kept_height(shard, generation))
            }
            _ => (header.epoch.get_generation(), header.height),
        };
        let (generation, height) = kept.certified_header.as_ref().map(get_position).unwrap_or_default();
        let common_height = height.min(self.own.get_last_kept_height(shard, generation));
        let tips = self.list_tips(shard, &lock(disk)).into_iter();
        tips.filter(|tip| {
            tip.position > (generation, height) && !kept.uncertified_hashes.contains(&tip.header_hash)
        })
        .map(|tip| tip.position.1.0.saturating_sub(common_height.0).max(1))
        .max()
        .unwrap_or(0)
    }

    fn has_passed_fork(&self, kept: &KeptBlocks, rng: &mut ChaCha20Rng) -> bool {
        let Some(certified) = &kept.certified_header else { return false };
        let generation = certified.epoch.get_generation();
        let mut proofs = self.fork_proofs.iter().filter(|ForkProof([first, _])| {
            (first.header.shard, first.header.epoch.get_generation()) == (certified.shard, generation)
                && first.header.height <= certified.height
        });
        self.is_of_own_generation(certified)
            && proofs.any(|proof| {
                proof.is_contradiction()
                    && proof.0.iter().all(|certificate| {
                        !certificate.signatures.is_empty() && certificate.verify(self.own, rng).is_ok()
                    })
            })
    }

    /// Replays the shard again, since only its execution authenticates an archived commit.
    fn has_lost_dependency(
        &self,
        (last_header, tip_generation): (&BlockHeader, usize),
        disks: &[&Mutex<SurvivingDisk>],
        environment: &dyn PlanEnvironment,
        rng: &mut ChaCha20Rng,
    ) -> Result<bool> {
        let shard = last_header.shard;
        let (Some(mut previous), Some(restore)) =
            (self.generations.undo_last_restore(), self.network.genesis.restores.last())
        else {
            return Ok(false);
        };
        // A repeated plan keeps the restores of its earlier attempts, in whose generations this host has no block.
        while previous.get_newest().get_generation() > tip_generation.max(last_header.epoch.get_generation())
            && let Some(earlier) = previous.undo_last_restore()
        {
            previous = earlier;
        }
        let archive = open_archive(self.location, previous.get_newest())?;
        let (inputs, sources) =
            (ArchivedInputs::new(&archive, shard), Vec::from_iter(disks.iter().copied().map(DiskSource)));
        let survivors = sources.iter().map(|source| source as &dyn InputSource).collect();
        let chain =
            ShardChain::open(&previous, shard, ShardSources { archive: Some(&inputs), survivors }, rng)?;
        let Some((header, dependencies)) = execute_next_commit(&chain, last_header, environment, rng)? else {
            return Ok(false);
        };
        let named_hash =
            self.network.find_uncertified_hash(shard, header.height, header.epoch.get_generation());
        if named_hash.is_some() || !self.is_of_own_generation(&header) {
            return Ok(false);
        }
        for id in dependencies {
            if id.height > restore.get_height(id.shard) {
                return Ok(true);
            }
            let inputs = ArchivedInputs::new(self.archive, id.shard);
            let chain =
                ShardChain::open(self.generations, id.shard, ShardSources::from_archive(&inputs), rng)?;
            if !chain.is_compatible(id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns why no restore can keep the blocks after `kept`. `disks` are this host's of that shard.
    pub fn find_discard_cause(
        &self,
        kept: &KeptBlocks,
        disks: &[&Mutex<SurvivingDisk>],
        environment: &dyn PlanEnvironment,
    ) -> Result<Option<DiscardCause>> {
        let rng = &mut ChaCha20Rng::from_seed(rand::random());
        // A generation that has run since the fork has chosen its chain.
        let generation = kept.certified_header.as_ref().map(|header| header.epoch.get_generation());
        let tips = disks.iter().flat_map(|disk| self.list_tips(kept.last_header.shard, &lock(disk)));
        let tip_generation = tips.map(|tip| tip.position.0).max();
        if tip_generation <= generation && self.has_passed_fork(kept, rng) {
            return Ok(Some(DiscardCause::Fork));
        }
        let is_blocked = self.has_lost_dependency(
            (&kept.last_header, tip_generation.unwrap_or(0)),
            disks,
            environment,
            rng,
        )?;
        Ok(is_blocked.then_some(DiscardCause::LostDependency))
    }
}

/// Returns `own` with the handovers of `planned` that have valid certificates.
pub fn add_certified_handovers(own: &Network, planned: &Network) -> Result<Arc<Network>> {
    let network = Arc::new(Network::new(own.build_current_genesis())?);
    planned.genesis.handovers.iter().for_each(|handover| _ = network.add_handover(handover));
    Ok(network)
}

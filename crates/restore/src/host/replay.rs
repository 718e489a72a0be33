//! Replays a host's shards up to the cut of a plan, and writes the stores from which their validators start.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use mojave_archive::{Archive, ArchivedInputs};
use mojave_consensus::Commit;
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, Executor};
use mojave_recovery::{
    Generations, Origin, PlanEnvironment, PlanError, ReplayedCommit, ShardChain, ShardSources,
    build_first_rows, replay_shard,
};
use mojave_sync::StateStore;
use mojave_types::{BlockHeader, Certificate, Network, ShardId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::own_blocks::KeptBlocks;
use super::uncertified_commits::CommitVerifier;
use crate::installation::Workspace;
use crate::progress::{RestoreProgress, lock};
use crate::scratch_stores::{ScratchStores, convert_error, divide_cache};

/// The end of one shard's replay.
#[derive(Default)]
struct ReplayedBlocks {
    /// Of the last commit. It may be unsigned.
    certificate: Option<Certificate>,
    /// Of the last commit that no restore has named without a certificate.
    certified_header: Option<BlockHeader>,
    /// Of the blocks after that.
    uncertified_hashes: BTreeSet<Digest>,
    verifier: CommitVerifier,
}

pub struct HostReplay<'a> {
    /// The network that is to run.
    network: &'a Network,
    /// The host's own. A copy has none, since its operator trusts the source.
    own: Option<&'a Network>,
    /// Of the network that has made the blocks.
    generations: &'a Generations,
    archive: &'a Archive,
    stores: ScratchStores<'a>,
    progress: &'a RestoreProgress,
    shard_count: usize,
    replayed_blocks: Mutex<BTreeMap<ShardId, ReplayedBlocks>>,
}

impl PlanEnvironment for HostReplay<'_> {
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError> {
        lock(&self.replayed_blocks).remove(&shard);
        self.stores.create_store(shard).map_err(convert_error)
    }

    fn get_cache_config(&self) -> CacheConfig {
        divide_cache(self.shard_count)
    }

    fn observe_next_commit(
        &self,
        network: &Network,
        executor: &Executor,
        commit: &Commit,
        origin: &Origin,
    ) -> Result<(), PlanError> {
        let (Some(own), Origin::Archived { certificate, .. }) = (self.own, origin) else { return Ok(()) };
        let header = &certificate.header;
        let find_named_hash = |network: &Network| {
            network.find_uncertified_hash(header.shard, header.height, header.epoch.get_generation())
        };
        // The other shards must not wait for the signatures.
        let mut verifier =
            std::mem::take(&mut lock(&self.replayed_blocks).entry(header.shard).or_default().verifier);
        match find_named_hash(self.network) {
            Some(hash) if find_named_hash(own) != Some(hash) => verifier
                .verify_commit((self.archive, network), executor, (commit, header))
                .map_err(convert_error)?,
            _ => verifier.accept_commit(),
        }
        lock(&self.replayed_blocks).entry(header.shard).or_default().verifier = verifier;
        Ok(())
    }

    fn observe_commit(&self, shard: ShardId, commit: ReplayedCommit<'_>) -> Result<(), PlanError> {
        let Origin::Archived { certificate, .. } = commit.origin else { return Ok(()) };
        let (height, cut_height) = (
            certificate.header.height,
            self.network.get_last_kept_height(shard, self.network.get_generation() - 1),
        );
        let mut shards = lock(&self.replayed_blocks);
        let (replayed, generation) =
            (shards.entry(shard).or_default(), certificate.header.epoch.get_generation());
        if self.network.find_uncertified_hash(shard, height, generation).is_some() {
            replayed.uncertified_hashes.extend(commit.blocks.iter().map(|block| block.header.compute_hash()));
        } else {
            replayed.certified_header = Some(certificate.header.clone());
            replayed.uncertified_hashes.clear();
        }
        replayed.certificate = Some(*certificate);
        self.progress.set_height(shard, height, cut_height).map_err(convert_error)
    }

    fn observe_download(&self, size_bytes: usize) -> Result<(), PlanError> {
        self.progress.add_download(size_bytes).map_err(convert_error)
    }
}

impl<'a> HostReplay<'a> {
    pub fn new(
        (network, own, generations): (&'a Network, Option<&'a Network>, &'a Generations),
        archive: &'a Archive,
        workspace: &'a Workspace,
        progress: &'a RestoreProgress,
        shard_count: usize,
    ) -> Self {
        let (stores, replayed_blocks) = (ScratchStores::new(workspace), Mutex::default());
        Self { network, own, generations, archive, stores, progress, shard_count, replayed_blocks }
    }

    /// Writes the genesis store of the new generation of `shard` to `path`, unless `check_state` refuses the state at the cut.
    pub fn write_store(
        &self,
        shard: ShardId,
        path: &Path,
        check_state: impl Fn(&Executor) -> Result<()>,
    ) -> Result<KeptBlocks> {
        let (inputs, mut rng) =
            (ArchivedInputs::new(self.archive, shard), ChaCha20Rng::from_seed(rand::random()));
        let chain = ShardChain::open(self.generations, shard, ShardSources::from_archive(&inputs), &mut rng)?;
        let cut = replay_shard(&chain, self, &mut rng)?;
        check_state(cut.replay.get_executor())?;
        let ReplayedBlocks { certificate, certified_header, uncertified_hashes, verifier } =
            lock(&self.replayed_blocks).remove(&shard).unwrap_or_default();
        verifier.require_signed_state()?;
        let start_header =
            cut.checkpoint.as_ref().map(|(_, checkpoint)| checkpoint.certificate.header.clone());
        let kept = KeptBlocks {
            last_header: cut.get_header().clone(),
            network: cut.replay.get_executor().get_network().clone(),
            certified_header: certified_header.or(start_header),
            uncertified_hashes,
        };
        let rows = build_first_rows(self.network, cut, certificate)
            .context("the archive has commits after the new restore")?;
        mojave_storage::write_genesis_store(path, self.network.compute_generation_id(), shard, rows)?;
        Ok(kept)
    }
}

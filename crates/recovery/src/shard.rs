//! The replay of one shard. Execution cannot go back, so a commit that proves unusable tightens the limits of the next attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_execution::genesis::{measure_rows, plan_rows};
use mojave_sync::{StateStore, decode_chunks};
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::{BlockId, CONTROL_SHARD, Height, MoveId, Retirement, ShardId};
use mojave_validator::{Replay, VerifiedCommit, list_required_roots};
use rand_chacha::ChaCha20Rng;

use crate::commits::{CommitReader, Origin};
use crate::{
    Generations, PlanEnvironment, PlanError, ReplayedCommit, RowPart, ShardCut, Sources, download_rows,
};

/// Each ingestion syncs a table.
const INGESTION_BYTES: usize = 32 << 20;

/// What earlier attempts have ruled out.
#[derive(Default)]
pub(crate) struct ShardLimits {
    /// The checkpoints from which no consistent cut was reached.
    unusable_roots: BTreeSet<CheckpointRoot>,
    /// The commit after it sends `Ready` for a bucket that no source has.
    last_height: Option<Height>,
    /// The archived commits that have not yielded the block of their certificate.
    refuted_digests: BTreeSet<Digest>,
}

/// What a replay needs besides its sources.
pub(crate) struct ReplayContext<'a> {
    pub generations: &'a Generations,
    pub environment: &'a dyn PlanEnvironment,
}

pub(crate) struct ShardReplay<'a> {
    context: &'a ReplayContext<'a>,
    shard: ShardId,
    sources: Sources<'a>,
    limits: &'a mut ShardLimits,
    checkpoint: Option<(CheckpointRoot, CertifiedCheckpoint)>,
    store: Arc<dyn StateStore>,
    replay: Replay,
    /// That of the next commit.
    generation: usize,
    commits: Option<CommitReader<'a>>,
    next_commit: Option<(VerifiedCommit, Origin)>,
    /// The blocks whose bundles `next_commit` has, be they only acknowledgements.
    dependencies: Vec<BlockId>,
    tentative_blocks: Vec<BlockId>,
}

/// Returns the certified checkpoints of `shard` from which execution leads to the newest generation.
pub fn list_checkpoints(
    generations: &Generations,
    shard: ShardId,
    sources: Sources<'_>,
    rng: &mut ChaCha20Rng,
) -> Result<BTreeMap<CheckpointRoot, CertifiedCheckpoint>, PlanError> {
    let mut checkpoints = BTreeMap::new();
    for source in sources {
        for checkpoint in source.list_checkpoints()? {
            if let Some(network) = generations.find_certifier(&checkpoint.certificate.header)
                && network.get_generation() >= generations.find_first_executable()
                && let Ok(root) = checkpoint.verify(network, shard, rng)
            {
                checkpoints.insert(root, checkpoint);
            }
        }
    }
    Ok(checkpoints)
}

/// Returns whether execution leads from genesis to the newest generation.
pub fn can_start_from_genesis(generations: &Generations) -> bool {
    generations.get_newest().genesis.protocol_version.get_config().has_checkpoints
        && generations.find_first_executable() == 0
}

/// Returns false if no source has one of the chunks, and `store` is then unusable.
fn ingest_rows(
    environment: &dyn PlanEnvironment,
    sources: Sources<'_>,
    (move_id, root): (Option<MoveId>, Digest),
    store: &dyn StateStore,
) -> Result<bool, PlanError> {
    let (mut pending, mut pending_bytes) = (Vec::new(), 0);
    let is_complete = download_rows(sources, root, |part| {
        let RowPart::Chunks { chunks, .. } = part else { return Ok(()) };
        let size_bytes = chunks.iter().map(Vec::len).sum();
        pending.extend(chunks);
        pending_bytes += size_bytes;
        if pending_bytes >= INGESTION_BYTES {
            let _reservation = environment.reserve_space(&|| pending_bytes as u64)?;
            store.ingest(vec![decode_chunks(move_id, std::mem::take(&mut pending))]);
            pending_bytes = 0;
        }
        environment.observe_download(size_bytes)
    })?;
    let _reservation = environment.reserve_space(&|| pending_bytes as u64)?;
    store.ingest(vec![decode_chunks(move_id, pending)]);
    Ok(is_complete)
}

/// Ingests the staged buckets that the next commit needs. Returns false if no source has one of them.
fn ingest_buckets(
    environment: &dyn PlanEnvironment,
    sources: Sources<'_>,
    replay: &mut Replay,
    store: &dyn StateStore,
) -> Result<bool, PlanError> {
    for (id, manifest_root) in replay.list_missing_buckets() {
        match manifest_root {
            Some(root) if ingest_rows(environment, sources, (Some(id), root), store)? => {
                replay.confirm_bucket(id)
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}

impl<'a> ShardReplay<'a> {
    /// Starts from the newest usable checkpoint, or else from genesis.
    pub fn open(
        context: &'a ReplayContext<'a>,
        (shard, sources): (ShardId, Sources<'a>),
        limits: &'a mut ShardLimits,
        rng: &mut ChaCha20Rng,
    ) -> Result<Self, PlanError> {
        let ReplayContext { generations, environment } = *context;
        let checkpoints = list_checkpoints(generations, shard, sources, rng)?.into_iter().rev();
        let usable = checkpoints.filter(|(root, _)| !limits.unusable_roots.contains(root)).map(Some);
        let starts: Vec<_> = usable.chain(can_start_from_genesis(generations).then_some(None)).collect();
        for checkpoint in starts {
            let store = environment.create_store(shard)?;
            let generation =
                checkpoint.as_ref().map_or(0, |(_, start)| start.certificate.header.epoch.get_generation());
            let network = generations.find_network(generation).expect("it has verified the checkpoint");
            match &checkpoint {
                None => {
                    let _reservation = environment.reserve_space(&|| measure_rows(network, shard))?;
                    store.ingest(plan_rows(network, shard))
                }
                Some((root, _))
                    if ingest_rows(environment, sources, (None, root.manifest_root), &*store)? => {}
                Some(_) => continue,
            }
            let mut replay =
                Replay::open(network.clone(), shard, store.clone(), environment.get_cache_config());
            if ingest_buckets(environment, sources, &mut replay, &*store)? {
                return Ok(Self {
                    context,
                    shard,
                    sources,
                    limits,
                    checkpoint,
                    store,
                    replay,
                    generation,
                    commits: None,
                    next_commit: None,
                    dependencies: Vec::new(),
                    tentative_blocks: Vec::new(),
                });
            }
        }
        Err(PlanError::NoCheckpoint(shard))
    }

    pub fn get_executor(&self) -> &Executor {
        self.replay.get_executor()
    }

    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the retirement of `peer`, if this shard has executed it.
    pub fn find_retirement(&self, peer: ShardId) -> Option<&Retirement> {
        self.get_executor().get_network().find_retirement(peer)
    }

    pub fn get_generation(&self) -> usize {
        self.generation
    }

    /// Repeats each restore whose cut is the current block. Returns false if that block is another one at its height.
    fn cross_restores(&mut self) -> bool {
        let generations = self.context.generations;
        let (newest, header) = (generations.get_newest(), self.get_executor().get_header().clone());
        while let Some(next) = generations.find_network(self.generation + 1)
            && newest.get_last_kept_height(self.shard, self.generation) <= header.height
        {
            let is_cut = newest.genesis.restores[self.generation..].iter().any(|restore| {
                let last = restore.manifest.get(self.shard.index()).map(|cut| &cut.kept_headers.last);
                last.is_some_and(|last| {
                    last.height == header.height
                        && (last.header_hash == header.compute_hash() || header.height == Height(0))
                })
            });
            if !is_cut {
                return false;
            }
            self.replay.begin_generation(next.clone(), self.context.environment.get_cache_config());
            (self.generation, self.commits, self.tentative_blocks) = (self.generation + 1, None, Vec::new());
        }
        true
    }

    /// Reads the commit after the current block. Returns false if another attempt must follow.
    pub fn load_next_commit(&mut self, rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
        if !self.cross_restores() {
            return self.exclude_checkpoint().map(|()| false);
        }
        let (generations, executor) = (self.context.generations, self.replay.get_executor());
        let network = generations.find_network(self.generation).expect("`cross_restores` has checked it");
        let commits = self
            .commits
            .get_or_insert_with(|| CommitReader::new(generations, network, self.shard, self.sources));
        if self.limits.last_height != Some(executor.get_height()) {
            self.next_commit = commits.read_commit(executor, &self.limits.refuted_digests, rng)?;
        }
        let list_sources =
            |(commit, _): &(VerifiedCommit, _)| commit.list_source_blocks(executor, network, self.generation);
        self.dependencies = self.next_commit.as_ref().map(list_sources).unwrap_or_default();
        Ok(true)
    }

    pub fn has_reached_target(&self) -> bool {
        let target_height = self.context.environment.find_target_height(self.shard);
        target_height.is_some_and(|height| height <= self.get_executor().get_height())
    }

    pub fn discard_next_commit(&mut self) {
        (self.next_commit, self.dependencies) = (None, Vec::new());
    }

    /// Returns the blocks on which the next commit depends, or `None` if there is no such commit.
    pub fn get_dependencies(&self) -> Option<&[BlockId]> {
        self.next_commit.as_ref().map(|_| &self.dependencies[..])
    }

    /// Returns whether it has executed the certified block `id`. Only a tentative block can differ from a certified one.
    pub fn has_block(&self, id: &BlockId) -> bool {
        id.height <= self.get_executor().get_height()
            && self.tentative_blocks.iter().all(|own| own.height != id.height || own == id)
    }

    /// Returns false if the commit is unusable. So is this replay then.
    pub fn execute_next_commit(&mut self, rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
        let Some((commit, origin)) = self.next_commit.take() else { return Ok(true) };
        let (environment, shard) = (self.context.environment, self.shard);
        let (previous_height, mut bucket_roots) =
            (self.get_executor().get_height(), list_required_roots(self.get_executor()));
        // The margin of a reserve covers the flush of one snapshot.
        drop(environment.reserve_space(&|| 0)?);
        let mut seal_result = Ok(());
        let blocks = self.replay.execute_sealing_commit(&commit, |task, root, state| {
            seal_result = environment.observe_seal(shard, task, root, state);
        })?;
        seal_result?;
        if let Origin::Archived { certificate, digest } = &origin
            && certificate.header != *self.get_executor().get_header()
        {
            self.limits.refuted_digests.insert(*digest);
            return Ok(false);
        }
        if !ingest_buckets(environment, self.sources, &mut self.replay, &*self.store)? {
            self.limits.last_height = Some(previous_height);
            return Ok(false);
        }
        if matches!(origin, Origin::Tentative) {
            self.tentative_blocks = blocks.iter().map(|block| block.header.compute_id()).collect();
        }
        bucket_roots.extend(list_required_roots(self.get_executor()));
        let commit = commit.get_commit();
        environment.observe_commit(
            shard,
            ReplayedCommit { previous_height, commit, bucket_roots, origin, blocks },
        )?;
        self.load_next_commit(rng)
    }

    /// Returns whether it has received a segment, an acknowledgement or a retirement that `peer` has not sent.
    pub fn is_ahead_of(&self, peer: &Self) -> bool {
        // Its channel is closed, and the other shards have the retirement from the control shard.
        if let Some(retirement) = self.find_retirement(peer.shard) {
            return self.shard == CONTROL_SHARD && peer.get_executor().get_height() <= retirement.height;
        }
        let state = peer.get_executor().get_channel_states().get(self.shard.index()).copied();
        self.get_executor().is_ahead_of(peer.shard, &state.unwrap_or_default())
    }

    /// Makes the next attempt start earlier.
    pub fn exclude_checkpoint(&mut self) -> Result<(), PlanError> {
        let (root, _) = self.checkpoint.as_ref().ok_or(PlanError::NoCheckpoint(self.shard))?;
        self.limits.unusable_roots.insert(*root);
        Ok(())
    }

    pub fn into_cut(self) -> ShardCut {
        let Self { checkpoint, replay, tentative_blocks, dependencies, .. } = self;
        ShardCut { checkpoint, replay, tentative_blocks, next_dependencies: dependencies }
    }
}

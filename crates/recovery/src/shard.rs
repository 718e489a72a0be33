//! The replay of one shard. Execution cannot go back, so a commit that proves unusable tightens the limits of the next attempt.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_execution::genesis::{measure_rows, plan_rows};
use mojave_sync::{StateStore, decode_chunks};
use mojave_types::{BlockId, CONTROL_SHARD, Height, MoveId, Retirement, ShardId};
use mojave_validator::{Replay, VerifiedCommit, list_required_roots};
use rand_chacha::ChaCha20Rng;

use crate::commits::{CommitLimits, CommitReader, Origin};
use crate::starts::{Start, StartLimits, find_first_generation};
use crate::{
    PlanEnvironment, PlanError, ReplayedCommit, RowPart, ShardChain, ShardCut, Sources, download_rows,
};

/// Each ingestion syncs a table.
const INGESTION_BYTES: usize = 32 << 20;

/// What earlier attempts have ruled out.
#[derive(Default)]
pub(crate) struct ShardLimits {
    pub starts: StartLimits,
    commits: CommitLimits,
    /// The commit after it sends `Ready` for a bucket that no source has.
    last_height: Option<Height>,
    /// Whether a commit waits for a dependency that is [`Dependency::Unverified`].
    requires_verified_dependencies: bool,
}

/// Whether the cut has a block on which a commit depends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dependency {
    Kept,
    /// It precedes the start of its shard's replay, and no source shows which block the chain has there.
    Unverified,
    Missing,
}

pub(crate) struct ShardReplay<'a, 's> {
    chain: &'a ShardChain<'s>,
    environment: &'a dyn PlanEnvironment,
    limits: &'a mut ShardLimits,
    start: Start,
    store: Arc<dyn StateStore>,
    replay: Replay,
    /// That of the next commit.
    generation: usize,
    commits: Option<CommitReader<'a, 's>>,
    next_commit: Option<(VerifiedCommit, Origin)>,
    /// The blocks whose bundles `next_commit` has, be they only acknowledgements.
    dependencies: Vec<BlockId>,
    has_unverified_dependency: bool,
    tentative_blocks: Vec<BlockId>,
    /// Of the block at the start, and of each replayed one.
    hashes: BTreeMap<Height, Digest>,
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

impl<'a, 's> ShardReplay<'a, 's> {
    /// Starts from the first choice of `limits` that has all its rows.
    pub fn open(
        chain: &'a ShardChain<'s>,
        environment: &'a dyn PlanEnvironment,
        limits: &'a mut ShardLimits,
    ) -> Result<Self, PlanError> {
        let (generations, shard) = (chain.generations, chain.shard);
        loop {
            let (start, store) = (limits.starts.choose_start(chain)?, environment.create_store(shard)?);
            let header = start.map(|root| &chain.checkpoints[&root].certificate.header);
            let generation = header
                .map(|header| header.epoch.get_generation())
                .or(find_first_generation(generations, shard));
            let (generation, network) = generation
                .and_then(|generation| Some((generation, generations.find_network(generation)?)))
                .expect("each start is of a known generation");
            let has_rows = match start {
                Some(root) => ingest_rows(environment, &chain.sources, (None, root.manifest_root), &*store)?,
                None => {
                    let _reservation = environment.reserve_space(&|| measure_rows(network, shard))?;
                    store.ingest(plan_rows(network, shard));
                    true
                }
            };
            let replay = has_rows
                .then(|| Replay::open(network.clone(), shard, store.clone(), environment.get_cache_config()));
            if let Some(mut replay) = replay
                && ingest_buckets(environment, &chain.sources, &mut replay, &*store)?
            {
                return Ok(Self {
                    chain,
                    environment,
                    limits,
                    start,
                    store,
                    replay,
                    generation,
                    commits: None,
                    next_commit: None,
                    dependencies: Vec::new(),
                    has_unverified_dependency: false,
                    tentative_blocks: Vec::new(),
                    hashes: header.map(|header| (header.height, header.compute_hash())).into_iter().collect(),
                });
            }
            limits.starts.mark_unusable(start);
        }
    }

    pub fn get_executor(&self) -> &Executor {
        self.replay.get_executor()
    }

    pub fn get_shard(&self) -> ShardId {
        self.chain.shard
    }

    pub fn get_start_time_ms(&self) -> u64 {
        self.start.map_or(0, |root| self.chain.checkpoints[&root].certificate.header.ledger_time_ms)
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
        let generations = self.chain.generations;
        let (newest, header) = (generations.get_newest(), self.get_executor().get_header().clone());
        while let Some(next) = generations.find_network(self.generation + 1)
            && newest.get_last_kept_height(self.chain.shard, self.generation) <= header.height
        {
            let is_cut = newest.genesis.restores[self.generation..].iter().any(|restore| {
                let last = restore.manifest.get(self.chain.shard.index()).map(|cut| &cut.kept_headers.last);
                last.is_some_and(|last| {
                    last.height == header.height
                        && (last.header_hash == header.compute_hash() || header.height == Height(0))
                })
            });
            if !is_cut {
                return false;
            }
            self.replay.begin_generation(next.clone(), self.environment.get_cache_config());
            (self.generation, self.commits, self.tentative_blocks) = (self.generation + 1, None, Vec::new());
        }
        true
    }

    /// Reads the commit after the current block. Returns false if another attempt must follow.
    pub fn load_next_commit(&mut self, rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
        if !self.cross_restores() {
            self.limits.starts.mark_unusable(self.start);
            return Ok(false);
        }
        let (generations, executor) = (self.chain.generations, self.replay.get_executor());
        let network = generations.find_network(self.generation).expect("`cross_restores` has checked it");
        let commits = self.commits.get_or_insert_with(|| CommitReader::new(self.chain, network));
        if self.limits.last_height != Some(executor.get_height()) {
            self.next_commit = commits.read_commit(executor, &self.limits.commits, rng)?;
        }
        let list_sources =
            |(commit, _): &(VerifiedCommit, _)| commit.list_source_blocks(executor, network, self.generation);
        self.dependencies = self.next_commit.as_ref().map(list_sources).unwrap_or_default();
        Ok(true)
    }

    pub fn has_reached_target(&self) -> bool {
        let target_height = self.environment.find_target_height(self.chain.shard);
        target_height.is_some_and(|height| height <= self.get_executor().get_height())
    }

    pub fn discard_next_commit(&mut self) {
        (self.next_commit, self.dependencies) = (None, Vec::new());
    }

    /// Returns the blocks on which the next commit depends, or `None` if there is no such commit.
    pub fn get_dependencies(&self) -> Option<&[BlockId]> {
        self.next_commit.as_ref().map(|_| &self.dependencies[..])
    }

    /// Returns whether the certified block `id` of this shard is kept so far.
    pub fn check_block(&self, id: &BlockId) -> Result<Dependency, PlanError> {
        if id.height > self.get_executor().get_height() {
            return Ok(Dependency::Missing);
        }
        let hash = match self.hashes.get(&id.height) {
            Some(hash) => Some(*hash),
            None => self.chain.find_hash(id.height)?,
        };
        Ok(hash.map_or(Dependency::Unverified, |hash| {
            if hash == id.header_hash { Dependency::Kept } else { Dependency::Missing }
        }))
    }

    /// Returns whether the next commit may be executed, if the worst of its dependencies is in `state`.
    pub fn accept_dependencies(&mut self, state: Dependency) -> bool {
        let is_unverified = state == Dependency::Unverified && !self.limits.requires_verified_dependencies;
        self.has_unverified_dependency |= is_unverified;
        state == Dependency::Kept || is_unverified
    }

    /// Returns whether the blocks `ids` of the commit after `previous_height` may be kept. Otherwise it rules that commit out.
    fn check_blocks(
        &mut self,
        previous_height: Height,
        origin: &Origin,
        ids: &[BlockId],
    ) -> Result<bool, PlanError> {
        if let Origin::Archived { certificate, digest } = origin {
            let mut is_valid = certificate.header == *self.get_executor().get_header();
            // The reader has compared only the last block of the commit and its parent with the chain.
            for id in ids.iter().rev().skip(2) {
                is_valid = is_valid && self.chain.observe_block(*id)?;
            }
            self.limits.commits.refuted_commits.extend((!is_valid).then_some((previous_height, *digest)));
            return Ok(is_valid);
        }
        for id in ids {
            if !self.chain.is_compatible(*id)? {
                // Only a tentative block can differ from a certified one without a fork.
                if matches!(origin, Origin::Decided) {
                    self.chain.observe_block(*id)?;
                }
                self.limits.commits.refute_logged_commit(previous_height);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false if the commit is unusable. So is this replay then.
    pub fn execute_next_commit(&mut self, rng: &mut ChaCha20Rng) -> Result<bool, PlanError> {
        let Some((commit, origin)) = self.next_commit.take() else { return Ok(true) };
        let (environment, shard) = (self.environment, self.chain.shard);
        let (previous_height, mut bucket_roots) =
            (self.get_executor().get_height(), list_required_roots(self.get_executor()));
        // The margin of a reserve covers the flush of one snapshot.
        drop(environment.reserve_space(&|| 0)?);
        let network = self.chain.generations.find_network(self.generation).expect("the commit is of it");
        environment.observe_next_commit(network, self.replay.get_executor(), commit.get_commit(), &origin)?;
        let mut seal_result = Ok(());
        let blocks = self.replay.execute_sealing_commit(&commit, |task, root, state| {
            seal_result = environment.observe_seal(shard, task, root, state);
        })?;
        seal_result?;
        let ids = Vec::from_iter(blocks.iter().map(|block| block.header.compute_id()));
        if !self.check_blocks(previous_height, &origin, &ids)? {
            return Ok(false);
        }
        if !ingest_buckets(environment, &self.chain.sources, &mut self.replay, &*self.store)? {
            self.limits.last_height = Some(previous_height);
            return Ok(false);
        }
        self.hashes.extend(ids.iter().map(|id| (id.height, id.header_hash)));
        let are_blocks_archived = ids.iter().try_fold(true, |are_archived, id| {
            Ok::<_, PlanError>(are_archived && self.chain.is_archived(id.height)?)
        })?;
        if matches!(origin, Origin::Tentative) {
            self.tentative_blocks = ids;
        }
        bucket_roots.extend(list_required_roots(self.get_executor()));
        let commit = commit.get_commit();
        let signed_records =
            self.commits.iter_mut().flat_map(|commits| commits.signed_records.drain(..)).collect();
        environment.observe_commit(
            shard,
            ReplayedCommit {
                previous_height,
                commit,
                bucket_roots,
                origin,
                blocks,
                are_blocks_archived,
                signed_records,
            },
        )?;
        self.load_next_commit(rng)
    }

    /// Returns whether it has received a segment, an acknowledgement or a retirement that `peer` has not sent.
    pub fn is_ahead_of(&self, peer: &Self) -> bool {
        // Its channel is closed, and the other shards have the retirement from the control shard.
        if let Some(retirement) = self.find_retirement(peer.chain.shard) {
            return self.chain.shard == CONTROL_SHARD
                && peer.get_executor().get_height() <= retirement.height;
        }
        let state = peer.get_executor().get_channel_states().get(self.chain.shard.index()).copied();
        self.get_executor().is_ahead_of(peer.chain.shard, &state.unwrap_or_default())
    }

    /// Compares the replayed blocks with the certified ones beyond the chain. Returns false if a tentative one must give way.
    pub fn compare_replayed_blocks(&mut self) -> bool {
        if self.tentative_blocks.iter().any(|id| self.chain.has_rival(*id)) {
            self.limits.commits.refute_logged_commit(self.tentative_blocks[0].height - 1);
            return false;
        }
        let shard = self.get_shard();
        for (&height, &header_hash) in &self.hashes {
            self.chain.observe_replayed_block(BlockId { shard, height, header_hash });
        }
        true
    }

    /// If no source has the next commit, it makes the next attempt start at a later checkpoint. Returns whether it has.
    pub fn skip_gap(&mut self) -> Result<bool, PlanError> {
        let height = self.get_executor().get_height();
        if self.next_commit.is_some() || self.has_reached_target() {
            return Ok(false);
        }
        // A certified commit that does not apply to this state may be of a fork.
        self.limits.starts.skip_gap(self.chain, height, self.limits.commits.has_refuted_commit(height))
    }

    /// Makes the next attempt start earlier, or else wait for unverified dependencies. Returns false if it can do neither.
    pub fn restrict_inputs(&mut self) -> Result<bool, PlanError> {
        if self.limits.starts.exclude_start(self.chain, self.start)? {
            return Ok(true);
        }
        self.limits.requires_verified_dependencies |= self.has_unverified_dependency;
        Ok(self.has_unverified_dependency)
    }

    /// See [`ShardCut::is_linked`].
    pub fn is_linked(&self) -> Result<bool, PlanError> {
        let mut is_linked = self.start.is_none() || !self.chain.has_archived_block();
        for height in self.hashes.keys() {
            is_linked = is_linked || self.chain.find_hash(*height)?.is_some();
        }
        Ok(is_linked)
    }

    pub fn into_cut(self) -> Result<ShardCut, PlanError> {
        let is_linked = self.is_linked()?;
        let Self { chain, limits, start, replay, tentative_blocks, dependencies, hashes, .. } = self;
        Ok(ShardCut {
            checkpoint: start.map(|root| (root, chain.checkpoints[&root].clone())),
            replay,
            tentative_blocks,
            next_dependencies: dependencies,
            is_linked,
            has_dependent_checkpoint: limits.starts.has_excluded_start(),
            discarded: chain.find_discarded_blocks(&hashes)?,
        })
    }
}

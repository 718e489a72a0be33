//! The replay of one shard. Execution cannot go back, so a commit that proves unusable tightens the limits of the next attempt.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_execution::Executor;
use mojave_sync::StateStore;
use mojave_types::checkpoint::CheckpointRoot;
use mojave_types::{BlockId, Height, ItemVerifier, Network, ShardId};
use mojave_validator::{Replay, VerifiedCommit};
use rand_chacha::ChaCha20Rng;

use crate::commits::{CommitReader, Origin};
use crate::source::{RowSubject, Sources, ingest_rows};
use crate::{PlanEnvironment, PlanError, ShardCut};

/// What earlier attempts have ruled out.
#[derive(Default)]
pub(crate) struct ShardLimits {
    /// The heights of the checkpoints from which no consistent cut was reached.
    unusable_heights: BTreeSet<Height>,
    /// The commit after it sends `Ready` for a bucket that no source has.
    last_height: Option<Height>,
    refuted_indexes: BTreeSet<usize>,
}

pub(crate) struct ShardReplay<'a> {
    network: &'a Arc<Network>,
    sources: Sources<'a>,
    limits: &'a mut ShardLimits,
    checkpoint: Option<CheckpointRoot>,
    store: Arc<dyn StateStore>,
    replay: Replay,
    commits: CommitReader<'a>,
    next_commit: Option<(VerifiedCommit, Origin)>,
    /// The blocks whose bundles `next_commit` has, be they only acknowledgements.
    dependencies: Vec<BlockId>,
    tentative_blocks: Vec<BlockId>,
}

impl<'a> ShardReplay<'a> {
    /// Starts from the newest usable checkpoint, or else from genesis.
    pub fn open(
        (network, shard): (&'a Arc<Network>, ShardId),
        sources: Sources<'a>,
        limits: &'a mut ShardLimits,
        environment: &mut dyn PlanEnvironment,
        rng: &mut ChaCha20Rng,
    ) -> Result<Self, PlanError> {
        let mut roots = BTreeSet::new();
        for source in sources {
            for checkpoint in source.list_checkpoints()? {
                if checkpoint.certificate.header.epoch.get_generation() == network.get_generation()
                    && let Ok(root) = checkpoint.verify(network, shard, rng)
                    && !limits.unusable_heights.contains(&root.height)
                {
                    roots.insert(Reverse(Some(root)));
                }
            }
        }
        roots.extend((network.get_generation() == 0).then_some(Reverse(None)));
        for Reverse(checkpoint) in roots {
            let store = environment.create_store(shard);
            match checkpoint {
                None => store.ingest(mojave_execution::genesis::plan_rows(network, shard)),
                Some(CheckpointRoot { height, manifest_root, .. }) => {
                    if !ingest_rows(sources, (RowSubject::Checkpoint(height), manifest_root), &*store)? {
                        continue;
                    }
                }
            }
            let mut replay =
                Replay::open(network.clone(), shard, store.clone(), environment.get_cache_config());
            if ingest_buckets(sources, &mut replay, &*store)? {
                let mut opened = Self {
                    commits: CommitReader::new(sources, limits.refuted_indexes.clone()),
                    network,
                    sources,
                    limits,
                    checkpoint,
                    store,
                    replay,
                    next_commit: None,
                    dependencies: Vec::new(),
                    tentative_blocks: Vec::new(),
                };
                return opened.load_next_commit(rng).map(|()| opened);
            }
        }
        Err(PlanError::NoCheckpoint(shard))
    }

    pub fn get_executor(&self) -> &Executor {
        self.replay.get_executor()
    }

    fn load_next_commit(&mut self, rng: &mut ChaCha20Rng) -> Result<(), PlanError> {
        let (network, executor) = (&**self.network, self.replay.get_executor());
        if self.limits.last_height != Some(executor.get_height())
            && let Some((commit, origin)) = self.commits.read_commit(network, executor, rng)?
        {
            let commit = VerifiedCommit::new(
                commit,
                ItemVerifier { network, shard: executor.get_header().shard },
                rng,
            );
            self.dependencies = commit.list_source_blocks(executor.get_protocol(), network.get_generation());
            self.next_commit = Some((commit, origin));
        }
        Ok(())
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
    pub fn execute_next_commit(
        &mut self,
        environment: &mut dyn PlanEnvironment,
        rng: &mut ChaCha20Rng,
    ) -> Result<bool, PlanError> {
        let Some((commit, origin)) = self.next_commit.take() else { return Ok(true) };
        let previous_height = self.get_executor().get_height();
        let blocks = self.replay.execute_commit(&commit)?;
        if let Origin::Archived { source_index, last_block } = origin
            && last_block != self.get_executor().get_header().compute_id()
        {
            self.limits.refuted_indexes.insert(source_index);
            return Ok(false);
        }
        if !ingest_buckets(self.sources, &mut self.replay, &*self.store)? {
            self.limits.last_height = Some(previous_height);
            return Ok(false);
        }
        if origin == Origin::Tentative {
            self.tentative_blocks = blocks.iter().map(|block| block.header.compute_id()).collect();
        }
        environment.observe_commit(commit.get_commit(), &blocks);
        self.load_next_commit(rng).map(|()| true)
    }

    /// Returns whether it has received a segment or an acknowledgement that `peer` has not sent.
    pub fn is_ahead_of(&self, peer: &Self) -> bool {
        let (own, peer) = (self.get_executor(), peer.get_executor());
        let (shard, peer_shard) = (own.get_header().shard, peer.get_header().shard);
        let (progress, peer_progress) =
            (own.get_channel_progress(peer_shard), peer.get_channel_progress(shard));
        let received_end =
            own.list_early_ranges(peer_shard).last().map_or(progress.next_missing, |range| range.end);
        received_end > peer_progress.sent_count || progress.acknowledged_count > peer_progress.received_count
    }

    /// Returns false if it has started from genesis.
    pub fn exclude_checkpoint(&mut self) -> bool {
        self.checkpoint.is_some_and(|root| self.limits.unusable_heights.insert(root.height))
    }

    pub fn into_cut(self) -> (ShardCut, Replay) {
        let Self { checkpoint, replay, tentative_blocks, .. } = self;
        (
            ShardCut {
                checkpoint,
                last_block: replay.get_executor().get_header().compute_id(),
                tentative_blocks,
            },
            replay,
        )
    }
}

/// Ingests the staged buckets that the next commit needs. Returns false if no source has one of them.
fn ingest_buckets(
    sources: Sources<'_>,
    replay: &mut Replay,
    store: &dyn StateStore,
) -> Result<bool, PlanError> {
    for (id, manifest_root) in replay.list_missing_buckets() {
        match manifest_root {
            Some(root) if ingest_rows(sources, (RowSubject::StagedBucket(id), root), store)? => {
                replay.confirm_bucket(id)
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}

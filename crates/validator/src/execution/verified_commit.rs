//! A commit whose batches are verified without the verdicts of peers.

use std::sync::Arc;

use mojave_consensus::{Batch, Commit};
use mojave_execution::Executor;
use mojave_types::{BlockId, ItemVerifier, Network, ProtocolConfig, VerifiedItem, VerifiedItems};
use rand_chacha::ChaCha20Rng;

use crate::prepared_batch::{Preparation, PreparedBatch, are_decodable};

/// Validity depends on neither the state nor the active protocol, so any thread may verify a commit ahead of execution.
pub struct VerifiedCommit {
    commit: Commit,
    batches: Vec<PreparedBatch>,
}

impl VerifiedCommit {
    /// The network of `verifier` must list only the restores before `commit`, since a later one invalidates bundles.
    pub fn new(commit: Commit, verifier: ItemVerifier<'_>, rng: &mut ChaCha20Rng) -> Self {
        let first_protocol = verifier.network.genesis.protocol_version.get_config();
        let mut verify_batch =
            |batch: &Batch| match PreparedBatch::new(batch, Preparation::Verify, verifier, rng) {
                PreparedBatch::Invalid if !first_protocol.voids_invalid_batches => {
                    PreparedBatch::new(batch, Preparation::Filter(first_protocol.version), verifier, rng)
                }
                prepared => prepared,
            };
        Self { batches: commit.batches.iter().map(|(_, batch)| verify_batch(batch)).collect(), commit }
    }

    pub fn get_commit(&self) -> &Commit {
        &self.commit
    }

    /// See [`Executor::list_source_blocks`].
    pub fn list_source_blocks(
        &self,
        executor: &Executor,
        network: &Network,
        generation: usize,
    ) -> Vec<BlockId> {
        let batches = self.list_valid_items(executor.get_protocol());
        executor.list_source_blocks(
            network,
            generation,
            batches.iter().flat_map(|items| items.iter()).map(VerifiedItem::item),
        )
    }

    /// Returns the items to execute of each batch under `protocol`.
    pub(super) fn list_valid_items(&self, protocol: &ProtocolConfig) -> Vec<VerifiedItems> {
        let select_items = |batch: &PreparedBatch| match batch {
            PreparedBatch::Valid(items)
                if are_decodable(items.iter().map(VerifiedItem::item), protocol.version) =>
            {
                items.clone()
            }
            PreparedBatch::Filtered(items) if !protocol.voids_invalid_batches => items.clone(),
            _ => Arc::default(),
        };
        self.batches.iter().map(select_items).collect()
    }
}

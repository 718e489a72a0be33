//! What a plan keeps and what it discards.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use mojave_archive::Archive;
use mojave_crypto::Digest;
use mojave_recovery::{Generations, ShardCut};
use mojave_types::{Height, ShardId, ValidatorId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::Serialize;

use super::hosts::Survivor;
use crate::discarded_requests::RequestList;

#[derive(Debug, Serialize)]
pub struct PlannedShard {
    pub shard: ShardId,
    /// The last block that is recovered.
    pub height: Height,
    pub ledger_time_ms: u64,
    /// Where the replay starts. Genesis is 0.
    pub checkpoint_height: Height,
    /// The last block that the archive has had.
    pub archived_height: Height,
    /// The last block whose certificate any source has.
    pub known_height: Height,
    /// Whether a source has the next commit, which depends on a block that another shard has lost.
    pub is_blocked: bool,
    /// The validators whose directories have everything that they have signed.
    pub intact_validators: Vec<ValidatorId>,
    /// Whether the shard may have certified blocks after `known_height`. Each has 2f+1 signers, so it takes f+1 intact
    /// validators to rule that out.
    pub may_have_later_blocks: bool,
    /// The live volumes that no source has. Resends of their requests get no outcome.
    pub missing_volumes: Vec<Digest>,
}

#[derive(Debug, Default, Serialize)]
pub struct PlanReport {
    /// False after a dry run, if it would have discarded too many blocks, and if a host that took part has failed.
    pub is_restored: bool,
    /// The number of this restore, from 1.
    pub generation: usize,
    pub generation_id: Option<String>,
    pub shards: Vec<PlannedShard>,
    pub discarded_block_count: u64,
    /// Those with certified blocks that contradict the archive. Their disks are not used, and count as one discarded block.
    pub forked_validators: Vec<ValidatorId>,
    /// Those in the discarded blocks that the archive can return.
    pub discarded_request_count: u64,
    /// The later hops of requests in those blocks. Their first hops may be recovered.
    pub discarded_receipt_count: u64,
    /// One line of JSON for each of those requests and hops, if there is one.
    pub discarded_requests_path: Option<PathBuf>,
    /// The validators that have not installed the plan, each with the cause.
    pub unrestored_validators: BTreeMap<String, String>,
}

impl PlanReport {
    /// All slices are indexed by shard.
    pub(super) fn new(
        generations: &Generations,
        cuts: &[ShardCut],
        archived_heights: &[Height],
        survivors: &[Vec<Survivor<'_>>],
    ) -> Self {
        let (network, mut rng) = (generations.get_newest(), ChaCha20Rng::from_seed(rand::random()));
        let describe_shard = |(shard, cut): (ShardId, &ShardCut)| {
            let (header, survivors) = (cut.get_header(), &survivors[shard.index()]);
            let certificates = survivors.iter().filter_map(|survivor| survivor.summary.certificate.as_ref());
            let stored_ids = certificates
                .filter(|certificate| generations.verify_certificate(certificate, &mut rng))
                .map(|certificate| certificate.header.compute_id());
            let known_ids =
                stored_ids.chain(cuts.iter().flat_map(|cut| cut.next_dependencies.iter().copied()));
            let archived_height = archived_heights[shard.index()];
            let known_heights = known_ids.filter(|id| id.shard == shard).map(|id| id.height);
            let is_intact =
                |survivor: &&Survivor<'_>| {
                    survivor.summary.disk.as_ref().is_some_and(|disk| {
                        disk.is_intact && disk.generation == network.get_generation() as u64
                    })
                };
            let intact_validators: Vec<_> =
                survivors.iter().filter(is_intact).map(|survivor| survivor.id).collect();
            PlannedShard {
                shard,
                height: header.height,
                ledger_time_ms: header.ledger_time_ms,
                checkpoint_height: cut.checkpoint.as_ref().map_or(Height(0), |(root, _)| root.height),
                archived_height,
                known_height: known_heights.fold(archived_height.max(header.height), Height::max),
                is_blocked: !cut.next_dependencies.is_empty(),
                may_have_later_blocks: intact_validators.len() < network.committee_size.weak_quorum()
                    && !network.is_retired(shard),
                intact_validators,
                missing_volumes: Vec::new(),
            }
        };
        let shards: Vec<_> = network.shards().zip(cuts).map(describe_shard).collect();
        let discarded_block_count =
            shards.iter().map(|shard| shard.known_height - shard.height).fold(0, u64::saturating_add);
        Self { shards, discarded_block_count, ..Self::default() }
    }

    /// Writes the archived hops after `cuts` to a file in `directory`.
    pub(super) fn list_discarded_requests(
        &mut self,
        directory: &Path,
        archive: &Archive,
        cuts: &[ShardCut],
    ) -> Result<()> {
        let mut list = RequestList::new(directory, self.generation);
        cuts.iter().try_for_each(|cut| list.add_requests(archive, cut.get_header(), Height(0)).map(drop))?;
        (self.discarded_request_count, self.discarded_receipt_count) =
            (list.request_count, list.receipt_count);
        self.discarded_requests_path = list.file.finish()?;
        Ok(())
    }
}

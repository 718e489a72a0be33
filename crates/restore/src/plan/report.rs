//! What a plan keeps and what it discards.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use mojave_crypto::Digest;
use mojave_recovery::{Cut, Generations, ShardChain, ShardCut};
use mojave_types::{CONTROL_SHARD, Height, ShardId, ValidatorId, Value};
use serde::Serialize;

use super::hosts::Survivor;
use super::retired_shards::RetiredCut;

#[derive(Debug, Default, Serialize)]
pub struct PlannedShard {
    pub shard: ShardId,
    /// Whether all other shards have executed its retirement, so that it is not replayed.
    pub is_retired: bool,
    /// The last block that is recovered.
    pub height: Height,
    pub ledger_time_ms: u64,
    /// Where the replay starts. Genesis is 0.
    pub checkpoint_height: Height,
    pub checkpoint_time_ms: u64,
    /// False if missing blocks separate that checkpoint from the archived ones, so that nothing proves them to be of one chain.
    pub is_linked: bool,
    /// The last block that the archive has had.
    pub archived_height: Height,
    /// The last block of the kept chain that any source shows.
    pub known_height: Height,
    /// Whether the shard has certified two blocks of one height.
    pub has_fork: bool,
    /// Those of the known blocks of the other chain.
    pub fork_heights: Option<RangeInclusive<Height>>,
    pub discarded_block_count: u64,
    /// The discarded blocks of which no source has the requests.
    pub unlisted_heights: Vec<RangeInclusive<Height>>,
    /// The kept blocks that the plan has found in no source.
    pub missing_heights: Vec<RangeInclusive<Height>>,
    /// The proofs of earlier blocks no longer verify, since a gap separates those from the cut. It is 0 until the plan knows it.
    pub first_provable_height: Height,
    /// The last blocks of committees that the restore discards, with their handovers.
    pub undone_handovers: Vec<Height>,
    /// Whether a source has the next commit, which depends on a block that another shard has lost.
    pub is_blocked: bool,
    /// Whether a later checkpoint is unusable, since it depends on a block that is not kept.
    pub has_dependent_checkpoint: bool,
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
    /// Indexed by shard.
    pub shards: Vec<PlannedShard>,
    pub discarded_block_count: u64,
    /// Those with certified blocks that contradict the kept chain. Their logs are not used.
    pub forked_validators: Vec<ValidatorId>,
    /// The numbers of the proposals that genesis.json has, and the cut has not.
    pub undone_proposals: Vec<usize>,
    /// The number of the last restores in genesis.json after which no block was certified. The plan starts before them.
    pub undone_restore_count: usize,
    /// What is in flight but on no channel in the longest cut. Without `--allow-imbalance`, the plan's cut has none.
    pub missing_value: Value,
    /// A shard that has received from a second chain in a longer cut, and the sender. Only `--allow-imbalance` keeps that cut.
    pub forked_channel: Option<[ShardId; 2]>,
    /// Whether the shards have hashed every segment that they have received. Otherwise only totals may cover the earlier ones.
    pub has_verified_channels: bool,
    /// Those in the discarded blocks that a source can return.
    pub discarded_request_count: u64,
    /// The later hops of requests in those blocks. Their first hops may be recovered.
    pub discarded_receipt_count: u64,
    /// One line of JSON for each of those requests and hops, if there is one.
    pub discarded_requests_path: Option<PathBuf>,
    /// One line of JSON for each receipt that is in transit at the cut, if there is one.
    pub receipts_path: Option<PathBuf>,
    /// The validators that have not installed the plan, each with the cause.
    pub unrestored_validators: BTreeMap<String, String>,
}

impl PlannedShard {
    fn new(
        generations: &Generations,
        (cut, chain): (&ShardCut, &ShardChain<'_>),
        survivors: &[Survivor<'_>],
    ) -> Self {
        let (network, header, discarded) = (generations.get_newest(), cut.get_header(), &cut.discarded);
        let forked_indexes = chain.list_forked_survivors();
        // A directory without a block may have been initialized in place of a lost one.
        let is_intact = |(index, survivor): &(usize, &Survivor<'_>)| {
            let disk = survivor.summary.disk.as_ref();
            disk.is_some_and(|disk| disk.is_intact && disk.generation == network.get_generation() as u64)
                && survivor.summary.certificate.is_some()
                && !forked_indexes.contains(index)
        };
        let intact_validators =
            Vec::from_iter(survivors.iter().enumerate().filter(is_intact).map(|(_, survivor)| survivor.id));
        let handover_ids =
            network.iter_handovers(&[]).map(|handover| handover.certificate.header.compute_id());
        let undone_ids = handover_ids.filter(|id| {
            id.shard == header.shard && (id.height > header.height || discarded.fork_ids.contains(id))
        });
        let start = cut.checkpoint.as_ref().map(|(_, checkpoint)| &checkpoint.certificate.header);
        Self {
            shard: header.shard,
            is_retired: false,
            height: header.height,
            ledger_time_ms: header.ledger_time_ms,
            checkpoint_height: start.map_or(Height(0), |start| start.height),
            checkpoint_time_ms: start.map_or(0, |start| start.ledger_time_ms),
            is_linked: cut.is_linked,
            archived_height: chain.get_archived_height(),
            known_height: discarded.known_height,
            has_fork: discarded.has_fork,
            fork_heights: discarded.get_fork_heights(),
            discarded_block_count: discarded.count_blocks(header.height),
            unlisted_heights: Vec::new(),
            missing_heights: Vec::new(),
            first_provable_height: Height(0),
            undone_handovers: undone_ids.map(|id| id.height).collect(),
            is_blocked: !cut.next_dependencies.is_empty(),
            has_dependent_checkpoint: cut.has_dependent_checkpoint,
            may_have_later_blocks: intact_validators.len() < network.committee_size.weak_quorum()
                && !network.is_retired(header.shard),
            intact_validators,
            missing_volumes: Vec::new(),
        }
    }

    fn for_retired_shard(cut: &RetiredCut, chain: &ShardChain<'_>) -> Self {
        Self {
            shard: cut.retirement.shard,
            is_retired: true,
            height: cut.height,
            ledger_time_ms: cut.ledger_time_ms,
            is_linked: true,
            archived_height: chain.get_archived_height(),
            known_height: cut.height,
            has_fork: chain.has_fork(),
            discarded_block_count: chain.has_fork().into(),
            missing_heights: Vec::from_iter(cut.find_missing_heights()),
            ..Self::default()
        }
    }
}

impl PlanReport {
    /// `chains` and `survivors` are indexed by shard.
    pub(super) fn new(
        generations: &Generations,
        (cut, retired_cuts): (&Cut, &[RetiredCut]),
        chains: &[ShardChain<'_>],
        survivors: &[Vec<Survivor<'_>>],
    ) -> Self {
        let undone_restore_count = generations.get_undone_restores().len();
        let mut report = Self {
            missing_value: cut.missing_value,
            forked_channel: cut.forked_channel,
            has_verified_channels: generations
                .get_newest()
                .genesis
                .protocol_version
                .get_config()
                .chains_received_segments,
            undone_restore_count,
            ..Self::default()
        };
        for cut in &cut.shards {
            let index = cut.get_header().shard.index();
            let (chain, survivors) = (&chains[index], &survivors[index]);
            report.shards.push(PlannedShard::new(generations, (cut, chain), survivors));
            let forked_indexes = chain.list_forked_survivors().into_iter().filter(|_| cut.discarded.has_fork);
            report.forked_validators.extend(forked_indexes.map(|index| survivors[index].id));
        }
        for cut in retired_cuts {
            report.shards.push(PlannedShard::for_retired_shard(cut, &chains[cut.retirement.shard.index()]));
        }
        report.shards.sort_by_key(|shard| shard.shard);
        let kept_digests =
            &cut.shards[CONTROL_SHARD.index()].replay.get_executor().get_governance().applied_digests;
        let known_digests = generations.get_newest().governance.applied_digests.iter().enumerate();
        report.undone_proposals = known_digests
            .filter(|(number, digest)| kept_digests.get(*number) != Some(digest))
            .map(|(number, _)| number)
            .collect();
        // Some block has applied those, although no source may show its height.
        let count = &mut report.shards[CONTROL_SHARD.index()].discarded_block_count;
        *count = (*count).max((!report.undone_proposals.is_empty()).into());
        report.discarded_block_count =
            report.shards.iter().map(|shard| shard.discarded_block_count).fold(0, u64::saturating_add);
        report
    }
}

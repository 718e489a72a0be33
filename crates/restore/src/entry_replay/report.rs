//! What a restore keeps and what it discards.

use std::path::PathBuf;

use anyhow::Result;
use mojave_archive::Archive;
use mojave_execution::Replay;
use mojave_node::deployment::HostDirectory;
use mojave_types::{Height, Network, ShardId, ValidatorId};
use serde::Serialize;

use super::snapshots::{ReplayStart, find_snapshot_heights};
use super::stop_cause::{can_continue_replay, has_replay_defect, needs_execution};
use super::survivors::Survivors;
use crate::discarded_requests::{JsonLines, RequestList};

#[derive(Debug, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// The last block that is recovered.
    pub height: Height,
    pub ledger_time_ms: u64,
    /// The last block that the archive has had.
    pub archived_height: Height,
    /// The last block that the archive or a data directory of this host has had.
    pub known_height: Height,
    /// The first archived block after `height` that is missing or damaged.
    pub unreadable_height: Option<Height>,
    /// Whether the block after `height` has an operation or a proposal that only `mojave restore plan` reproduces.
    pub needs_execution: bool,
    /// This host's validators whose directories have every block that they have signed.
    pub intact_validators: Vec<ValidatorId>,
    /// Whether the shard may have certified blocks after `known_height`. Each has 2f+1 signers, so it takes f+1 intact
    /// validators to rule that out.
    pub may_have_later_blocks: bool,
}

#[derive(Debug, Serialize)]
pub struct Report {
    /// False if it would have discarded too many blocks, and has changed nothing.
    pub is_restored: bool,
    /// The number of this restore, from 1.
    pub generation: usize,
    /// Hosts can work together only if it is equal.
    pub generation_id: String,
    pub start: ReplayStart,
    pub shards: Vec<ShardReport>,
    /// Whether the replay has stopped although no lost block explains that.
    pub has_replay_defect: bool,
    /// An earlier restore in genesis, without an archived block, whose cut is shorter than the archive allows.
    pub limiting_restore: Option<usize>,
    /// The receipts whose debit is recovered and whose credit follows in the first new blocks.
    pub receipt_count: usize,
    /// One line of JSON for each of them, if there is one.
    pub receipts_path: Option<PathBuf>,
    /// The f+1 of [`ShardReport::may_have_later_blocks`].
    pub required_intact_count: usize,
    pub discarded_block_count: u64,
    /// Those in the discarded blocks that the archive can return.
    pub discarded_request_count: u64,
    /// The later hops of requests in those blocks. Their first hops may be recovered.
    pub discarded_receipt_count: u64,
    /// One line of JSON for each of those requests and hops, if there is one.
    pub discarded_requests_path: Option<PathBuf>,
}

/// `network` has the new restore, and `archive` only those up to `archived_generation`.
pub fn build_report(
    directory: &HostDirectory,
    (archive, archived_generation): (&Archive, usize),
    network: &Network,
    (replay, mut start): (&Replay, ReplayStart),
    survivors: &Survivors,
) -> Result<Report> {
    let generation = network.get_generation();
    let mut list = RequestList::new(&directory.0, generation);
    let (required_intact_count, mut shards) = (network.committee_size.weak_quorum(), Vec::new());
    let (snapshot_heights, damaged_time_ms) = find_snapshot_heights(archive, network, replay)?;
    let mut presumed_block_count = 0;
    for (shard, snapshot_height) in network.shards().zip(snapshot_heights) {
        let kept = replay.get_header(shard);
        let (archived_height, unreadable_height) = list.add_requests(archive, kept, snapshot_height)?;
        let intact_validators = survivors.list_intact_validators(shard, archived_generation);
        let known_height = survivors.find_last_height(kept, archived_generation).max(archived_height);
        if let Some(time_ms) = damaged_time_ms.filter(|time_ms| *time_ms > kept.ledger_time_ms)
            && known_height == kept.height
        {
            presumed_block_count += 1;
            start.snapshot_errors.push(format!(
                "snapshot {time_ms} has a damaged manifest or none, and may have had blocks of shard {shard} after {known_height}; \
                 they count as 1 discarded block"
            ));
        }
        shards.push(ShardReport {
            shard,
            height: kept.height,
            ledger_time_ms: kept.ledger_time_ms,
            archived_height,
            known_height,
            unreadable_height,
            needs_execution: needs_execution(archive, shard, replay)?,
            may_have_later_blocks: intact_validators.len() < required_intact_count,
            intact_validators,
        });
    }
    let (receipts, mut receipt_file) =
        (replay.list_receipts_in_transit(), JsonLines::new(&directory.0, generation, "in-transit"));
    receipts.iter().try_for_each(|receipt| receipt_file.write_line(receipt))?;
    Ok(Report {
        is_restored: false,
        has_replay_defect: has_replay_defect(archive, network, replay)?,
        limiting_restore: can_continue_replay(archive, network, replay)?.then_some(archived_generation + 1),
        start,
        generation,
        generation_id: network.compute_generation_id().to_string(),
        receipt_count: receipts.len(),
        receipts_path: receipt_file.finish()?,
        required_intact_count,
        discarded_block_count: shards
            .iter()
            .map(|shard| shard.known_height - shard.height)
            .fold(presumed_block_count, u64::saturating_add),
        shards,
        discarded_request_count: list.request_count,
        discarded_receipt_count: list.receipt_count,
        discarded_requests_path: list.file.finish()?,
    })
}

//! What a restore keeps and what it discards.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use mojave_archive::Archive;
use mojave_execution::Replay;
use mojave_node::deployment::HostDirectory;
use mojave_types::archive::ArchiveReader;
use mojave_types::{BlockHeader, CertifiedBlock, Height, Network, ShardId, Step, ValidatorId};
use serde::Serialize;

use crate::blocks::read_blocks;
use crate::snapshots::{ReplayStart, find_snapshot_heights};
use crate::stop_cause::{can_continue_replay, has_replay_defect};
use crate::survivors::Survivors;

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

/// A file with one line of JSON per item. It is created with its first line.
struct JsonLines {
    path: PathBuf,
    writer: Option<BufWriter<File>>,
}

impl JsonLines {
    fn write_line(&mut self, item: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(item)?;
        let mut write = || match &mut self.writer {
            Some(writer) => writeln!(writer, "{line}"),
            vacant => writeln!(vacant.insert(BufWriter::new(File::create(&self.path)?)), "{line}"),
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns the path, unless there is no line. It then deletes the file of an earlier run, whose cut was another.
    fn finish(mut self) -> Result<Option<PathBuf>> {
        let result = match &mut self.writer {
            Some(writer) => writer.flush().and_then(|()| writer.get_ref().sync_all()),
            None => std::fs::remove_file(&self.path)
                .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }),
        };
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(self.writer.map(|_| self.path))
    }
}

/// The hops in discarded blocks.
struct RequestList {
    file: JsonLines,
    request_count: u64,
    receipt_count: u64,
}

impl RequestList {
    fn add_block(&mut self, block: &CertifiedBlock) -> Result<()> {
        let BlockHeader { shard, height, .. } = block.certificate.header;
        for entry in &block.entries {
            match entry.step {
                Step::Request { .. } => self.request_count += 1,
                Step::Receipt(_) => self.receipt_count += 1,
                Step::Replay => continue,
            }
            self.file.write_line(&serde_json::json!({ "shard": shard, "height": height, "entry": entry }))?;
        }
        Ok(())
    }

    /// Adds the archived hops after `kept`. Returns the last height that the archive has had, and the first that is unreadable.
    fn add_requests(
        &mut self,
        archive: &Archive,
        kept: &BlockHeader,
        snapshot_height: Height,
    ) -> Result<(Height, Option<Height>)> {
        let (shard, mut height, mut unreadable_height) = (kept.shard, kept.height + 1, None);
        let mut last_height = archive.find_last_height(shard)?.max(kept.height);
        while height <= last_height {
            let blocks = read_blocks(archive, shard, height)?;
            if blocks.is_empty() {
                unreadable_height.get_or_insert(height);
                height = archive.find_next_segment(shard, height)?.unwrap_or(Height::MAX);
            }
            for block in blocks {
                self.add_block(&block)?;
                height += 1;
            }
        }
        for (height, block) in archive.read_unlinked_blocks(shard)?.range(last_height + 1..) {
            unreadable_height.get_or_insert(last_height + 1);
            last_height = *height;
            block.iter().try_for_each(|block| self.add_block(block))?;
        }
        if snapshot_height > last_height {
            unreadable_height.get_or_insert(last_height + 1);
        }
        Ok((last_height.max(snapshot_height), unreadable_height))
    }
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
    let create_file = |name| JsonLines {
        path: directory.0.join(format!("restore-{generation}-{name}.jsonl")),
        writer: None,
    };
    let mut list = RequestList { file: create_file("discarded"), request_count: 0, receipt_count: 0 };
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
            may_have_later_blocks: intact_validators.len() < required_intact_count,
            intact_validators,
        });
    }
    let (receipts, mut receipt_file) = (replay.list_receipts_in_transit(), create_file("in-transit"));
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

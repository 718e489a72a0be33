//! What a restore keeps and what it discards.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_archive::Archive;
use mojave_execution::Replay;
use mojave_node::deployment::HostDirectory;
use mojave_types::archive::ArchiveReader;
use mojave_types::{BlockHeader, Height, Network, ShardId, Step};
use serde::Serialize;

use crate::blocks::read_blocks;
use crate::snapshots::ReplayStart;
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
    /// The receipts whose debit is recovered and whose credit follows in the first new blocks.
    pub receipt_count: usize,
    pub discarded_block_count: u64,
    /// Those in the discarded blocks that the archive can return.
    pub discarded_request_count: u64,
    /// One line of JSON for each of them, if there is one.
    pub discarded_requests_path: Option<PathBuf>,
}

/// The file of discarded requests. It is created with its first line.
struct RequestList<'a> {
    path: &'a Path,
    writer: Option<BufWriter<File>>,
    request_count: u64,
}

impl RequestList<'_> {
    /// Adds the archived requests after `kept`, and returns the first height that is unreadable.
    fn add_requests(
        &mut self,
        archive: &Archive,
        kept: &BlockHeader,
        last_height: Height,
    ) -> Result<Option<Height>> {
        let (shard, mut height, mut unreadable_height) = (kept.shard, kept.height + 1, None);
        while height <= last_height {
            let blocks = read_blocks(archive, shard, height)?;
            if blocks.is_empty() {
                unreadable_height.get_or_insert(height);
                height = archive.find_next_segment(shard, height)?.unwrap_or(Height::MAX);
            }
            for block in blocks {
                for entry in block.entries.iter().filter(|entry| matches!(entry.step, Step::Request { .. })) {
                    let line = serde_json::json!({ "shard": shard, "height": height, "entry": entry });
                    self.write_line(&line)
                        .with_context(|| format!("cannot write {}", self.path.display()))?;
                }
                height += 1;
            }
        }
        Ok(unreadable_height)
    }

    fn write_line(&mut self, line: &serde_json::Value) -> std::io::Result<()> {
        self.request_count += 1;
        match &mut self.writer {
            Some(writer) => writeln!(writer, "{line}"),
            vacant => writeln!(vacant.insert(BufWriter::new(File::create(self.path)?)), "{line}"),
        }
    }
}

/// `network` has the new restore, and `archive` does not.
pub fn build_report(
    directory: &HostDirectory,
    archive: &Archive,
    network: &Network,
    (replay, start): (&Replay, ReplayStart),
    survivors: &Survivors,
) -> Result<Report> {
    let generation = network.get_generation();
    let path = directory.0.join(format!("restore-{generation}-discarded.jsonl"));
    let (mut list, mut shards) = (RequestList { path: &path, writer: None, request_count: 0 }, Vec::new());
    for shard in network.shards() {
        let kept = replay.get_header(shard);
        let archived_height = archive.find_last_height(shard)?.max(kept.height);
        shards.push(ShardReport {
            shard,
            height: kept.height,
            ledger_time_ms: kept.ledger_time_ms,
            archived_height,
            known_height: survivors.find_last_height(kept).max(archived_height),
            unreadable_height: list.add_requests(archive, kept, archived_height)?,
        });
    }
    if let Some(writer) = &mut list.writer {
        let result = writer.flush().and_then(|()| writer.get_ref().sync_all());
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(Report {
        is_restored: false,
        start,
        generation,
        generation_id: network.compute_generation_id().to_string(),
        receipt_count: replay.count_receipts_in_transit(),
        discarded_block_count: shards.iter().map(|shard| shard.known_height - shard.height).sum(),
        shards,
        discarded_request_count: list.request_count,
        discarded_requests_path: list.writer.is_some().then(|| path.clone()),
    })
}

//! The files that list what a restore discards.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_archive::Archive;
use mojave_types::archive::ArchiveReader;
use mojave_types::{BlockHeader, CertifiedBlock, Height, Step};
use serde::Serialize;

use crate::entry_replay::blocks::read_blocks;

/// A file with one line of JSON per item. It is created with its first line.
pub struct JsonLines {
    path: PathBuf,
    writer: Option<BufWriter<File>>,
}

impl JsonLines {
    pub fn new(directory: &Path, generation: usize, name: &str) -> Self {
        Self { path: directory.join(format!("restore-{generation}-{name}.jsonl")), writer: None }
    }

    pub fn write_line(&mut self, item: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(item)?;
        let mut write = || match &mut self.writer {
            Some(writer) => writeln!(writer, "{line}"),
            vacant => writeln!(vacant.insert(BufWriter::new(File::create(&self.path)?)), "{line}"),
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns the path, unless there is no line. It then deletes the file of an earlier run, whose cut was another.
    pub fn finish(mut self) -> Result<Option<PathBuf>> {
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
pub struct RequestList {
    pub file: JsonLines,
    pub request_count: u64,
    pub receipt_count: u64,
}

impl RequestList {
    pub fn new(directory: &Path, generation: usize) -> Self {
        Self { file: JsonLines::new(directory, generation, "discarded"), request_count: 0, receipt_count: 0 }
    }

    pub fn add_block(&mut self, block: &CertifiedBlock) -> Result<()> {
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
    pub fn add_requests(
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

//! The blocks of a local run, which the check reads from the network's archive.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_archive::Archive;
use mojave_checker::{Frame, Frames};
use mojave_types::archive::ArchiveReader;
use mojave_types::{Height, ShardId};

use super::chain::Chain;
use crate::{Console, LocalNetwork};

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct ArchivedBlocks {
    archive: Archive,
    last_heights: Vec<(ShardId, Height)>,
}

impl ArchivedBlocks {
    /// Waits until the archive of `local` has the last blocks of `chain`.
    pub fn wait_for_chain(local: &LocalNetwork, chain: &Chain, console: Console) -> Result<Self> {
        let (archive, started_at) = (local.open_archive()?, Instant::now());
        let heights = chain.shards.iter().map(|shard| shard.get_height());
        // The archiver leaves out the later blocks of a retired shard.
        let retired_shards = &local.get_network().get_known_governance().retired_shards;
        let limit_height = |(shard, height)| {
            (shard, retired_shards.get(&shard).map_or(height, |retirement| retirement.height))
        };
        let last_heights: Vec<_> = local.get_network().shards().zip(heights).map(limit_height).collect();
        for &(shard, height) in last_heights.iter().filter(|(_, height)| *height > Height(0)) {
            while archive.read_blocks(shard, height)?.is_none() {
                ensure!(
                    started_at.elapsed() < ARCHIVE_TIMEOUT,
                    "block {height} of shard {shard} was not archived within {ARCHIVE_TIMEOUT:?}"
                );
                console.interrupt.require_unset()?;
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(Self { archive, last_heights })
    }

    /// Returns the blocks of one segment from `height` on, up to `last_height`.
    fn read_segment(&self, shard: ShardId, height: Height, last_height: Height) -> io::Result<Vec<Vec<u8>>> {
        let segment = self.archive.read_blocks(shard, height).map_err(io::Error::other)?;
        let describe_gap = || io::Error::other(format!("the archive lacks block {height} of shard {shard}"));
        let mut blocks = segment.ok_or_else(describe_gap)?.blocks;
        blocks.truncate((last_height + 1 - height) as usize);
        Ok(blocks)
    }

    /// The checker verifies the blocks.
    pub fn open_frames(&self) -> Frames<'_> {
        Box::new(self.last_heights.iter().flat_map(move |&(shard, last_height)| {
            let mut blocks = Vec::new().into_iter();
            (1..=last_height.0).map(move |height| {
                if blocks.len() == 0 {
                    blocks = self.read_segment(shard, Height(height), last_height)?.into_iter();
                }
                Ok(Frame::Plain(blocks.next().unwrap_or_default().into()))
            })
        }))
    }
}

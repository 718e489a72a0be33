//! The blocks of a local run, which the check reads from the network's archive.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_archive::Archive;
use mojave_checker::BlockLog;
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
        let last_heights: Vec<_> = local.get_network().shards().zip(heights).collect();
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

    /// The checker verifies the blocks.
    pub fn load_into(&self, log: &mut BlockLog) -> Result<()> {
        for &(shard, last_height) in &self.last_heights {
            let mut height = Height(1);
            while height <= last_height {
                let segment = self.archive.read_blocks(shard, height)?;
                let segment =
                    segment.with_context(|| format!("the archive lacks block {height} of shard {shard}"))?;
                for block in segment.blocks.into_iter().take((last_height + 1 - height) as usize) {
                    log.push_encoded(block);
                    height += 1;
                }
            }
        }
        Ok(())
    }
}

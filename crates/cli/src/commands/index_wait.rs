//! Waits until the index has the blocks that a command depends on.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_client::Client;
use mojave_indexer::IndexReader;
use mojave_types::{Height, ShardId};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Calls `is_done` until it holds. Returns false if it does not within `timeout`.
pub fn poll_until(timeout: Duration, mut is_done: impl FnMut() -> Result<bool>) -> Result<bool> {
    let started_at = Instant::now();
    while !is_done()? {
        if started_at.elapsed() >= timeout {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

pub fn wait_for_block(client: &Client, index: &IndexReader, shard: ShardId, height: Height) -> Result<()> {
    let timeout = Duration::from_micros(client.get_timeout());
    ensure!(
        poll_until(timeout, || Ok(index.get_status()?.shards[shard.index()].height >= height))?,
        "the index lacks block {height} of shard {shard} after {timeout:?}; check the indexer, and that every shard answers"
    );
    Ok(())
}

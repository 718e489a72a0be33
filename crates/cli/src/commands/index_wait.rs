//! Waits until the index has the blocks that a command depends on.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_client::Client;
use mojave_indexer::{IndexError, IndexReader};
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
        poll_until(timeout, || Ok(index
            .get_status()?
            .shards
            .get(shard.index())
            .is_some_and(|tip| tip.height >= height)))?,
        "the index lacks block {height} of shard {shard} after {timeout:?}; check the indexer, and that every shard answers"
    );
    Ok(())
}

/// Repeats `query` while its answer can still change or the indexer migrates the database, up to the client's timeout.
pub fn wait_for_answer<T>(client: &Client, query: impl Fn() -> Result<T, IndexError>) -> Result<T> {
    let (started_at, timeout) = (Instant::now(), Duration::from_micros(client.get_timeout()));
    loop {
        match (query(), timeout.saturating_sub(started_at.elapsed())) {
            (Err(IndexError::OpenPeriod(period)), max_wait) if period.measure_remaining_time() < max_wait => {
                period.request_ticks(client)
            }
            (Err(IndexError::BooksBehind { .. }), max_wait) if !max_wait.is_zero() => {}
            (result, _) => return Ok(result?),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

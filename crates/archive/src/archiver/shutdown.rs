//! Stores what the archiver has fetched before its process ends, since validators may have no copy by then.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mojave_types::Height;

use super::STOP_POLL_INTERVAL;
use super::shard::ShardContext;
use crate::archive::Archive;

/// It gives up after this time without an upload, or with a failing store. A staged bucket has only this time in all.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Waits until `find_missing` returns `None`. Its result describes what is not stored yet.
fn wait_for_uploads(archive: &Archive, find_missing: impl Fn() -> Option<String>) -> Result<()> {
    let (failure_count, mut active_at) = (archive.objects.count_failures(), Instant::now());
    while let Some(description) = find_missing() {
        if archive.objects.is_writing() && archive.objects.count_failures() == failure_count {
            active_at = Instant::now();
        }
        ensure!(active_at.elapsed() < STOP_TIMEOUT, "stopped before {description} was stored");
        std::thread::sleep(STOP_POLL_INTERVAL);
    }
    Ok(())
}

/// Makes the followers store the blocks and commits that they have, and waits for those and for their buckets.
pub fn store_fetched_data(archive: &Archive, contexts: &[Arc<ShardContext>]) -> Result<()> {
    let bucket_deadline = Instant::now() + STOP_TIMEOUT;
    contexts.iter().for_each(|context| context.is_stopping.store(true, Ordering::Relaxed));
    let end_heights =
        Vec::from_iter(contexts.iter().map(|context| context.next_height.load(Ordering::Relaxed)));
    // Running validators keep making blocks, so it waits only for the commits up to the blocks that it has now.
    let get_last_height = |end_height: u64| Height(end_height.saturating_sub(1));
    wait_for_uploads(archive, || {
        contexts.iter().zip(&end_heights).find_map(|(context, end_height)| {
            let (shard, inputs) = (context.shard, context.lock_inputs());
            let block_height = context.repair_end_height.load(Ordering::Relaxed);
            let is_commit_missing =
                inputs.stored_height < inputs.accepted_height.min(get_last_height(*end_height));
            (block_height < *end_height)
                .then(|| format!("block {block_height} of shard {shard}"))
                .or(is_commit_missing
                    .then(|| format!("the commit after block {} of shard {shard}", inputs.stored_height)))
        })
    })?;
    for (context, end_height) in contexts.iter().zip(end_heights) {
        let find_bucket_height =
            || context.lock_inputs().pending_buckets.values().map(|heights| *heights.start()).min();
        while let Some(height) = find_bucket_height().filter(|height| height.0 < end_height) {
            if Instant::now() >= bucket_deadline {
                bail!(
                    "stopped before the bucket that block {height} of shard {} needs was stored",
                    context.shard
                );
            }
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
    }
    Ok(())
}

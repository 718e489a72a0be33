//! What the threads of a restore are doing, for the thread that shows it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};
use mojave_types::{Height, ShardId};

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
pub struct RestoreProgress {
    stage: Mutex<String>,
    /// The replayed height of each shard, and the height that it is expected to reach.
    heights: Mutex<BTreeMap<ShardId, (Height, Height)>>,
    downloaded_bytes: AtomicU64,
    is_cancelled: AtomicBool,
}

impl RestoreProgress {
    /// Makes the work end with an error, unless it is replacing data directories.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
    }

    pub(crate) fn require_active(&self) -> Result<()> {
        ensure!(!self.is_cancelled(), "interrupted");
        Ok(())
    }

    pub(crate) fn set_stage(&self, stage: impl Into<String>) -> Result<()> {
        *lock(&self.stage) = stage.into();
        lock(&self.heights).clear();
        self.downloaded_bytes.store(0, Ordering::Relaxed);
        self.require_active()
    }

    pub fn get_stage(&self) -> String {
        lock(&self.stage).clone()
    }

    pub(crate) fn set_height(&self, shard: ShardId, height: Height, expected_height: Height) -> Result<()> {
        lock(&self.heights).insert(shard, (height, expected_height.max(height)));
        self.require_active()
    }

    pub(crate) fn add_download(&self, size_bytes: usize) -> Result<()> {
        self.downloaded_bytes.fetch_add(size_bytes as u64, Ordering::Relaxed);
        self.require_active()
    }

    /// Returns the progress within the stage, or an empty text.
    pub fn describe_detail(&self) -> String {
        let (heights, size_bytes) = (lock(&self.heights), self.downloaded_bytes.load(Ordering::Relaxed));
        let download = (size_bytes >= 1_000_000)
            .then(|| format!("{} MB of checkpoints and buckets", size_bytes / 1_000_000));
        let slowest = heights.iter().max_by_key(|(_, (height, expected))| *expected - *height);
        let replay = slowest
            .map(|(shard, (height, expected))| format!("shard {shard} at block {height} of {expected}"));
        download.into_iter().chain(replay).collect::<Vec<_>>().join(", ")
    }
}

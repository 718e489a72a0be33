//! The temporary stores in which a restore executes commits.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_execution::CacheConfig;
use mojave_recovery::PlanError;
use mojave_storage::{DataDirectory, initialize, open, write_genesis_store};
use mojave_sync::StateStore;
use mojave_types::volume::SharedVolumeStore;
use mojave_types::{ShardId, ValidatorId, ValidatorIndex};

use crate::installation::Workspace;
use crate::progress::lock;

/// For the accounts and rows of all shards together.
const CACHE_BYTES: usize = 1 << 30;

pub fn convert_error(error: anyhow::Error) -> PlanError {
    PlanError::Environment(format!("{error:#}"))
}

pub fn divide_cache(shard_count: usize) -> CacheConfig {
    let size_bytes = CACHE_BYTES / shard_count.max(1);
    CacheConfig { account_bytes: size_bytes / 4 * 3, row_bytes: size_bytes / 4, ..CacheConfig::default() }
}

pub struct ScratchStores<'a> {
    workspace: &'a Workspace,
    /// The directory in use for each shard, with its name.
    directories: Mutex<BTreeMap<ShardId, (String, DataDirectory)>>,
    directory_count: AtomicUsize,
}

impl<'a> ScratchStores<'a> {
    pub fn new(workspace: &'a Workspace) -> Self {
        Self { workspace, directories: Mutex::default(), directory_count: 0.into() }
    }

    /// Returns an empty store, and deletes the previous one of `shard`.
    pub fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>> {
        let previous = lock(&self.directories).remove(&shard);
        if let Some((name, directory)) = previous {
            drop(directory);
            mojave_node::remove_directory(&self.workspace.get_path(&name))?;
        }
        let name = format!("replay-{}", self.directory_count.fetch_add(1, Ordering::Relaxed));
        let (path, empty_store) =
            (self.workspace.get_path(&name), self.workspace.get_path(&format!("empty-{shard}")));
        let id = ValidatorId { shard, index: ValidatorIndex(0) };
        mojave_node::remove_directory(&path)?;
        write_genesis_store(&empty_store, Digest::default(), shard, Vec::new())?;
        initialize(&path, &empty_store, Digest::default(), id)?;
        let directory = open(&path, &empty_store, Digest::default(), id, Box::new(|| {}))?;
        let store = directory.store.clone();
        lock(&self.directories).insert(shard, (name, directory));
        Ok(store)
    }

    /// See [`mojave_recovery::PlanEnvironment::reserve_space`].
    pub fn reserve_space(&self, measure_bytes: &dyn Fn() -> u64) -> Result<Option<MutexGuard<'_, ()>>> {
        self.workspace.reserve.as_ref().map(|reserve| reserve.reserve_space(measure_bytes())).transpose()
    }

    /// Returns the volumes beside the newest store of `shard`.
    pub fn find_volumes(&self, shard: ShardId) -> Option<SharedVolumeStore> {
        lock(&self.directories).get(&shard).map(|(_, directory)| directory.volumes.clone())
    }
}

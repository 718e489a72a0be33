//! Creating genesis stores and data directories.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use mojave_types::{Network, ShardId, ValidatorId};

/// Writes the initial state of `shard` to `path`, on all cores. Data directories link its files.
pub fn build_genesis_store(network: &Arc<Network>, shard: ShardId, path: &Path) -> Result<()> {
    let rows = mojave_execution::genesis::plan_rows(network, shard);
    mojave_storage::write_genesis_store(path, network.id, shard, rows)
        .with_context(|| format!("cannot build the genesis store of shard {shard}"))
}

/// Builds the genesis store unless `path` exists. An interrupted build leaves nothing at `path`.
pub fn build_missing_genesis_store(network: &Arc<Network>, shard: ShardId, path: &Path) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    // Validators of one shard may share `path` and start together.
    let lock_path = path.with_added_extension("lock");
    let lock_file = || {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let file = File::create(&lock_path)?;
        file.lock().map(|()| file)
    };
    let _lock = lock_file().with_context(|| format!("cannot lock {}", lock_path.display()))?;
    if path.exists() {
        return Ok(());
    }
    tracing::info!(%shard, path = %path.display(), "building the genesis store");
    let partial_path = path.with_added_extension("partial");
    build_genesis_store(network, shard, &partial_path)?;
    let rename = || {
        std::fs::rename(&partial_path, path)?;
        File::open(path.join(".."))?.sync_all()
    };
    rename().with_context(|| format!("cannot create {}", path.display()))
}

/// Writes the first-start record, which states that validator `id` has never signed anything.
pub fn initialize_data_directory(
    network: &Network,
    id: ValidatorId,
    data_directory: &Path,
    genesis_store: &Path,
) -> Result<()> {
    mojave_storage::initialize(data_directory, genesis_store, network.id, id)
        .with_context(|| format!("cannot initialize validator {id}"))
}

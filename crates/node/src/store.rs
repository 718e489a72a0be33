//! Creating genesis stores and data directories.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use mojave_crypto::Digest;
use mojave_storage::{DataDirectory, StorageError, is_present};
use mojave_types::{Network, ShardId, ValidatorId};

/// Writes the initial state of `shard` to `path`, on all cores. Data directories link its files.
pub fn build_genesis_store(network: &Arc<Network>, shard: ShardId, path: &Path) -> Result<()> {
    let rows = mojave_execution::genesis::plan_rows(network, shard);
    mojave_storage::write_genesis_store(path, network.compute_generation_id(), shard, rows)
        .with_context(|| format!("cannot build the genesis store of shard {shard}"))
}

/// Builds the genesis store unless `path` exists. An interrupted build leaves nothing at `path`.
pub fn build_missing_genesis_store(network: &Arc<Network>, shard: ShardId, path: &Path) -> Result<()> {
    if is_present(path)? { Ok(()) } else { repair_genesis_store(network, shard, path) }
}

fn list_earlier_generation_ids(network: &Network) -> Vec<Digest> {
    (0..network.get_generation())
        .map(|generation| network.compute_earlier_generation_id(generation))
        .collect()
}

/// Reads the whole genesis store, and builds it again if it is missing, damaged or from before a restore.
pub fn repair_genesis_store(network: &Arc<Network>, shard: ShardId, path: &Path) -> Result<()> {
    // Validators of one shard may share `path` and start together.
    let lock_path = path.with_added_extension("lock");
    let lock_file = || {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let file = File::create(&lock_path)?;
        file.lock().map(|()| file)
    };
    let _lock = lock_file().with_context(|| format!("cannot lock {}", lock_path.display()))?;
    if is_present(path)? {
        let is_built_for = |id| {
            !matches!(
                mojave_storage::verify_genesis_store(path, id, shard),
                Err(StorageError::WrongGenesisStore { .. })
            )
        };
        match mojave_storage::verify_genesis_store(path, network.compute_generation_id(), shard) {
            Err(StorageError::WrongGenesisStore { .. })
                if list_earlier_generation_ids(network).into_iter().any(is_built_for) => {}
            Err(error @ StorageError::UnusableGenesisStore { .. }) => tracing::warn!(%error),
            result => return Ok(result?),
        }
        remove_directory(path)?;
    }
    tracing::info!(%shard, path = %path.display(), "building the genesis store");
    let partial_path = path.with_added_extension("partial");
    build_genesis_store(network, shard, &partial_path)?;
    rename_directory(&partial_path, path)
}

/// The new name is durable when it returns.
pub fn rename_directory(partial_path: &Path, path: &Path) -> Result<()> {
    let rename = || {
        std::fs::rename(partial_path, path)?;
        File::open(path.join(".."))?.sync_all()
    };
    rename().with_context(|| format!("cannot create {}", path.display()))
}

/// Opens the data directory of validator `id`. If that needs the genesis store, it repairs a damaged one.
pub(crate) fn open_data_directory(
    network: &Arc<Network>,
    id: ValidatorId,
    data_directory: &Path,
    genesis_store: &Path,
    on_durable: impl Fn() + Clone + Send + Sync + 'static,
    should_delete: &mut mojave_storage::DeletionCheck<'_>,
) -> Result<DataDirectory> {
    build_missing_genesis_store(network, id.shard, genesis_store)?;
    let mut open = || {
        mojave_storage::open_with_deletion_check(
            data_directory,
            genesis_store,
            network.compute_generation_id(),
            id,
            Box::new(on_durable.clone()),
            should_delete,
        )
    };
    match open() {
        Err(StorageError::UnusableGenesisStore { .. }) => {
            repair_genesis_store(network, id.shard, genesis_store)?
        }
        Err(error @ (StorageError::WrongOwner { .. } | StorageError::WrongGenesisStore { .. }))
            if network.get_generation() > 0 =>
        {
            // A new member may have waited for its handover during the restore.
            let generation_ids = list_earlier_generation_ids(network);
            if matches!(error, StorageError::WrongOwner { .. })
                && !mojave_storage::discard_unused_directory(data_directory, &generation_ids, id)?
            {
                return Err(error).context("genesis.json has a restore; if this host has missed it, delete its data directories and genesis stores");
            }
            repair_genesis_store(network, id.shard, genesis_store)?
        }
        result => return Ok(result?),
    }
    Ok(open()?)
}

/// Writes the first-start record, which states that validator `id` has never signed anything.
pub fn initialize_data_directory(
    network: &Network,
    id: ValidatorId,
    data_directory: &Path,
    genesis_store: &Path,
) -> Result<()> {
    mojave_storage::initialize(data_directory, genesis_store, network.compute_generation_id(), id)
        .with_context(|| format!("cannot initialize validator {id}"))
}

/// Initializes `data_directory`, which may be a mount point, unless that is done. It resumes an interrupted call.
pub fn initialize_missing_data_directory(
    network: &Network,
    id: ValidatorId,
    data_directory: &Path,
    genesis_store: &Path,
) -> Result<()> {
    match initialize_data_directory(network, id, data_directory, genesis_store) {
        Err(error)
            if matches!(error.downcast_ref(), Some(mojave_storage::StorageError::AlreadyInitialized(_))) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Deletes `path` if it exists.
pub fn remove_directory(path: &Path) -> Result<()> {
    let result = if is_present(path)? { std::fs::remove_dir_all(path) } else { Ok(()) };
    result.with_context(|| format!("cannot delete {}", path.display()))
}

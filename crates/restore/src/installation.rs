//! Replaces a host's genesis and data directories. A crash at any step leaves a host on which the restore can be repeated.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use mojave_execution::{Replay, RestoredShard};
use mojave_node::deployment::HostDirectory;
use mojave_node::{remove_directory, rename_directory};
use mojave_types::{Network, ShardId, ValidatorId};

/// The temporary directory of a restore. It keeps a second one off the host.
pub struct Workspace {
    path: PathBuf,
    _lock: File,
}

impl Workspace {
    pub fn create(directory: &Path) -> Result<Self> {
        let lock = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another restore or snapshot is running in {}", directory.display())
            }
            result => result.with_context(|| format!("cannot lock {}", directory.display()))?,
        }
        let path = directory.join("restore.partial");
        remove_directory(&path)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        // The next restore deletes what is left.
        _ = remove_directory(&self.path);
    }
}

fn write_shard_store(path: &Path, network: &Network, replay: &Replay, shard: ShardId) -> Result<()> {
    let position = mojave_consensus::encode_first_position(network);
    let RestoredShard { certificate, mut rows, live_partitions, watermark_ms } =
        replay.build_shard(shard, network.get_first_epoch(), position.clone());
    rows.extend(certificate.map(|certificate| {
        mojave_sync::build_flush_row(certificate, position, live_partitions, watermark_ms)
    }));
    Ok(mojave_storage::write_genesis_store(path, network.compute_generation_id(), shard, rows)?)
}

/// Gives `validators` the state of `replay`, and keeps their old directories under other names.
pub fn install_state(
    directory: &HostDirectory,
    workspace: &Workspace,
    network: &Network,
    replay: &Replay,
    validators: &[ValidatorId],
) -> Result<()> {
    let get_store_path = |shard| workspace.get_path(&format!("shard-{shard}"));
    let get_path = |id, extension: &str| directory.get_data_directory(id).with_added_extension(extension);
    let old_extension = format!("before-restore-{}", network.get_generation());
    for shard in validators.iter().map(|id| id.shard).collect::<BTreeSet<_>>() {
        write_shard_store(&get_store_path(shard), network, replay, shard)?;
    }
    for &id in validators {
        let old_path = get_path(id, &old_extension);
        ensure!(
            !old_path.exists() || !directory.get_data_directory(id).exists(),
            "{} exists; move it away",
            old_path.display()
        );
        remove_directory(&get_path(id, "partial"))?;
        mojave_node::initialize_data_directory(
            network,
            id,
            &get_path(id, "partial"),
            &get_store_path(id.shard),
        )?;
    }
    // From here on, no old directory can start.
    mojave_node::save_genesis(directory.get_genesis_path(), &network.genesis)?;
    for &id in validators {
        let path = directory.get_data_directory(id);
        // It names the old generation, and is built again when an empty disk needs it.
        remove_directory(&directory.get_genesis_store(id.shard))?;
        if path.exists() {
            rename_directory(&path, &get_path(id, &old_extension))?;
        }
        rename_directory(&get_path(id, "partial"), &path)?;
    }
    Ok(())
}

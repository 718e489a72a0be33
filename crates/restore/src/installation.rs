//! Replaces a host's genesis and data directories. A crash at any step leaves a host on which the restore can be repeated.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use mojave_node::deployment::HostDirectory;
use mojave_node::{remove_directory, rename_directory};
use mojave_types::{Network, ShardId, ValidatorId};

use crate::disk_reserve::DiskReserve;

/// The start of the name of a replaced data directory.
const BACKUP_PREFIX: &str = "before-restore-";
const STAGING_NAME: &str = "restore.partial";
/// A data directory without this file counts as lost.
const IDENTITY_NAME: &str = "identity";
/// With these and a path, this executable must call [`delete_after_input`].
pub const CLEANUP_ARGUMENTS: [&str; 3] = ["restore", "cleanup", "--directory"];

/// Deletes the workspace in `directory` at the end of standard input. A service manager sends its signal to this process too.
pub fn delete_after_input(directory: &Path) -> Result<()> {
    let _ignored_signals = mojave_node::Interrupt::install()?;
    _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    remove_directory(&directory.join(STAGING_NAME))
}

/// The temporary directory of a restore. It keeps a second one off the host.
pub struct Workspace {
    path: PathBuf,
    /// A failed write ends this process without a destructor, and running validators may need the space. So another process
    /// deletes the directory, and holds the lock until then.
    cleanup_process: Child,
    /// It is set while validators may run.
    pub reserve: Option<Arc<DiskReserve>>,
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
        let path = directory.join(STAGING_NAME);
        remove_directory(&path)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(CLEANUP_ARGUMENTS).arg(directory).stdin(Stdio::piped()).stdout(lock).process_group(0);
        Ok(Self {
            path,
            cleanup_process: command.spawn().context("cannot start the cleanup process")?,
            reserve: None,
        })
    }

    /// Returns where the state of `shard` awaits its installation.
    pub fn get_store_path(&self, shard: ShardId) -> PathBuf {
        self.get_path(&format!("shard-{shard}"))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        // The wait closes its input. The next restore deletes what is left.
        _ = self.cleanup_process.wait();
    }
}

/// Returns `get_path` of the first name for the backup of `generation` that is not in use.
fn find_backup_path(generation: usize, get_path: impl Fn(String) -> PathBuf) -> Result<PathBuf> {
    let (mut path, mut copy_number) = (get_path(format!("{BACKUP_PREFIX}{generation}")), 1);
    while path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        copy_number += 1;
        path = get_path(format!("{BACKUP_PREFIX}{generation}.{copy_number}"));
    }
    Ok(path)
}

/// A new data directory, on the file system of the one that it replaces.
struct StagedDirectory {
    data_path: PathBuf,
    /// Inside `data_path` if that cannot or must not be renamed, and otherwise beside it.
    path: PathBuf,
}

impl StagedDirectory {
    fn create(data_path: PathBuf) -> Result<Self> {
        let (inner_path, outer_path) =
            (data_path.join(STAGING_NAME), data_path.with_added_extension("partial"));
        remove_directory(&inner_path)?;
        remove_directory(&outer_path)?;
        let is_fixed = || match std::fs::symlink_metadata(&data_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
            Ok(metadata) => {
                std::fs::create_dir(&inner_path)?;
                if metadata.is_symlink() {
                    return Ok(true);
                }
                // Unlike a comparison of devices, this also detects a bind mount.
                match std::fs::rename(&inner_path, &outer_path) {
                    Err(error) if error.kind() == ErrorKind::CrossesDevices => Ok(true),
                    result => result.map(|()| false),
                }
            }
        };
        let is_fixed = is_fixed().with_context(|| format!("cannot write to {}", data_path.display()))?;
        Ok(Self { data_path, path: if is_fixed { inner_path } else { outer_path } })
    }

    /// Returns the entries of `directory` that are replaced, with the identity first.
    fn list_replaced_names(directory: &Path) -> Result<Vec<PathBuf>> {
        let list_names =
            || std::fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().into())).collect();
        let names: std::io::Result<Vec<PathBuf>> = list_names();
        let mut names = names.with_context(|| format!("cannot list {}", directory.display()))?;
        names.retain(|name| match &*name.to_string_lossy() {
            STAGING_NAME | "lost+found" => false,
            name => !name.starts_with(BACKUP_PREFIX),
        });
        names.sort_by_key(|name| name != IDENTITY_NAME);
        Ok(names)
    }

    /// Keeps the old contents of the data directory under the name of a backup.
    fn install(&self, generation: usize) -> Result<()> {
        let Self { data_path, path, .. } = self;
        if !path.starts_with(data_path) {
            // An empty one needs no backup.
            _ = std::fs::remove_dir(data_path);
            if data_path.try_exists().with_context(|| format!("cannot read {}", data_path.display()))? {
                rename_directory(
                    data_path,
                    &find_backup_path(generation, |name| data_path.with_added_extension(name))?,
                )?;
            }
            return rename_directory(path, data_path);
        }
        let backup_path = find_backup_path(generation, |name| data_path.join(name))?;
        std::fs::create_dir(&backup_path)
            .with_context(|| format!("cannot create {}", backup_path.display()))?;
        let move_entry = |source: &Path, destination: &Path, name: &Path| {
            let result = std::fs::rename(source.join(name), destination.join(name)).and_then(|()| {
                [destination, source].into_iter().try_for_each(|path| File::open(path)?.sync_all())
            });
            result.with_context(|| {
                format!("cannot move {} to {}", source.join(name).display(), destination.display())
            })
        };
        Self::list_replaced_names(data_path)?
            .iter()
            .try_for_each(|name| move_entry(data_path, &backup_path, name))?;
        Self::list_replaced_names(path)?
            .iter()
            .rev()
            .try_for_each(|name| move_entry(path, data_path, name))?;
        remove_directory(path)
    }
}

/// Makes `directory` that of a host of the copy `network` with empty disks, and keeps its old directories under other names.
///
/// A connection needs equal network ids, so the next plan would not reach a host that has failed under its former one.
pub fn adopt_copied_network(
    directory: &HostDirectory,
    network: &Network,
    validators: &[ValidatorId],
) -> Result<()> {
    for &id in validators {
        let staged = StagedDirectory::create(directory.get_data_directory(id))?;
        std::fs::create_dir_all(&staged.path)
            .with_context(|| format!("cannot create {}", staged.path.display()))?;
        remove_directory(&directory.get_genesis_store(id.shard))?;
        staged.install(network.get_generation())?;
    }
    mojave_node::save_genesis(directory.get_genesis_path(), &network.genesis)
}

/// Gives `validators` the state at [`Workspace::get_store_path`], and keeps their old directories under other names.
pub fn install_stores(
    directory: &HostDirectory,
    workspace: &Workspace,
    network: &Network,
    validators: &[ValidatorId],
) -> Result<()> {
    let mut staged_directories = Vec::new();
    for &id in validators {
        let staged = StagedDirectory::create(directory.get_data_directory(id))?;
        mojave_node::initialize_data_directory(
            network,
            id,
            &staged.path,
            &workspace.get_store_path(id.shard),
        )?;
        staged_directories.push((id, staged));
    }
    // From here on, no old directory can start.
    mojave_node::save_genesis(directory.get_genesis_path(), &network.genesis)?;
    for (id, staged) in staged_directories {
        // It names the old generation, and is built again when an empty disk needs it.
        remove_directory(&directory.get_genesis_store(id.shard))?;
        staged.install(network.get_generation())?;
    }
    Ok(())
}

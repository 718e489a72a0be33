//! The files of a test network.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use mojave_client::KeyFile;
use mojave_node::Marker;
use mojave_node::deployment::{HostDirectory, TestNetwork};
use mojave_types::{Network, ShardId, ValidatorId, WALLET_ROW_BYTES};
use rayon::prelude::*;

use super::host;
use crate::Console;

/// Threads of an interrupted genesis may create files while their directory is being deleted.
const DELETE_ATTEMPT_COUNT: usize = 5;

pub struct NetworkDirectory {
    pub paths: HostDirectory,
    is_deleted_on_drop: bool,
}

impl NetworkDirectory {
    /// Returns a directory that is never deleted.
    pub fn new(root: &Path) -> Result<Self> {
        let root = std::path::absolute(root).with_context(|| format!("invalid path {}", root.display()))?;
        Ok(Self { paths: HostDirectory(root), is_deleted_on_drop: false })
    }

    /// Creates a directory in `parent` that is deleted on drop. The default parent is the system's temporary
    /// directory, or the current directory if that one is in memory, where fsync would cost nothing.
    pub fn create_temporary(parent: Option<&Path>) -> Result<Self> {
        let default =
            Some(std::env::temp_dir()).filter(|path| !host::is_in_memory(path)).unwrap_or(".".into());
        let parent = parent.unwrap_or(&default);
        let created = fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix("mojave-run-").tempdir_in(parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let mut directory = Self::new(&created.keep())?;
        directory.is_deleted_on_drop = true;
        Ok(directory)
    }

    /// Cancels the deletion of a temporary directory.
    pub fn keep(&mut self) {
        self.is_deleted_on_drop = false;
    }

    pub fn get_root(&self) -> &Path {
        &self.paths.0
    }

    /// `role` is `registrar`, `treasury`, `operator` or `planner`.
    pub fn get_role_key_path(&self, role: &str) -> PathBuf {
        self.get_root().join(format!("keys/{role}.key"))
    }

    pub fn load_role_key(&self, role: &str) -> Result<KeyFile> {
        Ok(KeyFile::load(self.get_role_key_path(role))?)
    }

    pub fn get_backup_path(&self, id: ValidatorId) -> PathBuf {
        self.paths.get_data_directory(id).with_file_name("backup")
    }

    pub fn get_log_path(&self, process_name: &str) -> PathBuf {
        self.get_root().join(format!("logs/{process_name}.log"))
    }

    pub fn get_archive_path(&self) -> PathBuf {
        self.get_root().join("archive")
    }

    pub fn get_recording_path(&self) -> PathBuf {
        self.get_root().join("recording")
    }

    /// Writes the role keys, and the key and the initial state of each of `validators`. Genesis is written last,
    /// so a directory that has it is complete. It replaces the files of an interrupted call.
    pub fn populate(&self, derived: TestNetwork, validators: &[ValidatorId], console: Console) -> Result<()> {
        let network = &Arc::new(derived.network);
        let root = self.get_root().display();
        fs::create_dir_all(self.get_root()).with_context(|| format!("cannot create {root}"))?;
        let (_lock, marker) = (self.lock()?, Marker::for_initialization(self.get_root()));
        let is_interrupted = marker.exists()? && !self.paths.get_genesis_path().try_exists()?;
        ensure!(
            is_interrupted || fs::read_dir(self.get_root())?.next().is_none(),
            "{root} is not empty; delete it or choose another"
        );
        marker.create("the network in this directory is not complete")?;
        for path in ["keys", "logs", "genesis-stores", "validators"].map(|name| self.get_root().join(name)) {
            if path.exists() {
                fs::remove_dir_all(&path)?;
            }
            fs::create_dir(path)?;
        }
        for (role, account, secret_key) in derived.role_keys {
            KeyFile { account, secret_key }.save(self.get_role_key_path(role))?;
        }
        self.build_genesis_stores(network, validators.iter().map(|id| id.shard).collect(), console)?;
        validators.par_iter().try_for_each(|id| {
            derived.validator_keys[id.shard.index()][id.index.index()].save(self.paths.get_key_path(*id))?;
            let genesis_store = self.paths.get_genesis_store(id.shard);
            mojave_node::initialize_data_directory(
                network,
                *id,
                &self.paths.get_data_directory(*id),
                &genesis_store,
            )
        })?;
        mojave_node::save_genesis(self.paths.get_genesis_path(), &network.genesis)?;
        marker.remove()
    }

    /// Keeps other launchers out until the result is dropped.
    pub(super) fn lock(&self) -> Result<fs::File> {
        let root = self.get_root().display();
        let lock = fs::File::open(self.get_root()).with_context(|| format!("cannot open {root}"))?;
        ensure!(lock.try_lock().is_ok(), "the network in {root} is already running");
        Ok(lock)
    }

    fn build_genesis_stores(
        &self,
        network: &Arc<Network>,
        shards: BTreeSet<ShardId>,
        console: Console,
    ) -> Result<()> {
        let expected_bytes =
            estimate_genesis_bytes(network) / network.shard_count() as u64 * shards.len() as u64;
        let free_bytes = host::get_free_bytes(self.get_root())?;
        ensure!(
            free_bytes > expected_bytes,
            "the genesis state needs {}, but {} has only {} free",
            HumanBytes(expected_bytes),
            self.get_root().display(),
            HumanBytes(free_bytes)
        );
        console.progress.show_stage("Writing the genesis state");
        let jobs: Vec<_> =
            shards.iter().map(|shard| (*shard, self.paths.get_genesis_store(*shard))).collect();
        let network = network.clone();
        let build_all = move || {
            jobs.par_iter()
                .try_for_each(|(shard, path)| mojave_node::build_genesis_store(&network, *shard, path))
        };
        console.run_interruptibly(build_all, || {
            let written_bytes = HumanBytes(host::measure_disk_usage(&self.get_root().join("genesis-stores")));
            console.progress.show_detail(&format!("{written_bytes} of about {}", HumanBytes(expected_bytes)));
        })?
    }
}

impl Drop for NetworkDirectory {
    fn drop(&mut self) {
        if self.is_deleted_on_drop {
            (0..DELETE_ATTEMPT_COUNT).find(|_| fs::remove_dir_all(self.get_root()).is_ok());
        }
    }
}

fn estimate_genesis_bytes(network: &Network) -> u64 {
    network.genesis.population.as_ref().map_or(0, |population| {
        let extras = population.promoter_accounts.iter().map(|account| u64::from(account.extra_wallet_count));
        (u64::from(population.wallet_count) + extras.sum::<u64>()) * WALLET_ROW_BYTES
    })
}

/// Copies a data directory that no process is changing. Table files are immutable, so they are linked.
pub fn copy_data_directory(source: &Path, destination: &Path) -> Result<()> {
    let copy = || -> Result<()> {
        for entry in walkdir::WalkDir::new(source) {
            let entry = entry?;
            let target = destination.join(entry.path().strip_prefix(source)?);
            if entry.file_type().is_dir() {
                fs::create_dir_all(&target)?;
            } else if entry.path().extension().is_some_and(|extension| extension == "sst") {
                fs::hard_link(entry.path(), &target)?;
            } else {
                fs::copy(entry.path(), &target)?;
            }
        }
        Ok(())
    };
    copy().with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

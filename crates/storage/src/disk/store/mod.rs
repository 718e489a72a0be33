//! The state store on disk: the current database, its checkpoints, and the replacement that state sync changes.

mod database;
mod genesis;
mod manifest;
mod options;
mod pacing;
mod readers;
mod table_writer;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use mojave_crypto::Digest;
use mojave_sync::{CheckpointId, DamagePolicy, RowStore, StateStore};
use mojave_types::storage::{ChangeSet, Partition, SharedReader, StateReader, Watermarks};

use self::database::Database;
pub use self::genesis::{GenesisStore, verify_genesis_store, write_genesis_store};
use self::options::Expiry;
use self::readers::{CheckpointReader, OpenCheckpoints};
use super::error::{Context, Failure, Result, StorageError, UNPOISONED};
use super::files;

/// The file that names the current database.
const CURRENT_NAME: &str = "current";
const DATABASES_NAME: &str = "databases";
const GENESIS_DATABASE_NAME: &str = "genesis";
const CHECKPOINTS_NAME: &str = "checkpoints";
/// A file in each checkpoint. It is written last and removed first, so a checkpoint without it is incomplete.
const LABEL_NAME: &str = "label";

/// Prepares the removal of a database's files. A scan that is still running keeps its tables open.
fn close_database(database: Arc<Database>) {
    database.stop_compactions();
}

/// RocksDB does not open a database without its file `CURRENT`, so a partial removal is never taken for a database.
fn remove_database(path: &Path) -> Result<()> {
    if files::is_present(path)? && std::fs::metadata(path).context("inspect", path)?.is_dir() {
        files::remove_path(&path.join("CURRENT"))?;
    }
    files::remove_path(path)
}

pub struct DiskStore {
    path: PathBuf,
    current: RwLock<Arc<Database>>,
    replacement: Mutex<Option<Arc<Database>>>,
    open_checkpoints: Arc<OpenCheckpoints>,
    failure: Failure,
}

impl DiskStore {
    pub fn create(path: &Path, genesis_tables: &[PathBuf]) -> Result<()> {
        for directory in [path, &path.join(DATABASES_NAME), &path.join(CHECKPOINTS_NAME)] {
            files::create_directory(directory)?;
        }
        let database_path = path.join(DATABASES_NAME).join(GENESIS_DATABASE_NAME);
        Database::open(&database_path, true, Failure::default())?.link_tables(genesis_tables)?;
        files::write_value(&path.join(CURRENT_NAME), GENESIS_DATABASE_NAME)
    }

    pub fn open(path: &Path, identity_path: PathBuf) -> Result<Self> {
        let failure = Failure { identity_path: Some(identity_path) };
        let name: String = files::read_value(&path.join(CURRENT_NAME))?;
        let current = Database::open(&path.join(DATABASES_NAME).join(name), false, failure.clone())?;
        // RocksDB takes a truncated MANIFEST for a crash, and opens an earlier state.
        if mojave_sync::is_unfinished_replacement(&current) {
            return Err(StorageError::damaged(current.get_path(), "it lacks the end of its state sync"));
        }
        let store = Self {
            path: path.to_owned(),
            current: RwLock::new(Arc::new(current)),
            replacement: Mutex::default(),
            open_checkpoints: Arc::new(OpenCheckpoints::new(failure.clone())),
            failure,
        };
        files::create_directory(&path.join(CHECKPOINTS_NAME))?;
        store.read_labels()?;
        Ok(store)
    }

    fn get_current(&self) -> Arc<Database> {
        self.current.read().expect(UNPOISONED).clone()
    }

    fn lock_replacement(&self) -> MutexGuard<'_, Option<Arc<Database>>> {
        self.replacement.lock().expect(UNPOISONED)
    }

    fn get_checkpoint_path(&self, id: CheckpointId) -> PathBuf {
        self.path.join(CHECKPOINTS_NAME).join(format!("{:016x}", id.0))
    }

    fn check_opened_checkpoint<T>(&self, result: Result<T>) -> Option<T> {
        if let Err(error @ StorageError::Damaged { .. }) = &result {
            tracing::warn!(%error, "a checkpoint cannot be served");
            return None;
        }
        Some(self.failure.check(result))
    }

    /// Returns the complete checkpoints and removes the others.
    fn read_labels(&self) -> Result<Vec<(CheckpointId, Vec<u8>)>> {
        let directory = self.path.join(CHECKPOINTS_NAME);
        let mut labels = Vec::new();
        for name in files::list_names(&directory)? {
            let path = directory.join(&name);
            match (u64::from_str_radix(&name, 16), files::read_value(&path.join(LABEL_NAME))) {
                (Ok(id), Ok(label)) => labels.push((CheckpointId(id), label)),
                (Err(_), _) | (_, Err(StorageError::Damaged { .. })) => files::remove_path(&path)?,
                (_, Err(error)) => return Err(error),
            }
        }
        Ok(labels)
    }

    /// Removes every database but the current one and `kept_path`.
    fn remove_other_databases(&self, kept_path: Option<&Path>) -> Result<()> {
        let directory = self.path.join(DATABASES_NAME);
        let current = self.get_current();
        let paths = files::list_names(&directory)?.into_iter().map(|name| directory.join(name));
        paths
            .filter(|path| path != current.get_path() && Some(path.as_path()) != kept_path)
            .try_for_each(|path| remove_database(&path))
    }

    fn open_replacement_database(&self, path: &Path) -> Result<Database> {
        self.remove_other_databases(Some(path))?;
        match Database::open(path, false, self.failure.clone()) {
            // It does not exist, or a crash interrupted its removal.
            Err(StorageError::Damaged { .. }) => {
                remove_database(path)?;
                self.get_current().create_checkpoint(path)?;
                Database::open(path, false, self.failure.clone())
            }
            result => result,
        }
    }
}

impl StateReader for DiskStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.current.read().expect(UNPOISONED).get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.get_current().scan(start, end, visit);
    }

    fn try_scan(
        &self,
        start: &[u8],
        end: &[u8],
        max_skipped_count: u64,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> bool {
        self.get_current().try_scan(start, end, max_skipped_count, visit)
    }
}

impl RowStore for DiskStore {
    fn ingest(&self, runs: Vec<Box<dyn ChangeSet>>) {
        self.get_current().ingest(runs);
    }
}

impl StateStore for DiskStore {
    fn delete_partitions(&self, partitions: &[Partition]) {
        self.failure.check(self.get_current().delete_partitions(partitions));
    }

    fn allow_expiry(&self, live_partitions: &[Partition], watermarks: &Watermarks) {
        self.get_current().set_expiry(Expiry {
            live_partitions: live_partitions.into(),
            watermarks: Arc::new(watermarks.clone()),
        });
    }

    fn set_flush_urgency(&self, is_urgent: bool) {
        self.get_current().flush_urgency.set(is_urgent);
    }

    fn create_checkpoint(&self, id: CheckpointId, label: &[u8]) {
        let path = self.get_checkpoint_path(id);
        self.failure.check(self.get_current().create_checkpoint(&path));
        self.failure.check(files::write_value(&path.join(LABEL_NAME), label));
    }

    fn ingest_with_checkpoint(&self, mut rows: Box<dyn ChangeSet>, id: CheckpointId, label: &[u8]) {
        let path = self.get_checkpoint_path(id);
        self.failure.check(self.get_current().ingest_with_checkpoint(rows.as_mut(), &path));
        self.failure.check(files::write_value(&path.join(LABEL_NAME), label));
    }

    fn list_checkpoints(&self) -> Vec<(CheckpointId, Vec<u8>)> {
        self.failure.check(self.read_labels())
    }

    fn open_checkpoint(&self, id: CheckpointId) -> Option<SharedReader> {
        let path = self.get_checkpoint_path(id);
        self.check_opened_checkpoint(self.open_checkpoints.open_database(&path))?;
        Some(Arc::new(CheckpointReader { checkpoints: self.open_checkpoints.clone(), path }))
    }

    fn open_uncached_checkpoint(&self, id: CheckpointId, policy: DamagePolicy) -> Option<SharedReader> {
        let result = self.open_checkpoints.open_uncached_database(&self.get_checkpoint_path(id), policy);
        Some(Arc::new(self.check_opened_checkpoint(result)?))
    }

    fn delete_checkpoint(&self, id: CheckpointId) {
        let path = self.get_checkpoint_path(id);
        self.open_checkpoints.close_database(&path);
        self.failure
            .check(files::remove_path(&path.join(LABEL_NAME)).and_then(|()| files::remove_path(&path)));
    }

    fn open_replacement(&self, id: &Digest) -> Arc<dyn RowStore> {
        let mut replacement = self.lock_replacement();
        let mut path = self.path.join(DATABASES_NAME).join(id.to_string());
        // A truncated MANIFEST can return the current database to the state from which it was copied.
        if path == self.get_current().get_path() {
            path.set_extension("next");
        }
        if let Some(previous) = replacement.take_if(|previous| previous.get_path() != path) {
            close_database(previous);
        }
        replacement
            .get_or_insert_with(|| Arc::new(self.failure.check(self.open_replacement_database(&path))))
            .clone()
    }

    fn commit_replacement(&self) {
        let mut replacement = self.lock_replacement();
        let database = replacement.take().expect("the replacement must be open");
        let name = database.get_path().file_name().unwrap_or_default().to_string_lossy();
        self.failure.check(files::write_value(&self.path.join(CURRENT_NAME), name.as_ref()));
        let previous = std::mem::replace(&mut *self.current.write().expect(UNPOISONED), database);
        close_database(previous);
        self.failure.check(self.remove_other_databases(None));
    }

    fn discard_replacement(&self) {
        let mut replacement = self.lock_replacement();
        if let Some(previous) = replacement.take() {
            close_database(previous);
        }
        self.failure.check(self.remove_other_databases(None));
    }
}

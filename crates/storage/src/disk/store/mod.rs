//! The state store on disk: the current database, its checkpoints, and the replacement that state sync fills.

mod database;
mod options;
mod pacing;
mod table_writer;
mod tables;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use mojave_crypto::Digest;
use mojave_sync::{CheckpointId, RowStore, StateStore};
use mojave_types::storage::{ChangeSet, Partition, SharedReader, StateReader};

use self::database::Database;
use self::options::Expiry;
pub use self::tables::{list_genesis_tables, write_genesis_store};
use super::error::{Result, StorageError, stop_process};
use super::files;

/// The file that names the current database.
const CURRENT_NAME: &str = "current";
const DATABASES_NAME: &str = "databases";
const GENESIS_DATABASE_NAME: &str = "genesis";
const CHECKPOINTS_NAME: &str = "checkpoints";
/// A file in each checkpoint. It is written last and removed first, so a checkpoint without it is incomplete.
const LABEL_NAME: &str = "label";
const UNPOISONED: &str = "no thread panics while it holds the lock";

/// Stops the process on an error.
#[derive(Clone, Default)]
struct Failure {
    identity_path: Option<PathBuf>,
}

impl Failure {
    /// Opening does not read every block, so damage also removes the first-start record. The next start then
    /// finds a lost disk instead of failing on the same block again.
    fn check<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            if let (StorageError::Damaged { .. }, Some(path)) = (&error, &self.identity_path) {
                let _ = files::remove_path(path);
            }
            stop_process(&error)
        })
    }
}

/// Prepares the removal of a database's files. A scan that is still running keeps its tables open.
fn close_database(database: Arc<Database>) {
    database.stop_compactions();
}

pub struct DiskStore {
    path: PathBuf,
    current: RwLock<Arc<Database>>,
    replacement: Mutex<Option<Arc<Database>>>,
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
        let store = Self {
            path: path.to_owned(),
            current: RwLock::new(Arc::new(current)),
            replacement: Mutex::default(),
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
            .try_for_each(|path| files::remove_path(&path))
    }

    fn open_replacement_database(&self, path: &Path) -> Result<Database> {
        assert!(path != self.get_current().get_path(), "a store cannot be replaced by its own snapshot");
        self.remove_other_databases(Some(path))?;
        match Database::open(path, true, self.failure.clone()) {
            // A crash interrupted its removal.
            Err(StorageError::Damaged { .. }) => {
                files::remove_path(path)?;
                Database::open(path, true, self.failure.clone())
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

    fn allow_expiry(&self, live_partitions: &[Partition], watermark_ms: u64) {
        self.get_current().set_expiry(Expiry { live_partitions: live_partitions.into(), watermark_ms });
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
        match Database::open_checkpoint(&self.get_checkpoint_path(id), self.failure.clone()) {
            Err(error @ StorageError::Damaged { .. }) => {
                tracing::warn!(%error, "a checkpoint cannot be served");
                None
            }
            result => Some(Arc::new(self.failure.check(result))),
        }
    }

    fn delete_checkpoint(&self, id: CheckpointId) {
        let path = self.get_checkpoint_path(id);
        self.failure
            .check(files::remove_path(&path.join(LABEL_NAME)).and_then(|()| files::remove_path(&path)));
    }

    fn open_replacement(&self, id: &Digest) -> Arc<dyn RowStore> {
        let path = self.path.join(DATABASES_NAME).join(id.to_string());
        let mut replacement = self.lock_replacement();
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

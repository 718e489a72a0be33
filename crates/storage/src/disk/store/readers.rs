//! Readers of checkpoints. Only the recently used ones are open, which bounds their file descriptors.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use mojave_sync::DamagePolicy;
use mojave_types::storage::StateReader;

use super::database::Database;
use crate::disk::error::{Failure, Result, UNPOISONED};

const MAX_OPEN_CHECKPOINT_COUNT: usize = 12;

pub struct OpenCheckpoints {
    /// The most recently used one is first.
    databases: Mutex<VecDeque<(PathBuf, Arc<Database>)>>,
    failure: Failure,
}

impl OpenCheckpoints {
    pub fn new(failure: Failure) -> Self {
        Self { databases: Mutex::default(), failure }
    }

    pub fn open_database(&self, path: &Path) -> Result<Arc<Database>> {
        self.find_or_open(&mut self.databases.lock().expect(UNPOISONED), path)
    }

    /// It holds the lock, since another opening of the checkpoint of one table would replace the files of its database.
    pub fn open_uncached_database(&self, path: &Path, policy: DamagePolicy) -> Result<Database> {
        let mut databases = self.databases.lock().expect(UNPOISONED);
        self.find_or_open(&mut databases, path)?.reopen_uncached(policy)
    }

    fn find_or_open(
        &self,
        databases: &mut VecDeque<(PathBuf, Arc<Database>)>,
        path: &Path,
    ) -> Result<Arc<Database>> {
        let index = databases.iter().position(|(open_path, _)| open_path == path);
        let (path, database) = match index.and_then(|index| databases.remove(index)) {
            Some(entry) => entry,
            None => (path.to_owned(), Arc::new(Database::open_checkpoint(path, self.failure.clone())?)),
        };
        databases.push_front((path, database.clone()));
        databases.truncate(MAX_OPEN_CHECKPOINT_COUNT);
        Ok(database)
    }

    pub fn close_database(&self, path: &Path) {
        self.databases.lock().expect(UNPOISONED).retain(|(open_path, _)| open_path != path);
    }
}

pub struct CheckpointReader {
    pub checkpoints: Arc<OpenCheckpoints>,
    pub path: PathBuf,
}

impl CheckpointReader {
    fn open_database(&self) -> Arc<Database> {
        self.checkpoints.failure.check(self.checkpoints.open_database(&self.path))
    }
}

impl StateReader for CheckpointReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.open_database().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.open_database().scan(start, end, visit);
    }
}

//! A simulated disk for tests and the simulator. The test decides when a sync completes and when power is lost.

mod archive;
mod log;
mod reads;
mod store;
mod volumes;

use std::sync::{Arc, Mutex, MutexGuard};

use mojave_types::storage::{ChangeSet, DiskCondition};
use mojave_types::volume::SharedVolumeStore;

pub use archive::MemoryArchive;
pub use log::MemoryLog;
pub use reads::ReadCounts;
pub use store::MemoryStore;

/// The handles of one validator process. They must be dropped at a crash.
pub struct MemoryDirectory {
    pub condition: DiskCondition,
    pub log: MemoryLog,
    pub store: Arc<MemoryStore>,
    pub archive: MemoryArchive,
    pub volumes: SharedVolumeStore,
}

/// The disk of one validator. A clone is an independent copy, such as a backup.
pub struct MemoryDisk {
    genesis: store::Rows,
    log: Shared<log::LogState>,
    store: Shared<store::StoreState>,
    archive: Shared<archive::ArchiveState>,
    volumes: Shared<volumes::Volumes>,
}

impl MemoryDisk {
    /// Returns an initialized disk whose store holds `genesis_rows`.
    pub fn new(genesis_rows: Vec<Box<dyn ChangeSet>>) -> Self {
        let mut genesis = store::Rows::default();
        store::apply_runs(&mut genesis, genesis_rows);
        Self::from_genesis(genesis, false)
    }

    fn from_genesis(genesis: store::Rows, is_lost: bool) -> Self {
        Self {
            log: Shared::new(log::LogState::new(is_lost)),
            store: Shared::new(store::StoreState::new(genesis.clone())),
            archive: Shared::default(),
            volumes: Shared::default(),
            genesis,
        }
    }

    pub fn open(&self) -> MemoryDirectory {
        MemoryDirectory {
            condition: if self.log.lock().is_lost { DiskCondition::Lost } else { DiskCondition::Intact },
            log: MemoryLog(self.log.share()),
            store: Arc::new(MemoryStore(self.store.share())),
            archive: MemoryArchive(self.archive.share()),
            volumes: Arc::new(volumes::MemoryVolumes(self.volumes.share())),
        }
    }

    /// Returns whether the log waits for [`Self::complete_sync`].
    pub fn has_pending_sync(&self) -> bool {
        self.log.lock().has_pending_sync()
    }

    /// Completes every requested sync of the log, and returns whether its durable end advanced.
    pub fn complete_sync(&self) -> bool {
        self.log.lock().complete_sync()
    }

    /// Loses every unsynced write. Open handles no longer affect this disk.
    pub fn crash(&mut self) {
        self.crash_keeping(0);
    }

    /// Like [`Self::crash`], but the first `record_count` unsynced log records had reached the disk.
    pub fn crash_keeping(&mut self, record_count: usize) {
        *self = self.clone();
        self.log.lock().lose_unsynced(record_count);
        self.archive.lock().lose_unsynced();
    }

    /// Empties the disk, so that it opens at genesis as [`DiskCondition::Lost`].
    pub fn wipe(&mut self) {
        *self = Self::from_genesis(self.genesis.clone(), true);
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self {
            genesis: self.genesis.clone(),
            log: self.log.copy(),
            store: self.store.copy(),
            archive: self.archive.copy(),
            volumes: self.volumes.copy(),
        }
    }
}

/// State that a disk shares with its handles.
#[derive(Default)]
struct Shared<T>(Arc<Mutex<T>>);

impl<T: Clone> Shared<T> {
    fn new(state: T) -> Self {
        Self(Arc::new(Mutex::new(state)))
    }

    fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }

    fn share(&self) -> Self {
        Self(self.0.clone())
    }

    fn copy(&self) -> Self {
        Self::new(self.lock().clone())
    }
}

//! Initializes, locks and opens a data directory, and resets one that is empty or damaged.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_sync::StateStore;
use mojave_types::storage::{BlockArchive, DiskCondition, Log};
use mojave_types::volume::SharedVolumeStore;
use mojave_types::{DISK_VERSION, ValidatorId};

use super::damaged_copies::{self, DamagedCopies, DeletionCheck};
use super::error::{Context, Result, StorageError};
use super::records::RecordSequence;
use super::store::{DiskStore, GenesisStore};
use super::volumes::DiskVolumes;
use super::{DiskArchive, DiskLog, files};

const IDENTITY_NAME: &str = "identity";
/// Exists while `log` and `state` are being created, and then becomes the identity.
const PENDING_IDENTITY_NAME: &str = "identity-pending";
const LOCK_NAME: &str = "lock";
const LOG_NAME: &str = "log";
const STATE_NAME: &str = "state";
const ARCHIVE_NAME: &str = "archive";
const VOLUMES_NAME: &str = "volumes";

pub struct DataDirectory {
    pub condition: DiskCondition,
    /// It holds the lock on the directory.
    pub log: DiskLog,
    pub store: Arc<dyn StateStore>,
    pub archive: DiskArchive,
    pub volumes: SharedVolumeStore,
    pub damaged_copies: Option<DamagedCopies>,
}

/// The first-start record. It is written last, so a directory that has it is complete.
#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    network_id: Digest,
    id: ValidatorId,
    /// Whether the directory replaced a lost one.
    was_reset: bool,
}

impl Identity {
    fn describe_owner(&self) -> String {
        format!("validator {} of network {}", self.id, self.network_id)
    }
}

/// Prepares the directory of a validator that has never signed anything. Never use it to replace a lost disk.
pub fn initialize(
    data_directory: impl AsRef<Path>,
    genesis_store: impl AsRef<Path>,
    network_id: Digest,
    id: ValidatorId,
) -> Result<()> {
    let path = data_directory.as_ref();
    let _lock = lock_directory(path)?;
    let has_file = |name| files::is_present(&path.join(name));
    // The log of an interrupted call is empty.
    if has_file(IDENTITY_NAME)? || (has_file(LOG_NAME)? && !has_file(PENDING_IDENTITY_NAME)?) {
        return Err(StorageError::AlreadyInitialized(path.to_owned()));
    }
    let genesis_tables = GenesisStore::open(genesis_store.as_ref(), network_id, id.shard)?.list_tables();
    start_reset(path, &Identity { network_id, id, was_reset: false })?;
    finish_reset(path, &genesis_tables)
}

/// Opens a directory. An empty or damaged one restarts from `genesis_store` as [`DiskCondition::Lost`].
/// The log's thread calls `on_durable` after each sync.
pub fn open(
    data_directory: impl AsRef<Path>,
    genesis_store: impl AsRef<Path>,
    network_id: Digest,
    id: ValidatorId,
    on_durable: Box<dyn Fn() + Send + Sync>,
) -> Result<DataDirectory> {
    open_with_deletion_check(data_directory, genesis_store, network_id, id, on_durable, &mut |_| false)
}

/// Like [`open`]. If the directory has damaged copies, it calls `should_delete` before it uses any more space.
pub fn open_with_deletion_check(
    data_directory: impl AsRef<Path>,
    genesis_store: impl AsRef<Path>,
    network_id: Digest,
    id: ValidatorId,
    on_durable: Box<dyn Fn() + Send + Sync>,
    should_delete: &mut DeletionCheck<'_>,
) -> Result<DataDirectory> {
    let path = data_directory.as_ref();
    let lock = lock_directory(path)?;
    let expected = Identity { network_id, id, was_reset: true };
    let on_durable = Arc::new(on_durable);
    let open_once = || {
        let on_durable = on_durable.clone();
        open_intact(path, genesis_store.as_ref(), &expected, lock.clone(), Box::new(move || on_durable()))
    };
    let mut directory = match open_once() {
        Err(error @ StorageError::Damaged { .. }) => {
            // The directory links the genesis tables, so the damage may be in one of them.
            let genesis = GenesisStore::open(genesis_store.as_ref(), network_id, id.shard)?;
            genesis.verify_tables()?;
            tracing::warn!(%error, "the disk is lost; restarting from genesis and recovering from peers");
            start_reset(path, &expected)?;
            let read_stored_height = || Ok(DiskArchive::open(&path.join(ARCHIVE_NAME))?.get_newest_height());
            DamagedCopies::find(path, read_stored_height, should_delete)?;
            finish_reset(path, &genesis.list_tables())?;
            open_once()?
        }
        result => result?,
    };
    let stored_height = directory.archive.get_newest_height();
    directory.damaged_copies = DamagedCopies::find(path, || Ok(stored_height), should_delete)?;
    Ok(directory)
}

/// Makes the directory a lost one if it belongs to `id` in one of `network_ids`, and its log has never had a record. Returns
/// whether it has.
pub fn discard_unused_directory(path: &Path, network_ids: &[Digest], id: ValidatorId) -> Result<bool> {
    let (lock, identity_path) = (lock_directory(path)?, path.join(IDENTITY_NAME));
    if !files::is_present(&identity_path)? {
        return Ok(false);
    }
    let identity: Identity = files::decode_body(&files::read_sealed(&identity_path)?.1, &identity_path)?;
    let is_unused = identity.id == id
        && network_ids.contains(&identity.network_id)
        && DiskLog::open(&path.join(LOG_NAME), lock.clone(), Box::new(|| {}))?.get_end().0 == 0;
    if is_unused {
        damaged_copies::move_aside(path, &[IDENTITY_NAME, LOG_NAME, STATE_NAME])?;
    }
    Ok(is_unused)
}

/// Keeps other processes out of a data directory.
pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child process shares the lock between its fork and its exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn lock_directory(path: &Path) -> Result<Arc<DirectoryLock>> {
    files::create_directory(path)?;
    let lock_path = path.join(LOCK_NAME);
    let file = File::create(&lock_path).context("create", &lock_path)?;
    match file.try_lock() {
        Ok(()) => Ok(Arc::new(DirectoryLock(file))),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.to_owned())),
        Err(TryLockError::Error(error)) => Err(error).context("lock", &lock_path),
    }
}

fn open_intact(
    path: &Path,
    genesis_store: &Path,
    expected: &Identity,
    lock: Arc<DirectoryLock>,
    on_durable: Box<dyn Fn() + Send + Sync>,
) -> Result<DataDirectory> {
    let identity_path = path.join(IDENTITY_NAME);
    let (version, body) = files::read_sealed(&identity_path)?;
    let identity: Identity = files::decode_body(&body, &identity_path)?;
    if (identity.network_id, identity.id) != (expected.network_id, expected.id) {
        return Err(StorageError::WrongOwner {
            path: path.to_owned(),
            expected: expected.describe_owner(),
            actual: identity.describe_owner(),
        });
    }
    // An intact directory needs no genesis store, but a wrong one must not go unnoticed until a disk is lost.
    match GenesisStore::open(genesis_store, expected.network_id, expected.id.shard)
        .and_then(GenesisStore::migrate)
    {
        Err(error @ (StorageError::WrongGenesisStore { .. } | StorageError::UnsupportedVersion { .. })) => {
            return Err(error);
        }
        Err(error) => tracing::warn!(%error, "continuing without the genesis store"),
        Ok(()) => {}
    }
    // This one atomic write migrates the directory. Every other file names its own version and is read in any, and
    // older releases refuse the directory before a file of this version exists in it.
    if version < DISK_VERSION {
        files::write_value(&identity_path, &identity)?;
        tracing::info!(from = version, to = DISK_VERSION, "migrated the data directory");
    }
    let log = DiskLog::open(&path.join(LOG_NAME), lock, on_durable)?;
    let store = Arc::new(DiskStore::open(&path.join(STATE_NAME), identity_path)?);
    let archive = DiskArchive::open(&path.join(ARCHIVE_NAME))?;
    let volumes = Arc::new(DiskVolumes::open(&path.join(VOLUMES_NAME))?);
    let is_lost = identity.was_reset && log.get_end().0 == 0;
    let condition = if is_lost { DiskCondition::Lost } else { DiskCondition::Intact };
    Ok(DataDirectory { condition, log, store, archive, volumes, damaged_copies: None })
}

/// Keeps the block archive and the volumes: they can be verified, and state sync would not restore them.
fn start_reset(path: &Path, identity: &Identity) -> Result<()> {
    let pending_path = path.join(PENDING_IDENTITY_NAME);
    if !files::is_present(&pending_path)? {
        damaged_copies::move_aside(path, &[IDENTITY_NAME, LOG_NAME, STATE_NAME])?;
    }
    // An interrupted reset has created whatever is here, and may have filled the disk with it.
    files::remove_path(&path.join(LOG_NAME))?;
    files::remove_path(&path.join(STATE_NAME))?;
    files::write_value(&pending_path, identity)
}

fn finish_reset(path: &Path, genesis_tables: &[PathBuf]) -> Result<()> {
    DiskStore::create(&path.join(STATE_NAME), genesis_tables)?;
    RecordSequence::create(&path.join(LOG_NAME))?;
    if !files::is_present(&path.join(ARCHIVE_NAME))? {
        RecordSequence::create(&path.join(ARCHIVE_NAME))?;
    }
    files::rename_durably(&path.join(PENDING_IDENTITY_NAME), &path.join(IDENTITY_NAME))
}

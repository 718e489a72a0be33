//! The data directory of a validator on a real file system.

mod archive;
mod block_index;
mod block_queue;
mod block_record;
mod damaged_copies;
mod directory;
mod error;
mod files;
mod log;
mod records;
mod store;
mod sync_durations;
mod system;
mod volumes;

pub use archive::DiskArchive;
pub use damaged_copies::{DamagedCopies, DeletionCheck};
pub use directory::{DataDirectory, discard_unused_directory, initialize, open, open_with_deletion_check};
pub use error::{EXIT_CODE_IO_ERROR, Result, StorageError};
pub use files::{create_directory, is_present};
pub use log::DiskLog;
#[cfg(any(test, feature = "fuzzing"))]
pub use records::fuzz_recovery::LOG_RECOVERY;
pub use store::{verify_genesis_store, write_genesis_store};
pub use sync_durations::SyncDurations;

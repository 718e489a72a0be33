//! Keeps a snapshot or a rehearsal out of the disk reserve of the validators that run beside it.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use mojave_node::deployment::HostDirectory;
use mojave_node::measure_disk_space;

use crate::progress::lock;

/// The subdirectory of a data directory that has its state.
const STATE_NAME: &str = "state";

pub struct DiskReserve {
    directory: File,
    reserve_bytes: u64,
    /// Concurrent writes would each count the same free space.
    write_lock: Mutex<()>,
}

/// Compaction deletes files meanwhile, so it skips those that it cannot measure.
fn measure_files(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

impl DiskReserve {
    /// Returns `None` if no validator of the host in `path` is on the file system of `path`.
    pub fn find(path: &Path) -> Result<Option<Self>> {
        let host = HostDirectory(path.to_owned());
        if !path.join("validators").try_exists()? {
            return Ok(None);
        }
        let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let (device, space) = (directory.metadata()?.dev(), measure_disk_space(&directory)?);
        let ids = host.list_validator_directories()?.into_iter();
        let state_paths = ids.map(|id| host.get_data_directory(id).join(STATE_NAME));
        let state_paths =
            state_paths.filter(|path| path.metadata().is_ok_and(|metadata| metadata.dev() == device));
        let reserve_bytes = state_paths.map(|path| space.compute_reserve_bytes(measure_files(&path))).max();
        Ok(reserve_bytes.map(|reserve_bytes| Self { directory, reserve_bytes, write_lock: Mutex::default() }))
    }

    /// Fails unless a quarter more than the reserve is left after a write of `size_bytes`. That margin is for compaction.
    /// The caller holds the result until it has written.
    pub fn reserve_space(&self, size_bytes: u64) -> Result<MutexGuard<'_, ()>> {
        let reservation = lock(&self.write_lock);
        let available_bytes =
            measure_disk_space(&self.directory).context("cannot measure the disk")?.available_bytes;
        let needed_bytes = self.reserve_bytes + self.reserve_bytes / 4;
        ensure!(
            available_bytes.saturating_sub(size_bytes) >= needed_bytes,
            "the disk has {available_bytes} bytes left, of which the validators need {needed_bytes}; free space, or run \
             this command on another machine"
        );
        Ok(reservation)
    }
}

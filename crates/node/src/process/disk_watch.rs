//! Measures the free space of the data directory's file system.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use mojave_types::Micros;
use mojave_validator::DiskSpace;

/// A busy validator writes at most a few megabytes in this time.
const SAMPLE_INTERVAL: Micros = 100_000;

pub fn measure_disk_space(directory: &File) -> std::io::Result<DiskSpace> {
    let statistics = rustix::fs::fstatvfs(directory)?;
    let [available_bytes, capacity_bytes] =
        [statistics.f_bavail, statistics.f_blocks].map(|count| count.saturating_mul(statistics.f_frsize));
    Ok(DiskSpace { available_bytes, capacity_bytes })
}

pub(super) struct DiskWatch {
    directory: File,
    pub space: DiskSpace,
    due_at: Micros,
}

impl DiskWatch {
    pub fn open(path: &Path) -> Result<Self> {
        let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { directory, space: DiskSpace::default(), due_at: 0 })
    }

    /// Returns a new sample if one is due. The kernel answers from memory.
    pub fn poll_space(&mut self, now: Micros) -> Option<DiskSpace> {
        if now < self.due_at {
            return None;
        }
        self.due_at = now.saturating_add(SAMPLE_INTERVAL);
        self.space = measure_disk_space(&self.directory).ok()?;
        Some(self.space)
    }
}

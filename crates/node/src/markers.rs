//! Files whose existence carries a fact across a crash or a reboot.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::files::{Access, write_json};

pub struct Marker(PathBuf);

impl Marker {
    /// Exists from before the first file of a network or host is created in `directory` until after the last.
    pub fn for_initialization(directory: &Path) -> Self {
        Self(directory.join("initializing"))
    }

    /// Exists once the state in `data_directory` has differed from a certified block.
    pub fn for_divergence(data_directory: &Path) -> Self {
        Self(data_directory.join("halted"))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn exists(&self) -> Result<bool> {
        Ok(mojave_storage::is_present(&self.0)?)
    }

    /// The marker exists even if there is no space for `explanation`.
    pub fn create(&self, explanation: &str) -> Result<()> {
        File::create(&self.0).with_context(|| format!("cannot create {}", self.0.display()))?;
        write_json(&self.0, &explanation, Access::Public)
    }

    pub fn remove(&self) -> Result<()> {
        let remove = || {
            std::fs::remove_file(&self.0)?;
            File::open(self.0.with_file_name("."))?.sync_all()
        };
        remove().with_context(|| format!("cannot delete {}", self.0.display()))
    }
}

//! Checks an output path before the work that fills it.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};

/// Fails if `path` cannot be written. It leaves an existing file unchanged and creates no new one.
pub fn require_writable(path: &Path) -> Result<()> {
    let result = match File::create_new(path) {
        Ok(_) => std::fs::remove_file(path),
        Err(_) if path.exists() => File::options().append(true).open(path).map(drop),
        Err(error) => Err(error),
    };
    result.with_context(|| format!("cannot write {}", path.display()))
}

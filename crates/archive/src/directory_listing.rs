//! Lists a directory of the file system. `object_store` omits each entry whose `stat` fails, which would look like a gap.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) struct DirectoryEntry {
    pub name: String,
    /// `None` for a directory.
    pub size_bytes: Option<u64>,
}

/// Returns the entries of `directory`, or none if it does not exist. It follows symbolic links, and fails for a broken one.
pub(crate) fn list_entries(directory: &Path) -> Result<Vec<DirectoryEntry>> {
    let children = match std::fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return require_absence(directory).map(|()| Vec::new());
        }
        result => result?,
    };
    let mut entries = Vec::new();
    for child in children {
        let child = child?;
        let Ok(name) = child.file_name().into_string() else { continue };
        let metadata = match std::fs::metadata(child.path()) {
            // The temporary file of a concurrent write has been renamed.
            Err(error) if error.kind() == ErrorKind::NotFound && !child.file_type()?.is_symlink() => continue,
            result => result.with_context(|| format!("cannot read the metadata of {name}"))?,
        };
        entries.push(DirectoryEntry { name, size_bytes: (!metadata.is_dir()).then_some(metadata.len()) });
    }
    Ok(entries)
}

/// Fails if `path` was not found because it or an ancestor is a broken link, as to a disk that is not mounted.
fn require_absence(path: &Path) -> Result<()> {
    for ancestor in path.ancestors() {
        match std::fs::symlink_metadata(ancestor) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => {
                let result = result.and_then(|_| std::fs::metadata(ancestor)).map(drop);
                return result.with_context(|| format!("cannot read the metadata of {}", ancestor.display()));
            }
        }
    }
    Ok(())
}

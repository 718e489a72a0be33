//! The log and the state that a reset has replaced. They may be the last copy of the ledger, so they are moved aside,
//! and deleted only once the peers are known to have the same history.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use mojave_types::Height;

use super::error::{Context, Result};
use super::files;

const DAMAGED_STEM: &str = "damaged";
/// The name of a copy that only the operator deletes.
const UNREPLACED_STEM: &str = "unreplaced";

/// Moves those of `names` that exist in `directory`, in order, into a new subdirectory.
pub(super) fn move_aside(directory: &Path, names: &[&str]) -> Result<()> {
    let copy_path = files::find_unused_path(&directory.join(DAMAGED_STEM))?;
    for name in names {
        if files::is_present(&directory.join(name))? {
            files::create_directory(&copy_path)?;
            files::rename_durably(&directory.join(name), &copy_path.join(name))?;
            files::sync_directory(directory)?;
        }
    }
    Ok(())
}

/// Adds the size of each file under `path` by its inode, since checkpoints share their tables.
fn collect_file_sizes(path: &Path, sizes: &mut BTreeMap<u64, u64>) -> Result<()> {
    let metadata = fs::symlink_metadata(path).context("inspect", path)?;
    sizes.insert(metadata.ino(), metadata.len());
    let names = if metadata.is_dir() { files::list_names(path)? } else { Vec::new() };
    names.iter().try_for_each(|name| collect_file_sizes(&path.join(name), sizes))
}

/// Decides whether the copies are deleted before the recovery, which may need their space.
pub type DeletionCheck<'a> = dyn FnMut(&DamagedCopies) -> bool + 'a;

pub struct DamagedCopies {
    paths: Vec<PathBuf>,
    /// The newest block that the directory had when it was opened.
    pub stored_height: Height,
    pub size_bytes: u64,
}

impl DamagedCopies {
    /// Returns the copies in `directory`, or deletes them if `should_delete` says so.
    pub(super) fn find(
        directory: &Path,
        read_stored_height: impl FnOnce() -> Result<Height>,
        should_delete: &mut DeletionCheck<'_>,
    ) -> Result<Option<Self>> {
        let mut names = files::list_names(directory)?;
        names.retain(|name| {
            name.split_once('-')
                .is_some_and(|(stem, number)| stem == DAMAGED_STEM && number.parse::<u64>().is_ok())
        });
        let paths: Vec<_> = names.iter().map(|name| directory.join(name)).collect();
        if paths.is_empty() {
            return Ok(None);
        }
        let mut sizes = BTreeMap::new();
        paths.iter().try_for_each(|path| collect_file_sizes(path, &mut sizes))?;
        let size_bytes = sizes.into_values().fold(0, u64::saturating_add);
        let copies = Self { paths, stored_height: read_stored_height()?, size_bytes };
        if should_delete(&copies) {
            return copies.paths.iter().try_for_each(|path| files::remove_path(path)).map(|()| None);
        }
        Ok(Some(copies))
    }

    /// Must be called when the validator first is level with its committee, at `committee_height`. Deletes the copies,
    /// unless the committee lacks blocks that this validator had.
    pub fn release(self, committee_height: Height) -> Result<()> {
        for path in &self.paths {
            if committee_height >= self.stored_height {
                files::remove_path(path)?;
                continue;
            }
            let kept_path = files::find_unused_path(&path.with_file_name(UNREPLACED_STEM))?;
            files::rename_durably(path, &kept_path)?;
            tracing::error!(%committee_height, stored_height = %self.stored_height, path = %kept_path.display(),
                "the committee has lost blocks that this validator stores; keeping the damaged files for a restore");
        }
        Ok(())
    }
}

//! The log and the state that a reset has replaced. They may be the last copy of the ledger, so they are moved aside,
//! and deleted only once the peers have supplied the same history.

use std::path::{Path, PathBuf};

use mojave_types::Height;

use super::error::Result;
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

pub struct DamagedCopies {
    paths: Vec<PathBuf>,
    /// The newest block that the directory had when it was opened.
    stored_height: Height,
}

impl DamagedCopies {
    pub(super) fn find(directory: &Path, stored_height: Height) -> Result<Option<Self>> {
        let mut names = files::list_names(directory)?;
        names.retain(|name| {
            name.split_once('-')
                .is_some_and(|(stem, number)| stem == DAMAGED_STEM && number.parse::<u64>().is_ok())
        });
        let paths: Vec<_> = names.iter().map(|name| directory.join(name)).collect();
        if paths.is_empty() {
            return Ok(None);
        }
        tracing::warn!(?paths, "keeping the damaged files until this validator has recovered from its peers");
        Ok(Some(Self { paths, stored_height }))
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

//! Finds the damage in a RocksDB MANIFEST that RocksDB itself would never report.

use std::fs;
use std::path::Path;

use crate::disk::error::{Context, Result, StorageError};
use crate::disk::files;

/// The format is that of `db/log_format.h`. A header has a checksum, a length of two bytes and a type.
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// Only a recycled write-ahead log has these. `log::Reader::ReadPhysicalRecord` refuses one after an ordinary record before
/// it checks the checksum, and without consuming it, so its caller reads that record again without end.
const RECYCLABLE_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Fails if the database at `path` has no MANIFEST, or one with a record of a recyclable type. RocksDB's own check
/// takes several errors for absence.
pub(super) fn check_manifest(path: &Path) -> Result<()> {
    let current_path = path.join("CURRENT");
    files::require_path(&current_path)?;
    let current = fs::read(&current_path).context("read", &current_path)?;
    let names = files::list_names(path)?;
    let Some(name) = names.iter().find(|name| name.as_bytes() == current.trim_ascii_end()) else {
        return Err(StorageError::damaged(&current_path, "it names no file"));
    };
    let manifest_path = path.join(name);
    for mut block in fs::read(&manifest_path).context("read", &manifest_path)?.chunks(BLOCK_BYTES) {
        while let Some(([.., low, high, record_type], rest)) = block.split_first_chunk::<HEADER_BYTES>() {
            if RECYCLABLE_TYPES.contains(record_type) {
                return Err(StorageError::damaged(
                    &manifest_path,
                    format!("a record has type {record_type}"),
                ));
            }
            block = rest.get(usize::from(u16::from_le_bytes([*low, *high]))..).unwrap_or_default();
        }
    }
    Ok(())
}

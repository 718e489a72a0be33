//! Finds the valid records of a directory after a crash, and tells a torn tail from damage.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::format::{
    SEGMENT_HEADER_BYTES, SPARE_EXTENSION, Salt, SegmentHeader, get_segment_path, parse_segment_name,
};
use super::writer::create_segment;
use super::{DURABLE_END_NAME, Profile};
use crate::disk::error::{Context, Result, StorageError};
use crate::disk::files;

pub struct Recovered {
    pub salt: Salt,
    /// Ascending and not empty.
    pub segment_starts: Vec<u64>,
    pub end: u64,
    /// The last segment, truncated at `end` and synced.
    pub last_file: File,
}

/// Returns the salt of a segment and the bytes after its header.
pub fn read_segment(directory: &Path, start: u64) -> Result<(Salt, Vec<u8>)> {
    let path = get_segment_path(directory, start);
    let mut bytes = fs::read(&path).context("read", &path)?;
    let header_bytes = bytes.len().min(SEGMENT_HEADER_BYTES as usize);
    let header: SegmentHeader = files::unseal_value(&bytes[..header_bytes], &path)?;
    if header.start != start {
        return Err(StorageError::damaged(&path, format!("its header has position {}", header.start)));
    }
    bytes.drain(..header_bytes);
    Ok((header.salt, bytes))
}

/// Visits the records in `start..end`, a whole segment's or its first ones, and fails if one is invalid.
pub fn visit_segment(
    directory: &Path,
    salt: Salt,
    start: u64,
    end: u64,
    visit: &mut dyn FnMut(u64, &[u8]),
) -> Result<()> {
    let (_, mut bytes) = read_segment(directory, start)?;
    bytes.truncate((end - start) as usize);
    let valid_end = start + salt.visit_records(start, &bytes, visit) as u64;
    if valid_end == end { Ok(()) } else { Err(report_invalid_record(directory, start, valid_end)) }
}

pub fn report_invalid_record(directory: &Path, segment_start: u64, position: u64) -> StorageError {
    let reason = format!("the durable record at position {position} is invalid or missing");
    StorageError::damaged(&get_segment_path(directory, segment_start), reason)
}

/// Unsynced writes reach the disk in any order, so a valid record after an invalid one proves damage only if
/// it was written after the invalid one had become durable.
fn is_proven_durable(salt: Salt, invalid_position: u64, tail: &[u8]) -> bool {
    salt.search_records(invalid_position, tail)
        .any(|(offset, header)| header.get_durable_end(invalid_position + offset as u64) > invalid_position)
}

/// Returns `None` instead of damage.
fn tolerate_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Damaged { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Rewrites a damaged header of the last segment, if an earlier segment has the salt.
fn repair_last_header(directory: &Path, last_start: u64, segment_starts: &[u64]) -> Result<()> {
    for &start in segment_starts.iter().rev() {
        let Some((salt, _)) = tolerate_damage(read_segment(directory, start))? else { continue };
        if start != last_start {
            let path = get_segment_path(directory, last_start);
            tracing::warn!(path = %path.display(), "repairing the header of a segment");
            create_segment(directory, last_start, salt, Some(path))?;
        }
        break;
    }
    Ok(())
}

pub fn recover(directory: &Path, profile: &Profile) -> Result<Recovered> {
    files::require_path(directory)?;
    let names = files::list_names(directory)?;
    for name in names.iter().filter(|name| name.ends_with(SPARE_EXTENSION)) {
        files::remove_path(&directory.join(name))?;
    }
    let segment_starts: Vec<u64> = names.iter().filter_map(|name| parse_segment_name(name)).collect();
    let &last_start =
        segment_starts.last().ok_or_else(|| StorageError::damaged(directory, "it has no segment"))?;
    if !profile.rejects_damage {
        repair_last_header(directory, last_start, &segment_starts)?;
    }
    let (salt, bytes) = read_segment(directory, last_start)?;
    let saved_end: u64 = tolerate_damage(files::read_value(&directory.join(DURABLE_END_NAME)))?.unwrap_or(0);
    let (mut last_position, mut end) = (last_start, last_start);
    loop {
        let get_tail = |position: u64| &bytes[(position - last_start) as usize..];
        end += salt.visit_records(end, get_tail(end), &mut |position, _| last_position = position) as u64;
        if end >= saved_end && !is_proven_durable(salt, end, get_tail(end)) {
            break;
        }
        let error = report_invalid_record(directory, last_start, end);
        if profile.rejects_damage {
            return Err(error);
        }
        let Some((offset, _)) = salt.search_records(end, get_tail(end)).next() else {
            tracing::warn!(%error, "the newest archived blocks are damaged");
            break;
        };
        end += offset as u64;
    }
    let valid_bytes = (end - last_start) as usize;
    if profile.rejects_damage {
        // A segment is synced before its successor is created.
        for pair in segment_starts.windows(2) {
            visit_segment(directory, salt, pair[0], pair[1], &mut |_, _| {})?;
        }
    }

    // Truncation keeps later torn records from becoming valid again. The syncs cover a killed process, whose
    // writes may be in the page cache only.
    let path = get_segment_path(directory, last_start);
    let last_file = OpenOptions::new().write(true).open(&path).context("open", &path)?;
    last_file.set_len(SEGMENT_HEADER_BYTES + valid_bytes as u64).context("truncate", &path)?;
    // After a failed sync, Linux keeps the unwritten pages cached and marks them clean, so another sync would
    // succeed without writing them. Rewriting makes them dirty again.
    let last_header = salt.decode_header(last_position, &bytes[(last_position - last_start) as usize..]);
    let proven_end = last_header.map_or(0, |header| header.get_durable_end(last_position));
    let proven_bytes = proven_end.saturating_sub(last_start);
    last_file
        .write_all_at(&bytes[proven_bytes as usize..valid_bytes], SEGMENT_HEADER_BYTES + proven_bytes)
        .context("write", &path)?;
    last_file.sync_data().context("sync", &path)?;
    files::sync_directory(directory)?;
    Ok(Recovered { salt, segment_starts, end, last_file })
}

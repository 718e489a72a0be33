//! Finds the valid records of a directory after a crash, and tells a torn tail from damage.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::Profile;
use super::format::{
    RECORD_ALIGNMENT, SEGMENT_HEADER_BYTES, SPARE_EXTENSION, Salt, SegmentHeader, get_segment_path,
    parse_segment_name,
};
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
    (0..tail.len()).step_by(RECORD_ALIGNMENT).any(|offset| {
        let position = invalid_position + offset as u64;
        salt.decode_record(position, &tail[offset..])
            .is_some_and(|(header, _)| header.get_durable_end(position) > invalid_position)
    })
}

pub fn recover(directory: &Path, profile: &Profile) -> Result<Recovered> {
    if !directory.is_dir() {
        return Err(StorageError::damaged(directory, "it is missing"));
    }
    let names = files::list_names(directory)?;
    for name in names.iter().filter(|name| name.ends_with(SPARE_EXTENSION)) {
        files::remove_path(&directory.join(name))?;
    }
    let segment_starts: Vec<u64> = names.iter().filter_map(|name| parse_segment_name(name)).collect();
    let &last_start =
        segment_starts.last().ok_or_else(|| StorageError::damaged(directory, "it has no segment"))?;
    let (salt, bytes) = read_segment(directory, last_start)?;
    let mut last_position = last_start;
    let valid_bytes = salt.visit_records(last_start, &bytes, &mut |position, _| last_position = position);
    let end = last_start + valid_bytes as u64;
    if profile.rejects_damage {
        if is_proven_durable(salt, end, &bytes[valid_bytes..]) {
            return Err(report_invalid_record(directory, last_start, end));
        }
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

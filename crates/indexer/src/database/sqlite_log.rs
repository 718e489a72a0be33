//! Decides from their contents whether a write-ahead log continues a SQLite file.
//!
//! Each transaction increments `user_version`, and each writer starts from a random value. So that value identifies a
//! state of the database, and `schema_version` tells it from a vacuumed copy, whose pages differ.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::{Connection, OpenFlags};

const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// Offsets in the first page of a database.
const SCHEMA_VERSION_OFFSET: usize = 40;
const USER_VERSION_OFFSET: usize = 60;

/// `user_version` and `schema_version`.
pub(super) type Versions = (i32, i32);

fn read_pragma(connection: &Connection, name: &str) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, name, |row| row.get(0))
}

pub(super) fn read_versions(connection: &Connection) -> rusqlite::Result<Versions> {
    Ok((read_pragma(connection, "user_version")?, read_pragma(connection, "schema_version")?))
}

/// Returns whether `later` is the state `earlier`, or follows it by one transaction of an indexer.
pub(super) fn is_same_or_next(earlier: Versions, later: Versions) -> bool {
    later.1 == earlier.1 && matches!(later.0.wrapping_sub(earlier.0), 0 | 1)
}

pub(super) fn increment_version(connection: &Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, "user_version", read_pragma(connection, "user_version")?.wrapping_add(1))
}

/// The increment links a new log to the database.
pub(super) fn randomize_version(connection: &Connection) -> rusqlite::Result<()> {
    increment_version(connection)?;
    connection.pragma_update(None, "user_version", RandomState::new().hash_one(0) as i32)
}

/// Reads the versions of the database at the absolute `path` without its log.
pub(super) fn read_file_versions(path: &Path) -> rusqlite::Result<Versions> {
    // Closing a `File` of the database would release the locks of this process's connections.
    let encoded_path: String =
        path.as_os_str().as_bytes().iter().map(|byte| format!("%{byte:02x}")).collect();
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("file:{encoded_path}?immutable=1"), flags)?;
    // It accepts a file that an interrupted checkpoint has left shorter than its header says.
    connection.pragma_update(None, "writable_schema", true)?;
    read_versions(&connection)
}

/// Returns whether `log` starts from or contains the state with `versions`.
pub(super) fn continues_state(log: &File, versions: Versions) -> io::Result<bool> {
    // All databases of older releases have the `user_version` 0.
    Ok((versions.0 != 0 || versions.1 == 0)
        && find_state(log, |_, state| is_same_or_next(versions, state))? == Some(true))
}

/// Like `continues_state`, for the file for which `log` was written. Returns `None` if the log has no versions.
pub(super) fn continues_own_file(log: &File, versions: Versions) -> io::Result<Option<bool>> {
    // Another program may have begun the log by changing the schema.
    find_state(log, |is_first, state| {
        is_same_or_next(versions, state) || is_first && state.0 == versions.0 && state.1 > versions.1
    })
}

/// Returns whether `log` has a state that `is_match` accepts, or `None` if it has none at all. `is_match` also gets
/// whether the state is the first.
fn find_state(log: &File, is_match: impl Fn(bool, Versions) -> bool) -> io::Result<Option<bool>> {
    let (length, mut result) = (log.metadata()?.len(), None);
    if length < LOG_HEADER_BYTES as u64 {
        return Ok(None);
    }
    let get_word = |bytes: &[u8], offset: usize| u32::from_be_bytes(bytes.as_chunks().0[offset / 4]);
    let (mut header, mut frame) = ([0; LOG_HEADER_BYTES], [0; FRAME_HEADER_BYTES + USER_VERSION_OFFSET + 4]);
    log.read_exact_at(&mut header, 0)?;
    let frame_bytes = FRAME_HEADER_BYTES as u64 + u64::from(get_word(&header, 8));
    for index in 0..(length - LOG_HEADER_BYTES as u64) / frame_bytes {
        log.read_exact_at(&mut frame, LOG_HEADER_BYTES as u64 + index * frame_bytes)?;
        // A frame with another salt is left over from before the log's last restart.
        if frame[8..16] != header[16..24] {
            break;
        }
        let [user_version, schema_version] = [USER_VERSION_OFFSET, SCHEMA_VERSION_OFFSET]
            .map(|offset| get_word(&frame, FRAME_HEADER_BYTES + offset) as i32);
        let (is_first_page, is_first_state) = (get_word(&frame, 0) == 1, result.is_none());
        if is_first_page && *result.insert(is_match(is_first_state, (user_version, schema_version))) {
            break;
        }
    }
    Ok(result)
}

//! Durable file system operations, and small files with a version and a checksum.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{DISK_VERSION, decode, encode};

use super::error::{Context, Result, StorageError};

pub fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).context("sync directory", path)
}

pub fn sync_parent(path: &Path) -> Result<()> {
    sync_directory(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

pub fn create_directory(path: &Path) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(path).context("create directory", path)?;
    sync_parent(path)
}

pub fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).context("rename", from)?;
    sync_parent(to)
}

/// Removes a file or a directory tree, if it exists. The removal may not survive a power failure.
pub fn remove_path(path: &Path) -> Result<()> {
    let result = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.context("remove", path),
    }
}

/// Returns the sorted names in a directory.
pub fn list_names(directory: &Path) -> Result<Vec<String>> {
    let mut names = fs::read_dir(directory)
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<io::Result<Vec<_>>>()
        })
        .context("list directory", directory)?;
    names.sort();
    Ok(names)
}

/// Returns a checksum, the format version and the encoding of `value`.
pub fn seal_value(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let body = encode(&(DISK_VERSION, value));
    [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat()
}

/// Returns the version and the encoded value in `bytes`, which were read from `path`.
fn unseal_body<'a>(bytes: &'a [u8], path: &Path) -> Result<(u16, &'a [u8])> {
    let (version, body) = bytes
        .split_first_chunk()
        .filter(|(checksum, body)| u32::from_le_bytes(**checksum) == crc32fast::hash(body))
        .and_then(|(_, body)| body.split_first_chunk())
        .ok_or_else(|| StorageError::damaged(path, "its checksum does not match"))?;
    match u16::from_le_bytes(*version) {
        version @ 1..=DISK_VERSION => Ok((version, body)),
        actual => Err(StorageError::UnsupportedVersion { path: path.to_owned(), actual }),
    }
}

pub fn decode_body<T: BorshDeserialize>(body: &[u8], path: &Path) -> Result<T> {
    decode(body).map_err(|error| StorageError::damaged(path, error))
}

/// The inverse of [`seal_value`], for a type whose encoding is the same in all versions.
pub fn unseal_value<T: BorshDeserialize>(bytes: &[u8], path: &Path) -> Result<T> {
    decode_body(unseal_body(bytes, path)?.1, path)
}

/// Atomically and durably replaces the file at `path`.
pub fn write_value(path: &Path, value: &(impl BorshSerialize + ?Sized)) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    File::create(&temporary_path)
        .and_then(|mut file| file.write_all(&seal_value(value)).and_then(|()| file.sync_data()))
        .context("write", &temporary_path)?;
    rename_durably(&temporary_path, path)
}

/// Returns the version and the encoded value of a file of [`write_value`]. A missing file counts as damaged.
pub fn read_sealed(path: &Path) -> Result<(u16, Vec<u8>)> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err(StorageError::damaged(path, "it is missing"))
        }
        result => {
            unseal_body(&result.context("read", path)?, path).map(|(version, body)| (version, body.to_vec()))
        }
    }
}

/// Reads a file of [`write_value`], for a type whose encoding is the same in all versions.
pub fn read_value<T: BorshDeserialize>(path: &Path) -> Result<T> {
    decode_body(&read_sealed(path)?.1, path)
}

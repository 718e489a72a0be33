//! Durable file system operations, and small files with a version and a checksum.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{DISK_VERSION, decode, encode};

use super::error::{Context, Result, StorageError};

pub fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).context("sync directory", path)
}

pub fn sync_parent(path: &Path) -> Result<()> {
    sync_directory(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

/// Returns false only if the file system reports that `path` does not exist. A symbolic link without a target is an
/// error, also in a parent, because it may lead to a disk that is not mounted.
pub fn is_present(path: &Path) -> Result<bool> {
    let is_not_found = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
    match fs::metadata(path) {
        Ok(_) => Ok(true),
        Err(error) if !is_not_found(&error) => Err(error).context("inspect", path),
        Err(error) => match fs::symlink_metadata(path) {
            Err(error) if is_not_found(&error) => path.parent().map(is_present).transpose().map(|_| false),
            // Another thread has created `path` between the two calls.
            Ok(metadata) if !metadata.is_symlink() => Ok(true),
            _ => Err(error).context("follow", path),
        },
    }
}

/// Reports a missing `path` as damage.
pub fn require_path(path: &Path) -> Result<()> {
    is_present(path)?.then_some(()).ok_or_else(|| StorageError::damaged(path, "it is missing"))
}

/// Returns the first of `STEM-1`, `STEM-2` and so on that does not exist.
pub fn find_unused_path(stem: &Path) -> Result<PathBuf> {
    let mut number = 1;
    loop {
        let mut path = stem.as_os_str().to_owned();
        path.push(format!("-{number}"));
        if !is_present(path.as_ref())? {
            return Ok(path.into());
        }
        number += 1;
    }
}

/// Creates `path` and its missing parents, each of them durably.
pub fn create_directory(path: &Path) -> Result<()> {
    if path.as_os_str().is_empty() || is_present(path)? {
        return Ok(());
    }
    path.parent().map_or(Ok(()), create_directory)?;
    // Unlike `create_dir`, it succeeds if another process has just created the directory.
    fs::create_dir_all(path).context("create directory", path)?;
    sync_parent(path)
}

pub fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).context("rename", from)?;
    sync_parent(to)
}

/// Removes a file or a directory tree, if it exists. The removal may not survive a power failure.
pub fn remove_path(path: &Path) -> Result<()> {
    let result = fs::symlink_metadata(path).and_then(|metadata| {
        if metadata.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    });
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
    require_path(path)?;
    unseal_body(&fs::read(path).context("read", path)?, path).map(|(version, body)| (version, body.to_vec()))
}

/// Reads a file of [`write_value`], for a type whose encoding is the same in all versions.
pub fn read_value<T: BorshDeserialize>(path: &Path) -> Result<T> {
    decode_body(&read_sealed(path)?.1, path)
}

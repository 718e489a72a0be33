//! Writes output files whole or not at all, and checks a path before the work that fills it.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// Every kind of key file has its `secret_key` within this many bytes.
const KEY_SEARCH_BYTES: u64 = 4096;

fn is_key_file(path: &Path) -> bool {
    let read_prefix = || io::read_to_string(File::open(path)?.take(KEY_SEARCH_BYTES));
    path.is_file() && read_prefix().is_ok_and(|text| text.contains("\"secret_key\""))
}

/// Fails if `path` cannot be written or holds a key. It leaves an existing file unchanged and creates no new one.
pub fn require_writable(path: &Path) -> Result<()> {
    ensure!(!is_key_file(path), "{} is a key file, which is never overwritten", path.display());
    let result = match File::create_new(path) {
        Ok(_) => std::fs::remove_file(path),
        Err(_) if path.exists() => File::options().append(true).open(path).map(drop),
        Err(error) => Err(error),
    };
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces a regular file atomically and durably. A link or device, such as `/dev/stdout`, is written in place.
pub fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let permissions = match path.symlink_metadata() {
            Ok(metadata) if !metadata.is_file() => return std::fs::write(path, bytes),
            Ok(metadata) => metadata.permissions(),
            Err(_) => Permissions::from_mode(0o666),
        };
        let path = std::path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        file.as_file_mut().write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

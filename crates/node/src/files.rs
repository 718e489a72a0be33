//! JSON files, written atomically and durably.

use std::fs::{File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_types::{DOCUMENT_VERSION, Genesis, Network};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Public,
    /// Mode 0600. Reading fails if others have any access, or the group has. The group may read a file of root, which
    /// is how Kubernetes gives a secret to a pod.
    Private,
}

/// A `format_version` field, which fails to deserialize unless it has the current value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub(crate) struct FormatVersion;

impl TryFrom<u16> for FormatVersion {
    type Error = String;

    fn try_from(version: u16) -> Result<Self, String> {
        let describe = || format!("format_version must be {DOCUMENT_VERSION}, got {version}");
        (version == DOCUMENT_VERSION).then_some(Self).ok_or_else(describe)
    }
}

impl From<FormatVersion> for u16 {
    fn from(_: FormatVersion) -> Self {
        DOCUMENT_VERSION
    }
}

/// Creates or replaces `path`, and creates its directory.
pub(crate) fn write_json(path: &Path, value: &impl Serialize, access: Access) -> Result<()> {
    let write = || -> Result<()> {
        let directory = path.parent().filter(|parent| *parent != "").unwrap_or(Path::new("."));
        mojave_storage::create_directory(directory)?;
        let permissions = Permissions::from_mode(if access == Access::Private { 0o600 } else { 0o644 });
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        file.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn is_private(mode: u32, owner_id: u32) -> bool {
    mode & if owner_id == 0 { 0o037 } else { 0o077 } == 0
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path, access: Access) -> Result<T> {
    let read = || -> Result<T> {
        let mut file = File::open(path)?;
        let (mode, owner_id) = file.metadata().map(|metadata| (metadata.mode() & 0o777, metadata.uid()))?;
        ensure!(
            access == Access::Public || is_private(mode, owner_id),
            "its mode is {mode:03o}, which gives other users access to a secret; run chmod 600 on it"
        );
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(serde_json::from_slice(&bytes)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn save_genesis(path: impl AsRef<Path>, genesis: &Genesis) -> Result<()> {
    write_json(path.as_ref(), genesis, Access::Public)
}

/// Reads and validates a genesis file.
pub fn load_network(path: impl AsRef<Path>) -> Result<Arc<Network>> {
    let path = path.as_ref();
    let network = Network::new(read_json(path, Access::Public)?);
    Ok(Arc::new(network.with_context(|| format!("cannot use {}", path.display()))?))
}

#[test]
fn group_may_read_only_a_secret_of_root() {
    let cases = [(0o440, 0), (0o600, 1), (0o440, 1), (0o460, 0), (0o444, 0)];
    assert_eq!(cases.map(|(mode, owner_id)| is_private(mode, owner_id)), [true, true, false, false, false]);
}

//! Files that hold one secret key.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use mojave_crypto::{PublicKey, SecretKey};
use mojave_types::{AccountId, DOCUMENT_VERSION};
use serde::{Deserialize, Serialize};

/// A secret key and the account that it controls. The planner's and the operator's keys have no account.
#[derive(Clone, Debug)]
pub struct KeyFile {
    pub account: Option<AccountId>,
    pub secret_key: SecretKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyDocument {
    format_version: u16,
    account: Option<AccountId>,
    public_key: PublicKey,
    /// The RFC 8032 seed.
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

impl KeyFile {
    /// Durably creates `path`, readable by its owner only. It never overwrites a file or leaves a partial one.
    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let path = path.as_ref();
        let document = KeyDocument {
            format_version: DOCUMENT_VERSION,
            account: self.account,
            public_key: self.secret_key.public_key(),
            secret_key: self.secret_key.to_seed(),
        };
        create_secret_file(path, &document).map_err(|error| describe_error("create key", path, &error))
    }

    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        let result = fs::read(&path).and_then(|bytes| Self::parse(&bytes));
        result.map_err(|error| describe_error("read key", path.as_ref(), &error))
    }

    pub(crate) fn parse(bytes: &[u8]) -> io::Result<Self> {
        let KeyDocument { format_version, account, public_key, secret_key } = serde_json::from_slice(bytes)?;
        Ok(Self { account, secret_key: restore_secret_key(format_version, &secret_key, public_key)? })
    }
}

/// Durably creates `path` with mode 0600. It never overwrites a file or leaves a partial one.
pub fn create_secret_file(path: &Path, document: &impl Serialize) -> io::Result<()> {
    let absolute_path = std::path::absolute(path)?;
    let directory = absolute_path.parent().unwrap_or(path);
    // A temporary file has mode 0600.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file.as_file_mut(), "{}", serde_json::to_string_pretty(document)?)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    File::open(directory)?.sync_all()
}

/// Checks the fields that key files and credential files have in common.
pub(crate) fn restore_secret_key(
    version: u16,
    seed: &[u8; 32],
    public_key: PublicKey,
) -> io::Result<SecretKey> {
    if version != DOCUMENT_VERSION {
        return Err(io::Error::other(format!("format_version must be {DOCUMENT_VERSION}, got {version}")));
    }
    let secret_key = SecretKey::from_seed(seed);
    if secret_key.public_key() != public_key {
        return Err(io::Error::other("public_key does not match secret_key"));
    }
    Ok(secret_key)
}

pub(crate) fn describe_error(action: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {action} file {}: {error}", path.display()))
}

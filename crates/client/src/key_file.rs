//! Files that hold one secret key.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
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
    /// Durably creates `path`, readable by its owner only. It never overwrites a file.
    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let path = path.as_ref();
        let document = KeyDocument {
            format_version: DOCUMENT_VERSION,
            account: self.account,
            public_key: self.secret_key.public_key(),
            secret_key: self.secret_key.to_seed(),
        };
        let write = || {
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{}", serde_json::to_string_pretty(&document)?)?;
            file.sync_all()?;
            File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
        };
        write().map_err(|error| describe_error("create", path, &error))
    }

    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let read = || {
            let document: KeyDocument = serde_json::from_slice(&fs::read(path)?)?;
            if document.format_version != DOCUMENT_VERSION {
                let version = document.format_version;
                return Err(io::Error::other(format!(
                    "format_version must be {DOCUMENT_VERSION}, got {version}"
                )));
            }
            let secret_key = SecretKey::from_seed(&document.secret_key);
            if secret_key.public_key() != document.public_key {
                return Err(io::Error::other("public_key does not match secret_key"));
            }
            Ok(Self { account: document.account, secret_key })
        };
        read().map_err(|error| describe_error("read", path, &error))
    }
}

fn describe_error(verb: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} key file {}: {error}", path.display()))
}

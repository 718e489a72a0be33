//! Files that hold a client credential and its secret key.

use std::io;
use std::path::Path;

use mojave_crypto::{SecretKey, Signature};
use mojave_types::{ClientCredential, Credential, DOCUMENT_VERSION, SignedCredential};
use serde::{Deserialize, Serialize};

use crate::key_file::{KeyFile, create_secret_file, describe_error, restore_secret_key};

/// The environment variable that names a credential file.
pub const CREDENTIAL_VARIABLE: &str = "MOJAVE_CREDENTIAL";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialDocument {
    format_version: u16,
    credential: Credential,
    signature: Signature,
    /// The RFC 8032 seed.
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

/// Durably creates `path`, readable by its owner only. It never overwrites a file.
pub fn save_credential(
    path: impl AsRef<Path>,
    SignedCredential { credential, signature }: SignedCredential,
    secret_key: &SecretKey,
) -> io::Result<()> {
    let secret_key = secret_key.to_seed();
    let document = CredentialDocument { format_version: DOCUMENT_VERSION, credential, signature, secret_key };
    create_secret_file(path.as_ref(), &document)
        .map_err(|error| describe_error("create credential", path.as_ref(), &error))
}

/// Reads a file of `mojave credential issue`, or the key file of the operator or the planner.
pub fn load_credential(path: impl AsRef<Path>) -> io::Result<ClientCredential> {
    let read = || {
        let bytes = std::fs::read(&path)?;
        if serde_json::from_slice::<serde_json::Value>(&bytes)?.get("credential").is_none() {
            return Ok(ClientCredential { secret_key: KeyFile::parse(&bytes)?.secret_key, signed: None });
        }
        let CredentialDocument { format_version, credential, signature, secret_key } =
            serde_json::from_slice(&bytes)?;
        let secret_key = restore_secret_key(format_version, &secret_key, credential.client_key)?;
        Ok(ClientCredential { secret_key, signed: Some(SignedCredential { credential, signature }) })
    };
    read().map_err(|error| describe_error("read credential", path.as_ref(), &error))
}

/// Reads the file that [`CREDENTIAL_VARIABLE`] names, if it is set.
pub(crate) fn load_environment_credential() -> io::Result<Option<ClientCredential>> {
    std::env::var_os(CREDENTIAL_VARIABLE).filter(|path| !path.is_empty()).map(load_credential).transpose()
}

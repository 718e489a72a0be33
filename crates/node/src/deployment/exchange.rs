//! The public, signed files that operators exchange during the ceremony. The channel need not be confidential.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use mojave_crypto::{Digest, Domain, PublicKey, SecretKey, Signature};
use mojave_types::{ValidatorId, hash_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::{Access, FormatVersion, read_json, write_json};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub(super) struct HexBytes(#[serde(with = "hex")] pub Vec<u8>);

pub(super) trait Message: BorshSerialize + Serialize + DeserializeOwned {
    /// The extension of the file.
    const KIND: &str;
}

/// Step 1: a validator's keys and its commitment to a random polynomial.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(super) struct Identity {
    /// The X25519 key to which the others encrypt their shares.
    pub encryption_key: HexBytes,
    pub commitment: HexBytes,
}

/// Step 2: the value of the author's polynomial for each other member.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(super) struct Shares {
    /// The hash of the committee's identities, as the author saw them.
    pub roster: Digest,
    /// By recipient, with `None` for the author.
    pub shares: Vec<Option<EncryptedShare>>,
}

#[derive(BorshSerialize, Serialize, Deserialize)]
pub(super) struct EncryptedShare {
    pub encapsulated_key: HexBytes,
    pub ciphertext: HexBytes,
}

/// Step 3: the author has verified its shares and holds its coin secret.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub(super) struct Confirmation {
    pub roster: Digest,
    /// By validator index.
    pub coin_keys: Vec<HexBytes>,
}

impl Message for Identity {
    const KIND: &str = "identity";
}

impl Message for Shares {
    const KIND: &str = "shares";
}

impl Message for Confirmation {
    const KIND: &str = "confirmation";
}

#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Signed<T> {
    #[borsh(skip)]
    format_version: FormatVersion,
    pub public_key: PublicKey,
    pub body: T,
    signature: Signature,
}

/// A directory whose files the operators copy to each other, or share.
#[derive(Clone, Debug)]
pub struct ExchangeDirectory {
    path: PathBuf,
    domain: Domain,
}

fn compute_digest<T: Message>(author: ValidatorId, body: &T) -> Digest {
    hash_value("mojave/ceremony-message:", &(T::KIND, author, body))
}

impl ExchangeDirectory {
    pub fn new(path: PathBuf, network_name: &str) -> Self {
        Self {
            path,
            domain: Domain::new("mojave/ceremony", &hash_value("mojave/network-name:", network_name)),
        }
    }

    pub(super) fn get_path<T: Message>(&self, author: ValidatorId) -> PathBuf {
        self.path.join(format!("{author}.{}.json", T::KIND))
    }

    pub(super) fn publish<T: Message>(&self, author: ValidatorId, key: &SecretKey, body: T) -> Result<()> {
        let signature = key.sign(&self.domain, &compute_digest(author, &body));
        let signed = Signed { format_version: FormatVersion, public_key: key.public_key(), body, signature };
        write_json(&self.get_path::<T>(author), &signed, Access::Public)
    }

    pub(super) fn list_missing_files<T: Message>(&self, authors: &[ValidatorId]) -> Vec<PathBuf> {
        authors.iter().map(|author| self.get_path::<T>(*author)).filter(|path| !path.exists()).collect()
    }

    /// Reads a file and checks that the key which it names has signed it.
    pub(super) fn read_signed<T: Message>(&self, author: ValidatorId) -> Result<Signed<T>> {
        let path = self.get_path::<T>(author);
        let signed: Signed<T> = read_json(&path, Access::Public)?;
        let digest = compute_digest(author, &signed.body);
        ensure!(
            signed.public_key.is_registrable()
                && signed.public_key.verify(&self.domain, &digest, &signed.signature),
            "{} has an invalid signature: it was altered, or made for another validator or network name",
            path.display()
        );
        Ok(signed)
    }

    /// Reads a file that `key` must have signed.
    pub(super) fn read_body<T: Message>(&self, author: ValidatorId, key: &PublicKey) -> Result<T> {
        let signed = self.read_signed::<T>(author)?;
        (signed.public_key == *key).then_some(signed.body).with_context(|| {
            format!(
                "{} is not signed by the key in the identity of {author}",
                self.get_path::<T>(author).display()
            )
        })
    }
}

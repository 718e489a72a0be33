//! Confirmed objects: an archiver's signature over the object's name and body, and then that body.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mojave_crypto::{Digest, Domain, Signature, hash_bulk};
use mojave_types::{
    AuthenticatedClient, ClientCredential, Network, SignedCredential, decode, encode, hash_value,
};
use object_store::PutMode;

use crate::objects::Objects;

/// Unlike other errors, it lets the archiver replace the object.
#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged, or was not written by an archiver of this network")]
pub(crate) struct DamagedObject(pub String);

/// Treats a damaged object like a missing one.
pub(crate) fn ignore_damage<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<DamagedObject>() => {
            tracing::warn!("{error}");
            Ok(None)
        }
        result => result,
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Confirmation {
    /// `None` stands for the operator's key.
    credential: Option<SignedCredential>,
    signature: Signature,
}

fn compute_message(network: &Network, name: &str, body: &[u8]) -> (Domain, Digest) {
    (Domain::new("mojave/archive", &network.id), hash_value("mojave/archive:", &(name, hash_bulk(body))))
}

impl Confirmation {
    fn sign(network: &Network, credential: &ClientCredential, name: &str, body: &[u8]) -> Self {
        let (domain, digest) = compute_message(network, name, body);
        Self {
            credential: credential.signed.clone(),
            signature: credential.secret_key.sign(&domain, &digest),
        }
    }

    fn verify(&self, network: &Network, name: &str, body: &[u8]) -> Option<AuthenticatedClient> {
        let key = match &self.credential {
            Some(signed) => signed.credential.is_archiver.then_some(signed.credential.client_key)?,
            None => network.genesis.operator_key,
        };
        let archiver =
            AuthenticatedClient::authenticate(network, Some(key), self.credential.as_ref()).ok()?;
        let (domain, digest) = compute_message(network, name, body);
        // A test network treats an invalid credential as an anonymous client, which has no key.
        archiver.key?.verify(&domain, &digest, &self.signature).then_some(archiver)
    }
}

/// Returns how validators will see the confirmations of `credential`, or fails if it has no right to confirm.
pub(crate) fn authenticate_archiver(
    network: &Network,
    credential: &ClientCredential,
) -> Result<AuthenticatedClient> {
    let archiver = Confirmation::sign(network, credential, "", &[]).verify(network, "", &[]);
    archiver.ok_or_else(|| {
        anyhow::anyhow!(
            "the archiver needs a credential of this network from `mojave credential issue --archiver`"
        )
    })
}

pub(crate) fn read_confirmed<T: BorshDeserialize>(
    objects: &Objects,
    name: &str,
) -> Result<Option<(T, AuthenticatedClient)>> {
    let Some(bytes) = objects.read(name, None)? else { return Ok(None) };
    let mut body = &bytes[..];
    let confirmation = Confirmation::deserialize(&mut body).ok();
    let archiver = confirmation.and_then(|confirmation| confirmation.verify(&objects.network, name, body));
    let confirmed = archiver.and_then(|archiver| Some((decode(body).ok()?, archiver)));
    ensure!(confirmed.is_some(), DamagedObject(name.to_owned()));
    Ok(confirmed)
}

/// Returns false if `mode` is `Create` and the object exists.
pub(crate) fn write_confirmed(
    objects: &Objects,
    credential: &ClientCredential,
    name: &str,
    value: &impl BorshSerialize,
    mode: PutMode,
) -> Result<bool> {
    let body = encode(value);
    let confirmation = Confirmation::sign(&objects.network, credential, name, &body);
    objects.write(name, [encode(&confirmation), body].map(Bytes::from).into_iter().collect(), mode)
}

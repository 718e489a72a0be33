//! Confirmed objects: an archiver's signature over the object's subject and body, and then that body.
//!
//! The subject says what the body is. In format 1 it is the object's name.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mojave_crypto::{Digest, Domain, PublicKey, Signature, hash_bulk};
use mojave_types::{
    AuthenticatedClient, ClientCredential, Network, SignedCredential, decode, encode, encode_into, hash_value,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Confirmation {
    /// `None` stands for the operator's key.
    credential: Option<SignedCredential>,
    signature: Signature,
}

fn compute_message(network: &Network, subject: &str, body_digest: Digest) -> (Domain, Digest) {
    (Domain::new("mojave/archive", &network.id), hash_value("mojave/archive:", &(subject, body_digest)))
}

impl Confirmation {
    /// Returns a digest of all the object's bytes, without hashing the body again.
    fn compute_object_digest(&self, body_digest: Digest) -> Digest {
        hash_value("mojave/archive-object:", &(self, body_digest))
    }

    fn sign(network: &Network, credential: &ClientCredential, subject: &str, body_digest: Digest) -> Self {
        let (domain, digest) = compute_message(network, subject, body_digest);
        Self {
            credential: credential.signed.clone(),
            signature: credential.secret_key.sign(&domain, &digest),
        }
    }

    fn verify(&self, network: &Network, subject: &str, body_digest: Digest) -> Option<AuthenticatedClient> {
        let (domain, digest) = compute_message(network, subject, body_digest);
        let Some(signed) = &self.credential else {
            let settings = &network.get_known_governance().settings;
            let mut keys = settings.operator_keys.iter().chain(settings.former_operator_keys.keys()).copied();
            let key = keys.find(|key| key.verify(&domain, &digest, &self.signature))?;
            return settings
                .list_issuers(key)
                .any(|issuer| *issuer == key)
                .then(|| AuthenticatedClient::for_operator(key));
        };
        let key = signed.credential.is_archiver.then_some(signed.credential.client_key)?;
        let archiver = AuthenticatedClient::authenticate(network, Some(key), Some(signed)).ok()?;
        // A test network treats an invalid credential as an anonymous client, which has no key.
        archiver.key?.verify(&domain, &digest, &self.signature).then_some(archiver)
    }

    /// Returns whether it is by a former operator key, or by an archiver with a credential from one.
    fn is_by_former_archiver(&self, network: &Network, subject: &str, body_digest: Digest) -> bool {
        let (domain, digest) = compute_message(network, subject, body_digest);
        let has_signed = |key: &PublicKey| key.verify(&domain, &digest, &self.signature);
        match &self.credential {
            None => network.get_known_governance().settings.former_operator_keys.keys().any(has_signed),
            Some(signed) => {
                signed.credential.is_archiver
                    && has_signed(&signed.credential.client_key)
                    && signed.has_former_issuer(network)
            }
        }
    }
}

/// Returns how validators will see the confirmations of `credential`, or fails if it has no right to confirm.
pub(crate) fn authenticate_archiver(
    network: &Network,
    credential: &ClientCredential,
) -> Result<AuthenticatedClient> {
    let digest = Digest::default();
    let archiver = Confirmation::sign(network, credential, "", digest).verify(network, "", digest);
    archiver.ok_or_else(|| {
        anyhow::anyhow!(
            "the archiver needs a credential of this network from `mojave credential issue --archiver`"
        )
    })
}

pub(crate) struct Confirmed<T> {
    pub value: T,
    pub archiver: AuthenticatedClient,
    pub object_digest: Digest,
}

/// Returns `None` unless an archiver has confirmed `bytes` for `subject`.
pub(crate) fn decode_confirmed<T: BorshDeserialize>(
    network: &Network,
    subject: &str,
    bytes: &[u8],
) -> Option<Confirmed<T>> {
    decode_once_confirmed(network, subject, bytes).filter(|confirmed| confirmed.archiver.is_archiver)
}

/// Like [`decode_confirmed`], but it also accepts a confirmation that a limit on a former operator key has voided, for
/// which `archiver.is_archiver` is false. That key may have leaked, so the caller must verify the body itself.
pub(crate) fn decode_once_confirmed<T: BorshDeserialize>(
    network: &Network,
    subject: &str,
    mut bytes: &[u8],
) -> Option<Confirmed<T>> {
    let confirmation = Confirmation::deserialize(&mut bytes).ok()?;
    let body_digest = hash_bulk(bytes);
    let archiver = confirmation.verify(network, subject, body_digest).or_else(|| {
        confirmation
            .is_by_former_archiver(network, subject, body_digest)
            .then(AuthenticatedClient::for_former_archiver)
    })?;
    let object_digest = confirmation.compute_object_digest(body_digest);
    Some(Confirmed { value: decode(bytes).ok()?, archiver, object_digest })
}

/// Returns the object's digest, and its bytes in two pieces.
pub(crate) fn encode_confirmed(
    network: &Network,
    credential: &ClientCredential,
    subject: &str,
    value: &impl BorshSerialize,
) -> (Digest, [Bytes; 2]) {
    // Growing a buffer to megabytes would copy it, and fault in twice the pages.
    let mut body = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    encode_into(value, &mut body);
    let body_digest = hash_bulk(&body);
    let confirmation = Confirmation::sign(network, credential, subject, body_digest);
    (confirmation.compute_object_digest(body_digest), [encode(&confirmation), body].map(Bytes::from))
}

//! Client credentials: the operator's signed permission for one key to connect to the validators.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{Network, Settings, hash_value};

pub const MAX_CREDENTIAL_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    pub network_id: Digest,
    /// Identifies the holder in logs. It need not be unique.
    pub name: String,
    /// The key that the client proves in the TLS handshake, and that a revocation names.
    pub client_key: PublicKey,
    /// By each validator's wall clock.
    pub expires_at_ms: u64,
    /// Whether validators may delete what the holder confirms as archived.
    #[serde(default)]
    pub is_archiver: bool,
}

/// A credential signed by an operator key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCredential {
    pub credential: Credential,
    pub signature: Signature,
}

/// What a client connects with.
#[derive(Clone, Debug)]
pub struct ClientCredential {
    pub secret_key: SecretKey,
    /// `None` for the operator's and the planner's keys, which genesis authorizes.
    pub signed: Option<SignedCredential>,
}

/// Why a validator refuses a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum CredentialError {
    #[error(
        "this network requires a credential; its operator creates one with `mojave credential issue`, and \
         --credential or MOJAVE_CREDENTIAL names its file"
    )]
    Missing,
    #[error(
        "the credential was not issued by the operator of this network; after a change of its keys, genesis.json needs \
         `mojave proposal install`"
    )]
    Invalid,
    #[error("the credential has expired; the operator creates a new one with `mojave credential issue`")]
    Expired,
    #[error("the operator has revoked the credential")]
    Revoked,
}

impl Credential {
    pub fn is_valid_name(name: &str) -> bool {
        (1..=MAX_CREDENTIAL_NAME_BYTES).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte))
    }

    fn compute_message(&self) -> (Domain, Digest) {
        (Domain::new("mojave/credential", &self.network_id), hash_value("mojave/credential:", self))
    }

    pub fn sign(self, operator_key: &SecretKey) -> SignedCredential {
        let (domain, digest) = self.compute_message();
        SignedCredential { credential: self, signature: operator_key.sign(&domain, &digest) }
    }
}

impl SignedCredential {
    /// Returns whether the operator of `network` issued it, regardless of expiry and revocation.
    pub fn is_authentic(&self, network: &Network) -> bool {
        self.find_issuer(network).is_some()
    }

    /// Returns whether a former operator key has signed it, even if a proposal has limited that key's credentials since.
    pub fn has_former_issuer(&self, network: &Network) -> bool {
        let ((domain, digest), governance) =
            (self.credential.compute_message(), network.get_known_governance());
        self.credential.network_id == network.id
            && governance
                .settings
                .former_operator_keys
                .keys()
                .any(|key| key.verify(&domain, &digest, &self.signature))
    }

    fn find_issuer(&self, network: &Network) -> Option<PublicKey> {
        let (credential, governance) = (&self.credential, network.get_known_governance());
        let (domain, digest) = credential.compute_message();
        (credential.network_id == network.id && Credential::is_valid_name(&credential.name)).then_some(())?;
        let mut issuers = governance.settings.list_issuers(credential.client_key).copied();
        issuers.find(|issuer| issuer.verify(&domain, &digest, &self.signature))
    }
}

/// A client whose credential is authentic. It may have expired or been revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthenticatedClient {
    /// `None` for an anonymous client of a test network.
    pub key: Option<PublicKey>,
    pub expires_at_ms: Option<u64>,
    /// Whether it has an archiver's credential or the operator's key.
    pub is_archiver: bool,
    /// The operator's key is not, because nobody could undo it.
    is_revocable: bool,
    /// The operator key that has signed its credential, if it has one.
    issuer: Option<PublicKey>,
}

impl AuthenticatedClient {
    /// Checks what a client presented after it proved that it holds `key`.
    pub fn authenticate(
        network: &Network,
        key: Option<PublicKey>,
        signed: Option<&SignedCredential>,
    ) -> Result<Self, CredentialError> {
        let (genesis, governance) = (&network.genesis, network.get_known_governance());
        let issuer = signed.and_then(|signed| signed.find_issuer(network));
        let expires_at_ms = match (key, signed) {
            (Some(key), Some(signed)) if signed.credential.client_key == key && issuer.is_some() => {
                Some(signed.credential.expires_at_ms)
            }
            (Some(key), None) if governance.settings.is_role_key(&key) => None,
            // This includes a credential of another network, which the environment may name.
            _ if genesis.is_test_network => {
                return Ok(Self {
                    key: None,
                    expires_at_ms: None,
                    is_archiver: false,
                    is_revocable: false,
                    issuer: None,
                });
            }
            (None, None) => return Err(CredentialError::Missing),
            _ => return Err(CredentialError::Invalid),
        };
        let is_operator = key.is_some_and(|key| governance.settings.is_operator_key(&key));
        let is_archiver = signed.map_or(is_operator, |signed| signed.credential.is_archiver);
        Ok(Self { key, expires_at_ms, is_archiver, is_revocable: !is_operator, issuer })
    }

    /// Returns the signer of an archive's object that a current or former operator key has confirmed without a credential.
    pub fn for_operator(key: PublicKey) -> Self {
        Self { key: Some(key), expires_at_ms: None, is_archiver: true, is_revocable: false, issuer: None }
    }

    /// Returns the signer of an archive's object whose authority a proposal has taken away. It is never valid.
    pub fn for_former_archiver() -> Self {
        Self { key: None, expires_at_ms: Some(0), is_archiver: false, is_revocable: false, issuer: None }
    }

    /// Returns whether a proposal has taken away the role of its key, or has invalidated its credential.
    pub fn has_lost_authority(&self, settings: &Settings) -> bool {
        match (self.key, self.issuer) {
            (Some(key), Some(issuer)) => settings.list_issuers(key).all(|other| *other != issuer),
            (Some(key), None) => !settings.is_role_key(&key),
            (None, _) => false,
        }
    }

    /// `revocations` is `SystemConfig::revoked_credentials`.
    pub fn check_validity(
        &self,
        revocations: &BTreeMap<PublicKey, u64>,
        wall_time_ms: u64,
    ) -> Result<(), CredentialError> {
        if self.is_revocable && self.key.is_some_and(|key| revocations.contains_key(&key)) {
            Err(CredentialError::Revoked)
        } else if self.expires_at_ms.is_some_and(|expires_at_ms| expires_at_ms <= wall_time_ms) {
            Err(CredentialError::Expired)
        } else {
            Ok(())
        }
    }
}

//! The token that a ticket's holder shows at the gate.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Network, TicketId, hash_value};

/// The permission of `holder` for the account `scanner` to redeem `ticket`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ScanPermit {
    pub holder: AccountId,
    pub ticket: TicketId,
    pub scanner: AccountId,
    /// The last ledger time at which it is valid.
    pub expires_at_ms: u64,
}

/// A permit with the signature of the holder's key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ScanToken {
    pub permit: ScanPermit,
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl ScanPermit {
    /// Returns the hash that is signed. Its tag separates it from requests, whose signature domain it shares.
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/scan-permit:", self)
    }

    pub fn sign(self, network: &Network, secret_key: &SecretKey) -> ScanToken {
        let signature = secret_key.sign(&network.request_domain, &self.compute_digest());
        ScanToken { permit: self, public_key: secret_key.public_key(), signature }
    }
}

impl ScanToken {
    /// Returns whether `public_key` signed the permit. Execution decides whether that key is the holder's.
    pub fn verify(&self, network: &Network) -> bool {
        self.public_key.verify(&network.request_domain, &self.permit.compute_digest(), &self.signature)
    }
}

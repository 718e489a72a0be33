//! Decodes a gateway's answer to a single request, and verifies its proof as an SDK does.

use std::collections::HashSet;
use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_types::{Certificate, Micros, Network, OutcomeProof, RequestKey, decode};
use serde::Deserialize;

/// The cache holds the newest headers, at least this many and at most twice as many.
const CACHED_HEADER_COUNT: usize = 4096;

#[derive(Deserialize)]
struct OutcomeJson<'a> {
    certificate_index: usize,
    proven_entry: &'a str,
}

#[derive(Deserialize)]
struct ErrorJson {
    code: String,
    is_final: bool,
    retry_after_ms: Option<u64>,
}

#[derive(Deserialize)]
struct ResponseJson<'a> {
    #[serde(borrow)]
    outcome: Option<OutcomeJson<'a>>,
    error: Option<ErrorJson>,
    #[serde(default)]
    certificates: Vec<&'a str>,
}

pub enum Verdict {
    /// A verified entry under the request's key: a final one, or one of another body.
    Proven(Box<OutcomeProof>),
    /// An error that a resend would repeat.
    Failed(String),
    Retry {
        code: String,
        delay: Micros,
    },
    /// The response or its proof is wrong.
    Invalid,
}

pub struct ResponseVerifier {
    network: Arc<Network>,
    /// The hashes of headers with a verified certificate, newer ones first.
    verified_hashes: [HashSet<Digest>; 2],
}

fn decode_hex<T: BorshDeserialize>(text: &str) -> Option<T> {
    decode(&const_hex::decode(text).ok()?).ok()
}

impl ResponseVerifier {
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, verified_hashes: Default::default() }
    }

    fn verify_certificate(&mut self, certificate: &Certificate) -> Option<()> {
        let hash = certificate.header.compute_hash();
        if !self.verified_hashes.iter().any(|hashes| hashes.contains(&hash)) {
            // The launcher's client shares the network, and learns of each added shard.
            self.network = self.network.find_grown_network().unwrap_or_else(|| self.network.clone());
            certificate.verify(&self.network, &mut rand::rng()).ok()?;
            if self.verified_hashes[0].len() == CACHED_HEADER_COUNT {
                self.verified_hashes[1] = std::mem::take(&mut self.verified_hashes[0]);
            }
            self.verified_hashes[0].insert(hash);
        }
        Some(())
    }

    fn verify_outcome(&mut self, outcome: &OutcomeJson, certificates: &[&str]) -> Option<OutcomeProof> {
        let certificate: Certificate = decode_hex(certificates.get(outcome.certificate_index)?)?;
        let proof = OutcomeProof { certificate, proven: decode_hex(outcome.proven_entry)? };
        proof.proven.verify(&proof.certificate.header).ok()?;
        self.verify_certificate(&proof.certificate).map(|()| proof)
    }

    /// `key` and `digest` are those of the request.
    pub fn judge_response(&mut self, body: &[u8], key: RequestKey, digest: Digest) -> Verdict {
        let Ok(response) = serde_json::from_slice::<ResponseJson>(body) else { return Verdict::Invalid };
        if let Some(outcome) = &response.outcome {
            let proof = self.verify_outcome(outcome, &response.certificates);
            let Some(proof) = proof.filter(|proof| proof.proven.entry.key == key) else {
                return Verdict::Invalid;
            };
            if proof.proven.entry.status.is_final() || proof.proven.entry.digest != digest {
                return Verdict::Proven(Box::new(proof));
            }
        }
        match response.error {
            Some(ErrorJson { code, is_final: true, .. }) => Verdict::Failed(code),
            Some(ErrorJson { code, retry_after_ms, .. }) => {
                Verdict::Retry { code, delay: retry_after_ms.unwrap_or(0).saturating_mul(1000) }
            }
            None => Verdict::Invalid,
        }
    }
}

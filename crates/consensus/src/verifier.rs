//! Batch verification of the signatures on votes and proposals.

use std::sync::Arc;

use mojave_crypto::{BatchVerifier, Domain, PublicKey};
use mojave_types::{Committee, Network, ShardId};
use rand::CryptoRng;

use crate::vertex::Votes;

pub(crate) struct Verifier {
    public_keys: Vec<PublicKey>,
    domain: Domain,
}

impl Verifier {
    pub fn new(network: &Network, shard: ShardId, committee: &Committee) -> Self {
        let public_keys = committee.validators.iter().map(|validator| validator.public_key).collect();
        Self { public_keys, domain: Votes::create_domain(network, shard) }
    }

    /// Verifies the signatures of `ballots` together, and returns whether each is valid.
    pub fn verify_ballots<'a>(
        &self,
        ballots: impl Iterator<Item = &'a Arc<Votes>>,
        rng: &mut impl CryptoRng,
    ) -> Vec<bool> {
        let mut verifier = BatchVerifier::default();
        for ballot in ballots {
            let key = &self.public_keys[ballot.voter.index()];
            verifier.push(key, &self.domain, ballot.compute_digest(), &ballot.signature);
        }
        let mut is_valid = vec![true; verifier.len()];
        for index in verifier.find_invalid(rng) {
            is_valid[index] = false;
        }
        is_valid
    }
}

//! Verifies each block's certificate once per process.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_crypto::{BatchVerifier, Digest};
use mojave_types::Certificate;

use super::context::Context;

/// The cache holds two generations of at most this many certificates.
const GENERATION_SIZE: usize = 4096;

/// The generation id and the header hash. Clients that know different restores accept different certificates.
type CacheKey = (Digest, Digest);

#[derive(Default)]
struct Generations {
    newer: HashMap<CacheKey, Arc<Certificate>>,
    older: HashMap<CacheKey, Arc<Certificate>>,
}

/// The newest verified certificates without descendants, so each has a bounded size. Clones share them.
#[derive(Clone, Default)]
pub struct CertificateCache(Arc<Mutex<Generations>>);

impl std::fmt::Debug for CertificateCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CertificateCache")
    }
}

impl CertificateCache {
    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn get(&self, key: &CacheKey) -> Option<Arc<Certificate>> {
        let generations = self.lock();
        generations.newer.get(key).or_else(|| generations.older.get(key)).cloned()
    }

    pub(super) fn insert(&self, key: CacheKey, certificate: Arc<Certificate>) {
        let mut generations = self.lock();
        if generations.newer.len() >= GENERATION_SIZE {
            generations.older = std::mem::take(&mut generations.newer);
        }
        generations.newer.insert(key, certificate);
    }
}

/// Returns a verified certificate for the header of each of `certificates`, or `None` for an invalid one. The
/// result is the cached certificate where there is one, never the unverified copy with the same header.
pub fn verify_certificates(
    certificates: &[&Certificate],
    context: &mut Context,
) -> Vec<Option<Arc<Certificate>>> {
    let Context { network, config, rng, counters, .. } = context;
    let (cache, generation_id) = (&config.certificates, network.compute_generation_id());
    let keys: Vec<CacheKey> =
        certificates.iter().map(|certificate| (generation_id, certificate.header.compute_hash())).collect();
    let mut accept = |key: CacheKey, certificate: &Certificate| {
        counters.verified_certificates += 1;
        let certificate = Arc::new(certificate.clone());
        if certificate.descendants.is_empty() {
            cache.insert(key, certificate.clone());
        }
        certificate
    };

    let mut verifier = BatchVerifier::default();
    let mut unverified = BTreeMap::new();
    for (key, certificate) in keys.iter().zip(certificates) {
        if certificate.descendants.is_empty()
            && cache.get(key).is_none()
            && !unverified.contains_key(key)
            && certificate.prepare_verification(network, &mut verifier).is_ok()
        {
            unverified.insert(*key, *certificate);
        }
    }
    if verifier.verify_all(rng) {
        for (key, certificate) in unverified {
            accept(key, certificate);
        }
    }
    // This verifies only the rare certificates with descendants, unless the batch failed.
    let resolve = |(key, certificate): (&CacheKey, &&Certificate)| {
        cache.get(key).or_else(|| certificate.verify(network, rng).is_ok().then(|| accept(*key, certificate)))
    };
    keys.iter().zip(certificates).map(resolve).collect()
}

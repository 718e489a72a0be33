//! Prints the time of batch verification by backend and size, and that of the coin.

use std::time::Instant;

use mojave_crypto::coin::{CoinBase, CoinVerifier, ShareClaim, deal};
use mojave_crypto::{BatchVerifier, Digest, Domain, SecretKey, VerificationBackend};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// Returns the median time of `run` in microseconds. A validator's caches are cold, so each run starts with those.
fn measure_microseconds<T>(mut run: impl FnMut() -> T) -> f64 {
    let mut eviction_buffer = vec![0_u8; 4 << 20];
    let measure = |step: u8| {
        std::hint::black_box(&mut eviction_buffer).iter_mut().for_each(|byte| *byte ^= step);
        let start = Instant::now();
        std::hint::black_box(run());
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times: Vec<_> = (0..101).map(measure).collect();
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

fn main() {
    let (domain, mut rng) = (Domain::new("example:", &Digest([1; 32])), ChaCha20Rng::seed_from_u64(0));
    let keys: Vec<_> = (0..1024).map(|_| SecretKey::from_seed(&rng.random())).collect();
    for size in [1, 2, 3, 5, 7, 28, 100, 256, 1024] {
        print!("{size:4} signatures:");
        for backend in [
            VerificationBackend::Lanes,
            VerificationBackend::Avx2,
            VerificationBackend::Commonware,
            VerificationBackend::Zebra,
        ] {
            let mut batch = BatchVerifier::with_backend(backend);
            for key in &keys[..size] {
                let digest = Digest(rng.random());
                batch.push(&key.public_key(), &domain, digest, &key.sign(&domain, &digest));
            }
            print!(" {backend:?} {:.0} us", measure_microseconds(|| assert!(batch.verify_all(&mut rng))));
        }
        println!();
    }
    let (secrets, base) = (deal(10, 7, &mut rng), CoinBase::new(Digest([2; 32])));
    let verifier = CoinVerifier::new(secrets.iter().map(|secret| secret.public_key()));
    let shares: Vec<_> = secrets.iter().map(|secret| secret.create_share(&base).0).collect();
    let claims: Vec<_> =
        (0..7).map(|signer| ShareClaim { signer, base: &base, share: &shares[signer] }).collect();
    println!("one coin share: {:.0} us", measure_microseconds(|| secrets[0].create_share(&base)));
    println!("verifying 7: {:.0} us", measure_microseconds(|| verifier.verify_shares(&claims, &mut rng)));
}

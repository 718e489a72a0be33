//! Single and batch verification must both agree with `ed25519-zebra`, the reference for ZIP-215.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use mojave_crypto::{BatchVerifier, Digest, Domain, PublicKey, SecretKey, Signature, VerificationBackend};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest as _, Sha512};

const TAG: &str = "mojave/test";
const NETWORK_ID: Digest = Digest([9; 32]);

type Case = (PublicKey, Digest, Signature);

fn build_message(digest: &Digest) -> Vec<u8> {
    [&[TAG.len() as u8 + 32], TAG.as_bytes(), &NETWORK_ID.0, &digest.0].concat()
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].concat().try_into().unwrap())
}

fn verify_with_zebra((key, digest, signature): &Case) -> bool {
    let key = ed25519_zebra::VerificationKey::try_from(key.0);
    key.is_ok_and(|key| key.verify(&signature.0.into(), &build_message(digest)).is_ok())
}

fn create_valid_case(rng: &mut ChaCha8Rng) -> Case {
    let (key, digest) = (SecretKey::from_seed(&rng.random()), Digest(rng.random()));
    (key.public_key(), digest, key.sign(&Domain::new(TAG, &NETWORK_ID), &digest))
}

/// Verifies each case alone, in a batch of valid signatures, and with all others. Returns how many are valid.
fn count_valid_cases(cases: &[Case]) -> usize {
    let count = count_valid_cases_with(VerificationBackend::Commonware, cases);
    assert_eq!(count_valid_cases_with(VerificationBackend::Zebra, cases), count);
    assert_eq!(count_valid_cases_with(VerificationBackend::Avx2, cases), count);
    assert_eq!(count_valid_cases_with(VerificationBackend::Lanes, cases), count);
    count
}

fn count_valid_cases_with(backend: VerificationBackend, cases: &[Case]) -> usize {
    let (domain, mut rng) = (Domain::new(TAG, &NETWORK_ID), ChaCha8Rng::seed_from_u64(0));
    let valid_cases: Vec<_> = (0..11).map(|_| create_valid_case(&mut rng)).collect();
    let mut all = BatchVerifier::with_backend(backend);
    let mut expected_invalid = Vec::new();
    for (index, case @ (key, digest, signature)) in cases.iter().enumerate() {
        let expected = verify_with_zebra(case);
        assert_eq!(key.verify(&domain, digest, signature), expected, "alone: {case:?}");
        let mut single = BatchVerifier::with_backend(backend);
        single.push(key, &domain, *digest, signature);
        assert_eq!(single.verify_all(&mut rng), expected, "alone with {backend:?}: {case:?}");
        let mut batch = BatchVerifier::with_backend(backend);
        for (key, digest, signature) in valid_cases[..2 + index % 10].iter().chain([case]) {
            batch.push(key, &domain, *digest, signature);
        }
        assert_eq!(batch.verify_all(&mut rng), expected, "in a batch: {case:?}");
        all.push(key, &domain, *digest, signature);
        expected_invalid.extend((!expected).then_some(index));
    }
    assert_eq!(all.find_invalid(&mut rng), expected_invalid);
    cases.len() - expected_invalid.len()
}

/// Returns every encoding of a small-order point: 8 canonical ones, and 6 with y >= p or a negative zero.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    // The field prime and its successor encode y = 0 and y = 1.
    encodings.extend([0xed, 0xee].map(|low| {
        std::array::from_fn(|index| match index {
            0 => low,
            31 => 0x7f,
            _ => 0xff,
        })
    }));
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.sort_unstable();
    encodings.dedup();
    assert!(encodings.iter().all(|bytes| CompressedEdwardsY(*bytes).decompress().unwrap().is_small_order()));
    encodings
}

#[test]
fn keys_and_signatures_equal_those_of_zebra() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..64 {
        let (seed, digest): ([u8; 32], _) = (rng.random(), Digest(rng.random()));
        let (key, reference) = (SecretKey::from_seed(&seed), ed25519_zebra::SigningKey::from(seed));
        assert_eq!(key.to_seed(), seed);
        assert_eq!(key.public_key().0, <[u8; 32]>::from(reference.verification_key()));
        let signature = key.sign(&Domain::new(TAG, &NETWORK_ID), &digest);
        assert_eq!(signature.0, reference.sign(&build_message(&digest)).to_bytes());
        assert!(!key.public_key().verify(&Domain::new("mojave/other", &NETWORK_ID), &digest, &signature));
    }
}

#[test]
fn every_flipped_bit_invalidates_a_signature() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let create_case = |bit: usize| {
        let (mut key, mut digest, mut signature) = create_valid_case(&mut rng);
        if let Some(byte) = key.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0).nth(bit / 8) {
            *byte ^= 1 << (bit % 8);
        }
        (key, digest, signature)
    };
    assert_eq!(count_valid_cases(&(0..1024 + 50).map(create_case).collect::<Vec<_>>()), 50);
}

#[test]
fn all_196_small_order_pairs_are_valid_but_not_registrable() {
    let encodings = list_small_order_encodings();
    assert!(!encodings.iter().any(|key| PublicKey(*key).is_registrable()));
    let create_cases = |key: &[u8; 32]| {
        let key = PublicKey(*key);
        encodings.iter().map(move |commitment| (key, Digest([1; 32]), join_signature(*commitment, [0; 32])))
    };
    assert_eq!(count_valid_cases(&encodings.iter().flat_map(create_cases).collect::<Vec<_>>()), 196);
}

#[test]
fn torsion_in_the_key_or_commitment_is_valid() {
    let (secret, nonce, digest) = (Scalar::from(1234_u64), Scalar::from(5678_u64), Digest([2; 32]));
    let create_case = |index: usize| {
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[index / 8]).compress().0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[index % 8]).compress().0;
        let hash = Sha512::digest([&commitment[..], &key, &build_message(&digest)].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        (PublicKey(key), digest, join_signature(commitment, response.to_bytes()))
    };
    assert_eq!(count_valid_cases(&(0..64).map(create_case).collect::<Vec<_>>()), 64);
}

#[test]
fn response_plus_the_group_order_is_invalid() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let create_case = |_| {
        let (key, digest, mut signature) = create_valid_case(&mut rng);
        let mut carry = 1;
        for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(addend);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        (key, digest, signature)
    };
    assert_eq!(count_valid_cases(&(0..32).map(create_case).collect::<Vec<_>>()), 0);
}

#[test]
fn one_invalid_signature_fails_a_batch_at_any_index() {
    let (domain, mut rng) = (Domain::new(TAG, &NETWORK_ID), ChaCha8Rng::seed_from_u64(9));
    let cases: Vec<_> = (0..186).map(|_| create_valid_case(&mut rng)).collect();
    for size in [40, 41, 81, 121, 161, 184, 185] {
        // The index `size` is outside the batch, which is then valid.
        for invalid_index in (0..size).step_by(8).chain([size - 1, size]) {
            let mut batch = BatchVerifier::default();
            for (index, (key, digest, signature)) in cases[..size].iter().enumerate() {
                batch.push(
                    key,
                    &domain,
                    if index == invalid_index { NETWORK_ID } else { *digest },
                    signature,
                );
            }
            assert_eq!(batch.verify_all(&mut rng), invalid_index == size, "index {invalid_index} of {size}");
        }
    }
}

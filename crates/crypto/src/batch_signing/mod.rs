//! Derives keys and signs for many wallets at once. The results are bit for bit those of [`SecretKey`].
//!
//! It is only for the accounts of a test network, whose keys anyone can derive: it does not erase secrets from memory,
//! and its portable backend does not run in constant time.
//!
//! [`SecretKey`]: crate::SecretKey

mod portable;

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;
use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;

use crate::{Digest, Domain, PublicKey, Signature, lanes};

/// An RFC 8032 key after expansion.
#[derive(Clone, Copy)]
pub struct ExpandedKey {
    scalar: Scalar,
    prefix: [u8; 32],
    pub public_key: PublicKey,
}

/// Returns SHA-512 of the concatenation of each message's parts. The messages must have equal lengths. With AVX-512,
/// eight are hashed at a time.
fn hash_messages<'a, const N: usize>(
    messages: impl ExactSizeIterator<Item = [&'a [u8]; N]>,
) -> Vec<[u8; 64]> {
    let (count, mut bytes) = (messages.len(), Vec::new());
    messages.flatten().for_each(|part| bytes.extend_from_slice(part));
    let messages: Vec<&[u8]> = bytes.chunks((bytes.len() / count.max(1)).max(1)).collect();
    Sha512::hash_many(&messages, &Sequential).into_iter().map(|digest| digest.0).collect()
}

/// Returns the compressed product of the base point and each scalar.
fn multiply_base(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    if scalars.is_empty() {
        return Vec::new();
    }
    lanes::multiply_base(scalars).unwrap_or_else(|| portable::multiply_base(scalars))
}

/// Returns the key of each RFC 8032 seed.
pub fn expand_keys(seeds: impl IntoIterator<Item = [u8; 32]>) -> Vec<ExpandedKey> {
    let expand = |hash: [u8; 64]| {
        let (halves, _) = hash.as_chunks();
        (Scalar::from_bytes_mod_order(clamp_integer(halves[0])), halves[1])
    };
    let seeds: Vec<_> = seeds.into_iter().collect();
    let hashes = hash_messages(seeds.iter().map(|seed| [&seed[..]]));
    let (scalars, prefixes): (Vec<_>, Vec<_>) = hashes.into_iter().map(expand).unzip();
    let parts = multiply_base(&scalars).into_iter().zip(scalars).zip(prefixes);
    parts
        .map(|((point, scalar), prefix)| ExpandedKey { scalar, prefix, public_key: PublicKey(point) })
        .collect()
}

/// Signs each digest with its key.
pub fn sign_digests(domain: &Domain, items: &[(ExpandedKey, Digest)]) -> Vec<Signature> {
    let prefix = domain.encode_prefix();
    let nonces = hash_messages(items.iter().map(|(key, digest)| [&key.prefix[..], &prefix, &digest.0]));
    let nonces: Vec<_> = nonces.iter().map(Scalar::from_bytes_mod_order_wide).collect();
    let commitments = multiply_base(&nonces);
    let challenges = hash_messages(
        (commitments.iter().zip(items))
            .map(|(commitment, (key, digest))| [&commitment[..], &key.public_key.0, &prefix, &digest.0]),
    );
    let parts = commitments.iter().zip(nonces).zip(challenges).zip(items);
    let signatures = parts.map(|(((commitment, nonce), challenge), (key, _))| {
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge) * key.scalar;
        let mut signature = Signature([0; 64]);
        signature.0[..32].copy_from_slice(commitment);
        signature.0[32..].copy_from_slice(response.as_bytes());
        signature
    });
    signatures.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, hash_parts};

    #[test]
    fn keys_and_signatures_equal_those_of_a_single_signer() {
        let domain = Domain::new("test:", &Digest([3; 32]));
        for count in [0, 1, 7, 8, 9, 2000_u32] {
            let digests: Vec<_> =
                (0..count).map(|index| hash_parts(&[&(count + index).to_le_bytes()])).collect();
            let keys = expand_keys(digests.iter().map(|digest| digest.0));
            let items: Vec<_> = keys.into_iter().zip(digests).collect();
            let signatures = sign_digests(&domain, &items);
            assert_eq!(signatures.len(), count as usize);
            for ((key, digest), signature) in items.iter().zip(signatures) {
                let expected = SecretKey::from_seed(&digest.0);
                assert_eq!(
                    (key.public_key, signature),
                    (expected.public_key(), expected.sign(&domain, digest))
                );
            }
        }
    }

    #[test]
    fn both_backends_multiply_extreme_scalars_correctly() {
        let scalars = [0, 1, 15, 16, 2047, 2048, u128::from(u64::MAX), u128::MAX].map(Scalar::from);
        let scalars =
            [scalars, scalars.map(|scalar| -scalar), scalars.map(|scalar| scalar * scalar)].concat();
        let multiply = |scalar| curve25519_dalek::EdwardsPoint::mul_base(scalar).compress().0;
        let expected: Vec<_> = scalars.iter().map(multiply).collect();
        assert_eq!(multiply_base(&scalars), expected);
        assert_eq!(portable::multiply_base(&scalars), expected);
    }
}

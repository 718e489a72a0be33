//! Signs the requests of many test wallets at once. Keys and signatures are bit for bit those of `SecretKey`.
//!
//! A wallet signs one request, but a generator signs for millions of wallets. It therefore shares one field inversion
//! per batch, and multiplies the base point with a table too large for a wallet. Table look-ups depend on the secret
//! scalar, so this is only for keys that anyone can derive from genesis.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use mojave_crypto::{Domain, PublicKey, Signature};
use mojave_types::{Request, SignedRequest};
use rayon::prelude::*;
use sha2::{Digest as _, Sha512};

/// A scalar has this many digits of 16 bits.
const DIGIT_COUNT: usize = 16;
/// The largest magnitude of a signed digit. The table takes 84 MB.
const MAX_DIGIT: usize = 1 << 15;

/// An RFC 8032 key after expansion.
#[derive(Clone, Copy)]
pub struct ExpandedKey {
    scalar: Scalar,
    prefix: [u8; 32],
    public_key: PublicKey,
}

pub struct BatchSigner {
    /// `multiples[i][d]` is the base point times `d << 16 * i`.
    multiples: Vec<Vec<EdwardsPoint>>,
}

fn hash_wide(parts: &[&[u8]]) -> [u8; 64] {
    parts.iter().fold(Sha512::new(), Sha512::chain_update).finalize().into()
}

impl BatchSigner {
    pub fn new() -> Self {
        let build_row = |digit_index: usize| {
            let factor: Scalar = std::iter::repeat_n(Scalar::from(1_u32 << 16), digit_index).product();
            let step = ED25519_BASEPOINT_POINT * factor;
            let mut row = Vec::with_capacity(MAX_DIGIT + 1);
            let points = std::iter::successors(Some(EdwardsPoint::identity()), |point| Some(point + step));
            row.extend(points.take(MAX_DIGIT + 1));
            row
        };
        Self { multiples: (0..DIGIT_COUNT).into_par_iter().map(build_row).collect() }
    }

    fn multiply_base(&self, scalar: &Scalar) -> EdwardsPoint {
        // A scalar is below 2^253, so the last digit leaves no carry.
        let mut carry = 0;
        // All points are copied before the first addition, so that their cache misses overlap.
        let [(first, is_first_negative), rest @ ..]: [_; DIGIT_COUNT] = std::array::from_fn(|index| {
            let digit = usize::from(u16::from_le_bytes([scalar[2 * index], scalar[2 * index + 1]])) + carry;
            carry = usize::from(digit > MAX_DIGIT);
            (self.multiples[index][digit.min(2 * MAX_DIGIT - digit)], digit > MAX_DIGIT)
        });
        let first = if is_first_negative { -first } else { first };
        rest.iter()
            .fold(first, |sum, (point, is_negative)| if *is_negative { sum - point } else { sum + point })
    }

    fn multiply_and_compress<'a>(
        &self,
        scalars: impl Iterator<Item = &'a Scalar>,
    ) -> Vec<CompressedEdwardsY> {
        let points: Vec<_> = scalars.map(|scalar| self.multiply_base(scalar)).collect();
        if points.is_empty() { Vec::new() } else { EdwardsPoint::compress_batch_alloc(&points) }
    }

    pub fn expand_keys(&self, seeds: impl Iterator<Item = [u8; 32]>) -> Vec<ExpandedKey> {
        let expand = |seed: [u8; 32]| {
            let hash = hash_wide(&[&seed]);
            let (halves, _) = hash.as_chunks();
            let scalar = Scalar::from_bytes_mod_order(clamp_integer(halves[0]));
            ExpandedKey { scalar, prefix: halves[1], public_key: PublicKey([0; 32]) }
        };
        let mut keys: Vec<_> = seeds.map(expand).collect();
        let points = self.multiply_and_compress(keys.iter().map(|key| &key.scalar));
        keys.iter_mut().zip(points).for_each(|(key, point)| key.public_key = PublicKey(point.0));
        keys
    }

    pub fn sign_requests(
        &self,
        domain: &Domain,
        requests: Vec<(ExpandedKey, Request)>,
    ) -> Vec<SignedRequest> {
        let prepare = |(key, request): &(ExpandedKey, Request)| {
            let message = domain.encode_message(&request.compute_digest());
            (Scalar::from_bytes_mod_order_wide(&hash_wide(&[&key.prefix, &message])), message)
        };
        let nonces: Vec<_> = requests.iter().map(prepare).collect();
        let commitments = self.multiply_and_compress(nonces.iter().map(|(nonce, _)| nonce));
        let parts = requests.into_iter().zip(nonces).zip(commitments);
        let signed = parts.map(|(((key, request), (nonce, message)), commitment)| {
            let challenge = hash_wide(&[&commitment.0, &key.public_key.0, &message]);
            let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge) * key.scalar;
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(&commitment.0);
            signature.0[32..].copy_from_slice(response.as_bytes());
            SignedRequest { request, public_key: key.public_key, signature }
        });
        signed.collect()
    }
}

#[cfg(test)]
mod tests {
    use mojave_crypto::{SecretKey, hash_parts};
    use mojave_types::testing::build_genesis;
    use mojave_types::{AccountId, Network, Operation, RequestId, RequestKey};

    use super::*;

    #[test]
    fn signed_requests_equal_those_of_the_wallet_signer() {
        let network = Network::new(build_genesis(1, 4)).unwrap();
        let signer = BatchSigner::new();
        let seeds: Vec<_> = (0..500_u32).map(|index| hash_parts(&[&index.to_le_bytes()]).0).collect();
        let create_request = |index: usize| Request {
            key: RequestKey { account: AccountId([1; 16]), id: RequestId([2; 16]) },
            expires_at_ms: Some(index as u64),
            operation: Operation::FreezeAccount,
        };
        let keys = signer.expand_keys(seeds.iter().copied());
        let requests = keys.into_iter().zip((0..).map(create_request)).collect();
        let sign = |(index, seed)| create_request(index).sign(&network, &SecretKey::from_seed(seed));
        let expected: Vec<_> = seeds.iter().enumerate().map(sign).collect();
        assert_eq!(signer.sign_requests(&network.request_domain, requests), expected);
    }

    #[test]
    fn digits_at_the_carry_boundary_multiply_correctly() {
        let signer = BatchSigner::new();
        for low_bits in [0, 0x7fff, 0x8000, 0x8001, 0xffff, 0x7fff_8001, 0x8000_8001, u128::MAX] {
            for scalar in [Scalar::from(low_bits), -Scalar::from(low_bits)] {
                assert_eq!(signer.multiply_base(&scalar), EdwardsPoint::mul_base(&scalar));
            }
        }
    }
}

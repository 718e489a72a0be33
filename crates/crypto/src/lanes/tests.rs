//! Sums and decoding must agree with curve25519-dalek.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{EdwardsPoint, RistrettoPoint};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

fn assert_sum(group: Group, terms: &[Term], expected: bool) {
    assert_eq!(check_sum(group, terms), is_supported().then_some(expected), "{terms:?}");
    if let Group::Edwards = group {
        assert_eq!(check_sum_with_avx2(terms), has_avx2().then_some(expected), "{terms:?}");
    }
}

#[test]
fn exactly_the_encodings_that_the_library_accepts_are_decoded() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut encodings: Vec<[u8; 32]> = (0..4000).map(|_| rng.random()).collect();
    for (low, middle, high) in
        (0..=0xff).flat_map(|low| [(low, 0, 0), (low, 0, 0x80), (low, 0xff, 0x7f), (low, 0xff, 0xff)])
    {
        let mut encoding = [middle; 32];
        (encoding[0], encoding[31]) = (low, high);
        encodings.push(encoding);
    }
    for (index, encoding) in encodings.into_iter().enumerate() {
        // Both groups can decode zero bytes, so the encoding under test decides, in each lane in turn.
        let mut terms = [(Scalar::ZERO, [0; 32]); 8];
        terms[index % 8].1 = encoding;
        assert_sum(Group::Edwards, &terms, CompressedEdwardsY(encoding).decompress().is_some());
        assert_sum(Group::Ristretto, &terms, CompressedRistretto(encoding).decompress().is_some());
    }
}

#[test]
fn sum_is_the_identity_until_any_scalar_changes() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let edge_scalars = [0, 1, 7, 8, 9, u128::MAX, u128::MAX / 15 * 7, u128::MAX / 15 * 8].map(Scalar::from);
    for count in 1..40 {
        let mut sample_scalar = || Scalar::from_bytes_mod_order(rng.random());
        let mut factors: Vec<_> = (0..count).map(|_| (sample_scalar(), sample_scalar())).collect();
        for (factor, edge) in factors.iter_mut().rev().zip(edge_scalars.iter().skip(count % 8)) {
            factor.0 = if count % 3 == 0 { -edge } else { *edge };
        }
        factors.push((
            -factors.iter().map(|(scalar, logarithm)| scalar * logarithm).sum::<Scalar>(),
            Scalar::ONE,
        ));
        for group in [Group::Edwards, Group::Ristretto] {
            let encode = |logarithm| match group {
                Group::Edwards => EdwardsPoint::mul_base(logarithm).compress().0,
                Group::Ristretto => RistrettoPoint::mul_base(logarithm).compress().0,
            };
            let terms: Vec<_> =
                factors.iter().map(|(scalar, logarithm)| (*scalar, encode(logarithm))).collect();
            assert_sum(group, &terms, true);
            for index in 0..terms.len() {
                let (mut changed, mut power) = (terms.clone(), [0; 32]);
                power[rng.random_range(0..32)] = 1 << rng.random_range(0..8);
                changed[index].0 += Scalar::from_bytes_mod_order(power);
                assert_sum(group, &changed, false);
            }
        }
    }
}

//! Multiplies the Ed25519 base point with a table of 7.5 MB, on any CPU. Its memory accesses depend on the scalar.

use std::iter::successors;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};

/// A scalar is below 2^253, so it has 23 digits of 11 bits.
const DIGIT_BITS: usize = 11;
const DIGIT_COUNT: usize = 23;
const RADIX: usize = 1 << DIGIT_BITS;

/// `TABLE[i][d]` is the base point times `d * RADIX^i`.
static TABLE: LazyLock<Vec<Vec<EdwardsPoint>>> = LazyLock::new(|| {
    let steps = successors(Some(ED25519_BASEPOINT_POINT), |step| Some(step * Scalar::from(RADIX as u64)));
    let build_row =
        |step| successors(Some(EdwardsPoint::identity()), |point| Some(point + step)).take(RADIX).collect();
    steps.take(DIGIT_COUNT).map(build_row).collect()
});

fn get_digit(scalar: &Scalar, index: usize) -> usize {
    let first_bit = index * DIGIT_BITS;
    let bytes = scalar.as_bytes()[first_bit / 8..].iter().take(3);
    (bytes.rfold(0, |word, byte| word << 8 | usize::from(*byte)) >> (first_bit % 8)) % RADIX
}

/// Returns the compressed product for each scalar. All share one inversion.
pub fn multiply_base(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    let multiply = |scalar: &Scalar| {
        // All points are copied before the first addition, so that their cache misses overlap.
        let [first, rest @ ..]: [_; DIGIT_COUNT] =
            std::array::from_fn(|index| TABLE[index][get_digit(scalar, index)]);
        rest.iter().fold(first, |sum, point| sum + point)
    };
    let points: Vec<_> = scalars.iter().map(multiply).collect();
    EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|point| point.0).collect()
}

//! Curve arithmetic on eight points at once, with AVX-512 IFMA, or on four with AVX2. Each function returns `None` on a CPU
//! without the feature that it needs.

#![allow(
    unsafe_code,
    reason = "a function is safe on a CPU with its target feature, which is detected first"
)]
#![cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod base_table;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod point;
#[cfg(target_arch = "x86_64")]
mod sum;
#[cfg(test)]
mod tests;

use curve25519_dalek::Scalar;
use rand::{CryptoRng, RngExt};

/// A scalar and an encoded point.
pub type Term = (Scalar, [u8; 32]);

#[derive(Clone, Copy)]
pub enum Group {
    /// With the encodings of ZIP-215. Every point of small order counts as the identity.
    Edwards,
    Ristretto,
}

/// Returns the factor of one equation in a random linear combination. A false one passes with probability 2^-126.
pub fn sample_weight(rng: &mut impl CryptoRng) -> Scalar {
    // With more bits, the signed digits could carry into a fifth word.
    Scalar::from(rng.random::<u128>() >> 2)
}

pub fn is_supported() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Returns whether all points decode and the sum of `terms` is the identity. A weight takes half the time of
/// another scalar.
pub fn check_sum(group: Group, terms: &[Term]) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    if is_supported() {
        return Some(unsafe { sum::check_sum(group, terms) });
    }
    None
}

pub fn has_avx2() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Like [`check_sum`] for [`Group::Edwards`].
pub fn check_sum_with_avx2(terms: &[Term]) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    if has_avx2() {
        return Some(unsafe { avx2::check_sum(terms) });
    }
    None
}

/// Returns the compressed product of the Ed25519 base point and each scalar.
pub fn multiply_base(scalars: &[Scalar]) -> Option<Vec<[u8; 32]>> {
    #[cfg(target_arch = "x86_64")]
    if is_supported() {
        static TABLE: std::sync::OnceLock<base_table::BaseTable> = std::sync::OnceLock::new();
        let scalars: Vec<_> = scalars.iter().map(Scalar::to_bytes).collect();
        return Some(unsafe { TABLE.get_or_init(|| base_table::BaseTable::new()).multiply(&scalars) });
    }
    None
}

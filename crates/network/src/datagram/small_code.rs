//! A Reed-Solomon engine for codes of few fragments. See `journal/decisions/cpu-per-request.md`.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

/// The decoder puts the smaller of the data and parity counts first, padded to a power of two, and then the other.
pub(super) const MAX_POSITION_COUNT: usize = 64;

/// The library's engine, except that it evaluates the erasure locator only at the first `MAX_POSITION_COUNT` field
/// elements. The library evaluates it at all 65,536, which takes far longer than the rest of a decode.
#[derive(Default)]
pub(super) struct SmallCodeEngine(DefaultEngine);

impl Engine for SmallCodeEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.fft(data, pos, size, truncated_size, skew_delta);
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.ifft(data, pos, size, truncated_size, skew_delta);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Replaces each erasure flag with the logarithm of the product of its differences to the other erased positions.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _truncated_size: usize) {
        // The unused positions are all erased or all not. The product of all nonzero elements is 1, so in the first
        // case the result is the inverse of the product over the positions that are not erased.
        let unused_flag = erasures[MAX_POSITION_COUNT];
        let (logarithms, modulus) = (&tables::get_exp_log().log, u32::from(GF_MODULUS));
        let mut sums = [0; MAX_POSITION_COUNT];
        for factor in (0..MAX_POSITION_COUNT).filter(|position| erasures[*position] != unused_flag) {
            for (position, sum) in sums.iter_mut().enumerate().filter(|(position, _)| *position != factor) {
                *sum += u32::from(logarithms[position ^ factor]);
            }
        }
        for (result, sum) in erasures.iter_mut().zip(sums) {
            *result = if unused_flag == 0 { sum % modulus } else { modulus - sum % modulus } as GfElement;
        }
    }
}

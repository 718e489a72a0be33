//! Arithmetic modulo 2^255 - 19 on eight elements at once, with AVX-512 IFMA. It runs in constant time.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// Five limbs of 51 bits, lowest first. Every limb is below 2^51 + 2^18, so it fits the 52 bits of a multiplier.
#[derive(Clone, Copy)]
pub struct FieldLanes([__m512i; 5]);

#[inline]
#[target_feature(enable = "avx512ifma")]
fn multiply_by_19(value: __m512i) -> __m512i {
    _mm512_add_epi64(_mm512_add_epi64(value, _mm512_slli_epi64::<1>(value)), _mm512_slli_epi64::<4>(value))
}

#[target_feature(enable = "avx512ifma")]
fn extract_lanes(vector: __m512i) -> [u64; LANE_COUNT] {
    let mut lanes = [0; LANE_COUNT];
    for (index, lane) in lanes.iter_mut().enumerate() {
        let moved = _mm512_permutexvar_epi64(_mm512_set1_epi64(index as i64), vector);
        *lane = _mm_cvtsi128_si64(_mm512_castsi512_si128(moved)) as u64;
    }
    lanes
}

/// Returns the canonical little-endian encoding of an element whose limbs are as in [`FieldLanes`].
fn encode_limbs(mut limbs: [u64; 5]) -> [u8; 32] {
    // The value is below 2p. It is at least p if adding 19 carries out of bit 254.
    let excess = limbs.iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
    let mut carry = 19 * excess;
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK as u64, (*limb + carry) >> LIMB_BITS);
    }
    let mut bytes = [0; 32];
    for (index, word) in bytes.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let shift = 13 * index as u32;
        *word = (limbs[index] >> shift | limbs[index + 1] << (LIMB_BITS - shift)).to_le_bytes();
    }
    bytes
}

impl FieldLanes {
    /// Puts the element with `limbs`, each below 2^51, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_limbs(limbs: [i64; 5]) -> Self {
        let mut vectors = [_mm512_setzero_si512(); 5];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = _mm512_set1_epi64(limb);
        }
        Self(vectors)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_integer(value: u32) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    /// Returns, in each lane, the lane of `low` or `high` that the lowest four bits of `indexes` name.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn select(low: &Self, high: &Self, indexes: __m512i) -> Self {
        let mut limbs = low.0;
        for (limb, high) in limbs.iter_mut().zip(high.0) {
            *limb = _mm512_permutex2var_epi64(*limb, indexes, high);
        }
        Self(limbs)
    }

    /// Carries limbs of up to 64 bits.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce(limbs: [__m512i; 5]) -> Self {
        let mut reduced = limbs;
        for limb in &mut reduced {
            *limb = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK));
        }
        for index in 1..5 {
            reduced[index] =
                _mm512_add_epi64(reduced[index], _mm512_srli_epi64::<LIMB_BITS>(limbs[index - 1]));
        }
        reduced[0] = _mm512_madd52lo_epu64(
            reduced[0],
            _mm512_srli_epi64::<LIMB_BITS>(limbs[4]),
            _mm512_set1_epi64(19),
        );
        Self(reduced)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, other);
        }
        Self::reduce(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            // Adding 2p keeps every limb positive.
            let bias = _mm512_set1_epi64(2 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK });
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, bias), other.0[index]);
        }
        Self::reduce(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
        for (left_index, left) in self.0.iter().enumerate() {
            for (right_index, right) in other.0.iter().enumerate() {
                let index = left_index + right_index;
                low[index] = _mm512_madd52lo_epu64(low[index], *left, *right);
                high[index + 1] = _mm512_madd52hi_epu64(high[index + 1], *left, *right);
            }
        }
        // The high half of a product starts at bit 52, one bit into the next limb. Each sum is below 2^56.
        for (low, high) in low.iter_mut().zip(high) {
            *low = _mm512_add_epi64(*low, _mm512_slli_epi64::<1>(high));
        }
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = _mm512_add_epi64(low[index], multiply_by_19(low[index + 5]));
        }
        Self::reduce(limbs)
    }

    /// Returns `self^(2^count) * factor`.
    #[target_feature(enable = "avx512ifma")]
    fn square_and_multiply(&self, count: usize, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..count {
            power = power.multiply(&power);
        }
        power.multiply(factor)
    }

    /// Raises to the power p - 2, which is 250 one bits followed by 01011.
    #[target_feature(enable = "avx512ifma")]
    pub fn invert(&self) -> Self {
        // The exponent of `power` is `one_count` one bits. The bits of 250 say when it gains one more.
        let (mut power, mut one_count) = (*self, 1);
        for bit_index in (0..7).rev() {
            (power, one_count) = (power.square_and_multiply(one_count, &power), 2 * one_count);
            if 250 >> bit_index & 1 == 1 {
                (power, one_count) = (power.square_and_multiply(1, self), one_count + 1);
            }
        }
        power.square_and_multiply(2, self).square_and_multiply(2, self).square_and_multiply(1, self)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn encode(&self) -> [[u8; 32]; LANE_COUNT] {
        let limbs = self.0.map(|limb| extract_lanes(limb));
        std::array::from_fn(|lane| encode_limbs(limbs.map(|lanes| lanes[lane])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_is_canonical_around_the_modulus() {
        let mask = LIMB_MASK as u64;
        let encode_near_modulus = |lowest_limb: u64| encode_limbs([lowest_limb, mask, mask, mask, mask]);
        let mut largest = [0xff; 32];
        (largest[0], largest[31]) = (0xec, 0x7f);
        assert_eq!(encode_near_modulus(mask - 19), largest);
        for value in [0, 1, 18, 19, 200] {
            assert_eq!(encode_near_modulus(mask - 18 + value), encode_limbs([value, 0, 0, 0, 0]));
        }
    }
}

//! Arithmetic modulo 2^255 - 19 on four public elements at once, with AVX2.
//!
//! An element has ten limbs of alternately 26 and 25 bits. Its *excess* is the factor by which a limb may exceed that size.
//! A product has an excess of 1.01. Sums and differences are not carried, so their excess grows.

#![allow(clippy::absurd_extreme_comparisons, reason = "the indexes of an unrolled loop are constants")]

use std::arch::x86_64::*;
use std::array::from_fn;

pub const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 10;

/// Two limbs per word, indexed by word and lane, so that a lane is cheap to load.
pub type PackedLanes = [[i64; LANE_COUNT]; LIMB_COUNT / 2];

#[derive(Clone, Copy)]
pub struct FieldLanes([__m256i; LIMB_COUNT]);

/// Repeats `$body` with each limb's index as a constant. The compiler does not unroll loops of this size.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($index:ident, $body:block, $($value:literal)*) => {
        $({
            const $index: usize = $value;
            $body
        })*
    };
}

const fn count_limb_bits(index: usize) -> usize {
    26 - index % 2
}

const fn get_limb_mask(index: usize) -> i64 {
    (1 << count_limb_bits(index)) - 1
}

/// Multiplies the low 32 bits of the lanes. The intrinsic is a multiplication of 64 bits that the compiler may fail to narrow.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_limbs(left: __m256i, right: __m256i) -> __m256i {
    let product;
    // SAFETY: the instruction belongs to AVX2, and uses only these registers.
    unsafe {
        std::arch::asm!(
            "vpmuludq {}, {}, {}",
            lateout(ymm_reg) product,
            in(ymm_reg) left,
            in(ymm_reg) right,
            options(pure, nomem, nostack, preserves_flags)
        );
    }
    product
}

#[inline]
#[target_feature(enable = "avx2")]
fn extract_lanes(vector: __m256i) -> [i64; LANE_COUNT] {
    // SAFETY: both types are 32 bytes of integers.
    unsafe { std::mem::transmute(vector) }
}

impl FieldLanes {
    /// Reads the lowest 255 bits of each little-endian integer.
    #[target_feature(enable = "avx2")]
    pub fn decode(integers: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(from_fn(|index| {
            let start_bit = (51 * index).div_ceil(2);
            let [a, b, c, d] = integers.each_ref().map(|bytes| {
                let word = u32::from_le_bytes(from_fn(|offset| bytes[start_bit / 8 + offset]));
                i64::from(word >> (start_bit % 8)) & get_limb_mask(index)
            });
            _mm256_setr_epi64x(a, b, c, d)
        }))
    }

    /// Puts the element with `limbs` of 51 bits in every lane.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_limbs(limbs: [i64; 5]) -> Self {
        Self(from_fn(|index| _mm256_set1_epi64x(limbs[index / 2] >> (index % 2 * 26) & get_limb_mask(index))))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_integer(value: u8) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn pack(&self) -> PackedLanes {
        from_fn(|index| {
            extract_lanes(_mm256_or_si256(self.0[2 * index], _mm256_slli_epi64::<32>(self.0[2 * index + 1])))
        })
    }

    /// Returns `lane` of each of `sources`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn gather([a, b, c, d]: [&PackedLanes; LANE_COUNT], lane: usize) -> Self {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for (index, pair) in limbs.as_chunks_mut().0.iter_mut().enumerate() {
            let words = _mm256_setr_epi64x(a[index][lane], b[index][lane], c[index][lane], d[index][lane]);
            *pair = [
                _mm256_and_si256(words, _mm256_set1_epi64x(u32::MAX.into())),
                _mm256_srli_epi64::<32>(words),
            ];
        }
        Self(limbs)
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[target_feature(enable = "avx2")]
    pub fn blend(&self, mask: [bool; LANE_COUNT], other: &Self) -> Self {
        let [a, b, c, d] = mask.map(|is_set| -i64::from(is_set));
        Self(from_fn(|index| {
            _mm256_blendv_epi8(self.0[index], other.0[index], _mm256_setr_epi64x(a, b, c, d))
        }))
    }

    /// Returns, in each lane, the lane above it.
    #[target_feature(enable = "avx2")]
    pub fn rotate_lanes(&self) -> Self {
        Self(self.0.map(|limb| _mm256_permute4x64_epi64::<0b00_11_10_01>(limb)))
    }

    /// The excesses add up.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for_each_limb!(I, { limbs[I] = _mm256_add_epi64(limbs[I], other.0[I]) });
        Self(limbs)
    }

    /// Adds 2p, and thus 2 to the excess. That of `other` must be below 1.99.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for_each_limb!(I, {
            let bias = _mm256_set1_epi64x(2 * (get_limb_mask(I) - if I == 0 { 18 } else { 0 }));
            limbs[I] = _mm256_sub_epi64(_mm256_add_epi64(limbs[I], bias), other.0[I]);
        });
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn negate(&self) -> Self {
        Self::from_integer(0).subtract(self)
    }

    /// Carries limbs below 2^63, in two interleaved chains.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn reduce(&self) -> Self {
        let mut limbs = self.0;
        for_each_limb!(I, {
            let carry = _mm256_srli_epi64::<{ count_limb_bits(I) as i32 }>(limbs[I]);
            limbs[I] = _mm256_and_si256(limbs[I], _mm256_set1_epi64x(get_limb_mask(I)));
            let next = &mut limbs[(I + 1) % LIMB_COUNT];
            *next = _mm256_add_epi64(*next, carry);
            // 2^255 is 19.
            if I == 9 {
                let nine_carries = _mm256_add_epi64(carry, _mm256_slli_epi64::<3>(carry));
                *next = _mm256_add_epi64(*next, _mm256_add_epi64(nine_carries, nine_carries));
            }
        }, 0 4 1 5 2 6 3 7 4 8 9 0);
        Self(limbs)
    }

    /// The excess of `other` must be below 3.3, so that 19 times a limb has 32 bits, and that of `self` below 4.5.
    #[target_feature(enable = "avx2")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (mut columns, mut wrapped) = ([_mm256_setzero_si256(); LIMB_COUNT], other.0);
        for_each_limb!(J, { wrapped[J] = multiply_limbs(wrapped[J], _mm256_set1_epi64x(19)) });
        for_each_limb!(I, {
            let (single, double) = (self.0[I], _mm256_add_epi64(self.0[I], self.0[I]));
            for_each_limb!(J, {
                // The positions of two odd limbs were both rounded up.
                let left = if I & J & 1 == 1 { double } else { single };
                let term = multiply_limbs(left, if I + J < LIMB_COUNT { other.0[J] } else { wrapped[J] });
                columns[(I + J) % LIMB_COUNT] = _mm256_add_epi64(columns[(I + J) % LIMB_COUNT], term);
            });
        });
        Self(columns).reduce()
    }

    /// The excess must be below 3.3.
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Self {
        let (mut columns, mut wrapped) = ([_mm256_setzero_si256(); LIMB_COUNT], self.0);
        for_each_limb!(J, { wrapped[J] = multiply_limbs(wrapped[J], _mm256_set1_epi64x(19)) });
        for_each_limb!(I, {
            let multiples = [self.0[I], _mm256_slli_epi64::<1>(self.0[I]), _mm256_slli_epi64::<2>(self.0[I])];
            for_each_limb!(J, {
                if I <= J {
                    let left = multiples[(I & J & 1) + usize::from(I < J)];
                    let term = multiply_limbs(left, if I + J < LIMB_COUNT { self.0[J] } else { wrapped[J] });
                    columns[(I + J) % LIMB_COUNT] = _mm256_add_epi64(columns[(I + J) % LIMB_COUNT], term);
                }
            });
        });
        Self(columns).reduce()
    }

    /// Returns `self^(2^count) * factor`.
    #[target_feature(enable = "avx2")]
    fn square_and_multiply(&self, count: usize, factor: &Self) -> Self {
        (0..count).fold(*self, |power, _| power.square()).multiply(factor)
    }

    /// Raises to the power (p - 5) / 8, which is 250 one bits followed by 01.
    #[target_feature(enable = "avx2")]
    pub fn raise_to_root_exponent(&self) -> Self {
        let (mut power, mut one_count) = (*self, 1);
        for bit_index in (0..7).rev() {
            (power, one_count) = (power.square_and_multiply(one_count, &power), 2 * one_count);
            if 250 >> bit_index & 1 == 1 {
                (power, one_count) = (power.square_and_multiply(1, self), one_count + 1);
            }
        }
        power.square_and_multiply(2, self)
    }

    /// Returns, for each lane, the limbs of the representative below p.
    #[target_feature(enable = "avx2")]
    fn to_canonical_limbs(self) -> [[i64; LIMB_COUNT]; LANE_COUNT] {
        let limbs = self.reduce().0.map(|limb| extract_lanes(limb));
        from_fn(|lane| {
            let shift_sum = |carry: i64, index: usize| (limbs[index][lane] + carry) >> count_limb_bits(index);
            // The value is below 2p. It is at least p if adding 19 carries out of bit 254.
            let mut carry = 19 * (0..LIMB_COUNT).fold(19, shift_sum);
            from_fn(|index| {
                let limb = (limbs[index][lane] + carry) & get_limb_mask(index);
                carry = shift_sum(carry, index);
                limb
            })
        })
    }

    #[target_feature(enable = "avx2")]
    pub fn is_zero(&self) -> [bool; LANE_COUNT] {
        self.to_canonical_limbs().map(|limbs| limbs == [0; LIMB_COUNT])
    }

    #[target_feature(enable = "avx2")]
    pub fn is_odd(&self) -> [bool; LANE_COUNT] {
        self.to_canonical_limbs().map(|limbs| limbs[0] & 1 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[target_feature(enable = "avx2")]
    fn check_bounds() {
        // Each limb is at the bound of its excess, in percent, or zero.
        let create_element = |pattern: usize, excess: i64| {
            let get_limb = |index: usize| (pattern >> index & 1) as i64 * get_limb_mask(index) * excess / 100;
            FieldLanes(from_fn(|index| _mm256_set1_epi64x(get_limb(index))))
        };
        for pattern in 0..1 << LIMB_COUNT {
            let (left, right) = (create_element(1023, 450), create_element(pattern, 330));
            let (product, square) = (left.multiply(&right), right.square());
            let (left, right) = (left.reduce(), right.reduce());
            assert_eq!(product.to_canonical_limbs(), right.multiply(&left).to_canonical_limbs());
            assert_eq!(square.to_canonical_limbs(), right.multiply(&right).to_canonical_limbs());
            for (index, limb) in product.0.into_iter().enumerate() {
                assert!((0..get_limb_mask(index) * 101 / 100).contains(&extract_lanes(limb)[0]));
            }
        }
        let near_modulus =
            [0xec, 0xed, 0xee, 0xff].map(|low| from_fn(|index| if index == 0 { low } else { 0xff }));
        let element = FieldLanes::decode(&near_modulus);
        assert_eq!(element.is_zero(), [false, true, false, false]);
        assert_eq!(element.is_odd(), [false, false, true, false]);
    }

    #[test]
    fn arithmetic_is_exact_around_the_modulus_and_at_the_bounds_of_limbs() {
        if is_x86_feature_detected!("avx2") {
            unsafe { check_bounds() }
        }
    }
}

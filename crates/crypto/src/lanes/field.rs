//! Arithmetic modulo 2^255 - 19 on eight elements at once, with AVX-512 IFMA. It runs in constant time.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
/// One bit per lane.
pub type LaneMask = u8;

pub const SQUARE_ROOT_OF_MINUS_ONE: [i64; 5] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// Five limbs of 51 bits, lowest first. Every limb is below 2^51 + 2^18, so it fits the 52 bits of a multiplier.
#[derive(Clone, Copy)]
pub struct FieldLanes([__m512i; 5]);

/// A product before its carries. Every limb is below 2^60.
#[derive(Clone, Copy)]
pub struct Product([__m512i; 5]);

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_limbs(mut limbs: [__m512i; 5], other: [__m512i; 5]) -> FieldLanes {
    for (limb, other) in limbs.iter_mut().zip(other) {
        *limb = _mm512_add_epi64(*limb, other);
    }
    FieldLanes::reduce(limbs)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn subtract_limbs(mut limbs: [__m512i; 5], other: [__m512i; 5]) -> FieldLanes {
    for (index, limb) in limbs.iter_mut().enumerate() {
        // Adding 1024p keeps every limb positive.
        let bias = _mm512_set1_epi64(1024 * if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK });
        *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, bias), other[index]);
    }
    FieldLanes::reduce(limbs)
}

impl Product {
    /// Folds ten columns, each below 2^55, into five limbs.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_columns(columns: [__m512i; 10]) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = _mm512_add_epi64(columns[index], multiply_by_19(columns[index + 5]));
        }
        Self(limbs)
    }

    /// Returns `self + other` and `self - other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_and_subtract(&self, other: &Self) -> (FieldLanes, FieldLanes) {
        (add_limbs(self.0, other.0), subtract_limbs(self.0, other.0))
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double_columns(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_by_19(value: __m512i) -> __m512i {
    _mm512_mullo_epi64(value, _mm512_set1_epi64(19))
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn extract_lanes(vector: __m512i) -> [u64; LANE_COUNT] {
    let mut lanes = [0; LANE_COUNT];
    for (index, lane) in lanes.iter_mut().enumerate() {
        let moved = _mm512_permutexvar_epi64(_mm512_set1_epi64(index as i64), vector);
        *lane = _mm_cvtsi128_si64(_mm512_castsi512_si128(moved)) as u64;
    }
    lanes
}

/// Returns word `index` of each little-endian integer. Lanes without one are zero.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn load_words(integers: &[[u8; 32]], index: usize) -> __m512i {
    let [a, b, c, d, e, f, g, h] = std::array::from_fn(|lane| {
        integers.get(lane).map_or(0, |integer| i64::from_le_bytes(integer.as_chunks().0[index]))
    });
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

impl FieldLanes {
    /// Puts the element with `limbs`, each below 2^51, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_limbs(limbs: [i64; 5]) -> Self {
        let mut vectors = [_mm512_setzero_si512(); 5];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = _mm512_set1_epi64(limb);
        }
        Self(vectors)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_integer(value: u32) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    /// Reads the lowest 255 bits of each little-endian integer.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn decode(integers: &[[u8; 32]; LANE_COUNT]) -> Self {
        let [a, b, c, d] = [0, 1, 2, 3].map(|index| load_words(integers, index));
        let limbs = [
            a,
            _mm512_or_si512(_mm512_srli_epi64::<51>(a), _mm512_slli_epi64::<13>(b)),
            _mm512_or_si512(_mm512_srli_epi64::<38>(b), _mm512_slli_epi64::<26>(c)),
            _mm512_or_si512(_mm512_srli_epi64::<25>(c), _mm512_slli_epi64::<39>(d)),
            _mm512_srli_epi64::<12>(d),
        ];
        Self(limbs.map(|limb| _mm512_and_si512(limb, _mm512_set1_epi64(LIMB_MASK))))
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(other.0) {
            *limb = _mm512_mask_mov_epi64(*limb, mask, other);
        }
        Self(limbs)
    }

    /// Returns, in each lane, the lane of `low` or `high` that the lowest four bits of `indexes` name.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn select(low: &Self, high: &Self, indexes: __m512i) -> Self {
        let mut limbs = low.0;
        for (limb, high) in limbs.iter_mut().zip(high.0) {
            *limb = _mm512_permutex2var_epi64(*limb, indexes, high);
        }
        Self(limbs)
    }

    /// Returns, in each lane, the lane that the lowest three bits of `indexes` name.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn permute(&self, indexes: __m512i) -> Self {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = _mm512_permutexvar_epi64(indexes, *limb);
        }
        Self(limbs)
    }

    /// Exchanges lane `j` of `rows[i]` with lane `i` of `rows[j]`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn transpose(rows: &mut [Self; LANE_COUNT]) {
        let steps = [
            (1, _mm512_setr_epi64(0, 8, 2, 10, 4, 12, 6, 14)),
            (2, _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13)),
            (4, _mm512_setr_epi64(0, 1, 2, 3, 8, 9, 10, 11)),
        ];
        for (distance, first_indexes) in steps {
            let second_indexes = _mm512_add_epi64(first_indexes, _mm512_set1_epi64(distance as i64));
            for first in (0..LANE_COUNT).filter(|index| index & distance == 0) {
                let (low, high) = (rows[first], rows[first | distance]);
                rows[first] = Self::select(&low, &high, first_indexes);
                rows[first | distance] = Self::select(&low, &high, second_indexes);
            }
        }
    }

    /// Carries limbs of up to 64 bits.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Self) -> Self {
        add_limbs(self.0, other.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn subtract(&self, other: &Self) -> Self {
        subtract_limbs(self.0, other.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negate(&self) -> Self {
        Self::from_integer(0).subtract(self)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn compute_product(&self, other: &Self) -> Product {
        let mut columns = [_mm512_setzero_si512(); 10];
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (column, right) in columns[left_index + 1..].iter_mut().zip(other.0) {
                *column = _mm512_madd52hi_epu64(*column, left, right);
            }
        }
        // The high half of a term starts at bit 52, one bit into the next limb.
        double_columns(&mut columns);
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (column, right) in columns[left_index..].iter_mut().zip(other.0) {
                *column = _mm512_madd52lo_epu64(*column, left, right);
            }
        }
        Product::from_columns(columns)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, other: &Self) -> Self {
        Self::reduce(self.compute_product(other).0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Self {
        // A term with two different limbs occurs twice, and a high half counts twice.
        const PAIRS: [(usize, usize); 10] =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let (mut columns, limbs) = ([_mm512_setzero_si512(); 10], self.0);
        for (left, right) in PAIRS {
            columns[left + right + 1] =
                _mm512_madd52hi_epu64(columns[left + right + 1], limbs[left], limbs[right]);
        }
        double_columns(&mut columns);
        for (left, right) in PAIRS {
            columns[left + right] = _mm512_madd52lo_epu64(columns[left + right], limbs[left], limbs[right]);
        }
        for (index, limb) in limbs.into_iter().enumerate() {
            columns[2 * index + 1] = _mm512_madd52hi_epu64(columns[2 * index + 1], limb, limb);
        }
        double_columns(&mut columns);
        for (index, limb) in limbs.into_iter().enumerate() {
            columns[2 * index] = _mm512_madd52lo_epu64(columns[2 * index], limb, limb);
        }
        Self::reduce(Product::from_columns(columns).0)
    }

    /// Returns `self^(2^count) * factor`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn square_and_multiply(&self, count: usize, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..count {
            power = power.square();
        }
        power.multiply(factor)
    }

    /// Raises to the power (p - 5) / 8, which is 250 one bits followed by 01.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn raise_to_root_exponent(&self) -> Self {
        // The exponent of `power` is `one_count` one bits. The bits of 250 say when it gains one more.
        let (mut power, mut one_count) = (*self, 1);
        for bit_index in (0..7).rev() {
            (power, one_count) = (power.square_and_multiply(one_count, &power), 2 * one_count);
            if 250 >> bit_index & 1 == 1 {
                (power, one_count) = (power.square_and_multiply(1, self), one_count + 1);
            }
        }
        power.square_and_multiply(2, self)
    }

    /// Raises to the power p - 2, which is (p - 5) / 8 followed by the bits 011.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn invert(&self) -> Self {
        self.raise_to_root_exponent().square_and_multiply(2, self).square_and_multiply(1, self)
    }

    /// Returns an `x` with `denominator * x^2 = self`, and the lanes in which there is one.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn find_root_of_ratio(&self, denominator: &Self) -> (Self, LaneMask) {
        let root = self.multiply(denominator).raise_to_root_exponent().multiply(self);
        let numerator = root.square().multiply(denominator);
        let (is_equal, is_opposite) = (numerator.subtract(self).is_zero(), numerator.add(self).is_zero());
        let rotated = root.multiply(&Self::from_limbs(SQUARE_ROOT_OF_MINUS_ONE));
        (root.blend(is_opposite, &rotated), is_equal | is_opposite)
    }

    /// Returns the limbs of the representative below p.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn to_canonical_limbs(self) -> [__m512i; 5] {
        let shift_carry = |sum| _mm512_srli_epi64::<LIMB_BITS>(sum);
        // The value is below 2p. It is at least p if adding 19 carries out of bit 254.
        let excess = self
            .0
            .into_iter()
            .fold(_mm512_set1_epi64(19), |carry, limb| shift_carry(_mm512_add_epi64(limb, carry)));
        let mut carry = multiply_by_19(excess);
        self.0.map(|limb| {
            let sum = _mm512_add_epi64(limb, carry);
            carry = shift_carry(sum);
            _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK))
        })
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_zero(&self) -> LaneMask {
        self.to_canonical_limbs()
            .into_iter()
            .fold(LaneMask::MAX, |mask, limb| mask & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_odd(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical_limbs()[0], _mm512_set1_epi64(1))
    }

    /// Returns `self` or its negation, whichever is odd in exactly the lanes of `is_odd`. Zero stays zero.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn choose_sign(&self, is_odd: LaneMask) -> Self {
        self.blend(self.is_odd() ^ is_odd, &self.negate())
    }

    /// Returns the canonical little-endian encodings.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn encode(&self) -> [[u8; 32]; LANE_COUNT] {
        let limbs = self.to_canonical_limbs().map(|limb| extract_lanes(limb));
        let mut encodings = [[0; 32]; LANE_COUNT];
        for (lane, bytes) in encodings.iter_mut().enumerate() {
            for (index, word) in bytes.as_chunks_mut::<8>().0.iter_mut().enumerate() {
                let shift = 13 * index as u32;
                *word = (limbs[index][lane] >> shift | limbs[index + 1][lane] << (LIMB_BITS - shift))
                    .to_le_bytes();
            }
        }
        encodings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check_edge_cases() {
        let create_near_modulus = |lowest_limb: i64| {
            FieldLanes::from_limbs([lowest_limb, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK])
        };
        let mut largest = [0xff; 32];
        (largest[0], largest[31]) = (0xec, 0x7f);
        assert_eq!(create_near_modulus(LIMB_MASK - 19).encode()[0], largest);
        for value in [0, 1, 18, 19, 200] {
            let element = create_near_modulus(LIMB_MASK - 18 + i64::from(value));
            assert_eq!(element.encode(), FieldLanes::from_integer(value).encode());
            assert_eq!((element.is_zero() > 0, element.is_odd() > 0), (value == 0, value % 2 == 1));
        }
        // Each limb is at its upper bound or zero.
        for pattern in 1..32 {
            let element = FieldLanes::from_limbs(
                [0, 1, 2, 3, 4].map(|bit| (pattern >> bit & 1) * (LIMB_MASK + (1 << 18))),
            );
            let canonical = FieldLanes::decode(&element.encode());
            assert_eq!(element.square().encode(), canonical.multiply(&canonical).encode());
            assert_eq!(element.multiply(&element.invert()).encode(), FieldLanes::from_integer(1).encode());
            assert_eq!(element.add(&element.negate()).is_zero(), LaneMask::MAX);
        }
    }

    #[test]
    #[allow(unsafe_code, reason = "the target feature is detected")]
    fn arithmetic_is_exact_around_the_modulus_and_at_the_bounds_of_limbs() {
        if crate::lanes::is_supported() {
            unsafe { check_edge_cases() }
        }
    }
}

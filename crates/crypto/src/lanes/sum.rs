//! A sum of multiples of public points. It does not run in constant time.
//!
//! Eight points are decoded and get their small multiples together, one per lane. After a transposition, the lanes hold
//! the multiples of one point, so that one permutation looks up eight digits of its scalar. Each digit position has an
//! accumulator. See `journal/decisions/signature-verification.md`.

use std::arch::x86_64::*;

use super::field::{FieldLanes, LANE_COUNT};
use super::point::{Addend, PointLanes};
use super::{Group, Term};

const DIGIT_BITS: usize = 4;
/// The digits in the lanes of one accumulator.
const WORD_BITS: usize = DIGIT_BITS * LANE_COUNT;
/// Adding this to a scalar turns its digits from -8 to 7 into digits from 0 to 15.
const DIGIT_OFFSETS: u32 = 0x8888_8888;

/// Returns the multiples 1 to 8 of each point, indexed by coordinate and point.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_multiples(points: &PointLanes) -> [[FieldLanes; LANE_COUNT]; 4] {
    let (addend, mut multiple) = (points.to_addend(), *points);
    let mut coordinates = addend.map(|coordinate| [coordinate; LANE_COUNT]);
    for index in 1..LANE_COUNT {
        multiple = multiple.add(&addend);
        for (rows, coordinate) in coordinates.iter_mut().zip(multiple.to_addend()) {
            rows[index] = coordinate;
        }
    }
    for rows in &mut coordinates {
        FieldLanes::transpose(rows);
    }
    coordinates
}

/// Returns for each digit of `word`, which has the offsets added, that lane of `multiples` or its negation.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn select_multiples(multiples: [&FieldLanes; 4], word: u32) -> Addend {
    let digits =
        _mm512_srlv_epi64(_mm512_set1_epi64(word.into()), _mm512_setr_epi64(0, 4, 8, 12, 16, 20, 24, 28));
    let digits = _mm512_sub_epi64(_mm512_and_si512(digits, _mm512_set1_epi64(15)), _mm512_set1_epi64(8));
    let indexes = _mm512_sub_epi64(_mm512_abs_epi64(digits), _mm512_set1_epi64(1));
    let (is_zero, is_negative) = (_mm512_testn_epi64_mask(digits, digits), _mm512_movepi64_mask(digits));
    let select = |coordinate: usize, of_identity| {
        multiples[coordinate].permute(indexes).blend(is_zero, &FieldLanes::from_integer(of_identity))
    };
    let (sum, difference, twice_dt) = (select(0, 1), select(1, 1), select(2, 0));
    [
        sum.blend(is_negative, &difference),
        difference.blend(is_negative, &sum),
        twice_dt.blend(is_negative, &twice_dt.negate()),
        select(3, 2),
    ]
}

/// See [`super::check_sum`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn check_sum(group: Group, terms: &[Term]) -> bool {
    let mut accumulators = [PointLanes::create_identity(); 256 / WORD_BITS];
    for terms in terms.chunks(LANE_COUNT) {
        let encodings = std::array::from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]).1);
        let points = match group {
            Group::Edwards => PointLanes::decode_edwards(&encodings),
            Group::Ristretto => PointLanes::decode_ristretto(&encodings),
        };
        let Some(points) = points else { return false };
        let coordinates = compute_multiples(&points);
        for (index, (scalar, _)) in terms.iter().enumerate() {
            // A scalar is below 2^253, so its highest word has no carry.
            let mut carry = false;
            for (accumulator, bytes) in accumulators.iter_mut().zip(scalar.as_bytes().as_chunks().0) {
                let word;
                (word, carry) = u32::from_le_bytes(*bytes).carrying_add(DIGIT_OFFSETS, carry);
                if word != DIGIT_OFFSETS {
                    *accumulator = accumulator
                        .add(&select_multiples(coordinates.each_ref().map(|rows| &rows[index]), word));
                }
            }
        }
    }
    let [lower @ .., highest] = &accumulators;
    let mut sum =
        lower.iter().rfold(*highest, |sum, accumulator| sum.double(WORD_BITS).add(&accumulator.to_addend()));
    for distance in [1, 2, 4] {
        sum = sum.rotate_lanes(distance).double(distance * DIGIT_BITS).add(&sum.to_addend());
    }
    // Among the multiples of the cofactor, only the identity has x = 0.
    sum.double(3).x.is_zero() & 1 == 1
}

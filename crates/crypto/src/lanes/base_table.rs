//! Multiplies the Ed25519 base point by eight scalars at once, with one table look-up and one addition per four bits.

use std::arch::x86_64::*;

use super::field::{FieldLanes, LANE_COUNT, load_words};
use super::point::{Addend, PointLanes};

/// The x coordinate of the base point in RFC 8032. Its y coordinate is 4/5.
const BASE_X: [i64; 5] =
    [0x62d608f25d51a, 0x412a4b4f6592a, 0x75b7171a4b31d, 0x1ff60527118fe, 0x216936d3cd6e5];
const DIGIT_COUNT: usize = 64;

/// Adds what [`FieldLanes::select`] chooses from `low` and `high`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_selected(sum: &PointLanes, [low, high]: &[Addend; 2], indexes: __m512i) -> PointLanes {
    let select = |index: usize| FieldLanes::select(&low[index], &high[index], indexes);
    sum.add(&[select(0), select(1), select(2), select(3)])
}

/// Lane `d` of the 16 in row `i` is the base point times `d * 16^i`.
pub struct BaseTable(Vec<[Addend; 2]>);

impl BaseTable {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new() -> Self {
        let identity = PointLanes::create_identity();
        let base_y = FieldLanes::from_integer(4).multiply(&FieldLanes::from_integer(5).invert());
        let choices = [
            identity.to_addend(),
            PointLanes::from_affine(FieldLanes::from_limbs(BASE_X), base_y).to_addend(),
        ];
        let mut points = [0, 8].map(|first_digit: u32| {
            (0..16).fold(identity, |sum, step| {
                let larger_digits = (0xfffe_u32 << step >> first_digit) as u8;
                add_selected(&sum, &choices, _mm512_maskz_set1_epi64(larger_digits, LANE_COUNT as i64))
            })
        });
        let build_row = |_| {
            let row = points.map(|point| point.to_addend());
            points = points.map(|point| point.double(4));
            row
        };
        Self((0..DIGIT_COUNT).map(build_row).collect())
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_lanes(&self, scalars: &[[u8; 32]]) -> PointLanes {
        let mut sum = PointLanes::create_identity();
        for (word_index, rows) in self.0.chunks(16).enumerate() {
            let mut digits = load_words(scalars, word_index);
            for row in rows {
                sum = add_selected(&sum, row, digits);
                digits = _mm512_srli_epi64::<4>(digits);
            }
        }
        sum
    }

    /// Returns the compressed product for each little-endian scalar. All share one inversion.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, scalars: &[[u8; 32]]) -> Vec<[u8; 32]> {
        let mut z_product = FieldLanes::from_integer(1);
        let mut groups = Vec::with_capacity(scalars.len().div_ceil(LANE_COUNT));
        for group in scalars.chunks(LANE_COUNT) {
            let points = self.multiply_lanes(group);
            groups.push((points, z_product));
            z_product = z_product.multiply(&points.z);
        }
        let mut inverse = z_product.invert();
        let mut encodings = vec![[0; 32]; scalars.len()];
        for (outputs, (points, earlier_product)) in encodings.chunks_mut(LANE_COUNT).zip(&groups).rev() {
            let z_inverse = inverse.multiply(earlier_product);
            inverse = inverse.multiply(&points.z);
            let (x, y) = (points.x.multiply(&z_inverse).encode(), points.y.multiply(&z_inverse).encode());
            for (lane, output) in outputs.iter_mut().enumerate() {
                *output = y[lane];
                output[31] |= x[lane][0] << 7;
            }
        }
        encodings
    }
}

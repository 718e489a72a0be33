//! Multiplies the Ed25519 base point by eight scalars at once, with one table look-up and one addition per four bits.

use std::arch::x86_64::*;

use super::field::{FieldLanes, LANE_COUNT};

/// The x coordinate of the base point in RFC 8032. Its y coordinate is 4/5.
const BASE_X: [i64; 5] =
    [0x62d608f25d51a, 0x412a4b4f6592a, 0x75b7171a4b31d, 0x1ff60527118fe, 0x216936d3cd6e5];
const DIGIT_COUNT: usize = 64;

/// Points in extended coordinates.
#[derive(Clone, Copy)]
struct PointLanes {
    x: FieldLanes,
    y: FieldLanes,
    z: FieldLanes,
    t: FieldLanes,
}

/// Affine points as `[y + x, y - x, 2dxy]`.
#[derive(Clone, Copy)]
struct Addend([FieldLanes; 3]);

impl Addend {
    #[target_feature(enable = "avx512ifma")]
    fn from_affine(x: &FieldLanes, y: &FieldLanes) -> Self {
        // d = -121665/121666
        let numerator = FieldLanes::from_integer(0).subtract(&FieldLanes::from_integer(2 * 121_665));
        let twice_d = numerator.multiply(&FieldLanes::from_integer(121_666).invert());
        Self([y.add(x), y.subtract(x), x.multiply(y).multiply(&twice_d)])
    }

    /// See [`FieldLanes::select`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn select([Self(low), Self(high)]: &[Self; 2], indexes: __m512i) -> Self {
        Self([
            FieldLanes::select(&low[0], &high[0], indexes),
            FieldLanes::select(&low[1], &high[1], indexes),
            FieldLanes::select(&low[2], &high[2], indexes),
        ])
    }
}

impl PointLanes {
    #[target_feature(enable = "avx512ifma")]
    fn create_identity() -> Self {
        let (zero, one) = (FieldLanes::from_integer(0), FieldLanes::from_integer(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// The complete addition law of RFC 8032, section 5.1.4, with its variable names.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add(&self, Addend([sum, difference, product]): &Addend) -> Self {
        let a = self.y.subtract(&self.x).multiply(difference);
        let b = self.y.add(&self.x).multiply(sum);
        let (c, d) = (self.t.multiply(product), self.z.add(&self.z));
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) }
    }

    #[target_feature(enable = "avx512ifma")]
    fn to_addend(self) -> Addend {
        let inverse = self.z.invert();
        Addend::from_affine(&self.x.multiply(&inverse), &self.y.multiply(&inverse))
    }
}

/// Lane `d` of the 16 in row `i` is the base point times `d * 16^i`.
pub struct BaseTable(Vec<[Addend; 2]>);

impl BaseTable {
    #[target_feature(enable = "avx512ifma")]
    pub fn new() -> Self {
        let identity = PointLanes::create_identity();
        let base_y = FieldLanes::from_integer(4).multiply(&FieldLanes::from_integer(5).invert());
        let choices = [identity.to_addend(), Addend::from_affine(&FieldLanes::from_limbs(BASE_X), &base_y)];
        let mut points = [0, 8].map(|first_digit: u32| {
            (0..16).fold(identity, |sum, step| {
                let larger_digits = (0xfffe_u32 << step >> first_digit) as u8;
                sum.add(&Addend::select(&choices, _mm512_maskz_set1_epi64(larger_digits, LANE_COUNT as i64)))
            })
        });
        let build_row = |_| {
            let row = points.map(|point| point.to_addend());
            for (point, addend) in points.iter_mut().zip(&row) {
                *point = (1..16).fold(*point, |sum, _| sum.add(addend));
            }
            row
        };
        Self((0..DIGIT_COUNT).map(build_row).collect())
    }

    #[target_feature(enable = "avx512ifma")]
    fn multiply_lanes(&self, scalars: &[[u8; 32]]) -> PointLanes {
        let mut sum = PointLanes::create_identity();
        for (word_index, rows) in self.0.chunks(16).enumerate() {
            let [a, b, c, d, e, f, g, h] = std::array::from_fn(|lane| {
                scalars.get(lane).map_or(0, |scalar| i64::from_le_bytes(scalar.as_chunks().0[word_index]))
            });
            let mut digits = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
            for row in rows {
                sum = sum.add(&Addend::select(row, digits));
                digits = _mm512_srli_epi64::<4>(digits);
            }
        }
        sum
    }

    /// Returns the compressed product for each little-endian scalar. All share one inversion.
    #[target_feature(enable = "avx512ifma")]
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

//! Eight points of edwards25519 at once. The formulas and their variable names are those of RFC 8032, section 5.1.

use std::arch::x86_64::*;

use super::field::{FieldLanes, LANE_COUNT, LaneMask};

/// The curve constant -121665/121666, and its double.
pub const D: [i64; 5] = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
pub const TWICE_D: [i64; 5] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];

/// Extended coordinates.
#[derive(Clone, Copy)]
pub struct PointLanes {
    pub x: FieldLanes,
    pub y: FieldLanes,
    pub z: FieldLanes,
    t: FieldLanes,
}

/// The second operand of an addition: `[y + x, y - x, 2dt, 2z]`.
pub type Addend = [FieldLanes; 4];

impl PointLanes {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn create_identity() -> Self {
        let (zero, one) = (FieldLanes::from_integer(0), FieldLanes::from_integer(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_affine(x: FieldLanes, y: FieldLanes) -> Self {
        Self { x, y, z: FieldLanes::from_integer(1), t: x.multiply(&y) }
    }

    /// Decodes as ZIP-215 does, which accepts a y above the modulus and a negative zero. Returns `None` unless all
    /// are points.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn decode_edwards(encodings: &[[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let (y, one) = (FieldLanes::decode(encodings), FieldLanes::from_integer(1));
        let y_squared = y.square();
        let denominator = y_squared.multiply(&FieldLanes::from_limbs(D)).add(&one);
        let (x, is_valid) = y_squared.subtract(&one).find_root_of_ratio(&denominator);
        let is_odd = encodings.iter().rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
        (is_valid == LaneMask::MAX).then(|| Self::from_affine(x.choose_sign(is_odd), y))
    }

    /// Decodes as RFC 9496, section 4.3.1, with its variable names. Returns `None` unless all are group elements.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn decode_ristretto(encodings: &[[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let (s, one) = (FieldLanes::decode(encodings), FieldLanes::from_integer(1));
        let ss = s.square();
        let (u1, u2) = (one.subtract(&ss), one.add(&ss));
        let u2_squared = u2.square();
        let v = u1.square().multiply(&FieldLanes::from_limbs(D)).add(&u2_squared).negate();
        let (inverse_root, is_square) = one.find_root_of_ratio(&v.multiply(&u2_squared));
        // The sign of the root cancels in both coordinates.
        let den_x = inverse_root.multiply(&u2);
        let den_y = inverse_root.multiply(&den_x).multiply(&v);
        let point = Self::from_affine(s.add(&s).multiply(&den_x).choose_sign(0), u1.multiply(&den_y));
        let is_invalid = s.is_odd() | !is_square | point.t.is_odd() | point.y.is_zero();
        (is_invalid == 0 && s.encode() == *encodings).then_some(point)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_addend(self) -> Addend {
        let Self { x, y, z, t } = self;
        [y.add(&x), y.subtract(&x), t.multiply(&FieldLanes::from_limbs(TWICE_D)), z.add(&z)]
    }

    /// The addition law is complete.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, [sum, difference, twice_dt, twice_z]: &Addend) -> Self {
        let a = self.y.subtract(&self.x).compute_product(difference);
        let (h, e) = self.y.add(&self.x).compute_product(sum).add_and_subtract(&a);
        let (g, f) = self.z.compute_product(twice_z).add_and_subtract(&self.t.compute_product(twice_dt));
        Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) }
    }

    /// Multiplies by `2^count`, where `count` is at least 1.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn double(&self, count: usize) -> Self {
        let mut point = *self;
        for step in 1..=count {
            let (a, b, z_squared) = (point.x.square(), point.y.square(), point.z.square());
            let (h, g) = (a.add(&b), a.subtract(&b));
            let (e, f) = (h.subtract(&point.x.add(&point.y).square()), z_squared.add(&z_squared).add(&g));
            (point.x, point.y, point.z) = (e.multiply(&f), g.multiply(&h), f.multiply(&g));
            // A doubling does not read t.
            if step == count {
                point.t = e.multiply(&h);
            }
        }
        point
    }

    /// Returns, in each lane, the lane at `distance` above it.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn rotate_lanes(&self, distance: usize) -> Self {
        let indexes =
            _mm512_add_epi64(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance as i64));
        let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|lanes| lanes.permute(indexes));
        Self { x, y, z, t }
    }
}

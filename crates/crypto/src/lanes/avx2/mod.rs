//! A sum of multiples of public Edwards points, four lanes at a time, for CPUs with AVX2 but without IFMA.
//!
//! It follows `sum.rs`: four points are decoded and get their multiples together, and each digit position has an accumulator.
//! Comments in brackets give the excess of an operand, as `field.rs` defines it.

mod field;

use std::array::from_fn;

use self::field::{FieldLanes, LANE_COUNT, PackedLanes};
use super::Term;
use super::field::SQUARE_ROOT_OF_MINUS_ONE;
use super::point::{D, TWICE_D};

const DIGIT_BITS: usize = 4;
const WORD_BITS: usize = DIGIT_BITS * LANE_COUNT;
/// Adding this to a scalar turns its digits from -8 to 7 into digits from 0 to 15.
const DIGIT_OFFSETS: u16 = 0x8888;

/// Extended coordinates, each with the excess of a product.
#[derive(Clone, Copy)]
struct PointLanes {
    x: FieldLanes,
    y: FieldLanes,
    z: FieldLanes,
    t: FieldLanes,
}

/// The second operand of an addition: `[y + x, y - x, 2dt, 2z]`, with an excess of at most 3.01.
type Addend = [FieldLanes; 4];
/// An addend, followed by `-2dt`.
type PackedAddend = [PackedLanes; 5];

impl PointLanes {
    #[target_feature(enable = "avx2")]
    fn from_affine(x: FieldLanes, y: FieldLanes) -> Self {
        Self { x, y, z: FieldLanes::from_integer(1), t: x.multiply(&y) }
    }

    /// Decodes as ZIP-215 does. Returns `None` unless all are points.
    #[target_feature(enable = "avx2")]
    fn decode(encodings: &[[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let (y, one) = (FieldLanes::decode(encodings), FieldLanes::from_integer(1));
        let y_squared = y.square();
        let numerator = y_squared.subtract(&one).reduce();
        let denominator = y_squared.multiply(&FieldLanes::from_limbs(D)).add(&one);
        let root = numerator.multiply(&denominator).raise_to_root_exponent().multiply(&numerator);
        let check = root.square().multiply(&denominator);
        let (is_equal, is_opposite) = (check.subtract(&numerator).is_zero(), check.add(&numerator).is_zero());
        let x = root.blend(is_opposite, &root.multiply(&FieldLanes::from_limbs(SQUARE_ROOT_OF_MINUS_ONE)));
        let is_odd = x.is_odd();
        let x =
            x.blend(from_fn(|lane| is_odd[lane] != (encodings[lane][31] >> 7 == 1)), &x.negate().reduce());
        (0..LANE_COUNT).all(|lane| is_equal[lane] || is_opposite[lane]).then(|| Self::from_affine(x, y))
    }

    #[target_feature(enable = "avx2")]
    fn to_addend(self) -> Addend {
        let Self { x, y, z, t } = self;
        [y.add(&x), y.subtract(&x), t.multiply(&FieldLanes::from_limbs(TWICE_D)), z.add(&z)]
    }

    /// The addition law is complete. No operand has an excess above 3.01.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn add(&mut self, [sum, difference, twice_dt, twice_z]: &Addend) {
        let (a, b) = (self.y.subtract(&self.x).multiply(difference), self.y.add(&self.x).multiply(sum));
        let (c, d) = (self.t.multiply(twice_dt), self.z.multiply(twice_z));
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        self.x = e.multiply(&f);
        self.y = g.multiply(&h);
        self.z = f.multiply(&g);
        self.t = e.multiply(&h);
    }

    /// Multiplies by `2^count`, where `count` is at least 1.
    #[target_feature(enable = "avx2")]
    fn double(&mut self, count: usize) {
        for step in 1..=count {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            // [2.02], [3.01]
            let (h, g) = (a.add(&b), a.subtract(&b));
            // [4.02], [1.01]
            let (e, f) =
                (h.subtract(&self.x.add(&self.y).square()), z_squared.add(&z_squared).add(&g).reduce());
            (self.x, self.y, self.z) = (e.multiply(&f), g.multiply(&h), f.multiply(&g));
            // A doubling does not read t.
            if step == count {
                self.t = e.multiply(&h);
            }
        }
    }

    #[target_feature(enable = "avx2")]
    fn rotate_lanes(&self) -> Self {
        let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|lanes| lanes.rotate_lanes());
        Self { x, y, z, t }
    }

    #[target_feature(enable = "avx2")]
    fn pack_addend(&self) -> PackedAddend {
        let [sum, difference, twice_dt, twice_z] = self.to_addend();
        [sum.pack(), difference.pack(), twice_dt.pack(), twice_z.pack(), twice_dt.negate().pack()]
    }
}

/// Returns for each digit of `word`, which has the offsets added, that multiple of the point in `lane`.
#[inline]
#[target_feature(enable = "avx2")]
fn select_multiples(multiples: &[PackedAddend; 9], lane: usize, word: u16) -> Addend {
    let digits: [_; LANE_COUNT] = from_fn(|index| usize::from(word >> (DIGIT_BITS * index) & 15));
    let select = |if_positive: usize, if_negative: usize| {
        let get_source =
            |digit: usize| &multiples[digit.abs_diff(8)][if digit < 8 { if_negative } else { if_positive }];
        FieldLanes::gather(digits.map(get_source), lane)
    };
    [select(0, 1), select(1, 0), select(2, 4), select(3, 3)]
}

/// See [`super::check_sum`].
#[target_feature(enable = "avx2")]
pub fn check_sum(terms: &[Term]) -> bool {
    let identity = PointLanes::from_affine(FieldLanes::from_integer(0), FieldLanes::from_integer(1));
    let (mut accumulators, mut multiples) = ([identity; 256 / WORD_BITS], [identity.pack_addend(); 9]);
    for terms in terms.chunks(LANE_COUNT) {
        let encodings = from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]).1);
        let Some(mut multiple) = PointLanes::decode(&encodings) else { return false };
        let addend = multiple.to_addend();
        multiples[1] = multiple.pack_addend();
        for packed in &mut multiples[2..] {
            multiple.add(&addend);
            *packed = multiple.pack_addend();
        }
        for (lane, (scalar, _)) in terms.iter().enumerate() {
            // A scalar is below 2^253, so its highest word has no carry.
            let mut carry = false;
            for (accumulator, bytes) in accumulators.iter_mut().zip(scalar.as_bytes().as_chunks().0) {
                let word;
                (word, carry) = u16::from_le_bytes(*bytes).carrying_add(DIGIT_OFFSETS, carry);
                if word != DIGIT_OFFSETS {
                    accumulator.add(&select_multiples(&multiples, lane, word));
                }
            }
        }
    }
    let [lower @ .., sum] = &mut accumulators;
    for accumulator in lower.iter().rev() {
        sum.double(WORD_BITS);
        sum.add(&accumulator.to_addend());
    }
    let words = sum.to_addend();
    for _ in 1..LANE_COUNT {
        *sum = sum.rotate_lanes();
        sum.double(DIGIT_BITS);
        sum.add(&words);
    }
    // Among the multiples of the cofactor, only the identity has x = 0.
    sum.double(3);
    sum.x.is_zero()[0]
}

//! Decides whether `2,500` is one amount in a file whose next column does hold such numbers.
//!
//! The record is valid CSV either way. It is ambiguous if it differs from the other records in ways that a split amount
//! explains. See `journal/split-amounts.md`.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::Amount;

/// The weight of the evidence from which a record is ambiguous.
const MIN_EVIDENCE_WEIGHT: u32 = 2;
/// References that differ by at most this much belong to one sequence.
const MAX_SEQUENCE_STEP: u32 = 2;
/// A reference that this many other records have too is a code, such as a cost center.
const MIN_CODE_COUNT: usize = 3;
/// A reference is an outlier beyond three interquartile ranges, and never within this distance.
const MIN_OUTLIER_DISTANCE: u32 = 50;
/// Larger references count as this one, which bounds the memory.
const MAX_REFERENCE: u32 = 9999;

/// What is compared of one record.
pub struct Sample<'a> {
    pub line: u64,
    pub cell_count: usize,
    pub amount: Option<Amount>,
    pub has_fraction: bool,
    /// The leading digits of the *reference*, the number in the cell after the amount.
    pub reference: Option<&'a str>,
    /// Whether the reference has no fraction and no unit.
    pub is_bare_reference: bool,
    /// Whether the cell after the reference is a number too.
    pub has_second_number: bool,
}

impl Sample<'_> {
    fn get_reference_value(&self) -> Option<u32> {
        Some(self.reference?.parse().map_or(MAX_REFERENCE, |value: u32| value.min(MAX_REFERENCE)))
    }

    /// Returns whether the reference looks more like the end of an amount than like a serial number.
    fn has_round_reference(&self) -> bool {
        self.reference
            .is_some_and(|digits| digits.starts_with('0') || digits.ends_with("00") || digits.ends_with("50"))
    }

    fn get_magnitude(&self) -> Option<u32> {
        self.amount?.checked_ilog2()
    }
}

#[derive(Default)]
struct Histogram(BTreeMap<u32, usize>);

impl Histogram {
    fn insert_value(&mut self, value: u32) {
        *self.0.entry(value).or_default() += 1;
    }

    /// Returns the quartiles 0 to 4 of all values but one occurrence of `excluded`.
    fn find_quartiles(&self, excluded: Option<u32>) -> Option<[u32; 5]> {
        let counts =
            || self.0.iter().map(|(value, count)| (*value, count - usize::from(Some(*value) == excluded)));
        let last_index = counts().map(|(_, count)| count).sum::<usize>().checked_sub(1)?;
        Some([0, 1, 2, 3, 4].map(|quartile| {
            let (index, mut passed_count) = ((quartile * last_index + 2) / 4, 0);
            let mut values = counts().filter(|(_, count)| {
                passed_count += count;
                passed_count > index
            });
            values.next().map_or(0, |(value, _)| value)
        }))
    }
}

#[derive(Default)]
pub struct ColumnProfile {
    record_count: usize,
    min_cell_count: Option<usize>,
    fraction_count: usize,
    reference_count: usize,
    round_count: usize,
    second_number_count: usize,
    /// The binary logarithms of the amounts.
    magnitudes: Histogram,
    references: Histogram,
    /// The records whose reference follows that of the previous one.
    step_count: usize,
    /// The lines whose neighbors have consecutive references.
    sequence_gaps: BTreeSet<u64>,
    /// The line and the reference of the last two records.
    previous: [Option<(u64, u32)>; 2],
}

impl ColumnProfile {
    pub fn add_sample(&mut self, sample: &Sample) {
        self.record_count += 1;
        self.min_cell_count = self.min_cell_count.into_iter().chain([sample.cell_count]).min();
        self.fraction_count += usize::from(sample.has_fraction);
        self.reference_count += usize::from(sample.reference.is_some());
        self.round_count += usize::from(sample.has_round_reference());
        self.second_number_count += usize::from(sample.has_second_number);
        sample.get_magnitude().into_iter().for_each(|magnitude| self.magnitudes.insert_value(magnitude));
        let reference = sample.get_reference_value();
        reference.into_iter().for_each(|value| self.references.insert_value(value));
        if let (Some((_, previous)), Some(value)) = (self.previous[1], reference) {
            self.step_count += usize::from((1..=MAX_SEQUENCE_STEP).contains(&previous.abs_diff(value)));
        }
        if let ([Some((_, before)), Some((line, middle))], Some(after)) = (self.previous, reference)
            && (1..=MAX_SEQUENCE_STEP).contains(&before.abs_diff(after))
            && middle.abs_diff(before) > MIN_OUTLIER_DISTANCE
        {
            self.sequence_gaps.insert(line);
        }
        self.previous = [self.previous[1], reference.map(|value| (sample.line, value))];
    }

    /// Returns whether another record continues the sequence of the reference of `sample`.
    pub fn is_in_sequence(&self, sample: &Sample) -> bool {
        let Some(value) = sample.get_reference_value() else { return false };
        let neighbors = value.saturating_sub(MAX_SEQUENCE_STEP)..=value + MAX_SEQUENCE_STEP;
        self.references.0.range(neighbors).any(|(other, _)| *other != value)
    }

    /// `sample` was added, and its amount and its reference could be one number.
    pub fn is_ambiguous(&self, sample: &Sample) -> bool {
        let Some(value) = sample.get_reference_value() else { return false };
        if self.record_count == 1 || self.is_in_sequence(sample) {
            return false;
        }
        if Some(sample.cell_count) > self.min_cell_count {
            return true;
        }
        if self.references.0.get(&value).is_some_and(|count| *count > MIN_CODE_COUNT) {
            return false;
        }
        let is_outlier = self.references.find_quartiles(Some(value)).is_some_and(|[_, low, _, high, _]| {
            let distance = MIN_OUTLIER_DISTANCE.max(3 * (high - low));
            value + distance < low || value > high + distance
        });
        // As a group of thousands, the reference would add 10 to the magnitude.
        let magnitude =
            sample.get_magnitude().filter(|_| sample.reference.is_some_and(|digits| digits.len() == 3));
        let (is_small, fits_if_joined) = magnitude.zip(self.magnitudes.find_quartiles(magnitude)).map_or(
            (false, false),
            |(own, [_, low, _, high, max])| {
                (own + 3 + (high - low) <= low, own + 10 <= (max + 2).min(high + 4))
            },
        );
        // Among random references, two neighbors may be consecutive by chance.
        let is_sequence = 2 * (self.step_count + 2 * self.sequence_gaps.len()) >= self.record_count;
        let evidence = [
            (2, is_sequence && self.sequence_gaps.contains(&sample.line)),
            (1, self.reference_count < self.record_count),
            (1, is_outlier && sample.is_bare_reference),
            (1, sample.has_round_reference() && 2 * self.round_count <= self.record_count + 1),
            (1, is_small),
            (1, fits_if_joined),
            (1, !sample.has_fraction && self.fraction_count + 1 == self.record_count),
            (1, sample.has_second_number && self.second_number_count == 1),
        ];
        evidence.iter().map(|(weight, is_present)| weight * u32::from(*is_present)).sum::<u32>()
            >= MIN_EVIDENCE_WEIGHT
    }
}

//! Detects amounts that an unquoted comma has split into several cells.
//!
//! Such a record has too many cells, unless its author also left out the last ones. Then only the other records can show
//! whether the cell after the amount belongs to its column.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::outliers::{ColumnProfile, Sample};
use super::table::{Record, Table};
use crate::amount_text::{AmountFormat, GROUP_SEPARATORS};

/// A column with one of these words in its name is not expected to hold bare numbers.
const TEXT_COLUMN_WORDS: [&str; 9] =
    ["note", "memo", "comment", "description", "remark", "reason", "purpose", "name", "currency"];
/// Other text after an integer is more likely a note, as in `100 chairs`.
const CURRENCY_NAMES: &str = "aud brl cad chf cny czk dkk eur gbp hkd huf inr jpy krw mxn nok nzd pln sek sgd usd zar \
                              dollar dollars euro euros fr ft kr kč pound pounds rs zł";
const CURRENCY_SYMBOLS: [char; 10] = ['$', '€', '£', '¥', '₹', '₩', '₽', '₺', '円', '元'];

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// What a number has besides the digits of an integer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct NumberShape {
    has_fraction: bool,
    has_unit: bool,
    /// Such as `000`.
    is_padded_zero: bool,
}

/// Returns the leading digits and the shape of a cell such as `500`, `500.00` or `500 EUR`.
fn parse_number(cell: &str) -> Option<(&str, NumberShape)> {
    let is_digit = |character: char| character.is_ascii_digit();
    let rest = cell.trim_start_matches(is_digit);
    let digits = Some(&cell[..cell.len() - rest.len()]).filter(|digits| !digits.is_empty())?;
    let fraction = rest.strip_prefix('.').filter(|fraction| fraction.starts_with(is_digit));
    let unit = fraction.unwrap_or(rest).trim_start_matches(is_digit).trim_start();
    let is_currency = || {
        let word = unit.split([' ', '.']).next().unwrap_or_default().to_lowercase();
        word.contains(CURRENCY_SYMBOLS) || CURRENCY_NAMES.split(' ').any(|name| name == word)
    };
    let shape = NumberShape {
        has_fraction: fraction.is_some(),
        has_unit: !unit.is_empty(),
        is_padded_zero: digits.len() > 1 && digits.bytes().all(|byte| byte == b'0'),
    };
    (unit.is_empty() || (fraction.is_some() && !unit.contains(is_digit)) || is_currency())
        .then_some((digits, shape))
}

/// How a record's amount and the next cells could be one number.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Split {
    /// `2,500` or `2,50`, which could also be an amount and a reference.
    Possible,
    /// `2,500.00`, `2,000`, `2,50 €` or `1,250,000`. Its last group is `offset` cells after the amount.
    Likely { offset: usize, shape: NumberShape },
}

pub struct StructureCheck<'a> {
    table: &'a Table<'a>,
    amount_index: usize,
    format: AmountFormat,
    pub record_count: usize,
    /// Whether all records have the same number of cells.
    is_rectangular: bool,
    /// The records that cannot be split. The next two fields describe them.
    unsplit_count: usize,
    /// The shapes in the two columns after the amount, by offset.
    shapes: BTreeSet<(usize, NumberShape)>,
    /// The numbers of leading digits in the column after the amount.
    digit_counts: BTreeSet<usize>,
    /// It is empty unless a record can be split.
    profile: ColumnProfile,
}

impl<'a> StructureCheck<'a> {
    /// Reads all records, and fails if there are more than `max_record_count`.
    pub fn new(
        table: &'a Table<'a>,
        amount_index: usize,
        format: AmountFormat,
        max_record_count: usize,
    ) -> Result<Self> {
        let (shapes, digit_counts, mut first_cell_count) = (BTreeSet::new(), BTreeSet::new(), None);
        let mut check = Self {
            table,
            amount_index,
            format,
            record_count: 0,
            is_rectangular: true,
            unsplit_count: 0,
            shapes,
            digit_counts,
            profile: ColumnProfile::default(),
        };
        table.visit_records(|record| {
            check.record_count += 1;
            ensure!(
                check.record_count <= max_record_count,
                "it has more than the limit of {max_record_count} rows; split it"
            );
            check.is_rectangular &=
                *first_cell_count.get_or_insert(record.count_cells()) == record.count_cells();
            if check.find_split(record).is_none() {
                check.add_unsplit_record(record);
            }
            Ok(())
        })?;
        if check.unsplit_count < check.record_count {
            table.visit_records(|record| {
                check.profile.add_sample(&check.create_sample(record));
                Ok(())
            })?;
        }
        Ok(check)
    }

    fn create_sample<'r>(&self, record: &'r Record) -> Sample<'r> {
        let [amount, next, third] = [0, 1, 2].map(|offset| record.get_cell(self.amount_index + offset));
        let reference = parse_number(next);
        Sample {
            line: record.line,
            cell_count: record.count_cells(),
            amount: self.format.parse(amount).ok(),
            has_fraction: amount.contains('.'),
            reference: reference.map(|(digits, _)| digits),
            is_bare_reference: is_digits(next),
            has_second_number: parse_number(third).is_some(),
        }
    }

    fn add_unsplit_record(&mut self, record: &Record) {
        self.unsplit_count += 1;
        for offset in [1, 2] {
            let cell = record.get_cell(self.amount_index + offset).trim_start_matches(['-', '+']);
            if let Some((digits, shape)) = parse_number(cell) {
                self.shapes.insert((offset, shape));
                self.digit_counts.extend((offset == 1).then_some(digits.len()));
            }
        }
    }

    fn find_split(&self, record: &Record) -> Option<Split> {
        let [amount, next, third] = [0, 1, 2].map(|offset| record.get_cell(self.amount_index + offset));
        let (group, shape) = parse_number(next).filter(|(group, _)| group.len() <= 3)?;
        let unsigned = amount.trim_start_matches('+').replace(GROUP_SEPARATORS, ".");
        if !is_digits(&unsigned.replace('.', "")) || !record.source.contains(&format!("{amount},{next}")) {
            return None;
        }
        let is_first_group = unsigned.len() <= 3 && is_digits(&unsigned) && !unsigned.starts_with('0');
        let is_whole = unsigned.split('.').skip(1).all(|group| group.len() == 3);
        if let Some((third_group, third_shape)) = parse_number(third)
            && is_first_group
            && (group, third_group.len()) == (next, 3)
            && group.len() > 1
            && third_shape != NumberShape::default()
        {
            return Some(Split::Likely { offset: 2, shape: third_shape });
        }
        let is_fraction = self.format.decimals > 0 && is_whole && !shape.has_fraction;
        (if group.len() == 3 { is_first_group } else { is_fraction }).then(|| {
            if shape == NumberShape::default() { Split::Possible } else { Split::Likely { offset: 1, shape } }
        })
    }

    /// Returns whether a short integer after the amount is unexpected in the column `column_name`.
    fn is_integer_unexpected(&self, column_name: &str, sample: &Sample) -> bool {
        match (self.digit_counts.first(), self.digit_counts.len()) {
            _ if self.table.indexes.contains(&(self.amount_index + 1)) => false,
            (None, _) if TEXT_COLUMN_WORDS.iter().any(|word| column_name.contains(word)) => true,
            _ if self.profile.is_in_sequence(sample) => false,
            (None, _) => self.unsplit_count > 0,
            // At least half of the records have longer references, all of one length.
            (Some(4..), 1) => 2 * self.unsplit_count >= self.record_count,
            _ => false,
        }
    }

    pub fn check_record(&self, record: &Record) -> Result<()> {
        let (cell_count, column_count) = (record.count_cells(), self.table.header.count_cells());
        let split = self.find_split(record);
        // Some programs end every row with a delimiter.
        let has_trailing_delimiter = self.is_rectangular
            && split.is_none()
            && record.list_cells().skip(column_count).all(str::is_empty);
        ensure!(
            cell_count <= column_count || has_trailing_delimiter,
            "it has {cell_count} fields, but the header has {column_count}; quote values that contain {:?}",
            self.table.delimiter
        );
        let Some(split) = split else { return Ok(()) };
        let column_name = self.table.header.get_cell(self.amount_index + 1).to_lowercase();
        let sample = self.create_sample(record);
        let is_ambiguous = match split {
            Split::Possible => self.is_integer_unexpected(&column_name, &sample),
            Split::Likely { offset, shape } => !self.shapes.contains(&(offset, shape)),
        } || self.profile.is_ambiguous(&sample);
        ensure!(
            !is_ambiguous && !column_name.is_empty(),
            "{},{} may be one amount or two cells; put the amount in quotes, or separate the columns with semicolons",
            record.get_cell(self.amount_index),
            record.get_cell(self.amount_index + 1)
        );
        Ok(())
    }
}

//! Detects records that parse, but not into the cells that their author meant. The CSV parser accepts any input.

use anyhow::{Result, bail, ensure};

use super::table::{Record, Table};
use crate::amount_text::GROUP_SEPARATORS;

/// A column with one of these words in its name is not expected to hold bare numbers.
const TEXT_COLUMN_WORDS: [&str; 9] =
    ["note", "memo", "comment", "description", "remark", "reason", "purpose", "name", "currency"];

/// Fails unless each quoted cell is closed, and ends at its closing quote.
pub fn check_quotes(source: &str, delimiter: char) -> Result<()> {
    let mut rest = source;
    loop {
        if let Some(quoted) = rest.strip_prefix('"') {
            let Some((_, after)) = quoted.split_once('"') else {
                bail!("a quote is never closed; close it, or remove it");
            };
            // A doubled quote continues the cell.
            rest = after;
            if rest.starts_with('"') {
                continue;
            }
            ensure!(
                rest.split(delimiter).next().is_none_or(|suffix| suffix.trim().is_empty()),
                "text follows the closing quote of a cell; quote the whole cell, and double the quotes inside it"
            );
        }
        let Some((_, after)) = rest.split_once(delimiter) else { return Ok(()) };
        rest = after;
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Also accepts signs, currency symbols, digit groups and exponents.
fn is_number(text: &str) -> bool {
    is_digits(&text.replace(|character: char| !character.is_alphanumeric(), "").replacen(['e', 'E'], "", 1))
}

/// Returns whether `text` looks like the end of a grouped amount rather than a reference: `500.00` or `000`.
fn is_last_group(text: &str) -> bool {
    text == "000"
        || text
            .split_once('.')
            .is_some_and(|(group, fraction)| group.len() == 3 && is_digits(group) && is_digits(fraction))
}

/// How a record's amount and the next cell could be one number that an unquoted comma has split.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Split {
    /// `2,500` or `2,50`, which could also be an amount and a reference.
    Possible,
    /// `2,500.00`, `2,000` or `1,250,000`.
    Likely,
}

pub struct StructureCheck<'a> {
    table: &'a Table<'a>,
    amount_index: usize,
    has_decimals: bool,
    /// Whether all records have the same number of cells.
    is_rectangular: bool,
    /// Whether any record cannot be split, and whether one of those has a number after its amount.
    has_unsplit_record: bool,
    is_next_column_numeric: bool,
}

impl<'a> StructureCheck<'a> {
    pub fn new(table: &'a Table<'a>, amount_index: usize, has_decimals: bool) -> Self {
        let is_rectangular = table.records.windows(2).all(|pair| pair[0].cells.len() == pair[1].cells.len());
        let mut check = Self {
            table,
            amount_index,
            has_decimals,
            is_rectangular,
            has_unsplit_record: false,
            is_next_column_numeric: table.indexes.contains(&(amount_index + 1)),
        };
        for record in &table.records {
            if check.find_split(record).is_none() {
                check.has_unsplit_record = true;
                check.is_next_column_numeric |= record.cells.get(amount_index + 1).is_some_and(is_number);
            }
        }
        check
    }

    fn find_split(&self, record: &Record) -> Option<Split> {
        let (amount, next) = (record.cells.get(self.amount_index)?, record.cells.get(self.amount_index + 1)?);
        let (group, fraction) = next.split_once('.').unwrap_or((next, "0"));
        let unsigned = amount.trim_start_matches('+').replace(GROUP_SEPARATORS, ".");
        if !(is_digits(&unsigned.replace('.', "")) && is_digits(group) && is_digits(fraction)) {
            return None;
        }
        let is_first_group = unsigned.len() <= 3 && is_digits(&unsigned) && !unsigned.starts_with('0');
        let is_whole = unsigned.split('.').skip(1).all(|group| group.len() == 3);
        let has_third_group = record.cells.get(self.amount_index + 2).is_some_and(is_last_group);
        let split = match group.len() {
            3 if is_first_group && is_last_group(next) => Split::Likely,
            2 | 3 if is_first_group && group == next && has_third_group => Split::Likely,
            3 if is_first_group => Split::Possible,
            1 | 2 if self.has_decimals && is_whole && group == next => Split::Possible,
            _ => return None,
        };
        record.source.contains(&format!("{amount},{next}")).then_some(split)
    }

    pub fn check_record(&self, record: &Record) -> Result<()> {
        self.check_lines(record)?;
        let (cell_count, column_count) = (record.cells.len(), self.table.header.cells.len());
        let split = self.find_split(record);
        // Some programs end every row with a delimiter.
        let has_trailing_delimiter = self.is_rectangular
            && split.is_none()
            && record.cells.iter().skip(column_count).all(str::is_empty);
        ensure!(
            cell_count <= column_count || has_trailing_delimiter,
            "it has {cell_count} fields, but the header has {column_count}; quote values that contain {:?}",
            self.table.delimiter
        );
        let next_column =
            self.table.header.cells.get(self.amount_index + 1).unwrap_or_default().to_lowercase();
        let is_ambiguous = split.is_some_and(|split| {
            let expects_text =
                self.has_unsplit_record || TEXT_COLUMN_WORDS.iter().any(|word| next_column.contains(word));
            next_column.is_empty()
                || (!self.is_next_column_numeric && (split == Split::Likely || expects_text))
        });
        ensure!(
            !is_ambiguous,
            "{},{} may be one amount or two cells; put the amount in quotes",
            &record.cells[self.amount_index],
            &record.cells[self.amount_index + 1]
        );
        Ok(())
    }

    /// Fails if stray quotes have made several rows into one record.
    pub fn check_lines(&self, record: &Record) -> Result<()> {
        check_quotes(record.source, self.table.delimiter)?;
        let is_row = |text: &&str| {
            let cells: Vec<_> = text.split(self.table.delimiter).collect();
            self.table.indexes.iter().all(|index| *index < cells.len()) && is_number(cells[self.amount_index])
        };
        if let Some(text) = record.cells.iter().flat_map(|cell| cell.lines().skip(1)).find(is_row) {
            bail!("a quoted cell contains the row {text:?}; remove the stray quotes");
        }
        ensure!(
            !record.source.contains('\n') || record.source.lines().filter(is_row).count() < 2,
            "a quoted cell joins several rows; remove the stray quotes"
        );
        Ok(())
    }
}

//! Detects records that are misaligned with the header, mostly because an unquoted delimiter has split a value.
//!
//! Such a record has too many cells, unless its author also left out the last ones. Then it is valid CSV with two
//! readings, and it is refused if they pay differently. The other records cannot prove which one is meant.

use anyhow::{Result, bail, ensure};

use super::Columns;
use super::table::{Record, Table};
use crate::amount_text::GROUP_SEPARATORS;

/// A spreadsheet may pad the digits after a decimal comma with zeros, up to this many.
const MAX_PADDED_DIGITS: usize = 4;
/// The most letters of a currency that is attached to its number, as in `Rp1`.
const MAX_PREFIX_LETTERS: usize = 3;
/// A column with one of these names, or its plural, is expected to have text.
const TEXT_COLUMN_NAMES: [&str; 7] = ["note", "memo", "comment", "remark", "description", "message", "name"];
/// Currencies that precede their number, and have neither a symbol nor the form of a code.
const CURRENCY_ABBREVIATIONS: [&str; 12] =
    ["r", "rp", "rs", "rm", "kr", "fr", "sfr", "ksh", "tk", "php", "zł", "s/"];
/// An integer with this many digits and no separators may be an identifier.
const MIN_IDENTIFIER_DIGITS: usize = 4;
/// A text column is expected to have at most this many shifted numbers for each text or empty cell.
const MAX_SHIFTED_RATIO: usize = 4;

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `word` is nothing, a symbol or a currency code.
fn is_money_unit(word: &str) -> bool {
    let is_code = word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_uppercase());
    is_code || !word.contains(|character: char| character.is_alphabetic() || "%\"".contains(character))
}

/// The start of a cell such as `500`, `500.00 EUR` or `500 chairs`, but not of a date.
#[derive(Clone, Copy)]
struct LeadingNumber<'a> {
    digits: &'a str,
    has_fraction: bool,
    unit: &'a str,
}

impl<'a> LeadingNumber<'a> {
    fn parse(cell: &'a str) -> Option<Self> {
        let is_digit = |character: char| character.is_ascii_digit();
        let rest = cell.trim_start_matches(is_digit);
        let digits = &cell[..cell.len() - rest.len()];
        let fraction = rest.strip_prefix('.').filter(|fraction| fraction.starts_with(is_digit));
        let unit = fraction.unwrap_or(rest).trim_start_matches(is_digit).split_whitespace().next();
        let number = Self { digits, has_fraction: fraction.is_some(), unit: unit.unwrap_or_default() };
        (!digits.is_empty() && !number.unit.contains(is_digit)).then_some(number)
    }

    fn is_money(self) -> bool {
        self.has_fraction || is_money_unit(self.unit)
    }

    /// Any word may be a currency, except after one digit, as in `2 tickets`.
    fn can_end_amount(self) -> bool {
        self.is_money() || (self.digits.len() > 1 && self.unit.contains(char::is_alphabetic))
    }
}

/// Returns whether `cell` starts like an amount, valid or not.
pub fn starts_with_amount(cell: &str) -> bool {
    LeadingNumber::parse(cell).is_some_and(LeadingNumber::is_money)
}

/// Also accepts a sign or a currency before the number, as in `-5`, `$5` or `EUR 5`.
fn resembles_amount(cell: &str) -> bool {
    let start = cell.find(|character: char| character.is_ascii_digit()).unwrap_or(0);
    is_money_unit(cell[..start].trim_end()) && !cell.starts_with('#') && starts_with_amount(&cell[start..])
}

/// Returns `None` unless `integer` has only digits, with three after each separator.
fn split_digit_groups(integer: &str) -> Option<Vec<&str>> {
    let groups: Vec<_> =
        integer.split(|character| character == '.' || GROUP_SEPARATORS.contains(&character)).collect();
    let is_integer =
        groups.iter().all(|group| is_digits(group)) && groups.iter().skip(1).all(|group| group.len() == 3);
    is_integer.then_some(groups)
}

/// Returns the digit groups of the integer at the end of a cell such as `2`, `$1.200` or `seats 1`.
fn find_trailing_integer(cell: &str) -> Option<Vec<&str>> {
    let word = cell.rsplit(' ').next()?;
    let (prefix, integer) = word.split_at(word.find(|character: char| character.is_ascii_digit())?);
    let is_code = prefix.ends_with('-') && prefix.contains(char::is_alphabetic);
    let letter_count = prefix.chars().filter(|character| character.is_alphabetic()).count();
    split_digit_groups(integer).filter(|_| !is_code && letter_count <= MAX_PREFIX_LETTERS)
}

/// Returns whether all of `cell` is one integer with an optional sign or currency, such as `2`, `1 250` or `US$2`.
fn is_whole_amount(cell: &str) -> bool {
    let Some(start) = cell.find(|character: char| character.is_ascii_digit()) else { return false };
    let prefix = cell[..start].trim_end().trim_end_matches('.');
    let is_currency = (is_money_unit(prefix) && !prefix.starts_with('#'))
        || (prefix.ends_with(['$', '£', '¥']) && prefix.chars().count() <= MAX_PREFIX_LETTERS + 1)
        || CURRENCY_ABBREVIATIONS.contains(&prefix.to_lowercase().as_str());
    is_currency && split_digit_groups(&cell[start..]).is_some()
}

/// Accepts `4711`, `INV-7`, `SW1A 1AA` and `555-123-4567`, but no date, and no text such as `ORDER 12`.
fn is_identifier(cell: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let has_short_group =
        cell.split(|character| !is_digit(character)).any(|group| matches!(group.len(), 1 | 2));
    let may_be_date = cell.starts_with(is_digit) && has_short_group;
    let has_digit_in_each_word =
        !cell.is_empty() && cell.split_whitespace().all(|word| word.contains(is_digit));
    cell.is_ascii() && has_digit_in_each_word && !cell.contains(char::is_lowercase) && !may_be_date
}

/// The cells of one column in all records.
#[derive(Default)]
struct ColumnStatistics {
    has_text_name: bool,
    /// Whether one word of the name is in `TEXT_COLUMN_NAMES`, as in `Payment note`. It counts as one text cell.
    has_text_word: bool,
    /// The numbers in records whose amount may be split. They are in no other count, since they may have shifted.
    ambiguous_count: usize,
    number_count: usize,
    text_count: usize,
    empty_count: usize,
    /// The part of `number_count` and `text_count` that are identifiers.
    identifier_count: usize,
    /// The part of `text_count` that are not a number with a suffix, such as `3B`.
    nonnumeric_count: usize,
}

impl ColumnStatistics {
    fn new(name: &str) -> Self {
        let is_text_name =
            |name: &str| TEXT_COLUMN_NAMES.contains(&name.to_lowercase().trim_end_matches('s'));
        let has_text_word = name.split(|character: char| !character.is_alphabetic()).any(is_text_name);
        Self { has_text_name: is_text_name(name), has_text_word, ..Self::default() }
    }

    fn count_cell(&mut self, cell: &str, may_be_shifted: bool) {
        match cell {
            "" => self.empty_count += 1,
            _ if !resembles_amount(cell) && !is_whole_amount(cell) => {
                self.text_count += 1;
                self.nonnumeric_count += usize::from(!is_digits(
                    cell.trim_end_matches(|character: char| character.is_ascii_alphabetic()),
                ));
            }
            _ if may_be_shifted => {
                self.ambiguous_count += 1;
                return;
            }
            _ => self.number_count += 1,
        }
        self.identifier_count += usize::from(is_identifier(cell));
    }

    /// Only the name describes a column that every record omits.
    fn may_have_numbers(&self) -> bool {
        self.number_count + self.ambiguous_count > 0
            || (self.text_count + self.empty_count == 0 && !self.has_text_name)
    }

    /// Returns whether all numbers may have shifted, and empty cells far outnumber all but one of them.
    fn is_mostly_empty(&self) -> bool {
        self.number_count == 0
            && self.empty_count > (MAX_SHIFTED_RATIO * self.ambiguous_count.saturating_sub(1)).max(1)
    }

    /// Returns whether `cell` is a number in a text column, other than an identifier among identifiers.
    fn is_unexpected_number(&self, cell: &str, is_beside_amount: bool) -> bool {
        let is_mostly_numeric = !self.has_text_word
            && self.ambiguous_count
                > self.text_count.max(MAX_SHIFTED_RATIO * (self.nonnumeric_count + self.empty_count));
        let is_mostly_text = self.text_count + usize::from(self.has_text_word) >= self.number_count.max(1);
        let is_text = self.has_text_name
            || (!is_mostly_numeric && is_mostly_text)
            || (is_beside_amount && self.is_mostly_empty());
        let is_expected_identifier = is_digits(cell)
            && cell.len() >= MIN_IDENTIFIER_DIGITS
            && 2 * self.identifier_count > self.number_count + self.text_count;
        let decimal = cell.rsplit_once('.').filter(|(_, fraction)| is_digits(fraction));
        is_text && is_whole_amount(decimal.map_or(cell, |(integer, _)| integer)) && !is_expected_identifier
    }
}

pub struct StructureCheck<'a> {
    table: &'a Table<'a>,
    columns: Columns<'a>,
    pub record_count: usize,
    /// Whether all records have the same number of cells.
    is_rectangular: bool,
    /// For each column up to the last named one.
    statistics: Vec<ColumnStatistics>,
}

impl<'a> StructureCheck<'a> {
    /// Reads all records, and fails if there are more than `max_record_count`.
    pub fn new(table: &'a Table<'a>, columns: Columns<'a>, max_record_count: usize) -> Result<Self> {
        let names = table.header.list_cells().take(table.header.count_used_cells());
        let statistics = names.map(ColumnStatistics::new).collect();
        let (mut check, mut first_cell_count) =
            (Self { table, columns, record_count: 0, is_rectangular: true, statistics }, None);
        table.visit_records(|record| {
            check.record_count += 1;
            ensure!(
                check.record_count <= max_record_count,
                "it has more than the limit of {max_record_count} rows; split it"
            );
            check.is_rectangular &=
                *first_cell_count.get_or_insert(record.count_cells()) == record.count_cells();
            let may_be_shifted = check.can_extend_amount(record);
            for (column, cell) in check.statistics.iter_mut().zip(record.list_cells()) {
                column.count_cell(cell, may_be_shifted);
            }
            Ok(())
        })?;
        Ok(check)
    }

    /// Returns whether the delimiter after `cells[index]` may be part of a value. A quoted cell is `None`. The amount
    /// starts at `amount_index`.
    fn can_join(
        &self,
        cells: &[Option<&str>],
        index: usize,
        amount_index: usize,
        has_padded_cells: bool,
    ) -> bool {
        let (account_indexes, _) = self.table.split_indexes();
        let (Some(left), Some(right)) = (cells[index], cells[index + 1]) else { return false };
        if account_indexes.contains(&index) {
            return false;
        }
        // The number must be money if it is the amount, or if the right cell could be an account with a numeric name.
        let is_money = index == amount_index || account_indexes.contains(&(index + 1));
        // With other delimiters, a space before a number is only its alignment.
        let can_continue_text =
            self.table.delimiter == ',' || right.trim_start().starts_with(char::is_alphabetic);
        if right.starts_with(' ') && can_continue_text && (is_money || !has_padded_cells) {
            return !is_money;
        }
        let right = right.trim_start();
        if left.ends_with(char::is_alphabetic) && right.starts_with(char::is_alphabetic) {
            return !is_money && cells.len() > self.table.header.count_cells();
        }
        if self.table.delimiter != ',' {
            return false;
        }
        let (Some(groups), Some(number)) = (find_trailing_integer(left), LeadingNumber::parse(right)) else {
            return false;
        };
        // In the Indian system, groups of two digits precede the last one.
        let following = cells[index + 1..].iter().take(10).map_while(|cell| LeadingNumber::parse((*cell)?));
        let mut last_groups = following
            .skip_while(|group| group.digits.len() == 2 && !group.has_fraction && group.unit.is_empty());
        let is_thousands = matches!(groups[..], [first] if first.len() <= 3 && first != "0")
            && last_groups.next().is_some_and(|group| group.digits.len() == 3);
        if !is_money {
            // It may also be a rate, a date or a list.
            return is_thousands || !number.has_fraction;
        }
        let decimals = usize::from(self.columns.format.decimals);
        let is_decimal = !number.has_fraction
            && decimals > 0
            && number.digits.trim_end_matches('0').len() <= decimals.max(2)
            && number.digits.len() <= decimals.max(MAX_PADDED_DIGITS);
        (is_thousands || is_decimal) && number.can_end_amount()
    }

    /// Returns whether each requested column after `index` has a plausible value `shift` cells further on.
    fn has_shifted_reading(&self, record: &Record, index: usize, shift: usize) -> bool {
        let (_, amount_index) = self.table.split_indexes();
        self.table.indexes.iter().filter(|column| **column > index).all(|&column| {
            let cell = record.get_cell(column + shift);
            if column == amount_index {
                resembles_amount(cell) || self.columns.format.parse(cell).is_ok()
            } else {
                self.columns.is_account(cell)
            }
        })
    }

    /// Returns the index of a cell that gives another payment if it is joined to the next one.
    fn find_split(&self, record: &Record) -> Option<usize> {
        let last_column = *self.table.indexes.iter().max()?;
        if record.count_cells() <= last_column + 1 {
            return None;
        }
        let cells = record.list_unquoted_cells();
        let has_padded_cells =
            cells[1..].iter().flatten().all(|cell| cell.is_empty() || cell.starts_with(' '));
        let (mut first_index, mut join_count) = (None, 0);
        let (_, amount_index) = self.table.split_indexes();
        let can_join = |index: &usize| self.can_join(&cells, *index, amount_index, has_padded_cells);
        for index in (0..cells.len() - 1).filter(can_join) {
            if index - join_count > last_column {
                break;
            }
            join_count += 1;
            let first_index = *first_index.get_or_insert(index);
            if index <= last_column && self.has_shifted_reading(record, index, 1) {
                return Some(index);
            }
            if self.has_shifted_reading(record, first_index, join_count) {
                return Some(first_index);
            }
        }
        None
    }

    /// Fails if `record` ends before or after the last named column, and the amount may have shifted accordingly.
    fn check_alignment(&self, record: &Record) -> Result<()> {
        let (account_indexes, amount_index) = self.table.split_indexes();
        let (cell_count, used_count) = (record.count_cells(), record.count_used_cells());
        let column_count = self.statistics.len();
        let is_number =
            |index: &usize| !account_indexes.contains(index) && resembles_amount(record.get_cell(*index));
        // A spreadsheet that has opened a file with a split value pads the header, and may change the delimiter.
        let excess_count = used_count.saturating_sub(column_count);
        if let Some(index) = (amount_index + 1..=amount_index + excess_count).find(is_number) {
            bail!(
                "it has a value in column {used_count}, which has no name, so {:?} may be the amount or a part of it; \
                 correct the row, or name the column",
                record.get_cell(index)
            );
        }
        for shift in 1..=column_count.saturating_sub(cell_count).min(amount_index) {
            ensure!(
                !is_number(&amount_index)
                    || !is_number(&(amount_index - shift))
                    || !(amount_index..cell_count)
                        .filter(is_number)
                        .all(|index| self.statistics[index + shift].may_have_numbers()),
                "it has {cell_count} fields, but the header has {column_count}, so the amount may be {:?} or {:?}; \
                 write a {:?} for each empty cell",
                record.get_cell(amount_index - shift),
                record.get_cell(amount_index),
                self.table.delimiter
            );
        }
        Ok(())
    }

    /// Returns whether the whole cell before the amount, a comma and the amount form one amount.
    fn can_extend_amount(&self, record: &Record) -> bool {
        let (_, amount_index) = self.table.split_indexes();
        amount_index < record.count_cells()
            && amount_index.checked_sub(1).is_some_and(|index| {
                is_whole_amount(record.get_cell(index))
                    && self.can_join(&record.list_unquoted_cells(), index, index, false)
            })
    }

    /// Fails if `record` may omit a cell before a split amount. It then has the expected length, but a number in a text
    /// column, or an amount with a leading zero.
    fn check_omitted_cell(&self, record: &Record) -> Result<()> {
        if !self.can_extend_amount(record) {
            return Ok(());
        }
        let (account_indexes, amount_index) = self.table.split_indexes();
        let [left, right] = [amount_index - 1, amount_index].map(|index| record.get_cell(index));
        let has_leading_zero = LeadingNumber::parse(right)
            .is_some_and(|number| number.digits.len() > 1 && number.digits.starts_with('0'));
        // An omission before an account would shift that account too.
        let omitted_index =
            (0..amount_index).rev().take_while(|index| !account_indexes.contains(index)).find(|&index| {
                has_leading_zero
                    || self.statistics.get(index).is_some_and(|column| {
                        column.is_unexpected_number(record.get_cell(index), index + 1 == amount_index)
                    })
            });
        let Some(index) = omitted_index else { return Ok(()) };
        bail!(
            "{left},{right} may be one amount after an omitted {:?}, or two cells; if it is one, write it without the \
             comma, and a ',' for the empty cell; if they are two, put the amount in quotes, or separate the columns with \
             tabs or semicolons",
            self.table.header.get_cell(index)
        )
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
        let Some(index) = split else {
            self.check_omitted_cell(record)?;
            return self.check_alignment(record);
        };
        let [left, right] = [index, index + 1].map(|index| record.get_cell(index));
        let noun = if index == self.table.split_indexes().1 { "amount" } else { "value" };
        let delimiter = self.table.delimiter;
        ensure!(
            delimiter == ',',
            "{left}{delimiter}{right} may be one value or two cells; put the value, or each cell, in quotes"
        );
        bail!(
            "{left},{right} may be one {noun} or two cells; if it is one, write it without the comma; if they are two, \
             put each in quotes, make the amount the last column, or separate the columns with tabs or semicolons"
        )
    }
}

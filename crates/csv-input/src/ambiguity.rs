//! Finds a second reading of a row, in which other cells are its amount. It reads only that row and the header.
//!
//! People omit empty cells, and leave values with a delimiter unquoted. A row with both mistakes is still valid CSV, and
//! the contents of its other cells do not reveal them. So the invariant makes no guess about those: unless the quotes of a
//! row fix its columns, its amount must be the only number among the cells that can shift into that column.

use std::ops::Range;

use super::table::{Record, Table};
use crate::amount_text::{extract_digits, is_currency};

/// A spreadsheet may pad the digits after a decimal comma with zeros, up to this many.
const MAX_PADDED_DIGITS: usize = 4;
/// The digit groups of the largest amount in the Indian system.
const MAX_GROUP_COUNT: usize = 10;

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

/// Returns the mantissa of a number such as `1,5e6`.
fn strip_exponent(number: &str) -> Option<&str> {
    let (mantissa, exponent) = number.split_once(['e', 'E'])?;
    exponent.parse::<i16>().is_ok().then_some(mantissa)
}

/// Returns the number in a text such as `-5`, `EUR 1,250.00` or `500 pesos`, but not in a date, a rate or a code.
fn extract_number(text: &str) -> Option<&str> {
    let (start, end) = (text.find(is_digit)?, text.rfind(is_digit)? + 1);
    let (prefix, suffix) = (text[..start].trim_matches(['+', '-', '−', '(', '.']).trim(), &text[end..]);
    let is_amount = (prefix.is_empty() || is_currency(prefix))
        && (!suffix.starts_with(char::is_alphabetic) || suffix.len() > 1 || is_currency(suffix))
        && !suffix.contains(['%', '"']);
    let number = &text[start..end];
    (is_amount && extract_digits(strip_exponent(number).unwrap_or(number)).is_some()).then_some(number)
}

/// Returns the cells of `record` in `range` with commas between them, if that may be an amount with `decimals` decimal places.
fn join_amount(record: &Record, range: Range<usize>, decimals: usize) -> Option<String> {
    let text = Vec::from_iter(range.map(|index| record.get_cell(index))).join(",");
    let (whole, last_group) = extract_number(&text)?.split_once(',')?;
    let has_thousands =
        last_group.contains([',', '.']) || (last_group.len() == 3 && whole.len() <= 3 && whole != "0");
    let has_decimal_comma = decimals > 0
        && last_group.trim_end_matches('0').len() <= decimals.max(2)
        && last_group.len() <= decimals.max(MAX_PADDED_DIGITS);
    (has_thousands || has_decimal_comma || strip_exponent(last_group).is_some()).then_some(text)
}

/// Returns the indexes of the cells between the account columns on both sides of the amount, and the end of the named
/// columns there. A shift across an account would make that account invalid.
fn find_span(table: &Table, record: &Record) -> (Range<usize>, usize) {
    let (account_indexes, amount_index) = table.split_indexes();
    let start =
        account_indexes.iter().filter(|index| **index < amount_index).max().map_or(0, |index| index + 1);
    let next_account = account_indexes.iter().copied().filter(|index| *index > amount_index).min();
    // Delimiters that also end the header do not mark an empty value.
    let unnamed_count = table.header.count_cells() - table.header.count_used_cells();
    let cell_count = record.count_cells().saturating_sub(unnamed_count).max(record.count_used_cells());
    let end = next_account.unwrap_or(usize::MAX).min(cell_count);
    (start..end, next_account.unwrap_or_else(|| table.header.count_used_cells()))
}

/// Returns another amount that `record` may mean. In a trace, a number beside an amount that cannot shift counts only if
/// the two may be one amount.
pub fn find_second_reading(table: &Table, record: &Record, decimals: u8, is_trace: bool) -> Option<String> {
    let (span, column_end) = find_span(table, record);
    if span.len() < 2 {
        return None;
    }
    let (amount_index, unquoted_cells) = (table.split_indexes().1, record.list_unquoted_cells());
    // Whether the delimiter after the cell at `index` may be part of a value. A cell without a named column shows that a
    // value was split before the quotes were added.
    let is_fragment = |index: usize| {
        !record.get_cell(index).is_empty() && (unquoted_cells[index].is_some() || span.end > column_end)
    };
    let is_joinable = |index: &usize| is_fragment(*index) && is_fragment(index + 1);
    let mut joinable_indexes = (span.start..span.end - 1).filter(is_joinable).peekable();
    if span.end == column_end && joinable_indexes.peek().is_none() {
        return None;
    }
    // An amount at an end of the span cannot shift, so only a cell that may be part of it counts.
    let is_anchored =
        amount_index == span.start || (amount_index + 1 == column_end && span.end == column_end);
    let joinable_indexes = Vec::from_iter(
        joinable_indexes.filter(|index| !is_anchored || [*index, index + 1].contains(&amount_index)),
    );
    let find_split_amount = |&first: &usize| {
        let mut indexes = (first..span.end - 1).take(MAX_GROUP_COUNT - 1).take_while(is_joinable);
        indexes.find_map(|index| join_amount(record, first..index + 2, decimals.into()))
    };
    let is_other_number = |index: &usize| {
        let (cell, amount) = (record.get_cell(*index), record.get_cell(amount_index));
        *index != amount_index && (is_anchored || cell != amount) && extract_number(cell).is_some()
    };
    let candidate_indexes = match joinable_indexes.first() {
        _ if !is_anchored => span.clone(),
        Some(&index) if !is_trace => index..index + 2,
        _ => 0..0,
    };
    let nearest_index =
        candidate_indexes.filter(is_other_number).min_by_key(|index| index.abs_diff(amount_index));
    (joinable_indexes
        .iter()
        .filter(|index| table.delimiter == ',' && unquoted_cells[**index].is_some())
        .find_map(find_split_amount))
    .or_else(|| Some(record.get_cell(nearest_index?).to_owned()))
}

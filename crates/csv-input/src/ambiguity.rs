//! Finds a second reading of a row, in which other cells are its amount. It reads only that row and the header.
//!
//! People omit empty cells, and leave values with a delimiter unquoted. A row with both mistakes is still valid CSV.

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
        && (!suffix.starts_with(char::is_alphabetic) || suffix.len() > 1)
        && !suffix.contains(['%', '"']);
    let number = &text[start..end];
    (is_amount && extract_digits(strip_exponent(number).unwrap_or(number)).is_some()).then_some(number)
}

/// Returns whether `cells`, with the commas between them, may be an amount with `decimals` decimal places.
fn may_be_amount(cells: &[Cell], decimals: usize) -> bool {
    if let [cell] = cells {
        return extract_number(cell.text.trim()).is_some();
    }
    let text = Vec::from_iter(cells.iter().map(|cell| cell.text)).join(",");
    let Some((whole, last_group)) = extract_number(text.trim()).and_then(|number| number.split_once(','))
    else {
        return false;
    };
    let has_thousands =
        last_group.contains([',', '.']) || (last_group.len() == 3 && whole.len() <= 3 && whole != "0");
    let has_decimal_comma = decimals > 0
        && last_group.trim_end_matches('0').len() <= decimals.max(2)
        && last_group.len() <= decimals.max(MAX_PADDED_DIGITS);
    has_thousands || has_decimal_comma || strip_exponent(last_group).is_some()
}

struct Cell<'a> {
    /// It keeps the space after its delimiter only if every cell has one, since that space then ends a number.
    text: &'a str,
    /// Whether an unquoted comma between two digits precedes it.
    may_continue_number: bool,
    /// The fewest values that the earlier cells can be, without the one that this cell may continue.
    min_column: usize,
}

/// Returns whether the comma between the digits of `left` and `right` may be in a number, a date or a list.
fn may_split_digits(left: &str, right: &str) -> bool {
    let (last_word, first_word) =
        (left.rsplit(' ').next().unwrap_or(left), right.split(' ').next().unwrap_or(right));
    let is_integer = |word: &str| extract_number(word).is_some_and(|number| number.chars().all(is_digit));
    (is_integer(last_word) && is_integer(first_word))
        || extract_number(&format!("{last_word},{first_word}")).is_some()
}

/// Returns whether `left` and `right` may be one text, such as `Smith,John` or `12,High St`. Nobody types a tab into one.
fn may_split_text(left: &str, right: &str, delimiter: char) -> bool {
    let is_text = |cell: &str| !cell.is_empty() && extract_number(cell).is_none();
    let is_house_number =
        delimiter == ',' && left.parse::<u32>().is_ok() && right.starts_with(char::is_alphabetic);
    delimiter != '\t' && (is_house_number || is_text(left)) && is_text(right)
}

/// Returns the cells of `record` in `range`.
fn list_cells<'a>(record: &'a Record, range: std::ops::Range<usize>, delimiter: char) -> Vec<Cell<'a>> {
    let unquoted = record.list_unquoted_cells();
    let is_padded = unquoted.iter().skip(1).flatten().all(|cell| cell.is_empty() || cell.starts_with(' '));
    let mut cells: Vec<Cell> = Vec::with_capacity(range.len());
    for index in range {
        let text = unquoted[index].unwrap_or_else(|| record.get_cell(index));
        let unpadded = if is_padded { text } else { text.trim_start() };
        let mut cell = Cell { text: unpadded, may_continue_number: false, min_column: 0 };
        if let Some(previous) = cells.last() {
            let is_unquoted = unquoted[index - 1].and(unquoted[index]).is_some();
            let (left, right) = (previous.text, text.trim_start());
            let is_between_digits =
                delimiter == ',' && left.ends_with(is_digit) && right.starts_with(is_digit);
            // With other delimiters, a space before a number is only its alignment.
            let may_continue_text = may_split_text(left.trim(), right.trim_end(), delimiter)
                || (!is_padded
                    && text.starts_with(' ')
                    && (delimiter == ',' || right.starts_with(char::is_alphabetic)));
            let may_continue =
                is_unquoted && (may_continue_text || (is_between_digits && may_split_digits(left, right)));
            cell.may_continue_number = is_unquoted && is_between_digits;
            cell.min_column = previous.min_column + usize::from(!may_continue);
        }
        cells.push(cell);
    }
    cells
}

/// Returns another amount that `record` may mean: a number, in one cell or in several, such that the cells before it fit
/// into the columns before the amount, and the cells after it into the columns after the amount.
pub fn find_second_reading(table: &Table, record: &Record, decimals: u8) -> Option<String> {
    let (account_indexes, amount_index) = table.split_indexes();
    // A shift across an account would make that account invalid.
    let start =
        account_indexes.iter().filter(|index| **index < amount_index).max().map_or(0, |index| index + 1);
    let next_account = account_indexes.iter().copied().filter(|index| *index > amount_index).min();
    // Delimiters that also end the header do not mark an empty value.
    let unnamed_count = table.header.count_cells() - table.header.count_used_cells();
    let cell_count = record.count_cells().saturating_sub(unnamed_count).max(record.count_used_cells());
    let end = next_account.unwrap_or(usize::MAX).min(cell_count);
    if end <= start + 1 {
        return None;
    }
    let cells = list_cells(record, start..end, table.delimiter);
    let column_end = next_account.unwrap_or_else(|| table.header.count_used_cells());
    // Each cell without a named column shows that some delimiter may be inside a value.
    let excess_count = end.saturating_sub(column_end);
    let last_column = cells[end.min(column_end) - start - 1].min_column;
    let fits_before = |first: &usize| {
        first.checked_sub(1).is_none_or(|index| cells[index].min_column < amount_index - start + excess_count)
    };
    let fits_after = |last: usize| {
        start + last + 1 >= end.min(column_end)
            || last_column - cells[last + 1].min_column < column_end - amount_index - 1
    };
    for first in (0..cells.len()).take_while(fits_before) {
        let is_joined = |last: &usize| *last == first || cells[*last].may_continue_number;
        for last in (first..cells.len()).take(MAX_GROUP_COUNT).take_while(is_joined) {
            let is_first_reading = first == last && cells[first].text.trim() == record.get_cell(amount_index);
            if !is_first_reading && fits_after(last) && may_be_amount(&cells[first..=last], decimals.into()) {
                return Some(
                    Vec::from_iter(cells[first..=last].iter().map(|cell| cell.text.trim())).join(","),
                );
            }
        }
    }
    None
}

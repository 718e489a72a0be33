//! Detects stray quotes, which the CSV parser accepts, and which can make several rows into one record.

use anyhow::{Result, bail, ensure};

use super::Columns;
use super::table::{Record, Table};

/// Fails unless each quoted cell is closed, and ends at its closing quote.
fn check_closing_quotes(source: &str, delimiter: char) -> Result<()> {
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

/// Also accepts signs, currency symbols, digit groups and exponents, but no date or time.
pub fn is_number(text: &str) -> bool {
    let unsigned = text.trim_matches(|character: char| !character.is_alphanumeric()).replace("e-", "e");
    let digits =
        unsigned.replace(|character: char| !character.is_alphanumeric(), "").replacen(['e', 'E'], "", 1);
    !unsigned.contains(['-', '/', ':'])
        && !digits.is_empty()
        && digits.bytes().all(|byte| byte.is_ascii_digit())
}

/// Fails if `record` has a stray quote, or a line that may have been meant as a row of its own.
pub fn check_quotes(table: &Table, columns: Columns, record: &Record) -> Result<()> {
    if !record.source.contains('"') {
        return Ok(());
    }
    check_closing_quotes(record.source, table.delimiter)?;
    let (account_indexes, amount_index) = table.split_indexes();
    let is_row = |text: &&str| {
        let cells: Vec<_> = text.split(table.delimiter).map(str::trim).collect();
        let has_account = |index: &usize| {
            cells.get(*index).is_some_and(|cell| !cell.contains('"') && columns.is_account(cell))
        };
        cells.get(amount_index).is_some_and(|cell| is_number(cell))
            && (cells.len() >= table.header.count_cells() || account_indexes.iter().all(has_account))
    };
    if let Some(text) = record.list_cells().flat_map(|cell| cell.lines().skip(1)).find(is_row) {
        bail!("a quoted cell contains the row {text:?}; remove the stray quotes");
    }
    ensure!(
        !record.source.contains('\n') || record.source.lines().filter(is_row).count() < 2,
        "a quoted cell joins several rows; remove the stray quotes"
    );
    Ok(())
}

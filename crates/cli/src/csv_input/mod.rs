//! Reads accounts and amounts from CSV files as spreadsheets save them: with a byte-order mark, any common delimiter,
//! title rows above the header, and empty rows. A row that may be misread is an error.

#[cfg(any(test, feature = "fuzzing"))]
#[allow(dead_code, reason = "`fuzz/` compiles this module")]
pub mod fuzz_rows;
mod quotes;
mod structure;
mod table;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use mojave_types::{Amount, MAX_PAYOUT_COUNT};
use quotes::{check_quotes, is_number};
use structure::{StructureCheck, starts_with_amount};
use table::{DELIMITERS, Record, Table, decode_text};

use crate::amount_text::AmountFormat;

const MAX_FILE_BYTES: u64 = 512 << 20;
const MAX_ROW_COUNT: usize = MAX_PAYOUT_COUNT as usize;
const MAX_LISTED_ERRORS: usize = 100;
/// An error may quote a cell.
const MAX_ERROR_CHARACTERS: usize = 1000;

#[derive(Clone, Copy)]
pub struct Columns<'a> {
    pub accounts: &'a [&'a str],
    pub amount: &'a str,
    pub format: AmountFormat,
    /// Returns whether a text names an account. Without it, every text does.
    pub is_known_account: Option<&'a dyn Fn(&str) -> bool>,
}

impl Columns<'_> {
    fn is_account(&self, text: &str) -> bool {
        !text.is_empty() && self.is_known_account.is_none_or(|is_known| is_known(text))
    }
}

pub struct Row<'a> {
    /// The line of the file on which the row starts, from 1.
    pub line: u64,
    /// One trimmed, non-empty value per account column.
    pub accounts: Vec<&'a str>,
    pub amount: Amount,
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    let (size_bytes, mut bytes) = (file.metadata()?.len(), Vec::new());
    if size_bytes <= MAX_FILE_BYTES {
        bytes.reserve_exact(size_bytes as usize);
        // A pipe has no size.
        file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    }
    ensure!(
        size_bytes.max(bytes.len() as u64) <= MAX_FILE_BYTES,
        "it is larger than the limit of {} MiB; split it",
        MAX_FILE_BYTES >> 20
    );
    Ok(bytes)
}

/// Converts each row below the header. The error names every invalid row.
pub fn read_rows<T>(
    path: &Path,
    columns: Columns,
    convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let bytes = read_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_rows(&path.display().to_string(), bytes, columns, convert_row)
}

/// Returns whether a record above the header may be a payment, valid or not. Sorting a sheet together with its header
/// moves rows there.
fn resembles_row(table: &Table, columns: Columns, title: &Record) -> bool {
    let (account_indexes, amount_index) = table.split_indexes();
    let is_amount = |cell: &str| is_number(cell) || starts_with_amount(cell);
    let is_known = |cell: &str| columns.is_known_account.is_some() && columns.is_account(cell);
    // Its delimiter or its order of columns may differ from the header's.
    let parts = || title.list_cells().flat_map(|cell| cell.split(DELIMITERS.map(char::from))).map(str::trim);
    is_amount(title.get_cell(amount_index))
        || account_indexes.iter().any(|index| is_known(title.get_cell(*index)))
        || (parts().any(is_amount) && parts().any(is_known))
}

fn parse_rows<T>(
    file_name: &str,
    bytes: Vec<u8>,
    mut columns: Columns,
    mut convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let describe_file = || format!("cannot use {file_name}");
    let describe_line = |record: &Record| format!("{file_name}, line {}", record.line);
    let names = [columns.accounts, &[columns.amount]].concat();
    let text = decode_text(bytes).with_context(describe_file)?;
    let table = Table::parse(&text, &names).with_context(describe_file)?;
    check_quotes(&table, columns, &table.header).with_context(|| describe_line(&table.header))?;
    // Spreadsheets use other delimiters where the comma is the decimal mark.
    columns.format.has_decimal_point &= table.delimiter == ',';
    let check = StructureCheck::new(&table, columns, MAX_ROW_COUNT).with_context(describe_file)?;
    ensure!(check.record_count > 0, "{file_name} has no rows below its header");

    let mut convert_record = |record: &Record| {
        check_quotes(&table, columns, record)?;
        check.check_record(record)?;
        let get_cell = |(index, name): (&usize, &&str)| {
            Some(record.get_cell(*index)).filter(|cell| !cell.is_empty()).with_context(|| {
                format!("it has no value in column {name:?}; if it is a total or a note, delete it")
            })
        };
        let mut accounts = table.indexes.iter().zip(&names).map(get_cell).collect::<Result<Vec<_>>>()?;
        let amount = columns.format.parse(accounts.remove(columns.accounts.len()))?;
        convert_row(Row { line: record.line, accounts, amount })
    };
    let (mut rows, mut errors, mut invalid_count) = (Vec::with_capacity(check.record_count), Vec::new(), 0);
    let mut report_error = |record: &Record, error: anyhow::Error| {
        invalid_count += 1;
        if errors.len() < MAX_LISTED_ERRORS {
            errors.push(format!(
                "{}: {:.MAX_ERROR_CHARACTERS$}",
                describe_line(record),
                format!("{error:#}")
            ));
        }
    };
    for title in table.titles.iter().filter(|title| resembles_row(&table, columns, title)) {
        report_error(title, anyhow!("it may be a row above the header; move it below, or delete it"));
    }
    table.visit_records(|record| {
        match convert_record(record) {
            Ok(row) => rows.push(row),
            Err(error) => report_error(record, error),
        }
        Ok(())
    })?;
    let row_count = rows.len() + invalid_count;
    if invalid_count > errors.len() {
        errors.push(format!("and {} more", invalid_count - errors.len()));
    }
    ensure!(errors.is_empty(), "{invalid_count} of {row_count} rows are invalid\n{}", errors.join("\n"));
    Ok(rows)
}

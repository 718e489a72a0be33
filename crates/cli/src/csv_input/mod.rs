//! Reads accounts and amounts from CSV files as spreadsheets save them: with a byte-order mark, any common delimiter,
//! title rows above the header, and empty rows. A row that may be misread is an error.

#[cfg(any(test, feature = "fuzzing"))]
#[allow(dead_code, reason = "`fuzz/` compiles this module")]
pub mod fuzz_rows;
mod outliers;
mod quotes;
mod structure;
mod table;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use mojave_types::{Amount, MAX_PAYOUT_COUNT};
use quotes::check_quotes;
use structure::StructureCheck;
use table::{Record, Table, decode_text};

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
    /// Returns whether a line of a quoted cell that has this text in an account column may be a row.
    pub is_account: &'a dyn Fn(&str) -> bool,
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

fn parse_rows<T>(
    file_name: &str,
    bytes: Vec<u8>,
    columns: Columns,
    mut convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let describe_file = || format!("cannot use {file_name}");
    let describe_line = |record: &Record| format!("{file_name}, line {}", record.line);
    let names = [columns.accounts, &[columns.amount]].concat();
    let text = decode_text(bytes).with_context(describe_file)?;
    let table = Table::parse(&text, &names).with_context(describe_file)?;
    check_quotes(&table, columns, &table.header).with_context(|| describe_line(&table.header))?;
    let amount_index = table.indexes[columns.accounts.len()];
    let check = StructureCheck::new(&table, amount_index, columns.format, MAX_ROW_COUNT)
        .with_context(describe_file)?;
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
    // Sorting a sheet together with its header moves rows above it.
    if let Some(title) = table.titles.iter().find(|title| convert_record(title).is_ok()) {
        bail!("{}: it is a valid row above the header; move it below, or delete it", describe_line(title));
    }
    let (mut rows, mut errors) = (Vec::with_capacity(check.record_count), Vec::new());
    table.visit_records(|record| {
        match convert_record(record) {
            Ok(row) => rows.push(row),
            Err(error) if errors.len() < MAX_LISTED_ERRORS => errors.push(format!(
                "{}: {:.MAX_ERROR_CHARACTERS$}",
                describe_line(record),
                format!("{error:#}")
            )),
            Err(_) => {}
        }
        Ok(())
    })?;
    let (row_count, invalid_count) = (check.record_count, check.record_count - rows.len());
    if invalid_count > errors.len() {
        errors.push(format!("and {} more", invalid_count - errors.len()));
    }
    ensure!(errors.is_empty(), "{invalid_count} of {row_count} rows are invalid\n{}", errors.join("\n"));
    Ok(rows)
}

//! Reads accounts and amounts from CSV files as spreadsheets save them: with a byte-order mark, any common delimiter,
//! title rows above the header, and empty rows. A row that may be misread is an error.

#[cfg(any(test, feature = "fuzzing"))]
#[allow(dead_code, reason = "`fuzz/` compiles this module")]
pub mod fuzz_rows;
mod structure;
mod table;
#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use mojave_types::Amount;
use structure::StructureCheck;
use table::{Record, Table, decode_text};

use crate::amount_text::AmountFormat;

const MAX_LISTED_ERRORS: usize = 100;

#[derive(Clone, Copy)]
pub struct Columns<'a> {
    pub accounts: &'a [&'a str],
    pub amount: &'a str,
    pub format: AmountFormat,
}

pub struct Row<'a> {
    /// The line of the file on which the row starts, from 1.
    pub line: u64,
    /// One trimmed, non-empty value per account column.
    pub accounts: Vec<&'a str>,
    pub amount: Amount,
}

/// Converts each row below the header. The error names every invalid row.
pub fn read_rows<T>(
    path: &Path,
    columns: Columns,
    convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_rows(&path.display().to_string(), &bytes, columns, convert_row)
}

fn parse_rows<T>(
    file_name: &str,
    bytes: &[u8],
    columns: Columns,
    mut convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let describe_file = || format!("cannot use {file_name}");
    let describe_line = |record: &Record| format!("{file_name}, line {}", record.line);
    let names = [columns.accounts, &[columns.amount]].concat();
    let text = decode_text(bytes).with_context(describe_file)?;
    let table = Table::parse(&text, &names).with_context(describe_file)?;
    let check =
        StructureCheck::new(&table, table.indexes[columns.accounts.len()], columns.format.decimals > 0);
    check.check_lines(&table.header).with_context(|| describe_line(&table.header))?;
    ensure!(!table.records.is_empty(), "{file_name} has no rows below its header");

    let mut convert_record = |record: &Record| {
        check.check_record(record)?;
        let get_cell = |(index, name): (&usize, &&str)| {
            let cell = record.cells.get(*index).filter(|cell| !cell.is_empty());
            cell.with_context(|| {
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
    let (mut rows, mut errors) = (Vec::new(), Vec::new());
    for record in &table.records {
        match convert_record(record) {
            Ok(row) => rows.push(row),
            Err(error) if errors.len() < MAX_LISTED_ERRORS => {
                errors.push(format!("{}: {error:#}", describe_line(record)))
            }
            Err(_) => {}
        }
    }
    let (row_count, invalid_count) = (table.records.len(), table.records.len() - rows.len());
    if invalid_count > errors.len() {
        errors.push(format!("and {} more", invalid_count - errors.len()));
    }
    ensure!(errors.is_empty(), "{invalid_count} of {row_count} rows are invalid\n{}", errors.join("\n"));
    Ok(rows)
}

//! Reads accounts and amounts from CSV files as spreadsheets save them: with a byte-order mark, any common delimiter,
//! title rows above the header, and empty rows. A file with a row that may be misread needs its total.

mod ambiguity;
pub mod amount_text;
#[cfg(any(test, feature = "fuzzing"))]
#[allow(dead_code, reason = "`fuzz/` compiles this module")]
pub mod fuzz_rows;
mod quotes;
mod table;
#[cfg(test)]
mod tests;

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use ambiguity::find_second_reading;
use anyhow::{Context, Result, ensure};
use encoding_rs::{Encoding, UTF_8};
use mojave_types::{Amount, MAX_PAYOUT_COUNT};
use quotes::{check_quotes, is_number};
use table::{DELIMITERS, Record, Table, decode_text};

use crate::amount_text::{AmountFormat, format_amount, split_currency};

const MAX_FILE_BYTES: u64 = 512 << 20;
const MAX_ROW_COUNT: usize = MAX_PAYOUT_COUNT as usize;
const MAX_LISTED_ERRORS: usize = 100;
const MAX_LISTED_AMBIGUITIES: usize = 10;
/// An error may quote a cell.
const MAX_ERROR_CHARACTERS: usize = 1000;

#[derive(Default, clap::Args)]
pub struct FileOptions {
    /// The sum of all the file's amounts, written like them. A file with another sum is refused, and one with an ambiguous row needs it
    #[arg(long, value_name = "AMOUNT")]
    total: Option<String>,
    /// The file's encoding, such as windows-1252, unless it has a byte-order mark [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .context("expected an encoding such as utf-8, utf-16le, windows-1252 or shift_jis")
}

#[derive(Clone, Copy)]
pub struct Columns<'a> {
    pub accounts: &'a [&'a str],
    pub amount: &'a str,
    /// A column of free text, whose cells may be empty.
    pub text: Option<&'a str>,
    pub format: AmountFormat,
    /// Whether the file is a trace, whose refusal shows the `--total` to pass. A copied total checks nothing, so a payout must not.
    pub suggests_total: bool,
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
    pub has_currency: bool,
    /// The trimmed cell of `Columns::text`, or nothing.
    pub text: &'a str,
}

/// Counts the rows with a problem, and keeps the messages of the first `max_count`.
struct ProblemList<'a> {
    file_name: &'a str,
    max_count: usize,
    row_count: usize,
    messages: String,
}

impl<'a> ProblemList<'a> {
    fn new(file_name: &'a str, max_count: usize) -> Self {
        Self { file_name, max_count, row_count: 0, messages: String::new() }
    }

    fn add_row(&mut self, Record { line, .. }: &Record, problem: impl fmt::Display) {
        self.row_count += 1;
        if self.row_count <= self.max_count {
            let problem = format!("{problem:#}");
            self.messages += &format!("\n{}, line {line}: {problem:.MAX_ERROR_CHARACTERS$}", self.file_name);
        }
    }
}

impl fmt::Display for ProblemList<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.row_count.saturating_sub(self.max_count) {
            0 => formatter.write_str(&self.messages),
            unlisted_count => write!(formatter, "{}\nand {unlisted_count} more", self.messages),
        }
    }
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
    options: &FileOptions,
    columns: Columns,
    convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let bytes = read_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_rows(&path.display().to_string(), bytes, options, columns, convert_row)
}

/// Returns whether a record above the header may be a payment, valid or not. Sorting a sheet together with its header
/// moves rows there.
fn resembles_row(table: &Table, columns: Columns, title: &Record) -> bool {
    let (account_indexes, amount_index) = table.split_indexes();
    let is_amount = |cell: &str| is_number(split_currency(cell).1);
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
    options: &FileOptions,
    mut columns: Columns,
    mut convert_row: impl FnMut(Row) -> Result<T>,
) -> Result<Vec<T>> {
    let describe_file = || format!("cannot use {file_name}");
    let names = [columns.accounts, &[columns.amount]].concat();
    let text = decode_text(bytes, options.encoding.unwrap_or(UTF_8)).with_context(describe_file)?;
    let table = Table::parse(&text, &names).with_context(describe_file)?;
    let text_index = columns
        .text
        .map(|name| table.header.find_only_column(name))
        .transpose()
        .with_context(describe_file)?;
    check_quotes(&table, columns, &table.header)
        .with_context(|| format!("{file_name}, line {}", table.header.line))?;
    // Spreadsheets use other delimiters where the comma is the decimal mark.
    columns.format.has_decimal_point &= table.delimiter == ',';

    let mut ambiguities = ProblemList::new(file_name, MAX_LISTED_AMBIGUITIES);
    let (mut first_amount, mut sum) = (None, 0);
    let mut convert_record = |record: &Record| {
        check_quotes(&table, columns, record)?;
        let (cell_count, column_count) = (record.count_cells(), table.header.count_cells());
        ensure!(
            record.count_used_cells() <= column_count,
            "it has {cell_count} fields, but the header has {column_count}; quote values that contain {:?}",
            table.delimiter
        );
        let get_cell = |(index, name): (&usize, &&str)| {
            Some(record.get_cell(*index)).filter(|cell| !cell.is_empty()).with_context(|| {
                format!("it has no value in column {name:?}; if it is a total or a note, delete it")
            })
        };
        let mut accounts = table.indexes.iter().zip(&names).map(get_cell).collect::<Result<Vec<_>>>()?;
        let text = accounts.remove(columns.accounts.len());
        let (currency, number) = split_currency(text);
        let amount = columns.format.parse(number)?;
        let (first_line, first_text, first_currency) =
            first_amount.get_or_insert_with(|| (record.line, text.to_owned(), currency.to_owned()));
        ensure!(
            currency == first_currency,
            "the amount {text:?} and {first_text:?} in line {first_line} must have the same currency sign, or none"
        );
        if options.total.is_none()
            && let Some(other) =
                find_second_reading(&table, record, columns.format.decimals, columns.suggests_total)
        {
            ambiguities.add_row(record, format_args!("the amount is {text:?}, but {other:?} may be meant"));
        }
        sum += u128::from(amount);
        let text = text_index.map_or("", |index| record.get_cell(index));
        convert_row(Row { line: record.line, accounts, amount, has_currency: !currency.is_empty(), text })
    };
    let (mut rows, mut errors) = (Vec::new(), ProblemList::new(file_name, MAX_LISTED_ERRORS));
    for title in table.titles.iter().filter(|title| resembles_row(&table, columns, title)) {
        errors.add_row(title, "it may be a row above the header; move it below, or delete it");
    }
    let visit_record = |record: &Record| match convert_record(record) {
        Ok(row) => rows.push(row),
        Err(error) => errors.add_row(record, error),
    };
    table.visit_records(MAX_ROW_COUNT, visit_record).with_context(describe_file)?;
    let row_count = rows.len() + errors.row_count;
    ensure!(row_count > 0, "{file_name} has no rows below its header");
    ensure!(errors.row_count == 0, "{} of {row_count} rows are invalid{errors}", errors.row_count);
    let total_advice = match columns.suggests_total {
        true => format_amount(sum, columns.format.decimals),
        false => "with the sum of all amounts, taken from the file's source".to_owned(),
    };
    ensure!(
        ambiguities.row_count == 0,
        "{} of {row_count} rows have a second reading, with an omitted cell or an unquoted delimiter{ambiguities}\n\
         If they are right, pass --total {total_advice}. Otherwise write a \
         {:?} for each empty cell, and put every cell in quotes.",
        ambiguities.row_count,
        table.delimiter
    );
    options.total.as_ref().map_or(Ok(()), |total| check_total(file_name, total, sum, columns.format))?;
    Ok(rows)
}

fn check_total(file_name: &str, total: &str, sum: u128, format: AmountFormat) -> Result<()> {
    let format = AmountFormat { has_decimal_point: true, ..AmountFormat::exact(format.decimals) };
    let total = format.parse(split_currency(total.trim()).1).context("cannot use --total")?;
    ensure!(
        sum == total.into(),
        "the amounts of {file_name} add up to {}, but --total is {}",
        format_amount(sum, format.decimals),
        format_amount(total, format.decimals)
    );
    Ok(())
}

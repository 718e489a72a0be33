//! Finds the delimiter and the header of a CSV file, and reads its records one at a time.

use std::io::{Read, Take};

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use encoding_rs::{Encoding, UTF_8};

pub const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The header is searched in this many rows.
const MAX_HEADER_ROWS: usize = 50;
/// It includes the empty lines before the record.
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// The first bytes of a ZIP archive (.xlsx, .ods) and of an OLE file (.xls).
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

#[derive(Clone, Default)]
pub struct Record<'a> {
    /// The line of the file on which the record starts, from 1.
    pub line: u64,
    /// The record as the file has it.
    pub source: &'a str,
    cells: StringRecord,
}

impl Record<'_> {
    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    /// Returns the number of cells without the empty ones at the end.
    pub fn count_used_cells(&self) -> usize {
        (0..self.count_cells()).rfind(|index| !self.get_cell(*index).is_empty()).map_or(0, |index| index + 1)
    }

    /// Returns the trimmed cell, which is empty if the record ends before it.
    pub fn get_cell(&self, index: usize) -> &str {
        self.cells.get(index).unwrap_or_default().trim()
    }

    pub fn list_cells(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(str::trim)
    }

    /// Returns each cell with its white space, or `None` if it is in quotes.
    pub fn list_unquoted_cells(&self) -> Vec<Option<&str>> {
        let mut offset = 0;
        let convert_cell = |cell| {
            let is_quoted = self.source.as_bytes().get(offset) == Some(&b'"');
            let quote_count = if is_quoted { 2 + str::matches(cell, '"').count() } else { 0 };
            offset += cell.len() + quote_count + 1;
            (!is_quoted).then_some(cell)
        };
        self.cells.iter().map(convert_cell).collect()
    }

    /// The record is the header.
    pub fn find_only_column(&self, column: &str) -> Result<usize> {
        match self.find_columns(column)[..] {
            [index] => Ok(index),
            [] => bail!(
                "no header row has a column {column:?}; the closest row is {:?}",
                Vec::from_iter(self.list_cells())
            ),
            _ => bail!("the header has several columns named {column:?}"),
        }
    }

    fn find_columns(&self, name: &str) -> Vec<usize> {
        let name = name.trim().to_lowercase();
        (0..self.count_cells()).filter(|index| self.get_cell(*index).to_lowercase() == name).collect()
    }
}

/// Returns the text with `\n` as its line terminator. A byte-order mark overrides `encoding`. UTF-8 is converted in place.
pub fn decode_text(mut bytes: Vec<u8>, encoding: &'static Encoding) -> Result<String> {
    ensure!(
        !WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)),
        "it is a workbook or an archive; save the sheet as CSV UTF-8"
    );
    let (encoding, mark_length) = Encoding::for_bom(&bytes).unwrap_or((encoding, 0));
    let problem = format!(
        "is not {} text; save the file as CSV UTF-8, or name its encoding, as in --encoding windows-1252",
        encoding.name()
    );
    bytes.drain(..mark_length);
    if encoding != UTF_8 {
        let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes);
        bytes = text.with_context(|| format!("it {problem}"))?.into_owned().into_bytes();
    }
    if bytes.contains(&b'\r') {
        let mut previous = 0;
        bytes.retain_mut(|byte| {
            let is_second_of_pair = (std::mem::replace(&mut previous, *byte), *byte) == (b'\r', b'\n');
            *byte = if *byte == b'\r' { b'\n' } else { *byte };
            !is_second_of_pair
        });
    }
    let (bytes, invalid_offset) = match String::from_utf8(bytes) {
        Ok(text) => match text.find('\0') {
            None => return Ok(text),
            Some(offset) => (text.into_bytes(), offset),
        },
        Err(error) => {
            let offset = error.utf8_error().valid_up_to();
            (error.into_bytes(), offset)
        }
    };
    let line = bytes[..invalid_offset].split(|byte| *byte == b'\n').count();
    bail!("line {line} {problem}")
}

struct RecordReader<'a> {
    text: &'a str,
    reader: Reader<Take<&'a [u8]>>,
    record: Record<'a>,
}

impl<'a> RecordReader<'a> {
    fn new(text: &'a str, delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        let reader = builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .from_reader(text.as_bytes().take(0));
        Self { text, reader, record: Record::default() }
    }

    fn read_record(&mut self) -> Result<Option<&Record<'a>>> {
        let start = self.reader.position().clone();
        // The parser would buffer a record of any size.
        self.reader.get_mut().set_limit(MAX_RECORD_BYTES as u64 + 1);
        let result = self.reader.read_record(&mut self.record.cells);
        let span = start.byte() as usize..self.reader.position().byte() as usize;
        ensure!(
            span.len() <= MAX_RECORD_BYTES,
            "line {}: the row is longer than the limit of {MAX_RECORD_BYTES} bytes, or a quote is never closed",
            start.line()
        );
        // The position is before any empty lines that precede the record.
        let span = self.text.get(span).unwrap_or_default();
        let source = span.trim_start_matches('\n');
        self.record.line = start.line() + (span.len() - source.len()) as u64;
        self.record.source = source.trim_end_matches('\n');
        Ok(result?.then_some(&self.record))
    }
}

/// Returns the delimiter and the index of the row that match the most columns.
fn find_header(text: &str, columns: &[&str]) -> (u8, usize) {
    let rank_rows = |delimiter| {
        let mut reader = RecordReader::new(text, delimiter);
        (0..MAX_HEADER_ROWS).map_while(move |index| {
            let row = reader.read_record().ok()??;
            let missing_count = columns.iter().filter(|column| row.find_columns(column).is_empty()).count();
            Some(((missing_count, index, std::cmp::Reverse(row.count_cells())), (delimiter, index)))
        })
    };
    let best = DELIMITERS.into_iter().flat_map(rank_rows).min_by_key(|(rank, _)| *rank);
    best.map_or((DELIMITERS[0], 0), |(_, position)| position)
}

pub struct Table<'a> {
    text: &'a str,
    pub delimiter: char,
    /// The records above the header.
    pub titles: Vec<Record<'a>>,
    pub header: Record<'a>,
    /// The index of each requested column. The last is that of the amount.
    pub indexes: Vec<usize>,
}

impl<'a> Table<'a> {
    /// Column names match without regard to case.
    pub fn parse(text: &'a str, columns: &[&str]) -> Result<Self> {
        let (delimiter, header_index) = find_header(text, columns);
        let mut reader = RecordReader::new(text, delimiter);
        let mut read_record = || reader.read_record()?.cloned().context("it is empty");
        let titles = (0..header_index).map(|_| read_record()).collect::<Result<_>>()?;
        let header = read_record()?;
        let indexes = columns.iter().map(|column| header.find_only_column(column)).collect::<Result<_>>()?;
        Ok(Self { text, delimiter: delimiter.into(), titles, header, indexes })
    }

    /// Returns the indexes of the account columns, and that of the amount.
    pub fn split_indexes(&self) -> (&[usize], usize) {
        self.indexes.split_last().map_or((&[], 0), |(amount, accounts)| (accounts, *amount))
    }

    /// Visits the records below the header, without empty ones and repeated headers.
    pub fn visit_records(&self, max_count: usize, mut visit: impl FnMut(&Record)) -> Result<()> {
        let (mut reader, mut record_count) = (RecordReader::new(self.text, self.delimiter as u8), 0);
        while let Some(record) = reader.read_record()? {
            let has_data =
                !record.list_cells().all(str::is_empty) && !record.list_cells().eq(self.header.list_cells());
            if record.line > self.header.line && has_data {
                record_count += 1;
                ensure!(
                    record_count <= max_count,
                    "it has more than the limit of {max_count} rows; split it"
                );
                visit(record);
            }
        }
        Ok(())
    }
}

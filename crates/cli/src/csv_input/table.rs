//! Finds the delimiter and the header of a CSV file, and splits the rest into records.

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord, Trim};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The header is searched in this many rows.
const MAX_HEADER_ROWS: usize = 50;
/// The first bytes of a ZIP archive (.xlsx, .ods) and of an OLE file (.xls).
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

pub struct Record<'a> {
    /// The line of the file on which the record starts, from 1.
    pub line: u64,
    /// The record as the file has it.
    pub source: &'a str,
    pub cells: StringRecord,
}

pub struct Table<'a> {
    pub delimiter: char,
    /// The records above the header.
    pub titles: Vec<Record<'a>>,
    pub header: Record<'a>,
    /// The index of each requested column.
    pub indexes: Vec<usize>,
    /// The records below the header, without empty ones and repeated headers.
    pub records: Vec<Record<'a>>,
}

pub fn decode_text(bytes: &[u8]) -> Result<String> {
    ensure!(
        !WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)),
        "it is a workbook or an archive; save the sheet as CSV UTF-8"
    );
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let is_invalid = |character| character == '\0' || has_errors && character == char::REPLACEMENT_CHARACTER;
    if let Some(index) = text.lines().position(|line| line.contains(is_invalid)) {
        bail!("line {} is not UTF-8 text; save the file as CSV UTF-8", index + 1);
    }
    Ok(text)
}

fn open_reader(text: &str, delimiter: u8) -> Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes())
}

fn list_matches(header: &StringRecord, column: &str) -> Vec<usize> {
    let column = column.trim().to_lowercase();
    (0..header.len()).filter(|index| header[*index].to_lowercase() == column).collect()
}

/// Returns the delimiter and the row that match the most columns, and that row's index.
fn find_header(text: &str, columns: &[&str]) -> Option<(u8, usize, StringRecord)> {
    let list_rows = |delimiter| {
        let rows = open_reader(text, delimiter).into_records().take(MAX_HEADER_ROWS).map_while(Result::ok);
        rows.enumerate().map(move |(index, row)| (delimiter, index, row))
    };
    DELIMITERS.into_iter().flat_map(list_rows).min_by_key(|(_, index, row)| {
        let missing_count = columns.iter().filter(|column| list_matches(row, column).is_empty()).count();
        (missing_count, *index, std::cmp::Reverse(row.len()))
    })
}

fn split_records(text: &str, delimiter: u8) -> Result<Vec<Record<'_>>> {
    let (mut reader, mut records) = (open_reader(text, delimiter), Vec::new());
    loop {
        let (start, mut cells) = (reader.position().clone(), StringRecord::new());
        if !reader.read_record(&mut cells)? {
            return Ok(records);
        }
        // The position is before any empty lines that precede the record.
        let span = text.get(start.byte() as usize..reader.position().byte() as usize).unwrap_or_default();
        let source = span.trim_start_matches('\n');
        let line = start.line() + (span.len() - source.len()) as u64;
        records.push(Record { line, source: source.trim_end_matches('\n'), cells });
    }
}

impl<'a> Table<'a> {
    /// Column names match without regard to case.
    pub fn parse(text: &'a str, columns: &[&str]) -> Result<Self> {
        let (delimiter, header_index, _) = find_header(text, columns).context("it is empty")?;
        let mut records = split_records(text, delimiter)?.into_iter();
        let titles = records.by_ref().take(header_index).collect();
        let header = records.next().context("it is empty")?;
        let find_column = |column: &&str| match list_matches(&header.cells, column)[..] {
            [index] => Ok(index),
            [] => bail!(
                "no header row has a column {column:?}; the closest row is {:?}",
                Vec::from_iter(&header.cells)
            ),
            _ => bail!("the header has several columns named {column:?}"),
        };
        let indexes = columns.iter().map(find_column).collect::<Result<_>>()?;
        let has_data =
            |record: &Record| record.cells != header.cells && !record.cells.iter().all(str::is_empty);
        let records = records.filter(has_data).collect();
        Ok(Self { delimiter: delimiter.into(), titles, header, indexes, records })
    }
}

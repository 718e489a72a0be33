//! Reads named columns from CSV files as spreadsheets save them: with a byte-order mark, any common delimiter,
//! title rows above the header, and empty rows.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord, Trim};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The header is searched in this many rows.
const MAX_HEADER_ROWS: usize = 50;
/// The first bytes of a ZIP archive (.xlsx, .ods) and of an OLE file (.xls).
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

#[derive(Debug, PartialEq, Eq)]
pub struct Row {
    /// The line of the file on which the row starts, from 1.
    pub line: u64,
    /// One trimmed, non-empty value per requested column.
    pub fields: Vec<String>,
}

/// Returns the values of `columns` in each row below the header. Column names match without regard to case.
pub fn read_columns(path: &Path, columns: &[&str]) -> Result<Vec<Row>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_columns(&bytes, columns).with_context(|| format!("cannot use {}", path.display()))
}

fn decode_text(bytes: &[u8]) -> Result<String> {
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

fn parse_columns(bytes: &[u8], columns: &[&str]) -> Result<Vec<Row>> {
    let text = decode_text(bytes)?;
    let (delimiter, header_index, header) = find_header(&text, columns).context("it is empty")?;
    let find_column = |column: &&str| match list_matches(&header, column)[..] {
        [index] => Ok(index),
        [] => {
            bail!("no header row has a column {column:?}; the closest row is {:?}", Vec::from_iter(&header))
        }
        _ => bail!("the header has several columns named {column:?}"),
    };
    let indexes = columns.iter().map(find_column).collect::<Result<Vec<usize>>>()?;
    let mut rows = Vec::new();
    for record in open_reader(&text, delimiter).records().skip(header_index + 1) {
        let record = record?;
        // The position is before any empty lines that precede the record.
        let line = record.position().map_or(0, |position| {
            let rest = text.as_bytes().get(position.byte() as usize..).unwrap_or_default();
            position.line() + rest.iter().take_while(|byte| **byte == b'\n').count() as u64
        });
        if record.iter().all(str::is_empty) || record == header {
            continue;
        }
        ensure!(
            record.iter().skip(header.len()).all(str::is_empty),
            "line {line} has {} fields, but the header has {}; quote values that contain {:?}",
            record.len(),
            header.len(),
            char::from(delimiter)
        );
        let get_field = |(index, column): (&usize, &&str)| {
            let field = record.get(*index).filter(|field| !field.is_empty()).map(str::to_owned);
            field.with_context(|| {
                format!(
                    "line {line} has no value in column {column:?}; if it is a total or a note, delete it"
                )
            })
        };
        rows.push(Row { line, fields: indexes.iter().zip(columns).map(get_field).collect::<Result<_>>()? });
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const COLUMNS: [&str; 2] = ["to", "amount"];

    #[test]
    fn spreadsheet_variants_give_the_same_fields() {
        let utf16: Vec<u8> =
            "\u{feff}to\tamount\r\nZoë\t5\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
        let variants = [
            "to,amount\nZoë,5".as_bytes(),
            "\u{feff}Amount;note;To\r\n5;\"a;b\";Zoë\r\n;;\r\n".as_bytes(),
            "sep=;\nPayouts, March\n\n to ; amount ;\n Zoë ; 5 ;\n".as_bytes(),
            "to|amount\rZoë|5\rto|amount\r".as_bytes(),
            &utf16,
        ];
        for variant in variants {
            let rows = parse_columns(variant, &COLUMNS).unwrap();
            assert_eq!(rows.into_iter().map(|row| row.fields).collect::<Vec<_>>(), [["Zoë", "5"]]);
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let cases: [(&[u8], &str); 7] = [
            (b"", "it is empty"),
            (b"PK\x03\x04rest", "workbook"),
            (b"to,amount\nZo\xeb,5", "line 2 is not UTF-8"),
            (b"to,sum\na,5", "no header row has a column \"amount\"; the closest row is [\"to\", \"sum\"]"),
            (b"to,amount,amount\na,5,6", "several columns named \"amount\""),
            (b"to,amount\r\n\r\na,1,000", "line 3 has 3 fields"),
            (b"to,amount\na,5\n,5", "line 3 has no value in column \"to\""),
        ];
        for (bytes, expected) in cases {
            let message = parse_columns(bytes, &COLUMNS).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn mutated_file_is_refused_or_has_every_field() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut row_count = 0;
        for _ in 0..3000 {
            let mut bytes =
                "\u{feff}Payouts\r\nto;amount\r\nZoë;5\r\n\r\n\"a;b\";\"1,5\"\r\n".as_bytes().to_vec();
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..bytes.len());
                bytes[index] = *b"\";,\t|\r\n \0\xff\xfe\xc3a".choose(&mut rng).unwrap();
            }
            for row in parse_columns(&bytes, &COLUMNS).unwrap_or_default() {
                assert!(
                    row.fields.len() == 2 && row.fields.iter().all(|field| !field.is_empty()),
                    "{bytes:?}"
                );
                row_count += 1;
            }
        }
        assert!(row_count > 100, "only {row_count} rows parse");
    }
}

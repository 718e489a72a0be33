//! The fuzz target of the chunk decoder: any bytes give rows under the prefix, which encode and decode to themselves.

use mojave_types::fuzzing::FuzzTarget;

use crate::chunk::{RowCursor, encode_row};

pub const CHUNKS: FuzzTarget = FuzzTarget { build_samples, check_input };

const PREFIX: &[u8] = b"part";

type Row = (Vec<u8>, Vec<u8>);

fn encode_rows(rows: &[Row]) -> Vec<u8> {
    let (mut previous_key, mut bytes) = (Vec::new(), Vec::new());
    rows.iter().for_each(|(key, value)| encode_row(key, value, &mut previous_key, &mut bytes));
    bytes
}

fn decode_rows(chunk: &[u8]) -> Vec<Row> {
    let (chunks, mut rows) = ([chunk.to_vec()], Vec::new());
    let mut cursor = RowCursor::new(&chunks, PREFIX);
    while let Some((key, value)) = cursor.get_row() {
        rows.push((key.strip_prefix(PREFIX).expect("every key has the prefix").to_vec(), value.to_vec()));
        cursor.advance();
    }
    rows
}

fn build_samples() -> Vec<Vec<u8>> {
    vec![encode_rows(&[(vec![1, 2], vec![]), (vec![1, 2, 3], vec![9; 130]), (vec![2], vec![5])])]
}

fn check_input(input: &[u8]) -> bool {
    let rows = decode_rows(input);
    let canonical = encode_rows(&rows);
    assert_eq!(decode_rows(&canonical), rows);
    canonical == input
}

#[test]
fn mutated_chunk_decodes_to_rows_under_the_prefix() {
    CHUNKS.check_seeded_inputs(20_000);
}

//! The record of an archived block: the height, the ledger time, and the block. From disk version 3, the highest bit of
//! the height marks a compressed block, which is its size in 4 bytes and then one LZ4 block.

use std::borrow::Cow;

use mojave_types::Height;

pub const PREFIX_BYTES: usize = 16;
const COMPRESSED_FLAG: u64 = 1 << 63;
/// A smaller block is mostly its certificate, which does not compress.
const MIN_COMPRESSED_BLOCK_BYTES: usize = 2048;

/// Returns the prefix and the body of a record. The body is never larger than `block`.
pub fn encode_record(height: Height, ledger_time_ms: u64, block: &[u8]) -> (Vec<u8>, Cow<'_, [u8]>) {
    let compressed = (block.len() >= MIN_COMPRESSED_BLOCK_BYTES)
        .then(|| lz4_flex::block::compress_prepend_size(block))
        .filter(|compressed| compressed.len() < block.len());
    let flag = if compressed.is_some() { COMPRESSED_FLAG } else { 0 };
    let prefix = mojave_types::encode(&(height.0 | flag, ledger_time_ms));
    (prefix, compressed.map_or(Cow::Borrowed(block), Cow::Owned))
}

fn decode_fields(record: &[u8]) -> Option<(u64, u64)> {
    mojave_types::decode(record.get(..PREFIX_BYTES)?).ok()
}

/// Returns the height and the ledger time.
pub fn decode_prefix(record: &[u8]) -> Option<(Height, u64)> {
    decode_fields(record).map(|(height, ledger_time_ms)| (Height(height & !COMPRESSED_FLAG), ledger_time_ms))
}

/// Returns the block of a `record` that has passed its checksum.
pub fn decode_block(mut record: Vec<u8>) -> Option<Vec<u8>> {
    if decode_fields(&record)?.0 & COMPRESSED_FLAG == 0 {
        record.drain(..PREFIX_BYTES);
        return Some(record);
    }
    lz4_flex::block::decompress_size_prepended(&record[PREFIX_BYTES..])
        .inspect_err(|error| tracing::warn!(%error, "skipping an archived block that does not decompress"))
        .ok()
}

#[cfg(test)]
mod tests {
    use mojave_fixtures::{assert_fixture, list_fixture_paths};

    use super::*;

    fn create_blocks() -> [Vec<u8>; 2] {
        [b"certificate".to_vec(), b"entry ".repeat(500)]
    }

    #[test]
    fn block_record_format_is_pinned() {
        let encode_line = |block: Vec<u8>| {
            let (prefix, body) = encode_record(Height(7), 9, &block);
            hex::encode([&prefix, &*body].concat())
        };
        assert_fixture("block-record", create_blocks().map(encode_line));
    }

    #[test]
    fn block_records_of_every_release_decode() {
        for path in list_fixture_paths("block-record.txt") {
            let text = std::fs::read_to_string(path).unwrap();
            let records: Vec<_> = text.lines().map(|line| hex::decode(line).unwrap()).collect();
            assert!(records.iter().all(|record| decode_prefix(record) == Some((Height(7), 9))));
            assert_eq!(records.into_iter().map(decode_block).collect::<Vec<_>>(), create_blocks().map(Some));
        }
    }
}

//! The record of an archived block: the height, the ledger time, and the block. From disk version 3, the highest bit of
//! the height marks a compressed block, which is its size in 4 bytes and then one LZ4 block, with masked digests.

use std::borrow::Cow;

use mojave_types::{Height, toggle_digest_masks};

pub const PREFIX_BYTES: usize = 16;
const COMPRESSED_FLAG: u64 = 1 << 63;
/// A smaller block is mostly its certificate, which does not compress.
const MIN_COMPRESSED_BLOCK_BYTES: usize = 2048;

/// Returns the prefix and the body of a record. The body is never larger than `block`.
pub fn encode_record(height: Height, ledger_time_ms: u64, block: &[u8]) -> (Vec<u8>, Cow<'_, [u8]>) {
    let compressed = (block.len() >= MIN_COMPRESSED_BLOCK_BYTES)
        .then(|| {
            let mut masked = block.to_vec();
            toggle_digest_masks(&mut masked);
            lz4_flex::block::compress_prepend_size(&masked)
        })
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
    let mut block = lz4_flex::block::decompress_size_prepended(&record[PREFIX_BYTES..])
        .inspect_err(|error| tracing::warn!(%error, "skipping an archived block that does not decompress"))
        .ok()?;
    toggle_digest_masks(&mut block);
    Some(block)
}

#[cfg(test)]
mod tests {
    use mojave_fixtures::{assert_fixture, list_fixture_paths};
    use mojave_types::*;

    use super::*;

    /// Returns a block with the request and the first receipt of several transfers and purchases.
    fn encode_block() -> Vec<u8> {
        let key = RequestKey { account: AccountId([1; 16]), id: RequestId([2; 16]) };
        let (account, event) = (AccountId([3; 16]), EventId { issuer: AccountId([4; 16]), number: 5 });
        let mut entries = Vec::new();
        for body in [
            ReceiptBody::Credit { amount: 6 },
            ReceiptBody::Order { event, seats: SeatChoice::Any(1), payment: 7 },
        ] {
            let request = Request::infer_from_receipt(key, Some(8), account, &body).unwrap();
            let digest = request.compute_digest();
            let steps =
                [Step::Request { expires_at_ms: Some(8), operation: request.operation }, Step::Receipt(body)];
            let (status, seats) = (Status::Saved, Vec::new());
            let entry = Entry {
                key,
                digest,
                account,
                reference: None,
                step: Step::Replay,
                status,
                balance_change: 0,
                balance: 0,
                seats,
            };
            entries.extend(
                steps.iter().cycle().take(10).map(|step| Entry { step: step.clone(), ..entry.clone() }),
            );
        }
        let (header, descendants, signers, signatures) = Default::default();
        encode(&CertifiedBlock {
            certificate: Certificate { header, descendants, signers, signatures },
            events: Vec::new(),
            entries,
        })
    }

    fn create_blocks() -> [Vec<u8>; 3] {
        [b"certificate".to_vec(), b"entry ".repeat(500), encode_block()]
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

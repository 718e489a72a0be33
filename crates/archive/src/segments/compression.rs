//! The blocks of a segment of format 2. Each is its size and one LZ4 block, which is at most 0.4% larger than its input.

use borsh::{BorshDeserialize, BorshSerialize};

use super::MAX_SEGMENT_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CompressedBlock {
    size_bytes: u32,
    bytes: Vec<u8>,
}

/// The `blocks` must fit in one segment.
pub(super) fn compress_blocks(blocks: &[Vec<u8>]) -> Vec<CompressedBlock> {
    let compress_block = |block: &Vec<u8>| CompressedBlock {
        size_bytes: block.len() as u32,
        bytes: lz4_flex::block::compress(block),
    };
    blocks.iter().map(compress_block).collect()
}

/// Returns `None` if a block is malformed, or if together they exceed `MAX_SEGMENT_BYTES`.
pub(super) fn decompress_blocks(blocks: Vec<CompressedBlock>) -> Option<Vec<Vec<u8>>> {
    if blocks.iter().map(|block| u64::from(block.size_bytes)).sum::<u64>() > MAX_SEGMENT_BYTES {
        return None;
    }
    let decompress_block = |block: CompressedBlock| {
        let mut output = vec![0; block.size_bytes as usize];
        let written_bytes = lz4_flex::block::decompress_into(&block.bytes, &mut output).ok()?;
        (written_bytes == output.len()).then_some(output)
    };
    blocks.into_iter().map(decompress_block).collect()
}

#[cfg(test)]
mod tests {
    use mojave_types::{decode, encode};

    use super::*;

    #[test]
    fn blocks_shrink_and_are_restored() {
        let blocks = vec![Vec::new(), b"certificate".to_vec(), b"entry".repeat(1000)];
        let bytes = encode(&compress_blocks(&blocks));
        assert!(bytes.len() < 200, "{}", bytes.len());
        assert_eq!(decompress_blocks(decode(&bytes).unwrap()), Some(blocks));
    }

    #[test]
    fn stored_encoding_is_readable() {
        // One block of 25 bytes: the literal `a`, a match of 19 bytes at distance 1, and the literals `bcdef`.
        let bytes = b"\x01\0\0\0\x19\0\0\0\x0b\0\0\0\x1fa\x01\0\0\x50bcdef";
        let expected = [&[b'a'; 20][..], b"bcdef"].concat();
        assert_eq!(decompress_blocks(decode(bytes).unwrap()), Some(vec![expected]));
    }

    #[test]
    fn wrong_size_or_truncated_block_is_rejected() {
        let bytes = lz4_flex::block::compress(&[7; 100]);
        for (size_bytes, end) in [(99, bytes.len()), (101, bytes.len()), (100, bytes.len() - 1), (100, 0)] {
            let block = CompressedBlock { size_bytes, bytes: bytes[..end].to_vec() };
            assert_eq!(decompress_blocks(vec![block]), None, "size_bytes {size_bytes}, end {end}");
        }
    }

    #[test]
    fn valid_blocks_above_the_segment_limit_are_rejected() {
        let bytes = lz4_flex::block::compress(&vec![0; 1 << 20]);
        let create_block = |_| CompressedBlock { size_bytes: 1 << 20, bytes: bytes.clone() };
        assert!(decompress_blocks((0..=MAX_SEGMENT_BYTES >> 20).map(create_block).collect()).is_none());
    }
}

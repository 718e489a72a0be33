//! The layout of a segment file: a header, then checksummed records at multiples of 8 bytes.
//!
//! A position is the position of its segment, which is the file's name, plus the offset after the header.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

pub const SEGMENT_HEADER_BYTES: u64 = 32;
pub const RECORD_HEADER_BYTES: usize = 16;
pub const RECORD_ALIGNMENT: usize = 8;
pub const MAX_RECORD_BYTES: usize = 1 << 30;
/// In the size field of a record that only fills a page. It exists from disk version 3.
const PADDING_FLAG: u32 = 1 << 31;
pub const PAGE_BYTES: u64 = 4096;
pub const MAGIC: [u8; 10] = *b"mojave-seg";
pub const SPARE_EXTENSION: &str = "spare";

/// Sealed, it occupies [`SEGMENT_HEADER_BYTES`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    pub magic: [u8; 10],
    pub start: u64,
    pub salt: Salt,
}

pub fn get_segment_path(directory: &Path, start: u64) -> PathBuf {
    directory.join(format!("{start:016x}.segment"))
}

pub fn parse_segment_name(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".segment")?, 16).ok()
}

/// A random value per directory. Checksums cover it and the record's position, so that neither the old
/// contents of a recycled segment nor bytes chosen by a peer can pass for a record.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub u64);

#[derive(Clone, Copy)]
pub struct RecordHeader {
    pub payload_bytes: usize,
    is_padding: bool,
    /// How far the durable end was before this record when it was appended. It saturates.
    unsynced_bytes: u32,
    payload_checksum: u32,
}

impl RecordHeader {
    /// Returns the size of the record with its header and padding.
    pub fn get_record_bytes(&self) -> usize {
        RECORD_HEADER_BYTES + self.payload_bytes.next_multiple_of(RECORD_ALIGNMENT)
    }

    /// Returns a position that was durable before the record at `position` was written.
    pub fn get_durable_end(&self, position: u64) -> u64 {
        if self.unsynced_bytes == u32::MAX { 0 } else { position.saturating_sub(self.unsynced_bytes.into()) }
    }

    pub fn matches_payload(&self, payload: &[u8]) -> bool {
        crc32fast::hash(payload) == self.payload_checksum
    }
}

impl Salt {
    fn compute_header_checksum(self, position: u64, fields: &[u8]) -> u32 {
        let mut bytes = [0; 28];
        bytes[..8].copy_from_slice(&self.0.to_le_bytes());
        bytes[8..16].copy_from_slice(&position.to_le_bytes());
        bytes[16..].copy_from_slice(fields);
        // Never zero, so that prewritten zeros are never a record.
        crc32fast::hash(&bytes).max(1)
    }

    /// Appends a record for `position` to `buffer`, whose length must be aligned. The caller checks the size of `parts`.
    pub fn encode_record(self, position: u64, durable_end: u64, parts: &[&[u8]], buffer: &mut Vec<u8>) {
        self.encode_with_flags(position, durable_end, 0, parts, buffer);
    }

    /// Appends a record that no visitor sees, and that ends at a page boundary of the segment at `segment_start`.
    pub fn encode_padding(self, segment_start: u64, position: u64, durable_end: u64, buffer: &mut Vec<u8>) {
        let payload_offset = SEGMENT_HEADER_BYTES + position - segment_start + RECORD_HEADER_BYTES as u64;
        let payload_bytes = (payload_offset.next_multiple_of(PAGE_BYTES) - payload_offset) as usize;
        self.encode_with_flags(
            position,
            durable_end,
            PADDING_FLAG,
            &[&[0; PAGE_BYTES as usize][..payload_bytes]],
            buffer,
        );
    }

    fn encode_with_flags(
        self,
        position: u64,
        durable_end: u64,
        flags: u32,
        parts: &[&[u8]],
        buffer: &mut Vec<u8>,
    ) {
        let payload_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let offset = buffer.len();
        buffer.reserve(RECORD_HEADER_BYTES + payload_bytes + RECORD_ALIGNMENT);
        buffer.resize(offset + RECORD_HEADER_BYTES, 0);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        let (header, payload) = buffer[offset..].split_at_mut(RECORD_HEADER_BYTES);
        let unsynced_bytes = u32::try_from(position - durable_end).unwrap_or(u32::MAX);
        header[..4].copy_from_slice(&(payload_bytes as u32 | flags).to_le_bytes());
        header[4..8].copy_from_slice(&unsynced_bytes.to_le_bytes());
        header[8..12].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
        let checksum = self.compute_header_checksum(position, &header[..12]);
        header[12..].copy_from_slice(&checksum.to_le_bytes());
        buffer.resize(buffer.len().next_multiple_of(RECORD_ALIGNMENT), 0);
    }

    /// Returns the header at the start of `bytes` if it is valid for `position`.
    pub fn decode_header(self, position: u64, bytes: &[u8]) -> Option<RecordHeader> {
        let header = bytes.first_chunk::<RECORD_HEADER_BYTES>()?;
        let [payload_bytes, unsynced_bytes, payload_checksum, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
        let (payload_bytes, is_padding) =
            ((payload_bytes & !PADDING_FLAG) as usize, payload_bytes & PADDING_FLAG != 0);
        let is_valid = checksum != 0
            && payload_bytes <= MAX_RECORD_BYTES
            && checksum == self.compute_header_checksum(position, &header[..12]);
        is_valid.then_some(RecordHeader { payload_bytes, is_padding, unsynced_bytes, payload_checksum })
    }

    /// Returns the complete and valid record at the start of `bytes`.
    pub fn decode_record(self, position: u64, bytes: &[u8]) -> Option<(RecordHeader, &[u8])> {
        let header = self.decode_header(position, bytes)?;
        let payload = &bytes.get(RECORD_HEADER_BYTES..header.get_record_bytes())?[..header.payload_bytes];
        header.matches_payload(payload).then_some((header, payload))
    }

    /// Returns the offset and the header of each valid record in `bytes`, which start at `start`, whatever precedes it.
    pub fn search_records(self, start: u64, bytes: &[u8]) -> impl Iterator<Item = (usize, RecordHeader)> {
        (0..bytes.len()).step_by(RECORD_ALIGNMENT).filter_map(move |offset| {
            self.decode_record(start + offset as u64, &bytes[offset..]).map(|(header, _)| (offset, header))
        })
    }

    /// Visits the consecutive valid records of `bytes`, which start at `start`, and returns their size.
    pub fn visit_records(self, start: u64, bytes: &[u8], visit: &mut dyn FnMut(u64, &[u8])) -> usize {
        let mut offset = 0;
        while let Some((header, payload)) = self.decode_record(start + offset as u64, &bytes[offset..]) {
            if !header.is_padding {
                visit(start + offset as u64, payload);
            }
            offset += header.get_record_bytes();
        }
        offset
    }
}

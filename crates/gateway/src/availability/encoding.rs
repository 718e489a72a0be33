//! JSON objects that are serialized and compressed once, and get their first members per response.

use std::io::Write;
use std::sync::OnceLock;

use axum::http::{HeaderMap, header};
use flate2::Compression;
use flate2::write::DeflateEncoder;
use serde::Serialize;

/// A smaller object fits in one packet anyway.
const MIN_COMPRESSED_BYTES: usize = 1024;
/// Deflate, without a name, a time or an operating system (RFC 1952).
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];

pub struct EncodedObject {
    /// The object without its opening brace.
    members: Vec<u8>,
    /// A deflate stream of `members`, and their checksum.
    compressed: OnceLock<(Vec<u8>, crc32fast::Hasher)>,
}

pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(header::ACCEPT_ENCODING).into_iter().filter_map(|value| value.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        let weight = weight.trim().strip_prefix("q=").and_then(|weight| weight.parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    })
}

impl EncodedObject {
    /// `object` has at least one member.
    pub fn new(object: &impl Serialize) -> Self {
        let json = serde_json::to_vec(object).expect("the object has only string keys");
        Self { members: json[1..].to_vec(), compressed: OnceLock::new() }
    }

    /// `prefix` is an opening brace and members, and ends with a comma.
    pub fn build_json(&self, prefix: &[u8]) -> Vec<u8> {
        [prefix, &self.members].concat()
    }

    /// Returns the result of `build_json` as gzip, if that is worth it. `prefix` becomes a stored block, which ends on a
    /// byte boundary, so the shared blocks can follow it unchanged.
    pub fn build_gzip(&self, prefix: &[u8]) -> Option<Vec<u8>> {
        let length =
            u16::try_from(prefix.len()).ok().filter(|_| self.members.len() >= MIN_COMPRESSED_BYTES)?;
        let (blocks, members_checksum) = self.compressed.get_or_init(|| {
            let (mut encoder, mut checksum) =
                (DeflateEncoder::new(Vec::new(), Compression::default()), crc32fast::Hasher::new());
            checksum.update(&self.members);
            let blocks = encoder.write_all(&self.members).and_then(|()| encoder.finish());
            (blocks.expect("writing to a vector cannot fail"), checksum)
        });
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(prefix);
        checksum.combine(members_checksum);
        let size = (prefix.len() + self.members.len()) as u32;
        let parts: [&[u8]; _] = [
            &GZIP_HEADER,
            &[0],
            &length.to_le_bytes(),
            &(!length).to_le_bytes(),
            prefix,
            blocks,
            &checksum.finalize().to_le_bytes(),
            &size.to_le_bytes(),
        ];
        Some(parts.concat())
    }
}

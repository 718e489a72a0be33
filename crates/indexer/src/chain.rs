//! Binds each position in the feed to everything before it, by a hash chain over the indexed blocks.

use borsh::io::{Read, Result as IoResult};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{CertifiedBlock, Height, ShardId, decode, hash_value};

use crate::IndexError;
use crate::database::{Connection, Parameter};

/// The position just before entry `sequence` in one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Cursor {
    pub index_id: u32,
    pub sequence: u64,
    /// The start of the chain's digest after the block of the previous entry.
    pub history_digest: [u8; 12],
}

/// A cursor from release 0.1.0 ends before `history_digest`.
impl BorshDeserialize for Cursor {
    fn deserialize_reader<R: Read>(reader: &mut R) -> IoResult<Self> {
        let (index_id, sequence) = BorshDeserialize::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        let has_digest = reader.read_to_end(&mut rest)? > 0;
        let history_digest = if has_digest { borsh::from_slice(&rest)? } else { Default::default() };
        Ok(Self { index_id, sequence, history_digest })
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct FeedChain {
    /// The hash of each shard's newest indexed header. Release 0.1.0 did not store it.
    pub header_hashes: Vec<Option<Digest>>,
    /// An indexed block that the ledger was found not to have.
    pub lost_block: Option<(ShardId, Height)>,
    /// The entries that release 0.1.0 wrote. Cursors up to their end have a digest of zeros.
    unchained_entry_count: u64,
    digest: Digest,
}

impl FeedChain {
    /// `digest` must identify the first `unchained_entry_count` entries.
    pub fn new(header_hashes: Vec<Option<Digest>>, unchained_entry_count: u64, digest: Digest) -> Self {
        Self { header_hashes, lost_block: None, unchained_entry_count, digest }
    }

    /// The first entry of `blocks` has `first_sequence`. Each block must continue its shard's chain.
    /// Returns the rows of table `feed_digests`.
    pub fn append_blocks(&mut self, first_sequence: u64, blocks: &[CertifiedBlock]) -> Vec<(u64, Digest)> {
        let mut end_sequence = first_sequence;
        let mut digests = Vec::new();
        for block in blocks {
            let header = &block.certificate.header;
            let hash = header.compute_hash();
            self.header_hashes[header.shard.index()] = Some(hash);
            self.lost_block.take_if(|(shard, _)| *shard == header.shard);
            if !block.entries.is_empty() {
                end_sequence += block.entries.len() as u64;
                self.digest = hash_value("mojave/feed:", &(self.digest, hash));
                digests.push((end_sequence, self.digest));
            }
        }
        digests
    }

    /// `sequence` must be at most the number of entries.
    pub fn build_cursor(
        &self,
        connection: &mut Connection,
        index_id: u32,
        sequence: u64,
    ) -> Result<Cursor, IndexError> {
        let mut digest = Digest::default();
        if sequence > self.unchained_entry_count {
            let digests = connection.query_rows(
                "SELECT digest FROM feed_digests WHERE end_sequence >= $1 ORDER BY end_sequence LIMIT 1",
                &[Parameter::from_unsigned(sequence)],
                |row| Ok(decode(row.get_bytes(0)?)?),
            )?;
            let describe =
                || IndexError::Damaged(format!("table feed_digests ends before sequence {sequence}"));
            digest = digests.into_iter().next().ok_or_else(describe)?;
        }
        Ok(Cursor { index_id, sequence, history_digest: std::array::from_fn(|index| digest.0[index]) })
    }
}

pub(crate) fn insert_digests(
    connection: &mut Connection,
    digests: &[(u64, Digest)],
) -> Result<(), IndexError> {
    let rows = (digests.iter())
        .map(|(end_sequence, digest)| [Parameter::from_unsigned(*end_sequence), Parameter::Bytes(&digest.0)]);
    connection.insert_rows("feed_digests", rows)
}

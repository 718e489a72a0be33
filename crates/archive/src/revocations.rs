//! Finds the revocations of credentials in the certified blocks, which no archiver's key can forge.

use std::collections::BTreeSet;

use mojave_crypto::PublicKey;
use mojave_types::archive::{ArchiveError, ArchiveReader};
use mojave_types::{CONTROL_SHARD, Epoch, Height, ShardEvent};

use crate::archive::Archive;

impl Archive {
    /// Returns every key that a readable block has listed as revoked. Only the first block of an epoch can, so it passes
    /// the rest of each epoch with a doubling stride.
    pub fn list_revoked_keys(&self) -> Result<BTreeSet<PublicKey>, ArchiveError> {
        let (mut keys, mut height, mut epoch, mut stride) = (BTreeSet::new(), Height(1), Epoch(0), 0);
        loop {
            let blocks = match self.read_verified_chain(CONTROL_SHARD, height + stride) {
                Err(ArchiveError::Damaged(_)) => Vec::new(),
                result => result?,
            };
            if stride > 0 && blocks.first().is_none_or(|block| block.certificate.header.epoch != epoch) {
                stride /= 2;
                continue;
            }
            for event in blocks.iter().flat_map(|block| &block.events) {
                if let ShardEvent::SystemConfigChanged(config) = event {
                    keys.extend(config.revoked_credentials.keys());
                }
            }
            match blocks.last().map(|block| &block.certificate.header) {
                Some(header) => {
                    (height, epoch, stride) =
                        (header.height + 1, header.epoch, 2 * stride + blocks.len() as u64)
                }
                None => match self.find_next_segment(CONTROL_SHARD, height)? {
                    Some(next_height) => height = next_height,
                    None => return Ok(keys),
                },
            }
        }
    }
}

//! Reads of the local block archive for peers and clients. They wait for the disk, so they run in jobs.

use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_types::storage::BlockReader;
use mojave_types::{Certificate, Height};

use crate::cost::{self, Cost};

/// Decodes the start of a stored block.
fn decode_certificate(mut block: &[u8]) -> Option<Certificate> {
    Certificate::deserialize(&mut block).ok()
}

/// Returns whether a stored block has more than its certificate.
pub(crate) fn has_contents(mut block: &[u8]) -> bool {
    Certificate::deserialize(&mut block).is_ok() && !block.is_empty()
}

pub(crate) struct StoredBlocks {
    reader: Arc<dyn BlockReader>,
    /// The cost of the reads so far.
    pub read_cost: Cost,
}

impl StoredBlocks {
    pub fn new(reader: Arc<dyn BlockReader>) -> Self {
        Self { reader, read_cost: 0 }
    }

    fn read_record(&mut self, height: Height) -> Option<Vec<u8>> {
        let record = self.reader.read(height)?;
        self.read_cost += cost::FILE_READ + cost::estimate_bytes(record.len());
        Some(record)
    }

    pub fn read_certificate(&mut self, height: Height) -> Option<Certificate> {
        decode_certificate(&self.read_record(height)?)
    }

    /// Returns an encoded `CertifiedBlock`, unless the disk lacks it or has only its certificate.
    pub fn read_block(&mut self, height: Height) -> Option<Vec<u8>> {
        self.read_record(height).filter(|block| has_contents(block))
    }

    /// Returns the next height after `height` that [`Self::read_block`] has, if that is known.
    pub fn find_next_block(&mut self, height: Height) -> Option<Height> {
        self.reader.find_next_height(height).filter(|next| self.read_block(*next).is_some())
    }
}

//! The certified blocks that the checker replays.

use mojave_types::{CertifiedBlock, encode};

/// Encoded blocks of all shards, in any order. Copies of one height, as from several validators, are compared.
#[derive(Clone, Default)]
pub struct BlockLog {
    pub(crate) blocks: Vec<Vec<u8>>,
}

impl BlockLog {
    pub fn push(&mut self, block: &CertifiedBlock) {
        self.push_encoded(encode(block));
    }

    /// Adds an encoded `CertifiedBlock`, as validators archive and serve it.
    pub fn push_encoded(&mut self, mut block: Vec<u8>) {
        block.shrink_to_fit();
        self.blocks.push(block);
    }

    pub fn merge(&mut self, other: Self) {
        self.blocks.extend(other.blocks);
    }
}

//! Binary Merkle trees. A leaf is `SHA-256(0x00 || bytes)` and a node is `SHA-256(0x01 || left || right)`.
//! The last node of a level with an odd length is paired with 32 zero bytes. An empty tree has a zero root.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::hash_each;
use crate::{Digest, hash_parts};

/// The number of leaves or nodes that are hashed together. Their bytes fit in the first-level cache.
const HASH_BATCH_SIZE: usize = 256;
/// Fewer nodes are hashed one by one, which allocates nothing.
const MIN_HASH_BATCH_SIZE: usize = 8;

/// Returns the leaf hash of `bytes`.
pub fn hash_leaf(bytes: &[u8]) -> Digest {
    hash_parts(&[&[0], bytes])
}

/// Returns [`hash_leaf`] of each of `leaves`. It is faster when many have the same length.
pub fn hash_leaves<'a>(mut leaves: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<Digest> {
    let mut hashes = vec![Digest::default(); leaves.len()];
    let (mut buffer, mut spans) = (Vec::new(), Vec::new());
    for batch_hashes in hashes.chunks_mut(HASH_BATCH_SIZE) {
        buffer.clear();
        spans.clear();
        for (index, leaf) in leaves.by_ref().take(HASH_BATCH_SIZE).enumerate() {
            spans.push((1 + leaf.len(), buffer.len(), index));
            buffer.push(0);
            buffer.extend_from_slice(leaf);
        }
        spans.sort_unstable_by_key(|(length, ..)| *length);
        let messages: Vec<&[u8]> =
            spans.iter().map(|(length, offset, _)| &buffer[*offset..][..*length]).collect();
        for ((.., index), hash) in spans.iter().zip(hash_each(&messages)) {
            batch_hashes[*index] = hash;
        }
    }
    hashes
}

fn encode_node(left: &Digest, right: &Digest) -> [u8; 65] {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    bytes
}

pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&encode_node(left, right)])
}

/// Appends the level above `level` to `parents`.
pub(crate) fn append_parents(level: &[Digest], parents: &mut Vec<Digest>) {
    let encode_pair = |pair: &[Digest]| encode_node(&pair[0], pair.get(1).unwrap_or(&Digest::default()));
    parents.reserve(level.len().div_ceil(2));
    for children in level.chunks(2 * HASH_BATCH_SIZE) {
        let pairs = children.chunks(2).map(encode_pair);
        if pairs.len() < MIN_HASH_BATCH_SIZE {
            parents.extend(pairs.map(|bytes| hash_parts(&[&bytes])));
        } else {
            parents.extend(hash_each(&pairs.collect::<Vec<_>>()));
        }
    }
}

/// All levels of a tree, leaves first.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree over `leaves`, which come from [`hash_leaf`].
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let mut parents = Vec::new();
            append_parents(level, &mut parents);
            levels.push(parents);
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// Returns the number of levels below the root.
    pub(crate) fn get_depth(&self) -> usize {
        self.levels.len() - 1
    }

    pub(crate) fn get_node(&self, depth: usize, index: usize) -> Digest {
        self.levels[depth].get(index).copied().unwrap_or_default()
    }

    /// Returns the path of the leaf at `index`, which must exist.
    pub fn build_path(&self, index: usize) -> MerklePath {
        let siblings = (0..self.get_depth()).map(|depth| self.get_node(depth, (index >> depth) ^ 1));
        MerklePath { index: index as u32, siblings: siblings.collect() }
    }
}

/// The siblings of one leaf, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MerklePath {
    pub index: u32,
    pub siblings: Vec<Digest>,
}

impl MerklePath {
    /// Returns whether `leaf` is at `self.index` in the tree with `root`.
    pub fn verify(&self, leaf: Digest, root: &Digest) -> bool {
        if self.siblings.len() > 32 || u64::from(self.index) >> self.siblings.len() != 0 {
            return false;
        }
        let computed = self.siblings.iter().enumerate().fold(leaf, |node, (depth, sibling)| {
            if self.index >> depth & 1 == 0 { hash_node(&node, sibling) } else { hash_node(sibling, &node) }
        });
        computed == *root
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batched_hashing_equals_hashing_one_by_one() {
        let leaves: Vec<Vec<u8>> = (0..1500_usize).map(|index| vec![index as u8; index % 5 * 41]).collect();
        let hashes = hash_leaves(leaves.iter().map(Vec::as_slice));
        let tree = MerkleTree::new(hashes);
        for (index, leaf) in leaves.iter().enumerate() {
            assert!(tree.build_path(index).verify(hash_leaf(leaf), &tree.root()));
        }
    }

    #[test]
    fn path_proves_only_its_own_leaf_and_index() {
        for leaf_count in 1..20_u8 {
            let leaves: Vec<_> = (0..leaf_count).map(|byte| hash_leaf(&[byte])).collect();
            let tree = MerkleTree::new(leaves.clone());
            for (index, leaf) in leaves.iter().enumerate() {
                let mut path = tree.build_path(index);
                assert!(path.verify(*leaf, &tree.root()));
                assert!(!path.verify(hash_leaf(b"other"), &tree.root()));
                path.index ^= 1;
                assert!(!path.verify(*leaf, &tree.root()));
            }
        }
    }
}

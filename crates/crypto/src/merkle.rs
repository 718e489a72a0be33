//! Binary Merkle trees. A leaf is `SHA-256(0x00 || bytes)` and a node is `SHA-256(0x01 || left || right)`.
//! The last node of a level with an odd length is paired with 32 zero bytes. An empty tree has a zero root.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, hash_parts};

/// Returns the leaf hash of `bytes`.
pub fn hash_leaf(bytes: &[u8]) -> Digest {
    hash_parts(&[&[0], bytes])
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[1], &left.0, &right.0])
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
            let parents =
                level.chunks(2).map(|pair| hash_node(&pair[0], pair.get(1).unwrap_or(&Digest::default())));
            levels.push(parents.collect());
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// Returns the path of the leaf at `index`, which must exist.
    pub fn build_path(&self, index: usize) -> MerklePath {
        let siblings = self.levels[..self.levels.len() - 1]
            .iter()
            .enumerate()
            .map(|(depth, level)| level.get((index >> depth) ^ 1).copied().unwrap_or_default());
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

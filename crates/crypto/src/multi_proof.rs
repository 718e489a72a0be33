//! One proof for several leaves of a Merkle tree. It omits every node that the verifier can compute.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::append_parents;
use crate::{Digest, MerklePath, MerkleTree};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiProof {
    /// The number of levels below the root.
    pub depth: u8,
    /// The indexes of the leaves, strictly ascending.
    pub indexes: Vec<u32>,
    /// The siblings that are on none of the paths from the leaves to the root, by level and then by index.
    pub siblings: Vec<Digest>,
}

fn are_siblings(left: &u32, right: &u32) -> bool {
    left >> 1 == right >> 1
}

fn ascend(indexes: &mut Vec<u32>) {
    indexes.iter_mut().for_each(|index| *index >>= 1);
    indexes.dedup();
}

impl MerkleTree {
    /// Proves the leaves at `indexes`, which must exist and ascend strictly.
    pub fn build_multi_proof(&self, indexes: Vec<u32>) -> MultiProof {
        let (mut siblings, mut level_indexes) = (Vec::new(), indexes.clone());
        for depth in 0..self.get_depth() {
            for group in level_indexes.chunk_by(are_siblings) {
                if let [index] = group {
                    siblings.push(self.get_node(depth, *index as usize ^ 1));
                }
            }
            ascend(&mut level_indexes);
        }
        MultiProof { depth: self.get_depth() as u8, indexes, siblings }
    }
}

/// The part of a tree that a [`MultiProof`] has proved.
pub struct PartialTree {
    indexes: Vec<u32>,
    /// The left and the right child of each inner node on the paths, by level and then by index.
    pairs: Vec<Digest>,
    /// The offset in `pairs` of each node on the paths but the root, in the same order. The leaves come first, so the
    /// parent of pair `i` is element `indexes.len() + i`.
    offsets: Vec<u32>,
}

impl MultiProof {
    /// Returns `None` unless `leaves` are at `self.indexes` in the tree with `root`.
    pub fn verify(self, leaves: Vec<Digest>, root: &Digest) -> Option<PartialTree> {
        let Self { depth, indexes, siblings } = self;
        if depth > 32 || leaves.len() != indexes.len() || !indexes.is_sorted_by(|left, right| left < right) {
            return None;
        }
        // Each pair joins two subtrees, so a valid proof has one pair less than it has leaves and siblings.
        let pair_count = (leaves.len() + siblings.len()).checked_sub(1)?;
        let mut pairs = Vec::with_capacity(2 * pair_count);
        let mut offsets = Vec::with_capacity(leaves.len() + pair_count);
        let (mut nodes, mut level_indexes, mut siblings) = (leaves, indexes.clone(), siblings.into_iter());
        for _ in 0..depth {
            let level_start = pairs.len();
            let mut known = nodes.drain(..);
            for group in level_indexes.chunk_by(are_siblings) {
                offsets.extend(group.iter().map(|index| pairs.len() as u32 + (index & 1)));
                pairs.extend(match group {
                    [index] if index & 1 == 0 => [known.next()?, siblings.next()?],
                    [_] => [siblings.next()?, known.next()?],
                    _ => [known.next()?, known.next()?],
                });
            }
            drop(known);
            append_parents(&pairs[level_start..], &mut nodes);
            ascend(&mut level_indexes);
        }
        (level_indexes == [0] && nodes == [*root] && siblings.len() == 0).then_some(PartialTree {
            indexes,
            pairs,
            offsets,
        })
    }
}

impl PartialTree {
    /// Returns the index in the whole tree of the leaf that was `leaves[leaf_offset]` in [`MultiProof::verify`].
    pub fn get_index(&self, leaf_offset: usize) -> u32 {
        self.indexes[leaf_offset]
    }

    /// Returns the path of the leaf that was `leaves[leaf_offset]` in [`MultiProof::verify`].
    pub fn build_path(&self, leaf_offset: usize) -> MerklePath {
        let find_parent = |offset: &&u32| self.offsets.get(self.indexes.len() + **offset as usize / 2);
        let offsets = std::iter::successors(self.offsets.get(leaf_offset), find_parent);
        let siblings = offsets.map(|offset| self.pairs[*offset as usize ^ 1]).collect();
        MerklePath { index: self.get_index(leaf_offset), siblings }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash_leaf;

    /// Iterates over every non-empty subset of the leaves of every tree with up to 9 leaves.
    fn list_cases() -> impl Iterator<Item = (MerkleTree, Vec<Digest>, MultiProof)> {
        (1..10_u32).flat_map(|count| (1..1_u32 << count).map(move |mask| (count, mask))).map(
            |(count, mask)| {
                let hash_index = |index: u32| hash_leaf(&index.to_le_bytes());
                let tree = MerkleTree::new((0..count).map(hash_index).collect());
                let indexes: Vec<u32> = (0..count).filter(|index| mask >> index & 1 == 1).collect();
                let leaves = indexes.iter().copied().map(hash_index).collect();
                let proof = tree.build_multi_proof(indexes);
                (tree, leaves, proof)
            },
        )
    }

    #[test]
    fn verified_proof_yields_the_path_of_each_leaf() {
        for (tree, leaves, proof) in list_cases() {
            let partial = proof.clone().verify(leaves, &tree.root()).unwrap();
            for (offset, index) in proof.indexes.iter().enumerate() {
                assert_eq!(partial.build_path(offset), tree.build_path(*index as usize));
            }
        }
    }

    #[test]
    fn any_alteration_is_rejected() {
        for (tree, leaves, proof) in list_cases() {
            let assert_rejected = |alter: &dyn Fn(&mut Vec<Digest>, &mut MultiProof)| {
                let (mut leaves, mut proof) = (leaves.clone(), proof.clone());
                alter(&mut leaves, &mut proof);
                assert!(proof.verify(leaves, &tree.root()).is_none());
            };
            for offset in 0..leaves.len() {
                assert_rejected(&|leaves, _| leaves[offset].0[0] ^= 1);
                assert_rejected(&|_, proof| proof.indexes[offset] ^= 1);
                assert_rejected(&|_, proof| proof.indexes[offset] |= 1 << proof.depth);
                assert_rejected(&|leaves, proof| {
                    leaves.insert(offset, hash_leaf(b"other"));
                    proof.indexes.insert(offset, proof.indexes[offset]);
                });
            }
            for offset in 0..proof.siblings.len() {
                assert_rejected(&|_, proof| proof.siblings[offset].0[0] ^= 1);
                assert_rejected(&|_, proof| _ = proof.siblings.remove(offset));
            }
            assert_rejected(&|_, proof| proof.siblings.push(Digest::default()));
            assert_rejected(&|leaves, _| leaves.push(hash_leaf(b"other")));
            assert_rejected(&|_, proof| proof.depth += 1);
            assert_rejected(&|_, proof| proof.depth = u8::MAX);
            assert_rejected(&|leaves, proof| (*leaves, *proof) = Default::default());
        }
    }
}

//! The Merkle tree of a shard's headers, by which a restore states which blocks it has kept.
//!
//! The leaf at index h is that of the header of height h. A subtree without a listed header is 32 zero bytes, and the depth
//! is the number of bits in the last height.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_leaf, hash_node};
use serde::{Deserialize, Serialize};

use crate::{BlockHeader, Height, Network, ProofError, ShardId};

/// The siblings of one header's leaf, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeaderPath {
    pub height: Height,
    pub header_hash: Digest,
    pub siblings: Vec<Digest>,
}

impl HeaderPath {
    /// Returns the ancestor of the leaf that is `level_count` levels above it.
    fn compute_node(&self, level_count: usize) -> Digest {
        let siblings = self.siblings.iter().take(level_count).zip(0..Height::MAX.0.count_ones());
        siblings.fold(hash_leaf(&self.header_hash.0), |node, (sibling, level)| {
            match self.height.0 >> level & 1 {
                0 => hash_node(&node, sibling),
                _ => hash_node(sibling, &node),
            }
        })
    }
}

/// The tree of a hash chain of headers. The path of the last one determines its root, and suffices to extend it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeaderTree {
    /// It is above 1 if the archive lacks the previous block.
    pub first_height: Height,
    pub last: HeaderPath,
}

impl HeaderTree {
    /// Returns the tree that has only `header`.
    pub fn new(header: &BlockHeader) -> Self {
        let siblings = vec![Digest::default(); (u64::BITS - header.height.0.leading_zeros()) as usize];
        let last = HeaderPath { height: header.height, header_hash: header.compute_hash(), siblings };
        Self { first_height: header.height, last }
    }

    /// Appends `header`. If that is not the child of the last one, the tree starts again with it.
    pub fn push(&mut self, header: &BlockHeader) {
        let last = &mut self.last;
        if (header.height, header.parent) != (last.height.saturating_add(1), last.header_hash) {
            *self = Self::new(header);
            return;
        }
        let level = header.height.0.trailing_zeros() as usize;
        let completed_node = last.compute_node(level);
        last.siblings.resize(last.siblings.len().max(level + 1), Digest::default());
        last.siblings[..level].fill(Digest::default());
        last.siblings[level] = completed_node;
        (last.height, last.header_hash) = (header.height, header.compute_hash());
    }

    /// Returns the path of the header at `height`. `read_prefix` returns the tree as it was at an earlier height: `height`
    /// itself, and then in ascending order some that are `height` with their lowest bits set.
    pub fn build_path<E>(
        &self,
        height: Height,
        mut read_prefix: impl FnMut(Height) -> Result<Self, E>,
    ) -> Result<HeaderPath, E> {
        let mut read_path = |height: Height| match height < self.last.height {
            true => read_prefix(height).map(|tree| tree.last),
            false => Ok(self.last.clone()),
        };
        let mut path = read_path(height)?;
        path.siblings.resize(self.last.siblings.len(), Digest::default());
        for (sibling, level) in path.siblings.iter_mut().zip(0..u64::BITS) {
            let first_height = (height.0 >> level | 1) << level;
            if height.0 < first_height && first_height <= self.last.height.0 {
                *sibling = read_path(Height(first_height | ((1 << level) - 1)))?.compute_node(level as usize);
            }
        }
        Ok(path)
    }

    pub fn contains(&self, path: &HeaderPath) -> bool {
        let depth = self.last.siblings.len();
        (self.first_height..=self.last.height).contains(&path.height)
            && path.siblings.len() == depth
            && path.compute_node(depth) == self.last.compute_node(depth)
    }
}

impl Network {
    /// Returns the kept headers of the newest restore, if it has a manifest that lists `height` of `shard`.
    pub fn find_kept_headers(&self, shard: ShardId, height: Height) -> Option<&HeaderTree> {
        let tree = &self.genesis.restores.last()?.manifest.get(shard.index())?.kept_headers;
        (tree.first_height..=tree.last.height).contains(&height).then_some(tree)
    }

    /// Checks that the newest restore has kept `header`, which 2f+1 validators have signed. Validators that ran from old disks
    /// may have signed two at one height. Nothing links a block before a gap to the kept ones, so no path proves it.
    pub fn verify_kept(&self, header: &BlockHeader, path: Option<&HeaderPath>) -> Result<(), ProofError> {
        let manifest =
            self.genesis.restores.last().and_then(|restore| restore.manifest.get(header.shard.index()));
        let tree =
            manifest.map(|manifest| &manifest.kept_headers).filter(|tree| header.height <= tree.last.height);
        let Some(tree) = tree else { return Ok(()) };
        let path = path.filter(|path| path.height == header.height && tree.contains(path));
        match path.ok_or(ProofError::MissingPath)?.header_hash == header.compute_hash() {
            true => Ok(()),
            false => Err(ProofError::Discarded),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_header_chain;

    /// Computes a node from the definition.
    fn compute_node(headers: &[BlockHeader], index: u64, level: u32) -> Digest {
        match headers.iter().find(|header| header.height.0 >> level == index) {
            None => Digest::default(),
            Some(header) if level == 0 => hash_leaf(&header.compute_hash().0),
            Some(_) => {
                let [left, right] = [0, 1].map(|side| compute_node(headers, 2 * index + side, level - 1));
                hash_node(&left, &right)
            }
        }
    }

    fn build_tree(headers: &[BlockHeader]) -> HeaderTree {
        let mut tree = HeaderTree::default();
        headers.iter().for_each(|header| tree.push(header));
        tree
    }

    #[test]
    fn path_proves_only_its_own_header_in_any_range_of_heights() {
        for (first_height, count) in [1, 2, 7, 16, (1 << 40) - 9]
            .into_iter()
            .flat_map(|first| (1..36).map(move |count| (first, count)))
        {
            let headers = build_header_chain(ShardId(0), first_height..first_height + count, 0);
            let tree = build_tree(&headers);
            let depth = tree.last.siblings.len();
            assert_eq!(tree.last.compute_node(depth), compute_node(&headers, 0, depth as u32));
            let read_prefix =
                |height: Height| Ok::<_, ()>(build_tree(&headers[..=(height.0 - first_height) as usize]));
            for header in &headers {
                let path = tree.build_path(header.height, read_prefix).unwrap();
                assert!(tree.contains(&path) && path.header_hash == header.compute_hash());
                assert!(!tree.contains(&HeaderPath { height: Height(header.height.0 ^ 1), ..path.clone() }));
                assert!(!tree.contains(&HeaderPath { header_hash: Digest([1; 32]), ..path }));
            }
        }
    }

    #[test]
    fn tree_starts_again_at_a_header_of_another_chain() {
        let [chain, fork] = [0, 1].map(|time_ms| build_header_chain(ShardId(0), 1..10, time_ms));
        assert_eq!(build_tree(&[&chain[..4], &fork[4..]].concat()), build_tree(&fork[4..]));
    }
}

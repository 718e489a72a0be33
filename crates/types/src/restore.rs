//! Restores from the archive, which divide a network's history into *generations*.
//!
//! A restore keeps the keys and the network id, so the blocks that it discards still have valid signatures. The epoch
//! in a header tells them from the new blocks of the same heights.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{BlockHeader, Epoch, Height, Network, ShardId, hash_value};

/// Generation g starts at epoch g times this. An epoch takes at least one block and a move, so none has as many.
const EPOCHS_PER_GENERATION: u64 = 1_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The last block that the restore has kept, indexed by shard.
    pub heights: Vec<Height>,
    /// The earliest time among those blocks. Whatever was executed before it is kept.
    pub ledger_time_ms: u64,
}

impl Epoch {
    /// Returns the number of restores before this epoch.
    #[inline]
    pub fn get_generation(self) -> usize {
        (self.0 / EPOCHS_PER_GENERATION) as usize
    }
}

impl Network {
    pub fn get_generation(&self) -> usize {
        self.genesis.restores.len()
    }

    /// Returns the epoch with which the newest generation starts.
    pub fn get_first_epoch(&self) -> Epoch {
        Epoch(self.get_generation() as u64 * EPOCHS_PER_GENERATION)
    }

    /// Returns what consensus signs and data directories name. Until the first restore it is the network id.
    pub fn compute_generation_id(&self) -> Digest {
        match &self.genesis.restores[..] {
            [] => self.id,
            restores => hash_value("mojave/generation:", &(self.id, restores)),
        }
    }

    /// Returns the highest height of `shard` that no restore has discarded from `generation`.
    pub fn get_last_kept_height(&self, shard: ShardId, generation: usize) -> Height {
        let later_restores = self.genesis.restores.iter().skip(generation);
        let heights = later_restores.filter_map(|restore| restore.heights.get(shard.index()));
        heights.copied().min().unwrap_or(Height::MAX)
    }

    /// Returns the generation that has made the valid block `height` of `shard`.
    pub fn find_generation(&self, shard: ShardId, height: Height) -> usize {
        let generations = 0..self.get_generation();
        generations.take_while(|generation| self.get_last_kept_height(shard, *generation) < height).count()
    }

    #[inline]
    pub fn is_discarded(&self, header: &BlockHeader) -> bool {
        header.height > self.get_last_kept_height(header.shard, header.epoch.get_generation())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{build_genesis, certify_header};
    use crate::{Genesis, ProofError};

    fn build_network(heights: &[u64]) -> Network {
        let restores = heights
            .iter()
            .map(|height| Restore { heights: vec![Height(*height)], ledger_time_ms: 0 })
            .collect();
        Network::new(Genesis { restores, ..build_genesis(1, 4) }).unwrap()
    }

    #[test]
    fn a_restore_keeps_the_network_id_and_changes_the_generation_id() {
        let [original, first, other] = [&[][..], &[5], &[6]].map(build_network);
        assert_eq!([first.id, original.compute_generation_id()], [original.id; 2]);
        assert_ne!(first.compute_generation_id(), original.id);
        assert_ne!(first.compute_generation_id(), other.compute_generation_id());
    }

    #[test]
    fn exactly_one_generation_has_a_valid_certificate_at_each_height() {
        // The third restore discards all of generation 2, and the end of generation 1.
        let network = build_network(&[5, 9, 7]);
        for (height, expected_generation) in [(1, 0), (5, 0), (6, 1), (7, 1), (8, 3), (10, 3)] {
            assert_eq!(network.find_generation(ShardId(0), Height(height)), expected_generation);
            for generation in 0..=expected_generation {
                let epoch = Epoch(generation as u64 * EPOCHS_PER_GENERATION + 3);
                let header = BlockHeader { height: Height(height), epoch, ..BlockHeader::default() };
                let certificate = certify_header(&network, header);
                let result = certificate.prepare_verification(&network, &mut Default::default());
                let expected = (generation < expected_generation).then_some(ProofError::Discarded);
                assert_eq!(result.err(), expected, "height {height} of generation {generation}");
            }
        }
    }
}

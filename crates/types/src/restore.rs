//! Restores from the archive, which divide a network's history into *generations*.
//!
//! A restore keeps the keys and the network id, so the blocks that it discards still have valid signatures. The epoch
//! in a header tells them from the new blocks of the same heights, and selects the committee record that signs it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{BlockHeader, Epoch, Height, Network, ShardId, ShardManifest, hash_value};

/// Generation g starts at epoch g times this. An epoch takes at least one block and a move, so none has as many.
pub const EPOCHS_PER_GENERATION: u64 = 1_000_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The last block that the restore has kept, indexed by shard.
    pub heights: Vec<Height>,
    /// The earliest time among those blocks. Whatever was executed before it is kept.
    pub ledger_time_ms: u64,
    /// The time of each of those blocks. It is empty in a restore of the release with protocol 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shard_times_ms: Vec<u64>,
    /// The kept blocks whose certificates were lost or never completed. Genesis authenticates them instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uncertified_blocks: Vec<BlockId>,
    /// Indexed by shard. It is empty in a restore of a release before protocol 5, and in a generation that is skipped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub manifest: Vec<ShardManifest>,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlockId {
    pub shard: ShardId,
    pub height: Height,
    pub header_hash: Digest,
}

impl BlockHeader {
    pub fn compute_id(&self) -> BlockId {
        BlockId { shard: self.shard, height: self.height, header_hash: self.compute_hash() }
    }
}

impl Restore {
    /// Returns the last kept height of `shard`, which is 0 if it was added later.
    pub fn get_height(&self, shard: ShardId) -> Height {
        self.heights.get(shard.index()).copied().unwrap_or_default()
    }

    /// Returns whether execution has reached its cut, so that a later replay can repeat it.
    pub fn is_executed(&self) -> bool {
        self.manifest.first().is_some_and(|shard| shard.is_executed)
    }

    /// Returns whether its validators certify only after the archive has recorded their start. Those of the release with
    /// protocol 3 do not wait, so its restores always count as started.
    pub fn requires_start_record(&self) -> bool {
        !self.shard_times_ms.is_empty()
    }
}

/// Without `shard_times_ms` it has its released encoding, which generation ids hash. Otherwise an empty list precedes it,
/// which `heights` never is. Likewise, two empty lists precede `uncertified_blocks`, and three precede `manifest`.
impl BorshSerialize for Restore {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.manifest.is_empty() {
            BorshSerialize::serialize(&([0u32; 3], &self.manifest), writer)?;
        }
        if !self.uncertified_blocks.is_empty() {
            BorshSerialize::serialize(&([0u32; 2], &self.uncertified_blocks), writer)?;
        }
        if !self.shard_times_ms.is_empty() {
            BorshSerialize::serialize(&(Vec::<Height>::new(), &self.shard_times_ms), writer)?;
        }
        BorshSerialize::serialize(&(&self.heights, self.ledger_time_ms), writer)
    }
}

impl BorshDeserialize for Restore {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut heights, mut shard_times_ms) = (Vec::<Height>::deserialize_reader(reader)?, Vec::new());
        let (mut uncertified_blocks, mut manifest) = (Vec::new(), Vec::new());
        while heights.is_empty() {
            shard_times_ms = Vec::deserialize_reader(reader)?;
            if shard_times_ms.is_empty() {
                uncertified_blocks = Vec::deserialize_reader(reader)?;
                if uncertified_blocks.is_empty() {
                    manifest = Vec::deserialize_reader(reader)?;
                }
            }
            heights = Vec::deserialize_reader(reader)?;
        }
        let ledger_time_ms = u64::deserialize_reader(reader)?;
        Ok(Self { heights, ledger_time_ms, shard_times_ms, uncertified_blocks, manifest })
    }
}

impl Epoch {
    /// Returns the number of restores before this epoch.
    #[inline]
    pub fn get_generation(self) -> usize {
        (self.0 / EPOCHS_PER_GENERATION) as usize
    }

    /// Returns the epoch of `generation` with the same index.
    #[inline]
    pub fn move_to_generation(self, generation: usize) -> Self {
        Self(generation as u64 * EPOCHS_PER_GENERATION + self.0 % EPOCHS_PER_GENERATION)
    }
}

pub(crate) fn compute_generation_id(network_id: Digest, restores: &[Restore]) -> Digest {
    if restores.is_empty() { network_id } else { hash_value("mojave/generation:", &(network_id, restores)) }
}

impl Network {
    pub fn get_generation(&self) -> usize {
        self.genesis.restores.len()
    }

    /// Returns the epoch with which the newest generation starts.
    pub fn get_first_epoch(&self) -> Epoch {
        Epoch(self.get_generation() as u64 * EPOCHS_PER_GENERATION)
    }

    /// Returns what data directories name. Until the first restore it is the network id.
    pub fn compute_generation_id(&self) -> Digest {
        compute_generation_id(self.id, &self.genesis.restores)
    }

    /// Returns the result that [`Self::compute_generation_id`] had in `generation`, which is at most the newest one.
    pub fn compute_earlier_generation_id(&self, generation: usize) -> Digest {
        compute_generation_id(self.id, &self.genesis.restores[..generation])
    }

    /// Returns the highest height of `shard` that no restore has discarded from `generation`.
    pub fn get_last_kept_height(&self, shard: ShardId, generation: usize) -> Height {
        let later_restores = self.genesis.restores.iter().skip(generation);
        let heights = later_restores.map(|restore| restore.get_height(shard));
        heights.min().unwrap_or(Height::MAX)
    }

    /// Returns the generation that has made the valid block `height` of `shard`.
    pub fn find_generation(&self, shard: ShardId, height: Height) -> usize {
        let generations = 0..self.get_generation();
        generations.take_while(|generation| self.get_last_kept_height(shard, *generation) < height).count()
    }

    /// Returns the header hash of the block of `generation` that a restore has kept at `height` without a certificate.
    #[inline]
    pub fn find_uncertified_hash(&self, shard: ShardId, height: Height, generation: usize) -> Option<Digest> {
        let restores = self.genesis.restores.iter().skip(generation);
        let mut ids = restores.flat_map(|restore| &restore.uncertified_blocks);
        ids.find(|id| (id.shard, id.height) == (shard, height)).map(|id| id.header_hash)
    }

    /// Returns whether a restore has discarded the block of `header`. It knows of none in a generation beyond genesis.
    #[inline]
    pub fn is_discarded(&self, header: &BlockHeader) -> bool {
        let (shard, generation) = (header.shard.index(), header.epoch.get_generation());
        // Ledger time never falls, so a later time at a kept height is that of validators that ran from old disks.
        let is_after_cut = |restore: &Restore| {
            restore.heights.get(shard).is_some_and(|height| header.height > *height)
                || restore.shard_times_ms.get(shard).is_some_and(|time_ms| header.ledger_time_ms > *time_ms)
        };
        let restores = &self.genesis.restores;
        // A generation has no block at or below its first cut, unless the restore that made it is not in genesis.
        let is_before_start = (generation.checked_sub(1).and_then(|index| restores.get(index)))
            .and_then(|restore| restore.heights.get(shard))
            .is_some_and(|height| header.height <= *height);
        is_before_start
            || restores.iter().skip(generation).any(is_after_cut)
            || self
                .find_uncertified_hash(header.shard, header.height, generation)
                .is_some_and(|hash| hash != header.compute_hash())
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
            .map(|height| Restore { heights: vec![Height(*height)], ..Restore::default() })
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
    fn restore_without_shard_times_keeps_its_released_encoding() {
        let released = Restore { heights: vec![Height(5)], ledger_time_ms: 7, ..Restore::default() };
        assert_eq!(hex::encode(crate::encode(&released)), "0100000005000000000000000700000000000000");
        let timed = Restore { shard_times_ms: vec![9], ..released.clone() };
        let uncertified_blocks = vec![BlockHeader::default().compute_id()];
        let restores =
            vec![released.clone(), timed.clone(), Restore { uncertified_blocks, ..timed }, released];
        assert_eq!(crate::decode::<Vec<Restore>>(&crate::encode(&restores)).unwrap(), restores);
    }

    #[test]
    fn block_at_a_kept_height_is_discarded_if_its_time_or_generation_is_later() {
        let restore = Restore {
            heights: vec![Height(5)],
            ledger_time_ms: 70,
            shard_times_ms: vec![70],
            ..Restore::default()
        };
        let network = Network::new(Genesis { restores: vec![restore; 2], ..build_genesis(1, 4) }).unwrap();
        for (generation, ledger_time_ms, expected) in
            [(0, 70, false), (0, 71, true), (1, 70, true), (3, 71, false)]
        {
            let epoch = Epoch(generation * EPOCHS_PER_GENERATION);
            let header = BlockHeader { height: Height(4), epoch, ledger_time_ms, ..BlockHeader::default() };
            assert_eq!(
                network.is_discarded(&header),
                expected,
                "generation {generation} at {ledger_time_ms} ms"
            );
        }
    }

    #[test]
    fn uncertified_block_is_valid_only_if_genesis_names_it_and_then_no_other_is() {
        let header = BlockHeader { height: Height(5), ..BlockHeader::default() };
        let uncertified_blocks = vec![header.compute_id()];
        let restores = vec![Restore { heights: vec![Height(5)], uncertified_blocks, ..Restore::default() }];
        let network = Network::new(Genesis { restores, ..build_genesis(1, 4) }).unwrap();
        let mut unsigned = certify_header(&network, header.clone());
        unsigned.signatures.clear();
        assert_eq!(unsigned.prepare_verification(&network, &mut Default::default()), Ok(()));
        assert!(unsigned.prepare_verification(&build_network(&[5]), &mut Default::default()).is_err());
        unsigned.descendants.push(BlockHeader { parent: header.compute_hash(), ..BlockHeader::default() });
        assert!(unsigned.prepare_verification(&network, &mut Default::default()).is_err());
        let other = certify_header(&network, BlockHeader { ledger_time_ms: 1, ..header });
        assert_eq!(other.prepare_verification(&network, &mut Default::default()), Err(ProofError::Discarded));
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

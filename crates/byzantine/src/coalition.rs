//! What the members of a coalition have agreed on before they start.

use mojave_crypto::hash_bulk;
use mojave_types::{CommitteeSize, Micros, Network, ShardId, ValidatorIndex, ValidatorSet};

/// Members draw their tactics from `seed` and the round, so they act together without exchanging messages.
#[derive(Clone, Debug)]
pub struct Coalition {
    pub seed: u64,
    /// The faulty validators of each shard.
    pub members: Vec<ValidatorSet>,
    /// The members follow the protocol until this time.
    pub starts_at: Micros,
    /// New tactics are drawn after this many rounds.
    pub phase_round_count: u64,
    /// The interval between two bursts of a flood, and the unit of delays.
    pub step_interval: Micros,
    /// Whether sizes and rates go up to the protocol's limits. Otherwise they stay near those of correct validators.
    pub uses_max_sizes: bool,
}

impl Coalition {
    /// Returns the f lowest indexes of every committee, which test networks make faulty first. The seed is the name
    /// of the network without its random suffix, so the runs of one workload have the same tactics.
    pub fn from_network(network: &Network) -> Self {
        let name = network.genesis.name.as_str();
        let digest = hash_bulk(name.rsplit_once('-').map_or(name, |(prefix, _)| prefix).as_bytes());
        Self {
            seed: u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
            members: vec![ValidatorSet::full(network.committee_size.max_faulty()); network.shard_count()],
            starts_at: 0,
            phase_round_count: 64,
            step_interval: 5000,
            uses_max_sizes: true,
        }
    }

    /// It has none on a shard that was added after its start.
    pub fn list_members(&self, shard: ShardId) -> ValidatorSet {
        self.members.get(shard.index()).copied().unwrap_or_default()
    }

    /// Returns the correct validator of `shard` that some tactics treat differently from the others.
    pub fn get_victim(&self, shard: ShardId, size: CommitteeSize) -> ValidatorIndex {
        let correct = ValidatorSet(size.members().0 & !self.list_members(shard).0);
        correct.iter().cycle().nth((self.seed % 64) as usize).unwrap_or(ValidatorIndex(0))
    }
}

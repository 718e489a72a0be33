//! The network as each of its generations knew it.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::{BlockHeader, Certificate, Genesis, Handover, Height, Network, Restore, ShardId};
use rand_chacha::ChaCha20Rng;

pub struct Generations {
    networks: Vec<Arc<Network>>,
    /// The later restores, after which no block was certified.
    undone_restores: Vec<Restore>,
}

impl Generations {
    pub fn new(network: &Arc<Network>) -> Self {
        let truncate_restores = |count| {
            let mut genesis = Genesis {
                restores: network.genesis.restores[..count].to_vec(),
                ..network.build_current_genesis()
            };
            // Only a later restore authenticates these, and no block of their generation follows them.
            let is_named_later = |handover: &mut Handover| {
                handover.certificate.signatures.is_empty()
                    && handover.certificate.header.epoch.get_generation() >= count
            };
            genesis.handovers.retain_mut(|handover| !is_named_later(handover));
            Arc::new(Network::new(genesis).expect("a valid genesis stays valid without its last restores"))
        };
        let networks =
            (0..network.get_generation()).map(truncate_restores).chain([network.clone()]).collect();
        Self { networks, undone_restores: Vec::new() }
    }

    /// Returns the generations before the last restore, if that was by execution. Its copies for skipped numbers go with it.
    pub fn undo_last_restore(&self) -> Option<Self> {
        let restores = &self.get_newest().genesis.restores;
        let last = restores.last().filter(|restore| restore.is_executed())?;
        let generation = restores
            .iter()
            .rposition(|restore| restore.manifest != last.manifest)
            .map_or(0, |index| index + 1);
        Some(Self {
            networks: self.networks[..=generation].to_vec(),
            undone_restores: [&restores[generation..], &self.undone_restores].concat(),
        })
    }

    pub fn get_undone_restores(&self) -> &[Restore] {
        &self.undone_restores
    }

    /// Returns the last height of `shard` that an undone restore has kept.
    pub(crate) fn get_undone_height(&self, shard: ShardId) -> Height {
        self.undone_restores.iter().map(|restore| restore.get_height(shard)).max().unwrap_or_default()
    }

    /// Returns whether `certificate` is unsigned, and of a block that an undone restore has kept. It may have been certified.
    pub fn is_named_by_undone_restore(&self, certificate: &Certificate) -> bool {
        let mut ids = self.undone_restores.iter().flat_map(|restore| &restore.uncertified_blocks);
        certificate.signatures.is_empty() && ids.any(|id| *id == certificate.header.compute_id())
    }

    /// Returns the height of `shard` after which the newest generation begins.
    pub fn get_last_cut_height(&self, shard: ShardId) -> Height {
        self.get_newest().genesis.restores.last().map_or(Height(0), |restore| restore.get_height(shard))
    }

    /// Iterates over the last block of `shard` in each manifest, unless a later restore has discarded it.
    pub(crate) fn list_cut_hashes(&self, shard: ShardId) -> impl Iterator<Item = (Height, Digest)> {
        let network = self.get_newest();
        network.genesis.restores.iter().enumerate().filter_map(move |(generation, restore)| {
            let last = &restore.manifest.get(shard.index())?.kept_headers.last;
            (last.height > Height(0) && last.height == network.get_last_kept_height(shard, generation))
                .then_some((last.height, last.header_hash))
        })
    }

    pub fn get_newest(&self) -> &Arc<Network> {
        &self.networks[self.networks.len() - 1]
    }

    /// Returns the network with the first `generation` restores.
    pub fn find_network(&self, generation: usize) -> Option<&Arc<Network>> {
        self.networks.get(generation)
    }

    /// Returns the first generation from which execution leads to the newest. A replay of entries resets the channels.
    pub fn find_first_executable(&self) -> usize {
        let restores = &self.get_newest().genesis.restores;
        restores.iter().rposition(|restore| !restore.is_executed()).map_or(0, |index| index + 1)
    }

    /// Returns the network that has certified `header`, unless a restore has discarded that block.
    pub fn find_certifier(&self, header: &BlockHeader) -> Option<&Arc<Network>> {
        self.find_network(header.epoch.get_generation()).filter(|_| !self.get_newest().is_discarded(header))
    }

    /// Returns whether the block is kept, and either `certificate` or a restore authenticates it.
    pub fn verify_certificate(&self, certificate: &Certificate, rng: &mut ChaCha20Rng) -> bool {
        let BlockHeader { shard, height, epoch, .. } = certificate.header;
        let is_named = || {
            certificate.descendants.is_empty()
                && (self.get_newest().find_uncertified_hash(shard, height, epoch.get_generation()).is_some()
                    || self.is_named_by_undone_restore(certificate))
        };
        self.find_certifier(&certificate.header)
            .is_some_and(|network| is_named() || certificate.verify(network, rng).is_ok())
    }
}

//! The network as each of its generations knew it.

use std::sync::Arc;

use mojave_types::{BlockHeader, Certificate, Genesis, Handover, Network};
use rand_chacha::ChaCha20Rng;

pub struct Generations(Vec<Arc<Network>>);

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
        Self((0..network.get_generation()).map(truncate_restores).chain([network.clone()]).collect())
    }

    pub fn get_newest(&self) -> &Arc<Network> {
        &self.0[self.0.len() - 1]
    }

    /// Returns the network with the first `generation` restores.
    pub fn find_network(&self, generation: usize) -> Option<&Arc<Network>> {
        self.0.get(generation)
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
                && self.get_newest().find_uncertified_hash(shard, height, epoch.get_generation()).is_some()
        };
        self.find_certifier(&certificate.header)
            .is_some_and(|network| is_named() || certificate.verify(network, rng).is_ok())
    }
}

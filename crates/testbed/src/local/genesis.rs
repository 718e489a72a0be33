//! The description of a test network, from which its keys and genesis derive.

use anyhow::Result;
use mojave_node::deployment::{HostsFile, Placement, TestNetwork, derive_test_network};
use mojave_types::{Amount, MAX_COMMITTEE_SIZE, Network, Population};

/// Equal specifications give equal keys and an equal network id.
#[derive(Clone, Debug)]
pub struct NetworkSpec {
    /// Its name is the seed of all keys.
    pub hosts: HostsFile,
    pub population: Option<Population>,
    /// Replaces the default. Either is lowered if the supply would exceed its maximum.
    pub treasury_balance: Option<Amount>,
}

impl NetworkSpec {
    /// Returns a network for this machine with a unique id, and no accounts but the registrar and the treasury.
    pub fn for_loopback(name: &str, shard_count: usize, validators_per_shard: usize) -> Result<Self> {
        let mut text =
            format!("name = ''\nshards = {shard_count}\nvalidators_per_shard = {validators_per_shard}\n");
        // Placement needs a host per committee member. The launcher replaces the addresses.
        for index in 0..validators_per_shard.clamp(1, MAX_COMMITTEE_SIZE) {
            text += &format!("[[hosts]]\naddress = '127.0.1.{index}'\nsite = '{index}'\n");
        }
        let hosts = HostsFile {
            name: format!("{name}-{:016x}", rand::random::<u64>()),
            created_at_ms: mojave_network::Clock::new().now() / 1000,
            ..HostsFile::parse(&text)?
        };
        Ok(Self { hosts, population: None, treasury_balance: None })
    }

    pub fn derive_network(&self) -> Result<(TestNetwork, Placement)> {
        let placement = Placement::compute(&self.hosts)?;
        Ok((self.derive_with_placement(&placement)?, placement))
    }

    pub(crate) fn derive_with_placement(&self, placement: &Placement) -> Result<TestNetwork> {
        let mut derived = derive_test_network(&self.hosts, placement)?;
        let mut genesis = derived.network.genesis;
        genesis.population.clone_from(&self.population);
        let derived_supply = self.population.as_ref().map_or(0, Population::compute_supply);
        let spare_supply = (i64::MAX as u128).saturating_sub(derived_supply) as Amount;
        for treasury in genesis.accounts.iter_mut().filter(|account| account.id == genesis.fee_account) {
            treasury.balance = self.treasury_balance.unwrap_or(treasury.balance).min(spare_supply);
        }
        derived.network = Network::new(genesis)?;
        Ok(derived)
    }
}

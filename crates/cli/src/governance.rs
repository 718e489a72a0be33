//! Lets a service start with the shards that the ledger has now, and start again when it gains or retires one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientConfig, GovernanceFollower, LinkEmulation};
use mojave_crypto::Digest;
use mojave_types::{Governance, Network, decode, encode};

/// After this time a service starts with genesis.json alone, and starts again if the ledger turns out to have other shards.
const START_TIMEOUT: Duration = Duration::from_secs(2);

/// What a service passes to its next run, which could otherwise miss `START_TIMEOUT` and start again for ever.
type InheritedState = (Digest, Governance);

fn observe_inherited_governance(network: &Network) -> Result<()> {
    let Some(bytes) = mojave_node::read_inherited_state()? else { return Ok(()) };
    let (generation_id, governance): InheritedState = decode(&bytes)?;
    // The operator may have replaced genesis.json since the previous run read it.
    if generation_id == network.compute_generation_id() {
        network.observe_governance(&Arc::new(governance));
    }
    Ok(())
}

pub struct ServiceNetwork {
    /// It has the shards that were known at the start.
    pub network: Arc<Network>,
    _follower: GovernanceFollower,
}

impl ServiceNetwork {
    pub fn connect(
        network: Arc<Network>,
        config: ClientConfig,
        emulation: Option<LinkEmulation>,
    ) -> Result<Self> {
        observe_inherited_governance(&network).context("cannot read the shards of the previous run")?;
        let client = Client::connect(network, ClientConfig { reports_clock: false, ..config }, emulation)?;
        let follower = GovernanceFollower::start(client.clone(), START_TIMEOUT)?;
        Ok(Self { network: client.with_known_governance().network().clone(), _follower: follower })
    }

    pub fn has_other_shards(&self) -> bool {
        self.network.get_known_governance().count_shard_changes()
            != self.network.governance.count_shard_changes()
    }

    /// Replaces the process with a new run of its command if the shards have changed. The caller has stopped its work.
    pub fn restart_if_outdated(&self) -> Result<()> {
        if !self.has_other_shards() {
            return Ok(());
        }
        self.restart_process("the ledger has added or retired a shard")
    }

    /// Replaces the process with a new run of its command, which knows the same shards.
    pub fn restart_process(&self, cause: &str) -> Result<()> {
        tracing::info!("starting again, since {cause}");
        let state: InheritedState =
            (self.network.compute_generation_id(), (*self.network.get_known_governance()).clone());
        let Err(error) = mojave_node::restart_with_state(&encode(&state));
        Err(error).with_context(|| format!("cannot start again, although {cause}"))
    }
}

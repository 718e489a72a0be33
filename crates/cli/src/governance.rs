//! Lets a service start with the shards that the ledger has now, and start again when it gains or retires one.

use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientConfig, GovernanceFollower, LinkEmulation};
use mojave_types::Network;

/// After this time a service starts with genesis.json alone, and starts again if the ledger turns out to have other shards.
const START_TIMEOUT: Duration = Duration::from_secs(2);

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
        tracing::info!("starting again, since the ledger has added or retired a shard");
        let error = mojave_node::create_own_command()?.args(std::env::args_os().skip(1)).exec();
        Err(error).context("cannot start again with the new shards")
    }
}

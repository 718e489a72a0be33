//! Keeps the applied proposals beside a validator's data, so that it knows its peers and its address before it has replayed.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use mojave_network::Endpoint;
use mojave_types::{Governance, Network};
use mojave_validator::Validator;

use super::sockets::dial_regular_peers;
use crate::files::{Access, read_json, write_json};

fn get_governance_path(data_directory: &Path) -> PathBuf {
    data_directory.join("governance.json")
}

/// Returns `network` under the governance that the validator of `data_directory` has stored, if that is newer.
pub fn load_governance(network: Arc<Network>, data_directory: &Path) -> Arc<Network> {
    let path = get_governance_path(data_directory);
    let load = || -> Result<Option<Network>> {
        let (generation, governance): (usize, Governance) = read_json(&path, Access::Public)?;
        let is_newer = generation == network.get_generation()
            && governance.get_version() > network.governance.get_version();
        let genesis = || network.genesis.with_governance(&governance);
        Ok(is_newer.then(genesis).map(Network::new).transpose()?)
    };
    match path.exists().then(load) {
        Some(Ok(Some(newer))) => return Arc::new(newer),
        Some(Err(error)) => tracing::warn!("ignoring the stored proposals: {error:#}"),
        _ => {}
    }
    network
}

pub(super) struct GovernanceWatch {
    path: PathBuf,
    stored_version: u64,
    shard_change_count: usize,
}

impl GovernanceWatch {
    pub fn new(network: &Network, data_directory: &Path) -> Self {
        Self {
            path: get_governance_path(data_directory),
            stored_version: network.governance.get_version(),
            shard_change_count: 0,
        }
    }

    /// Must run before the effects of a turn, which may be for the validators of a new shard.
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint) -> Result<()> {
        let config = validator.get_config();
        let (network, governance) = (&config.network, config.network.get_known_governance());
        if std::mem::replace(&mut self.shard_change_count, network.governance.count_shard_changes())
            != self.shard_change_count
        {
            endpoint.set_network(Arc::new(network.pin_term(config.id.shard, validator.get_peer_term())));
            dial_regular_peers(endpoint, network, config.id);
        }
        if std::mem::replace(&mut self.stored_version, governance.get_version()) != self.stored_version {
            write_json(&self.path, &(network.get_generation(), &*governance), Access::Public)?;
        }
        Ok(())
    }
}

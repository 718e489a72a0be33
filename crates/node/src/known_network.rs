//! What a service has learned about its network since genesis.json, which it keeps across restarts.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{Governance, Handover, Network};
use serde::{Deserialize, Serialize};

use crate::files::{Access, read_json, write_json};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KnownNetwork {
    generation_id: Digest,
    governance: Governance,
    handovers: Vec<Handover>,
}

fn get_file_path(directory: &Path) -> PathBuf {
    directory.join("known-network.json")
}

impl KnownNetwork {
    /// Returns all that the process knows by now.
    pub fn capture(network: &Network) -> Self {
        let governance = Governance::clone(&network.get_known_governance());
        let handovers = network.with_governance(governance.clone()).iter_handovers(&[]).cloned().collect();
        Self { generation_id: network.compute_generation_id(), governance, handovers }
    }

    /// Makes it known to all that share `network`, unless it is of another network or from before a restore.
    pub fn apply_to(&self, network: &Network) -> Result<()> {
        if self.generation_id != network.compute_generation_id() {
            return Ok(());
        }
        if self.governance.get_version() > network.get_known_governance().get_version() {
            // `Network::with_governance` panics for an invalid addition.
            Network::new(network.genesis.with_governance(&self.governance))?;
            network.observe_governance(&Arc::new(self.governance.clone()));
        }
        let network = network.with_governance(Governance::clone(&network.get_known_governance()));
        Ok(self.handovers.iter().try_for_each(|handover| network.add_handover(handover).map(drop))?)
    }

    /// Applies the file in `directory` to `network`, if there is one.
    pub fn load_file(network: &Network, directory: &Path) -> Result<()> {
        let path = get_file_path(directory);
        if path.exists() { read_json::<Self>(&path, Access::Public)?.apply_to(network) } else { Ok(()) }
    }

    /// Several services may share `directory`, so it keeps what the file has. It replaces an unusable one.
    pub fn save_file(network: &Network, directory: &Path) -> Result<()> {
        _ = Self::load_file(network, directory);
        write_json(&get_file_path(directory), &Self::capture(network), Access::Public)
    }
}

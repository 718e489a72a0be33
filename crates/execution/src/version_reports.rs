//! Collects the protocol versions that the validators of this shard support, and forwards them to the control state.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_types::{CONTROL_SHARD, Network, ProtocolVersion, ShardId, ValidatorIndex};

use crate::channels::{Channels, Message};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct VersionReports {
    /// Indexed by validator.
    versions: Vec<ProtocolVersion>,
    has_changed: bool,
    /// The next message waits until this many segments are acknowledged. A validator that keeps changing its report
    /// thus cannot fill the channel while the control shard is down.
    awaited_segment_count: u64,
}

impl VersionReports {
    pub fn new(network: &Network) -> Self {
        let versions = vec![network.genesis.protocol_version; network.committee_size.0];
        Self { versions, has_changed: false, awaited_segment_count: 0 }
    }

    pub fn get_version(&self, validator: ValidatorIndex) -> ProtocolVersion {
        self.versions[validator.index()]
    }

    /// `version` may be lower than before, after a rollback of the release.
    pub fn apply_report(&mut self, author: ValidatorIndex, version: ProtocolVersion) {
        self.has_changed |= std::mem::replace(&mut self.versions[author.index()], version) != version;
    }

    /// Runs at the end of each commit of `shard`.
    pub fn forward_reports(&mut self, state: &mut State, channels: &mut Channels, shard: ShardId) {
        if self.has_changed && channels[CONTROL_SHARD].get_acknowledged_count() >= self.awaited_segment_count
        {
            self.has_changed = false;
            channels.send_message(state, CONTROL_SHARD, Message::SupportedVersions(self.versions.clone()));
            if shard != CONTROL_SHARD {
                self.awaited_segment_count = channels[CONTROL_SHARD].get_closed_count() + 1;
            }
        }
    }
}

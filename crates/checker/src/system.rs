//! Rebuilds from the shards' events what all of them replicate: each epoch's configuration and the cancelled events.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    CONTROL_SHARD, Epoch, EventId, Network, ProtocolConfig, ShardEvent, ShardId, SystemConfig,
};

use crate::logs::{BlockIndex, Logs, Position};
use crate::report::{Findings, ViolationKind};

pub struct SystemLog {
    /// The configuration of genesis and of each epoch that changed it.
    configs: BTreeMap<Epoch, SystemConfig>,
    /// The first position at which each shard knows of each cancellation.
    cancellations: BTreeMap<(ShardId, EventId), Position>,
    /// The events for which any shard has ever received an order rate.
    pub limited_events: BTreeSet<EventId>,
}

impl SystemLog {
    /// Returns `None` unless all shards agree on one supported configuration per epoch.
    pub fn verify(network: &Network, logs: &Logs, findings: &Findings) -> Option<Self> {
        let config =
            SystemConfig { protocol_version: network.genesis.protocol_version, ..SystemConfig::default() };
        let mut system = Self {
            configs: [(Epoch(0), config)].into(),
            cancellations: BTreeMap::new(),
            limited_events: BTreeSet::new(),
        };
        // The control shard's chain is the first.
        for pair in logs.chains.iter().flat_map(|chain| chain.windows(2)) {
            if let Err(message) = system.add_block(logs, logs.get_header(pair[0]).epoch, pair[1]) {
                findings.add(
                    ViolationKind::InvalidConfiguration,
                    format!("{}: {message}", logs.get_block(pair[1]).describe()),
                );
                return None;
            }
        }
        Some(system)
    }

    fn add_block(&mut self, logs: &Logs, parent_epoch: Epoch, block: BlockIndex) -> Result<(), String> {
        let (header, mut configs) = (logs.get_header(block), Vec::new());
        for event in &logs.get_block(block).events {
            if let ShardEvent::SystemConfigChanged(config) = event {
                configs.push(config);
            } else if let ShardEvent::OrderRateReceived { rate, .. } = event {
                self.limited_events.insert(rate.event);
            } else if let ShardEvent::EventCancelled { event, entry_index } = *event
                && self
                    .cancellations
                    .insert((header.shard, event), Position { block, index: entry_index })
                    .is_some()
            {
                return Err(format!("{event:?} is cancelled again"));
            }
        }
        let is_first = header.epoch != parent_epoch;
        if let Some(&config) = configs.first().filter(|_| is_first && header.shard == CONTROL_SHARD) {
            let (version, previous) =
                (config.protocol_version, self.get_config(parent_epoch).protocol_version);
            if version < previous || version.find_config().is_none() {
                return Err(format!("protocol version {version} is unknown or below {previous}"));
            }
            self.configs.insert(header.epoch, config.clone());
        }
        let expected = self.configs.get(&header.epoch).filter(|_| is_first);
        if configs != expected.as_slice() {
            return Err(format!("it changes the configuration to {configs:?}, expected {expected:?}"));
        }
        Ok(())
    }

    pub fn get_config(&self, epoch: Epoch) -> &SystemConfig {
        self.configs.range(..=epoch).next_back().expect("genesis has a configuration").1
    }

    pub fn get_protocol(&self, epoch: Epoch) -> &'static ProtocolConfig {
        self.get_config(epoch).protocol_version.get_config()
    }

    pub fn find_cancellation(&self, shard: ShardId, event: EventId) -> Option<Position> {
        self.cancellations.get(&(shard, event)).copied()
    }

    pub fn list_cancellations(&self) -> impl Iterator<Item = (EventId, Position)> {
        self.cancellations.iter().map(|((_, event), position)| (*event, *position))
    }
}

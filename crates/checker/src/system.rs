//! Rebuilds from the shards' events what all of them replicate: each epoch's configuration, the cancelled events and the draws.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    CONTROL_SHARD, Epoch, EventId, Governance, Network, ProtocolConfig, Retirement, ShardEvent, ShardId,
    SignedProposal, SystemConfig,
};

use crate::draws::DrawLog;
use crate::logs::{BlockIndex, Logs, Position};
use crate::report::{Findings, ViolationKind};

pub struct SystemLog {
    /// The configuration of genesis and of each epoch that changed it.
    configs: BTreeMap<Epoch, SystemConfig>,
    /// The governance of genesis and of each epoch with a proposal, and that proposal.
    governances: BTreeMap<Epoch, (Governance, Option<SignedProposal>)>,
    /// The first position at which each shard knows of each cancellation.
    cancellations: BTreeMap<(ShardId, EventId), Position>,
    /// The events for which any shard has ever received an order rate or a draw.
    pub limited_events: BTreeSet<EventId>,
    pub draws: DrawLog,
}

impl SystemLog {
    /// Returns `None` unless all shards agree on one supported configuration per epoch.
    pub fn verify(network: &Network, logs: &Logs, findings: &Findings) -> Option<Self> {
        let config =
            SystemConfig { protocol_version: network.genesis.protocol_version, ..SystemConfig::default() };
        let mut system = Self {
            configs: [(Epoch(0), config)].into(),
            governances: [(Epoch(0), (Governance::for_genesis(&network.genesis), None))].into(),
            cancellations: BTreeMap::new(),
            limited_events: BTreeSet::new(),
            draws: DrawLog::default(),
        };
        // The control shard's chain is the first.
        for pair in logs.chains.iter().flat_map(|chain| chain.windows(2)) {
            let parent_epoch = logs.get_header(pair[0]).epoch;
            let result = system.add_block(network, logs, parent_epoch, pair[1]);
            if let Err(message) =
                result.and_then(|()| system.add_proposal(network, logs, parent_epoch, pair[1]))
            {
                findings.add(
                    ViolationKind::InvalidConfiguration,
                    format!("{}: {message}", logs.get_block(pair[1]).describe()),
                );
                return None;
            }
        }
        for chain in &logs.chains {
            if let Err((block, message)) = crate::handovers::verify_handovers(network, logs, chain) {
                findings.add(
                    ViolationKind::InvalidConfiguration,
                    format!("{}: {message}", logs.get_block(block).describe()),
                );
                return None;
            }
        }
        for message in
            network.shards().filter_map(|shard| system.check_added_shard(network, logs, shard).err())
        {
            findings.add(ViolationKind::CausalOrder, message);
        }
        Some(system)
    }

    /// Returns the first epoch in which any shard knows of the cancellation of `event`.
    pub fn find_announcement_epoch(&self, logs: &Logs, event: EventId) -> Option<Epoch> {
        let positions =
            (0..logs.chains.len() as u16).filter_map(|shard| self.find_cancellation(ShardId(shard), event));
        positions.map(|position| logs.get_header(position.block).epoch).min()
    }

    /// Checks that an added shard starts at the epoch that adds it, and knows all earlier cancellations before its first bucket.
    fn check_added_shard(&self, network: &Network, logs: &Logs, shard: ShardId) -> Result<(), String> {
        let chain = &logs.chains[shard.index()];
        let first_epoch = chain.iter().map(|block| logs.get_header(*block).epoch).find(|epoch| epoch.0 > 0);
        let Some(first_epoch) = first_epoch.filter(|_| network.is_added_shard(shard)) else { return Ok(()) };
        let proposal = self.governances.get(&first_epoch).and_then(|(_, signed)| signed.as_ref());
        if proposal
            .and_then(|signed| signed.proposal.find_addition())
            .is_none_or(|addition| addition.start.shard != shard)
        {
            return Err(format!("shard {shard} starts in epoch {first_epoch}, which does not add it"));
        }
        let is_activation = |event: &ShardEvent| matches!(event, ShardEvent::BucketActivated { .. });
        let Some(&activation) =
            chain.iter().find(|block| logs.get_block(**block).events.iter().any(is_activation))
        else {
            return Ok(());
        };
        let mut earlier = self
            .list_cancellations()
            .filter(|(_, position)| logs.get_header(position.block).epoch < first_epoch);
        match earlier.find(|(event, _)| {
            self.find_cancellation(shard, *event).is_none_or(|first| first.block > activation)
        }) {
            Some((event, _)) => {
                Err(format!("shard {shard} takes a bucket before it knows of the cancellation of {event:?}"))
            }
            None => Ok(()),
        }
    }

    fn add_block(
        &mut self,
        network: &Network,
        logs: &Logs,
        parent_epoch: Epoch,
        block: BlockIndex,
    ) -> Result<(), String> {
        let (header, mut configs) = (logs.get_header(block), Vec::new());
        for event in &logs.get_block(block).events {
            if let ShardEvent::SystemConfigChanged(config) = event {
                configs.push(config);
            } else if let ShardEvent::DrawReceived { draw, entry_index } = event {
                self.draws.add_update((network, logs), Position { block, index: *entry_index }, draw)?;
                self.limited_events.insert(draw.event);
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

    fn add_proposal(
        &mut self,
        network: &Network,
        logs: &Logs,
        parent_epoch: Epoch,
        block: BlockIndex,
    ) -> Result<(), String> {
        let header = logs.get_header(block);
        let proposals = logs.get_block(block).events.iter().filter_map(|event| match event {
            ShardEvent::ProposalApplied(signed) => Some(&**signed),
            _ => None,
        });
        for event in &logs.get_block(block).events {
            if let ShardEvent::ShardRetired(retirement) = event {
                self.add_retirement(logs, parent_epoch, block, **retirement)?;
            }
        }
        let (proposals, is_first) = (Vec::from_iter(proposals), header.epoch != parent_epoch);
        if let Some(&signed) = proposals.first().filter(|_| is_first && header.shard == CONTROL_SHARD) {
            let mut governance = self.get_governance(parent_epoch).clone();
            crate::proposals::verify_authority(network, &governance, header.ledger_time_ms, signed)?;
            governance.apply_proposal(signed);
            self.governances.insert(header.epoch, (governance, Some(signed.clone())));
        }
        let expected =
            self.governances.get(&header.epoch).and_then(|(_, signed)| signed.as_ref()).filter(|_| is_first);
        if proposals != expected.as_slice() {
            return Err(format!("it applies the proposals {proposals:?}, expected {expected:?}"));
        }
        Ok(())
    }

    /// Checks that the retired shard was draining, and that it has no value or entry from the recorded block on.
    fn add_retirement(
        &mut self,
        logs: &Logs,
        parent_epoch: Epoch,
        block: BlockIndex,
        retirement: Retirement,
    ) -> Result<(), String> {
        let (header, Retirement { shard, height, totals }) = (logs.get_header(block), retirement);
        if header.shard != CONTROL_SHARD {
            let is_known = self.get_governance(header.epoch).retired_shards.get(&shard) == Some(&retirement);
            return is_known.then_some(()).ok_or(format!("the control shard has no {retirement:?}"));
        }
        let mut governance = self.get_governance(parent_epoch).clone();
        let last_blocks = logs
            .chains
            .get(shard.index())
            .and_then(|chain| chain.get(height.0 as usize..))
            .unwrap_or_default();
        let is_final = last_blocks.iter().all(|block| logs.get_header(*block).totals == totals)
            && last_blocks.iter().skip(1).all(|block| logs.get_block(*block).entry_count == 0);
        let is_empty = totals.held == Default::default() && totals.parked == Default::default();
        if !(governance.draining_shards.contains(&shard) && !last_blocks.is_empty() && is_final && is_empty) {
            return Err(format!("shard {shard} is not drained at {retirement:?}"));
        }
        governance.retired_shards.insert(shard, retirement);
        self.governances.insert(header.epoch, (governance, None));
        Ok(())
    }

    pub fn get_governance(&self, epoch: Epoch) -> &Governance {
        &self.governances.range(..=epoch).next_back().expect("genesis has a governance").1.0
    }

    pub fn get_settings(&self, epoch: Epoch) -> &mojave_types::Settings {
        &self.get_governance(epoch).settings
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
